# Tails

## Problem

Each shard writes a history object every 10 s, so a restore lost 10 to 20 s. [`backup replay`](replay-after-restore.md) resubmitted a saved feed to close that gap.
It needed a serial order, lifted limits and a lock, and rows prove neither their origin nor their completeness. It caused about 35 bugs. The last six were found by the tester `safety`, a model:

| Bug | Result |
| --- | --- |
| safety-4 | A `pay` token cancelled the predictable ID of the update that sets a floor again, so the floor stayed at -2^63. |
| safety-5, safety-6, safety-7 | An incomplete feed, a CSV file that was split within a payment, and the feed of an unrelated ledger were applied. |
| safety-8, safety-9 | A repeat with fewer files unlocked the ledger, and a second replay locked it for good. |

## Options

Only the last was built.

| Option | Judgment |
| --- | --- |
| Write history objects every second | Ten times the objects forever, and a sequencer vote for each |
| A separate process that follows the feed | Off unless an operator runs it, and one more process to scale |
| Every node writes all of its replicas | No coordination, but three uploads of everything |
| The sequencer's routes choose the writer | A live node that cannot reach the archive is not substituted, and its shards would stall |
| Heads name the tails | Adds a report and up to a second to the loss |
| **Ranked writers, and tails that a listing finds** | One upload, and no state in the sequencer |

## Design

- A replica of rank 0 writes a verified block after 200 ms, and each further rank 400 ms later. A writer tells its siblings how far it got. A lost message costs a second upload.
- A tail has the blocks in the encoding of history, so writing is a copy. Its name has the length of its directory, which has each section's extent and checksum, the new assets and the last cut.
- The writer holds no backlog. It reads the shard's history, about 32 MiB at most per tail, and leaves blocks that are over 30 s old to the history objects.
  So after a longer outage, the restorable block rises with those until they reach the tails.
- The leader lists the tails once per second, and [checks the new ones](bug-history-1-status-overstates-restorable-block.md) for `status`. It deletes what [the same archive covers](bug-seals-6-leader-deletes-tails-of-outdated-copy.md). A rehearsal that misses a deleted tail reads the newer point's history.
- A restore reads all tails before it names its block. Overlapping ones must be equal. The new ledger stores their blocks as its own history, and archives them.
- Tails extend a restore point, so a new ledger archives its first block at once.
- `--accept-loss-after` must equal the restored block. With a lower bound, a script could pass 0 and never look.

## Cost

Three nodes with two workers each, a directory archive and 200 ms blocks, in the optimized development build. The machine was shared, so these are CPU times.
Each run measured 20 s of `bench --accounts 20000 --rate 100k`, and then killed all nodes. There were three runs of each kind, alternately.

| | All nodes up | One node killed at the start |
| --- | --- | --- |
| Tail bytes | 54.2 to 56.1 MB | 53.8 to 55.3 MB |
| History bytes | 51.4 to 51.9 MB | 52.0 to 52.4 MB |
| Tails per node and second | 2.5 to 2.6 | 2.7 |
| CPU time of the writers' threads | 0.19 to 0.30 s | 0.15 to 0.21 s |
| CPU time of the nodes | 13.6 to 15.6 s | 9.8 to 10.4 s |
| Blocks from the restorable one to the last cut | 1 to 2 | 1 to 2 |
| The same for history objects alone | 52 | 77 |
| The same for the leader's restorable block | 5 to 7 | 2 to 5 |

So uploads double, and the writers take 1.4 to 2.2% of the CPU time. That omits the archive's request threads and the leader's listings.
Each tail also costs the reads of the archive's check, a read by the leader and a deletion, even in an idle ledger.

## What failed

- Successful tails hid an audit that hung, because both shared one progress monitor. The audit now has its own.

## Limits

- No second replica compares a tail with its own history, as it does a history object. Two executions have verified its blocks, and a restore checks the supply.
- A write that takes over 400 ms makes a sibling upload the same blocks. This was not measured on a distant S3 server.
- A restored ledger has no restore point until it has archived its history and checkpoints.
- A restore point of 0.4.0 records lifted limits, but not the lock. So a partly replayed ledger with intact limits is restored like any other.
- The simulator runs neither restore points nor tails. Unit tests drive the writers with a simulated clock, and cluster tests kill real processes.

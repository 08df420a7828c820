# The independent check

## Problem

The simulator and the history checker were written together with the system, and the simulator has no
real sockets, files or threads. A model that wrote none of the code listed the promises, recorded
clients while node processes failed, and read `node` and `sequencer` for unsafe interleavings.

## Promises, and how a record shows a violation

| Promise | Check |
| --- | --- |
| P1; an outcome is final | All replies, lookups and the final export agree on each ID's content, status and block. |
| P2; a credit is spendable from the next block; a freeze governs its own block | A replay compares each block's gross debits and credits with the previous block's allowance. |
| P3; `cancel` and `id_conflict` | Each ID is exported exactly once, and is decided within 60 s of the last fault. |
| P4 | Each read equals the replay at its block, and sums to the supply. |
| A default read includes every earlier commit | Its block is at least the highest in any commit or read that ended before it began. |
| P5 | Reads through all nodes match one replay, and `audit` passes. |
| P6 | The refused amount exceeds the allowance that the block left unused on the named account. |
| F1 | 50,000 one-unit debits on 30,000 units commit 30,000 times, while the leader is killed. |
| F3; the repairs in `docs/operations.md` | The longest gap between commits; `healthy` within 90 s; no node exits by itself. |
| `healthy` means that payments commit | `status` during the disk faults. |

F2 is a bound on messages, which clients cannot see. The repository's tests check it.

## Method

Two recorders ran. One was `bench --history` with `check`. The other was about 200 lines of Python,
kept out of the repository: 41 threads call random nodes over HTTP, on 67 accounts with floors,
ceilings, caps and a freeze that toggles. 20% of its batches go to two nodes at once, 10% race with
cancels and 10% with other content under the same IDs. `bench` adds load on its own asset.
That checker rejected each of four falsified records: a stale read, half a payment, a lost payment
and a doubled one.

At these rates, the default limits never recycle a log or send a snapshot. So three runs used a build
with 1 MiB log segments, 2 MiB of retained log and history segments of 512 operations.

## First round

Ten runs on 6, 9 and 16 nodes, on 8 cores of a loaded machine: 109 faults, 11.9M payments of `bench`
(3.75M of them replayed by `check`), and 897,036 IDs, 71,795 reads and 29,319 lookups over HTTP.
No payment was lost, doubled or overspent, no read was stale, and no node panicked.

| Fault, on 9 nodes with the default limits | Longest gap between commits over HTTP |
| --- | --- |
| Pause or kill of a node or the leader; kill of a row | 0.37 to 0.42 s |
| A row restarts with emptied, rolled-back or corrupted data | 0.35 to 0.97 s |
| A node is added or removed; one disk is full | 0.23 to 0.50 s |
| All nodes are killed, and started 1 s later | 2.3 s |
| All nodes restart, one row with old or no data | 3.4 s |

Offered 504,000 payments per second for 5 s, twice the closed-loop rate of 6 nodes on 2 cores, the
cluster committed 273,000 per second with its leader paused for 1.5 s, and decided every payment.

Two more runs, with 5 rows and with 20 ms blocks, had 29 faults, 1.0M payments and no violation.

## Second round

Five runs on commit `17433f3`, one of them with the small limits: 65 faults, 10.2M payments of `bench`
(2.6M of them replayed by `check`), and 539,419 IDs, 29,130 reads and 11,397 lookups over HTTP. There
was no violation, and no payment stayed undecided.

## Findings

**`status` said `healthy` while nothing committed.** With 300 MiB free on every disk, below the
512 MiB reserve, every batch got `overloaded`, `/readyz` answered 200, and no node logged a cause. Clients
also stay with a node that is overloaded, since all rows execute the same load. Now such a node is
not serving and names the reason; it still votes and answers reads.
`node_within_its_disk_reserve_reports_it_and_takes_only_reads` fails without the change.

**A lookup can return 404 after an `id_conflict`.** The HTTP checker reported four such lookups, of two
IDs. In both, the first content was deferred in the block that refused the second, and committed in
the next. No promise is broken, and the API page now says so. The checker's rule was wrong: it now
accepts a 404 only if every earlier reply for the ID was an `id_conflict` from before the deciding block.

**Corruption stays latent.** One run corrupted each row in turn, waiting for `healthy` in between. A
later restart with one row emptied found old damage in a second row, and `status` was `unavailable`
while both copied from the third. Nothing was lost. By the code, damage to one shard's history on all
replicas would halt the ledger, even in different segments, because a damaged replica serves no
snapshot. [A background scrub](scrub.md) now bounds this window.

## Wrong guesses

- A paused row seemed to stop commits for 2.2 to 2.8 s. All of the recorder's threads were waiting for
  the paused gateways; the timeline of `bench` had commits in every second.
- A tmpfs that is shrunk once does not stay full, because the node frees files. The fault now
  shrinks it every 0.3 s.

## Reading the code

These interleavings were traced through the code, and none loses a payment or serves a stale read: an
acknowledgement from a disk that is then lost; a report from before a restart; a reply before the
effects' fsync; an entry that is logged before a checkpoint and cut after it; a move that switches
while certified entries are above the watermark; a feed update that skips an entry's cut; and a read
that arrives while a barrier is in flight, in the client, the node or the leader.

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

## Third round

Another model, which also wrote none of the code, reviewed the first two rounds and extended them.

### Promises that the first list missed

| Promise | Check |
| --- | --- |
| The feed has no gaps, is in block order, and resumes from its cursor. | A follower runs through all faults, and must equal a later export. |
| `export balances` shows one block. | Each equals the replay at its block. |
| A default lookup includes every earlier commit. | See the review below. |
| A refusal names the right reason and account. | The named bound itself must be exceeded; before, any bound of that side sufficed. |
| `contended` comes after four deferrals; a payment follows what its sender awaited. | An outcome's block is above every block seen before the first submission. |
| `invalid` and 429 store nothing; `replayed` needs an earlier submission. | Invalid content races under valid IDs. No exported row may lack a submission. No run produced a 429. |
| A revoked token stays revoked. | Tokens are revoked throughout, and then tried on random nodes. |
| Outcomes are kept forever. | The first run's record is checked again after the second run's faults. |
| The scrub repairs damage that nobody reads. | 16 bytes of an old segment are overwritten, and must be gone later. |
| P5 under partitions | The first rounds had none. Each node now has its own network namespace. |

Roles, certificates, import, request limits and `declare-lost` are left to the repository's tests.

### Review of two changed tests

**The 404 rule was too weak.** It looked only at the ID's own replies, so it accepted a 404 for a payment
whose block other replies had already shown. Now a 404 is wrong if any earlier reply, read or lookup named
the deciding block or a later one, and half of the lookups are of IDs in flight. The product meets this rule.

**The F2 cluster test is weaker than the promise.** Its limit for a dry account is 1,632 entries where 135
occur, and it lets tenfold payments cost fourfold entries. A planted extra release per 100 excluded payments
passed it. A tighter ratio would be wrong too: at one payment count, the entries vary from 11 to 63 with
the number of passes. The executor's entry test did catch that bug, but has no deferrals and trusts the owner's
counter. `exchange_bytes_of_dry_accounts_have_one_limit_for_all_payment_counts` now measures the messages:
its limit is 1,600 bytes per block on 4 shards, for 1,000 to 100,000 payments. The maximum was 1,320,
also with 1,000,000. It fails on the planted bug.

### Runs

Two fault plans of six minutes ran in turn on 16 nodes and a spare, under `peak` and then `contended`.
Both recorders ran at once, and `check` replayed the submissions of both. In every run, `check` rejected
9 falsified histories, and the HTTP checker 18 falsified records, each for the expected rule.

| Commit | Limits | Faults | Payments of `bench` | IDs over HTTP | Corruptions repaired | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `de32790` | default, at 40,000/s | 40 | 28.6M | 593,078 | 12 of 12 | 0 |
| `de32790` | small, at 5,000/s | 40 | 3.6M | 597,673 | 11 of 12 | 0 |
| `1ada3f6` | default, at 40,000/s | 40 | 31.2M | 692,127 | 12 of 12 | 0 |
| `1ada3f6` | small, at 5,000/s | 40 | 3.9M | 712,828 | 12 of 12 | 0 |

Every second had commits, except after the six faults per run that take a majority away or cut the client
off from it. A power loss was only a SIGKILL here. With the small limits on a busy disk, the moves of one
node took up to 45 s, which missed three of the plan's health deadlines.

### Findings

**A node aborted when its log output was on the full disk.** The machine's disk filled up by accident, and
nodes died instead of waiting for space. The logger reports a failed write with `eprintln!`, which panics
when stderr is what failed. The earlier rounds had filled only the data directories. Failed log writes are
now dropped; `node_serves_although_its_log_output_is_on_a_full_disk` fails without the change.

**The scrub's rate is also limited per file.** With history segments of 512 operations, it took 13 s per
shard for about 3 MB, and one of 12 corruptions was still there when that run ended. Default segments are
256 times larger.

**Wrong guesses.** The first two runs had 68 violations each, because `check` was not given the HTTP
recorder's operations. They also reported a feed that lagged: an empty block does not advance the cursor.

### Reading the code

None of these loses data or reuses a stream position: a switch while the joining replica trails the
watermark; a sibling lost between the switch and the drop of the leaving replica; a move that is cancelled
and restarted on the same node while it deletes its files; a node that misses a whole round trip of a shard;
a crash during that deletion; two removals in one row; and a recovery among former voters with old logs.

## Fourth round

A third model, which wrote neither the code nor the recorders, ran the third round's two plans on
commit `b4c8f74`. Each of the 16 nodes had its own one-core VM, as did the spare, and the recorders
shared one with four cores. The limits were the defaults, `bench` offered 40,000 payments/s on 100,000
accounts, and the ledger began with 20M payments of history.

| Workload | Load | Faults | Payments of `bench` | Account reads | IDs, reads and lookups over HTTP | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 390 s | 22 | 15,600,000 | 789,863 | 314,419; 25,986; 14,793 | 0 |
| `contended` | 450 s | 19 | 18,000,000 | 932,979 | 322,421; 27,045; 14,868 | 0 |

Each plan ran once, and no step failed. The first ran 42 s late, so the second got 60 s more load; every
fault came under load. `bench` resolved its 1,335,264 `unknown` results afterwards. F1 committed exactly
30,000 debits in both runs, `audit` passed, the followed feed equalled the export, and the first HTTP
record still matched after the second plan. No node panicked, and only removed nodes exited. The
checkers rejected all 9 and 18 falsified records.

| Fault | Count | Targets |
| --- | --- | --- |
| Pause | 10 | Nodes 1 to 5 singly, twice as leader; nodes 1 and 2; a row; three times to copy data directories |
| SIGKILL | 4 | One node; two during moves; all nodes, with one row emptied |
| Power loss | 4 | The leader; the spare during moves; five of a row's six nodes during moves; all nodes |
| Partition | 11 | Whole rows, single nodes, three rows apart, the client with one row; three were one-way |
| 10% packet loss and 20 ms delay | 1 | One node |
| Emptied data directories | 1 | A row |
| Rolled-back data directories | 3 | A row; a row beside a stale row, without the third; a node, to before moves |
| Corrupted history | 2 | 12 segments on 4 nodes, all found by the scrub and repaired |
| Node added, node removed | 2, 3 | The spare twice; the removal of the leader, which was partitioned meanwhile |

A shell loop appended to a file beside each data directory without fsync. Every power loss dropped
at least its last 90 lines, about 45 s of writes. Faults of several machines hit them in turn: the
power loss of all took 9 s, and the SIGKILL of all 13 s, so the later nodes were idle by then.

Commits stopped for a whole second six times. The checker compares only that count with the plan,
so the times were compared separately.

| Fault | Duration of the fault | Whole seconds without a commit |
| --- | --- | --- |
| The client reaches only one row | 7 s | 6 |
| Power loss of all nodes | 47 s until the last start | 49 |
| Two nodes of different rows are paused | 8 s | 6 |
| Three rows apart | 8 s | 8 |
| A rolled-back row beside a stale row | 25 s | 24 |
| SIGKILL of all nodes, one row emptied | 35 s until the last start | 36 |

### Finding

**`status` can advise `declare-lost` while the ledger commits.** It prints the reason of every waiting
node. A node on the minority side of a partition reports that "the sequencer has no quorum" and suggests
declaring the other voters lost if their data is gone, while the same output says `degraded` and names a
leader among them. No guarantee is broken, but the text is true only of that node's view. Now `status` prints
such a reason only while the voters have no quorum, and otherwise names the node that has to rejoin.

### Promises that this record does not check

| Promise | Why not |
| --- | --- |
| F2 | Clients cannot observe it. |
| F3's latency, and behavior at capacity | The load is about 1% of capacity, and only whole seconds without a commit count. No request got 429. |
| F1 within one block | The debits go through ten concurrent HTTP requests, which may span blocks. |
| Re-replication, `declare-lost`, a replaced machine | Every node returned within a minute, or was removed. |
| Full disks, clock jumps, SIGTERM, a diverged replica, five rows | Not injected. |
| Repair of checkpoints, index runs and logs | Only history segments were corrupted. |
| `contended` after four deferrals | No payment was refused for that reason. |
| `credits_frozen`, changed floors and caps, `code` and `reference` over HTTP | The recorder changes only `debits_frozen`, and sets neither field. |
| Single-operation routes, roles, certificate revocation, import, request limits | The recorder submits batches as admin. |

## Fifth round

A fourth model, which wrote neither the code nor the recorders, repeated the fourth round on commit
`fafea0f`, on other VMs of the same sizes. Another benchmark ran on further VMs of the same pool.

| Workload | Load | Faults | Payments of `bench` | Account reads | IDs, reads and lookups over HTTP | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 390 s | 22 | 15,600,000 | 788,747 | 322,151; 29,402; 16,082 | 0 |
| `contended` | 460 s | 19 | 18,400,000 | 953,304 | 347,322; 33,050; 18,517 | 0 |

Each plan ran once, and every fault was injected under load. `bench` resolved its 1,439,854 `unknown`
results afterwards. F1 committed exactly 30,000 debits in both runs, `audit` passed, the followed feed
equalled the export, and the first HTTP record still matched after the second plan. The scrub found all 12
corrupted segments, and they were repaired. No node panicked, and only removed nodes exited. The checkers
rejected all 9 and 18 falsified records.

Commits stopped at the same six faults as in the fourth round, for 6, 49, 6, 6, 24 and 40 whole seconds.
The same promises remain unchecked, and so do the exit codes of `node wait`, which the plans do not call.
This round did not verify that a power loss drops unsynced writes.

### Findings

**Uncached log reads made catch-up many times slower.** The cluster missed 7 of the plans' 14 health
deadlines, and none in the fourth round. So several faults hit a cluster that was still recovering.

| From the last node's start until the row serves | `b4c8f74` | `fafea0f` |
| --- | --- | --- |
| A row is emptied | 6 s | 36 s |
| A row is rolled back | 3 s | 60 s |
| All nodes are killed, and a row is emptied | 16 s | about 120 s |

Since `800a7d6`, a sibling opens the segment and makes one direct read for each log record, and at a low
rate the records are small. On one loaded machine, with 3 nodes, 24 shards, 8,000 payments/s and 570 to
790 blocks, an emptied node served after 14.0, 20.2 and 18.1 s. The same build with cached reads, starting
from a cold cache, took 0.7, 1.2 and 1.0 s.

**`has_spare_capacity` multiplies resends under sustained overload.** Three nodes shared two cores of a
loaded machine, and were offered 3M payments/s for 15 s. Runs alternated between the client of `fafea0f`
and the same client ignoring the flag.

| Client | Operations sent per payment | Committed per second |
| --- | --- | --- |
| Follows the flag | 3.6, 4.2, 2.7 | 1.47M, 1.29M, 2.12M |
| Ignores the flag | 1.4, 1.6, 1.4 | 1.68M, 1.87M, 1.77M |

By the code, a node without a backlog sets the flag whenever its budget is renewed, even if it rejected
batches in the last interval. Each client then raises its window to twice its largest count in flight. The
client's overload tests do not show this: their results are the same if the fake cluster never sets the flag.

**A slow sibling with unusable effects is asked repeatedly.** A slow answer advances the sibling index.
If its effects are rejected, the timeout advances the index again, which with two siblings selects the
same one. In the simulator, with one sibling's blocks discarded and its transfer jobs delayed by up to
400 ms, a restarted node needed 5 s to at least 60 s to serve, over 8 seeds. Without the first advance,
it needed 2 s.

**`status` can say `unavailable` while the ledger commits.** It counts serving nodes, not replicas. Three
samples said so while nodes of two rows were recovering or down, and each of those seconds had commits.

## Sixth round

A model that wrote neither the code nor the recorders ran the first plan once on commit `0f00f77`, on the same VMs.
For lack of time, the load lasted 350 s instead of 390 s. Every fault came under
load, but the load ended during the restart after the last one, the power loss of all nodes.

| Workload | Load | Faults | Payments of `bench` | Account reads | IDs, reads and lookups over HTTP | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 350 s | 22 | 14,000,000 | 733,093 | 297,234; 26,407; 14,843 | 0 |
| `contended` | 390 s | 19 | 15,600,000 | 808,647 | 298,272; 27,451; 15,816 | 0 |

In the first plan, no step failed, and the cluster met all 6 health deadlines. An emptied row served 7 s after its last node's start, and a
rolled-back row after 6 s, against 36 and 60 s in the fifth round. Commits stopped for 7 s while the client reached
only one row, and for 51 s at the power loss of all nodes. All 953,837 `unknown` results were resolved. F1 committed
exactly 30,000 debits, `audit` passed, the followed feed equalled the export, and no node panicked. The checkers rejected
all 9 and 18 falsified records. The scrub had repaired 3 of 6 corrupted segments at the last report, 2 minutes before
the rest were due.

The model that wrote the fixes then restarted that cluster and ran the second plan once, with the plan, the recorders and
the checkers unchanged. No step failed, the cluster met all 8 health deadlines, and the first HTTP record still matched.
Commits stopped for 6, 6, 25 and 38 s, at the four faults that take a majority away. The scrub had repaired all 12 segments.

### The backlog tests still detect each mechanism

The limit of the failover test rose from 1,650 to 1,950 ms, and `0f00f77` fails the old one. Each mechanism was
disabled in turn, with the new limits.

| Disabled | Stall test | Failover test |
| --- | --- | --- |
| Nothing | passes | passes |
| `has_spare_capacity` | fails | fails |
| Restoring a limit below 3/4 of the accepted count | fails | passes |
| Restoring after a steady flag | passes | fails |
| The peak rate in admission | fails | fails |
| The row's share in the peak rate | passes | fails |

This round measured no resends under overload. The fix of the sibling selection was only read, and has no test.

### Totals, and other runs on separate machines

| Commit `0f00f77`, 16 separate machines, 40,000 payments/s | Count |
| --- | --- |
| Injected faults | 41 |
| Payments of `bench` under `peak` and `contended`, all replayed by `check` | 29,600,000 |
| Account reads and lookups compared by `check` | 1,541,740 and 3,991 |
| Operation IDs over HTTP | 595,506 |
| Reads of 67 accounts, and lookups, over HTTP | 53,858 and 30,659 |
| Corrupted segments, all found by the scrub and repaired | 12 |
| Operations without an outcome at the end | 0 |
| Violations of P1 to P6, F1 and F3 | 0 |
| Health deadlines between faults that the cluster missed | 0 of 14 |

The faults were pauses of nodes and rows; SIGKILL of single nodes and of all; power loss of single machines, of
a row and of all; partitions, also one-way; packet loss; emptied and rolled-back rows; corrupted history; and adding
and removing nodes. Every second had commits, except from each of the six faults that took a majority away, or cut
the client off from it, until its recovery. An emptied row served again after 7 s, and a rolled-back row after 6 s.
Clients cannot observe F2, so only [tests](../docs/testing.md#guarantees-and-their-tests) check it. The load is about 1% of capacity, so the check does not
cover overload.

That check destroyed no machine and filled no disk. These runs did, on 16 separate machines at
20,000 payments/s, with the whole history replayed by `check`:

| Faults | Commit | Operations | Violations |
| --- | --- | --- | --- |
| A row emptied; a machine destroyed and replaced; power loss of all machines, also with one disk emptied or rolled back | `8a7e8fa` | 4.1M | 0 |
| Over 9 minutes of random pauses, power losses, partitions, packet loss, and emptied and full disks | `8a7e8fa` | 12.2M | 0 |

An unsynced write in each data directory was gone after the power loss. The simulator passes seeds 0 to
199,999 at `29803fc`, except 187643, in which calls stay slow for over 3 s of a minority's outage. It alone covers clock jumps.

## Seventh round: rules version 2

A model that wrote none of the code ran `contended` and `pools` at 6,000 payments/s on six local nodes: eight runs, 211
pauses, kills, restarts and emptied rows, and 5.5M payments. The last two ran on `c630070`. Neither `check` nor a separate
Python replay of the export found a violation. The replay rejected a record with a lost, a doubled and a wrongly refused payment.

| Repeated as a user | Finding |
| --- | --- |
| Random payments files against a serial model | Under rules version 2, 5 of 100 paid rows that file order refuses. A credit above a ceiling and a debit below the floor of one account committed together. The planner's property test has a serial ledger, which cannot do that. With such rows in separate stages, 0 of 300 differ. |
| The same, comparing refusal reasons | In about half of the files, some stored reason names a limit that held in file order. This remains. |
| 2M independent payment rows | The check always timed out, because its paced snapshot reads outlasted the readable blocks. With a pin and without pacing, the import takes 5.5 to 7.3 s, against 5.2 to 5.3 s for 0.1.0. |
| 200 unread batch replies, sent concurrently | 3.3 GB, because only bodies were charged. With 512 bytes per operation, 0.6 GB. The test had sent them in turn. |
| The backlog tests | Under credits, their 2 s stall held back no payment. They now also stall for 8 s, with the same deadlines. |

One paused node exited without a message. The launching shell had just ended, which sends SIGHUP to a stopped child, as
a stopped `sleep` confirmed. It did not recur with each node in its own process group.

## Eighth round: the ID check, hubs, the archive and restores

A model that wrote none of the code ran local processes of two builds up to `fdcd194`, with a new HTTP recorder. That recorder
resent IDs of every age with the same content, with other content and as cancels, and every ID again after each run and restore.
Its IDs were time-ordered, backdated, postdated, random and from a narrow range. Its checker rejected 5 of 5 falsified records.

| Cluster | Workloads | Faults besides pauses and SIGKILL |
| --- | --- | --- |
| 6 nodes, an archive, `local_history_mib = 1` | `bursts`, `contended`, `random-ids` | Emptied, rolled-back and corrupted rows; an unavailable archive; corrupt objects; three nodes replaced; a 20 s stall |
| 27 nodes | `pools` | Paused, killed and emptied hubs; emptied and rolled-back rows |
| 9 nodes at 200,000 payments/s | `peak`, `contended` | A slow node, and the leader killed during its moves; an emptied row |
| 0.1.0, killed under load | `peak`, `contended` | An upgrade; a backup of one stopped node, and its restore |

| Record | Count |
| --- | --- |
| Faults | 380 |
| Restores into another size, also of a restored ledger and with `--to-block` | 12 |
| Payments of `bench`; those replayed by `check` | 86.4M; 13.6M |
| Reads of `bench` | 4.3M |
| IDs, resends, and reads of 40 accounts, over HTTP | 683,814; 2.2M; 80,916 |
| Violations of P1 to P6, failed audits, panics | 0 |
| Violations of the backup's promises | 1, fixed |

With 60 shards, these rates wrote too little for a local deletion. Later runs with an archive had 2 to 6 shards, and did delete.
The counts include the repetition on `c812903` below. Not covered: partitions, power loss, full disks, S3, overload and F1.

| Finding | State |
| --- | --- |
| The archive's directory vanished for 18 s. Nodes created it again, and recorded objects there. After the original returned, the gap stayed, the restorable block kept rising, and a restore failed. | Fixed by the marker object. On `c812903`, the same fault with a restart of all nodes left a complete backup. |
| Nodes that each see another directory from the start report `healthy`, and delete local history. A verifier writes its own copy of a missing object. Only one directory had restore points. | Fixed afterwards: [only the proposer writes a missing object](archive.md#an-archive-that-the-nodes-do-not-share). The check was not repeated. |
| After an outage of the archive, `status` stays `degraded` with the old error for about a minute, until the scrub tries again. | Remains. |
| A truncated object is reported as `unavailable`, whose documented repair is to restore the access. | Remains. |

## Ninth round: version 0.3.0 under load

A model that wrote none of the code checked `43e2db3` on one-core VMs, with 4M accounts, MinIO on two-core VMs as the
archive, and `local_history_mib = 512`. `bench` supplied the load and verified its own balances. Beside it, a new HTTP
recorder used a separate gateway and every node, on 51 accounts with floors, ceilings, caps and freezes. Its checker
shares no code with the repository, and rejected 7 of 7 falsified records of a local run.

| Promise | Check |
| --- | --- |
| P1, P3 | Duplicates, other content and cancels race, and IDs of every age are resent. Each ID has one content and one outcome. |
| P2, P6 | A replay of each block tests every limit, and the reason and account of every refusal. |
| P4, P5 | Each read equals the replay. No read or lookup is older than a reply that preceded it. |
| Settlements sum to at most their payment, and a key has one outcome | Four keys race on each hold. `exceeds_payment` and the listed remainder must match the commits. |
| Exports are complete | Sampled blocks equal the record. |
| A missing or corrupt object is repaired | `backup verify` passes afterwards. |
| A lost object never makes an ID new | After the load, ten old objects are deleted, and IDs of that time are resent. |
| F1; replicas agree; IDs are unique | `payroll` and `audit --from-block` on 200 blocks, after the load |

The full plan lasts 270 s. It pauses the leader, a node and a row; kills three nodes, one of them the leader; takes 60 to 75% of
three nodes' CPU; makes a partial and a one-way partition; rolls a row back; empties two disks; adds and removes a node; deletes six
objects and corrupts two; stops the archive for 20 s; and cuts the power of a row and of all nodes, in two runs also of one node.

| Nodes | Workload, offered rate | Committed per second | Faults | Payments and reads of `bench` | IDs, reads and holds over HTTP |
| --- | --- | --- | --- | --- | --- |
| 16 | `peak`, 700k | 692k | 25 | 189.0M; 9.4M | 435,276; 17,540; 982 |
| 16 | `peak`, 4M | 957k | 25 | Not verified | 361,478; 14,284; 816 |
| 16 | `contended`, 500k | 286k | 26 | 92.5M; 4.6M | 372,560; 16,100; 848 |
| 16 | `pools` through the gateway, 400k | 395k | 25 | 108.0M; 5.4M | 436,963; 19,421; 1,028 |
| 48 | `peak`, 2.4M | 1,155k | 26 | 317.8M; 15.9M | 316,024; 12,079; 697 |
| 16 | `pools` through the gateway, 500k, 85 s | 492k | 7 | 42.5M; 2.1M | 128,656; 5,539; 286 |
| 16 | `bursts`, 700k, 78 s | 692k | 5 | 54.5M; 2.7M | 169,131; 7,786; 396 |
| 16 | The two latency runs below | 2,425k, 1,386k | 12 | 866.3M; 43.3M | |
| Total | | | 151 | 1,670.6M; 83.5M | 2,220,088; 92,749; 5,053 |

**No check found a violation of P1 to P6 or of the settlement limit.** No node panicked, and only removed nodes exited.
Two earlier runs of the full plan had no violation either: `peak` on `f957cf4`, and `bursts` on `f783958`.

### Checks that did not finish

- In the overload at 4M/s, `bench` was still verifying after 165 s, when the machines were released. That run has no audit.
- `backup verify` passed in four runs. It exceeded its 150 s under `peak` at 700k, and was cut short on 48 nodes, where `backup create`
  had exceeded its 60 s. Two exports of one block failed, with a limit of 20 s.
- F1 was exact in five runs, and has no result on 48 nodes. The two short runs deleted no local history.
- Resends into lost objects of deleted blocks were checked in one run, and on `f783958`.
- Full disks, clock jumps, five rows, restores and the indexer were not tested.
- Four later commits change the product. Their result, `36e37c2`, had only a 30 s run of `contended` on six local nodes, with two pauses,
  a kill and an emptied disk: 6.0M payments, 68,615 IDs over HTTP, and no violation.

### Latency during one fault

The highest p99 of any second, in ms, for payments and for reads, from one run per rate. These runs had no archive, no recorder and
an ordinary disk. The reads are 400 per second through the gateway. The targets are 500 ms for a node, and 750 ms for the leader.

| Fault | `peak` at 2.45M/s | Serves again after | `peak` at 1.4M/s | Serves again after |
| --- | --- | --- | --- | --- |
| A node is paused for 10 s | **643**; 213 | 5.1 s | **709**; 219 | 1.2 s |
| A node is killed for 5 s | 426; 268 | 12.1 s | 315; 202 | 8.8 s |
| A node is isolated for 8 s | **668**; 354 | | **643**; 217 | |
| The leader is paused for 10 s | 635; 403 | 3.8 s | 676; 453 | 1.4 s |
| The leader is killed for 5 s | 578; 517 | 13.1 s | 522; 541 | 9.6 s |
| The leader is isolated for 8 s | **958**; 404 | | **852**; 409 | |

### Findings

All of these remain. None gave a wrong answer, and their causes are unconfirmed.

**Retries of deleted IDs stall their client's new payments.** [The manual](../docs/archive.md#what-reads-the-archive) said that such a request waits alone.
`bursts` repeats 5% old IDs, more than this archive could answer. On `f783958`, its clients fell from 650,000 to between 12,000 and 300,000
payments/s, and after the power loss to almost none for 50 s, while `status` was `healthy`. Other callers kept committing.
Batches that wait for the archive probably fill the client's window.

**An overloaded cluster's archive does not catch up after an outage.** After 20 s without the archive, the lag reached 127 s under
`contended` and 248 s under `peak` at 4M/s, and was still 87 s three minutes later on 48 nodes. The first was back at 10 s within 100 s of the load's end.
In the second, 100 s after the load, the saturated S3 server sent about 180 MB/s and received 12 MB/s, so reads displace the uploads.

**A very slow node and a dead sibling halt the ledger.** With 75% of one node's CPU taken, killing its sibling stopped commits for 4 s,
until the sibling was back: on 48 nodes, and on `f783958` on 16. The slow node finished no block meanwhile. Under `peak` at 700k, the
same fault raised the p99 to 12.7 s.

**Capacity was far below that of the benchmarks.** With the archive, on the loop device that can drop unsynced writes, 16 nodes of
`f957cf4` committed 2.0M/s without faults, at 36 to 46% system time and 8 to 22% steal time. Beside the recorder they committed 1.3M/s before
the first fault. The shares of the device, the archive and the recorder's contended payments were not separated.

### Changed tests since `e72dacc`

| Commits | Change | Assessment |
| --- | --- | --- |
| `4bfd659`, `7a712a3` | The tests of hubs and of moves by speed are deleted. | The mechanisms are removed. |
| `fec5a52`, `7139154` | Two tests that a corrupt object stays corrupt are replaced, and one is split. | Justified by the repair. |
| `fbaa350`, `f222584`, `e66e4a6`, `d152353`, `2b5fe7d`, `7e9b7cb`, `43e2db3`, `289bc42` | More cases or exact errors. The `contended` overload is restored unchanged. | Stricter. |
| `45f82e0`, `18470b6`, `2f4f688`, `ea0cd25`, `d8681b6`, `fb3a8d0`, `a69d481`, `aaf7591`, `c284486`, `9ac6c2f` | Expected values and inputs follow a new version, default or interface. | As strict. |
| `e97302c` | One substituted sibling instead of two. A divergence starts only after a comparison. | Justified by followers, with the same latency limits. Random runs no longer diverge right after a catch-up. |
| `8b58918` | A new client resends exactly its first call, instead of none. | A deliberate change, and as exact. |
| `f44490b` | The backlog is the maximum of four samples. | The upper bound is stricter. The lower bound, a precondition, is weaker. |
| `7a3e6ef` | Outgoing voters count in the budget of lost disks. | Fewer faults, justified: the excluded case loses a majority. |
| `6c2ad1f` | A planted bug must match a shorter message. | Slightly weaker. |
| `2f8b23f` | A planted bug must skip an entry in any seed, instead of in every seed. | **Weaker**, and the commit message does not say so. |
| `d3db72b` | A diverged node need not stop if it installs more than ten snapshots. | **Weaker.** The fault models a persistent divergence, such as a faulty CPU, and that node now copies snapshots without ever stopping. |

## Tenth round: incomplete

**Only one fault run on separate machines took place, on `ff78805`, before the last fixes.** The runs of `peak`, `contended` and `pools`,
the overload and the 48 machines are missing. So the votes of needed followers, the faster failover and the fixes below have had no such check.

A model that wrote none of the code extended the ninth round's recorder by payments and reads through new Rust clients, balance exports and
a restore. Its checker rejected 10 of 10 falsified records. The plan gained an outdated copy of the archive, and a partition of one row from the clients and the archive.

The run had 16 one-core VMs, 4M accounts, `local_history_mib = 256`, and MinIO on six cores. In steps of 10 s, they sustained `bursts` at 2.19M/s, but
not at 2.38M/s. The offered load was 70% of that. **It committed under 150,000/s after the first 80 s**, so the later faults met little load.

| Record | Count |
| --- | --- |
| Faults during the 260 s; old objects deleted afterwards | 29; 10 |
| Operation IDs; holds | 402,144; 968 |
| Reads of 51 accounts; lookups; exported blocks | 21,232; 6,511; 50 |
| Payments of `bench` | Not verified |
| Violations of P1 to P6, F1 and the settlement limit; failed audits; panics | 0 |
| Violations of the backup's promises | 2 |

### Findings

| Finding | Change, not checked again |
| --- | --- |
| An object was overwritten with 16 wrong bytes before its successor existed. `backup create` and `status` called later blocks restorable, but the restore and `backup verify` failed. The replicas still had the blocks. | `9af85c8` |
| A restore point and two checkpoints were written into the outdated copy of the archive. | `261001b` |
| After a power loss during a move, the source called its intact log corrupt. | `9ae8ef9` |
| Once `bursts` repeated deleted IDs, the cluster checked only 300 to 780 of them per second, with MinIO at up to 85% CPU. `bench` then stalled and aborted. | `219b20f` keeps `bench` sending. Whether the client also stalls is unknown. |
| The sibling of a very slow node was killed, and the ledger was `unavailable`, as in the ninth round. | `2f44a1b` |

### Changed tests from `83cbef4` to `602b101`

| Commits | Change | Assessment |
| --- | --- | --- |
| `0dc47f2` | Reverts `d3db72b`. | Identical to the original. |
| `307d6d1` | Restores the assertion of `2f8b23f` for every seed. The stall must now exceed the ID window, and no snapshot ends it. | As strict. |
| `a53b7f9`, `c98a269`, `02598f4`, `7b97cba`, `aca8311` | More cases, or a precondition that now holds. | Stricter. |
| `5df9b18`, `8cd7a95`, `ec2048d`, `f49d3cd`, `91db010`, `8fc726e`, `8560333`, `9af85c8`, `ba692a2` | Inputs and expected values follow a new default or interface. | As strict. After `ba692a2`, the format's digest does not cover the larger filter. |
| `2f77c8c` | Removes the test that two tied replicas continue. | Justified: it required a fork. |
| `f2d35c0`, `5225754` | A limit rose from 1 s to 2 s, and route checks were dropped. | `b58892d` restores both, except that slow nodes may now be substituted too. |
| `ff78805`, `981ab1c` | An overloaded block may take 4.5 intervals instead of 3. | **Weaker**, for the larger admission window. |
| `219b20f` | `bench` does not resolve or compare the duplicates of `bursts` that time out. | **Weaker.** Its balance checksum still finds a double payment. |
| `a9809b0` | The simulator walks the archive with the product's own code. | Less independent. It still compares every operation. |
| `9ae8ef9` | Compares the repaired blocks, but puts the original object back if the repair ends earlier. | Stricter on content. Later checks no longer see missing empty blocks. |
| `4e007bc` | An audit test replaces a new cluster test that passed without its fix. | Justified. The repair after a failed `backup verify` loses its cluster test. |

## Local check of `4e007bc`

Another checker ran the same recorder for 120 s on nine local nodes, with a directory archive and 64 MiB of local history, beside `contended` at 200,000/s.
The ten faults were three pauses, three kills, a rolled-back and an emptied disk, and a deleted and a corrupted object.

There was no violation in 24M payments and 1.2M reads of `bench`, nor in the record of 234,825 IDs, 12,852 reads and 60,487 resent operations.
`audit`, `backup create` and `backup verify` passed, and the emptied node was ready after 13 s. Both objects were repaired byte for byte,
but only one of three replicas had the blocks of the deleted one. Partitions, power loss, S3, moves and a restore were not run.

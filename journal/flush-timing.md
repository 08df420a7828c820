# Flush timing

## Problem

The first run on 16 one-core VMs (`peak`, 40M accounts) had a p99 of 528 ms at 2M/s and 569 ms at
3M/s, with gaps of 400 ms between commits. The cores were 59% idle, so the limit was not CPU. A gap of
two block intervals means that a node's batches missed a cut.

## Finding

Trace events for the flush, the report and the cut showed two causes.

1. **A bug.** A cut that arrived shortly before the flush deadline did not realign it, so that a late
   flush would not be postponed again. But the deadline then repeated with the block interval, and
   stayed just after the cut for good. Two of 16 nodes flushed 150 ms before each cut in the median,
   and most nodes did so in a tenth of their blocks.
2. **Jitter.** Certification took 2 to 8 ms in the median but up to 174 ms at p99, and the same
   compute job took 10 ms or 50 ms. Cuts arrived up to 60 ms late, and each late cut moved the deadline.
   The profile had the VM's memory reclaim in it (`kdamond`, 3.5%). The likely cause is that pages
   which the allocator returned every second went back to the host, and had to be faulted in again.

## Changes

- The deadline follows the phase of the last 8 cuts, estimated as the client already did it: the
  sample that explains the others with the least delay. A late cut no longer moves it.
- An advance flush a fifth of an interval before the deadline is reported too. A late final report then
  delays only the newest 40 ms of batches, which had waited least.
- A batch that arrives between the deadline and the cut is flushed at once.
- mimalloc keeps freed memory.
- A replica may trail the watermark by one block and still serve. Each `Unavailable` had made the
  client resend everything in flight; 5% of all operations were replays.

| Rate | p99 before | p99 after | Gap before | Gap after |
| --- | --- | --- | --- | --- |
| 2M/s | 528 ms | 365 ms | 434 ms | 312 ms |
| 3M/s | 569 ms | 391 ms | 402 ms | 278 ms |
| 4M/s | 5,898 ms, not sustained | 498 ms | 361 ms | 290 ms |

One 10 s run each, with all five changes together.
The traces separate two of them: the median time from flush to cut is now 20 to 26 ms
on every node (the phase), and the p99 of a compute job fell from 59-196 ms to 23-87 ms (the allocator
is the only change that touches it).

Rejected without building: a sequencer that waits briefly for late reports. Nodes align to the cut, so
a delayed cut delays the next reports, and the interval would drift.

## Each change's own gain

A scratch build of commit `0b14329` disabled one change at a time. Disabling the phase restores the old
rule, with its bug. Three nodes on one machine, pinned to one core each, ran `peak` in shuffled order,
with a new cluster per run. Every run was verified. The idle machine sustains about 2M/s. On the busy
one, unrelated builds and tests competed for the same cores and disk, which supplied the jitter.

Cells give the median p99 in ms with its range, and then the median of the longest gap in ms.

| Disabled | Idle, 2M/s: 3 runs of 10 s | Busy, 1.2M/s: 5 runs of 15 s | Busy, 1.6M/s: 7 runs of 10 s | Sustained runs |
| --- | --- | --- | --- | --- |
| Nothing (6 idle runs) | 385 (373-901); 259 | 436 (336-557); 267 | 3,342 (375-4,522); 491 | 5, 4, 3 |
| Phase estimate | 387 (381-471); 255 | 514 (414-1,663); 391 | 1,556 (549-6,324); 533 | 3, 2, 0 |
| Advance flush | 692 (399-3,457); 398 | 510 (401-2,228); 464 | 2,277 (385-5,145); 604 | 1, 1, 1 |
| Flush of a late batch | 389 (369-1,106); 271 | 395 (358-428); 268 | 2,179 (430-5,603); 530 | 2, 5, 2 |
| Retained memory | 379 (352-395); 251 | 395 (338-643); 264 | 2,392 (356-5,079); 477 | 3, 3, 2 |
| Serving one block behind | 375 (365-393); 248 | 397 (377-2,556); 252 | 2,884 (1,458-4,555); 574 | 3, 4, 0 |
| All five | 395 (395-2,900); 257 | 4,178 (565-5,276); 523 | 5,308 (2,900-7,569); 706 | 2, 0, 0 |

The runs are few and their ranges overlap, so these are estimates. At 1.6M/s the busy machine was often
overloaded, and its medians say little. A first series there at 1.8M/s was abandoned for that reason.

- **The advance flush** has the largest gain, and the only one on the idle machine: 110 to 200 ms of the
  longest gap in all three series, and about 75 ms of p99 at 1.2M/s. 3 of 15 runs were sustained without it,
  and 12 of 18 with it.
- **The phase estimate** gains nothing without jitter, and about 80 ms of p99 and 120 ms of gap at 1.2M/s.
- **The flush of a late batch** has no measurable gain.
- **Retained memory** cuts the nodes' page faults in a run at 1.2M/s from 47,000-75,000 to about 1,100,
  with no measurable gain in latency or CPU.
- **Serving one block behind** has no measurable gain in the first two series. At 1.6M/s, no run was
  sustained without it.
- **Together** they gain more than their sum under jitter: no busy run was sustained without all five.

One machine cannot show three effects. Its generator shares the nodes' clock and has no network delay,
so few batches should miss a deadline. Its page faults were cheap, unlike those of a small VM whose
host reclaims freed pages. And with one node per row, no replica waits for another node's rounds, so it
seldom trails the watermark: replays stayed under 2% in the busy runs, against 5% on 16 machines.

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

One 10 s run each. The five changes were measured together, for lack of time, so their separate gains
are unknown. The traces do separate two of them: the median time from flush to cut is now 20 to 26 ms
on every node (the phase), and the p99 of a compute job fell from 59-196 ms to 23-87 ms (the allocator
is the only change that touches it).

Rejected without building: a sequencer that waits briefly for late reports. Nodes align to the cut, so
a delayed cut delays the next reports, and the interval would drift.

# scale-1: On twenty machines, the loss of a region raises p99 to 4.9 s

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** Twenty nodes of 0.5.0 run `national` at 300,000 writes/s, and the region with two of the rows is cut off. For 8 s, p99 rose to 4.9 s, while 77,000 to 270,000/s committed. It then stayed at about 550 ms. No write was `unknown`. This was one run.

**Cause.** Unknown. The admission budget of 0.5.0 may have fallen, as in [capacity-2](bug-capacity-2-slow-nodes-lower-admission.md). It has not been measured with [one window per node](one-controller.md), which replaced that budget.

**Test.** None. It needs twenty machines.

# production-2: A rolling restart at 60% of the capacity delays payments by seconds

Status: open

**Found by** a model that tested 0.4.0 under load.

**How it shows.** Three one-core nodes are restarted in turn, each once `status` is `healthy`. The worst p99 was 2 to 7 s, and 5.9 s on 0.5.0. No payment became `unknown`.

**Cause**, as read. `status` is `healthy` while the restarted node is still substituted, but waiting for that did not help. The admission budget fell to a quarter, and took 8 s to recover. It has not been measured with [one window per node](one-controller.md), which replaced that budget.

**Test.** None. The latency depends on the machine, and the manual promises no bound.

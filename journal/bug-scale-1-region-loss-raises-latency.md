# scale-1: On twenty machines, the loss of a region raises p99 to 4.9 s

Status: partly fixed

**Found by** a model that tested 0.5.0.

**How it showed.** Twenty nodes of 0.5.0 run `national` at 300,000 writes/s, and the region with two of the rows is cut off. For 8 s, p99 rose to 4.9 s, while 77,000 to 270,000/s committed. No write was `unknown`.

With [one window per node](one-controller.md), at 1.5M/s and half over HTTP, the loss of the leader's region took under 0.9 s. But for 8 s after its return, payments took up to 4.8 s. Each was one run.

**Cause.** That of the loss was not traced, and probably was the budget of 0.5.0. That of the return is inferred: its 8 s are those in which the two rows copied their blocks, and two of the three sources were already 80% busy.

**Fix.** [A source limits the transfers](catch-up.md#sources-that-yield-to-their-own-blocks) that delay its own blocks. That lowered the return's highest latency from 1.15 to 0.73 s in the load model. Its one run on twenty machines shows nothing, because [tail-1](bug-tail-1-some-writes-wait-on-idle-nodes.md) preceded the fault.

**Cost.** Beside saturated sources, a region that was away for 25 s can need 20 s to catch up, instead of 9 s. That is computed from the guaranteed rate.

**Test.** The unit tests of `block_throttle.rs` cover the limit, but not its use. No local run shows the 4.8 s.

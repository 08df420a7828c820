# stress-6: With a short block interval, the admission limit jumps to many times the capacity

Status: fixed

**Found by** the tester `stress`, a model acting as a tester. **Promise:** F17.

**How it showed.** A loaded cluster with 10 ms blocks restarts: the admission limit jumps to many times the capacity.

**Cause.** One sample could raise the capacity, and samples could be wrong. The costs of different blocks met the median of their latencies, and cuts that arrived together gave their whole cost to the last one.
A dropped cut had a latency of zero, whose floor was 0.3 ms with 10 ms blocks.

**Fix.** A quick rise needs the median of three samples, and the measured capacity omits the fastest one. The cost of another block counts at its own node's rate. Cuts that arrive together share their cost,
a dropped cut has the age of the oldest one, and the floor is 6 ms or more. Nothing rises while a majority lags.

**Tests.** `one_sample_does_not_raise_the_limit` and the two tests after it in the sequencer's former `admission.rs` fail on the old controller.

**Runs.** The script did not show the bug in one run on 0.3.0, so it was not run on the fix. Only the unit tests are evidence.

**Not tried.** A block that is too large for memory. No run had a memory limit. A block still holds one interval of the capacity, and history keeps 16 blocks in memory, so long intervals need memory in proportion.

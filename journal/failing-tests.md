# System tests without a reliable verdict

## Problem

Once every system test could fail CI, six runs of the exclusive tests on a quiet machine, with release 0.4.0, gave these results.

| Test | Wrong or varying verdicts | Figures |
| --- | --- | --- |
| Constant memory with full caches | 5 of 6 | [3788, 3802, 3802, 3802, 4136, 4136], [3430, 3712, 3734, 3740, 3740, 3740], [4170, 4280, 4344, 4448, 4448, 4448] MiB |
| Saturated CPU, 3 nodes | 1 of 6 | [887, 981, 1197, 1580, 1916, 2162] MiB |
| Saturated CPU, 12 nodes | 2 of 6, and once no saturation | [1766, 2004, 2526, 3181, 3783, 4353] MiB |
| Bulk batches at a separate gateway | 2 of 6 | 1.0 and 1.1 s |
| 500 clients | 2 of 6 | A p99 of 8.7 s, and a timeout |
| Expected failures of known-20 and runner-1 | 6 of 6 each | The bug did not show. |

The three memory tests below are weaker than the originals, so [memory-1](bug-memory-1-resident-memory-exceeds-its-bounds.md) is an open bug.
No product code changed. The measurements below are from release builds of 0.5.0 in development, at a load average of 13 to 55 on 32 cores.

## Memory with full caches

A temporary counting allocator recorded node 1's live heap every 20 ms.

| History, MiB | 1,963 | 2,614 | 3,814 | 5,027 | 6,337 |
| --- | --- | --- | --- | --- | --- |
| Live heap within 4 s, MiB | 1,073 to 1,352 | 1,141 to 1,520 | 1,098 to 1,482 | 961 to 1,480 | 1,121 to 1,434 |
| Resident, MiB | 1,828 | 1,986 | 1,988 | 1,988 | 1,988 |

The live heap has no trend, but varies by about 15% in each direction. The heap [keeps its pages](populated-heap.md), so resident memory is a high-water mark,
which rises in a step at each new maximum. The test took such a step for growth.

The bound is still 5% in 50 s. The overload now continues until its last 50 s meet it, for at most 120 s, and its rate follows from the highest commit rate instead of the last.
A steady growth that failed before still fails. A step that ends now fails only above 25%.

## Memory of a new cluster

The tests subtracted one byte per byte of cached history. That is right for the live heap, but resident memory grows by 1.5 bytes. One of 12 nodes:

| History, MiB | 80 | 195 | 288 | 427 |
| --- | --- | --- | --- | --- |
| Highest live heap within 4 s, MiB | 142 | 259 | 366 | 503 |
| Resident, MiB | 226 | 404 | 532 | 758 |

So a faster run stored more history, and failed. No queue grew.

- The caches of 12 nodes would need five minutes and over 40 GiB to fill. That test now subtracts 1.5 bytes.
- The test of 3 nodes checks the gap and the recovery on the new cluster, fills the caches, and checks all bounds in a second overload.
- Both use the higher of two calibrations. A low calibration is the presumed cause of the run without saturation, which was not reproduced.

**Open:** why the allocator needs that half. The cache's copies are 256 KiB each, which mimalloc puts into large pages. Other sizes were not tried.

## Bulk batches

The twelve bulk callers and the measured payment were threads of one Python process. Formatting a body of 40 MB holds the GIL:
a thread that only slept for 5 ms was delayed by 0.1 to 0.4 s throughout. The bulk callers now run in their own process, with the same load and bound.
The slowest payment then took 0.29 to 0.82 s in six runs. Release 0.3.0, which has the bug, fails in four of four, with 1.3 to 1.6 s.

## Expected failures

| Bug | Cause of the varying verdict | The test now requires |
| --- | --- | --- |
| [known-19](bug-known-19-many-clients-collapse.md) | 500 clients are at the threshold of the collapse: a p99 of 5.1 s, 3.3 s and below 3 s. | The same p99 with 500 and with 2,000 clients. A control with 12 clients must pass. |
| [known-20](bug-known-20-archive-falls-behind.md) | With a limit of 64 MiB, history stays at 84 to 95 MiB, and the test allowed 96. | At most 68 MiB, the documented sixteenth above the limit. |
| [runner-1](bug-runner-1-follower-lowers-admission-limit.md) | Commits paused for 1.03 to 1.14 s in four of four runs. The test checked only p99, which was 0.95 to 1.39 s against 1.3 s. | Also a commit gap of at most 500 ms. A gap or p99 above 3 s is an ordinary failure. |

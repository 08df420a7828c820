# faults-1: On one core, the first block of an overload took up to 1.8 s

Status: partly fixed

**Found by** CI, and traced by the lead developer, a model.

**How it showed.** `test_saturated_cpu_of_3_nodes` failed once with a commit gap of 2.2 s, against 2 s. Three nodes share a core there. In new clusters, the first second's gap was 0.5 to 1.8 s.

**Cause.** These VMs take 2.6 ms or more for the first touch of a MiB, and nodes on loopback do not [populate their heap](populated-heap.md). The first block had twice the initial rate, about 350,000 payments, and the heaps grew by 350 MiB during it.

The failed run itself was not reproduced. It had full caches, and its heaps grew by 750 MiB within 10 s. A node that falls behind causes such a step ([memory-1](bug-memory-1-resident-memory-exceeds-its-bounds.md)).

**Fix.** A node with one worker starts at half the rate, and the cache touches less memory. A step of the load takes such a node one more doubling. In five alternating runs on a loaded machine, the longest gaps were:

| Version | Seconds | A node's memory after 5 s, MiB |
| --- | --- | --- |
| Before | 0.5, 0.5, 0.5, 0.8, 1.6 | About 380 |
| The smaller cached writes alone | 0.5, 0.8, 0.8, 1.3, 1.6 | About 250 |
| Both | 0.5, 0.5, 0.7, 1.0, 1.0 | About 250 |

That is too few runs to show more than a trend. Disabling huge pages changed little. Pauses of the nodes for up to 1 s lengthened a gap by at most 0.5 s more.

**Test.** `test_saturated_cpu_of_3_nodes`, unchanged. It fails only rarely without the fix.

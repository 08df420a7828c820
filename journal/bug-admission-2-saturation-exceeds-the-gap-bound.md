# admission-2: Saturated links or disks pause commits for seconds

Status: fixed

**Found by** the developer `admission`, and traced by the developer `overload`, both models. **Promise:** F17.

**How it showed.** Twice what the links or the disks can take is offered for 60 s: some runs had a commit gap of 2 to 7 s. Under a saturated CPU, memory had not levelled off.

**Cause of the gaps,** from the nodes' trace logs. The sequencer shares the links and the disks with the entries, and the gaps were its elections: one run reached term 39 in 50 s.

- The [window](bug-stress-4-disk-overload-raises-admission-limit.md) reacts to cost that is 1 s old. Every 4 s it grew to twice the capacity, and a queue of a few hundred milliseconds ends a leader's term.
- Without a leader nothing finishes, which the window takes for a stall. One node of 12 kept its full share, and admitted 25 MB of cost against a capacity of 0.1 MB per period.
- History is written in pieces of 1 MiB. On a disk of 1.4 MB/s, each write of the log and of the sequencer waited 750 ms for one, however little the node admitted.

**Fix.** `node/src/congestion.rs` times the certification of a node's entries, which needs no leader. When that delay rises in consecutive periods, well above its latency and jitter,
the node appends and admits three quarters of the certified rate. The limit grows by a 32nd per period for 5 s, then by an eighth, and ends after 15 s without a queue. Files are written in pieces of 256 KiB.

| Failed attempt | Result |
| --- | --- |
| The first limit needs three rising delays | Packet loss leaves periods without a certification, so some nodes set none: a gap of 1.8 s. |
| The median delay is the latency | It followed a slowly growing queue to 500 ms. |
| A queue begins 50 ms above the latency | A slow follower's acknowledgements throttled a load that the cluster could take. |
| Congestion control alone | One of two runs on 12 disks had a gap of 2.0 s, behind history writes. |

**Cause of the memory.** It is no queue, and not the index: a node's bounded caches fill with its first 2 GB of history. One overloaded node had 1,244 MiB at 0.9 GiB of history, and 1,546 MiB from 2.1 to 3.3 GiB.
Three nodes had about 990 MiB each at 600 MiB of history when overloaded, and 1,060 MiB at 400,000 payments/s, which they sustained. So memory does not level off within 60 s on a slow machine, at any load.

**With full caches,** memory is constant. Each node first got 2,200 MiB of history, and the cluster then had each overload for 60 s. A release build of `89d3343` ran on three cores, at a raised priority on a busy machine, once.
Memory is summed over the nodes, less their cached history.

| Resource | Nodes | Longest gap, s | Committed of offered per second | Memory at 10 and 60 s, MiB | `healthy` after, s |
| --- | --- | --- | --- | --- | --- |
| CPU | 3 | 0.8 | 1,128,439 of 2,577,278 | 4,060 and 4,098 | 5 |
| CPU | 12 | 1.0 | 975,584 of 2,460,450 | 6,230 and 6,234 | 0 |
| Links | 3 | 1.0 | 83,421 of 200,000 | 4,098 and 4,098 | 0 |
| Links | 12 | 1.7 | 59,706 of 200,000 | 6,234 and 6,234 | 1 |
| Disks | 3 | 0.9 | 92,379 of 200,000 | 4,098 and 4,098 | 0 |
| Disks | 12 | 1.4 | 55,407 of 200,000 | 6,234 and 6,234 | 0 |

The memory check of the six tests on a new cluster can fail on an unsaturated one, and can pass a steady growth. A version that compared with an unsaturated cluster was undone,
because the tester `throttle`, a model, found it less strict. `test_memory_is_constant_under_overload_once_the_caches_are_full` adds a strict check, for the first row.
It depends on timing. Its first two runs, on a busy machine, exceeded its bound of 5%: memory rose from 3,902 to 4,532 MiB and from 3,586 to 3,936 within 30 s, and then levelled off. [failing-tests.md](failing-tests.md) has the cause.

**Tests.** `queue_in_the_network_does_not_stop_the_sequencer` in [congestion.rs](../crates/simulator/tests/scenarios/congestion.rs) has gaps of 4.7 and 9.7 s without the congestion control.
Its unit tests cover an overload, a stall and a slow link. Only [test_saturation.py](../tests/system/test_saturation.py) covers the size of the writes.

**Runs** before the fix for [throttle-1](bug-throttle-1-latency-spikes-hold-throughput-down.md): a dev build, one run each, at a load average of 60 to 95 on 32 cores. Each cluster was `healthy` within about 1 s of the load's end.
Memory is summed over the nodes, less their cached history.

| Resource | Nodes | Longest gap, s | Committed of offered per second | Memory at 40 and 60 s, MiB |
| --- | --- | --- | --- | --- |
| CPU | 3 | 0.7 | 513,208 of 1,207,714 | 1,277 and 1,576 |
| CPU | 12 | 0.5 | 587,041 of 1,763,188 | 2,210 and 2,673 |
| Links | 3 | 0.8 | 88,775 of 200,000 | 440 and 559 |
| Links | 12 | 1.4 | 57,331 of 200,000 | 824 and 949 |
| Disks | 3 | 0.7 | 108,454 of 200,000 | 489 and 584 |
| Disks | 12 | 0.5 | 103,430 of 200,000 | 1,061 and 1,167 |

Memory still rose in all six, as the caches filled. The links of 12 nodes have the least margin: five earlier runs, on builds with some of the fix, had gaps of 0.7 to 1.8 s, in the overload's first seconds.
Before the fix, one run had 5.7 s.
After the fix for throttle-1, links had gaps of 0.7 s on 3 nodes and 1.5 s on 12, and disks 1.0 s on both. The CPU runs were not repeated.

**Cost.** A sudden rise of the latency can limit a node to a quarter of its rate while it lasts, or for several seconds. History takes four times as many writes. Peak throughput was not measured again.

# voters-4: Slow fsyncs of a needed disk collapse the admission window

Status: fixed

**Found by** the tester `voters`, a model. **Promise:** F17, F1, F5. It was a regression of the fix for [stress-4](bug-stress-4-disk-overload-raises-admission-limit.md).

**How it showed.** One node of three has fsyncs of 500 ms, and another is killed: commits fall from 30,000/s to about 7,000/s, and stay there.

**Cause.** The window held five shares at any latency, and the share followed the finish rate. With a latency of over 1.6 s, the window itself limited that rate, so each period lowered the share again.

**Fix.** The window holds one share more than the latency has periods, within five shares of the leader's limit. The latency is the lowest age at which cost has finished in the last 5 s.
Cost is overdue at 1.5 times that age. A full window exceeds this, so a standing queue drains and never becomes the latency.

| Failed attempt | Result in the unit tests |
| --- | --- |
| The latency is the lowest age after a period, as before | The window admits in bursts, and the age just after one finishes was 2 periods at a latency of 7. |
| Cost is overdue at twice the latency, as before | A standing queue counted as latency, and grew to 100 periods. |

**Tests.** `long_latency_does_not_limit_a_light_load` in `admission_window.rs`, and [`test_needed_node_with_slow_fsyncs_keeps_the_commit_rate`](../tests/system/test_overload.py).
The latter committed 6,462 of 30,000 payments/s without the fix, and 27,946 with it. The tester's script passed once each with `--all`, `300 --all` and `300`, at 29,000 to 30,000/s.

**Cost.** When the latency rises, the node admits less for the 5 s in which it still knows the lower one, and the clients' backlog drains afterwards.

# known-19: Many Rust clients collapse the cluster

Status: partly fixed

**Found in** [many-clients.md](many-clients.md). **Promise:** F17.

**How it shows.** 500 Rust clients use one-core nodes: p99 latency reaches 8 to 10 s at a rate that fewer clients sustain. Gateways avoid this.

**Cause.** Frames and batches take CPU time that their cost omits, so a lower limit removed none of them. Callers skipped intervals only above a fixed frame rate, which a slow node never reaches.
Every connection also had a minimum credit, whatever the limit. Then the resends of [known-18](bug-known-18-collapse-outlasts-stalls.md) followed.

**Fix.** While a node with many callers has overdue cost, they skip one more interval per period, up to three, and one less every 5 s afterwards. More than 24 callers share the minimum credit of 24.

**Cost.** After an overload or a stall of over 1 s, such callers wait up to 600 ms longer, for up to 15 s.

**Tests.** `frames_of_many_callers_do_not_collapse_slow_nodes` in [overload.rs](../crates/simulator/tests/scenarios/overload.rs) has a p99 of 15.6 s without the fix. A unit test of the credits fails too.

**Runs.** The script gave a p99 of 30 s and 6.5 sends per payment on 0.3.0, and 2.5 s and 1.01 with the fix. It offers 35% of the measured capacity, which was 305,000/s and 196,000/s.

**What remains.** If one frame per caller and block takes nearly the whole core, clients scatter and resend before a node can slow them. The load model then commits 30% of the load, with 5 sends per payment.
[`known_bug_frames_of_many_callers_do_not_collapse_saturated_event_loops`](../crates/simulator/tests/scenarios/known_bugs.rs) is an expected failure, as is [`test_many_clients_keep_the_latency_of_few`](../tests/system/test_overload.py) on real processes. A new connection's first credit is unchanged.

**Failed attempt on the remainder,** by the developer `overload`, a model. In the trace, the clients' first frames queue seconds of work in the event loops, and the sequencer loses its leader.
Probes, failovers and the retries after `Unavailable` then keep the loops saturated. These changes were tried in the load model, each on top of those above it. The bound on p99 is 3 s.

| Change | Committed per second, of 60,000 offered | p99, s |
| --- | --- | --- |
| A client sends no batches while a probe to a new or crowded node is unanswered | 64,679 | 13.9 |
| It resends only a batch that a finished block has skipped | 90,586 | 12.9 |
| It pauses all links for 800 ms after `Unavailable` | 63,006 | 10.3 |
| It probes at most once per second | 74,846 | 6.9 |
| The node asks for skipped intervals at three periods of outstanding cost | 60,016 | 1.0 |

The last result was not robust. Seven close variants on two seeds had a p99 of 2.5 to 13.6 s, and one of 14 runs passed. The changes also slow the failover of many callers, so none was kept.

**Second failed attempt,** by the developer `halts`, a model. In the load model, client frames got a thread of their own, so that peer frames never waited behind them. One run each, on seed 0 unless stated:

| Change | Committed per second | p99, s |
| --- | --- | --- |
| That thread, at three scheduler weights up to the event loop's | 23,255 to 27,430 | 10.6 to 10.7 |
| Instead, a new caller among many makes all skip three periods (two seeds) | 73,581 and 82,922 | 9.3 and 6.4 |
| Both | 34,908 | 7.5 |
| Both, and clients among many always throttle their probes | 35,450 | 7.2 |
| The same, with eight times the event loop's weight | 77,802 | 5.9 |

The thread alone keeps commit gaps below 0.7 s, and sends per payment at 1.7. But clients go on sending frames while earlier ones are unanswered, so the node's queue of them does not drain.
The node's own blocks are then on time, so it has no overdue cost and asks for no skipped interval. Nothing was kept.
Left to try: that thread together with a limit on each client's unanswered frames, and skipped intervals that follow the age of the node's queue.

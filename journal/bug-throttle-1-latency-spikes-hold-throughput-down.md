# throttle-1: Recurring latency spikes hold a light load at a third

Status: fixed

**Found by** the tester `throttle`, a model. **Promise:** F17, F1, F5. It was a regression of the fix for [admission-2](bug-admission-2-saturation-exceeds-the-gap-bound.md).

**How it showed.** The round trip or the fsyncs take about 300 ms for 1 s in every 3 s: three nodes commit about 21,000 of 50,000 payments/s.

**Cause.** The congestion control cannot tell a spike from a queue. Each spike lowered the limit, and its slow growth did not regain that before the next one.

**Fix.** A limit counts as verified after six periods without added delay. When the delay is normal again after a decrease, the limit returns to the verified one, once.
After a real loss of capacity, that limit is not verified again.

**Failed attempt.** Verifying the certified rate, over periods that all had entries, gave 29,302/s. Clients move between nodes after a spike, so a node has empty periods.

**Tests.** `recurring_latency_spikes_limit_the_rate_only_while_they_last` in `node/src/congestion.rs`. The tester's script committed 50,298/s with slow links and 52,488/s with slow fsyncs, once each.

**Cost.** A node still admits less during a spike, and the first 15 s of those runs averaged 42,000 and 46,000/s. Spikes that are under 1.2 s apart verify no limit; they were not run.

**Without the fix.** The test fails.

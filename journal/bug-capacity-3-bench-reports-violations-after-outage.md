# capacity-3: `bench` reports violations after a correct recovery from an outage

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** All nodes are down for 10 s under `bench --workload national`. It reports 136 to 222 violations, and exits with 1, although `audit` passes. Every listed one is a late expiry.

**Cause**, as read. The replay requires an expiry within 5 s of `expires_at`, even if no block was cut in that time.

**Proposed fix**, not tried. Report an expiry only if it is also three blocks late, and name the failed condition.

**Test.** The expected failure `test_bench_accepts_expiries_that_an_outage_has_delayed`.

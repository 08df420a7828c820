# capacity-3: `bench` reports violations after a correct recovery from an outage

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** All nodes are down for 10 s under `bench --workload national`. It reports 136 to 222 violations, and exits with 1, although `audit` passes. Every listed one is a late expiry.

**Cause.** The replay requires an expiry within 5 s of `expires_at`, even if no block was cut in that time.

**Fix.** An expiry is late only if it takes 5 s and three blocks that could release every due hold. Its message says so.

**Test.** `test_bench_accepts_expiries_that_an_outage_has_delayed`, which fails without the fix. The unit cases of a late and of a missing expiry now have those three blocks ([replaced tests](replaced-tests.md)).

# tokens-2: A gateway with a round trip of 350 ms or more commits nothing

Status: fixed

**Found by** the tester `tokens`, a model. **Promise:** H1. No release has it: the fix of feeds-5 caused it.

**How it showed.** With healthy nodes, every write through such a gateway ended `unknown`.

**Cause.** The read of a majority's configurations took three round trips, which used up the lease of 1 s.

**Fix.** It takes one. The client remembers the voters, refreshes that list concurrently, and uses the configurations in their answers.

**Tests.** `test_distant_gateway_commits` fails without the fix. It depends on timing, so it cannot fail CI.
In the tester's script, round trips of 300, 400 and 600 ms now commit 15, 11 and 6 writes in 35 s, against 7, 0 and 0. The script of feeds-5 still passes. Each is one run.

**Cost.** None beyond that of feeds-5: a gateway needs a round trip below 1 s to a majority of the voters. At 600 ms, `/readyz` failed in that run.

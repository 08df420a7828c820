# capacity-4: After a halt of 2 s, a half-loaded gateway does not recover under load

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A six-core gateway of 0.5.0 answers 48,000 requests/s, and all nodes pause for 2 s. From 8 to 20 s later, it answered 6 to 53% of that rate. At 15,000 requests/s, it recovers. With the new HTTP/2 server, it recovered in two runs of two, while 0.5.0 failed on the same machine. Higher rates were not tried.

**Cause**, as read. After the token lease expires, each request queues for `fetch_lock`, which passes one waiter per wake-up. While one waits, the renewal's `try_lock_owned` fails, so the lease expires again.

**Fix.** `SharedCall` replaces `fetch_lock` and `config_read_time`: one task makes the call, and a `watch` channel wakes all waiters. A counter replaces the renewal's lock.
A lease still starts before its barrier, an unknown token is still rejected only by a fetch that started after its request, and revoked callers are still closed before the lease is extended.

**Cost.** See [capacity-1](bug-capacity-1-gateway-overload-collapses.md). All threads now share one fetch, instead of one each.

**Test.** `test_saturated_gateway_commits_in_bounded_memory_after_a_halt`: another token's payment took 12.8 s before the fix, and 0.8 to 1.4 s after it. `waiter_that_is_not_polled_delays_no_later_call_and_none_gets_an_earlier_result` covers the wake-up.

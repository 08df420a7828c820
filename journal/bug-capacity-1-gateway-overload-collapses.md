# capacity-1: An overloaded gateway commits a fraction of its capacity

Status: partly fixed

**Found by** a model that tested 0.5.0.

**How it shows.** Single payments arrive on 200 HTTP/2 connections, at twice the capacity of a one-core gateway. On 0.5.0, a fifth of the capacity committed, and most requests lost their connection. With the gateway's own HTTP/2 server, no connection was lost in two runs on a loaded machine. One committed 31% of the capacity, with a pause of 8 s, and reached 2 GB. The other met the bounds, but had pauses of 2 s.

**Cause**, as read. The token lease is renewed on a request's runtime, so it expires behind a long run queue. Every request then waits for `fetch_lock` ([capacity-4](bug-capacity-4-short-halt-stops-loaded-gateway.md)), in a queue that no limit counts ([capacity-6](bug-capacity-6-unauthenticated-requests-are-unbounded.md)).

At 250,000 single payments/s on one core, the build before the fix committed nothing for 17 s at a time, and reached 5.9 GB.

**Fix.** [Load shedding](load-shedding.md): the tokens are fetched on their own thread and client, and a limit on each token's pending cost falls while a queue persists.

**Cost.** One thread and one client per gateway. A token with over 1,024 pending requests, or 512 KiB of pending batches, can get 429 where it waited before.

**What remains.** A small request's rejection takes a third of its service. So single payments at twice a thread's capacity commit about 60% of that capacity.
While 200 connections each keep thousands of requests in flight on one thread, another token's payment takes about 1 s.

**Test.** `test_saturated_gateway_commits_in_bounded_memory_after_a_halt` and `test_backlog_of_a_slow_cluster_is_rejected_far_below_the_memory_limit` fail without the fix. The remainder has none, because it depends on the machine.

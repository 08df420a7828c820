# capacity-1: An overloaded gateway commits a fraction of its capacity

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** Single payments arrive on 200 HTTP/2 connections, at twice the capacity of a one-core gateway. On 0.5.0, a fifth of the capacity committed, and most requests lost their connection. With the gateway's own HTTP/2 server, no connection was lost in two runs on a loaded machine. One committed 31% of the capacity, with a pause of 8 s, and reached 2 GB. The other met the bounds, but had pauses of 2 s.

**Cause**, as read. The token lease is renewed on a request's runtime, so it expires behind a long run queue. Every request then waits for `fetch_lock` ([capacity-4](bug-capacity-4-short-halt-stops-loaded-gateway.md)), in a queue that no limit counts ([capacity-6](bug-capacity-6-unauthenticated-requests-are-unbounded.md)).

**Proposed fix**, not tried. Renew the lease on the client's runtime. Answer 429 by queue delay, before a handler starts.

**Test.** None for the throughput, which depends on the machine. The test of capacity-6 covers the unbounded queue.

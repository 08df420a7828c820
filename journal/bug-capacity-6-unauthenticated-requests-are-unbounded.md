# capacity-6: Requests that wait for the tokens count against no limit

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** The HTTP port of a one-core node of 0.5.0 with 4 GiB was offered 35,000 writes/s. The node reached 5 GB within 25 s. On a loaded machine, that load later reached 2.5 GB with 0.5.0 and 1.1 GB with the new HTTP/2 server, so neither showed the bug. The queue is still unbounded: during a halt, a gateway with a limit of 65,536 requests accepts 120,000, without any 429.

**Cause**, as read. A request waits for the token fetch before it counts as in flight, or takes a permit. Memory therefore follows the offered rate times the timeout.

**Fix.** Before a request waits for the connection or for the tokens, it reserves 8 KiB, its head and its unread body in a pool of 128 MiB, or gets 429. That also holds on a node's port.
A token of the last fetch has its own share, and all unknown ones together have one. The server's count of requests was not used, because requests without a valid token could have filled it.

**Cost.** During a halt, a token gets 429 beyond about 14,000 waiting requests.

**Test.** `test_requests_that_wait_for_the_tokens_count_against_the_limit`, and `unknown_tokens_leave_memory_for_the_waits_of_a_known_one`.

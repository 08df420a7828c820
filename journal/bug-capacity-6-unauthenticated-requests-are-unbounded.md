# capacity-6: Requests that wait for the tokens count against no limit

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** The HTTP port of a one-core node of 0.5.0 with 4 GiB was offered 35,000 writes/s. The node reached 5 GB within 25 s. On a loaded machine, that load later reached 2.5 GB with 0.5.0 and 1.1 GB with the new HTTP/2 server, so neither showed the bug. The queue is still unbounded: during a halt, a gateway with a limit of 65,536 requests accepts 120,000, without any 429.

**Cause**, as read. A request waits for the token fetch before it counts as in flight, or takes a permit. Memory therefore follows the offered rate times the timeout.

**Proposed fix**, not tried. Count and charge every request from its headers on.

**Test.** The expected failure `test_requests_that_wait_for_the_tokens_count_against_the_limit`.

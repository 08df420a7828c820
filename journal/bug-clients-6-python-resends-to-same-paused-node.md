# clients-6: A shared Python client resends a payment to the same paused node until it gives `unknown`

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promise:** C9, C10.

**How it shows.** Threads share a Python client, one node is paused, and other calls get 503: a payment is resent to the paused node until it is `unknown`.

**Cause.** `Transport.send_request` in `_transport.py` reads the shared `self._url_index` for every attempt, and every failure of any thread overwrites it. A call has no
position of its own. A 503 `indexer_unavailable` says nothing about the gateway, but moves all threads from the healthy node to the paused one.

**Fix.** Each call has its own URL index. The shared one only selects a call's first attempt. It follows successes and connection failures, but no error status.

**Tests.** `test_retry_goes_to_the_next_url_whatever_other_calls_do_meanwhile`, which fails without the fix. The script fails on be566a7 and passes now.

**Cost.** None.

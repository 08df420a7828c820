# clients-6: A shared Python client resends a payment to the same paused node until it gives `unknown`

Status: not reached

**Found by** the tester `clients`, a model acting as a tester. **Promise:** C9, C10.

**How it shows.** Threads share a Python client, one node is paused, and other calls get 503: a payment is resent to the paused node until it is `unknown`.

**Suspected cause,** from reading the code. `Transport.send_request` in `_transport.py` reads the shared `self._url_index` for every attempt, and every failure of any thread overwrites it. A call has no
position of its own. A 503 `indexer_unavailable` says nothing about the gateway, but moves all threads from the healthy node to the paused one.

**Test.** [`test_shared_client_does_not_resend_to_the_same_paused_node`](../tests/known_bugs/test_python_client.py), an expected failure.

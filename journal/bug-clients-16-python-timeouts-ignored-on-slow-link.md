# clients-16: On a slow link, a Python call ignores both timeouts and never fails over

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promise:** C9.

**How it shows.** A reply arrives slowly but steadily: the Python client ignores both timeouts, and does not fail over.

**Cause.** `Transport.send_request` in `_transport.py` passes `urllib3.Timeout(total=...)`, which becomes the timeout of each socket read. Nothing checks `deadline`
while the body arrives. The attempt succeeds, so the client also keeps that URL.

**Fix.** `_connections.py` lowers the socket's timeout before each read and write, so that it covers the whole transfer, including the headers.

**Tests.** `test_attempt_timeout_ends_a_reply_that_arrives_slowly`, which fails without the fix. The script fails on be566a7 and passes now.

**Cost.** A reply that needs more than `attempt_timeout` from every gateway now fails. Such callers must raise it.

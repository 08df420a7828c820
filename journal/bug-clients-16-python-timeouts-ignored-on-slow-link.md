# clients-16: On a slow link, a Python call ignores both timeouts and never fails over

Status: not reached

**Found by** the tester `clients`, a model acting as a tester. **Promise:** C9.

**How it shows.** A reply arrives slowly but steadily: the Python client ignores both timeouts, and does not fail over.

**Suspected cause,** from reading the code. `Transport.send_request` in `_transport.py` passes `urllib3.Timeout(total=...)`, which becomes the timeout of each socket read. Nothing checks `deadline`
while the body arrives. The attempt succeeds, so the client also keeps that URL.

**Test.** [`test_timeouts_apply_on_a_slow_link`](../tests/known_bugs/test_python_client.py), an expected failure.

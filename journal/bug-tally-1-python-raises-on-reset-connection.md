# tally-1: The Python client raises `AttributeError` when a node stops while it connects

Status: fixed

**Found by** the tester `tally`, a model, in a recorded run. **Promises:** C9, C11. No release has it: the client's own connection code, which fixes reports-1, caused it.

**How it showed.** A node got SIGTERM, and `submit_batch` raised instead of failing over. An earlier attempt had stored its payments.

**Cause.** `_new_conn` raised a plain `OSError`. urllib3 ignores `ECONNRESET` while it sends a request, and then read from a socket that did not exist.

**Fix.** It raises `NewConnectionError`, as urllib3's own method does.

**Tests.** `test_connection_that_is_reset_while_it_opens_is_retried` fails without the fix. The tester's script failed in two of two runs through a proxy, and now passes in two of two.

**Cost.** None.

# edges-4: With one of two name servers silent, a new Python client gets no answer

Status: fixed

**Found by** the tester `edges`, a model acting as a tester. **Promise:** C9.

**How it showed.** Every attempt ended with `read timeout=0`. It is reports-1 by another route, and be566a7 has it too.

**Cause.** urllib3 counts the lookup of 5 s towards the attempt, cannot interrupt it, and keeps no result.

**Fix.** `_resolver.py` works as the Rust client's resolver does: one lookup per host on its own thread, and the previous result while that is slow.

**Tests.** `test_lookup_that_outlasts_an_attempt_serves_the_next_one`. The script passes.

**Cost.** One short thread per new connection.

**Without the fix.** The test gets `unknown` with the client from before the fix.

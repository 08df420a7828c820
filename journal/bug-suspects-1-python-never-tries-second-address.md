# suspects-1: The Python client never tries a name's second address while the first drops packets

Status: fixed

**Found by** the tester `suspects`, a model acting as a tester. **Promise:** C9.

**How it showed.** Every call failed after 30 s, although the second address served. be566a7 has it too.

**Cause.** The first address got the whole timeout of each attempt.

**Fix.** The remaining addresses share the remaining time.

**Tests.** `test_silent_first_address_leaves_time_for_the_second`.

**Cost.** With two addresses, a connection must be accepted within half of `attempt_timeout`.

**Without the fix.** The test gets `unknown` with the client from before the fix.

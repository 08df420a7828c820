# forgery-3: A loss declaration outlives an outage that an election ended

Status: fixed

**Found by** the tester `forgery`, a model. **Promises:** B2, F2, E4. It remained after the fix of [holders-1](bug-holders-1-old-majority-keeps-stale-declaration.md).

**How it showed.** The faults of holders-1, but the first outage ended when a paused voter resumed. A later recovery omitted the replaced voter, and lost a confirmed mint and a revocation, in two of two runs.

**Cause.** The coordinator compared only generations, and an election starts none.

**Fix.** That of [forgery-1](bug-forgery-1-new-loss-declaration-is-ignored.md): it compares the declaration's log position with the newest commit.

**Tests.** `declaration_that_precedes_a_commit_is_ignored` fails without the fix, for a later index of the same generation. The tester's script passes in two of two runs.

**Cost.** None beyond that of forgery-1.

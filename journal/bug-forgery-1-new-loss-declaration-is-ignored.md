# forgery-1: A new loss declaration is ignored at a voter that missed a recovery

Status: fixed

**Found by** the tester `forgery`, a model. **Promise:** F10. No release has it: the fix of [holders-1](bug-holders-1-old-majority-keeps-stale-declaration.md) caused it.

**How it showed.** One voter had been replaced, so the client's seeds lacked it. Another was down during a recovery, and returned after the third was lost.
`node declare-lost` succeeded each time, and the ledger stayed halted, in four of four runs.

**Cause.** The coordinator dated a declaration by the generation that its holder had last followed. A node that was down has an old one, although its declaration is new.

**Fix.** A probe response names the end of the newest log at the time of the declaration, which the holder already stored. The coordinator ignores the declaration only if a node with a log shows a later commit.
That also covers an outage that ended without a recovery. A peer of protocol 3 sends no position, so the earlier rule still applies to it.

**Tests.** `new_declaration_of_a_voter_that_missed_a_recovery_takes_effect` and `declaration_that_precedes_a_commit_is_ignored` fail without the fix.
The scripts of forgery-1, holders-1 and tokens-1 pass, once each.

**Cost.** A few bytes per probe response.

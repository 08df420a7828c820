# migration-4: A restore into node files of 0.4.0 aborts every node

Status: fixed

**Found by** the tester `migration`, a model. **Promises:** U2, U3, HO3, HO13, F2.

**How it showed.** A standby deployment from `init` of 0.4.0 restored a backup of 0.5.0 with an expired hold. All nodes aborted with `RulesVersion(4) has no holds or settlements`, at every start, and the old archive was already sealed.

**Cause.** The ledger was founded with the rules in its node files. A replica's expiry trigger could be cut before the leader raised them.

**Fix.** Every ledger is founded with the newest rules, and [no block is cut under older ones](bug-rules-3-count-limit-under-old-rules-ends-ledger.md).
A trigger that 0.5.0 has already cut under older rules has no effect, because their effects cannot record an expiry. No client has an outcome of that block. The next trigger releases the holds.

**Tests.** `ledger_is_founded_with_the_latest_rules_from_an_older_genesis` and `expiry_waits_for_the_first_block_whose_rules_have_holds`. The simulator's wallet runs now also restore into older node files.

**Cost.** None.

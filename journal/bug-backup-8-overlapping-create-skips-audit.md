# backup-8: `backup create` reports a broken archive as restorable if a second `backup create` overlaps it

Status: fixed

**Found by** the tester `backup`, a model acting as a tester.

**How it showed.** A second `backup create` overlapped the first, which then called an archive with a missing object restorable.

**Cause.** The sequencer keeps only the newest request. A restore point that reached only the first one was published with the previous audit, and the command checked only that block.

**Fix.** The leader keeps its oldest unserved request. The command also requires that the leader has audited a request of its block, which covers a point that
was published before the request arrived. A new leader no longer reports old requests as served, and the command repeats its request. `backup recreate` shares this code.

**Tests.** `request_has_its_audit_although_a_later_one_has_replaced_it`. The script exits with 1 on be566a7, and with 0 now; one run each.

**Cost.** Overlapping commands can cause an audit each.

**Without the fix.** The test fails if a later request replaces the pending one. The command's own check of `served_block` was not disabled.

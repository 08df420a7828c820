# heads-5: `backup verify` passes below a reported block

Status: fixed

**Found by** the tester `heads`, a model, in the fix of [seals-8](bug-seals-8-verify-accepts-missing-tail-or-point.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| An older copy replaced a running cluster's archive. After 10 s, the command passed. | It compared with the leader's current block, which the audit lowers, and which is 0 after a leader change. | Each node reports the sequencer's head number, which never falls. The archive must have that head or a later one. |
| A restored ledger lost its restore points. With `--archive`, the command passed for its origin. | Only lineages with a point counted. | Without `--lineage`, the reported blocks of all lineages count. A successor's blocks exceed its origin's. |

**Rejected.** The recorded history block is up to 10 s behind the reported one. A `Restored` seal is no error, because the successor may use another archive.

**Cost.** One more field in a node's status, and one more read per verification.

`backup list` also omitted a lineage without a restore point. It now names it, and `test_backup_list_names_a_lineage_without_a_restore_point` checks that.

**Tests.** `test_verification_rejects_an_outdated_copy_that_the_leader_has_audited` and `verification_without_a_lineage_fails_if_a_successor_has_lost_its_points`.

# backup-5: `backup verify` names a block that the restore rejects

Status: fixed

**Found by** the tester `backup`, a model acting as a tester.

**How it showed.** After one flipped bit, `backup verify` named a block that the restore rejected.

| Corrupt object | Cause | Fix |
| --- | --- | --- |
| The ID list of a declared loss | Only the restore read it. | `ChainWalker` passes a loss only with intact lists, so the audit and the verification read them too. |
| The history object after the block | An inheriting restore took the fork's hash from it. | It takes the hash from the last inherited object. |
| A restored ledger's first checkpoint | The block before it was one that a restore had skipped. | `RestoreSource::find_restorable_block` skips those blocks. |

The audit uses that function too. Before, it did not check the checkpoints again after a declared loss or a missing restore point had lowered its block.

**Tests.** The three `test_verified_block_*` tests, `archive_with_the_only_copy_is_started_again_after_a_declaration`, and the seeded chains in `restore_chains.rs`. The script exits with 1 on be566a7, and with 0 now; one run each.

**Cost.** An inheriting restore lists each shard once more.

**Without the fix.** All three Python tests show the bug on be566a7.

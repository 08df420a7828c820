# disks-1: A ledger with a wrong supply is called restorable, but its restore fails

Status: fixed

**Found by** the tester `disks`, a model acting as a tester. **Promises:** K1, K3, U3.

**How it showed.** 0.3.0 restored a ledger with a wrong supply ([backup-2](bug-backup-2-restore-gives-wrong-supply.md)). After an upgrade and `backup recreate --declare-lost`,
`backup create` succeeded, but no restore of 0.4.0 did. The changelog's remedy computes the supply from history, which was lost.

**Cause.** The fix of backup-2 made the restore check the supply, without an override. A running ledger never corrects its supply.

**Fix.**

- If the checkpoints' supply is wrong, the restore and `backup verify` repeat themselves with the supply of all history. The check still applies, so wrong balances are still refused.
- That is impossible after a declared loss. For a restored ledger with one, the leader's audit therefore sums the balances and the supply, with one shard in memory at a time.
  If they differ, `backup create` fails, and `status` shows the cause and no later restorable block.
- `--accept-wrong-supply` restores such a backup, and counts the difference as minted or burned. Which of the two was wrong is unknown, but their difference is then right.
  A first version kept the wrong supply. With the new audit, none of that ledger's backups would have been restorable again.

**Rejected.** Accepting any difference in a ledger that 0.3.0 restored: it can also mean the checkpoint of a diverged replica.

**Tests.** `restore_computes_a_wrong_supply_from_history` and `wrong_supply_is_not_restorable_after_a_declared_loss`. They found a ledger with a wrong supply through
a restore plan, so they need no old binary. The executor's replay property covers the audit's sum.

**Cost.** One option. Such a restore takes two or three times as long, and after an interruption it starts again. A new leader of a restored ledger with a declared loss reads the
checkpoints, and the history between the oldest and the newest, before it reports a restorable block.

**Without the fix.** The first test's restore fails, and the second's backup is called restorable.

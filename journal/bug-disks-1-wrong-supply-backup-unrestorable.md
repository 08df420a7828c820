# disks-1: A ledger with a wrong supply is called restorable, but its restore fails

Status: partly fixed

**Found by** the tester `disks`, a model acting as a tester. **Promises:** K1, K3, U3.

**How it showed.** 0.3.0 restored a ledger with a wrong supply ([backup-2](bug-backup-2-restore-gives-wrong-supply.md)). After an upgrade and `backup recreate --declare-lost`,
`backup create` succeeded, but no restore of 0.4.0 did. The changelog's remedy computes the supply from history, which was lost.

**Cause.** The fix of backup-2 made the restore check the supply, without an override. A running ledger never corrects its supply.

**Fix.** `--accept-wrong-supply` restores such a ledger as it was. The default still refuses, because the same difference can mean a corrupt backup. The supply is not
adjusted, because the difference does not say whether minted or burned is wrong.

**Open.** `backup create` and `status` do not sum balances, so they call that backup restorable although it needs the option. `audit` and `backup verify` report it.

**Tests.** The tester's script, with the option added to its first restore, passes. CI has no test, because the trigger needs the binary of 0.3.0.

**Cost.** One option.

# known-6: An archive with silent corruption is called restorable

Status: fixed for `backup create` and `backup seal` in [0.6.0](#the-fix-in-060). For `status`, no fix is possible.

**Found by** the developers of 0.3.0, which are models, as a limit in [backup-audit.md](backup-audit.md).

**How it showed.** An object was corrupted without a change of its size or time. `backup create` and `status` called the archive restorable.

**Cause.** A requested audit read unchanged objects for only 5 s.

**Fix.** It reads all of them. A shard stays due until one pass finds it intact, also across failed audits and repairs. The pass waits until no chain is broken,
so the requests that the command repeats during a repair do not each read the archive. The time of an audit does not count towards `--timeout`.
The scrub reads only history, so without a request a corrupt checkpoint was never found. One periodic audit per hour now reads the newest checkpoints.

**Tests.** `periodic_audit_rereads_checkpoints_after_the_interval` fails without that. `requested_reread_stays_due_until_it_has_read_every_object`. `test_backup_create_finds_corruption_that_keeps_an_object_version` passed in one run.

**Cost.** `backup create` takes time in proportion to the archive, at 24 MiB/s per core of the leader. The restorable block of `status` does not rise meanwhile, so
`MergeledgerBackupOutdated` can fire. A change of the leader starts the pass again. The leader reads one checkpoint per shard and hour.

Since 0.5.0 a request [reads only the newest 64 MiB again](backup-audit.md#corruption-that-changes-no-listing), and older history is left to the scrub.

**What remains.** `status` learns of such corruption only from the next read: an audit's, `backup verify`'s or the scrub's.
Since 0.5.0, `status` states the age of that read, and [the scrub](scrub.md#rates-and-the-verification-age) bounds it. The delay itself is a stated limit.

**For `status`, no fix is possible.** Take two runs that differ only in that a byte changes, without its object's version, after the last read of that byte. Every reply of the archive is equal in both,
so `status` is too, and K1 requires a restorable block in the intact run. That holds for any schedule of reads, even one that reads the whole archive for each `status`.
A replacement is outside the hash chain, but the same reads verify its checksums, which are seeded with its name. Only a node that lies could write a wrong one that passes, and the promises exclude that.

**Without the fix.** The unit test fails if a reread is due only in the requested audit. The limit of 5 s was not put back; only the Python test covers it, which shows the bug on be566a7.

## The regression in 0.5.0

A model that read the journal listed it. The argument above covers only corruption after a byte's last read, so it does not excuse a command that starts after the corruption.
`backup create` of 0.4.0 found that, and that of 0.5.0 misses it outside the newest 64 MiB. `backup seal` uses the same audit, so it can end a ledger whose archive is corrupt.

**The attempt.** With `MAX_REREAD_BYTES` at `u64::MAX`, the audit finds the corruption of the expected failure. That was not kept, for these effects, which follow from the code and were not run:

- The leader runs one audit at a time. For the whole read (78 s for 1.9 GiB in 0.4.0), the restorable block neither rises nor falls, so `status` misses a deleted object too. The operator cannot cancel the read.
- A seal makes a second request after payments have ended, so the read becomes an outage.

## The fix in 0.6.0

A request's audit is unchanged. After it, the leader reads the history that the audit has skipped, in a *pass*. The pass runs in slices of 1 s, with a cursor per shard, and a due or requested audit precedes each slice.
So the restorable block rises and falls as usual. The second request of a seal waits for at most one slice, because the seal needs only the audited block. The auditor therefore need not know about the seal.

- A corrupt link is marked in its span, and suspends the pass until an audit finds it repaired or declared lost. A failed read suspends it until the next audit.
- `status` has the new field `audit.pass`, and the commands wait for its `served_block`. A running pass does not count towards `--timeout` unless the archive stalls, and each link that it reads restarts that timeout.
- A request that arrives during a pass gets the next one, because the first has read some objects before that request.
- A new leader starts again. The command repeats its request if that has expired.
- No existing option let an emergency seal avoid the read, so both commands have `--skip-old-history`. They then wait only for the audit, as in 0.5.0.

**Cost.** Both commands again take time in proportion to the archive, at up to 24 MiB/s per core of the leader, and for up to two passes. The request has no field for the option, so the leader reads everything
also with `--skip-old-history`, or after an interrupted command.

**Tests.** `test_backup_and_seal_find_silent_corruption_of_old_history` fails without the fix. `request_finds_silent_corruption_of_old_objects` replaces the expected failure, with two corrupt objects instead of one.
`request_during_a_pass_has_its_audit_at_once_and_then_its_own_pass` covers the slices.

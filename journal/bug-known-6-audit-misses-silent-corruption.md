# known-6: An archive with silent corruption is called restorable

Status: open for `backup create` and `backup seal`, since 0.5.0. A fix is left to try.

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
`backup create` of 0.4.0 found that, and now misses it outside the newest 64 MiB. `backup seal` uses the same audit, so it can end a ledger whose archive is corrupt. Run `backup verify` first.

**The attempt.** With `MAX_REREAD_BYTES` at `u64::MAX`, the audit finds the corruption of the expected failure. That was not kept, for these effects, which follow from the code and were not run:

- The leader runs one audit at a time. For the whole read (78 s for 1.9 GiB in 0.4.0), the restorable block neither rises nor falls, so `status` misses a deleted object too. The operator cannot cancel the read.
- A seal makes a second request after payments have ended, so the read becomes an outage.

**Left to try.** Read in slices, with a cursor per shard and the ordinary audit between two slices, and serve the request after the last one. Tell the auditor that the ledger is sealing, so that the second request keeps the limit. Neither needs a new message.

**Test.** The expected failure `known_bug_requested_audit_finds_silent_corruption_of_an_old_object`, with the limit scaled down.

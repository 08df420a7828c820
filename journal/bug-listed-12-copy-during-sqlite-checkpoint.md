# listed-12: A copy over the SQLite index is unnoticed during a checkpoint

Status: fixed

**Found by** a model that read [the journal](index-integrity.md).

**How it showed.** A file was copied over a running index within one checkpoint. Every later check passed, so queries read the copy's rows until the next audit.

**Cause.** The file's change time shows another writer. A checkpoint changes it too, so the check was off during one, and then accepted the new time.

**Fix.** During a checkpoint, an inotify watch replaces the change time. Any `open` of the file, or `close` of a writable descriptor, fails the checks and causes an audit.
Events name no process, so the indexer opens no connection meanwhile.

**Cost,** not measured: a program that only reads the file also causes an audit if it opens it during a checkpoint, which follows each 256 MiB of log. A query that finds no idle connection waits for the checkpoint's writes.

**Limits.** The watch needs Linux, and sees no other machine's access to a network file system. It misses a program that opens the file before the checkpoint, writes only during it, and closes it afterwards. `cp` truncates when it opens, which the change time shows.

**Tests.** `copy_within_a_checkpoint_fails_the_checks_during_and_after_it` and `copy_that_opened_the_file_before_a_checkpoint_and_ends_within_it_is_found` fail if events are ignored. `queries_beside_checkpoints_cause_no_audit` is the control.

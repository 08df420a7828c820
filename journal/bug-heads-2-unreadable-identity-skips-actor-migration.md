# heads-2: A read error of `identity` at the upgrade halts a ledger of 0.5.0

Status: fixed

**Found by** the tester `heads`, a model, before the release of 0.6.0.

**How it showed.** One `pread` of `identity` returned `EIO` at the first start after the upgrade. The ledger then waited for the actors of its deferred payments, also after a start without errors.

**Cause.** An unreadable file counted as an absent one, and was overwritten with disk format 4. That skipped the [actor migration](bug-history-1-checkpoint-drops-deferred-actors.md), and would have erased a divergence mark.

**Fix.** The node exits before it changes a file. Starting without the file was rejected, because the directory may be marked, foreign or of a newer format.
A backup of stopped nodes changes no file, and still accepts such a directory.

**Cost.** A node with a bad sector in `identity` stays down until its disk is replaced, as with an unreadable log. Before, it rewrote the file.

**The remainder.** A file that is readable but fails its checksum is replaced, and that skipped the repair of the history. Its format is unknown, so the node now begins the migration first.
That costs one background read of the local history after such a corruption.

**Tests.** `read_error_changes_no_file_and_keeps_the_migration_and_the_mark` and `corrupt_file_begins_the_migration_and_a_new_directory_does_not`.

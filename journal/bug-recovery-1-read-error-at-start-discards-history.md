# recovery-1: Read errors at a start quarantine intact history

Status: fixed

**Found by** a model that tested 0.5.0, and injected `EIO` into real nodes.

**How it showed.** Reads failed during one start of the only replica, or of all three. The node quarantined every segment, and later starts stayed `unavailable`.
An unreadable catalog was quarantined too, and an unreadable checkpoint was never read again.

**Cause.** A read error counted as corruption, and a corrupt list of own files as an empty one. That is right for a bad sector beside a sibling, and wrong for everything else.

| Option | Result |
| --- | --- |
| Exit at any read error | A bad sector would keep the node down, although its siblings can repair it (storage-7). |
| Read every file once before the recovery | The second read can still fail. |
| Fail the open at any read error | The only replica could no longer rebuild an unreadable index run. |
| **Fail the open where a read error would give up files** | Chosen. |

**Fix.** Those places are the list of own files, its copy in the checkpoint, catalogs and retained segments. The replica repeats the open every 500 ms. It gives up the files only after 10 s
of errors, and only while a sibling that has matched the committed digest answers. A replica with an unusable checkpoint and no such sibling reads it again every 5 s.

**Cost.** A bad sector in one of those files delays the replica's repair by 10 s. Without a sibling, the operator must move the file away.

**Tests.** `ledger_resumes_by_itself_after_transient_read_errors_on_every_replica` and `siblings_replace_files_that_stay_unreadable`.

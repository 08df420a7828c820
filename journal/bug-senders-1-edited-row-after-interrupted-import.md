# senders-1: An edited settlement row is paid again after an interrupted import

Status: fixed while the settlement log exists and the first submission has an outcome

**Found by** the tester `senders`, a model, in the fix of [runbooks-1](bug-runbooks-1-edited-settlement-row.md). **Promise:** I3.

**How it showed.** A refund row committed, but its run was interrupted or timed out, or a later run was. The operator changed its `settled_payment_id`, and the next run paid it again.

**Cause.** The check needed the row's block from the results file. Each run truncates that file, and writes a block only after the outcomes of a whole window.

**Fix.** Before it submits a window, the import appends each settlement row's `id` and derived ID to `RESULTS.settlements`, and syncs it. Nothing truncates that log, and a rerun adds nothing.
If the log has a new row's `id` with another derived ID, the check looks that up, and stops at a commit. The results file is still read, because 0.5.0 wrote no log.

**What remains.** Only the ledger is evidence, because a logged row may never have been sent. An edit is therefore missed if the first submission is still undecided during the check,
or if the log is gone, or was never written because `--results` is not a regular file.

**Cost.** One sync per window with new settlements, about 90 bytes of disk and 17 bytes of memory per settlement row, and one pass over the log.

**Test.** `edited_row_is_not_applied_again_after_results_without_its_block`.

# senders-1: An edited settlement row is paid again after an interrupted import

Status: fixed while the settlement log exists; open for an undecided payment that is edited into a settlement

**Found by** the tester `senders`, a model, in the fix of [runbooks-1](bug-runbooks-1-edited-settlement-row.md). **Promise:** I3.

**How it showed.** A refund row committed, but its run was interrupted or timed out, or a later run was. The operator changed its `settled_payment_id`, and the next run paid it again.

**Cause.** The check needed the row's block from the results file. Each run truncates that file, and writes a block only after the outcomes of a whole window.

**Fix.** Before it submits a window, the import appends each settlement row's `id` and parent to `RESULTS.settlements`, and syncs it. Nothing truncates that log, and a rerun adds no row that has an outcome.
If the log has a new row's `id` with another parent, the check looks that up, and stops at a commit. The results file is still read, because 0.5.0 wrote no log.

**An undecided first submission.** The first fix took only the ledger as evidence, so it missed a request that was still in flight. A key cannot be cancelled, and no time bounds a paused sender.
So the log now has the start and the end of each attempt. An attempt that was killed or got `unknown` has no end, and the edited row stops the import until the ledger has an outcome for the original.
A refusal that is not stored ends only its own attempt, because an earlier one may have had another amount.
That left a killed row pending for good once the remainder was gone, a lead of the tester `sheets`, a model. The log now has each attempt's action, and `exceeds_payment` or `hold_expired` ends all attempts with that action, because neither can change.

**What remains.** A missing log is [runbooks-1](bug-runbooks-1-edited-settlement-row.md). And a plain payment is not logged, so one that is edited into a settlement is found only once it has committed.
Its request must stay in flight while the file is edited and checked on a ledger that answers. Two fixes were considered, and not built: logging every payment costs about 200 bytes per row for good, in every import,
and a cancel of each new settlement's key would add a record to every feed.

**Cost.** Two syncs per log and window with new settlements, about 200 bytes of disk per log and 17 bytes of memory per settlement row, and one pass over each log.
After an interrupted run, a row of its window that it had not sent needs another `id` to change its parent.

**Tests.** `edited_row_is_not_applied_again_after_results_without_its_block`, `edited_row_is_not_applied_while_its_first_submission_is_undecided`, `row_whose_refusal_was_not_stored_can_be_corrected`, `undecided_row_can_be_edited_once_its_own_amount_exceeds_the_payment`,
and the expected failure `known_bug_undecided_transfer_that_is_edited_into_a_refund_is_not_applied`.

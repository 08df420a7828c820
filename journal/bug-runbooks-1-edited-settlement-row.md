# runbooks-1: An imported settlement row that is edited is paid again

Status: fixed while the settlement log or the earlier results file exists; no fix exists without them

**Found by** the tester `runbooks`, a model. **Promise:** I3.

**How it showed.** A row kept its `id`, but got another `settled_payment_id`, or another `kind`. The second import paid it again. A refund with an edited `asset` was reported as committed.

**Cause.** A settlement's ID derives from its parent and its key, so the edited row has an unused ID. Its request has no asset.

**Fix.** The check stops before it submits anything or rewrites the results:

| Edit | Evidence |
| --- | --- |
| From a payment to a settlement | The key is the ID of a committed payment other than the parent. |
| From a settlement to a payment, or to another parent | The earlier results name a block for the `id`, and that block has a committed settlement with the key. A run that applies nothing keeps that block in its results. |
| `asset` | No leg of the stored settlement has it. The row is invalid. |

The results alone are no evidence: they may be those of a rehearsal, or of blocks that a restore has lost.

**Another `--results`.** The log was only beside the results file, so `--results /dev/null`, or a new path for each run, hid the edit. It is now also kept beside the input, if that directory is writable ([sheets-4](bug-sheets-4-read-only-directory-omits-settlement-log.md)).

**What remains.** Without the results file and the [settlement log](bug-senders-1-edited-row-after-interrupted-import.md), the second edit pays again. The ledger cannot find it: a key is independent for each parent (S4), the parent selects the shard,
and nothing indexes keys. Only a scan of all history would. Deriving the ID from the key alone would lose every stored key. Reserving each key with a cancel would put further records into every feed, and miss what 0.5.0 imported.

Even a scan or an index would not decide it. Compare an operator who edits the parent of the refund `a` with one who imports a new file that uses the key `a` for another parent.
Without the log, the import sees the same file and the same ledger in both cases. The manual of 0.5.0 promises that the second pays, so the first must too.

**Cost.** One lookup per new settlement row, and one pass over the earlier results. A key cannot be reused for another parent in the next file of the same name, or be the ID of an unrelated payment.

**Tests.** `row_with_an_edited_kind_parent_or_asset_is_not_applied_again`, `results_of_another_ledger_stop_no_import`, `edited_row_is_found_whatever_results_file_each_run_has`, and the expected failure `known_bug_row_with_an_edited_parent_is_found_without_its_results_file`.

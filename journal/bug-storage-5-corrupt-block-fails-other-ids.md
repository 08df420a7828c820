# storage-5: An ID of a corrupt block denies outcomes to other IDs of its batch

Status: fixed

**Found by** the tester `storage`, a model acting as a tester. **Promises:** F15, B7.

**How it showed.** A batch had one ID of a block that was corrupt on every replica. Its 20 intact retries and many new payments stayed `unknown` too, also after a resend.

**Cause.** `IdCheckResult::check_parts` isolated a corrupt page only down to a part of 64 IDs.

**Fix.** Only the IDs that need the page fail, and the others are looked up again. The first fix halved the part, which caused [files-4](bug-files-4-corrupt-retries-stall-other-callers.md).

**Test.** `id_of_a_corrupt_block_fails_alone` in `node/src/ingest/id_check.rs`, and `test_id_of_a_corrupt_block_leaves_other_ids_their_outcomes` in `tests/system`. The script showed the bug on be566a7. On the fixed build, only the corrupt block's ID is `unknown`. Each is one run.

**Cost.** About two more lookups for a failed part. A `FindPayments` query with such an ID still fails as a whole: it needs that block, and its answer has no result for a single failed ID.

**Without the fix.** The unit test fails all 20 IDs instead of one.

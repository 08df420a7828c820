# storage-5: An ID of a corrupt block denies outcomes to other IDs of its batch

Status: fixed

**Found by** the tester `storage`, a model acting as a tester. **Promises:** F15, B7.

**How it showed.** A batch had one ID of a block that was corrupt on every replica. Its 20 intact retries and many new payments stayed `unknown` too, also after a resend.

**Cause.** `IdCheckResult::check_parts` isolated a corrupt page only down to a part of 64 IDs.

**Fix.** It halves a failed part until only the IDs that need the page fail.

**Test.** `id_of_a_corrupt_block_fails_alone` in `node/src/ingest/id_check.rs`. The script showed the bug on be566a7. On the fixed build, only the corrupt block's ID is `unknown`. Each is one run.

**Cost.** Up to 127 lookups for a part in which every ID fails. A `FindPayments` query with such an ID still fails as a whole: it needs that block, and its answer has no result for a single failed ID.

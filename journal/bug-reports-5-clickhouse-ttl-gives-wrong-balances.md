# reports-5: A ClickHouse TTL gives wrong balances with status 200

Status: fixed

**Found by** the tester `reports`, a model, in 0.4.0.

**How it showed.** Once rows expired, a balance was 195 instead of 495, and `status` stayed `healthy`.

**Cause.** The check between audits listed the changes that it knew. The `ALTER` passed its audit, and later merges deleted rows. Rows were also decoded by position from `SELECT *`.

**Fix.** The check now states what must hold, and takes anything else for a change.

| What must hold | What that excludes |
| --- | --- |
| Each table has the indexer's engine, keys and column types, and no TTL. Queries name their columns. | Merges that delete or sum rows; misread columns |
| The definitions, their modification times and the user's settings are those of the audit. | A TTL that is added and removed between two checks; exchanged tables |
| Each part number after the audit belongs to one of the indexer's inserts. | Any other insert, mutation or attached part. This replaces the row counts, which missed a replaced row once it was merged. |
| `count()` equals the rows of the parts. | Row policies and filters |

**What failed.** Reading `system.row_policies`: the embedded engine's default user lacks that privilege.

**Rejected, without an implementation.** Verifying each answer against a hash per account: the indexer would hold one for every account and reference, and each page would hash all rows of a hot merchant.
Rebuilding a changed table automatically: that deletes an operator's table, which may have the only copy of lost blocks.

**Cost,** not measured: one more metadata query per check on 18.16, and four on later servers. A check that sees a part of an unfinished insert waits for that insert.

**What remains.** A server that computes wrongly is not detected, nor is a setting that is changed and reset between two checks.

**Tests.** `changed_table_gives_the_right_answer_or_an_error` on 18.16, and `changed_table_of_a_current_engine_gives_the_right_answer_or_an_error`.

## Unknown settings (0.6.0)

A model that read the journal noted that the forbidden settings were a list of names. On the engine 26.12, that list missed `order` and `sort`, which reorder a result, and `filter`, which removes rows.

**Fix.** The list now names the permitted settings: limits that throw, timeouts, logging and a few others. Any other changed setting fails the audit, and the error names it. That query returns exactly one row, so a setting cannot hide itself.
A result that checks itself was rejected without being built: a trailing marker shows truncation, but no other order, filter or partial sum.

**Cost.** A harmless setting outside the list stops the index until it leaves the user's profile. No hosted service was tried, and one whose profile cannot be reset would need additions to the list.

**Test.** The case `SET order` of `changed_table_of_a_current_engine_gives_the_right_answer_or_an_error`.
Without the fix, that case gets status 200 instead of 503. Its two entries were still right, so a wrong result is shown only by direct queries of the engine.

# sheets-4: With a read-only input directory, an edited refund pays again

Status: open for a directory in which the log cannot be created; fixed for an existing log that the user may not write

**Found by** the tester `sheets`, a model. It is a remainder of [runbooks-1](bug-runbooks-1-edited-settlement-row.md).

**How it shows.** The user cannot write to the input's directory, and each run has its own `--results`. A refund's `settled_payment_id` is edited between two runs, and both pay.

**Cause.** The runs share no settlement log, because the import ignores that it cannot write the one beside the input.

**Fix.** If that log exists and its permissions deny the write, the import now stops before it submits the window. So two operators with one directory no longer lose each other's rows.

**Why the rest is open.** 0.5.0 imports such a file with `--results`, so stopping would break working programs. A log in the user's home directory would miss other users, hosts and containers, and was not built. The manual says to keep one `--results` path.

**Cost.** Operators who share a file need write access to its log.

**Tests.** `test_unwritable_settlement_log_stops_the_import`, and the expected failure `test_edited_refund_in_a_read_only_directory_is_not_paid_again`.

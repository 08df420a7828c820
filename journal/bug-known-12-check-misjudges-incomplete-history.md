# known-12: `check` reports false violations for an incomplete history

Status: not reached

**Found in** [versions.md](versions.md). **Promise:** O11.

**How it shows.** `bench` ends before its history is complete: `check` reports false violations.

**Suspected cause,** from reading the code. `check` does not notice that a history lacks operations that the ledger decided, so it calls the reads that show them wrong.

**Test.** [`test_check_reports_no_violation_for_an_incomplete_history`](../tests/known_bugs/test_status.py), an expected failure. It kills `bench`, where the first report had it give up in an outage.

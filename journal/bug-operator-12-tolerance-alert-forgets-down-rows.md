# operator-12: `MergeledgerNoFailureTolerance` forgets rows that have been down for a day

Status: not reached

**Found by** the tester `operator`, a model acting as a tester. **Promise:** O13.

**How it shows.** Rows have been down for a day: `MergeledgerNoFailureTolerance` forgets them.

**Suspected cause,** from reading the code. The recording rule in `deploy/prometheus-alerts.yml` takes both the row count and the failed rows from
`last_over_time(mergeledger_node_info[1d])`. Without those samples, five rows with two down look like three healthy rows.
No metric gives the configured row count or the configured nodes.

**Test.** [`test_tolerance_alert_counts_rows_without_a_recent_sample`](../tests/known_bugs/test_status.py), an expected failure.

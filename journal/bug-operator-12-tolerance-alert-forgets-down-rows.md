# operator-12: `MergeledgerNoFailureTolerance` forgets rows that have been down for a day

Status: fixed

**Found by** the tester `operator`, a model acting as a tester. **Promise:** O13.

**How it shows.** Rows have been down for a day: `MergeledgerNoFailureTolerance` forgets them.

**Cause.** The recording rule in `deploy/prometheus-alerts.yml` takes both the row count and the failed rows from
`last_over_time(mergeledger_node_info[1d])`. Without those samples, five rows with two down look like three healthy rows.
No metric gives the configured row count or the configured nodes.

**Fix.** The rule also takes the minimum of `spare_peers`, which each node derives from its configuration ([operator-3](bug-operator-3-tolerates-ignores-failed-link.md)).

**Tests.** A case in `prometheus-alerts.test.yml`. The script fails on be566a7 and passes now.

**Cost.** Operators must install the new rules.

**Without the fix.** The alert's case fails. The new `metrics_of_the_alerts_show_the_serving_shards_and_a_silent_peer` does not finish if a node omits `spare_peers`.

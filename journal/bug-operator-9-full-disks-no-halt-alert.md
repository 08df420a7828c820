# operator-9: Full disks stop all payments without `MergeledgerHalted`, and `status` names a wrong cause for one full disk

Status: not reached

**Found by** the tester `operator`, a model acting as a tester. **Promise:** O13, O7.

**How it shows.** Disks are full: payments stop without `MergeledgerHalted`, and `status` names a wrong cause.

**Suspected cause,** from reading the code.

1. `describe_wait` in `ClusterHealth::assess_samples` (`crates/cli/src/health.rs`) replaces every reason while the voters have a quorum.
   `collect_status` (`crates/node/src/status.rs`) stores the disk's reason in the same field, `sequencer.waiting_for`.
2. `MergeledgerHalted` (`deploy/prometheus-alerts.yml`) tests only the watermark. A node within its reserve rejects batches but votes
   for empty blocks (`can_write` in `crates/node/src/replica/service.rs`).

**Test.** [`test_status_names_a_full_disk`](../tests/known_bugs/test_status.py), [`test_metric_of_the_halt_alert_stops_when_all_disks_are_full`](../tests/known_bugs/test_status.py), all expected failures.

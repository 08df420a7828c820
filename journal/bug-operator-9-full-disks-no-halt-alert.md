# operator-9: Full disks stop all payments without `MergeledgerHalted`, and `status` names a wrong cause for one full disk

Status: fixed

**Found by** the tester `operator`, a model acting as a tester. **Promise:** O13, O7.

**How it shows.** Disks are full: payments stop without `MergeledgerHalted`, and `status` names a wrong cause.

**Cause.**

1. `describe_wait` in `ClusterHealth::assess_samples` (`crates/cli/src/health.rs`) replaces every reason while the voters have a quorum.
   `collect_status` (`crates/node/src/status.rs`) stores the disk's reason in the same field, `sequencer.waiting_for`.
2. `MergeledgerHalted` (`deploy/prometheus-alerts.yml`) tests only the watermark. A node within its reserve rejects batches but votes
   for empty blocks (`can_write` in `crates/node/src/replica/service.rs`).

**Fix.** `status` names a full disk also beside a quorum. Each node exports the shards whose operations it accepts, and `MergeledgerHalted` also fires if some shard has no such node.

**Rejected.** Freezing the watermark metric on a node with a full disk would keep the old rule, but would falsify the metric, and would not work beside a `sequencer_only` node.

**Tests.** `full_disk_is_named_beside_a_quorum`, and a case in `prometheus-alerts.test.yml`. The script's first half passes. Its second half takes a rising watermark for a silent alert without running the rules, so it still exits with 1. `test_halt_alert_fires_when_all_disks_are_full` replaces it: with the same trigger, Prometheus runs the shipped rules, and the alert must fire. It passes.

**Cost.** One series per replica. Operators must install the new rules.

**Without the fix.** The unit test and the alert's case fail. Only tests that cannot fail CI covered the nodes' part. The new scenario `status_shows_the_full_disk_and_no_serving_shard`
fails without `has_full_disk`, and `metrics_of_the_alerts_show_the_serving_shards_and_a_silent_peer` does not finish without `serving_shard`.

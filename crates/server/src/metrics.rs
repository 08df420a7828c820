//! A node's status as metrics.

use std::fmt;

use mergeledger_protocol::status::{
    ArchiveStatus, LATENCY_BUCKET_MILLIS, NodeCounters, NodeStatus,
};
use prometheus_client::encoding::{EncodeLabelValue, EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::metrics::{TypedMetric, info::Info};
use prometheus_client::registry::Registry;

pub(crate) struct ServerStatus {
    pub node: NodeStatus,
    pub shard_count: usize,
    pub client_count: usize,
    pub dropped_frame_count: u64,
}

type Gauge = (&'static str, &'static str, fn(&NodeStatus) -> u64);
type Counter = (&'static str, &'static str, fn(&NodeCounters) -> u64);

#[rustfmt::skip]
const GAUGES: &[Gauge] = &[
    ("serving", "1 if the node follows the sequencer and all its replicas serve", |status| status.is_serving.into()),
    ("replicas", "Shard replicas on the node", |status| status.replica_count.into()),
    ("serving_replicas", "Replicas that vote and are current", |status| status.serving_replica_count.into()),
    ("corrupt_replicas", "Replicas with a corrupt history file that awaits repair", |status| status.corrupt_replica_count.into()),
    ("disputed_replicas", "Replicas that disagree with a sibling, and that no majority has confirmed", |status| status.disputed_replica_count.into()),
    ("last_cut_block", "The newest block that the node knows of", |status| status.last_cut_block.0),
    ("rules_version", "The execution rules of the newest block", |status| status.rules_version.into()),
    ("finished_block", "The newest block that all its replicas finished", |status| status.finished_block.0),
    ("watermark_block", "The newest block with effects on a majority of every shard", |status| status.watermark.0),
    ("lag_blocks", "Cut blocks that the node has not finished", |status| status.last_cut_block.0.saturating_sub(status.finished_block.0)),
    ("admission_limit", "The cost per second that the node may accept; a plain payment costs about 64", |status| status.admission_limit),
    ("accounts", "Accounts in the node's replicas", |status| status.account_count),
    ("account_table_bytes", "Memory of the account tables", |status| status.account_table_bytes),
    ("log_bytes", "Size of the write-ahead log", |status| status.log_bytes),
    ("history_bytes", "Size of the payment history", |status| status.history_bytes),
    ("history_behind", "1 if the node cannot write history as fast as it grows", |status| status.is_history_behind.into()),
    ("disk_free_bytes", "Free space for the data directory", |status| status.disk_free_bytes),
    ("bypassed_nodes", "Nodes whose messages come from another row", |status| status.bypassed_nodes.len() as u64),
    ("substituted", "1 if the node is slow or was silent, so that its siblings stand in for it", |status| status.routes.is_substituted(status.node).into()),
    ("ledger_ended", "1 if the ledger is sealed or the cluster is fenced, as `status` describes", |status| status.sequencer.ledger_state.find_end().is_some().into()),
    ("sequencer_leader", "1 if the node leads the sequencer", |status| (status.sequencer.leader == Some(status.node)).into()),
    ("sequencer_voter", "1 if the node votes in the sequencer", |status| status.sequencer.voters.contains(&status.node).into()),
    ("sequencer_voters", "Voters of the sequencer", |status| status.sequencer.voters.len() as u64),
    ("restorable_block", "The last restore point that the node wrote; take the maximum over all nodes", |status| status.backup.as_ref().map_or(0, |backup| backup.restorable_block.0)),
    ("restorable_time_seconds", "The approximate Unix time of that block", |status| status.backup.as_ref().map_or(0, |backup| backup.restorable_time_seconds)),
    ("backup_error", "1 while the node has a backup error, which `status` describes", |status| status.backup.as_ref().is_some_and(|backup| backup.error.is_some()).into()),
    ("max_account_entries", "The most entries merged for one account in one block", |status| status.counters.max_account_entry_count),
];

#[rustfmt::skip]
const COUNTERS: &[Counter] = &[
    ("committed", "Operations submitted through the node that committed", |counters| counters.committed_count),
    ("replayed", "Operations whose ID was seen before", |counters| counters.replayed_count),
    ("sibling_replies", "Batches answered from a sibling's decisions, before this node's own", |counters| counters.sibling_reply_count),
    ("decision_mismatches", "Entries for which a sibling's decisions differed from this node's", |counters| counters.decision_mismatch_count),
    ("later_pass_outcomes", "Operations decided after the first pass of their block", |counters| counters.later_pass_outcome_count),
    ("deferred", "Operations deferred to a later block", |counters| counters.deferred_count),
    ("cold_ids", "IDs whose check needed a read from disk", |counters| counters.cold_id_count),
    ("skipped_entries", "Entries appended again because their ID check was too old", |counters| counters.skipped_entry_count),
    ("duplicate_ids", "Sampled IDs that two blocks have decided", |counters| counters.duplicate_id_count),
    ("overloaded", "Requests rejected because of overload", |counters| counters.overloaded_count),
    ("executed_blocks", "Blocks executed, per replica", |counters| counters.executed_block_count),
    ("pipelined_blocks", "Blocks started before their predecessor was finished, per replica", |counters| counters.pipelined_block_count),
    ("copied_blocks", "Blocks applied from effects, per replica", |counters| counters.copied_block_count),
    ("digest_ties", "Times that replicas of a shard differed", |counters| counters.digest_tie_count),
    ("installed_snapshots", "Snapshots copied from another replica", |counters| counters.installed_snapshot_count),
    ("checkpoints", "Checkpoints written", |counters| counters.checkpoint_count),
    ("bypasses", "Times that a late node was bypassed", |counters| counters.bypass_count),
    ("scrubbed_bytes", "Bytes that the scrub has read", |counters| counters.scrubbed_bytes),
    ("scrub_passes", "Passes of the scrub that reached the last shard", |counters| counters.scrub_pass_count),
    ("scrub_corruptions", "Times that the scrub found a corrupt file", |counters| counters.scrub_corruption_count),
    ("archived_bytes", "Bytes of history that the node wrote to the archive", |counters| counters.archived_bytes),
    ("archive_failures", "Archive requests that failed, or met a missing or corrupt object", |counters| counters.archive_failure_count),
    ("archive_scrubbed_bytes", "Bytes that the scrub has read from the archive", |counters| counters.archive_scrubbed_bytes),
    ("archive_ids", "IDs whose check needed the archive", |counters| counters.archive_id_count),
    ("deleted_history_bytes", "Bytes of archived history that the node deleted from its disk", |counters| counters.deleted_history_bytes),
];

const ROUND_NAMES: [&str; 4] = ["demand", "grant", "release", "residual"];

pub(crate) fn create_node_registry(status: &ServerStatus, row: u8) -> Registry {
    let ServerStatus { node, shard_count, client_count, dropped_frame_count } = status;
    let mut registry = Registry::with_prefix("mergeledger");
    let labels = [("node", node.node.0), ("row", row.into())];
    registry.register("node", "The node's ID and row", Info::new(labels));
    for &(name, help, get_value) in GAUGES {
        registry.register(name, help, ConstGauge::new(get_value(node)));
    }
    for &(name, help, get_value) in COUNTERS {
        registry.register(name, help, ConstCounter::new(get_value(&node.counters)));
    }
    let help = "Open client connections";
    registry.register("client_connections", help, ConstGauge::new(*client_count));
    let help = "Frames dropped because a peer's send queue was full";
    registry.register("dropped_frames", help, ConstCounter::new(*dropped_frame_count));
    registry.register("shards", "Shards of the ledger", ConstGauge::new(*shard_count));
    let samples = node.serving_shards.iter().map(|shard| (shard.0, ConstGauge::new(1)));
    let help = "1 for each shard whose operations the node accepts";
    registry.register(
        "serving_shard",
        help,
        ConstFamily { label: "shard", samples: samples.collect() },
    );
    if let Some(count) = node.spare_peer_count {
        let help =
            "How many more siblings or voters may be silent before the node lacks a majority";
        registry.register("spare_peers", help, ConstGauge::new(count));
    }
    register_distributions(&mut registry, &node.counters);
    if let Some(archive) = &node.archive {
        register_archive(&mut registry, archive);
    }
    registry
}

fn register_archive(registry: &mut Registry, archive: &ArchiveStatus) {
    let help = "The newest block that is verified in the archive for every shard";
    registry.register("archived_block", help, ConstGauge::new(archive.archived_block.0));
    let help = "The blocks that are not archived yet, times the block interval";
    let lag_seconds = archive.lag_millis as f64 / 1e3;
    registry.register("archive_lag_seconds", help, ConstGauge::new(lag_seconds));
    let help = "1 while the node has an archive error, which `status` describes";
    registry.register("archive_error", help, ConstGauge::new(u64::from(archive.error.is_some())));
    if let Some(verification) = archive.verification {
        let create_gauge = |millis| ConstGauge::new(millis as f64 / 1e3);
        let help = "The age of the oldest verification of an archive object of the node's shards";
        registry.register(
            "archive_verification_age_seconds",
            help,
            create_gauge(verification.age_millis),
        );
        let help = "The node's max_verification_age";
        registry.register(
            "archive_max_verification_age_seconds",
            help,
            create_gauge(verification.max_age_millis),
        );
    }
}

fn register_distributions(registry: &mut Registry, counters: &NodeCounters) {
    let refusals = counters.refused_counts.iter();
    let samples = refusals.map(|&(reason, count)| (reason.as_str(), ConstCounter::new(count)));
    let help = "Operations submitted through the node that were refused";
    registry.register("refused", help, ConstFamily { label: "reason", samples: samples.collect() });

    let samples = std::iter::zip(ROUND_NAMES, counters.round_micros)
        .map(|(round, micros)| (round, ConstCounter::new(micros as f64 / 1e6)));
    let help = "Time in each round, per replica, waiting included";
    let family = ConstFamily { label: "round", samples: samples.collect() };
    registry.register("round_seconds", help, family);

    let bounds = LATENCY_BUCKET_MILLIS.iter().map(|&millis| millis as f64 / 1e3);
    let histogram = ConstHistogram {
        sum: counters.latency_sum_micros as f64 / 1e6,
        buckets: bounds.chain([f64::INFINITY]).zip(counters.latency_bucket_counts).collect(),
    };
    registry.register(
        "batch_latency_seconds",
        "Time from a batch's arrival to its reply",
        histogram,
    );
}

/// A metric for each value of one label.
#[derive(Debug)]
struct ConstFamily<V, M> {
    label: &'static str,
    samples: Vec<(V, M)>,
}

impl<V: EncodeLabelValue + Copy, M: EncodeMetric + TypedMetric> EncodeMetric for ConstFamily<V, M> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        (self.samples.iter()).try_for_each(|(value, metric)| {
            metric.encode(encoder.encode_family(&[(self.label, *value)])?)
        })
    }

    fn metric_type(&self) -> MetricType {
        M::TYPE
    }
}

#[derive(Debug)]
struct ConstHistogram {
    sum: f64,
    /// Each upper bound, with the count since the previous one.
    buckets: Vec<(f64, u64)>,
}

impl EncodeMetric for ConstHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let count = self.buckets.iter().map(|bucket| bucket.1).sum();
        encoder.encode_histogram::<NoLabelSet>(self.sum, count, &self.buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{BlockNumber, NodeId, RefusalReason};

    use super::*;

    #[test]
    fn metrics_have_labels_and_cumulative_buckets() {
        let mut node = NodeStatus { node: NodeId(4), ..NodeStatus::default() };
        (node.last_cut_block, node.finished_block) = (BlockNumber(10), BlockNumber(7));
        node.counters.refused_counts = vec![(RefusalReason::InsufficientFunds, 5)];
        node.counters.latency_bucket_counts = [1; _];
        let status = ServerStatus { node, shard_count: 6, client_count: 2, dropped_frame_count: 0 };
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &create_node_registry(&status, 1))
            .unwrap();
        for expected in [
            "mergeledger_node_info{node=\"4\",row=\"1\"} 1",
            "mergeledger_lag_blocks 3",
            "mergeledger_refused_total{reason=\"insufficient_funds\"} 5",
            "mergeledger_batch_latency_seconds_bucket{le=\"0.025\"} 2",
            "mergeledger_batch_latency_seconds_bucket{le=\"+Inf\"} 13",
            "mergeledger_batch_latency_seconds_count 13",
        ] {
            assert!(text.lines().any(|line| line == expected), "{expected} is not in:\n{text}");
        }
    }
}

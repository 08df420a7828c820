//! A node's status in the Prometheus text format.

use std::fmt::{self, Display};

use mergeledger_protocol::status::{LATENCY_BUCKET_MILLIS, NodeCounters, NodeStatus};

pub(crate) struct ServerStatus {
    pub node: NodeStatus,
    pub client_count: usize,
    pub dropped_frame_count: u64,
}

/// Displays as the body of `/metrics`.
pub(crate) struct Metrics<'a> {
    pub status: &'a ServerStatus,
    pub row: u8,
}

type Gauge = (&'static str, &'static str, fn(&NodeStatus) -> u64);
type Counter = (&'static str, &'static str, fn(&NodeCounters) -> u64);

#[rustfmt::skip]
const GAUGES: &[Gauge] = &[
    ("serving", "1 if the node follows the sequencer and all its replicas serve.", |status| status.is_serving.into()),
    ("replicas", "Shard replicas on the node.", |status| status.replica_count.into()),
    ("serving_replicas", "Replicas that vote and are current.", |status| status.serving_replica_count.into()),
    ("corrupt_replicas", "Replicas with a corrupt history file that awaits repair.", |status| status.corrupt_replica_count.into()),
    ("last_cut_block", "The newest block that the node knows of.", |status| status.last_cut_block.0),
    ("finished_block", "The newest block that all its replicas finished.", |status| status.finished_block.0),
    ("watermark_block", "The newest block with effects on a majority of every shard.", |status| status.watermark.0),
    ("lag_blocks", "Cut blocks that the node has not finished.", |status| status.last_cut_block.0.saturating_sub(status.finished_block.0)),
    ("accounts", "Accounts in the node's replicas.", |status| status.account_count),
    ("account_table_bytes", "Memory of the account tables.", |status| status.account_table_bytes),
    ("log_bytes", "Size of the write-ahead log.", |status| status.log_bytes),
    ("history_bytes", "Size of the payment history.", |status| status.history_bytes),
    ("disk_free_bytes", "Free space for the data directory.", |status| status.disk_free_bytes),
    ("bypassed_nodes", "Nodes whose messages come from another row.", |status| status.bypassed_nodes.len() as u64),
    ("sequencer_leader", "1 if the node leads the sequencer.", |status| (status.sequencer.leader == Some(status.node)).into()),
    ("sequencer_voter", "1 if the node votes in the sequencer.", |status| status.sequencer.voters.contains(&status.node).into()),
    ("sequencer_voters", "Voters of the sequencer.", |status| status.sequencer.voters.len() as u64),
    ("max_account_entries", "The most entries merged for one account in one block.", |status| status.counters.max_account_entry_count),
];

#[rustfmt::skip]
const COUNTERS: &[Counter] = &[
    ("committed_total", "Operations submitted through the node that committed.", |counters| counters.committed_count),
    ("replayed_total", "Operations whose ID was seen before.", |counters| counters.replayed_count),
    ("deferred_total", "Operations deferred to a later block.", |counters| counters.deferred_count),
    ("overloaded_total", "Requests rejected because of overload.", |counters| counters.overloaded_count),
    ("executed_blocks_total", "Blocks executed, per replica.", |counters| counters.executed_block_count),
    ("copied_blocks_total", "Blocks applied from effects, per replica.", |counters| counters.copied_block_count),
    ("installed_snapshots_total", "Snapshots copied from another replica.", |counters| counters.installed_snapshot_count),
    ("checkpoints_total", "Checkpoints written.", |counters| counters.checkpoint_count),
    ("bypasses_total", "Times that a late node was bypassed.", |counters| counters.bypass_count),
    ("scrubbed_bytes_total", "Bytes that the scrub has read.", |counters| counters.scrubbed_bytes),
    ("scrub_passes_total", "Passes of the scrub that reached the last shard.", |counters| counters.scrub_pass_count),
    ("scrub_corruptions_total", "Times that the scrub found a corrupt file.", |counters| counters.scrub_corruption_count),
];

const ROUND_NAMES: [&str; 4] = ["demand", "grant", "release", "residual"];

impl Display for Metrics<'_> {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ServerStatus { node, client_count, dropped_frame_count } = self.status;
        let labels = format!("{{node=\"{}\",row=\"{}\"}}", node.node, self.row);
        write_family(output, "node_info", "gauge", "The node's ID and row.", [(labels, 1)])?;
        for (name, help, get_value) in GAUGES {
            write_family(output, name, "gauge", help, [("", get_value(node))])?;
        }
        for (name, help, get_value) in COUNTERS {
            write_family(output, name, "counter", help, [("", get_value(&node.counters))])?;
        }
        let help = "Open client connections.";
        write_family(output, "client_connections", "gauge", help, [("", client_count)])?;
        let help = "Frames dropped because a peer's send queue was full.";
        write_family(output, "dropped_frames_total", "counter", help, [("", dropped_frame_count)])?;
        write_labelled_counters(output, &node.counters)?;
        write_latency_histogram(output, &node.counters)
    }
}

fn write_labelled_counters(
    output: &mut fmt::Formatter<'_>,
    counters: &NodeCounters,
) -> fmt::Result {
    let refusals = counters.refused_counts.iter();
    let samples = refusals.map(|(reason, count)| (format!("{{reason=\"{reason}\"}}"), count));
    let help = "Operations submitted through the node that were refused.";
    write_family(output, "refused_total", "counter", help, samples)?;

    let samples = std::iter::zip(ROUND_NAMES, counters.round_micros)
        .map(|(round, micros)| (format!("{{round=\"{round}\"}}"), micros as f64 / 1e6));
    let help = "Time in each round, per replica, waiting included.";
    write_family(output, "round_seconds_total", "counter", help, samples)
}

fn write_latency_histogram(
    output: &mut fmt::Formatter<'_>,
    counters: &NodeCounters,
) -> fmt::Result {
    let bounds = LATENCY_BUCKET_MILLIS.map(|millis| (millis as f64 / 1e3).to_string());
    let (mut samples, mut total_count) = (Vec::new(), 0);
    for (index, count) in counters.latency_bucket_counts.iter().enumerate() {
        let bound = bounds.get(index).map_or("+Inf", String::as_str);
        total_count += count;
        samples.push((format!("_bucket{{le=\"{bound}\"}}"), total_count as f64));
    }
    samples.push(("_sum".to_owned(), counters.latency_sum_micros as f64 / 1e6));
    samples.push(("_count".to_owned(), total_count as f64));
    let help = "Time from a batch's arrival to its reply.";
    write_family(output, "batch_latency_seconds", "histogram", help, samples)
}

/// Each sample is the text that follows the family's name, and a value.
fn write_family(
    output: &mut fmt::Formatter<'_>,
    name: &str,
    metric_type: &str,
    help: &str,
    samples: impl IntoIterator<Item = (impl Display, impl Display)>,
) -> fmt::Result {
    writeln!(output, "# HELP mergeledger_{name} {help}")?;
    writeln!(output, "# TYPE mergeledger_{name} {metric_type}")?;
    let write_sample = |(suffix, value)| writeln!(output, "mergeledger_{name}{suffix} {value}");
    samples.into_iter().try_for_each(write_sample)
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
        let status = ServerStatus { node, client_count: 2, dropped_frame_count: 0 };
        let text = Metrics { status: &status, row: 1 }.to_string();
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

//! Corruption of files that no client reads.

use std::time::Duration;

use mergeledger_node::ScrubLimits;
use mergeledger_simulator::{Cluster, ClusterParameters, NodeAction};
use mergeledger_storage::Disk;
use mergeledger_types::NodeId;

use crate::ledger::{Ledger, run_custom_scenario};

const TIMEOUT: Duration = Duration::from_secs(120);
const LAST_SHARD_PREFIX: &str = "shard-00005-";

/// Starts `scenario` with several segments per shard. A step verifies one of them in 0.1 s.
fn run_scrub_scenario(row_count: u8, scenario: impl Fn(&mut Ledger) + Sync) {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(row_count.into(), row_count, 6, seed);
        let limits = &mut parameters.limits;
        (limits.history.flush_operation_count, limits.history.recent_block_count) = (2, 0);
        limits.history.recent_file_bytes = 1 << 20;
        limits.scrub = ScrubLimits {
            step_bytes: 4096,
            step_interval: Duration::from_millis(100),
            pass_interval: Duration::from_secs(1),
        };
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        ledger.run_load(Duration::from_secs(5));
        ledger.cluster.wait_for_all_calls();
        ledger.cluster.run_for(Duration::from_secs(2));
        scenario(ledger);
    });
}

/// A file whose first byte was inverted. Opening a segment does not read that byte.
struct CorruptFile {
    node: NodeId,
    name: String,
    corrupt_byte: Option<u8>,
}

impl CorruptFile {
    /// Corrupts the last shard's file with `index` among those whose name ends with `suffix`.
    fn create(cluster: &Cluster, node: NodeId, suffix: &str, index: usize) -> Self {
        let disk = cluster.get_disk(node);
        let names = disk.list_files(LAST_SHARD_PREFIX).unwrap();
        let name = names.into_iter().filter(|name| name.ends_with(suffix)).nth(index).unwrap();
        disk.corrupt_byte(&name, 0);
        Self { node, corrupt_byte: read_first_byte(cluster, node, &name), name }
    }

    fn is_on_disk(&self, cluster: &Cluster) -> bool {
        read_first_byte(cluster, self.node, &self.name) == self.corrupt_byte
    }

    fn wait_until_repaired(&self, cluster: &mut Cluster) {
        cluster.wait_until("the corrupt file is replaced", TIMEOUT, |cluster| {
            !self.is_on_disk(cluster)
        });
        cluster.run_for(Duration::from_millis(100));
        cluster.wait_until_healthy();
    }

    fn wait_until_reported(&self, cluster: &mut Cluster) {
        cluster.wait_until("the node reports a corrupt replica", TIMEOUT, |cluster| {
            cluster.get_status(self.node).unwrap().corrupt_replica_count == 1
        });
    }
}

fn read_first_byte(cluster: &Cluster, node: NodeId, name: &str) -> Option<u8> {
    let mut bytes = [0];
    cluster.get_disk(node).open_reader(name).ok()?.read_at(0, &mut bytes).unwrap();
    Some(bytes[0])
}

/// Without the repairs, the final audit would find no intact replica of the shard.
#[test]
fn old_segments_are_repaired_on_each_replica_in_turn() {
    run_scrub_scenario(3, |Ledger { cluster, .. }| {
        for (index, node) in cluster.list_nodes().into_iter().enumerate() {
            CorruptFile::create(cluster, node, ".segment", index).wait_until_repaired(cluster);
            assert_eq!(cluster.get_status(node).unwrap().counters.scrub_corruption_count, 1);
        }
    });
}

#[test]
fn node_that_restarts_more_often_than_a_pass_takes_reaches_its_last_segment() {
    run_scrub_scenario(3, |Ledger { cluster, .. }| {
        let file = CorruptFile::create(cluster, NodeId(1), ".segment", 0);
        for restart_count in 0.. {
            assert!(restart_count < 60, "{} is corrupt after {restart_count} starts", file.name);
            cluster.apply_to_node(file.node, NodeAction::CutPower);
            cluster.apply_to_node(file.node, NodeAction::Start);
            cluster.wait_until_healthy();
            cluster.run_for(Duration::from_millis(1500));
            if !file.is_on_disk(cluster) {
                break;
            }
        }
    });
}

#[test]
fn repair_waits_while_the_majority_needs_the_replica() {
    run_scrub_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Kill);
        ledger.cluster.run_for(Duration::from_secs(3));
        let file = CorruptFile::create(&ledger.cluster, NodeId(1), ".segment", 0);
        file.wait_until_reported(&mut ledger.cluster);
        ledger.cluster.run_for(Duration::from_secs(10));
        assert!(file.is_on_disk(&ledger.cluster));

        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Start);
        file.wait_until_repaired(&mut ledger.cluster);
    });
}

#[test]
fn only_replica_keeps_its_corrupt_segment_and_goes_on_committing() {
    run_scrub_scenario(1, |ledger| {
        let file = CorruptFile::create(&ledger.cluster, NodeId(1), ".segment", 0);
        file.wait_until_reported(&mut ledger.cluster);
        ledger.run_load(Duration::from_secs(2));
        ledger.cluster.wait_for_all_calls();
        assert!(file.is_on_disk(&ledger.cluster));
        // The final audit reads all history, so the operator restores the file first.
        ledger.cluster.get_disk(file.node).corrupt_byte(&file.name, 0);
    });
}

#[test]
fn only_replica_replaces_its_corrupt_checkpoint_from_memory() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(1, 1, 6, seed);
        parameters.limits.checkpoint_log_bytes = u64::MAX;
        parameters.limits.max_checkpoint_interval = Duration::from_secs(50);
        parameters
    };
    run_custom_scenario(create_parameters, |Ledger { cluster, .. }| {
        let get_counters = |cluster: &Cluster| cluster.get_status(NodeId(1)).unwrap().counters;
        cluster.wait_until("each shard has a checkpoint", TIMEOUT, |cluster| {
            get_counters(cluster).checkpoint_count == 6
        });
        CorruptFile::create(cluster, NodeId(1), "checkpoint", 0).wait_until_repaired(cluster);
        assert_eq!(get_counters(cluster).scrub_corruption_count, 1);
    });
}

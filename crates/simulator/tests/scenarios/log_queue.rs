//! A log queue that every block fills.

use std::time::Duration;

use mergeledger_simulator::{ClusterParameters, NodeAction};
use mergeledger_types::NodeId;

use crate::ledger::both_settings::run_custom_scenario;

/// The effects of one empty block of 60 shards exceed `max_log_queue_bytes`.
fn create_parameters(seed: u64) -> ClusterParameters {
    let mut parameters = ClusterParameters::new(3, 3, 60, seed);
    parameters.limits.max_log_queue_bytes = 2048;
    parameters
}

#[test]
fn emptied_node_recovers_although_every_block_fills_the_log_queue() {
    run_custom_scenario(create_parameters, |ledger| {
        ledger.cluster.apply_to_node(NodeId(1), NodeAction::EmptyDisk);
        ledger.run_load(Duration::from_secs(5));
        ledger.cluster.apply_to_node(NodeId(1), NodeAction::Start);
        ledger.cluster.wait_until_healthy();
    });
}

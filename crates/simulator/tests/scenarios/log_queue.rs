//! A log queue that every block fills.

use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_simulator::{Call, ClusterParameters, NodeAction};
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

/// sweep-14. No cut arrives until the entries of the first unfinished block have left node 1.
#[test]
fn halted_replicas_fetch_the_entries_of_all_shards_beside_a_long_log_queue() {
    run_custom_scenario(create_parameters, |ledger| {
        let (absent_node, emptied_node) = (NodeId(2), NodeId(3));
        ledger.cluster.apply_to_node(absent_node, NodeAction::CutPower);
        ledger.run_load(Duration::from_secs(3));
        let stall = |delay| NodeAction::SetLaneDelay(Lane::Compute, delay);
        ledger.cluster.apply_to_node(emptied_node, stall(Duration::from_secs(3600)));
        let payments = (0..240).map(|_| ledger.create_payment()).collect();
        ledger.cluster.start_call(ledger.client, Call::Submit(payments));
        ledger.cluster.run_for(Duration::from_secs(10));
        ledger.cluster.apply_to_node(emptied_node, stall(Duration::ZERO));
        ledger.cluster.apply_to_node(emptied_node, NodeAction::EmptyDisk);
        ledger.apply_to_all_nodes(NodeAction::Start);
        ledger.cluster.wait_until_healthy();
    });
}

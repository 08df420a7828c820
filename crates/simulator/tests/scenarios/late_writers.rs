//! Nodes that answer probes, but whose batches are late or lost.

use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_simulator::{Action, ClusterParameters, MAX_OUTAGE_LATENCY, NodeAction};

use crate::idle_nodes::block_links_to_two_siblings;
use crate::ledger::both_settings::run_custom_scenario;

const SLOW_LOG: NodeAction = NodeAction::SetLaneDelay(Lane::Log, Duration::from_millis(60));

fn create_short_block_parameters(seed: u64) -> ClusterParameters {
    let mut parameters = ClusterParameters::new(5, 5, 2, seed);
    parameters.genesis.block_interval = Duration::from_millis(5);
    parameters
}

/// A log write is then pending at all times.
#[test]
fn nodes_report_although_log_writes_outlast_the_block_interval() {
    run_custom_scenario(create_short_block_parameters, |ledger| {
        ledger.apply_to_all_nodes(SLOW_LOG);
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_secs(2));
        let latency = ledger.measure_max_latency(first_call);
        assert!(latency <= MAX_OUTAGE_LATENCY / 2, "latency is {latency:?}");
    });
}

/// The slow logs delay the watermark, so the leader cuts far fewer blocks than configured.
#[test]
fn writer_without_a_majority_is_detected_while_short_blocks_are_stretched() {
    run_custom_scenario(create_short_block_parameters, |ledger| {
        let (node, sibling) = block_links_to_two_siblings(ledger);
        ledger.client =
            ledger.add_client(ledger.cluster.get_record(node).row, Duration::from_secs(10));
        ledger.run_load(Duration::from_millis(200));
        ledger.apply_to_all_nodes(SLOW_LOG);
        ledger.cluster.apply_action(Action::BlockLinks(vec![(node, sibling)]));
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_millis(1500));
        let is_serving = ledger.cluster.get_status(node).unwrap().is_serving;
        let latency = ledger.measure_max_latency(first_call);
        assert!(latency <= MAX_OUTAGE_LATENCY * 3 / 4, "latency is {latency:?}");
        assert!(!is_serving, "node {node} still accepts batches");
    });
}

//! A node without load that cannot send to its siblings, or to the sequencer's leader.

use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_protocol::client::{Rejection, Request, Response};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_simulator::{Action, Cluster, ClusterParameters, NORMAL_LATENCY, NodeAction};
use mergeledger_types::NodeId;

use crate::ledger::both_settings::{run_custom_scenario, run_scenario};
use crate::ledger::{Ledger, timer_cuts};

#[test]
fn idle_node_without_a_majority_rejects_the_first_batch() {
    check_first_batch(|node, sibling, cluster| {
        cluster.apply_action(Action::BlockLinks(vec![(node, sibling)]));
    });
}

#[test]
fn idle_node_whose_majority_needs_a_stalled_disk_rejects_the_first_batch() {
    check_first_batch(|_, sibling, cluster| {
        cluster.apply_to_node(sibling, NodeAction::SetDiskDelay(Duration::from_secs(8)));
    });
}

#[test]
fn idle_node_reports_a_recent_lag_after_a_late_probe() {
    timer_cuts::run_scenario(3, |Ledger { cluster, .. }| {
        let leader = cluster.find_leader().unwrap();
        let (node, sibling) = (NodeId(leader.0 % 3 + 1), NodeId((leader.0 + 1) % 3 + 1));
        cluster.run_for(Duration::from_secs(5));
        assert!(!cluster.get_status(node).unwrap().has_recent_lag);
        cluster.apply_action(Action::BlockLinks(vec![(node, leader), (node, sibling)]));
        cluster.run_for(Duration::from_secs(2));
        cluster.heal_faults();
        cluster.run_for(Duration::from_secs(1));
        let status = cluster.get_status(node).unwrap();
        assert!(status.is_serving && status.has_recent_lag, "{status:?}");
    });
}

#[test]
fn node_without_replicas_rejects_current_block_requests_while_its_reports_are_lost() {
    let create_parameters = |seed| ClusterParameters::new(6, 3, 1, seed);
    run_custom_scenario(create_parameters, |Ledger { cluster, .. }| {
        let node = NodeId(6);
        assert_eq!(cluster.get_status(node).unwrap().replica_count, 0);
        cluster.apply_action(Action::BlockLinks((1..6).map(|id| (node, NodeId(id))).collect()));
        cluster.run_for(Duration::from_secs(2));
        assert!(!cluster.get_status(node).unwrap().is_serving);
        let responses = cluster.send_requests(vec![(node, Request::GetCurrentBlock)]);
        assert_eq!(responses, [Some(Response::Rejected(Rejection::Unavailable))]);
    });
}

/// Blocks an idle node's links to two of four siblings, and calls `inject_fault` with a third.
fn check_first_batch(inject_fault: fn(NodeId, NodeId, &mut Cluster)) {
    let create_parameters = |seed| ClusterParameters::new(5, 5, 2, seed);
    run_custom_scenario(create_parameters, |ledger| {
        let (node, sibling) = block_links_to_two_siblings(ledger);
        inject_fault(node, sibling, &mut ledger.cluster);
        ledger.run_load(Duration::from_secs(3));

        let row = ledger.cluster.get_record(node).row;
        ledger.client = ledger.add_client(row, Duration::from_secs(10));
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_secs(1));
        let latency = ledger.measure_max_latency(first_call);
        assert!(latency <= NORMAL_LATENCY, "latency {latency:?} exceeds {NORMAL_LATENCY:?}");
        assert!(!ledger.cluster.get_status(node).unwrap().is_serving);

        ledger.cluster.heal_faults();
        ledger.cluster.run_for(Duration::from_secs(1));
        assert!(ledger.cluster.get_status(node).unwrap().is_serving);
    });
}

/// Such a disk answers some requests in time.
#[test]
fn new_clients_avoid_a_writer_whose_majority_needs_a_slow_disk() {
    let create_parameters = |seed| ClusterParameters::new(5, 5, 2, seed);
    for disk_delay in [300, 600, 1500].map(Duration::from_millis) {
        run_custom_scenario(create_parameters, |ledger| {
            let (node, sibling) = block_links_to_two_siblings(ledger);
            ledger.cluster.apply_to_node(sibling, NodeAction::SetDiskDelay(disk_delay));
            check_new_clients(ledger, ledger.cluster.get_record(node).row);
        });
    }
}

/// The leader substitutes only a quarter of a row.
#[test]
fn new_clients_avoid_a_row_of_very_slow_machines() {
    check_slow_row(600);
}

/// No single step takes a block interval, but a batch needs several.
#[test]
fn new_clients_avoid_a_row_of_slow_machines() {
    [100, 250].into_iter().for_each(check_slow_row);
}

#[test]
fn new_clients_avoid_a_late_row_during_an_upgrade() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(9, 3, 6, seed);
        parameters.set_rules_version(RulesVersion::NETTING);
        parameters
    };
    let delay = NodeAction::SetLaneDelay(Lane::Compute, Duration::from_millis(400));
    run_custom_scenario(create_parameters, |ledger| check_row_with_fault(ledger, delay));
}

fn check_slow_row(slowdown: u32) {
    run_scenario(9, |ledger| check_row_with_fault(ledger, NodeAction::SetSlowdown(slowdown)));
}

fn check_row_with_fault(ledger: &mut Ledger, fault: NodeAction) {
    let leader_row = ledger.cluster.get_record(ledger.cluster.find_leader().unwrap()).row;
    let row = (leader_row + 1) % 3;
    ledger.client = ledger.add_client(leader_row, Duration::from_secs(10));
    for node in ledger.cluster.list_nodes() {
        if ledger.cluster.get_record(node).row == row {
            ledger.cluster.apply_to_node(node, fault);
        }
    }
    check_new_clients(ledger, row);
}

fn check_new_clients(ledger: &mut Ledger, row: u8) {
    ledger.run_load(Duration::from_secs(3));
    for _ in 0..20 {
        ledger.client = ledger.add_client(row, Duration::from_secs(10));
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_millis(150));
        let latency = ledger.measure_max_latency(first_call);
        assert!(latency <= NORMAL_LATENCY, "latency {latency:?} exceeds {NORMAL_LATENCY:?}");
    }
}

/// Returns the node, and the one sibling besides the leader that it reaches. The ledger's client
/// uses another node.
pub fn block_links_to_two_siblings(ledger: &mut Ledger) -> (NodeId, NodeId) {
    // The link to the leader stays intact, so that the node's cuts and reports arrive.
    let leader = ledger.cluster.find_leader().unwrap();
    let mut followers = ledger.cluster.list_nodes();
    followers.retain(|&node| node != leader);
    let node = followers.remove(ledger.seed as usize % 4);
    let sibling = followers.remove(0);
    let links = followers.iter().map(|&other| (node, other)).collect();
    ledger.cluster.apply_action(Action::BlockLinks(links));
    let leader_row = ledger.cluster.get_record(leader).row;
    ledger.client = ledger.add_client(leader_row, Duration::from_secs(10));
    (node, sibling)
}

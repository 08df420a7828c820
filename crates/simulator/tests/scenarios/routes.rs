//! The routes in the cut: substitutes for slow or silent nodes.

use std::time::Duration;

use mergeledger_client::Consistency;
use mergeledger_node::Lane;
use mergeledger_protocol::routes::Routes;
use mergeledger_simulator::{
    Action, Call, Cluster, ClusterParameters, MAX_OUTAGE_LATENCY, NORMAL_LATENCY, NodeAction,
};
use mergeledger_types::NodeId;

use crate::ledger::{ACCOUNTS, Ledger, run_custom_scenario, run_scenario};

/// Below the bypass timeout, so that only the routes avoid the node.
pub const SLOW_JOB_DELAY: Duration = Duration::from_millis(60);

/// Rows of four nodes with two shards each. Odd seeds also use relays.
fn create_parameters(row_count: u8, seed: u64) -> ClusterParameters {
    let mut parameters = ClusterParameters::new(4 * u32::from(row_count), row_count, 8, seed);
    parameters.limits.frame_cost_bytes = if seed % 2 == 1 { 1 << 20 } else { 0 };
    parameters
}

fn run_routes_scenario(row_count: u8, scenario: impl Fn(&mut Ledger) + Sync) {
    run_custom_scenario(
        |seed| create_parameters(row_count, seed),
        |ledger| {
            ledger.run_load(Duration::from_secs(1));
            scenario(ledger);
        },
    );
}

fn get_routes(cluster: &Cluster) -> Routes {
    let statuses = cluster.list_nodes().into_iter().filter_map(|node| cluster.get_status(node));
    statuses.max_by_key(|status| status.last_cut_block).unwrap().routes
}

/// Returns `node` first, and then its siblings.
pub fn list_replicas(cluster: &Cluster, node: NodeId) -> Vec<NodeId> {
    let config = cluster.get_config();
    let placement = config.shards.iter().find(|shard| shard.replicas.contains(&node)).unwrap();
    let mut replicas = placement.replicas.clone();
    replicas.sort_by_key(|&replica| replica != node);
    replicas
}

pub fn choose_node(ledger: &Ledger) -> NodeId {
    let nodes = ledger.cluster.list_nodes();
    nodes[nodes.len() - 1 - ledger.seed as usize % nodes.len()]
}

pub fn set_job_delay(ledger: &mut Ledger, node: NodeId, delay: Duration) {
    for lane in [Lane::Compute, Lane::Recovery] {
        ledger.cluster.apply_to_node(node, NodeAction::SetLaneDelay(lane, delay));
    }
}

/// Runs load until exactly the `expected` nodes are substituted, and returns how long that took.
pub fn wait_for_substitution(
    ledger: &mut Ledger,
    expected: &[NodeId],
    timeout: Duration,
) -> Duration {
    let (start_time, mut expected) = (ledger.cluster.get_time(), expected.to_vec());
    expected.sort_unstable();
    loop {
        let (routes, elapsed_time) =
            (get_routes(&ledger.cluster), ledger.cluster.get_time() - start_time);
        if routes.substituted_nodes == expected {
            return elapsed_time;
        }
        assert!(elapsed_time < timeout, "expected {expected:?} within {timeout:?}: {routes:?}");
        ledger.run_load(Duration::from_millis(100));
    }
}

/// Requires that exactly the `expected` nodes are substituted throughout 10 s of load.
fn assert_substitution_lasts(ledger: &mut Ledger, expected: &[NodeId]) {
    for _ in 0..100 {
        wait_for_substitution(ledger, expected, Duration::ZERO);
        ledger.run_load(Duration::from_millis(100));
    }
}

/// Panics unless calls from `first_call` on survive the fault, and later ones need no subscription
/// and have a normal latency.
fn assert_fault_is_hidden(ledger: &mut Ledger, first_call: usize) {
    ledger.run_load(Duration::from_secs(1));
    ledger.cluster.take_frame_counts();
    let later_call = ledger.cluster.get_calls().len();
    ledger.run_load(Duration::from_secs(2));
    let counts = ledger.cluster.take_frame_counts();
    assert_eq!(counts.iter().map(|counts| counts.subscription_count).sum::<u64>(), 0);
    assert!(ledger.measure_max_latency(later_call) < NORMAL_LATENCY);
    assert!(ledger.measure_max_latency(first_call) < MAX_OUTAGE_LATENCY);
}

#[test]
fn failed_node_is_substituted_and_returns() {
    run_routes_scenario(3, |ledger| {
        let (target_node, first_call) = (choose_node(ledger), ledger.cluster.get_calls().len());
        let [fault, repair] = match ledger.seed / 4 {
            0 => [NodeAction::Pause, NodeAction::Resume],
            _ => [NodeAction::Kill, NodeAction::Start],
        };
        ledger.cluster.apply_to_node(target_node, fault);
        wait_for_substitution(ledger, &[target_node], Duration::from_millis(1500));
        assert_fault_is_hidden(ledger, first_call);
        ledger.cluster.apply_to_node(target_node, repair);
        wait_for_substitution(ledger, &[], Duration::from_secs(10));
    });
}

#[test]
fn every_node_of_a_failed_row_is_substituted() {
    for node_count in [3, 12] {
        run_scenario(node_count, |ledger| {
            let (mut nodes, first_call) =
                (ledger.cluster.list_nodes(), ledger.cluster.get_calls().len());
            nodes.retain(|&node| ledger.cluster.get_record(node).row == ledger.seed as u8 % 3);
            nodes.iter().for_each(|&node| ledger.cluster.apply_to_node(node, NodeAction::Kill));
            wait_for_substitution(ledger, &nodes, Duration::from_secs(2));
            assert_fault_is_hidden(ledger, first_call);
            nodes.iter().for_each(|&node| ledger.cluster.apply_to_node(node, NodeAction::Start));
            wait_for_substitution(ledger, &[], Duration::from_secs(10));
        });
    }
}

#[test]
fn bypass_does_not_wait_for_the_round_digests_of_a_failed_row() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(6, 3, 6, seed);
        parameters.genesis.block_interval = Duration::from_millis(50);
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let failed_nodes = [1, 4].map(NodeId);
        failed_nodes.iter().for_each(|&node| ledger.cluster.apply_to_node(node, NodeAction::Kill));
        wait_for_substitution(ledger, &failed_nodes, Duration::from_secs(2));
        let links = vec![(NodeId(3), NodeId(6)), (NodeId(6), NodeId(3))];
        ledger.cluster.apply_action(Action::BlockLinks(links));
        ledger.run_load(Duration::from_secs(3));
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_secs(3));
        let latency = ledger.measure_median_latency(first_call);
        assert!(latency < Duration::from_millis(150), "the median latency is {latency:?}");
    });
}

#[test]
fn node_and_its_sibling_fail_together() {
    run_routes_scenario(5, |ledger| {
        let first_call = ledger.cluster.get_calls().len();
        let failed_nodes = &list_replicas(&ledger.cluster, choose_node(ledger))[..2];
        for &node in failed_nodes {
            ledger.cluster.apply_to_node(node, NodeAction::Pause);
            ledger.run_load(Duration::from_millis(100) * (ledger.seed as u32 % 4));
        }
        wait_for_substitution(ledger, failed_nodes, Duration::from_secs(2));
        assert_fault_is_hidden(ledger, first_call);
    });
}

#[test]
fn node_that_only_the_leader_reaches_is_bypassed_by_timeouts() {
    run_routes_scenario(3, |ledger| {
        let (target_node, leader) = (choose_node(ledger), ledger.cluster.find_leader());
        let mut row = ledger.cluster.list_nodes();
        let get_row = |node| ledger.cluster.get_record(node).row;
        row.retain(|&node| {
            get_row(node) == get_row(target_node) && node != target_node && Some(node) != leader
        });
        ledger.cluster.apply_action(Action::BlockLinks(
            row.iter().map(|&node| (target_node, node)).collect(),
        ));
        ledger.run_load(Duration::from_secs(2));
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_secs(2));
        assert!(!ledger.cluster.get_status(row[0]).unwrap().bypassed_nodes.is_empty());
        assert!(ledger.measure_max_latency(first_call) < NORMAL_LATENCY);
    });
}

#[test]
fn slow_node_is_substituted_and_the_nodes_that_waited_are_not() {
    run_routes_scenario(3, |ledger| {
        let (node, first_call) = (choose_node(ledger), ledger.cluster.get_calls().len());
        set_job_delay(ledger, node, SLOW_JOB_DELAY);
        wait_for_substitution(ledger, &[node], Duration::from_secs(3));
        assert_fault_is_hidden(ledger, first_call);
        assert_eq!(get_routes(&ledger.cluster).substituted_nodes, [node]);
        assert!(ledger.cluster.get_status(node).unwrap().has_recent_lag);
        set_job_delay(ledger, node, Duration::ZERO);
        wait_for_substitution(ledger, &[], Duration::from_secs(10));
    });
}

/// Runs `scenario` with a job delay at which a node keeps up, and with one at which it barely does.
fn run_with_job_delays(scenario: impl Fn(&mut Ledger, Duration) + Sync) {
    for delay in [SLOW_JOB_DELAY / 2, SLOW_JOB_DELAY] {
        run_routes_scenario(3, |ledger| scenario(ledger, delay));
    }
}

#[test]
fn slow_node_executes_again_when_its_sibling_fails() {
    run_with_job_delays(|ledger, delay| {
        let replicas = list_replicas(&ledger.cluster, choose_node(ledger));
        set_job_delay(ledger, replicas[0], delay);
        wait_for_substitution(ledger, &replicas[..1], Duration::from_secs(3));
        let first_call = ledger.cluster.get_calls().len();
        ledger.cluster.apply_to_node(replicas[1], NodeAction::CutPower);
        wait_for_substitution(ledger, &replicas[1..2], Duration::from_secs(2));
        assert_substitution_lasts(ledger, &replicas[1..2]);
        assert!(ledger.measure_max_latency(first_call) < MAX_OUTAGE_LATENCY);
    });
}

/// A resend would only add to the work of the sibling whose digests the replies wait for.
#[test]
fn client_resends_no_batch_whose_block_awaits_verification() {
    run_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        let row = ledger.cluster.get_record(NodeId(1)).row;
        let client = ledger.add_client(row, Duration::from_secs(30));
        let count_resends_after_payments = |ledger: &mut Ledger, payment_count| {
            for _ in 0..payment_count {
                let call = Call::Submit(vec![ledger.create_payment()]);
                ledger.cluster.start_call(client, call);
                ledger.cluster.run_for(Duration::from_millis(100));
            }
            ledger.cluster.get_client_statistics(client).resent_operation_count
        };
        let expected_count = count_resends_after_payments(ledger, 100);
        let create_action = |delay| NodeAction::SetLaneDelay(Lane::Compute, delay);
        ledger.cluster.apply_to_node(NodeId(2), create_action(Duration::from_secs(1)));
        assert_eq!(count_resends_after_payments(ledger, 12), expected_count);
        ledger.cluster.apply_to_node(NodeId(2), create_action(Duration::ZERO));
        ledger.cluster.heal_faults();
    });
}

#[test]
fn node_that_cannot_keep_up_executes_when_its_sibling_fails() {
    run_routes_scenario(3, |ledger| {
        let replicas = list_replicas(&ledger.cluster, choose_node(ledger));
        set_job_delay(ledger, replicas[0], SLOW_JOB_DELAY * 3 / 2);
        wait_for_substitution(ledger, &replicas[..1], Duration::from_secs(3));
        let first_call = ledger.cluster.get_calls().len();
        ledger.cluster.apply_to_node(replicas[1], NodeAction::CutPower);
        wait_for_substitution(ledger, &replicas[1..2], Duration::from_secs(2));
        assert_substitution_lasts(ledger, &replicas[1..2]);
        assert!(ledger.measure_max_latency(first_call) > NORMAL_LATENCY);
        set_job_delay(ledger, replicas[0], Duration::ZERO);
        assert_fault_is_hidden(ledger, ledger.cluster.get_calls().len());
    });
}

#[test]
fn one_of_two_slow_siblings_executes_and_both_survive_the_third() {
    run_with_job_delays(|ledger, delay| {
        let replicas = list_replicas(&ledger.cluster, choose_node(ledger));
        replicas[..2].iter().for_each(|&node| set_job_delay(ledger, node, delay));
        ledger.run_load(Duration::from_secs(5));
        let followers = get_routes(&ledger.cluster).substituted_nodes;
        let first_call = ledger.cluster.get_calls().len();
        ledger.cluster.apply_to_node(replicas[2], NodeAction::Pause);
        ledger.run_load(Duration::from_secs(2));
        assert!(followers == replicas[..1] || followers == replicas[1..2], "{followers:?}");
        assert_substitution_lasts(ledger, &replicas[2..]);
        assert!(ledger.measure_max_latency(first_call) < MAX_OUTAGE_LATENCY);
    });
}

#[test]
fn substitutions_are_limited_per_row_and_need_faster_nodes() {
    run_routes_scenario(3, |ledger| {
        for node in [1, 4, 7].map(NodeId) {
            set_job_delay(ledger, node, SLOW_JOB_DELAY);
        }
        ledger.run_load(Duration::from_secs(4));
        assert_eq!(get_routes(&ledger.cluster).substituted_nodes.len(), 1);
        ledger.apply_to_all_nodes(NodeAction::SetLaneDelay(Lane::Compute, SLOW_JOB_DELAY));
        wait_for_substitution(ledger, &[], Duration::from_secs(30));
    });
}

#[test]
fn slow_node_is_substituted_beside_a_silent_node_of_its_row() {
    run_routes_scenario(3, |ledger| {
        let first_call = ledger.cluster.get_calls().len();
        ledger.cluster.apply_to_node(NodeId(4), NodeAction::CutPower);
        ledger.cluster.apply_to_node(NodeId(7), NodeAction::SetSlowdown(200));
        wait_for_substitution(ledger, &[4, 7].map(NodeId), Duration::from_secs(4));
        assert_fault_is_hidden(ledger, first_call);
    });
}

#[test]
fn slow_nodes_do_not_take_turns_in_the_only_slot_of_their_row() {
    run_routes_scenario(3, |ledger| {
        set_job_delay(ledger, NodeId(4), SLOW_JOB_DELAY);
        wait_for_substitution(ledger, &[NodeId(4)], Duration::from_secs(4));
        ledger
            .cluster
            .apply_to_node(NodeId(4), NodeAction::SetLaneDelay(Lane::Recovery, SLOW_JOB_DELAY / 3));
        set_job_delay(ledger, NodeId(7), SLOW_JOB_DELAY);
        for _ in 0..30 {
            ledger.run_load(Duration::from_millis(200));
            assert_eq!(get_routes(&ledger.cluster).substituted_nodes, [NodeId(4)]);
        }
    });
}

#[test]
fn backoff_doubles_for_a_node_that_fails_again() {
    run_routes_scenario(3, |ledger| {
        let node = choose_node(ledger);
        let backoffs = [(); 3].map(|()| {
            ledger.cluster.apply_to_node(node, NodeAction::Pause);
            wait_for_substitution(ledger, &[node], Duration::from_secs(2));
            ledger.cluster.apply_to_node(node, NodeAction::Resume);
            wait_for_substitution(ledger, &[], Duration::from_secs(12)).as_secs_f64()
        });
        let is_near =
            |(actual, expected): (&f64, f64)| (expected - 0.3..expected + 1.2).contains(actual);
        assert!(backoffs.iter().zip([2.0, 4.0, 8.0]).all(is_near), "backoffs {backoffs:?}");
    });
}

/// Returns the longest latency of 100 current reads through node 1.
fn measure_max_read_latency(ledger: &mut Ledger, job_delay: Duration) -> Duration {
    set_job_delay(ledger, NodeId(2), job_delay);
    let row = ledger.cluster.get_record(NodeId(1)).row;
    let client = ledger.add_client(row, Duration::from_secs(30));
    let mut read_indices = Vec::new();
    for _ in 0..100 {
        read_indices.push(ledger.cluster.get_calls().len());
        let call = Call::ReadSnapshot(vec![ACCOUNTS[0]], Consistency::Current);
        ledger.cluster.start_call(client, call);
        ledger.run_load(Duration::from_millis(200));
    }
    set_job_delay(ledger, NodeId(2), Duration::ZERO);
    ledger.cluster.wait_for_all_calls();
    let reads = read_indices.iter().map(|&index| &ledger.cluster.get_calls()[index]);
    reads.map(|read| read.end_time.unwrap() - read.start_time).max().unwrap()
}

/// digests-4
#[test]
fn reads_wait_for_a_slow_needed_executor_and_resume_with_it() {
    run_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(3));
        let latency = measure_max_read_latency(ledger, Duration::from_millis(400));
        assert!(latency > Duration::from_secs(1), "no read waited for node 2: {latency:?}");
        let latency = measure_max_read_latency(ledger, Duration::ZERO);
        assert!(latency < Duration::from_secs(3), "a read took {latency:?}");
        ledger.cluster.heal_faults();
    });
}

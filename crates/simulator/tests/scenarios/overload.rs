//! Overload gives a queue in the clients: commits continue, and a node's memory stays bounded.

use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_simulator::{
    CallerOptions, LoadSimulation, NORMAL_LATENCY, NodeAction, PaymentMix,
};
use mergeledger_types::NodeId;

use crate::load::{DEFAULT_INTERVAL, NODE_CAPACITY, create_parameters};

const MAX_COMMIT_GAP: Duration = Duration::from_secs(2);
const HISTORY_RATE: f64 = 0.5 * NODE_CAPACITY;

/// With two shards, the slow nodes flush less than a tenth of the offered history.
fn create_simulation_with_slow_flushes(slow_nodes: &[u32]) -> LoadSimulation {
    let mut parameters = create_parameters(1, 200.0, DEFAULT_INTERVAL);
    parameters.shard_count = 2;
    // A checkpoint would flush a shard's whole backlog within one delayed job.
    let mut simulation =
        LoadSimulation::with_limits(&parameters, 0, |limits| limits.checkpoint_log_bytes = 1 << 40);
    simulation.add_caller(&CallerOptions::new(PaymentMix::Peak, HISTORY_RATE));
    for &node in slow_nodes {
        let action = NodeAction::SetLaneDelay(Lane::Background, Duration::from_secs(4));
        simulation.cluster.apply_to_node(NodeId(node), action);
    }
    simulation
}

#[test]
fn node_with_slow_history_flushes_reports_it_and_stops_applying_blocks() {
    let mut simulation = create_simulation_with_slow_flushes(&[3]);
    let mut has_stopped = false;
    simulation.run_step(Duration::from_secs(2));
    for _ in 0..15 {
        let report = simulation.run_step(Duration::from_secs(2)).callers[0];
        assert!(report.max_commit_gap <= NORMAL_LATENCY, "{report}");
        let [fast, slow] = [1, 3].map(|node| simulation.cluster.get_status(NodeId(node)).unwrap());
        assert!(!fast.is_history_behind, "{fast:?}");
        has_stopped |= slow.is_history_behind && slow.finished_block + 15 < slow.watermark;
    }
    assert!(has_stopped, "node 3 applied every block, although it could not flush them");

    let action = NodeAction::SetLaneDelay(Lane::Background, Duration::ZERO);
    simulation.cluster.apply_to_node(NodeId(3), action);
    simulation.run_step(Duration::from_secs(40));
    let status = simulation.cluster.get_status(NodeId(3)).unwrap();
    assert!(status.is_serving && !status.is_history_behind, "{status:?}");
}

/// On a saturated core, `Lane::Background` gets too little CPU time to flush the copied blocks.
#[test]
fn recovery_of_a_restarted_node_does_not_wait_for_the_background_lane() {
    const NODE: NodeId = NodeId(3);
    let mut simulation = create_simulation_with_slow_flushes(&[NODE.0]);
    simulation.cluster.apply_to_node(NODE, NodeAction::Kill);
    simulation.run_step(Duration::from_secs(30));
    simulation.cluster.apply_to_node(NODE, NodeAction::Start);
    let has_recovered = (0..250).any(|_| {
        simulation.run_step(Duration::from_millis(100));
        simulation.cluster.has_recovered(NODE)
    });
    assert!(has_recovered, "{}", simulation.cluster.describe_nodes());
}

#[test]
fn slow_history_flushes_of_all_nodes_lower_the_commit_rate() {
    let mut simulation = create_simulation_with_slow_flushes(&[1, 2, 3]);
    simulation.run_step(Duration::from_secs(30));
    let report = simulation.run_step(Duration::from_secs(30)).callers[0];
    let expected_rates = HISTORY_RATE / 20.0..HISTORY_RATE / 4.0;
    assert!(expected_rates.contains(&report.committed_rate), "{report}");
}

/// The resends of one run vary with its seed (resends-1), so their tight bound is on the mean.
#[test]
fn commit_rate_recovers_after_repeated_stalls() {
    const THREAD_COUNT: u64 = 8;
    const SEED_COUNT: u64 = 40;
    let sum: f64 = std::thread::scope(|scope| {
        let spawn_thread = |first_seed| {
            let seeds = (first_seed..SEED_COUNT).step_by(THREAD_COUNT as usize);
            scope.spawn(|| seeds.map(check_recovery_after_stalls).sum::<f64>())
        };
        let threads = Vec::from_iter((0..THREAD_COUNT).map(spawn_thread));
        threads.into_iter().map(|thread| thread.join().expect("a seed has failed")).sum()
    });
    let mean = sum / SEED_COUNT as f64;
    println!("the mean is {mean:.4} sends per payment");
    assert!(mean <= 1.05, "the mean is {mean:.3} sends per payment");
}

/// Returns the sends per payment.
pub fn check_recovery_after_stalls(seed: u64) -> f64 {
    let rate = 0.7 * NODE_CAPACITY;
    let mut simulation = LoadSimulation::new(&create_parameters(1, 20.0, DEFAULT_INTERVAL), seed);
    simulation.add_caller(&CallerOptions::new(PaymentMix::Peak, rate));
    simulation.run_step(Duration::from_secs(3));
    simulation.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
    for node in [NodeId(1), NodeId(2)].repeat(8) {
        for (action, millis) in [(NodeAction::Pause, 900), (NodeAction::Resume, 350)] {
            simulation.cluster.apply_to_node(node, action);
            simulation.run_step(Duration::from_millis(millis));
        }
    }
    simulation.cluster.apply_to_node(NodeId(3), NodeAction::Start);
    simulation.run_step(Duration::from_secs(1));
    let report = simulation.run_step(Duration::from_secs(15)).callers[0];
    assert!(report.committed_rate >= 0.7 * rate, "seed {seed}: {report}");
    assert!(report.max_commit_gap <= MAX_COMMIT_GAP, "seed {seed}: {report}");
    assert!(report.sends_per_payment <= 1.3, "seed {seed}: {report}");
    report.sends_per_payment
}

/// One frame per caller and block would take over half of each core.
#[test]
fn frames_of_many_callers_do_not_collapse_slow_nodes() {
    check_latency_of_many_callers(2.5);
}

pub fn check_latency_of_many_callers(slowdown: f64) {
    let mut parameters = create_parameters(1, 1.0, DEFAULT_INTERVAL);
    parameters.hardware.slowdowns = vec![slowdown; 3];
    let mut simulation = LoadSimulation::new(&parameters, 0);
    let options = CallerOptions::new(PaymentMix::Peak, 60_000.0);
    simulation.add_caller(&CallerOptions { client_count: 500, batch_size: 10, ..options });
    simulation.run_step(Duration::from_secs(8));
    let report = simulation.run_step(Duration::from_secs(8)).callers[0];
    assert!(report.p99_latency <= Duration::from_secs(3), "many callers wait: {report}");
    assert!(report.committed_rate >= 0.97 * options.rate, "{report}");
}

/// Node 6 lacks 75% of its CPU time, at 86% of the cluster's capacity.
#[test]
fn commits_wait_and_resume_when_the_sibling_of_an_overloaded_follower_fails() {
    let mut parameters = create_parameters(2, 20.0, DEFAULT_INTERVAL);
    parameters.hardware.slowdowns[5] = 4.0;
    let mut simulation = LoadSimulation::new(&parameters, 0);
    simulation.add_caller(&CallerOptions::new(PaymentMix::Peak, 2.4e6));
    let report = simulation.run_step(Duration::from_secs(6)).callers[0];
    assert!(report.max_commit_gap <= NORMAL_LATENCY, "before the failure: {report}");
    crate::load::check_failure_beside_slow_node_6(&mut simulation, 2.4e6);
}

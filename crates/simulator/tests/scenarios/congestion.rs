//! Links that are slower than the nodes' cores, or long, under the load model.

use std::time::Duration;

use mergeledger_simulator::{
    Action, CallerOptions, LoadParameters, LoadSimulation, NORMAL_LATENCY, NodeAction, PaymentMix,
};
use mergeledger_types::NodeId;

use crate::load::{DEFAULT_INTERVAL, create_parameters};

const PAYMENT_SCALE: u64 = 4;
/// About a third of what the links carry.
const BASE_RATE: f64 = 200_000.0;
const CONTENDED_RATE: f64 = 300_000.0;

fn create_simulation(row_size: usize, bytes_per_second: u64, seed: u64) -> LoadSimulation {
    let mut parameters = create_parameters(row_size, PAYMENT_SCALE as f64, DEFAULT_INTERVAL);
    parameters.hardware.slowdowns.fill(0.5);
    let mut simulation = LoadSimulation::new(&parameters, seed);
    simulation.add_caller(&CallerOptions::new(PaymentMix::Peak, BASE_RATE));
    simulation.cluster.apply_action(Action::SetBandwidth(Some(bytes_per_second / PAYMENT_SCALE)));
    simulation.run_step(Duration::from_secs(2));
    check_base_rate(&mut simulation);
    simulation
}

fn check_base_rate(simulation: &mut LoadSimulation) {
    simulation.set_rate(BASE_RATE);
    simulation.run_step(Duration::from_secs(1));
    let report = simulation.run_step(Duration::from_secs(2)).callers[0];
    assert!(report.committed_rate >= 0.97 * BASE_RATE, "at the base rate: {report}");
    assert!(report.p99_latency <= 2 * NORMAL_LATENCY, "at the base rate: {report}");
}

fn check_burst(mut simulation: LoadSimulation) {
    simulation.set_rate(5.0 * BASE_RATE);
    let report = simulation.run_step(Duration::from_secs(10)).callers[0];
    assert!(report.committed_rate >= 1.5 * BASE_RATE, "during the burst: {report}");
    assert!(report.max_commit_gap <= Duration::from_secs(2), "during the burst: {report}");
    simulation.set_rate(BASE_RATE);
    let report = simulation.run_step(Duration::from_secs(15)).callers[0];
    assert!(report.committed_rate >= 0.97 * BASE_RATE, "after the burst: {report}");
    assert!(report.max_commit_gap <= Duration::from_secs(2), "after the burst: {report}");
    check_base_rate(&mut simulation);
}

#[test]
fn congestion_of_entries_ends_after_a_burst() {
    check_burst(create_simulation(1, 4_000_000, 0));
}

#[test]
fn congestion_of_rounds_ends_after_a_burst() {
    check_burst(create_simulation(2, 2_000_000, 0));
}

/// ties-1
#[test]
fn congestion_of_rounds_ends_after_a_burst_in_every_seed() {
    for seed in 1..=8 {
        check_burst(create_simulation(2, 2_000_000, seed));
    }
}

#[test]
fn restarted_node_catches_up_with_the_spare_bandwidth() {
    const NODE: NodeId = NodeId(3);
    let mut simulation = create_simulation(1, 4_000_000, 0);
    simulation.cluster.apply_to_node(NODE, NodeAction::Kill);
    simulation.run_step(Duration::from_secs(10));
    simulation.cluster.apply_to_node(NODE, NodeAction::Start);
    let report = simulation.run_step(Duration::from_secs(40)).callers[0];
    assert!(report.committed_rate >= 0.98 * BASE_RATE, "{report}");
    assert!(report.max_commit_gap <= NORMAL_LATENCY, "{report}");
    assert!(simulation.cluster.has_recovered(NODE), "{}", simulation.cluster.describe_nodes());
}

/// The sequencer's messages wait behind the entries, before any node sees a backlog of its own.
#[test]
fn queue_in_the_network_does_not_stop_the_sequencer() {
    for (row_size, bytes_per_second) in [(1, 4_000_000), (2, 3_000_000)] {
        let mut parameters = create_parameters(row_size, PAYMENT_SCALE as f64, DEFAULT_INTERVAL);
        parameters.hardware.slowdowns.fill(0.5);
        let mut simulation = LoadSimulation::new(&parameters, 0);
        simulation.add_caller(&CallerOptions::new(PaymentMix::Peak, 2.5 * BASE_RATE));
        simulation.run_step(Duration::from_secs(2));
        let action = Action::SetEgressBandwidth(bytes_per_second / PAYMENT_SCALE);
        simulation.cluster.apply_action(action);
        let report = simulation.run_step(Duration::from_secs(20)).callers[0];
        assert!(report.max_commit_gap <= Duration::from_secs(2), "rows of {row_size}: {report}");
    }
}

/// window-2. The links carry about 290,000/s. With the queue in the network, late rounds cause copies,
/// and under 150,000/s commit.
#[test]
fn saturated_links_with_a_queue_in_the_network_keep_their_capacity() {
    let mut simulation = create_simulation(2, u32::MAX.into(), 0);
    simulation.cluster.apply_action(Action::SetEgressBandwidth(3_000_000 / PAYMENT_SCALE));
    simulation.set_rate(2.5 * BASE_RATE);
    simulation.run_step(Duration::from_secs(5));
    let report = simulation.run_step(Duration::from_secs(15)).callers[0];
    assert!(report.committed_rate >= BASE_RATE, "{report}");
    assert!(report.max_commit_gap <= Duration::from_secs(1), "{report}");
}

/// Nodes 1 and 5 are in different rows and share no shard, so the rounds cross rows after their fault.
fn create_distant_rounds(
    inject_fault: fn(&mut LoadSimulation, NodeId),
    seed: u64,
) -> LoadSimulation {
    let parameters = LoadParameters {
        contended_rate: CONTENDED_RATE,
        ..create_parameters(2, 40.0, DEFAULT_INTERVAL)
    };
    let mut simulation = LoadSimulation::new(&parameters, seed);
    simulation.cluster.set_round_trips([[0, 35, 35], [35, 0, 35], [35, 35, 0]]);
    simulation.add_caller(&CallerOptions::new(PaymentMix::Contended, CONTENDED_RATE));
    simulation.run_step(Duration::from_secs(8));
    [1, 5].into_iter().for_each(|node| inject_fault(&mut simulation, NodeId(node)));
    simulation
}

fn check_rate_with_distant_rounds(inject_fault: fn(&mut LoadSimulation, NodeId), min_ratio: f64) {
    let report =
        create_distant_rounds(inject_fault, 0).run_step(Duration::from_secs(30)).callers[0];
    assert!(report.decided_rate >= min_ratio * CONTENDED_RATE, "{report}");
}

/// production-1
#[test]
fn round_trips_beside_two_failed_nodes_do_not_lower_the_rate() {
    check_rate_with_distant_rounds(
        |simulation, node| simulation.cluster.apply_to_node(node, NodeAction::CutPower),
        0.95,
    );
}

/// capacity-2
#[test]
fn round_trips_beside_two_slow_nodes_do_not_lower_the_rate() {
    check_rate_with_distant_rounds(|simulation, node| simulation.set_slowdown(node, 3.0), 0.8);
}

/// capacity-2. p99 is 3 s or more in most seeds, and the test ends at the first that exceeds 1 s.
#[test]
#[should_panic(expected = "p99 stays high")]
fn known_bug_latency_recovers_beside_two_slow_nodes_in_distant_rows() {
    for seed in 0..8 {
        let mut simulation = create_distant_rounds(|it, node| it.set_slowdown(node, 3.0), seed);
        simulation.run_step(Duration::from_secs(20));
        let report = simulation.run_step(Duration::from_secs(10)).callers[0];
        assert!(
            report.p99_latency <= 2 * NORMAL_LATENCY,
            "p99 stays high in seed {seed}: {report}"
        );
    }
}

//! Flow control and catch-up under the load model, on nodes of equal speed.

use std::time::Duration;

use mergeledger_node::NodeLimits;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_simulator::{
    CallerOptions, CallerReport, Hardware, LoadParameters, LoadSimulation, NORMAL_LATENCY,
    NodeAction, PaymentMix,
};
use mergeledger_types::NodeId;

pub const DEFAULT_INTERVAL: Duration = Duration::from_millis(200);
/// The `Peak` payments per second that each node of a row adds to the cluster's capacity.
pub const NODE_CAPACITY: f64 = 1.4e6;

pub fn create_parameters(
    row_size: usize,
    payment_scale: f64,
    block_interval: Duration,
) -> LoadParameters {
    LoadParameters {
        hardware: Hardware { payment_scale, slowdowns: vec![1.0; 3 * row_size] },
        shard_count: 24,
        block_interval,
        rules_version: RulesVersion::LATEST,
        contended_rate: 0.0,
    }
}

pub fn create_simulation(
    row_size: usize,
    payment_scale: f64,
    block_interval: Duration,
    rate: f64,
) -> LoadSimulation {
    let parameters = create_parameters(row_size, payment_scale, block_interval);
    let mut simulation = LoadSimulation::new(&parameters, 0);
    simulation.add_caller(&CallerOptions::new(PaymentMix::Peak, rate));
    simulation
}

#[test]
fn admission_limit_lets_the_cores_reach_their_capacity() {
    let rate = 2.0 * NODE_CAPACITY;
    let mut simulation = create_simulation(2, 20.0, DEFAULT_INTERVAL, rate);
    simulation.run_step(Duration::from_secs(4));
    let report = simulation.run_step(Duration::from_secs(6));
    assert!(report.callers[0].committed_rate >= 0.99 * rate, "{report:?}");
    assert!(report.callers[0].p99_latency <= NORMAL_LATENCY, "{report:?}");
    assert!(report.utilizations.iter().all(|&utilization| utilization >= 0.85), "{report:?}");
}

#[test]
fn short_and_long_blocks_take_the_offered_load_from_the_start() {
    const RATE: f64 = 300_000.0;
    for interval in [50, 1000, 10_000].map(Duration::from_millis) {
        let mut simulation = create_simulation(2, 20.0, interval, RATE);
        let step_duration = (2 * interval).max(Duration::from_secs(1));
        let steps = [(); 3].map(|()| simulation.run_step(step_duration).callers[0]);
        let context = format!("blocks of {interval:?}: {steps:?}");
        assert!(steps.iter().all(|step| step.p99_latency <= 2 * interval), "{context}");
        assert!(steps.iter().all(|step| step.unknown_rate == 0.0), "{context}");
        assert!(steps.iter().all(|step| step.sends_per_payment == 1.0), "{context}");
        assert!(steps[1..].iter().all(|step| step.committed_rate >= 0.99 * RATE), "{context}");
    }
}

/// The siblings recycle their logs throughout, which must not outrun the node's catch-up.
#[test]
fn emptied_node_recovers_under_load_with_one_snapshot_per_shard() {
    let simulation = create_simulation(1, 200.0, DEFAULT_INTERVAL, 0.7 * NODE_CAPACITY);
    check_recovery_of_emptied_node(simulation, true);
}

/// One frame of such chunks occupies the event loop for 0.7 s, twice the election timeout.
#[test]
fn emptied_node_recovers_although_unscaled_snapshot_chunks_stall_its_siblings() {
    check_recovery_with_stalled_siblings(0);
}

/// With this seed, the only sibling whose log continues a snapshot misses a request's timeout.
#[test]
fn late_answer_to_a_block_request_causes_no_second_snapshot() {
    check_recovery_with_stalled_siblings(3);
}

fn check_recovery_with_stalled_siblings(seed: u64) {
    let parameters = create_parameters(1, 200.0, DEFAULT_INTERVAL);
    let mut simulation = LoadSimulation::with_limits(&parameters, seed, |limits| {
        limits.history.snapshot_chunk_bytes = NodeLimits::default().history.snapshot_chunk_bytes;
    });
    simulation.add_caller(&CallerOptions::new(PaymentMix::Peak, 0.7 * NODE_CAPACITY));
    check_recovery_of_emptied_node(simulation, false);
}

fn check_recovery_of_emptied_node(mut simulation: LoadSimulation, commits_each_second: bool) {
    const NODE: NodeId = NodeId(1);
    simulation.run_step(Duration::from_secs(55));
    simulation.cluster.apply_to_node(NODE, NodeAction::EmptyDisk);
    simulation.cluster.apply_to_node(NODE, NodeAction::Start);
    let deadline = simulation.cluster.get_time() + Duration::from_secs(60);
    while !simulation.cluster.has_recovered(NODE) {
        assert!(
            simulation.cluster.get_time() < deadline,
            "{}",
            simulation.cluster.describe_nodes()
        );
        let report = simulation.run_step(Duration::from_secs(1));
        let has_commit = report.callers[0].committed_rate > 0.0;
        assert!(has_commit || !commits_each_second, "no commit for 1 s: {report:?}");
    }
    let status = simulation.cluster.get_status(NODE).unwrap();
    assert_eq!(status.counters.installed_snapshot_count, u64::from(status.replica_count));
}

#[test]
fn equal_seeds_give_equal_reports() {
    let [first, second] = [(); 2].map(|()| {
        let mut simulation = create_simulation(2, 100.0, DEFAULT_INTERVAL, 4.0 * NODE_CAPACITY);
        format!("{:?}", simulation.run_step(Duration::from_secs(3)))
    });
    assert_eq!(first, second);
}

/// `capacity` must be held with a normal latency, and 95% of it when twice as much is offered.
fn check_overload(mix: PaymentMix, capacity: f64) {
    let [normal, overloaded] = [1.0, 2.0].map(|factor| {
        let parameters = LoadParameters {
            hardware: Hardware { payment_scale: 4.0, slowdowns: vec![1.0; 6] },
            shard_count: 120,
            block_interval: DEFAULT_INTERVAL,
            rules_version: RulesVersion::LATEST,
            contended_rate: capacity,
        };
        let mut simulation = LoadSimulation::new(&parameters, 0);
        simulation.add_caller(&CallerOptions::new(mix, factor * capacity));
        simulation.run_step(Duration::from_secs(3));
        simulation.run_step(Duration::from_secs(6)).callers[0]
    });
    assert!(normal.p99_latency <= NORMAL_LATENCY, "at a capacity of {capacity}/s: {normal}");
    assert!(overloaded.decided_rate >= 0.95 * capacity, "overloaded: {overloaded}");
    assert!(overloaded.sends_per_payment <= 1.05, "overloaded: {overloaded}");
}

#[test]
fn peak_overload_keeps_the_capacity() {
    check_overload(PaymentMix::Peak, 2.0 * NODE_CAPACITY);
}

#[test]
fn contended_overload_keeps_the_capacity() {
    check_overload(PaymentMix::Contended, 550_000.0);
}

/// Unscaled, because the result depends on the cost of the client's largest batch.
#[test]
fn greedy_credential_does_not_delay_steady_traffic() {
    let rate = NODE_CAPACITY / 4.0;
    let mut simulation = create_simulation(1, 1.0, DEFAULT_INTERVAL, rate);
    simulation.run_step(Duration::from_secs(1));
    simulation.add_caller(&CallerOptions::create_greedy());
    let report = simulation.run_step(Duration::from_secs(5));
    let [steady, greedy] = report.callers[..] else { panic!("expected two callers in {report:?}") };
    assert!(steady.p99_latency <= NORMAL_LATENCY, "{report:?}");
    assert!(steady.committed_rate >= 0.95 * rate, "{report:?}");
    assert!(
        16.0 * greedy.committed_rate >= rate,
        "the greedy caller commits fewer legs: {report:?}"
    );
}

#[test]
fn backlog_of_a_halt_drains_at_the_capacity() {
    let mut simulation = create_simulation(2, 20.0, DEFAULT_INTERVAL, NODE_CAPACITY);
    simulation.run_step(Duration::from_secs(3));
    for (action, seconds) in [(NodeAction::Pause, 10), (NodeAction::Resume, 15)] {
        for node in simulation.cluster.list_nodes() {
            simulation.cluster.apply_to_node(node, action);
        }
        simulation.run_step(Duration::from_secs(seconds));
    }
    let report = simulation.run_step(Duration::from_secs(2));
    assert!(report.callers[0].committed_rate >= 0.99 * NODE_CAPACITY, "{report:?}");
    assert!(report.callers[0].p99_latency <= NORMAL_LATENCY, "{report:?}");
}

#[test]
fn many_callers_send_early_enough_for_the_next_cut() {
    let mut simulation = create_simulation(1, 20.0, DEFAULT_INTERVAL, 1000.0);
    let options = CallerOptions::new(PaymentMix::Peak, 500_000.0);
    simulation.add_caller(&CallerOptions { client_count: 180, batch_size: 100, ..options });
    simulation.run_step(Duration::from_secs(3));
    let report = simulation.run_step(Duration::from_secs(3)).callers[1];
    assert!(report.p99_latency <= 2 * DEFAULT_INTERVAL, "{report}");
}

/// Node 6 has the CPU time to follow, but not to execute.
#[test]
fn commits_wait_and_resume_when_the_sibling_of_a_saturated_follower_fails() {
    const RATE: f64 = 300_000.0;
    let mut parameters = create_parameters(2, 5.0, DEFAULT_INTERVAL);
    parameters.hardware.slowdowns[5] = 12.0;
    let mut simulation = LoadSimulation::new(&parameters, 0);
    simulation.add_caller(&CallerOptions::new(PaymentMix::Peak, RATE));
    simulation.run_step(Duration::from_secs(6));
    check_failure_beside_slow_node_6(&mut simulation, RATE);
    wait_for_commits(&mut simulation, |report| {
        report.committed_rate >= 0.97 * RATE && report.p99_latency <= 2 * NORMAL_LATENCY
    });
}

#[test]
fn commits_wait_and_resume_when_the_sibling_of_a_resumed_node_fails() {
    check_failure_of_node_5(&mut pause_and_resume_node_6(10, 2));
}

/// The entries of the pause arrive at once, and would fill the node's log queue.
#[test]
fn commits_wait_and_resume_when_the_sibling_of_a_distant_node_fails() {
    check_failure_of_node_5(&mut pause_and_resume_node_6(20, 1));
}

/// A replica that no majority needs logs no new entries at this distance.
#[test]
fn commits_wait_and_resume_when_the_sibling_of_a_node_200_blocks_behind_fails() {
    check_failure_of_node_5(&mut pause_and_resume_node_6(45, 1));
}

fn check_sibling_fault_beside_distant_follower(inject_fault: fn(&mut LoadSimulation, NodeId)) {
    for seed in 0..4 {
        let mut parameters = create_parameters(1, 40.0, DEFAULT_INTERVAL);
        parameters.hardware.slowdowns[2] = 4.0;
        let mut simulation = LoadSimulation::new(&parameters, seed);
        simulation.add_caller(&CallerOptions::new(PaymentMix::Peak, 300_000.0));
        simulation.run_step(Duration::from_secs(3));
        for (action, seconds) in [(NodeAction::Pause, 20), (NodeAction::Resume, 2)] {
            simulation.cluster.apply_to_node(NodeId(3), action);
            simulation.run_step(Duration::from_secs(seconds));
        }
        inject_fault(&mut simulation, NodeId(2));
        check_wait_for_second_execution(&mut simulation, [2, 3].map(NodeId));
        wait_for_continuous_commits(&mut simulation, 300_000.0);
    }
}

#[test]
fn commits_wait_and_resume_when_the_sibling_of_a_distant_follower_has_a_full_disk() {
    check_sibling_fault_beside_distant_follower(|simulation, node| {
        simulation.cluster.apply_to_node(node, NodeAction::LimitDisk { free_bytes: Some(0) });
    });
}

#[test]
fn commits_wait_and_resume_when_the_sibling_of_a_distant_follower_returns_with_an_empty_disk() {
    check_sibling_fault_beside_distant_follower(|simulation, node| {
        simulation.cluster.apply_to_node(node, NodeAction::EmptyDisk);
        simulation.run_step(Duration::from_secs(3));
        simulation.cluster.apply_to_node(node, NodeAction::Start);
    });
}

fn pause_and_resume_node_6(paused_seconds: u64, resumed_seconds: u64) -> LoadSimulation {
    let mut simulation = create_simulation(2, 40.0, DEFAULT_INTERVAL, NODE_CAPACITY);
    simulation.run_step(Duration::from_secs(3));
    for (action, seconds) in
        [(NodeAction::Pause, paused_seconds), (NodeAction::Resume, resumed_seconds)]
    {
        simulation.cluster.apply_to_node(NodeId(6), action);
        simulation.run_step(Duration::from_secs(seconds));
    }
    let status = simulation.cluster.get_status(NodeId(6)).unwrap();
    assert!(status.finished_block + 15 < status.watermark, "node 6 has caught up: {status:?}");
    simulation
}

fn check_failure_of_node_5(simulation: &mut LoadSimulation) {
    simulation.cluster.apply_to_node(NodeId(5), NodeAction::Kill);
    check_wait_for_second_execution(simulation, [5, 6].map(NodeId));
    wait_for_normal_commits(simulation, NODE_CAPACITY);
}

/// Commits continue at the speed of node 6, and at `rate` once node 5 has returned.
pub fn check_failure_beside_slow_node_6(simulation: &mut LoadSimulation, rate: f64) {
    simulation.cluster.apply_to_node(NodeId(5), NodeAction::Kill);
    check_wait_for_second_execution(simulation, [5, 6].map(NodeId));
    wait_for_commits(simulation, |report| report.committed_rate > 0.0);
    simulation.cluster.apply_to_node(NodeId(5), NodeAction::Start);
    wait_for_continuous_commits(simulation, rate);
}

/// Requires for 10 s that the watermark passes only blocks that one of `nodes` has finished.
fn check_wait_for_second_execution(simulation: &mut LoadSimulation, nodes: [NodeId; 2]) {
    let start_block = simulation.cluster.get_last_cut_block();
    for _ in 0..50 {
        simulation.run_step(DEFAULT_INTERVAL);
        let statuses = nodes.iter().filter_map(|&node| simulation.cluster.get_status(node));
        let block = statuses.map(|status| status.finished_block).fold(start_block, Ord::max);
        let watermark = simulation.cluster.get_status(NodeId(1)).unwrap().watermark;
        assert!(watermark <= block, "watermark {watermark} is after block {block}");
    }
}

fn wait_for_continuous_commits(simulation: &mut LoadSimulation, rate: f64) {
    wait_for_commits(simulation, |report| {
        report.committed_rate >= 0.97 * rate && report.max_commit_gap <= NORMAL_LATENCY
    });
}

fn wait_for_normal_commits(simulation: &mut LoadSimulation, rate: f64) {
    wait_for_commits(simulation, |report| {
        report.committed_rate >= 0.97 * rate
            && report.max_commit_gap <= NORMAL_LATENCY
            && report.p99_latency <= NORMAL_LATENCY
    });
}

/// Requires that `is_expected` holds for a step of 2 s within 60 s.
fn wait_for_commits(simulation: &mut LoadSimulation, is_expected: impl Fn(&CallerReport) -> bool) {
    let mut reports = (0..30)
        .map(|_| simulation.run_step(Duration::from_secs(2)).callers[0])
        .inspect(|report| println!("{report}"));
    assert!(reports.any(|report| is_expected(&report)), "commits have not resumed");
}

#[test]
fn pause_of_one_node_in_sixteen_keeps_the_normal_latency() {
    for phase in [10, 130].map(Duration::from_millis) {
        let mut parameters =
            LoadParameters { shard_count: 60, ..create_parameters(5, 100.0, DEFAULT_INTERVAL) };
        parameters.hardware.slowdowns.push(1.0);
        let mut simulation = LoadSimulation::new(&parameters, 0);
        simulation.add_caller(&CallerOptions::new(PaymentMix::Peak, 2.4e6));
        simulation.run_step(Duration::from_secs(4) + phase);
        simulation.cluster.apply_to_node(NodeId(8), NodeAction::Pause);
        let report = simulation.run_step(Duration::from_secs(1)).callers[0];
        assert!(report.p99_latency <= NORMAL_LATENCY, "phase {phase:?}: {report}");
    }
}

/// A node's siblings are on several other nodes, so a caller that leaves it multiplies its frames.
#[test]
fn slow_node_does_not_multiply_the_frames_of_many_callers() {
    const CALLERS_PER_ROW: u64 = 100;
    const BLOCK_COUNT: u64 = 20;
    let mut parameters =
        LoadParameters { shard_count: 60, ..create_parameters(5, 20.0, DEFAULT_INTERVAL) };
    parameters.hardware.slowdowns.insert(7, 2.0);
    let mut simulation = LoadSimulation::new(&parameters, 0);
    let (options, client_count) =
        (CallerOptions::new(PaymentMix::Peak, 2e6), 3 * CALLERS_PER_ROW as usize);
    simulation.add_caller(&CallerOptions { client_count, batch_size: 200, ..options });
    simulation.run_step(Duration::from_secs(3));
    simulation.cluster.take_frame_counts();
    let report = simulation.run_step(DEFAULT_INTERVAL * BLOCK_COUNT as u32).callers[0];
    let counts = Vec::from_iter(
        simulation.cluster.take_frame_counts().iter().map(|counts| counts.response_count),
    );
    // A sibling gets half of its callers. Probes add a tenth.
    let max_count = CALLERS_PER_ROW * BLOCK_COUNT * 7 / 4;
    assert!(counts.iter().all(|&count| count <= max_count), "response frames: {counts:?}");
    assert!(report.p99_latency <= NORMAL_LATENCY, "{report}");
}

/// The disk's jitter makes some reports miss their cut. The advance flush has reported the rest.
#[test]
fn late_report_delays_only_the_newest_batches() {
    let mut simulation = create_simulation(1, 20.0, DEFAULT_INTERVAL, 30_000.0);
    for node in simulation.cluster.list_nodes() {
        simulation.cluster.apply_to_node(node, NodeAction::SetDiskDelay(Duration::from_millis(15)));
    }
    simulation.run_step(Duration::from_secs(3));
    let report = simulation.run_step(Duration::from_secs(30)).callers[0];
    assert!(report.p99_latency <= Duration::from_millis(350), "{report}");
}

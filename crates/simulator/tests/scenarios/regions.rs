//! The faults of `tests/system/benchmark_faults.py` under the load model, with its bounds.
//! Run with `--nocapture` for each window's p99.

use std::time::Duration;

use mergeledger_simulator::{
    Action, CallerOptions, ClusterParameters, LoadParameters, LoadSimulation, MAX_OUTAGE_LATENCY,
    NORMAL_LATENCY, NodeAction, PaymentMix, list_partition_links,
};
use mergeledger_types::NodeId;

use crate::known_bugs::run_contended_block;
use crate::ledger::run_custom_scenario;
use crate::load::{DEFAULT_INTERVAL, create_parameters};

const ROUND_TRIPS_MILLIS: [[u64; 3]; 3] = [[0, 10, 30], [10, 0, 35], [30, 35, 0]];
const FIVE_ROW_REGIONS: [usize; 5] = [0, 0, 1, 1, 2];
/// 60% of the capacity of six nodes.
const RATE: f64 = 330_000.0;
/// Half of the table's. The window that starts with a fault has `MAX_OUTAGE_LATENCY` as its bound.
const WINDOW_DURATION: Duration = Duration::from_secs(5);
/// The nodes have then measured the round trips.
const WARMUP_DURATION: Duration = Duration::from_secs(8);
const OUTAGE_WINDOW_COUNT: usize = 3;

struct RegionalRun {
    simulation: LoadSimulation,
    name: String,
    /// The p99 of each window, and its bound.
    latencies: Vec<(Duration, Duration)>,
    has_new_fault: bool,
}

impl RegionalRun {
    fn new(name: String, caller_row: u8, has_early_cuts: bool) -> Self {
        let parameters =
            LoadParameters { contended_rate: RATE, ..create_parameters(2, 40.0, DEFAULT_INTERVAL) };
        let mut simulation = LoadSimulation::new(&parameters, 0);
        simulation.cluster.set_round_trips(ROUND_TRIPS_MILLIS);
        Self::start_load(simulation, name, caller_row, has_early_cuts)
    }

    fn start_load(
        mut simulation: LoadSimulation,
        name: String,
        caller_row: u8,
        has_early_cuts: bool,
    ) -> Self {
        if has_early_cuts {
            simulation.set_min_block_interval(Duration::from_millis(5));
        }
        simulation.add_caller(&CallerOptions {
            preferred_row: Some(caller_row),
            client_count: 2,
            ..CallerOptions::new(PaymentMix::Contended, RATE)
        });
        simulation.run_step(WARMUP_DURATION);
        let name = format!("{name}, callers in row {caller_row}, early cuts {has_early_cuts}");
        Self { simulation, name, latencies: Vec::new(), has_new_fault: false }
    }

    fn run_load(&mut self, window_count: usize) {
        for _ in 0..window_count {
            let report = self.simulation.run_step(WINDOW_DURATION).callers[0];
            assert_eq!(report.unknown_rate, 0.0, "{}", self.name);
            let bound = if std::mem::take(&mut self.has_new_fault) {
                MAX_OUTAGE_LATENCY
            } else {
                NORMAL_LATENCY
            };
            self.latencies.push((report.p99_latency, bound));
        }
    }

    fn start_fault(&mut self, nodes: &[NodeId], action: NodeAction) {
        self.has_new_fault = true;
        self.apply_to_nodes(nodes, action);
    }

    fn apply_to_nodes(&mut self, nodes: &[NodeId], action: NodeAction) {
        nodes.iter().for_each(|&node| self.simulation.cluster.apply_to_node(node, action));
    }

    fn list_row_nodes(&self, row: u8) -> Vec<NodeId> {
        let cluster = &self.simulation.cluster;
        cluster.list_nodes().into_iter().filter(|&it| cluster.get_record(it).row == row).collect()
    }

    /// Runs until every node executes again, and for one more window.
    fn wait_for_recovery(&mut self) {
        for _ in 0..12 {
            self.run_load(1);
            let cluster = &self.simulation.cluster;
            let is_executing = |node| {
                cluster.has_recovered(node)
                    && cluster.get_status(node).is_some_and(|it| !it.routes.is_substituted(node))
            };
            if cluster.list_nodes().into_iter().all(is_executing) {
                return self.run_load(1);
            }
        }
        panic!("{}: no recovery in 60 s: {:?}", self.name, self.latencies);
    }

    /// Returns the run's name if it has exceeded a bound.
    fn find_violation(self) -> Option<String> {
        let millis = Vec::from_iter(self.latencies.iter().map(|(latency, _)| latency.as_millis()));
        println!("{}: {millis:?}", self.name);
        self.latencies.iter().any(|(latency, bound)| latency > bound).then_some(self.name)
    }
}

/// `inject_fault` gets each row in turn. The callers are in the next one.
fn check_fault(name: &str, inject_fault: impl Fn(&mut RegionalRun, u8)) {
    let cases = [false, true].into_iter().flat_map(|it| [0, 1, 2].map(|row| (row, it)));
    let violations = Vec::from_iter(cases.filter_map(|(row, has_early_cuts)| {
        let mut run = RegionalRun::new(format!("{name} {row}"), (row + 1) % 3, has_early_cuts);
        inject_fault(&mut run, row);
        run.wait_for_recovery();
        run.find_violation()
    }));
    assert!(violations.is_empty(), "p99 exceeds its bound in {violations:#?}");
}

#[test]
fn latency_holds_through_the_loss_and_the_return_of_a_region() {
    check_fault("isolated row", |run, row| {
        let nodes = run.list_row_nodes(row);
        let links = list_partition_links(&nodes, &run.simulation.cluster.list_nodes());
        run.simulation.cluster.apply_action(Action::BlockLinks(links.clone()));
        run.start_fault(&nodes, NodeAction::SetReachableByClients(false));
        run.run_load(OUTAGE_WINDOW_COUNT);
        run.simulation.cluster.apply_action(Action::UnblockLinks(links));
        run.apply_to_nodes(&nodes, NodeAction::SetReachableByClients(true));
    });
}

#[test]
fn latency_holds_through_the_restart_of_each_row() {
    check_fault("restarts from row", |run, first_row| {
        for row in first_row..first_row + 3 {
            let nodes = run.list_row_nodes(row % 3);
            run.start_fault(&nodes, NodeAction::Kill);
            run.apply_to_nodes(&nodes, NodeAction::Start);
            run.wait_for_recovery();
        }
    });
}

#[test]
fn latency_holds_while_an_emptied_node_recovers() {
    check_fault("emptied node in row", |run, row| {
        let node = run.list_row_nodes(row)[0];
        run.start_fault(&[node], NodeAction::EmptyDisk);
        run.apply_to_nodes(&[node], NodeAction::Start);
    });
}

#[test]
fn latency_holds_beside_a_slow_node() {
    check_fault("slow node in row", |run, row| {
        let node = run.list_row_nodes(row)[0];
        run.has_new_fault = true;
        run.simulation.set_slowdown(node, 4.0);
        run.run_load(OUTAGE_WINDOW_COUNT);
        run.simulation.set_slowdown(node, 1.0);
    });
}

/// rounds-4. The nodes share no shard, and only one row is intact.
#[test]
#[should_panic(expected = "p99 exceeds its bound")]
fn known_bug_latency_holds_with_failed_nodes_in_two_rows() {
    check_fault("failed nodes from row", |run, row| {
        let nodes = [run.list_row_nodes(row)[0], run.list_row_nodes((row + 1) % 3)[1]];
        run.start_fault(&nodes, NodeAction::CutPower);
        run.run_load(OUTAGE_WINDOW_COUNT);
        run.apply_to_nodes(&nodes, NodeAction::Start);
    });
}

pub fn create_five_row_simulation(row_size: usize, seed: u64) -> LoadSimulation {
    let mut parameters = LoadParameters {
        contended_rate: RATE,
        ..create_parameters(row_size, 40.0, DEFAULT_INTERVAL)
    };
    parameters.hardware.slowdowns = vec![1.0; 5 * row_size];
    let mut simulation = LoadSimulation::with_row_count(&parameters, seed, 5);
    let round_trips =
        FIVE_ROW_REGIONS.map(|from| FIVE_ROW_REGIONS.map(|to| ROUND_TRIPS_MILLIS[from][to].max(3)));
    simulation.cluster.set_round_trips(round_trips);
    simulation
}

/// Loses the two rows of a region. Their return counts as the start of a fault if `is_return_exempt`.
fn check_five_rows(seed: u64, has_early_cuts: bool, is_return_exempt: bool) {
    let simulation = create_five_row_simulation(2, seed);
    let mut run = RegionalRun::start_load(simulation, "five rows".into(), 2, has_early_cuts);
    let nodes = [0, 1].map(|row| run.list_row_nodes(row)).concat();
    run.start_fault(&nodes, NodeAction::CutPower);
    run.run_load(OUTAGE_WINDOW_COUNT);
    run.has_new_fault = is_return_exempt;
    run.apply_to_nodes(&nodes, NodeAction::Start);
    run.wait_for_recovery();
    assert_eq!(run.find_violation(), None, "p99 exceeds its bound");
}

#[test]
fn latency_of_five_rows_holds_through_the_loss_and_the_return_of_a_region() {
    check_five_rows(0, false, true);
}

#[test]
fn latency_of_five_rows_holds_through_the_loss_and_the_return_of_a_region_with_early_cuts() {
    check_five_rows(0, true, true);
}

/// listed-26. About two seeds in three show it.
#[test]
#[should_panic(expected = "p99 exceeds its bound")]
fn known_bug_latency_of_five_rows_holds_while_a_region_returns() {
    (0..16).for_each(|seed| check_five_rows(seed, true, false));
}

/// A third of the nodes stall, as on shared hosts, and one row has none of them.
#[test]
fn stalling_nodes_in_four_of_five_rows_cause_no_backlog() {
    for seed in 0..3 {
        let mut simulation = create_five_row_simulation(4, seed);
        simulation.add_caller(&CallerOptions {
            client_count: 5,
            ..CallerOptions::new(PaymentMix::Contended, RATE)
        });
        for (node, share) in [(1, 0.25), (11, 0.3), (15, 0.55), (17, 0.5), (20, 0.45), (3, 0.2)] {
            simulation.add_stalls(NodeId(node), share / 2.0);
            simulation.set_slowdown(NodeId(node), 1.0 + 5.0 * share);
        }
        simulation.run_step(WARMUP_DURATION);
        let report = simulation.run_step(Duration::from_secs(20)).callers[0];
        println!("seed {seed}: {report}");
        assert!(report.decided_rate >= 0.98 * RATE, "seed {seed}: {report}");
        assert!(report.p99_latency <= 2 * NORMAL_LATENCY, "seed {seed}: {report}");
    }
}

/// rounds-2. Nodes 1 and 5 are in different rows and share no shard.
#[test]
fn failed_nodes_in_two_rows_keep_the_latency_of_contended_payments() {
    let create_parameters = |seed| ClusterParameters {
        max_latency: Duration::from_millis(20),
        ..ClusterParameters::new(6, 3, 6, seed)
    };
    run_custom_scenario(create_parameters, |ledger| {
        for node in [1, 5].map(NodeId) {
            ledger.cluster.apply_to_node(node, NodeAction::Kill);
            ledger.run_load(Duration::from_secs(8));
        }
        let first_call = ledger.cluster.get_calls().len();
        (0..20).for_each(|_| run_contended_block(ledger));
        let latency = ledger.measure_median_latency(first_call);
        assert!(
            latency < Duration::from_millis(600),
            "rounds-2: the median latency is {latency:?}"
        );
    });
}

#[test]
fn returning_row_follows_until_each_of_its_nodes_has_caught_up() {
    let mut run = RegionalRun::new("returning row".into(), 0, false);
    let nodes = run.list_row_nodes(2);
    run.apply_to_nodes(&nodes, NodeAction::Pause);
    run.run_load(OUTAGE_WINDOW_COUNT);
    run.apply_to_nodes(&nodes, NodeAction::Resume);
    for _ in 0..300 {
        run.simulation.run_step(Duration::from_millis(100));
        let cluster = &run.simulation.cluster;
        let leader_status = cluster.get_status(cluster.find_leader().unwrap()).unwrap();
        for &node in nodes.iter().filter(|&&node| !leader_status.routes.is_substituted(node)) {
            let block = cluster.get_status(node).unwrap().finished_block;
            assert!(
                block + 3 >= cluster.get_last_cut_block(),
                "node {node} returned at block {block}"
            );
        }
        if leader_status.routes.substituted_nodes.is_empty() {
            return;
        }
    }
    panic!("the row still follows after 30 s");
}

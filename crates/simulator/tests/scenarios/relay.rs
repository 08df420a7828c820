//! The exchange in rows that are large enough for relays.

use std::time::Duration;

use mergeledger_node::NodeLimits;
use mergeledger_simulator::{
    Action, Cluster, ClusterParameters, FrameCounts, NORMAL_LATENCY, NodeAction, run_modified_seed,
    sweep_seeds,
};
use mergeledger_types::NodeId;

use crate::ledger::{Ledger, run_custom_scenario, run_nearly_empty_blocks};

/// Rows of nine nodes form three groups of three, and relay every round. No routes hide a fault
/// from the local timeouts.
fn create_grid_parameters(seed: u64) -> ClusterParameters {
    let mut parameters = ClusterParameters::new(27, 3, 9, seed);
    (parameters.limits.frame_cost_bytes, parameters.limits.hop_cost_bytes) = (1 << 20, 0);
    parameters.limits.sequencer.max_substituted_percent = 0;
    parameters
}

/// Returns the mean and the maximum over the nodes of the frames sent per block.
pub fn measure_frames_per_block<const N: usize>(
    cluster: &mut Cluster,
    selectors: [fn(&FrameCounts) -> u64; N],
) -> [(f64, f64); N] {
    const BLOCK_COUNT: u32 = 10;
    run_nearly_empty_blocks(cluster, 3);
    cluster.take_frame_counts();
    run_nearly_empty_blocks(cluster, BLOCK_COUNT);
    let counts = cluster.take_frame_counts();
    selectors.map(|select_count| {
        let rates = counts.iter().map(|node| select_count(node) as f64 / f64::from(BLOCK_COUNT));
        (rates.clone().sum::<f64>() / counts.len() as f64, rates.fold(0.0, f64::max))
    })
}

fn read_variable(name: &str, default: u32) -> u32 {
    std::env::var(name).map_or(default, |text| text.parse().expect("the variable is an integer"))
}

fn count_bypasses(cluster: &Cluster) -> u64 {
    let statuses = cluster.list_nodes().into_iter().filter_map(|node| cluster.get_status(node));
    statuses.map(|status| status.counters.bypass_count).sum()
}

/// Panics unless the current fault causes timeouts, and none after its first two seconds.
fn assert_timeouts_end(ledger: &mut Ledger) {
    let initial_bypass_count = count_bypasses(&ledger.cluster);
    ledger.run_load(Duration::from_secs(2));
    let bypass_count = count_bypasses(&ledger.cluster);
    assert!(bypass_count > initial_bypass_count, "the fault caused no bypass");
    let first_call = ledger.cluster.get_calls().len();
    ledger.run_load(Duration::from_secs(3));
    assert_eq!(count_bypasses(&ledger.cluster), bypass_count);
    assert!(ledger.measure_max_latency(first_call) < NORMAL_LATENCY);
}

#[test]
fn node_sends_one_frame_per_round_to_each_peer_of_its_group_and_column() {
    run_custom_scenario(create_grid_parameters, |ledger| {
        let [(_, max_frame_count)] =
            measure_frames_per_block(&mut ledger.cluster, [|counts| counts.exchange_count]);
        // Three rounds with four peers. A direct exchange has eight peers.
        assert!((11.25..=13.5).contains(&max_frame_count), "{max_frame_count} frames per block");
    });
}

#[test]
fn rounds_of_both_paths_cause_no_timeout() {
    let create_parameters = |seed| {
        let mut parameters = create_grid_parameters(seed);
        parameters.limits.frame_cost_bytes = 2;
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        ledger.run_load(Duration::from_secs(1));
        let bypass_count = count_bypasses(&ledger.cluster);
        ledger.cluster.take_frame_counts();
        ledger.run_load(Duration::from_secs(2));
        assert_eq!(count_bypasses(&ledger.cluster), bypass_count);
        let counts = ledger.cluster.take_frame_counts();
        let mean_count = counts.iter().map(|counts| counts.exchange_count).sum::<u64>() / 27;
        // Ten blocks of three rounds, each with four peers through relays or eight directly.
        assert!((125..235).contains(&mean_count), "{mean_count} frames per node");
    });
}

#[test]
fn paused_relay_causes_timeouts_only_at_first() {
    run_custom_scenario(create_grid_parameters, |ledger| {
        let relay = NodeId(20 + ledger.seed as u32);
        ledger.cluster.apply_to_node(relay, NodeAction::Pause);
        assert_timeouts_end(ledger);
        ledger.cluster.apply_to_node(relay, NodeAction::Resume);
        ledger.cluster.wait_until("no node is bypassed", Duration::from_secs(5), |cluster| {
            let mut statuses =
                cluster.list_nodes().into_iter().flat_map(|node| cluster.get_status(node));
            statuses.all(|status| status.bypassed_nodes.is_empty())
        });
    });
}

#[test]
fn source_replaces_paused_relay_when_other_rows_are_unreachable() {
    run_custom_scenario(create_grid_parameters, |ledger| {
        // Node 22 forwards the bundles of node 19, whose siblings are 20 and 21, to node 13.
        ledger.cluster.apply_to_node(NodeId(22), NodeAction::Pause);
        let links = [20, 21].map(|sibling| (NodeId(sibling), NodeId(13)));
        ledger.cluster.apply_action(Action::BlockLinks(links.to_vec()));
        assert_timeouts_end(ledger);
    });
}

/// The topologies that seeds draw have at most two groups per row.
#[test]
fn random_faults_in_large_rows_break_no_promise() {
    let report = sweep_seeds(0..read_variable("SEED_COUNT", 10).into(), 2, 3, |seed| {
        run_modified_seed(seed, |parameters| {
            parameters.genesis = ClusterParameters::new(30, 3, 12, seed).genesis;
            parameters.limits.frame_cost_bytes = [1 << 20, 24, 1 << 20][seed as usize % 3];
            parameters.limits.sequencer.max_substituted_percent =
                [25, 0, 25, 100][seed as usize % 4];
        })
    });
    assert_eq!(report.failures, []);
}

#[test]
#[ignore = "a measurement: set CLUSTER_SIZE and MAX_JOB_MICROS, and pass --nocapture"]
fn print_frames_per_node_and_block() {
    let node_count = read_variable("CLUSTER_SIZE", 48);
    let shard_count = 120u32.next_multiple_of(node_count / 3) as u16;
    for (mode, frame_cost_bytes) in [("relays", 1 << 30), ("direct", 0)] {
        let mut parameters = ClusterParameters::new(node_count, 3, shard_count, 0);
        parameters.limits = NodeLimits { frame_cost_bytes, ..NodeLimits::default() };
        parameters.max_job_micros = read_variable("MAX_JOB_MICROS", 1000).into();
        let mut cluster = Cluster::new(parameters, 0);
        cluster.wait_until_healthy();
        for state in ["healthy", "one node paused"] {
            cluster.run_for(Duration::from_secs(2));
            let [exchange, total] = measure_frames_per_block(
                &mut cluster,
                [|counts| counts.exchange_count, |counts| counts.total_count],
            );
            println!("{mode}, {state}: (mean, max) exchange {exchange:.1?}, total {total:.1?}");
            cluster.apply_to_node(NodeId(node_count / 2), NodeAction::Pause);
        }
    }
}

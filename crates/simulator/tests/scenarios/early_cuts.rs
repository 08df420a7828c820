//! Clusters whose `min_block_interval` permits early cuts.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_client::core::Reply;
use mergeledger_protocol::client::{Answer, BlockSelector, Query, Request, Response};
use mergeledger_protocol::config::{AdminCommand, DEFAULT_BLOCK_INTERVAL};
use mergeledger_simulator::{
    Call, CallerOptions, ClusterParameters, LoadSimulation, NORMAL_LATENCY, NodeAction, PaymentMix,
};
use mergeledger_types::{BlockNumber, Body, LimitsPatch, NodeId, PaymentId};

use crate::ledger::{ACCOUNTS, Ledger, create_leg, run_custom_scenario};
use crate::load::{NODE_CAPACITY, create_parameters};

const MIN_INTERVAL: Duration = Duration::from_millis(5);
const MAX_EARLY_LATENCY: Duration = Duration::from_millis(40);

fn create_early_parameters(node_count: u32, seed: u64) -> ClusterParameters {
    let mut parameters = ClusterParameters::new(node_count, 3, 6, seed);
    parameters.set_min_block_interval(MIN_INTERVAL);
    parameters
}

fn set_min_interval(ledger: &mut Ledger, interval: Duration) {
    ledger.cluster.run_command(ledger.client, AdminCommand::SetMinBlockInterval(interval));
}

fn measure_median_latency(ledger: &mut Ledger) -> Duration {
    let first_call = ledger.cluster.get_calls().len();
    ledger.run_load(Duration::from_secs(1));
    ledger.measure_median_latency(first_call)
}

fn get_last_block(ledger: &Ledger) -> u64 {
    ledger.cluster.get_status(NodeId(1)).unwrap().last_cut_block.0
}

fn read_block_time(ledger: &mut Ledger, id: PaymentId, block: BlockNumber) -> u64 {
    let shard = ledger.cluster.get_config().get_shard_count().get_payment_shard(id);
    let query = Query::GetBlockTime(block);
    let call =
        Call::SendRequest(Request::Query { shard, block: BlockSelector::AtLeast(block), query });
    match &ledger.cluster.run_call(ledger.client, call).reply {
        Some(Ok(Reply::Response(Response::Answer {
            answer: Answer::BlockTime(Some(micros)),
            ..
        }))) => *micros,
        reply => panic!("expected the time of block {block}, got {reply:?}"),
    }
}

/// Pays one unit from the first account every 2 ms.
fn run_dense_load(ledger: &mut Ledger, duration: Duration) {
    for _ in 0..duration.as_millis() / 2 {
        let call = Call::Submit(vec![ledger.create_payment()]);
        ledger.cluster.start_call(ledger.client, call);
        ledger.cluster.run_for(Duration::from_millis(2));
    }
}

#[test]
fn latency_follows_the_setting_and_recovers_from_a_failed_node() {
    run_custom_scenario(
        |seed| create_early_parameters(6, seed),
        |ledger| {
            assert!(measure_median_latency(ledger) < MAX_EARLY_LATENCY);
            set_min_interval(ledger, DEFAULT_BLOCK_INTERVAL);
            assert!(measure_median_latency(ledger) > 2 * MAX_EARLY_LATENCY);
            set_min_interval(ledger, MIN_INTERVAL);
            let leader = ledger.cluster.find_leader().unwrap();
            ledger.cluster.apply_to_node(leader, NodeAction::Kill);
            ledger.run_load(Duration::from_secs(3));
            assert!(measure_median_latency(ledger) < MAX_EARLY_LATENCY);
            ledger.cluster.apply_to_node(leader, NodeAction::Start);
        },
    );
}

#[test]
fn cuts_keep_the_min_interval() {
    run_custom_scenario(
        |seed| create_early_parameters(3, seed),
        |ledger| {
            set_min_interval(ledger, Duration::from_millis(40));
            ledger.run_load(Duration::from_millis(300));
            let first_block = get_last_block(ledger);
            run_dense_load(ledger, Duration::from_secs(1));
            let block_count = get_last_block(ledger) - first_block;
            assert!((20..=26).contains(&block_count), "{block_count} blocks");
        },
    );
}

#[test]
fn idle_cluster_has_no_more_blocks_or_frames_than_without_early_cuts() {
    for seed in 0..4 {
        let [default, early] = [DEFAULT_BLOCK_INTERVAL, MIN_INTERVAL].map(|interval| {
            let mut parameters = ClusterParameters::new(6, 3, 6, seed);
            parameters.set_min_block_interval(interval);
            let mut ledger = Ledger::new(parameters, seed);
            ledger.run_load(Duration::from_secs(1));
            ledger.cluster.run_for(Duration::from_secs(3));
            ledger.cluster.take_frame_counts();
            let first_block = get_last_block(&ledger);
            ledger.cluster.run_for(Duration::from_secs(20));
            let counts = ledger.cluster.take_frame_counts();
            let frame_count: u64 = counts.iter().map(|counts| counts.total_count).sum();
            (get_last_block(&ledger) - first_block, frame_count)
        });
        assert!(
            early.0 <= default.0 + 1 && early.1 <= default.1 * 21 / 20,
            "{early:?}, {default:?}"
        );
    }
}

/// The checker allows each block without a window its own allowance, so it cannot show this.
#[test]
fn change_of_the_setting_gives_no_window_a_second_allowance() {
    const CAP: u64 = 10;
    run_custom_scenario(
        |seed| create_early_parameters(3, seed),
        |ledger| {
            let patch = LimitsPatch { debit_cap_per_block: Some(Some(CAP)), ..Default::default() };
            ledger.commit_bodies([Body::UpdateAccount { account: ACCOUNTS[0], patch }]);
            let mut amounts = BTreeMap::<u64, u64>::new();
            for interval in [DEFAULT_BLOCK_INTERVAL, MIN_INTERVAL].repeat(3) {
                for _ in 0..3 + ledger.seed {
                    let payment = ledger.create_operation(create_leg(0, 1, CAP));
                    let outcome = ledger.decide_operations(vec![payment.clone()])[0];
                    if outcome.get_refusal().is_none() {
                        let micros = read_block_time(ledger, payment.id, outcome.get_block());
                        *amounts
                            .entry(ledger.cluster.get_config().get_window(micros))
                            .or_default() += CAP;
                    }
                }
                set_min_interval(ledger, interval);
            }
            assert!(amounts.len() > 6 && amounts.values().all(|&sum| sum == CAP), "{amounts:?}");
        },
    );
}

#[test]
fn capacity_equals_that_of_default_blocks_at_twice_the_load() {
    check_capacity_at_twice_the_load(0);
}

/// window-1. About one seed in twelve shows it.
#[test]
#[should_panic(expected = "early cuts commit under 90%")]
fn known_bug_capacity_equals_that_of_default_blocks_at_twice_the_load_in_every_seed() {
    (0..128).for_each(check_capacity_at_twice_the_load);
}

fn check_capacity_at_twice_the_load(seed: u64) {
    let [default, early] = [DEFAULT_BLOCK_INTERVAL, MIN_INTERVAL].map(|interval| {
        let mut simulation =
            LoadSimulation::new(&create_parameters(1, 20.0, DEFAULT_BLOCK_INTERVAL), seed);
        simulation.set_min_block_interval(interval);
        simulation.add_caller(&CallerOptions::new(PaymentMix::Peak, 0.5 * NODE_CAPACITY));
        simulation.run_step(Duration::from_secs(2));
        let latency = simulation.run_step(Duration::from_secs(2)).callers[0].p99_latency;
        simulation.set_rate(2.5 * NODE_CAPACITY);
        simulation.run_step(Duration::from_secs(3));
        (latency, simulation.run_step(Duration::from_secs(5)).callers[0].committed_rate)
    });
    assert!(early.0 < NORMAL_LATENCY / 5, "{early:?}, {default:?}");
    assert!(early.1 >= 0.9 * default.1, "early cuts commit under 90%: {early:?}, {default:?}");
}

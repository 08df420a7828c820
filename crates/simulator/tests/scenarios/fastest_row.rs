//! A late replica replies from its siblings' decisions.

use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_node::planted_bugs::{PlantedBug, plant_bug};
use mergeledger_simulator::{
    Action, ClusterParameters, MAX_OUTAGE_LATENCY, NORMAL_LATENCY, NodeAction,
};
use mergeledger_types::NodeId;

use crate::ledger::{Ledger, run_custom_scenario, run_scenario};

const NODE: NodeId = NodeId(2);

/// The client prefers `NODE`, and no routes move it away.
fn run_late_node_scenario(scenario: impl Fn(&mut Ledger) + Sync) {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(3, 3, 4, seed);
        parameters.limits.sequencer.max_substituted_percent = 0;
        // A replica that copies a snapshot rejects batches for that reason alone.
        parameters.limits.retained_log_bytes = u64::MAX;
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let row = ledger.cluster.get_record(NODE).row;
        ledger.client = ledger.add_client(row, Duration::from_secs(10));
        ledger.run_load(Duration::from_secs(1));
        scenario(ledger);
    });
}

fn delay_blocks(ledger: &mut Ledger, delay: Duration) {
    for lane in [Lane::Compute, Lane::Recovery] {
        ledger.cluster.apply_to_node(NODE, NodeAction::SetLaneDelay(lane, delay));
    }
}

/// A job's delay is random up to `duration`, so the delays last until the lag exceeds the ID window.
fn stall_blocks(ledger: &mut Ledger, duration: Duration) {
    delay_blocks(ledger, duration);
    let min_lag = ledger.cluster.get_config().count_id_window_intervals() + 2;
    let has_stalled = (0..100).any(|_| {
        ledger.run_load(Duration::from_millis(300));
        let status = ledger.cluster.get_status(NODE).unwrap();
        status.finished_block + min_lag <= status.last_cut_block
    });
    assert!(has_stalled, "node {NODE} never lagged by {min_lag} blocks");
    delay_blocks(ledger, Duration::ZERO);
    ledger.run_load(duration + Duration::from_secs(1));
}

#[test]
fn stall_of_a_second_delays_no_payment() {
    run_late_node_scenario(|ledger| {
        let get_counters = |ledger: &Ledger| ledger.cluster.get_status(NODE).unwrap().counters;
        let reply_count = get_counters(ledger).sibling_reply_count;
        delay_blocks(ledger, Duration::from_secs(1));
        for _ in 0..4 {
            let (payment, start_time) = (ledger.create_payment(), ledger.cluster.get_time());
            ledger.commit_operation(&payment);
            assert!(ledger.cluster.get_time() - start_time < Duration::from_millis(300));
        }
        assert!(get_counters(ledger).sibling_reply_count >= reply_count + 4);
        delay_blocks(ledger, Duration::ZERO);
        ledger.run_load(Duration::from_secs(2));
        assert_eq!(get_counters(ledger).decision_mismatch_count, 0);
    });
}

fn count_skipped_entries_in_long_stall(ledger: &mut Ledger) -> u64 {
    stall_blocks(ledger, Duration::from_secs(5));
    ledger.cluster.get_status(NODE).unwrap().counters.skipped_entry_count
}

#[test]
fn distant_writer_rejects_batches_before_their_check_can_expire() {
    run_late_node_scenario(|ledger| {
        assert_eq!(count_skipped_entries_in_long_stall(ledger), 0);
        assert!(ledger.measure_max_latency(0) < MAX_OUTAGE_LATENCY);
    });
}

#[test]
fn distant_writer_that_accepts_batches_has_them_skipped() {
    run_late_node_scenario(|ledger| {
        plant_bug(PlantedBug::DistantWriterAcceptsBatches);
        assert_ne!(count_skipped_entries_in_long_stall(ledger), 0);
    });
}

#[test]
fn late_replica_copies_no_entries_that_it_has_logged() {
    run_late_node_scenario(|ledger| {
        // Late answers make it repeat requests after the feed has dropped their cuts.
        ledger.apply_to_all_nodes(NodeAction::SetLaneDelay(Lane::Transfer, Duration::from_secs(3)));
        ledger.cluster.take_frame_counts();
        stall_blocks(ledger, Duration::from_secs(5));
        let counts = ledger.cluster.take_frame_counts();
        assert!(counts.iter().any(|counts| counts.block_request_count > 0));
        assert_eq!(counts.iter().map(|counts| counts.copied_entry_count).sum::<u64>(), 0);
    });
}

/// sweep-2. Node 1 receives frames only from its sibling, node 2. It certifies entries, but gets neither
/// the other shards' rounds nor a second replica's decisions.
#[test]
fn clients_leave_a_late_replica_that_receives_from_only_one_sibling() {
    run_scenario(6, |ledger| {
        ledger.client = ledger.add_client(1, Duration::from_secs(10));
        let links = (3..=6).map(|sender| (NodeId(sender), NodeId(1))).collect();
        ledger.cluster.apply_action(Action::BlockLinks(links));
        ledger.run_load(Duration::from_secs(3));
        ledger.client = ledger.add_client(0, Duration::from_secs(10));
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_secs(10));
        let latency = ledger.measure_max_latency(first_call);
        assert!(latency < NORMAL_LATENCY, "latency is {latency:?}");
        ledger.cluster.heal_faults();
    });
}

//! The ID check before the cut: slow reads, skipped entries, and the cross-check.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use mergeledger_client::SubmitResult;
use mergeledger_node::Lane;
use mergeledger_node::planted_bugs::{PlantedBug, plant_bug};
use mergeledger_simulator::{Action, Call, ClusterParameters, NORMAL_LATENCY, NodeAction};
use mergeledger_types::{NodeId, Operation, Outcome, PaymentId, RefusalReason};

use crate::ledger::both_settings::run_custom_scenario;
use crate::ledger::{
    Ledger, OPENING_BALANCE, assert_scenario_fails, create_leg, get_reason, timer_cuts,
};

const WRITER: NodeId = NodeId(1);

/// One shard, so that a call is one batch. Every block but the newest is read from disk.
fn create_parameters(seed: u64) -> ClusterParameters {
    let mut parameters = ClusterParameters::new(3, 3, 1, seed);
    let history = &mut parameters.limits.history;
    (history.flush_operation_count, history.recent_block_count) = (2, 0);
    (history.cache_bytes, history.recent_file_bytes) = (1 << 20, 0);
    parameters.genesis.id_window_block_count = Some(4);
    parameters
}

/// Its ID is above the range of every index run, so its check needs no read.
fn create_newer_payment(ledger: &mut Ledger) -> Operation {
    let id = PaymentId(u128::from(ledger.cluster.get_unix_micros() / 1000) << 80);
    Operation { id, ..ledger.create_payment() }
}

#[test]
fn id_that_waits_for_the_disk_delays_neither_its_batch_nor_a_balance_read() {
    run_custom_scenario(create_parameters, |ledger| {
        let [repeated, conflicting] = [(); 2].map(|()| ledger.create_payment());
        let expected = ledger.decide_operations(vec![repeated.clone(), conflicting.clone()])[0];
        ledger.run_load(Duration::from_secs(3));
        for lane in [Lane::ColdIdCheck, Lane::HistoryQuery] {
            ledger.apply_to_all_nodes(NodeAction::SetLaneDelay(lane, Duration::from_secs(3600)));
        }
        let conflicting = Operation { body: create_leg(0, 1, 2).into(), ..conflicting };
        let operations = vec![repeated, create_newer_payment(ledger), conflicting];
        let call = ledger.cluster.start_call(ledger.client, Call::Submit(operations));
        ledger.cluster.run_for(NORMAL_LATENCY);
        let results = &ledger.cluster.get_calls()[call].results;
        assert_eq!(Vec::from_iter(results.keys()), [&1]);

        let first_call = ledger.cluster.get_calls().len();
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 3);
        ledger.cluster.heal_faults();
        assert!(ledger.measure_max_latency(first_call) <= NORMAL_LATENCY);
        let results = &ledger.cluster.get_calls()[call].results;
        assert_eq!(results[&0], SubmitResult::Decided { outcome: expected, is_replay: true });
        assert_eq!(
            get_reason(&results[&2].get_outcome().unwrap()),
            Some(RefusalReason::IdConflict)
        );
    });
}

#[test]
fn id_that_needs_a_fast_read_makes_the_same_cut_as_its_batch() {
    let create_parameters = |seed| {
        let mut parameters = create_parameters(seed);
        parameters.limits.history.index_memory_bytes = 0;
        // A second flush could not be certified before the cut.
        parameters.max_latency = Duration::from_millis(8);
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        // Each unused ID lies between two stored ones.
        let (old_payments, stored_payments): (Vec<_>, Vec<_>) =
            (0..40).map(|_| (ledger.create_payment(), ledger.create_payment())).unzip();
        ledger.decide_operations(stored_payments);
        ledger.run_load(Duration::from_secs(3));
        let count_cold_ids = |ledger: &Ledger| -> u64 {
            let nodes = ledger.cluster.list_nodes().into_iter();
            nodes.map(|node| ledger.cluster.get_status(node).unwrap().counters.cold_id_count).sum()
        };
        let previous_cold_count = count_cold_ids(ledger);
        let mut late_count = 0;
        for (index, old_payment) in (0..).zip(old_payments) {
            // The submissions cover the phases of the block interval.
            ledger.cluster.run_for(Duration::from_millis(5 * index));
            let operations = vec![old_payment, create_newer_payment(ledger)];
            let outcomes = ledger.decide_operations(operations);
            late_count += u32::from(outcomes[0].get_block() > outcomes[1].get_block());
        }
        let cold_count = count_cold_ids(ledger) - previous_cold_count;
        assert!(cold_count > 0 && late_count == 0, "{late_count} of {cold_count} IDs were late");
    });
}

/// The writer then reaches the leader without its siblings, and so is not substituted.
fn create_separate_voter_parameters(seed: u64) -> ClusterParameters {
    let mut parameters = create_parameters(seed);
    for mut record in ClusterParameters::new(6, 3, 1, seed).genesis.nodes.split_off(3) {
        record.accepts_replicas = false;
        parameters.genesis.nodes.push(record);
    }
    parameters
}

/// The writer's entry is certified only after its check has left the ID window. Returns whether a
/// block has skipped it.
fn delay_entry_past_the_id_window(ledger: &mut Ledger) -> bool {
    let client = ledger.add_client(0, Duration::from_secs(30));
    let siblings = [NodeId(2), NodeId(3)];
    for node in siblings {
        ledger.cluster.apply_to_node(node, NodeAction::SetReachableByClients(false));
    }
    let first_payment = ledger.create_payment();
    ledger.cluster.decide_operations(client, vec![first_payment]);
    let call = Call::Submit(vec![create_newer_payment(ledger)]);
    ledger.cluster.apply_action(Action::BlockLinks(siblings.map(|node| (WRITER, node)).into()));
    let call = ledger.cluster.start_call(client, call);
    let last_block = ledger.cluster.get_last_cut_block() + 6;
    ledger.cluster.wait_until("the ID window has passed", Duration::from_secs(10), |cluster| {
        cluster.get_last_cut_block() >= last_block
    });
    ledger.cluster.apply_action(Action::UnblockLinks(siblings.map(|node| (WRITER, node)).into()));
    let outcome = ledger.cluster.wait_for_call(call).results[&0].get_outcome();
    assert!(matches!(outcome, Some(Outcome::Committed { .. })), "{outcome:?}");
    let is_skipped = ledger.cluster.get_status(WRITER).unwrap().counters.skipped_entry_count > 0;
    ledger.cluster.heal_faults();
    is_skipped
}

/// In some seeds, the payment commits without a skipped entry.
#[test]
fn delayed_entry_of_a_writer_without_separate_voters_commits_once() {
    let skip_count = AtomicU32::new(0);
    timer_cuts::run_custom_scenario(create_parameters, |ledger| {
        skip_count.fetch_add(delay_entry_past_the_id_window(ledger).into(), Ordering::Relaxed);
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 2);
    });
    assert!(skip_count.into_inner() > 0, "no seed has skipped the entry");
}

#[test]
fn skipped_entry_is_checked_and_appended_again() {
    timer_cuts::run_custom_scenario(create_separate_voter_parameters, |ledger| {
        assert!(delay_entry_past_the_id_window(ledger));
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 2);
    });
}

#[test]
fn stream_whose_backlog_exceeds_the_id_window_drains() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(1, 1, 1, seed);
        parameters.genesis.id_window_block_count = Some(8);
        // Each batch becomes an entry, and each cut takes one.
        (parameters.limits.early_flush_bytes, parameters.limits.max_cut_bytes) = (1, 1);
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        for _ in 0..40 {
            let call = Call::Submit(vec![ledger.create_payment()]);
            ledger.cluster.start_call(ledger.client, call);
            ledger.cluster.run_for(Duration::from_millis(50));
        }
        ledger.cluster.run_for(Duration::from_secs(2));
        assert!(ledger.cluster.get_calls().iter().all(|call| call.end_time.is_some()));
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 40);
    });
}

#[test]
fn reply_that_omits_skipped_operations_is_a_lost_outcome() {
    assert_scenario_fails("LostOutcome", create_separate_voter_parameters, |ledger| {
        plant_bug(PlantedBug::ReplyOmitsSkippedOperations);
        assert!(delay_entry_past_the_id_window(ledger));
    });
}

#[test]
fn cross_check_counts_the_ids_that_a_faulty_check_let_execute_twice() {
    assert_scenario_fails("the cross-check found", create_parameters, |ledger| {
        let payment = ledger.create_payment();
        ledger.commit_operation(&payment);
        plant_bug(PlantedBug::DuplicateCheckSkipsHistory);
        for _ in 0..20 {
            ledger.cluster.start_call(ledger.client, Call::Submit(vec![payment.clone()]));
            ledger.cluster.run_for(Duration::from_millis(200));
        }
        ledger.apply_to_all_nodes(NodeAction::Kill);
    });
}

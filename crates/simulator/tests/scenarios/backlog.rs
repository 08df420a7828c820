//! How the admission limit, the credits and the streams recover after a backlog.

use std::collections::BTreeSet;
use std::time::Duration;

use mergeledger_node::NodeLimits;
use mergeledger_protocol::client::Response;
use mergeledger_protocol::flow::PLAIN_PAYMENT_COST;
use mergeledger_simulator::{Action, Call, ClusterParameters, NORMAL_LATENCY, NodeAction};
use mergeledger_types::NodeId;

use crate::ledger::both_settings::run_custom_scenario;
use crate::ledger::{Ledger, create_leg};

/// 8,000 payments per second, so a block interval holds several times a client's smallest credit.
const PAYMENTS_PER_CALL: usize = 400;
const CALL_INTERVAL: Duration = Duration::from_millis(50);
const SHORT_STALL: Duration = Duration::from_secs(2);
/// Exhausts the client's credit, which covers about 6 s of the load.
const LONG_STALL: Duration = Duration::from_secs(8);

fn create_parameters(seed: u64) -> ClusterParameters {
    let mut limits = NodeLimits::default();
    limits.sequencer.initial_admission_limit = 8192 * 5 * PLAIN_PAYMENT_COST;
    ClusterParameters { limits, ..ClusterParameters::new(6, 3, 12, seed) }
}

fn run_bulk_load(ledger: &mut Ledger, client: usize, duration: Duration) {
    for _ in 0..duration.as_millis() / CALL_INTERVAL.as_millis() {
        let legs = (0..PAYMENTS_PER_CALL).map(|index| create_leg(index % 2, 1 - index % 2, 1));
        let operations = legs.map(|leg| ledger.create_operation(leg)).collect();
        ledger.cluster.start_call(client, Call::Submit(operations));
        ledger.cluster.run_for(CALL_INTERVAL);
    }
}

/// Pauses two siblings, which stalls the watermark. If `has_failover`, the client's node then
/// dies, and its load moves to nodes that have had none.
fn check_recovery_from_backlog(
    stall_duration: Duration,
    has_failover: bool,
    recovery_duration: Duration,
) {
    run_custom_scenario(create_parameters, |ledger| {
        let (client_node, siblings) = (NodeId(1), [NodeId(5), NodeId(6)]);
        let client = ledger.add_client(0, Duration::from_secs(30));
        let first_call = ledger.cluster.get_calls().len();
        run_bulk_load(ledger, client, Duration::from_secs(2));

        siblings.iter().for_each(|&node| ledger.cluster.apply_to_node(node, NodeAction::Pause));
        run_bulk_load(ledger, client, stall_duration + Duration::from_millis(50 * ledger.seed));
        assert_eq!(ledger.cluster.get_status(client_node).unwrap().counters.overloaded_count, 0);
        let statistics = ledger.cluster.get_client_statistics(client);
        let sent_count = statistics.sent_operation_count - statistics.resent_operation_count;
        let call_count = ledger.cluster.get_calls().len() - first_call;
        let unsent_count = call_count * PAYMENTS_PER_CALL - sent_count as usize;
        // Pacing alone holds at most the four calls of one block interval.
        assert_eq!(
            unsent_count > 4 * PAYMENTS_PER_CALL,
            stall_duration == LONG_STALL,
            "{unsent_count} payments wait for credit"
        );
        siblings.iter().for_each(|&node| ledger.cluster.apply_to_node(node, NodeAction::Resume));
        if has_failover {
            ledger.cluster.apply_to_node(client_node, NodeAction::Kill);
        }
        run_bulk_load(ledger, client, recovery_duration);
        let calls = ledger.cluster.get_calls();
        let overdue_time = ledger.cluster.get_time() - NORMAL_LATENCY;
        let overdue_count = (calls.iter())
            .filter(|call| call.end_time.is_none() && call.start_time < overdue_time)
            .count();
        assert_eq!(overdue_count, 0, "the backlog has not drained in {recovery_duration:?}");
    });
}

#[test]
fn backlog_drains_soon_after_a_stall() {
    for stall_duration in [SHORT_STALL, LONG_STALL] {
        check_recovery_from_backlog(stall_duration, false, Duration::from_millis(1650));
    }
}

#[test]
fn backlog_drains_soon_through_nodes_that_had_no_load() {
    for stall_duration in [SHORT_STALL, LONG_STALL] {
        check_recovery_from_backlog(stall_duration, true, Duration::from_millis(1950));
    }
}

/// Every batch is an entry, and a cut takes one entry of a stream.
fn create_small_cut_parameters(seed: u64) -> ClusterParameters {
    let limits = NodeLimits { early_flush_bytes: 1, max_cut_bytes: 1, ..NodeLimits::default() };
    ClusterParameters { limits, ..ClusterParameters::new(3, 3, 1, seed) }
}

/// Submits five batches to row 0 within one block interval, and returns their calls.
fn submit_burst(ledger: &mut Ledger) -> Vec<usize> {
    let submit_payment = |_| {
        let client = ledger.add_client(0, Duration::from_secs(30));
        let call = Call::Submit(vec![ledger.create_payment()]);
        let index = ledger.cluster.start_call(client, call);
        ledger.cluster.run_for(Duration::from_millis(20));
        index
    };
    (0..5).map(submit_payment).collect()
}

#[test]
fn entries_above_the_cut_limit_wait_for_later_blocks() {
    run_custom_scenario(create_small_cut_parameters, |ledger| {
        let mut blocks = BTreeSet::new();
        for call in submit_burst(ledger) {
            let outcome = ledger.cluster.wait_for_call(call).results[&0].get_outcome().unwrap();
            assert!(blocks.insert(outcome.get_block()), "two entries share {outcome:?}");
        }
    });
}

#[test]
fn stream_continues_after_its_writer_missed_a_full_cut() {
    run_custom_scenario(create_small_cut_parameters, |ledger| {
        let writer = NodeId(1);
        submit_burst(ledger);
        // The writer still reports. Its feed resumes above the cut that took the reported entry.
        let links = vec![(NodeId(2), writer), (NodeId(3), writer)];
        ledger.cluster.apply_action(Action::BlockLinks(links));
        ledger.cluster.run_for(Duration::from_secs(2));
        ledger.cluster.heal_faults();
        ledger.cluster.run_for(Duration::from_secs(2));
        ledger.cluster.wait_until_healthy();
        let payment = ledger.create_payment();
        let request = ledger.create_submit_request(payment.clone());
        let responses = ledger.cluster.send_requests(vec![(writer, request)]);
        assert!(matches!(responses[0], Some(Response::Executed { .. })), "{responses:?}");
        // A direct request bypasses the history, which the audit compares with the export.
        ledger.commit_operation(&payment);
    });
}

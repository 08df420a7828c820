//! The timeouts that end a wait, and the delays that bound the rate of retries.

use mergeledger_client::{Consistency, Rejection, SubmitResult};
use mergeledger_protocol::client::Request;
use mergeledger_types::{
    AccountId, NodeId, PaymentId, RefusalReason, Settlement, SettlementAction,
};

use crate::fake_cluster::Fault;
use crate::fake_ledger::create_transfers;
use crate::harness::{Harness, LinkFault};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn count_sent_requests(harness: &Harness, predicate: fn(&Request) -> bool) -> usize {
    let requests = harness.sent_frames.iter().flat_map(|(_, _, frame)| &frame.requests);
    requests.filter(|(_, request)| predicate(request)).count()
}

#[test]
fn batch_is_resent_although_no_replica_is_better_than_the_one_that_lost_it() {
    let mut harness = Harness::new(3);
    harness.link_faults.extend(NODES[1..].iter().map(|&node| (node, LinkFault::Killed)));
    harness.cluster.faults.insert(NODES[0], Fault::IngestStuck);
    let call = harness.submit_operations(&create_transfers(1..2));
    harness.run_for(300);
    harness.cluster.faults.clear();
    assert!(harness.wait_for_results(call)[0].get_outcome().is_some());
}

#[test]
fn missing_parent_is_unknown_if_another_attempt_may_still_find_it() {
    let void = Settlement::new(PaymentId(1), PaymentId(2), SettlementAction::Void);
    let (mut harness, operations) =
        (Harness::new(3), [void.into_operation()].into_iter().collect());
    let refusal = harness.run_submission(&operations)[0].get_outcome().unwrap().get_refusal();
    assert_eq!(refusal.unwrap().reason, RefusalReason::PaymentNotFound);

    harness.cluster.faults = NODES.map(|node| (node, Fault::IngestStuck)).into();
    let (call, start_millis) = (harness.submit_operations(&operations), harness.now_millis);
    harness.run_for(300);
    harness.cluster.faults.clear();
    assert_eq!(harness.wait_for_results(call), [SubmitResult::Unknown]);
    assert!(harness.now_millis - start_millis < 10_000, "the result is that of the timeout");
}

#[test]
fn half_open_connections_are_replaced() {
    let mut harness = Harness::new(3);
    harness.link_faults = NODES.map(|node| (node, LinkFault::HalfOpen)).into();
    let results = harness.run_submission(&create_transfers(1..2));
    assert!(results[0].get_outcome().is_some());
}

#[test]
fn request_that_every_node_rejects_backs_off() {
    let mut harness = Harness::new(3);
    harness.cluster.faults = NODES.map(|node| (node, Fault::Starting)).into();
    harness.run_call(|core, now| core.send_request(now, Request::GetCurrentBlock)).unwrap_err();
    let request_count =
        count_sent_requests(&harness, |request| matches!(request, Request::GetCurrentBlock));
    assert!((10..50).contains(&request_count), "request_count is {request_count}");
}

#[test]
fn batches_that_every_node_loses_are_resent_within_the_budget() {
    let mut harness = Harness::new(3);
    harness.cluster.faults = NODES.map(|node| (node, Fault::IngestStuck)).into();
    harness.run_submission(&create_transfers(1..2));
    let send_count =
        count_sent_requests(&harness, |request| matches!(request, Request::Submit { .. }));
    assert!((3..=6).contains(&send_count), "send_count is {send_count}");
}

#[test]
fn misrouted_requests_share_configuration_refreshes() {
    let mut harness = Harness::new(3);
    harness.cluster.faults =
        NODES.map(|node| (node, Fault::Rejecting(Rejection::WrongNode))).into();
    for account in (0..2000).map(AccountId) {
        harness.core.read_accounts(harness.get_time(), &[account], Consistency::Session);
        harness.run_load(1, 1);
    }
    let refresh_count =
        count_sent_requests(&harness, |request| matches!(request, Request::GetConfig));
    assert!((1..=21).contains(&refresh_count), "refresh_count is {refresh_count}");
}

#[test]
fn one_of_many_callers_probes_with_its_first_read_after_an_idle_period() {
    let mut harness = Harness::new(3);
    harness.cluster.flush_slot_count = 1;
    harness.run_load(1000, 1);
    harness.run_for(5000);
    harness.link_faults.insert(NODES[0], LinkFault::Paused);
    let start_millis = harness.now_millis;
    harness.run_call(|core, now| core.read_accounts(now, &[], Consistency::Current)).unwrap();
    let latency_millis = harness.now_millis - start_millis;
    assert!(latency_millis < 500, "latency_millis is {latency_millis}");
}

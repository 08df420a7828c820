//! Latency and retry volume under node failures, stalls and overload, on simulated time.

use std::collections::BTreeSet;

use mergeledger_client::core::ClientCore;
use mergeledger_client::{ClientOptions, Consistency, Rejection, SubmitResult};
use mergeledger_protocol::client::{Query, Request};
use mergeledger_protocol::flow::LagState;
use mergeledger_types::{BlockNumber, NodeId, PaymentId, Role};

use crate::fake_cluster::Fault;
use crate::fake_ledger::{DEFERRED_AMOUNT, create_transfer};
use crate::harness::{FIRST_NODE, Harness, LinkFault};

const PAYMENTS_PER_CALL: u128 = 10;

fn start_load(node_count: usize, duration_millis: u64) -> Harness {
    let mut harness = Harness::new(node_count);
    harness.run_load(duration_millis, PAYMENTS_PER_CALL);
    harness
}

fn list_batch_receivers(harness: &Harness, start_millis: u64) -> BTreeSet<u32> {
    let frames = harness.sent_frames.iter().filter(|entry| entry.0 >= start_millis);
    let with_batches = frames.filter(|entry| {
        entry.2.requests.iter().any(|request| matches!(request.1, Request::Submit { .. }))
    });
    with_batches.map(|entry| entry.1.0).collect()
}

fn count_outcomes(harness: &Harness) -> usize {
    let results = harness.submissions.values().flat_map(|call| call.results.iter().flatten());
    results.filter_map(SubmitResult::get_outcome).count()
}

/// Fails the first node under load, at several phases of the block interval.
fn check_failover(max_latency_millis: u64, inject_fault: impl Fn(&mut Harness)) {
    let mut worst_millis = 0;
    for (node_count, phase_millis) in
        [3, 6].into_iter().flat_map(|count| [0, 49, 100, 175].map(|phase| (count, phase)))
    {
        let mut harness = start_load(node_count, 1000 + phase_millis);
        let fault_millis = harness.now_millis;
        inject_fault(&mut harness);
        harness.run_load(6000, PAYMENTS_PER_CALL);
        worst_millis = worst_millis.max(harness.get_max_latency_millis(0));
        assert!(harness.get_max_latency_millis(fault_millis + 1500) < 300);
        assert_eq!(
            count_outcomes(&harness),
            harness.submissions.len() * PAYMENTS_PER_CALL as usize
        );
        let receivers = list_batch_receivers(&harness, fault_millis + 1500);
        assert!(receivers.contains(&2) && receivers.contains(&3) && !receivers.contains(&1));
    }
    assert!(worst_millis <= max_latency_millis);
}

#[test]
fn killed_node_is_replaced_at_once() {
    check_failover(550, |harness| _ = harness.link_faults.insert(FIRST_NODE, LinkFault::Killed));
}

#[test]
fn paused_node_is_detected_by_its_silence() {
    check_failover(1100, |harness| _ = harness.link_faults.insert(FIRST_NODE, LinkFault::Paused));
}

#[test]
fn failover_to_a_healthy_replica_needs_no_retry_budget() {
    for is_paused in [true, false] {
        let mut harness = start_load(5, 1000);
        for node in (1..=4).map(NodeId) {
            if is_paused {
                harness.link_faults.insert(node, LinkFault::Paused);
            } else {
                harness
                    .cluster
                    .faults
                    .insert(node, Fault::Isolated(harness.cluster.finished_block));
            }
            harness.run_load(700, PAYMENTS_PER_CALL);
        }
        let latency_millis = harness.get_max_latency_millis(0);
        assert!(latency_millis < 1700, "latency_millis is {latency_millis}; is_paused {is_paused}");
    }
}

#[test]
fn failover_to_a_recovering_replica_needs_no_retry_budget() {
    let mut harness = start_load(5, 1000);
    harness.cluster.faults = (1..=5).map(|node| (NodeId(node), Fault::RecentLag)).collect();
    for node in (1..=4).map(NodeId) {
        harness.link_faults.insert(node, LinkFault::Paused);
        harness.run_load(700, PAYMENTS_PER_CALL);
    }
    let latency_millis = harness.get_max_latency_millis(0);
    assert!(latency_millis < 1700, "latency_millis is {latency_millis}");
}

/// sweep-1
#[test]
fn recovering_node_that_reports_a_lag_ranks_below_one_that_is_current() {
    for sibling_fault in [Fault::RecentLag, Fault::IngestStuck] {
        let mut harness = start_load(3, 1000);
        harness.cluster.faults.insert(FIRST_NODE, Fault::RecentLag);
        harness.cluster.faults.extend([2, 3].map(|id| (NodeId(id), sibling_fault.clone())));
        harness.run_load(1000, PAYMENTS_PER_CALL);
        harness.cluster.faults = [(FIRST_NODE, Fault::Rejecting(Rejection::Unavailable))].into();
        harness.run_load(1200, PAYMENTS_PER_CALL);
        harness.cluster.faults.insert(FIRST_NODE, Fault::RecentLag);
        harness.run_load(300, PAYMENTS_PER_CALL);
        let start_millis = harness.now_millis;
        harness.run_load(1000, PAYMENTS_PER_CALL);
        let receivers = list_batch_receivers(&harness, start_millis);
        assert_eq!(receivers, BTreeSet::from([2, 3]), "sibling_fault is {sibling_fault:?}");
    }
}

#[test]
fn partial_answer_for_an_old_block_does_not_delay_the_resend() {
    let mut harness = start_load(3, 1000);
    let old_block = harness.cluster.finished_block.saturating_sub(5);
    harness.cluster.faults.insert(FIRST_NODE, Fault::CheckStuck(old_block));
    harness.run_load(100, 1);
    let latency_millis = harness.get_max_latency_millis(0);
    assert!(latency_millis < 1300, "latency_millis is {latency_millis}");
}

#[test]
fn suspected_node_gets_no_additional_time_for_deferred_operations() {
    let mut harness = start_load(3, 1000);
    harness.run_for(1000);
    let block = harness.cluster.finished_block;
    harness.cluster.faults.insert(FIRST_NODE, Fault::CheckStuck(block));
    harness.run_load(100, 1);
    harness.cluster.faults.insert(FIRST_NODE, Fault::RecentLag);
    harness.run_load(300, 1);
    let latency_millis = harness.get_max_latency_millis(0);
    assert!(latency_millis < 1300, "latency_millis is {latency_millis}");
}

#[test]
fn batch_that_waits_for_the_archive_leaves_a_node_that_stops_serving() {
    let mut harness = start_load(3, 1000);
    harness.cluster.faults.insert(FIRST_NODE, Fault::ArchiveStuck);
    harness.run_load(100, 1);
    harness.cluster.faults.insert(FIRST_NODE, Fault::Rejecting(Rejection::Unavailable));
    harness.run_load(1000, 1);
    let latency_millis = harness.get_max_latency_millis(0);
    assert!(latency_millis < 700, "latency_millis is {latency_millis}");
}

#[test]
fn batch_that_waits_for_the_archive_leaves_a_node_that_reports_a_lag() {
    let mut harness = start_load(3, 1000);
    harness.cluster.faults.insert(FIRST_NODE, Fault::ArchiveStuck);
    harness.run_load(100, 1);
    harness.cluster.faults.insert(FIRST_NODE, Fault::RecentLag);
    harness.run_load(2000, 1);
    let latency_millis = harness.get_max_latency_millis(0);
    assert!(latency_millis < 1000, "latency_millis is {latency_millis}");
}

#[test]
fn lookup_that_waits_for_the_archive_leaves_a_node_that_reports_a_lag() {
    let mut harness = start_load(3, 1000);
    harness.cluster.faults.insert(FIRST_NODE, Fault::ArchiveStuck);
    let call =
        harness.core.find_payments(harness.get_time(), &[PaymentId(1)], Consistency::Session);
    harness.run_for(1000);
    assert!(!harness.replies.contains_key(&call));
    harness.cluster.faults.insert(FIRST_NODE, Fault::RecentLag);
    harness.run_load(600, 1);
    assert!(harness.replies.get(&call).is_some_and(Result::is_ok));
}

#[test]
fn current_block_request_leaves_a_node_that_skipped_a_batch() {
    let mut harness = start_load(3, 1000);
    harness.cluster.faults.insert(FIRST_NODE, Fault::LeaderUnreachable);
    harness.run_load(100, 1);
    let start_millis = harness.now_millis;
    harness.run_call(|core, now| core.read_accounts(now, &[], Consistency::Current)).unwrap();
    let latency_millis = harness.now_millis - start_millis;
    assert!(latency_millis < 1100, "latency_millis is {latency_millis}");
}

#[test]
fn first_retry_avoids_a_replica_that_is_behind() {
    let mut harness = start_load(3, 1000);
    let fault = Fault::ExecutionStuck(harness.cluster.finished_block, LagState::Current);
    harness.cluster.faults.extend([1, 2].map(|id| (NodeId(id), fault.clone())));
    harness.run_load(100, PAYMENTS_PER_CALL);
    let latency_millis = harness.get_max_latency_millis(0);
    assert!(latency_millis < 1300, "latency_millis is {latency_millis}");
}

#[test]
fn retried_read_leaves_a_node_that_reports_a_lag() {
    let mut harness = start_load(3, 1000);
    harness.run_for(1000);
    let create_fault = |lag| Fault::ExecutionStuck(BlockNumber(0), lag);
    harness.cluster.faults.insert(FIRST_NODE, Fault::Rejecting(Rejection::Unavailable));
    harness.cluster.faults.insert(NodeId(2), create_fault(LagState::Current));
    let ids: Vec<_> = (0..50).map(PaymentId).collect();
    let call = harness.core.find_payments(harness.get_time(), &ids, Consistency::Session);
    harness.run_for(200);
    assert!(!harness.replies.contains_key(&call));
    harness.cluster.faults.insert(NodeId(2), create_fault(LagState::Recovering));
    harness.run_for(600);
    assert!(harness.replies.get(&call).is_some_and(Result::is_ok));
}

#[test]
fn first_read_detects_a_paused_node_before_it_is_late() {
    let mut harness = Harness::new(3);
    harness.link_faults.insert(FIRST_NODE, LinkFault::Paused);
    let start_millis = harness.now_millis;
    harness.run_call(|core, now| core.read_accounts(now, &[], Consistency::Current)).unwrap();
    let latency_millis = harness.now_millis - start_millis;
    assert!(latency_millis < 400, "latency_millis is {latency_millis}");
}

#[test]
fn delays_that_several_rows_show_cause_no_further_resends() {
    let mut harness = start_load(3, 1000);
    let mut run_congestion = || {
        for delay_millis in [400, 730].repeat(5) {
            harness.link_faults =
                (2..=3).map(|node| (NodeId(node), LinkFault::Delayed(400))).collect();
            harness.link_faults.insert(FIRST_NODE, LinkFault::Delayed(delay_millis));
            harness.run_load(1030, 1);
        }
        harness.core.get_statistics().resent_operation_count
    };
    assert_eq!(run_congestion(), run_congestion());
}

#[test]
fn pauses_that_all_rows_show_cause_no_further_resends() {
    let mut harness = start_load(3, 1000);
    let mut run_congestion = || {
        for _ in 0..10 {
            harness.link_faults = (1..=3).map(|node| (NodeId(node), LinkFault::Paused)).collect();
            harness.run_load(800, 1);
            for node in [3, 2, 1] {
                harness.link_faults.remove(&NodeId(node));
                harness.run_load(40, 1);
            }
            harness.run_load(300, 1);
        }
        harness.core.get_statistics().resent_operation_count
    };
    assert_eq!(run_congestion(), run_congestion());
}

#[test]
fn one_of_many_callers_probes_rarely_in_a_backlog_but_still_fails_over() {
    let mut harness = start_load(6, 1000);
    harness.cluster.flush_slot_count = 1;
    harness.link_faults = (1..=6).map(|node| (NodeId(node), LinkFault::Delayed(500))).collect();
    harness.run_load(20_000, 1);
    let statistics = harness.core.get_statistics();
    assert!(statistics.probe_count < 140, "{statistics:?}");

    harness.link_faults.clear();
    harness.run_load(10_000, 1);
    let fault_millis = harness.now_millis;
    harness.cluster.faults.insert(FIRST_NODE, Fault::Isolated(harness.cluster.finished_block));
    harness.run_load(3000, 1);
    assert!(harness.get_max_latency_millis(fault_millis) < 1200);
}

#[test]
fn one_of_many_callers_stays_at_a_node_that_answers_late() {
    let receivers = [0, 1].map(|flush_slot_count| {
        let mut harness = Harness::new(3);
        harness.cluster.flush_slot_count = flush_slot_count;
        harness.run_load(2000, PAYMENTS_PER_CALL);
        harness.link_faults.insert(FIRST_NODE, LinkFault::Delayed(300));
        harness.run_load(5000, PAYMENTS_PER_CALL);
        list_batch_receivers(&harness, 0).len()
    });
    assert_eq!(receivers, [3, 1]);
}

#[test]
fn one_of_many_callers_replaces_a_silent_node_with_one_row() {
    let mut harness = Harness::new(3);
    harness.cluster.flush_slot_count = 1;
    harness.run_load(2000, PAYMENTS_PER_CALL);
    harness.link_faults.insert(FIRST_NODE, LinkFault::Paused);
    harness.run_load(5000, PAYMENTS_PER_CALL);
    assert_eq!(list_batch_receivers(&harness, 4000).len(), 1);
    let latency_millis = harness.get_max_latency_millis(0);
    assert!(latency_millis < 1200, "latency_millis is {latency_millis}");
}

#[test]
fn flush_period_divides_the_frames_and_loses_no_operation() {
    let [frame_count, reduced_frame_count] = [1, 3].map(|flush_period| {
        let mut harness = start_load(6, 1000);
        (harness.cluster.flush_slot_count, harness.cluster.flush_period) = (1, flush_period);
        harness.run_load(3000, 1);
        let (start_millis, before) = (harness.now_millis, harness.core.get_statistics());
        harness.run_load(12_000, 1);
        let max_latency_millis = harness.get_max_latency_millis(start_millis);
        assert!(max_latency_millis < 200 * u64::from(flush_period) + 300, "{max_latency_millis}");
        let after = harness.core.get_statistics();
        assert_eq!(after.resent_operation_count, 0);
        after.frame_count - before.frame_count
    });
    assert!(reduced_frame_count * 5 < frame_count * 2, "{reduced_frame_count} of {frame_count}");
}

#[test]
fn deferred_batches_of_a_silent_node_share_one_retry_round() {
    let mut harness = start_load(3, 1000);
    for index in 0..64 {
        let transfer = create_transfer(1_000_000 + index, DEFERRED_AMOUNT);
        harness.submit_operations(&[transfer].into_iter().collect());
        harness.run_for(10);
    }
    harness.link_faults.insert(FIRST_NODE, LinkFault::Paused);
    harness.run_load(6000, PAYMENTS_PER_CALL);
    let latency_millis = harness.get_max_latency_millis(0);
    assert!(latency_millis < 2800, "latency_millis is {latency_millis}");
}

#[test]
fn node_that_skipped_a_batch_ranks_last_among_recovering_nodes() {
    let mut harness = start_load(3, 1000);
    harness.cluster.faults.insert(FIRST_NODE, Fault::IngestStuck);
    harness.cluster.faults.extend([2, 3].map(|id| (NodeId(id), Fault::RecentLag)));
    harness.run_load(1500, PAYMENTS_PER_CALL);
    let start_millis = harness.now_millis;
    harness.run_load(1000, PAYMENTS_PER_CALL);
    assert_eq!(list_batch_receivers(&harness, start_millis), [2, 3].into());
}

#[test]
fn slow_node_is_avoided() {
    check_failover(1100, |harness| {
        _ = harness.link_faults.insert(FIRST_NODE, LinkFault::Delayed(400))
    });
}

#[test]
fn isolated_node_is_detected_by_its_lag() {
    check_failover(1100, |harness| {
        _ = harness
            .cluster
            .faults
            .insert(FIRST_NODE, Fault::Isolated(harness.cluster.finished_block))
    });
}

#[test]
fn unavailable_node_is_replaced_at_once() {
    check_failover(350, |harness| {
        _ = harness.cluster.faults.insert(FIRST_NODE, Fault::Rejecting(Rejection::Unavailable))
    });
}

#[test]
fn partial_response_to_a_rejected_attempt_does_not_cancel_its_retry() {
    let mut harness = start_load(3, 1000);
    harness.cluster.faults =
        (1..=3).map(|id| (NodeId(id), Fault::AnsweringAfterRejection)).collect();
    harness.run_load(200, 1);
    harness.cluster.faults.clear();
    harness.run_for(20_000);
    let latency_millis = harness.get_max_latency_millis(0);
    assert!(latency_millis < 1000, "latency_millis is {latency_millis}");
}

#[test]
fn batches_that_a_healthy_looking_node_loses_are_resent() {
    let mut harness = start_load(3, 1000);
    harness.cluster.faults.insert(FIRST_NODE, Fault::IngestStuck);
    harness.run_load(30_000, 1);
    let latency_millis = harness.get_max_latency_millis(0);
    assert!(latency_millis < 1600);
    assert!(harness.core.get_statistics().resent_operation_count < 6000, "relapses must back off");
}

#[test]
fn batches_at_a_failing_node_are_resent_before_they_are_late() {
    let mut harness = start_load(3, 1000);
    harness.cluster.faults.insert(FIRST_NODE, Fault::IngestStuck);
    harness.run_load(200, 1);
    harness.cluster.faults.insert(FIRST_NODE, Fault::Rejecting(Rejection::Unavailable));
    harness.run_load(1000, 1);
    let latency_millis = harness.get_max_latency_millis(1100);
    assert!(latency_millis < 500, "latency {latency_millis} ms");
}

#[test]
fn batches_of_a_stalled_cluster_are_not_resent() {
    let mut harness = start_load(3, 1000);
    harness.run_for(1000);
    harness.cluster.is_stalled = true;
    harness.run_load(100, PAYMENTS_PER_CALL);
    harness.run_for(1000);
    harness.cluster.faults =
        (1..=3).map(|node| (NodeId(node), Fault::Rejecting(Rejection::Unavailable))).collect();
    harness.run_for(5000);
    harness.cluster.faults.remove(&NodeId(2));
    harness.run_for(600);
    harness.cluster.faults.clear();
    harness.cluster.is_stalled = false;
    harness.run_for(1000);
    assert_eq!(count_outcomes(&harness), harness.submissions.len() * PAYMENTS_PER_CALL as usize);
    assert_eq!(harness.core.get_statistics().resent_operation_count, 0);
}

#[test]
fn node_that_alone_rejects_every_batch_is_avoided() {
    let mut harness = start_load(3, 1000);
    harness.cluster.faults.insert(FIRST_NODE, Fault::Rejecting(Rejection::Overloaded));
    harness.run_load(20_000, 1);
    assert!(harness.get_max_latency_millis(0) < 1600);
}

#[test]
fn lookup_flood_during_an_outage_is_held_in_the_client() {
    for rejection in [Rejection::Unavailable, Rejection::Overloaded] {
        let mut harness = start_load(3, 1000);
        harness.cluster.faults =
            (1..=3).map(|node| (NodeId(node), Fault::Rejecting(rejection.clone()))).collect();
        let ids: Vec<_> = (0..50).map(PaymentId).collect();
        for _ in 0..4000 {
            harness.core.find_payments(harness.get_time(), &ids, Consistency::Session);
            harness.run_for(1);
        }
        let count_keys = |(_, request): &_| match request {
            Request::Query { query: Query::FindPayments(ids), .. } => ids.len(),
            _ => 0,
        };
        let key_count: usize =
            harness.sent_frames.iter().flat_map(|entry| &entry.2.requests).map(count_keys).sum();
        assert!(key_count < 4000 * 50 / 4, "{key_count} keys");

        harness.cluster.faults.clear();
        let resume_millis = harness.now_millis;
        harness.run_load(2000, PAYMENTS_PER_CALL);
        assert!(harness.get_max_latency_millis(resume_millis + 500) < 300);
        assert_eq!(harness.replies.values().flatten().count(), 4000);
    }
}

#[test]
fn suspected_node_gets_no_traffic_while_its_link_stays_slow() {
    let mut harness = start_load(3, 1000);
    harness.link_faults.insert(FIRST_NODE, LinkFault::Delayed(400));
    harness.run_load(2000, PAYMENTS_PER_CALL);
    harness.link_faults.insert(FIRST_NODE, LinkFault::Delayed(200));
    let start_millis = harness.now_millis;
    harness.run_load(8000, PAYMENTS_PER_CALL);
    assert_eq!(list_batch_receivers(&harness, start_millis), [2, 3].into());
}

#[test]
fn new_client_leaves_a_node_that_recently_lagged_and_resends_only_its_first_call() {
    let mut harness = Harness::new(3);
    harness.cluster.faults.insert(FIRST_NODE, Fault::RecentLag);
    let start_millis = harness.now_millis;
    harness.run_load(2000, PAYMENTS_PER_CALL);
    assert_eq!(list_batch_receivers(&harness, start_millis + 100), [2, 3].into());
    assert_eq!(harness.core.get_statistics().resent_operation_count, PAYMENTS_PER_CALL as u64);
}

#[test]
fn node_gets_traffic_again_only_after_steady_probes() {
    let mut harness = start_load(3, 1000);
    harness.link_faults.insert(FIRST_NODE, LinkFault::Paused);
    harness.run_load(5000, PAYMENTS_PER_CALL);
    let resume_millis = harness.now_millis;
    harness.link_faults.clear();
    for _ in 0..3 {
        harness.cluster.faults.insert(FIRST_NODE, Fault::Rejecting(Rejection::Unavailable));
        harness.run_load(1000, PAYMENTS_PER_CALL);
        harness.cluster.faults.clear();
        harness.run_load(1000, PAYMENTS_PER_CALL);
    }
    assert_eq!(list_batch_receivers(&harness, resume_millis), [2, 3].into());
    harness.run_load(3000, PAYMENTS_PER_CALL);
    assert_eq!(list_batch_receivers(&harness, harness.now_millis - 500), [1].into());
    assert!(harness.get_max_latency_millis(resume_millis) < 300);
}

#[test]
fn two_failed_rows_leave_the_third() {
    let mut harness = start_load(3, 1000);
    harness.link_faults.extend([(NodeId(1), LinkFault::Paused), (NodeId(2), LinkFault::Paused)]);
    harness.run_load(4000, PAYMENTS_PER_CALL);
    assert!(harness.get_max_latency_millis(0) < 2000);
}

#[test]
fn caller_leaves_its_region_only_after_all_of_its_rows() {
    let mut harness = Harness::new(5);
    harness.cluster.config.row_regions.0 = ["a", "b", "c", "b", "a"].map(String::from).into();
    let options = ClientOptions { preferred_region: Some("b".into()), ..Default::default() };
    harness.core = ClientCore::new(harness.cluster.config.clone().into(), Role::Admin, options, 1);
    let mut remaining_nodes = BTreeSet::from([2, 4]);
    while !remaining_nodes.is_empty() {
        harness.run_load(2000, PAYMENTS_PER_CALL);
        let receivers = list_batch_receivers(&harness, harness.now_millis - 500);
        assert!(receivers.len() == 1 && receivers.is_subset(&remaining_nodes), "{receivers:?}");
        remaining_nodes = &remaining_nodes - &receivers;
        harness.link_faults.extend(receivers.iter().map(|&id| (NodeId(id), LinkFault::Paused)));
    }
    harness.run_load(2000, PAYMENTS_PER_CALL);
    assert_eq!(list_batch_receivers(&harness, harness.now_millis - 500), [1, 3, 5].into());
}

#[test]
fn moved_shards_are_followed() {
    let mut harness = start_load(6, 1000);
    harness
        .cluster
        .config
        .shards
        .iter_mut()
        .for_each(|placement| placement.replicas[0] = NodeId(4));
    harness.cluster.config.version += 1;
    harness.run_load(1000, PAYMENTS_PER_CALL);
    assert_eq!(harness.core.get_config().version, 1);
    assert_eq!(list_batch_receivers(&harness, harness.now_millis - 800), [4].into());
    assert!(harness.get_max_latency_millis(0) < 350);
}

#[test]
fn sequencer_election_causes_no_retry() {
    for stall_millis in [600, 2000] {
        let mut harness = start_load(6, 1000);
        harness.cluster.is_stalled = true;
        harness.run_load(stall_millis, PAYMENTS_PER_CALL);
        harness.cluster.is_stalled = false;
        harness.run_load(1000, PAYMENTS_PER_CALL);
        assert!(harness.get_max_latency_millis(0) < stall_millis + 300);
        assert_eq!(harness.core.get_statistics().resent_operation_count, 0);
        assert_eq!(list_batch_receivers(&harness, 0), [1, 4].into());
    }
}

#[test]
fn many_late_nodes_get_few_probes_while_they_answer() {
    let mut harness = Harness::new(36);
    harness.link_faults = (1..=36).map(|node| (NodeId(node), LinkFault::Delayed(500))).collect();
    harness.run_load(3000, PAYMENTS_PER_CALL);
    let previous_count = harness.core.get_statistics().probe_count;
    harness.run_load(6000, PAYMENTS_PER_CALL);
    let probe_count = harness.core.get_statistics().probe_count - previous_count;
    // Probing each of the 12 late nodes once per round trip would add about 100.
    assert!(probe_count < 150, "{probe_count} probes");
}

#[test]
fn latency_recovers_after_a_stall_with_rejections() {
    let mut harness = start_load(6, 1000);
    harness.cluster.block_capacity = 4000;
    harness.cluster.is_stalled = true;
    harness.run_load(1500, PAYMENTS_PER_CALL);
    harness.cluster.is_stalled = false;
    let resume_millis = harness.now_millis;
    harness.run_load(5000, PAYMENTS_PER_CALL);
    let statistics = harness.core.get_statistics();
    assert!(statistics.overloaded_count > 0 && statistics.resent_operation_count < 5000);
    assert!(harness.get_max_latency_millis(resume_millis + 2500) < 300);
}

#[test]
fn cluster_wide_unavailability_causes_few_retries() {
    let mut harness = start_load(3, 1000);
    harness.cluster.faults =
        (1..=3).map(|node| (NodeId(node), Fault::Rejecting(Rejection::Unavailable))).collect();
    harness.run_load(4000, 100);
    let statistics = harness.core.get_statistics();
    assert!(statistics.resent_operation_count < 80_000);
    harness.cluster.faults.clear();
    let resume_millis = harness.now_millis;
    harness.run_load(2000, PAYMENTS_PER_CALL);
    assert!(harness.get_max_latency_millis(resume_millis) < 1000);
}

#[test]
fn double_load_keeps_the_cluster_at_capacity_with_few_rejections() {
    let mut harness = Harness::new(6);
    harness.cluster.block_capacity = 4000;
    // The first part fills the backlog, up to the timeout.
    harness.run_load(20_000, 40);
    let (previous_count, previous) = (count_outcomes(&harness), harness.core.get_statistics());
    harness.run_load(10_000, 40);
    let outcome_count = count_outcomes(&harness) - previous_count;
    let sent_count = (harness.core.get_statistics().sent_operation_count
        - previous.sent_operation_count) as usize;
    assert!(outcome_count >= 50 * 4000 * 95 / 100);
    assert!(sent_count <= outcome_count * 110 / 100);
}

//! Each operation gets one result, and never a refusal that the cluster did not make.

use std::time::Duration;

use mergeledger_client::{ClientError, ClientOptions, Consistency, Rejection, SubmitResult};
use mergeledger_protocol::client::{OperationResult, Request, Response, ResponseFrame};
use mergeledger_types::{
    AccountId, Action, AssetId, BlockNumber, Body, Denial, InvalidOperation, Leg, MAX_AMOUNT,
    NodeId, Operation, OperationTable, Outcome, PaymentId, Refusal, RefusalReason, Role,
    SupplyChange,
};

use crate::fake_cluster::Fault;
use crate::fake_ledger::{
    DEFERRED_AMOUNT, INSUFFICIENT_FUNDS, REFUSED_AMOUNT, create_transfer, create_transfers,
};
use crate::harness::{FIRST_NODE, Harness, LinkFault, Submission, TIMEOUT_MILLIS};

fn get_stored_result(harness: &Harness, id: u128, is_replay: bool) -> SubmitResult {
    SubmitResult::Decided {
        outcome: harness.cluster.ledger.operations[&PaymentId(id)].outcome,
        is_replay,
    }
}

fn set_all_link_faults(harness: &mut Harness, fault: LinkFault) {
    harness.link_faults = (1..=3).map(|node| (NodeId(node), fault)).collect();
}

#[test]
fn malformed_or_forbidden_operation_fails_alone() {
    let leg = Leg { from: AccountId(1), to: AccountId(2), amount: 1, asset: AssetId(1) };
    let mint = SupplyChange::new(leg.to, 1, leg.asset);
    let cases = [
        (Leg { amount: 0, ..leg }.into(), SubmitResult::Invalid(InvalidOperation::Amount(0))),
        (
            Leg { amount: MAX_AMOUNT + 1, ..leg }.into(),
            SubmitResult::Invalid(InvalidOperation::Amount(MAX_AMOUNT + 1)),
        ),
        (
            Leg { amount: u64::MAX, ..leg }.into(),
            SubmitResult::Invalid(InvalidOperation::Amount(u64::MAX)),
        ),
        (
            Leg { to: leg.from, ..leg }.into(),
            SubmitResult::Invalid(InvalidOperation::SameAccount(leg.from)),
        ),
        (
            Body::create_transfer(vec![leg; 17]),
            SubmitResult::Invalid(InvalidOperation::LegCount(17)),
        ),
        (Body::Mint(mint), SubmitResult::Forbidden(Denial::Action(Action::Mint))),
    ];
    for (body, expected) in cases {
        let mut harness = Harness::with_role(3, Role::Pay);
        let other_call = harness.submit_operations(&create_transfers(10..50));
        let operations =
            [create_transfer(1, 1), Operation { id: PaymentId(2), body }, create_transfer(3, 1)];
        let results = harness.run_submission(&operations.into_iter().collect());
        assert_eq!(
            results,
            [
                get_stored_result(&harness, 1, false),
                expected,
                get_stored_result(&harness, 3, false)
            ]
        );
        assert!(
            harness
                .wait_for_results(other_call)
                .iter()
                .all(|result| result.get_outcome().is_some())
        );
        assert_eq!(harness.cluster.ledger.operations.len(), 42);
    }
}

#[test]
fn calls_without_valid_operations_end_without_a_frame() {
    let mut harness = Harness::with_role(3, Role::Read);
    assert_eq!(harness.run_submission(&OperationTable::default()), []);
    assert_eq!(
        harness.run_submission(&create_transfers(0..1)),
        [SubmitResult::Forbidden(Denial::Action(Action::Transfer))]
    );
    assert!(harness.sent_frames.is_empty());
}

#[test]
fn results_follow_their_operations_through_shared_batches() {
    let mut harness = Harness::new(6);
    let amounts = [1, REFUSED_AMOUNT, 1, DEFERRED_AMOUNT, 1];
    let create_operations = |call_index: u128| {
        let ids = call_index * 100..(call_index + 1) * 100;
        ids.map(|id| create_transfer(id, amounts[id as usize % 5])).collect()
    };
    let calls: Vec<_> =
        (0..5).map(|index| harness.submit_operations(&create_operations(index))).collect();
    harness.run_for(300);
    let decided_count = harness.submissions[&calls[0]].results.iter().flatten().count();
    assert_eq!(decided_count, 80, "deferred operations must not delay the others");

    let results: Vec<_> =
        calls.into_iter().flat_map(|call| harness.wait_for_results(call)).collect();
    let expected: Vec<_> = (0..500).map(|id| get_stored_result(&harness, id, false)).collect();
    assert_eq!(results, expected);
    assert_eq!(results[1].get_outcome().unwrap().get_refusal(), Some(INSUFFICIENT_FUNDS));
    assert_eq!(
        harness.core.get_newest_block(),
        Some(results[3].get_outcome().unwrap().get_block())
    );
    assert_eq!(harness.core.get_statistics().resent_operation_count, 0);
}

#[test]
fn repeated_id_gets_the_first_outcome_or_a_conflict() {
    let mut harness = Harness::new(3);
    let operations = [create_transfer(7, 1), create_transfer(7, 1), create_transfer(7, 2)];
    let results = harness.run_submission(&operations.into_iter().collect());
    assert_eq!(
        results[..2],
        [get_stored_result(&harness, 7, false), get_stored_result(&harness, 7, true)]
    );
    assert_eq!(
        results[2].get_outcome().unwrap().get_refusal().unwrap().reason,
        RefusalReason::IdConflict
    );
}

#[test]
fn dropped_reply_is_unknown_and_a_resend_returns_the_first_block() {
    let mut harness = Harness::new(3);
    set_all_link_faults(&mut harness, LinkFault::DropsResponses);
    assert_eq!(harness.run_submission(&create_transfers(0..1)), [SubmitResult::Unknown]);
    let expected = get_stored_result(&harness, 0, true);
    harness.link_faults.clear();
    assert_eq!(harness.run_submission(&create_transfers(0..1)), [expected]);
}

#[test]
fn resend_after_a_failover_is_a_replay_only_for_an_earlier_submission() {
    let mut harness = Harness::new(3);
    harness.run_submission(&create_transfers(0..10));
    harness.link_faults.insert(FIRST_NODE, LinkFault::DropsResponses);
    let call = harness.submit_operations(&create_transfers(0..20));
    let results = harness.wait_for_results(call);

    let expected: Vec<_> = (0..20).map(|id| get_stored_result(&harness, id, id < 10)).collect();
    assert_eq!(results, expected);
    assert_eq!(harness.core.get_statistics().resent_operation_count, 20);
    let first_block = results[19].get_outcome().unwrap().get_block();
    assert!(Some(first_block) < harness.core.get_newest_block(), "the first attempt must execute");
}

#[test]
fn attempt_that_was_not_admitted_does_not_hide_a_replay() {
    for rejection in [Rejection::Overloaded, Rejection::WrongNode] {
        let mut harness = Harness::new(3);
        harness.cluster.faults.insert(FIRST_NODE, Fault::Rejecting(rejection));
        let call = harness.submit_operations(&create_transfers(0..1));
        harness.run_for(1);
        harness.cluster.faults.clear();
        // Another client's submission, in a block that this client has not seen.
        let block = harness.cluster.finished_block + 1;
        harness.cluster.ledger.execute_operation(block, create_transfer(0, 1));
        assert_eq!(harness.wait_for_results(call), [get_stored_result(&harness, 0, true)]);
        assert_eq!(harness.core.get_statistics().resent_operation_count, 1);
    }
}

#[test]
fn deferred_operation_is_resolved_by_another_replica() {
    let mut harness = Harness::new(3);
    let call =
        harness.submit_operations(&[create_transfer(0, DEFERRED_AMOUNT)].into_iter().collect());
    harness.run_for(300);
    harness.link_faults.insert(FIRST_NODE, LinkFault::Killed);
    assert_eq!(harness.wait_for_results(call), [get_stored_result(&harness, 0, false)]);
}

#[test]
fn calls_end_by_their_deadline_while_the_cluster_is_down() {
    for fault in [LinkFault::Killed, LinkFault::Paused] {
        let mut harness = Harness::new(3);
        set_all_link_faults(&mut harness, fault);
        assert_eq!(
            harness.run_submission(&create_transfers(0..20)),
            vec![SubmitResult::Unknown; 20]
        );
        assert!(harness.get_max_latency_millis(0) <= TIMEOUT_MILLIS);
        let reply = harness
            .run_call(|core, now| core.read_accounts(now, &[AccountId(1)], Consistency::Current));
        assert_eq!(reply, Err(ClientError::Timeout));
        harness.run_for(100);
        assert_eq!(harness.core.get_next_deadline(), None, "an idle client needs no timer");

        harness.link_faults.clear();
        assert_eq!(
            harness.run_submission(&create_transfers(20..21)),
            [get_stored_result(&harness, 20, false)]
        );
    }
}

#[test]
fn final_rejection_ends_a_call_at_once_without_a_refusal() {
    let mut harness = Harness::new(3);
    harness.cluster.faults.insert(FIRST_NODE, Fault::Rejecting(Rejection::Revoked));
    assert_eq!(harness.run_submission(&create_transfers(0..1)), [SubmitResult::Unknown]);
    assert!(harness.get_max_latency_millis(0) < 10);
    let reply = harness
        .run_call(|core, now| core.read_accounts(now, &[AccountId(1)], Consistency::Current));
    assert_eq!(reply, Err(ClientError::Rejected(Rejection::Revoked)));
}

#[test]
fn malformed_response_is_unknown() {
    let block = BlockNumber(1);
    let responses = [
        Response::Executed { block, exceptions: vec![(1, OperationResult::Deferred)] },
        Response::Executed { block, exceptions: vec![(0, OperationResult::Deferred); 2] },
        Response::Resolved { outcomes: vec![(u32::MAX, Outcome::new(block, None))] },
        Response::Administered,
    ];
    for response in responses {
        let mut harness = Harness::new(3);
        let call = harness.submit_operations(&create_transfers(0..1));
        harness.run_for(1);
        let responses = vec![(harness.sent_frames[0].2.requests.last().unwrap().0, response)];
        let frame = ResponseFrame {
            responses,
            submit_deadline_micros: u64::MAX,
            ..ResponseFrame::default()
        };
        harness.core.handle_frame(harness.get_time(), FIRST_NODE, frame);
        assert_eq!(harness.wait_for_results(call), [SubmitResult::Unknown]);
    }
}

#[test]
fn unknown_result_has_its_cause() {
    let mut harness = Harness::new(3);
    set_all_link_faults(&mut harness, LinkFault::Killed);
    harness.run_submission(&create_transfers(0..1));
    assert!(matches!(harness.unknown_causes[..], [ClientError::NodeUnreachable(_)]));

    for rejection in [Rejection::Revoked, Rejection::Overloaded] {
        let mut harness = Harness::new(3);
        let create_fault = |node| (NodeId(node), Fault::Rejecting(rejection.clone()));
        harness.cluster.faults = (1..=3).map(create_fault).collect();
        harness.run_submission(&create_transfers(0..1));
        assert_eq!(harness.unknown_causes, [rejection.into()]);
    }
}

#[test]
fn closing_ends_every_pending_call() {
    let mut harness = Harness::new(3);
    harness.run_load(1000, 1);
    let read =
        harness.core.read_accounts(harness.get_time(), &[AccountId(1)], Consistency::Current);
    harness.core.close(harness.get_time());
    harness.run_for(1);
    assert!(harness.submissions.values().all(|call| call.end_millis.is_some()));
    let is_unknown = |call: &&Submission| call.results == [Some(SubmitResult::Unknown)];
    assert!((1..500).contains(&harness.submissions.values().filter(is_unknown).count()));
    assert_eq!(harness.replies[&read], Err(ClientError::Closed));
    assert_eq!(harness.run_submission(&create_transfers(0..1)), [SubmitResult::Unknown]);
}

#[test]
fn only_the_default_timeout_scales_with_the_block_interval() {
    let explicit_options = ClientOptions { timeout: Duration::from_secs(30), ..Default::default() };
    for (options, interval_millis, expected_millis) in [
        (ClientOptions::default(), 200, 30_000),
        (ClientOptions::default(), 9_000, 90_000),
        (explicit_options, 9_000, 30_000),
    ] {
        let block_interval = Duration::from_millis(interval_millis);
        let mut harness = Harness::with_options(3, Role::Admin, block_interval, options);
        set_all_link_faults(&mut harness, LinkFault::DropsResponses);
        let call = harness.submit_operations(&create_transfers(1..2));
        // The client starts no attempt in the last 2 s of its timeout.
        harness.run_for(expected_millis - 2_001);
        assert_eq!(harness.submissions[&call].results, [None], "{block_interval:?}");
        harness.run_for(2_050);
        assert_eq!(harness.submissions[&call].results, [Some(SubmitResult::Unknown)]);
    }
}

#[test]
fn missing_parent_is_reported_only_once_its_batch_cannot_be_resent() {
    let (block, reason) = (BlockNumber(1), RefusalReason::PaymentNotFound);
    let refusal = Refusal { reason, account: None };
    for is_resolved in [true, false] {
        let mut harness = Harness::new(3);
        let shard_count = harness.cluster.config.get_shard_count();
        let ids = (0..).filter(|&id| shard_count.get_payment_shard(PaymentId(id)).0 == 0);
        let ids = Vec::from_iter(ids.take(2));
        let call =
            harness.submit_operations(&ids.iter().map(|&id| create_transfer(id, 1)).collect());
        harness.run_for(1);
        let request = harness.sent_frames[0].2.requests.last().unwrap().0;
        let exceptions =
            vec![(0, OperationResult::Refused(refusal)), (1, OperationResult::Deferred)];
        let mut responses = vec![(request, Response::Executed { block, exceptions })];
        let resolution = Response::Resolved { outcomes: vec![(1, Outcome::new(block, None))] };
        responses.extend(is_resolved.then_some((request, resolution)));
        let frame = ResponseFrame {
            responses,
            submit_deadline_micros: u64::MAX,
            ..ResponseFrame::default()
        };
        harness.core.handle_frame(harness.get_time(), FIRST_NODE, frame);
        let result = harness.wait_for_results(call).remove(0);
        match is_resolved {
            true => assert_eq!(result.get_outcome(), Some(Outcome::Refused { block, refusal })),
            false => assert_eq!(result, get_stored_result(&harness, ids[0], false)),
        }
    }
}

/// keys-1. An attempt at a lagging node can announce an ID that another key has taken since.
#[test]
fn stored_id_is_that_of_the_attempt_that_delivers_the_outcome() {
    for (answering_index, other_index) in [(0, 1), (1, 0)] {
        let mut harness = Harness::new(3);
        harness.link_faults.insert(FIRST_NODE, LinkFault::Paused);
        let call = harness.submit_operations(&create_transfers(0..1));
        let list_attempts = |harness: &Harness| {
            let requests = (harness.sent_frames.iter())
                .flat_map(|(_, node, frame)| frame.requests.iter().map(move |it| (*node, it)));
            let submissions = requests.filter(|(_, it)| matches!(it.1, Request::Submit { .. }));
            Vec::from_iter(submissions.map(|(node, request)| (node, request.0)))
        };
        harness.wait_until(|harness| list_attempts(harness).len() == 2);
        let attempts = list_attempts(&harness);
        let announce_id = |id| Response::LegacyIds(vec![(0, PaymentId(id))]);
        for (index, response) in [
            (answering_index, announce_id(1)),
            (answering_index, announce_id(2)),
            (other_index, announce_id(1)),
            (answering_index, Response::Executed { block: BlockNumber(1), exceptions: Vec::new() }),
        ] {
            let (node, request) = attempts[index];
            let (responses, submit_deadline_micros) = (vec![(request, response)], u64::MAX);
            let frame = ResponseFrame { responses, submit_deadline_micros, ..Default::default() };
            harness.core.handle_frame(harness.get_time(), node, frame);
        }
        harness.wait_for_results(call);
        assert_eq!(harness.submissions[&call].legacy_ids, [(0, PaymentId(2))].into());
    }
}

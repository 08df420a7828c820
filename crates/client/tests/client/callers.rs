//! A proxy's callers: their roles, their cancellation, and the lease under which operations are sent.

use std::time::{Duration, Instant};

use mergeledger_client::core::CallerId;
use mergeledger_client::{Rejection, SubmitResult};
use mergeledger_types::{Action, Denial, NodeId, PaymentId, Role};

use crate::fake_cluster::Fault;
use crate::fake_ledger::{create_transfer, create_transfers};
use crate::fake_server::FakeServer;
use crate::harness::Harness;

#[test]
fn operations_are_not_resent_between_the_expiry_and_the_renewal_of_the_lease() {
    let mut harness = Harness::new(3);
    let fault = |id| (NodeId(id), Fault::Rejecting(Rejection::Unavailable));
    harness.cluster.faults.extend((1..=3).map(fault));
    let now = harness.get_time();
    harness.core.set_submission_lease(now, now + Duration::from_secs(1));
    let call = harness.submit_operations(&create_transfers(0..50));
    harness.run_for(1100);
    harness.cluster.faults.clear();
    harness.run_for(3000);
    assert!(harness.cluster.ledger.operations.is_empty());

    let now = harness.get_time();
    harness.core.set_submission_lease(now, now + Duration::from_millis(5));
    assert!(harness.wait_for_results(call).iter().all(|result| result.get_outcome().is_some()));
}

#[test]
fn cancellation_drops_the_queued_and_staged_operations_of_one_caller() {
    let mut harness = Harness::new(3);
    let now = harness.get_time();
    harness.core.set_submission_lease(now, now);
    let other_call = harness.submit_operations(&create_transfers(0..1));
    harness.caller = CallerId(1);
    let queued_call = harness.submit_operations(&create_transfers(1..2));
    harness.run_for(1000);
    let staged_call = harness.submit_operations(&create_transfers(2..3));

    let now = harness.get_time();
    harness.core.cancel_submissions(now, CallerId(1));
    harness.core.set_submission_lease(now, now + Duration::from_secs(60));
    assert!(harness.wait_for_results(other_call)[0].get_outcome().is_some());
    harness.run_for(1000);
    for call in [queued_call, staged_call] {
        assert_eq!(harness.wait_for_results(call), [SubmitResult::Unknown]);
    }
    assert_eq!(Vec::from_iter(harness.cluster.ledger.operations.keys()), [&PaymentId(0)]);
}

#[tokio::test]
async fn caller_submits_nothing_above_its_role_or_after_it_is_closed() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    let reader = client.create_caller_with_role(Role::Read).create_caller_with_role(Role::Admin);
    let expected = SubmitResult::Forbidden(Denial::Action(Action::Transfer));
    assert_eq!(reader.submit(create_transfer(1, 1)).await, expected);

    let caller = client.create_caller();
    caller.close_caller();
    let mut stream = caller.submit_streaming(create_transfers(2..3));
    assert_eq!(stream.next_results().await, Some(vec![(0, SubmitResult::Unknown)]));
    assert!(client.submit(create_transfer(3, 1)).await.get_outcome().is_some());
    assert_eq!(server.lock_cluster().ledger.operations.len(), 1);
}

#[tokio::test]
async fn closing_a_caller_drops_its_queued_operation() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    let caller = client.create_caller();
    client.set_submission_lease(Instant::now());
    let close_caller = async {
        server.wait_for_blocks(3).await;
        caller.close_caller();
        client.set_submission_lease(Instant::now() + Duration::from_secs(600));
    };
    let (result, ()) = tokio::join!(caller.submit(create_transfer(1, 1)), close_caller);
    assert_eq!(result, SubmitResult::Unknown);
    assert!(client.submit(create_transfer(2, 1)).await.get_outcome().is_some());
    assert_eq!(server.lock_cluster().ledger.operations.len(), 1);
}

//! When frames are sent, and what they hold.

use std::collections::BTreeSet;

use mergeledger_client::core::CallerId;
use mergeledger_protocol::batch::MAX_BATCH_OPERATION_COUNT;
use mergeledger_protocol::client::Request;
use mergeledger_protocol::{MAX_FRAME_BYTES, encode};
use mergeledger_types::{AccountId, AssetId, Body, Leg, NodeId, Operation, PaymentId};

use crate::fake_ledger::{SHARD_COUNT, create_transfers};
use crate::harness::{FIRST_NODE, Harness, LinkFault};

#[test]
fn idle_client_sends_at_once() {
    let mut harness = Harness::new(3);
    for id in 0..20 {
        let start_millis = harness.now_millis;
        harness.run_submission(&create_transfers(id..id + 1));
        assert_eq!(harness.sent_frames.last().unwrap().0, start_millis);
    }
    assert_eq!(harness.sent_frames.len(), 20);
}

#[test]
fn busy_client_flushes_four_times_per_block_to_one_row() {
    let mut harness = Harness::new(6);
    harness.run_load(1000, 20);
    harness.sent_frames.clear();
    harness.run_load(2000, 20);
    for node in [NodeId(1), NodeId(4)] {
        assert_eq!(harness.sent_frames.iter().filter(|entry| entry.1 == node).count(), 40);
    }
    assert_eq!(harness.sent_frames.len(), 80);
    for (_, _, frame) in &harness.sent_frames {
        let get_shard = |(_, request): &_| match request {
            Request::Submit { shard, .. } => Some(*shard),
            _ => None,
        };
        let shards: Vec<_> = frame.requests.iter().filter_map(get_shard).collect();
        assert_eq!((shards.len(), BTreeSet::from_iter(&shards).len()), (6, 6));
    }
}

#[test]
fn last_flush_precedes_the_submit_deadline_despite_delayed_frames() {
    let mut harness = Harness::new(3);
    for delay_millis in [30, 0, 120, 15, 60, 0, 45, 110, 20, 0, 35].repeat(2) {
        harness.link_faults.insert(FIRST_NODE, LinkFault::Delayed(delay_millis));
        harness.run_load(200, 5);
    }
    // The deadline is 180 ms into each interval.
    for block in 10..26 {
        let expected_times = block * 200 + 165..block * 200 + 180;
        assert!(
            harness.sent_frames.iter().any(|entry| expected_times.contains(&entry.0)),
            "block {block}"
        );
    }
}

#[test]
fn large_call_is_split_into_bounded_batches_and_frames() {
    let mut harness = Harness::new(3);
    let leg = Leg {
        from: AccountId(u64::MAX),
        to: AccountId(1 << 60),
        amount: 1 << 60,
        asset: AssetId(1),
    };
    let body = Body::Transfer {
        legs: vec![leg; 16].into(),
        code: 1,
        reference: u128::MAX,
        memo: Default::default(),
    };
    let operation_count = (MAX_BATCH_OPERATION_COUNT * (SHARD_COUNT.to_usize() + 1)) as u128;
    let operations =
        (0..operation_count).map(|id| Operation { id: PaymentId(id), body: body.clone() });
    let results = harness.run_submission(&operations.collect());
    assert!(results.iter().all(|result| result.get_outcome().is_some()));
    assert!(harness.sent_frames.iter().all(|entry| encode(&entry.2).len() < MAX_FRAME_BYTES / 4));
}

#[test]
fn backlog_of_one_caller_does_not_delay_another() {
    let measure_latency = |caller| {
        let mut harness = Harness::new(3);
        harness.cluster.block_capacity = 5000;
        harness.run_load(1000, 1);
        for first_id in (0..120_000).step_by(12_000) {
            harness.submit_operations(&create_transfers(first_id..first_id + 12_000));
            harness.run_for(50);
        }
        let start_millis = harness.now_millis;
        harness.caller = caller;
        harness.run_load(2000, 1);
        harness.get_max_latency_millis(start_millis)
    };
    let latencies = [CallerId(0), CallerId(1)].map(measure_latency);
    assert!(latencies[0] > 3000 && latencies[1] < 500, "{latencies:?}");
}

#[test]
fn backlog_makes_batches_larger_and_leaves_no_credit_unused() {
    let mut harness = Harness::new(3);
    harness.cluster.block_capacity = 1000;
    harness.run_load(8000, 10);
    harness.sent_frames.clear();
    let previous_count = harness.core.get_statistics().sent_operation_count;
    harness.run_load(4000, 10);
    let operation_count = harness.core.get_statistics().sent_operation_count - previous_count;
    let request_count = harness.sent_frames.iter().flat_map(|entry| &entry.2.requests).count();
    assert!(
        operation_count >= 19_500 && request_count < 100,
        "{operation_count} in {request_count}"
    );
}

#[test]
fn equal_inputs_give_equal_frames() {
    let run_scenario = || {
        let mut harness = Harness::new(6);
        harness.cluster.block_capacity = 500;
        harness.link_faults.insert(FIRST_NODE, LinkFault::Paused);
        harness.run_load(3000, 5);
        harness.sent_frames
    };
    assert!(run_scenario() == run_scenario());
}

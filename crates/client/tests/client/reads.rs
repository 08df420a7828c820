//! A read reflects one block, and none older than the client has seen.

use mergeledger_client::core::Reply;
use mergeledger_client::{AccountsAtBlock, ClientError, Consistency};
use mergeledger_protocol::client::{MAX_READ_KEY_COUNT, MAX_SETTLEMENT_READ_ID_COUNT, Request};
use mergeledger_types::{AccountId, BlockNumber, PaymentId};

use crate::fake_cluster::Fault;
use crate::fake_ledger::{ACCOUNT_COUNT, create_transfers};
use crate::harness::{FIRST_NODE, Harness, LinkFault};

/// Checks that the accounts are the requested ones, and all of the reported block.
fn read_snapshot(
    harness: &mut Harness,
    ids: impl IntoIterator<Item = u64>,
    consistency: Consistency,
) -> BlockNumber {
    let ids: Vec<_> = ids.into_iter().map(AccountId).collect();
    let reply = harness.run_call(|core, now| core.read_accounts(now, &ids, consistency));
    let Ok(Reply::Snapshot(AccountsAtBlock { block, accounts })) = reply else {
        panic!("{reply:?}")
    };
    let actual =
        accounts.iter().map(|account| account.map(|account| (account.id, account.balance)));
    assert!(
        actual.eq(ids.iter().map(|&id| (id.0 < ACCOUNT_COUNT).then_some((id, block.0 as i64))))
    );
    block
}

fn commit_payment(harness: &mut Harness) -> BlockNumber {
    harness.run_submission(&create_transfers(0..1))[0].get_outcome().unwrap().get_block()
}

fn count_requests(harness: &Harness, is_selected: impl Fn(&Request) -> bool) -> usize {
    let requests = harness.sent_frames.iter().flat_map(|entry| &entry.2.requests);
    requests.filter(|(_, request)| is_selected(request)).count()
}

#[test]
fn only_the_first_session_read_needs_a_barrier() {
    let mut harness = Harness::new(6);
    let count_barriers =
        |harness: &Harness| count_requests(harness, |request| *request == Request::GetCurrentBlock);
    assert_eq!(read_snapshot(&mut harness, 490..510, Consistency::Session), BlockNumber(5));
    read_snapshot(&mut harness, 0..20, Consistency::Session);
    assert_eq!(count_barriers(&harness), 1);
    harness.run_for(400);
    assert_eq!(read_snapshot(&mut harness, 0..20, Consistency::Current), BlockNumber(7));
    assert_eq!(count_barriers(&harness), 2);
}

#[test]
fn read_does_not_share_a_barrier_that_predates_it() {
    let mut harness = Harness::new(3);
    harness.link_faults.insert(FIRST_NODE, LinkFault::Delayed(250));
    harness.core.read_accounts(harness.get_time(), &[], Consistency::Current);
    harness.run_for(210);
    assert!(read_snapshot(&mut harness, [], Consistency::Current) >= BlockNumber(6));
}

#[test]
fn minimum_block_is_never_below_the_newest_block_seen() {
    let mut harness = Harness::new(3);
    let block = commit_payment(&mut harness);
    assert_eq!(read_snapshot(&mut harness, 0..20, Consistency::AtLeast(BlockNumber(1))), block);
    assert_eq!(read_snapshot(&mut harness, 0..20, Consistency::AtLeast(block + 3)), block + 3);
    assert_eq!(harness.core.get_newest_block(), Some(block + 3));
}

#[test]
fn read_of_a_distant_block_times_out_alone() {
    let mut harness = Harness::new(3);
    let consistency = Consistency::AtLeast(BlockNumber(u64::MAX));
    let call = harness.core.read_accounts(harness.get_time(), &[AccountId(1)], consistency);
    read_snapshot(&mut harness, [1], Consistency::AtLeast(BlockNumber(1)));
    harness.wait_until(|harness| harness.replies.contains_key(&call));
    assert_eq!(harness.replies[&call], Err(ClientError::Timeout));
}

#[test]
fn long_idle_session_restarts_a_snapshot_once() {
    let mut harness = Harness::new(6);
    commit_payment(&mut harness);
    harness.run_for(60_000);
    assert_eq!(
        read_snapshot(&mut harness, 0..200, Consistency::Session),
        harness.cluster.finished_block
    );
    assert_eq!(
        count_requests(&harness, |request| matches!(request, Request::Query { .. })),
        2 * 12
    );
}

#[test]
fn read_through_a_lagging_node_includes_the_commit() {
    let mut harness = Harness::new(6);
    let block = commit_payment(&mut harness);
    harness.cluster.faults.insert(FIRST_NODE, Fault::Isolated(block.saturating_sub(1)));
    let start_millis = harness.now_millis;
    assert!(read_snapshot(&mut harness, 0..50, Consistency::Session) >= block);
    assert!(harness.now_millis - start_millis < 1000);
}

#[test]
fn snapshot_above_the_key_limit_of_one_query_is_at_one_block() {
    let mut harness = Harness::new(3);
    read_snapshot(&mut harness, vec![7; MAX_READ_KEY_COUNT + 1], Consistency::Current);
    assert_eq!(count_requests(&harness, |request| matches!(request, Request::Query { .. })), 2);
}

#[test]
fn bulk_read_does_not_wait_for_flush_slots() {
    let mut harness = Harness::new(3);
    let start_millis = harness.now_millis;
    read_snapshot(&mut harness, 0..20 * MAX_READ_KEY_COUNT as u64, Consistency::Current);
    let elapsed_millis = harness.now_millis - start_millis;
    assert!(elapsed_millis < 200, "the read took {elapsed_millis} ms");
}

#[test]
fn lookups_return_stored_operations_in_request_order() {
    let mut harness = Harness::new(6);
    harness.run_submission(&create_transfers(0..30));
    let ids: Vec<_> = (20..40).map(PaymentId).collect();
    let reply = harness.run_call(|core, now| core.find_payments(now, &ids, Consistency::Session));
    let expected = ids.iter().map(|id| harness.cluster.ledger.operations.get(id).cloned());
    assert_eq!(reply, Ok(Reply::Payments(expected.collect())));
}

#[test]
fn many_readers_share_frames_and_queries() {
    let mut harness = Harness::new(3);
    let block = commit_payment(&mut harness);
    let mut calls = Vec::new();
    for index in 0..20_000 {
        let id = AccountId(index % ACCOUNT_COUNT);
        calls.push((
            id,
            harness.core.read_accounts_independently(
                harness.get_time(),
                &[id],
                Consistency::Session,
            ),
        ));
        harness.run_for(u64::from(index % 10 == 0));
    }
    harness.run_for(100);
    for (id, call) in calls {
        let Ok(Reply::Accounts(values)) = &harness.replies[&call] else {
            panic!("{call:?} failed")
        };
        assert!(values[0].block >= block && values[0].account.unwrap().id == id);
    }
    assert!(harness.sent_frames.len() < 50, "{} frames", harness.sent_frames.len());
    assert!(count_requests(&harness, |_| true) < 1000);
}

/// Starts two reads per millisecond for a second, and returns the longest latency in milliseconds.
fn run_moderate_read_load(harness: &mut Harness, consistency: Consistency) -> u64 {
    let (mut pending_calls, mut max_latency_millis) = (Vec::new(), 0);
    for index in 0..2000 {
        let ids = [AccountId(index % ACCOUNT_COUNT)];
        let call = harness.core.read_accounts_independently(harness.get_time(), &ids, consistency);
        pending_calls.push((call, harness.now_millis));
        harness.run_for(index % 2);
        pending_calls.retain(|(call, start_millis)| {
            max_latency_millis = max_latency_millis.max(harness.now_millis - start_millis);
            !harness.replies.get(call).is_some_and(Result::is_ok)
        });
    }
    max_latency_millis
}

#[test]
fn moderate_read_load_does_not_wait_for_flush_slots() {
    let mut harness = Harness::new(3);
    let block = commit_payment(&mut harness);
    let latency_millis = run_moderate_read_load(&mut harness, Consistency::AtLeast(block));
    assert!(latency_millis <= 5, "a read took {latency_millis} ms");
}

#[test]
fn concurrent_reads_do_not_run_barriers_back_to_back() {
    let mut harness = Harness::new(3);
    let latency_millis = run_moderate_read_load(&mut harness, Consistency::Current);
    let barrier_count = count_requests(&harness, |request| *request == Request::GetCurrentBlock);
    assert!(barrier_count <= 335, "{barrier_count} barriers");
    // A read also waits for the execution of its barrier's block.
    assert!(latency_millis <= 60, "a read took {latency_millis} ms");
}

#[test]
fn sequential_reader_is_not_paced() {
    let mut harness = Harness::new(3);
    commit_payment(&mut harness);
    let start_millis = harness.now_millis;
    for id in 0..100 {
        read_snapshot(&mut harness, [id], Consistency::Session);
    }
    assert_eq!(harness.now_millis - start_millis, 200);
}

/// Returns the longest latency of a busy writer's reads, and the number of its frames with operations.
fn run_reads_beside_writes(flush_slot_count: u8) -> (u64, usize) {
    let mut harness = Harness::new(3);
    harness.cluster.flush_slot_count = flush_slot_count;
    harness.run_load(1000, 20);
    harness.sent_frames.clear();
    let (mut pending_calls, mut max_latency_millis) = (Vec::new(), 0);
    for _ in 0..1000 {
        let ids = Vec::from_iter((0..20).map(AccountId));
        let now = harness.get_time();
        let call = harness.core.read_accounts_independently(now, &ids, Consistency::Session);
        pending_calls.push((call, harness.now_millis));
        harness.run_load(1, 20);
        pending_calls.retain(|(call, start_millis)| {
            max_latency_millis = max_latency_millis.max(harness.now_millis - start_millis);
            !harness.replies.get(call).is_some_and(Result::is_ok)
        });
    }
    let is_batch = |(_, request): &(_, Request)| matches!(request, Request::Submit { .. });
    let frames = harness.sent_frames.iter().filter(|entry| entry.2.requests.iter().any(is_batch));
    (max_latency_millis, frames.count())
}

#[test]
fn reads_of_a_busy_writer_use_spare_slots_and_leave_its_batches_whole() {
    let (latency_millis, frame_count) = run_reads_beside_writes(48);
    assert!(latency_millis <= 13 && frame_count == 20, "{latency_millis} ms, {frame_count} frames");
    let (latency_millis, frame_count) = run_reads_beside_writes(4);
    let is_expected = (20..=28).contains(&latency_millis) && frame_count == 20;
    assert!(is_expected, "{latency_millis} ms, {frame_count} frames");
    let (latency_millis, frame_count) = run_reads_beside_writes(2);
    let is_expected = (45..=53).contains(&latency_millis) && frame_count == 10;
    assert!(is_expected, "{latency_millis} ms, {frame_count} frames");
    let (latency_millis, frame_count) = run_reads_beside_writes(1);
    assert!(latency_millis >= 190 && frame_count == 5, "{latency_millis} ms, {frame_count} frames");
}

#[test]
fn reads_leave_a_paused_node_and_return_but_batches_stay() {
    let mut harness = Harness::new(3);
    harness.cluster.flush_slot_count = 48;
    harness.run_load(1000, 20);
    let (ids, mut pending_calls) = (Vec::from_iter((0..20).map(AccountId)), Vec::new());
    let mut max_latency_millis = 0;
    for millis in 0..400 {
        match millis {
            100 => _ = harness.link_faults.insert(FIRST_NODE, LinkFault::Paused),
            220 => harness.link_faults.clear(),
            _ => {}
        }
        let call = harness.core.read_accounts(harness.get_time(), &ids, Consistency::Session);
        pending_calls.push((call, harness.now_millis));
        harness.run_load(1, 20);
        pending_calls.retain(|(call, start_millis)| {
            max_latency_millis = max_latency_millis.max(harness.now_millis - start_millis);
            !harness.replies.get(call).is_some_and(Result::is_ok)
        });
    }
    assert!(max_latency_millis <= 70, "a read took {max_latency_millis} ms");
    let sibling_frames = harness.sent_frames.iter().filter(|entry| entry.1 != FIRST_NODE);
    for (millis, _, frame) in sibling_frames {
        for (_, request) in frame.requests.iter().filter(|it| it.1 != Request::Ping) {
            assert!(matches!(request, Request::Query { .. }), "{request:?} left its node");
            assert!(*millis < harness.now_millis - 150, "a read avoids the node at {millis} ms");
        }
    }
}

#[test]
fn concurrent_settlement_reads_share_queries_within_the_limit() {
    let mut harness = Harness::new(3);
    commit_payment(&mut harness);
    let now = harness.get_time();
    let start_read = |_| harness.core.read_settlements(now, &[PaymentId(7)], Consistency::Session);
    let calls = Vec::from_iter((0..=MAX_SETTLEMENT_READ_ID_COUNT).map(start_read));
    harness.run_for(100);
    assert!(calls.iter().all(|call| harness.replies[call] == Ok(Reply::Settlements(vec![None]))));
    assert_eq!(count_requests(&harness, |it| matches!(it, Request::Query { .. })), 2);
}

//! A read that waits or fails delays no other read.

use std::time::Duration;

use futures_util::FutureExt;
use mergeledger_client::core::Reply;
use mergeledger_client::{
    Client, ClientError, ClientOptions, Consistency, FeedPosition, Rejection,
};
use mergeledger_protocol::client::{ArchiveReadState, MAX_READ_KEY_COUNT, Request, Response};
use mergeledger_types::{AccountId, BlockNumber, NodeId, PaymentId, Role};
use tokio::time::timeout;

use crate::fake_cluster::{ARCHIVED_ID, Fault, LAST_ARCHIVED_BLOCK};
use crate::fake_ledger::{SHARD_COUNT, create_transfer, create_transfers};
use crate::fake_server::FakeServer;
use crate::harness::{Harness, LinkFault, TIMEOUT_MILLIS};

fn create_archive_response(state: ArchiveReadState) -> Response {
    Response::ArchiveRead { state, indices: Vec::new() }
}

#[test]
fn lookup_of_an_unreadable_id_fails_alone() {
    for response in [
        create_archive_response(ArchiveReadState::Failed),
        create_archive_response(ArchiveReadState::Queued),
        Response::Rejected(Rejection::Unavailable),
    ] {
        let mut harness = Harness::new(3);
        harness.run_submission(&create_transfers(0..100));
        harness.cluster.archive_response = Some(response);
        let now = harness.get_time();
        let mut start_lookup =
            |ids: &[PaymentId]| harness.core.find_payments(now, ids, Consistency::Session);
        let archived_call = start_lookup(&[ARCHIVED_ID]);
        let ids = Vec::from_iter((0..100).map(PaymentId));
        let calls = Vec::from_iter(ids.chunks(20).map(|ids| (start_lookup(ids), ids)));
        harness.run_for(500);
        for (call, ids) in calls {
            let expected = ids.iter().map(|id| harness.cluster.ledger.operations.get(id).cloned());
            assert_eq!(harness.replies.get(&call), Some(&Ok(Reply::Payments(expected.collect()))));
        }
        harness.wait_until(|harness| harness.replies.contains_key(&archived_call));
        assert_eq!(harness.replies[&archived_call], Err(ClientError::Timeout));
    }
}

/// readers-13
#[test]
fn lookup_whose_attempts_repeat_their_progress_ends_by_its_deadline() {
    let mut harness = Harness::new(3);
    harness.cluster.archive_response = Some(create_archive_response(ArchiveReadState::Advanced));
    let call = harness.core.find_payments(harness.get_time(), &[ARCHIVED_ID], Consistency::Session);
    for _ in 0..TIMEOUT_MILLIS / 1000 + 2 {
        harness.link_faults.extend((1..=3).map(|node| (NodeId(node), LinkFault::Killed)));
        harness.run_for(1);
        harness.link_faults.clear();
        harness.run_for(999);
    }
    assert!(harness.cluster.archive_query_count > 2);
    assert_eq!(harness.replies.get(&call), Some(&Err(ClientError::Timeout)));
}

/// readers-14
#[tokio::test]
async fn abandoned_lookup_frees_its_capacity_before_its_deadline() {
    let server = FakeServer::start().await;
    server.lock_cluster().archive_response =
        Some(create_archive_response(ArchiveReadState::Queued));
    let options = ClientOptions {
        timeout: Duration::from_secs(600),
        max_pending_count: 1,
        ..Default::default()
    };
    let client = Client::connect(&server.create_profile(Role::Admin), options).await.unwrap();
    let wait_for_query = async {
        while server.lock_cluster().archive_query_count == 0 {
            server.wait_for_blocks(1).await;
        }
    };
    tokio::select! {
        result = client.find_payments(&[ARCHIVED_ID], Consistency::Session) => panic!("{result:?}"),
        () = wait_for_query => {}
    }
    let lookup = client.find_payments(&[PaymentId(1)], Consistency::Session);
    assert_eq!(timeout(Duration::from_secs(30), lookup).await, Ok(Ok(vec![None])));
}

/// relays-5. The test never yields, so the client's polling task cannot run.
#[tokio::test]
async fn new_lookups_free_the_capacity_of_abandoned_ones() {
    let server = FakeServer::start().await;
    let options = ClientOptions { max_pending_count: 100_000, ..Default::default() };
    let client = Client::connect(&server.create_profile(Role::Admin), options).await.unwrap();
    let ids = Vec::from_iter((0..10_000).map(AccountId));
    let start_lookup = || Box::pin(client.read_accounts_independently(&ids, Consistency::Session));
    for _ in 0..50 {
        assert_eq!(start_lookup().now_or_never(), None);
    }
    let mut lookup = start_lookup();
    assert_eq!((&mut lookup).now_or_never(), None);
    // This ends only the reads that wait for capacity.
    client.close_caller();
    assert_eq!(lookup.now_or_never(), None);
}

/// relays-5
#[test]
fn abandoned_read_without_keys_ends_before_its_timeout() {
    let mut harness = Harness::new(3);
    harness.cluster.faults.extend((1..=3).map(|id| (NodeId(id), Fault::LeaderUnreachable)));
    let [abandoned, awaited] =
        [(); 2].map(|()| harness.core.send_request(harness.get_time(), Request::GetCurrentBlock));
    harness.run_for(100);
    harness.core.cancel_reads(harness.get_time(), &[abandoned].into());
    harness.run_for(10);
    assert_eq!(harness.replies.get(&abandoned), Some(&Err(ClientError::Closed)));
    assert_eq!(harness.replies.get(&awaited), None);
}

#[test]
fn unanswered_lookups_do_not_occupy_the_window_of_account_reads() {
    let mut harness = Harness::new(3);
    harness.run_submission(&create_transfers(0..1));
    harness.cluster.readable_shard_count = 1;
    let payment = (0..).map(PaymentId).find(|&id| SHARD_COUNT.get_payment_shard(id).0 > 0).unwrap();
    let account =
        (0..).map(AccountId).find(|&id| SHARD_COUNT.get_account_shard(id).0 == 0).unwrap();
    let ids = vec![payment; 2 * MAX_READ_KEY_COUNT];
    let call = harness.core.find_payments(harness.get_time(), &ids, Consistency::Session);
    harness.run_for(50);
    let start_millis = harness.now_millis;
    harness
        .run_call(|core, now| core.read_accounts(now, &[account], Consistency::Session))
        .unwrap();
    assert!(harness.now_millis - start_millis < 100 && !harness.replies.contains_key(&call));
}

#[test]
fn reads_of_a_future_block_do_not_occupy_the_window() {
    let mut harness = Harness::new(3);
    let block = harness.cluster.finished_block + 10;
    let ids = Vec::from_iter((0..4 * MAX_READ_KEY_COUNT as u64).map(AccountId));
    let call = harness.core.read_accounts(harness.get_time(), &ids, Consistency::AtLeast(block));
    harness.run_for(100);
    let start_millis = harness.now_millis;
    harness.run_call(|core, now| core.read_accounts(now, &ids[..1], Consistency::Current)).unwrap();
    assert!(harness.now_millis - start_millis < 200);
    harness.wait_until(|harness| harness.replies.contains_key(&call));
    assert!(
        matches!(&harness.replies[&call], Ok(Reply::Snapshot(snapshot)) if snapshot.block == block)
    );
}

#[tokio::test]
async fn feed_pages_of_archived_blocks_do_not_block_local_ones() {
    let server = FakeServer::start().await;
    server.wait_for_blocks(LAST_ARCHIVED_BLOCK.0).await;
    server.lock_cluster().archive_response =
        Some(create_archive_response(ArchiveReadState::Queued));
    let options = ClientOptions { timeout: Duration::from_secs(600), ..Default::default() };
    let client = Client::connect(&server.create_profile(Role::Admin), options).await.unwrap();
    let block = client.submit(create_transfer(1, 1)).await.get_outcome().unwrap().get_block();
    let read_page = |block| {
        let (client, position) = (client.clone(), FeedPosition::from_block(block));
        tokio::spawn(async move { client.read_feed_page(position, 1, Duration::ZERO).await })
    };
    let archived_reads =
        Vec::from_iter((1..=LAST_ARCHIVED_BLOCK.0).map(BlockNumber).map(read_page));
    let read_local_page = async {
        while server.lock_cluster().archive_query_count < 4 * SHARD_COUNT.to_usize() {
            server.wait_for_blocks(1).await;
        }
        read_page(block).await.unwrap().unwrap()
    };
    let page = timeout(Duration::from_secs(30), read_local_page).await.unwrap();
    assert_eq!(page.operations[0].0.operation, create_transfer(1, 1));
    assert!(!archived_reads.iter().any(|task| task.is_finished()));
}

#[tokio::test]
async fn prefetch_of_a_feed_page_ends_although_one_shard_answers_late() {
    let server = FakeServer::start().await;
    server.lock_cluster().export_delay_block_count = 3;
    let client = server.connect_client().await;
    let block = client.submit(create_transfer(1, 1)).await.get_outcome().unwrap().get_block();
    let prefetch = client.prefetch_feed_page(FeedPosition::from_block(block), 2);
    timeout(Duration::from_secs(30), prefetch).await.expect("the prefetch does not end").unwrap();
}

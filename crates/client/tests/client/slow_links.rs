//! Scans, audits and feeds over links with a long round trip, or with little bandwidth.

use std::time::Duration;

use mergeledger_client::ClientOptions;
use mergeledger_client::core::CallId;
use mergeledger_protocol::client::{BlockSelector, Query, Request};
use mergeledger_types::{BlockNumber, NodeId, Role, ShardId};

use crate::fake_server::FakeServer;
use crate::harness::{FIRST_NODE, Harness, LinkFault};

#[tokio::test]
async fn audit_pins_a_future_block_if_the_current_one_expires_in_transit() {
    let server = FakeServer::start().await;
    server.wait_for_blocks(12).await;
    server.lock_cluster().barrier_age_block_count = 12;
    let report = server.connect_client().await.audit().await.unwrap();
    assert_eq!(report.unreachable_nodes, []);
}

#[test]
fn connection_stays_open_only_while_a_frame_arrives() {
    let mut harness = Harness::new(3);
    harness.link_faults.insert(FIRST_NODE, LinkFault::Paused);
    let (now, timeout) = (harness.get_time(), Duration::from_secs(60));
    let call = harness.core.send_request_to_node(now, FIRST_NODE, Request::GetStatus, timeout);
    for _ in 0..20 {
        harness.run_for(1000);
        harness.core.record_partial_frame(harness.get_time(), FIRST_NODE);
    }
    assert_eq!(harness.replies.get(&call), None);
    harness.run_for(4000);
    assert!(harness.replies[&call].is_err());
}

fn request_page(harness: &mut Harness) -> CallId {
    let first_block = BlockNumber(1);
    let query = Query::ExportPayments { first_block, accounts: vec![], operation_limit: u32::MAX };
    let block = BlockSelector::AtLeast(first_block);
    harness
        .core
        .send_request(harness.get_time(), Request::Query { shard: ShardId(0), block, query })
}

/// Requests a page from `FIRST_NODE`, whose link then delivers no whole frame.
fn start_page_transfer(timeout: Duration) -> (Harness, CallId) {
    let options = ClientOptions { timeout, preferred_row: Some(0), ..Default::default() };
    let mut harness = Harness::with_options(3, Role::Admin, Duration::from_millis(200), options);
    harness.link_faults.insert(FIRST_NODE, LinkFault::Paused);
    let call = request_page(&mut harness);
    (harness, call)
}

fn receive_partial_frames(harness: &mut Harness, duration_millis: u64) {
    for _ in 0..duration_millis / 100 {
        harness.core.record_partial_frame(harness.get_time(), FIRST_NODE);
        harness.run_for(100);
    }
}

/// For 12 s, the links of all nodes deliver only partial frames.
fn run_slow_transfers(harness: &mut Harness) {
    for _ in 0..120 {
        for node in [1, 2, 3].map(NodeId) {
            harness.link_faults.insert(node, LinkFault::Paused);
            harness.core.record_partial_frame(harness.get_time(), node);
        }
        harness.run_for(100);
    }
}

fn count_sent_queries(harness: &Harness) -> usize {
    let requests = harness.sent_frames.iter().flat_map(|(_, _, frame)| &frame.requests);
    requests.filter(|(_, request)| matches!(request, Request::Query { .. })).count()
}

#[test]
fn page_is_neither_resent_nor_expired_during_a_slow_transfer() {
    let (mut harness, mut call) = start_page_transfer(Duration::from_secs(10));
    for expected_query_count in [1, 2] {
        run_slow_transfers(&mut harness);
        harness.link_faults.clear();
        harness.run_for(100);
        assert_eq!(count_sent_queries(&harness), expected_query_count);
        assert!(harness.replies[&call].is_ok());
        harness.link_faults.extend([1, 2, 3].map(|node| (NodeId(node), LinkFault::Paused)));
        call = request_page(&mut harness);
    }
}

#[test]
fn page_fails_over_if_its_transfer_never_starts_or_stalls_or_completes_no_frame() {
    for (transfer_millis, failover_millis) in [(0, 500), (1000, 2000), (19_000, 100)] {
        let (mut harness, call) = start_page_transfer(ClientOptions::AUTOMATIC_TIMEOUT);
        receive_partial_frames(&mut harness, transfer_millis);
        harness.run_for(failover_millis);
        assert!(matches!(harness.replies.get(&call), Some(Ok(_))), "{transfer_millis} ms");
    }
}

#[test]
fn page_is_resent_during_a_slow_transfer_if_its_node_answers_later_probes() {
    let mut harness = Harness::new(3);
    harness.cluster.export_delay_block_count = 1000;
    request_page(&mut harness);
    receive_partial_frames(&mut harness, 3300);
    assert_eq!(count_sent_queries(&harness), 2);
}

#[test]
fn page_leaves_a_slow_link_for_one_that_has_not_been_slow() {
    let (mut harness, call) = start_page_transfer(ClientOptions::AUTOMATIC_TIMEOUT);
    receive_partial_frames(&mut harness, 3500);
    assert!(matches!(harness.replies.get(&call), Some(Ok(_))));
}

#[test]
fn first_page_is_not_resent_over_a_shared_slow_link() {
    let (mut harness, _) = start_page_transfer(ClientOptions::AUTOMATIC_TIMEOUT);
    run_slow_transfers(&mut harness);
    assert_eq!(
        count_sent_queries(&harness),
        1,
        "links-3: a shared slow link carries copies of a page"
    );
}

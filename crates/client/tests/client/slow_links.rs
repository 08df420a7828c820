//! Scans and audits over links with a long round trip, or with little bandwidth.

use std::time::Duration;

use mergeledger_protocol::client::Request;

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

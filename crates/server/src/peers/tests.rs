//! Links between in-process peers over loopback sockets.

use std::time::Duration;

use mergeledger_protocol::{MAX_FRAME_BYTES, PROTOCOL_VERSIONS};
use mergeledger_transport::CertificateAuthority;
use mergeledger_types::{ClusterId, Principal};
use tokio::net::TcpListener;

use super::*;
use crate::connection_table::ConnectionTable;
use crate::input::{Input, create_input_queue};
use crate::listener::accept_connections;
use crate::send_queue::tests::create_frame;

const TIMEOUT: Duration = Duration::from_secs(20);

struct TestPeer {
    record: NodeRecord,
    links: PeerLinks,
    inputs: mpsc::UnboundedReceiver<Input>,
    received_frames: Vec<(NodeId, PeerFrame)>,
    accepted_count: usize,
}

impl TestPeer {
    async fn start(authority: &CertificateAuthority, id: u32) -> Self {
        let id = NodeId(id);
        let credentials = authority.issue_credentials(&Principal::Node(id)).unwrap();
        let endpoint = Endpoint::new(&credentials, PROTOCOL_VERSIONS, MAX_FRAME_BYTES).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (sender, inputs) = create_input_queue();
        tokio::spawn(accept_connections(
            listener,
            endpoint.clone(),
            sender.clone(),
            ConnectionTable::from_open_file_limit(),
        ));
        Self {
            record: NodeRecord { id, row: 0, address, accepts_replicas: true },
            links: PeerLinks::new(id, endpoint, sender, Handle::current(), 2),
            inputs,
            received_frames: Vec::new(),
            accepted_count: 0,
        }
    }

    fn handle_inputs(&mut self) {
        while let Ok(input) = self.inputs.try_recv() {
            match input {
                Input::PeerConnected(peer, connection) => {
                    self.accepted_count += usize::from(connection.purpose == Purpose::Peer);
                    self.links.add_connection(peer, *connection);
                }
                Input::PeerFrame(peer, frame, _) => self.received_frames.push((peer, frame)),
                _ => unreachable!("only peers connect"),
            }
        }
    }

    fn send_frame(&mut self, peer: u32) {
        self.links.send_frame(NodeId(peer), create_frame(&[100]));
    }
}

async fn start_peers<const COUNT: usize>(ids: [u32; COUNT]) -> [TestPeer; COUNT] {
    let authority = CertificateAuthority::generate(ClusterId(1)).unwrap();
    let mut peers = Vec::new();
    for id in ids {
        peers.push(TestPeer::start(&authority, id).await);
    }
    peers.try_into().ok().unwrap()
}

async fn wait_until(peers: &mut [TestPeer], mut condition: impl FnMut(&mut [TestPeer]) -> bool) {
    let poll_peers = async {
        while !condition(peers) {
            tokio::time::sleep(Duration::from_millis(1)).await;
            peers.iter_mut().for_each(TestPeer::handle_inputs);
        }
    };
    tokio::time::timeout(TIMEOUT, poll_peers)
        .await
        .expect("the condition holds before the timeout");
}

#[tokio::test]
async fn reply_uses_accepted_connection_without_known_address() {
    let mut peers = start_peers([1, 2]).await;
    peers[0].links.update_known_nodes(&[peers[1].record.clone()]);
    peers[0].send_frame(2);
    wait_until(&mut peers, |peers| !peers[1].received_frames.is_empty()).await;
    peers[1].send_frame(1);
    wait_until(&mut peers, |peers| !peers[0].received_frames.is_empty()).await;
    assert_eq!(peers[0].received_frames, [(NodeId(2), create_frame(&[100]))]);
    assert_eq!((peers[0].accepted_count, peers[1].accepted_count), (0, 1));
}

#[tokio::test]
async fn concurrent_dials_lose_no_frame() {
    let mut peers = start_peers([1, 2]).await;
    let records = [peers[0].record.clone(), peers[1].record.clone()];
    peers.iter().for_each(|peer| peer.links.update_known_nodes(&records));
    for sent_count in 1..=50 {
        peers[0].send_frame(2);
        peers[1].send_frame(1);
        let has_all_frames = |peer: &TestPeer| peer.received_frames.len() == sent_count;
        wait_until(&mut peers, |peers| peers.iter().all(has_all_frames)).await;
    }
    assert!(peers.iter().all(|peer| peer.accepted_count <= 1));
}

#[tokio::test]
async fn new_connection_replaces_one_that_still_looks_open() {
    // The last peer is a second process of node 2, as after a power loss.
    let mut peers = start_peers([1, 2, 2]).await;
    for index in [1, 2] {
        peers[index].links.update_known_nodes(&[peers[0].record.clone()]);
        peers[index].send_frame(1);
        wait_until(&mut peers, |peers| peers[0].received_frames.len() == index).await;
    }
    peers[0].send_frame(2);
    wait_until(&mut peers, |peers| peers[2].received_frames.len() == 1).await;
    assert!(peers[1].received_frames.is_empty());
}

#[tokio::test]
async fn frames_are_not_sent_to_other_node_at_address() {
    let mut peers = start_peers([1, 2, 3]).await;
    peers[0].links.update_known_nodes(&[NodeRecord { id: NodeId(2), ..peers[2].record.clone() }]);
    peers[0].send_frame(2);
    wait_until(&mut peers, |peers| peers[2].accepted_count >= 2).await;
    peers[0].links.update_known_nodes(&[peers[1].record.clone()]);
    wait_until(&mut peers, |peers| {
        peers[0].send_frame(2);
        !peers[1].received_frames.is_empty()
    })
    .await;
    assert!(peers[2].received_frames.is_empty());
}

#[tokio::test]
async fn frames_to_unreachable_peer_are_dropped_at_queue_limit() {
    let [mut peer] = start_peers([1]).await;
    let frame = create_frame(&[MAX_QUEUE_BYTES / 8]);
    (0..10).for_each(|_| peer.links.send_frame(NodeId(2), frame.clone()));
    assert_eq!(peer.links.dropped_frame_count, 2);
}

#[tokio::test]
async fn fragments_are_accepted_only_from_known_nodes() {
    let mut peers = start_peers([1, 2]).await;
    let records = [peers[0].record.clone(), peers[1].record.clone()];
    let large_frame = create_frame(&[MAX_FRAME_BYTES]);
    peers[0].links.update_known_nodes(&records);
    peers[0].send_frame(2);
    wait_until(&mut peers, |peers| !peers[1].received_frames.is_empty()).await;
    peers[1].links.update_known_nodes(&records);
    // The first connection predates the update, so the frame closes it.
    peers[0].links.send_frame(NodeId(2), large_frame.clone());
    wait_until(&mut peers, |peers| {
        peers[0].send_frame(2);
        peers[1].accepted_count == 2
    })
    .await;
    let expected = (NodeId(1), large_frame.clone());
    assert!(!peers[1].received_frames.contains(&expected));
    peers[0].links.send_frame(NodeId(2), large_frame);
    wait_until(&mut peers, |peers| peers[1].received_frames.contains(&expected)).await;
}

#[tokio::test]
async fn large_frames_arrive_once_before_and_after_bulk_connections_open() {
    const FRAME_COUNT: usize = 20;
    let mut peers = start_peers([1, 2]).await;
    let records = [peers[0].record.clone(), peers[1].record.clone()];
    peers.iter().for_each(|peer| peer.links.update_known_nodes(&records));
    let (frame, mut sent_count) = (create_frame(&[MIN_BULK_FRAME_BYTES]), 0);
    wait_until(&mut peers, |peers| {
        if peers[1].received_frames.len() == sent_count {
            peers[0].links.send_frame(NodeId(2), frame.clone());
            sent_count += 1;
        }
        peers[1].links.get_or_create_link(NodeId(1)).bulk_readers.len() == 2
    })
    .await;
    assert!(peers[0].links.get_or_create_link(NodeId(2)).bulk.request_queue().is_some());
    (0..FRAME_COUNT).for_each(|_| peers[0].links.send_frame(NodeId(2), frame.clone()));
    wait_until(&mut peers, |peers| peers[1].received_frames.len() >= sent_count + FRAME_COUNT)
        .await;
    assert!(peers[1].received_frames == vec![(NodeId(1), frame); sent_count + FRAME_COUNT]);
}

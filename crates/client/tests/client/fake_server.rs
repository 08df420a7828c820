//! Serves a fake cluster over the real transport, on loopback ports that the system picks.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use mergeledger_client::{Client, ClientOptions, Profile};
use mergeledger_protocol::{MAX_FRAME_BYTES, PROTOCOL_VERSIONS, decode, encode};
use mergeledger_transport::{CertificateAuthority, Endpoint};
use mergeledger_types::ProtocolVersions;
use mergeledger_types::{ClusterId, NodeId, Principal, Role};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use tokio::time::Instant;

use crate::fake_cluster::{Connection, FakeCluster};

const BLOCK_INTERVAL: Duration = Duration::from_millis(40);

pub struct FakeServer {
    shared: Arc<Shared>,
    authority: CertificateAuthority,
}

struct Shared {
    start_time: Instant,
    cluster: Mutex<FakeCluster>,
    stopped_nodes: Mutex<Vec<NodeId>>,
    writers: Mutex<BTreeMap<Connection, mpsc::UnboundedSender<Vec<u8>>>>,
}

impl FakeServer {
    pub async fn start() -> Self {
        Self::start_with_node_count(3).await
    }

    pub async fn start_with_node_count(node_count: usize) -> Self {
        Self::start_nodes(node_count, PROTOCOL_VERSIONS).await
    }

    pub async fn start_with_version(versions: ProtocolVersions) -> Self {
        Self::start_nodes(3, versions).await
    }

    async fn start_nodes(node_count: usize, versions: ProtocolVersions) -> Self {
        let mut sockets = Vec::new();
        for _ in 0..node_count {
            sockets.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let addresses = sockets.iter().map(|socket| socket.local_addr().unwrap().to_string());
        let cluster = Mutex::new(FakeCluster::new(addresses.collect(), BLOCK_INTERVAL));
        let shared = Arc::new(Shared {
            start_time: Instant::now(),
            cluster,
            stopped_nodes: Mutex::default(),
            writers: Mutex::default(),
        });
        let authority = CertificateAuthority::generate(ClusterId(rand::random())).unwrap();
        for (node, socket) in (1..).map(NodeId).zip(sockets) {
            let credentials = authority.issue_credentials(&Principal::Node(node)).unwrap();
            let endpoint = Endpoint::new(&credentials, versions.clone(), MAX_FRAME_BYTES).unwrap();
            tokio::spawn(shared.clone().accept_connections(node, endpoint, socket));
        }
        tokio::spawn(shared.clone().send_responses());
        Self { shared, authority }
    }

    pub fn lock_cluster(&self) -> MutexGuard<'_, FakeCluster> {
        self.shared.cluster.lock().unwrap()
    }

    /// Returns once `block_count` more blocks have finished.
    pub async fn wait_for_blocks(&self, block_count: u64) {
        let last_block = self.lock_cluster().finished_block + block_count;
        while self.lock_cluster().finished_block < last_block {
            tokio::time::sleep(BLOCK_INTERVAL / 4).await;
        }
    }

    /// Closes the node's connections, and each later one. Its port stays bound.
    pub fn stop_node(&self, node: NodeId) {
        self.shared.stopped_nodes.lock().unwrap().push(node);
        self.shared.writers.lock().unwrap().retain(|connection, _| connection.0 != node);
    }

    pub fn count_connections(&self, node: NodeId) -> usize {
        self.shared.writers.lock().unwrap().keys().filter(|connection| connection.0 == node).count()
    }

    pub fn create_profile(&self, role: Role) -> Profile {
        let seed_addresses =
            self.lock_cluster().config.nodes.iter().map(|node| node.address.clone()).collect();
        let credentials = self
            .authority
            .issue_credentials(&Principal::Client { name: "test".into(), role })
            .unwrap();
        Profile { lineage: None, region: None, seed_addresses, credentials }
    }

    pub async fn connect_client(&self) -> Client {
        let options = ClientOptions { preferred_row: Some(0), ..Default::default() };
        Client::connect(&self.create_profile(Role::Admin), options).await.unwrap()
    }
}

impl Shared {
    async fn accept_connections(
        self: Arc<Self>,
        node: NodeId,
        endpoint: Endpoint,
        socket: TcpListener,
    ) {
        for number in 0.. {
            let (stream, _) = socket.accept().await.unwrap();
            tokio::spawn(self.clone().serve_connection((node, number), endpoint.clone(), stream));
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        id: Connection,
        endpoint: Endpoint,
        stream: TcpStream,
    ) {
        let Ok(mut connection) = endpoint.accept(stream).await else { return };
        if self.stopped_nodes.lock().unwrap().contains(&id.0) {
            return;
        }
        let (sender, mut receiver) = mpsc::unbounded_channel();
        self.writers.lock().unwrap().insert(id, sender);
        loop {
            tokio::select! {
                result = connection.reader.read_frame() => {
                    let Ok(Some(frame)) = result else { return };
                    let now = self.start_time.elapsed();
                    self.cluster.lock().unwrap().handle_frame(now, id, decode(&frame).unwrap());
                }
                frame = receiver.recv() => {
                    let Some(frame) = frame else { return };
                    _ = connection.writer.write_frame(&frame).await;
                }
            }
        }
    }

    async fn send_responses(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Duration::from_millis(1)).await;
            for (id, frame) in self.cluster.lock().unwrap().poll(self.start_time.elapsed()) {
                if let Some(writer) = self.writers.lock().unwrap().get(&id) {
                    _ = writer.send(encode(&frame));
                }
            }
        }
    }
}

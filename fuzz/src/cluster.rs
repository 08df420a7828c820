//! Real nodes over memory disks, with immediate delivery and inline jobs.
//!
//! Each input gets a new cluster, so a crash reproduces from that input alone.

use std::{mem, sync::Arc, time::Duration};

use mergeledger_node::{HashSeed, Node, NodeError, NodeLimits, NodeOptions};
use mergeledger_protocol::client::{Request, RequestFrame, Response, ResponseFrame};
use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_protocol::peer::PeerMessage;
use mergeledger_protocol::{encode, peer::PeerFrame};
use mergeledger_storage::{HistoryOptions, MemoryDisk, ObjectStore};
use mergeledger_types::{ClusterId, MonotonicTime, NodeId, Principal, Role};

use crate::samples::*;

pub const BLOCK_INTERVAL: Duration = Duration::from_millis(200);
const STEP_DURATION: Duration = Duration::from_millis(50);
const MAX_WAIT_STEP_COUNT: usize = 400;
const MAX_POLL_COUNT: usize = 10_000;

pub struct Cluster {
    /// Node `index + 1` is in row `index`.
    nodes: Vec<Node>,
    pub now: MonotonicTime,
    pub response_frames: Vec<ResponseFrame>,
    /// Every message that node 1 has received, with its sender.
    pub received_messages: Vec<(NodeId, PeerMessage)>,
    injection: Option<Injection>,
}

/// A frame that node 1 receives just before the entry of `received_messages` at `message_index`.
pub struct Injection {
    pub message_index: usize,
    pub from: NodeId,
    pub frame: PeerFrame,
}

pub fn create_genesis(node_count: u8) -> ClusterConfig {
    let create_record = |row: u8| NodeRecord {
        id: NodeId((row + 1).into()),
        row,
        address: format!("node-{row}"),
        accepts_replicas: true,
    };
    let records = (0..node_count).map(create_record).collect();
    ClusterConfig::new(ClusterId(1), records, node_count, SHARD_COUNT, BLOCK_INTERVAL)
}

fn open_node(node: NodeId, genesis: &ClusterConfig, archive: Option<Arc<dyn ObjectStore>>) -> Node {
    let limits = NodeLimits {
        history: HistoryOptions {
            flush_operation_count: 8,
            recent_block_count: 1,
            ..HistoryOptions::default()
        },
        disk_reserve_bytes: 0,
        log_segment_bytes: 64 << 10,
        page_size: 2,
        ..NodeLimits::default()
    };
    let options = NodeOptions {
        archive,
        node,
        boot_nonce: node.0.into(),
        hash_seed: HashSeed(1),
        genesis: genesis.clone(),
        limits,
    };
    let mut node =
        Node::open(options, Arc::new(MemoryDisk::new(0)), MonotonicTime::default()).unwrap();
    node.permit_founding();
    node
}

impl Cluster {
    /// Returns a serving cluster that has executed [`create_operations`] from ID 0.
    pub fn start_nodes(node_count: u8) -> Self {
        Self::start_nodes_with_archive(node_count, None)
    }

    pub fn start_nodes_with_archive(node_count: u8, archive: Option<Arc<dyn ObjectStore>>) -> Self {
        let genesis = create_genesis(node_count);
        let open_record = |record: &NodeRecord| open_node(record.id, &genesis, archive.clone());
        let mut cluster = Self {
            nodes: genesis.nodes.iter().map(open_record).collect(),
            now: MonotonicTime::default(),
            response_frames: Vec::new(),
            received_messages: Vec::new(),
            injection: None,
        };
        cluster.wait_until(|cluster| cluster.nodes.iter().all(|node| node.get_status().is_serving));
        cluster.execute_requests(vec![create_asset_request()]);
        cluster.execute_requests(create_submissions(&create_operations(0)));
        cluster
    }

    pub fn get_first_node(&mut self) -> &mut Node {
        &mut self.nodes[0]
    }

    pub fn send_request_frame(&mut self, role: Role, frame: RequestFrame) {
        let principal = Principal::Client { name: "client".into(), role };
        // As in the server, a connection has only one principal.
        self.nodes[0].handle_request_frame(self.now, role as u64, &principal, frame);
    }

    fn inject_due_frame(&mut self) {
        let is_due =
            |injection: &mut Injection| injection.message_index < self.received_messages.len();
        if let Some(Injection { from, frame, .. }) = self.injection.take_if(is_due) {
            self.nodes[0].handle_peer_frame(self.now, from, frame);
        }
    }

    /// Leaves a block with operations in flight at node 1.
    pub fn submit_operations(&mut self) {
        let requests = (0..).zip(create_submissions(&create_operations(100))).collect();
        self.send_request_frame(
            Role::Admin,
            RequestFrame { requests, backlog_cost: 0, lineage: None },
        );
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), NodeError> {
        (0..duration.div_duration_f32(STEP_DURATION) as usize).try_for_each(|_| self.run_step())
    }

    pub fn execute_requests(&mut self, requests: Vec<Request>) {
        let request_count = requests.len();
        let frame = RequestFrame {
            requests: (0..).zip(requests).collect(),
            backlog_cost: 0,
            lineage: None,
        };
        self.send_request_frame(Role::Admin, frame);
        self.wait_until(|cluster| {
            let response_counts = cluster.response_frames.iter().map(|frame| frame.responses.len());
            response_counts.sum::<usize>() >= request_count
        });
        for frame in mem::take(&mut self.response_frames) {
            let is_rejected = |(_, response): &_| matches!(response, Response::Rejected(_));
            assert!(!frame.responses.iter().any(is_rejected), "setup failed: {frame:?}");
        }
    }

    fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        for _ in 0..MAX_WAIT_STEP_COUNT {
            self.run_step().unwrap();
            if condition(self) {
                return;
            }
        }
        panic!("setup did not finish within {MAX_WAIT_STEP_COUNT} steps");
    }

    /// Polls until no node has frames or jobs, and then advances the clock.
    fn run_step(&mut self) -> Result<(), NodeError> {
        for _ in 0..MAX_POLL_COUNT {
            let mut has_work = false;
            for index in 0..self.nodes.len() {
                has_work |= self.poll_node(index)?;
            }
            if !has_work {
                self.now = self.now + STEP_DURATION;
                return Ok(());
            }
        }
        panic!("the nodes still have work after {MAX_POLL_COUNT} polls at one time");
    }

    /// Returns whether the node had peer frames or jobs.
    fn poll_node(&mut self, index: usize) -> Result<bool, NodeError> {
        let (now, from) = (self.now, NodeId(index as u32 + 1));
        let outputs = self.nodes[index].poll(now, now.0.as_micros() as u64)?;
        let has_work = !outputs.peer_frames.is_empty() || !outputs.jobs.is_empty();
        for job in outputs.jobs {
            self.nodes[index].handle_job_result(now, job.run());
        }
        for (to, frame) in outputs.peer_frames {
            if to == NodeId(1) {
                let messages = frame.messages.iter().map(|message| (from, message.clone()));
                self.received_messages.extend(messages);
                self.inject_due_frame();
            }
            if let Some(node) = self.nodes.get_mut((to.0 as usize).wrapping_sub(1)) {
                node.handle_peer_frame(now, from, frame);
            }
        }
        self.response_frames.extend(outputs.response_frames.into_iter().map(|(_, frame)| frame));
        Ok(has_work)
    }
}

/// Delivers a frame to node 1 of a three-node cluster while a block is in flight. The node may stop
/// with a typed error, because a peer can report a divergence or a removal.
pub fn handle_peer_frame(injection: Injection) {
    let mut cluster = Cluster::start_nodes(3);
    cluster.submit_operations();
    cluster.injection = Some(injection);
    cluster.inject_due_frame();
    let _ = cluster.run_for(BLOCK_INTERVAL * 3);
}

/// Returns the messages that node 1 receives in a run without a fuzzed frame.
pub fn record_peer_messages() -> Vec<(NodeId, PeerMessage)> {
    let mut cluster = Cluster::start_nodes(3);
    cluster.submit_operations();
    cluster.run_for(BLOCK_INTERVAL * 2).unwrap();
    cluster.received_messages
}

pub fn encode_request_frame(requests: Vec<Request>) -> Vec<u8> {
    encode(&RequestFrame {
        requests: (0..).zip(requests).collect(),
        backlog_cost: 0,
        lineage: None,
    })
}

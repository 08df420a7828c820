//! Links to other nodes. Sending never blocks, and frames to a stuck or absent peer are dropped.

mod bulk;
mod dialer;
mod link;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, VecDeque};
use std::{sync::Arc, time::Duration};

use mergeledger_node::LinkBacklog;
use mergeledger_protocol::config::NodeRecord;
use mergeledger_protocol::peer::PeerFrame;
use mergeledger_transport::{Connection, Endpoint, Purpose};
use mergeledger_types::NodeId;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};

pub(crate) use self::bulk::MAX_BULK_CONNECTION_COUNT;
use self::bulk::{BulkConnections, MIN_BULK_FRAME_BYTES};
use self::dialer::Dialer;
use self::link::{Link, read_frames};
use crate::input::InputSender;
use crate::send_queue::{SendQueue, measure_frame};

/// Several blocks of one link's traffic at peak. The node resends or fetches what is dropped.
const MAX_QUEUE_BYTES: usize = 32 << 20;
/// Frames that waited longer for a connection are obsolete, and would delay the current ones.
const MAX_FRAME_AGE: Duration = Duration::from_secs(1);

/// The driver's side of all links. Dropping it ends them.
pub(crate) struct PeerLinks {
    node: NodeId,
    endpoint: Endpoint,
    inputs: InputSender,
    runtime: Handle,
    known_nodes: watch::Sender<Vec<NodeRecord>>,
    links: HashMap<NodeId, LinkHandle>,
    /// Per peer.
    bulk_connection_count: usize,
    bulk_writers: JoinSet<()>,
    pub dropped_frame_count: u64,
}

struct LinkHandle {
    frames: Arc<SendQueue<PeerFrame>>,
    accepted_connections: mpsc::UnboundedSender<Connection>,
    bulk: Arc<BulkConnections>,
    /// Oldest first.
    bulk_readers: VecDeque<AbortHandle>,
}

impl LinkHandle {
    fn iter_queues(&self) -> impl Iterator<Item = &SendQueue<PeerFrame>> {
        [&*self.frames].into_iter().chain(self.bulk.find_queue())
    }
}

impl PeerLinks {
    pub fn new(
        node: NodeId,
        endpoint: Endpoint,
        inputs: InputSender,
        runtime: Handle,
        bulk_connection_count: usize,
    ) -> Self {
        let (known_nodes, links, bulk_writers) = Default::default();
        Self {
            node,
            endpoint,
            inputs,
            runtime,
            known_nodes,
            links,
            bulk_connection_count,
            bulk_writers,
            dropped_frame_count: 0,
        }
    }

    pub fn update_known_nodes(&self, nodes: &[NodeRecord]) {
        if *self.known_nodes.borrow() != nodes {
            self.known_nodes.send_replace(nodes.to_vec());
        }
    }

    /// Control messages overtake a backlog, so that it delays no election, cut or acknowledgement.
    pub fn send_frame(&mut self, peer: NodeId, mut frame: PeerFrame) {
        let link = self.get_or_create_link(peer);
        if link.iter_queues().all(SendQueue::is_empty) {
            return self.push_frame(peer, frame, true);
        }
        for (frame, has_priority) in [(frame.take_control_frame(), true), (frame, false)] {
            if !frame.messages.is_empty() {
                self.push_frame(peer, frame, has_priority);
            }
        }
    }

    pub fn find_backlog(&self, peer: NodeId) -> Option<LinkBacklog> {
        let backlogs = self.links.get(&peer)?.iter_queues().filter_map(SendQueue::find_backlog);
        backlogs.reduce(|left, right| LinkBacklog {
            byte_count: left.byte_count + right.byte_count,
            delay: left.delay.max(right.delay),
        })
    }

    fn push_frame(&mut self, peer: NodeId, frame: PeerFrame, has_priority: bool) {
        let (link, frame_bytes) = (self.get_or_create_link(peer), measure_frame(&frame));
        let bulk_queue =
            if frame_bytes >= MIN_BULK_FRAME_BYTES { link.bulk.request_queue() } else { None };
        let queue = bulk_queue.unwrap_or(&link.frames);
        let result = queue.push_frame(frame_bytes, frame, has_priority, || None);
        self.dropped_frame_count += u64::from(result.is_err());
    }

    /// `peer` need not be a known node: a new or removed node also gets its answers.
    pub fn add_connection(&mut self, peer: NodeId, connection: Connection) {
        if connection.purpose == Purpose::Peer {
            self.get_or_create_link(peer).accepted_connections.send(connection).ok();
        } else if self.known_nodes.borrow().iter().any(|record| record.id == peer) {
            let task =
                self.runtime.spawn(read_frames(peer, connection.reader, self.inputs.clone()));
            let readers = &mut self.get_or_create_link(peer).bulk_readers;
            readers.retain(|reader| !reader.is_finished());
            readers.push_back(task.abort_handle());
            // The peer may have lost connections without this side noticing.
            if readers.len() > 2 * MAX_BULK_CONNECTION_COUNT {
                readers.pop_front().inspect(AbortHandle::abort);
            }
        }
    }

    fn get_or_create_link(&mut self, peer: NodeId) -> &mut LinkHandle {
        self.links.entry(peer).or_insert_with(|| {
            let frames = SendQueue::with_write_batch(MAX_QUEUE_BYTES, MIN_BULK_FRAME_BYTES);
            let (accepted_connections, receiver) = mpsc::unbounded_channel();
            let dialer = Dialer {
                peer,
                endpoint: self.endpoint.clone(),
                known_nodes: self.known_nodes.subscribe(),
            };
            let bulk = BulkConnections::new();
            for _ in 0..self.bulk_connection_count {
                self.bulk_writers
                    .spawn_on(Arc::clone(&bulk).maintain_connection(dialer.clone()), &self.runtime);
            }
            let link = Link {
                node: self.node,
                dialer,
                inputs: self.inputs.clone(),
                frames: Arc::clone(&frames),
                readers: Default::default(),
            };
            self.runtime.spawn(link.maintain_connection(receiver));
            LinkHandle { frames, accepted_connections, bulk, bulk_readers: VecDeque::new() }
        })
    }
}

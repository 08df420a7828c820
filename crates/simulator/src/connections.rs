//! Connections between clients and nodes. Like TCP, each delivers a prefix of its frames in order,
//! and the client may learn only much later that it is broken.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_node::ConnectionId;
use mergeledger_protocol::MAX_FRAME_BYTES;
use mergeledger_types::NodeId;

use crate::environment::{Environment, Event};

pub(crate) enum ConnectionEvent {
    Request(Vec<u8>),
    Response(Vec<u8>),
    /// The client learns that the connection is broken.
    Reset,
}

#[derive(Clone, Copy)]
pub(crate) struct Connection {
    pub client: usize,
    pub node: NodeId,
    /// No further request reaches the node.
    pub is_broken: bool,
    /// When the last request and the last response arrive.
    arrival_times: [Duration; 2],
}

#[derive(Default)]
pub(crate) struct Connections {
    connections: BTreeMap<ConnectionId, Connection>,
    last_id: ConnectionId,
}

impl Connections {
    /// IDs start at 1.
    pub fn open_connection(&mut self, client: usize, node: NodeId) -> ConnectionId {
        self.last_id += 1;
        let connection =
            Connection { client, node, is_broken: false, arrival_times: Default::default() };
        self.connections.insert(self.last_id, connection);
        self.last_id
    }

    pub fn find_connection(&self, id: ConnectionId) -> Option<Connection> {
        self.connections.get(&id).copied()
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
    }

    pub fn send_frame(
        &mut self,
        id: ConnectionId,
        frame: ConnectionEvent,
        environment: &mut Environment,
    ) {
        // The transport fragments every other frame.
        if let ConnectionEvent::Request(bytes) = &frame {
            let frame_bytes = bytes.len();
            assert!(
                frame_bytes <= MAX_FRAME_BYTES,
                "a request frame of {frame_bytes} bytes exceeds {MAX_FRAME_BYTES} bytes"
            );
        }
        let Some(connection) =
            self.connections.get_mut(&id).filter(|connection| !connection.is_broken)
        else {
            return;
        };
        if environment.network.draw_disconnect() {
            return self.break_connection(id, Duration::ZERO, environment);
        }
        let latency = environment.network.draw_latency()
            + environment.network.distances.get_client_delay(connection.client, connection.node);
        let arrival_time = &mut connection.arrival_times
            [usize::from(matches!(frame, ConnectionEvent::Response(_)))];
        *arrival_time = (environment.get_time() + latency).max(*arrival_time);
        environment.scheduler.schedule_at(*arrival_time, Event::Connection(id, frame));
    }

    pub fn break_connection(
        &mut self,
        id: ConnectionId,
        detection_delay: Duration,
        environment: &mut Environment,
    ) {
        if let Some(connection) =
            self.connections.get_mut(&id).filter(|connection| !connection.is_broken)
        {
            connection.is_broken = true;
            let delay = detection_delay + environment.network.draw_latency();
            environment
                .scheduler
                .schedule_after(delay, Event::Connection(id, ConnectionEvent::Reset));
        }
    }

    pub fn break_node_connections(
        &mut self,
        node: NodeId,
        detection_delay: Duration,
        environment: &mut Environment,
    ) {
        let of_node = self.connections.iter().filter(|(_, connection)| connection.node == node);
        for id in of_node.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.break_connection(id, detection_delay, environment);
        }
    }
}

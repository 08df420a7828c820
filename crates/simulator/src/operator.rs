//! Adds, removes and replaces nodes while faults go on, as an operator would.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use mergeledger_client::{ClientError, ClientOptions};
use mergeledger_protocol::client::Request;
use mergeledger_protocol::config::AdminCommand;
use mergeledger_types::NodeId;

use crate::{Call, Cluster, NodeAction, Probe};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CLUSTER_SIZE: usize = 16;

#[derive(Default)]
pub(crate) struct Operator {
    /// Each is repeated until it succeeds, before the next one starts.
    commands: VecDeque<AdminCommand>,
    /// The call of the first command.
    call: Option<usize>,
    /// Chosen for removal, and still in the configuration.
    departing_nodes: BTreeSet<NodeId>,
    destroyed_nodes: BTreeSet<NodeId>,
    next_declaration_time: Duration,
}

impl Operator {
    pub fn add_node(&mut self, row: u8, cluster: &mut Cluster) {
        if cluster.list_nodes().len() < MAX_CLUSTER_SIZE {
            self.provision_node(row, cluster);
        }
    }

    /// First adds a node if `node` is the last of its row that accepts replicas.
    pub fn remove_node(&mut self, node: NodeId, cluster: &mut Cluster) {
        if !self.departing_nodes.insert(node) {
            return;
        }
        let row = cluster.get_record(node).row;
        let has_successor = cluster.list_nodes().into_iter().any(|other| {
            let record = cluster.get_record(other);
            record.row == row && record.accepts_replicas && !self.departing_nodes.contains(&other)
        });
        if !has_successor {
            self.provision_node(row, cluster);
        }
        cluster.decommission_node(node);
        self.commands.push_back(AdminCommand::RemoveNode(node));
    }

    /// Removes a node whose machine has been destroyed.
    pub fn replace_node(&mut self, node: NodeId, cluster: &mut Cluster) {
        self.destroyed_nodes.insert(node);
        self.remove_node(node, cluster);
    }

    pub fn set_min_block_interval(&mut self, interval: Duration) {
        self.commands.push_back(AdminCommand::SetMinBlockInterval(interval));
    }

    pub fn is_idle(&self) -> bool {
        self.commands.is_empty() && self.departing_nodes.is_empty()
    }

    pub fn poll(&mut self, cluster: &mut Cluster) {
        self.advance_commands(cluster);
        let config = cluster.get_config();
        let is_dropped = |node: &NodeId| {
            config.find_node(*node).is_none()
                && !self.commands.contains(&AdminCommand::RemoveNode(*node))
        };
        for node in self.departing_nodes.extract_if(.., is_dropped) {
            self.destroyed_nodes.remove(&node);
            cluster.apply_to_node(node, NodeAction::Destroy);
            cluster.record_probe(Probe::RemovedNode);
        }
        // A sequencer without a quorum waits for every voter that is not declared lost.
        if cluster.get_time() >= self.next_declaration_time && cluster.find_leader().is_none() {
            self.next_declaration_time = cluster.get_time() + COMMAND_TIMEOUT;
            // A node can become a voter before any process has applied the `config` that adds it.
            for &node in &self.destroyed_nodes {
                start_command(AdminCommand::DeclareNodeLost(node), cluster);
            }
        }
    }

    fn provision_node(&mut self, row: u8, cluster: &mut Cluster) {
        self.commands.push_back(AdminCommand::AddNode(cluster.provision_node(row)));
        cluster.record_probe(Probe::AddedNode);
    }

    fn advance_commands(&mut self, cluster: &mut Cluster) {
        if let Some(call) = self.call {
            match &cluster.get_calls()[call].reply {
                None => return,
                Some(Ok(_)) => drop(self.commands.pop_front()),
                Some(Err(ClientError::Timeout)) => {}
                Some(Err(error)) => panic!("{:?} failed: {error}", self.commands[0]),
            }
        }
        self.call = self.commands.front().map(|command| start_command(command.clone(), cluster));
    }
}

/// Uses a new client, like a run of the command-line tool.
fn start_command(command: AdminCommand, cluster: &mut Cluster) -> usize {
    let client =
        cluster.add_client(ClientOptions { timeout: COMMAND_TIMEOUT, ..Default::default() });
    cluster.start_call(client, Call::SendRequest(Request::Administer(command)))
}

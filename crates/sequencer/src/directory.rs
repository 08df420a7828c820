//! The newest known nodes and voters, which a process needs before it has a committed state.

use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_types::NodeId;

use crate::follower::Follower;
use crate::membership::Membership;
use crate::persistence::{MarkerFile, WriteQueue};
use crate::revocations::Revocations;
use crate::state::Ballot;

pub(crate) struct Directory {
    known: MarkerFile,
    /// The generation of the marker file that this process last wrote.
    written_generation: Option<Ballot>,
}

impl Directory {
    pub fn new(mut known: MarkerFile, genesis: &ClusterConfig) -> Self {
        if known.nodes.is_empty() || known.config_version < genesis.version {
            known.config_version = genesis.version;
            known.nodes.clone_from(&genesis.nodes);
            known.voters = Membership::new(genesis).list_voter_nodes();
        }
        Self { known, written_generation: None }
    }

    /// Sorted by ID.
    pub fn get_nodes(&self) -> &[NodeRecord] {
        &self.known.nodes
    }

    pub fn contains_node(&self, node: NodeId) -> bool {
        self.known.nodes.binary_search_by_key(&node, |record| record.id).is_ok()
    }

    pub fn get_revocations(&self) -> &Revocations {
        &self.known.revocations
    }

    pub fn get_voters(&self) -> &[NodeId] {
        &self.known.voters
    }

    pub fn add_nodes<'a>(&mut self, records: impl Iterator<Item = &'a NodeRecord>) {
        for record in records {
            if let Err(index) = self.known.nodes.binary_search_by_key(&record.id, |known| known.id)
            {
                self.known.nodes.insert(index, record.clone());
            }
        }
    }

    /// Writes the marker file if the follower has advanced since. During an outage, this keeps the
    /// end of a generation across a restart of a node that has no log.
    pub fn record_position(&mut self, follower: &Follower, writes: &mut WriteQueue) {
        if self.written_generation.is_some() && self.known.marker != follower.get_marker() {
            self.known.marker = follower.get_marker();
            writes.push_marker_file(self.known.clone());
        }
    }

    /// Adopts the follower's state. Writes the marker file once per process and generation, and
    /// when the nodes, voters or revocations change, but not when only epochs do.
    pub fn follow_state(&mut self, follower: &Follower, writes: &mut WriteQueue) {
        let Some(state) = follower.get_state() else { return };
        let (known, config) = (&mut self.known, &state.config);
        let voters = state.membership.voters.iter().map(|voter| voter.node);
        let generation = Some(state.position.generation);
        let has_changed = self.written_generation != generation
            || !voters.eq(known.voters.iter().copied())
            || (known.config_version != config.version
                && (known.nodes != config.nodes || known.revocations != Revocations::new(state)));
        known.config_version = config.version;
        if has_changed {
            self.written_generation = generation;
            known.revocations = Revocations::new(state);
            known.marker = follower.get_marker();
            known.nodes.clone_from(&config.nodes);
            known.voters = state.membership.list_voter_nodes();
            writes.push_marker_file(known.clone());
        }
    }
}

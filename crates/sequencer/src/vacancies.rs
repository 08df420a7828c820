//! Lets every later recovery omit a voter that was declared lost.
//!
//! A declaration alone does not permit that: the node may run, and commit entries with a voter whose
//! disk is then rolled back. So the leader replaces its member with one that no process holds. Its
//! seat is then *vacant*. Only the other voters can commit anything, including the change that ends
//! the vacancy, so their newest log has it. A recovery does not end a vacancy, because a voter can
//! miss the new generation, unless the operator has declared so many others lost that it must.

use std::collections::BTreeSet;

use mergeledger_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::state::State;

/// The vacant seats of a log, from its last known commit through its last entry.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Vacancies {
    /// Vacant in all those states. A recovery need not await these nodes.
    pub certain: BTreeSet<NodeId>,
    /// Vacant in any of them. Another voter's log may have these as certain.
    pub possible: BTreeSet<NodeId>,
}

impl Vacancies {
    pub fn new(committed_state: &State) -> Self {
        let nodes = collect_vacant_nodes(committed_state);
        Self { certain: nodes.clone(), possible: nodes }
    }

    pub fn record_state(&mut self, state: &State) {
        let nodes = collect_vacant_nodes(state);
        self.certain.retain(|node| nodes.contains(node));
        self.possible.extend(nodes);
    }
}

fn collect_vacant_nodes(state: &State) -> BTreeSet<NodeId> {
    let is_vacant = |node: &NodeId| {
        let voters = state.membership.iter_voter_sets().flatten();
        let mut members = voters.filter(|member| member.node == *node).peekable();
        members.peek().is_some() && members.all(|member| member.boot_nonce.is_none())
    };
    state.lost_nodes.iter().copied().filter(is_vacant).collect()
}

//! Which of the peers that this node needs for a majority it hears from. Only for the status.

use std::{collections::BTreeSet, time::Duration};

use mergeledger_protocol::status::NodeStatus;
use mergeledger_types::NodeId;

use crate::context::Context;

/// Two voters that do not lead exchange no message, so a driver sends them empty frames this often.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the other voters, if this node is one.
pub(crate) fn list_keepalive_peers(voters: &[NodeId], node: NodeId) -> Vec<NodeId> {
    voters.iter().copied().filter(|&voter| voter != node && voters.contains(&node)).collect()
}

pub(crate) fn add_peer_contact(status: &mut NodeStatus, context: &Context) {
    let Context { node, feed, .. } = context;
    let timeout = KEEPALIVE_INTERVAL * 3 + feed.config.block_interval * 2;
    let voters = [&status.sequencer.voters];
    let groups = feed.config.shards.iter().map(|placement| &placement.replicas).chain(voters);
    let mut silent_peers = BTreeSet::new();
    let count_spare_members = |members: &Vec<NodeId>| {
        let is_silent = |&peer: &NodeId| peer != *node && context.is_peer_silent(peer, timeout);
        let silent_members = members.iter().copied().filter(is_silent);
        silent_peers.extend(silent_members.clone());
        ((members.len() - 1) / 2).saturating_sub(silent_members.count()) as u32
    };
    status.spare_peer_count =
        groups.filter(|members| members.contains(node)).map(count_spare_members).min();
    status.silent_peers = silent_peers.into_iter().collect();
}

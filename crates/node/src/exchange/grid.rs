//! Divides a large row into about sqrt(n) groups, and chooses each source's relay in each group.
//!
//! The layout is a pure function of the row's members, so nodes with the same configuration agree
//! on it. Nodes that disagree lose only time: a relay forwards to any target.

use mergeledger_protocol::peer::RoundId;
use mergeledger_types::NodeId;

use crate::NodeLimits;

/// The member at `index` is in group `index % group_count` and column `index / group_count`.
pub(super) struct Grid {
    /// Sorted.
    members: Vec<NodeId>,
    group_count: usize,
    relays_demand_round: bool,
}

impl Grid {
    /// Returns `None` if `members`, which must be sorted, are few enough to exchange directly.
    pub fn new(members: Vec<NodeId>, limits: &NodeLimits) -> Option<Self> {
        (members.len() > limits.relay_row_size).then(|| Self {
            group_count: members.len().isqrt(),
            relays_demand_round: members.len() > limits.demand_relay_row_size,
            members,
        })
    }

    /// The first pass's demand round carries most of a block's bytes, and a relay doubles them.
    pub fn is_round_relayed(&self, round: RoundId) -> bool {
        round.step > 0 || self.relays_demand_round
    }

    /// Returns the member of `target`'s group that forwards the bundles of `source`: the one in
    /// `source`'s column, which in its own group is `source` itself.
    pub fn find_relay(&self, source: NodeId, target: NodeId) -> Option<NodeId> {
        let (source_index, target_group) = (self.find_index(source)?, self.find_group(target)?);
        let get_member = |column| self.members.get(column * self.group_count + target_group);
        // The last column may be incomplete. Its sources then spread over the complete columns.
        let complete_column_count = self.members.len() / self.group_count;
        get_member(source_index / self.group_count)
            .or_else(|| get_member(source_index % complete_column_count))
            .copied()
    }

    fn find_group(&self, node: NodeId) -> Option<usize> {
        self.find_index(node).map(|index| index % self.group_count)
    }

    fn find_index(&self, node: NodeId) -> Option<usize> {
        self.members.binary_search(&node).ok()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_member_has_at_most_twice_the_square_root_of_peers() {
        let limits = NodeLimits { relay_row_size: 0, ..NodeLimits::default() };
        for member_count in (1..=70).chain([333]) {
            let members: Vec<_> = (0..member_count).map(NodeId).collect();
            let grid = Grid::new(members.clone(), &limits).unwrap();
            let mut links = BTreeSet::new();
            for &source in &members {
                for &target in &members {
                    let relay = grid.find_relay(source, target).unwrap();
                    assert_eq!(grid.find_group(relay), grid.find_group(target));
                    links.extend([(source, relay), (relay, target)]);
                }
            }
            links.retain(|(from, to)| from != to);
            let max_peer_count = 2 * members.len().isqrt() + 1;
            for &member in &members {
                let receiver_count = links.iter().filter(|link| link.0 == member).count();
                let sender_count = links.iter().filter(|link| link.1 == member).count();
                assert!(
                    receiver_count.max(sender_count) <= max_peer_count,
                    "node {member} of {member_count} sends to {receiver_count} peers and receives \
                     from {sender_count}"
                );
            }
        }
    }
}

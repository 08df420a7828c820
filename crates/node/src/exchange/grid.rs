//! Divides a large row into about sqrt(n) groups, and chooses each source's relay in each group.
//!
//! The layout is a pure function of the row's members, so nodes with the same configuration agree
//! on it. Nodes that disagree lose only time: a relay forwards to any target.

use mergeledger_protocol::routes::Routes;
use mergeledger_types::NodeId;

/// The member at `index` is in group `index % group_count` and column `index / group_count`.
pub(super) struct Grid {
    /// Sorted.
    members: Vec<NodeId>,
    /// The node that relays in the position of each member: the next one of its group that is not
    /// substituted. So a substitution changes no other position.
    relays: Vec<NodeId>,
    group_count: usize,
}

impl Grid {
    /// `members` must be sorted.
    pub fn new(members: Vec<NodeId>, routes: &Routes) -> Self {
        assert!(members.is_sorted(), "members {members:?} are not sorted");
        let group_count = members.len().isqrt();
        let select_relay = |index: usize| {
            let group = members[index % group_count..].iter().step_by(group_count);
            let mut candidates = members[index..].iter().step_by(group_count).chain(group);
            *candidates.find(|&&node| !routes.is_substituted(node)).unwrap_or(&members[index])
        };
        Self { relays: (0..members.len()).map(select_relay).collect(), members, group_count }
    }

    /// Returns the member of `target`'s group that forwards the bundles of `source`: the one in
    /// `source`'s column, which in its own group is `source` itself.
    pub fn find_relay(&self, source: NodeId, target: NodeId) -> Option<NodeId> {
        let (source_index, target_group) = (self.find_index(source)?, self.find_group(target)?);
        let get_relay = |column| self.relays.get(column * self.group_count + target_group);
        // The last column may be incomplete. Its sources then spread over the complete columns.
        let complete_column_count = self.members.len() / self.group_count;
        get_relay(source_index / self.group_count)
            .or_else(|| get_relay(source_index % complete_column_count))
            .copied()
    }

    fn find_group(&self, node: NodeId) -> Option<usize> {
        self.find_index(node).map(|index| index % self.group_count)
    }

    fn find_index(&self, node: NodeId) -> Option<usize> {
        self.members.binary_search(&node).ok()
    }
}

/// Returns how many fewer frames a member sends in one round through a grid than directly.
pub(super) fn count_saved_frames(member_count: usize) -> usize {
    let group_count = member_count.isqrt().max(1);
    member_count + 1 - group_count - member_count.div_ceil(group_count)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn next_member_of_the_group_relays_for_a_substituted_node() {
        let routes = Routes { substituted_nodes: vec![NodeId(4), NodeId(8)] };
        let grid = Grid::new((0..9).map(NodeId).collect(), &routes);
        let find_relay = |source, target| grid.find_relay(NodeId(source), NodeId(target));
        assert_eq!(find_relay(3, 1), Some(NodeId(7)));
        assert_eq!(find_relay(6, 5), Some(NodeId(2)));
        assert_eq!(find_relay(0, 4), Some(NodeId(1)));
    }

    #[test]
    fn every_member_has_at_most_twice_the_square_root_of_peers() {
        for member_count in (1..=70).chain([333]) {
            let members: Vec<_> = (0..member_count).map(NodeId).collect();
            let grid = Grid::new(members.clone(), &Routes::default());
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

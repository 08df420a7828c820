//! Which processes form the Raft group, and which nodes should.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_types::NodeId;
use serde::{Deserialize, Serialize};

/// A Raft ID. Never 0, and never reused within a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MemberId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub id: MemberId,
    pub node: NodeId,
    /// The only process that may act as this member; `None` for a node that was declared lost.
    pub boot_nonce: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// Sorted by node.
    pub voters: Vec<Member>,
    /// The former voters during joint consensus, and otherwise empty.
    pub outgoing_voters: Vec<Member>,
    pub learners: Vec<Member>,
    /// The greatest ID in use so far.
    pub last_member_id: MemberId,
}

impl Membership {
    /// Returns whether `is_counted` holds for a majority of each voter set.
    pub fn has_majorities(&self, is_counted: impl Fn(&&Member) -> bool) -> bool {
        self.iter_voter_sets()
            .all(|voters| is_majority(voters.iter().filter(&is_counted).count(), voters.len()))
    }

    /// Selects the voters of a new cluster. They are bound to processes when it is founded.
    pub fn new(genesis: &ClusterConfig) -> Self {
        let candidates: Vec<_> =
            genesis.nodes.iter().map(|record| (record.accepts_replicas, record)).collect();
        let voters: Vec<_> = (select_voters(&candidates, genesis).into_iter().zip(1..))
            .map(|(node, id)| Member { id: MemberId(id), node, boot_nonce: None })
            .collect();
        let last_member_id = MemberId(voters.len() as u64);
        Self { voters, outgoing_voters: Vec::new(), learners: Vec::new(), last_member_id }
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &Member> {
        self.voters.iter().chain(&self.outgoing_voters).chain(&self.learners)
    }

    pub fn find_member(&self, id: MemberId) -> Option<&Member> {
        self.iter_members().find(|member| member.id == id)
    }

    /// Yields each set of voters of which a commit needs a majority.
    pub fn iter_voter_sets(&self) -> impl Iterator<Item = &[Member]> + Clone {
        [&self.voters[..], &self.outgoing_voters].into_iter().filter(|set| !set.is_empty())
    }

    pub fn list_voter_nodes(&self) -> Vec<NodeId> {
        list_nodes(&self.voters)
    }

    /// Gives every voting node one new member, in the process that `boot_nonces` names.
    pub fn rebind_voters(&mut self, boot_nonces: &BTreeMap<NodeId, u64>) {
        self.learners.clear();
        let mut new_ids = BTreeMap::new();
        for member in self.voters.iter_mut().chain(&mut self.outgoing_voters) {
            member.boot_nonce = boot_nonces.get(&member.node).copied();
            member.id = *new_ids.entry(member.node).or_insert_with(|| {
                self.last_member_id.0 += 1;
                self.last_member_id
            });
        }
    }
}

pub(crate) fn list_nodes(members: &[Member]) -> Vec<NodeId> {
    members.iter().map(|member| member.node).collect()
}

pub(crate) fn is_majority(count: usize, total_count: usize) -> bool {
    count * 2 > total_count
}

/// Returns 5 of `candidates` that are spread evenly over the rows, or else 3, or else 1. With 3 or
/// more rows, no row has a majority of them. The result is sorted.
///
/// A lower rank is preferred. Among equal ranks, a node that shares no shard with an earlier choice
/// is, so that the voters' extra work does not delay every replica of one shard.
pub(crate) fn select_voters<Rank: Ord>(
    candidates: &[(Rank, &NodeRecord)],
    config: &ClusterConfig,
) -> Vec<NodeId> {
    let try_voter_count = |voter_count: usize| {
        let row_limit = voter_count.div_ceil(usize::from(config.row_count.max(1)));
        let (mut voters, mut siblings) = (Vec::<&NodeRecord>::new(), BTreeSet::new());
        for _ in 0..voter_count {
            let is_eligible = |record: &NodeRecord| {
                voters.iter().all(|voter| voter.id != record.id)
                    && voters.iter().filter(|voter| voter.row == record.row).count() < row_limit
            };
            let (_, voter) = (candidates.iter().filter(|(_, record)| is_eligible(record)))
                .min_by_key(|(rank, record)| (rank, siblings.contains(&record.id)))?;
            let shards = config.shards.iter().filter(|shard| shard.replicas.contains(&voter.id));
            siblings.extend(shards.flat_map(|shard| shard.replicas.iter().copied()));
            voters.push(voter);
        }
        let mut nodes: Vec<_> = voters.iter().map(|voter| voter.id).collect();
        nodes.sort();
        Some(nodes)
    };
    [5, 3, 1].into_iter().find_map(try_voter_count).unwrap_or_default()
}

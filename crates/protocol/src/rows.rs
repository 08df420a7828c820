//! Which rows exist, and which of them form a shard's quorum. See `journal/changing-rows.md`.
//!
//! A row is *voting* or a *learner*. The voting rows change through a *joint configuration*, in which
//! a quorum is a majority of the voting rows and a majority of the target rows. The rows of either
//! set are *active*. Use [`ClusterConfig::has_quorum`], and never a count of replicas.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use mergeledger_types::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::config::{AdminCommand, ClusterConfig};
use crate::placement::order_shards;

/// Row numbers are below this, too.
pub const MAX_ROW_COUNT: u8 = 5;
/// No change leaves fewer voting rows, so a result always takes two executions.
pub const MIN_REDUNDANT_ROW_COUNT: usize = 3;

/// One bit per row number.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct RowSet(pub u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowRoles {
    /// A removed row leaves a gap, because a row keeps its number.
    pub all: RowSet,
    pub voting: RowSet,
    /// Empty outside a joint configuration.
    pub target: RowSet,
    /// The rows that leave the cluster once they are learners.
    pub removing: RowSet,
}

/// Each step raises the epoch of every shard, so a quorum is fixed within an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowStep {
    /// Enters the joint configuration with these target rows.
    Start(RowSet),
    /// Returns to the voting rows. That is always safe, because every joint quorum had their majority.
    Cancel,
    /// Makes the target rows the voting rows.
    Finish,
    /// Takes a learner row out of the cluster.
    Drop(u8),
}

impl RowSet {
    pub fn from_row(row: u8) -> Self {
        Self(1u8.unbounded_shl(row.into()))
    }

    /// Returns the rows below `row_count`.
    pub fn from_count(row_count: u8) -> Self {
        Self(Self::from_row(row_count).0.wrapping_sub(1))
    }

    pub fn contains(self, row: u8) -> bool {
        !(self & Self::from_row(row)).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn is_subset(self, other: Self) -> bool {
        (self - other).is_empty()
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Yields the rows in ascending order.
    pub fn iter(self) -> impl Iterator<Item = u8> + Clone {
        (0..(u8::BITS - self.0.leading_zeros()) as u8).filter(move |&row| self.contains(row))
    }

    /// Returns the index of `row` in [`Self::iter`].
    pub fn find_index(self, row: u8) -> Option<usize> {
        self.contains(row).then(|| (self & Self::from_count(row)).len())
    }
}

impl fmt::Display for RowSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.iter().map(|row| row.to_string())).join(", "))
    }
}

impl FromIterator<u8> for RowSet {
    fn from_iter<Rows: IntoIterator<Item = u8>>(rows: Rows) -> Self {
        rows.into_iter().map(Self::from_row).fold(Self::default(), BitOr::bitor)
    }
}

impl BitAnd for RowSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for RowSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for RowSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl RowRoles {
    /// Returns the roles of a new cluster, in which every row votes.
    pub fn new(row_count: u8) -> Self {
        let all = RowSet::from_count(row_count);
        Self { all, voting: all, target: RowSet::default(), removing: RowSet::default() }
    }

    pub fn get_active_rows(self) -> RowSet {
        self.voting | self.target
    }

    pub fn get_learner_rows(self) -> RowSet {
        self.all - self.get_active_rows()
    }

    pub fn is_joint(self) -> bool {
        !self.target.is_empty()
    }

    /// Yields each set of rows of which a quorum contains a majority.
    pub fn iter_majority_sets(self) -> impl Iterator<Item = RowSet> + Clone {
        std::iter::once(self.voting).chain(self.is_joint().then_some(self.target))
    }

    pub fn is_quorum(self, rows: RowSet) -> bool {
        self.iter_majority_sets().all(|set| (set & rows).len() * 2 > set.len())
    }

    pub fn apply_step(self, step: RowStep) -> Self {
        let target = RowSet::default();
        match step {
            RowStep::Start(target) => Self { target, ..self },
            RowStep::Cancel => Self { target, ..self },
            RowStep::Finish => Self { voting: self.target, target, ..self },
            RowStep::Drop(row) => {
                let row = RowSet::from_row(row);
                Self { all: self.all - row, removing: self.removing - row, ..self }
            }
        }
    }
}

impl ClusterConfig {
    pub fn get_row_roles(&self) -> RowRoles {
        self.row_roles.unwrap_or_else(|| RowRoles::new(self.row_count))
    }

    /// Keeps each row's replicas. Those of a row that `roles` lacks are dropped.
    pub fn set_row_roles(&mut self, roles: RowRoles) {
        self.assign_replicas(roles, |_| unreachable!("{roles:?} has a new row"));
    }

    /// Gives the nodes of `row`, which must be in `nodes`, equal shares of the shards.
    pub fn add_learner_row(&mut self, row: u8, region: Option<&str>) {
        let records = self.nodes.iter().filter(|node| node.row == row && node.accepts_replicas);
        let nodes = Vec::from_iter(records.map(|node| node.id));
        let shards = order_shards(self.get_shard_count(), row, nodes.len());
        let mut owners = vec![nodes[0]; shards.len()];
        for (index, shard) in shards.iter().enumerate() {
            owners[shard.to_index()] = nodes[index * nodes.len() / shards.len()];
        }
        let roles = self.get_row_roles();
        let roles = RowRoles { all: roles.all | RowSet::from_row(row), ..roles };
        self.assign_replicas(roles, |shard| owners[shard.to_index()]);
        region.inspect(|name| self.row_regions.set_region(row, name));
    }

    fn assign_replicas(&mut self, roles: RowRoles, get_new_replica: impl Fn(ShardId) -> NodeId) {
        assert!(
            !roles.voting.is_empty() && roles.get_active_rows().is_subset(roles.all),
            "{roles:?} has no voting row, or an active row that does not exist"
        );
        for shard in self.get_shard_count().iter_shards() {
            let get_replica =
                |row| self.find_row_replica(shard, row).unwrap_or_else(|| get_new_replica(shard));
            let [replicas, learners] = [roles.get_active_rows(), roles.get_learner_rows()]
                .map(|rows| rows.iter().map(get_replica).collect());
            let placement = &mut self.shards[shard.to_index()];
            (placement.replicas, placement.learners) = (replicas, learners);
        }
        self.row_regions.retain_rows(roles.all);
        (self.row_roles, self.row_count) = (Some(roles), roles.all.len() as u8);
    }

    /// Returns whether the active replicas of `shard` for which `is_counted` holds are a quorum.
    pub fn has_quorum(&self, shard: ShardId, is_counted: impl Fn(NodeId) -> bool) -> bool {
        let counted = self.iter_active_replicas(shard).filter(|&(_, node)| is_counted(node));
        self.get_row_roles().is_quorum(counted.map(|(row, _)| row).collect())
    }

    /// Returns the greatest value that a quorum of the replicas of `shard` reaches.
    pub fn find_quorum_value<Value: Ord + Copy>(
        &self,
        shard: ShardId,
        get_value: impl Fn(NodeId) -> Value,
    ) -> Option<Value> {
        let replicas = self.iter_active_replicas(shard);
        let mut values = Vec::from_iter(replicas.map(|(row, node)| (get_value(node), row)));
        values.sort_unstable();
        let (roles, mut rows) = (self.get_row_roles(), RowSet::default());
        values.into_iter().rev().find_map(|(value, row)| {
            rows = rows | RowSet::from_row(row);
            roles.is_quorum(rows).then_some(value)
        })
    }

    /// Returns each set of one shard's replicas of which a quorum contains a majority.
    pub fn list_replica_groups(&self) -> Vec<Vec<NodeId>> {
        let list_group = |shard, rows: RowSet| {
            rows.iter().filter_map(|row| self.find_row_replica(shard, row)).collect()
        };
        let sets = self.get_row_roles().iter_majority_sets();
        (self.get_shard_count().iter_shards())
            .flat_map(|shard| sets.clone().map(move |rows| list_group(shard, rows)))
            .collect()
    }

    /// Yields the row and the node of each active replica of `shard`.
    pub fn iter_active_replicas(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (u8, NodeId)> + Clone + '_ {
        let replicas = self.get_placement(shard).replicas.iter().copied();
        self.get_row_roles().get_active_rows().iter().zip(replicas)
    }

    /// Returns the active replica or the learner of `shard` in `row`, or `None` without such a row.
    pub fn find_row_replica(&self, shard: ShardId, row: u8) -> Option<NodeId> {
        let (roles, placement) = (self.get_row_roles(), self.get_placement(shard));
        match roles.get_active_rows().find_index(row) {
            Some(index) => placement.replicas.get(index).copied(),
            None => placement.learners.get(roles.get_learner_rows().find_index(row)?).copied(),
        }
    }

    /// Yields each shard with its active replica or learner in `row`.
    pub fn iter_row_replicas(&self, row: u8) -> impl Iterator<Item = (ShardId, NodeId)> + '_ {
        let shards = self.get_shard_count().iter_shards();
        shards.filter_map(move |shard| Some((shard, self.find_row_replica(shard, row)?)))
    }

    pub fn list_row_nodes(&self, rows: RowSet) -> Vec<NodeId> {
        self.nodes.iter().filter(|node| rows.contains(node.row)).map(|node| node.id).collect()
    }

    pub fn create_row_removal(&self, rows: RowSet) -> AdminCommand {
        AdminCommand::RemoveRows { rows, nodes: self.list_row_nodes(rows) }
    }

    pub fn is_in_learner_row(&self, node: NodeId) -> bool {
        let rows = self.get_row_roles().get_learner_rows();
        !rows.is_empty() && self.find_node(node).is_some_and(|record| rows.contains(record.row))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joint_quorum_has_a_majority_of_both_sets() {
        let joint = RowRoles { target: RowSet::from_iter([0, 2, 4]), ..RowRoles::new(5) };
        for (rows, expected) in [([0, 2, 3], true), ([0, 1, 3], false), ([0, 2, 2], false)] {
            assert_eq!(joint.is_quorum(RowSet::from_iter(rows)), expected, "rows={rows:?}");
        }
        assert!(RowRoles::new(5).is_quorum(RowSet::from_iter([0, 1, 3])));
    }
}

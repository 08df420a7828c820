//! Keeps faults that destroy data within the promise: a minority of every shard's replicas and of
//! the sequencer's voters, where a node counts until it has recovered.

use std::collections::BTreeSet;

use mergeledger_types::NodeId;

use crate::Cluster;
use crate::fault::{Action, NodeAction};

#[derive(Default)]
pub(crate) struct DataLossBudget {
    /// Nodes with an emptied, rolled-back or destroyed disk that have not recovered.
    recovering: BTreeSet<NodeId>,
    /// Corruption stays latent until a read or the scrub finds it, and the scrub does not cover the
    /// logs. So only a new disk is certain to end it. Each node of a row with wrong data counts too.
    corrupted: BTreeSet<NodeId>,
    corrupted_backups: BTreeSet<NodeId>,
    /// Those since `recovering` was last empty. A status omits the outgoing voters of a change,
    /// although a recovery needs their majority until the change is known to be committed.
    voter_sets: BTreeSet<Vec<NodeId>>,
}

impl DataLossBudget {
    pub fn get_corrupted_nodes(&self) -> &BTreeSet<NodeId> {
        &self.corrupted
    }

    /// Returns whether `action` may be applied now, and if so accounts for it.
    pub fn admit_action(&mut self, action: &Action, cluster: &Cluster) -> bool {
        self.recovering.retain(|&node| !cluster.has_recovered(node) && !cluster.is_removed(node));
        self.corrupted.retain(|&node| !cluster.is_removed(node));
        self.corrupted.extend(list_row_nodes(cluster.find_suspect_row(), cluster));
        if self.recovering.is_empty() {
            self.voter_sets.clear();
        }
        let &Action::Node(node, action) = action else { return true };
        let row = cluster.get_record(node).row;
        let is_wrong_data =
            matches!(action, NodeAction::Miscompute(Some(_)) | NodeAction::InstallForeignDisk);
        let is_corrupted = match action {
            // Two rows with the same fault would verify each other.
            _ if is_wrong_data && cluster.find_suspect_row().is_some_and(|it| it != row) => {
                return false;
            }
            _ if is_wrong_data => true,
            NodeAction::SaveBackup => {
                set_membership(&mut self.corrupted_backups, node, self.corrupted.contains(&node));
                return true;
            }
            // A process that has yet to register could supersede its own successor.
            NodeAction::Supersede if !cluster.has_recovered(node) => return false,
            NodeAction::EmptyDisk | NodeAction::Supersede | NodeAction::Destroy => false,
            NodeAction::RestoreBackup => self.corrupted_backups.contains(&node),
            NodeAction::CorruptDisk => true,
            _ => return true,
        };
        let mut faulty = &self.recovering | &self.corrupted;
        faulty.insert(node);
        let mut latent = self.corrupted.clone();
        set_membership(&mut latent, node, is_corrupted);
        latent.extend(list_row_nodes(
            cluster.find_suspect_row().or(is_wrong_data.then_some(row)),
            cluster,
        ));
        faulty.extend(&latent);
        self.voter_sets.extend(cluster.list_voter_sets());
        let keeps_majority = |voters: &Vec<NodeId>| has_voter_majority(voters, &faulty, &latent);
        if !is_minority(&faulty, &latent, cluster) || !self.voter_sets.iter().all(keeps_majority) {
            return false;
        }
        self.corrupted = latent;
        self.recovering.insert(node);
        true
    }
}

/// Returns whether every shard and the voters keep a majority without the nodes in `lost`. The
/// nodes in `possible_voters` count as voters, because the sequencer may choose them later.
pub(crate) fn is_minority(
    lost: &BTreeSet<NodeId>,
    possible_voters: &BTreeSet<NodeId>,
    cluster: &Cluster,
) -> bool {
    let config = cluster.get_config();
    let has_row_majority = |nodes: &mut dyn Iterator<Item = NodeId>| {
        let lost_nodes = nodes.filter(|node| lost.contains(node));
        let rows: BTreeSet<_> = lost_nodes.map(|node| cluster.get_record(node).row).collect();
        rows.len() < config.get_quorum_size()
    };
    // A move can put any two nodes of different rows into one shard.
    let has_shard_majorities = if cluster.may_move_replicas() {
        has_row_majority(&mut lost.iter().copied())
    } else {
        config.shards.iter().all(|placement| has_row_majority(&mut placement.iter_holders()))
    };
    let voter_sets = cluster.list_voter_sets();
    has_shard_majorities
        && !voter_sets.is_empty()
        && voter_sets.iter().all(|voters| has_voter_majority(voters, lost, possible_voters))
}

fn has_voter_majority(
    voters: &[NodeId],
    lost: &BTreeSet<NodeId>,
    possible_voters: &BTreeSet<NodeId>,
) -> bool {
    let is_voter = |node: &&NodeId| voters.contains(node) || possible_voters.contains(node);
    2 * lost.iter().filter(is_voter).count() < voters.len()
}

fn set_membership(set: &mut BTreeSet<NodeId>, node: NodeId, is_member: bool) {
    if is_member {
        set.insert(node);
    } else {
        set.remove(&node);
    }
}

fn list_row_nodes(row: Option<u8>, cluster: &Cluster) -> Vec<NodeId> {
    let mut nodes = cluster.list_nodes();
    nodes.retain(|&node| Some(cluster.get_record(node).row) == row);
    nodes
}

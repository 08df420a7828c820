//! The health of a cluster, derived from its configuration and from every node's own status.

use std::collections::BTreeSet;
use std::{fmt, time::Duration};

use indicatif::HumanBytes;
use mergeledger_client::{Client, ClientError, ClusterConfig, NodeRecord, NodeStatus};
use mergeledger_protocol::archive::LedgerState;
use mergeledger_types::{BlockNumber, Lineage, NodeId};
use serde::Serialize;

use crate::archive_health::{ArchiveHealth, find_ledger_state, find_restorable_block};
use crate::deployment::{ensure_one_row_per_host, ensure_one_row_per_machine};
use crate::indexer_health::IndexerHealth;
use crate::output::{Table, join_items};

/// Statuses are sampled at different instants, and a block takes time to execute.
const MAX_NORMAL_LAG_INTERVAL_COUNT: u32 = 3;
const RESAMPLE_DELAY: Duration = Duration::from_millis(1500);

#[derive(Serialize)]
pub struct ClusterHealth {
    pub state: ClusterState,
    pub ledger_state: LedgerState,
    /// The newest cut that any node knows, or has stored.
    pub block: BlockNumber,
    pub row_count: u8,
    pub shard_count: usize,
    /// How many more nodes may fail, in the worst case, before the ledger halts.
    pub tolerable_failure_count: usize,
    /// The same for whole regions. It is `None` unless the rows have regions.
    pub tolerable_region_failure_count: Option<usize>,
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    pub waiting_for: BTreeSet<String>,
    /// Pairs of running nodes that share a majority, and do not hear from each other.
    pub failed_links: Vec<[NodeId; 2]>,
    pub lagging_nodes: Vec<NodeId>,
    pub substituted_nodes: Vec<NodeId>,
    /// Without the sequencer's leader, the pending moves are unknown and count as none.
    pub has_leader_answered: bool,
    pub pending_move_count: usize,
    /// Unreachable nodes that lack their share of the replicas.
    pub unreachable_destinations: Vec<NodeId>,
    pub archive: Option<ArchiveHealth>,
    /// The last block that a restore would reach.
    pub restorable_block: Option<BlockNumber>,
    pub backup_error: Option<String>,
    /// The ledger that this one was restored from, and its last restored block.
    pub restored_lineage: Option<Lineage>,
    pub restored_block: Option<BlockNumber>,
    pub indexer: Option<IndexerHealth>,
    /// Nodes that have found an ID with two outcomes since their start.
    pub duplicate_id_nodes: Vec<NodeId>,
    /// Nodes whose host or machine also has a node of another row.
    pub shared_host_nodes: Vec<NodeId>,
    pub nodes: Vec<NodeHealth>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ClusterState {
    Healthy,
    /// A node, the archive, the backup or the indexer has a fault, but the ledger commits.
    Degraded,
    /// A shard or the sequencer has no serving majority, or the ledger is sealed or fenced.
    Unavailable,
}

#[derive(Serialize)]
pub struct NodeHealth {
    pub id: NodeId,
    pub row: u8,
    pub region: Option<String>,
    pub address: String,
    /// `serving`, `disputed`, `corrupt`, `recovering`, `ended` or `unreachable`.
    pub state: &'static str,
    pub lag_blocks: Option<u64>,
    pub status: Option<NodeStatus>,
}

type NodeSample = (NodeRecord, Result<NodeStatus, ClientError>);

impl ClusterHealth {
    pub async fn fetch(client: &Client) -> Self {
        let mut samples = client.get_node_statuses().await;
        // The seed's configuration may have been old.
        if !samples.iter().map(|sample| &sample.0).eq(&client.get_cached_config().nodes) {
            samples = client.get_node_statuses().await;
        }
        let config = client.get_cached_config();
        let health = Self::assess_samples(&config, samples, None);
        let is_inconclusive = health.state == ClusterState::Unavailable
            && health.nodes.iter().any(|node| node.status.is_none())
            && health.nodes.iter().any(|node| node.status.as_ref().is_some_and(|it| it.is_serving));
        if !is_inconclusive && health.failed_links.is_empty() {
            return health;
        }
        // A second sample shows whether blocks complete, and whether a node had only just started.
        tokio::time::sleep(RESAMPLE_DELAY + config.block_interval).await;
        Self::assess_samples(&config, client.get_node_statuses().await, Some(health.block))
    }

    pub async fn fetch_with_indexer(client: &Client) -> Self {
        let mut health = Self::fetch(client).await;
        health.indexer = IndexerHealth::fetch(client, health.block).await;
        let has_error = health.indexer.as_ref().is_some_and(|indexer| indexer.error.is_some());
        if has_error && health.state == ClusterState::Healthy {
            health.state = ClusterState::Degraded;
        }
        health
    }

    /// `previous_block` is the newest cut of an earlier sample.
    fn assess_samples(
        config: &ClusterConfig,
        samples: Vec<NodeSample>,
        previous_block: Option<BlockNumber>,
    ) -> Self {
        let statuses = || samples.iter().filter_map(|sample| sample.1.as_ref().ok());
        let newest = statuses()
            .max_by_key(|status| (status.last_cut_block, status.is_serving))
            .cloned()
            .unwrap_or_default();
        let serving_nodes: BTreeSet<_> =
            statuses().filter(|status| status.is_serving).map(|status| status.node).collect();
        let is_voting = |status: &&NodeStatus| status.sequencer.waiting_for.is_none();
        let voting_nodes = statuses().filter(is_voting).map(|status| status.node).collect();
        let failed_links = list_failed_links(statuses());
        let voter_margin =
            count_spare_members(&newest.sequencer.voters, &voting_nodes, &failed_links);
        let groups = (config.shards.iter().map(|shard| (&shard.replicas, &serving_nodes)))
            .chain([(&newest.sequencer.voters, &voting_nodes)]);
        let margins =
            groups.clone().map(|(members, up)| count_spare_members(members, up, &failed_links));
        let region_margin = groups
            .map(|(members, up)| count_spare_regions(config, members, up, &failed_links))
            .min();
        // Nodes that only this command cannot reach still complete blocks.
        let may_serve =
            |sample: &&NodeSample| sample.1.as_ref().ok().is_none_or(|it| it.is_serving);
        let possible_nodes = samples.iter().filter(may_serve).map(|sample| sample.0.id).collect();
        let is_committing = previous_block.is_some_and(|block| newest.watermark > block)
            && (config.shards.iter())
                .all(|shard| count_spare_members(&shard.replicas, &possible_nodes, &[]).is_some());
        let margin = margins.min().flatten().or(is_committing.then_some(0));
        let ledger_state = find_ledger_state(statuses());
        let is_closed = matches!(ledger_state, LedgerState::Sealing { .. } | LedgerState::Ended(_));
        let margin = margin.filter(|_| !is_closed);
        // A node that is cut off from a working quorum would advise declaring healthy voters lost.
        let describe_wait = |status: &NodeStatus| {
            let reason = status.sequencer.waiting_for.clone()?;
            if voter_margin.is_none() && !is_committing {
                return Some(reason);
            }
            let action =
                if status.has_full_disk { "get free disk space" } else { "rejoin the sequencer" };
            Some(format!("node {} to {action}", status.node))
        };
        let waiting_for: BTreeSet<_> = statuses().filter_map(describe_wait).collect();

        let has_corruption = statuses().any(|status| status.corrupt_replica_count > 0);
        let archive = ArchiveHealth::from_statuses(statuses());
        let has_archive_error = archive.as_ref().is_some_and(ArchiveHealth::is_degraded);
        let has_duplicate_id = |status: &&NodeStatus| status.counters.duplicate_id_count > 0;
        let duplicate_id_nodes: Vec<_> =
            statuses().filter(has_duplicate_id).map(|status| status.node).collect();

        let restorable_block = find_restorable_block(statuses());
        let backup_error = statuses().find_map(|status| status.backup.as_ref()?.error.clone());
        let running_nodes = Vec::from_iter(
            samples.iter().filter_map(|(record, status)| Some((record, status.as_ref().ok()?))),
        );
        let shares_host = |node: &&NodeRecord| {
            ensure_one_row_per_host(node, &config.nodes).is_err()
                || ensure_one_row_per_machine(node, &running_nodes).is_err()
        };
        let shared_host_nodes: Vec<_> =
            config.nodes.iter().filter(shares_host).map(|node| node.id).collect();
        let has_fault = has_corruption
            || !shared_host_nodes.is_empty()
            || has_archive_error
            || !failed_links.is_empty()
            || backup_error.is_some()
            || statuses().any(|status| status.is_history_behind)
            || !duplicate_id_nodes.is_empty();
        // A deposed leader may still answer, with an older cut.
        let moves = (statuses().filter(|status| status.sequencer.pending_moves.is_some()))
            .max_by_key(|status| status.last_cut_block)
            .and_then(|status| status.sequencer.pending_moves.clone());

        let block = statuses()
            .filter_map(|status| status.stored_block)
            .max()
            .filter(|_| newest.last_cut_block == BlockNumber(0))
            .unwrap_or(newest.last_cut_block);
        let nodes: Vec<_> =
            samples.into_iter().map(|sample| NodeHealth::new(config, sample, block)).collect();
        let max_lag =
            config.count_max_blocks(config.block_interval * MAX_NORMAL_LAG_INTERVAL_COUNT);
        let is_lagging = |node: &&NodeHealth| node.lag_blocks > Some(max_lag);
        Self {
            state: match margin {
                None => ClusterState::Unavailable,
                Some(_) if serving_nodes.len() < nodes.len() || !waiting_for.is_empty() => {
                    ClusterState::Degraded
                }
                Some(_) if has_fault => ClusterState::Degraded,
                Some(_) => ClusterState::Healthy,
            },
            block,
            ledger_state,
            row_count: config.row_count,
            shard_count: config.shards.len(),
            tolerable_failure_count: margin.unwrap_or(0),
            tolerable_region_failure_count: (!config.row_regions.0.is_empty())
                .then(|| margin.and(region_margin).unwrap_or(0)),
            leader: newest.sequencer.leader,
            voters: newest.sequencer.voters,
            waiting_for,
            failed_links,
            lagging_nodes: nodes.iter().filter(is_lagging).map(|node| node.id).collect(),
            substituted_nodes: newest.routes.substituted_nodes,
            has_leader_answered: moves.is_some(),
            pending_move_count: moves.as_ref().map_or(0, |moves| moves.move_count),
            unreachable_destinations: moves.unwrap_or_default().unreachable_destinations,
            archive,
            restorable_block,
            backup_error,
            restored_lineage: config.origin.map(|origin| origin.lineage),
            restored_block: config.origin.map(|origin| origin.restored_block),
            indexer: None,
            duplicate_id_nodes,
            shared_host_nodes,
            nodes,
        }
    }

    pub fn create_node_table(&self) -> Table<9> {
        let mut table = Table::new([
            "NODE",
            "ROW",
            "ADDRESS",
            "STATE",
            "REPLICAS",
            "LAG",
            "ACCOUNTS",
            "STORED",
            "DISK FREE",
        ]);
        for NodeHealth { id, row, region, address, state, lag_blocks, status } in &self.nodes {
            let details = status.as_ref().map(|status| {
                [
                    format!("{}/{}", status.serving_replica_count, status.replica_count),
                    lag_blocks.unwrap_or(0).to_string(),
                    status.account_count.to_string(),
                    HumanBytes(status.log_bytes + status.history_bytes).to_string(),
                    HumanBytes(status.disk_free_bytes).to_string(),
                ]
            });
            let [replicas, lag, accounts, stored, free] = &details.unwrap_or_default();
            let row = &region.as_ref().map_or(row.to_string(), |name| format!("{row} ({name})"));
            table.add_row([id, row, address, state, replicas, lag, accounts, stored, free]);
        }
        table
    }
}

impl NodeHealth {
    fn new(
        config: &ClusterConfig,
        (record, status): NodeSample,
        newest_block: BlockNumber,
    ) -> Self {
        let status = status.ok();
        // The statuses of a large cluster can be seconds apart, and a serving node has recent cuts.
        let compute_lag = |status: &NodeStatus| {
            let block = if status.is_serving { status.last_cut_block } else { newest_block };
            block.0.saturating_sub(status.finished_block.0)
        };
        Self {
            id: record.id,
            row: record.row,
            region: config.row_regions.find_region(record.row).map(String::from),
            address: record.address,
            state: match &status {
                Some(status) if status.disputed_replica_count > 0 => "disputed",
                Some(status) if status.sequencer.ledger_state.find_end().is_some() => "ended",
                Some(status) if status.corrupt_replica_count > 0 => "corrupt",
                Some(status) if status.is_serving => "serving",
                Some(_) => "recovering",
                None => "unreachable",
            },
            lag_blocks: status.as_ref().map(compute_lag),
            status,
        }
    }
}

impl fmt::Display for ClusterHealth {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { state, block, row_count, shard_count, tolerable_failure_count, .. } = self;
        let state = format!("{state:?}").to_lowercase();
        writeln!(output, "Cluster     {state} at block {block}")?;
        match self.ledger_state {
            LedgerState::Ended(end) => writeln!(output, "Ended       {end}")?,
            LedgerState::Sealing { block } => writeln!(
                output,
                "Sealing     no payment is accepted; the ledger ends once block {block} is restorable"
            )?,
            LedgerState::Open | LedgerState::AwaitingHead => {}
        }
        writeln!(output, "Layout      {shard_count} shards x {row_count} replicas")?;
        write!(output, "Tolerates   {tolerable_failure_count} more node failure(s)")?;
        match self.tolerable_region_failure_count {
            Some(count) => writeln!(output, ", or {count} region failure(s)")?,
            None => writeln!(output)?,
        }
        let leader = self.leader.map_or("none".to_owned(), |leader| leader.to_string());
        writeln!(output, "Sequencer   leader {leader}, voters {}", join_items(&self.voters))?;
        if let Some((lineage, block)) = self.restored_lineage.zip(self.restored_block) {
            writeln!(output, "Restored    from lineage {lineage}, through block {block}")?;
        }
        if self.archive.is_none() && self.nodes.iter().any(|node| node.status.is_some()) {
            writeln!(output, "Archive     none: this ledger has no archive, and so no backup")?;
        }
        self.archive.iter().try_for_each(|archive| archive.fmt(output))?;
        if let Some(block) = self.restorable_block {
            writeln!(output, "Backup      restorable through block {block}")?;
        } else if self.archive.is_some() {
            writeln!(output, "Backup      no block is known to be restorable")?;
        }
        if let Some(error) = &self.backup_error {
            writeln!(output, "Backup      failing: {error}")?;
        }
        self.indexer.iter().try_for_each(|indexer| indexer.fmt(output))?;
        if !self.duplicate_id_nodes.is_empty() {
            let nodes = join_items(&self.duplicate_id_nodes);
            writeln!(
                output,
                "Duplicates  nodes {nodes} found an ID with two outcomes; run `audit`"
            )?;
        }
        if !self.shared_host_nodes.is_empty() {
            let nodes = join_items(&self.shared_host_nodes);
            writeln!(
                output,
                "Hosts       nodes {nodes} share a host with another row; replace them"
            )?;
        }
        for reason in &self.waiting_for {
            writeln!(output, "Waiting for {reason}")?;
        }
        for [left, right] in &self.failed_links {
            writeln!(output, "No link     between nodes {left} and {right}")?;
        }
        if !self.lagging_nodes.is_empty() {
            writeln!(output, "Lagging     nodes {}", join_items(&self.lagging_nodes))?;
        }
        let statuses = self.nodes.iter().filter_map(|node| node.status.as_ref());
        for NodeStatus { node, .. } in statuses.filter(|status| status.is_history_behind) {
            writeln!(output, "Overloaded  node {node} cannot write history as fast as it grows")?;
        }
        if !self.substituted_nodes.is_empty() {
            writeln!(output, "Substituted nodes {}", join_items(&self.substituted_nodes))?;
        }
        if self.pending_move_count > 0 {
            writeln!(output, "Moving      {} replicas remain", self.pending_move_count)?;
        }
        for node in &self.unreachable_destinations {
            writeln!(
                output,
                "Unbalanced  until node {node} is started, has free disk space, or is removed"
            )?;
        }
        write!(output, "\n{}", self.create_node_table())
    }
}

fn list_failed_links<'a>(statuses: impl Iterator<Item = &'a NodeStatus>) -> Vec<[NodeId; 2]> {
    let list_links =
        |status: &'a NodeStatus| status.silent_peers.iter().map(|&peer| [status.node, peer]);
    let links: BTreeSet<_> = statuses.flat_map(list_links).collect();
    links
        .iter()
        .copied()
        .filter(|&[left, right]| left < right && links.contains(&[right, left]))
        .collect()
}

/// Returns how many members are up beyond a majority, or `None` without a majority. Each failed link
/// counts as one further member, but a third node can bridge it.
fn count_spare_members(
    members: &[NodeId],
    up_nodes: &BTreeSet<NodeId>,
    failed_links: &[[NodeId; 2]],
) -> Option<usize> {
    let is_up_member = |node: &NodeId| members.contains(node) && up_nodes.contains(node);
    let up_count = members.iter().filter(|member| up_nodes.contains(member)).count();
    let link_count = failed_links.iter().filter(|link| link.iter().all(is_up_member)).count();
    Some(up_count.checked_sub(members.len() / 2 + 1)?.saturating_sub(link_count))
}

/// Returns how many regions may fail, those with the most members first, while a majority remains.
fn count_spare_regions(
    config: &ClusterConfig,
    members: &[NodeId],
    up_nodes: &BTreeSet<NodeId>,
    failed_links: &[[NodeId; 2]],
) -> usize {
    let find_region = |&node: &NodeId| config.row_regions.find_region(config.find_node(node)?.row);
    let count_up_members = |region| {
        members.iter().filter(|it| up_nodes.contains(it) && find_region(it) == Some(region)).count()
    };
    let mut counts =
        Vec::from_iter(config.row_regions.list_regions().into_iter().map(count_up_members));
    counts.sort_unstable();
    let spare_count = count_spare_members(members, up_nodes, failed_links).unwrap_or(0);
    let subtract_region = |spare_count: &mut usize, count: &usize| {
        *spare_count = spare_count.checked_sub(*count)?;
        Some(())
    };
    counts.iter().rev().scan(spare_count, subtract_region).count()
}

#[cfg(test)]
mod tests {
    use mergeledger_client::PendingMoves;
    use mergeledger_types::{ClusterId, ShardCount};

    use super::*;

    fn create_record(id: u32) -> NodeRecord {
        let row = ((id - 1) % 3) as u8;
        NodeRecord {
            id: NodeId(id),
            row,
            address: format!("host-{id}:7400"),
            accepts_replicas: true,
        }
    }

    /// Nodes 1 to 3 share half of the shards, and nodes 4 to 6 the other half.
    fn create_config() -> ClusterConfig {
        let nodes = (1..=6).map(create_record).collect();
        ClusterConfig::new(ClusterId(1), nodes, 3, ShardCount(12), Duration::ZERO)
    }

    #[test]
    fn state_follows_smallest_majority() {
        let config = create_config();
        for (down_nodes, expected) in [
            (&[][..], (ClusterState::Healthy, 1)),
            (&[6], (ClusterState::Degraded, 0)),
            (&[1, 5], (ClusterState::Degraded, 0)),
            (&[5, 6], (ClusterState::Unavailable, 0)),
            (&[1, 4], (ClusterState::Unavailable, 0)),
        ] {
            let create_sample = |record: &NodeRecord| {
                let mut status =
                    NodeStatus { node: record.id, is_serving: true, ..Default::default() };
                status.sequencer.voters = [1, 2, 4].map(NodeId).to_vec();
                let is_up = !down_nodes.contains(&record.id.0);
                (record.clone(), is_up.then_some(status).ok_or(ClientError::Timeout))
            };
            let samples = config.nodes.iter().map(create_sample).collect();
            let health = ClusterHealth::assess_samples(&config, samples, None);
            assert_eq!((health.state, health.tolerable_failure_count), expected, "{down_nodes:?}");
        }
    }

    #[test]
    fn region_tolerance_assumes_the_loss_of_the_largest_region() {
        for (regions, down_nodes, expected) in [
            ("aabbc", &[][..], Some(1)),
            ("aabbc", &[5], Some(0)),
            ("abcde", &[], Some(2)),
            ("abcde", &[1], Some(1)),
            ("aaabb", &[], Some(0)),
            ("abcde", &[1, 2, 3], Some(0)),
            ("", &[], None),
        ] {
            let nodes = (1..=5).map(|id| NodeRecord { row: id as u8 - 1, ..create_record(id) });
            let mut config =
                ClusterConfig::new(ClusterId(1), nodes.collect(), 5, ShardCount(2), Duration::ZERO);
            config.row_regions.0 = regions.chars().map(String::from).collect();
            let create_sample = |record: &NodeRecord| {
                let mut status =
                    NodeStatus { node: record.id, is_serving: true, ..Default::default() };
                status.sequencer.voters = (1..=5).map(NodeId).collect();
                let is_up = !down_nodes.contains(&record.id.0);
                (record.clone(), is_up.then_some(status).ok_or(ClientError::Timeout))
            };
            let samples = config.nodes.iter().map(create_sample).collect();
            let health = ClusterHealth::assess_samples(&config, samples, None);
            assert_eq!(health.tolerable_region_failure_count, expected, "{regions} {down_nodes:?}");
        }
    }

    #[test]
    fn host_with_two_rows_degrades_the_cluster() {
        let mut config = create_config();
        config.nodes[1].address = "host-1:7402".to_owned();
        let create_sample = |record: &NodeRecord| {
            let mut status = NodeStatus { node: record.id, is_serving: true, ..Default::default() };
            status.sequencer.voters = [1, 2, 3].map(NodeId).to_vec();
            (record.clone(), Ok(status))
        };
        let samples = config.nodes.iter().map(create_sample).collect();
        let health = ClusterHealth::assess_samples(&config, samples, None);
        assert_eq!(health.state, ClusterState::Degraded);
        assert_eq!(health.shared_host_nodes, [1, 2].map(NodeId));
    }

    #[test]
    fn machine_with_two_names_degrades_the_cluster_only_if_its_rows_differ() {
        let config = create_config();
        for (colocated_nodes, expected) in [([1, 2], &[1, 2][..]), ([1, 4], &[])] {
            let create_sample = |record: &NodeRecord| {
                let machine = if colocated_nodes.contains(&record.id.0) { 0 } else { record.id.0 };
                let mut status =
                    NodeStatus { node: record.id, is_serving: true, ..Default::default() };
                status.sequencer.voters = [1, 2, 3].map(NodeId).to_vec();
                status.machine_id = Some(machine.to_string());
                (record.clone(), Ok(status))
            };
            let samples = config.nodes.iter().map(create_sample).collect();
            let health = ClusterHealth::assess_samples(&config, samples, None);
            assert_eq!(Vec::from_iter(health.shared_host_nodes.iter().map(|it| it.0)), expected);
            assert_eq!(health.state == ClusterState::Healthy, expected.is_empty());
        }
    }

    /// `edit_status` returns whether the node is reachable.
    fn assess_statuses(
        previous_block: Option<u64>,
        edit_status: impl Fn(&mut NodeStatus) -> bool,
    ) -> ClusterHealth {
        let config = create_config();
        let create_sample = |record: &NodeRecord| {
            let mut status = NodeStatus { node: record.id, is_serving: true, ..Default::default() };
            status.sequencer.voters = [1, 2, 3].map(NodeId).to_vec();
            (record.clone(), edit_status(&mut status).then_some(status).ok_or(ClientError::Timeout))
        };
        let samples = config.nodes.iter().map(create_sample).collect();
        ClusterHealth::assess_samples(&config, samples, previous_block.map(BlockNumber))
    }

    #[test]
    fn failed_link_counts_against_the_tolerance() {
        let health = assess_statuses(None, |status| {
            if let id @ (2 | 3) = status.node.0 {
                status.silent_peers.push(NodeId(5 - id));
            }
            true
        });
        assert_eq!((health.state, health.tolerable_failure_count), (ClusterState::Degraded, 0));
        assert!(health.to_string().contains("between nodes 2 and 3"));
    }

    #[test]
    fn full_disk_is_named_beside_a_quorum() {
        let health = assess_statuses(None, |status| {
            status.has_full_disk = status.node == NodeId(3);
            status.sequencer.waiting_for = status.has_full_disk.then(String::new);
            true
        });
        assert_eq!(health.waiting_for, ["node 3 to get free disk space".to_owned()].into());
    }

    #[test]
    fn unreachable_majority_is_unavailable_only_if_no_block_completes() {
        for (watermark, expected) in [(7, ClusterState::Unavailable), (8, ClusterState::Degraded)] {
            let health = assess_statuses(Some(7), |status| {
                status.watermark = BlockNumber(watermark);
                status.node == NodeId(1)
            });
            assert_eq!((health.state, health.tolerable_failure_count), (expected, 0));
        }
    }

    #[test]
    fn faults_beside_the_payment_path_degrade_the_state() {
        let config = create_config();
        for (fields, expected) in [
            (r#"{"archive": {"lag_millis": 25000}}"#, ClusterState::Healthy),
            (r#"{"archive": {"lag_millis": 61000}}"#, ClusterState::Degraded),
            (r#"{"backup": {"error": "denied"}}"#, ClusterState::Degraded),
            (r#"{"counters": {"duplicate_id_count": 1}}"#, ClusterState::Degraded),
        ] {
            let create_sample = |record: &NodeRecord| {
                let fields = serde_json::from_str(fields).unwrap();
                let mut status = NodeStatus { node: record.id, is_serving: true, ..fields };
                status.sequencer.voters = vec![NodeId(1)];
                (record.clone(), Ok(status))
            };
            let samples = config.nodes.iter().map(create_sample).collect();
            assert_eq!(
                ClusterHealth::assess_samples(&config, samples, None).state,
                expected,
                "{fields}"
            );
        }
    }

    #[test]
    fn recovery_advice_appears_only_without_a_quorum() {
        let config = create_config();
        for (waiting_nodes, expected) in
            [(&[1][..], "node 1 to rejoin the sequencer"), (&[1, 2], "advice")]
        {
            let create_sample = |record: &NodeRecord| {
                let mut status = NodeStatus { node: record.id, ..Default::default() };
                status.sequencer.voters = [1, 2, 3].map(NodeId).to_vec();
                status.sequencer.waiting_for =
                    waiting_nodes.contains(&record.id.0).then(|| "advice".to_owned());
                (record.clone(), Ok(status))
            };
            let samples = config.nodes.iter().map(create_sample).collect();
            let health = ClusterHealth::assess_samples(&config, samples, None);
            assert_eq!(health.waiting_for, [expected.to_owned()].into());
        }
    }

    #[test]
    fn moves_are_those_of_the_leader_with_the_newest_cut() {
        let config = create_config();
        for (newest_leader, expected_line) in [
            (1, "Moving      4 replicas remain"),
            (2, "Unbalanced  until node 7 is started, has free disk space, or is removed"),
        ] {
            let create_sample = |record: &NodeRecord| {
                let last_cut_block = BlockNumber((record.id.0 == newest_leader).into());
                let mut status = NodeStatus { last_cut_block, ..Default::default() };
                let moves = match record.id.0 {
                    1 => Some((4, Vec::new())),
                    2 => Some((0, vec![NodeId(7)])),
                    _ => None,
                };
                status.sequencer.pending_moves =
                    moves.map(|(move_count, unreachable_destinations)| PendingMoves {
                        move_count,
                        unreachable_destinations,
                    });
                (record.clone(), Ok(status))
            };
            let samples = config.nodes.iter().map(create_sample).collect();
            let text = ClusterHealth::assess_samples(&config, samples, None).to_string();
            let is_about_moves =
                |line: &&str| line.starts_with("Moving") || line.starts_with("Unbalanced");
            assert_eq!(Vec::from_iter(text.lines().filter(is_about_moves)), [expected_line]);
        }
    }
}

//! Compares the outcomes that the replicas of each shard store, from the newest block backwards.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use mergeledger_protocol::client::{Answer, BlockSelector, HistoryHash, Query};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use crate::{Client, ClientError};

const CONCURRENT_SHARD_COUNT: usize = 8;
/// Without a first block, the comparison ends after about this many operations of all shards.
const DEFAULT_OPERATION_COUNT: u64 = 1 << 24;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HistoryAuditReport {
    /// In every shard, the comparison reached at least this far back.
    pub first_block: BlockNumber,
    pub problems: Vec<String>,
    /// Nodes with a replica that failed to answer.
    pub unreachable_nodes: BTreeSet<NodeId>,
}

impl Client {
    /// Compares the replicas' histories from `last_block` back to `first_block`, or without one over the
    /// newest 16M operations. A block counts while two replicas have not deleted it locally.
    pub async fn audit_histories(
        &self,
        first_block: Option<BlockNumber>,
        last_block: BlockNumber,
    ) -> Result<HistoryAuditReport, ClientError> {
        let config = self.get_config().await?;
        let shard_limit = DEFAULT_OPERATION_COUNT / config.shards.len() as u64;
        let operation_limit = first_block.map_or(shard_limit, |_| u64::MAX);
        let blocks = (first_block.unwrap_or_default().max(BlockNumber(1)), last_block);
        let audits = Vec::from_iter(config.get_shard_count().iter_shards().map(|shard| {
            let replicas = config.get_placement(shard).replicas.clone();
            self.audit_shard_history(shard, replicas, blocks, operation_limit)
        }));
        let mut reports = stream::iter(audits).buffered(CONCURRENT_SHARD_COUNT);
        let mut total = HistoryAuditReport::default();
        while let Some(report) = reports.next().await {
            total.first_block = total.first_block.max(report.first_block);
            total.problems.extend(report.problems);
            total.unreachable_nodes.extend(report.unreachable_nodes);
        }
        Ok(total)
    }

    /// The ranges double while the replicas agree, and halve to find the newest block that differs, that a
    /// replica has deleted, or that exceeds `operation_limit`.
    async fn audit_shard_history(
        &self,
        shard: ShardId,
        mut replicas: Vec<NodeId>,
        (first_block, last_block): (BlockNumber, BlockNumber),
        mut operation_limit: u64,
    ) -> HistoryAuditReport {
        let mut report = HistoryAuditReport { first_block: last_block + 1, ..Default::default() };
        let (mut block_count, mut growth_factor) = (1, 2);
        while replicas.len() > 1 && report.first_block > first_block && operation_limit > 0 {
            let last = report.first_block.saturating_sub(1);
            let first = report.first_block.saturating_sub(block_count).max(first_block);
            let range_limit = if first == last { u64::MAX } else { operation_limit };
            let hash_range = |&node| self.hash_history((shard, node), (first, last), range_limit);
            let results = join_all(replicas.iter().map(hash_range)).await;
            let (mut hashes, mut is_complete) = (Vec::new(), true);
            for (&node, result) in replicas.iter().zip(results) {
                match result {
                    Ok(Some(hash)) => hashes.push((node, hash)),
                    Ok(None) => is_complete = false,
                    Err(_) => _ = report.unreachable_nodes.insert(node),
                }
            }
            replicas.retain(|node| !report.unreachable_nodes.contains(node));
            let difference = hashes.iter().find(|(_, hash)| *hash != hashes[0].1);
            if first < last && (!is_complete || difference.is_some()) {
                (block_count, growth_factor) = ((last.0 - first.0).div_ceil(2), 1);
                continue;
            }
            if let Some((node, _)) = difference {
                let other = hashes[0].0;
                let problem = format!(
                    "shard {shard}: node {node} has other outcomes than node {other} in block {first}"
                );
                report.problems.push(problem);
                break;
            }
            if !is_complete {
                (replicas, growth_factor) = (hashes.iter().map(|(node, _)| *node).collect(), 2);
            }
            if let [(_, hash), _, ..] = hashes[..] {
                report.first_block = first;
                operation_limit = operation_limit.saturating_sub(hash.operation_count);
                block_count *= growth_factor;
            }
        }
        report
    }

    /// Returns `None` if the replica has deleted a block, or the range exceeds `operation_limit`.
    async fn hash_history(
        &self,
        (shard, node): (ShardId, NodeId),
        (first_block, last_block): (BlockNumber, BlockNumber),
        operation_limit: u64,
    ) -> Result<Option<HistoryHash>, ClientError> {
        let mut total =
            HistoryHash { last_block: first_block.saturating_sub(1), ..Default::default() };
        while total.last_block < last_block {
            let query = Query::HashHistory { first_block: total.last_block + 1 };
            let target = Some((node, self.get_timeout()));
            match self.send_query(target, shard, BlockSelector::Exactly(last_block), query).await? {
                Answer::HistoryHash(Some(page)) if page.last_block > total.last_block => {
                    total.last_block = page.last_block;
                    total.operation_count =
                        total.operation_count.saturating_add(page.operation_count);
                    total.hash_sum = total.hash_sum.wrapping_add(page.hash_sum);
                }
                Answer::HistoryHash(None) => return Ok(None),
                _ => return Err(ClientError::UnexpectedResponse),
            }
            if total.operation_count > operation_limit {
                return Ok(None);
            }
        }
        Ok(Some(total))
    }
}

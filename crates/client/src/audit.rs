//! Checks at one block that limits hold, that money is conserved, and that replicas agree.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use mergeledger_protocol::client::{Answer, BlockSelector, Query};
use mergeledger_types::{AssetId, AssetTotals, BlockNumber, NodeId, ShardId, ShardSummary};

use crate::pin::{PinnedBlock, list_replicas};
use crate::{Client, ClientError, Consistency};

/// A summary reads a whole account table, so this bounds an audit's load on the cluster.
const CONCURRENT_QUERY_COUNT: usize = 24;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditReport {
    pub block: BlockNumber,
    /// True if `problems` is empty. An unreachable node is not a problem.
    pub ok: bool,
    pub problems: Vec<String>,
    /// Sorted by asset.
    pub assets: Vec<AssetTotals>,
    /// Nodes with a replica that was not checked.
    pub unreachable_nodes: Vec<NodeId>,
}

pub async fn run_audit(client: &Client) -> Result<AuditReport, ClientError> {
    let pin = PinnedBlock::acquire(client, Consistency::Current).await?;
    let block = pin.block;
    let summarize = |(shard, node)| async move {
        let target = Some((node, client.get_timeout()));
        (
            shard,
            node,
            client.send_query(target, shard, BlockSelector::Exactly(block), Query::Summarize).await,
        )
    };
    let queries: Vec<_> = list_replicas(&pin.holders).into_iter().map(summarize).collect();
    let answers: Vec<_> = stream::iter(queries).buffered(CONCURRENT_QUERY_COUNT).collect().await;

    let mut summaries = vec![Vec::new(); pin.holders.len()];
    let mut unreachable_nodes = pin.missing_nodes;
    for (shard, node, answer) in answers {
        match answer {
            Ok(Answer::Summary(summary)) => summaries[shard.to_index()].push((node, summary)),
            Err(error) if error.is_caused_by_client() => return Err(error),
            _ => _ = unreachable_nodes.insert(node),
        }
    }
    let (assets, problems) = check_summaries(&summaries)?;
    let unreachable_nodes = unreachable_nodes.into_iter().collect();
    Ok(AuditReport { block, ok: problems.is_empty(), problems, assets, unreachable_nodes })
}

/// Returns the totals per asset, and the problems. `summaries` is indexed by shard.
fn check_summaries(
    summaries: &[Vec<(NodeId, ShardSummary)>],
) -> Result<(Vec<AssetTotals>, Vec<String>), ClientError> {
    let mut problems = Vec::new();
    let mut totals = BTreeMap::<AssetId, AssetTotals>::new();
    for (shard, replicas) in (0..).map(ShardId).zip(summaries) {
        let (first_node, summary) = replicas.first().ok_or(ClientError::ShardUnavailable(shard))?;
        for (node, _) in replicas.iter().filter(|(_, other)| other != summary) {
            problems.push(format!("shard {shard}: node {node} disagrees with node {first_node}"));
        }
        if let violation_count @ 1.. = summary.limit_violation_count {
            problems.push(format!(
                "shard {shard}: {violation_count} balances are outside their limits"
            ));
        }
        for share in &summary.assets {
            let total = totals
                .entry(share.asset)
                .or_insert(AssetTotals { asset: share.asset, ..Default::default() });
            total.account_count += share.account_count;
            total.balance_sum += share.balance_sum;
            total.minted += share.minted;
            total.burned += share.burned;
            total.held_sum += share.held_sum;
            total.hold_remainder_sum += share.hold_remainder_sum;
        }
    }
    for &AssetTotals { asset, balance_sum, minted, burned, held_sum, hold_remainder_sum, .. } in
        totals.values()
    {
        if burned.checked_add_signed(balance_sum) != Some(minted) {
            problems.push(format!(
                "asset {asset}: balances sum to {balance_sum}, \
                 but {minted} was minted and {burned} was burned"
            ));
        }
        if held_sum != hold_remainder_sum {
            problems.push(format!(
                "asset {asset}: accounts hold {held_sum}, \
                 but the remainders of open holds sum to {hold_remainder_sum}"
            ));
        }
    }
    Ok((totals.into_values().collect(), problems))
}

//! Keeps one block readable on every reachable replica, for a scan or an audit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use mergeledger_protocol::client::{BlockSelector, PIN_TIMEOUT, Query};
use mergeledger_types::{BlockNumber, NodeId, ShardId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::client::NODE_TIMEOUT;
use crate::{Client, ClientError, Consistency, Rejection};

/// The wait for a future block counts against `NODE_TIMEOUT`.
const MAX_LEAD_TIME: Duration = Duration::from_secs(2);
const PIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Renews its pins until it is dropped.
pub struct PinnedBlock {
    pub block: BlockNumber,
    /// The replicas that hold a pin, by shard. Every shard has one.
    pub holders: Arc<Vec<Vec<NodeId>>>,
    /// Nodes with a replica that holds no pin.
    pub missing_nodes: BTreeSet<NodeId>,
    _renewal: JoinSet<()>,
}

impl PinnedBlock {
    pub async fn acquire(client: &Client, consistency: Consistency) -> Result<Self, ClientError> {
        let deadline = Instant::now() + client.get_timeout().min(Duration::from_secs(3600));
        let block_interval = client.get_cached_config().block_interval;
        // A replica keeps few earlier blocks, so a distant client must select a future one.
        let mut lead_block_count = 0;
        loop {
            // The newest block seen may be unreadable by now, and the current one satisfies every
            // consistency level.
            let current_block = client.get_current_block().await? + u64::from(lead_block_count);
            let minimum_block = consistency.get_minimum_block(client.get_newest_block());
            let block = minimum_block.unwrap_or_default().max(current_block);
            lead_block_count = (lead_block_count * 2).max(1);
            let can_retry = Instant::now() < deadline;
            let can_lead = can_retry && block_interval * lead_block_count <= MAX_LEAD_TIME;
            match Self::try_acquire(client, block, can_lead).await {
                Err(ClientError::Rejected(Rejection::BlockTooOld { .. })) => {}
                Err(ClientError::ShardUnavailable(_)) if can_retry => {
                    lead_block_count = 0;
                    sleep(PIN_RETRY_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// With `can_lead`, a replica that is past `block` is an error instead of a missing node.
    async fn try_acquire(
        client: &Client,
        block: BlockNumber,
        can_lead: bool,
    ) -> Result<Self, ClientError> {
        // Replicas may have moved since the client's last call.
        let config = client.get_config().await?;
        let mut holders: Vec<_> =
            config.shards.iter().map(|shard| shard.replicas.clone()).collect();
        let mut replicas = list_replicas(&holders);
        replicas.sort_by_key(|replica| replica.1);
        // One node's slow answer must not let the pins of the others expire.
        let mut renewal = JoinSet::new();
        for node_replicas in replicas.chunk_by(|left, right| left.1 == right.1) {
            renewal.spawn(renew_pins(client.clone(), block, node_replicas.to_vec()));
        }
        let mut missing_nodes = BTreeSet::new();
        for (shard, node, error) in pin_replicas(client, block, &replicas).await {
            if error.is_caused_by_client()
                || can_lead && matches!(error, ClientError::Rejected(Rejection::BlockTooOld { .. }))
            {
                return Err(error);
            }
            missing_nodes.insert(node);
            holders[shard.to_index()].retain(|&holder| holder != node);
            if holders[shard.to_index()].is_empty() {
                return Err(ClientError::ShardUnavailable(shard));
            }
        }
        Ok(Self { block, holders: Arc::new(holders), missing_nodes, _renewal: renewal })
    }
}

async fn renew_pins(client: Client, block: BlockNumber, replicas: Vec<(ShardId, NodeId)>) {
    loop {
        sleep(PIN_TIMEOUT / 5).await;
        // A lost pin fails the query that needs it, which then moves to another replica.
        pin_replicas(&client, block, &replicas).await;
    }
}

/// Returns the failures.
async fn pin_replicas(
    client: &Client,
    block: BlockNumber,
    replicas: &[(ShardId, NodeId)],
) -> Vec<(ShardId, NodeId, ClientError)> {
    let pin_replica = |(shard, node)| async move {
        let target = Some((node, NODE_TIMEOUT));
        let result =
            client.send_query(target, shard, BlockSelector::Exactly(block), Query::PinBlock).await;
        result.err().map(|error| (shard, node, error))
    };
    join_all(replicas.iter().copied().map(pin_replica)).await.into_iter().flatten().collect()
}

/// Flattens `holders`, which is indexed by shard.
pub fn list_replicas(holders: &[Vec<NodeId>]) -> Vec<(ShardId, NodeId)> {
    let shards = (0..).map(ShardId).zip(holders);
    shards.flat_map(|(shard, nodes)| nodes.iter().map(move |&node| (shard, node))).collect()
}

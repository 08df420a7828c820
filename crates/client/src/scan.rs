//! Reads every account exactly once, at one block.
//!
//! A cursor means something only to the replica that issued it. A shard is therefore read whole
//! before any of it is returned, so that a failover can start the shard over on another replica.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use mergeledger_protocol::client::{Answer, BlockSelector, Query};
use mergeledger_types::{Account, AssetId, BlockNumber, NodeId, Partition, ShardId, ShardSummary};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::pin::PinnedBlock;
use crate::{Client, ClientError, Consistency, Rejection};

/// Bounds the memory of a scan, and its load on the cluster.
const CONCURRENT_SHARD_COUNT: usize = 6;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

type Pages = Vec<Vec<Account>>;

pub struct AccountScan {
    client: Client,
    pin: PinnedBlock,
    /// The indices of the shards whose scan has not begun.
    remaining_shards: Range<usize>,
    shard_scans: JoinSet<Result<Pages, ClientError>>,
    pages: VecDeque<Vec<Account>>,
    error: Option<ClientError>,
}

impl AccountScan {
    pub(crate) async fn start(
        client: &Client,
        consistency: Consistency,
    ) -> Result<Self, ClientError> {
        let pin = PinnedBlock::acquire(client, consistency).await?;
        Ok(Self {
            client: client.clone(),
            remaining_shards: 0..pin.holders.len(),
            pin,
            shard_scans: JoinSet::new(),
            pages: VecDeque::new(),
            error: None,
        })
    }

    /// Reads only the accounts in the shards of `partition`. Call it before the first page.
    pub fn with_partition(mut self, partition: Partition) -> Self {
        let shards = partition.get_shards(self.client.get_cached_config().get_shard_count());
        self.remaining_shards = shards.start.0.into()..shards.end.0.into();
        self
    }

    pub fn get_block(&self) -> BlockNumber {
        self.pin.block
    }

    /// Returns each asset's minted minus burned amount at the scan's block.
    pub async fn read_supplies(&self) -> Result<BTreeMap<AssetId, i128>, ClientError> {
        let (client, block) = (&self.client, self.pin.block);
        let read_summary = |index| {
            let (shard, nodes) = self.get_replicas(index);
            read_shard(client, shard, nodes, move |node| {
                summarize_replica(client, block, shard, node)
            })
        };
        let reads = Vec::from_iter((0..self.pin.holders.len()).map(read_summary));
        let mut summaries = stream::iter(reads).buffer_unordered(CONCURRENT_SHARD_COUNT);
        let mut supplies = BTreeMap::new();
        while let Some(summary) = summaries.try_next().await? {
            for totals in summary.assets {
                let supply = totals.minted.wrapping_sub(totals.burned).cast_signed();
                *supplies.entry(totals.asset).or_default() += supply;
            }
        }
        Ok(supplies)
    }

    /// The order of the nodes spreads the shards over them.
    fn get_replicas(&self, shard_index: usize) -> (ShardId, Vec<NodeId>) {
        let mut nodes = self.pin.holders[shard_index].clone();
        nodes.rotate_left(shard_index % self.pin.holders[shard_index].len());
        (ShardId(shard_index as u16), nodes)
    }

    /// Returns some accounts in no particular order, or `None` at the end. An error is final.
    pub async fn next_page(&mut self) -> Result<Option<Vec<Account>>, ClientError> {
        while self.pages.is_empty() && self.error.is_none() {
            self.start_shard_scans();
            let Some(result) = self.shard_scans.join_next().await else { break };
            match result.unwrap_or(Err(ClientError::Closed)) {
                Ok(pages) => self.pages.extend(pages.into_iter().filter(|page| !page.is_empty())),
                Err(error) => self.error = Some(error),
            }
        }
        self.error.clone().map_or(Ok(self.pages.pop_front()), Err)
    }

    fn start_shard_scans(&mut self) {
        while self.shard_scans.len() < CONCURRENT_SHARD_COUNT
            && let Some(shard_index) = self.remaining_shards.next()
        {
            let (client, block) = (self.client.clone(), self.pin.block);
            let (shard, nodes) = self.get_replicas(shard_index);
            self.shard_scans.spawn(async move {
                read_shard(&client, shard, nodes, |node| scan_replica(&client, block, shard, node))
                    .await
            });
        }
    }
}

/// Tries `nodes` in turn, until the client's timeout.
async fn read_shard<T, Read: Future<Output = Result<T, ClientError>>>(
    client: &Client,
    shard: ShardId,
    nodes: Vec<NodeId>,
    read_replica: impl Fn(NodeId) -> Read,
) -> Result<T, ClientError> {
    let start_time = Instant::now();
    loop {
        let mut expired_count = 0;
        for &node in &nodes {
            match read_replica(node).await {
                Ok(value) => return Ok(value),
                Err(error) if error.is_caused_by_client() => return Err(error),
                Err(error @ ClientError::Rejected(Rejection::BlockTooOld { .. })) => {
                    expired_count += 1;
                    if expired_count == nodes.len() {
                        return Err(error);
                    }
                }
                Err(error) => tracing::debug!(%shard, %node, %error, "account scan failed"),
            }
        }
        if start_time.elapsed() >= client.get_timeout() {
            return Err(ClientError::ShardUnavailable(shard));
        }
        sleep(RETRY_INTERVAL).await;
    }
}

async fn summarize_replica(
    client: &Client,
    block: BlockNumber,
    shard: ShardId,
    node: NodeId,
) -> Result<ShardSummary, ClientError> {
    let target = Some((node, client.get_timeout()));
    match client.send_query(target, shard, BlockSelector::Exactly(block), Query::Summarize).await? {
        Answer::Summary(summary) => Ok(summary),
        _ => Err(ClientError::UnexpectedResponse),
    }
}

async fn scan_replica(
    client: &Client,
    block: BlockNumber,
    shard: ShardId,
    node: NodeId,
) -> Result<Pages, ClientError> {
    let (mut pages, mut remaining) = (Vec::new(), Some(0));
    while let Some(cursor) = remaining {
        // Probes detect a silent node sooner than this timeout.
        let query = Query::ScanAccounts { cursor };
        let answer = client
            .send_query(
                Some((node, client.get_timeout())),
                shard,
                BlockSelector::Exactly(block),
                query,
            )
            .await?;
        let Answer::AccountPage { accounts, next_cursor } = answer else {
            return Err(ClientError::UnexpectedResponse);
        };
        pages.push(accounts);
        remaining = next_cursor;
    }
    Ok(pages)
}

//! Recently read blocks of the feed, so that all page readers of one block and partition
//! share one fetch and one decoding.
//!
//! Its memory does not depend on the number of readers.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::future::try_join_all;
use mergeledger_protocol::client::{BlockSelector, Query};
use mergeledger_types::{BlockNumber, BodyView, DecidedBlock, Partition, ShardId};
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::timeout;

use crate::feed::{PageSource, ShardPage, decode_block, merge_pages};
use crate::{Client, ClientError};

/// The newest range stays even if it is larger.
const MAX_CACHED_BYTES: usize = 64 << 20;
/// Bounds the linear search.
const MAX_CACHED_RANGE_COUNT: usize = 1024;
/// Of local blocks, and separately of archived ones.
const MAX_RUNNING_FETCH_COUNT: usize = 4;
/// Over all shards of a partition. A fetch has at least one whole block.
const FETCH_OPERATION_COUNT: u32 = 1 << 14;

type FetchResult = Result<Arc<FeedRange>, ClientError>;

pub(crate) struct FeedRange {
    partition: Partition,
    pub block_numbers: Range<BlockNumber>,
    /// All non-empty ones, in the feed's order.
    pub blocks: Vec<(ShardId, DecidedBlock)>,
    byte_count: usize,
}

pub(crate) struct FeedCache {
    state: Mutex<CacheState>,
    fetch_permits: Semaphore,
    archive_fetch_permits: Semaphore,
}

#[derive(Default)]
struct CacheState {
    /// The most recently used is first.
    ranges: VecDeque<Arc<FeedRange>>,
    /// By partition and first block.
    fetches: BTreeMap<(Partition, BlockNumber), watch::Sender<Option<FetchResult>>>,
}

impl FeedCache {
    pub fn new() -> Self {
        Self {
            state: Mutex::default(),
            fetch_permits: Semaphore::new(MAX_RUNNING_FETCH_COUNT),
            archive_fetch_permits: Semaphore::new(MAX_RUNNING_FETCH_COUNT),
        }
    }

    /// Waits for `block`, and returns a range that contains it. `client` owns this cache. Cancel safe.
    pub async fn get_range(
        &self,
        client: &Client,
        partition: Partition,
        block: BlockNumber,
    ) -> FetchResult {
        loop {
            let mut receiver = {
                let mut state = self.lock_state();
                if let Some(range) = state.find_range(partition, block) {
                    return Ok(range);
                }
                let fetch = state.fetches.entry((partition, block));
                fetch.or_insert_with(|| spawn_fetch(client, partition, block)).subscribe()
            };
            // The channel closes if the fetch was abandoned just before this reader subscribed.
            if let Ok(result) = receiver.wait_for(Option::is_some).await {
                return result.clone().expect("the wait ends at a result");
            }
        }
    }

    /// A wait for a future block or for the archive holds none of `fetch_permits`. Returns `None` if
    /// `sender` loses its last reader while no permit is held.
    async fn load_range(
        &self,
        client: &Client,
        partition: Partition,
        block: BlockNumber,
        sender: &watch::Sender<Option<FetchResult>>,
    ) -> Result<Option<Arc<FeedRange>>, ClientError> {
        let Range { start, end } =
            partition.get_shards(client.get_cached_config().get_shard_count());
        let shards = || (start.0..end.0).map(ShardId);
        let acquire_local_permit = async {
            if client.get_newest_block() < Some(block) {
                let (selector, query) =
                    (BlockSelector::AtLeast(block), Query::ReadAccounts(vec![]));
                client.send_query(None, start, selector, query).await?;
            }
            acquire_permit(client, &self.fetch_permits).await
        };
        let local_permit = tokio::select! {
            () = sender.closed() => return Ok(None),
            permit = acquire_local_permit => permit?,
        };
        if let Some(range) = self.lock_state().find_range(partition, block) {
            return Ok(Some(range));
        }
        let source = PageSource {
            client: client.clone(),
            last_block: None,
            accounts: Vec::new(),
            operation_limit: FETCH_OPERATION_COUNT.div_ceil((end.0 - start.0).into()),
        };
        let fetches = Vec::from_iter(shards().map(|shard| source.fetch_local_page(shard, block)));
        let local_pages: Option<Vec<_>> = try_join_all(fetches).await?.into_iter().collect();
        drop(local_permit);
        let pages = match local_pages {
            Some(pages) => pages,
            None => {
                let _permit = tokio::select! {
                    () = sender.closed() => return Ok(None),
                    permit = acquire_permit(client, &self.archive_fetch_permits) => permit?,
                };
                let fetches = Vec::from_iter(shards().map(|shard| source.fetch_page(shard, block)));
                try_join_all(fetches).await?
            }
        };
        let range = Arc::new(create_range(partition, block, &pages)?);
        self.lock_state().insert_range(Arc::clone(&range));
        Ok(Some(range))
    }

    fn lock_state(&self) -> MutexGuard<'_, CacheState> {
        self.state.lock().expect("no holder panics")
    }
}

/// A sent query cannot be withdrawn, so a task holds the permit, and not a reader that may be
/// cancelled. The caller holds the cache's lock until it has subscribed.
fn spawn_fetch(
    client: &Client,
    partition: Partition,
    block: BlockNumber,
) -> watch::Sender<Option<FetchResult>> {
    let result_sender = watch::Sender::new(None);
    let (client, sender) = (client.clone(), result_sender.clone());
    tokio::spawn(async move {
        let cache = client.get_feed_cache();
        drop(cache.lock_state());
        let result = cache.load_range(&client, partition, block, &sender).await.transpose();
        cache.lock_state().fetches.remove(&(partition, block));
        sender.send_replace(result);
    });
    result_sender
}

async fn acquire_permit<'a>(
    client: &Client,
    permits: &'a Semaphore,
) -> Result<SemaphorePermit<'a>, ClientError> {
    let result = timeout(client.get_timeout(), permits.acquire()).await;
    Ok(result.map_err(|_| ClientError::Timeout)?.expect("the semaphore is open"))
}

fn create_range(
    partition: Partition,
    first_block: BlockNumber,
    pages: &[ShardPage],
) -> Result<FeedRange, ClientError> {
    let (exported_blocks, end_block) = merge_pages(pages);
    let decode_entry = |(shard, exported)| Ok((shard, decode_block(&exported)?));
    let blocks: Vec<_> =
        exported_blocks.into_iter().map(decode_entry).collect::<Result<_, ClientError>>()?;
    let byte_count = blocks.iter().map(|it| size_of_val(it) + estimate_heap_bytes(&it.1)).sum();
    Ok(FeedRange { partition, block_numbers: first_block..end_block, blocks, byte_count })
}

fn estimate_heap_bytes(decided: &DecidedBlock) -> usize {
    let DecidedBlock { operations, refusals, actual_legs, .. } = decided;
    let rows = operations.get_rows();
    let count_body_bytes = |row| match operations.get_body(row) {
        BodyView::Plain(_) => 0,
        BodyView::Other(body) => size_of_val(body),
        transfer => size_of_val(transfer.get_legs()),
    };
    let row_bytes = size_of_val(rows) + rows.iter().map(count_body_bytes).sum::<usize>();
    let outcome_bytes = size_of_val(&refusals[..]) + size_of_val(&actual_legs[..]);
    row_bytes + operations.get_memo_bytes() + outcome_bytes
}

impl CacheState {
    fn find_range(&mut self, partition: Partition, block: BlockNumber) -> Option<Arc<FeedRange>> {
        let index = self.ranges.iter().position(|range| {
            range.partition == partition && range.block_numbers.contains(&block)
        })?;
        let range = self.ranges.remove(index)?;
        self.ranges.push_front(Arc::clone(&range));
        Some(range)
    }

    fn insert_range(&mut self, range: Arc<FeedRange>) {
        let mut byte_count = range.byte_count;
        self.ranges.truncate(MAX_CACHED_RANGE_COUNT - 1);
        self.ranges.retain(|older| {
            byte_count += older.byte_count;
            byte_count <= MAX_CACHED_BYTES
        });
        self.ranges.push_front(range);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn least_recently_used_ranges_are_evicted_by_size() {
        let insert_range = |state: &mut CacheState, block, byte_count| {
            let block_numbers = BlockNumber(block)..BlockNumber(block + 1);
            let (partition, blocks) = (Partition::WHOLE, Vec::new());
            state.insert_range(FeedRange { partition, block_numbers, blocks, byte_count }.into());
            Vec::from_iter(state.ranges.iter().map(|range| range.block_numbers.start.0))
        };
        let mut state = CacheState::default();
        insert_range(&mut state, 1, MAX_CACHED_BYTES / 2);
        assert_eq!(insert_range(&mut state, 2, MAX_CACHED_BYTES / 2), [2, 1]);
        assert!(state.find_range(Partition::WHOLE, BlockNumber(1)).is_some());
        assert_eq!(insert_range(&mut state, 3, 1), [3, 1]);
        assert_eq!(insert_range(&mut state, 4, 2 * MAX_CACHED_BYTES), [4]);
    }
}

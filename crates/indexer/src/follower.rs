//! Copies the feed into the store. Fetching overlaps writing, and batches grow with the backlog.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_client::{ClientError, PaymentFeed, Rejection};
use mergeledger_types::{BlockNumber, DecidedBlock};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::timeout;

use crate::batch::IndexBatch;
use crate::store::Store;
use crate::{Indexer, IndexerError};

/// About 100 MiB.
const READ_AHEAD_OPERATION_COUNT: usize = 3 << 20;
/// The longest time between two integrity checks while no block arrives.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The non-empty blocks since the previous range, through `last_block`.
struct FetchedRange<'a> {
    blocks: Vec<DecidedBlock>,
    last_block: BlockNumber,
    _permit: SemaphorePermit<'a>,
}

/// After a failure it resumes from the store's checkpoint, which a loss of rows moves back.
pub(crate) async fn follow_feed(indexer: &Indexer) -> Result<(), IndexerError> {
    loop {
        let Err(error) = copy_feed(indexer).await else { continue };
        if error.needs_empty_store() {
            return Err(error);
        }
        tracing::warn!(%error, "indexing failed; retrying");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// A store can need an audit after a long time without a check, so checks continue during a slow write
/// or audit. A store that has changed also fails the writer's next check.
pub(crate) async fn repeat_integrity_check(indexer: &Indexer) -> Infallible {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        _ = indexer.access_store(|store| store.check_integrity()).await;
    }
}

/// Returns once it has recorded blocks that the ledger has lost.
async fn copy_feed(indexer: &Indexer) -> Result<(), IndexerError> {
    let first_block = indexer.load_indexed_block().await? + 1;
    let feed = indexer.client.export_payments(first_block, None).with_partition(indexer.partition);
    let mut feed = feed.with_read_ahead(READ_AHEAD_OPERATION_COUNT);
    let max_queued_bytes = indexer.store.get_max_batch_bytes();
    let capacity = Semaphore::new(max_queued_bytes);
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let fetch_ranges = async {
        // The channel closes when this future ends.
        let sender = sender;
        loop {
            match fetch_range(&mut feed, &capacity, max_queued_bytes).await {
                Ok(range) => _ = sender.send(range),
                Err(ClientError::Rejected(Rejection::BlocksLost(blocks))) => return Ok(blocks),
                Err(error) => {
                    tracing::warn!(%error, "cannot read the feed; retrying");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    };
    let (lost, ()) = tokio::try_join!(fetch_ranges, write_ranges(indexer, &mut receiver))?;
    tracing::warn!(%lost.first_block, %lost.last_block, "skipping blocks that are declared lost");
    let writer = Arc::clone(&indexer.writer);
    Ok(indexer.access_store(move |_| writer.lock().append_lost_blocks(lost.last_block)).await?)
}

/// A range above `max_queued_bytes` waits for the store alone.
async fn fetch_range<'a>(
    feed: &mut PaymentFeed,
    capacity: &'a Semaphore,
    max_queued_bytes: usize,
) -> Result<FetchedRange<'a>, ClientError> {
    let blocks = feed.next_range().await?.expect("the feed has no last block");
    let byte_count = IndexBatch::estimate_bytes(&blocks) + size_of::<FetchedRange>();
    let permit_count = byte_count.min(max_queued_bytes) as u32;
    let _permit = capacity.acquire_many(permit_count).await.expect("the semaphore is open");
    Ok(FetchedRange { blocks, last_block: feed.get_next_block().saturating_sub(1), _permit })
}

async fn write_ranges(
    indexer: &Indexer,
    receiver: &mut mpsc::UnboundedReceiver<FetchedRange<'_>>,
) -> Result<(), IndexerError> {
    while !(receiver.is_closed() && receiver.is_empty()) {
        let mut ranges = Vec::new();
        _ = timeout(CHECK_INTERVAL, receiver.recv_many(&mut ranges, usize::MAX)).await;
        let last_block = ranges.last().map(|range| range.last_block);
        let blocks: Vec<_> = ranges.into_iter().flat_map(|range| range.blocks).collect();
        let writer = Arc::clone(&indexer.writer);
        let write_and_check = move |store: &dyn Store| match last_block {
            Some(last_block) => writer.lock().append_blocks(blocks, last_block),
            None => store.check_integrity(),
        };
        indexer.access_store(write_and_check).await?;
        if let Some(block) = last_block {
            indexer.progress.send_modify(|progress| progress.indexed_block = Ok(block));
        }
    }
    Ok(())
}

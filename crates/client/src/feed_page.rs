//! The feed in pages of bounded size, for consumers that keep only a cursor between calls.

use std::{cmp::Ordering, time::Duration};

use mergeledger_types::{BlockNumber, Partition, ShardId, StoredOperation};
use tokio::time::timeout;

use crate::{Client, ClientError};

/// A position in a partition of the feed, which is ordered by block, shard and index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FeedPosition {
    pub partition: Partition,
    pub block: BlockNumber,
    pub shard: ShardId,
    /// Among the shard's operations of the block, whose order is equal on all replicas.
    pub index: u32,
}

impl FeedPosition {
    /// Returns the start of `block` in the whole feed.
    pub fn from_block(block: BlockNumber) -> Self {
        Self::from_partition(Partition::WHOLE, block)
    }

    /// Returns the start of `block` in `partition`.
    pub fn from_partition(partition: Partition, block: BlockNumber) -> Self {
        Self { partition, block: block.max(BlockNumber(1)), shard: ShardId(0), index: 0 }
    }

    /// Returns `None` if the operations of `shard` in `block` precede this position.
    fn find_first_index(self, block: BlockNumber, shard: ShardId) -> Option<u32> {
        match (block, shard).cmp(&(self.block, self.shard)) {
            Ordering::Less => None,
            Ordering::Equal => Some(self.index),
            Ordering::Greater => Some(0),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedPage {
    /// Each with its block's time in microseconds since the Unix epoch.
    pub operations: Vec<(StoredOperation, u64)>,
    /// The start of the next page.
    pub next_position: FeedPosition,
}

impl Client {
    /// Returns up to `limit` operations from `position` on. An empty page means that there is none
    /// through the current block, and that none arrived within `wait_time`.
    pub async fn read_feed_page(
        &self,
        position: FeedPosition,
        limit: usize,
        wait_time: Duration,
    ) -> Result<FeedPage, ClientError> {
        let mut page = FeedPage { operations: Vec::new(), next_position: position };
        if let Some(newest_block) = self.get_newest_block() {
            page.read_through_block(self, limit, newest_block).await?;
        }
        if page.operations.len() < limit {
            page.read_through_block(self, limit, self.get_current_block().await?).await?;
        }
        let wait_for_operation = async {
            while page.operations.is_empty() && limit > 0 && !wait_time.is_zero() {
                page.read_next_range(self, limit).await?;
            }
            Ok(())
        };
        let result = timeout(wait_time, wait_for_operation).await;
        result.unwrap_or(Ok(())).map(|()| page)
    }

    /// Loads the blocks of a page into the client's cache, without building the page. A proxy can
    /// thus wait for the archive before it reserves the page's memory.
    #[doc(hidden)]
    pub async fn prefetch_feed_page(
        &self,
        mut position: FeedPosition,
        limit: usize,
    ) -> Result<(), ClientError> {
        // The client's newest block rises with each range, so it cannot end this loop.
        let newest_block = self.get_newest_block();
        let (mut operation_count, mut current_block) = (0, None);
        loop {
            if current_block.is_none() && newest_block < Some(position.block) {
                current_block = Some(self.get_current_block().await?);
            }
            if current_block.is_some_and(|block| block < position.block) {
                return Ok(());
            }
            let range =
                self.get_feed_cache().get_range(self, position.partition, position.block).await?;
            for (shard, decided) in &range.blocks {
                let Some(first_index) = position.find_first_index(decided.block, *shard) else {
                    continue;
                };
                operation_count += decided.operations.len().saturating_sub(first_index as usize);
                if operation_count >= limit {
                    return Ok(());
                }
            }
            position = FeedPosition::from_partition(position.partition, range.block_numbers.end);
        }
    }
}

impl FeedPage {
    async fn read_through_block(
        &mut self,
        client: &Client,
        limit: usize,
        last_block: BlockNumber,
    ) -> Result<(), ClientError> {
        while self.operations.len() < limit && self.next_position.block <= last_block {
            self.read_next_range(client, limit).await?;
        }
        Ok(())
    }

    /// Cancel safe.
    async fn read_next_range(&mut self, client: &Client, limit: usize) -> Result<(), ClientError> {
        let start = self.next_position;
        let range = client.get_feed_cache().get_range(client, start.partition, start.block).await?;
        for &(shard, ref decided) in &range.blocks {
            let Some(first_index) = start.find_first_index(decided.block, shard) else { continue };
            for index in first_index..decided.operations.len() as u32 {
                if self.operations.len() >= limit {
                    self.next_position =
                        FeedPosition { block: decided.block, shard, index, ..start };
                    return Ok(());
                }
                let stored = decided.get_stored_operation(index as usize);
                self.operations.push((stored, decided.timestamp_micros));
            }
        }
        self.next_position = FeedPosition::from_partition(start.partition, range.block_numbers.end);
        Ok(())
    }
}

//! Merges the shards' histories into one gap-free sequence, ordered by block and then by shard.
//!
//! One task per shard fetches pages ahead of the caller, so a late answer delays no other shard.

use std::{collections::VecDeque, ops::Range};

use mergeledger_protocol::client::{Answer, BlockSelector, ExportedBlock, Query};
use mergeledger_types::{
    AccountId, BlockNumber, DecidedBlock, InvalidPartition, Partition, ShardId,
};
use tokio::sync::{mpsc, watch};
use tokio::{task::JoinSet, time::timeout};

use crate::{Client, ClientError};

/// The pages of one shard that are fetched or in flight, besides the one being read.
const PREFETCHED_PAGE_COUNT: usize = 2;
/// One call returns no block after the one that reaches this many legs.
const MAX_RANGE_LEG_COUNT: usize = 1 << 18;

pub struct PaymentFeed {
    /// Every earlier block has been returned.
    next_block: BlockNumber,
    source: PageSource,
    /// Ordered by shard, and without the blocks that have been returned.
    pages: Vec<ShardPage>,
    /// `None` before the first call, and after an error.
    prefetch: Option<Prefetch>,
}

#[derive(Clone)]
pub(crate) struct PageSource {
    pub client: Client,
    pub last_block: Option<BlockNumber>,
    /// Sorted. Empty selects every operation.
    pub accounts: Vec<AccountId>,
    /// Of one page of one shard.
    pub operation_limit: u32,
}

/// One shard's non-empty blocks before `end_block`.
pub(crate) struct ShardPage {
    pub shard: ShardId,
    pub blocks: VecDeque<ExportedBlock>,
    pub end_block: BlockNumber,
}

struct Prefetch {
    /// Ordered by shard.
    receivers: Vec<mpsc::Receiver<Result<ShardPage, ClientError>>>,
    _tasks: JoinSet<()>,
}

impl Client {
    /// Returns one of `count` parts of the feed, which together have each operation once.
    pub fn get_partition(&self, index: u16, count: u16) -> Result<Partition, InvalidPartition> {
        Partition::new(index, count, self.get_cached_config().get_shard_count())
    }
}

impl PaymentFeed {
    pub(crate) fn new(
        client: Client,
        first_block: BlockNumber,
        last_block: Option<BlockNumber>,
    ) -> Self {
        let next_block = first_block.max(BlockNumber(1));
        let shards = client.get_cached_config().get_shard_count().iter_shards();
        let create_page =
            |shard| ShardPage { shard, blocks: VecDeque::new(), end_block: next_block };
        let pages = shards.map(create_page).collect();
        let source =
            PageSource { client, last_block, accounts: Vec::new(), operation_limit: u32::MAX };
        Self { next_block, source, pages, prefetch: None }
    }

    /// Makes the nodes send only the operations that name one of `accounts`, unless it is empty.
    pub fn with_accounts(mut self, mut accounts: Vec<AccountId>) -> Self {
        accounts.sort_unstable();
        (self.source.accounts, self.prefetch) = (accounts, None);
        self
    }

    /// Limits what the feed buffers to about the size of `operation_count` single-leg payments,
    /// and three blocks.
    pub fn with_read_ahead(mut self, operation_count: usize) -> Self {
        let page_count = self.pages.len() * (PREFETCHED_PAGE_COUNT + 1);
        let operation_limit = operation_count.div_ceil(page_count).try_into().unwrap_or(u32::MAX);
        (self.source.operation_limit, self.prefetch) = (operation_limit, None);
        self
    }

    /// Reads only the operations of `partition`. Call it once, and before [`Self::with_read_ahead`].
    pub fn with_partition(self, partition: Partition) -> Self {
        let shard_count = self.source.client.get_cached_config().get_shard_count();
        assert_eq!(self.pages.len(), shard_count.to_usize(), "the feed already has a partition");
        self.with_shards(partition.get_shards(shard_count))
    }

    pub(crate) fn with_shards(mut self, shards: Range<ShardId>) -> Self {
        self.pages.retain(|page| shards.contains(&page.shard));
        self.prefetch = None;
        self
    }

    /// Returns the first block that has not been returned.
    pub fn get_next_block(&self) -> BlockNumber {
        self.next_block
    }

    /// Waits for the next non-empty blocks, with one entry per block and shard, or returns `None`
    /// after the last block. A block is never split between calls. It is cancel safe, and can be
    /// called again after an error.
    pub async fn next_blocks(&mut self) -> Result<Option<Vec<DecidedBlock>>, ClientError> {
        loop {
            match self.next_range().await? {
                Some(blocks) if blocks.is_empty() => {}
                result => return Ok(result),
            }
        }
    }

    /// Like [`Self::next_blocks`], but also returns after advancing over empty blocks only.
    pub async fn next_range(&mut self) -> Result<Option<Vec<DecidedBlock>>, ClientError> {
        if self.source.is_past_end(self.next_block) {
            return Ok(None);
        }
        let prefetch =
            self.prefetch.get_or_insert_with(|| Prefetch::start(&self.source, &self.pages));
        for (page, receiver) in self.pages.iter_mut().zip(&mut prefetch.receivers) {
            if page.end_block == self.next_block {
                match receiver.recv().await.unwrap_or(Err(ClientError::Closed)) {
                    Ok(next_page) => *page = next_page,
                    Err(error) => {
                        // Other shards may have queued errors of the same outage.
                        self.prefetch = None;
                        return Err(error);
                    }
                }
            }
        }
        self.take_complete_blocks().map(Some)
    }

    fn take_complete_blocks(&mut self) -> Result<Vec<DecidedBlock>, ClientError> {
        let (complete, mut end_block) = merge_pages(&self.pages);
        let (mut blocks, mut leg_count) = (Vec::<DecidedBlock>::new(), 0);
        for (_, exported) in complete {
            let is_block_start = blocks.last().is_some_and(|last| last.block < exported.block);
            if is_block_start && leg_count >= MAX_RANGE_LEG_COUNT {
                end_block = exported.block;
                break;
            }
            let decided = decode_block(&exported)?;
            leg_count += decided.operations.get_max_leg_count();
            blocks.push(decided);
        }
        for page in &mut self.pages {
            page.blocks.retain(|exported| exported.block >= end_block);
        }
        self.next_block = end_block;
        Ok(blocks)
    }
}

impl Prefetch {
    fn start(source: &PageSource, pages: &[ShardPage]) -> Self {
        let (mut tasks, progress) = (JoinSet::new(), watch::Sender::new(()));
        let start_task = |page: &ShardPage| {
            let (sender, receiver) = mpsc::channel(PREFETCHED_PAGE_COUNT);
            let (source, shard, mut block) = (source.clone(), page.shard, page.end_block);
            let progress = progress.clone();
            tasks.spawn(async move {
                while !source.is_past_end(block)
                    && let Ok(slot) = sender.reserve().await
                {
                    let result = source.fetch_page_until_stall(shard, block, &progress).await;
                    let Ok(page) = &result else { return slot.send(result) };
                    block = page.end_block;
                    slot.send(result);
                }
            });
            receiver
        };
        Self { receivers: pages.iter().map(start_task).collect(), _tasks: tasks }
    }
}

impl PageSource {
    fn is_past_end(&self, block: BlockNumber) -> bool {
        self.last_block.is_some_and(|last_block| block > last_block)
    }

    /// Times out only if no user of `progress` gets a page, because they may share a slow archive.
    async fn fetch_page_until_stall(
        &self,
        shard: ShardId,
        first_block: BlockNumber,
        progress: &watch::Sender<()>,
    ) -> Result<ShardPage, ClientError> {
        let mut receiver = progress.subscribe();
        let wait_for_stall =
            async { while timeout(self.client.get_timeout(), receiver.changed()).await.is_ok() {} };
        let retry_fetch = async {
            loop {
                match self.fetch_page(shard, first_block).await {
                    Err(ClientError::Timeout) => {}
                    result => return result.inspect(|_| progress.send_replace(())),
                }
            }
        };
        tokio::select! {
            result = retry_fetch => result,
            () = wait_for_stall => Err(ClientError::Timeout),
        }
    }

    /// Waits for `first_block`, which the page then covers.
    pub async fn fetch_page(
        &self,
        shard: ShardId,
        first_block: BlockNumber,
    ) -> Result<ShardPage, ClientError> {
        let (selector, query) = self.create_query(first_block);
        let answer = self.client.send_query(None, shard, selector, query).await?;
        self.convert_answer(shard, first_block, answer)
    }

    /// Like [`Self::fetch_page`], but returns `None` if the page needs the archive.
    pub async fn fetch_local_page(
        &self,
        shard: ShardId,
        first_block: BlockNumber,
    ) -> Result<Option<ShardPage>, ClientError> {
        let (selector, query) = self.create_query(first_block);
        let answer = self.client.send_local_query(shard, selector, query).await?;
        answer.map(|answer| self.convert_answer(shard, first_block, answer)).transpose()
    }

    fn create_query(&self, first_block: BlockNumber) -> (BlockSelector, Query) {
        let (accounts, operation_limit) = (self.accounts.clone(), self.operation_limit);
        let query = Query::ExportPayments { first_block, accounts, operation_limit };
        // `Exactly(last_block)` would return nothing until that block exists.
        (BlockSelector::AtLeast(first_block), query)
    }

    fn convert_answer(
        &self,
        shard: ShardId,
        first_block: BlockNumber,
        answer: Answer,
    ) -> Result<ShardPage, ClientError> {
        match answer {
            Answer::ExportedBlocks { mut blocks, last_block } if last_block >= first_block => {
                let last_block = self.last_block.map_or(last_block, |block| block.min(last_block));
                blocks.retain(|exported| exported.block <= last_block);
                Ok(ShardPage { shard, blocks: blocks.into(), end_block: last_block + 1 })
            }
            _ => Err(ClientError::UnexpectedResponse),
        }
    }
}

/// Returns the blocks that all `pages` cover, in the feed's order, and the end of their range.
pub(crate) fn merge_pages(pages: &[ShardPage]) -> (Vec<(ShardId, ExportedBlock)>, BlockNumber) {
    let end_block = pages.iter().map(|page| page.end_block).min().expect("a feed has a shard");
    let mut blocks = Vec::new();
    for page in pages {
        let covered = page.blocks.iter().take_while(|exported| exported.block < end_block);
        blocks.extend(covered.map(|exported| (page.shard, exported.clone())));
    }
    blocks.sort_by_key(|(shard, exported)| (exported.block, *shard));
    (blocks, end_block)
}

pub(crate) fn decode_block(exported: &ExportedBlock) -> Result<DecidedBlock, ClientError> {
    exported.decode().map_err(|_| ClientError::UnexpectedResponse)
}

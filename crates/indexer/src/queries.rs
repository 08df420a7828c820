//! Translates a query's period and cursor into a scan of the store.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use mergeledger_protocol::client::LostBlocks;
use mergeledger_protocol::index::{
    EntrySum, IndexAnswer, IndexQuery, Order, PageEnd, PageRequest, PartitionPage, Period,
    RowPosition,
};
use mergeledger_types::{BlockNumber, Partition};

use crate::gaps::Gaps;
use crate::store::{Scan, Store, StoreError};

#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    BlocksLost(#[from] LostBlocks),
}

pub struct IndexReader<'a> {
    pub(crate) store: &'a dyn Store,
    /// Later rows may belong to an unfinished write.
    pub(crate) indexed_block: BlockNumber,
    pub(crate) gaps: Gaps,
    pub(crate) partition: Partition,
}

impl<'a> IndexReader<'a> {
    /// For an index of the whole feed without lost blocks.
    pub fn new(store: &'a dyn Store, indexed_block: BlockNumber) -> Self {
        Self { store, indexed_block, gaps: Gaps::default(), partition: Partition::WHOLE }
    }

    pub fn answer_query(
        &self,
        period: Period,
        query: IndexQuery,
    ) -> Result<IndexAnswer, QueryError> {
        let blocks = self.resolve_period(period)?;
        Ok(match query {
            IndexQuery::SumEntries(account) => IndexAnswer::Sum(EntrySum {
                block: *blocks.end(),
                sum: self.store.get_balance(account, *blocks.end())?,
                lost_blocks: self.ensure_complete(blocks).err(),
            }),
            IndexQuery::ListEntries(account, page) => {
                let scan_rows = |scan| self.store.scan_entries(account, scan);
                IndexAnswer::Entries(self.read_page(blocks, page, scan_rows, |row| row.position)?)
            }
            IndexQuery::FindReference(reference, page) => {
                let scan_rows = |scan| self.store.scan_references(reference, scan);
                IndexAnswer::References(
                    self.read_page(blocks, page, scan_rows, |row| row.position)?,
                )
            }
            IndexQuery::GetProgress | IndexQuery::CheckStore => IndexAnswer::Progress,
        })
    }

    fn resolve_period(&self, period: Period) -> Result<RangeInclusive<BlockNumber>, QueryError> {
        let mut first_block = period.first_block.unwrap_or(BlockNumber(0));
        let mut last_block =
            period.last_block.unwrap_or(self.indexed_block).min(self.indexed_block);
        if let Some(start_time) = period.start_time {
            let block = self.store.find_block_before(start_time)?;
            self.ensure_complete(block..=block)?;
            first_block = first_block.max(block + 1);
        }
        if let Some(end_time) = period.end_time {
            let block = self.store.find_block_before(end_time)?;
            // The times of lost blocks are unknown, so the period may end after any of them.
            match self.gaps.find_adjacent(block) {
                Some(lost) if lost.first_block <= last_block.max(block) => return Err(lost.into()),
                _ => last_block = last_block.min(block),
            }
        }
        Ok(first_block..=last_block)
    }

    fn ensure_complete(&self, blocks: RangeInclusive<BlockNumber>) -> Result<(), LostBlocks> {
        self.gaps.iter_overlapping(blocks).next().map_or(Ok(()), Err)
    }

    /// A page ends before a gap.
    fn read_page<T>(
        &self,
        blocks: RangeInclusive<BlockNumber>,
        request: PageRequest,
        scan_rows: impl FnOnce(Scan) -> Result<Vec<T>, StoreError>,
        get_position: impl FnOnce(&T) -> RowPosition,
    ) -> Result<PartitionPage<T>, StoreError> {
        let get_start = |block| RowPosition { block, index: 0 };
        let get_end = |block| RowPosition { block, index: u32::MAX };
        let (mut first, mut last) = (get_start(*blocks.start()), get_end(*blocks.end()));
        let (order, limit) = (request.order, request.get_row_limit());
        if let Some(cursor) = request.cursor {
            // Within the cursor's block, another partition's rows are all before or all after it.
            let (block, position) =
                (cursor.block, RowPosition { block: cursor.block, index: cursor.index });
            let (cursor_first, cursor_last) = match self.partition.cmp(&cursor.partition) {
                Ordering::Less => (get_start(block + 1), get_end(block)),
                Ordering::Equal => (position, position),
                Ordering::Greater => (get_start(block), get_end(block.saturating_sub(1))),
            };
            match order {
                Order::OldestFirst => first = first.max(cursor_first),
                Order::NewestFirst => last = last.min(cursor_last),
            }
        }
        let mut gaps = self.gaps.iter_overlapping(first.block..=last.block);
        let gap = match order {
            Order::OldestFirst => {
                gaps.next().inspect(|lost| last = get_end(lost.first_block.saturating_sub(1)))
            }
            Order::NewestFirst => {
                gaps.next_back().inspect(|lost| first = get_start(lost.last_block + 1))
            }
        };
        let scan = Scan { first, last, order, limit: limit + 1 };
        let mut rows = if first <= last { scan_rows(scan)? } else { Vec::new() };
        let next_row = rows.get(limit as usize).map(get_position).map(PageEnd::NextRow);
        rows.truncate(limit as usize);
        Ok(PartitionPage {
            rows,
            end: next_row.or(gap.map(PageEnd::Gap)).unwrap_or(PageEnd::Complete),
        })
    }
}

//! Translates a query's period and cursor into a scan of the store.

use std::ops::RangeInclusive;

use mergeledger_protocol::client::LostBlocks;
use mergeledger_protocol::index::{
    IndexAnswer, IndexQuery, MAX_PAGE_SIZE, Order, PageRequest, PastBalance, Period, RowPosition,
};
use mergeledger_types::{AccountId, BlockNumber};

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
    /// The queried account's balance in the ledger, at an indexed block. A balance after a gap needs it.
    pub(crate) ledger_balance: Option<PastBalance>,
}

impl<'a> IndexReader<'a> {
    /// For an index without lost blocks.
    pub fn new(store: &'a dyn Store, indexed_block: BlockNumber) -> Self {
        Self { store, indexed_block, gaps: Gaps::default(), ledger_balance: None }
    }

    pub fn answer_query(
        &self,
        period: Period,
        query: IndexQuery,
    ) -> Result<IndexAnswer, QueryError> {
        let blocks = self.resolve_period(period)?;
        Ok(match query {
            IndexQuery::GetBalance(account) => {
                let block = *blocks.end();
                IndexAnswer::Balance(PastBalance {
                    block,
                    balance: self.get_balance(account, block)?,
                })
            }
            IndexQuery::ListEntries(account, page) => {
                let scan_rows = |scan| self.store.scan_entries(account, scan);
                let (rows, next_cursor) =
                    self.read_page(blocks, page, scan_rows, |row| row.position)?;
                IndexAnswer::Entries { rows, next_cursor }
            }
            IndexQuery::FindReference(reference, page) => {
                let scan_rows = |scan| self.store.scan_references(reference, scan);
                let (rows, next_cursor) =
                    self.read_page(blocks, page, scan_rows, |row| row.position)?;
                IndexAnswer::References { rows, next_cursor }
            }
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

    /// Sums the entries from block 1, or after a gap backwards from `ledger_balance`.
    fn get_balance(&self, account: AccountId, block: BlockNumber) -> Result<i64, QueryError> {
        let sum = self.store.get_balance(account, block)?;
        let Err(lost) = self.ensure_complete(BlockNumber(0)..=block) else { return Ok(sum) };
        let known = self.ledger_balance.ok_or(lost)?;
        self.ensure_complete(block.min(known.block) + 1..=block.max(known.block))?;
        let known_sum = self.store.get_balance(account, known.block)?;
        Ok(known.balance.wrapping_add(sum.wrapping_sub(known_sum)))
    }

    /// A cursor is the position of the next page's first row. A page ends before a gap, and the page
    /// that would start there fails.
    fn read_page<T>(
        &self,
        blocks: RangeInclusive<BlockNumber>,
        PageRequest { order, cursor, limit }: PageRequest,
        scan_rows: impl FnOnce(Scan) -> Result<Vec<T>, StoreError>,
        get_position: impl FnOnce(&T) -> RowPosition,
    ) -> Result<(Vec<T>, Option<RowPosition>), QueryError> {
        let get_start = |block| RowPosition { block, index: 0 };
        let get_end = |block| RowPosition { block, index: u32::MAX };
        let (mut first, mut last) = (get_start(*blocks.start()), get_end(*blocks.end()));
        match (cursor, order) {
            (Some(cursor), Order::OldestFirst) => first = first.max(cursor),
            (Some(cursor), Order::NewestFirst) => last = last.min(cursor),
            (None, _) => {}
        }
        let mut gaps = self.gaps.iter_overlapping(first.block..=last.block);
        let gap = match order {
            Order::OldestFirst => gaps.next().map(|lost| {
                last = get_end(lost.first_block.saturating_sub(1));
                (lost, get_start(lost.first_block))
            }),
            Order::NewestFirst => gaps.next_back().map(|lost| {
                first = get_start(lost.last_block + 1);
                (lost, get_end(lost.last_block))
            }),
        };
        let limit = limit.clamp(1, MAX_PAGE_SIZE);
        let scan = Scan { first, last, order, limit: limit + 1 };
        let mut rows = if first <= last { scan_rows(scan)? } else { Vec::new() };
        if let Some((lost, _)) = gap.filter(|_| rows.is_empty()) {
            return Err(lost.into());
        }
        let next_cursor = rows.get(limit as usize).map(get_position).or(gap.map(|gap| gap.1));
        rows.truncate(limit as usize);
        Ok((rows, next_cursor))
    }
}

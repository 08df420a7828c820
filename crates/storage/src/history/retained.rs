//! Flushed blocks that stay in memory while lookups need them, with an exact index of their IDs.
//!
//! A search of them replaces that of their runs and segments, so it must miss no ID. The files stay
//! complete: a search that cannot use the retained blocks reads those. See `journal/retained-blocks.md`.

mod table;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use mergeledger_types::BlockNumber;

use self::table::BlockTable;
use super::block::{EncodedBlock, MemoryBlock, count_items_through};
use super::candidates::CandidateList;
use super::files::BlockRange;
use super::query::Query;

/// The retained blocks grow while lookups find one old ID for at most this many flushed ones. Retaining
/// an ID costs about this fraction of reading it from a file.
const MAX_FLUSHED_IDS_PER_OLD_HIT: usize = 256;
/// Old hits beyond those pay for later flushes, of up to this fraction of the retained IDs. So a pause of
/// the lookups, or the consecutive flushes of a backlog, evict nothing.
const MAX_CREDIT_DIVISOR: usize = 8;
/// This fraction of the retained blocks counts as old, and so does every earlier block.
const OLD_BLOCK_DIVISOR: usize = 4;
/// Bounds the copy of the block list at each flush, and fits a table's block index.
const MAX_BLOCK_COUNT: usize = u16::MAX as usize;
/// A new table has room for this many times the retained IDs, so a search probes few tables.
const TABLE_GROWTH_FACTOR: usize = 3;
/// A table takes at most this fraction of the memory limit.
const TABLE_MEMORY_DIVISOR: usize = 16;

#[derive(Default)]
pub(super) struct RetainedBlocks {
    /// All non-empty blocks from the first of them through `last_block`.
    blocks: Vec<(BlockNumber, Arc<EncodedBlock>)>,
    last_block: BlockNumber,
    /// The *ordinal* of `blocks[0]`: the number of blocks that were evicted before it.
    first_ordinal: u64,
    /// Each has consecutive blocks. The first may also have evicted ones.
    tables: Vec<BlockTable>,
    id_count: usize,
    block_bytes: usize,
    /// `None` without blocks. Then every hit counts as old, so that the next flush is already retained.
    last_old_block: Option<BlockNumber>,
    /// Since the last flush: the hits in old blocks, and those in the other retained ones.
    old_hit_count: AtomicUsize,
    newer_hit_count: AtomicUsize,
    /// The flushed IDs that earlier old hits still pay for.
    credit_id_count: usize,
}

impl RetainedBlocks {
    /// Returns the retained blocks after the flush of `range`, whose non-empty blocks are `flushed`.
    /// It extends the tables of `self`, so the result must replace `self` before the next call.
    pub fn add_flush(
        &self,
        range: BlockRange,
        flushed: &[Arc<MemoryBlock>],
        max_bytes: usize,
    ) -> Self {
        let flushed_id_count: usize = flushed.iter().map(|block| block.get_id_count()).sum();
        let hit_count = self.old_hit_count.load(Ordering::Relaxed);
        let credit_id_count = (self.credit_id_count + hit_count * MAX_FLUSHED_IDS_PER_OLD_HIT)
            .checked_sub(flushed_id_count);
        let newer_hit_count = self.newer_hit_count.load(Ordering::Relaxed);
        let max_id_count = match credit_id_count {
            Some(_) => self.id_count + flushed_id_count,
            // An evicted block never returns, so only the old ones go while lookups need the others.
            None if newer_hit_count * MAX_FLUSHED_IDS_PER_OLD_HIT >= flushed_id_count => {
                self.id_count + flushed_id_count - self.count_old_ids().min(2 * flushed_id_count)
            }
            None => self.id_count.saturating_sub(flushed_id_count),
        };
        let mut next = Self::default();
        if max_id_count > 0 && max_bytes > 0 {
            if self.last_block + 1 == range.first {
                let (blocks, tables) = (self.blocks.clone(), self.tables.clone());
                let Self { first_ordinal, id_count, block_bytes, .. } = *self;
                next = Self { blocks, first_ordinal, tables, id_count, block_bytes, ..next };
            }
            let table_id_count = (TABLE_GROWTH_FACTOR * max_id_count)
                .min(BlockTable::count_fitting_ids(max_bytes / TABLE_MEMORY_DIVISOR));
            flushed.iter().for_each(|block| next.push_block(block, table_id_count));
            next.evict_blocks(max_id_count, max_bytes);
        }
        let last_old_block = next.blocks.get(next.blocks.len() / OLD_BLOCK_DIVISOR).map(|it| it.0);
        let credit_id_count = credit_id_count.unwrap_or(0).min(next.id_count / MAX_CREDIT_DIVISOR);
        Self { last_block: range.last, last_old_block, credit_id_count, ..next }
    }

    /// Records the blocks in which a lookup has found IDs, wherever they are stored.
    pub fn record_hits(&self, blocks: impl Iterator<Item = BlockNumber>) {
        let (mut old_count, mut newer_count) = (0, 0);
        for block in blocks {
            let is_old = self.last_old_block.is_none_or(|last| block <= last);
            old_count += usize::from(is_old);
            newer_count += usize::from(!is_old && block <= self.last_block);
        }
        self.old_hit_count.fetch_add(old_count, Ordering::Relaxed);
        self.newer_hit_count.fetch_add(newer_count, Ordering::Relaxed);
    }

    /// Returns a range of which it has every non-empty block.
    pub fn find_range(&self) -> Option<BlockRange> {
        Some(BlockRange { first: self.blocks.first()?.0, last: self.last_block })
    }

    /// `block` must be that of a candidate.
    pub fn get_block(&self, block: BlockNumber) -> &EncodedBlock {
        let entry = &self.blocks[count_items_through(&self.blocks, block, |it| it.0) - 1];
        assert_eq!(entry.0, block, "the block of a candidate is retained");
        &entry.1
    }

    /// Adds each of `blocks` that may have the ID of a query. Returns false if the candidates may be
    /// incomplete, because too many stored IDs share a query's buckets.
    pub fn collect_candidates(
        &self,
        queries: &[Query],
        blocks: &RangeInclusive<BlockNumber>,
        candidates: &mut CandidateList,
    ) -> bool {
        /// The buckets of this many queries are prefetched together.
        const CHUNK_QUERY_COUNT: usize = 16;
        queries.chunks(CHUNK_QUERY_COUNT).all(|chunk| {
            for table in &self.tables {
                chunk.iter().for_each(|query| table.prefetch_bucket(query.hash));
            }
            let mut probe_table = |table: &BlockTable, query: &Query| {
                table.visit_ordinals(query.hash, |ordinal| {
                    // A table also has evicted blocks, and those of later flushes.
                    let index = ordinal.checked_sub(self.first_ordinal);
                    if let Some((block, _)) = index.and_then(|it| self.blocks.get(it as usize))
                        && blocks.contains(block)
                    {
                        candidates.push_candidate(query.create_candidate(*block));
                    }
                })
            };
            self.tables.iter().all(|table| chunk.iter().all(|query| probe_table(table, query)))
        })
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.block_bytes + self.tables.iter().map(BlockTable::get_memory_bytes).sum::<usize>()
    }

    fn count_old_ids(&self) -> usize {
        let old_blocks = self.blocks.iter().take_while(|it| Some(it.0) <= self.last_old_block);
        old_blocks.map(|it| it.1.header.operation_count as usize).sum()
    }

    fn push_block(&mut self, block: &MemoryBlock, table_id_count: usize) {
        let (hashes, ordinal) =
            (block.collect_hashes(), self.first_ordinal + self.blocks.len() as u64);
        let table = match self.tables.last_mut() {
            Some(table) if table.has_room(hashes.len()) => table,
            _ => self.tables.push_mut(BlockTable::new(ordinal, table_id_count.max(hashes.len()))),
        };
        table.insert_block(ordinal, &hashes);
        self.id_count += block.get_id_count();
        self.block_bytes += block.encoded.get_memory_bytes();
        self.blocks.push((block.get_block(), Arc::new(block.encoded.clone())));
    }

    fn evict_blocks(&mut self, max_id_count: usize, max_bytes: usize) {
        let mut evicted_count = 0;
        while let Some((_, block)) = self.blocks.get(evicted_count)
            && (self.id_count > max_id_count
                || self.get_memory_bytes() > max_bytes
                || self.blocks.len() - evicted_count > MAX_BLOCK_COUNT)
        {
            self.id_count -= block.header.operation_count as usize;
            self.block_bytes -= block.get_memory_bytes();
            (evicted_count, self.first_ordinal) = (evicted_count + 1, self.first_ordinal + 1);
            self.tables.retain(|table| table.get_end_ordinal() > self.first_ordinal);
        }
        self.blocks.drain(..evicted_count);
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{Body, DecidedBlock, Operation, PaymentId};

    use super::*;
    use crate::history::key::KeyRange;

    fn flush_block(retained: &RetainedBlocks, number: u64, id: PaymentId) -> RetainedBlocks {
        let operations = [Operation { id, body: Body::Cancel }];
        let decided = DecidedBlock::new(BlockNumber(number), 0, operations.into_iter().collect());
        let block = Arc::new(MemoryBlock::encode(&decided, KeyRange::EMPTY));
        retained.add_flush(BlockRange::from_block(decided.block), &[block], 1 << 30)
    }

    /// Flushes each block by itself, after a hit in block 0.
    fn retain_blocks(block_count: u64, get_id: impl Fn(u64) -> PaymentId) -> RetainedBlocks {
        (1..=block_count).fold(RetainedBlocks::default(), |retained, number| {
            retained.record_hits([BlockNumber(0)].into_iter());
            flush_block(&retained, number, get_id(number))
        })
    }

    fn count_candidates(retained: &RetainedBlocks, id: PaymentId) -> Option<usize> {
        let (query, mut candidates) = (Query::new(id, 0), CandidateList::default());
        let blocks = BlockNumber(1)..=BlockNumber(u64::MAX);
        (retained.collect_candidates(&[query], &blocks, &mut candidates))
            .then(|| candidates.into_sorted_candidates().len())
    }

    #[test]
    fn repeated_hash_is_found_in_every_block_or_is_left_to_the_files() {
        let get_id = |_| PaymentId(7);
        assert_eq!(count_candidates(&retain_blocks(100, get_id), get_id(1)), Some(100));
        assert_eq!(count_candidates(&retain_blocks(2_000, get_id), get_id(1)), None);
    }

    #[test]
    fn few_flushes_without_hits_evict_no_block() {
        let mut retained = retain_blocks(80, |number| PaymentId(number.into()));
        let first_blocks = Vec::from_iter((81..=91).map(|number| {
            retained = flush_block(&retained, number, PaymentId(number.into()));
            retained.find_range().unwrap().first.0
        }));
        assert_eq!(first_blocks, [1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 3]);
    }

    #[test]
    fn block_that_lookups_need_outlasts_the_earlier_ones() {
        let mut retained = retain_blocks(4, |number| PaymentId(number.into()));
        for number in 5..30 {
            retained.record_hits([BlockNumber(4)].into_iter());
            retained = flush_block(&retained, number, PaymentId(number.into()));
        }
        assert_eq!(retained.find_range().map(|range| range.first), Some(BlockNumber(4)));
    }

    #[test]
    fn flush_after_a_gap_evicts_all_earlier_blocks() {
        let retained = retain_blocks(10, |number| PaymentId(number.into()));
        assert_eq!(retained.find_range().map(|range| range.first), Some(BlockNumber(1)));
        let range = BlockRange::from_block(BlockNumber(12));
        assert_eq!(retained.add_flush(range, &[], 1 << 30).find_range(), None);
    }
}

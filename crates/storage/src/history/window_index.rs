//! A rolling hash index over a shard's memory blocks, so that an ID costs the same however many
//! blocks there are. See `journal/id-window.md` and `journal/small-lookups.md`.
//!
//! Lookups fill it, and only while that costs less than probing each block. So an append pays
//! nothing, and neither do large blocks of time-ordered IDs without a backlog.

use std::sync::Arc;

use mergeledger_types::BlockNumber;
use mergeledger_types::prefetch::prefetch_value;

use super::block::MemoryBlock;
use super::filter::get_mask;
use super::key::{IdHash, KeyRange};
use super::query::Query;

/// In a full generation, about 1% of absent IDs pass their bucket's filter.
const IDS_PER_BUCKET: usize = 2;
/// Inserting an ID costs about as much as this many probes of a block's filter.
const PROBES_PER_INSERTION: usize = 5;
/// Loading a block's key ranges costs about as much as this many probes.
const PROBES_PER_BLOCK: usize = 8;
/// The hash of stored IDs is fixed, so a caller can put many IDs into one bucket. A query with a
/// longer chain probes every block of the generation instead.
const MAX_CHAIN_LENGTH: usize = 16;
/// The buckets of this many IDs are loaded in a loop of their own. It is short and has no
/// data-dependent branch, so its cache misses overlap.
const CHUNK_ID_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum QueryOrigin {
    /// The block has an ID with nearly the same hash, so its filter would rule out few.
    IndexMatch,
    Unfiltered,
}

#[derive(Default)]
pub(super) struct WindowIndex {
    /// Ascending and disjoint. Each has room for all memory blocks, so about two exist and none is
    /// ever rebuilt.
    generations: Vec<Generation>,
    /// The probes that lookups would have made without this index, while `counted_block` and while
    /// its predecessor was the newest block. Counting stops where the index becomes cheaper.
    probe_counts: [usize; 2],
    counted_block: BlockNumber,
}

/// A chained hash table of all IDs of `blocks`.
struct Generation {
    buckets: Vec<Bucket>,
    entries: Vec<Entry>,
    /// Ascending, and includes every non-empty block between its first and its last.
    blocks: Vec<BlockNumber>,
    free_id_count: usize,
}

#[derive(Clone, Copy, Default)]
struct Bucket {
    /// A Bloom filter of the chain, so that a new ID loads no entry.
    filter: u32,
    head: EntryLink,
}

/// One more than an index in `entries`, or 0 at the end of a chain.
type EntryLink = u32;

#[derive(Clone, Copy)]
struct Entry {
    next: EntryLink,
    hash_bytes: [u8; 2],
    /// In `Generation::blocks`.
    block_index: u16,
}

impl WindowIndex {
    /// Indexes the new blocks of `memory_blocks`, if the recent lookups make that cheaper than
    /// probing them. This lookup searches `blocks` for `query_count` IDs within `bounds`.
    pub fn record_lookup(
        &mut self,
        memory_blocks: &[Arc<MemoryBlock>],
        blocks: &[Arc<MemoryBlock>],
        query_count: usize,
        bounds: KeyRange,
    ) {
        let (Some(oldest), Some(newest)) = (memory_blocks.first(), memory_blocks.last()) else {
            return;
        };
        self.generations.retain(|generation| generation.get_last_block() >= oldest.get_block());
        if newest.get_block() > self.counted_block {
            (self.counted_block, self.probe_counts) =
                (newest.get_block(), [0, self.probe_counts[0]]);
        }
        let max_probe_count = PROBES_PER_INSERTION * newest.get_hash_count().max(query_count);
        self.probe_counts[0] += PROBES_PER_BLOCK * blocks.len();
        for block in blocks.iter().rev() {
            if self.probe_counts[0] > max_probe_count {
                break;
            }
            let is_probed = block.get_id_range().intersects_range(bounds);
            self.probe_counts[0] += if is_probed { query_count } else { 0 };
        }
        if self.probe_counts.iter().any(|&count| count > max_probe_count) {
            self.insert_new_blocks(memory_blocks);
        }
    }

    /// Calls `probe_block` for each of `blocks` that may have the ID of a query, with at least the
    /// queries whose IDs it has. `blocks` must be consecutive memory blocks.
    pub fn visit_blocks(
        &self,
        mut blocks: &[Arc<MemoryBlock>],
        queries: &[Query],
        mut probe_block: impl FnMut(&MemoryBlock, &[Query], QueryOrigin),
    ) {
        for generation in &self.generations {
            while let Some(block) = blocks.first()
                && block.get_block() < generation.blocks[0]
            {
                probe_block(block, queries, QueryOrigin::Unfiltered);
                blocks = &blocks[1..];
            }
            blocks = &blocks[generation.visit_blocks(blocks, queries, &mut probe_block)..];
        }
        blocks.iter().for_each(|block| probe_block(block, queries, QueryOrigin::Unfiltered));
    }

    fn insert_new_blocks(&mut self, memory_blocks: &[Arc<MemoryBlock>]) {
        let last_block = self.generations.last().map(Generation::get_last_block);
        let is_new = |block: &&Arc<MemoryBlock>| Some(block.get_block()) > last_block;
        let new_count = memory_blocks.iter().rev().take_while(is_new).count();
        for (index, block) in memory_blocks.iter().enumerate().skip(memory_blocks.len() - new_count)
        {
            let predecessor = memory_blocks[..index].last().map(|block| block.get_block());
            match self.generations.last_mut() {
                Some(last)
                    if Some(last.get_last_block()) == predecessor && last.has_room(block) =>
                {
                    last.insert_block(block)
                }
                _ => {
                    let id_count = memory_blocks.iter().map(|block| block.get_hash_count()).sum();
                    self.generations.push_mut(Generation::new(id_count)).insert_block(block)
                }
            }
        }
    }
}

impl Generation {
    fn new(id_count: usize) -> Self {
        let free_id_count = id_count.min(EntryLink::MAX as usize);
        Self {
            buckets: vec![Bucket::default(); free_id_count.div_ceil(IDS_PER_BUCKET)],
            entries: Vec::with_capacity(free_id_count),
            blocks: Vec::new(),
            free_id_count,
        }
    }

    fn get_last_block(&self) -> BlockNumber {
        *self.blocks.last().expect("a generation has a block")
    }

    fn has_room(&self, block: &MemoryBlock) -> bool {
        self.free_id_count >= block.get_hash_count() && self.blocks.len() <= u16::MAX.into()
    }

    fn insert_block(&mut self, block: &MemoryBlock) {
        assert!(self.has_room(block), "the generation has no room for block {}", block.get_block());
        self.load_buckets(block.get_hash_count());
        let (block_index, bucket_count) = (self.blocks.len() as u16, self.buckets.len());
        for hash in block.collect_hashes() {
            let bucket = &mut self.buckets[hash.select_bucket(bucket_count)];
            let hash_bytes = hash.get_low_bytes();
            self.entries.push(Entry { next: bucket.head, hash_bytes, block_index });
            bucket.filter |= get_bucket_mask(hash);
            bucket.head = self.entries.len() as EntryLink;
        }
        self.free_id_count -= block.get_hash_count();
        self.blocks.push(block.get_block());
    }

    /// Loads all cache lines in order, if `access_count` random accesses would miss half of them.
    fn load_buckets(&self, access_count: usize) {
        const LINE_BUCKET_COUNT: usize = 8;
        if 2 * access_count * LINE_BUCKET_COUNT >= self.buckets.len() {
            let buckets = self.buckets.iter().step_by(LINE_BUCKET_COUNT);
            std::hint::black_box(buckets.fold(0, |bits, bucket| bits | bucket.filter));
        }
    }

    /// Visits the prefix of `blocks` that this generation has, and returns its length. No block of
    /// `blocks` may precede the generation.
    fn visit_blocks(
        &self,
        blocks: &[Arc<MemoryBlock>],
        queries: &[Query],
        probe_block: &mut impl FnMut(&MemoryBlock, &[Query], QueryOrigin),
    ) -> usize {
        let Some(first) = blocks.first() else { return 0 };
        let precedes_search = |&block: &BlockNumber| block < first.get_block();
        if self.blocks.last().is_some_and(precedes_search) {
            return 0;
        }
        let start = self.blocks.partition_point(precedes_search);
        let blocks = &blocks[..blocks.len().min(self.blocks.len() - start)];
        let last = &blocks[blocks.len() - 1];
        assert_eq!(
            [first.get_block(), last.get_block()],
            [self.blocks[start], self.blocks[start + blocks.len() - 1]],
            "the searched blocks are not consecutive blocks of the generation"
        );
        let (mut matches, unresolved_queries) = self.find_matches(queries);
        matches.sort_unstable();
        matches.dedup();
        let mut block_queries = Vec::new();
        for group in matches.chunk_by(|left, right| left.0 == right.0) {
            let index = usize::from(group[0].0).checked_sub(start);
            if let Some(block) = index.and_then(|index| blocks.get(index)) {
                block_queries.clear();
                block_queries.extend(group.iter().map(|&(_, index)| queries[index as usize]));
                probe_block(block, &block_queries, QueryOrigin::IndexMatch);
            }
        }
        if !unresolved_queries.is_empty() {
            blocks
                .iter()
                .for_each(|block| probe_block(block, &unresolved_queries, QueryOrigin::Unfiltered));
        }
        blocks.len()
    }

    /// Returns the block index and the query index of each match, and the queries whose chains
    /// exceed [`MAX_CHAIN_LENGTH`].
    fn find_matches(&self, queries: &[Query]) -> (Vec<(u16, u32)>, Vec<Query>) {
        self.load_buckets(queries.len());
        let (mut matches, mut unresolved_queries) = (Vec::new(), Vec::new());
        let mut buckets = [Bucket::default(); CHUNK_ID_COUNT];
        for (start, chunk) in (0..).step_by(CHUNK_ID_COUNT).zip(queries.chunks(CHUNK_ID_COUNT)) {
            for (bucket, query) in buckets.iter_mut().zip(chunk) {
                *bucket = self.buckets[query.hash.select_bucket(self.buckets.len())];
            }
            for (bucket, query) in buckets.iter_mut().zip(chunk) {
                if !bucket.filter & get_bucket_mask(query.hash) != 0 {
                    bucket.head = 0;
                } else if let Some(index) = bucket.head.checked_sub(1) {
                    prefetch_value(&self.entries[index as usize]);
                }
            }
            for (query_index, (bucket, query)) in (start..).zip(buckets.iter().zip(chunk)) {
                if bucket.head == 0 {
                    continue;
                }
                let (match_count, mut chain) = (matches.len(), self.iter_chain(bucket.head));
                for entry in chain.by_ref().take(MAX_CHAIN_LENGTH) {
                    if entry.hash_bytes == query.hash.get_low_bytes() {
                        matches.push((entry.block_index, query_index));
                    }
                }
                if chain.next().is_some() {
                    matches.truncate(match_count);
                    unresolved_queries.push(*query);
                }
            }
        }
        (matches, unresolved_queries)
    }

    fn iter_chain(&self, head: EntryLink) -> impl Iterator<Item = Entry> {
        let get_entry = |link: EntryLink| Some(self.entries[link.checked_sub(1)? as usize]);
        std::iter::successors(get_entry(head), move |entry| get_entry(entry.next))
    }
}

#[inline]
fn get_bucket_mask(hash: IdHash) -> u32 {
    let mask = get_mask(hash);
    (mask | mask >> u32::BITS) as u32
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use mergeledger_types::{Body, DecidedBlock, Operation, PaymentId};
    use proptest::prelude::*;

    use super::*;

    fn iter_ids(block: usize, indices: Range<u64>) -> impl Iterator<Item = PaymentId> {
        indices.map(move |index| PaymentId(u128::from(index) << 64 | block as u128))
    }

    fn create_block(block: usize, id_count: u64, dense_count: u128) -> Arc<MemoryBlock> {
        let mut decided = DecidedBlock { block: BlockNumber(block as u64), ..Default::default() };
        for id in iter_ids(block, 1..id_count + 1) {
            decided.operations.push_operation(Operation { id, body: Body::Cancel });
        }
        let window = KeyRange { first: 0, last: ((dense_count + 1) << 64) - 1 };
        Arc::new(MemoryBlock::encode(&decided, window))
    }

    /// Searches the last `lag` of `blocks`. Returns the block and the ID of each probe.
    fn list_probes(
        index: &mut WindowIndex,
        blocks: &[Arc<MemoryBlock>],
        lag: usize,
        ids: impl Iterator<Item = PaymentId>,
    ) -> Vec<(u64, u128)> {
        let queries = Vec::from_iter(ids.map(|id| Query::new(id, 0)));
        let searched = &blocks[blocks.len().saturating_sub(lag)..];
        let mut probes = Vec::new();
        index.record_lookup(blocks, searched, queries.len(), KeyRange::FULL);
        index.visit_blocks(searched, &queries, |block, queries, _| {
            probes.extend(queries.iter().map(|query| (block.get_block().0, query.key)))
        });
        probes
    }

    #[test]
    fn block_probes_per_new_id_are_bounded_at_any_lag() {
        let blocks = Vec::from_iter((0..100).map(|block| create_block(block, 1_000, 500)));
        for lag in [1, 4, 8, 16] {
            let mut index = WindowIndex::default();
            for blocks in blocks.windows(20) {
                let probe_count =
                    list_probes(&mut index, blocks, lag, iter_ids(100, 0..1_000)).len();
                let limits = if lag <= PROBES_PER_INSERTION { (lag * 1_000, 0) } else { (400, 2) };
                assert!(probe_count <= limits.0, "{probe_count} probes at lag {lag}");
                assert!(index.generations.len() <= limits.1, "generations at lag {lag}");
            }
        }
    }

    #[test]
    fn single_stored_id_probes_only_its_block() {
        let blocks = Vec::from_iter((0..1_000).map(|block| create_block(block, 20, 10)));
        let mut index = WindowIndex::default();
        for (start, blocks) in blocks.windows(500).enumerate() {
            let block = start + start % 500;
            let probes = list_probes(&mut index, blocks, 500, iter_ids(block, 5..6));
            assert_eq!(probes, [(block as u64, 5 << 64 | block as u128)]);
        }
    }

    #[test]
    fn id_with_a_long_chain_probes_each_block_once() {
        let blocks = Vec::from_iter((0..4 * MAX_CHAIN_LENGTH as u64).map(|block| {
            let mut decided = DecidedBlock { block: BlockNumber(block), ..Default::default() };
            decided.operations.push_operation(Operation { id: PaymentId(7), body: Body::Cancel });
            Arc::new(MemoryBlock::encode(&decided, KeyRange::EMPTY))
        }));
        let mut index = WindowIndex::default();
        let probes = list_probes(&mut index, &blocks, blocks.len(), [PaymentId(7)].into_iter());
        assert_eq!(index.generations.len(), 1);
        assert_eq!(probes, Vec::from_iter((0..blocks.len() as u64).map(|block| (block, 7))));
    }

    proptest! {
        /// Views arrive in any order, because lookups run concurrently.
        #[test]
        fn stored_id_probes_its_block_once(
            sizes in prop::collection::vec((1..300_u64, 0..300_u128), 30),
            views in prop::collection::vec((0..15_usize, 1..16_usize, 1..16_usize), 1..12),
        ) {
            let blocks = Vec::from_iter((0..).zip(&sizes).map(|(block, size)| create_block(block, size.0, size.1 / 100 * 100)));
            let mut index = WindowIndex::default();
            for (start, count, lag) in views {
                let ids = (0..30).flat_map(|block| iter_ids(block, 1..sizes[block].0 + 1));
                let view = &blocks[start..start + count];
                let probes = list_probes(&mut index, view, lag, ids);
                let hit_count = probes.iter().filter(|&&(block, id)| id as u64 == block).count();
                let searched = view.iter().rev().take(lag);
                prop_assert_eq!(hit_count, searched.map(|block| block.get_id_count()).sum::<usize>());
            }
        }
    }
}

//! A rolling filter over a shard's memory blocks, so that an ID costs the same however many of them
//! it overlaps. See `journal/id-window.md`.
//!
//! Lookups fill it, and only while that costs less than probing each block. So an append pays
//! nothing, and neither do time-ordered IDs without a backlog.

use std::sync::Arc;

use mergeledger_types::BlockNumber;

use super::block::MemoryBlock;
use super::filter::get_mask;
use super::query::Query;

/// In a full generation, under 1% of absent IDs pass.
const IDS_PER_WORD: usize = 4;
/// Inserting an ID costs about as much as this many probes of a block's filter.
const PROBES_PER_INSERTION: usize = 5;
/// The words of this many IDs are accessed in a loop of their own. It is short and has no
/// data-dependent branch, so its cache misses overlap.
const CHUNK_ID_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct WindowFilter {
    /// Each has room for all memory blocks, so about two exist and none is ever rebuilt.
    generations: Vec<Generation>,
    /// The probes that lookups would have made without this filter, while `counted_block` and
    /// while its predecessor was the newest block.
    probe_counts: [usize; 2],
    counted_block: BlockNumber,
}

/// A Bloom filter with one word per ID, of all IDs of `blocks`.
struct Generation {
    words: Vec<u64>,
    /// Ascending.
    blocks: Vec<BlockNumber>,
    free_id_count: usize,
}

impl WindowFilter {
    /// Calls `probe_block` for each of `blocks`, with at least the queries whose IDs it has.
    /// `blocks` must be among `memory_blocks`.
    pub fn visit_blocks(
        &mut self,
        memory_blocks: &[Arc<MemoryBlock>],
        mut blocks: Vec<&MemoryBlock>,
        queries: &[Query],
        mut probe_block: impl FnMut(&MemoryBlock, &[Query]),
    ) {
        let (Some(oldest), Some(newest)) = (memory_blocks.first(), memory_blocks.last()) else {
            return;
        };
        self.generations.retain(|generation| generation.blocks.last() >= Some(&oldest.get_block()));
        let probe_count = self.count_probes(newest.get_block(), blocks.len() * queries.len());
        let id_count: usize = memory_blocks.iter().map(|block| block.get_id_count()).sum();
        let block_id_count = newest.get_id_count().max(queries.len());
        if probe_count > PROBES_PER_INSERTION * block_id_count {
            blocks.iter().for_each(|block| self.insert_block(block, id_count));
        }
        for generation in &self.generations {
            let mut matches = None;
            for block in blocks.extract_if(.., |block| generation.contains_block(block)) {
                probe_block(
                    block,
                    matches.get_or_insert_with(|| generation.select_matches(queries)),
                );
            }
        }
        blocks.iter().for_each(|block| probe_block(block, queries));
    }

    /// Returns the probes per block.
    fn count_probes(&mut self, newest_block: BlockNumber, probe_count: usize) -> usize {
        if newest_block > self.counted_block {
            (self.counted_block, self.probe_counts) = (newest_block, [0, self.probe_counts[0]]);
        }
        self.probe_counts[0] += probe_count;
        self.probe_counts[0].max(self.probe_counts[1])
    }

    fn insert_block(&mut self, block: &MemoryBlock, generation_id_count: usize) {
        if self.generations.iter().any(|generation| generation.contains_block(block)) {
            return;
        }
        match self.generations.last_mut() {
            Some(last) if last.free_id_count >= block.get_id_count() => last.insert_block(block),
            _ => {
                self.generations.push_mut(Generation::new(generation_id_count)).insert_block(block)
            }
        }
    }
}

impl Generation {
    fn new(free_id_count: usize) -> Self {
        Self {
            words: vec![0; free_id_count.div_ceil(IDS_PER_WORD)],
            blocks: Vec::new(),
            free_id_count,
        }
    }

    fn contains_block(&self, block: &MemoryBlock) -> bool {
        self.blocks.binary_search(&block.get_block()).is_ok()
    }

    fn insert_block(&mut self, block: &MemoryBlock) {
        self.load_words(block.get_id_count());
        let mut updates = [(0, 0); CHUNK_ID_COUNT];
        let words = &mut self.words[..];
        for hashes in block.collect_hashes().chunks(CHUNK_ID_COUNT) {
            for (update, &hash) in updates.iter_mut().zip(hashes) {
                *update = (hash.select_bucket(words.len()), get_mask(hash));
            }
            updates[..hashes.len()].iter().for_each(|&(index, mask)| words[index] |= mask);
        }
        self.free_id_count -= block.get_id_count();
        let index = self.blocks.partition_point(|&other| other < block.get_block());
        self.blocks.insert(index, block.get_block());
    }

    /// Loads all cache lines in order, if `access_count` random accesses would miss half of them.
    fn load_words(&self, access_count: usize) {
        const LINE_WORD_COUNT: usize = 8;
        if 2 * access_count * LINE_WORD_COUNT >= self.words.len() {
            std::hint::black_box(
                self.words.iter().step_by(LINE_WORD_COUNT).fold(0, |bits, word| bits | word),
            );
        }
    }

    fn select_matches(&self, queries: &[Query]) -> Vec<Query> {
        self.load_words(queries.len());
        let (mut matches, mut words) = (Vec::new(), [0; CHUNK_ID_COUNT]);
        for queries in queries.chunks(CHUNK_ID_COUNT) {
            for (word, query) in words.iter_mut().zip(queries) {
                *word = self.words[query.hash.select_bucket(self.words.len())];
            }
            let is_match = |(word, query): &(&u64, &Query)| !*word & get_mask(query.hash) == 0;
            matches.extend(words.iter().zip(queries).filter(is_match).map(|(_, query)| query));
        }
        matches
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use mergeledger_types::{Body, DecidedBlock, Operation, PaymentId};
    use proptest::prelude::*;

    use super::*;
    use crate::history::key::{IdHash, KeyRange};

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
        filter: &mut WindowFilter,
        blocks: &[Arc<MemoryBlock>],
        lag: usize,
        ids: impl Iterator<Item = PaymentId>,
    ) -> Vec<(u64, u128)> {
        let queries =
            Vec::from_iter(ids.map(|id| Query { key: id.0, hash: IdHash::new(id), position: 0 }));
        let searched = blocks[blocks.len().saturating_sub(lag)..].iter().map(|block| &**block);
        let mut probes = Vec::new();
        filter.visit_blocks(blocks, searched.collect(), &queries, |block, queries| {
            probes.extend(queries.iter().map(|query| (block.get_block().0, query.key)))
        });
        probes
    }

    #[test]
    fn block_probes_per_new_id_are_bounded_at_any_lag() {
        let blocks = Vec::from_iter((0..100).map(|block| create_block(block, 1_000, 500)));
        for lag in [1, 4, 8, 16] {
            let mut filter = WindowFilter::default();
            for blocks in blocks.windows(20) {
                let probe_count =
                    list_probes(&mut filter, blocks, lag, iter_ids(100, 0..1_000)).len();
                let limits = if lag <= PROBES_PER_INSERTION { (lag * 1_000, 0) } else { (400, 2) };
                assert!(probe_count <= limits.0, "{probe_count} probes at lag {lag}");
                assert!(filter.generations.len() <= limits.1, "generations at lag {lag}");
            }
        }
    }

    proptest! {
        /// Views arrive in any order, because lookups run concurrently.
        #[test]
        fn stored_id_probes_its_block_once(
            sizes in prop::collection::vec((1..300_u64, 0..300_u128), 30),
            views in prop::collection::vec((0..15_usize, 1..16_usize, 1..16_usize), 1..12),
        ) {
            let blocks = Vec::from_iter((0..).zip(&sizes).map(|(block, size)| create_block(block, size.0, size.1 / 100 * 100)));
            let mut filter = WindowFilter::default();
            for (start, count, lag) in views {
                let ids = (0..30).flat_map(|block| iter_ids(block, 1..sizes[block].0 + 1));
                let view = &blocks[start..start + count];
                let probes = list_probes(&mut filter, view, lag, ids);
                let hit_count = probes.iter().filter(|&&(block, id)| id as u64 == block).count();
                let searched = view.iter().rev().take(lag);
                prop_assert_eq!(hit_count, searched.map(|block| block.get_id_count()).sum::<usize>());
            }
        }
    }
}

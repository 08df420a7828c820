//! The times of the blocks that lookups have needed. A block's time never changes.

use std::collections::BTreeMap;
use std::sync::RwLock;

use mergeledger_types::BlockNumber;

/// Covers 3.6 hours of 200 ms blocks, in about 2 MB.
const MAX_BLOCK_COUNT: usize = 1 << 16;

/// Keeps the newest blocks. A time is in microseconds since the Unix epoch.
#[derive(Default)]
pub(crate) struct BlockTimeCache(RwLock<BTreeMap<BlockNumber, u64>>);

impl BlockTimeCache {
    pub fn find_times(&self, blocks: impl Iterator<Item = BlockNumber>) -> Vec<Option<u64>> {
        let times = self.0.read().expect("no holder of the lock panics");
        blocks.map(|block| times.get(&block).copied()).collect()
    }

    pub fn insert_time(&self, block: BlockNumber, timestamp_micros: u64) {
        let mut times = self.0.write().expect("no holder of the lock panics");
        times.insert(block, timestamp_micros);
        if times.len() > MAX_BLOCK_COUNT {
            times.pop_first();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drops_the_oldest_block_at_its_limit() {
        let (cache, last_block) = (BlockTimeCache::default(), MAX_BLOCK_COUNT as u64);
        (0..=last_block).for_each(|block| cache.insert_time(BlockNumber(block), 10 * block));
        let times = cache.find_times([0, 1, last_block].map(BlockNumber).into_iter());
        assert_eq!(times, [None, Some(10), Some(10 * last_block)]);
    }
}

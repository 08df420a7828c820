//! A hash table from the hashes of IDs to the blocks that may have them.
//!
//! One thread inserts while others search without a lock. A slot changes only once, and a search
//! relies only on the insertions that precede the publication of its view.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use mergeledger_types::prefetch::prefetch_value;

use crate::history::key::IdHash;

const BUCKET_SLOT_COUNT: usize = 16;
/// In a full table, one bucket in 20 overflows into the next.
const IDS_PER_BUCKET: usize = 10;
/// The hash of stored IDs is fixed, so a caller can put many IDs into one bucket. Beyond this many full
/// buckets an ID is not inserted, and a search fails.
const MAX_PROBED_BUCKET_COUNT: usize = 16;
const BLOCK_INDEX_BITS: u32 = u16::BITS;

/// One cache line. A used slot has 16 bits of the hash, and then one more than the block's index.
/// The used slots come first, and the others are 0.
#[derive(Default)]
#[repr(align(64))]
struct Bucket([AtomicU32; BUCKET_SLOT_COUNT]);

impl Bucket {
    #[inline(always)]
    fn load_slots(&self) -> [u32; BUCKET_SLOT_COUNT] {
        std::array::from_fn(|index| self.0[index].load(Ordering::Relaxed))
    }
}

#[derive(Clone)]
pub(super) struct BlockTable {
    buckets: Arc<[Bucket]>,
    first_ordinal: u64,
    block_count: u16,
    free_id_count: usize,
}

impl BlockTable {
    pub fn new(first_ordinal: u64, id_count: usize) -> Self {
        let buckets = (0..id_count.div_ceil(IDS_PER_BUCKET).max(1)).map(|_| Bucket::default());
        Self { buckets: buckets.collect(), first_ordinal, block_count: 0, free_id_count: id_count }
    }

    pub fn count_fitting_ids(byte_count: usize) -> usize {
        byte_count / size_of::<Bucket>() * IDS_PER_BUCKET
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    /// Returns the ordinal after that of its last block.
    pub fn get_end_ordinal(&self) -> u64 {
        self.first_ordinal + u64::from(self.block_count)
    }

    pub fn has_room(&self, id_count: usize) -> bool {
        self.free_id_count >= id_count && self.block_count < u16::MAX
    }

    pub fn insert_block(&mut self, ordinal: u64, hashes: &[IdHash]) {
        const PREFETCH_DISTANCE: usize = 16;
        assert!(self.has_room(hashes.len()), "the table has no room for {} IDs", hashes.len());
        assert_eq!(ordinal, self.get_end_ordinal(), "ordinal of the table's next block");
        self.block_count += 1;
        self.free_id_count -= hashes.len();
        for (index, &hash) in hashes.iter().enumerate() {
            hashes.get(index + PREFETCH_DISTANCE).inspect(|&&it| self.prefetch_bucket(it));
            let value = get_tag(hash) << BLOCK_INDEX_BITS | u32::from(self.block_count);
            for bucket in self.iter_buckets(hash) {
                let slots = bucket.load_slots();
                // The settlements of a family have one hash.
                if slots.contains(&value) {
                    break;
                }
                if let Some(slot) = bucket.0.get(slots.iter().filter(|&&it| it != 0).count()) {
                    slot.store(value, Ordering::Relaxed);
                    break;
                }
            }
        }
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: IdHash) {
        prefetch_value(&self.buckets[hash.select_bucket(self.buckets.len())]);
    }

    /// Visits the ordinal of each block that may have `hash`. Returns false if some may be missing.
    #[inline]
    pub fn visit_ordinals(&self, hash: IdHash, mut visit: impl FnMut(u64)) -> bool {
        let tag = get_tag(hash);
        self.iter_buckets(hash).any(|bucket| {
            let slots = bucket.load_slots();
            let mut match_bits = (slots.iter().rev())
                .fold(0, |bits: u32, slot| bits << 1 | u32::from(slot >> BLOCK_INDEX_BITS == tag));
            while match_bits != 0 {
                let slot = slots[match_bits.trailing_zeros() as usize];
                match_bits &= match_bits - 1;
                if let Some(block_index) = (slot as u16).checked_sub(1) {
                    visit(self.first_ordinal + u64::from(block_index));
                }
            }
            slots[BUCKET_SLOT_COUNT - 1] == 0
        })
    }

    #[inline(always)]
    fn iter_buckets(&self, hash: IdHash) -> impl Iterator<Item = &Bucket> {
        let (head, tail) = self.buckets.split_at(hash.select_bucket(self.buckets.len()));
        tail.iter().chain(head).take(MAX_PROBED_BUCKET_COUNT)
    }
}

#[inline(always)]
fn get_tag(hash: IdHash) -> u32 {
    u16::from_le_bytes(hash.get_low_bytes()).into()
}

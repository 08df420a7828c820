//! The hash index from account ID to account index. Its layout never reaches an output.

use bytemuck::{Pod, Zeroable};
use mergeledger_types::AccountId;

use super::array::{LargeArray, PageSize, prefetch_value};
use super::record::Record;
use super::{AccountIndex, LINE_PREFETCH, PREFETCH_DISTANCE};
use crate::hash::{HashSeed, hash_key};

const SLOTS_PER_BUCKET: usize = 16;
const MAX_ACCOUNTS_PER_BUCKET: usize = 12;

/// One cache line, filled from the front; a full bucket overflows into the next. A slot is 0 if it
/// is empty. Otherwise its low bits are 1 + an account index, and the rest is a tag from the hash.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Bucket([u32; SLOTS_PER_BUCKET]);

impl Bucket {
    /// Returns `AccountIndex::MAX` if no slot has `tag`.
    #[inline(always)]
    fn guess_index(&self, tag: u32, tag_mask: u32) -> AccountIndex {
        (self.merge_matching_slots(tag, tag_mask) & !tag_mask).wrapping_sub(1)
    }

    /// Returns the bitwise OR of the slots that have `tag`. The loop compiles to SIMD instructions.
    #[inline(always)]
    fn merge_matching_slots(&self, tag: u32, tag_mask: u32) -> u32 {
        self.0
            .iter()
            .fold(0, |merged, &slot| merged | if slot & tag_mask == tag { slot } else { 0 })
    }
}

pub struct HashIndex {
    buckets: LargeArray<Bucket>,
    layout: Layout,
}

#[derive(Clone, Copy)]
struct Layout {
    bucket_count: usize,
    tag_mask: u32,
    seed: HashSeed,
}

impl Layout {
    /// Returns the first bucket and the tag of `id`.
    #[inline(always)]
    fn locate_id(self, id: AccountId) -> (usize, u32) {
        let hash = hash_key(id.0, 0, self.seed);
        let bucket = ((hash >> 32) * self.bucket_count as u64) >> 32;
        (bucket as usize, hash as u32 & self.tag_mask)
    }

    fn get_next_bucket(self, bucket: usize) -> usize {
        (bucket + 1) & (self.bucket_count - 1)
    }
}

impl HashIndex {
    /// Indexes `records`, whose IDs are distinct, with capacity for `account_count` accounts.
    pub fn build(records: &[Record], account_count: usize, seed: HashSeed) -> Self {
        let bucket_count = account_count.div_ceil(MAX_ACCOUNTS_PER_BUCKET).next_power_of_two();
        let slot_count = u32::try_from(bucket_count * SLOTS_PER_BUCKET)
            .unwrap_or_else(|_| panic!("{account_count} accounts exceed the capacity of a shard"));
        let layout = Layout { bucket_count, tag_mask: !(slot_count - 1), seed };
        let mut index = Self { buckets: LargeArray::new(PageSize::Huge), layout };
        index.buckets.resize_zeroed(bucket_count);
        for (account_index, record) in records.iter().enumerate() {
            if let Some(later_record) = records.get(account_index + PREFETCH_DISTANCE) {
                index.prefetch_bucket(later_record.get_id());
            }
            index.insert_account(record.get_id(), account_index as AccountIndex);
        }
        index
    }

    pub fn get_seed(&self) -> HashSeed {
        self.layout.seed
    }

    pub fn get_capacity(&self) -> usize {
        self.layout.bucket_count * MAX_ACCOUNTS_PER_BUCKET
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.buckets.get_memory_bytes()
    }

    #[inline]
    pub fn prefetch_bucket(&self, id: AccountId) {
        prefetch_value(&self.buckets[self.layout.locate_id(id).0]);
    }

    /// Returns a candidate index for each ID, without reading a record. The candidate is arbitrary
    /// if the account is missing, overflowed two buckets or shares its tag.
    #[inline(never)]
    pub fn guess_indices(&self, ids: impl Iterator<Item = AccountId>) -> Vec<AccountIndex> {
        let (buckets, layout) = (&*self.buckets, self.layout);
        let locations = Vec::from_iter(ids.map(|id| {
            let (bucket, tag) = layout.locate_id(id);
            (bucket as u32, tag)
        }));
        let prefetch_bucket = |&(bucket, _): &(u32, u32)| prefetch_value(&buckets[bucket as usize]);
        let (mut guesses, mut overflows) = (vec![0; locations.len()], Vec::new());
        for (position, (guess, &(bucket, tag))) in guesses.iter_mut().zip(&locations).enumerate() {
            LINE_PREFETCH.select_items(&locations, position).iter().for_each(prefetch_bucket);
            *guess = buckets[bucket as usize].guess_index(tag, layout.tag_mask);
            if *guess == AccountIndex::MAX {
                std::hint::cold_path();
                let next_bucket = layout.get_next_bucket(bucket as usize);
                prefetch_value(&buckets[next_bucket]);
                overflows.push((position, next_bucket, tag));
            }
        }
        // About 1% of accounts are in the next bucket. A search for one waits for two cache misses.
        for (position, bucket, tag) in overflows {
            guesses[position] = buckets[bucket].guess_index(tag, layout.tag_mask);
        }
        guesses
    }

    pub fn find_account(&self, records: &[Record], id: AccountId) -> Option<AccountIndex> {
        let (buckets, tag_mask) = (&*self.buckets, self.layout.tag_mask);
        let (mut bucket, tag) = self.layout.locate_id(id);
        loop {
            let slots = &buckets[bucket].0;
            let has_match = buckets[bucket].merge_matching_slots(tag, tag_mask) != 0;
            let candidates = if has_match { &slots[..] } else { &[] };
            for &slot in candidates.iter().filter(|&&slot| slot & tag_mask == tag && slot != 0) {
                let index = (slot & !tag_mask) - 1;
                if records[index as usize].id == id.0 {
                    return Some(index);
                }
            }
            if slots[SLOTS_PER_BUCKET - 1] == 0 {
                return None;
            }
            bucket = self.layout.get_next_bucket(bucket);
        }
    }

    /// `id` must be absent, and `index` below the capacity.
    #[inline]
    pub fn insert_account(&mut self, id: AccountId, index: AccountIndex) {
        let buckets = &mut *self.buckets;
        let (mut bucket, tag) = self.layout.locate_id(id);
        while buckets[bucket].0[SLOTS_PER_BUCKET - 1] != 0 {
            bucket = self.layout.get_next_bucket(bucket);
        }
        let slots = &mut buckets[bucket].0;
        let used_count: u32 = slots.iter().map(|&slot| u32::from(slot != 0)).sum();
        slots[used_count as usize] = tag | (index + 1);
    }

    /// Undoes the newest insertion. No other account can have probed past that slot.
    pub fn remove_newest_account(&mut self, id: AccountId, index: AccountIndex) {
        let (mut bucket, tag) = self.layout.locate_id(id);
        loop {
            let slots = &mut self.buckets[bucket].0;
            if let Some(slot) = slots.iter_mut().find(|slot| **slot == tag | (index + 1)) {
                *slot = 0;
                return;
            }
            assert_ne!(slots[SLOTS_PER_BUCKET - 1], 0, "account {id} is missing from the index");
            bucket = self.layout.get_next_bucket(bucket);
        }
    }
}

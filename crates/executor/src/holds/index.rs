//! The hash index from a hold's ID to its slot. Its layout never reaches an output.
//!
//! It has 4-byte entries in buckets of one cache line, which are searched without a branch. A general
//! hash table doubles, and keeps tombstones, which would take up to 23 bytes per hold instead of 6.

use mergeledger_types::PaymentId;

use crate::hash::{HashSeed, hash_key};
use crate::table::prefetch_value;

/// An index into the dense array of open holds.
pub type Slot = u32;

pub const MAX_SLOT_COUNT: usize = 1 << 25;

const BUCKET_ENTRY_COUNT: usize = 16;
const MIN_LOAD_PERCENT: usize = 30;
const INITIAL_LOAD_PERCENT: usize = 77;
const MAX_LOAD_PERCENT: usize = 84;

const OVERFLOW_COUNT_BIT_COUNT: u32 = 4;
const MAX_OVERFLOW_COUNT: u16 = (1 << OVERFLOW_COUNT_BIT_COUNT) - 1;

/// An entry is 0 if it is empty. Otherwise its low bits are 1 + a slot, and the rest is a tag from
/// the hash, which is not 0.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket([u32; BUCKET_ENTRY_COUNT]);

impl Bucket {
    /// Returns a bit for each entry whose bits of `mask` are `value`. It compiles to SIMD instructions.
    #[inline(always)]
    fn match_entries(&self, mask: u32, value: u32) -> u32 {
        // It clears bits, because LLVM vectorizes only a part of the loop that sets them.
        let mut other_bits = u32::MAX;
        for (position, entry) in self.0.iter().enumerate() {
            other_bits &= if entry & mask == value { !(1 << position) } else { u32::MAX };
        }
        !other_bits
    }
}

pub struct HoldIndex {
    buckets: Vec<Bucket>,
    /// By bucket, the entries that found it full and are in a later one, as four counts by tag. Under
    /// churn most buckets have some, so one count would end few searches. The maximum never decreases.
    overflow_counts: Vec<u16>,
    tag_mask: u32,
    seed: HashSeed,
}

impl HoldIndex {
    pub fn with_capacity(slot_count: usize, seed: HashSeed) -> Self {
        // With a prime count, every step of a probe visits all buckets.
        let is_prime = |&count: &usize| (2..=count.isqrt()).all(|it| !count.is_multiple_of(it));
        let min_count = 1 + slot_count * 100 / INITIAL_LOAD_PERCENT / BUCKET_ENTRY_COUNT;
        let bucket_count = (min_count..).find(is_prime).expect("there is a larger prime");
        let slot_limit = (bucket_count * BUCKET_ENTRY_COUNT).next_power_of_two() as u32;
        let (buckets, overflow_counts) =
            (vec![Bucket::default(); bucket_count], vec![0; bucket_count]);
        Self { buckets, overflow_counts, tag_mask: !(slot_limit - 1), seed }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.buckets[..]) + size_of_val(&self.overflow_counts[..])
    }

    /// Returns the slot of `id`, given a test of whether a slot has it.
    #[inline]
    pub fn find_slot(&self, id: PaymentId, has_id: impl Fn(Slot) -> bool) -> Option<Slot> {
        self.find_entry(id, has_id).map(|(bucket, position)| self.get_slot(bucket, position))
    }

    #[inline(always)]
    pub fn prefetch_id(&self, id: PaymentId) {
        let (bucket, _) = self.locate_id(id);
        prefetch_value(&self.buckets[bucket]);
        prefetch_value(&self.overflow_counts[bucket]);
    }

    /// Returns the probable slot of `id`. Without one, it starts loading the bucket that a search reads next.
    #[inline(always)]
    pub fn guess_slot(&self, id: PaymentId) -> Option<Slot> {
        let (bucket, tag) = self.locate_id(id);
        let matches = self.buckets[bucket].match_entries(self.tag_mask, tag);
        if matches != 0 {
            return Some(self.get_slot(bucket, matches.trailing_zeros() as usize));
        }
        if self.get_overflow_count(bucket, tag) > 0 {
            prefetch_value(&self.buckets[self.get_next_bucket(bucket, tag)]);
        }
        None
    }

    /// Indexes `slot`, whose ID must be new. All others of the `slot_count` slots must be indexed.
    #[inline]
    pub fn insert_slot(
        &mut self,
        slot: Slot,
        slot_count: usize,
        get_id: impl Fn(Slot) -> PaymentId,
    ) {
        assert!(slot_count <= MAX_SLOT_COUNT, "a shard has more than {MAX_SLOT_COUNT} open holds");
        if slot_count * 100 > self.get_entry_count() * MAX_LOAD_PERCENT {
            self.rebuild_entries(slot_count, get_id);
        } else {
            self.insert_entry(get_id(slot), slot);
        }
    }

    pub fn move_slot(&mut self, id: PaymentId, old_slot: Slot, new_slot: Slot) {
        let (bucket, position) =
            self.find_entry(id, |it| it == old_slot).expect("the ID is indexed");
        let entry = &mut self.buckets[bucket].0[position];
        *entry = *entry - old_slot + new_slot;
    }

    /// Like [`Self::find_slot`], and removes the entry.
    #[inline]
    pub fn remove_id(&mut self, id: PaymentId, has_id: impl Fn(Slot) -> bool) -> Option<Slot> {
        let (last_bucket, position) = self.find_entry(id, has_id)?;
        let (slot, (mut bucket, tag)) = (self.get_slot(last_bucket, position), self.locate_id(id));
        self.buckets[last_bucket].0[position] = 0;
        while bucket != last_bucket {
            self.add_overflow(bucket, tag, -1);
            bucket = self.get_next_bucket(bucket, tag);
        }
        Some(slot)
    }

    /// Frees memory if the index is much larger than `slot_count` requires.
    pub fn shrink_entries(&mut self, slot_count: usize, get_id: impl Fn(Slot) -> PaymentId) {
        if (slot_count + BUCKET_ENTRY_COUNT) * 100 < self.get_entry_count() * MIN_LOAD_PERCENT {
            self.rebuild_entries(slot_count, get_id);
        }
    }

    fn get_entry_count(&self) -> usize {
        self.buckets.len() * BUCKET_ENTRY_COUNT
    }

    #[cold]
    fn rebuild_entries(&mut self, slot_count: usize, get_id: impl Fn(Slot) -> PaymentId) {
        const PREFETCH_DISTANCE: Slot = 32;
        *self = Self::with_capacity(slot_count, self.seed);
        for slot in 0..slot_count as Slot {
            self.prefetch_id(get_id((slot + PREFETCH_DISTANCE).min(slot_count as Slot - 1)));
            self.insert_entry(get_id(slot), slot);
        }
    }

    /// Requires an empty entry.
    #[inline(always)]
    fn insert_entry(&mut self, id: PaymentId, slot: Slot) {
        let (mut bucket, tag) = self.locate_id(id);
        loop {
            let position = self.buckets[bucket].match_entries(u32::MAX, 0).trailing_zeros();
            if let Some(entry) = self.buckets[bucket].0.get_mut(position as usize) {
                return *entry = tag | (slot + 1);
            }
            self.add_overflow(bucket, tag, 1);
            bucket = self.get_next_bucket(bucket, tag);
        }
    }

    /// Returns a bucket, and a position in it.
    #[inline(always)]
    fn find_entry(&self, id: PaymentId, has_id: impl Fn(Slot) -> bool) -> Option<(usize, usize)> {
        let (mut bucket, tag) = self.locate_id(id);
        // In a small index, every bucket can have an overflow.
        for _ in 0..self.buckets.len() {
            let mut matches = self.buckets[bucket].match_entries(self.tag_mask, tag);
            while matches != 0 {
                let position = matches.trailing_zeros() as usize;
                if has_id(self.get_slot(bucket, position)) {
                    return Some((bucket, position));
                }
                matches &= matches - 1;
            }
            if self.get_overflow_count(bucket, tag) == 0 {
                break;
            }
            bucket = self.get_next_bucket(bucket, tag);
        }
        None
    }

    #[inline(always)]
    fn get_slot(&self, bucket: usize, position: usize) -> Slot {
        (self.buckets[bucket].0[position % BUCKET_ENTRY_COUNT] & !self.tag_mask) - 1
    }

    /// Returns the first bucket and the tag of `id`.
    #[inline(always)]
    fn locate_id(&self, id: PaymentId) -> (usize, u32) {
        let hash = hash_key(id.0 as u64, (id.0 >> 64) as u64, self.seed);
        let bucket = ((hash >> 32) * self.buckets.len() as u64) >> 32;
        (bucket as usize, (hash as u32 & self.tag_mask).max(self.tag_mask.wrapping_neg()))
    }

    #[inline(always)]
    fn get_overflow_count(&self, bucket: usize, tag: u32) -> u16 {
        self.overflow_counts[bucket] >> locate_overflow_count(tag) & MAX_OVERFLOW_COUNT
    }

    /// `difference` is 1 or -1.
    fn add_overflow(&mut self, bucket: usize, tag: u32, difference: i16) {
        if self.get_overflow_count(bucket, tag) < MAX_OVERFLOW_COUNT {
            let counts = &mut self.overflow_counts[bucket];
            *counts = counts.wrapping_add_signed(difference << locate_overflow_count(tag));
        }
    }

    /// The step depends on `tag`, because runs of full buckets would grow under churn.
    #[inline(always)]
    fn get_next_bucket(&self, bucket: usize, tag: u32) -> usize {
        let bucket_count = self.buckets.len();
        let next_bucket =
            bucket + 1 + ((u64::from(tag) * (bucket_count as u64 - 1)) >> 32) as usize;
        next_bucket.checked_sub(bucket_count).unwrap_or(next_bucket)
    }
}

/// Returns the shift of the count for `tag`.
#[inline(always)]
fn locate_overflow_count(tag: u32) -> u32 {
    (tag >> 30) * OVERFLOW_COUNT_BIT_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_for_a_new_id_reads_few_buckets_after_churn_at_the_highest_load() {
        let mut index = HoldIndex::with_capacity(20_000, HashSeed(1));
        let slot_count = index.get_entry_count() * MAX_LOAD_PERCENT / 100;
        let mut ids = Vec::from_iter((0..slot_count as u128).map(PaymentId));
        (0..).zip(&ids).for_each(|(slot, &id)| index.insert_entry(id, slot));
        for number in slot_count..20 * slot_count {
            let slot = (number % slot_count) as Slot;
            let id = std::mem::replace(&mut ids[slot as usize], PaymentId(number as u128));
            assert_eq!(index.remove_id(id, |it| it == slot), Some(slot));
            index.insert_slot(slot, slot_count, |it| ids[it as usize]);
        }
        let count_buckets = |number: u128| {
            let (first_bucket, tag) = index.locate_id(PaymentId(number << 64));
            let buckets = std::iter::successors(Some(first_bucket), |&it| {
                Some(index.get_next_bucket(it, tag))
            });
            1 + buckets.take(1000).take_while(|&it| index.get_overflow_count(it, tag) > 0).count()
        };
        let mean_count = (1..=10_000).map(count_buckets).sum::<usize>() as f64 / 10_000.0;
        println!("a search reads {mean_count} buckets");
        assert!(mean_count < 3.0, "a search reads {mean_count} buckets");
        (0..)
            .zip(&ids)
            .for_each(|(slot, &id)| assert_eq!(index.remove_id(id, |it| it == slot), Some(slot)));
        assert!(index.overflow_counts.iter().all(|&counts| counts == 0));
    }
}

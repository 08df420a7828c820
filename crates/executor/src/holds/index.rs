//! The hash index from a hold's ID to its slot. Its layout never reaches an output.
//!
//! It is a Robin Hood table of 4-byte entries. A general hash table doubles, and keeps tombstones,
//! which would take up to 23 bytes per hold instead of 6.

use mergeledger_types::PaymentId;

use crate::hash::{HashSeed, hash_key};
use crate::table::prefetch_value;

/// An index into the dense array of open holds.
pub type Slot = u32;

const SLOT_BIT_COUNT: u32 = 25;
pub const MAX_SLOT_COUNT: usize = 1 << SLOT_BIT_COUNT;

/// An entry is 0 if it is empty. Otherwise it is its slot plus this, times the length of its probe.
const PROBE_UNIT: u32 = 1 << SLOT_BIT_COUNT;

const MIN_LOAD_PERCENT: usize = 30;
const INITIAL_LOAD_PERCENT: usize = 77;
const MAX_LOAD_PERCENT: usize = 88;
const MIN_CAPACITY: usize = 16;

pub struct HoldIndex {
    entries: Vec<u32>,
    seed: HashSeed,
}

fn count_initial_entries(slot_count: usize) -> usize {
    MIN_CAPACITY + slot_count * 100 / INITIAL_LOAD_PERCENT
}

impl HoldIndex {
    pub fn with_capacity(slot_count: usize, seed: HashSeed) -> Self {
        Self { entries: vec![0; count_initial_entries(slot_count)], seed }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.entries[..])
    }

    /// Returns the slot of `id`, given a test of whether a slot has it.
    #[inline]
    pub fn find_slot(&self, id: PaymentId, has_id: impl Fn(Slot) -> bool) -> Option<Slot> {
        self.find_position(id, has_id).map(|position| self.entries[position] % PROBE_UNIT)
    }

    #[inline]
    pub fn prefetch_id(&self, id: PaymentId) {
        prefetch_value(&self.entries[self.get_first_position(id)]);
    }

    /// Indexes `slot`, whose ID must be new. All others of the `slot_count` slots must be indexed.
    pub fn insert_slot(
        &mut self,
        slot: Slot,
        slot_count: usize,
        get_id: impl Fn(Slot) -> PaymentId,
    ) {
        assert!(slot_count <= MAX_SLOT_COUNT, "a shard has more than {MAX_SLOT_COUNT} open holds");
        if slot_count * 100 > self.entries.len() * MAX_LOAD_PERCENT
            || !self.try_insert(get_id(slot), slot)
        {
            self.rebuild_entries(slot_count, get_id);
        }
    }

    pub fn move_slot(&mut self, id: PaymentId, old_slot: Slot, new_slot: Slot) {
        let position = self.find_position(id, |slot| slot == old_slot).expect("the ID is indexed");
        self.entries[position] = self.entries[position] - old_slot + new_slot;
    }

    pub fn remove_slot(&mut self, id: PaymentId, slot: Slot) {
        let mut position = self.find_position(id, |it| it == slot).expect("the ID is indexed");
        loop {
            let next_position = self.get_next_position(position);
            if self.entries[next_position] < 2 * PROBE_UNIT {
                self.entries[position] = 0;
                return;
            }
            self.entries[position] = self.entries[next_position] - PROBE_UNIT;
            position = next_position;
        }
    }

    /// Frees memory if the index is much larger than `slot_count` requires.
    pub fn shrink_entries(&mut self, slot_count: usize, get_id: impl Fn(Slot) -> PaymentId) {
        if (slot_count + MIN_CAPACITY) * 100 < self.entries.len() * MIN_LOAD_PERCENT {
            self.rebuild_entries(slot_count, get_id);
        }
    }

    #[cold]
    fn rebuild_entries(&mut self, slot_count: usize, get_id: impl Fn(Slot) -> PaymentId) {
        let mut capacity = count_initial_entries(slot_count);
        loop {
            self.entries = vec![0; capacity];
            if (0..slot_count as Slot).all(|slot| self.try_insert(get_id(slot), slot)) {
                return;
            }
            capacity *= 2;
        }
    }

    /// Returns false if a probe is too long for an entry. The index must then be rebuilt.
    fn try_insert(&mut self, id: PaymentId, slot: Slot) -> bool {
        let (mut position, mut entry) = (self.get_first_position(id), slot + PROBE_UNIT);
        loop {
            if self.entries[position] / PROBE_UNIT < entry / PROBE_UNIT {
                entry = std::mem::replace(&mut self.entries[position], entry);
            }
            match entry.checked_add(PROBE_UNIT) {
                _ if entry == 0 => return true,
                Some(next_entry) => entry = next_entry,
                None => return false,
            }
            position = self.get_next_position(position);
        }
    }

    #[inline]
    fn find_position(&self, id: PaymentId, has_id: impl Fn(Slot) -> bool) -> Option<usize> {
        let (mut position, mut probe_length) = (self.get_first_position(id), 1);
        loop {
            let entry = self.entries[position];
            if entry / PROBE_UNIT < probe_length {
                return None;
            }
            if entry / PROBE_UNIT == probe_length && has_id(entry % PROBE_UNIT) {
                return Some(position);
            }
            (position, probe_length) = (self.get_next_position(position), probe_length + 1);
        }
    }

    #[inline]
    fn get_first_position(&self, id: PaymentId) -> usize {
        let hash = hash_key(id.0 as u64, (id.0 >> 64) as u64, self.seed);
        (((hash >> 32) * self.entries.len() as u64) >> 32) as usize
    }

    #[inline]
    fn get_next_position(&self, position: usize) -> usize {
        if position + 1 == self.entries.len() { 0 } else { position + 1 }
    }
}

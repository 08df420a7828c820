//! The IDs of one block or of the deferred queue, which a later block must not execute again.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use mergeledger_types::{OperationTable, PaymentId};

use crate::hash::{HashSeed, hash_key};

/// At this load, the first group of tags nearly always decides a lookup.
const CAPACITY_PER_ID: usize = 2;

/// A subset of a list of IDs.
pub struct IdSet {
    candidates: Vec<PaymentId>,
    /// Of the members in `candidates`. The lookup of a new ID reads only one-byte tags, which fit in the cache.
    indices: HashTable<u32>,
    seed: HashSeed,
}

impl IdSet {
    pub fn from_operations(operations: &OperationTable, seed: HashSeed) -> Self {
        let ids = operations.get_rows().iter().map(|row| row.id).collect();
        let mut set = Self::with_candidates(ids, seed);
        (0..operations.len() as u32).for_each(|index| _ = set.find_or_insert(index));
        set
    }

    /// Creates a set without members.
    pub(crate) fn with_candidates(candidates: Vec<PaymentId>, seed: HashSeed) -> Self {
        Self {
            indices: HashTable::with_capacity(candidates.len() * CAPACITY_PER_ID),
            candidates,
            seed,
        }
    }

    /// Returns the index of another member with the ID of candidate `index`, or else inserts it.
    #[inline(always)]
    pub(crate) fn find_or_insert(&mut self, index: u32) -> Option<u32> {
        let Self { candidates, indices, seed } = self;
        let id = candidates[index as usize];
        let has_id = |&other: &u32| candidates[other as usize] == id;
        let hash_member = |&other: &u32| hash_id(candidates[other as usize], *seed);
        match indices.entry(hash_id(id, *seed), has_id, hash_member) {
            Entry::Occupied(entry) => Some(*entry.get()),
            Entry::Vacant(entry) => {
                entry.insert(index);
                None
            }
        }
    }

    #[inline]
    pub fn contains_id(&self, id: PaymentId) -> bool {
        self.find_index(id).is_some()
    }

    #[inline]
    pub(crate) fn find_index(&self, id: PaymentId) -> Option<u32> {
        let has_id = |&index: &u32| self.candidates[index as usize] == id;
        self.indices.find(hash_id(id, self.seed), has_id).copied()
    }
}

/// The table selects a group by the low bits, and those of `hash_key` are its weakest.
#[inline(always)]
fn hash_id(id: PaymentId, seed: HashSeed) -> u64 {
    hash_key(id.0 as u64, (id.0 >> 64) as u64, seed).rotate_left(32)
}

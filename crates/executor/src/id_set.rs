//! The IDs of one block or of the deferred queue, which a later block must not execute again.

use mergeledger_types::{OperationTable, PaymentId};

use crate::hash::{HashSeed, KeyIndex, hash_key};

/// A subset of a list of IDs.
pub struct IdSet {
    candidates: Vec<PaymentId>,
    /// Of the members in `candidates`.
    index: KeyIndex,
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
        Self { index: KeyIndex::new(candidates.len()), candidates, seed }
    }

    /// Returns the index of another member with the ID of candidate `index`, or else inserts it.
    #[inline(always)]
    pub(crate) fn find_or_insert(&mut self, index: u32) -> Option<u32> {
        let id = self.candidates[index as usize];
        let has_id = |other| self.candidates[other as usize] == id;
        Some(self.index.get_or_insert(self.hash_id(id), index, has_id))
            .filter(|&first| first != index)
    }

    #[inline]
    pub fn contains_id(&self, id: PaymentId) -> bool {
        self.find_index(id).is_some()
    }

    #[inline]
    pub(crate) fn find_index(&self, id: PaymentId) -> Option<u32> {
        self.index.find_index(self.hash_id(id), |index| self.candidates[index as usize] == id).ok()
    }

    #[inline(always)]
    fn hash_id(&self, id: PaymentId) -> u64 {
        hash_key(id.0 as u64, (id.0 >> 64) as u64, self.seed)
    }
}

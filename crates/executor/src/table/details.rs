//! The fields that most accounts lack. Each has its own array, which is parallel to the records up to
//! the last account that uses it, so an account takes memory only for the fields that the ledger uses.

use bytemuck::Pod;
use mergeledger_types::Account;

use super::array::{LargeArray, PageSize};

/// Limits and `held` are meaningful only if the record has
/// their flag, which saves payments a cache miss.
pub struct DetailTable {
    pub ceilings: LargeArray<i64>,
    /// By side.
    pub block_caps: LargeArray<[u64; 2]>,
    pub held_amounts: LargeArray<u64>,
    references: LargeArray<[u64; 2]>,
}

impl DetailTable {
    pub fn new() -> Self {
        Self {
            ceilings: LargeArray::new(PageSize::Huge),
            block_caps: LargeArray::new(PageSize::Base),
            held_amounts: LargeArray::new(PageSize::Huge),
            references: LargeArray::new(PageSize::Base),
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.ceilings.get_memory_bytes()
            + self.block_caps.get_memory_bytes()
            + self.held_amounts.get_memory_bytes()
            + self.references.get_memory_bytes()
    }

    /// Accepts any `index`. Few accounts have caps per block, and those are hot.
    #[inline(always)]
    pub fn prefetch_limits(&self, index: usize) {
        self.ceilings.prefetch_element(index);
        self.held_amounts.prefetch_element(index);
    }

    /// Accepts any `index`.
    pub fn prefetch_reference(&self, index: usize) {
        self.references.prefetch_element(index);
    }

    #[inline(always)]
    pub fn get_reference(&self, index: usize) -> u128 {
        let [low, high] = self.references.get(index).copied().unwrap_or_default();
        u128::from(high) << 64 | u128::from(low)
    }

    #[inline]
    pub fn store_account(
        &mut self,
        index: usize,
        &Account { held, limits, reference, .. }: &Account,
    ) {
        if limits.ceiling != i64::MAX {
            *get_or_append(&mut self.ceilings, index) = limits.ceiling;
        }
        let caps = [limits.debit_cap_per_block, limits.credit_cap_per_block];
        if caps != [None; 2] {
            *get_or_append(&mut self.block_caps, index) = caps.map(Option::unwrap_or_default);
        }
        if reference != 0 {
            *get_or_append(&mut self.references, index) =
                [reference as u64, (reference >> 64) as u64];
        }
        self.store_held(index, held);
    }

    #[inline(always)]
    pub fn store_held(&mut self, index: usize, held: u64) {
        // The second condition is unpredictable, and the first is usually true.
        if index < self.held_amounts.len() || held != 0 {
            *get_or_append(&mut self.held_amounts, index) = held;
        }
    }

    /// Removes the references after the first `account_count`. The other fields have flags.
    pub fn truncate_references(&mut self, account_count: usize) {
        self.references.resize_zeroed(self.references.len().min(account_count));
    }
}

#[inline(always)]
pub fn get_or_append<T: Pod>(array: &mut LargeArray<T>, index: usize) -> &mut T {
    if index >= array.len() {
        std::hint::cold_path();
        array.resize_zeroed(index + 1);
    }
    &mut array[index]
}

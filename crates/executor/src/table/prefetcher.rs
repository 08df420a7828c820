//! Loads the fields outside the [`super::Record`] that a payment may need.

use super::details::DetailTable;
use super::periods::PeriodTable;
use super::{AccountIndex, prefetch_value};

const MAX_ARRAY_COUNT: usize = 8;

/// Has only the arrays that some account uses, so a ledger without such fields pays one branch.
pub struct DetailPrefetcher<'a> {
    /// The bytes of each array, and the size of its elements.
    arrays: [(&'a [u8], usize); MAX_ARRAY_COUNT],
    array_count: usize,
}

impl<'a> DetailPrefetcher<'a> {
    pub fn new(details: &'a DetailTable, periods: &'a PeriodTable) -> Self {
        let mut prefetcher = Self { arrays: Default::default(), array_count: 0 };
        let arrays = details.list_limit_arrays().into_iter().chain(periods.list_limit_arrays());
        for array in arrays.filter(|array| !array.0.is_empty()) {
            prefetcher.arrays[prefetcher.array_count] = array;
            prefetcher.array_count += 1;
        }
        prefetcher
    }

    /// Accepts any `index`.
    #[inline(always)]
    pub fn prefetch_account(&self, index: AccountIndex) {
        for &(bytes, element_bytes) in self.arrays.iter().take(self.array_count) {
            bytes.get(index as usize * element_bytes).into_iter().for_each(prefetch_value);
        }
    }
}

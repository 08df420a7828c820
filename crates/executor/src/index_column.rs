//! The ascending account indices that start a list of changes in a block's effects.

use std::ops::Range;

use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};

use crate::table::AccountIndex;

/// Appends the number of indices, and their column.
#[inline]
pub fn encode_indices(
    indices: impl ExactSizeIterator<Item = AccountIndex> + Clone,
    output: &mut Vec<u8>,
) {
    encode_into(&indices.len(), output);
    encode_column(indices.map(u64::from), output);
}

#[derive(Default)]
pub struct IndexColumn<'a> {
    pub row_count: usize,
    indices: Column<'a>,
}

impl<'a> IndexColumn<'a> {
    pub fn decode(input: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let row_count: usize = decode_prefix(input)?;
        // Distinct indices take at least one byte each.
        if row_count > input.len() {
            return Err(DecodeError::Truncated);
        }
        Ok(Self { row_count, indices: Column::decode(input, row_count)? })
    }

    #[inline]
    pub fn get_index(&self, row: usize) -> AccountIndex {
        self.indices.get_value(row) as AccountIndex
    }

    /// Returns the rows of `first_index` and all later accounts.
    pub fn find_rows_from(&self, first_index: AccountIndex) -> Range<usize> {
        let (mut low, mut high) = (0, self.row_count);
        while low < high {
            let middle = low.midpoint(high);
            let is_before = self.get_index(middle) < first_index;
            (low, high) = if is_before { (middle + 1, high) } else { (low, middle) };
        }
        low..self.row_count
    }
}

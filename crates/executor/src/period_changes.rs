//! A block's changes of period usage, and their section of the effects.
//!
//! The section is absent without changes. Otherwise it is their count, and then the columns of the
//! account index, the day and each amount. It has differences, so it can also undo its block. The
//! column of a cap that no changed account has is constant, and takes no bytes per account.

use mergeledger_protocol::DecodeError;
use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_types::{PERIOD_CAP_COUNT, PeriodUsage};

use crate::index_column::{IndexColumn, encode_indices};
use crate::table::{AccountIndex, decode_signed, encode_signed};

/// The differences wrap.
#[derive(Clone, Copy)]
pub struct PeriodChange {
    pub account_index: AccountIndex,
    day_difference: i32,
    amount_differences: [u64; PERIOD_CAP_COUNT],
}

impl PeriodChange {
    #[inline(always)]
    pub fn new(account_index: AccountIndex, old: &PeriodUsage, new: &PeriodUsage) -> Self {
        let (old_amounts, new_amounts) = (old.get_amounts(), new.get_amounts());
        Self {
            account_index,
            day_difference: new.day.wrapping_sub(old.day),
            amount_differences: std::array::from_fn(|index| {
                new_amounts[index].wrapping_sub(old_amounts[index])
            }),
        }
    }

    pub fn to_inverse(self) -> Self {
        Self {
            day_difference: self.day_difference.wrapping_neg(),
            amount_differences: self.amount_differences.map(u64::wrapping_neg),
            ..self
        }
    }

    #[inline(always)]
    pub fn apply_to_usage(&self, usage: &PeriodUsage) -> PeriodUsage {
        let amounts = usage.get_amounts();
        PeriodUsage::new(
            usage.day.wrapping_add(self.day_difference),
            std::array::from_fn(|index| {
                amounts[index].wrapping_add(self.amount_differences[index])
            }),
        )
    }
}

/// `changes` are sorted by account index.
pub fn encode_period_changes(changes: &[PeriodChange], output: &mut Vec<u8>) {
    if changes.is_empty() {
        return;
    }
    encode_indices(changes.iter().map(|change| change.account_index), output);
    encode_column(changes.iter().map(|change| encode_signed(change.day_difference.into())), output);
    for cap_index in 0..PERIOD_CAP_COUNT {
        let differences = changes.iter().map(|change| change.amount_differences[cap_index]);
        encode_column(
            differences.map(|difference| encode_signed(difference.cast_signed())),
            output,
        );
    }
}

/// A view of the section.
#[derive(Default)]
pub struct PeriodColumns<'a> {
    account_indices: IndexColumn<'a>,
    day_differences: Column<'a>,
    amount_differences: [Column<'a>; PERIOD_CAP_COUNT],
}

impl<'a> PeriodColumns<'a> {
    /// `input` is the whole section.
    pub fn decode(mut input: &'a [u8]) -> Result<Self, DecodeError> {
        let mut columns = Self::default();
        if input.is_empty() {
            return Ok(columns);
        }
        columns.account_indices = IndexColumn::decode(&mut input)?;
        for column in
            [&mut columns.day_differences].into_iter().chain(&mut columns.amount_differences)
        {
            *column = Column::decode(&mut input, columns.account_indices.row_count)?;
        }
        match input.len() {
            0 => Ok(columns),
            length => Err(DecodeError::from_value("trailing byte count", length, 0)),
        }
    }

    /// Iterates over the changes of `first_index` and all later accounts.
    pub fn iter_changes_from(
        &self,
        first_index: AccountIndex,
    ) -> impl Iterator<Item = PeriodChange> {
        self.account_indices.find_rows_from(first_index).map(|row| {
            let get_difference = |column: Column| decode_signed(column.get_value(row));
            PeriodChange {
                account_index: self.account_indices.get_index(row),
                day_difference: get_difference(self.day_differences) as i32,
                amount_differences: self
                    .amount_differences
                    .map(get_difference)
                    .map(i64::cast_unsigned),
            }
        })
    }
}

//! A block's changes of held amounts and period usage, and their section of the effects.
//!
//! The section is absent without changes. Otherwise it is their count, and then the columns of the
//! account index and of each counter. It has differences, so it can also undo its block. The column
//! of a counter that no account has changed is constant, and takes no bytes per account.

use mergeledger_protocol::DecodeError;
use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_types::{Account, PeriodUsage};

use crate::index_column::{IndexColumn, encode_indices};
use crate::sort::sort_by_radix;
use crate::table::{AccountIndex, decode_signed, encode_signed};

pub const COUNTER_COUNT: usize = 10;

/// What payments change in an account, besides its balance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub held: u64,
    pub period_usage: PeriodUsage,
}

impl From<&Account> for Counters {
    #[inline(always)]
    fn from(&Account { held, period_usage, .. }: &Account) -> Self {
        Self { held, period_usage }
    }
}

impl Counters {
    #[inline(always)]
    pub fn to_words(self) -> [u64; COUNTER_COUNT] {
        let Self { held, period_usage: usage } = self;
        let [day_debits, day_credits, month_debits, month_credits] = usage.get_amounts();
        let [debit_count, credit_count] = usage.get_counts();
        let [day_start, month_start] = usage.debit_start_overrides_micros;
        let day = i64::from(usage.day).cast_unsigned();
        [
            held,
            day,
            day_debits,
            day_credits,
            month_debits,
            month_credits,
            debit_count.into(),
            credit_count.into(),
            day_start,
            month_start,
        ]
    }

    #[inline(always)]
    pub fn from_words(words: [u64; COUNTER_COUNT]) -> Self {
        let [held, day, amounts @ .., debit_count, credit_count, day_start, month_start] = words;
        let period_usage = PeriodUsage {
            debit_start_overrides_micros: [day_start, month_start],
            ..PeriodUsage::new(day as i32, amounts)
                .with_counts([debit_count as u32, credit_count as u32])
        };
        Self { held, period_usage }
    }
}

/// The differences wrap.
#[derive(Clone, Copy)]
pub struct CounterChange {
    pub account_index: AccountIndex,
    differences: [u64; COUNTER_COUNT],
}

impl CounterChange {
    #[inline(always)]
    pub fn new(account_index: AccountIndex, old: &Counters, new: &Counters) -> Self {
        let (old, new) = (old.to_words(), new.to_words());
        let mut differences = new;
        for index in 0..COUNTER_COUNT {
            differences[index] = new[index].wrapping_sub(old[index]);
        }
        Self { account_index, differences }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.differences.iter().fold(0, |bits, difference| bits | difference) == 0
    }

    /// Returns the same change, if it concerns only `held`, the day and that day's debits. The other
    /// differences are then constants for the compiler.
    #[inline(always)]
    pub fn find_daily_debit_change(&self) -> Option<Self> {
        let [held, day, amount, _, _, _, count, ..] = self.differences;
        let differences = [held, day, amount, 0, 0, 0, count, 0, 0, 0];
        let pairs = differences.iter().zip(&self.differences);
        (pairs.fold(0, |bits, (left, right)| bits | left ^ right) == 0)
            .then_some(Self { differences, ..*self })
    }

    pub fn to_inverse(self) -> Self {
        Self { differences: self.differences.map(u64::wrapping_neg), ..self }
    }

    #[inline(always)]
    pub fn apply_to_counters(&self, counters: &Counters) -> Counters {
        let mut words = counters.to_words();
        for (word, difference) in words.iter_mut().zip(&self.differences) {
            *word = word.wrapping_add(*difference);
        }
        Counters::from_words(words)
    }
}

/// `changes` are of distinct accounts, in any order.
pub fn encode_counter_changes(changes: &[CounterChange], output: &mut Vec<u8>) {
    if changes.is_empty() {
        return;
    }
    // The changes are large, so only their positions are sorted.
    let mut order = Vec::from_iter(changes.iter().map(|change| change.account_index).zip(0u32..));
    let max_index = order.iter().map(|entry| entry.0).fold(0, AccountIndex::max);
    sort_by_radix(&mut order, max_index + 1, |entry| entry.0);
    encode_indices(order.iter().map(|entry| entry.0), output);
    let mut merged_differences = [0; COUNTER_COUNT];
    for change in changes {
        merged_differences.iter_mut().zip(change.differences).for_each(|(bits, it)| *bits |= it);
    }
    for (index, bits) in merged_differences.into_iter().enumerate() {
        // A column of zeros has the same bytes for every length.
        let order = if bits == 0 { &order[..1] } else { &order[..] };
        let differences =
            order.iter().map(|it| changes[it.1 as usize].differences[index].cast_signed());
        encode_column(differences.map(encode_signed), output);
    }
}

/// A view of the section.
#[derive(Default)]
pub struct CounterColumns<'a> {
    account_indices: IndexColumn<'a>,
    differences: [Column<'a>; COUNTER_COUNT],
}

impl<'a> CounterColumns<'a> {
    /// `input` is the whole section.
    pub fn decode(mut input: &'a [u8]) -> Result<Self, DecodeError> {
        let mut columns = Self::default();
        if input.is_empty() {
            return Ok(columns);
        }
        columns.account_indices = IndexColumn::decode(&mut input)?;
        for column in &mut columns.differences {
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
    ) -> impl Iterator<Item = CounterChange> {
        self.account_indices.find_rows_from(first_index).map(|row| {
            let get_difference =
                |column: &Column| decode_signed(column.get_value(row)).cast_unsigned();
            CounterChange {
                account_index: self.account_indices.get_index(row),
                differences: self.differences.each_ref().map(get_difference),
            }
        })
    }
}

//! A block's changes of held amounts and period usage, and their section of the effects.
//!
//! The section is absent without changes. Otherwise it is their count, and then the columns of the
//! account index and of each counter. It has differences, so it can also undo its block. The column
//! of a counter that no account has changed is constant, and takes no bytes per account.

use std::ops::Range;

use mergeledger_protocol::DecodeError;
use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_types::{Account, PeriodUsage};

use crate::index_column::{IndexColumn, encode_indices};
use crate::table::{AccountIndex, BasicCounters, decode_signed, encode_signed};

pub const COUNTER_COUNT: usize = 10;

/// The indices of the words of [`BasicCounters`] among those of [`Counters`].
const BASIC_WORD_INDICES: [usize; 4] = [0, 1, 2, 6];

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

    #[inline(always)]
    fn get_basic_differences(&self) -> [u64; BASIC_WORD_INDICES.len()] {
        let [first, second, third, fourth] = BASIC_WORD_INDICES;
        let words = &self.differences;
        [words[first], words[second], words[third], words[fourth]]
    }

    /// Returns whether it changes only words of [`BasicCounters`].
    #[inline(always)]
    fn is_basic(&self) -> bool {
        let indices = (0..COUNTER_COUNT).filter(|index| !BASIC_WORD_INDICES.contains(index));
        indices.fold(0, |bits, index| bits | self.differences[index]) == 0
    }

    /// Returns `None` if it changes other counters.
    #[inline(always)]
    pub fn apply_to_basic_counters(&self, counters: BasicCounters) -> Option<BasicCounters> {
        let Counters { held, period_usage: usage } = self.apply_to_counters(&counters.into());
        let (debited_amount, debit_count) = (usage.debited_this_day, usage.debit_count_this_day);
        let counters = BasicCounters { held, day: usage.day, debited_amount, debit_count };
        self.is_basic().then_some(counters)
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

/// The changes of a block, by ascending account index. Most change only [`BasicCounters`].
#[derive(Default)]
pub struct CounterChanges {
    rows: Vec<(AccountIndex, [u64; BASIC_WORD_INDICES.len()])>,
    /// The changes of other counters, each with its index in `rows`.
    wide_changes: Vec<(usize, CounterChange)>,
}

impl CounterChanges {
    pub fn with_capacity(change_count: usize) -> Self {
        Self { rows: Vec::with_capacity(change_count), wide_changes: Vec::new() }
    }

    pub fn get_change_count(&self) -> usize {
        self.rows.len()
    }

    /// Ignores an empty change, without a branch on that.
    #[inline(always)]
    pub fn push_change(&mut self, change: &CounterChange) {
        let row_count = self.rows.len();
        if !change.is_basic() {
            self.wide_changes.push((row_count, *change));
        }
        self.rows.push((change.account_index, change.get_basic_differences()));
        self.rows.truncate(row_count + usize::from(!change.is_empty()));
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        if self.rows.is_empty() {
            return;
        }
        encode_indices(self.rows.iter().map(|row| row.0), output);
        let encode_difference = |difference: u64| encode_signed(difference.cast_signed());
        for index in 0..COUNTER_COUNT {
            if let Some(column) = BASIC_WORD_INDICES.iter().position(|&it| it == index) {
                encode_column(self.rows.iter().map(|row| encode_difference(row.1[column])), output);
                continue;
            }
            // A column of zeros has the same bytes for every length.
            let mut differences = vec![0];
            for (row, change) in self.wide_changes.iter().filter(|it| it.1.differences[index] != 0)
            {
                differences.resize(self.rows.len(), 0);
                differences[*row] = change.differences[index];
            }
            encode_column(differences.iter().copied().map(encode_difference), output);
        }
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

    /// Iterates over all changes, also if their indices are invalid.
    pub fn iter_all_changes(&self) -> impl Iterator<Item = CounterChange> {
        (0..self.account_indices.row_count).map(|row| self.get_change(row))
    }

    /// Iterates over the changes of the accounts at `indices`.
    pub fn iter_changes(
        &self,
        indices: Range<AccountIndex>,
    ) -> impl Iterator<Item = CounterChange> {
        let rows = self.account_indices.find_rows_from(indices.start);
        rows.take_while(move |&row| self.account_indices.get_index(row) < indices.end)
            .map(|row| self.get_change(row))
    }

    #[inline]
    fn get_change(&self, row: usize) -> CounterChange {
        let get_difference = |column: &Column| decode_signed(column.get_value(row)).cast_unsigned();
        CounterChange {
            account_index: self.account_indices.get_index(row),
            differences: self.differences.each_ref().map(get_difference),
        }
    }
}

//! An open hold, and its packed form in memory.

use std::ops::Range;

use mergeledger_protocol::DecodeError;
use mergeledger_types::{AccountId, AssetId, MAX_AMOUNT, PaymentId};
use xxhash_rust::xxh3::xxh3_64;

use crate::table::{prefetch_lines, prefetch_value};

pub const PAGE_HOLD_COUNT: usize = 256;
/// The rows that share a bound on their expiry.
const GROUP_HOLD_COUNT: usize = 32;
const GROUP_COUNT: usize = PAGE_HOLD_COUNT / GROUP_HOLD_COUNT;

/// Lasts until the year 2255.
const PLACEMENT_BIT_COUNT: u32 = 53;
const COUNT_BIT_COUNT: u32 = 10;
const MICROS_PER_MILLI: u64 = 1000;

pub const HOLD_WORD_COUNT: usize = 10;
pub type HoldWords = [u64; HOLD_WORD_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenHold {
    pub id: PaymentId,
    pub from: AccountId,
    pub to: Option<AccountId>,
    pub asset: AssetId,
    /// Positive.
    pub remainder: u64,
    pub code: u16,
    pub reference: u128,
    /// The time of the hold's block.
    pub placed_at_micros: u64,
    pub expires_at_micros: u64,
    /// The committed ones.
    pub settlement_count: u16,
}

impl OpenHold {
    /// Checks that a page can store the hold.
    pub fn validate(&self) -> Result<(), DecodeError> {
        let is_valid = (1..=MAX_AMOUNT).contains(&self.remainder)
            && self.to != Some(self.from)
            && self.pack_times().is_some();
        is_valid
            .then_some(())
            .ok_or_else(|| DecodeError::InvalidValue(format!("{self:?} is out of range").into()))
    }

    /// Returns [`Row::placement`] and [`Row::lifetime_millis`], if they can express the hold.
    fn pack_times(&self) -> Option<(u64, u32)> {
        let is_absolute = self.expires_at_micros.is_multiple_of(MICROS_PER_MILLI);
        let start_micros = compute_lifetime_start(self.placed_at_micros, is_absolute);
        let lifetime_micros = self.expires_at_micros.checked_sub(start_micros)?;
        let fields = u64::from(self.settlement_count) << 1 | u64::from(is_absolute);
        let is_exact = lifetime_micros.is_multiple_of(MICROS_PER_MILLI)
            && self.placed_at_micros >> PLACEMENT_BIT_COUNT == 0
            && self.settlement_count >> COUNT_BIT_COUNT == 0;
        let lifetime_millis = u32::try_from(lifetime_micros / MICROS_PER_MILLI).ok()?;
        is_exact.then_some((fields << PLACEMENT_BIT_COUNT | self.placed_at_micros, lifetime_millis))
    }

    #[inline(always)]
    pub fn compute_hash(&self) -> u64 {
        hash_words(&self.to_words())
    }

    /// The order of the words is part of the disk format.
    #[inline]
    pub fn to_words(self) -> HoldWords {
        let [payee_word, low_word, high_word] = self.get_optional_words();
        [
            self.id.0 as u64,
            (self.id.0 >> 64) as u64,
            self.from.0,
            self.remainder,
            self.placed_at_micros,
            self.expires_at_micros.wrapping_sub(self.placed_at_micros),
            u64::from(self.asset.0) << 32
                | u64::from(self.settlement_count) << 16
                | u64::from(self.code),
            payee_word,
            low_word,
            high_word,
        ]
    }

    pub fn from_words(words: HoldWords) -> Self {
        let [low_id, high_id, from, remainder, placed_at_micros, lifetime, fields, optional @ ..] =
            words;
        let (to, reference) = split_optional_words(from, optional);
        Self {
            id: PaymentId(u128::from(high_id) << 64 | u128::from(low_id)),
            from: AccountId(from),
            to,
            asset: AssetId((fields >> 32) as u32),
            remainder,
            code: fields as u16,
            reference,
            placed_at_micros,
            expires_at_micros: placed_at_micros.wrapping_add(lifetime),
            settlement_count: (fields >> 16) as u16,
        }
    }

    /// Each is 0 for a hold without a payee or a reference.
    fn get_optional_words(&self) -> [u64; 3] {
        let payee_word = self.to.map_or(0, |to| to.0 ^ self.from.0);
        [payee_word, self.reference as u64, (self.reference >> 64) as u64]
    }
}

#[inline]
pub fn hash_words(words: &HoldWords) -> u64 {
    let mut bytes = [[0; 8]; HOLD_WORD_COUNT];
    bytes.iter_mut().zip(words).for_each(|(bytes, word)| *bytes = word.to_le_bytes());
    xxh3_64(bytes.as_flattened())
}

/// Returns the payee and the reference.
fn split_optional_words(from: u64, [payee, low, high]: [u64; 3]) -> (Option<AccountId>, u128) {
    ((payee != 0).then_some(AccountId(payee ^ from)), u128::from(high) << 64 | u128::from(low))
}

/// An expiry is a whole millisecond, or a whole number of them after the placement.
fn compute_lifetime_start(placed_at_micros: u64, is_absolute: bool) -> u64 {
    placed_at_micros - if is_absolute { placed_at_micros % MICROS_PER_MILLI } else { 0 }
}

#[derive(Clone, Copy, Default)]
#[repr(C, packed)]
struct Row {
    id: u128,
    from: u64,
    remainder: u64,
    asset: u32,
    code: u16,
    /// From the low end: the time of the placement, whether the expiry is a whole millisecond, and
    /// the settlement count.
    placement: u64,
    lifetime_millis: u32,
}

const _: () = assert!(size_of::<Row>() == 50);

impl Row {
    /// Returns the time of the placement, the expiry and the settlement count.
    #[inline]
    fn unpack_times(&self) -> (u64, u64, u16) {
        let placed_at_micros = self.placement % (1 << PLACEMENT_BIT_COUNT);
        let fields = (self.placement >> PLACEMENT_BIT_COUNT) as u16;
        let expires_at_micros = compute_lifetime_start(placed_at_micros, fields & 1 != 0)
            + u64::from(self.lifetime_millis) * MICROS_PER_MILLI;
        (placed_at_micros, expires_at_micros, fields >> 1)
    }
}

#[derive(Clone)]
pub struct Page {
    rows: Box<[Row; PAGE_HOLD_COUNT]>,
    /// By group, at most its earliest expiry. A removal does not raise it.
    expiry_bounds: Box<[u64; GROUP_COUNT]>,
    /// Each is absent until a hold needs it; see [`OpenHold::get_optional_words`].
    optional_columns: [Option<Box<[u64; PAGE_HOLD_COUNT]>>; 3],
}

impl Page {
    pub fn new() -> Self {
        Self {
            rows: Box::new([Row::default(); _]),
            expiry_bounds: Box::new([u64::MAX; _]),
            optional_columns: Default::default(),
        }
    }

    pub fn get_heap_bytes(&self) -> usize {
        let columns = self.optional_columns.iter().flatten();
        size_of_val(&*self.rows)
            + size_of_val(&*self.expiry_bounds)
            + columns.map(|column| size_of_val(&**column)).sum::<usize>()
    }

    #[inline]
    pub fn get_id(&self, row: usize) -> PaymentId {
        PaymentId(self.rows[row].id)
    }

    #[inline]
    pub fn prefetch_hold(&self, row: usize) {
        prefetch_lines(&self.rows[row]);
        prefetch_value(&self.expiry_bounds[row / GROUP_HOLD_COUNT]);
        self.optional_columns.iter().flatten().for_each(|column| prefetch_value(&column[row]));
    }

    /// Iterates over those of the first `row_count` holds that have expired at `timestamp_micros`.
    pub fn iter_due_holds(
        &self,
        row_count: usize,
        timestamp_micros: u64,
    ) -> impl Iterator<Item = OpenHold> {
        (0..GROUP_COUNT)
            .filter(move |&group| self.expiry_bounds[group] <= timestamp_micros)
            .flat_map(move |group| self.load_group(group, row_count))
            .filter(move |&row| self.rows[row].unpack_times().1 <= timestamp_micros)
            .map(|row| self.get_hold(row))
    }

    /// Returns a time at or before the earliest expiry of the first `row_count` holds. It is after
    /// `timestamp_micros`, unless one has expired by then.
    pub fn compute_expiry_bound(&mut self, row_count: usize, timestamp_micros: u64) -> u64 {
        for group in 0..GROUP_COUNT {
            if self.expiry_bounds[group] <= timestamp_micros {
                let rows = self.load_group(group, row_count);
                let bound = rows.map(|row| self.rows[row].unpack_times().1).min();
                self.expiry_bounds[group] = bound.unwrap_or(u64::MAX);
            }
        }
        self.expiry_bounds.iter().copied().fold(u64::MAX, u64::min)
    }

    /// Prefetches and returns the rows of `group` that are below `row_count`.
    fn load_group(&self, group: usize, row_count: usize) -> Range<usize> {
        let [start, end] = [group, group + 1].map(|it| (it * GROUP_HOLD_COUNT).min(row_count));
        prefetch_lines(&self.rows[start..end]);
        start..end
    }

    #[inline]
    pub fn get_hold(&self, row: usize) -> OpenHold {
        let Row { id, from, remainder, asset, code, .. } = self.rows[row];
        let (placed_at_micros, expires_at_micros, settlement_count) = self.rows[row].unpack_times();
        let get_word = |index: usize| self.optional_columns[index].as_ref().map_or(0, |it| it[row]);
        let words = [get_word(0), get_word(1), get_word(2)];
        let (to, reference) = split_optional_words(from, words);
        OpenHold {
            id: PaymentId(id),
            from: AccountId(from),
            to,
            asset: AssetId(asset),
            remainder,
            code,
            reference,
            placed_at_micros,
            expires_at_micros,
            settlement_count,
        }
    }

    /// Returns the growth of [`Self::get_heap_bytes`].
    pub fn set_hold(&mut self, row: usize, hold: &OpenHold) -> usize {
        let bound = &mut self.expiry_bounds[row / GROUP_HOLD_COUNT];
        *bound = hold.expires_at_micros.min(*bound);
        let (placement, lifetime_millis) =
            hold.pack_times().unwrap_or_else(|| panic!("{hold:?} is out of range"));
        self.rows[row] = Row {
            id: hold.id.0,
            from: hold.from.0,
            remainder: hold.remainder,
            asset: hold.asset.0,
            code: hold.code,
            placement,
            lifetime_millis,
        };
        let mut added_bytes = 0;
        for (column, word) in self.optional_columns.iter_mut().zip(hold.get_optional_words()) {
            if word != 0 && column.is_none() {
                added_bytes += size_of_val(&**column.insert(Box::new([0; _])));
            }
            column.iter_mut().for_each(|column| column[row] = word);
        }
        added_bytes
    }
}

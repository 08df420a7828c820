//! The columnar encoding of period limits, their usage and held amounts. A column whose value is
//! equal for all accounts takes no bytes per account.

use mergeledger_protocol::DecodeError;
use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_types::PeriodLimits;

use super::{decode_signed, encode_signed};
use crate::counter_changes::{COUNTER_COUNT, Counters};

const LIMIT_WORD_COUNT: usize = 8;
const WORD_COUNT: usize = LIMIT_WORD_COUNT + COUNTER_COUNT;

/// A bit for each limit that is set, the UTC offset, the six limits, and the counters.
pub struct WalletWords([u64; WORD_COUNT]);

impl WalletWords {
    #[inline(always)]
    pub fn new(periods: &PeriodLimits, counters: Counters) -> Self {
        let mut words = [0; WORD_COUNT];
        let ([first, second, third, fourth], [debits, credits]) =
            (periods.get_caps(), periods.get_count_limits());
        let limits = [first, second, third, fourth, debits.map(u64::from), credits.map(u64::from)];
        for (index, limit) in limits.iter().enumerate() {
            words[0] |= u64::from(limit.is_some()) << index;
            words[2 + index] = limit.unwrap_or(0);
        }
        words[1] = encode_signed(periods.utc_offset_seconds.into());
        words[LIMIT_WORD_COUNT..].copy_from_slice(&counters.to_words());
        Self(words)
    }

    /// Returns whether a word other than that of `held` differs from its default.
    #[inline(always)]
    pub fn has_periods(&self) -> bool {
        let [flags, offset, ..] = self.0;
        let usage_words = self.0[LIMIT_WORD_COUNT + 1..].iter();
        usage_words.fold(flags | (offset ^ encode_signed(0)), |bits, word| bits | word) != 0
    }
}

/// Appends nothing for no accounts. The reader must know their number.
pub fn encode_wallet_columns(wallets: &[WalletWords], output: &mut Vec<u8>) {
    let Some(WalletWords(first)) = wallets.first() else { return };
    let mut varying_bits = [0; WORD_COUNT];
    for WalletWords(words) in wallets {
        for index in 0..WORD_COUNT {
            varying_bits[index] |= words[index] ^ first[index];
        }
    }
    for (index, bits) in varying_bits.into_iter().enumerate() {
        // A constant column has the same bytes for every length.
        let wallets = if bits == 0 { &wallets[..1] } else { wallets };
        encode_column(wallets.iter().map(|wallet| wallet.0[index]), output);
    }
}

#[derive(Default)]
pub struct WalletColumns<'a> {
    limits: [Column<'a>; LIMIT_WORD_COUNT],
    counters: [Column<'a>; COUNTER_COUNT],
}

impl<'a> WalletColumns<'a> {
    pub fn decode(input: &mut &'a [u8], account_count: usize) -> Result<Self, DecodeError> {
        let mut columns = Self::default();
        if account_count > 0 {
            for column in columns.limits.iter_mut().chain(&mut columns.counters) {
                *column = Column::decode(input, account_count)?;
            }
        }
        Ok(columns)
    }

    pub fn get_fields(&self, row: usize) -> (PeriodLimits, Counters) {
        let [flags, offset, limits @ ..] = self.limits.each_ref().map(|it| it.get_value(row));
        let get_limit = |index: usize| (flags & 1 << index != 0).then_some(limits[index]);
        let get_count = |index: usize| get_limit(index).map(|limit| limit as u32);
        let periods = PeriodLimits::new([0, 1, 2, 3].map(get_limit), decode_signed(offset) as i32)
            .with_count_limits([get_count(4), get_count(5)]);
        (periods, Counters::from_words(self.counters.each_ref().map(|it| it.get_value(row))))
    }
}

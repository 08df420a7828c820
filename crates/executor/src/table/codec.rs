//! The encoding of consecutive accounts, shared by checkpoints and effects.
//!
//! It is the account count, and then for each chunk the columns of ID, balance, floor, asset and
//! flags, followed by the [`WalletWords`] of the accounts with period limits or held funds, as columns,
//! and by the [`Details`] of each account that has them.

use std::ops::Range;

use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_types::{Account, AccountId, AssetId, Limits};
use serde::{Deserialize, Serialize};

use super::record::{
    CREDITS_FROZEN, DEBITS_FROZEN, FLAG_MASK, HAS_CEILING, HAS_CREDIT_CAP, HAS_DEBIT_CAP, HAS_HELD,
    HAS_PERIODS,
};
use super::wallet_words::{WalletColumns, WalletWords, encode_wallet_columns};
use super::{AccountIndex, AccountTable, Record};
use crate::counter_changes::Counters;

/// Keeps a chunk in the L1 cache for all columns, and confines the width of an outlier to it.
pub const CHUNK_ACCOUNT_COUNT: usize = 512;

/// The encoded flags are those of the record, except for these two.
const HAS_ENCODED_REFERENCE: u32 = HAS_HELD;
const HAS_ENCODED_HELD: u32 = FLAG_MASK + 1;
const HAS_WALLET_WORDS: u32 = HAS_PERIODS | HAS_ENCODED_HELD;
const HAS_DETAILS: u32 = HAS_CEILING | HAS_DEBIT_CAP | HAS_CREDIT_CAP | HAS_ENCODED_REFERENCE;

/// A field without its flag is 0.
#[derive(Default, Serialize, Deserialize)]
struct Details {
    ceiling: i64,
    block_caps: [u64; 2],
    reference: [u64; 2],
}

impl Details {
    fn new(&Account { limits, reference, .. }: &Account) -> Self {
        Self {
            ceiling: if limits.ceiling == i64::MAX { 0 } else { limits.ceiling },
            block_caps: [limits.debit_cap_per_block, limits.credit_cap_per_block]
                .map(Option::unwrap_or_default),
            reference: [reference as u64, (reference >> 64) as u64],
        }
    }
}

/// Maps `i64` to `u64` in order, so that a column of small values of both signs is narrow.
#[inline]
pub fn encode_signed(value: i64) -> u64 {
    (value ^ i64::MIN).cast_unsigned()
}

#[inline]
pub fn decode_signed(value: u64) -> i64 {
    value.cast_signed() ^ i64::MIN
}

/// A copy of at most [`CHUNK_ACCOUNT_COUNT`] consecutive accounts, in the form of their encoding.
#[derive(Default)]
pub struct AccountChunk {
    /// The ID, the balance, the floor, the asset and the flags.
    rows: Vec<[u64; 5]>,
    wallets: Vec<WalletWords>,
    details: Vec<u8>,
}

impl AccountChunk {
    #[inline(always)]
    fn push_account(&mut self, account: &Account) {
        let Record { id, balance, floor, asset, state } = Record::new(account);
        let wallet = WalletWords::new(&account.limits.periods, account.into());
        let flags = state & !HAS_HELD
            | (u32::from(account.held != 0) * HAS_ENCODED_HELD)
            | (u32::from(account.reference != 0) * HAS_ENCODED_REFERENCE)
            | (u32::from(wallet.has_periods()) * HAS_PERIODS);
        self.rows.push([
            id,
            encode_signed(balance),
            encode_signed(floor),
            asset.into(),
            flags.into(),
        ]);
        if flags & HAS_WALLET_WORDS != 0 {
            self.wallets.push(wallet);
        }
        if flags & HAS_DETAILS != 0 {
            encode_into(&Details::new(account), &mut self.details);
        }
    }

    pub fn has_periods(&self) -> bool {
        self.wallets.iter().any(WalletWords::has_periods)
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        for column in 0..5 {
            encode_column(self.rows.iter().map(|row| row[column]), output);
        }
        encode_wallet_columns(&self.wallets, output);
        output.extend_from_slice(&self.details);
    }
}

/// Splits `indices` into those of each chunk.
pub fn split_chunks(indices: Range<AccountIndex>) -> impl Iterator<Item = Range<AccountIndex>> {
    let end = indices.end;
    indices.step_by(CHUNK_ACCOUNT_COUNT).map(move |it| it..end.min(it + CHUNK_ACCOUNT_COUNT as u32))
}

impl AccountTable {
    pub fn encode_accounts(&self, indices: Range<AccountIndex>, output: &mut Vec<u8>) {
        encode_into(&indices.len(), output);
        let mut chunk = AccountChunk::default();
        for indices in split_chunks(indices) {
            self.copy_chunk(indices, &mut &[][..], &mut chunk);
            chunk.encode(output);
        }
    }

    /// Replaces `chunk` with the verified accounts at `indices`. `replacements` ascend from
    /// `indices.start`. It takes those within `indices` in place of the table's accounts.
    pub fn copy_chunk(
        &self,
        indices: Range<AccountIndex>,
        replacements: &mut &[(AccountIndex, Account)],
        chunk: &mut AccountChunk,
    ) {
        chunk.rows.clear();
        chunk.wallets.clear();
        chunk.details.clear();
        for index in indices.clone() {
            if let [(replaced_index, account), later_replacements @ ..] = *replacements
                && *replaced_index == index
            {
                *replacements = later_replacements;
                chunk.push_account(account);
            } else {
                self.visit_account(
                    index,
                    #[inline(always)]
                    |account| chunk.push_account(account),
                );
            }
        }
        self.verify_accounts(indices);
    }

    /// Appends the accounts at the start of `input`. After an error, some may have been appended.
    pub fn decode_accounts(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        let account_count: usize = decode_prefix(input)?;
        // Distinct IDs take at least one byte each.
        if account_count > input.len() {
            return Err(DecodeError::Truncated);
        }
        self.reserve_index(self.records.len() + account_count);
        (0..account_count).step_by(CHUNK_ACCOUNT_COUNT).try_for_each(|decoded_count| {
            self.decode_chunk(input, CHUNK_ACCOUNT_COUNT.min(account_count - decoded_count))
        })
    }

    fn decode_chunk(&mut self, input: &mut &[u8], account_count: usize) -> Result<(), DecodeError> {
        let ids = Column::decode(input, account_count)?;
        let balances = Column::decode(input, account_count)?;
        let floors = Column::decode(input, account_count)?;
        let assets = Column::decode(input, account_count)?;
        let flags = Column::decode(input, account_count)?;
        let has_wallet_words = |&row: &usize| flags.get_value(row) as u32 & HAS_WALLET_WORDS != 0;
        let wallets =
            WalletColumns::decode(input, (0..account_count).filter(has_wallet_words).count())?;
        let mut wallet_rows = 0..;
        (0..account_count).for_each(|row| self.prefetch_id(AccountId(ids.get_value(row))));
        for row in 0..account_count {
            let flags = flags.get_value(row) as u32;
            let has_flag = |flag| flags & flag != 0;
            let Details { ceiling, block_caps, reference: [low, high] } =
                if has_flag(HAS_DETAILS) { decode_prefix(input)? } else { Details::default() };
            let wallet_row = has_flag(HAS_WALLET_WORDS).then(|| wallet_rows.next()).flatten();
            let (periods, Counters { held, period_usage }) =
                wallet_row.map(|row| wallets.get_fields(row)).unwrap_or_default();
            let account = Account {
                id: AccountId(ids.get_value(row)),
                asset: AssetId(assets.get_value(row) as u32),
                balance: decode_signed(balances.get_value(row)),
                held,
                limits: Limits {
                    floor: decode_signed(floors.get_value(row)),
                    ceiling: if has_flag(HAS_CEILING) { ceiling } else { i64::MAX },
                    debit_cap_per_block: has_flag(HAS_DEBIT_CAP).then_some(block_caps[0]),
                    credit_cap_per_block: has_flag(HAS_CREDIT_CAP).then_some(block_caps[1]),
                    debits_frozen: has_flag(DEBITS_FROZEN),
                    credits_frozen: has_flag(CREDITS_FROZEN),
                    periods,
                },
                reference: u128::from(high) << 64 | u128::from(low),
                period_usage,
            };
            if !self.insert_account(&account) {
                let message = format!("account {} occurs twice", ids.get_value(row));
                return Err(DecodeError::InvalidValue(message.into()));
            }
        }
        Ok(())
    }
}

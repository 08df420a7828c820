//! The encoding of consecutive accounts, shared by checkpoints and effects.
//!
//! It is the account count, and then for each chunk the columns of ID, balance, floor, asset and
//! flags, followed by the details, and then the period limits and usage, of each account that has them.

use std::ops::Range;

use bytemuck::Zeroable;
use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_types::AccountId;

use super::record::{Details, FLAG_MASK, Record};
use super::{AccountIndex, AccountTable};

/// Keeps a chunk in the L1 cache for all columns, and confines the width of an outlier to it.
const CHUNK_ACCOUNT_COUNT: usize = 512;

/// Maps `i64` to `u64` in order, so that a column of small values of both signs is narrow.
#[inline]
pub fn encode_signed(value: i64) -> u64 {
    (value ^ i64::MIN).cast_unsigned()
}

#[inline]
pub fn decode_signed(value: u64) -> i64 {
    value.cast_signed() ^ i64::MIN
}

impl AccountTable {
    pub fn encode_accounts(&self, indices: Range<AccountIndex>, output: &mut Vec<u8>) {
        encode_into(&indices.len(), output);
        let mut first_index = indices.start as usize;
        for chunk in self.records[first_index..indices.end as usize].chunks(CHUNK_ACCOUNT_COUNT) {
            encode_column(chunk.iter().map(|record| record.id), output);
            encode_column(chunk.iter().map(|record| encode_signed(record.balance)), output);
            encode_column(chunk.iter().map(|record| encode_signed(record.floor)), output);
            encode_column(chunk.iter().map(|record| u64::from(record.asset)), output);
            encode_column(chunk.iter().map(|record| u64::from(record.state & FLAG_MASK)), output);
            for (index, record) in (first_index..).zip(chunk) {
                if record.has_details() {
                    encode_into(&self.details[index], output);
                }
                if record.has_periods() {
                    encode_into(&self.periods.get_limits(index), output);
                    encode_into(&self.periods.get_usage(index), output);
                }
            }
            first_index += chunk.len();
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
        (0..account_count).for_each(|row| self.prefetch_id(AccountId(ids.get_value(row))));
        for row in 0..account_count {
            let mut record = Record {
                id: ids.get_value(row),
                balance: decode_signed(balances.get_value(row)),
                floor: decode_signed(floors.get_value(row)),
                asset: assets.get_value(row) as u32,
                state: flags.get_value(row) as u32 & FLAG_MASK,
            };
            let details =
                if record.has_details() { decode_prefix(input)? } else { Details::zeroed() };
            let has_periods = record.has_periods();
            record.set_has_periods(false);
            let mut account = record.to_account(&[details], &self.periods, 0);
            if has_periods {
                (account.limits.periods, account.period_usage) = decode_prefix(input)?;
            }
            if !self.insert_account(&account) {
                let message = format!("account {} occurs twice", ids.get_value(row));
                return Err(DecodeError::InvalidValue(message.into()));
            }
        }
        Ok(())
    }
}

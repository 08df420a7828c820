//! The legs of a batch, by column.
//!
//! | Part | Encoding |
//! | --- | --- |
//! | the number of listed accounts | a varint |
//! | each leg's asset | a [packed column](crate::packed) |
//! | each leg's flags: bit 0 if `from` is the next listed account, and bit 1 if `to` is | the same |
//! | the listed accounts | the same |
//! | for each other `from` and `to`, the index of a listed account | the same |
//! | each leg's amount | [varints](crate::varint) |
//!
//! So a frequent account takes about one byte, and a batch depends on no other batch.

use std::hint::select_unpredictable;

use mergeledger_types::{AccountId, AssetId, Leg};
use smallvec::SmallVec;

use crate::DecodeError;
use crate::packed::{PackedColumn, encode_packed};
use crate::varint::{MAX_VARINT_BYTES, decode_varint, push_varint, write_varint};

const HASH_SLOTS_PER_LEG: usize = 8;
const MAX_HASH_SLOT_COUNT: usize = 1 << 13;

/// At a low rate or with short blocks, most batches have so few legs, and decode without allocation.
const INLINE_LEG_COUNT: usize = 8;

pub(crate) type DecodedLegs = SmallVec<[Leg; INLINE_LEG_COUNT]>;

/// Appends `legs`. The reader must know their number.
pub(crate) fn encode_legs(legs: &[Leg], output: &mut Vec<u8>) {
    let mut accounts = AccountList::new(legs.len());
    let mut amounts = vec![0; legs.len() * MAX_VARINT_BYTES];
    let mut amount_bytes = 0;
    let encode_leg = |leg: &Leg| {
        amount_bytes = write_varint(leg.amount, &mut amounts, amount_bytes);
        u8::from(accounts.add_account(leg.from)) | u8::from(accounts.add_account(leg.to)) << 1
    };
    let flags: Vec<u8> = legs.iter().map(encode_leg).collect();
    let listed = &accounts.listed[..accounts.listed_count];
    let references = &accounts.references[..accounts.reference_count];
    push_varint(listed.len() as u64, output);
    encode_packed(legs.iter().map(|leg| leg.asset.0.into()), output);
    encode_packed(flags.iter().map(|&flags| flags.into()), output);
    encode_packed(listed.iter().map(|account| account.0), output);
    encode_packed(references.iter().map(|&index| index.into()), output);
    output.extend_from_slice(&amounts[..amount_bytes]);
}

/// Finds repeated accounts. A hash collision only lists an account again.
struct AccountList {
    /// By hash, the index of the account that had it last.
    slots: Vec<u32>,
    listed: Vec<AccountId>,
    listed_count: usize,
    references: Vec<u32>,
    reference_count: usize,
}

impl AccountList {
    fn new(leg_count: usize) -> Self {
        let slot_count = (leg_count * HASH_SLOTS_PER_LEG).next_power_of_two();
        Self {
            slots: vec![0; slot_count.min(MAX_HASH_SLOT_COUNT)],
            listed: vec![AccountId::default(); 2 * leg_count],
            listed_count: 0,
            references: vec![0; 2 * leg_count],
            reference_count: 0,
        }
    }

    /// Returns true if it listed `account`, and false if it added a reference.
    #[inline(always)]
    fn add_account(&mut self, account: AccountId) -> bool {
        let hash = account.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 48;
        let slot_index = hash as usize & (self.slots.len() - 1);
        let (slot, next_index) = (&mut self.slots[slot_index], self.listed_count as u32);
        let is_new = (*slot >= next_index) | (self.listed[*slot as usize] != account);
        *slot = select_unpredictable(is_new, next_index, *slot);
        self.listed[self.listed_count] = account;
        self.references[self.reference_count] = *slot;
        self.listed_count += usize::from(is_new);
        self.reference_count += usize::from(!is_new);
        is_new
    }
}

/// Reads `leg_count` legs, each of which takes at least one byte, and advances `input` past them.
///
/// No leg depends on a byte outside its column, so a batch that was validated alone decodes equally
/// when another one follows it.
pub(crate) fn decode_legs(input: &mut &[u8], leg_count: usize) -> Result<DecodedLegs, DecodeError> {
    let listed_count = decode_varint(input)? as usize;
    if listed_count > 2 * leg_count || leg_count > input.len() {
        return Err(DecodeError::from_value(
            "(account count, leg count)",
            (listed_count, leg_count),
            (0..=2 * leg_count, 0..=input.len()),
        ));
    }
    let assets = PackedColumn::decode(input, leg_count)?;
    let flags = PackedColumn::decode(input, leg_count)?;
    let mut accounts = SmallVec::<[u64; 2 * INLINE_LEG_COUNT]>::from_elem(0, 2 * leg_count);
    let accounts = &mut accounts[..];
    decode_accounts(input, listed_count, accounts)?;
    let (mut listed_index, mut account_count) = (0, 0);
    let mut read_account = |flag: u64| {
        let reference_index = listed_count + account_count - listed_index;
        let index = select_unpredictable(flag != 0, listed_index, reference_index);
        (listed_index, account_count) = (listed_index + flag as usize, account_count + 1);
        AccountId(accounts.get(index).copied().unwrap_or(0))
    };
    let asset = AssetId(assets.get_constant().unwrap_or(0) as u32);
    let read_leg = |flags: u64| Leg {
        from: read_account(flags & 1),
        to: read_account(flags >> 1 & 1),
        amount: 0,
        asset,
    };
    let mut legs: DecodedLegs = flags.iter_values().map(read_leg).collect();
    if listed_index != listed_count {
        return Err(DecodeError::from_value(
            "account count of the leg flags",
            listed_index,
            listed_count,
        ));
    }
    if assets.get_constant().is_none() {
        for (leg, asset) in legs.iter_mut().zip(assets.iter_values()) {
            leg.asset = AssetId(asset as u32);
        }
    }
    let mut amounts = *input;
    for leg in legs.iter_mut() {
        leg.amount = decode_varint(&mut amounts)?;
    }
    *input = amounts;
    Ok(legs)
}

/// Fills `accounts` with the listed accounts, and then the account of each reference.
fn decode_accounts(
    input: &mut &[u8],
    listed_count: usize,
    accounts: &mut [u64],
) -> Result<(), DecodeError> {
    let (listed, references) = accounts.split_at_mut(listed_count);
    let values = PackedColumn::decode(input, listed_count)?;
    listed.iter_mut().zip(values.iter_values()).for_each(|(account, value)| *account = value);
    let indices = PackedColumn::decode(input, references.len())?;
    for (account, index) in references.iter_mut().zip(indices.iter_values()) {
        *account = *(listed.get(index as usize))
            .ok_or_else(|| DecodeError::from_value("account reference", index, 0..listed_count))?;
    }
    Ok(())
}

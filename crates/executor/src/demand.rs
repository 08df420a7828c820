//! The demand message, the only one that carries bulk data.
//!
//! A message is a sequence of groups, and then an optional suffix: account operations in the first
//! pass, and releases in later ones. A group holds demands of one rank, asset and kind:
//!
//! | Part | Encoding |
//! | --- | --- |
//! | the kind, unless it is `Payment` | [`KIND_MARKER`], and one byte |
//! | rank | one byte |
//! | asset and account width | a varint of `asset << 3 \| (width - 1)` |
//! | each demand's amount and flags | a varint of `amount << 2 \| side << 1 \| is_last_of_group` |
//! | its account | `width` little-endian bytes |
//! | if `amount` is 0, its smallest delta and `total - smallest` | varints |
//! | or, for a wide demand, a 0, and the same two values for each of its [`WideAmounts`] | varints |
//! | if `amount` is 0, its number of deltas | a varint |
//!
//! With thousands of shards, a message has about two demands. So a group has a short header and
//! no length.

mod received;

use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_types::{Account, AccountId, AssetId, Body, Limits, LimitsPatch, MAX_AMOUNT};
use serde::{Deserialize, Serialize};

pub use self::received::{
    ReceivedClass, ReceivedDemand, ReceivedDemands, decode_count, decode_sum,
};
use crate::delta::{DemandKind, Key, Side};
use crate::message::Messages;
use crate::priority::Rank;
use crate::table::prefetch_value;
use mergeledger_protocol::varint::{MAX_VARINT_BYTES, decode_varint, write_varint};

/// Replaces the rank byte before the suffix, which runs to the end of the message.
pub const SUFFIX_MARKER: u8 = u8::MAX;

/// Replaces the rank byte before the kind of a group.
const KIND_MARKER: u8 = Rank::COUNT;

/// Can precede any group. See [`crate::settlements`].
pub const SETTLEMENT_MARKER: u8 = KIND_MARKER + 1;

/// Sizes buffers. A five-byte account ID and a small amount take about this much.
const TYPICAL_DEMAND_BYTES: usize = 6;

const TYPICAL_HEADER_BYTES: usize = 2;

const WORD_BYTES: usize = 8;

/// Four values of three varints each.
const MAX_WIDE_AMOUNTS_BYTES: usize = 4 * 3 * MAX_VARINT_BYTES;

/// Bounds what [`write_sum`] writes.
pub const MAX_SUM_BYTES: usize = 2 * MAX_VARINT_BYTES + MAX_WIDE_AMOUNTS_BYTES;

/// Marks the `smallest` of [`DemandAmounts`] as an index.
const WIDE_FLAG: u64 = MAX_AMOUNT + 1;

/// Exceeds the sum of 2^32 payments of 16 legs, and keeps an owner's sums within 128 bits.
const WIDE_TOTAL_LIMIT: u128 = 1 << 100;

/// Bounds what the encoder writes for one demand, with a group header.
const MAX_DEMAND_BYTES: usize = 3 + WORD_BYTES + 2 * MAX_VARINT_BYTES + MAX_SUM_BYTES;

/// What one shard's deltas are combined by.
#[derive(Clone, Copy, Debug, Default)]
pub struct DemandKey {
    pub account: AccountId,
    pub class: DemandClass,
}

impl DemandKey {
    /// `class` has only a rank and a kind.
    #[inline(always)]
    pub fn new(class: DemandClass, Key { account, side, asset }: Key) -> Self {
        Self { account, class: DemandClass(class.0 | u64::from(asset.0) << 1 | side as u64) }
    }

    #[inline(always)]
    pub fn to_opposite(self) -> Self {
        Self { class: DemandClass(self.class.0 ^ 1), ..self }
    }

    #[inline(always)]
    pub fn to_key(self) -> Key {
        Key { account: self.account, side: self.class.get_side(), asset: self.class.get_asset() }
    }
}

impl PartialEq for DemandKey {
    /// Takes one branch, where a derived comparison takes two.
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        (self.account.0 ^ other.account.0) | (self.class.0 ^ other.class.0) == 0
    }
}

/// The sum and the minimum of the deltas of one [`DemandKey`].
///
/// A *wide* demand has netted deltas, or amounts that do not fit. Its `smallest` has an index into a
/// list of [`WideAmounts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DemandAmounts {
    /// Gross and saturated.
    pub total: u64,
    pub smallest: u64,
}

impl DemandAmounts {
    #[inline(always)]
    pub fn from_wide(gross_total: u128, index: usize) -> Self {
        Self {
            total: gross_total.try_into().unwrap_or(u64::MAX),
            smallest: WIDE_FLAG + index as u64,
        }
    }

    #[inline(always)]
    pub fn get_wide_index(self) -> Option<usize> {
        self.smallest.checked_sub(WIDE_FLAG).map(|index| index as usize)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DemandSum {
    pub amounts: DemandAmounts,
    /// The number of deltas.
    pub count: u32,
}

impl DemandSum {
    pub const EMPTY: Self =
        Self { amounts: DemandAmounts { total: 0, smallest: MAX_AMOUNT }, count: 0 };
}

/// The exact sum and minimum of the positive amounts that a demand asks of one limit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LimitDemand {
    pub total: u128,
    pub smallest: u128,
}

impl LimitDemand {
    #[inline(always)]
    pub fn add_amount(&mut self, amount: u128) {
        // The subtraction makes 0 the largest value.
        self.smallest = self.smallest.wrapping_sub(1).min(amount.wrapping_sub(1)).wrapping_add(1);
        self.total += amount;
    }
}

/// The net and the gross amounts.
pub type WideAmounts = [LimitDemand; 2];

/// A demand's kind, rank, asset and side in one word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DemandClass(pub u64);

impl DemandClass {
    #[inline(always)]
    pub fn from_rank(rank: Rank) -> Self {
        Self(u64::from(rank.0) << 33)
    }

    /// Requires a class of the kind `Payment`.
    #[inline(always)]
    pub fn with_kind(self, kind: DemandKind) -> Self {
        Self(self.0 | (kind as u64) << 41)
    }

    #[inline(always)]
    pub fn get_kind(self) -> DemandKind {
        DemandKind::from_low_bits((self.0 >> 41) as u8)
    }

    #[inline(always)]
    pub fn get_rank(self) -> Rank {
        Rank((self.0 >> 33) as u8)
    }

    #[inline(always)]
    pub fn get_asset(self) -> AssetId {
        AssetId((self.0 >> 1) as u32)
    }

    #[inline(always)]
    pub fn get_side(self) -> Side {
        Side::from_low_bit(self.0)
    }

    /// Returns the kind, the rank and the asset.
    #[inline(always)]
    pub fn get_group(self) -> u64 {
        self.0 >> 1
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum AccountOperation {
    /// `limits` is the difference from the default limits, which is shorter than the limits.
    Create {
        account: AccountId,
        asset: AssetId,
        balance: i64,
        limits: Option<LimitsPatch>,
        reference: u128,
    },
    Update {
        account: AccountId,
        patch: LimitsPatch,
    },
}

impl AccountOperation {
    /// Returns `None` if `body` is not an account operation.
    pub fn from_body(body: &Body) -> Option<Self> {
        match *body {
            Body::UpdateAccount { account, patch } => Some(Self::Update { account, patch }),
            _ => body.get_created_account().map(Self::from_creation),
        }
    }

    fn from_creation(
        Account { id: account, asset, balance, limits, reference, .. }: Account,
    ) -> Self {
        let default = Limits::default();
        let limits = (limits != default).then(|| LimitsPatch {
            floor: Some(limits.floor),
            ceiling: (limits.ceiling != default.ceiling).then_some(limits.ceiling),
            debit_cap_per_block: limits.debit_cap_per_block.map(Some),
            credit_cap_per_block: limits.credit_cap_per_block.map(Some),
            debits_frozen: limits.debits_frozen.then_some(true),
            credits_frozen: limits.credits_frozen.then_some(true),
            periods: if limits.periods == default.periods {
                Default::default()
            } else {
                limits.periods.into()
            },
        });
        Self::Create { account, asset, balance, limits, reference }
    }

    pub fn get_account(&self) -> AccountId {
        match *self {
            Self::Create { account, .. } | Self::Update { account, .. } => account,
        }
    }
}

/// One shard's demands. `keys` and `sums` are parallel.
pub struct Demands<'a> {
    pub keys: &'a [DemandKey],
    pub sums: &'a [DemandSum],
    pub wide_amounts: &'a [WideAmounts],
    /// The indices of the demands, sorted by destination.
    pub order: &'a [u32],
    /// By destination, the end of its part of `order`.
    pub ends: &'a [u32],
}

impl Demands<'_> {
    /// Encodes the groups of all messages.
    pub fn encode_messages(&self) -> Messages {
        let header_bytes = TYPICAL_HEADER_BYTES * self.ends.len().min(self.order.len());
        let demand_bytes = (self.order.len() + self.wide_amounts.len()) * 2 * TYPICAL_DEMAND_BYTES;
        let mut bytes = vec![0; demand_bytes + header_bytes + MAX_DEMAND_BYTES];
        let (mut offsets, mut offset, mut start) = (vec![0; self.ends.len() + 1], 0, 0);
        for (&end, message_end) in self.ends.iter().zip(&mut offsets[1..]) {
            let indices = &self.order[start..end as usize];
            let (mut account_bits, mut any_class_bits, mut common_class_bits) = (1, 0, u64::MAX);
            for &index in indices {
                let key = self.keys[index as usize];
                prefetch_value(&self.sums[index as usize]);
                account_bits |= key.account.0;
                any_class_bits |= key.class.0;
                common_class_bits &= key.class.0;
            }
            let width = account_bits.ilog2() as usize / 8 + 1;
            if !indices.is_empty()
                && DemandClass(any_class_bits ^ common_class_bits).get_group() == 0
            {
                offset = self.write_group(indices, width, &mut bytes, offset);
            } else {
                let get_group = |&index: &u32| self.keys[index as usize].class.get_group();
                for indices in indices.chunk_by(|left, right| get_group(left) == get_group(right)) {
                    offset = self.write_group(indices, width, &mut bytes, offset);
                }
            }
            (*message_end, start) = (offset as u32, end as usize);
        }
        bytes.truncate(offset);
        Messages::from_offsets(bytes, offsets)
    }

    /// Returns the offset after the group.
    #[inline(always)]
    fn write_group(
        &self,
        indices: &[u32],
        width: usize,
        bytes: &mut Vec<u8>,
        mut offset: usize,
    ) -> usize {
        let (keys, sums) = (self.keys, &self.sums[..self.keys.len()]);
        let (class, output) = (keys[indices[0] as usize].class, reserve_output(bytes, offset));
        let kind = class.get_kind();
        output[..2].copy_from_slice(&[KIND_MARKER, kind as u8]);
        let rank_offset = if kind == DemandKind::Payment { 0 } else { 2 };
        output[rank_offset] = class.get_rank().0;
        let header = u64::from(class.get_asset().0) << 3 | (width as u64 - 1);
        offset += write_varint(header, output, rank_offset + 1);
        for (entry_count, &index) in (1..).zip(indices) {
            let DemandKey { account, class } = keys[index as usize];
            let sum @ DemandSum { amounts: DemandAmounts { total, smallest }, count } =
                sums[index as usize];
            let flags = (class.get_side() as u64) << 1 | u64::from(entry_count == indices.len());
            let output = reserve_output(bytes, offset);
            let mut write_prefix = |amount: u64| {
                let length = write_varint(amount << 2 | flags, output, 0);
                output[length..][..WORD_BYTES].copy_from_slice(&account.0.to_le_bytes());
                length + width
            };
            offset += if (count == 1) & (1..1 << 62).contains(&smallest) {
                write_prefix(total)
            } else {
                let length = write_prefix(0);
                write_sum(sum, self.wide_amounts, output, length)
            };
        }
        offset
    }
}

/// Returns the offset after the amounts and the count.
#[inline(always)]
pub fn write_sum(
    DemandSum { amounts, count }: DemandSum,
    wide_amounts: &[WideAmounts],
    output: &mut [u8],
    mut offset: usize,
) -> usize {
    if let Some(index) = amounts.get_wide_index() {
        offset = write_varint(0, output, offset);
        for LimitDemand { total, smallest } in wide_amounts[index] {
            offset = write_wide_varint(smallest, output, offset);
            offset = write_wide_varint(total - smallest, output, offset);
        }
    } else {
        offset = write_varint(amounts.smallest, output, offset);
        offset = write_varint(amounts.total - amounts.smallest, output, offset);
    }
    write_varint(count.into(), output, offset)
}

/// A value of `u64::MAX` or more is that number, and then both of its halves.
#[inline(always)]
fn write_wide_varint(value: u128, output: &mut [u8], offset: usize) -> usize {
    if value < u64::MAX.into() {
        return write_varint(value as u64, output, offset);
    }
    std::hint::cold_path();
    let words = [u64::MAX, value as u64, (value >> 64) as u64];
    words.into_iter().fold(offset, |offset, word| write_varint(word, output, offset))
}

#[inline(always)]
fn decode_wide_varint(input: &mut &[u8]) -> Result<u128, DecodeError> {
    let word = decode_varint(input)?;
    if word < u64::MAX {
        return Ok(word.into());
    }
    std::hint::cold_path();
    match u128::from(decode_varint(input)?) | u128::from(decode_varint(input)?) << 64 {
        value @ ..WIDE_TOTAL_LIMIT => Ok(value),
        value => Err(DecodeError::from_value("amount of a demand", value, 0..WIDE_TOTAL_LIMIT)),
    }
}

#[inline(always)]
fn reserve_output(bytes: &mut Vec<u8>, offset: usize) -> &mut [u8] {
    if bytes.len() - offset < MAX_DEMAND_BYTES {
        std::hint::cold_path();
        bytes.resize(offset + offset / 4 + MAX_DEMAND_BYTES, 0);
    }
    &mut bytes[offset..][..MAX_DEMAND_BYTES]
}

/// Appends the suffix of one message, after its groups.
pub fn encode_suffix(records: impl Iterator<Item = impl Serialize>, output: &mut Vec<u8>) {
    let mut records = records.peekable();
    output.extend(records.peek().map(|_| SUFFIX_MARKER));
    records.for_each(|record| encode_into(&record, output));
}

/// Replaces `operations` with those of one source.
pub fn decode_account_operations(
    mut input: &[u8],
    operations: &mut Vec<AccountOperation>,
) -> Result<(), DecodeError> {
    operations.clear();
    while !input.is_empty() {
        let operation = decode_prefix(&mut input)?;
        if let AccountOperation::Create { limits, balance, .. } = operation
            && let limits = Limits::default().apply_patch(&limits.unwrap_or_default())
            && !(limits.floor..=limits.ceiling).contains(&balance)
        {
            let expected = limits.floor..=limits.ceiling;
            return Err(DecodeError::from_value("balance of a new account", balance, expected));
        }
        operations.push(operation);
    }
    Ok(())
}

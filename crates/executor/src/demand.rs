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
//! | or, for a wide demand, a varint 0 and its [`WideAmounts`] | postcard |
//! | if `amount` is 0, from rules version 5 on, its number of deltas | a varint |
//!
//! With thousands of shards, a message has about two demands. So a group has a short header and
//! no length.

use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_types::{
    Account, AccountId, AssetId, Body, Limits, LimitsPatch, ShardCount, ShardId,
};
use serde::{Deserialize, Serialize};

use crate::delta::{DemandKind, Key, Limit, Side};
use crate::inbox::{Inbox, Message};
use crate::message::Messages;
use crate::priority::{Rank, ShardOrder, Tier};
use crate::table::prefetch_value;
use mergeledger_protocol::varint::{MAX_VARINT_BYTES, decode_varint, load_word, write_varint};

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

/// Four postcard `u128` values.
const MAX_WIDE_AMOUNTS_BYTES: usize = 4 * 19;

/// Exceeds the sum of 2^32 payments of 16 legs, and keeps an owner's sums within 128 bits.
const WIDE_TOTAL_LIMIT: u128 = 1 << 100;

/// Bounds what the encoder writes for one demand, with a group header.
const MAX_DEMAND_BYTES: usize = 3 + WORD_BYTES + 5 * MAX_VARINT_BYTES + MAX_WIDE_AMOUNTS_BYTES;

/// What one shard's deltas are combined by.
#[derive(Clone, Copy, Debug, Default)]
pub struct DemandKey {
    pub account: AccountId,
    pub class: DemandClass,
}

impl DemandKey {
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
/// A *wide* demand has netted deltas or a total of 2^63 or more. Its `smallest` is 0, and its
/// `total` is an index into a list of [`WideAmounts`]. Rules version 1 has none, and saturates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DemandAmounts {
    pub total: u64,
    pub smallest: u64,
}

impl DemandAmounts {
    #[inline(always)]
    pub fn get_wide_index(self) -> Option<usize> {
        (self.smallest == 0).then_some(self.total as usize)
    }

    /// Appends `amounts` to `wide_amounts`, and returns the reference to it.
    #[inline(always)]
    pub fn push_wide(amounts: WideAmounts, wide_amounts: &mut Vec<WideAmounts>) -> Self {
        wide_amounts.push(amounts);
        Self { total: wide_amounts.len() as u64 - 1, smallest: 0 }
    }
}

/// The exact sum and minimum of the positive amounts that a demand asks of one limit.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct LimitDemand {
    pub total: u128,
    pub smallest: u128,
}

impl LimitDemand {
    #[inline]
    pub fn add_amount(&mut self, amount: u128) {
        if self.total == 0 || (1..self.smallest).contains(&amount) {
            self.smallest = amount;
        }
        self.total += amount;
    }
}

/// For [`Limit::Headroom`] and [`Limit::Cap`].
pub type WideAmounts = [LimitDemand; 2];

/// A demand's kind, rank, asset and side in one word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DemandClass(pub u64);

impl DemandClass {
    #[inline(always)]
    pub fn new(rank: Rank, asset: AssetId, side: Side) -> Self {
        Self(u64::from(rank.0) << 33 | u64::from(asset.0) << 1 | side as u64)
    }

    /// Requires a class of the kind `Payment`.
    #[inline(always)]
    pub fn with_kind(self, kind: DemandKind) -> Self {
        Self(self.0 | (kind as u64) << 41)
    }

    #[inline(always)]
    pub fn get_kind(self) -> DemandKind {
        DemandKind::ALL[(self.0 >> 41) as usize]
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

/// One shard's demands. `keys` and `amounts` are parallel.
pub struct Demands<'a> {
    pub keys: &'a [DemandKey],
    pub amounts: &'a [DemandAmounts],
    /// The number of deltas of each demand. `None` under rules without counts.
    pub counts: Option<&'a [u32]>,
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
        let mut bytes =
            vec![
                0;
                self.order.len() * (TYPICAL_DEMAND_BYTES + 2) + header_bytes + MAX_DEMAND_BYTES
            ];
        let (mut offsets, mut offset, mut start) = (vec![0; self.ends.len() + 1], 0, 0);
        for (&end, message_end) in self.ends.iter().zip(&mut offsets[1..]) {
            let indices = &self.order[start..end as usize];
            let (mut account_bits, mut any_class_bits, mut common_class_bits) = (1, 0, u64::MAX);
            for &index in indices {
                let key = self.keys[index as usize];
                prefetch_value(&self.amounts[index as usize]);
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
        let (keys, amounts) = (self.keys, &self.amounts[..self.keys.len()]);
        let (class, output) = (keys[indices[0] as usize].class, reserve_output(bytes, offset));
        let kind = class.get_kind();
        output[..2].copy_from_slice(&[KIND_MARKER, kind as u8]);
        let rank_offset = if kind == DemandKind::Payment { 0 } else { 2 };
        output[rank_offset] = class.get_rank().0;
        let header = u64::from(class.get_asset().0) << 3 | (width as u64 - 1);
        offset += write_varint(header, output, rank_offset + 1);
        for (entry_count, &index) in (1..).zip(indices) {
            let DemandKey { account, class } = keys[index as usize];
            let amounts @ DemandAmounts { total, smallest } = amounts[index as usize];
            let flags = (class.get_side() as u64) << 1 | u64::from(entry_count == indices.len());
            let output = reserve_output(bytes, offset);
            let mut write_prefix = |amount: u64| {
                let length = write_varint(amount << 2 | flags, output, 0);
                output[length..][..WORD_BYTES].copy_from_slice(&account.0.to_le_bytes());
                length + width
            };
            offset += if total == smallest && (1..1 << 62).contains(&total) {
                write_prefix(total)
            } else {
                let length = write_prefix(0);
                let length = self.write_amounts(amounts, output, length);
                let write_count =
                    |counts: &[u32]| write_varint(counts[index as usize].into(), output, length);
                self.counts.map_or(length, write_count)
            };
        }
        offset
    }

    #[inline(always)]
    fn write_amounts(&self, amounts: DemandAmounts, output: &mut [u8], offset: usize) -> usize {
        let offset = write_varint(amounts.smallest, output, offset);
        match amounts.get_wide_index() {
            None => write_varint(amounts.total - amounts.smallest, output, offset),
            Some(index) => {
                let encoded = postcard::to_slice(&self.wide_amounts[index], &mut output[offset..]);
                offset + encoded.expect("MAX_DEMAND_BYTES covers wide amounts").len()
            }
        }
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

/// A demand at its owner.
#[derive(Clone, Copy)]
pub struct ReceivedDemand {
    pub account: AccountId,
    pub amounts: DemandAmounts,
    pub asset: AssetId,
    /// The demand's index in the message from `source`.
    pub entry_index: u32,
    /// The number of deltas, or 1 under rules without counts.
    pub count: u32,
    pub source: ShardId,
    pub side: Side,
    pub kind: DemandKind,
}

/// The content of one step's demand messages.
pub struct ReceivedDemands<'a> {
    /// The demands of each rank, in priority order.
    pub ranks: [Vec<ReceivedDemand>; Rank::COUNT as usize],
    /// By source.
    pub entry_counts: Vec<u32>,
    pub wide_amounts: Vec<WideAmounts>,
    /// Each source's encoded suffix, if it has one.
    pub suffixes: Vec<(ShardId, &'a [u8])>,
    pub has_settlement_marker: bool,
    /// Whether a demand's kind is not `Payment`.
    pub has_other_kinds: bool,
}

impl Default for ReceivedDemands<'_> {
    fn default() -> Self {
        let ranks = std::array::from_fn(|_| Vec::new());
        Self {
            ranks,
            entry_counts: Vec::new(),
            wide_amounts: Vec::new(),
            suffixes: Vec::new(),
            has_settlement_marker: false,
            has_other_kinds: false,
        }
    }
}

impl<'a> ReceivedDemands<'a> {
    pub fn decode(
        inbox: &'a Inbox,
        shard_count: ShardCount,
        order: ShardOrder,
        has_counts: bool,
    ) -> Result<Self, DecodeError> {
        let mut received =
            Self { entry_counts: vec![0; shard_count.to_usize()], ..Self::default() };
        let newest = &mut received.ranks[usize::from(Rank::new(0, Tier::FIRST).0)];
        newest.reserve(inbox.get_byte_count() / TYPICAL_DEMAND_BYTES);
        received.wide_amounts.reserve(inbox.get_byte_count() / (8 * TYPICAL_DEMAND_BYTES));
        for Message { source, padded_bytes: mut input, length } in inbox.iter_messages(order) {
            let later_length = input.len() - length;
            let mut entry_count = 0;
            while input.len() > later_length && input[0] != SUFFIX_MARKER {
                if input[0] == SETTLEMENT_MARKER {
                    (received.has_settlement_marker, input) = (true, &input[1..]);
                    continue;
                }
                let (kind, rank_count) = (decode_kind(&mut input)?, received.ranks.len());
                received.has_other_kinds |= kind != DemandKind::Payment;
                let rank = (received.ranks.get_mut(usize::from(input[0]))).ok_or_else(|| {
                    DecodeError::from_value("rank of a demand group", input[0], 0..rank_count)
                })?;
                input = decode_group(
                    rank,
                    (source, kind, has_counts),
                    &mut entry_count,
                    &mut received.wide_amounts,
                    &input[1..],
                )?;
            }
            received.entry_counts[source.to_index()] = entry_count;
            let unread_length =
                input.len().checked_sub(later_length).ok_or(DecodeError::Truncated)?;
            if unread_length > 0 {
                received.suffixes.push((source, &input[1..unread_length]));
            }
        }
        received.suffixes =
            order
                .to_consecutive()
                .sort_items(&received.suffixes, shard_count.0.into(), |item| item.0);
        Ok(received)
    }

    /// Iterates in priority order.
    pub fn iter_demands(&self) -> impl Iterator<Item = &ReceivedDemand> {
        self.ranks.iter().flatten()
    }

    pub fn get_demand_count(&self) -> usize {
        self.ranks.iter().map(Vec::len).sum()
    }

    /// Returns the sum of the gross amounts of the demand's deltas.
    #[inline(always)]
    pub fn get_total(&self, ReceivedDemand { amounts, .. }: &ReceivedDemand) -> u128 {
        let get_wide_total = |index: usize| self.wide_amounts[index][Limit::Cap as usize].total;
        amounts.get_wide_index().map_or(amounts.total.into(), get_wide_total)
    }

    #[inline(always)]
    pub fn get_limit_demand(&self, demand: &ReceivedDemand, limit: Limit) -> LimitDemand {
        let DemandAmounts { total, smallest } = demand.amounts;
        match (limit, demand.amounts.get_wide_index()) {
            _ if !demand.kind.draws_on_limits() => LimitDemand::default(),
            (Limit::PeriodCap | Limit::PeriodCount, _) if !demand.kind.counts_for_periods() => {
                LimitDemand::default()
            }
            (Limit::PeriodCount, _) => LimitDemand { total: demand.count.into(), smallest: 1 },
            (_, Some(index)) => self.wide_amounts[index][usize::from(limit != Limit::Headroom)],
            (_, None) => LimitDemand { total: total.into(), smallest: smallest.into() },
        }
    }
}

/// Takes the input at the start of a group, and leaves it at the rank byte.
#[inline(always)]
fn decode_kind(input: &mut &[u8]) -> Result<DemandKind, DecodeError> {
    if input[0] != KIND_MARKER {
        return Ok(DemandKind::Payment);
    }
    let &[_, kind, _, ..] = *input else { return Err(DecodeError::Truncated) };
    *input = &input[2..];
    DemandKind::ALL.get(usize::from(kind)).copied().ok_or_else(|| {
        DecodeError::from_value("kind of a demand group", kind, 0..DemandKind::ALL.len())
    })
}

#[inline(always)]
pub fn decode_count(input: &mut &[u8], has_counts: bool) -> Result<u32, DecodeError> {
    let count = if has_counts { decode_varint(input)? } else { 1 };
    count.try_into().map_err(|_| DecodeError::from_value("delta count", count, 0..=u32::MAX))
}

/// Takes the input after the rank byte, and returns the input after the group.
#[inline(always)]
fn decode_group<'a>(
    demands: &mut Vec<ReceivedDemand>,
    (source, kind, has_counts): (ShardId, DemandKind, bool),
    entry_count: &mut u32,
    wide_amounts: &mut Vec<WideAmounts>,
    mut input: &'a [u8],
) -> Result<&'a [u8], DecodeError> {
    let header = decode_varint(&mut input)?;
    let asset = u32::try_from(header >> 3).map(AssetId).map_err(|_| {
        DecodeError::from_value("asset of a demand group", header >> 3, 0..=u32::MAX)
    })?;
    let width = (header & 7) as usize + 1;
    let account_mask = u64::MAX >> (64 - 8 * width);
    loop {
        let word = decode_varint(&mut input)?;
        let account = AccountId(load_word(input) & account_mask);
        input = input.get(width..).ok_or(DecodeError::Truncated)?;
        let (amounts, count) = match word >> 2 {
            0 => (decode_amounts(&mut input, wide_amounts)?, decode_count(&mut input, has_counts)?),
            amount => (DemandAmounts { total: amount, smallest: amount }, 1),
        };
        let (side, entry_index) = (Side::from_low_bit(word >> 1), *entry_count);
        demands.push(ReceivedDemand {
            account,
            amounts,
            asset,
            entry_index,
            count,
            source,
            side,
            kind,
        });
        *entry_count += 1;
        if word & 1 != 0 {
            return Ok(input);
        }
    }
}

#[inline(always)]
pub fn decode_amounts(
    input: &mut &[u8],
    wide_amounts: &mut Vec<WideAmounts>,
) -> Result<DemandAmounts, DecodeError> {
    let smallest = decode_varint(input)?;
    if smallest > 0 {
        return Ok(DemandAmounts {
            total: smallest.saturating_add(decode_varint(input)?),
            smallest,
        });
    }
    let amounts: WideAmounts = decode_prefix(input)?;
    if let Some(demand) = amounts.iter().find(|demand| demand.total >= WIDE_TOTAL_LIMIT) {
        return Err(DecodeError::from_value(
            "total of a demand",
            demand.total,
            0..WIDE_TOTAL_LIMIT,
        ));
    }
    Ok(DemandAmounts::push_wide(amounts, wide_amounts))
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Outbox;

    const SHARD_COUNT: u16 = 5;

    /// Covers every width.
    fn generate_word() -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..=64u32).prop_map(|(value, shift)| value.unbounded_shr(shift))
    }

    fn generate_demand() -> impl Strategy<Value = (ShardId, DemandKey, DemandAmounts, u32)> {
        let asset = prop_oneof![Just(1), any::<u32>()];
        let class = (Rank::COUNT - 3..Rank::COUNT, asset, 0..2u64, 0..DemandKind::ALL.len())
            .prop_map(|(rank, asset, side, kind)| {
                DemandClass::new(Rank(rank), AssetId(asset), Side::from_low_bit(side))
                    .with_kind(DemandKind::ALL[kind])
            });
        let excess = prop_oneof![Just(0), generate_word()];
        (0..SHARD_COUNT, generate_word(), class, generate_word(), excess, 2..u32::MAX).prop_map(
            |(destination, account, class, smallest, excess, count)| {
                let smallest = smallest.max(1);
                let amounts = DemandAmounts { total: smallest.saturating_add(excess), smallest };
                let count = if amounts.total == smallest { 1 } else { count };
                (
                    ShardId(destination),
                    DemandKey { account: AccountId(account), class },
                    amounts,
                    count,
                )
            },
        )
    }

    proptest! {
        #[test]
        fn demands_round_trip(mut demands in prop::collection::vec(generate_demand(), 0..40)) {
            demands.sort_by_key(|demand| demand.0);
            let (destinations, keys, amounts, counts): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
                demands.iter().copied().collect();
            let order = Vec::from_iter(0..keys.len() as u32);
            let ends = Vec::from_iter((0..SHARD_COUNT).map(|shard| destinations.partition_point(|it| it.0 <= shard) as u32));
            let sent = Demands { keys: &keys, amounts: &amounts, counts: Some(&counts), wide_amounts: &[], order: &order, ends: &ends };
            let outbox = Outbox::from_messages(sent.encode_messages());
            // The message for each destination is read as one from that source.
            let inbox = (0..SHARD_COUNT).map(|shard| outbox.get_message(ShardId(shard))).collect();
            let received = ReceivedDemands::decode(&inbox, ShardCount(SHARD_COUNT), ShardOrder::ASCENDING, true)?;
            let mut actual = Vec::new();
            for (rank, demands) in (0..).zip(&received.ranks) {
                for demand @ &ReceivedDemand { account, .. } in demands {
                    let class = DemandClass::new(Rank(rank), demand.asset, demand.side).with_kind(demand.kind);
                    let amounts = demand.amounts;
                    actual.push((demand.entry_index, (demand.source, DemandKey { account, class }, amounts, demand.count)));
                }
            }
            actual.sort_by_key(|&(entry_index, (source, ..))| (source, entry_index));
            prop_assert_eq!(Vec::from_iter(actual.iter().map(|entry| entry.1)), demands);
        }
    }
}

//! The demands of one step at their owner.

use std::ops::Range;

use mergeledger_protocol::DecodeError;
use mergeledger_protocol::varint::{decode_varint, load_word};
use mergeledger_types::{AccountId, AssetId, MAX_AMOUNT, ShardCount, ShardId};

use super::{
    DemandAmounts, DemandSum, KIND_MARKER, LimitDemand, SETTLEMENT_MARKER, SUFFIX_MARKER,
    TYPICAL_DEMAND_BYTES, WideAmounts, decode_wide_varint,
};
use crate::delta::{DemandKind, Limit, Side};
use crate::inbox::{Inbox, Message};
use crate::priority::{Rank, ShardOrder};

/// A kind and a side.
#[derive(Clone, Copy, Default)]
pub struct ReceivedClass(pub u8);

impl ReceivedClass {
    pub const BIT_COUNT: u32 = 4;

    #[inline(always)]
    pub fn get_kind(self) -> DemandKind {
        DemandKind::from_low_bits(self.0 >> 1)
    }

    #[inline(always)]
    pub fn get_side(self) -> Side {
        Side::from_low_bit(self.0.into())
    }
}

#[derive(Clone, Copy)]
pub struct ReceivedDemand {
    pub account: AccountId,
    pub amounts: DemandAmounts,
    pub asset: AssetId,
    /// The demand's index in the message from `source`.
    pub entry_index: u32,
    /// The number of deltas.
    pub count: u32,
    pub source: ShardId,
    pub rank: Rank,
    pub class: ReceivedClass,
}

impl ReceivedDemand {
    #[inline(always)]
    pub fn get_kind(&self) -> DemandKind {
        self.class.get_kind()
    }

    #[inline(always)]
    pub fn get_side(&self) -> Side {
        self.class.get_side()
    }
}

/// The content of one step's demand messages.
#[derive(Default)]
pub struct ReceivedDemands<'a> {
    /// By the priority of their source, and then by entry. A stable sort by rank gives priority order.
    pub demands: Vec<ReceivedDemand>,
    /// By source, the positions of its `demands`.
    pub entry_ranges: Vec<Range<u32>>,
    pub wide_amounts: Vec<WideAmounts>,
    /// Each source's encoded suffix, if it has one.
    pub suffixes: Vec<(ShardId, &'a [u8])>,
    pub has_settlement_marker: bool,
    /// Whether a demand's kind is not `Payment`.
    pub has_other_kinds: bool,
}

impl<'a> ReceivedDemands<'a> {
    pub fn decode(
        inbox: &'a Inbox,
        shard_count: ShardCount,
        order: ShardOrder,
    ) -> Result<Self, DecodeError> {
        let mut received =
            Self { entry_ranges: vec![0..0; shard_count.to_usize()], ..Self::default() };
        received.demands.reserve(inbox.get_byte_count() / TYPICAL_DEMAND_BYTES);
        received.wide_amounts.reserve(inbox.get_byte_count() / (4 * TYPICAL_DEMAND_BYTES));
        for Message { source, padded_bytes: mut input, length } in inbox.iter_messages(order) {
            let (later_length, first_position) =
                (input.len() - length, received.demands.len() as u32);
            while input.len() > later_length && input[0] != SUFFIX_MARKER {
                if input[0] == SETTLEMENT_MARKER {
                    (received.has_settlement_marker, input) = (true, &input[1..]);
                } else {
                    input = received.decode_group(source, first_position, input)?;
                }
            }
            received.entry_ranges[source.to_index()] =
                first_position..received.demands.len() as u32;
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

    /// `first_position` is that of the first demand of `source`. Returns the input after the group.
    #[inline(always)]
    fn decode_group(
        &mut self,
        source: ShardId,
        first_position: u32,
        mut input: &'a [u8],
    ) -> Result<&'a [u8], DecodeError> {
        let kind = decode_kind(&mut input)?;
        self.has_other_kinds |= kind != DemandKind::Payment;
        let rank = Rank(input[0]);
        if rank.0 >= Rank::COUNT {
            return Err(DecodeError::from_value("rank of a demand group", rank.0, 0..Rank::COUNT));
        }
        input = &input[1..];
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
            let DemandSum { amounts, count } = match word >> 2 {
                0 => decode_sum(&mut input, &mut self.wide_amounts)?,
                total => DemandSum { amounts: DemandAmounts { total, smallest: total }, count: 1 },
            };
            let class = ReceivedClass((kind as u8) << 1 | (word >> 1 & 1) as u8);
            let entry_index = self.demands.len() as u32 - first_position;
            self.demands.push(ReceivedDemand {
                account,
                amounts,
                asset,
                entry_index,
                count,
                source,
                rank,
                class,
            });
            if word & 1 != 0 {
                return Ok(input);
            }
        }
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
            _ if !demand.get_kind().draws_on_limits() => LimitDemand::default(),
            (Limit::PeriodCap | Limit::PeriodCount, _)
                if !demand.get_kind().counts_for_periods() =>
            {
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
pub fn decode_count(input: &mut &[u8]) -> Result<u32, DecodeError> {
    let count = decode_varint(input)?;
    count.try_into().map_err(|_| DecodeError::from_value("delta count", count, 0..=u32::MAX))
}

/// Reads what [`super::write_sum`] wrote, and appends any wide amounts to `wide_amounts`.
#[inline(always)]
pub fn decode_sum(
    input: &mut &[u8],
    wide_amounts: &mut Vec<WideAmounts>,
) -> Result<DemandSum, DecodeError> {
    let smallest = decode_varint(input)?;
    let amounts = if smallest > 0 {
        let total = smallest.saturating_add(decode_varint(input)?);
        if (smallest > MAX_AMOUNT) | (total == u64::MAX) {
            return Err(DecodeError::Malformed(
                "a demand that is not wide has too large an amount",
            ));
        }
        DemandAmounts { total, smallest }
    } else {
        let [net, gross] = [decode_limit_demand(input)?, decode_limit_demand(input)?];
        wide_amounts.push([net, gross]);
        DemandAmounts::from_wide(gross.total, wide_amounts.len() - 1)
    };
    Ok(DemandSum { amounts, count: decode_count(input)? })
}

#[inline(always)]
fn decode_limit_demand(input: &mut &[u8]) -> Result<LimitDemand, DecodeError> {
    let smallest = decode_wide_varint(input)?;
    Ok(LimitDemand { total: smallest + decode_wide_varint(input)?, smallest })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Outbox;
    use crate::delta::Key;
    use crate::demand::{DemandClass, DemandKey, Demands};

    const SHARD_COUNT: u16 = 5;

    /// Covers every width.
    fn generate_word() -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..=64u32).prop_map(|(value, shift)| value.unbounded_shr(shift))
    }

    fn create_key(
        account: AccountId,
        asset: AssetId,
        rank: Rank,
        class: ReceivedClass,
    ) -> DemandKey {
        let key = Key { account, side: class.get_side(), asset };
        DemandKey::new(DemandClass::from_rank(rank).with_kind(class.get_kind()), key)
    }

    /// The gross amounts follow the net ones.
    fn generate_amounts() -> impl Strategy<Value = WideAmounts> {
        let generate_value = || {
            let large_value = prop_oneof![u128::from(u64::MAX) - 1..1 << 65, 0..1u128 << 99];
            prop_oneof![Just(0), generate_word().prop_map(u128::from), large_value]
        };
        let generate_demand = || {
            (generate_value(), generate_value())
                .prop_map(|(smallest, excess)| LimitDemand { total: smallest + excess, smallest })
        };
        prop_oneof![
            generate_demand().prop_map(|it| [it; 2]),
            [generate_demand(), generate_demand()]
        ]
    }

    fn generate_demand() -> impl Strategy<Value = (ShardId, DemandKey, WideAmounts, u32)> {
        let (asset, class_limit) =
            (prop_oneof![Just(1), any::<u32>()], 2 * DemandKind::ALL.len() as u8);
        let key = (generate_word(), asset, Rank::COUNT - 3..Rank::COUNT, 0..class_limit).prop_map(
            |(account, asset, rank, class)| {
                create_key(AccountId(account), AssetId(asset), Rank(rank), ReceivedClass(class))
            },
        );
        (0..SHARD_COUNT, key, generate_amounts(), 2..u32::MAX).prop_map(
            |(destination, key, amounts @ [_, gross], count)| {
                (
                    ShardId(destination),
                    key,
                    amounts,
                    if gross.total == gross.smallest { 1 } else { count },
                )
            },
        )
    }

    proptest! {
        #[test]
        fn demands_round_trip(mut demands in prop::collection::vec(generate_demand(), 0..40)) {
            demands.sort_by_key(|demand| demand.0);
            let (destinations, keys, wide_amounts, counts): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
                demands.iter().copied().collect();
            let sums = Vec::from_iter(wide_amounts.iter().zip(counts).enumerate().map(|(index, (&[net, gross], count))| {
                let is_narrow = net == gross && (1..=MAX_AMOUNT.into()).contains(&gross.smallest) && gross.total < u64::MAX.into();
                let narrow = DemandAmounts { total: gross.total as u64, smallest: gross.smallest as u64 };
                DemandSum { amounts: if is_narrow { narrow } else { DemandAmounts::from_wide(gross.total, index) }, count }
            }));
            let order = Vec::from_iter(0..keys.len() as u32);
            let ends = Vec::from_iter((0..SHARD_COUNT).map(|shard| destinations.partition_point(|it| it.0 <= shard) as u32));
            let sent = Demands { keys: &keys, sums: &sums, wide_amounts: &wide_amounts, order: &order, ends: &ends };
            let outbox = Outbox::from_messages(sent.encode_messages());
            // The message for each destination is read as one from that source.
            let inbox = (0..SHARD_COUNT).map(|shard| outbox.get_message(ShardId(shard))).collect();
            let received = ReceivedDemands::decode(&inbox, ShardCount(SHARD_COUNT), ShardOrder::ASCENDING)?;
            let mut actual = Vec::new();
            for (position, demand) in (0..).zip(&received.demands) {
                prop_assert_eq!(received.entry_ranges[demand.source.to_index()].start + demand.entry_index, position);
                prop_assert_eq!(u128::from(demand.amounts.total), received.get_total(demand).min(u64::MAX.into()));
                let payment = ReceivedDemand { class: ReceivedClass::default(), ..*demand };
                let amounts = [Limit::Headroom, Limit::Cap].map(|limit| received.get_limit_demand(&payment, limit));
                actual.push((demand.source, create_key(demand.account, demand.asset, demand.rank, demand.class), amounts, demand.count));
            }
            prop_assert_eq!(actual, demands);
        }
    }
}

//! The demand message, the only one that carries bulk data.
//!
//! A message is a sequence of groups, by ascending rank, and then the account operations, if any. A
//! group holds the demands of one rank and asset, debits before credits:
//!
//! | Part | Encoding |
//! | --- | --- |
//! | rank | one byte |
//! | asset, debit count, credit count | varints |
//! | accounts | a column |
//! | smallest deltas | varints |
//! | demands that combine several deltas | varints: their count; for each, its row and `total - smallest` |

use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_types::{AccountId, AssetId, Body, Limits, LimitsPatch, ShardId};
use serde::{Deserialize, Serialize};

use crate::delta::Side;
use crate::priority::Rank;
use crate::varint::{decode_varint, encode_varints};
use bytes::Bytes;

/// Replaces the rank byte before the account operations, which run to the end of the message.
const ACCOUNT_OPERATIONS_MARKER: u8 = u8::MAX;

/// Sizes buffers. A five-byte account ID and a small amount take about this much.
pub const TYPICAL_DEMAND_BYTES: usize = 6;

/// The sum of one shard's deltas for one key and rank.
///
/// Amounts saturate at `u64::MAX`. No allowance is larger, so grants are still exact, provided
/// that a saturated demand always counts as short-granted.
#[derive(Clone, Copy)]
pub struct Demand {
    pub account: AccountId,
    pub total: u64,
    pub smallest: u64,
    pub class: DemandClass,
}

/// A demand's rank, asset and side in one word, whose order is that of a message.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct DemandClass(pub u64);

impl DemandClass {
    #[inline(always)]
    pub fn new(rank: Rank, asset: AssetId, side: Side) -> Self {
        Self(u64::from(rank.0) << 33 | u64::from(asset.0) << 1 | side as u64)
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

    #[inline(always)]
    fn is_in_same_group(self, other: Self) -> bool {
        self.0 >> 1 == other.0 >> 1
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum AccountOperation {
    /// `limits` is the difference from the default limits, which is shorter than the limits.
    Create {
        account: AccountId,
        asset: AssetId,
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
            Body::CreateAccount { account, asset, limits, reference } => {
                Some(Self::from_creation(account, asset, limits, reference))
            }
            Body::UpdateAccount { account, patch } => Some(Self::Update { account, patch }),
            _ => None,
        }
    }

    fn from_creation(account: AccountId, asset: AssetId, limits: Limits, reference: u128) -> Self {
        let default = Limits::default();
        let limits = (limits != default).then(|| LimitsPatch {
            floor: Some(limits.floor),
            ceiling: (limits.ceiling != default.ceiling).then_some(limits.ceiling),
            debit_cap_per_block: limits.debit_cap_per_block.map(Some),
            credit_cap_per_block: limits.credit_cap_per_block.map(Some),
            debits_frozen: limits.debits_frozen.then_some(true),
            credits_frozen: limits.credits_frozen.then_some(true),
        });
        Self::Create { account, asset, limits, reference }
    }

    pub fn get_account(&self) -> AccountId {
        match *self {
            Self::Create { account, .. } | Self::Update { account, .. } => account,
        }
    }
}

/// Appends the groups of one message. `demands` is sorted by class.
pub fn encode_demands(mut demands: &[Demand], output: &mut Vec<u8>) {
    while let Some(&Demand { class, .. }) = demands.first() {
        let group;
        (group, demands) = demands
            .split_at(demands.partition_point(|demand| demand.class.is_in_same_group(class)));
        let debit_count = group.partition_point(|demand| demand.class.get_side() == Side::Debit);
        output.push(class.get_rank().0);
        let header =
            [class.get_asset().0.into(), debit_count as u64, (group.len() - debit_count) as u64];
        encode_varints(header.into_iter(), output);
        encode_column(group.iter().map(|demand| demand.account.0), output);
        encode_varints(group.iter().map(|demand| demand.smallest), output);
        encode_excesses(group, output);
    }
}

fn encode_excesses(group: &[Demand], output: &mut Vec<u8>) {
    let is_combined = |demand: &Demand| demand.total != demand.smallest;
    encode_varints(
        [group.iter().filter(|demand| is_combined(demand)).count() as u64].into_iter(),
        output,
    );
    for (row, demand) in (0..).zip(group).filter(|(_, demand)| is_combined(demand)) {
        encode_varints([row, demand.total - demand.smallest].into_iter(), output);
    }
}

/// Appends the account operations of one message, after its groups.
pub fn encode_account_operations(
    operations: impl ExactSizeIterator<Item = AccountOperation>,
    output: &mut Vec<u8>,
) {
    if operations.len() > 0 {
        output.push(ACCOUNT_OPERATIONS_MARKER);
        operations.for_each(|operation| encode_into(&operation, output));
    }
}

/// A demand at its owner, without its account.
pub struct ReceivedDemand {
    pub total: u64,
    pub smallest: u64,
    pub asset: AssetId,
    /// The demand's index in the message from `source`.
    pub entry_index: u32,
    pub source: ShardId,
    pub side: Side,
}

/// The content of one step's demand messages, in priority order.
pub struct ReceivedDemands<'a> {
    pub accounts: Vec<AccountId>,
    /// Parallel to `accounts`.
    pub demands: Vec<ReceivedDemand>,
    /// By source.
    pub entry_counts: Vec<u32>,
    /// Each source's encoded account operations, if it has any.
    pub operations: Vec<(ShardId, &'a [u8])>,
}

impl<'a> ReceivedDemands<'a> {
    /// `sources` yields every index of `inbox` in priority order.
    pub fn decode(
        inbox: &'a [Bytes],
        sources: impl Iterator<Item = ShardId>,
    ) -> Result<Self, DecodeError> {
        let mut unread: Vec<_> =
            sources.map(|source| (source, &inbox[source.to_index()][..])).collect();
        unread.retain(|(_, input)| !input.is_empty());
        let estimated_count =
            unread.iter().map(|(_, input)| input.len()).sum::<usize>() / TYPICAL_DEMAND_BYTES;
        let mut received = Self {
            accounts: Vec::with_capacity(estimated_count),
            demands: Vec::with_capacity(estimated_count),
            entry_counts: vec![0; inbox.len()],
            operations: Vec::new(),
        };
        while let Some(rank) = find_lowest_rank(&unread) {
            for (source, input) in &mut unread {
                while input.first() == Some(&rank) {
                    *input = received.decode_group(*source, &input[1..])?;
                }
            }
        }
        for (source, input) in unread {
            match input {
                [] => {}
                [ACCOUNT_OPERATIONS_MARKER, operations @ ..] => {
                    received.operations.push((source, operations))
                }
                _ => {
                    return Err(DecodeError::Malformed("demand group's rank is out of range"));
                }
            }
        }
        Ok(received)
    }

    /// Returns the input after the group.
    fn decode_group(
        &mut self,
        source: ShardId,
        mut input: &'a [u8],
    ) -> Result<&'a [u8], DecodeError> {
        const OUT_OF_RANGE: DecodeError =
            DecodeError::Malformed("demand group's asset or row is out of range");
        let asset = AssetId(decode_varint(&mut input)?.try_into().map_err(|_| OUT_OF_RANGE)?);
        let debit_count = decode_varint(&mut input)?;
        let row_count = debit_count.saturating_add(decode_varint(&mut input)?);
        // Each row has at least the one byte of its amount.
        if row_count > input.len() as u64 {
            return Err(DecodeError::Truncated);
        }
        let accounts = Column::decode(&mut input, row_count as usize)?;
        self.accounts.extend((0..row_count as usize).map(|row| AccountId(accounts.get_value(row))));

        let (first_demand, first_entry_index) =
            (self.demands.len(), self.entry_counts[source.to_index()]);
        self.entry_counts[source.to_index()] += row_count as u32;
        let mut is_truncated = false;
        self.demands.extend((0..row_count as u32).map(|row| {
            let smallest = decode_varint(&mut input).unwrap_or_else(|_| {
                is_truncated = true;
                0
            });
            let side = if u64::from(row) < debit_count { Side::Debit } else { Side::Credit };
            ReceivedDemand {
                total: smallest,
                smallest,
                asset,
                entry_index: first_entry_index + row,
                source,
                side,
            }
        }));
        if is_truncated {
            return Err(DecodeError::Truncated);
        }
        for _ in 0..decode_varint(&mut input)? {
            let row = decode_varint(&mut input)? as usize;
            let demand = self.demands[first_demand..].get_mut(row).ok_or(OUT_OF_RANGE)?;
            demand.total = demand.total.saturating_add(decode_varint(&mut input)?);
        }
        Ok(input)
    }
}

fn find_lowest_rank(unread: &[(ShardId, &[u8])]) -> Option<u8> {
    let first_bytes = unread.iter().filter_map(|(_, input)| input.first().copied());
    first_bytes.min().filter(|&rank| rank < Rank::COUNT)
}

/// Replaces `operations` with those of one source.
pub fn decode_account_operations(
    mut input: &[u8],
    operations: &mut Vec<AccountOperation>,
) -> Result<(), DecodeError> {
    operations.clear();
    while !input.is_empty() {
        operations.push(decode_prefix(&mut input)?);
    }
    Ok(())
}

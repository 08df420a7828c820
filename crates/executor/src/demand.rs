//! The demand message, the only one that carries bulk data.
//!
//! A message is a sequence of groups, oldest first, and then the account operations, if any. A
//! group holds the demands of one age and asset, debits before credits:
//!
//! | Part | Encoding |
//! | --- | --- |
//! | age | one byte |
//! | asset, debit count, credit count | varints |
//! | accounts, smallest deltas | two columns |
//! | demands that combine several deltas | their count; for each, its row and `total - smallest` |

use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_types::{AccountId, AssetId, Limits, LimitsPatch, ShardId};
use serde::{Deserialize, Serialize};

use crate::MAX_AGE;
use crate::delta::Side;

/// Replaces the age byte before the account operations, which run to the end of the message.
const ACCOUNT_OPERATIONS_MARKER: u8 = u8::MAX;

/// The sum of one shard's deltas for one key and age.
///
/// Amounts saturate at `u64::MAX`. No allowance is larger, so grants are still exact, provided
/// that a saturated demand always counts as short-granted.
#[derive(Clone, Copy)]
pub struct Demand {
    pub account: AccountId,
    pub total: u64,
    pub smallest: u64,
    pub asset: AssetId,
    pub side: Side,
    pub age: u8,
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
    pub fn from_creation(
        account: AccountId,
        asset: AssetId,
        limits: Limits,
        reference: u128,
    ) -> Self {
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

/// Appends one message. `demands` is sorted by descending age, asset and side.
pub fn encode_message<'a>(
    demands: &[Demand],
    operations: impl ExactSizeIterator<Item = &'a AccountOperation>,
    output: &mut Vec<u8>,
) {
    for group in demands.chunk_by(|left, right| (left.age, left.asset) == (right.age, right.asset))
    {
        let debit_count = group.partition_point(|demand| demand.side == Side::Debit);
        encode_into(
            &(group[0].age, group[0].asset, debit_count, group.len() - debit_count),
            output,
        );
        encode_column(group.iter().map(|demand| demand.account.0), output);
        encode_column(group.iter().map(|demand| demand.smallest), output);
        let combined =
            group.iter().enumerate().filter(|(_, demand)| demand.total != demand.smallest);
        encode_into(&combined.clone().count(), output);
        for (row, demand) in combined {
            encode_into(&(row, demand.total - demand.smallest), output);
        }
    }
    if operations.len() > 0 {
        output.push(ACCOUNT_OPERATIONS_MARKER);
        operations.for_each(|operation| encode_into(operation, output));
    }
}

/// A validated view of one group of a received message.
pub struct Group<'a> {
    pub source: ShardId,
    /// The index of the group's first demand in its message.
    pub first_entry_index: u32,
    pub age: u8,
    pub asset: AssetId,
    pub debit_count: usize,
    pub row_count: usize,
    pub accounts: Column<'a>,
    pub smallest_deltas: Column<'a>,
    /// A range of [`ReceivedDemands::excesses`].
    pub excess_range: std::ops::Range<usize>,
}

/// The content of demand messages, in the order in which they were decoded.
#[derive(Default)]
pub struct ReceivedDemands<'a> {
    pub groups: Vec<Group<'a>>,
    /// The row and `total - smallest` of each demand that combines several deltas.
    pub excesses: Vec<(u32, u64)>,
    /// Each with its source and its index in that source's message.
    pub operations: Vec<(ShardId, u32, AccountOperation)>,
}

impl<'a> ReceivedDemands<'a> {
    /// Appends the content of one message, and returns its number of demands.
    pub fn decode_message(
        &mut self,
        source: ShardId,
        mut input: &'a [u8],
    ) -> Result<u32, DecodeError> {
        let mut entry_count = 0;
        while input.first().is_some_and(|&age| age != ACCOUNT_OPERATIONS_MARKER) {
            let group = self.decode_group(source, entry_count, &mut input)?;
            entry_count += group.row_count as u32;
            self.groups.push(group);
        }
        input = input.get(1..).unwrap_or_default();
        let mut operation_index = 0;
        while !input.is_empty() {
            self.operations.push((source, operation_index, decode_prefix(&mut input)?));
            operation_index += 1;
        }
        Ok(entry_count)
    }

    fn decode_group(
        &mut self,
        source: ShardId,
        first_entry_index: u32,
        input: &mut &'a [u8],
    ) -> Result<Group<'a>, DecodeError> {
        let initial_length = input.len();
        let (age, asset, debit_count, credit_count): (u8, AssetId, usize, usize) =
            decode_prefix(input)?;
        let row_count = debit_count.saturating_add(credit_count);
        let accounts = Column::decode(input, row_count)?;
        // The accounts of a side are distinct, so rows cannot outnumber bytes.
        if age > MAX_AGE || row_count > initial_length - input.len() {
            return Err(DecodeError::Malformed("demand group's age or row count is out of range"));
        }
        let smallest_deltas = Column::decode(input, row_count)?;
        let first_excess = self.excesses.len();
        for _ in 0..decode_prefix::<usize>(input)? {
            let (row, excess): (u32, u64) = decode_prefix(input)?;
            if row as usize >= row_count {
                return Err(DecodeError::Malformed("combined demand's row is out of range"));
            }
            self.excesses.push((row, excess));
        }
        let excess_range = first_excess..self.excesses.len();
        Ok(Group {
            source,
            first_entry_index,
            age,
            asset,
            debit_count,
            row_count,
            accounts,
            smallest_deltas,
            excess_range,
        })
    }
}

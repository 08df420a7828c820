//! The effects of a block: all that a replica needs, besides the operations, to skip execution.
//!
//! | Part | Encoding |
//! | --- | --- |
//! | format | one byte; see [`EffectsFormat`] |
//! | block, previous digest, [`Decisions`] | postcard |
//! | [`SettlementEffects`], in the current format | see there |
//! | [`CapWindowChange`], if the block has a window | postcard |
//! | created accounts, with balance 0 | as in a checkpoint |
//! | new limits, by ascending account index | postcard |
//! | balance changes, by ascending account index | their count; columns of index and difference |
//! | checksum of the changed accounts' IDs, new balances, held amounts and period usage | 8 bytes |
//! | changes of held amounts and period usage, if any | see [`crate::counter_changes`] |
//! | digest: XXH3-128 of all the above | 16 bytes |
//!
//! Differences are shorter than balances. The checksum still makes the digest depend on balances,
//! so a replica whose memory is corrupt diverges as soon as it changes the corrupt account.

use std::collections::BTreeMap;

use bytes::Bytes;
use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_types::{AssetId, BlockNumber, Limits, Posting};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::cap_window::CapWindowChange;
use crate::counter_changes::{CounterChange, CounterChanges, CounterColumns};
use crate::index_column::{IndexColumn, encode_indices};
use crate::settlements::SettlementEffects;
use crate::table::{AccountIndex, AccountTable, decode_signed, encode_signed};
use crate::worklist::{Disposition, Position};

/// Returns the first byte of a checkpoint, and of [`EffectsFormat::Released`]. Format 2 equals format
/// 1, and also states that no shard has deferred payments after the block.
pub fn encode_format(may_have_deferrals: bool) -> u8 {
    if may_have_deferrals { 1 } else { 2 }
}

/// Is set in the first byte of a checkpoint or of effects that have a cap window.
pub const CAP_WINDOW_FLAG: u8 = 1 << 6;

/// Returns `may_have_deferrals`.
pub fn decode_format(format: u8) -> Result<bool, DecodeError> {
    let values = [true, false];
    (values.into_iter().find(|&value| encode_format(value) == format))
        .ok_or_else(|| DecodeError::from_value("format version", format, values.map(encode_format)))
}

/// Follows from a block's rules version, so that every release computes the same digest for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum EffectsFormat {
    /// Formats 1 and 2, of rules versions 1 to 4. The input checksum covers only IDs.
    Released,
    /// Formats 3 and 4. The input checksum covers whole operations.
    #[default]
    Current,
}

impl EffectsFormat {
    pub fn from_rules(rules_version: RulesVersion) -> Self {
        if rules_version < RulesVersion::WALLET { Self::Released } else { Self::Current }
    }

    fn encode(self, may_have_deferrals: bool) -> u8 {
        2 * self as u8 + encode_format(may_have_deferrals)
    }

    /// Also returns `may_have_deferrals`.
    fn decode(byte: u8) -> Result<(Self, bool), DecodeError> {
        let format = match byte {
            1..=2 => Self::Released,
            3..=4 => Self::Current,
            _ => return Err(DecodeError::from_value("format version", byte, 1..=4)),
        };
        Ok((format, byte == format.encode(true)))
    }
}

/// The requester's share of the effects.
#[derive(Serialize, Deserialize)]
pub struct Decisions {
    pub timestamp_micros: u64,
    #[serde(with = "postcard::fixint::le")]
    pub input_checksum: u64,
    /// Sorted by position. Every other position committed.
    pub dispositions: Vec<(Position, Disposition)>,
    pub supply_changes: SupplyByAsset,
    /// Encoded in the format byte.
    #[serde(skip)]
    pub may_have_deferrals: bool,
    #[serde(skip)]
    pub format: EffectsFormat,
    #[serde(skip)]
    pub settlements: SettlementEffects,
    /// Its amounts are the owner's, which [`encode_effects`] adds.
    #[serde(skip)]
    pub cap_window: Option<CapWindowChange>,
}

/// The amounts of the mints and burns that this shard committed.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Supply {
    pub minted: u128,
    pub burned: u128,
}

pub type SupplyByAsset = BTreeMap<AssetId, Supply>;

impl Supply {
    /// Returns what `posting` adds to the supply of its asset, if it has no counterparty.
    #[inline]
    pub fn from_posting(posting: Posting) -> Option<Self> {
        posting.counterparty.is_none().then(|| Self::from_difference(posting.amount))
    }

    /// Counts `difference` as minted, or as burned if it is negative.
    pub fn from_difference(difference: i64) -> Self {
        let [minted, burned] = [difference.max(0), difference.min(0)].map(i64::unsigned_abs);
        Self { minted: minted.into(), burned: burned.into() }
    }

    /// Wraps, so that no decoded value can panic. Real totals cannot: that takes 2^65 operations.
    pub fn add_supply(&mut self, other: Self) {
        self.minted = self.minted.wrapping_add(other.minted);
        self.burned = self.burned.wrapping_add(other.burned);
    }

    pub fn subtract_supply(&mut self, other: Self) {
        self.minted = self.minted.wrapping_sub(other.minted);
        self.burned = self.burned.wrapping_sub(other.burned);
    }
}

#[derive(Clone, Copy, Default)]
pub struct BalanceChange {
    pub account_index: AccountIndex,
    /// Modulo 2^64, because a balance can move by more than `i64::MAX` in one block.
    pub difference: i64,
}

/// Adds each difference to its balance, and returns the checksum of the new balances.
pub fn apply_balance_changes(table: &mut AccountTable, changes: &[BalanceChange]) -> u64 {
    let mut checksum = 0u64;
    table.visit_accounts(
        changes,
        |change| change.account_index,
        |table, &BalanceChange { account_index, difference }| {
            checksum = checksum.wrapping_add(table.add_balance(account_index, difference));
        },
    );
    checksum
}

pub fn revert_balance_changes(table: &mut AccountTable, changes: &[BalanceChange]) {
    table.visit_accounts(
        changes,
        |change| change.account_index,
        |table, it| _ = table.add_balance(it.account_index, it.difference.wrapping_neg()),
    );
}

/// A view of encoded balance changes.
pub struct BalanceColumns<'a> {
    account_indices: IndexColumn<'a>,
    differences: Column<'a>,
}

impl<'a> BalanceColumns<'a> {
    pub fn decode(input: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let account_indices = IndexColumn::decode(input)?;
        Ok(Self { differences: Column::decode(input, account_indices.row_count)?, account_indices })
    }

    /// Iterates over the changes of `first_index` and all later accounts.
    pub fn iter_changes_from(
        &self,
        first_index: AccountIndex,
    ) -> impl Iterator<Item = BalanceChange> {
        self.account_indices.find_rows_from(first_index).map(|row| BalanceChange {
            account_index: self.account_indices.get_index(row),
            difference: decode_signed(self.differences.get_value(row)),
        })
    }
}

/// A block's effects, after its creations and balance changes were applied to the table.
pub struct AppliedEffects {
    pub decisions: Decisions,
    pub new_limits: Vec<(AccountIndex, Limits)>,
    /// The part of `bytes` that [`BalanceColumns`] decodes.
    pub balance_columns: Bytes,
    /// The part of `bytes` that [`CounterColumns`] decodes.
    pub counter_columns: Bytes,
    pub bytes: Bytes,
    pub digest: u128,
}

/// Where a block attaches to a shard's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainLink {
    pub block: BlockNumber,
    #[serde(with = "postcard::fixint::le")]
    pub previous_digest: u128,
}

/// What an executed block did to its owner's accounts.
#[derive(Default)]
pub struct AccountChanges {
    /// Encoded before any balance changed.
    pub created_accounts: Vec<u8>,
    /// Sorted by account index, like `changes`. They are not in the table yet.
    pub new_limits: Vec<(AccountIndex, Limits)>,
    /// The table has these and `counter_changes` already.
    pub changes: Vec<BalanceChange>,
    pub counter_changes: CounterChanges,
    /// See [`CapWindowChange::added_amounts`].
    pub capped_amounts: Vec<(AccountIndex, [u64; 2])>,
    pub checksum: u64,
}

pub fn encode_effects(
    link: ChainLink,
    mut decisions: Decisions,
    account_changes: AccountChanges,
) -> AppliedEffects {
    let AccountChanges {
        created_accounts,
        new_limits,
        changes,
        counter_changes,
        capped_amounts,
        checksum,
    } = account_changes;
    let format_byte = decisions.format.encode(decisions.may_have_deferrals)
        | decisions.cap_window.as_ref().map_or(0, |_| CAP_WINDOW_FLAG);
    let mut output = Vec::with_capacity(
        128 + decisions.dispositions.len() * 12
            + changes.len() * 8
            + counter_changes.get_change_count() * 12
            + decisions.settlements.hold_changes.len() * 64
            + decisions.settlements.parent_states.len() * 96
            + created_accounts.len(),
    );
    encode_into(&(format_byte, link, &decisions), &mut output);
    if decisions.format == EffectsFormat::Current {
        decisions.settlements.encode(&mut output);
    }
    if let Some(change) = &mut decisions.cap_window {
        change.added_amounts = capped_amounts;
        encode_into(change, &mut output);
    }
    output.extend_from_slice(&created_accounts);
    encode_into(&new_limits, &mut output);
    let columns_offset = output.len();
    encode_indices(changes.iter().map(|change| change.account_index), &mut output);
    encode_column(changes.iter().map(|change| encode_signed(change.difference)), &mut output);
    output.extend(checksum.to_le_bytes());
    let counter_offset = output.len();
    counter_changes.encode(&mut output);
    let counter_range = counter_offset..output.len();
    let digest = xxh3_128(&output);
    output.extend(digest.to_le_bytes());
    let bytes = Bytes::from(output);
    AppliedEffects {
        decisions,
        new_limits,
        balance_columns: bytes.slice(columns_offset..),
        counter_columns: bytes.slice(counter_range),
        bytes,
        digest,
    }
}

/// Effects with a valid digest, decoded as far as is possible without the account table.
pub struct ReceivedEffects<'a> {
    pub link: ChainLink,
    pub decisions: Decisions,
    bytes: &'a Bytes,
    pub account_changes: &'a [u8],
    pub digest: u128,
}

impl<'a> ReceivedEffects<'a> {
    pub fn decode(bytes: &'a Bytes) -> Result<Self, DecodeError> {
        let (mut input, digest) = bytes.split_last_chunk().ok_or(DecodeError::Truncated)?;
        let (content, digest) = (input, u128::from_le_bytes(*digest));
        let format_byte: u8 = decode_prefix(&mut input)?;
        let (format, may_have_deferrals) = EffectsFormat::decode(format_byte & !CAP_WINDOW_FLAG)?;
        if xxh3_128(content) != digest {
            return Err(DecodeError::from_value(
                "digest of the effects",
                xxh3_128(content),
                digest,
            ));
        }
        let (link, decisions) = decode_prefix(&mut input)?;
        let settlements = match format {
            EffectsFormat::Released => SettlementEffects::default(),
            EffectsFormat::Current => SettlementEffects::decode(&mut input)?,
        };
        let has_cap_window = format_byte & CAP_WINDOW_FLAG != 0;
        let cap_window = has_cap_window.then(|| decode_prefix(&mut input)).transpose()?;
        let decisions =
            Decisions { may_have_deferrals, format, settlements, cap_window, ..decisions };
        Ok(Self { link, decisions, bytes, account_changes: input, digest })
    }

    /// Applies the creations and balance changes. An error leaves balances unchanged, but may leave
    /// created accounts for the caller to truncate.
    pub fn apply_to_table(self, table: &mut AccountTable) -> Result<AppliedEffects, DecodeError> {
        let mut input = self.account_changes;
        table.decode_accounts(&mut input)?;
        let new_limits: Vec<(AccountIndex, Limits)> = decode_prefix(&mut input)?;
        let balance_columns = self.bytes.slice_ref(input);
        let differences = Differences::decode(input, table)?;
        validate_indices(new_limits.iter().map(|entry| entry.0), table)?;
        let capped_amounts = self.decisions.cap_window.iter().flat_map(|it| &it.added_amounts);
        validate_indices(capped_amounts.map(|entry| entry.0), table)?;
        let checksum = apply_balance_changes(table, &differences.balances)
            .wrapping_add(table.apply_counter_changes(&differences.counters));
        if checksum != differences.checksum {
            differences.revert_changes(table);
            return Err(DecodeError::Malformed(
                "balances do not match the checksum in the effects",
            ));
        }
        let Self { decisions, bytes, digest, .. } = self;
        let counter_columns = bytes.slice_ref(differences.counter_columns);
        Ok(AppliedEffects {
            decisions,
            new_limits,
            balance_columns,
            counter_columns,
            bytes: bytes.clone(),
            digest,
        })
    }
}

/// The changes of balances and of counters in a block's effects.
pub struct Differences<'a> {
    balances: Vec<BalanceChange>,
    checksum: u64,
    counters: Vec<CounterChange>,
    counter_columns: &'a [u8],
}

impl<'a> Differences<'a> {
    /// `input` runs from the balance changes to the digest.
    pub fn decode(mut input: &'a [u8], table: &AccountTable) -> Result<Self, DecodeError> {
        let balances = Vec::from_iter(BalanceColumns::decode(&mut input)?.iter_changes_from(0));
        let (&checksum, counter_columns) =
            input.split_first_chunk().ok_or(DecodeError::Truncated)?;
        let counters = Vec::from_iter(CounterColumns::decode(counter_columns)?.iter_all_changes());
        validate_indices(balances.iter().map(|change| change.account_index), table)?;
        validate_indices(counters.iter().map(|change| change.account_index), table)?;
        Ok(Self { balances, checksum: u64::from_le_bytes(checksum), counters, counter_columns })
    }

    pub fn revert_changes(&self, table: &mut AccountTable) {
        revert_balance_changes(table, &self.balances);
        table
            .apply_counter_changes(&Vec::from_iter(self.counters.iter().map(|it| it.to_inverse())));
    }
}

fn validate_indices(
    indices: impl Iterator<Item = AccountIndex>,
    table: &AccountTable,
) -> Result<(), DecodeError> {
    let is_valid =
        indices.chain([table.get_account_count()]).is_sorted_by(|left, right| left < right);
    is_valid
        .then_some(())
        .ok_or(DecodeError::Malformed("account indices are unsorted or out of range"))
}

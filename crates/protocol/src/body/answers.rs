//! The serde forms of the answers to account reads and lookups, as one byte string of groups.
//!
//! A wallet's traffic has more reads than writes, and an account has 24 fields, each of which would
//! be a varint.

use bytes::Bytes;
use mergeledger_types::{
    Account, AccountId, ActorId, AssetId, Limits, Operation, PaymentId, PeriodLimits, PeriodUsage,
    StoredOperation,
};
use serde::{Deserialize, Deserializer, Serializer, de::Error};

use super::{
    decode_body, decode_group, decode_leg_list, encode_body, encode_group, encode_leg_list,
    narrow_field,
};
use crate::varint::{decode_varint, push_varint};
use crate::{DecodeError, decode_prefix, encode_into};

pub(crate) trait AnswerItem: Sized {
    const TYPICAL_BYTES: usize;

    fn encode_item(&self, output: &mut Vec<u8>);

    fn decode_item(input: &mut &[u8]) -> Result<Self, DecodeError>;
}

/// Each item is the byte 0, or the byte 1 and its value.
pub(crate) fn serialize<T: AnswerItem, S: Serializer>(
    items: &[Option<T>],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut bytes = Vec::with_capacity((items.len() + 1) * T::TYPICAL_BYTES);
    for item in items {
        bytes.push(item.is_some().into());
        item.as_ref().inspect(|item| item.encode_item(&mut bytes));
    }
    serializer.serialize_bytes(&bytes)
}

pub(crate) fn deserialize<'de, T: AnswerItem, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Option<T>>, D::Error> {
    let bytes = Bytes::deserialize(deserializer)?;
    let (mut input, mut items) = (&bytes[..], Vec::with_capacity(bytes.len() / T::TYPICAL_BYTES));
    while !input.is_empty() {
        items.push(decode_option(&mut input, T::decode_item).map_err(D::Error::custom)?);
    }
    Ok(items)
}

#[inline(always)]
fn decode_option<T>(
    input: &mut &[u8],
    decode_value: impl FnOnce(&mut &[u8]) -> Result<T, DecodeError>,
) -> Result<Option<T>, DecodeError> {
    match *input.split_off_first().ok_or(DecodeError::Truncated)? {
        0 => Ok(None),
        1 => decode_value(input).map(Some),
        tag => Err(DecodeError::from_value("tag of an option", tag, 0..=1)),
    }
}

/// Maps values near 0 to small ones.
fn encode_signed(value: i64) -> u64 {
    (value << 1 ^ value >> 63) as u64
}

fn decode_signed(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

impl AnswerItem for Account {
    const TYPICAL_BYTES: usize = 48;

    fn encode_item(&self, output: &mut Vec<u8>) {
        let Self { id, asset, balance, held, limits, reference, period_usage } = *self;
        let Limits {
            floor,
            ceiling,
            debit_cap_per_block,
            credit_cap_per_block,
            debits_frozen,
            credits_frozen,
            periods,
        } = limits;
        let [debit_count, credit_count] = periods.get_count_limits().map(|it| it.map(u64::from));
        let caps = [
            [debit_cap_per_block, credit_cap_per_block, debit_count, credit_count],
            periods.get_caps(),
        ];
        let flag_values = caps.as_flattened().iter().map(Option::is_some);
        let flags = (flag_values.chain([debits_frozen, credits_frozen]).rev())
            .fold(0, |flags, is_set| flags << 1 | u64::from(is_set));
        let [debit_start, credit_start] = period_usage.debit_start_overrides_micros;
        let [debit_usage, credit_usage] = period_usage.get_counts().map(u64::from);
        let [day, offset] =
            [period_usage.day, periods.utc_offset_seconds].map(|it| encode_signed(it.into()));
        let ceiling = (ceiling ^ i64::MAX) as u64;
        for group in [
            [id.0, asset.0.into(), encode_signed(balance), held],
            [encode_signed(floor), ceiling, reference as u64, (reference >> 64) as u64],
            [flags, debit_start, credit_start, 0],
            caps[0].map(Option::unwrap_or_default),
            caps[1].map(Option::unwrap_or_default),
            period_usage.get_amounts(),
            [day, offset, debit_usage, credit_usage],
        ] {
            encode_group(group, output);
        }
    }

    fn decode_item(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let [id, asset, balance, held] = decode_group(input)?;
        let [floor, ceiling, reference_low, reference_high] = decode_group(input)?;
        let [flags, debit_start, credit_start, _] = decode_group(input)?;
        let has_flag = |index: usize| flags >> index & 1 == 1;
        let mut decode_caps = |first_flag: usize| -> Result<[Option<u64>; 4], DecodeError> {
            let caps = decode_group(input)?;
            Ok(std::array::from_fn(|index| has_flag(first_flag + index).then_some(caps[index])))
        };
        let [debit_cap_per_block, credit_cap_per_block, debit_count, credit_count] =
            decode_caps(0)?;
        let period_caps = decode_caps(4)?;
        let amounts = decode_group(input)?;
        let [day, offset, debit_usage, credit_usage] = decode_group(input)?;
        let narrow_signed = |value| narrow_field::<u32>(value).map(|_| decode_signed(value) as i32);
        let count_limits = [
            debit_count.map(narrow_field).transpose()?,
            credit_count.map(narrow_field).transpose()?,
        ];
        let usage = PeriodUsage::new(narrow_signed(day)?, amounts)
            .with_counts([narrow_field(debit_usage)?, narrow_field(credit_usage)?]);
        Ok(Self {
            id: AccountId(id),
            asset: AssetId(narrow_field(asset)?),
            balance: decode_signed(balance),
            held,
            limits: Limits {
                floor: decode_signed(floor),
                ceiling: ceiling as i64 ^ i64::MAX,
                debit_cap_per_block,
                credit_cap_per_block,
                debits_frozen: has_flag(8),
                credits_frozen: has_flag(9),
                periods: PeriodLimits::new(period_caps, narrow_signed(offset)?)
                    .with_count_limits(count_limits),
            },
            reference: u128::from(reference_high) << 64 | u128::from(reference_low),
            period_usage: PeriodUsage {
                debit_start_overrides_micros: [debit_start, credit_start],
                ..usage
            },
        })
    }
}

impl AnswerItem for StoredOperation {
    const TYPICAL_BYTES: usize = 96;

    fn encode_item(&self, output: &mut Vec<u8>) {
        let Self {
            operation: Operation { id, body },
            outcome,
            actual_legs,
            actor,
            hidden_leg_mask,
        } = self;
        output.extend_from_slice(&id.0.to_le_bytes());
        encode_body(body, output);
        encode_into(outcome, output);
        // The mask is nearly always 0, so it shares the varint of the actor.
        push_varint(u64::from(*hidden_leg_mask) << u32::BITS | u64::from(actor.0), output);
        output.push(actual_legs.is_some().into());
        actual_legs.as_ref().inspect(|legs| encode_leg_list(legs, output));
    }

    fn decode_item(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let id;
        (id, *input) = input.split_first_chunk().ok_or(DecodeError::Truncated)?;
        let id = PaymentId(u128::from_le_bytes(*id));
        let (body, outcome, word) =
            (decode_body(input)?, decode_prefix(input)?, decode_varint(input)?);
        Ok(Self {
            operation: Operation { id, body },
            outcome,
            actor: ActorId(narrow_field(word & u64::from(u32::MAX))?),
            hidden_leg_mask: narrow_field(word >> u32::BITS)?,
            actual_legs: decode_option(input, decode_leg_list)?.map(|legs| legs[..].into()),
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::client::Answer;
    use crate::{decode, encode};

    proptest! {
        #[test]
        fn accounts_round_trip(
            words: [u64; 12],
            caps: [Option<u64>; 6],
            count_limits: [Option<u32>; 2],
            small_words: [u32; 5],
            flags: [bool; 2],
        ) {
            let usage = PeriodUsage::new(small_words[0] as i32, [words[0], words[1], words[2], words[3]])
                .with_counts([small_words[1], small_words[2]]);
            let periods = PeriodLimits::new([caps[0], caps[1], caps[2], caps[3]], small_words[3] as i32);
            let account = Account {
                id: AccountId(words[4]),
                asset: AssetId(small_words[4]),
                balance: words[5] as i64,
                held: words[6],
                limits: Limits {
                    floor: words[7] as i64,
                    ceiling: words[8] as i64,
                    debit_cap_per_block: caps[4],
                    credit_cap_per_block: caps[5],
                    debits_frozen: flags[0],
                    credits_frozen: flags[1],
                    periods: periods.with_count_limits(count_limits),
                },
                reference: u128::from(words[9]) << 61,
                period_usage: PeriodUsage { debit_start_overrides_micros: [words[10], words[11]], ..usage },
            };
            let answer = Answer::Accounts(vec![Some(account), None, Some(account)]);
            prop_assert_eq!(decode(&encode(&answer)), Ok(answer));
        }
    }
}

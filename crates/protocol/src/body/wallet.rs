//! The encodings of a [`Hold`] and a [`Settlement`], after their tag and their length.
//!
//! | Value | Groups |
//! | --- | --- |
//! | hold | payer, payee, amount, asset; code and flags, reference (two), expiry |
//! | settlement | after 16 bytes each of parent and key: code and flags, reference (two), item count |
//! | its capture | leg index and flags, amount, payee, more flags; then each extra leg |
//! | its refund | for each portion: leg index and flags, amount |
//! | its parent state | code and leg count, reference (two), settlement count |
//! | each leg of that state | source, payer, remainder, asset and flag |
//! | the hold of that state | payee, time of placement, time of expiry, status and flag |
//!
//! The memo is the rest of the length. A settlement with a `legacy` state has no such encoding.

use mergeledger_types::{
    AccountId, AssetId, Expiry, Hold, HoldState, HoldStatus, LegPortion, Memo, ParentLeg,
    ParentState, PaymentId, Settlement, SettlementAction,
};
use smallvec::SmallVec;

use super::{decode_group, decode_leg, encode_group, encode_leg, narrow_field};
use crate::DecodeError;

/// The lowest bits of a field that also has a value.
const FLAG_BITS: u32 = 8;
const ACTION_SHIFT: u32 = 4;
const HOLD_STATUSES: [HoldStatus; 4] =
    [HoldStatus::Open, HoldStatus::Captured, HoldStatus::Voided, HoldStatus::Expired];

#[inline(always)]
fn pack_flags<const N: usize>(value: impl Into<u64>, flags: [bool; N]) -> u64 {
    let bits = (0..N).fold(0, |bits, index| bits | u64::from(flags[index]) << index);
    value.into() << FLAG_BITS | bits
}

#[inline(always)]
fn unpack_flags<T: TryFrom<u64>, const N: usize>(
    field: u64,
) -> Result<(T, [bool; N]), DecodeError> {
    Ok((narrow_field(field >> FLAG_BITS)?, std::array::from_fn(|index| field >> index & 1 != 0)))
}

#[inline(always)]
fn join_halves(low: u64, high: u64) -> u128 {
    u128::from(high) << 64 | u128::from(low)
}

pub(super) fn encode_hold(hold: &Hold, output: &mut Vec<u8>) {
    let &Hold { from, to, amount, asset, expiry, code, reference, ref memo } = hold;
    let (expiry, is_absolute) = match expiry {
        Expiry::AfterSeconds(seconds) => (seconds.into(), false),
        Expiry::AtMillis(millis) => (millis, true),
    };
    encode_group([from.0, to.map_or(0, |to| to.0), amount, asset.0.into()], output);
    let code = pack_flags(code, [to.is_some(), is_absolute]);
    encode_group([code, reference as u64, (reference >> 64) as u64, expiry], output);
    output.extend_from_slice(memo.as_bytes());
}

/// `input` extends `excess_bytes` past the hold, so that most groups need no padding.
#[inline]
pub(super) fn decode_hold(input: &mut &[u8], excess_bytes: usize) -> Result<Hold, DecodeError> {
    let leg = decode_leg(input)?;
    let [code, low, high, expiry] = decode_group(input)?;
    let (code, [has_payee, is_absolute]) = unpack_flags(code)?;
    Ok(Hold {
        from: leg.from,
        to: has_payee.then_some(leg.to),
        amount: leg.amount,
        asset: leg.asset,
        expiry: match is_absolute {
            true => Expiry::AtMillis(expiry),
            false => Expiry::AfterSeconds(narrow_field(expiry)?),
        },
        code,
        reference: join_halves(low, high),
        memo: decode_trailing_memo(input, excess_bytes)?,
    })
}

pub(super) fn encode_settlement(settlement: &Settlement, output: &mut Vec<u8>) {
    let Settlement { parent, key, action, code, reference, memo, parent_state, legacy } =
        settlement;
    assert!(legacy.is_none(), "a settlement with a legacy state needs postcard");
    output.extend_from_slice([parent.0.to_le_bytes(), key.0.to_le_bytes()].as_flattened());
    let (action_index, item_count) = match action {
        SettlementAction::Capture { extra_legs, .. } => (0, extra_legs.len()),
        SettlementAction::Void => (1, 0),
        SettlementAction::Refund(portions) => (2, portions.len()),
        SettlementAction::Expire => (3, 0),
    };
    let flags = [code.is_some(), reference.is_some(), parent_state.is_some()];
    let code = pack_flags(code.unwrap_or(0), flags) | action_index << ACTION_SHIFT;
    let reference = reference.unwrap_or(0);
    encode_group([code, reference as u64, (reference >> 64) as u64, item_count as u64], output);
    match action {
        SettlementAction::Capture { portion, to, release_remainder, extra_legs } => {
            let flags = pack_flags(0_u64, [to.is_some(), *release_remainder]);
            encode_portion(*portion, [to.map_or(0, |to| to.0), flags], output);
            extra_legs.iter().for_each(|&leg| encode_leg(leg, output));
        }
        SettlementAction::Refund(portions) => {
            portions.iter().for_each(|&portion| encode_portion(portion, [0; 2], output))
        }
        SettlementAction::Void | SettlementAction::Expire => {}
    }
    if let Some(state) = parent_state {
        encode_parent_state(state, output);
    }
    output.extend_from_slice(memo.as_bytes());
}

/// `input` extends `excess_bytes` past the settlement.
pub(super) fn decode_settlement(
    input: &mut &[u8],
    excess_bytes: usize,
) -> Result<Box<Settlement>, DecodeError> {
    let (parent, key) = (decode_id(input)?, decode_id(input)?);
    let [field, low, high, item_count] = decode_group(input)?;
    let (code, [has_code, has_reference, has_state]) = unpack_flags(field)?;
    let action = match field >> ACTION_SHIFT & 3 {
        0 => {
            let (portion, [to, flags]) = decode_portion(input)?;
            let (_, [has_payee, release_remainder]): (u64, _) = unpack_flags(flags)?;
            let to = has_payee.then_some(AccountId(to));
            let extra_legs = decode_items(item_count, SmallVec::push, || decode_leg(input))?;
            SettlementAction::Capture { portion, to, release_remainder, extra_legs }
        }
        1 => SettlementAction::Void,
        2 => SettlementAction::Refund(decode_items(item_count, Vec::push, || {
            Ok(decode_portion(input)?.0)
        })?),
        _ => SettlementAction::Expire,
    };
    Ok(Box::new(Settlement {
        parent,
        key,
        action,
        code: has_code.then_some(code),
        reference: has_reference.then_some(join_halves(low, high)),
        parent_state: if has_state { Some(decode_parent_state(input)?) } else { None },
        memo: decode_trailing_memo(input, excess_bytes)?,
        legacy: None,
    }))
}

#[inline(always)]
pub(super) fn decode_id(input: &mut &[u8]) -> Result<PaymentId, DecodeError> {
    let (&bytes, remainder) = input.split_first_chunk().ok_or(DecodeError::Truncated)?;
    *input = remainder;
    Ok(PaymentId(u128::from_le_bytes(bytes)))
}

/// Reserves no memory, because `item_count` is unverified.
#[inline(always)]
fn decode_items<T, C: Default>(
    item_count: u64,
    push_item: impl Fn(&mut C, T),
    mut decode_item: impl FnMut() -> Result<T, DecodeError>,
) -> Result<C, DecodeError> {
    let mut items = C::default();
    for _ in 0..item_count {
        push_item(&mut items, decode_item()?);
    }
    Ok(items)
}

/// The group also takes two `other_fields`.
#[inline(always)]
fn encode_portion(portion: LegPortion, other_fields: [u64; 2], output: &mut Vec<u8>) {
    let LegPortion { leg_index, amount } = portion;
    let index = pack_flags(leg_index.unwrap_or(0), [leg_index.is_some(), amount.is_some()]);
    encode_group([index, amount.unwrap_or(0), other_fields[0], other_fields[1]], output);
}

#[inline(always)]
fn decode_portion(input: &mut &[u8]) -> Result<(LegPortion, [u64; 2]), DecodeError> {
    let [index, amount, other_fields @ ..] = decode_group(input)?;
    let (index, [has_index, has_amount]) = unpack_flags(index)?;
    let (leg_index, amount) = (has_index.then_some(index), has_amount.then_some(amount));
    Ok((LegPortion { leg_index, amount }, other_fields))
}

#[inline(always)]
fn encode_parent_state(state: &ParentState, output: &mut Vec<u8>) {
    let &ParentState { ref legs, hold, code, reference, settlement_count } = state;
    let field = pack_flags((legs.len() as u64) << u16::BITS | u64::from(code), [hold.is_some()]);
    let [low, high] = [reference as u64, (reference >> 64) as u64];
    encode_group([field, low, high, settlement_count.into()], output);
    for &ParentLeg { source, payer, asset, remainder, is_refund } in legs {
        encode_group([source.0, payer.0, remainder, pack_flags(asset.0, [is_refund])], output);
    }
    if let Some(HoldState { to, placed_at_micros, expires_at_micros, status }) = hold {
        let status = pack_flags(status as u8, [to.is_some()]);
        encode_group(
            [to.map_or(0, |to| to.0), placed_at_micros, expires_at_micros, status],
            output,
        );
    }
}

#[inline(always)]
fn decode_parent_state(input: &mut &[u8]) -> Result<ParentState, DecodeError> {
    let [field, low, high, settlement_count] = decode_group(input)?;
    let (field, [has_hold]): (u64, _) = unpack_flags(field)?;
    let legs = decode_items(field >> u16::BITS, SmallVec::push, || {
        let [source, payer, remainder, asset] = decode_group(input)?;
        let (asset, [is_refund]) = unpack_flags(asset)?;
        let (source, payer, asset) = (AccountId(source), AccountId(payer), AssetId(asset));
        Ok(ParentLeg { source, payer, asset, remainder, is_refund })
    })?;
    Ok(ParentState {
        legs,
        hold: if has_hold { Some(decode_hold_state(input)?) } else { None },
        code: field as u16,
        reference: join_halves(low, high),
        settlement_count: narrow_field(settlement_count)?,
    })
}

#[inline(always)]
fn decode_hold_state(input: &mut &[u8]) -> Result<HoldState, DecodeError> {
    let [to, placed_at_micros, expires_at_micros, status] = decode_group(input)?;
    let (index, [has_payee]): (u8, _) = unpack_flags(status)?;
    let &status = (HOLD_STATUSES.get(usize::from(index)))
        .ok_or_else(|| DecodeError::from_value("hold status", index, 0..HOLD_STATUSES.len()))?;
    let to = has_payee.then_some(AccountId(to));
    Ok(HoldState { to, placed_at_micros, expires_at_micros, status })
}

#[inline(always)]
fn decode_trailing_memo(input: &mut &[u8], excess_bytes: usize) -> Result<Memo, DecodeError> {
    let length = (input.len().checked_sub(excess_bytes))
        .ok_or(DecodeError::Malformed("the fields of a body exceed its length"))?;
    if length == 0 {
        return Ok(Memo::default());
    }
    let memo;
    (memo, *input) = input.split_at(length);
    str::from_utf8(memo).map(Memo::from).map_err(|_| DecodeError::Malformed("memo is not UTF-8"))
}

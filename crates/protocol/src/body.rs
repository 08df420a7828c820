//! The encoding of a [`Body`], in batches and in history.
//!
//! A transfer is its leg count (one byte), a *group* with its code and the halves of its reference,
//! and a group for each leg. A group is two bytes that hold each field's width in four bits, and
//! then the fields in that many little-endian bytes. Unlike varints, a group is written, read and
//! skipped without a branch on a value.
//!
//! With [`MEMO_FLAG`] in the leg count, the first group is followed by the memo: its length (one byte)
//! and its UTF-8.
//!
//! A hold or a settlement is its tag, its length (two bytes), and [groups](wallet). Any other body is
//! a zero byte and then postcard.

pub(crate) mod answers;
mod wallet;

use mergeledger_types::{
    AccountId, AssetId, Body, BodyView, CallerData, Leg, Legs, MAX_LEG_COUNT, MAX_MEMO_BYTES,
    Operation, OperationTable, PaymentId,
};

use self::wallet::{decode_hold, decode_settlement, encode_hold, encode_settlement};
use crate::varint::{decode_varint, push_varint};
use crate::{DecodeError, decode_prefix, encode_into};

const POSTCARD_TAG: u8 = 0;
const HOLD_TAG: u8 = 0x80;
const SETTLEMENT_TAG: u8 = 0x81;
const MEMO_FLAG: u8 = 1 << 6;
const FIELD_COUNT: usize = 4;
const WIDTHS_BYTES: usize = 2;
const WORD_BYTES: usize = 8;
const MAX_GROUP_BYTES: usize = WIDTHS_BYTES + FIELD_COUNT * WORD_BYTES;
/// A group whose fields are all 0.
const EMPTY_GROUP: [u8; WIDTHS_BYTES] = [0; WIDTHS_BYTES];

/// The mask of a field, by width.
const FIELD_MASKS: [u64; WORD_BYTES + 1] = {
    let mut masks = [0; WORD_BYTES + 1];
    let mut width = 1;
    while width <= WORD_BYTES {
        masks[width] = u64::MAX >> (64 - 8 * width);
        width += 1;
    }
    masks
};

/// What precedes the fields of a body.
enum Header {
    Transfer {
        leg_count: usize,
        has_memo: bool,
    },
    /// `excess_bytes` is the length of the input after the body.
    Hold {
        excess_bytes: usize,
    },
    Settlement {
        excess_bytes: usize,
    },
    Postcard,
}

#[inline]
pub fn encode_body<'a>(body: impl Into<BodyView<'a>>, output: &mut Vec<u8>) {
    match body.into() {
        BodyView::Plain(leg) => encode_transfer(&[leg], CallerData::default(), output),
        BodyView::Transfer { legs, data } if has_compact_form(legs, data) => {
            encode_transfer(legs, data, output)
        }
        BodyView::Other(body) => encode_other_body(body, output),
        body => encode_into(&(POSTCARD_TAG, body.to_body()), output),
    }
}

fn encode_other_body(body: &Body, output: &mut Vec<u8>) {
    const HEADER_BYTES: usize = 1 + size_of::<u16>();
    let start = output.len();
    match body {
        Body::Hold(hold) => {
            output.extend_from_slice(&[HOLD_TAG, 0, 0]);
            encode_hold(hold, output);
        }
        Body::Settlement(settlement) if settlement.legacy.is_none() => {
            output.extend_from_slice(&[SETTLEMENT_TAG, 0, 0]);
            encode_settlement(settlement, output);
        }
        _ => return encode_into(&(POSTCARD_TAG, body), output),
    }
    match u16::try_from(output.len() - start - HEADER_BYTES) {
        Ok(length) => {
            output[start + 1..start + HEADER_BYTES].copy_from_slice(&length.to_le_bytes())
        }
        // Only an invalid body is so long.
        Err(_) => {
            output.truncate(start);
            encode_into(&(POSTCARD_TAG, body), output);
        }
    }
}

/// Returns true for every valid transfer.
#[inline(always)]
pub(crate) fn has_compact_form(legs: &[Leg], data: CallerData) -> bool {
    (1..=MAX_LEG_COUNT).contains(&legs.len()) && data.memo.len() <= MAX_MEMO_BYTES
}

/// Appends nothing for an empty memo.
#[inline(always)]
pub(crate) fn encode_memo(memo: &str, output: &mut Vec<u8>) {
    if !memo.is_empty() {
        output.push(memo.len() as u8);
        output.extend_from_slice(memo.as_bytes());
    }
}

pub(crate) fn decode_memo<'a>(input: &mut &'a [u8]) -> Result<&'a str, DecodeError> {
    str::from_utf8(split_memo(input)?).map_err(|_| DecodeError::Malformed("memo is not UTF-8"))
}

fn split_memo<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    let &length = input.split_off_first().ok_or(DecodeError::Truncated)?;
    input.split_off(..usize::from(length)).ok_or(DecodeError::Truncated)
}

#[inline]
fn encode_transfer(
    legs: &[Leg],
    CallerData { code, reference, memo }: CallerData,
    output: &mut Vec<u8>,
) {
    output.push(legs.len() as u8 | if memo.is_empty() { 0 } else { MEMO_FLAG });
    if (code, reference) == (0, 0) {
        output.extend_from_slice(&EMPTY_GROUP);
    } else {
        encode_group([code.into(), reference as u64, (reference >> 64) as u64, 0], output);
    }
    encode_memo(memo, output);
    legs.iter().for_each(|&leg| encode_leg(leg, output));
}

#[inline(always)]
fn encode_leg(Leg { from, to, amount, asset }: Leg, output: &mut Vec<u8>) {
    encode_group([from.0, to.0, amount, asset.0.into()], output);
}

/// Appends their count (a [varint](crate::varint)), and a group for each.
#[inline]
pub fn encode_leg_list(legs: &[Leg], output: &mut Vec<u8>) {
    push_varint(legs.len() as u64, output);
    legs.iter().for_each(|&leg| encode_leg(leg, output));
}

pub fn decode_leg_list(input: &mut &[u8]) -> Result<Legs, DecodeError> {
    let mut legs = Legs::new();
    for _ in 0..decode_varint(input)? {
        legs.push(decode_leg(input)?);
    }
    Ok(legs)
}

#[inline]
pub fn skip_leg_list(input: &mut &[u8]) -> Result<(), DecodeError> {
    (0..decode_varint(input)?).try_for_each(|_| skip_group(input))
}

/// Decodes one body from the start of `input`, and advances `input` past it.
pub fn decode_body(input: &mut &[u8]) -> Result<Body, DecodeError> {
    let (leg_count, has_memo) = match decode_header(input)? {
        Header::Transfer { leg_count, has_memo } => (leg_count, has_memo),
        Header::Hold { excess_bytes } => return decode_hold(input, excess_bytes).map(Body::Hold),
        Header::Settlement { excess_bytes } => {
            return decode_settlement(input, excess_bytes).map(Body::Settlement);
        }
        Header::Postcard => return decode_prefix(input),
    };
    let CallerData { code, reference, memo } = decode_caller_data(input, has_memo)?;
    let legs = (0..leg_count).map(|_| decode_leg(input)).collect::<Result<_, _>>()?;
    Ok(Body::Transfer { legs, code, reference, memo: memo.into() })
}

/// Returns the parent of the body at the start of `input`, if that is a settlement.
pub fn decode_settlement_parent(mut input: &[u8]) -> Result<Option<PaymentId>, DecodeError> {
    Ok(match decode_header(&mut input)? {
        Header::Settlement { .. } => Some(wallet::decode_id(&mut input)?),
        Header::Postcard => match decode_prefix(&mut input)? {
            Body::Settlement(settlement) => Some(settlement.parent),
            _ => None,
        },
        Header::Transfer { .. } | Header::Hold { .. } => None,
    })
}

/// Like [`decode_body`], but appends the operation to `operations`, which allocates no legs.
#[inline(always)]
pub fn decode_body_into(
    input: &mut &[u8],
    id: PaymentId,
    operations: &mut OperationTable,
) -> Result<(), DecodeError> {
    // A body is large, so each variant is built in its place in the table.
    let (leg_count, has_memo) = match decode_header(input)? {
        Header::Transfer { leg_count, has_memo } => (leg_count, has_memo),
        Header::Hold { excess_bytes } => {
            return decode_hold(input, excess_bytes)
                .map(|it| operations.push_other_body(id, Body::Hold(it)));
        }
        Header::Settlement { excess_bytes } => {
            let settlement = decode_settlement(input, excess_bytes)?;
            operations.push_other_body(id, Body::Settlement(settlement));
            return Ok(());
        }
        Header::Postcard => {
            return decode_prefix(input)
                .map(|body| operations.push_operation(Operation { id, body }));
        }
    };
    let data = decode_caller_data(input, has_memo)?;
    operations.try_push_transfer(
        id,
        data,
        leg_count,
        #[inline(always)]
        |_| decode_leg(input),
    )
}

#[inline(always)]
fn decode_caller_data<'a>(
    input: &mut &'a [u8],
    has_memo: bool,
) -> Result<CallerData<'a>, DecodeError> {
    let (code, reference) = decode_code_and_reference(input)?;
    Ok(CallerData { code, reference, memo: if has_memo { decode_memo(input)? } else { "" } })
}

#[inline(always)]
fn decode_code_and_reference(input: &mut &[u8]) -> Result<(u16, u128), DecodeError> {
    if let Some(remainder) = input.strip_prefix(&EMPTY_GROUP) {
        *input = remainder;
        return Ok((0, 0));
    }
    let [code, low, high, _] = decode_group(input)?;
    Ok((narrow_field(code)?, u128::from(high) << 64 | u128::from(low)))
}

#[inline(always)]
fn decode_leg(input: &mut &[u8]) -> Result<Leg, DecodeError> {
    let [from, to, amount, asset] = decode_group(input)?;
    let asset = AssetId(narrow_field(asset)?);
    Ok(Leg { from: AccountId(from), to: AccountId(to), amount, asset })
}

/// Advances `input` past one body, without validating all its fields.
#[inline]
pub fn skip_body(input: &mut &[u8]) -> Result<(), DecodeError> {
    let (leg_count, has_memo) = match decode_header(input)? {
        Header::Transfer { leg_count, has_memo } => (leg_count, has_memo),
        Header::Hold { excess_bytes } | Header::Settlement { excess_bytes } => {
            *input = &input[input.len() - excess_bytes..];
            return Ok(());
        }
        Header::Postcard => return decode_prefix::<Body>(input).map(drop),
    };
    skip_group(input)?;
    if has_memo {
        split_memo(input)?;
    }
    (0..leg_count).try_for_each(|_| skip_group(input))
}

#[inline(always)]
fn skip_group(input: &mut &[u8]) -> Result<(), DecodeError> {
    let (&widths, fields) = input.split_first_chunk().ok_or(DecodeError::Truncated)?;
    *input = fields.get(split_widths(widths).iter().sum()..).ok_or(DecodeError::Truncated)?;
    Ok(())
}

#[inline(always)]
fn decode_header(input: &mut &[u8]) -> Result<Header, DecodeError> {
    let &tag = input.split_off_first().ok_or(DecodeError::Truncated)?;
    let mut decode_excess_bytes = || {
        let (&length, fields) = input.split_first_chunk().ok_or(DecodeError::Truncated)?;
        *input = fields;
        fields.len().checked_sub(u16::from_le_bytes(length).into()).ok_or(DecodeError::Truncated)
    };
    match usize::from(tag & !MEMO_FLAG) {
        leg_count @ 1..=MAX_LEG_COUNT => {
            Ok(Header::Transfer { leg_count, has_memo: tag & MEMO_FLAG != 0 })
        }
        _ if tag == HOLD_TAG => Ok(Header::Hold { excess_bytes: decode_excess_bytes()? }),
        _ if tag == SETTLEMENT_TAG => {
            Ok(Header::Settlement { excess_bytes: decode_excess_bytes()? })
        }
        _ if tag == POSTCARD_TAG => Ok(Header::Postcard),
        leg_count => Err(DecodeError::from_value("leg count", leg_count, 1..=MAX_LEG_COUNT)),
    }
}

#[inline(always)]
fn narrow_field<T: TryFrom<u64>>(value: u64) -> Result<T, DecodeError> {
    value.try_into().map_err(|_| {
        DecodeError::from_value("field of a body", value, 0..1_u128 << (8 * size_of::<T>()))
    })
}

#[inline(always)]
fn split_widths(bytes: [u8; WIDTHS_BYTES]) -> [usize; FIELD_COUNT] {
    [bytes[0] & 15, bytes[0] >> 4, bytes[1] & 15, bytes[1] >> 4].map(usize::from)
}

#[inline(always)]
fn encode_group(fields: [u64; FIELD_COUNT], output: &mut Vec<u8>) {
    let start = output.len();
    output.extend_from_slice(&[0; MAX_GROUP_BYTES]);
    let group = &mut output[start..][..MAX_GROUP_BYTES];
    let (mut widths, mut offset) = (0u16, WIDTHS_BYTES);
    for (index, value) in fields.into_iter().enumerate() {
        // Each store writes a whole word, and the next store overwrites the excess.
        group[offset..offset + WORD_BYTES].copy_from_slice(&value.to_le_bytes());
        let width = ((value | 1).ilog2() / 8 + 1) as u16 - u16::from(value == 0);
        widths |= width << (4 * index);
        offset += usize::from(width);
    }
    group[..WIDTHS_BYTES].copy_from_slice(&widths.to_le_bytes());
    output.truncate(start + offset);
}

#[inline(always)]
fn decode_group(input: &mut &[u8]) -> Result<[u64; FIELD_COUNT], DecodeError> {
    let padded_group;
    let group = match input.first_chunk() {
        Some(group) => group,
        None => {
            padded_group = pad_group(input);
            &padded_group
        }
    };
    let (mut fields, mut offset) = ([0; FIELD_COUNT], WIDTHS_BYTES);
    for (field, width) in fields.iter_mut().zip(split_widths([group[0], group[1]])) {
        let mask = FIELD_MASKS
            .get(width)
            .ok_or_else(|| DecodeError::from_value("field width in bytes", width, 0..=8))?;
        let word = group[offset..].first_chunk().expect("a group has a word for each field");
        *field = u64::from_le_bytes(*word) & mask;
        offset += width;
    }
    *input = input.get(offset..).ok_or(DecodeError::Truncated)?;
    Ok(fields)
}

#[cold]
fn pad_group(bytes: &[u8]) -> [u8; MAX_GROUP_BYTES] {
    let mut group = [0; MAX_GROUP_BYTES];
    group[..bytes.len()].copy_from_slice(bytes);
    group
}

//! The columnar encoding of operations, used from the client to the log.
//!
//! A batch is: the operation count and the plain-transfer count (varints); columns of the IDs'
//! high and low halves; columns of asset, amount, from and to for the plain transfers; and, if
//! there are other operations, a column of their indices and then [their bodies](crate::body).
//! Batches can be concatenated.

use mergeledger_types::{AccountId, AssetId, Leg, OperationTable, PaymentId};

use crate::body::{decode_body_into, encode_body};
use crate::column::{Column, encode_column};
use crate::{DecodeError, decode_prefix, encode_into};

/// A decoder rejects a batch with more operations, so that a short input cannot expand without bound.
pub const MAX_BATCH_OPERATION_COUNT: usize = 1 << 14;

/// Sizes the leg array, so that it is rarely copied while it grows.
const TYPICAL_LEG_BYTES: usize = 16;

/// Appends `operations` as one batch, or as several if they exceed [`MAX_BATCH_OPERATION_COUNT`].
pub fn encode_batches(operations: &OperationTable, output: &mut Vec<u8>) {
    for rows in operations.get_rows().chunks(MAX_BATCH_OPERATION_COUNT) {
        let legs: Vec<Leg> = rows.iter().filter_map(|row| row.get_plain_leg()).collect();
        output.reserve(rows.len() * 28 + 64);
        encode_into(&(rows.len(), legs.len()), output);
        encode_column(rows.iter().map(|row| (row.id.0 >> 64) as u64), output);
        encode_column(rows.iter().map(|row| row.id.0 as u64), output);
        encode_column(legs.iter().map(|leg| u64::from(leg.asset.0)), output);
        encode_column(legs.iter().map(|leg| leg.amount), output);
        encode_column(legs.iter().map(|leg| leg.from.0), output);
        encode_column(legs.iter().map(|leg| leg.to.0), output);
        if legs.len() < rows.len() {
            let indices = (0..).zip(rows).filter(|(_, row)| row.get_plain_leg().is_none());
            let indices: Vec<u32> = indices.map(|(index, _)| index).collect();
            encode_column(indices.iter().map(|&index| index.into()), output);
            for index in indices {
                encode_body(operations.get_body(&rows[index as usize]), output);
            }
        }
    }
}

/// Appends the operations of all batches in `input` to `operations`. It does not validate them.
pub fn decode_batches(
    mut input: &[u8],
    operations: &mut OperationTable,
) -> Result<(), DecodeError> {
    while !input.is_empty() {
        decode_batch(&mut input, operations)?;
    }
    Ok(())
}

/// Appends the operations of one batch to `operations`, and advances `input` past it.
pub fn decode_batch(input: &mut &[u8], operations: &mut OperationTable) -> Result<(), DecodeError> {
    let (operation_count, plain_count): (usize, usize) = decode_prefix(input)?;
    if operation_count > MAX_BATCH_OPERATION_COUNT || plain_count > operation_count {
        return Err(DecodeError::Malformed("batch operation count is out of range"));
    }
    let id_high = Column::decode(input, operation_count)?;
    let id_low = Column::decode(input, operation_count)?;
    let asset = Column::decode(input, plain_count)?;
    let amount = Column::decode(input, plain_count)?;
    let from = Column::decode(input, plain_count)?;
    let to = Column::decode(input, plain_count)?;
    let get_id = |index| {
        PaymentId(u128::from(id_high.get_value(index)) << 64 | u128::from(id_low.get_value(index)))
    };
    let get_leg = |plain_index| Leg {
        from: AccountId(from.get_value(plain_index)),
        to: AccountId(to.get_value(plain_index)),
        amount: amount.get_value(plain_index),
        asset: AssetId(asset.get_value(plain_index) as u32),
    };

    operations.reserve_rows(operation_count);
    let mut next_index = 0;
    let body_count = operation_count - plain_count;
    let indices =
        if body_count > 0 { Column::decode(input, body_count)? } else { Column::default() };
    if body_count > 0 {
        operations.reserve_legs(input.len() / TYPICAL_LEG_BYTES);
    }
    for extended_count in 0..body_count {
        let index = indices.get_value(extended_count) as usize;
        if !(next_index..=plain_count + extended_count).contains(&index) {
            return Err(DecodeError::Malformed("batch body index is out of order"));
        }
        for index in next_index..index {
            operations.push_plain_transfer(get_id(index), get_leg(index - extended_count));
        }
        decode_body_into(input, get_id(index), operations)?;
        next_index = index + 1;
    }
    let get_transfer = |index| (get_id(index), get_leg(index - body_count));
    operations.extend_plain_transfers((next_index..operation_count).map(get_transfer));
    Ok(())
}

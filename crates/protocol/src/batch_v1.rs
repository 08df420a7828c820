//! Reads the batches of disk format 1, which remain in the log after an upgrade.
//!
//! A batch is: the operation count and the plain-transfer count (postcard); columns of the IDs'
//! high and low halves; columns of asset, amount, from and to for the plain transfers; and, if
//! there are other operations, a column of their indices and then [their bodies](crate::body).

use mergeledger_types::{AccountId, AssetId, Leg, OperationTable, PaymentId};

use crate::batch::MAX_BATCH_OPERATION_COUNT;
use crate::body::decode_body_into;
use crate::column::Column;
use crate::{DecodeError, decode_prefix};

/// Appends the operations of one batch to `operations`, and advances `input` past it.
pub fn decode_batch(input: &mut &[u8], operations: &mut OperationTable) -> Result<(), DecodeError> {
    let (operation_count, plain_count): (usize, usize) = decode_prefix(input)?;
    if operation_count > MAX_BATCH_OPERATION_COUNT || plain_count > operation_count {
        return Err(DecodeError::from_value(
            "(operation count, plain count)",
            (operation_count, plain_count),
            (0..=MAX_BATCH_OPERATION_COUNT, 0..=operation_count),
        ));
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
    for extended_count in 0..body_count {
        let index = indices.get_value(extended_count) as usize;
        if !(next_index..=plain_count + extended_count).contains(&index) {
            return Err(DecodeError::from_value(
                "batch body index",
                index,
                next_index..=plain_count + extended_count,
            ));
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

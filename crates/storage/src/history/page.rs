//! A page: the operations of one block whose ID hashes select the same bucket.
//!
//! It is the unit of checksums and of disk reads. Its encoding is the list of refusals (postcard),
//! followed by the operations as columnar batches.

use mergeledger_protocol::batch::{MAX_BATCH_OPERATION_COUNT, decode_batches, encode_batches};
use mergeledger_protocol::{DecodeError, column::Column, decode_prefix, encode_into};
use mergeledger_types::{DecidedBlock, OperationTable, PaymentId, Refusal};

/// The mean number of operations in a page is at most this. It determines the export order.
pub(super) const PAGE_OPERATION_COUNT: usize = 128;

pub(super) fn encode_page(
    operations: &OperationTable,
    refusals: &[(u32, Refusal)],
    output: &mut Vec<u8>,
) {
    encode_into(refusals, output);
    encode_batches(operations, output);
}

/// Appends the page's operations and refusals to `block`.
pub(super) fn decode_page(mut page: &[u8], block: &mut DecidedBlock) -> Result<(), DecodeError> {
    let first_index = block.operations.len() as u32;
    let refusals: Vec<(u32, Refusal)> = decode_prefix(&mut page)?;
    decode_batches(page, &mut block.operations)?;
    let shift_index =
        |(index, refusal): (u32, Refusal)| (first_index.saturating_add(index), refusal);
    block.refusals.extend(refusals.into_iter().map(shift_index));
    Ok(())
}

/// Returns `false` only if `id` is not in the page. It reads one column, so a false positive of a
/// filter costs much less than [`decode_page`].
pub(super) fn may_contain_id(mut page: &[u8], id: PaymentId) -> Result<bool, DecodeError> {
    decode_prefix::<Vec<(u32, Refusal)>>(&mut page)?;
    if page.is_empty() {
        return Ok(false);
    }
    let (operation_count, _plain_count): (usize, usize) = decode_prefix(&mut page)?;
    if operation_count >= MAX_BATCH_OPERATION_COUNT {
        // More batches may follow this one.
        return Ok(true);
    }
    let _high_halves = Column::decode(&mut page, operation_count)?;
    let low_halves = Column::decode(&mut page, operation_count)?;
    Ok((0..operation_count).any(|index| low_halves.get_value(index) == id.0 as u64))
}

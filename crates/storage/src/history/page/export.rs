//! Converts a stored block to its wire form, without decoding the bodies. A batch has them in the same
//! encoding as a page. See `journal/stored-exports.md`.

use mergeledger_protocol::DecodeError;
use mergeledger_protocol::batch::BatchBuilder;
use mergeledger_protocol::body::{decode_settlement_parent, skip_body};
use mergeledger_protocol::client::ExportedBlock;

use super::Page;
use crate::history::block::{BlockHeader, EncodedBlock};

/// The result decodes to the records of [`EncodedBlock::decode_operations`], in their order.
pub(in crate::history) fn export_block(block: &EncodedBlock) -> Result<ExportedBlock, DecodeError> {
    let BlockHeader { timestamp_micros, operation_count, ref pages, .. } = block.header;
    let mut builder = BatchBuilder::with_capacity(operation_count as usize, block.body.len());
    let (mut refusals, mut actual_legs, mut first_index) = (Vec::new(), Vec::new(), 0_u32);
    for &extent in pages {
        let page = block.parse_page(extent)?;
        if !page.export_rows(&mut builder)? {
            return Ok(ExportedBlock::encode(&block.decode_operations()?));
        }
        let shift_index = |&(index, refusal)| (first_index.saturating_add(index), refusal);
        refusals.extend(page.refusals.iter().map(shift_index));
        page.annotations.decode_actual_legs(first_index, &mut actual_legs)?;
        first_index += page.get_row_count() as u32;
    }
    let (block, batches) = (block.header.block, builder.into_batches().into());
    let hidden_leg_masks = Vec::new();
    Ok(ExportedBlock { block, timestamp_micros, batches, refusals, actual_legs, hidden_leg_masks })
}

impl Page<'_> {
    /// Returns false at a record with a reserved ID, whose block is exported in another order.
    fn export_rows(&self, builder: &mut BatchBuilder) -> Result<bool, DecodeError> {
        for (index, row) in self.iter_plain_rows().enumerate() {
            let (id, leg) = self.decode_transfer(row);
            if id.is_settlement() {
                return Ok(false);
            }
            builder.push_plain_transfer(id, self.annotations.get_actor(index), leg);
        }
        let mut bodies = self.bodies;
        for (index, row) in (self.plain_count..).zip(self.iter_extended_rows()) {
            let (id, start) = (self.decode_id(row), bodies);
            if id.is_settlement() && decode_settlement_parent(start)?.is_none() {
                return Ok(false);
            }
            skip_body(&mut bodies)?;
            let body = &start[..start.len() - bodies.len()];
            builder.push_encoded_body(id, self.annotations.get_actor(index), body);
        }
        Ok(true)
    }
}

//! A page: the operations of one block whose ID hashes select the same bucket.
//!
//! It is the unit of checksums and of disk reads. It consists of:
//!
//! 1. the number of plain transfers, the number of other operations, and the refusals (postcard);
//! 2. if the first number has [`ANNOTATIONS_FLAG`], the [actors and actual legs](self::annotations);
//! 3. a fixed-width *row* for each plain transfer;
//! 4. a row with only the ID for each other operation;
//! 5. the bodies of those operations.
//!
//! A row stores each field as its offset from the block's minimum, in as few little-endian bytes
//! as the block needs. So one operation can be found and read without decoding the others.

mod annotations;
mod encoder;
mod export;

use mergeledger_protocol::body::{
    decode_body, decode_body_into, decode_settlement_parent, skip_body,
};
use mergeledger_protocol::{DecodeError, decode_prefix};
use mergeledger_types::{AccountId, AssetId, BlockNumber, Body, DecidedBlock, Leg};
use mergeledger_types::{Operation, OperationRow, PaymentId, RecordView, Refusal, StoredOperation};
use serde::{Deserialize, Serialize};

use self::annotations::Annotations;
pub(super) use self::encoder::PageEncoder;
pub(super) use self::export::export_block;

/// The mean number of operations in a page is at most this.
pub(super) const PAGE_OPERATION_COUNT: usize = 128;

/// Exceeds every row count. No page of disk format 2 has it.
const ANNOTATIONS_FLAG: u64 = 1 << 32;

/// The low and the high half of the ID, then from, to, amount and asset.
const FIELD_COUNT: usize = 6;
const ID_FIELD_COUNT: usize = 2;
/// Every field is loaded and stored as one word, which may extend past the field's end.
const WORD_BYTES: usize = 8;

#[inline]
fn split_id(id: PaymentId) -> [u64; ID_FIELD_COUNT] {
    [id.0 as u64, (id.0 >> 64) as u64]
}

#[inline]
fn split_transfer(id: PaymentId, leg: Leg) -> [u64; FIELD_COUNT] {
    let [low, high] = split_id(id);
    [low, high, leg.from.0, leg.to.0, leg.amount, leg.asset.0.into()]
}

/// The minimum and the width of each field, shared by all pages of a block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RowFormat {
    minimums: [u64; FIELD_COUNT],
    widths: [u8; FIELD_COUNT],
}

impl RowFormat {
    /// Also visits each ID, because this first scan of the rows waits for memory anyway.
    #[inline(always)]
    pub fn measure_rows(rows: &[OperationRow], mut visit_id: impl FnMut(PaymentId)) -> Self {
        let (mut minimums, mut maximums) = ([u64::MAX; FIELD_COUNT], [0; FIELD_COUNT]);
        let mut include_fields = |fields: &[u64]| {
            for (index, &value) in fields.iter().enumerate() {
                if value < minimums[index] || value > maximums[index] {
                    std::hint::cold_path();
                    minimums[index] = minimums[index].min(value);
                    maximums[index] = maximums[index].max(value);
                }
            }
        };
        for row in rows {
            visit_id(row.id);
            match row.get_plain_leg() {
                Some(leg) => include_fields(&split_transfer(row.id, leg)),
                None => include_fields(&split_id(row.id)),
            }
        }
        let minimums: [u64; FIELD_COUNT] =
            std::array::from_fn(|index| minimums[index].min(maximums[index]));
        let get_width = |index: usize| {
            (u64::BITS - (maximums[index] - minimums[index]).leading_zeros()).div_ceil(8) as u8
        };
        Self { minimums, widths: std::array::from_fn(get_width) }
    }

    /// Returns the size of a plain transfer's row.
    fn get_row_bytes(&self) -> usize {
        self.get_field_offset(FIELD_COUNT)
    }

    #[inline]
    fn get_field_offset(&self, field_index: usize) -> usize {
        self.widths[..field_index].iter().map(|&width| usize::from(width)).sum()
    }

    /// Reads the first `N` fields of the row at the start of `bytes`.
    #[inline(always)]
    fn decode_row<const N: usize>(&self, mut bytes: &[u8]) -> [u64; N] {
        let mut fields = [0; N];
        for (index, field) in fields.iter_mut().enumerate() {
            let width = usize::from(self.widths[index]);
            let word = bytes
                .first_chunk()
                .map_or_else(|| load_partial_word(bytes), |word| u64::from_le_bytes(*word));
            bytes = &bytes[width..];
            *field = self.minimums[index]
                .wrapping_add(word & ((1_u128 << (8 * (width & 15))) - 1) as u64);
        }
        fields
    }
}

#[cold]
fn load_partial_word(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

/// A view of an encoded page.
pub(super) struct Page<'a> {
    format: RowFormat,
    plain_count: usize,
    extended_count: usize,
    refusals: Vec<(u32, Refusal)>,
    annotations: Annotations<'a>,
    /// These three run to the end of the page, so that most loads can read a whole word.
    plain_rows: &'a [u8],
    extended_rows: &'a [u8],
    bodies: &'a [u8],
    /// The index of the body that was found last, and the bytes from it on. Without this, a replay of
    /// a whole page would skip a quadratic number of bodies.
    body_cursor: (usize, &'a [u8]),
}

impl<'a> Page<'a> {
    pub fn parse(format: RowFormat, mut bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let (header, extended_count, refusals): (u64, usize, _) = decode_prefix(&mut bytes)?;
        let plain_count = (header & !ANNOTATIONS_FLAG) as usize;
        // IDs are distinct, so rows have no bytes only in a block of one operation.
        if plain_count.saturating_add(extended_count) > bytes.len() + 1 {
            return Err(DecodeError::Truncated);
        }
        if let Some(&width) = format.widths.iter().find(|&&width| usize::from(width) > WORD_BYTES) {
            return Err(DecodeError::from_value("field width in bytes", width, 0..=WORD_BYTES));
        }
        let annotations = match header & ANNOTATIONS_FLAG {
            0 => Annotations::default(),
            _ => Annotations::parse(&mut bytes, plain_count + extended_count)?,
        };
        let skip_bytes =
            |bytes: &'a [u8], length| bytes.get(length..).ok_or(DecodeError::Truncated);
        let extended_rows = skip_bytes(bytes, plain_count * format.get_row_bytes())?;
        let bodies =
            skip_bytes(extended_rows, extended_count * format.get_field_offset(ID_FIELD_COUNT))?;
        Ok(Self {
            format,
            plain_count,
            extended_count,
            refusals,
            annotations,
            plain_rows: bytes,
            extended_rows,
            bodies,
            body_cursor: (0, bodies),
        })
    }

    /// Returns the record at `index`, which must have `id`.
    pub fn decode_record(
        &mut self,
        index: usize,
        id: PaymentId,
        block: BlockNumber,
    ) -> Result<StoredOperation, DecodeError> {
        let body: Body = match index.checked_sub(self.plain_count) {
            None => self
                .decode_transfer(&self.plain_rows[index * self.format.get_row_bytes()..])
                .1
                .into(),
            Some(extended_index) => decode_body(&mut self.find_body(extended_index)?)?,
        };
        let actual_legs = self.annotations.find_actual_legs(index)?;
        let (actual_legs, actor) = (actual_legs.as_deref(), self.annotations.get_actor(index));
        let refusal = self.find_refusal(index);
        let record = RecordView { id, body: (&body).into(), refusal, actual_legs, actor };
        let (outcome, actual_legs) = (record.get_outcome(block), actual_legs.map(Box::from));
        Ok(StoredOperation {
            operation: Operation { id, body },
            outcome,
            actual_legs,
            actor,
            hidden_leg_mask: 0,
        })
    }

    pub fn find_refusal(&self, index: usize) -> Option<Refusal> {
        let found = self.refusals.binary_search_by_key(&index, |entry| entry.0 as usize);
        found.ok().map(|found| self.refusals[found].1)
    }

    /// Returns the parent of the record at `index`, which must have `id`, if it is a settlement.
    pub fn find_parent(
        &mut self,
        index: usize,
        id: PaymentId,
    ) -> Result<Option<PaymentId>, DecodeError> {
        match index.checked_sub(self.plain_count).filter(|_| id.is_settlement()) {
            Some(extended_index) => decode_settlement_parent(self.find_body(extended_index)?),
            None => Ok(None),
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.plain_count + self.extended_count
    }

    /// Returns the index of the operation with this ID. The plain transfers come first.
    #[inline]
    pub fn find_index(&self, id: PaymentId) -> Option<usize> {
        let [low, _] = split_id(id);
        let has_id = |row| self.format.decode_row(row) == [low] && self.decode_id(row) == id;
        (self.iter_plain_rows().position(has_id))
            .or_else(|| Some(self.plain_count + self.iter_extended_rows().position(has_id)?))
    }

    fn find_body(&mut self, index: usize) -> Result<&'a [u8], DecodeError> {
        let (start_index, mut bodies) =
            if self.body_cursor.0 <= index { self.body_cursor } else { (0, self.bodies) };
        (start_index..index).try_for_each(|_| skip_body(&mut bodies))?;
        self.body_cursor = (index, bodies);
        Ok(bodies)
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = PaymentId> {
        self.iter_plain_rows().chain(self.iter_extended_rows()).map(|row| self.decode_id(row))
    }

    /// Appends the page's records to `block`.
    pub fn decode_into(&self, block: &mut DecidedBlock) -> Result<(), DecodeError> {
        let first_index = block.operations.len() as u32;
        let shift_index =
            |&(index, refusal): &(u32, Refusal)| (first_index.saturating_add(index), refusal);
        block.refusals.extend(self.refusals.iter().map(shift_index));
        for row in self.iter_plain_rows() {
            let (id, leg) = self.decode_transfer(row);
            block.operations.push_plain_transfer(id, leg);
        }
        let mut bodies = self.bodies;
        for row in self.iter_extended_rows() {
            decode_body_into(&mut bodies, self.decode_id(row), &mut block.operations)?;
        }
        self.annotations.decode_into(first_index, block)
    }

    fn iter_plain_rows(&self) -> impl Iterator<Item = &'a [u8]> {
        let row_bytes = self.format.get_row_bytes();
        (0..self.plain_count).map(move |index| &self.plain_rows[index * row_bytes..])
    }

    fn iter_extended_rows(&self) -> impl Iterator<Item = &'a [u8]> {
        let row_bytes = self.format.get_field_offset(ID_FIELD_COUNT);
        (0..self.extended_count).map(move |index| &self.extended_rows[index * row_bytes..])
    }

    #[inline(always)]
    fn decode_id(&self, row: &[u8]) -> PaymentId {
        let [low, high] = self.format.decode_row(row);
        PaymentId(u128::from(high) << 64 | u128::from(low))
    }

    #[inline(always)]
    fn decode_transfer(&self, row: &[u8]) -> (PaymentId, Leg) {
        let [_, _, from, to, amount, asset] = self.format.decode_row(row);
        let leg =
            Leg { from: AccountId(from), to: AccountId(to), amount, asset: AssetId(asset as u32) };
        (self.decode_id(row), leg)
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::encode;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn garbage_page_decodes_to_bounded_output(
            minimums: [u64; FIELD_COUNT],
            widths in prop::array::uniform(0..10_u8),
            mut bytes in prop::collection::vec(prop_oneof![0..4_u8, any::<u8>()], 0..200),
            annotated_plain_count in prop::option::of(0..4_u64),
        ) {
            bytes.splice(0..0, annotated_plain_count.iter().flat_map(|count| encode(&(count | ANNOTATIONS_FLAG))));
            let mut block = DecidedBlock::default();
            if let Ok(mut page) = Page::parse(RowFormat { minimums, widths }, &bytes) {
                let is_decodable = page.decode_into(&mut block).is_ok();
                for id in page.iter_ids().collect::<Vec<_>>() {
                    let index = page.find_index(id).unwrap();
                    prop_assert!(page.decode_record(index, id, block.block).is_ok() || !is_decodable);
                }
            }
            prop_assert!(block.operations.len() <= bytes.len());
        }
    }
}

//! The optional section of a page with its records' actors and actual legs.
//!
//! | Part | Encoding |
//! | --- | --- |
//! | each row's actor | a packed column |
//! | the length of the next part | four bytes |
//! | the index and the actual legs of each row that has them, ascending | a varint and a leg list each |

use std::cmp::Ordering;

use mergeledger_protocol::DecodeError;
use mergeledger_protocol::body::{decode_leg_list, encode_leg_list, skip_leg_list};
use mergeledger_protocol::packed::{PackedColumn, encode_packed};
use mergeledger_protocol::varint::{decode_varint, push_varint};
use mergeledger_types::{ActorId, DecidedBlock, Leg, Legs};

pub(super) fn encode_annotations<'a>(
    actors: impl ExactSizeIterator<Item = ActorId> + Clone,
    actual_legs: impl Iterator<Item = (u32, &'a [Leg])>,
    output: &mut Vec<u8>,
) {
    encode_packed(actors.map(|actor| actor.0.into()), output);
    output.extend_from_slice(&[0; size_of::<u32>()]);
    let start = output.len();
    for (index, legs) in actual_legs {
        push_varint(index.into(), output);
        encode_leg_list(legs, output);
    }
    let length = u32::try_from(output.len() - start).expect("a page is below 4 GiB");
    output[start - size_of::<u32>()..start].copy_from_slice(&length.to_le_bytes());
}

/// A view of the encoded section. The default is that of a page without one.
#[derive(Default)]
pub(super) struct Annotations<'a> {
    actors: PackedColumn<'a>,
    actual_legs: &'a [u8],
    /// The row that was searched last, and the length of the lists of earlier rows. Without this,
    /// reading all rows would skip a quadratic number of lists.
    cursor: (usize, usize),
}

impl<'a> Annotations<'a> {
    /// Advances `input` past the section.
    pub fn parse(input: &mut &'a [u8], row_count: usize) -> Result<Self, DecodeError> {
        let actors = PackedColumn::decode(input, row_count)?;
        let (&length, bytes) = input.split_first_chunk().ok_or(DecodeError::Truncated)?;
        let actual_legs;
        (actual_legs, *input) = (bytes.split_at_checked(u32::from_le_bytes(length) as usize))
            .ok_or(DecodeError::Truncated)?;
        Ok(Self { actors, actual_legs, cursor: (0, 0) })
    }

    pub fn get_actor(&self, index: usize) -> ActorId {
        ActorId(self.actors.get_value(index) as u32)
    }

    pub fn find_actual_legs(&mut self, index: usize) -> Result<Option<Legs>, DecodeError> {
        let offset = if self.cursor.0 <= index { self.cursor.1 } else { 0 };
        let mut input = &self.actual_legs[offset..];
        loop {
            self.cursor = (index, self.actual_legs.len() - input.len());
            if input.is_empty() {
                break;
            }
            match (decode_varint(&mut input)? as usize).cmp(&index) {
                Ordering::Less => skip_leg_list(&mut input)?,
                Ordering::Equal => return decode_leg_list(&mut input).map(Some),
                Ordering::Greater => break,
            }
        }
        Ok(None)
    }

    /// Annotates the rows of `block` from `first_index` on, which must be the page's.
    pub fn decode_into(
        &self,
        first_index: u32,
        block: &mut DecidedBlock,
    ) -> Result<(), DecodeError> {
        let actors = self.actors.iter_values().map(|value| ActorId(value as u32));
        block.operations.set_actors(first_index as usize, actors);
        self.decode_actual_legs(first_index, &mut block.actual_legs)
    }

    /// Appends each list with its row's index, plus `first_index`.
    pub fn decode_actual_legs(
        &self,
        first_index: u32,
        actual_legs: &mut Vec<(u32, Legs)>,
    ) -> Result<(), DecodeError> {
        let mut input = self.actual_legs;
        while !input.is_empty() {
            let (index, legs) = (decode_varint(&mut input)? as u32, decode_leg_list(&mut input)?);
            actual_legs.push((first_index.saturating_add(index), legs));
        }
        Ok(())
    }
}

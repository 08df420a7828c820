//! The optional section of a page with its records' actors and actual legs.
//!
//! | Part | Encoding |
//! | --- | --- |
//! | each row's actor | a packed column |
//! | the length of the next part | a varint |
//! | the index and the actual legs of each row that has them, ascending | postcard |

use std::cmp::Ordering;

use mergeledger_protocol::packed::{PackedColumn, encode_packed};
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_types::{ActorId, DecidedBlock, Leg, Legs};

#[derive(Default)]
pub(super) struct AnnotationsBuilder {
    actors: Vec<ActorId>,
    actual_legs: Vec<(u32, Legs)>,
}

impl AnnotationsBuilder {
    #[inline]
    pub fn push_row(&mut self, actor: ActorId, actual_legs: Option<&[Leg]>) {
        if let Some(legs) = actual_legs {
            self.actual_legs.push((self.actors.len() as u32, legs.into()));
        }
        self.actors.push(actor);
    }

    pub fn concatenate(mut self, later: Self) -> Self {
        let row_count = self.actors.len() as u32;
        let shift_index = |(index, legs)| (row_count + index, legs);
        self.actual_legs.extend(later.actual_legs.into_iter().map(shift_index));
        self.actors.extend(later.actors);
        self
    }

    /// Returns `None` if no row has an actor or actual legs.
    pub fn encode(&self) -> Option<Vec<u8>> {
        if self.actual_legs.is_empty() && self.actors.iter().all(|&actor| actor == ActorId::NONE) {
            return None;
        }
        let (mut output, mut actual_legs) = (Vec::new(), Vec::new());
        encode_packed(self.actors.iter().map(|actor| actor.0.into()), &mut output);
        self.actual_legs.iter().for_each(|entry| encode_into(entry, &mut actual_legs));
        encode_into(&actual_legs.len(), &mut output);
        output.extend(actual_legs);
        Some(output)
    }
}

/// A view of the encoded section. The default is that of a page without one.
#[derive(Default)]
pub(super) struct Annotations<'a> {
    actors: PackedColumn<'a>,
    actual_legs: &'a [u8],
}

impl<'a> Annotations<'a> {
    /// Advances `input` past the section.
    pub fn parse(input: &mut &'a [u8], row_count: usize) -> Result<Self, DecodeError> {
        let actors = PackedColumn::decode(input, row_count)?;
        let length: usize = decode_prefix(input)?;
        Ok(Self { actors, actual_legs: input.split_off(..length).ok_or(DecodeError::Truncated)? })
    }

    pub fn get_actor(&self, index: usize) -> ActorId {
        ActorId(self.actors.get_value(index) as u32)
    }

    pub fn find_actual_legs(&self, index: usize) -> Result<Option<Legs>, DecodeError> {
        let mut input = self.actual_legs;
        while !input.is_empty() {
            match (decode_prefix::<u32>(&mut input)? as usize).cmp(&index) {
                Ordering::Less => skip_legs(&mut input)?,
                Ordering::Equal => return decode_prefix(&mut input).map(Some),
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
        let mut input = self.actual_legs;
        while !input.is_empty() {
            let (index, legs): (u32, Legs) = decode_prefix(&mut input)?;
            block.actual_legs.push((first_index.saturating_add(index), legs));
        }
        Ok(())
    }
}

/// Advances `input` past one postcard [`Legs`], which is a count and then four varints per leg.
fn skip_legs(input: &mut &[u8]) -> Result<(), DecodeError> {
    const VARINTS_PER_LEG: usize = 4;
    let mut varint_count = decode_prefix::<usize>(input)?.saturating_mul(VARINTS_PER_LEG);
    while varint_count > 0 {
        let &byte = input.split_off_first().ok_or(DecodeError::Truncated)?;
        varint_count -= usize::from(byte < 0x80);
    }
    Ok(())
}

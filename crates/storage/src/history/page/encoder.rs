//! Writes the pages of a block.

use mergeledger_protocol::body::encode_body;
use mergeledger_protocol::encode_into;
use mergeledger_types::{ActorId, DecidedBlock, Leg, OperationTable, Refusal, RowKind};

use super::annotations::encode_annotations;
use super::{
    ANNOTATIONS_FLAG, FIELD_COUNT, ID_FIELD_COUNT, PAGE_OPERATION_COUNT, RowFormat, WORD_BYTES,
    split_id, split_transfer,
};
use crate::history::container::Extent;
use crate::history::key::IdHash;

/// Replaces [`PAGE_OPERATION_COUNT`] in a block with actual legs, whose records are larger. A lookup
/// reads and verifies a whole page. The page count determines the export order, so it must stay the
/// same in each block that a release up to 0.4.0 can have written.
const SMALL_PAGE_OPERATION_COUNT: usize = 32;
/// Sizes a temporary buffer.
const TYPICAL_BODY_BYTES: usize = 96;
/// With its row's index.
const TYPICAL_LEG_LIST_BYTES: usize = 40;
/// Most bodies are at most this long. A copy of a constant length takes no branch.
const COPY_BYTES: usize = 128;
const TYPICAL_REFUSAL_BYTES: usize = 12;
const TYPICAL_PAGE_HEADER_BYTES: usize = 8;
/// A word at any `u8` offset is within this length, so a row takes one bounds check.
const ROW_WINDOW_BYTES: usize = u8::MAX as usize + WORD_BYTES;

/// The plain transfers of a page, or its other operations.
#[derive(Clone, Copy, Default)]
struct Section {
    /// The position after its last row.
    end: u32,
    /// In `PageEncoder::row_bytes`.
    end_offset: usize,
}

pub(in crate::history) struct PageEncoder<'a> {
    decided: &'a DecidedBlock,
    /// Of a plain transfer's row, and of any other.
    row_lengths: [usize; 2],
    /// The rows of each section, and then a word that its last row may overwrite.
    row_bytes: Vec<u8>,
    /// The indices of the rows in the stored order, if actors need them. An index into
    /// that order is a *position*.
    row_indices: Vec<u32>,
    /// By page.
    sections: Vec<[Section; 2]>,
    /// These two are sorted by position.
    refusals: Vec<(u32, Refusal)>,
    actual_legs: Vec<(u32, &'a [Leg])>,
    bodies: EncodedBodies,
}

impl<'a> PageEncoder<'a> {
    /// `hashes` are those of the rows of `decided`.
    pub fn new(decided: &'a DecidedBlock, format: &RowFormat, hashes: &[IdHash]) -> Self {
        let rows = decided.operations.get_rows();
        assert_eq!(hashes.len(), rows.len(), "hash count of block {}", decided.block);
        let page_count = rows.len().div_ceil(match decided.actual_legs.is_empty() {
            true => PAGE_OPERATION_COUNT,
            false => SMALL_PAGE_OPERATION_COUNT,
        });
        let operations = &decided.operations;
        let has_extended_rows = operations.may_have_extended_bodies();
        // A counting sort. Each row's section index is then replaced by its position.
        let mut sections = vec![[Section::default(); 2]; page_count];
        let cursors = sections.as_flattened_mut();
        let mut positions = Vec::from_iter(rows.iter().zip(hashes).map(|(row, hash)| {
            let is_extended = has_extended_rows && row.get_plain_leg().is_none();
            let section_index = 2 * hash.select_bucket(page_count) + usize::from(is_extended);
            cursors[section_index].end += 1;
            section_index as u32
        }));
        let row_lengths = [format.get_row_bytes(), format.get_field_offset(ID_FIELD_COUNT)];
        let mut next = Section::default();
        for (cursor, row_length) in cursors.iter_mut().zip(row_lengths.iter().cycle()) {
            let row_count = std::mem::replace(cursor, next).end;
            next.end += row_count;
            next.end_offset += row_count as usize * row_length + WORD_BYTES;
        }
        let mut row_bytes = vec![0; next.end_offset + ROW_WINDOW_BYTES];
        let mut row_indices = vec![0; if operations.may_have_actors() { rows.len() } else { 0 }];
        let encoder = RowEncoder {
            minimums: format.minimums,
            offsets: std::array::from_fn(|index| format.get_field_offset(index) as u8),
        };
        // Reading the rows in the stored order would miss the cache for each.
        for ((index, row), position) in (0..).zip(rows).zip(&mut positions) {
            let cursor = &mut cursors[*position as usize];
            let window = &mut row_bytes[cursor.end_offset..][..ROW_WINDOW_BYTES];
            cursor.end_offset += match row.get_plain_leg() {
                Some(leg) => encoder.write_row(split_transfer(row.id, leg), window),
                None => encoder.write_row(split_id(row.id), window),
            };
            if let Some(row_index) = row_indices.get_mut(cursor.end as usize) {
                *row_index = index;
            }
            *position = cursor.end;
            cursor.end += 1;
        }
        let refusals = decided.refusals.iter().copied();
        let actual_legs = decided.actual_legs.iter().map(|(index, legs)| (*index, &legs[..]));
        Self {
            decided,
            row_lengths,
            row_bytes,
            refusals: sort_by_position(refusals, &positions),
            actual_legs: sort_by_position(actual_legs, &positions),
            bodies: EncodedBodies::encode(operations, &positions),
            row_indices,
            sections,
        }
    }

    pub fn get_page_count(&self) -> usize {
        self.sections.len()
    }

    /// Returns a capacity that [`Self::append_pages`] rarely exceeds.
    pub fn estimate_bytes(&self) -> usize {
        let actor_count =
            if self.decided.operations.may_have_actors() { self.row_indices.len() } else { 0 };
        self.row_bytes.len()
            + self.bodies.bytes.len()
            + self.actual_legs.len() * TYPICAL_LEG_LIST_BYTES
            + actor_count
            + self.refusals.len() * TYPICAL_REFUSAL_BYTES
            + self.get_page_count() * TYPICAL_PAGE_HEADER_BYTES
    }

    pub fn append_pages(&self, output: &mut Vec<u8>) -> Vec<Extent> {
        let (operations, mut refusals) = (&self.decided.operations, &self.refusals[..]);
        let (mut start, mut page_refusals, mut actual_legs) =
            (0, Vec::new(), &self.actual_legs[..]);
        let append_page = |sections: &[Section; 2]| {
            let (offset, [plain_end, end]) = (output.len(), sections.map(|section| section.end));
            let row_counts = [plain_end - start, end - plain_end].map(|count| count as usize);
            let indices = self.row_indices.get(start as usize..end as usize).unwrap_or_default();
            page_refusals.clear();
            page_refusals.extend(take_page_entries(&mut refusals, start, end));
            let page_legs = take_page_entries(&mut actual_legs, start, end);
            let actors = (0..row_counts[0] + row_counts[1]).map(|row_number| {
                indices
                    .get(row_number)
                    .map_or(ActorId::NONE, |&it| operations.get_actor(it as usize))
            });
            let has_annotations = page_legs.len() > 0
                || operations.may_have_actors() && actors.clone().any(|it| it != ActorId::NONE);
            let flag = if has_annotations { ANNOTATIONS_FLAG } else { 0 };
            encode_into(&(row_counts[0] as u64 | flag, row_counts[1], &page_refusals), output);
            if has_annotations {
                encode_annotations(actors, page_legs, output);
            }
            for (index, section) in sections.iter().enumerate() {
                let length = row_counts[index] * self.row_lengths[index];
                output.extend_from_slice(&self.row_bytes[section.end_offset - length..][..length]);
            }
            self.bodies.append_bodies(plain_end, end, output);
            start = end;
            Extent::new(offset as u64, &output[offset..])
        };
        self.sections.iter().map(append_page).collect()
    }
}

/// The bodies of the rows that are no plain transfers. They are encoded by kind and then by row,
/// because in the stored order each would miss the cache and mispredict its branches.
#[derive(Default)]
struct EncodedBodies {
    /// Ends with [`COPY_BYTES`] of padding.
    bytes: Vec<u8>,
    /// The offset and the length in `bytes`, by position. It is empty without any body.
    spans: Vec<(u32, u32)>,
}

impl EncodedBodies {
    /// `positions` are by row index.
    fn encode(operations: &OperationTable, positions: &[u32]) -> Self {
        if !operations.may_have_extended_bodies() {
            return Self::default();
        }
        let (rows, groups) = (operations.get_rows(), operations.group_rows());
        let groups = &groups[RowKind::Plain as usize + 1..];
        let body_count: usize = groups.iter().map(Vec::len).sum();
        let mut bytes = Vec::with_capacity(body_count * TYPICAL_BODY_BYTES + COPY_BYTES);
        let mut spans = vec![(0, 0); rows.len()];
        for &index in groups.iter().flatten() {
            let offset = bytes.len();
            encode_body(operations.get_body(&rows[index as usize]), &mut bytes);
            spans[positions[index as usize] as usize] =
                (offset as u32, (bytes.len() - offset) as u32);
        }
        assert!(u32::try_from(bytes.len()).is_ok(), "the bodies of a block must be below 4 GiB");
        bytes.resize(bytes.len() + COPY_BYTES, 0);
        Self { bytes, spans }
    }

    /// Appends the bodies at the positions `start..end`.
    #[inline(always)]
    fn append_bodies(&self, start: u32, end: u32, output: &mut Vec<u8>) {
        for &(offset, length) in self.spans.get(start as usize..end as usize).unwrap_or_default() {
            let (bytes, length) = (&self.bytes[offset as usize..], length as usize);
            let body_end = output.len() + length;
            match length <= COPY_BYTES {
                true => output.extend_from_slice(&bytes[..COPY_BYTES]),
                false => output.extend_from_slice(&bytes[..length]),
            }
            output.truncate(body_end);
        }
    }
}

struct RowEncoder {
    minimums: [u64; FIELD_COUNT],
    /// Of each field, and of the row's end.
    offsets: [u8; FIELD_COUNT + 1],
}

impl RowEncoder {
    /// Writes a row that has the first `N` fields, and returns its length.
    #[inline(always)]
    fn write_row<const N: usize>(&self, fields: [u64; N], window: &mut [u8]) -> usize {
        for (index, value) in fields.into_iter().enumerate() {
            let word = (value - self.minimums[index]).to_le_bytes();
            window[usize::from(self.offsets[index])..][..WORD_BYTES].copy_from_slice(&word);
        }
        self.offsets[N].into()
    }
}

/// Replaces each entry's row index with its position.
fn sort_by_position<T: Copy>(
    entries: impl Iterator<Item = (u32, T)>,
    positions: &[u32],
) -> Vec<(u32, T)> {
    let entries = Vec::from_iter(entries.map(|(index, it)| (positions[index as usize], it)));
    if entries.is_empty() {
        return entries;
    }
    // The rank of a position is the number of set bits before its own.
    let mut words = vec![(0_u64, 0); positions.len().div_ceil(64)];
    entries.iter().for_each(|entry| words[entry.0 as usize / 64].0 |= 1 << (entry.0 % 64));
    let mut bit_count = 0;
    for (bits, rank) in &mut words {
        (*rank, bit_count) = (bit_count, bit_count + bits.count_ones());
    }
    assert_eq!(bit_count as usize, entries.len(), "a row has several entries");
    let mut sorted = entries.clone();
    for entry in entries {
        let (bits, rank) = words[entry.0 as usize / 64];
        sorted[(rank + (bits & !(u64::MAX << (entry.0 % 64))).count_ones()) as usize] = entry;
    }
    sorted
}

/// Removes the entries before position `end`, and yields each with its offset from `start`.
fn take_page_entries<'a, T: Copy>(
    entries: &mut &'a [(u32, T)],
    start: u32,
    end: u32,
) -> impl ExactSizeIterator<Item = (u32, T)> + use<'a, T> {
    let page_entries;
    (page_entries, *entries) = entries.split_at(entries.iter().take_while(|it| it.0 < end).count());
    page_entries.iter().map(move |&(position, value)| (position - start, value))
}

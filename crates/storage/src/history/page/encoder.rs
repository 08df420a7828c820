//! Writes the pages of a block.

use mergeledger_protocol::body::encode_body;
use mergeledger_protocol::encode_into;
use mergeledger_types::prefetch::{prefetch_lines, prefetch_value};
use mergeledger_types::{ActorId, Body, BodyView, DecidedBlock, Leg, Refusal};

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
/// With its share of the body's header, rounded up.
const TYPICAL_LEG_BYTES: usize = 24;
/// With its actual legs.
const TYPICAL_SETTLEMENT_BYTES: usize = 128;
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
    /// The indices of the rows in the stored order, if bodies or actors need them. An index into
    /// that order is a *position*.
    row_indices: Vec<u32>,
    /// By page.
    sections: Vec<[Section; 2]>,
    /// These two are sorted by position.
    refusals: Vec<(u32, Refusal)>,
    actual_legs: Vec<(u32, &'a [Leg])>,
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
        let needs_indices = has_extended_rows || operations.may_have_actors();
        let mut row_indices = vec![0; if needs_indices { rows.len() } else { 0 }];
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
                None => {
                    prefetch_body(operations.get_body(row));
                    encoder.write_row(split_id(row.id), window)
                }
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
            row_indices,
            sections,
        }
    }

    pub fn get_page_count(&self) -> usize {
        self.sections.len()
    }

    /// Returns a capacity that [`Self::append_pages`] rarely exceeds.
    pub fn estimate_bytes(&self) -> usize {
        let operations = &self.decided.operations;
        let extended_count: u32 = self.sections.iter().map(|it| it[1].end - it[0].end).sum();
        let plain_count = operations.len() - extended_count as usize;
        self.row_bytes.len()
            + (operations.get_max_leg_count() - plain_count) * TYPICAL_LEG_BYTES
            + operations.get_memo_bytes()
            + self.actual_legs.len() * TYPICAL_SETTLEMENT_BYTES
            + self.get_page_count() * TYPICAL_PAGE_HEADER_BYTES
    }

    pub fn append_pages(&self, output: &mut Vec<u8>) -> Vec<Extent> {
        let (operations, rows) = (&self.decided.operations, self.decided.operations.get_rows());
        let (mut refusals, mut actual_legs) = (&self.refusals[..], &self.actual_legs[..]);
        let (mut start, mut page_refusals) = (0, Vec::new());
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
            for &index in &indices[indices.len() - row_counts[1]..] {
                encode_body(operations.get_body(&rows[index as usize]), output);
            }
            start = end;
            Extent::new(offset as u64, &output[offset..])
        };
        self.sections.iter().map(append_page).collect()
    }
}

/// The bodies are then encoded in the stored order, in which each would miss the cache.
#[inline(always)]
fn prefetch_body(body: BodyView) {
    match body {
        BodyView::Plain(_) => {}
        BodyView::Transfer { legs, data } => {
            prefetch_lines(legs);
            prefetch_value(data.memo);
        }
        BodyView::Other(Body::Settlement(settlement)) => prefetch_lines(&**settlement),
        BodyView::Other(body) => prefetch_lines(body),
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
fn sort_by_position<T>(
    entries: impl Iterator<Item = (u32, T)>,
    positions: &[u32],
) -> Vec<(u32, T)> {
    let mut entries = Vec::from_iter(entries.map(|(index, it)| (positions[index as usize], it)));
    entries.sort_unstable_by_key(|entry| entry.0);
    entries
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

//! The entries of a page or of one of its [slices](super::slices): their count (a varint), and the
//! sorted entries in three columns.

use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};

use super::slices::{is_sliced_page, split_page};
use crate::history::key::{IndexEntry, KeyRange};

pub(super) const PAGE_ENTRY_COUNT: usize = 512;

pub(super) fn encode_entry_block(entries: &[IndexEntry], output: &mut Vec<u8>) {
    encode_into(&entries.len(), output);
    encode_column(entries.iter().map(|entry| entry.to_columns()[0]), output);
    encode_column(entries.iter().map(|entry| entry.to_columns()[1]), output);
    encode_column(entries.iter().map(|entry| entry.to_columns()[2]), output);
}

pub(super) fn parse_page(page: &[u8]) -> Result<Vec<EntryBlock<'_>>, DecodeError> {
    split_page(page).map(EntryBlock::parse).collect()
}

/// Appends all entries. Returns `None` if `page` is malformed, or has no slices and is longer than its
/// entries.
pub(in crate::history) fn decode_exact_page(
    page: &[u8],
    entries: &mut Vec<IndexEntry>,
) -> Option<()> {
    for mut bytes in split_page(page) {
        EntryBlock::parse_prefix(&mut bytes).ok()?.append_entries(KeyRange::FULL, entries);
        (bytes.is_empty() || is_sliced_page(page)).then_some(())?;
    }
    (!page.is_empty()).then_some(())
}

/// A view of encoded entries, which a search does not have to decode.
pub(super) struct EntryBlock<'a> {
    entry_count: usize,
    columns: [Column<'a>; 3],
}

impl<'a> EntryBlock<'a> {
    pub fn parse(mut bytes: &'a [u8]) -> Result<Self, DecodeError> {
        Self::parse_prefix(&mut bytes)
    }

    /// Returns the first and the last key, if it has any.
    pub fn find_keys(&self) -> Option<KeyRange> {
        let last = self.get_entry(self.entry_count.checked_sub(1)?).get_key();
        Some(KeyRange { first: self.get_entry(0).get_key(), last })
    }

    fn parse_prefix(bytes: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let entry_count: usize = decode_prefix(bytes)?;
        if entry_count > PAGE_ENTRY_COUNT {
            return Err(DecodeError::from_value(
                "entry count of an index page",
                entry_count,
                0..=PAGE_ENTRY_COUNT,
            ));
        }
        let mut decode_column = || Column::decode(bytes, entry_count);
        Ok(Self { entry_count, columns: [decode_column()?, decode_column()?, decode_column()?] })
    }

    /// Appends the entries whose keys are in `range`.
    pub fn append_entries(&self, range: KeyRange, entries: &mut Vec<IndexEntry>) {
        let Some(keys) = self.find_keys() else { return };
        let indices = match range.first <= keys.first && keys.last <= range.last {
            true => 0..self.entry_count,
            false => {
                self.count_entries_while(|key| key < range.first)
                    ..self.count_entries_while(|key| key <= range.last)
            }
        };
        entries.extend(indices.map(|index| self.get_entry(index)));
    }

    pub fn find_entries(&self, key: u128) -> impl Iterator<Item = IndexEntry> {
        let entries = self.iter_entries_from(self.count_entries_while(|other| other < key));
        entries.take_while(move |entry| entry.get_key() == key)
    }

    fn iter_entries_from(&self, start_index: usize) -> impl Iterator<Item = IndexEntry> {
        (start_index..self.entry_count).map(|index| self.get_entry(index))
    }

    /// `is_before` must hold for a prefix of the keys.
    fn count_entries_while(&self, is_before: impl Fn(u128) -> bool) -> usize {
        let (mut start, mut end) = (0, self.entry_count);
        while start < end {
            let middle = start.midpoint(end);
            let is_below = is_before(self.get_entry(middle).get_key());
            (start, end) = if is_below { (middle + 1, end) } else { (start, middle) };
        }
        start
    }

    #[inline(always)]
    fn get_entry(&self, index: usize) -> IndexEntry {
        let [high, middle, block] = &self.columns;
        IndexEntry::from_columns([
            high.get_value(index),
            middle.get_value(index),
            block.get_value(index),
        ])
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn encode_page(entries: &[IndexEntry]) -> Vec<u8> {
        let mut bytes = Vec::new();
        encode_entry_block(entries, &mut bytes);
        bytes
    }

    proptest! {
        #[test]
        fn index_page_round_trips(values in prop::collection::vec(any::<u128>(), 0..=PAGE_ENTRY_COUNT)) {
            let entries: Vec<IndexEntry> = values.into_iter().map(IndexEntry).collect();
            let bytes = encode_page(&entries);
            // This is also a page of disk formats 1 and 2.
            let [block] = &parse_page(&bytes).unwrap()[..] else { panic!("the page has no slices") };
            prop_assert_eq!(Vec::from_iter(block.iter_entries_from(0)), entries);
        }

        #[test]
        fn search_finds_every_entry_with_the_key(
            fields in prop::collection::btree_set((1..40_u128, 0..9_u128), 0..=PAGE_ENTRY_COUNT),
        ) {
            let entries = Vec::from_iter(fields.iter().map(|(key, block)| IndexEntry(key << 70 | block)));
            let bytes = encode_page(&entries);
            let page = EntryBlock::parse(&bytes).unwrap();
            for key in (0..=40).map(|key| key << 70) {
                let expected = entries.iter().copied().filter(|entry| entry.get_key() == key);
                prop_assert_eq!(Vec::from_iter(page.find_entries(key)), Vec::from_iter(expected));
            }
        }

        #[test]
        fn garbage_index_page_decodes_to_bounded_output(
            bytes in prop::collection::vec(prop_oneof![0..9_u8, any::<u8>()], 0..100),
        ) {
            if let Ok(page) = EntryBlock::parse(&bytes) {
                prop_assert!(Vec::from_iter(page.iter_entries_from(0)).len() <= PAGE_ENTRY_COUNT);
            }
        }
    }
}

//! A page of a run: its entry count (a varint), and its sorted entries in three columns.

use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};

use crate::history::key::{IndexEntry, KeyRange};

const MAX_PAGE_ENTRY_COUNT: usize = 512;
const SMALL_PAGE_ENTRY_COUNT: usize = 128;
const MIN_SMALL_PAGE_BITS_PER_KEY: u64 = 20;

/// A small page is faster to read and to verify, but its fence takes one more bit of memory per key.
/// So a partition has small pages if there was memory for a large filter.
pub(super) fn choose_page_entry_count(entry_count: u32, filter_bytes: u64) -> usize {
    match filter_bytes * 8 >= u64::from(entry_count) * MIN_SMALL_PAGE_BITS_PER_KEY {
        true => SMALL_PAGE_ENTRY_COUNT,
        false => MAX_PAGE_ENTRY_COUNT,
    }
}

pub(super) fn encode_index_page(entries: &[IndexEntry], output: &mut Vec<u8>) {
    encode_into(&entries.len(), output);
    encode_column(entries.iter().map(|entry| entry.to_columns()[0]), output);
    encode_column(entries.iter().map(|entry| entry.to_columns()[1]), output);
    encode_column(entries.iter().map(|entry| entry.to_columns()[2]), output);
}

/// A view of an encoded page, which a search does not have to decode.
pub(in crate::history) struct IndexPage<'a> {
    entry_count: usize,
    columns: [Column<'a>; 3],
}

impl<'a> IndexPage<'a> {
    pub fn parse(mut bytes: &'a [u8]) -> Result<Self, DecodeError> {
        Self::parse_prefix(&mut bytes)
    }

    /// Returns `None` unless `bytes` is exactly one page.
    pub fn parse_exact(mut bytes: &'a [u8]) -> Option<Self> {
        Self::parse_prefix(&mut bytes).ok().filter(|_| bytes.is_empty())
    }

    fn parse_prefix(bytes: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let entry_count: usize = decode_prefix(bytes)?;
        if entry_count > MAX_PAGE_ENTRY_COUNT {
            return Err(DecodeError::from_value(
                "entry count of an index page",
                entry_count,
                0..=MAX_PAGE_ENTRY_COUNT,
            ));
        }
        let mut decode_column = || Column::decode(bytes, entry_count);
        Ok(Self { entry_count, columns: [decode_column()?, decode_column()?, decode_column()?] })
    }

    /// Appends the entries whose keys are in `range`.
    pub fn append_entries(&self, range: KeyRange, entries: &mut Vec<IndexEntry>) {
        let start = self.count_entries_while(|key| key < range.first);
        let end = self.count_entries_while(|key| key <= range.last);
        entries.extend((start..end).map(|index| self.get_entry(index)));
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
        encode_index_page(entries, &mut bytes);
        bytes
    }

    proptest! {
        #[test]
        fn index_page_round_trips(values in prop::collection::vec(any::<u128>(), 0..=MAX_PAGE_ENTRY_COUNT)) {
            let entries: Vec<IndexEntry> = values.into_iter().map(IndexEntry).collect();
            let bytes = encode_page(&entries);
            let page = IndexPage::parse(&bytes).unwrap();
            prop_assert_eq!(Vec::from_iter(page.iter_entries_from(0)), entries);
        }

        #[test]
        fn search_finds_every_entry_with_the_key(
            fields in prop::collection::btree_set((1..40_u128, 0..9_u128), 0..=MAX_PAGE_ENTRY_COUNT),
        ) {
            let entries = Vec::from_iter(fields.iter().map(|(key, block)| IndexEntry(key << 70 | block)));
            let bytes = encode_page(&entries);
            let page = IndexPage::parse(&bytes).unwrap();
            for key in (0..=40).map(|key| key << 70) {
                let expected = entries.iter().copied().filter(|entry| entry.get_key() == key);
                prop_assert_eq!(Vec::from_iter(page.find_entries(key)), Vec::from_iter(expected));
            }
        }

        #[test]
        fn garbage_index_page_decodes_to_bounded_output(
            bytes in prop::collection::vec(prop_oneof![0..9_u8, any::<u8>()], 0..100),
        ) {
            if let Ok(page) = IndexPage::parse(&bytes) {
                prop_assert!(Vec::from_iter(page.iter_entries_from(0)).len() <= MAX_PAGE_ENTRY_COUNT);
            }
        }
    }
}

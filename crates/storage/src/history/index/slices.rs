//! The slices of a page, which let a search read and verify about a kilobyte instead of the page.
//!
//! A page has [`SLICE_COUNT`] slices of one length, with equal shares of its entries. A slice is
//! [`SLICE_MARKER`], an [`EntryBlock`], zeros, and a checksum that is bound to its run and its offset.
//! So the fences need no memory for them: a key's distance from its page's fences predicts its slice.
//!
//! A page of disk format 1 or 2 is a single [`EntryBlock`]. See `journal/index-slices.md`.

use std::ops::Range;

use mergeledger_protocol::encode;
use mergeledger_types::ShardId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::page::{EntryBlock, encode_entry_block};
use crate::history::container::Extent;
use crate::history::files::BlockRange;
use crate::history::key::IndexEntry;

const SLICE_COUNT: usize = 8;
/// As a varint it exceeds every entry count, with which an [`EntryBlock`] starts.
const SLICE_MARKER: [u8; 2] = [0xff, 0x7f];
const CHECKSUM_BYTES: usize = 8;
/// In 256ths of a page. It is two standard deviations of a random key's rank in a full page.
const MAX_PREDICTION_ERROR: u8 = 11;
/// A shorter page is read whole.
const MIN_SLICED_READ_BYTES: u32 = 2048;

/// Binds the checksums of slices to their run.
#[derive(Clone, Copy)]
pub(super) struct SliceSeed(u64);

impl SliceSeed {
    pub fn new(shard: ShardId, blocks: BlockRange) -> Self {
        Self(xxh3_64(&encode(&(shard, blocks))))
    }

    fn compute_checksum(self, offset: u64, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        xxh3_64_with_seed(bytes, self.0 ^ offset).to_le_bytes()
    }
}

#[derive(Default)]
pub(super) struct PageEncoder {
    slices: [Vec<u8>; SLICE_COUNT],
    page: Vec<u8>,
}

impl PageEncoder {
    /// Returns the page that will be at `offset` of its file.
    pub fn encode_page(&mut self, entries: &[IndexEntry], seed: SliceSeed, offset: u64) -> &[u8] {
        let mut chunks = entries.chunks(entries.len().div_ceil(SLICE_COUNT).max(1));
        for slice in &mut self.slices {
            slice.clear();
            slice.extend_from_slice(&SLICE_MARKER);
            encode_entry_block(chunks.next().unwrap_or_default(), slice);
        }
        let length = self.slices.iter().map(Vec::len).fold(0, usize::max);
        self.page.clear();
        for slice in &mut self.slices {
            slice.resize(length, 0);
            let checksum = seed.compute_checksum(offset + self.page.len() as u64, slice);
            self.page.extend_from_slice(slice);
            self.page.extend_from_slice(&checksum);
        }
        &self.page
    }
}

/// Yields the bytes that start with each [`EntryBlock`] of a verified `page`.
pub(super) fn split_page(page: &[u8]) -> impl Iterator<Item = &[u8]> {
    let (length, marker_bytes) = match is_sliced_page(page) {
        true => (page.len() / SLICE_COUNT, SLICE_MARKER.len()),
        false => (page.len(), 0),
    };
    page.chunks(length.max(1)).map(move |slice| slice.get(marker_bytes..).unwrap_or_default())
}

pub(super) fn is_sliced_page(page: &[u8]) -> bool {
    page.starts_with(&SLICE_MARKER)
}

/// Consecutive slices of one page.
pub(super) struct SliceRange {
    page: Extent,
    indices: Range<usize>,
}

impl SliceRange {
    /// Selects the slices that very likely have the keys at `positions`, which are in 256ths of the
    /// key range of `page`. Returns `None` if reading the whole page costs about as much.
    pub fn predict(page: Extent, positions: [u8; 2]) -> Option<Self> {
        let select_slice = |position: u8| usize::from(position) * SLICE_COUNT / 256;
        let indices = select_slice(positions[0].saturating_sub(MAX_PREDICTION_ERROR))
            ..select_slice(positions[1].saturating_add(MAX_PREDICTION_ERROR)) + 1;
        (page.length >= MIN_SLICED_READ_BYTES && indices.len() <= SLICE_COUNT / 2)
            .then_some(Self { page, indices })
    }

    /// The result has no checksum.
    pub fn get_extent(&self) -> Extent {
        let offset = self.page.offset + (self.indices.start * self.get_slice_bytes()) as u64;
        let length = (self.indices.len() * self.get_slice_bytes()) as u32;
        Extent { offset, length, checksum: [0; CHECKSUM_BYTES] }
    }

    /// Returns the entries in `bytes`, or `None` unless they are intact and include every
    /// entry of the page with a key from `keys[0]` to `keys[1]`.
    pub fn parse_slices<'a>(
        &self,
        bytes: &'a [u8],
        seed: SliceSeed,
        keys: [u128; 2],
    ) -> Option<Vec<EntryBlock<'a>>> {
        let (slice_bytes, start) = (self.get_slice_bytes(), self.get_extent().offset);
        let parse_slice = |(offset, slice): (u64, &'a [u8])| {
            let (content, &checksum) = slice.split_last_chunk()?;
            (seed.compute_checksum(offset, content) == checksum).then_some(())?;
            EntryBlock::parse(slice.strip_prefix(&SLICE_MARKER)?).ok()
        };
        let slices = (start..).step_by(slice_bytes).zip(bytes.chunks(slice_bytes));
        let blocks: Vec<_> = slices.map(parse_slice).collect::<Option<_>>()?;
        let has_start = self.indices.start == 0 || blocks.first()?.find_keys()?.first < keys[0];
        let has_end = self.indices.end == SLICE_COUNT || keys[1] < blocks.last()?.find_keys()?.last;
        (has_start && has_end).then_some(blocks)
    }

    fn get_slice_bytes(&self) -> usize {
        self.page.length as usize / SLICE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn accepted_slices_have_every_entry_with_the_key(
            fields in prop::collection::btree_set((1..400_u128, any::<u32>()), 400..=512),
            position: u8,
            corrupt_offset in prop::option::of(any::<prop::sample::Index>()),
        ) {
            let create_entry = |&(key, block): &(u128, u32)| IndexEntry(key << 70 | u128::from(block));
            let entries = Vec::from_iter(fields.iter().map(create_entry));
            let seed = SliceSeed(7);
            let mut page = PageEncoder::default().encode_page(&entries, seed, 100).to_vec();
            let range = SliceRange::predict(Extent::new(100, &page), [position; 2]).unwrap();
            let extent = range.get_extent();
            let bytes = &mut page[extent.offset as usize - 100..][..extent.length as usize];
            corrupt_offset.inspect(|offset| *offset.get_mut(bytes) ^= 1);
            let mut accepted_count = 0;
            for key in (0..=400).map(|key| key << 70) {
                prop_assert!(range.parse_slices(bytes, SliceSeed(8), [key; 2]).is_none());
                let Some(blocks) = range.parse_slices(bytes, seed, [key; 2]) else { continue };
                let expected = entries.iter().copied().filter(|entry| entry.get_key() == key);
                let actual = blocks.iter().flat_map(|block| block.find_entries(key));
                prop_assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
                accepted_count += 1;
            }
            prop_assert_eq!(accepted_count > 0, corrupt_offset.is_none());
        }
    }
}

//! The locations of a partition's pages: as they are stored, and in 20 bytes per page in memory.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::page::PAGE_ENTRY_COUNT;
use crate::history::container::Extent;
use crate::history::key::KeyRange;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::history) struct Fence {
    pub keys: KeyRange,
    pub page: Extent,
}

pub(super) struct FenceList {
    first_key: u128,
    /// Reduces a key's distance from `first_key` to 64 bits.
    key_shift: u32,
    /// The reduced first key of each page.
    page_keys: Box<[u64]>,
    /// The reduced last key of the last page.
    last_key: u64,
    start_offset: u64,
    /// Each page's end after `start_offset`, and its checksum.
    pages: Box<[(u32, [u8; 8])]>,
}

impl FenceList {
    /// Returns `None` if there is no page, or if the pages are not consecutive.
    pub fn new(fences: &[Fence]) -> Option<Self> {
        let (first, last) = (fences.first()?, fences.last()?);
        let (first_key, start_offset) = (first.keys.first, first.page.offset);
        let key_span = last.keys.last.checked_sub(first_key)?;
        let mut end_offset = start_offset;
        let convert_page = |Fence { page, .. }: &Fence| {
            end_offset = (page.offset == end_offset).then(|| page.get_end())?;
            Some((u32::try_from(end_offset - start_offset).ok()?, page.checksum))
        };
        let pages = fences.iter().map(convert_page).collect::<Option<_>>()?;
        let key_shift = u64::BITS.saturating_sub(key_span.leading_zeros());
        let last_key = (key_span >> key_shift) as u64;
        let mut list =
            Self { first_key, key_shift, page_keys: Box::default(), last_key, start_offset, pages };
        list.page_keys = fences.iter().map(|fence| list.reduce_key(fence.keys.first)).collect();
        Some(list)
    }

    /// Is twice as much for disk format 1, whose pages are smaller and whose filters are larger.
    pub fn estimate_memory_bytes(entry_count: u32) -> u64 {
        let page_count = (entry_count as usize).div_ceil(PAGE_ENTRY_COUNT);
        const PAGE_BYTES: usize = size_of::<u64>() + size_of::<(u32, [u8; 8])>();
        (size_of::<Self>() + page_count * PAGE_BYTES) as u64
    }

    /// Returns the indices of the pages that may have a key in `range`.
    pub fn select_pages(&self, range: KeyRange) -> Range<usize> {
        let [first, last] = [range.first, range.last].map(|key| self.reduce_key(key));
        let start = self.page_keys.partition_point(|&key| key < first);
        let later_count = self.page_keys[start..].iter().take_while(|&&key| key <= last).count();
        start.saturating_sub(1)..start + later_count
    }

    /// Returns where `key` is within the key range of a page, in 256ths.
    pub fn interpolate_key(&self, page_index: usize, key: u128) -> u8 {
        let start = self.page_keys[page_index];
        let end = self.page_keys.get(page_index + 1).map_or(self.last_key, |&key| key);
        let step = end.saturating_sub(start) / 256 + 1;
        (self.reduce_key(key).saturating_sub(start) / step).try_into().unwrap_or(u8::MAX)
    }

    pub fn get_page(&self, index: usize) -> Extent {
        let start = index.checked_sub(1).map_or(0, |previous| self.pages[previous].0);
        let (end, checksum) = self.pages[index];
        Extent { offset: self.start_offset + u64::from(start), length: end - start, checksum }
    }

    fn reduce_key(&self, key: u128) -> u64 {
        u64::try_from(key.saturating_sub(self.first_key) >> self.key_shift).unwrap_or(u64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn selected_pages_include_every_page_that_intersects_the_range(
            values in prop::collection::vec((any::<u128>(), 0..128_u32), 4..60),
        ) {
            let mut keys = Vec::from_iter(values.iter().map(|(value, shift)| value >> shift));
            let range = KeyRange { first: keys[0].min(keys[1]), last: keys[0].max(keys[1]) };
            keys.sort_unstable();
            let fences = Vec::from_iter((0..).zip(keys.as_chunks().0).map(|(index, &[first, last])| {
                Fence { keys: KeyRange { first, last }, page: Extent::new(7 + index, &[index as u8]) }
            }));
            let list = FenceList::new(&fences).unwrap();
            for range in keys.iter().map(|&key| KeyRange::from_key(key)).chain([range]) {
                for (index, fence) in fences.iter().enumerate() {
                    let is_selected = list.select_pages(range).contains(&index);
                    prop_assert!(is_selected || !fence.keys.intersects_range(range));
                    prop_assert_eq!(list.get_page(index), fence.page);
                }
            }
        }
    }
}

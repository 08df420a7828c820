//! The encoded form of a non-empty block, which is the same in memory, on disk and in a transfer.
//!
//! The body is a filter over the IDs in the dense range, followed by the pages. The header locates
//! and checksums each of them.

use std::ops::Range;

use bytes::Bytes;
use mergeledger_protocol::DecodeError;
use mergeledger_types::{BlockNumber, DecidedBlock, OperationTable};
use serde::{Deserialize, Serialize};

use super::container::Extent;
use super::filter::{build_filter, compute_filter_bytes, insert_hash};
use super::key::{IdHash, IndexEntry, KeyRange};
use super::page::{PAGE_OPERATION_COUNT, decode_page, encode_page};

/// The typical encoded size of a plain transfer, rounded up.
pub(super) const OPERATION_BYTES: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct BlockHeader {
    pub block: BlockNumber,
    pub timestamp_micros: u64,
    pub operation_count: u32,
    /// The number of IDs outside `dense_range`.
    pub outlier_count: u32,
    pub dense_range: KeyRange,
    /// Has no bytes if the block has one page. Extents are relative to the body.
    pub filter: Extent,
    pub pages: Vec<Extent>,
}

impl BlockHeader {
    pub fn select_page(&self, hash: IdHash) -> Extent {
        self.pages[hash.select_bucket(self.pages.len())]
    }

    pub fn get_body_bytes(&self) -> u64 {
        self.pages.last().map_or(0, |page| page.get_end())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct EncodedBlock {
    pub header: BlockHeader,
    pub body: Bytes,
}

impl EncodedBlock {
    /// Checks that the extents tile the body and that all checksums match.
    pub fn verify_body(&self) -> Result<(), DecodeError> {
        let BlockHeader { filter, pages, .. } = &self.header;
        let end = [filter].into_iter().chain(pages).try_fold(0, |offset, extent| {
            let is_valid = extent.offset == offset && extent.verify_in(&self.body, 0).is_some();
            is_valid.then(|| extent.get_end())
        });
        if pages.is_empty() || end != Some(self.body.len() as u64) {
            return Err(DecodeError::Malformed("block checksum mismatch"));
        }
        Ok(())
    }

    /// The body must have been verified, or have been encoded by this process.
    pub fn get_section(&self, extent: Extent) -> &[u8] {
        &self.body[extent.offset as usize..extent.get_end() as usize]
    }

    pub fn decode_operations(&self) -> Result<DecidedBlock, DecodeError> {
        let BlockHeader { block, timestamp_micros, operation_count, .. } = self.header;
        let mut decided = DecidedBlock { block, timestamp_micros, ..DecidedBlock::default() };
        decided.operations.reserve_rows(self.body.len().min(operation_count as usize));
        for &page in &self.header.pages {
            decode_page(self.get_section(page), &mut decided)?;
        }
        Ok(decided)
    }

    pub fn collect_outliers(&self) -> Result<Vec<IndexEntry>, DecodeError> {
        let BlockHeader { block, dense_range, outlier_count, .. } = self.header;
        if outlier_count == 0 {
            return Ok(Vec::new());
        }
        let decided = self.decode_operations()?;
        let ids = decided.operations.get_rows().iter().map(|row| row.id);
        let outlier_ids = ids.filter(|id| !dense_range.contains_key(id.0));
        Ok(outlier_ids.map(|id| IndexEntry::new(id, IdHash::new(id), block)).collect())
    }
}

/// A block that is not yet in a segment, and so has outliers that are not yet in the index.
pub(super) struct MemoryBlock {
    pub encoded: EncodedBlock,
    /// In no particular order.
    pub outliers: Vec<IndexEntry>,
    pub outlier_filter: Vec<u8>,
}

impl MemoryBlock {
    /// The IDs inside `window` form the dense range.
    pub fn encode(decided: &DecidedBlock, window: KeyRange) -> Self {
        let rows = decided.operations.get_rows();
        let page_count = rows.len().div_ceil(PAGE_OPERATION_COUNT);
        let hashes: Vec<IdHash> = rows.iter().map(|row| IdHash::new(row.id)).collect();
        let mut dense_range = KeyRange::EMPTY;
        let mut outliers = Vec::new();
        for (row, &hash) in rows.iter().zip(&hashes) {
            if window.contains_key(row.id.0) {
                dense_range.include_key(row.id.0);
            } else {
                outliers.push(IndexEntry::new(row.id, hash, decided.block));
            }
        }

        let mut body = Vec::with_capacity(rows.len() * OPERATION_BYTES);
        if page_count > 1 {
            body.resize(compute_filter_bytes(rows.len() - outliers.len()), 0);
            for (_, &hash) in
                rows.iter().zip(&hashes).filter(|(row, _)| window.contains_key(row.id.0))
            {
                insert_hash(&mut body, hash);
            }
        }
        let header = BlockHeader {
            block: decided.block,
            timestamp_micros: decided.timestamp_micros,
            operation_count: u32::try_from(rows.len()).expect("a block has below 2^32 operations"),
            outlier_count: outliers.len() as u32,
            dense_range,
            filter: Extent::new(0, &body),
            pages: encode_pages(decided, &PageLayout::new(&hashes, page_count), &mut body),
        };
        body.shrink_to_fit();
        Self::new(EncodedBlock { header, body: body.into() }, outliers)
    }

    /// The body of `encoded` must have been verified.
    pub fn load(encoded: EncodedBlock) -> Result<Self, DecodeError> {
        encoded.collect_outliers().map(|outliers| Self::new(encoded, outliers))
    }

    fn new(encoded: EncodedBlock, mut outliers: Vec<IndexEntry>) -> Self {
        outliers.shrink_to_fit();
        let outlier_filter = build_filter(outliers.iter().map(|entry| entry.get_hash()));
        Self { encoded, outliers, outlier_filter }
    }

    pub fn get_block(&self) -> BlockNumber {
        self.encoded.header.block
    }

    pub fn get_memory_bytes(&self) -> usize {
        let Self { encoded, outliers, outlier_filter } = self;
        size_of::<Self>()
            + encoded.body.len()
            + size_of_val(&encoded.header.pages[..])
            + size_of_val(&outliers[..])
            + outlier_filter.len()
    }
}

/// A stable counting sort of a block's rows by page.
struct PageLayout {
    /// The row indices of each page are a range of this list, in ascending order.
    row_indices: Vec<u32>,
    page_ranges: Vec<Range<usize>>,
}

impl PageLayout {
    fn new(hashes: &[IdHash], page_count: usize) -> Self {
        let mut page_ranges = vec![0..0; page_count];
        for hash in hashes {
            page_ranges[hash.select_bucket(page_count)].end += 1;
        }
        let mut start = 0;
        for range in &mut page_ranges {
            start += std::mem::replace(range, start..start).end;
        }
        let mut row_indices = vec![0; hashes.len()];
        for (row_index, hash) in (0..).zip(hashes) {
            let range = &mut page_ranges[hash.select_bucket(page_count)];
            row_indices[range.end] = row_index;
            range.end += 1;
        }
        Self { row_indices, page_ranges }
    }
}

fn encode_pages(decided: &DecidedBlock, layout: &PageLayout, body: &mut Vec<u8>) -> Vec<Extent> {
    // 0 for a committed row; otherwise 1 + the index of its refusal.
    let mut refusal_numbers = vec![0_u32; decided.operations.len()];
    for (number, &(row_index, _)) in (1..).zip(&decided.refusals) {
        refusal_numbers[row_index as usize] = number;
    }
    let mut operations = OperationTable::default();
    let mut refusals = Vec::new();
    let encode_range = |range: &Range<usize>| {
        operations.clear();
        refusals.clear();
        for (page_index, &row_index) in (0..).zip(&layout.row_indices[range.clone()]) {
            operations.push_from(&decided.operations, row_index as usize);
            if let Some(refusal_index) = refusal_numbers[row_index as usize].checked_sub(1) {
                refusals.push((page_index, decided.refusals[refusal_index as usize].1));
            }
        }
        let offset = body.len();
        encode_page(&operations, &refusals, body);
        Extent::new(offset as u64, &body[offset..])
    };
    layout.page_ranges.iter().map(encode_range).collect()
}

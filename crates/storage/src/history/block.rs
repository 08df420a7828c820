//! The encoded form of a non-empty block, which is the same in memory, on disk and in a transfer.
//!
//! The body is a filter over the IDs in the dense range, followed by the pages. The header locates
//! and checksums each of them.

use std::sync::Arc;

use bytes::Bytes;
use mergeledger_protocol::DecodeError;
use mergeledger_types::{BlockNumber, DecidedBlock};
use serde::{Deserialize, Serialize};

use super::container::Extent;
use super::filter::{build_filter, compute_filter_bytes, insert_hash};
use super::key::{IdHash, IndexEntry, KeyRange, MAX_BLOCK, PageHash, get_id_key};
use super::page::{Page, PageEncoder, RowFormat};
use super::sort::sort_by_key;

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
    pub row_format: RowFormat,
    /// Has no bytes if the block has one page. Extents are relative to the body.
    pub filter: Extent,
    pub pages: Vec<Extent>,
}

impl BlockHeader {
    pub fn select_page_index(&self, hash: PageHash) -> usize {
        hash.select_page(self.pages.len())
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

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.body.len() + size_of_val(&self.header.pages[..])
    }

    /// The body must have been verified, or have been encoded by this process.
    pub fn get_section(&self, extent: Extent) -> &[u8] {
        &self.body[extent.offset as usize..extent.get_end() as usize]
    }

    pub fn parse_page(&self, page: Extent) -> Result<Page<'_>, DecodeError> {
        Page::parse(self.header.row_format, self.get_section(page))
    }

    /// Returns the records in the same order on every replica.
    pub fn decode_operations(&self) -> Result<DecidedBlock, DecodeError> {
        let BlockHeader { block, timestamp_micros, operation_count, .. } = self.header;
        let mut decided = DecidedBlock { block, timestamp_micros, ..DecidedBlock::default() };
        decided.operations.reserve_rows(self.body.len().min(operation_count as usize));
        for &page in &self.header.pages {
            self.parse_page(page)?.decode_into(&mut decided)?;
        }
        // Releases up to 0.4.0 put such a record into another page than a repair does.
        if decided.has_reserved_id() {
            decided.sort_records();
        }
        Ok(decided)
    }

    pub fn collect_outliers(&self) -> Result<Vec<IndexEntry>, DecodeError> {
        let BlockHeader { block, dense_range, outlier_count, .. } = self.header;
        if outlier_count == 0 && !dense_range.is_empty() {
            return Ok(Vec::new());
        }
        let (mut outliers, mut parent_entries) = (Vec::new(), Vec::new());
        for &page in &self.header.pages {
            let mut page = self.parse_page(page)?;
            let is_outlier = |&(_, id): &(usize, _)| !dense_range.contains_key(get_id_key(id));
            for (index, id) in Vec::from_iter(page.iter_ids().enumerate().filter(is_outlier)) {
                outliers.push(IndexEntry::from_id(id, IdHash::new(id), block));
                if let Some(parent) = page.find_parent(index, id)? {
                    let is_refused = page.find_refusal(index).is_some();
                    parent_entries.push(IndexEntry::from_parent(id, parent, is_refused, block));
                }
            }
        }
        append_distinct_entries(&mut outliers, parent_entries);
        Ok(outliers)
    }
}

/// Many settlements of a parent have one entry, so its search reads one page of the index.
fn append_distinct_entries(outliers: &mut Vec<IndexEntry>, mut entries: Vec<IndexEntry>) {
    sort_by_key(&mut entries, |entry| entry.0);
    entries.dedup();
    outliers.reserve_exact(entries.len());
    outliers.extend(entries);
}

/// Returns the entries of the parents of the settlements outside `window`.
fn list_parent_entries(decided: &DecidedBlock, window: KeyRange) -> Vec<IndexEntry> {
    let (operations, mut entries) = (&decided.operations, Vec::new());
    let mut refused_indices = decided.refusals.iter().map(|entry| entry.0).peekable();
    for (index, row) in (0..).zip(operations.get_rows()) {
        let is_refused = refused_indices.next_if_eq(&index).is_some();
        if let Some(parent) = row.find_parent()
            && row.id.is_settlement()
            && !window.contains_key(get_id_key(row.id))
        {
            entries.push(IndexEntry::from_parent(row.id, parent, is_refused, decided.block));
        }
    }
    entries
}

/// A block that is not yet in a segment, and so has outliers that are not yet in the index.
pub(super) struct MemoryBlock {
    pub encoded: EncodedBlock,
    /// The entries of their IDs, and of their parents. Unsorted, which keeps the sort off the thread that executes blocks.
    pub outliers: Vec<IndexEntry>,
    pub outlier_filter: Vec<u8>,
    /// Contains the IDs of all outliers.
    pub outlier_range: KeyRange,
}

impl MemoryBlock {
    /// The IDs inside `window` form the dense range.
    pub fn encode(decided: &DecidedBlock, window: KeyRange) -> Self {
        let rows = decided.operations.get_rows();
        let (mut dense_range, mut outlier_count) = (KeyRange::EMPTY, 0);
        let mut hashes = Vec::with_capacity(rows.len());
        let row_format = RowFormat::measure_rows(rows, |id| {
            hashes.push(IdHash::new(id));
            if !dense_range.contains_key(get_id_key(id)) {
                match window.contains_key(get_id_key(id)) {
                    true => dense_range.include_key(get_id_key(id)),
                    false => outlier_count += 1,
                }
            }
        });
        let encoder = PageEncoder::new(decided, &row_format, &hashes);
        let mut outliers = Vec::with_capacity(outlier_count);
        if outlier_count > 0 {
            let mut ids = rows.iter().map(|row| row.id);
            hashes.retain(|&hash| {
                let outlier = ids.next().filter(|&id| !window.contains_key(get_id_key(id)));
                outlier
                    .map(|id| outliers.push(IndexEntry::from_id(id, hash, decided.block)))
                    .is_none()
            });
            if decided.operations.may_have_other_bodies() {
                append_distinct_entries(&mut outliers, list_parent_entries(decided, window));
            }
        }

        let has_filter = encoder.get_page_count() > 1;
        let filter_bytes = if has_filter { compute_filter_bytes(hashes.len()) } else { 0 };
        let mut body = Vec::with_capacity(filter_bytes + encoder.estimate_bytes());
        if filter_bytes > 0 {
            body.resize(filter_bytes, 0);
            hashes.iter().for_each(|&hash| insert_hash(&mut body, hash));
        }
        let header = BlockHeader {
            block: decided.block,
            timestamp_micros: decided.timestamp_micros,
            operation_count: u32::try_from(rows.len()).expect("a block has below 2^32 operations"),
            outlier_count: outlier_count as u32,
            dense_range,
            row_format,
            filter: Extent::new(0, &body),
            pages: encoder.append_pages(&mut body),
        };
        // An allocator may not shrink in place, and only the length counts as the block's memory.
        let is_oversized = body.capacity() > body.len() + body.len() / 4;
        let body = if is_oversized { Bytes::copy_from_slice(&body) } else { body.into() };
        Self::new(EncodedBlock { header, body }, outliers)
    }

    /// Validates a block from a checkpoint or a sibling, so that later reads of it cannot fail.
    pub fn load(encoded: EncodedBlock) -> Result<Self, DecodeError> {
        if encoded.header.block > MAX_BLOCK {
            return Err(DecodeError::from_value(
                "block number",
                encoded.header.block.0,
                0..=MAX_BLOCK.0,
            ));
        }
        encoded.verify_body()?;
        if encoded.decode_operations()?.operations.len() != encoded.header.operation_count as usize
        {
            return Err(DecodeError::Malformed("the pages do not have operation_count operations"));
        }
        encoded.collect_outliers().map(|outliers| Self::new(encoded, outliers))
    }

    fn new(encoded: EncodedBlock, mut outliers: Vec<IndexEntry>) -> Self {
        outliers.shrink_to_fit();
        let outlier_filter = build_filter(outliers.iter().map(|entry| entry.get_hash()));
        let mut range = KeyRange::EMPTY;
        outliers.iter().for_each(|entry| range.include_key(entry.0));
        Self { encoded, outliers, outlier_filter, outlier_range: range.to_index_range() }
    }

    pub fn parse_page(&self, page_index: usize) -> Page<'_> {
        let page = self.encoded.parse_page(self.encoded.header.pages[page_index]);
        page.expect("a page in memory is well-formed")
    }

    pub fn get_block(&self) -> BlockNumber {
        self.encoded.header.block
    }

    pub fn get_id_count(&self) -> usize {
        self.encoded.header.operation_count as usize
    }

    /// Returns a range that contains all its IDs.
    pub fn get_id_range(&self) -> KeyRange {
        let mut range = self.outlier_range;
        range.include_range(self.encoded.header.dense_range);
        range
    }

    /// Returns the length of [`Self::collect_hashes`].
    pub fn get_hash_count(&self) -> usize {
        let outlier_count = self.encoded.header.outlier_count as usize;
        self.get_id_count().saturating_sub(outlier_count) + self.outliers.len()
    }

    /// Returns every hash by which a query can find one of its records.
    pub fn collect_hashes(&self) -> Vec<IdHash> {
        let BlockHeader { dense_range, pages, .. } = &self.encoded.header;
        let mut hashes = Vec::with_capacity(self.get_hash_count());
        hashes.extend(self.outliers.iter().map(|entry| entry.get_hash()));
        for page_index in (0..pages.len()).filter(|_| !dense_range.is_empty()) {
            let page = self.parse_page(page_index);
            let ids = page.iter_ids().filter(|&id| dense_range.contains_key(get_id_key(id)));
            hashes.extend(ids.map(IdHash::new));
        }
        hashes
    }

    pub fn get_memory_bytes(&self) -> usize {
        let Self { encoded, outliers, outlier_filter, .. } = self;
        size_of::<Self>() - size_of::<EncodedBlock>()
            + encoded.get_memory_bytes()
            + size_of_val(&outliers[..])
            + outlier_filter.len()
    }
}

pub(super) fn count_blocks_through(blocks: &[Arc<MemoryBlock>], last_block: BlockNumber) -> usize {
    count_items_through(blocks, last_block, |block| block.get_block())
}

/// Returns how many of `items`, whose blocks ascend, are at most `last_block`. Each step of a binary
/// search misses the cache, so it searches only the indices that empty blocks leave uncertain.
pub(super) fn count_items_through<T>(
    items: &[T],
    last_block: BlockNumber,
    get_block: impl Fn(&T) -> BlockNumber,
) -> usize {
    let (Some(oldest), Some(newest)) = (items.first(), items.last()) else { return 0 };
    let clamp_count = |count: u64| count.min(items.len() as u64) as usize;
    let start = items.len() - clamp_count(get_block(newest).0.saturating_sub(last_block.0));
    let end = clamp_count(last_block.0.saturating_add(1).saturating_sub(get_block(oldest).0));
    start + items[start..end.max(start)].partition_point(|item| get_block(item) <= last_block)
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::{decode, encode};
    use mergeledger_types::*;
    use proptest::prelude::*;

    use super::*;
    use crate::history::page::export_block;

    /// Covers every field width, and a zero width for all fields at once.
    fn generate_block() -> impl Strategy<Value = DecidedBlock> {
        let fields = prop::collection::vec(any::<([u64; 6], u8)>(), 1..300);
        (fields, [0..=64_u32, 0..=64, 0..=64, 0..=64, 0..=64, 0..=64]).prop_map(|(rows, shifts)| {
            let mut block = DecidedBlock { block: BlockNumber(9), ..DecidedBlock::default() };
            let mut used_ids = std::collections::BTreeSet::new();
            for (values, kind) in rows {
                let [low, high, from, to, amount, asset] = std::array::from_fn(|index| {
                    values[index].checked_shr(shifts[index]).unwrap_or(0)
                });
                let id = PaymentId(u128::from(high) << 64 | u128::from(low));
                let leg = Leg {
                    from: AccountId(from),
                    to: AccountId(to),
                    amount,
                    asset: AssetId(asset as u32),
                };
                if !used_ids.insert(id) {
                    continue;
                }
                let refusal =
                    Refusal { reason: RefusalReason::AccountFrozen, account: Some(leg.to) };
                let data = CallerData { memo: "Mzigo \u{2116}7", ..CallerData::default() };
                let legs = [leg; 2];
                block.push_record(RecordView {
                    id,
                    body: match kind {
                        ..32 => BodyView::Other(&Body::Cancel),
                        32..48 => BodyView::Transfer { legs: &legs, data },
                        _ => BodyView::Plain(leg),
                    },
                    refusal: (kind % 4 == 0).then_some(refusal),
                    actual_legs: (kind % 8 == 1 && shifts[1] % 2 == 0)
                        .then(|| &legs[..usize::from(kind % 3)]),
                    actor: ActorId(if shifts[0] % 2 == 0 { 0 } else { from as u32 }),
                });
            }
            block
        })
    }

    fn list_sorted_records(block: &DecidedBlock) -> Vec<StoredOperation> {
        let mut records = Vec::from_iter(
            (0..block.operations.len()).map(|index| block.get_stored_operation(index)),
        );
        records.sort_by_key(|record| record.operation.id);
        records
    }

    #[test]
    fn block_with_a_reserved_id_decodes_equally_from_any_layout() {
        let reserved_id = PaymentId(1).derive_settlement_id(PaymentId(2));
        let ids = Vec::from_iter((1..1000).map(PaymentId).chain([reserved_id]));
        let [left, right] = [ids.clone(), ids.into_iter().rev().collect()].map(|ids| {
            let operations = ids.into_iter().map(|id| Operation { id, body: Body::Cancel });
            let decided = DecidedBlock::new(BlockNumber(1), 0, operations.collect());
            let encoded = MemoryBlock::encode(&decided, KeyRange::EMPTY).encoded;
            assert!(export_block(&encoded).unwrap().decode() == encoded.decode_operations());
            encoded.decode_operations().unwrap()
        });
        assert_eq!(left.operations.len(), 1000);
        assert!(left == right, "the order depends on the layout");
    }

    #[test]
    fn export_of_several_batches_has_the_stored_records() {
        let mut decided = DecidedBlock::default();
        for index in 1..40_000 {
            let (from, to) = (AccountId(index), AccountId(1));
            let (id, leg) =
                (PaymentId(index.into()), Leg { from, to, amount: 5, asset: AssetId(1) });
            let settlement = Settlement::new(id, id, SettlementAction::Void).into_operation();
            let (id, body, actual_legs) = match index % 3 {
                0 => (settlement.id, (&settlement.body).into(), Some(std::slice::from_ref(&leg))),
                _ => (id, BodyView::Plain(leg), None),
            };
            let actor = ActorId(index as u32 % 5);
            decided.push_record(RecordView { id, body, refusal: None, actual_legs, actor });
        }
        let encoded = MemoryBlock::encode(&decided, KeyRange::EMPTY).encoded;
        assert!(export_block(&encoded).unwrap().decode() == encoded.decode_operations());
    }

    /// The index rebuild clears the dense range of a replacement object's block.
    #[test]
    fn block_with_a_cleared_dense_range_has_only_outliers() {
        let operations = [Operation { id: PaymentId(1), body: Body::Cancel }].into_iter().collect();
        let decided = DecidedBlock::new(BlockNumber(1), 0, operations);
        let mut encoded = MemoryBlock::encode(&decided, KeyRange::FULL).encoded;
        encoded.header.dense_range = KeyRange::EMPTY;
        assert_eq!(encoded.collect_outliers().unwrap().len(), 1);
    }

    proptest! {
        #[test]
        fn block_count_is_exact_with_any_empty_blocks(numbers in prop::collection::btree_set(1..20_u64, 0..20)) {
            let blocks = Vec::from_iter(numbers.iter().map(|&number| {
                let operation = Operation { id: PaymentId(1), body: Body::Cancel };
                let decided = DecidedBlock::new(BlockNumber(number), 0, [operation].into_iter().collect());
                Arc::new(MemoryBlock::encode(&decided, KeyRange::EMPTY))
            }));
            for last in (0..22).chain([u64::MAX]) {
                prop_assert_eq!(count_blocks_through(&blocks, BlockNumber(last)), numbers.range(..=last).count());
            }
        }

        #[test]
        fn block_round_trips(decided in generate_block(), first: u128, last: u128) {
            let mut original = MemoryBlock::encode(&decided, KeyRange { first, last });
            let mut loaded = MemoryBlock::load(decode(&encode(&original.encoded)).unwrap()).unwrap();
            let decoded = loaded.encoded.decode_operations().unwrap();
            prop_assert_eq!(list_sorted_records(&decoded), list_sorted_records(&decided));
            prop_assert_eq!(export_block(&loaded.encoded).unwrap().decode(), Ok(decoded));
            original.outliers.sort();
            loaded.outliers.sort();
            prop_assert_eq!(&loaded.outliers, &original.outliers);
            for record in list_sorted_records(&decided) {
                let id = record.operation.id;
                for block in [&original, &loaded] {
                    let mut page = block.parse_page(block.encoded.header.select_page_index(IdHash::new(id).to_page_hash()));
                    let found = page.decode_record(page.find_index(id).unwrap(), id, decided.block);
                    prop_assert_eq!(found.as_ref(), Ok(&record));
                }
            }
        }

        #[test]
        fn block_with_a_wrong_operation_count_is_rejected(decided in generate_block()) {
            let mut encoded = MemoryBlock::encode(&decided, KeyRange::EMPTY).encoded;
            encoded.header.operation_count = 0;
            prop_assert!(MemoryBlock::load(encoded).is_err());
        }

        #[test]
        fn block_with_a_garbage_header_is_rejected_or_readable(
            decided in generate_block(),
            changes in prop::collection::vec(any::<(u8, u8)>(), 1..4),
        ) {
            let mut bytes = encode(&MemoryBlock::encode(&decided, KeyRange::EMPTY).encoded);
            for (offset, value) in changes {
                let index = usize::from(offset) % bytes.len();
                bytes[index] = value;
            }
            if let Ok(block) = decode(&bytes).and_then(MemoryBlock::load) {
                prop_assert_eq!(block.encoded.decode_operations().unwrap().operations.len(), decided.operations.len());
            }
        }
    }
}

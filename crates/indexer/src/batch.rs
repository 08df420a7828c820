//! Turns blocks of the feed into rows.

use mergeledger_protocol::index::{Entry, EntryKind, ReferenceRow, RowPosition};
use mergeledger_types::{
    AccountId, BlockNumber, Body, BodyView, CallerData, DecidedBlock, Lineage, OperationRow,
    Posting, Settlement, SettlementAction, iter_postings,
};

use crate::checksum::{TableHashes, compute_checksum, hash_block, hash_entry, hash_reference};

/// The references of opening balances are numbered separately, so that the other rows have the same
/// positions as in the stores and cursors of 0.3.0.
const FIRST_OPENING_REFERENCE_INDEX: u32 = 1 << 31;

/// The rows of consecutive, whole blocks.
pub struct IndexBatch {
    pub(crate) lineage: Lineage,
    /// The non-empty blocks in ascending order.
    pub(crate) blocks: Vec<BlockSummary>,
    /// The first `blocks`, of which the store needs only the checksums.
    stored_block_count: usize,
    pub(crate) entry_keys: Vec<EntryKey>,
    pub(crate) entry_source: EntrySource,
    pub(crate) references: Vec<ReferenceRow>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct BlockSummary {
    pub block: BlockNumber,
    pub timestamp_micros: u64,
    pub entry_count: u32,
    pub reference_count: u32,
    opening_reference_count: u32,
    pub previous_block: BlockNumber,
    pub hashes: TableHashes,
}

impl BlockSummary {
    pub fn get_checksum(&self) -> u64 {
        compute_checksum(self.previous_block, self.hashes)
    }

    /// In the order of [`TableHashes`].
    pub fn get_row_counts(&self) -> [u64; 3] {
        [self.entry_count.into(), self.reference_count.into(), 1]
    }
}

/// Locates an entry in an [`EntrySource`], in a fifth of the entry's size.
#[derive(Clone, Copy)]
pub(crate) struct EntryKey {
    pub account: AccountId,
    /// A part is one shard's operations of one block.
    part_index: u32,
    row_index: u32,
    operation_index: u32,
    posting_index: u8,
}

/// The parts of a batch, in the feed's order.
pub(crate) struct EntrySource(Vec<DecidedBlock>);

impl IndexBatch {
    /// `parts` are in the feed's order, and hold all shards of each block.
    pub fn new(lineage: Lineage, parts: Vec<DecidedBlock>) -> Self {
        let leg_count: usize = parts.iter().map(|part| part.operations.get_max_leg_count()).sum();
        let mut batch = Self {
            lineage,
            blocks: Vec::new(),
            stored_block_count: 0,
            entry_keys: Vec::with_capacity(2 * leg_count),
            entry_source: EntrySource(Vec::new()),
            references: Vec::new(),
        };
        parts.into_iter().for_each(|part| batch.add_part(part));
        batch
    }

    /// Returns an upper bound for the memory of a batch of `parts`.
    pub(crate) fn estimate_bytes(parts: &[DecidedBlock]) -> usize {
        let estimate_part_bytes =
            |part @ DecidedBlock { operations, refusals, actual_legs, .. }: &DecidedBlock| {
                let leg_bytes = size_of::<OperationRow>() + 2 * size_of::<EntryKey>();
                let extended_bytes = size_of::<OperationRow>() + size_of::<ReferenceRow>();
                let operation_bytes = usize::from(operations.may_have_extended_bodies())
                    * extended_bytes
                    + usize::from(operations.may_have_other_bodies()) * size_of::<Body>();
                let settlement_count =
                    operations.get_rows().iter().filter(|row| row.id.is_settlement()).count();
                operations.get_max_leg_count() * leg_bytes
                    + operations.len() * operation_bytes
                    + settlement_count * size_of::<Settlement>()
                    + size_of_val(&refusals[..])
                    + size_of_val(&actual_legs[..])
                    + operations.get_memo_bytes()
                    + size_of_val(part)
            };
        parts.iter().map(estimate_part_bytes).sum()
    }

    /// `previous_block` is the last non-empty block before the batch.
    pub(crate) fn hash_blocks(&mut self, mut previous_block: BlockNumber) {
        let mut entries =
            self.entry_source.iter_entries(&self.entry_keys).map(|entry| hash_entry(&entry));
        let mut references = self.references.iter().map(hash_reference);
        for summary in &mut self.blocks {
            summary.previous_block = std::mem::replace(&mut previous_block, summary.block);
            summary.hashes = [
                entries.by_ref().take(summary.entry_count as usize).fold(0, u64::wrapping_add),
                references
                    .by_ref()
                    .take(summary.reference_count as usize)
                    .fold(0, u64::wrapping_add),
                hash_block(summary.block, summary.timestamp_micros, self.lineage),
            ];
        }
    }

    /// Returns zeros for an empty block.
    pub(crate) fn get_hashes(&self, block: BlockNumber) -> TableHashes {
        let index = self.blocks.binary_search_by_key(&block, |summary| summary.block);
        index.map_or([0; 3], |index| self.blocks[index].hashes)
    }

    /// Removes the rows of the first `block_count` blocks.
    pub(crate) fn remove_stored_rows(&mut self, block_count: usize) {
        let blocks = &self.blocks[..block_count];
        self.entry_keys
            .drain(..blocks.iter().map(|block| block.entry_count as usize).sum::<usize>());
        self.references
            .drain(..blocks.iter().map(|block| block.reference_count as usize).sum::<usize>());
        self.stored_block_count = block_count;
    }

    /// Returns the blocks whose rows are in the batch.
    pub(crate) fn get_new_blocks(&self) -> &[BlockSummary] {
        &self.blocks[self.stored_block_count..]
    }

    fn add_part(&mut self, part: DecidedBlock) {
        let DecidedBlock { block, timestamp_micros, .. } = part;
        let mut summary = (self.blocks.pop_if(|summary| summary.block == block))
            .unwrap_or(BlockSummary { block, timestamp_micros, ..BlockSummary::default() });
        let part_index = self.entry_source.0.len() as u32;
        for (operation_index, record) in (0..).zip(part.iter_records()) {
            if let reference @ 1.. = record.body.get_caller_data().reference {
                let is_opening = matches!(record.body, BodyView::Other(Body::OpenAccount(_)));
                let index = match is_opening {
                    true => FIRST_OPENING_REFERENCE_INDEX + summary.opening_reference_count,
                    false => summary.reference_count - summary.opening_reference_count,
                };
                summary.opening_reference_count += u32::from(is_opening);
                let position = RowPosition { block, index };
                let row =
                    ReferenceRow { reference, position, timestamp_micros, payment_id: record.id };
                self.references.push(row);
                summary.reference_count += 1;
            }
            for (posting_index, posting) in (0..).zip(record.iter_postings()) {
                let (account, row_index) = (posting.account, summary.entry_count);
                let key =
                    EntryKey { account, part_index, row_index, operation_index, posting_index };
                self.entry_keys.push(key);
                summary.entry_count += 1;
            }
        }
        self.blocks.push(summary);
        self.entry_source.0.push(part);
    }
}

pub fn sum_account_entries(account: AccountId, parts: Vec<DecidedBlock>) -> i128 {
    // Only a store reads the lineage.
    let IndexBatch { mut entry_keys, entry_source, .. } = IndexBatch::new(Lineage(0), parts);
    entry_keys.retain(|key| key.account == account);
    entry_source.iter_entries(&entry_keys).map(|entry| i128::from(entry.amount)).sum()
}

/// Sorts by account and position, which is the order of both stores.
pub(crate) fn sort_entry_keys(keys: &mut [EntryKey]) {
    keys.sort_unstable_by_key(|key| {
        u128::from(key.account.0) << 64
            | u128::from(key.part_index) << 32
            | u128::from(key.row_index)
    });
}

impl EntrySource {
    pub fn get_position(&self, key: &EntryKey) -> RowPosition {
        RowPosition { block: self.0[key.part_index as usize].block, index: key.row_index }
    }

    /// Sorted keys name random rows. Copying a group of rows first overlaps their cache misses.
    pub fn iter_entries(&self, keys: &[EntryKey]) -> impl ExactSizeIterator<Item = Entry> {
        const GROUP_SIZE: usize = 256;
        let get_row = |key: &EntryKey| {
            self.0[key.part_index as usize].operations.get_rows()[key.operation_index as usize]
        };
        let mut rows = Vec::new();
        keys.iter().enumerate().map(move |(index, key)| {
            if index.is_multiple_of(GROUP_SIZE) {
                rows = keys[index..].iter().take(GROUP_SIZE).map(get_row).collect();
            }
            self.create_entry(key, &rows[index % GROUP_SIZE])
        })
    }

    #[inline]
    fn create_entry(&self, key: &EntryKey, row: &OperationRow) -> Entry {
        let part = &self.0[key.part_index as usize];
        let body = part.operations.get_body(row);
        let CallerData { code, reference, memo } = body.get_caller_data();
        let mut postings = iter_postings(body, part.find_actual_legs(key.operation_index as usize));
        let Posting { account, amount, asset, counterparty, leg_index, .. } =
            postings.nth(key.posting_index.into()).expect("the key is of this source");
        Entry {
            account,
            position: self.get_position(key),
            timestamp_micros: part.timestamp_micros,
            payment_id: row.id,
            leg_index,
            amount,
            asset,
            counterparty,
            code,
            reference,
            kind: match body {
                BodyView::Other(Body::Sweep(_)) => EntryKind::Sweep,
                // A void or an expiry has no posting.
                BodyView::Other(Body::Settlement(settlement)) => match settlement.action {
                    SettlementAction::Capture { .. } => EntryKind::Capture,
                    _ => EntryKind::Refund,
                },
                _ => EntryKind::Plain,
            },
            memo: memo.into(),
            settled_payment_id: body.get_settlement().map(|settlement| settlement.parent),
        }
    }
}

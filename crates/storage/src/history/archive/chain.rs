//! Follows a shard's chain of recorded objects, and repairs it with this replica's blocks.
//!
//! A missing or corrupt object is written again if the blocks give exactly the recorded hash. Else
//! they become a *replacement*, which needs neither the lost boundaries nor the original encoding.
//! So once a link is verified, the archive has each of its blocks that is intact on this replica.

use std::cell::Cell;

use mergeledger_protocol::archive::ArchivePosition;
use mergeledger_types::{BlockNumber, Lineage};
use serde::{Deserialize, Serialize};

use super::marker::{ExpectedMarkers, create_lineage_directory};
use super::name::{HistoryObjectId, RepairKind, RepairListing};
use super::object::{
    HistoryObject, HistoryObjectHeader, ReadDepth, UNKNOWN_HASH, encode_object, is_hash_compatible,
};
use crate::history::ShardStore;
use crate::history::export::BlockSequence;
use crate::history::files::BlockRange;
use crate::{ObjectStore, StorageError};

/// Bounds the memory of a repair. It exceeds the default size of an object.
const MAX_REPAIR_BYTES: u64 = 48 << 20;

/// A shard's chain, as far as the sequencer has recorded it.
#[derive(Clone, Copy, Debug)]
pub struct RecordedChain {
    pub lineage: Lineage,
    pub end: ArchivePosition,
    /// See [`ExpectedMarkers::head_number`].
    pub head_number: u64,
}

/// The start of a link. The default is the start of the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainCursor {
    /// The end of the previous link.
    pub(super) block: BlockNumber,
    pub(super) hash: u64,
}

impl ChainCursor {
    /// Within the chain, the link that starts with `first_block` may have any predecessor.
    pub fn new(first_block: BlockNumber) -> Self {
        let block = first_block.saturating_sub(1);
        Self { block, hash: if block.0 == 0 { 0 } else { UNKNOWN_HASH } }
    }

    pub fn get_next_block(self) -> BlockNumber {
        self.block + 1
    }

    /// Returns the end of the previous link.
    pub fn to_position(self) -> ArchivePosition {
        ArchivePosition { block: self.block, object_block: self.block, object_hash: self.hash }
    }
}

pub(super) enum ChainLink {
    /// An original object, or a replacement.
    Object { id: HistoryObjectId, header: HistoryObjectHeader, was_repaired: bool },
    /// Blocks that are intact neither in the archive nor on this replica.
    Gap { id: HistoryObjectId, last_block: BlockNumber, cause: StorageError },
}

impl ChainLink {
    pub fn get_next_cursor(&self) -> ChainCursor {
        match self {
            Self::Object { header, .. } => {
                ChainCursor { block: header.last_block, hash: header.hash }
            }
            Self::Gap { last_block, .. } => ChainCursor::new(*last_block + 1),
        }
    }
}

/// What the catalog and the sequencer state about the object at a cursor.
#[derive(Clone, Copy)]
struct ExpectedObject {
    id: HistoryObjectId,
    previous_hash: u64,
    hash: u64,
    /// No later block is recorded under the lineage of `id`.
    max_block: BlockNumber,
}

pub(super) struct ChainReader<'a> {
    store: &'a ShardStore,
    pub archive: &'a dyn ObjectStore,
    chain: RecordedChain,
    /// The header that confirmed the previous link, and is normally needed next.
    successor: Cell<Option<(HistoryObjectId, HistoryObjectHeader)>>,
}

impl<'a> ChainReader<'a> {
    pub fn new(store: &'a ShardStore, chain: RecordedChain) -> Result<Self, StorageError> {
        let (lineage, shard) = (chain.lineage, store.get_files().shard);
        let id = HistoryObjectId { lineage, shard, first_block: BlockNumber(1) };
        Ok(Self {
            store,
            archive: store.get_files().get_archive(id)?,
            chain,
            successor: Cell::new(None),
        })
    }

    /// Returns the link that contains `block`, which must be recorded and follow `cursor`.
    pub fn read_link_of_block(
        &self,
        mut cursor: ChainCursor,
        block: BlockNumber,
        depth: ReadDepth,
    ) -> Result<ChainLink, StorageError> {
        let (first, last) = (cursor.block + 1, self.chain.end.object_block);
        assert!((first..=last).contains(&block), "block {block} is outside {first} to {last}");
        loop {
            let link = self.read_link(cursor, depth)?;
            cursor = link.get_next_cursor();
            if cursor.block >= block {
                return Ok(link);
            }
        }
    }

    /// Returns a cursor shortly before `block`.
    pub fn find_cursor(&self, block: BlockNumber) -> Result<ChainCursor, StorageError> {
        let catalog_block = block.min(self.store.get_first_local_block()).saturating_sub(1);
        let cursor = match self.store.find_catalog_entry(catalog_block)? {
            Some((_, entry)) if entry.next_cursor.block > catalog_block => {
                return self.find_cursor(entry.object.first_block);
            }
            entry => entry.map_or_else(ChainCursor::default, |(_, entry)| entry.next_cursor),
        };
        if catalog_block + 1 == block {
            return Ok(cursor);
        }
        // The hash of the preceding object is needed to write the object of `block` again.
        let id = self.find_expected_object(ChainCursor { block, ..cursor })?.id;
        let mut first_blocks = id.list_first_blocks(self.archive)?;
        let listing = RepairListing::read(self.archive, id)?;
        first_blocks.extend(listing.iter_ranges(RepairKind::Replacement).map(|range| range.first));
        first_blocks.retain(|first_block| (cursor.block + 2..block).contains(first_block));
        Ok(first_blocks.into_iter().max().map_or(cursor, ChainCursor::new))
    }

    fn read_link(&self, cursor: ChainCursor, depth: ReadDepth) -> Result<ChainLink, StorageError> {
        let expected @ ExpectedObject { id, .. } = self.find_expected_object(cursor)?;
        let cause = match self.read_object(expected, depth) {
            Ok(header) => return Ok(ChainLink::Object { id, header, was_repaired: false }),
            Err(error) if error.is_object_loss() => error,
            Err(error) => return Err(error),
        };
        self.check_markers()?;
        // The markers prove the mount, so a missing directory of inherited history is a loss too.
        if id.lineage != self.chain.lineage {
            create_lineage_directory(self.archive, id.lineage)?;
            // The directory may have been created after a loss of the mount.
            self.check_markers()?;
        }
        let mut range = BlockRange { first: id.first_block, last: self.find_lineage_end(id)? };
        range.last = range.find_prefix_end(id.list_first_blocks(self.archive)?);
        let listing = RepairListing::read(self.archive, id)?;
        let repair_range = BlockRange { last: range.last.min(expected.max_block), ..range };
        match self.store.read_held_blocks(repair_range, MAX_REPAIR_BYTES)? {
            Some(sequence) if sequence.range.first == range.first => {
                self.write_blocks(expected, &listing, sequence, repair_range.last)?;
                let header = self.read_object(expected, ReadDepth::Content)?;
                Ok(ChainLink::Object { id, header, was_repaired: true })
            }
            mut sequence => {
                if sequence.is_none() && repair_range != range {
                    sequence = self.store.read_held_blocks(range, MAX_REPAIR_BYTES)?;
                }
                range.last = range.find_prefix_end(sequence.map(|sequence| sequence.range.first));
                Ok(ChainLink::Gap { id, last_block: listing.find_gap_end(range), cause })
            }
        }
    }

    /// Returns the last block of the chain that is recorded under the lineage of `id`.
    fn find_lineage_end(&self, id: HistoryObjectId) -> Result<BlockNumber, StorageError> {
        let (mut low, mut high) = (id.first_block, self.chain.end.object_block);
        // The entries of an inherited lineage are consecutive.
        while id.lineage != self.chain.lineage && low < high {
            let middle = BlockNumber((low.0 + high.0).div_ceil(2));
            match self.store.find_catalog_entry(middle)? {
                Some((_, entry)) if entry.object.lineage == id.lineage => low = middle,
                _ => high = middle.saturating_sub(1),
            }
        }
        Ok(high)
    }

    pub fn check_markers(&self) -> Result<(), StorageError> {
        let RecordedChain { lineage, head_number, .. } = self.chain;
        ExpectedMarkers { lineage, head_number }.check_archive(self.archive)
    }

    /// A restored shard's catalog may start with objects of other lineages.
    fn find_expected_object(&self, cursor: ChainCursor) -> Result<ExpectedObject, StorageError> {
        let (RecordedChain { lineage, end, .. }, first_block) = (self.chain, cursor.block + 1);
        let mut expected = ExpectedObject {
            id: HistoryObjectId { lineage, shard: self.store.get_files().shard, first_block },
            previous_hash: cursor.hash,
            hash: UNKNOWN_HASH,
            max_block: end.object_block,
        };
        let Some((_, entry)) = self.store.find_catalog_entry(first_block)? else {
            return Ok(expected);
        };
        expected.id.lineage = entry.object.lineage;
        if entry.object == expected.id {
            expected.hash = entry.object_hash;
        }
        // No segment has split an inherited object, so its entry ends with it.
        if entry.object.lineage != lineage {
            expected.max_block = entry.blocks.last;
        }
        Ok(expected)
    }

    fn read_object(
        &self,
        expected: ExpectedObject,
        depth: ReadDepth,
    ) -> Result<HistoryObjectHeader, StorageError> {
        self.read_original(expected, depth).or_else(|error| {
            let ExpectedObject { id, max_block, .. } = expected;
            HistoryObjectHeader::read_replacement(self.archive, id, max_block, depth, error)
                .map(|(header, _)| header)
        })
    }

    fn read_original(
        &self,
        ExpectedObject { id, previous_hash, hash, .. }: ExpectedObject,
        depth: ReadDepth,
    ) -> Result<HistoryObjectHeader, StorageError> {
        let name = id.to_name();
        let header = match self.successor.take() {
            Some((other_id, header)) if other_id == id && depth == ReadDepth::Directory => header,
            _ => HistoryObjectHeader::read(self.archive, &name, id.first_block, depth)?.0,
        };
        if !is_hash_compatible(header.previous_hash, previous_hash) {
            return Err(name.create_corruption_error("it does not continue the previous object"));
        }
        let hash = self.find_recorded_hash(hash, header.last_block)?;
        if hash == UNKNOWN_HASH && depth == ReadDepth::Content {
            self.duplicate_unconfirmed_object(id, header.last_block)?;
        }
        is_hash_compatible(header.hash, hash).then_some(header).ok_or(name.create_hash_error())
    }

    /// A delayed upload may have created the object after the loss of the recorded one. Siblings'
    /// catalogs then reject it, but accept a replacement.
    fn duplicate_unconfirmed_object(
        &self,
        id: HistoryObjectId,
        last_block: BlockNumber,
    ) -> Result<(), StorageError> {
        let last = last_block.min(self.chain.end.object_block);
        let range = BlockRange { first: id.first_block, last };
        let Some(sequence) = self.store.read_held_blocks(range, MAX_REPAIR_BYTES)? else {
            return Ok(());
        };
        let listing = RepairListing::read(self.archive, id)?;
        if listing.iter_ranges(RepairKind::Replacement).all(|range| range != sequence.range) {
            self.check_markers()?;
            self.write_replacement(&listing, sequence)?;
        }
        Ok(())
    }

    /// Returns the hash of the object that ends with `last_block`, according to the catalog, the
    /// sequencer or its successor.
    fn find_recorded_hash(
        &self,
        catalog_hash: u64,
        last_block: BlockNumber,
    ) -> Result<u64, StorageError> {
        if catalog_hash != UNKNOWN_HASH {
            return Ok(catalog_hash);
        }
        if last_block >= self.chain.end.object_block {
            return Ok(self.chain.end.object_hash);
        }
        let cursor = ChainCursor { block: last_block, hash: UNKNOWN_HASH };
        let id = self.find_expected_object(cursor)?.id;
        let header = match HistoryObject::read_header(self.archive, id) {
            Err(error) if error.is_object_loss() => return Ok(UNKNOWN_HASH),
            result => result?,
        };
        let hash = header.previous_hash;
        self.successor.set(Some((id, header)));
        Ok(hash)
    }

    fn write_blocks(
        &self,
        expected: ExpectedObject,
        listing: &RepairListing,
        sequence: BlockSequence,
        gap_end: BlockNumber,
    ) -> Result<(), StorageError> {
        let (name, BlockSequence { range, blocks }) = (expected.id.to_name(), &sequence);
        tracing::warn!(object_name = name.0, last_block = %range.last, "repairing the archive");
        // The recorded hash also proves that the blocks after those of this replica are empty.
        for last_block in std::collections::BTreeSet::from([range.last, gap_end]) {
            let (bytes, hash) = encode_object(&name, last_block, expected.previous_hash, blocks);
            if hash == self.find_recorded_hash(expected.hash, last_block)? {
                return name.overwrite_object(self.archive, bytes);
            }
        }
        self.write_replacement(listing, sequence)
    }

    fn write_replacement(
        &self,
        listing: &RepairListing,
        BlockSequence { range, blocks }: BlockSequence,
    ) -> Result<(), StorageError> {
        let name = listing.format_name(RepairKind::Replacement, range);
        let (bytes, _) = encode_object(&name, range.last, UNKNOWN_HASH, &blocks);
        name.overwrite_object(self.archive, bytes)
    }
}

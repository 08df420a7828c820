//! Blocks that neither the archive nor a replica has.
//!
//! A replica's catalog and index still tell which IDs those blocks may hold. It publishes that as an
//! *ID list*, from which a new replica builds its index. So only those IDs wait, on every replica.

use std::io;

use bytes::{BufMut, Bytes};
use mergeledger_protocol::archive::ArchivePosition;
use mergeledger_protocol::{decode, encode};
use mergeledger_types::{BlockNumber, PaymentId};
use serde::{Deserialize, Serialize};

use super::id_digest::verify_saved_ids;
use super::marker::check_lineage_exists;
use super::name::{HistoryObjectId, RepairKind, RepairListing};
use super::object::{HistoryObject, UNKNOWN_HASH};
use super::upload::ArchiveTask;
use crate::history::ShardStore;
use crate::history::files::BlockRange;
use crate::history::key::{IndexEntry, KeyRange, MAX_BLOCK};
use crate::{ArchiveFailure, ObjectStore, StorageError};

/// Bounds the size of a list. Catalog entries without outliers do not count.
const MAX_LIST_OBJECT_COUNT: usize = 8;

/// Every ID of its blocks is in `dense_ranges` or in `index_entries`.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct IdList {
    pub dense_ranges: Vec<(BlockRange, KeyRange)>,
    pub index_entries: Vec<u128>,
}

impl IdList {
    /// Returns an intact list that contains `block`, and its blocks.
    pub fn find(
        archive: &dyn ObjectStore,
        listing: &RepairListing,
        block: BlockNumber,
    ) -> Result<Option<(BlockRange, Self)>, StorageError> {
        listing.read_intact_object(RepairKind::IdList, block, |name, _| {
            let bytes = archive.read_object(&name.0).map_err(|error| {
                name.create_error(match error.kind() {
                    // `EIO` may be transient, and the list that would replace this one may omit IDs.
                    io::ErrorKind::InvalidData => ArchiveFailure::Unavailable(error),
                    _ => error.into(),
                })
            })?;
            let (payload, _) = (bytes.split_last_chunk())
                .filter(|(payload, hash)| name.compute_hash(payload).to_le_bytes() == **hash)
                .ok_or_else(|| name.create_corruption_error("checksum mismatch"))?;
            decode(payload).map_err(|error| name.create_corruption_error(error))
        })
    }

    /// Like [`Self::find`] for the first block of `range`, but fails without a list.
    pub fn read(
        archive: &dyn ObjectStore,
        listing: &RepairListing,
        range: BlockRange,
    ) -> Result<(BlockRange, Self), StorageError> {
        Self::find(archive, listing, range.first)?.ok_or_else(|| {
            let listed =
                listing.iter_ranges(RepairKind::IdList).find(|it| it.contains_block(range.first));
            let name = listing.format_name(RepairKind::IdList, listed.unwrap_or(range));
            match listed {
                Some(_) => name.create_corruption_error("it is not a valid ID list"),
                None => name.create_error(ArchiveFailure::Missing),
            }
        })
    }

    fn write_object(
        &self,
        archive: &dyn ObjectStore,
        listing: &RepairListing,
        blocks: BlockRange,
    ) -> Result<(), StorageError> {
        let (name, mut bytes) = (listing.format_name(RepairKind::IdList, blocks), encode(self));
        bytes.put_u64_le(name.compute_hash(&bytes));
        name.overwrite_object(archive, bytes.into())
    }
}

impl ShardStore {
    /// Lists the IDs of the lost blocks in `range`, as far as this replica has indexed them.
    pub(super) fn write_id_lists(
        &self,
        archive: &dyn ObjectStore,
        listing: &RepairListing,
        mut range: BlockRange,
    ) -> Result<(), StorageError> {
        while let Some(unlisted) = find_unlisted_blocks(archive, listing, range)?
            && let Some((blocks, list)) = self.create_id_list(unlisted)?
        {
            list.write_object(archive, listing, blocks)?;
            range.first = blocks.last + 1;
        }
        Ok(())
    }

    /// For a copy of the history under `task.lineage` whose next block is unreadable: declares it lost
    /// there too, with its IDs. Returns the copy's new end, or `None` unless that loss is declared.
    pub fn copy_declared_loss(
        &self,
        archive: &dyn ObjectStore,
        ArchiveTask { lineage, base, watermark, .. }: ArchiveTask,
    ) -> Result<Option<ArchivePosition>, StorageError> {
        let first = base.block + 1;
        let Some((_, entry)) = self.find_catalog_entry(first)? else { return Ok(None) };
        let listing = RepairListing::read(archive, entry.object)?;
        let mut declarations = listing.iter_ranges(RepairKind::LossDeclaration);
        let declared = declarations.find(|range| range.contains_block(first));
        let Some((declared, (listed, mut list))) =
            declared.zip(IdList::find(archive, &listing, first)?)
        else {
            return Ok(None);
        };
        let mut range = BlockRange { first, last: watermark };
        range =
            [declared, listed, entry.blocks].into_iter().fold(range, BlockRange::intersect_range);
        range.last = range.find_prefix_end(entry.object.list_first_blocks(archive)?);
        range.last = listing.find_gap_end(range);

        list.index_entries.retain(|&it| range.contains_block(IndexEntry(it).get_block()));
        list.dense_ranges.retain(|(blocks, _)| blocks.intersects_range(&(first..=range.last)));
        // An operator's list may omit IDs that only these ranges keep in use.
        list.dense_ranges.extend(entry.dense_ranges.iter().map(|&keys| (range, keys)));
        // The empty blocks before `first` belong to no object yet.
        range.first = base.object_block + 1;
        let listing = RepairListing::read(archive, HistoryObjectId { lineage, ..entry.object })?;
        list.write_object(archive, &listing, range)?;
        write_declaration(archive, &listing, range)?;
        Ok(Some(ArchivePosition {
            block: range.last,
            object_block: range.last,
            object_hash: UNKNOWN_HASH,
        }))
    }

    /// Returns a prefix of `range` and its list, unless the catalog or the index lacks that prefix.
    fn create_id_list(
        &self,
        range: BlockRange,
    ) -> Result<Option<(BlockRange, IdList)>, StorageError> {
        self.read_view(|files, view| {
            let (mut list, mut last_block, mut object_count) = (IdList::default(), None, 0);
            for (_, entry) in view.catalog.load_first_entries(files, range)? {
                let blocks = entry.blocks.intersect_range(range);
                let has_outliers = !entry.outlier_blocks.is_empty();
                object_count += usize::from(has_outliers);
                let unindexed = view.catalog.find_unindexed_range(&(blocks.first..=blocks.last));
                if has_outliers && unindexed.is_some() || object_count > MAX_LIST_OBJECT_COUNT {
                    break;
                }
                list.dense_ranges.extend(entry.dense_ranges.iter().map(|&keys| (blocks, keys)));
                last_block = Some(blocks.last);
            }
            let Some(last) = last_block else { return Ok(None) };
            let blocks = BlockRange { last, ..range };
            for run in view.runs.iter().filter(|_| object_count > 0) {
                if run.blocks.intersects_range(&(blocks.first..=last)) {
                    let entries = run.create_reader(files).read_entries_of_blocks(blocks)?;
                    list.index_entries.extend(entries.iter().map(|entry| entry.0));
                }
            }
            Ok(Some((blocks, list)))
        })
    }
}

/// Returns the first consecutive blocks of `range` that no intact list contains.
fn find_unlisted_blocks(
    archive: &dyn ObjectStore,
    listing: &RepairListing,
    mut range: BlockRange,
) -> Result<Option<BlockRange>, StorageError> {
    while range.first <= range.last {
        let Some((blocks, _)) = IdList::find(archive, listing, range.first)? else {
            let first_blocks = listing.iter_ranges(RepairKind::IdList).map(|range| range.first);
            return Ok(Some(BlockRange { last: range.find_prefix_end(first_blocks), ..range }));
        };
        range.first = blocks.last + 1;
    }
    Ok(None)
}

/// Returns the first block of `range` that no operator has declared lost.
pub(super) fn find_undeclared_block(
    listing: &RepairListing,
    mut range: BlockRange,
) -> Option<BlockNumber> {
    let iter_declarations = || listing.iter_ranges(RepairKind::LossDeclaration);
    while let Some(declared) = iter_declarations().find(|it| it.contains_block(range.first)) {
        range.first = (declared.last < range.last).then(|| declared.last + 1)?;
    }
    Some(range.first)
}

#[derive(Debug, thiserror::Error)]
pub enum DeclarationError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "blocks {first_block} to {last_block} are not an ascending range within 1 to {MAX_BLOCK}"
    )]
    InvalidRange { first_block: BlockNumber, last_block: BlockNumber },
    #[error("block {0} is intact in the archive")]
    IntactBlock(BlockNumber),
    #[error(
        "the last block is {last_block}, but block {recorded_block} is the last one that is known \
         to have been in an object of that shard; pass the block that `mergeledger status` names"
    )]
    UnrecordedBlock { last_block: BlockNumber, recorded_block: BlockNumber },
    #[error("no replica has listed the IDs of blocks {first_block} to {last_block}")]
    UnknownIds { first_block: BlockNumber, last_block: BlockNumber },
    #[error(
        "the archive has no ID digest for block {first_block}, so the saved IDs of blocks \
         {first_block} to {last_block} cannot be verified; put back the object, or start a node \
         that has the shard's index"
    )]
    UnverifiableIds { first_block: BlockNumber, last_block: BlockNumber },
    #[error(
        "the {saved_count} saved IDs of the shard's blocks {first_block} to {last_block} are not \
         the {expected_count} IDs that those blocks had; pass an unfiltered export of these blocks"
    )]
    WrongIds {
        first_block: BlockNumber,
        last_block: BlockNumber,
        expected_count: u64,
        saved_count: u64,
    },
}

/// Fails if the archive has one of the blocks from `id` through `last_block`.
pub fn check_blocks_are_missing(
    archive: &dyn ObjectStore,
    id: HistoryObjectId,
    last_block: BlockNumber,
) -> Result<(), DeclarationError> {
    let range = BlockRange { first: id.first_block, last: last_block };
    if range.first.0 == 0 || !(range.first..=MAX_BLOCK).contains(&last_block) {
        return Err(DeclarationError::InvalidRange { first_block: range.first, last_block });
    }
    check_lineage_exists(archive, id.lineage)?;
    let has_block = |first_block, block| {
        let id = HistoryObjectId { first_block, ..id };
        match HistoryObject::read_or_replacement(archive, id, last_block) {
            Err(error) if error.is_object_loss() => Ok(false),
            result => result.map(|object| object.last_block >= block),
        }
    };
    let mut first_blocks = id.list_first_blocks(archive)?;
    let previous_block = first_blocks.iter().copied().filter(|&it| it < range.first).max();
    let listing = RepairListing::read(archive, id)?;
    first_blocks.extend(listing.iter_ranges(RepairKind::Replacement).map(|range| range.first));
    first_blocks.retain(|&first_block| range.contains_block(first_block));
    for first_block in previous_block.into_iter().chain([range.first]).chain(first_blocks) {
        let block = first_block.max(range.first);
        if has_block(first_block, block)? {
            return Err(DeclarationError::IntactBlock(block));
        }
    }
    Ok(())
}

/// Records that the blocks from `id` through `last_block` are lost, so that nodes stop reporting them.
///
/// The shard's objects are known to be recorded through `recorded_block`, or up to the start of its
/// last one. A later block may get an object and IDs after the declaration, so it is refused.
///
/// `saved_ids` are used for the blocks that have no ID list, and must match their
/// [ID digests](super::id_digest). They must be of the shard of `id`.
pub fn declare_blocks_lost(
    archive: &dyn ObjectStore,
    id: HistoryObjectId,
    last_block: BlockNumber,
    recorded_block: BlockNumber,
    saved_ids: Option<&[(PaymentId, BlockNumber)]>,
) -> Result<(), DeclarationError> {
    check_blocks_are_missing(archive, id, last_block)?;
    let object_ends = id.list_first_blocks(archive)?.into_iter().map(|it| it.saturating_sub(1));
    let recorded_block = object_ends.fold(recorded_block, Ord::max);
    if last_block > recorded_block {
        return Err(DeclarationError::UnrecordedBlock { last_block, recorded_block });
    }
    let range = BlockRange { first: id.first_block, last: last_block };
    let listing = RepairListing::read(archive, id)?;
    let mut remainder = range;
    while let Some(blocks) = find_unlisted_blocks(archive, &listing, remainder)? {
        let (first_block, last_block) = (blocks.first, blocks.last);
        let ids = saved_ids.ok_or(DeclarationError::UnknownIds { first_block, last_block })?;
        verify_saved_ids(archive, id, blocks, ids)?;
        let index_entries = (ids.iter().filter(|(_, block)| blocks.contains_block(*block)))
            .flat_map(|&(id, block)| IndexEntry::iter_lost_entries(id, block).map(|it| it.0))
            .collect();
        IdList { index_entries, ..IdList::default() }.write_object(archive, &listing, blocks)?;
        remainder.first = last_block + 1;
    }
    Ok(write_declaration(archive, &listing, range)?)
}

fn write_declaration(
    archive: &dyn ObjectStore,
    listing: &RepairListing,
    range: BlockRange,
) -> Result<(), StorageError> {
    let content = Bytes::from_static(b"An operator has declared these blocks lost.\n");
    listing.format_name(RepairKind::LossDeclaration, range).overwrite_object(archive, content)
}

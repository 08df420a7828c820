//! Starts the history of a restored shard with objects of its origin, as if they had been deleted.

use mergeledger_types::{BlockNumber, ShardId};

use super::catalog::{Catalog, CatalogEntry};
use super::chain::ChainCursor;
use super::deletion::{create_entry_from_object, merge_ranges};
use super::loss::IdList;
use super::name::{HistoryObjectId, RepairListing};
use super::object::{HistoryObjectHeader, UNKNOWN_HASH};
use crate::StorageError;
use crate::history::Store;
use crate::history::files::{BlockRange, ShardFiles};
use crate::history::key::IndexEntry;

/// The shard must have no files, and must not be open.
pub struct CatalogWriter {
    files: ShardFiles,
    catalog: Catalog,
}

impl CatalogWriter {
    pub fn new(store: &Store, shard: ShardId) -> Self {
        Self { files: store.get_shard_files(shard), catalog: Catalog::default() }
    }

    /// `objects` must continue the chain from block 1. The index is built once the shard is open.
    pub fn append_objects(
        &mut self,
        objects: &[(HistoryObjectId, HistoryObjectHeader)],
    ) -> Result<(), StorageError> {
        let convert_object = |(id, object): &(HistoryObjectId, HistoryObjectHeader)| {
            let blocks = BlockRange { first: id.first_block, last: object.last_block };
            create_entry_from_object(*id, object, blocks)
        };
        for objects in objects.chunks(self.files.options.catalog_file_entry_count) {
            let entries = objects.iter().map(convert_object).collect::<Result<_, _>>()?;
            self.append_entries(entries)?;
        }
        Ok(())
    }

    /// Continues the chain with blocks that are declared lost. The IDs that they may hold stay in use.
    pub fn append_lost_blocks(
        &mut self,
        mut id: HistoryObjectId,
        last_block: BlockNumber,
    ) -> Result<(), StorageError> {
        let listing = RepairListing::read(self.files.get_archive(id)?, id)?;
        while id.first_block <= last_block {
            let remainder = BlockRange { first: id.first_block, last: last_block };
            let (listed_blocks, list) =
                IdList::read(self.files.get_archive(id)?, &listing, remainder)?;
            let blocks = remainder.intersect_range(listed_blocks);
            let outlier_blocks =
                list.index_entries.iter().map(|&entry| IndexEntry(entry).get_block());
            let outlier_blocks = outlier_blocks.filter(|&block| blocks.contains_block(block));
            let outlier_range = outlier_blocks.clone().min().zip(outlier_blocks.max());
            self.append_entries(vec![CatalogEntry {
                blocks,
                object: id,
                object_hash: UNKNOWN_HASH,
                next_cursor: ChainCursor { block: blocks.last, hash: UNKNOWN_HASH },
                dense_ranges: merge_ranges(list.dense_ranges.iter().map(|&(_, keys)| keys)),
                outlier_blocks: Vec::from_iter(
                    outlier_range.map(|(first, last)| BlockRange { first, last }),
                ),
                has_unindexed_outliers: true,
            }])?;
            id.first_block = blocks.last + 1;
        }
        Ok(())
    }

    fn append_entries(&mut self, entries: Vec<CatalogEntry>) -> Result<(), StorageError> {
        let replaced_file = self.catalog.append_entries(&self.files, entries)?;
        replaced_file.map_or(Ok(()), |kind| self.files.remove_file(kind))
    }
}

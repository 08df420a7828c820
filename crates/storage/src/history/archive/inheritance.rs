//! Starts the history of a restored shard with objects of its origin, as if they had been deleted.

use mergeledger_types::ShardId;

use super::catalog::Catalog;
use super::deletion::create_entry_from_object;
use super::name::HistoryObjectId;
use super::object::HistoryObjectHeader;
use crate::StorageError;
use crate::history::Store;
use crate::history::files::{BlockRange, ShardFiles};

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
            let replaced_file = self.catalog.append_entries(&self.files, entries)?;
            replaced_file.map(|kind| self.files.remove_file(kind)).transpose()?;
        }
        Ok(())
    }
}

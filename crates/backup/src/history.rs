//! Reads one shard's chain of history objects, and verifies that it has no gap.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::ensure;
use mergeledger_archive::Archive;
use mergeledger_protocol::archive::ArchivePosition;
use mergeledger_storage::{
    CatalogWriter, HistoryObject, HistoryObjectHeader, HistoryObjectId, StorageError,
    is_hash_compatible,
};
use mergeledger_types::{BlockNumber, DecidedBlock, ShardId};

use crate::objects::{BackupObjects, RestorePoint};
use crate::parallel::{REQUEST_THREAD_COUNT, map_in_parallel};

/// Bounds the memory of the objects' directories.
const HEADER_BATCH_OBJECT_COUNT: usize = 256;

#[derive(Clone, Copy)]
pub struct ShardHistory<'a> {
    pub archive: &'a Archive,
    pub point: &'a RestorePoint,
    pub shard: ShardId,
}

/// Where the next object starts.
struct Cursor {
    first_block: BlockNumber,
    /// `None` if reading starts within the chain.
    previous_hash: Option<u64>,
}

impl Cursor {
    fn new(first_block: BlockNumber) -> Self {
        Self { first_block, previous_hash: (first_block.0 == 1).then_some(0) }
    }

    /// Fails unless the object `id` continues the chain towards `end`.
    fn pass_object(
        &mut self,
        id: HistoryObjectId,
        (last_block, hash, previous_hash): (BlockNumber, u64, u64),
        end: ArchivePosition,
    ) -> anyhow::Result<()> {
        ensure!(
            self.previous_hash.is_none_or(|expected| is_hash_compatible(previous_hash, expected))
                && (last_block < end.object_block || is_hash_compatible(hash, end.object_hash)),
            "archive object {} is corrupt: it is not the one that the cluster verified",
            id.format_name()
        );
        *self = Self { first_block: last_block + 1, previous_hash: Some(hash) };
        Ok(())
    }
}

impl ShardHistory<'_> {
    /// Yields the non-empty blocks in ascending order. After an error it must not be used.
    pub fn read_blocks(
        self,
        blocks: RangeInclusive<BlockNumber>,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<DecidedBlock>>> {
        let (end, last_block) = (self.get_end(), *blocks.end());
        let mut cursor = Cursor::new(self.find_object_start(*blocks.start())?);
        let mut read_object = move || {
            if cursor.first_block > end.object_block.min(last_block) {
                return Ok(None);
            }
            let id = self.get_object_id(cursor.first_block);
            let object =
                HistoryObject::read_or_replacement(self.archive, id, self.find_lineage_end(id))?;
            cursor.pass_object(id, (object.last_block, object.hash, object.previous_hash), end)?;
            Ok(Some(object))
        };
        Ok(std::iter::from_fn(move || read_object().transpose()).flat_map(move |result| {
            let (decoded, error) = match result {
                Ok(object) => (Some(object.into_blocks(blocks.clone())), None),
                Err(error) => (None, Some(Err(error))),
            };
            decoded.into_iter().flatten().map(Ok).chain(error)
        }))
    }

    /// Returns the end of the last object that has no block after `block`.
    pub fn find_fork(self, block: BlockNumber) -> anyhow::Result<ArchivePosition> {
        let end = self.get_end();
        if end.object_block <= block {
            return Ok(ArchivePosition { block: end.object_block, ..end });
        }
        let id = self.get_object_id(self.find_object_start(block + 1)?);
        let object_hash = self.read_header(id, end)?.previous_hash;
        let block = id.first_block.saturating_sub(1);
        Ok(ArchivePosition { block, object_block: block, object_hash })
    }

    /// Catalogs the objects through `fork`, of which it reads only the directories.
    pub fn write_catalog(
        self,
        fork: ArchivePosition,
        mut writer: CatalogWriter,
    ) -> anyhow::Result<()> {
        let mut ids = self.list_objects()?;
        ids.retain(|id| id.first_block <= fork.object_block);
        let mut cursor = Cursor::new(BlockNumber(1));
        while cursor.first_block <= fork.object_block {
            // The listing only prefetches: replacements are not in it, and may span listed objects.
            let ids = &ids[ids.partition_point(|id| id.first_block < cursor.first_block)..];
            let ids = &ids[..ids.len().min(HEADER_BATCH_OBJECT_COUNT)];
            let mut headers =
                BTreeMap::from_iter(map_in_parallel(ids, REQUEST_THREAD_COUNT, |&id| {
                    Ok((id.first_block, self.read_header(id, fork)))
                })?);
            let mut objects = Vec::new();
            while cursor.first_block <= fork.object_block
                && objects.len() < HEADER_BATCH_OBJECT_COUNT
            {
                let id = self.get_object_id(cursor.first_block);
                let header = headers
                    .remove(&id.first_block)
                    .unwrap_or_else(|| self.read_header(id, fork))?;
                cursor.pass_object(
                    id,
                    (header.last_block, header.hash, header.previous_hash),
                    fork,
                )?;
                objects.push((id, header));
            }
            writer.append_objects(&objects)?;
        }
        Ok(())
    }

    fn read_header(
        self,
        id: HistoryObjectId,
        end: ArchivePosition,
    ) -> Result<HistoryObjectHeader, StorageError> {
        let max_block = self.find_lineage_end(id).min(end.object_block);
        HistoryObject::read_header_or_replacement(self.archive, id, max_block)
    }

    /// An origin's replacement may continue with blocks after the fork.
    fn find_lineage_end(self, id: HistoryObjectId) -> BlockNumber {
        let owner = self.point.inherited.iter().find(|owner| owner.id == id.lineage);
        owner.map_or(self.get_end().object_block, |owner| owner.last_blocks[self.shard.to_index()])
    }

    /// Later objects are unverified.
    fn get_end(self) -> ArchivePosition {
        self.point.positions[self.shard.to_index()]
    }

    fn get_object_id(self, first_block: BlockNumber) -> HistoryObjectId {
        let mut inherited = self.point.inherited.iter();
        let owner = inherited.find(|owner| first_block <= owner.last_blocks[self.shard.to_index()]);
        let lineage = owner.map_or(self.point.id, |owner| owner.id);
        HistoryObjectId { lineage, shard: self.shard, first_block }
    }

    /// Returns the first block of the object that has `block`, or `block` if no object can.
    fn find_object_start(self, block: BlockNumber) -> anyhow::Result<BlockNumber> {
        if block.0 <= 1 || block > self.get_end().object_block {
            return Ok(block);
        }
        let id = self.list_objects()?.into_iter().rfind(|id| id.first_block <= block);
        Ok(id.map_or(BlockNumber(1), |id| id.first_block))
    }

    /// Returns the objects in ascending order, without those that an origin wrote after its fork.
    fn list_objects(self) -> anyhow::Result<Vec<HistoryObjectId>> {
        let mut ids = Vec::new();
        for id in self.point.inherited.iter().map(|owner| owner.id).chain([self.point.id]) {
            let blocks =
                BackupObjects { archive: self.archive, id }.list_history_objects(self.shard)?;
            let listed = blocks.into_iter().map(|block| self.get_object_id(block));
            ids.extend(listed.filter(|object| object.lineage == id));
        }
        Ok(ids)
    }
}

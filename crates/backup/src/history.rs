//! Reads one shard's chain of history objects, and verifies that its only gaps are declared losses.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use mergeledger_archive::{Archive, ObjectEntry};
use mergeledger_protocol::archive::{ArchivePosition, ShardBlocks};
use mergeledger_storage::{
    ArchiveFailure, CatalogWriter, HistoryObject, HistoryObjectHeader, HistoryObjectId,
    StorageError, is_hash_compatible,
};
use mergeledger_types::{BlockNumber, DecidedBlock, ShardId};
use serde::{Deserialize, Serialize};

use crate::objects::{BackupObjects, RestorePoint};
use crate::parallel::{REQUEST_THREAD_COUNT, map_in_parallel};

/// Bounds the memory of the objects' directories.
const HEADER_BATCH_OBJECT_COUNT: usize = 256;

#[derive(Clone, Copy)]
pub struct ShardHistory<'a> {
    pub archive: &'a Archive,
    pub point: &'a RestorePoint,
    /// Declared, of any shard.
    pub losses: &'a [ShardBlocks],
    pub shard: ShardId,
}

/// Where the next object starts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cursor {
    pub first_block: BlockNumber,
    /// `None` if reading starts within the chain.
    previous_hash: Option<u64>,
}

impl Cursor {
    pub fn new(first_block: BlockNumber) -> Self {
        Self { first_block, previous_hash: (first_block.0 == 1).then_some(0) }
    }

    /// Fails unless the object `id` continues the chain towards `end`.
    fn pass_object(
        &mut self,
        id: HistoryObjectId,
        (last_block, hash, previous_hash): (BlockNumber, u64, u64),
        end: ArchivePosition,
    ) -> Result<(), StorageError> {
        if self.previous_hash.is_some_and(|expected| !is_hash_compatible(previous_hash, expected))
            || (last_block >= end.object_block && !is_hash_compatible(hash, end.object_hash))
        {
            let failure =
                ArchiveFailure::Corrupt("it is not the one that the cluster verified".into());
            return Err(StorageError::Archive { object_name: id.format_name(), failure });
        }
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
        let last_block = self.get_end().object_block.min(*blocks.end());
        let mut cursor = Cursor::new(self.find_object_start(*blocks.start())?);
        let read_object =
            move || (cursor.first_block <= last_block).then(|| self.read_next_object(&mut cursor));
        Ok(std::iter::from_fn(read_object).flat_map(move |result| {
            let (decoded, error) = match result {
                Ok(object) => {
                    (object.map(|(id, object)| object.into_blocks(id, blocks.clone())), None)
                }
                Err(error) => (None, Some(Err(error))),
            };
            decoded.into_iter().flatten().chain(error).map(|result| Ok(result?))
        }))
    }

    /// Advances `cursor` past one object, or past a declared loss, for which it returns `None`.
    pub fn read_next_object(
        self,
        cursor: &mut Cursor,
    ) -> Result<Option<(HistoryObjectId, HistoryObject)>, StorageError> {
        let id = self.get_object_id(cursor.first_block);
        if self.pass_loss(cursor) {
            return Ok(None);
        }
        let max_block = self.point.find_history_end(id.lineage, self.shard);
        let object = HistoryObject::read_or_replacement(self.archive, id, max_block)?;
        cursor.pass_object(
            id,
            (object.last_block, object.hash, object.previous_hash),
            self.get_end(),
        )?;
        Ok(Some((id, object)))
    }

    /// Like [`Self::read_next_object`], but reads only the object's directory.
    pub fn pass_next_header(self, cursor: &mut Cursor) -> Result<(), StorageError> {
        let (id, end) = (self.get_object_id(cursor.first_block), self.get_end());
        if self.pass_loss(cursor) {
            return Ok(());
        }
        let header = self.read_header(id, end)?;
        cursor.pass_object(id, (header.last_block, header.hash, header.previous_hash), end)
    }

    /// Returns whether `cursor` was in a declared loss.
    fn pass_loss(self, cursor: &mut Cursor) -> bool {
        let block = cursor.first_block;
        let loss =
            self.iter_losses().find(|loss| (loss.first_block..=loss.last_block).contains(&block));
        loss.inspect(|loss| *cursor = Cursor::new(loss.last_block + 1)).is_some()
    }

    fn iter_losses(self) -> impl Iterator<Item = ShardBlocks> {
        self.losses.iter().copied().filter(move |loss| loss.shard == self.shard)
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
                if self.pass_loss(&mut cursor) {
                    writer.append_objects(&std::mem::take(&mut objects))?;
                    writer.append_lost_blocks(id, cursor.first_block.saturating_sub(1))?;
                    continue;
                }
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
        let max_block = self.point.find_history_end(id.lineage, self.shard).min(end.object_block);
        HistoryObject::read_header_or_replacement(self.archive, id, max_block)
    }

    /// Later objects are unverified.
    pub fn get_end(self) -> ArchivePosition {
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
        let starts = self.list_objects()?.into_iter().map(|id| id.first_block);
        let starts = starts.chain(self.iter_losses().map(|loss| loss.last_block + 1));
        Ok(starts.filter(|&start| start <= block).max().unwrap_or(BlockNumber(1)))
    }

    fn list_objects(self) -> anyhow::Result<Vec<HistoryObjectId>> {
        Ok(self.list_entries()?.into_iter().map(|(block, _)| self.get_object_id(block)).collect())
    }

    /// Returns the objects by ascending first block, without those that an origin wrote after its fork.
    pub fn list_entries(self) -> anyhow::Result<Vec<(BlockNumber, ObjectEntry)>> {
        let mut entries = Vec::new();
        for id in self.point.iter_history_ids() {
            let listed =
                BackupObjects { archive: self.archive, id }.list_history_objects(self.shard)?;
            entries.extend(
                listed.into_iter().filter(|entry| self.get_object_id(entry.0).lineage == id),
            );
        }
        Ok(entries)
    }
}

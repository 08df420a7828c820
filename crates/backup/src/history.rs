//! One shard's history, in the objects of a restore point and in the later tails.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use mergeledger_archive::{Archive, ObjectEntry};
use mergeledger_protocol::archive::{ArchivePosition, ShardBlocks};
use mergeledger_storage::{CatalogWriter, ChainCursor, ChainWalker, RecordedChain, StorageError};
use mergeledger_types::{BlockNumber, DecidedBlock, ShardId};

use crate::objects::{BackupObjects, RestorePoint};
use crate::parallel::{REQUEST_THREAD_COUNT, map_in_parallel};
use crate::tails::Tails;

/// Bounds the memory of the objects' directories.
const HEADER_BATCH_OBJECT_COUNT: usize = 256;

pub struct ShardHistory<'a> {
    archive: &'a Archive,
    point: &'a RestorePoint,
    losses: &'a [ShardBlocks],
    pub shard: ShardId,
    pub walker: ChainWalker<'a>,
    tails: Arc<Tails>,
}

impl<'a> ShardHistory<'a> {
    /// `losses` are the declared ones, of any shard.
    pub fn open(
        archive: &'a Archive,
        point: &'a RestorePoint,
        losses: &'a [ShardBlocks],
        shard: ShardId,
    ) -> Result<Self, StorageError> {
        let walker = open_walker(archive, point, losses, shard, point.positions[shard.to_index()])?;
        Ok(Self { archive, point, losses, shard, walker, tails: Arc::default() })
    }

    pub fn with_tails(self, tails: Arc<Tails>) -> Self {
        Self { tails, ..self }
    }

    /// Yields the non-empty blocks in ascending order. After an error it must not be used.
    pub fn read_blocks(
        self,
        blocks: RangeInclusive<BlockNumber>,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<DecidedBlock>>> {
        let cursor = ChainCursor::new(self.find_object_start(*blocks.start())?);
        let mut next_block = (self.get_end().block + 1).max(*blocks.start());
        let (last_block, mut decided) = (*blocks.end(), Vec::new().into_iter());
        let Self { archive, point, shard, walker, tails, .. } = self;
        let read_tail_block = move || {
            while decided.len() == 0 && next_block <= last_block {
                let objects = BackupObjects { archive, id: point.id };
                match tails.read_prefix(objects, shard, next_block..=last_block) {
                    Ok((prefix, end)) => (decided, next_block) = (prefix.into_iter(), end + 1),
                    Err(error) => return Some(Err(error)),
                }
            }
            decided.next().map(Ok)
        };
        let archived_blocks = walker.into_blocks(cursor, blocks).map(|result| Ok(result?));
        Ok(archived_blocks.chain(std::iter::from_fn(read_tail_block)))
    }

    /// Returns the end of the last object that has no block after `block`.
    pub fn find_fork(&self, block: BlockNumber) -> anyhow::Result<ArchivePosition> {
        let end = self.get_end();
        if end.object_block <= block {
            return Ok(ArchivePosition { block: end.object_block, ..end });
        }
        // An object that starts after `block` is not read, because it may be missing or corrupt.
        let previous_block = self.find_object_start(block)?.saturating_sub(1);
        let mut fork = ChainCursor::new(self.find_object_start(previous_block)?);
        let mut cursor = fork;
        while cursor.get_next_block() <= block {
            self.walker.read_next_header(&mut cursor, &mut BTreeMap::new())?;
            if cursor.get_next_block() <= block + 1 {
                fork = cursor;
            }
        }
        Ok(fork.to_position())
    }

    /// Catalogs the objects through `fork`, of which it reads only the directories.
    pub fn write_catalog(
        &self,
        fork: ArchivePosition,
        mut writer: CatalogWriter,
    ) -> anyhow::Result<()> {
        let walker = open_walker(self.archive, self.point, self.losses, self.shard, fork)?;
        let mut blocks = Vec::from_iter(self.list_entries()?.into_iter().map(|entry| entry.0));
        blocks.retain(|&block| block <= fork.object_block);
        let mut cursor = ChainCursor::default();
        while cursor.get_next_block() <= fork.object_block {
            // The listing only prefetches: replacements are not in it, and may span listed objects.
            let blocks = &blocks[blocks.partition_point(|&it| it < cursor.get_next_block())..];
            let blocks = &blocks[..blocks.len().min(HEADER_BATCH_OBJECT_COUNT)];
            let headers = map_in_parallel(blocks, REQUEST_THREAD_COUNT, |&block| {
                match walker.read_header(block) {
                    Err(error) if error.is_object_loss() => Ok(None),
                    result => Ok(Some((block, result?))),
                }
            })?;
            let mut headers = BTreeMap::from_iter(headers.into_iter().flatten());
            let mut objects = Vec::new();
            while cursor.get_next_block() <= fork.object_block
                && objects.len() < HEADER_BATCH_OBJECT_COUNT
            {
                let id = walker.get_object_id(cursor.get_next_block());
                match walker.read_next_header(&mut cursor, &mut headers)? {
                    Some(object) => objects.push(object),
                    None => {
                        writer.append_objects(&std::mem::take(&mut objects))?;
                        writer.append_lost_blocks(id, cursor.get_next_block().saturating_sub(1))?;
                    }
                }
            }
            writer.append_objects(&objects)?;
        }
        Ok(())
    }

    /// Later objects are unverified.
    pub fn get_end(&self) -> ArchivePosition {
        self.point.positions[self.shard.to_index()]
    }

    /// Returns the first block of the object that has `block`, or `block` if no object can.
    pub fn find_object_start(&self, block: BlockNumber) -> anyhow::Result<BlockNumber> {
        if block.0 <= 1 || block > self.get_end().object_block {
            return Ok(block);
        }
        let losses = self.losses.iter().filter(|loss| loss.shard == self.shard);
        let starts = self.list_entries()?.into_iter().map(|entry| entry.0);
        let starts = starts.chain(losses.map(|loss| loss.last_block + 1));
        Ok(starts.filter(|&start| start <= block).max().unwrap_or(BlockNumber(1)))
    }

    /// Returns the objects by ascending first block, without those that an origin wrote after its fork.
    pub fn list_entries(&self) -> anyhow::Result<Vec<(BlockNumber, ObjectEntry)>> {
        let mut entries = Vec::new();
        for id in self.point.iter_history_ids() {
            let mut listed =
                BackupObjects { archive: self.archive, id }.list_history_objects(self.shard)?;
            listed.retain(|entry| self.walker.get_object_id(entry.0).lineage == id);
            entries.extend(listed);
        }
        Ok(entries)
    }
}

fn open_walker<'a>(
    archive: &'a Archive,
    point: &RestorePoint,
    losses: &[ShardBlocks],
    shard: ShardId,
    end: ArchivePosition,
) -> Result<ChainWalker<'a>, StorageError> {
    let chain = RecordedChain { lineage: point.id, end, head_number: 0 };
    ChainWalker::open(archive, (shard, chain), &point.inherited, losses)
}

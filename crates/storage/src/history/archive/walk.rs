//! Reads a shard's chain from the archive alone, and verifies that its only gaps are declared losses
//! with intact ID lists.
//!
//! A replacement takes precedence over an original object. A delayed upload may have taken the name
//! of a lost object, and without a catalog only its successor would show that.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use mergeledger_protocol::archive::{ArchivePosition, InheritedHistory, ShardBlocks};
use mergeledger_types::{BlockNumber, DecidedBlock, ShardId};

use super::chain::{ChainCursor, RecordedChain};
use super::loss::IdList;
use super::name::{HistoryObjectId, RepairKind, RepairListing};
use super::object::{
    HistoryObject, HistoryObjectHeader, ObjectContent, ReadDepth, is_hash_compatible,
};
use crate::history::files::BlockRange;
use crate::{ObjectStore, StorageError};

pub struct ChainWalker<'a> {
    archive: &'a dyn ObjectStore,
    /// For each lineage of the chain, oldest first: its last block and its repairs.
    lineages: Vec<(BlockNumber, RepairListing)>,
    end: ArchivePosition,
    losses: Vec<ShardBlocks>,
}

impl<'a> ChainWalker<'a> {
    /// Lists the shard's repairs. `losses` are the declared ones, of any shard.
    pub fn open(
        archive: &'a dyn ObjectStore,
        (shard, RecordedChain { lineage, end, .. }): (ShardId, RecordedChain),
        inherited: &[InheritedHistory],
        losses: &[ShardBlocks],
    ) -> Result<Self, StorageError> {
        let list_repairs = |(lineage, last_block)| {
            let id = HistoryObjectId { lineage, shard, first_block: BlockNumber(1) };
            Ok((end.object_block.min(last_block), RepairListing::read(archive, id)?))
        };
        let lineages = (inherited.iter().map(|it| (it.id, it.last_blocks[shard.to_index()])))
            .chain([(lineage, end.object_block)])
            .map(list_repairs)
            .collect::<Result<_, StorageError>>()?;
        let losses = losses.iter().copied().filter(|loss| loss.shard == shard).collect();
        Ok(Self { archive, lineages, end, losses })
    }

    /// Yields the non-empty `blocks` from `cursor` on, in ascending order. After an error it must not be used.
    pub fn into_blocks(
        self,
        mut cursor: ChainCursor,
        blocks: RangeInclusive<BlockNumber>,
    ) -> impl Iterator<Item = Result<DecidedBlock, StorageError>> {
        let last_block = self.end.object_block.min(*blocks.end());
        let read_object = move || {
            (cursor.get_next_block() <= last_block).then(|| self.read_next_object(&mut cursor))
        };
        std::iter::from_fn(read_object).flat_map(move |result| {
            let (object, error) = result.map_or_else(|it| (None, Some(Err(it))), |it| (it, None));
            let decoded = object.map(|(id, object)| object.into_blocks(id, blocks.clone()));
            decoded.into_iter().flatten().chain(error)
        })
    }

    /// Advances `cursor` past one object, or past lost blocks that are declared, for which it returns `None`.
    pub fn read_next_object(
        &self,
        cursor: &mut ChainCursor,
    ) -> Result<Option<(HistoryObjectId, HistoryObject)>, StorageError> {
        let link = self.pass_link(cursor, |block| self.read_link(block, ReadDepth::Content))?;
        Ok(link.map(|(id, content)| (id, HistoryObject::new(content))))
    }

    /// Like [`Self::read_next_object`], for only the directory. `prefetched_headers` may have results
    /// of [`Self::read_header`].
    pub fn read_next_header(
        &self,
        cursor: &mut ChainCursor,
        prefetched_headers: &mut BTreeMap<BlockNumber, HistoryObjectHeader>,
    ) -> Result<Option<(HistoryObjectId, HistoryObjectHeader)>, StorageError> {
        let link = self.pass_link(cursor, |block| match prefetched_headers.remove(&block) {
            Some(header) => Ok((header, Vec::new())),
            None => self.read_link(block, ReadDepth::Directory),
        })?;
        Ok(link.map(|(id, (header, _))| (id, header)))
    }

    /// Does not verify that the link is part of the chain.
    pub fn read_header(
        &self,
        first_block: BlockNumber,
    ) -> Result<HistoryObjectHeader, StorageError> {
        self.read_link(first_block, ReadDepth::Directory).map(|(header, _)| header)
    }

    pub fn get_object_id(&self, first_block: BlockNumber) -> HistoryObjectId {
        HistoryObjectId { first_block, ..self.get_lineage(first_block).1.id }
    }

    /// The newest lineage also has the blocks after the chain's end.
    fn get_lineage(&self, block: BlockNumber) -> &(BlockNumber, RepairListing) {
        let (newest, inherited) = self.lineages.split_last().expect("a chain has a lineage");
        inherited.iter().find(|(last_block, _)| block <= *last_block).unwrap_or(newest)
    }

    fn pass_link(
        &self,
        cursor: &mut ChainCursor,
        read_link: impl FnOnce(BlockNumber) -> Result<ObjectContent, StorageError>,
    ) -> Result<Option<(HistoryObjectId, ObjectContent)>, StorageError> {
        let block = cursor.get_next_block();
        let has_block = |it: &&ShardBlocks| (it.first_block..=it.last_block).contains(&block);
        match (self.pass_intact_link(cursor, read_link), self.losses.iter().find(has_block)) {
            // A declaration never hides an intact object, whose IDs its list may lack.
            (Err(error), Some(loss)) if error.is_object_loss() => {
                let listing = &self.get_lineage(block).1;
                let mut range = BlockRange { first: block, last: loss.last_block };
                range.last = range.find_prefix_end(listing.id.list_first_blocks(self.archive)?);
                range.last = listing.find_gap_end(range);
                // A restore needs the lists to keep the lost IDs in use.
                while range.first <= range.last {
                    range.first = IdList::read(self.archive, listing, range)?.0.last + 1;
                }
                *cursor = ChainCursor::new(range.last + 1);
                Ok(None)
            }
            (result, _) => result.map(Some),
        }
    }

    fn pass_intact_link(
        &self,
        cursor: &mut ChainCursor,
        read_link: impl FnOnce(BlockNumber) -> Result<ObjectContent, StorageError>,
    ) -> Result<(HistoryObjectId, ObjectContent), StorageError> {
        let (block, end) = (cursor.get_next_block(), self.end);
        let (id, (header, blocks)) = (self.get_object_id(block), read_link(block)?);
        let is_last = header.last_block >= end.object_block;
        if !is_hash_compatible(header.previous_hash, cursor.hash)
            || is_last && !is_hash_compatible(header.hash, end.object_hash)
        {
            let reason = "it is not the one that the cluster verified";
            return Err(id.to_name().create_corruption_error(reason));
        }
        *cursor = ChainCursor { block: header.last_block, hash: header.hash };
        Ok((id, (header, blocks)))
    }

    fn read_link(
        &self,
        block: BlockNumber,
        depth: ReadDepth,
    ) -> Result<ObjectContent, StorageError> {
        let (id, (max_block, listing)) = (self.get_object_id(block), self.get_lineage(block));
        let replacement =
            listing.read_intact_object(RepairKind::Replacement, block, |name, it| {
                HistoryObjectHeader::read_part(
                    self.archive,
                    (&name, it.first),
                    block..=*max_block,
                    depth,
                )
            })?;
        if let Some((_, content)) = replacement {
            return Ok(content);
        }
        HistoryObjectHeader::read(self.archive, &id.to_name(), block, depth).or_else(|error| {
            HistoryObjectHeader::read_replacement(self.archive, id, *max_block, depth, error)
        })
    }
}

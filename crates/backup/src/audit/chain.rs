//! Finds the first break in one shard's chain, and reads only the object versions that no node has verified.

use std::collections::BTreeMap;

use mergeledger_archive::ObjectEntry;
use mergeledger_protocol::encode;
use mergeledger_storage::{ChainCursor, HistoryObject, StorageError};
use mergeledger_types::BlockNumber;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::reread::UnreadLinks;
use super::verifier::VersionVerifier;
use crate::history::ShardHistory;
use crate::repairs::RepairObject;

/// Bounds the directories that are read again after one object has changed.
const MAX_SPAN_LINK_COUNT: u32 = 256;
/// What the requests for a smaller object count as.
const MIN_OBJECT_COST_BYTES: u64 = 64 << 10;

/// Consecutive links that were intact. They still are while their listing has the same digest.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Span {
    pub end: ChainCursor,
    /// The start of the last link.
    #[serde(default)]
    link_block: BlockNumber,
    link_count: u32,
    listing_digest: u64,
    /// The start of a link that failed when it was read again.
    #[serde(default)]
    pub corrupt_block: Option<BlockNumber>,
}

impl Span {
    fn has_corruption(&self) -> bool {
        self.corrupt_block.is_some()
    }

    pub fn is_before(&self, other: &Self) -> bool {
        self.end.get_next_block() < other.end.get_next_block()
    }
}

pub(super) struct ChainBreak {
    pub block: BlockNumber,
    /// The start of the preceding link, which is the cause if a delayed upload has created it.
    pub link_block: BlockNumber,
    pub cause: String,
}

pub(super) struct ChainAudit<'a> {
    history: ShardHistory<'a>,
    objects: Vec<(BlockNumber, ObjectEntry)>,
    repairs: Vec<&'a RepairObject>,
    verifier: &'a VersionVerifier,
}

impl<'a> ChainAudit<'a> {
    pub fn list_chain(
        history: ShardHistory<'a>,
        repairs: &'a [RepairObject],
        verifier: &'a VersionVerifier,
    ) -> anyhow::Result<Self> {
        let repairs =
            repairs.iter().filter(|repair| repair.blocks.shard == history.shard).collect();
        Ok(Self { objects: history.list_entries()?, history, repairs, verifier })
    }

    /// `spans` are those of earlier audits. One that has a break is kept, so that a link that
    /// [`UnreadLinks::read_links`] has found corrupt is read whole until it is intact.
    pub fn find_break(&self, spans: &mut Vec<Span>) -> anyhow::Result<Option<ChainBreak>> {
        let (mut start, mut index) = (ChainCursor::default(), 0);
        let mut link_block = start.get_next_block();
        let end_block = self.history.get_end().object_block;
        while start.get_next_block() <= end_block {
            let old_span = spans.get(index).copied();
            let unchanged_span = old_span.filter(|span| {
                !span.has_corruption()
                    && span.listing_digest == self.create_span(start, span.end).listing_digest
            });
            let (mut cursor, mut link_count) =
                unchanged_span.map_or((start, 0), |span| (span.end, span.link_count));
            link_block = unchanged_span.map_or(link_block, |span| span.link_block);
            let is_last_span = index + 1 >= spans.len();
            while cursor.get_next_block() <= end_block {
                let block = cursor.get_next_block();
                let old_span = old_span.filter(|span| block < span.end.get_next_block());
                if old_span.is_none() && (!is_last_span || link_count >= MAX_SPAN_LINK_COUNT) {
                    break;
                }
                let is_corrupt = old_span.is_some_and(|span| span.corrupt_block == Some(block));
                let result = match is_corrupt || self.needs_whole_read(block)? {
                    true => self.history.walker.read_next_object(&mut cursor).map(drop),
                    false => self
                        .history
                        .walker
                        .read_next_header(&mut cursor, &mut BTreeMap::new())
                        .map(drop),
                };
                match result {
                    Err(error) if error.is_object_loss() => {
                        return Ok(Some(ChainBreak {
                            block,
                            link_block,
                            cause: error.to_string(),
                        }));
                    }
                    result => result?,
                }
                (link_block, link_count) = (block, link_count + 1);
            }
            let end_index =
                spans.partition_point(|span| span.end.get_next_block() <= cursor.get_next_block());
            let span = Span { link_block, link_count, ..self.create_span(start, cursor) };
            spans.splice(index..end_index, [span]);
            (start, index) = (cursor, index + 1);
        }
        Ok(None)
    }

    /// Returns the block from which the links have about `max_bytes`.
    pub fn find_newest_links(&self, max_bytes: u64) -> BlockNumber {
        let mut byte_count = 0;
        let last_skipped = self.objects.iter().rfind(|(_, entry)| {
            byte_count += entry.version.byte_count.max(MIN_OBJECT_COST_BYTES);
            byte_count > max_bytes
        });
        last_skipped.map_or(BlockNumber(0), |(block, _)| *block + 1)
    }

    /// Reads the links from `first_block` whole, until the end of `spans` or a corrupt one.
    /// Returns whether it has found one, which [`Self::find_break`] then reports until it is intact.
    pub fn reread_links(
        &self,
        spans: &mut [Span],
        first_block: BlockNumber,
    ) -> anyhow::Result<bool> {
        let mut links = UnreadLinks::new(first_block..BlockNumber(u64::MAX));
        Ok(links.read_links((&self.history.walker, self.verifier), spans, None)?)
    }

    /// Only the directory is needed if the link is a large original object whose version is intact.
    fn needs_whole_read(&self, block: BlockNumber) -> Result<bool, StorageError> {
        let id = self.history.walker.get_object_id(block);
        let entry = match Vec::from_iter(self.iter_entries(block, block + 1))[..] {
            [entry] if entry.name == id.format_name() && !entry.version.is_small() => entry,
            _ => return Ok(true),
        };
        match self.verifier.verify_version(entry, |archive| HistoryObject::read(archive, id)) {
            Err(error) if error.is_object_loss() => Ok(true),
            result => result.map(|()| false),
        }
    }

    /// The result has no links.
    fn create_span(&self, start: ChainCursor, end: ChainCursor) -> Span {
        let mut listing_digest = start.get_next_block().0;
        for ObjectEntry { name, version } in
            self.iter_entries(start.get_next_block(), end.get_next_block())
        {
            let bytes = encode(&(name, version.byte_count, version.tag));
            listing_digest = xxh3_64_with_seed(&bytes, listing_digest);
        }
        let (link_block, link_count, corrupt_block) = Default::default();
        Span { end, link_block, link_count, listing_digest, corrupt_block }
    }

    /// Yields the objects that start in the blocks from `start` to before `end`, and their repairs.
    fn iter_entries(
        &self,
        start: BlockNumber,
        end: BlockNumber,
    ) -> impl Iterator<Item = &ObjectEntry> {
        let find_index = |block| self.objects.partition_point(|object| object.0 < block);
        let objects = self.objects[find_index(start)..find_index(end)].iter();
        let repairs = (self.repairs.iter()).filter(move |repair| {
            repair.blocks.first_block < end && start <= repair.blocks.last_block
        });
        objects.map(|(_, entry)| entry).chain(repairs.map(|repair| &repair.entry))
    }
}

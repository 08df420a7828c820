//! The index of one shard's log records, whether queued or durable.
//!
//! It holds data and makes no claim about it: a cut decides which entries matter, and the hash
//! chain decides whether they are intact.

use std::collections::BTreeMap;

use bytes::Bytes;
use mergeledger_executor::EffectsLink;
use mergeledger_protocol::config::ShardEpoch;
use mergeledger_protocol::cut::StreamRange;
use mergeledger_protocol::entry::EntryPayload;
use mergeledger_protocol::peer::{EntryId, StreamEntry};
use mergeledger_storage::{LogLocation, LogReader};
use mergeledger_types::BlockNumber;

use super::entry_map::EntryMap;
use super::record::{BlockOrigin, EffectsHeader, Payload, PayloadError, RecordHeader};
use super::segment_keys::SegmentKeys;
use super::sequence_map::SequenceMap;
use super::{Frontier, LogWriter};

#[derive(Clone, Default)]
pub(crate) struct ShardLog {
    entries: EntryMap<LoggedEntry>,
    /// By block number.
    blocks: SequenceMap<LoggedBlock>,
    /// Covers every durable record, by segment number.
    segments: BTreeMap<u64, SegmentKeys>,
}

#[derive(Clone)]
struct LoggedEntry {
    previous_hash: u64,
    hash: u64,
    batches: Payload,
}

#[derive(Clone)]
struct LoggedBlock {
    ranges: Vec<StreamRange>,
    effects: Payload,
    link: EffectsLink,
    origin: BlockOrigin,
}

/// An entry that a task can load.
pub(crate) struct EntrySource {
    id: EntryId,
    previous_hash: u64,
    batches: Payload,
}

/// A finished block that a task can load.
pub(crate) struct BlockSource {
    pub block: BlockNumber,
    pub ranges: Vec<StreamRange>,
    pub entries: Vec<EntrySource>,
    pub effects: Payload,
}

impl From<StreamEntry> for EntrySource {
    fn from(StreamEntry { id, previous_hash, batches }: StreamEntry) -> Self {
        Self { id, previous_hash, batches: Payload::from_memory(batches) }
    }
}

impl EntrySource {
    pub fn get_byte_count(&self) -> usize {
        self.batches.get_byte_count()
    }

    /// Returns `None` if the entry has none, or if it has left memory.
    pub fn find_checked_block(&self) -> Option<BlockNumber> {
        EntryPayload::decode(self.batches.get_bytes_in_memory()?).ok()?.checked_block
    }

    pub fn load_entry(self, reader: &LogReader) -> Result<StreamEntry, PayloadError> {
        let Self { id, previous_hash, batches } = self;
        Ok(StreamEntry { id, previous_hash, batches: batches.load_bytes(reader)? })
    }
}

impl BlockSource {
    pub fn get_byte_count(&self) -> usize {
        let entry_bytes = self.entries.iter().map(EntrySource::get_byte_count);
        self.effects.get_byte_count() + entry_bytes.sum::<usize>()
    }
}

impl ShardLog {
    /// Indexes a record that was found when the log was opened.
    pub(super) fn recover_record(
        &mut self,
        header: RecordHeader,
        location: LogLocation,
        bytes: &[u8],
    ) {
        let payload = Payload::from_disk(location, bytes.len());
        match header.clone() {
            RecordHeader::Entry { id, previous_hash } => {
                let hash = StreamEntry::compute_hash(previous_hash, bytes);
                self.entries.insert(id, LoggedEntry { previous_hash, hash, batches: payload });
            }
            RecordHeader::CopiedEffects(header) => {
                self.insert_block(header, BlockOrigin::Copied, payload, bytes)
            }
            RecordHeader::ExecutedEffects(header)
            | RecordHeader::ExecutedEffectsWithVote(header, _) => {
                self.insert_block(header, BlockOrigin::Executed, payload, bytes)
            }
        }
        self.mark_durable(&header, location);
    }

    fn insert_block(
        &mut self,
        header: EffectsHeader,
        origin: BlockOrigin,
        effects: Payload,
        bytes: &[u8],
    ) {
        // The default equals no committed digest.
        let link = EffectsLink::decode(bytes).unwrap_or_default();
        self.blocks
            .insert(header.block.0, LoggedBlock { ranges: header.ranges, effects, link, origin });
    }

    /// Queues `entry` for the disk unless it is known. Returns the stream's hash after it.
    pub fn append_entry(&mut self, entry: StreamEntry, log: &mut LogWriter) -> u64 {
        let StreamEntry { id, previous_hash, batches } = entry;
        if let Some(known) = self.entries.get(id) {
            return known.hash;
        }
        let hash = StreamEntry::compute_hash(previous_hash, &batches);
        log.queue_record(RecordHeader::Entry { id, previous_hash }, batches.clone());
        let batches = Payload::from_memory(batches);
        self.entries.insert(id, LoggedEntry { previous_hash, hash, batches });
        hash
    }

    /// Queues a block's effects for the disk.
    pub fn append_block(
        &mut self,
        header: EffectsHeader,
        origin: BlockOrigin,
        effects: Bytes,
        log: &mut LogWriter,
    ) {
        let block = header.block;
        self.insert_block(header.clone(), origin, Payload::from_memory(effects.clone()), &effects);
        self.record_block_dependencies(block);
        let header = match origin {
            BlockOrigin::Executed => RecordHeader::ExecutedEffects(header),
            BlockOrigin::Copied => RecordHeader::CopiedEffects(header),
        };
        log.queue_record(header, effects);
    }

    pub fn mark_durable(&mut self, header: &RecordHeader, location: LogLocation) {
        let payload = match header {
            RecordHeader::Entry { id, .. } => {
                self.entries.get_mut(*id).map(|entry| &mut entry.batches)
            }
            _ => header
                .get_block()
                .and_then(|block| Some(&mut self.blocks.get_mut(block.0)?.effects)),
        };
        let Some(payload) = payload else { return };
        payload.set_location(location);
        self.segments.entry(location.segment).or_default().include_record(header);
        if let Some(block) = header.get_block() {
            self.record_block_dependencies(block);
        }
    }

    fn record_block_dependencies(&mut self, block: BlockNumber) {
        let LoggedBlock { ranges, effects, .. } =
            self.blocks.get(block.0).expect("the block is logged");
        let entries = iter_entry_ids(ranges).filter_map(|id| self.entries.get(id));
        let payloads = entries.map(|entry| &entry.batches).chain([effects]);
        for location in payloads.filter_map(Payload::get_location) {
            let keys = self.segments.entry(location.segment).or_default();
            keys.last_dependent_block = keys.last_dependent_block.max(Some(block));
        }
    }

    pub fn is_entry_durable(&self, id: EntryId) -> bool {
        self.entries.get(id).is_some_and(|entry| entry.batches.get_location().is_some())
    }

    /// Returns whether the effects and all entries of `block` are fsynced.
    pub fn is_block_durable(&self, block: BlockNumber) -> bool {
        self.blocks.get(block.0).is_some_and(|logged| {
            logged.effects.get_location().is_some()
                && iter_entry_ids(&logged.ranges).all(|id| self.is_entry_durable(id))
        })
    }

    pub fn release_block_memory(&mut self, block: BlockNumber) {
        let Some(logged) = self.blocks.get_mut(block.0) else { return };
        logged.effects.release_memory_if_durable();
        for id in iter_entry_ids(&logged.ranges) {
            if let Some(entry) = self.entries.get_mut(id) {
                entry.batches.release_memory_if_durable();
            }
        }
    }

    pub fn find_entry(&self, id: EntryId) -> Option<EntrySource> {
        let entry = self.entries.get(id)?;
        Some(EntrySource { id, previous_hash: entry.previous_hash, batches: entry.batches.clone() })
    }

    /// Returns the entries of `ranges` in execution order, if all are present and intact.
    pub fn find_entries(&self, ranges: &[StreamRange]) -> Option<Vec<EntrySource>> {
        let is_complete = ranges.iter().all(|range| self.verify_range(range) == Some(true));
        is_complete.then(|| iter_entry_ids(ranges).filter_map(|id| self.find_entry(id)).collect())
    }

    /// Returns the entries of `ranges` to fetch, after dropping those that fail the hash chain.
    pub fn list_missing_entries(&mut self, ranges: &[StreamRange]) -> Vec<EntryId> {
        for range in ranges {
            if self.verify_range(range) == Some(false) {
                tracing::warn!(
                    ?range,
                    "stream entries do not match their cut; fetching them again"
                );
                let positions = range.first_position..=range.last_position;
                self.entries.remove_range_if(range.stream, positions, |_| true);
            }
        }
        iter_entry_ids(ranges).filter(|&id| self.entries.get(id).is_none()).collect()
    }

    /// Returns consecutive complete blocks from `first_block`, ending at `last_block` or with the
    /// block that reaches `byte_limit`.
    pub fn find_blocks(
        &self,
        first_block: BlockNumber,
        last_block: BlockNumber,
        byte_limit: usize,
    ) -> Vec<BlockSource> {
        /// Makes empty blocks count towards the limit.
        const BLOCK_OVERHEAD_BYTES: usize = 256;
        let mut sources = Vec::new();
        let mut byte_count = 0;
        for block in (first_block.0..=last_block.0).map(BlockNumber) {
            let Some(LoggedBlock { ranges, effects, .. }) = self.blocks.get(block.0) else { break };
            let Some(entries) = self.find_entries(ranges) else { break };
            let source =
                BlockSource { block, ranges: ranges.clone(), entries, effects: effects.clone() };
            byte_count += source.get_byte_count() + BLOCK_OVERHEAD_BYTES;
            sources.push(source);
            if byte_count >= byte_limit {
                break;
            }
        }
        sources
    }

    pub fn find_link(&self, block: BlockNumber) -> Option<(EffectsLink, BlockOrigin)> {
        self.blocks.get(block.0).map(|logged| (logged.link, logged.origin))
    }

    pub fn find_last_block(&self) -> Option<BlockNumber> {
        self.blocks.find_last_key().map(BlockNumber)
    }

    pub fn has_block(&self, block: BlockNumber) -> bool {
        self.blocks.get(block.0).is_some_and(|logged| {
            logged.ranges.iter().all(|range| self.verify_range(range) == Some(true))
        })
    }

    pub fn remove_block(&mut self, block: BlockNumber) {
        self.blocks.remove_range_if(block.0..=block.0, |_| true);
    }

    /// Drops the copies of all blocks after `block`. Returns false instead while the write of one is
    /// pending, because its location would be taken for that of its replacement.
    pub fn remove_copies_after(&mut self, block: BlockNumber) -> bool {
        let is_copy = |logged: &LoggedBlock| logged.origin == BlockOrigin::Copied;
        let later_blocks = block.0 + 1..=u64::MAX;
        let are_durable = (self.blocks.iter_range(later_blocks.clone()))
            .all(|(_, logged)| !is_copy(logged) || logged.effects.get_location().is_some());
        if are_durable {
            self.blocks.remove_range_if(later_blocks, is_copy);
        }
        are_durable
    }

    pub fn find_last_epoch(&self) -> Option<ShardEpoch> {
        self.entries.find_last_stream().map(|stream| stream.epoch)
    }

    /// Drops the durable records for whose location `is_gone` holds. Returns whether it found any.
    pub fn remove_records(&mut self, is_gone: impl Fn(LogLocation) -> bool) -> bool {
        let is_removed = |payload: &Payload| payload.get_location().is_some_and(&is_gone);
        self.entries.remove_if(|entry| is_removed(&entry.batches))
            | self.blocks.remove_range_if(0..=u64::MAX, |block| is_removed(&block.effects))
    }

    pub fn remove_segments_before(&mut self, first_kept_segment: u64) {
        for (segment, keys) in self.segments.extract_if(..first_kept_segment, |_, _| true) {
            for (stream, positions) in keys.position_ranges {
                let is_removed = |entry: &LoggedEntry| entry.batches.is_in_segment(segment);
                self.entries.remove_range_if(stream, positions, is_removed);
            }
            if let Some(blocks) = keys.block_range {
                let is_removed = |block: &LoggedBlock| block.effects.is_in_segment(segment);
                self.blocks.remove_range_if(blocks.start().0..=blocks.end().0, is_removed);
            }
        }
    }

    /// Returns the oldest segment with a record that the checkpoint does not cover.
    pub fn find_oldest_needed_segment(
        &self,
        checkpoint_block: BlockNumber,
        checkpoint_frontier: &Frontier,
    ) -> Option<u64> {
        self.segments.keys().copied().find(|&segment| {
            self.has_segment_block_after(segment, checkpoint_block)
                || self.iter_uncovered_entries(segment, checkpoint_frontier).next().is_some()
        })
    }

    /// Returns a segment before which no record of `first_block` or of a later block is stored.
    pub fn find_oldest_segment_from(&self, first_block: BlockNumber) -> Option<u64> {
        let mut segments = self.segments.iter();
        let oldest = segments.find(|(_, keys)| keys.last_dependent_block >= Some(first_block));
        oldest.map(|(&segment, _)| segment)
    }

    /// Queues a copy of each entry in `segment` that still waits for its block. Until that copy is
    /// durable, the entry keeps its location, and so `segment` stays needed.
    pub fn relog_pending_entries(
        &self,
        segment: u64,
        checkpoint_frontier: &Frontier,
        log: &mut LogWriter,
    ) {
        let entries = self.iter_uncovered_entries(segment, checkpoint_frontier);
        for (id, LoggedEntry { previous_hash, batches, .. }) in entries {
            // Only the entries of durable blocks and of earlier processes have left memory.
            if let Some(bytes) = batches.get_bytes_in_memory() {
                let header = RecordHeader::Entry { id, previous_hash: *previous_hash };
                log.queue_record(header, bytes.clone());
            }
        }
    }

    /// Iterates over the entries stored in `segment`, except those that `frontier` contains.
    fn iter_uncovered_entries(
        &self,
        segment: u64,
        frontier: &Frontier,
    ) -> impl Iterator<Item = (EntryId, &LoggedEntry)> {
        let keys = self.segments.get(&segment).into_iter();
        // A frontier that contains an entry also contains the earlier ones of its stream.
        keys.flat_map(|keys| &keys.position_ranges)
            .filter(|&(&stream, positions)| {
                !frontier.contains_entry(EntryId { stream, position: *positions.end() })
            })
            .flat_map(|(&stream, positions)| self.entries.iter_range(stream, positions.clone()))
            .filter(move |(id, it)| {
                it.batches.is_in_segment(segment) && !frontier.contains_entry(*id)
            })
    }

    /// Returns whether `segment` stores the effects of a block after `block`.
    fn has_segment_block_after(&self, segment: u64, block: BlockNumber) -> bool {
        let range = self.segments.get(&segment).and_then(|keys| keys.block_range.as_ref());
        let numbers = range.map(|range| (block + 1).max(*range.start()).0..=range.end().0);
        let mut blocks = numbers.into_iter().flat_map(|numbers| self.blocks.iter_range(numbers));
        blocks.any(|(_, logged)| logged.effects.is_in_segment(segment))
    }

    /// Returns whether the entries of `range` chain to its hash, or `None` if one is missing.
    fn verify_range(&self, range: &StreamRange) -> Option<bool> {
        let mut expected_hash = range.last_hash;
        let mut is_intact = true;
        for position in (range.first_position..=range.last_position).rev() {
            let entry = self.entries.get(EntryId { stream: range.stream, position })?;
            is_intact &= entry.hash == expected_hash;
            expected_hash = entry.previous_hash;
        }
        Some(is_intact)
    }
}

fn iter_entry_ids(ranges: &[StreamRange]) -> impl Iterator<Item = EntryId> + '_ {
    ranges.iter().flat_map(StreamRange::iter_entry_ids)
}

//! Replaces the oldest segment with catalog entries, right after verifying the content of its objects.
//!
//! The entries are durable before the segment is removed. A crash in between leaves a retained segment.

use std::sync::Arc;

use mergeledger_types::BlockNumber;

use super::catalog::{CatalogEntry, select_in_blocks};
use super::chain::{ChainCursor, ChainLink, ChainReader, RecordedChain};
use super::check::ChainPosition;
use super::id_filter::needs_id_filter;
use super::name::HistoryObjectId;
use super::object::{HistoryObjectHeader, ReadDepth};
use crate::StorageError;
use crate::history::ShardStore;
use crate::history::block::BlockHeader;
use crate::history::files::{BlockRange, FileKind, ShardFiles};
use crate::history::key::{ID_SUFFIX_BITS, KeyRange};
use crate::history::maintenance::remove_retired_segments;
use crate::history::segment::{Segment, read_directory};

/// About 16 s of UUIDv7 time. Dense ranges that are further apart stay separate, so that a client
/// whose clock is ahead does not make an entry's range include the present.
const MAX_DENSE_GAP: u128 = 16_384 << ID_SUFFIX_BITS;

#[derive(Clone, Copy, Debug)]
pub struct DeletionTask {
    pub chain: RecordedChain,
    /// No later block is deleted, so an incomplete archive causes no further deletion.
    pub audited_block: BlockNumber,
    /// This many blocks before the checkpoint's stay local.
    pub retained_block_count: u64,
    /// The current block time.
    pub time_micros: u64,
    /// Whether the objects are read at a limited rate.
    pub is_paced: bool,
}

impl ShardStore {
    /// Returns the size of the blocks that a deletion can free. Unflushed ones are in the checkpoint.
    pub fn get_block_bytes(&self) -> u64 {
        let state = self.lock_state();
        let retained_bytes: u64 = state.retained_segments.iter().map(|it| it.file_bytes).sum();
        state.view.segments.get_file_bytes()
            + retained_bytes
            + state.memory_sizes.get_bytes() as u64
    }

    /// Returns the end of the oldest segment, if that is at most `max_block`. Without a segment, it
    /// returns the end of the one that [`Self::request_flush`] would write.
    pub fn find_oldest_segment_end(&self, max_block: BlockNumber) -> Option<BlockNumber> {
        let Some(segment) = self.find_oldest_segment() else {
            let state = self.lock_state();
            return Some(state.view.get_memory_blocks_through(max_block).last()?.get_block());
        };
        (segment.blocks.last <= max_block).then_some(segment.blocks.last)
    }

    pub fn has_segment(&self) -> bool {
        self.find_oldest_segment().is_some()
    }

    pub fn is_deletion_due(&self, task: &DeletionTask) -> bool {
        self.find_deletable_retained_segment(task).or(self.find_deletable_segment(task)).is_some()
    }

    /// Does nothing unless the deletion is due. Fails if an object can be neither verified nor
    /// repaired. Returns the size of the deleted segment.
    pub fn delete_oldest_segment(&self, task: &DeletionTask) -> Result<u64, StorageError> {
        if let Some(segment) = self.find_deletable_retained_segment(task) {
            return self.delete_retained_segment(task.chain, segment);
        }
        let Some(segment) = self.find_deletable_segment(task) else { return Ok(0) };
        let is_unchanged =
            |other: Segment| (other.file_id, other.blocks) == (segment.file_id, segment.blocks);
        let (own_headers, runs) = self.read_view(|files, view| {
            let is_current = view.segments.find_segment(segment.blocks).is_some_and(is_unchanged);
            let headers = is_current.then(|| read_block_headers(files, &segment)).transpose()?;
            Ok((headers, Vec::from_iter(view.runs.iter().map(|run| run.blocks))))
        })?;
        let Some(own_headers) = own_headers else { return Ok(0) };
        let objects =
            self.read_recorded_objects(task, segment.blocks, usize::MAX, ReadDepth::Content)?;
        let mut entries = Vec::new();
        for (id, object) in objects {
            let entry = create_entry(id, &object, segment.blocks, &own_headers, &runs)?;
            if needs_id_filter(&entry, task.time_micros) {
                match self.create_id_filter(entry.blocks) {
                    // The deletion frees the space, and the filter is then created from the archive.
                    Err(StorageError::NoSpace) => {}
                    result => result?,
                }
            }
            entries.push(entry);
        }
        self.write_files(|_| {
            if !self.find_deletable_segment(task).is_some_and(is_unchanged) {
                return Ok(0);
            }
            self.replace_oldest_segment(segment.blocks, entries).map(|()| segment.file_bytes)
        })
    }

    fn find_oldest_segment(&self) -> Option<Segment> {
        self.lock_state().view.segments.get_segments_from(BlockNumber(0)).first().copied()
    }

    fn find_deletable_segment(&self, task: &DeletionTask) -> Option<Segment> {
        let max_block = self.get_checkpoint_block()?.saturating_sub(task.retained_block_count);
        // A corrupt run is rebuilt from the segments.
        let is_run = |kind: &FileKind| matches!(kind, FileKind::IndexRun(_));
        self.find_oldest_segment().filter(|segment| {
            segment.blocks.last
                <= max_block.min(task.chain.end.object_block).min(task.audited_block)
                && !self.get_files().list_corrupt_files().iter().any(is_run)
        })
    }

    fn find_deletable_retained_segment(&self, task: &DeletionTask) -> Option<Segment> {
        let oldest = self.lock_state().retained_segments.first().copied();
        oldest.filter(|segment| segment.blocks.last <= task.chain.end.block.min(task.audited_block))
    }

    /// A block that is lost in the archive and corrupt in `segment` does not prevent the deletion.
    fn delete_retained_segment(
        &self,
        chain: RecordedChain,
        segment: Segment,
    ) -> Result<u64, StorageError> {
        let mut position = ChainPosition::from(segment.blocks.first);
        while position.block <= segment.blocks.last.min(chain.end.object_block) {
            position = self.check_archive_link(chain, position)?.next_cursor.into();
        }
        let files = self.get_files();
        self.write_files(|_| {
            let _replacement_guard = files.replacement_lock.write();
            self.lock_state().retained_segments.retain(|other| other.blocks != segment.blocks);
            files.remove_file(segment.get_file_kind()).map(|()| segment.file_bytes)
        })
    }

    /// Returns the first objects that intersect `blocks`, which must be recorded.
    pub(super) fn read_recorded_objects(
        &self,
        task: &DeletionTask,
        mut blocks: BlockRange,
        max_object_count: usize,
        depth: ReadDepth,
    ) -> Result<Vec<(HistoryObjectId, HistoryObjectHeader)>, StorageError> {
        let archive = self.get_files().archive.as_ref().filter(|_| task.is_paced);
        let paced_archive = archive.and_then(|archive| archive.create_paced_handle());
        let mut reader = ChainReader::new(self, task.chain)?;
        reader.archive = paced_archive.as_deref().unwrap_or(reader.archive);
        let (mut cursor, mut objects) = (reader.find_cursor(blocks.first)?, Vec::new());
        while blocks.first <= blocks.last && objects.len() < max_object_count {
            let link = reader.read_link_of_block(cursor, blocks.first, depth)?;
            cursor = link.get_next_cursor();
            blocks.first = cursor.block + 1;
            match link {
                ChainLink::Object { id, header, .. } => objects.push((id, header)),
                ChainLink::Gap { cause, .. } => return Err(cause),
            }
        }
        Ok(objects)
    }

    /// The caller must hold the maintenance lock.
    fn replace_oldest_segment(
        &self,
        blocks: BlockRange,
        entries: Vec<CatalogEntry>,
    ) -> Result<(), StorageError> {
        let files = self.get_files();
        let mut catalog = Arc::unwrap_or_clone(Arc::clone(&self.lock_state().view.catalog));
        let replaced_file = catalog.append_entries(files, entries)?;
        let mut state = self.lock_state();
        state.view.catalog = Arc::new(catalog);
        Arc::make_mut(&mut state.view.segments).remove_segments_through(blocks.last);
        state.retire_segments(vec![blocks]);
        drop(state);
        replaced_file.map(|kind| files.remove_file(kind)).transpose()?;
        remove_retired_segments(files, self.get_state())
    }
}

fn read_block_headers(
    files: &ShardFiles,
    segment: &Segment,
) -> Result<Vec<BlockHeader>, StorageError> {
    let (reader, mut headers) = (segment.open_reader(files)?, Vec::new());
    for part in reader.parts.iter() {
        let directory = read_directory(&reader.file, part)?;
        headers.extend(directory.into_iter().map(|block| block.header));
    }
    Ok(headers)
}

/// For `blocks` that the replica has never stored.
pub(super) fn create_entry_from_object(
    id: HistoryObjectId,
    object: &HistoryObjectHeader,
    blocks: BlockRange,
) -> Result<CatalogEntry, StorageError> {
    let headers = Vec::from_iter(object.blocks.iter().map(|block| block.header.clone()));
    create_entry(id, object, blocks, &headers, &[])
}

/// `own_headers` are those of the segment, and `runs` the ranges of the index's runs.
fn create_entry(
    id: HistoryObjectId,
    object: &HistoryObjectHeader,
    segment_blocks: BlockRange,
    own_headers: &[BlockHeader],
    runs: &[BlockRange],
) -> Result<CatalogEntry, StorageError> {
    let blocks = BlockRange { first: id.first_block, last: object.last_block }
        .intersect_range(segment_blocks);
    let own_headers =
        select_in_blocks(own_headers, blocks, |header| BlockRange::from_block(header.block));
    let headers = object.blocks.iter().map(|block| &block.header);
    let headers = Vec::from_iter(headers.filter(|header| blocks.contains_block(header.block)));
    let summarize =
        |header: &BlockHeader| (header.block, header.timestamp_micros, header.operation_count);
    if blocks.first > blocks.last
        || !headers.iter().copied().map(summarize).eq(own_headers.iter().map(summarize))
    {
        return Err(id.to_name().create_corruption_error("it differs from this replica's history"));
    }
    let pairs = || headers.iter().copied().zip(own_headers);
    let has_outliers = |(header, own): &(&BlockHeader, &BlockHeader)| {
        header.outlier_count.min(own.outlier_count) > 0
    };
    let outlier_blocks =
        Vec::from_iter(pairs().filter(has_outliers).map(|(header, _)| header.block));
    let find_run = |block| runs.partition_point(|run| run.last < block);
    let is_dense_in_object = |(header, own): (&BlockHeader, &BlockHeader)| {
        let (range, own_range) = (header.dense_range, own.dense_range);
        own_range.is_empty()
            || range.contains_key(own_range.first) && range.contains_key(own_range.last)
    };
    Ok(CatalogEntry {
        blocks,
        object: id,
        next_cursor: match blocks.last == object.last_block {
            true => ChainCursor { block: object.last_block, hash: object.hash },
            false => {
                ChainCursor { block: id.first_block.saturating_sub(1), hash: object.previous_hash }
            }
        },
        object_hash: object.hash,
        dense_ranges: merge_ranges(
            pairs().flat_map(|(header, own)| [header.dense_range, own.dense_range]),
        ),
        outlier_blocks: (outlier_blocks
            .chunk_by(|&left, &right| find_run(left) == find_run(right)))
        .map(|group| BlockRange { first: group[0], last: group[group.len() - 1] })
        .collect(),
        has_unindexed_outliers: !pairs().all(is_dense_in_object),
    })
}

pub(super) fn merge_ranges(ranges: impl Iterator<Item = KeyRange>) -> Vec<KeyRange> {
    let mut ranges = Vec::from_iter(ranges.filter(|range| !range.is_empty()));
    ranges.sort_unstable_by_key(|range| range.first);
    ranges.dedup_by(|later, earlier| {
        let is_near = later.first.saturating_sub(earlier.last) <= MAX_DENSE_GAP;
        earlier.include_range(if is_near { *later } else { KeyRange::EMPTY });
        is_near
    });
    ranges.shrink_to_fit();
    ranges
}

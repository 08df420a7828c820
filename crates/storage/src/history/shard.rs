//! The public handle of one shard's history.

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak, atomic::Ordering};

use mergeledger_protocol::{DecodeError, client::ExportedBlock};
use mergeledger_types::{BlockNumber, DecidedBlock, PaymentId, StoredOperation};
use parking_lot::{Mutex, MutexGuard};

use super::block::{BlockHeader, EncodedBlock, MemoryBlock, OPERATION_BYTES};
use super::checkpoint::{Checkpoint, write_checkpoint_file};
use super::export::{
    BlockSequence, estimate_transfer_bytes, read_encoded_blocks, read_intact_prefix,
};
use super::files::{BlockRange, FileKind, ShardFiles};
use super::index_rebuild::find_rebuildable_run;
use super::lookup::{self, CandidateResolver, MemoryLookup};
use super::maintenance::{
    Maintenance, compute_backlog_bytes_through, compute_flush_backlog_bytes, plan_flush,
};
use super::page::export_block;
use super::recovery::{RecoveredShard, recover_shard};
use super::repair::RepairState;
use super::segment::Segment;
use super::segment_merge::run_segment_merge_step;
use super::state::{HistoryState, View};
use super::target::Lookup;
use crate::StorageError;

/// All methods may run concurrently. The methods that write files wait for each other, and a
/// read waits only while a repair replaces a file.
///
/// A method that needs a corrupt section returns [`StorageError::Corrupt`] and marks the file for
/// [`repair`](super::repair). Calls that need only intact sections still succeed. A method that needs
/// a locally deleted block waits for the [`archive`](super::archive), without holding any lock.
#[derive(Clone)]
pub struct ShardStore(Arc<Shard>);

struct Shard {
    files: ShardFiles,
    state: Mutex<HistoryState>,
    /// Held while files are written. Locked before `files.replacement_lock`, and that before `state`.
    maintenance: Mutex<Maintenance>,
    /// Locked before `maintenance`.
    repair: Mutex<RepairState>,
}

impl ShardStore {
    pub(super) fn open(files: ShardFiles) -> Result<(Self, Option<Checkpoint>), StorageError> {
        let listed_files = files.read_corruption_list()?.filter(|_| files.has_index);
        let RecoveredShard { state, checkpoint } = recover_shard(&files)?;
        let (maintenance, repair) = Default::default();
        let shard = Shard { files, state: Mutex::new(state), maintenance, repair };
        let store = Self(Arc::new(shard));
        listed_files.map_or(Ok(()), |files| store.verify_listed_files(files))?;
        Ok((store, checkpoint))
    }

    /// Returns the last block that history has, which can be later than the checkpoint's block.
    pub fn get_last_block(&self) -> BlockNumber {
        self.0.state.lock().view.last_block
    }

    /// Appends the next block, in memory. Ignores a block that history already has.
    ///
    /// # Panics
    ///
    /// If a block was skipped. Empty blocks must be appended too. Also if history has another block
    /// of that number, as a [`StorageError::ForeignHistory`].
    pub fn append_block(&self, block: DecidedBlock) {
        let state = self.0.state.lock();
        let last_block = state.view.last_block;
        assert!(
            block.block <= last_block + 1,
            "block {} does not follow {last_block}",
            block.block
        );
        let is_needed = block.block > last_block && !block.operations.is_empty();
        let window =
            is_needed.then(|| state.recent_ranges.choose_window(&block, &state.view.segments));
        drop(state);
        if block.block <= last_block {
            self.assert_stored_block_matches(&block);
        }
        let encoded = window.map(|window| MemoryBlock::encode(&block, window));
        self.0.state.lock().extend_history(encoded, block.block);
    }

    /// Extends history to `last_block` with empty blocks.
    pub fn append_empty_blocks(&self, last_block: BlockNumber) {
        self.0.state.lock().extend_history(None, last_block);
    }

    /// Returns the position in `ids` and the record of each ID that was decided in a block up to
    /// `last_block`, sorted by position. An ID that is stored twice is found once.
    pub fn find_operations(
        &self,
        ids: &[PaymentId],
        last_block: BlockNumber,
    ) -> Result<Vec<(u32, StoredOperation)>, StorageError> {
        self.find_operations_in_range(ids, BlockNumber(1)..=last_block)
            .inspect(|stored| self.record_lookup_hits(stored))
    }

    /// Flushed blocks stay in memory as far back as these hits reach. An ID check must not record its
    /// hits: the resends of an overload would then take memory when it is scarcest.
    pub fn record_lookup_hits(&self, stored: &[(u32, StoredOperation)]) {
        let view = self.lock_state().view.clone();
        view.retained.record_hits(stored.iter().map(|hit| hit.1.outcome.get_block()));
    }

    /// Like [`Self::find_operations`], but has any target, and reads no segment or index run outside
    /// `blocks`.
    pub fn find_operations_in_range<'a>(
        &self,
        lookup: impl Into<Lookup<'a>>,
        blocks: RangeInclusive<BlockNumber>,
    ) -> Result<Vec<(u32, StoredOperation)>, StorageError> {
        if !self.0.files.has_index {
            return self.scan_operations(lookup.into(), blocks);
        }
        let (lookup, loss) = self.find_intact_operations(lookup, blocks)?;
        loss.map_or(Ok(lookup.stored), Err)
    }

    /// Like [`Self::find_operations_in_range`], but reads all of `blocks` instead of the index.
    fn scan_operations(
        &self,
        lookup: Lookup,
        blocks: RangeInclusive<BlockNumber>,
    ) -> Result<Vec<(u32, StoredOperation)>, StorageError> {
        const STEP_OPERATION_COUNT: usize = 1 << 16;
        let mut resolver = CandidateResolver::new(lookup);
        let (mut first_block, last_block) = blocks.into_inner();
        while first_block <= last_block.min(self.get_last_block()) {
            let (blocks, covered_block) =
                self.read_blocks(first_block, last_block, STEP_OPERATION_COUNT)?;
            blocks.iter().for_each(|decided| resolver.search_block(decided));
            first_block = covered_block + 1;
        }
        Ok(resolver.into_lookup(Vec::new()).stored)
    }

    /// Like [`Self::find_operations_in_range`], but a missing or corrupt archive object leaves only the
    /// IDs unresolved that it may hold. Its error is returned with them.
    pub fn find_intact_operations<'a>(
        &self,
        lookup: impl Into<Lookup<'a>>,
        blocks: RangeInclusive<BlockNumber>,
    ) -> Result<(MemoryLookup, Option<StorageError>), StorageError> {
        let (resolver, archive_search) = self
            .read_view(|files, view| lookup::find_operations(files, view, lookup.into(), blocks))?;
        archive_search.read_operations(&self.0.files, resolver)
    }

    /// Answers as much of [`Self::find_operations_in_range`] as it can without reading the archive.
    pub fn find_local_operations<'a>(
        &self,
        lookup: impl Into<Lookup<'a>>,
        blocks: RangeInclusive<BlockNumber>,
    ) -> Result<MemoryLookup, StorageError> {
        let (resolver, archive_search) = self
            .read_view(|files, view| lookup::find_operations(files, view, lookup.into(), blocks))?;
        Ok(archive_search.into_local_lookup(resolver))
    }

    /// After a lookup has failed on a corrupt file, returns the sorted positions of IDs that need an
    /// unreadable section. It costs about one lookup. The list may be incomplete, so only another
    /// lookup decides the remaining IDs.
    pub fn find_unreadable_positions(
        &self,
        ids: &[PaymentId],
        blocks: RangeInclusive<BlockNumber>,
    ) -> Result<Vec<u32>, StorageError> {
        self.read_view(|files, view| {
            Ok(lookup::find_unreadable_positions(files, view, ids, blocks))
        })
    }

    /// Answers as much of [`Self::find_operations_in_range`] as it can without reading a file.
    pub fn find_operations_in_memory<'a>(
        &self,
        lookup: impl Into<Lookup<'a>>,
        blocks: RangeInclusive<BlockNumber>,
    ) -> MemoryLookup {
        let view = self.lock_state().view.clone();
        lookup::find_operations_in_memory(&self.0.files, &view, lookup.into(), blocks)
    }

    /// Returns the timestamp of `block`, unless it is empty.
    pub fn find_block_time(&self, block: BlockNumber) -> Result<Option<u64>, StorageError> {
        let local_time = self.read_view(|files, view| {
            let is_deleted = (BlockNumber(1)..=view.catalog.get_last_block()).contains(&block);
            (!is_deleted).then(|| lookup::find_block_time(files, view, block)).transpose()
        })?;
        local_time.map_or_else(|| self.find_archived_block_time(block), Ok)
    }

    /// Returns the non-empty blocks from `first_block` on, and the last block covered. It stops at
    /// `last_block`, at the end of history or of an archive object, or after the block that reaches `operation_limit`.
    /// A large operation counts as several, so the limit also bounds the bytes.
    ///
    /// The order inside a block depends only on the appended block, so it is equal on all replicas.
    pub fn read_blocks(
        &self,
        first_block: BlockNumber,
        last_block: BlockNumber,
        operation_limit: usize,
    ) -> Result<(Vec<DecidedBlock>, BlockNumber), StorageError> {
        let blocks = first_block..=last_block;
        self.convert_blocks(blocks, operation_limit, EncodedBlock::decode_operations)
    }

    /// Like [`Self::read_blocks`], in the wire form. Its bytes are not those of [`ExportedBlock::encode`].
    pub fn export_blocks(
        &self,
        first_block: BlockNumber,
        last_block: BlockNumber,
        operation_limit: usize,
    ) -> Result<(Vec<ExportedBlock>, BlockNumber), StorageError> {
        self.convert_blocks(first_block..=last_block, operation_limit, export_block)
    }

    fn convert_blocks<T>(
        &self,
        blocks: RangeInclusive<BlockNumber>,
        operation_limit: usize,
        convert_block: fn(&EncodedBlock) -> Result<T, DecodeError>,
    ) -> Result<(Vec<T>, BlockNumber), StorageError> {
        let range = BlockRange { first: BlockNumber(1).max(*blocks.start()), last: *blocks.end() };
        let get_size = |header: &BlockHeader| {
            (header.get_body_bytes() / OPERATION_BYTES as u64).max(header.operation_count.into())
        };
        let (blocks, covered_block) =
            self.read_any_blocks(range, operation_limit as u64, get_size)?;
        let decoded = blocks.iter().map(|block| {
            convert_block(block).map_err(|error| {
                let name = format!(
                    "with block {} of shard {}",
                    block.header.block,
                    self.get_files().shard
                );
                StorageError::new_corrupt(&name, error)
            })
        });
        Ok((decoded.collect::<Result<_, _>>()?, covered_block))
    }

    /// Returns the size of the segments, the index and the unflushed blocks.
    pub fn get_history_bytes(&self) -> u64 {
        let HistoryState { view, memory_sizes, .. } = &*self.0.state.lock();
        let index_bytes: u64 = view.runs.iter().map(|run| run.file_bytes).sum();
        view.segments.get_file_bytes() + index_bytes + memory_sizes.get_bytes() as u64
    }

    /// Returns the memory of the blocks that a flush could write, less the size that starts a flush.
    /// So [`Self::run_maintenance`] reduces it to 0 without any later block.
    pub fn get_flush_backlog_bytes(&self, watermark: BlockNumber) -> usize {
        compute_flush_backlog_bytes(&self.0.files, &self.lock_state(), watermark)
    }

    /// Like `get_flush_backlog_bytes`, as if every block through `last_block` could be flushed.
    pub fn get_backlog_bytes_through(&self, last_block: BlockNumber) -> usize {
        compute_backlog_bytes_through(&self.0.files, &self.lock_state(), last_block)
    }

    pub fn is_maintenance_due(&self, watermark: BlockNumber) -> bool {
        let state = self.0.state.lock();
        state.is_merge_due
            || state.has_small_segments && self.0.files.merge_throttle.is_step_allowed(watermark)
            || state.find_unused_segments().is_some()
            || plan_flush(&self.0.files, &state, watermark).is_some()
            || find_rebuildable_run(&self.0.files, &state.view).is_some()
    }

    /// Runs one bounded step: a flush of blocks up to `watermark`, or else a part of an index
    /// rebuild, and of a merge of runs or else of segments.
    pub fn run_maintenance(&self, watermark: BlockNumber) -> Result<(), StorageError> {
        let Shard { files, state, .. } = &*self.0;
        self.write_files(|maintenance| {
            if !maintenance.run_flush_step(files, state, watermark)? {
                maintenance.run_rebuild_step(files, state)?;
                if !maintenance.run_merge_step(files, state)? {
                    run_segment_merge_step(files, state, watermark)?;
                }
            }
            Ok(())
        })
    }

    /// Makes the next maintenance step or checkpoint flush the blocks up to `block`.
    pub fn request_flush(&self, block: BlockNumber) {
        self.lock_state().requested_flush_block = block;
    }

    /// Writes the blocks up to `watermark` to segments.
    pub fn flush_blocks(&self, watermark: BlockNumber) -> Result<(), StorageError> {
        self.request_flush(watermark);
        self.complete_flushes(watermark)
    }

    /// Makes history durable through `block`, and replaces the checkpoint atomically. `block` must
    /// have been appended, and must not exceed the watermark. Returns the checkpoint's size: `bytes`
    /// and the history that no segment holds yet.
    pub fn write_checkpoint(&self, block: BlockNumber, bytes: &[u8]) -> Result<u64, StorageError> {
        let Shard { files, state, .. } = &*self.0;
        self.complete_flushes(block)?;
        self.write_files(|_| {
            let view = state.lock().view.clone();
            if state.lock().unusable_checkpoint.is_some_and(|unusable| unusable.block > block) {
                // It has blocks that its replacement lacks, so it is quarantined.
                files.corrupt_files.lock().insert(FileKind::Checkpoint);
            }
            let byte_count = write_checkpoint_file(files, &view, block, bytes)?;
            let mut state = state.lock();
            (state.checkpoint_block, state.unusable_checkpoint) = (Some(block), None);
            Ok(byte_count)
        })
    }

    /// Returns a non-empty prefix of `range`, unless its first block is corrupt or missing.
    pub(super) fn read_intact_blocks(
        &self,
        range: BlockRange,
        byte_limit: u64,
    ) -> Result<Option<BlockSequence>, StorageError> {
        let create_sequence =
            |(blocks, last)| BlockSequence { range: BlockRange { last, ..range }, blocks };
        let local_sequence = self.read_view(|files, view| {
            let segment = self.lock_state().find_segment_of_block(range.first);
            if let Some(segment) = segment {
                return read_intact_prefix(files, &segment, range, byte_limit).map(Some);
            }
            Ok(read_encoded_blocks(files, view, range, byte_limit, estimate_transfer_bytes)?
                .map(create_sequence))
        });
        let result = local_sequence.transpose().unwrap_or_else(|| {
            self.read_archived_blocks(range, byte_limit, estimate_transfer_bytes)
                .map(create_sequence)
        });
        match result {
            Ok(sequence) => Ok((range.first <= sequence.range.last).then_some(sequence)),
            Err(error) if error.is_read_failure() => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Appends blocks that are at or below the watermark. Returns false if `sequence` is malformed
    /// or does not continue history.
    pub(super) fn extend_history(&self, sequence: BlockSequence) -> Result<bool, StorageError> {
        let BlockRange { first, last } = sequence.range;
        let next_block = self.get_last_block() + 1;
        let Some(blocks) = sequence.load_blocks(next_block) else { return Ok(false) };
        self.check_unusable_checkpoint(&blocks, BlockRange { first: next_block, last })?;
        // This comes first so that memory stays bounded while the disk is full.
        self.complete_flushes(first.saturating_sub(1))?;
        self.lock_state().extend_history(blocks, last);
        Ok(true)
    }

    /// Replaces the attached segment of `range`. The index must contain the outliers of `blocks`.
    pub(super) fn replace_segment(
        &self,
        range: BlockRange,
        blocks: &[Arc<MemoryBlock>],
    ) -> Result<(), StorageError> {
        let Shard { files, state, .. } = &*self.0;
        self.write_files(|_| {
            // It may have grown before its corruption was recorded. The repair then starts again.
            if state.lock().view.segments.find_segment(range).is_none() {
                return Ok(());
            }
            let _replacement_guard = files.replacement_lock.write();
            let segment = Segment::create(files, range, blocks)?;
            Arc::make_mut(&mut state.lock().view.segments).replace_segment(segment);
            Ok(())
        })
    }

    pub(super) fn get_files(&self) -> &ShardFiles {
        &self.0.files
    }

    pub(super) fn lock_repair(&self) -> MutexGuard<'_, RepairState> {
        self.0.repair.lock()
    }

    pub(super) fn complete_flushes(&self, watermark: BlockNumber) -> Result<(), StorageError> {
        self.write_files(|maintenance| {
            while maintenance.run_flush_step(&self.0.files, &self.0.state, watermark)? {}
            Ok(())
        })
    }

    pub fn get_checkpoint_block(&self) -> Option<BlockNumber> {
        self.0.state.lock().checkpoint_block
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, HistoryState> {
        self.0.state.lock()
    }

    pub(super) fn get_state(&self) -> &Mutex<HistoryState> {
        &self.0.state
    }

    pub(super) fn downgrade(&self) -> WeakShardStore {
        WeakShardStore(Arc::downgrade(&self.0))
    }

    pub(super) fn read_view<T>(
        &self,
        read: impl FnOnce(&ShardFiles, &View) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let files = &self.0.files;
        let _replacement_guard = files.replacement_lock.read();
        let view = self.0.state.lock().view.clone();
        read(files, &view).inspect_err(|error| files.record_corruption(error))
    }

    pub(super) fn write_files<T>(
        &self,
        write: impl FnOnce(&mut Maintenance) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let mut maintenance = self.0.maintenance.lock();
        if self.0.state.lock().is_closed {
            let name = self.0.files.format_name(FileKind::Checkpoint);
            return Err(StorageError::new_corrupt(&name, "the shard was reopened or removed"));
        }
        write(&mut maintenance).inspect_err(|error| self.0.files.record_corruption(error))
    }
}

pub(super) struct WeakShardStore(Weak<Shard>);

impl WeakShardStore {
    pub fn get_retained_bytes(&self) -> u64 {
        self.0.upgrade().map_or(0, |it| it.state.lock().view.retained.get_memory_bytes() as u64)
    }

    /// Waits for a running write, and refuses all later ones.
    pub fn close(&self) {
        if let Some(shard) = self.0.upgrade() {
            let _maintenance = shard.maintenance.lock();
            shard.state.lock().is_closed = true;
            shard.files.is_released.store(true, Ordering::SeqCst);
        }
    }
}

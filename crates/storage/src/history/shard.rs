//! The public handle of one shard's history.

use std::sync::{Arc, Weak};

use mergeledger_types::{BlockNumber, DecidedBlock, PaymentId, StoredOperation};
use parking_lot::{Mutex, MutexGuard};

use super::block::{BlockHeader, MemoryBlock};
use super::checkpoint::{Checkpoint, write_checkpoint_file};
use super::export::read_encoded_blocks;
use super::files::{BlockRange, FileKind, ShardFiles};
use super::maintenance::{Maintenance, plan_flush};
use super::recovery::{RecoveredShard, recover_shard, remove_corrupt_file};
use super::state::{ShardState, View};
use super::{lookup, snapshot};
use crate::StorageError;

/// All methods may run concurrently. Only the methods that write files wait for each other.
///
/// A method that finds a corrupt file removes it and returns [`StorageError::Corrupt`], as does
/// every later call. The caller then reopens the shard, and copies what is missing from a sibling.
#[derive(Clone)]
pub struct ShardStore(Arc<Shard>);

struct Shard {
    files: ShardFiles,
    state: Mutex<ShardState>,
    /// Held while files are written. Locked before `state`.
    maintenance: Mutex<Maintenance>,
}

impl ShardStore {
    pub(super) fn open(files: ShardFiles) -> Result<(Self, Option<Checkpoint>), StorageError> {
        let RecoveredShard { state, checkpoint } = recover_shard(&files)?;
        let shard = Shard { files, state: Mutex::new(state), maintenance: Mutex::default() };
        Ok((Self(Arc::new(shard)), checkpoint))
    }

    /// Returns the last block that history has, which can be later than the checkpoint's block.
    pub fn get_last_block(&self) -> BlockNumber {
        self.0.state.lock().view.last_block
    }

    /// Appends the next block, in memory. Ignores a block that history already has.
    ///
    /// # Panics
    ///
    /// If a block was skipped. Empty blocks must be appended too.
    pub fn append_block(&self, block: DecidedBlock) {
        let state = self.0.state.lock();
        let last_block = state.view.last_block;
        assert!(
            block.block <= last_block + 1,
            "block {} does not follow {last_block}",
            block.block
        );
        let is_needed = block.block > last_block && !block.operations.is_empty();
        let window = is_needed.then(|| state.recent_ranges.choose_window(&block));
        drop(state);
        let encoded = window.map(|window| MemoryBlock::encode(&block, window));
        self.0.state.lock().extend_history(encoded, block.block);
    }

    /// Returns the position in `ids` and the record of each ID that was decided in a block up to
    /// `last_block`, sorted by position.
    pub fn find_operations(
        &self,
        ids: &[PaymentId],
        last_block: BlockNumber,
    ) -> Result<Vec<(u32, StoredOperation)>, StorageError> {
        let blocks = BlockNumber(0)..=last_block;
        self.read_view(|files, view| lookup::find_operations(files, view, ids, blocks.clone()))
    }

    /// Returns whether `block` decided any of `ids`.
    pub fn has_any_operation(
        &self,
        ids: &[PaymentId],
        block: BlockNumber,
    ) -> Result<bool, StorageError> {
        self.read_view(|files, view| lookup::has_any_operation(files, view, ids, block))
    }

    /// Returns the non-empty blocks from `first_block` on, and the last block covered. It stops at
    /// `last_block`, at the end of history, or after the block that reaches `operation_limit`.
    ///
    /// The order inside a block depends only on the appended block, so it is equal on all replicas.
    pub fn read_blocks(
        &self,
        first_block: BlockNumber,
        last_block: BlockNumber,
        operation_limit: usize,
    ) -> Result<(Vec<DecidedBlock>, BlockNumber), StorageError> {
        let range = BlockRange { first: first_block, last: last_block };
        let get_size = |header: &BlockHeader| header.operation_count.into();
        let (blocks, covered_block) = self.read_view(|files, view| {
            read_encoded_blocks(files, view, range, operation_limit as u64, get_size)
        })?;
        let decoded = blocks
            .iter()
            .map(|block| block.decode_operations().expect("a verified block is well-formed"));
        Ok((decoded.collect(), covered_block))
    }

    /// Returns the size of the segments, the index and the unflushed blocks.
    pub fn get_history_bytes(&self) -> u64 {
        let ShardState { view, unflushed_bytes, .. } = &*self.0.state.lock();
        let index_bytes: u64 = view.runs.iter().map(|run| run.file_bytes).sum();
        view.segments.get_file_bytes() + index_bytes + *unflushed_bytes as u64
    }

    pub fn is_maintenance_due(&self, watermark: BlockNumber) -> bool {
        let state = self.0.state.lock();
        state.is_merge_due || plan_flush(&self.0.files, &state, watermark).is_some()
    }

    /// Runs one bounded step: a flush of blocks up to `watermark`, or else a part of a merge.
    pub fn run_maintenance(&self, watermark: BlockNumber) -> Result<(), StorageError> {
        let Shard { files, state, .. } = &*self.0;
        self.write_files(|maintenance| {
            if !maintenance.run_flush_step(files, state, watermark)? {
                maintenance.run_merge_step(files, state)?;
            }
            Ok(())
        })
    }

    /// Makes history durable through `block`, and replaces the checkpoint atomically. `block` must
    /// have been appended, and must not exceed the watermark. Returns the checkpoint's size: `bytes`
    /// and the history that no segment holds yet.
    pub fn write_checkpoint(&self, block: BlockNumber, bytes: &[u8]) -> Result<u64, StorageError> {
        let Shard { files, state, .. } = &*self.0;
        self.complete_flushes(block)?;
        self.write_files(|_| {
            let view = state.lock().view.clone();
            let byte_count = write_checkpoint_file(files, &view, block, bytes)?;
            state.lock().checkpoint_block = Some(block);
            Ok(byte_count)
        })
    }

    /// Answers a request of a [`SnapshotReceiver`](super::SnapshotReceiver) with verified data.
    /// It keeps no state, so requests may be lost or repeated. The receiver ignores the response
    /// to a malformed request.
    pub fn serve_snapshot_request(&self, request: &[u8]) -> Result<Vec<u8>, StorageError> {
        let checkpoint_block = self.get_checkpoint_block();
        self.read_view(|files, view| {
            snapshot::serve_request(files, view, checkpoint_block, request)
        })
    }

    pub(super) fn complete_flushes(&self, watermark: BlockNumber) -> Result<(), StorageError> {
        self.write_files(|maintenance| {
            while maintenance.run_flush_step(&self.0.files, &self.0.state, watermark)? {}
            Ok(())
        })
    }

    pub(super) fn get_checkpoint_block(&self) -> Option<BlockNumber> {
        self.0.state.lock().checkpoint_block
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, ShardState> {
        self.0.state.lock()
    }

    pub(super) fn downgrade(&self) -> WeakShardStore {
        WeakShardStore(Arc::downgrade(&self.0))
    }

    pub(super) fn read_view<T>(
        &self,
        read: impl FnOnce(&ShardFiles, &View) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let state = self.0.state.lock();
        state.check_intact()?;
        let view = state.view.clone();
        drop(state);
        read(&self.0.files, &view).map_err(|error| self.handle_error(error))
    }

    fn write_files<T>(
        &self,
        write: impl FnOnce(&mut Maintenance) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let mut maintenance = self.0.maintenance.lock();
        let state = self.0.state.lock();
        state.check_intact()?;
        if state.is_closed {
            let name = self.0.files.format_name(FileKind::Checkpoint);
            return Err(StorageError::new_corrupt(&name, "the shard was reopened or removed"));
        }
        drop(state);
        write(&mut maintenance).map_err(|error| self.handle_error(error))
    }

    fn handle_error(&self, error: StorageError) -> StorageError {
        let StorageError::Corrupt { file_name, reason } = &error else { return error };
        // The lock is held during the removal, because after a close the name may be reused.
        let mut state = self.0.state.lock();
        state.corrupt_file_name.get_or_insert_with(|| file_name.clone());
        if state.is_closed {
            return error;
        }
        remove_corrupt_file(&self.0.files, file_name, reason).err().unwrap_or(error)
    }
}

pub(super) struct WeakShardStore(Weak<Shard>);

impl WeakShardStore {
    /// Waits for a running write, and refuses all later ones.
    pub fn close(&self) {
        if let Some(shard) = self.0.upgrade() {
            let _maintenance = shard.maintenance.lock();
            shard.state.lock().is_closed = true;
        }
    }
}

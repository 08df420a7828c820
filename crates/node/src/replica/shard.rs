//! The ledger and history of one open shard, and the blocking work that changes them.
//!
//! Tasks of several lanes share it. The ledger and the history advance under one lock, so a reader
//! never sees one ahead of the other.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use mergeledger_executor::{
    BlockInput, BlockStatistics, FinishedBlock, Inbox, Outbox, PreparedBlock, Progress, ShardLedger,
};
use mergeledger_protocol::batch::decode_batches;
use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::config::ShardEpoch;
use mergeledger_protocol::cut::{Cut, StreamRange};
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_storage::{LogLocation, LogReader, ShardStore, StorageError, Store};
use mergeledger_types::{
    AssetId, BlockNumber, MonotonicTime, OperationTable, Outcome, PaymentId, ShardCount, ShardId,
};

use crate::log::{BlockSource, EntrySource, Frontier, PayloadError};
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

pub(crate) struct Shard {
    id: ShardId,
    state: Mutex<ShardState>,
    /// Locked before `state`.
    preparation: Mutex<Option<Preparation>>,
    pub store: ShardStore,
    pub log_reader: LogReader,
}

pub(crate) struct ShardState {
    pub ledger: ShardLedger,
    /// The time at which each pinned block is released.
    pins: BTreeMap<BlockNumber, MonotonicTime>,
    max_pin_block_count: u64,
    frontier: Frontier,
    staged_layout: BlockLayout,
    /// The last staged block depended on nothing in its predecessor. If it did, the next one
    /// probably does too, and its preparation would be discarded.
    is_staged_block_independent: bool,
}

/// The input of a block that is to be executed.
pub(crate) struct CutSource {
    pub cut: Arc<Cut>,
    pub entries: Vec<EntrySource>,
    pub assets: Arc<[AssetId]>,
}

struct LoadedBlock {
    input: BlockInput,
    ids: Vec<PaymentId>,
    layout: BlockLayout,
}

struct Preparation {
    block: BlockNumber,
    ids: Vec<PaymentId>,
    layout: BlockLayout,
    prepared: PreparedBlock,
}

/// Where a block's operations came from.
#[derive(Default)]
struct BlockLayout {
    ranges: Vec<StreamRange>,
    entry_offsets: Vec<u32>,
}

/// What the event loop needs of a block, whether it was executed or applied from effects.
pub(crate) struct CompletedBlock {
    pub block: BlockNumber,
    pub ranges: Vec<StreamRange>,
    /// The position in the block of each entry's first operation.
    pub entry_offsets: Vec<u32>,
    pub exceptions: Vec<(u32, OperationResult)>,
    pub resolved: Vec<(PaymentId, Outcome)>,
    pub effects: Bytes,
    pub digest: u128,
    pub statistics: BlockStatistics,
    pub account_count: u64,
    pub account_table_bytes: u64,
}

/// What a checkpoint covers.
#[derive(Clone, Default)]
pub(crate) struct CheckpointExtent {
    pub block: BlockNumber,
    pub frontier: Frontier,
    /// Includes the unflushed history in the file, if this process wrote it.
    pub byte_count: u64,
}

pub(crate) enum StepResult {
    Sent(Outbox),
    Completed(Box<CompletedBlock>),
}

pub(crate) enum ShardError {
    Storage(StorageError),
    LostRecord(LogLocation),
    /// The effects of this block do not continue the ledger's digest.
    RejectedEffects(BlockNumber),
    Malformed(DecodeError),
}

impl From<PayloadError> for ShardError {
    fn from(error: PayloadError) -> Self {
        match error {
            PayloadError::Lost(location) => Self::LostRecord(location),
            PayloadError::Storage(error) => Self::Storage(error),
        }
    }
}

impl From<StorageError> for ShardError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

impl From<DecodeError> for ShardError {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error)
    }
}

impl Shard {
    /// Loads the shard's checkpoint, or starts at block 0 without one.
    pub fn open(
        store: &Store,
        log_reader: LogReader,
        (id, shard_count): (ShardId, ShardCount),
        max_pin_block_count: u64,
    ) -> Result<(Self, CheckpointExtent), ShardError> {
        let (store, checkpoint) = store.open_shard(id)?;
        let (ledger, extent) = match checkpoint {
            Some(checkpoint) => {
                let mut input = checkpoint.bytes.as_slice();
                let frontier = decode_prefix(&mut input)?;
                let ledger = ShardLedger::decode_checkpoint(id, shard_count, input)?;
                let byte_count = checkpoint.bytes.len() as u64;
                (ledger, CheckpointExtent { block: checkpoint.block, frontier, byte_count })
            }
            None => (ShardLedger::new(id, shard_count), CheckpointExtent::default()),
        };
        assert_eq!(ledger.get_block(), extent.block, "checkpoint block of shard {id}");
        let state = ShardState {
            ledger,
            pins: BTreeMap::new(),
            max_pin_block_count,
            frontier: extent.frontier.clone(),
            staged_layout: BlockLayout::default(),
            is_staged_block_independent: false,
        };
        let (state, preparation) = (Mutex::new(state), Mutex::new(None));
        Ok((Self { id, state, preparation, store, log_reader }, extent))
    }

    pub fn lock_state(&self) -> MutexGuard<'_, ShardState> {
        self.state.lock().expect("a panic in a task stops the process")
    }

    /// Computes the demands of the block after the staged one, for `begin_block` to use. It ignores
    /// an error, because `begin_block` then repeats the work and reports it.
    pub fn prepare_block(&self, source: CutSource) {
        let mut preparation = self.lock_preparation();
        let state = self.lock_state();
        let (finished_block, preparer) = (state.ledger.get_block(), state.ledger.create_preparer());
        let is_useful = state.is_staged_block_independent && finished_block + 2 == source.cut.block;
        drop(state);
        if is_useful
            && let Ok(LoadedBlock { input, ids, layout }) = self.load_block(source, finished_block)
        {
            *preparation = Some(Preparation {
                block: input.block,
                ids,
                layout,
                prepared: preparer.prepare_block(input),
            });
        }
    }

    /// Stages the block of `source`, and returns its demands.
    pub fn begin_block(&self, source: CutSource) -> Result<Outbox, ShardError> {
        let (block, previous_block) = (source.cut.block, source.cut.block.saturating_sub(1));
        // This waits for a preparation that is running, which is faster than repeating it.
        let preparation = self.lock_preparation().take();
        if let Some(Preparation { ids, layout, prepared, .. }) =
            preparation.filter(|preparation| preparation.block == block)
            && !self.store.has_any_operation(&ids, previous_block)?
        {
            let mut state = self.lock_state();
            if let Some(outbox) = state.ledger.begin_prepared_block(prepared) {
                state.staged_layout = layout;
                return Ok(outbox);
            }
        }
        let LoadedBlock { input, layout, .. } = self.load_block(source, previous_block)?;
        let mut state = self.lock_state();
        state.staged_layout = layout;
        state.is_staged_block_independent = state.ledger.get_deferred_count() == 0
            && input.stored.iter().all(|(_, stored)| stored.outcome.get_block() < previous_block);
        Ok(state.ledger.begin_block(input))
    }

    pub fn advance_block(
        &self,
        inbox: &Inbox,
        now: MonotonicTime,
    ) -> Result<StepResult, ShardError> {
        let mut state = self.lock_state();
        Ok(match state.ledger.advance(inbox)? {
            Progress::Send(outbox) => StepResult::Sent(outbox),
            Progress::Finished(finished) => {
                let layout = std::mem::take(&mut state.staged_layout);
                StepResult::Completed(Box::new(
                    self.complete_block(&mut state, finished, layout, now),
                ))
            }
        })
    }

    /// Drops any staged block, and applies the logged effects of the next one.
    pub fn apply_block(
        &self,
        source: BlockSource,
        now: MonotonicTime,
    ) -> Result<CompletedBlock, ShardError> {
        self.lock_state().ledger.abort_block();
        let effects = source.effects.load_bytes(&self.log_reader)?;
        let (operations, layout) = self.load_operations(source.ranges, source.entries)?;
        let mut state = self.lock_state();
        let finished = (state.ledger.apply_effects(operations, effects))
            .map_err(|_| ShardError::RejectedEffects(source.block))?;
        assert_eq!(finished.decided.block, source.block, "applied block of shard {}", self.id);
        Ok(self.complete_block(&mut state, finished, layout, now))
    }

    /// No block after `epoch_start_block` contains entries from before `epoch`.
    pub fn encode_checkpoint(
        &self,
        epoch: ShardEpoch,
        epoch_start_block: BlockNumber,
    ) -> (CheckpointExtent, Vec<u8>) {
        let mut state = self.lock_state();
        let block = state.ledger.get_block();
        if block >= epoch_start_block {
            state.frontier.close_epochs_before(epoch);
        }
        let (frontier, ledger_bytes) = (state.frontier.clone(), state.ledger.encode_checkpoint());
        drop(state);
        let mut bytes = Vec::new();
        encode_into(&frontier, &mut bytes);
        bytes.extend_from_slice(&ledger_bytes);
        (CheckpointExtent { block, frontier, byte_count: bytes.len() as u64 }, bytes)
    }

    fn lock_preparation(&self) -> MutexGuard<'_, Option<Preparation>> {
        self.preparation.lock().expect("a panic in a task stops the process")
    }

    /// Decodes a block, and checks its IDs against history up to `last_stored_block`. After a
    /// restart, history can be ahead of the ledger.
    fn load_block(
        &self,
        CutSource { cut, entries, assets }: CutSource,
        last_stored_block: BlockNumber,
    ) -> Result<LoadedBlock, ShardError> {
        let (operations, layout) =
            self.load_operations(cut.get_shard_ranges(self.id).to_vec(), entries)?;
        let ids: Vec<_> = operations.get_rows().iter().map(|row| row.id).collect();
        let stored = self.store.find_operations(&ids, last_stored_block)?;
        #[cfg(feature = "planted-bugs")]
        let stored =
            if is_planted(PlantedBug::DuplicateCheckSkipsHistory) { Vec::new() } else { stored };
        let (block, timestamp_micros) = (cut.block, cut.timestamp_micros);
        let input = BlockInput { block, timestamp_micros, assets, operations, stored };
        Ok(LoadedBlock { input, ids, layout })
    }

    fn load_operations(
        &self,
        ranges: Vec<StreamRange>,
        entries: Vec<EntrySource>,
    ) -> Result<(OperationTable, BlockLayout), ShardError> {
        /// A typical size of an encoded operation, which spares the table most reallocations.
        const OPERATION_BYTES: usize = 22;
        let mut operations = OperationTable::default();
        operations.reserve_rows(
            entries.iter().map(EntrySource::get_byte_count).sum::<usize>() / OPERATION_BYTES,
        );
        let mut entry_offsets = Vec::with_capacity(entries.len());
        for entry in entries {
            entry_offsets.push(operations.len() as u32);
            decode_batches(&entry.load_entry(&self.log_reader)?.batches, &mut operations)?;
        }
        Ok((operations, BlockLayout { ranges, entry_offsets }))
    }

    fn complete_block(
        &self,
        state: &mut ShardState,
        finished: FinishedBlock,
        BlockLayout { ranges, entry_offsets }: BlockLayout,
        now: MonotonicTime,
    ) -> CompletedBlock {
        let FinishedBlock { decided, exceptions, resolved, effects, digest, statistics } = finished;
        let block = decided.block;
        self.store.append_block(decided);
        ranges.iter().for_each(|range| state.frontier.consume_range(range));
        state.update_pins(now);
        CompletedBlock {
            block,
            ranges,
            entry_offsets,
            exceptions,
            resolved,
            effects,
            digest,
            statistics,
            account_count: state.ledger.get_account_count(),
            account_table_bytes: state.ledger.get_memory_bytes(),
        }
    }
}

impl ShardState {
    /// Returns false if `block` is no longer readable.
    pub fn pin_block(&mut self, block: BlockNumber, now: MonotonicTime) -> bool {
        let is_readable = self.ledger.is_block_readable(block);
        if is_readable {
            self.pins.insert(block, now + mergeledger_protocol::client::PIN_TIMEOUT);
            self.update_pins(now);
        }
        is_readable
    }

    pub fn renew_pin(&mut self, block: BlockNumber, now: MonotonicTime) {
        if self.pins.contains_key(&block) {
            self.pin_block(block, now);
        }
    }

    fn update_pins(&mut self, now: MonotonicTime) {
        let oldest_block = self.ledger.get_block().saturating_sub(self.max_pin_block_count);
        self.pins.retain(|&block, &mut release_time| block >= oldest_block && release_time > now);
        self.ledger.set_oldest_pinned_block(self.pins.keys().next().copied());
    }
}

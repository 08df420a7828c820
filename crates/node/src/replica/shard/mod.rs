//! The ledger and history of one open shard, and the blocking work that changes them.
//!
//! Tasks of several lanes share it. The ledger and the history advance under one lock, so a reader
//! never sees one ahead of the other.

mod error;
mod input;
mod lost_actors;
mod parents;
mod pins;
mod start;

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use mergeledger_executor::{
    BlockResults, FinishedBlock, HashSeed, Inbox, Outbox, Progress, ShardLedger,
};
use mergeledger_protocol::config::ShardEpoch;
use mergeledger_protocol::{decode_prefix, encode};
use mergeledger_storage::{LogReader, ShardStore, Store};
use mergeledger_types::{BlockNumber, FamilyRecords, MonotonicTime, ShardCount, ShardId};

pub(crate) use self::error::ShardError;
pub(crate) use self::input::CutSource;
use self::input::{DecodedEntries, LoadedBlock, decode_entries};

pub(crate) use self::lost_actors::ActorSearch;
pub(crate) use self::pins::PinLimits;
use self::pins::Pins;
pub(crate) use self::start::QueuedBlock;
pub use self::start::RarePaths;
use super::cross_check::take_id_sample;
use crate::completed_block::{BlockLayout, CompletedBlock, EarlyResults};
use crate::log::{BlockSource, Frontier};

pub(crate) struct Shard {
    pub id: ShardId,
    seed: HashSeed,
    state: Mutex<ShardState>,
    pub store: ShardStore,
    pub log_reader: LogReader,
}

pub(crate) struct ShardState {
    pub ledger: ShardLedger,
    pins: Pins,
    frontier: Frontier,
    staged_layout: BlockLayout,
    /// False until this process has executed a block of the shard.
    has_executed_block: bool,
    actor_search: Option<ActorSearch>,
}

/// What a checkpoint covers.
#[derive(Clone, Default)]
pub(crate) struct CheckpointExtent {
    pub block: BlockNumber,
    pub frontier: Frontier,
    /// Includes the unflushed history in the file, if this process wrote it.
    pub byte_count: u64,
    /// It has deferred payments and an earlier disk format. So it needs earlier blocks of the log.
    pub omits_actors: bool,
}

pub(crate) enum StepResult {
    Sent(Outbox, Option<Box<EarlyResults>>),
    Completed(Box<CompletedBlock>),
}

impl Shard {
    /// Loads the shard's checkpoint, or starts at block 0 without one.
    pub fn open(
        store: &Store,
        log_reader: LogReader,
        (id, shard_count): (ShardId, ShardCount),
        seed: HashSeed,
        pin_limits: PinLimits,
    ) -> Result<(Self, CheckpointExtent), ShardError> {
        let (store, checkpoint) = store.open_shard(id)?;
        let (ledger, extent) = match checkpoint {
            Some(checkpoint) => {
                let mut input = checkpoint.bytes.as_slice();
                let frontier = decode_prefix(&mut input)?;
                let ledger = ShardLedger::decode_checkpoint(id, shard_count, seed, input)?;
                let byte_count = checkpoint.bytes.len() as u64;
                let (block, omits_actors) = (checkpoint.block, ledger.has_lost_actors());
                (ledger, CheckpointExtent { block, frontier, byte_count, omits_actors })
            }
            None => (ShardLedger::new(id, shard_count, seed), CheckpointExtent::default()),
        };
        assert_eq!(ledger.get_block(), extent.block, "checkpoint block of shard {id}");
        let state = ShardState {
            ledger,
            pins: Pins::new(pin_limits),
            frontier: extent.frontier.clone(),
            staged_layout: BlockLayout::default(),
            has_executed_block: false,
            actor_search: None,
        };
        Ok((Self { id, seed, state: Mutex::new(state), store, log_reader }, extent))
    }

    pub fn lock_state(&self) -> MutexGuard<'_, ShardState> {
        self.state.lock().expect("a panic in a task stops the process")
    }

    /// Returns `None` while a task holds the lock.
    pub fn try_lock_state(&self) -> Option<MutexGuard<'_, ShardState>> {
        self.state.try_lock().ok()
    }

    pub fn is_unlocked(&self) -> bool {
        self.try_lock_state().is_some()
    }

    pub fn advance_block(
        &self,
        inbox: &Inbox,
        now: MonotonicTime,
    ) -> Result<StepResult, ShardError> {
        let mut state = self.lock_state();
        Ok(match state.ledger.advance_block(inbox)? {
            Progress::Send(outbox) => {
                let results = state.ledger.collect_early_results();
                #[cfg(feature = "planted-bugs")]
                let results = results.map(crate::planted_bugs::inject_early_results);
                let divide_results = |results: BlockResults| {
                    let deferred_demands = state.ledger.compute_early_deferred_demands();
                    Box::new(EarlyResults {
                        entries: state.staged_layout.divide_results(&results.exceptions, &[]),
                        resolved: results.resolved,
                        deferred_demands,
                        is_round_skipped: state.ledger.is_round_skipped(),
                    })
                };
                StepResult::Sent(outbox, results.map(divide_results))
            }
            Progress::Finished(finished) => {
                state.has_executed_block = true;
                let layout = std::mem::take(&mut state.staged_layout);
                StepResult::Completed(Box::new(
                    self.complete_block(&mut state, finished, layout, now),
                ))
            }
        })
    }

    /// Executes all rounds of a block in which no shard has a message for another.
    pub fn execute_idle_block(
        &self,
        source: CutSource,
        now: MonotonicTime,
    ) -> Result<StepResult, ShardError> {
        let (block, deferred_count) =
            (source.cut.block, self.lock_state().ledger.get_deferred_count());
        assert_eq!(
            deferred_count, 0,
            "deferred payments of shard {} in idle block {block}",
            self.id
        );
        self.begin_block(source)?;
        loop {
            if let result @ StepResult::Completed(_) = self.advance_block(&Inbox::default(), now)? {
                return Ok(result);
            }
        }
    }

    /// Stages the next block without the pipeline, and returns its messages of step 0.
    pub fn begin_block(&self, source: CutSource) -> Result<Outbox, ShardError> {
        let previous_block = source.cut.block.saturating_sub(1);
        let LoadedBlock { input, layout, checked_block } =
            source.load_block(&self.log_reader, &self.store, previous_block)?;
        let mut state = self.lock_state();
        let records = self.find_parent_records(&state.ledger, &input.operations, checked_block)?;
        let records = FamilyRecords::new(&records);
        state.staged_layout = layout;
        Ok(state.ledger.begin_block(input, &|it| records.find_parent_state(it)))
    }

    /// Drops any staged block, and applies the logged effects of the next one.
    pub fn apply_block(
        &self,
        source: BlockSource,
        now: MonotonicTime,
    ) -> Result<CompletedBlock, ShardError> {
        self.lock_state().ledger.abort_block();
        let effects = source.effects.load_bytes(&self.log_reader)?;
        let DecodedEntries { operations, layout, .. } =
            decode_entries(&self.log_reader, source.ranges, source.entries)?;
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
        let frontier = state.frontier.clone();
        let mut encoder = state.ledger.start_checkpoint(encode(&frontier));
        drop(state);
        // The condition's guard is dropped before the body, so a block can take the lock meanwhile.
        while self.lock_state().ledger.copy_checkpoint_page(&mut encoder) {
            encoder.encode_page();
        }
        let bytes = encoder.finish_checkpoint();
        let byte_count = bytes.len() as u64;
        (CheckpointExtent { block, frontier, byte_count, omits_actors: false }, bytes)
    }

    fn complete_block(
        &self,
        state: &mut ShardState,
        finished: FinishedBlock,
        layout: BlockLayout,
        now: MonotonicTime,
    ) -> CompletedBlock {
        let FinishedBlock {
            decided,
            exceptions,
            skipped_indices,
            resolved,
            effects,
            may_have_deferrals,
            digest: _,
            statistics,
        } = finished;
        #[cfg(feature = "planted-bugs")]
        let exceptions = crate::planted_bugs::inject_skipped_results(exceptions, &skipped_indices);
        let sampled_ids = take_id_sample(&decided, self.seed);
        let (block, leg_count) = (decided.block, decided.operations.get_max_leg_count());
        let expiry_delay = (state.ledger.compute_expiry_bound())
            .map(|bound| Duration::from_micros(bound.saturating_sub(decided.timestamp_micros)));
        self.store.append_block(decided);
        layout.ranges.iter().for_each(|range| state.frontier.consume_range(range));
        state.pins.expire_pins(&mut state.ledger, now);
        state.run_due_actor_search();
        CompletedBlock {
            block,
            leg_count,
            entries: layout.divide_results(&exceptions, &skipped_indices),
            undecided_entry_ids: layout.list_undecided_entries(&exceptions),
            ranges: layout.ranges,
            sampled_ids,
            resolved,
            effects,
            may_have_deferrals,
            expiry_delay,
            digest: state.ledger.compute_digest(),
            has_lost_actors: state.ledger.has_lost_actors(),
            statistics,
            account_count: state.ledger.get_account_count(),
            account_table_bytes: state.ledger.get_memory_bytes(),
        }
    }
}

impl ShardState {
    /// Returns false if `block` is no longer readable.
    pub fn pin_block(&mut self, block: BlockNumber, now: MonotonicTime) -> bool {
        self.pins.pin_block(&mut self.ledger, block, now)
    }

    pub fn renew_pin(&mut self, block: BlockNumber, now: MonotonicTime) {
        if self.pins.contains_block(block) {
            self.pin_block(block, now);
        }
    }
}

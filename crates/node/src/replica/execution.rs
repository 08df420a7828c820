//! Takes one shard from block to block: by executing above the watermark, and by applying logged
//! effects at or below it.
//!
//! Blocks above the watermark are always executed, even if their effects are logged, because other
//! shards may still need this shard's messages for them.
//!
//! A block's first demands are sent while its predecessor is still in its rounds. The messages
//! that arrive for it stay in the exchange until that predecessor is finished. A shard that
//! requests the settlement round then sends it at once, so that round overlaps with the first.

use std::collections::BTreeMap;
use std::sync::Arc;

use mergeledger_executor::{IdSet, Inbox};
use mergeledger_protocol::peer::RoundId;
use mergeledger_types::{BlockNumber, MonotonicTime, ShardId};

use super::chain_check::ChainCheck;
use super::duty::Duty;
use super::shard::{CutSource, QueuedBlock, Shard, ShardError, StepResult};
use super::{ReplicaEvent, Work};
use crate::context::Context;
use crate::exchange::{Exchange, Waiter};
use crate::limits::STORAGE_RETRY_INTERVAL;
use crate::log::{EntrySource, ShardLog};

pub(super) struct Execution {
    id: ShardId,
    finished_block: BlockNumber,
    /// Of the block after `finished_block`.
    stage: Stage,
    /// The messages of that block that no task has taken yet.
    inboxes: StepInboxes,
    /// The blocks whose first demands are sent, until they are staged.
    queued_blocks: BTreeMap<BlockNumber, Box<QueuedBlock>>,
    /// Of the queued blocks and the staged one.
    first_ids: BTreeMap<BlockNumber, Arc<IdSet>>,
    /// The `nonblocking_bytes` of the tasks of the next block, and of the one after it. Each step adds its
    /// messages, because the last one commits all of them.
    nonblocking_bytes: [Option<usize>; 2],
    /// History had this block when the shard was opened, so only later ones are in memory.
    stored_block: BlockNumber,
    /// The next block has a round for the demands of deferred payments.
    may_have_deferrals: bool,
    /// The newest block for which this shard has sent that round.
    deferred_demand_block: BlockNumber,
    /// No block starts before this time.
    retry_time: MonotonicTime,
    pub duty: Duty,
    pub chain_check: ChainCheck,
}

enum Stage {
    Idle,
    /// A task is changing the ledger.
    Running,
    /// The messages of `step` are sent.
    Waiting {
        step: u8,
        since: MonotonicTime,
    },
}

/// A block's first task with messages can take those of three rounds.
#[derive(Default)]
struct StepInboxes {
    /// The first step whose messages are missing.
    awaited_step: u8,
    deferred_demands: Inbox,
    first_demands: Option<Inbox>,
    /// Of any step after 0.
    later_messages: Option<Inbox>,
}

impl StepInboxes {
    fn insert_inbox(&mut self, inbox: Inbox) {
        match self.awaited_step {
            RoundId::DEFERRED_DEMAND_STEP => self.deferred_demands = inbox,
            0 => self.first_demands = Some(inbox),
            _ => self.later_messages = Some(inbox),
        }
        self.awaited_step = self.awaited_step.wrapping_add(1);
    }

    /// Returns the result of the last step.
    fn run_steps(self, shard: &Shard, now: MonotonicTime) -> Result<StepResult, ShardError> {
        let handle_demands = |inbox| shard.handle_first_demands(inbox, &self.deferred_demands, now);
        let first_result = self.first_demands.map(handle_demands).transpose()?;
        match self.later_messages {
            Some(inbox) => shard.advance_block(&inbox, now),
            None => Ok(first_result.expect("a task has the messages of at least one step")),
        }
    }
}

const _: () = assert!(RoundId::DEFERRED_DEMAND_STEP.wrapping_add(1) == 0);

impl Execution {
    pub fn new(
        id: ShardId,
        finished_block: BlockNumber,
        stored_block: BlockNumber,
        may_have_deferrals: bool,
    ) -> Self {
        Self {
            id,
            finished_block,
            stage: Stage::Idle,
            inboxes: StepInboxes::default(),
            queued_blocks: BTreeMap::new(),
            first_ids: BTreeMap::new(),
            nonblocking_bytes: [None; 2],
            stored_block,
            may_have_deferrals,
            deferred_demand_block: finished_block,
            retry_time: MonotonicTime::default(),
            duty: Duty::CatchUp,
            chain_check: ChainCheck::default(),
        }
    }

    pub fn get_finished_block(&self) -> BlockNumber {
        self.finished_block
    }

    pub fn get_next_block(&self) -> BlockNumber {
        self.finished_block + 1
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.stage, Stage::Idle)
    }

    pub fn is_running(&self) -> bool {
        matches!(self.stage, Stage::Running)
    }

    fn can_apply_next_block(&self, log: &ShardLog, context: &Context) -> bool {
        let block = self.get_next_block();
        block <= context.feed.watermark
            && self.chain_check.can_apply_block(block, log)
            && log.has_block(block)
    }

    pub fn get_waiter(&self) -> Option<Waiter> {
        let Stage::Waiting { since, .. } = self.stage else { return None };
        let round = RoundId { block: self.get_next_block(), step: self.inboxes.awaited_step };
        (self.duty == Duty::Execute).then_some(Waiter { shard: self.id, round, since })
    }

    /// Returns work that computes the first demands of the next block, or else of the one after it.
    pub fn create_demand_work(
        &mut self,
        shard: &Arc<Shard>,
        log: &ShardLog,
        context: &Context,
    ) -> Option<Work> {
        let next_block = self.get_next_block();
        let block = next_block + u64::from(self.first_ids.contains_key(&next_block));
        if block > context.feed.last_block
            || self.first_ids.contains_key(&block)
            || context.feed.is_block_idle(block)
            || context.history_backlog.is_full()
            || !self.can_execute_next_block(log, context)
        {
            return None;
        }
        let (source, shard) = (self.find_cut_source(block, log, context)?, Arc::clone(shard));
        let previous_ids = self.first_ids.get(&block.saturating_sub(1)).cloned();
        self.nonblocking_bytes[usize::from(block > next_block)] =
            self.measure_memory_input(&source, context);
        Some(Box::new(move || {
            ReplicaEvent::Started(block, shard.start_block(source, previous_ids))
        }))
    }

    /// Returns the size of the entries, unless they or the history after their checks may be on disk.
    fn measure_memory_input(&self, source: &CutSource, context: &Context) -> Option<usize> {
        let recent_block_count = context.limits.history.recent_block_count;
        let oldest_block = source.cut.block.saturating_sub(recent_block_count);
        let oldest_block = oldest_block.max(self.stored_block);
        let measure_entry = |entry: &EntrySource| {
            (entry.find_checked_block()? >= oldest_block).then_some(entry.get_byte_count())
        };
        source.entries.iter().map(measure_entry).sum()
    }

    /// Returns the `nonblocking_bytes` of the work that [`Self::create_demand_work`] has just returned.
    pub fn find_demand_bytes(&self) -> Option<usize> {
        self.nonblocking_bytes[usize::from(self.first_ids.contains_key(&self.get_next_block()))]
    }

    /// Like [`Self::find_demand_bytes`], for [`Self::create_round_work`].
    pub fn find_round_bytes(&self) -> Option<usize> {
        self.nonblocking_bytes[0]
    }

    /// Returns the next round's work, if its input is complete.
    pub fn create_round_work(
        &mut self,
        shard: &Arc<Shard>,
        log: &ShardLog,
        exchange: &mut Exchange,
        context: &mut Context,
    ) -> Option<Work> {
        let (block, now) = (self.get_next_block(), context.now);
        if block > context.feed.last_block || self.can_apply_next_block(log, context) {
            return None;
        }
        if self.is_idle() && self.can_execute_next_block(log, context) {
            if let Some(work) = self.create_idle_stage_work(shard, log, context) {
                self.stage = Stage::Running;
                return Some(work);
            }
            let requests_settlement_round =
                self.queued_blocks.get(&block)?.requests_settlement_round();
            self.inboxes.awaited_step =
                if self.may_have_deferrals { RoundId::DEFERRED_DEMAND_STEP } else { 0 };
            if requests_settlement_round {
                let (queued_block, shard) = (self.queued_blocks.remove(&block)?, Arc::clone(shard));
                self.stage = Stage::Running;
                return Some(Box::new(move || {
                    let result =
                        shard.stage_block(*queued_block).map(|it| StepResult::Sent(it, None));
                    ReplicaEvent::Stepped(RoundId { block, step: 1 }, result)
                }));
            }
            self.stage = Stage::Waiting { step: 0, since: now };
        }
        let inboxes = self.take_inboxes(exchange, context)?;
        let queued_block = self.queued_blocks.remove(&block);
        let shard = Arc::clone(shard);
        self.stage = Stage::Running;
        Some(Box::new(move || {
            let round = RoundId { block, step: inboxes.awaited_step };
            let staging = queued_block.map(|it| shard.stage_block(*it)).transpose();
            ReplicaEvent::Stepped(round, staging.and_then(|_| inboxes.run_steps(&shard, now)))
        }))
    }

    /// Returns the work that needs no message: an idle block, or the demands of deferred payments
    /// after a block that did not send them.
    fn create_idle_stage_work(
        &self,
        shard: &Arc<Shard>,
        log: &ShardLog,
        context: &Context,
    ) -> Option<Work> {
        let (block, now) = (self.get_next_block(), context.now);
        if context.feed.is_block_idle(block) {
            let (source, shard) = (self.find_cut_source(block, log, context)?, Arc::clone(shard));
            return Some(Box::new(move || {
                ReplicaEvent::Stepped(
                    RoundId { block, step: 0 },
                    shard.execute_idle_block(source, now),
                )
            }));
        }
        (self.may_have_deferrals && self.deferred_demand_block < block).then(|| -> Work {
            let (shard, version) =
                (Arc::clone(shard), context.feed.config.get_rules_version(block));
            Box::new(move || {
                let outbox = shard.lock_state().ledger.compute_deferred_demands(version);
                ReplicaEvent::DeferredDemandsComputed(block, outbox)
            })
        })
    }

    /// Returns the messages of all steps that this shard has sent and not handled, once they have arrived.
    fn take_inboxes(
        &mut self,
        exchange: &mut Exchange,
        context: &mut Context,
    ) -> Option<StepInboxes> {
        let block = self.get_next_block();
        let Stage::Waiting { step, since } = self.stage else { return None };
        let awaited_step = step + 1;
        while self.inboxes.awaited_step != awaited_step {
            let round = RoundId { block, step: self.inboxes.awaited_step };
            let (inbox, byte_count) = exchange.take_inbox(self.id, round)?;
            self.nonblocking_bytes[0] = self.nonblocking_bytes[0].map(|sum| sum + byte_count);
            self.inboxes.insert_inbox(inbox);
        }
        let round_count = context.feed.config.get_rules_version(block).get_pass_round_count();
        context.counters.round_micros[usize::from(step % round_count)] +=
            (context.now - since).as_micros() as u64;
        let next_inboxes = StepInboxes { awaited_step, ..StepInboxes::default() };
        Some(std::mem::replace(&mut self.inboxes, next_inboxes))
    }

    /// Returns work that applies about `byte_limit` bytes of logged blocks, if there are any.
    pub fn create_apply_work(
        &mut self,
        shard: &Arc<Shard>,
        log: &ShardLog,
        byte_limit: usize,
        context: &Context,
    ) -> Option<Work> {
        if matches!(self.stage, Stage::Running)
            || context.history_backlog.is_full()
            || !self.can_apply_next_block(log, context)
        {
            return None;
        }
        self.stage = Stage::Running;
        let sources = log.find_blocks(self.get_next_block(), context.feed.watermark, byte_limit);
        let sources = Vec::from_iter(
            sources.into_iter().take_while(|it| self.chain_check.can_apply_block(it.block, log)),
        );
        let (shard, now) = (Arc::clone(shard), context.now);
        Some(Box::new(move || {
            let mut blocks = Vec::with_capacity(sources.len());
            let result = (sources.into_iter()).try_for_each(|source| {
                shard.apply_block(source, now).map(|block| blocks.push(block))
            });
            ReplicaEvent::Applied(blocks, result)
        }))
    }

    /// Ignores a block that was applied from effects in the meantime.
    pub fn queue_block(&mut self, block: BlockNumber, queued_block: Box<QueuedBlock>) {
        if block > self.finished_block {
            self.first_ids.insert(block, Arc::clone(queued_block.get_first_ids()));
            self.queued_blocks.insert(block, queued_block);
        }
    }

    pub fn handle_messages_sent(&mut self, step: u8, now: MonotonicTime) {
        self.stage = Stage::Waiting { step, since: now };
    }

    /// Follows [`Self::handle_messages_sent`], for a step whose messages are empty on all shards.
    pub fn skip_round(&mut self) {
        self.inboxes.insert_inbox(Inbox::default());
    }

    /// Returns the round to publish them in.
    pub fn handle_deferred_demands(&mut self, block: BlockNumber) -> RoundId {
        self.deferred_demand_block = block;
        RoundId { block, step: RoundId::DEFERRED_DEMAND_STEP }
    }

    pub fn handle_block_completed(&mut self, block: BlockNumber, may_have_deferrals: bool) {
        assert_eq!(block, self.get_next_block(), "completed block of shard {}", self.id);
        (self.finished_block, self.may_have_deferrals) = (block, may_have_deferrals);
        self.nonblocking_bytes = [self.nonblocking_bytes[1], None];
        self.queued_blocks.remove(&block);
        self.first_ids.remove(&block);
    }

    /// If history is corrupt, whether a block's IDs are new is unknown. So the block waits for the
    /// repair, unless a sibling supplies its effects first.
    pub fn handle_failure(&mut self, error: &ShardError, now: MonotonicTime) {
        if matches!(error, ShardError::Storage(error) if error.is_read_failure()) {
            self.retry_time = now + STORAGE_RETRY_INTERVAL;
        }
    }

    /// Records that no block is staged and no task runs. A block that was staged starts again.
    pub fn become_idle(&mut self) {
        (self.stage, self.inboxes) = (Stage::Idle, StepInboxes::default());
        self.first_ids.retain(|block, _| self.queued_blocks.contains_key(block));
    }

    fn can_execute_next_block(&self, log: &ShardLog, context: &Context) -> bool {
        context.now >= self.retry_time
            && self.duty == Duty::Execute
            && !self.can_apply_next_block(log, context)
    }

    fn find_cut_source(
        &self,
        block: BlockNumber,
        log: &ShardLog,
        context: &Context,
    ) -> Option<CutSource> {
        let cut = Arc::clone(context.feed.find_cut(block)?);
        let entries = log.find_entries(cut.get_shard_ranges(self.id))?;
        let (assets, rules_version) =
            (context.feed.get_assets(block), context.feed.config.get_rules_version(block));
        let (id_window, fault) =
            (context.feed.config.get_id_window(block), context.execution_fault);
        let cap_window = context.feed.config.find_cap_window(block, cut.timestamp_micros);
        let max_open_hold_count = context.feed.config.get_max_open_hold_count();
        Some(CutSource {
            shard: self.id,
            cut,
            entries,
            assets,
            actors: context.feed.config.audit_log.actors.clone(),
            rules_version,
            cap_window,
            id_window,
            max_open_hold_count,
            fault,
        })
    }
}

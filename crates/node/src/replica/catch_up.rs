//! Obtains from siblings what one replica lacks: the entries of a cut, or the effects of blocks at
//! or below the watermark.
//!
//! A follower and a replica that is behind do the same: they subscribe to the effects of new blocks,
//! and fetch those that no push has supplied. Copies are logged, and [verified](super::chain_check)
//! before they are applied.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_executor::are_effects_intact;
use mergeledger_protocol::cut::Cut;
use mergeledger_protocol::peer::{BlockRequest, CopiedBlock, ReplicaMessage};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use super::duty::Duty;
use super::execution::Execution;
use super::following::EffectsSubscription;
use super::membership::list_siblings;
use crate::context::Context;
use crate::log::{BlockOrigin, EffectsHeader, ShardLog};
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

/// A replica that keeps trailing the watermark by more copies effects. Within the execution slack it
/// could keep pace forever, without coming close enough to finish a move or replace a sibling.
const MAX_STEADY_LAG_BLOCK_COUNT: u64 = 2;
/// A sibling that answers only the requests of other shards is asked again this many times.
const MAX_REPEAT_COUNT: usize = 8;
/// A sibling that is late, and not silent, is asked this many times before a snapshot replaces its blocks.
const MAX_LATE_ATTEMPT_COUNT: usize = 3;

pub(super) struct CatchUp {
    shard: ShardId,
    /// Selects the sibling to ask. It advances when one fails to help, or answers slowly.
    sibling_index: usize,
    /// It supplies a snapshot only if no other sibling offers one.
    pub avoided_snapshot_source: Option<NodeId>,
    /// Copying goes on up to the watermark. A replica that stopped as soon as it was within the
    /// execution slack would lose that block's messages with the next cut, and never catch up.
    pub is_copying: bool,
    /// Since the shard was opened.
    pub has_reached_watermark: bool,
    /// Since then, the lag has exceeded `MAX_STEADY_LAG_BLOCK_COUNT`.
    trailing_time: Option<MonotonicTime>,
    pub subscription: EffectsSubscription,
    /// Of unfinished blocks. The feed drops a cut soon after the watermark has passed it.
    cuts: BTreeMap<BlockNumber, Arc<Cut>>,
    /// Of the first block that the log lacks.
    progress: BlockProgress,
}

/// The attempts to obtain one block.
#[derive(Default)]
struct BlockProgress {
    block: BlockNumber,
    /// When the block was first seen at or below the watermark.
    overtaken_time: Option<MonotonicTime>,
    entry_request_time: Option<MonotonicTime>,
    entry_request_count: usize,
    block_request_time: Option<MonotonicTime>,
    /// Subtracted from the timeout of the current request.
    skipped_duration: Duration,
    /// How often the last request may still be repeated to the same sibling.
    remaining_repeat_count: usize,
    failed_request_count: usize,
    has_slow_answer: bool,
    /// A sibling whose checkpoint covers the block.
    snapshot_source: Option<NodeId>,
    /// The siblings that have answered that their log lacks the block.
    lacking_siblings: BTreeSet<NodeId>,
}

impl CatchUp {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            sibling_index: shard.to_index(),
            avoided_snapshot_source: None,
            is_copying: false,
            has_reached_watermark: false,
            trailing_time: None,
            cuts: BTreeMap::new(),

            subscription: EffectsSubscription::new(shard),
            progress: BlockProgress::default(),
        }
    }

    /// Returns whether the last request for missing data found the replica behind the watermark.
    pub fn is_active(&self) -> bool {
        self.is_copying || self.trailing_time.is_some()
    }

    pub fn skip_siblings(&mut self, sibling_count: usize) {
        self.sibling_index += sibling_count;
    }

    pub fn record_cuts(&mut self, cuts: &[Arc<Cut>], next_block: BlockNumber, context: &Context) {
        self.has_reached_watermark |= next_block > context.feed.watermark;
        self.cuts.extract_if(..next_block, |_, _| true).for_each(drop);
        if !context.is_distant(self.shard, next_block) {
            self.cuts.extend(cuts.iter().map(|cut| (cut.block, Arc::clone(cut))));
        }
    }

    /// Sends the requests that are due. `gap_block` is the first block that the log lacks before the next
    /// committed digest. Returns a sibling if only its snapshot can help.
    pub fn request_missing_data(
        &mut self,
        execution: &Execution,
        gap_block: Option<BlockNumber>,
        log: &mut ShardLog,
        byte_limit: usize,
        context: &mut Context,
    ) -> Option<NodeId> {
        let next_block = execution.get_next_block();
        self.is_copying &= next_block <= context.feed.watermark;
        self.trailing_time = (next_block + MAX_STEADY_LAG_BLOCK_COUNT <= context.feed.watermark)
            .then(|| self.trailing_time.unwrap_or(context.now));
        if next_block > context.feed.last_block || context.log.is_blocked() {
            return None;
        }
        if (self.is_copying || context.is_following())
            && !context.is_distant(self.shard, next_block)
        {
            self.subscription.renew_subscription(context);
        }

        let gap_block = gap_block.filter(|&block| !log.has_block(block));
        let block =
            self.find_missing_block(next_block, log, context).into_iter().chain(gap_block).min()?;
        if self.progress.block != block {
            if self.progress.has_slow_answer {
                self.avoid_slow_sibling(context);
            }
            self.progress = BlockProgress { block, ..BlockProgress::default() };
        }

        if block == next_block && execution.is_idle() && execution.duty != Duty::CatchUp {
            self.request_entries(log, context);
        }
        if block > context.feed.watermark {
            return None;
        }
        // A replica that lags slightly keeps executing, unless that does not reduce its lag.
        let overtaken_time = *self.progress.overtaken_time.get_or_insert(context.now);
        let lag_time = self.trailing_time.map_or(overtaken_time, |time| time.min(overtaken_time));
        let is_joining =
            context.feed.config.get_placement(self.shard).joining == Some(context.node);
        self.is_copying |= execution.duty != Duty::Execute
            || (is_joining && self.trailing_time.is_some())
            || context.has_elapsed(lag_time, context.limits.max_execution_lag);
        let is_push_due = self.subscription.is_push_expected(block)
            && !context.has_elapsed(overtaken_time, context.limits.retransmit_timeout);
        if !self.is_copying || is_push_due {
            return None;
        }
        self.subscription.handle_overdue_block(block);
        self.request_blocks(log, byte_limit, context)
    }

    /// Logs copied blocks, from where they are applied like the replica's own.
    pub fn handle_blocks(
        &mut self,
        blocks: Vec<CopiedBlock>,
        execution: &mut Execution,
        log: &mut ShardLog,
        context: &mut Context,
    ) {
        let is_slow = |time| context.has_elapsed(time, context.limits.fetch_timeout / 8);
        self.progress.has_slow_answer = self.progress.block_request_time.is_some_and(is_slow);
        for block in blocks {
            self.log_block(block, execution, log, context);
        }
    }

    pub fn handle_blocks_unavailable(
        &mut self,
        from: NodeId,
        first_block: BlockNumber,
        checkpoint_block: BlockNumber,
        context: &Context,
    ) {
        if first_block != self.progress.block || self.progress.block_request_time.is_none() {
            return;
        }
        self.progress.lacking_siblings.insert(from);
        let is_preferred =
            self.progress.snapshot_source.is_none() || self.avoided_snapshot_source != Some(from);
        if checkpoint_block >= first_block && is_preferred {
            self.progress.snapshot_source = Some(from);
        }
        self.shorten_timeout(context);
    }

    /// Asks another sibling for `block`.
    pub fn handle_rejected_effects(&mut self, block: BlockNumber, context: &Context) {
        self.progress = BlockProgress { block, ..BlockProgress::default() };
        self.shorten_timeout(context);
    }

    /// Leaves a pause in case no sibling has the block yet.
    fn shorten_timeout(&mut self, context: &Context) {
        self.progress.skipped_duration = context.limits.fetch_timeout * 15 / 16;
        self.progress.remaining_repeat_count = 0;
        self.progress.block_request_time = Some(context.now);
    }

    /// Looks past the logged blocks, so that fetching overlaps with applying.
    fn find_missing_block(
        &self,
        next_block: BlockNumber,
        log: &ShardLog,
        context: &Context,
    ) -> Option<BlockNumber> {
        let watermark = context.feed.watermark;
        if next_block > watermark || !log.has_block(next_block) {
            return Some(next_block);
        }
        let last_block = watermark.min(next_block + context.get_buffer_window());
        (next_block.max(self.progress.block).0..=last_block.0)
            .map(BlockNumber)
            .find(|&block| !log.has_block(block))
    }

    pub fn log_pushed_blocks(
        &mut self,
        execution: &mut Execution,
        log: &mut ShardLog,
        context: &mut Context,
    ) {
        if context.log.is_blocked() {
            return;
        }
        let next_block = execution.get_next_block();
        let is_ready = |pushed: &CopiedBlock| {
            pushed.block < next_block || log.list_missing_entries(&pushed.ranges).is_empty()
        };
        for pushed in self.subscription.take_blocks(context.feed.watermark, is_ready) {
            self.log_block(pushed, execution, log, context);
        }
    }

    /// One source suffices: the other may be down, and the block's messages are gone.
    fn log_block(
        &self,
        CopiedBlock { block, ranges, entries, effects }: CopiedBlock,
        execution: &mut Execution,
        log: &mut ShardLog,
        context: &mut Context,
    ) {
        #[cfg(feature = "planted-bugs")]
        if is_planted(PlantedBug::CopyNeedsAllSiblings)
            && list_siblings(self.shard, context)
                .iter()
                .any(|&it| context.is_peer_silent(it, context.limits.fetch_timeout))
        {
            return;
        }
        if !(execution.get_next_block()..=context.feed.watermark).contains(&block)
            || log.has_block(block)
            || context.log.is_blocked()
            || !are_effects_intact(&effects)
        {
            return;
        }
        for entry in entries.into_iter().filter(|entry| entry.id.stream.shard == self.shard) {
            log.append_entry(entry, &mut context.log);
        }
        if log.list_missing_entries(&ranges).is_empty() {
            let header = EffectsHeader { shard: self.shard, block, ranges };
            log.append_block(header, BlockOrigin::Copied, effects, &mut context.log);
            context.counters.copied_block_count += 1;
        }
        execution.chain_check.unlink_blocks_from(block);
    }

    /// A sibling serves blocks with its spare CPU, so a slow answer shows that it has none. Call this
    /// only after the answer has helped; otherwise the timeout selects the next sibling.
    fn avoid_slow_sibling(&mut self, context: &Context) {
        let siblings = list_siblings(self.shard, context);
        if let Some(index) = (self.sibling_index + 1).checked_rem(siblings.len())
            && !context.is_peer_silent(siblings[index], context.limits.fetch_timeout / 2)
        {
            self.sibling_index = index;
        }
    }

    fn request_entries(&mut self, log: &mut ShardLog, context: &mut Context) {
        let progress = &mut self.progress;
        // A missing entry is most often in flight from its writer, so the first request waits too.
        // The timeout doubles, because a congested sibling answers every request with another copy.
        let timeout: Duration =
            context.limits.retransmit_timeout / 4 * (1 << progress.entry_request_count.min(5));
        if !context.has_elapsed(*progress.entry_request_time.get_or_insert(context.now), timeout) {
            return;
        }
        progress.entry_request_time = Some(context.now);
        let Some(cut) = context.feed.find_cut(progress.block) else { return };
        let ids = log.list_missing_entries(cut.get_shard_ranges(self.shard));
        let Some(writer) = ids.first().map(|id| id.stream.writer) else { return };
        // On a saturated network, the entry is probably in the writer's queue.
        let timing = &context.feed.timing;
        if context.outgoing.links.is_saturated()
            && !context.is_peer_silent(writer, timing.control_period)
            && context.feed.get_block_age(progress.block, context.now)
                < timing.certification_timeout
        {
            return;
        }
        // The writer failed to deliver the entry, so it is asked last.
        let mut siblings = list_siblings(self.shard, context);
        siblings.sort_by_key(|&sibling| sibling == writer);
        if let Some(index) = progress.entry_request_count.checked_rem(siblings.len()) {
            context.outgoing.send_to_sibling(
                siblings[index],
                self.shard,
                ReplicaMessage::FetchEntries(ids),
            );
        }
        progress.entry_request_count += 1;
    }

    fn request_blocks(
        &mut self,
        log: &ShardLog,
        byte_limit: usize,
        context: &mut Context,
    ) -> Option<NodeId> {
        let progress = &mut self.progress;
        let siblings = list_siblings(self.shard, context);
        if let Some(request_time) = progress.block_request_time {
            // This replica may be needed for a majority, so a dead sibling must cost it little.
            let timeout = context.limits.fetch_timeout;
            let sibling = siblings[self.sibling_index.checked_rem(siblings.len())?];
            let is_silent = context.is_peer_silent(sibling, timeout / 2);
            // A follower's few missing blocks arrive quickly, unless only the link to `sibling` has failed.
            let is_answer_due = context.is_following()
                && progress.failed_request_count == 0
                && progress.block + context.get_execution_slack() >= context.feed.watermark
                && !context.is_peer_transferring(sibling);
            let timeout = if is_silent || is_answer_due { timeout / 4 } else { timeout };
            if !context.has_elapsed(request_time, timeout.saturating_sub(progress.skipped_duration))
            {
                return None;
            }
            // A repeat replaces a request that waits there. Another sibling would send a second copy.
            if progress.remaining_repeat_count > 0
                && !is_silent
                && context.is_peer_transferring(sibling)
            {
                progress.remaining_repeat_count -= 1;
                progress.block_request_time = Some(context.now);
                let blocks = progress.block..=context.feed.watermark;
                self.send_block_request(sibling, blocks, log, byte_limit, context);
                return None;
            }
            progress.failed_request_count += 1;
            self.sibling_index += 1;
        } else {
            // The others may recycle the block while a request to a silent sibling times out.
            let is_responsive = |index: &usize| {
                !context
                    .is_peer_silent(siblings[index % siblings.len()], context.limits.fetch_timeout)
            };
            let mut indexes = self.sibling_index..self.sibling_index + siblings.len();
            self.sibling_index = indexes.find(is_responsive).unwrap_or(self.sibling_index);
        }
        // A sibling that is only late may have the blocks, which cost far less than a snapshot.
        let may_have_block = |sibling: &NodeId| {
            !progress.lacking_siblings.contains(sibling)
                && !context.is_peer_silent(*sibling, context.limits.fetch_timeout)
        };
        let attempt_count =
            if siblings.iter().any(may_have_block) { MAX_LATE_ATTEMPT_COUNT } else { 1 };
        if progress.failed_request_count >= attempt_count * siblings.len()
            && progress.snapshot_source.is_some()
        {
            return progress.snapshot_source.take();
        }
        (progress.block_request_time, progress.skipped_duration) =
            (Some(context.now), Duration::ZERO);
        progress.remaining_repeat_count = MAX_REPEAT_COUNT;
        let (sibling, block) =
            (siblings[self.sibling_index.checked_rem(siblings.len())?], progress.block);
        self.send_block_request(sibling, block..=context.feed.watermark, log, byte_limit, context);
        None
    }

    /// Entries are most of a block, so the request excludes those that the log has.
    fn send_block_request(
        &self,
        sibling: NodeId,
        blocks: RangeInclusive<BlockNumber>,
        log: &ShardLog,
        byte_limit: usize,
        context: &mut Context,
    ) {
        let has_entries = |block| {
            let cut = self.cuts.get(&block).or(context.feed.find_cut(block));
            cut.is_some_and(|cut| log.find_entries(cut.get_shard_ranges(self.shard)).is_some())
        };
        let (first_block, last_block) = blocks.into_inner();
        let mut first_block_with_entries = first_block;
        while has_entries(first_block_with_entries) {
            first_block_with_entries = first_block_with_entries + 1;
        }
        let later_blocks = (first_block_with_entries.0 + 1..=last_block.0).map(BlockNumber);
        let last_block = later_blocks
            .take(context.get_buffer_window() as usize)
            .find(|&block| has_entries(block))
            .map_or(last_block, |block| block.saturating_sub(1));
        let byte_limit = u32::try_from(byte_limit).unwrap_or(u32::MAX);
        let request =
            BlockRequest { first_block, last_block, first_block_with_entries, byte_limit };
        context.outgoing.send_to_sibling(sibling, self.shard, ReplicaMessage::FetchBlocks(request));
    }
}

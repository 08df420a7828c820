//! One replica of one shard: its life cycle, and the dispatch to its roles.
//!
//! A replica that starts or installs a snapshot always takes the same path: it opens its checkpoint,
//! applies effects up to the watermark, matches the committed digest, and executes from there.

mod actor_repair;
mod archive_queries;
mod catch_up;
mod chain_check;
mod checkpoints;
mod committed_digests;
mod cross_check;
mod digest_poll;
mod duty;
mod events;
mod execution;
mod following;
mod handover;
mod held_answers;
mod inline_reads;
mod log_leases;
mod maintenance;
mod membership;
mod messages;
mod open_shard;
mod pings;
mod queries;
mod readiness;
mod repair;
mod service;
mod shard;
mod sibling_digests;
mod sibling_requests;
mod snapshot;
mod state_history;
mod streams;
mod tasks;

use mergeledger_protocol::client::Rejection;
use mergeledger_protocol::cut::ReplicaReport;
use mergeledger_protocol::flow::LagState;
use mergeledger_protocol::status::NodeStatus;
use mergeledger_sequencer::FeedUpdate;
use mergeledger_storage::LogLocation;
use mergeledger_types::{BlockNumber, MonotonicTime, ShardId};

use self::digest_poll::{DigestPoll, PollResult};
pub(crate) use self::events::{ReplicaEvent, ReplicaOutput};
use self::log_leases::LogLeases;
use self::membership::Membership;
use self::open_shard::OpenShard;
use self::pings::Pings;
pub(crate) use self::queries::PendingQuery;
pub(crate) use self::readiness::Readiness;
pub(crate) use self::service::can_report;
use self::service::{PendingWork, ServiceMonitor};
use self::shard::CheckpointExtent;
pub use self::shard::RarePaths;
pub(crate) use self::shard::{CutSource, Shard, ShardError, StepResult};
use self::sibling_requests::SiblingRequests;
use self::snapshot::{SnapshotTransfer, TransferHistory};
use self::streams::Streams;
use crate::NodeError;
use crate::context::Context;
use crate::exchange::Waiter;
use crate::ingest::{BatchPart, Intake};
use crate::lane;
use crate::log::{RecordHeader, ShardLog};
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

type Work = lane::Work<ReplicaEvent>;
pub(crate) type ReplicaTask = lane::ShardWork<ReplicaEvent>;

pub(crate) struct Replica {
    id: ShardId,
    phase: Phase,
    /// Files change owner between phases, so a phase's work waits for all earlier tasks to end.
    task_count: usize,
    membership: Membership,
    log: ShardLog,
    checkpoint: CheckpointExtent,
    streams: Streams,
    pings: Pings,
    service: ServiceMonitor,
    sibling_requests: SiblingRequests,
    log_leases: LogLeases,
    digest_poll: DigestPoll,
    /// While the replica joins, the one that it replaces has verified the archive through this block.
    handover_block: BlockNumber,
    /// Since then, read errors have failed each attempt to open the shard.
    first_read_error_time: Option<MonotonicTime>,
    /// When the shard was last opened.
    open_time: MonotonicTime,
    transfers: TransferHistory,
}

enum Phase {
    /// To be opened at this time.
    Closed(MonotonicTime),
    Opening,
    Open(Box<OpenShard>),
    Receiving(SnapshotTransfer),
    /// The node deletes a wrong snapshot, and then opens the shard again.
    Discarding,
    /// The node exits, and keeps the files.
    Diverged,
    /// The node no longer holds the shard, and verifies the archive before it deletes the history.
    Releasing(handover::Release),
    /// The node deletes the files.
    Removing,
    Removed,
}

impl Replica {
    pub fn new(id: ShardId, log: ShardLog, context: &mut Context) -> Self {
        // Only another copy of the cluster can have written entries of a future epoch, and they would
        // hide new entries with the same IDs. An active replica's start has begun the current epoch.
        let placement = context.feed.config.get_placement(id);
        let is_active = placement.replicas.contains(&context.node);
        let is_foreign = |epoch| epoch > placement.epoch || is_active && epoch == placement.epoch;
        if log.find_last_epoch().is_some_and(is_foreign) {
            context.stop_node(NodeError::Diverged { shard: id, block: context.feed.watermark });
        }
        Self {
            id,
            phase: Phase::Closed(context.now),
            task_count: 0,
            membership: Membership::default(),
            log,
            checkpoint: CheckpointExtent::default(),
            streams: Streams::new(id, context),
            pings: Pings::default(),
            service: ServiceMonitor::default(),
            sibling_requests: SiblingRequests::default(),
            log_leases: LogLeases::default(),
            digest_poll: DigestPoll::default(),
            handover_block: BlockNumber(0),
            first_read_error_time: None,
            open_time: context.now,
            transfers: TransferHistory::default(),
        }
    }

    pub fn handle_feed_update(&mut self, update: &FeedUpdate, context: &mut Context) {
        for range in update.cuts.iter().flat_map(|cut| cut.get_shard_ranges(self.id)) {
            self.streams.replies.mark_cut(range);
        }
        if let Phase::Open(open) = &mut self.phase {
            open.catch_up.record_cuts(&update.cuts, open.execution.get_next_block(), context);
        }
        self.streams.update_epoch(context);
        self.streams.writer.mark_cut(update.cut_positions.get(&self.id).copied().unwrap_or(0));
        self.membership.update_placement(self.id, context);
        self.record_watermark(context);
        self.release_verified_results(context);
        // Two siblings' decisions hide a late row, but not a slow machine.
        let is_lag_visible = self.pings.has_recent_slow_write(context)
            || self.pings.count_responsive_siblings(self.id, context) < 2;
        let work = PendingWork {
            execution_block: (is_lag_visible && self.can_vote()).then(|| self.get_finished_block()),
            caught_up_block: (self.can_vote() && self.can_check_ids(context))
                .then(|| self.get_finished_block()),
            request_block: self.find_oldest_request_block(),
            id_check_block: self.streams.intake.find_running_check_block(),
            own_ping_block: self
                .pings
                .find_unanswered_block(context.node)
                .filter(|_| self.can_vote()),
        };
        self.service.handle_feed_update(work, context);
        self.update_ownership(context);
    }

    fn record_watermark(&mut self, context: &mut Context) {
        if let Phase::Open(open) = &mut self.phase
            && let Err(error) = open.record_watermark(&self.digest_poll, context)
        {
            self.handle_error(error, context);
        }
    }

    /// Returns whether a copy of blocks or of a snapshot could not be verified yet.
    fn awaits_digest_poll(&self, context: &Context) -> bool {
        self.get_open_shard().is_some_and(|open| open.digests.find_unchecked_block().is_some())
            && self.digest_poll.get_result(context.feed.watermark) == PollResult::Pending
    }

    /// Returns whether the replica cannot reach `block` without a copy of its next block.
    fn has_gap_before(&self, block: BlockNumber) -> bool {
        let next_block = self.get_open_shard().map(|open| open.execution.get_next_block());
        next_block.is_some_and(|next| next <= block && !self.log.has_block(next))
    }

    pub fn queue_batch(&mut self, batch: BatchPart) {
        self.streams.intake.queue_parts([batch]);
    }

    pub fn get_intake(&self) -> &Intake {
        &self.streams.intake
    }

    /// Queues `query` for a task, or answers it at once and adds its cost to `inline_cost_sum`.
    pub fn handle_query(
        &mut self,
        query: PendingQuery,
        inline_cost_sum: &mut usize,
        context: &mut Context,
    ) -> Result<(), Rejection> {
        let is_answerable = self.can_vote()
            && !self.is_disputed()
            && (query.get_required_block() <= self.get_finished_block()
                || self.is_current(context));
        let (Phase::Open(open), true) = (&mut self.phase, is_answerable) else {
            return Err(Rejection::Unavailable);
        };
        query.validate_keys(context)?;
        let is_waiting = query.get_required_block() > open.execution.get_finished_block();
        if query.is_history_query() {
            open.history_queries.queue_query(query, context)?;
        } else if !open.try_answer_inline(&query, inline_cost_sum, context) {
            open.queries.queue_query(query, context)?;
        }
        if is_waiting {
            self.redirect_queries(context);
        }
        Ok(())
    }

    /// A pushed block that is far ahead leaves memory until the replica reaches it.
    pub fn mark_durable(
        &mut self,
        header: &RecordHeader,
        location: LogLocation,
        buffer_window: u64,
    ) {
        self.log.mark_durable(header, location);
        if let Some(block) = header.get_block()
            && block > self.get_finished_block() + 2 * buffer_window
        {
            self.log.release_block_memory(block);
        }
    }

    /// Gives the votes that a log write, a new block or a new epoch has made possible.
    pub fn update_votes(&mut self, context: &mut Context) {
        if let Phase::Open(open) = &mut self.phase {
            open.advance_durable_block(&mut self.log, self.checkpoint.block);
        }
        if self.can_vote() {
            self.streams.acknowledge_entries(&self.log, context);
            self.pings.answer_pings(self.id, context);
        }
    }

    pub fn request_id_check(&mut self) {
        self.streams.intake.request_check(self.get_verified_block());
    }

    /// Returns whether batches wait for the links.
    pub fn append_batches(&mut self, context: &mut Context) -> bool {
        if !self.membership.is_active() || context.log.is_blocked() || !self.can_check_ids(context)
        {
            self.streams.reject_all(context);
        }
        self.streams.append_batches(self.get_verified_block(), &mut self.log, context)
    }

    pub fn take_due_expiry_flush(&mut self, context: &Context) -> bool {
        self.streams.take_due_expiry_flush(context.now)
    }

    pub fn send_ping_and_digest(&mut self, context: &mut Context) {
        if self.membership.is_active() {
            let is_suspected = self.service.was_recently_late(context)
                || self.get_finished_block() < context.feed.watermark;
            self.pings.send_due_ping(self.id, is_suspected, context);
        }
        if let Phase::Open(open) = &mut self.phase {
            open.sibling_digests.send_due_digest(context);
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.streams.writer.retransmit_entries(context);
        self.streams.intake.expire_archive_parts(context);
        self.repair_checkpoint(context);
        self.release_verified_results(context);
        self.redirect_queries(context);
        let (is_current, finished_block) = (self.is_current(context), self.get_finished_block());
        if let Phase::Open(open) = &mut self.phase {
            open.has_complete_index = open.shard.store.is_index_complete();
            open.archive_queries.expire_queries(context);
            open.held_answers.expire_answers(context);
            open.sibling_digests.resend_unverified_digest(context);
            let (now, timeout) = (context.now, context.limits.query_timeout);

            open.reject_queries(
                &|query| {
                    now - query.arrival_time >= timeout
                        || !is_current && query.get_required_block() > finished_block
                },
                context,
            );
        }
    }

    /// `free_transfer_count` is the number of snapshot transfers that the node may still start.
    pub fn request_missing_data(
        &mut self,
        byte_limit: usize,
        free_transfer_count: &mut usize,
        context: &mut Context,
    ) {
        // A replica with intact files must not prefer a single sibling's digest to its own.
        if self.awaits_digest_poll(context) && self.has_gap_before(context.feed.watermark) {
            self.digest_poll.poll_siblings(self.id, context);
            self.record_watermark(context);
        }
        let can_copy = !self.awaits_digest_poll(context);
        match &mut self.phase {
            Phase::Open(open) => {
                match open.request_missing_data(&mut self.log, byte_limit, can_copy, context) {
                    // The transfer flushes all finished blocks, which needs their log records.
                    Ok(Some(source))
                        if *free_transfer_count > 0
                            && open.durable_block == open.execution.get_finished_block() =>
                    {
                        *free_transfer_count -= 1;
                        let transfer =
                            SnapshotTransfer::new(self.id, source, open.shard.store.clone());
                        self.enter_phase(Phase::Receiving(transfer), context);
                    }
                    Ok(_) => {}
                    Err(error) => _ = self.handle_error(error, context),
                }
            }
            Phase::Receiving(transfer) => {
                let is_continuing = transfer.request_chunk(context);
                if !is_continuing {
                    self.transfers.record_timeout(transfer.get_source());
                    self.enter_phase(Phase::Closed(context.now), context);
                }
            }
            _ => {}
        }
    }

    /// A joining replica reports too, so that the sequencer learns when it has caught up.
    pub fn create_report(&self, context: &Context) -> Option<ReplicaReport> {
        let open = self.get_open_shard().filter(|open| open.has_matched())?;
        let durable_block = open.durable_block;
        #[cfg(feature = "planted-bugs")]
        let durable_block = match is_planted(PlantedBug::ReportPrecedesFsync) {
            true => open.execution.get_finished_block(),
            false => durable_block,
        };
        // No move may replace a complete index with an incomplete one.
        let is_joining = context.feed.config.get_placement(self.id).joining == Some(context.node)
            && self.has_complete_index()
            && self.is_handover_complete();
        let (certified_position, certified_hash) =
            self.streams.writer.get_cuttable_prefix(context.limits.max_cut_bytes);
        let (shard, epoch) = (self.id, self.streams.writer.get_epoch());
        (is_joining || self.can_vote()).then(|| ReplicaReport {
            shard,
            epoch,
            durable_block,
            digests: open.digests.list_own_digests(context.feed.watermark + 1..=durable_block),
            certified_position,
            certified_hash,
        })
    }

    /// Returns whether the replica takes new operations.
    pub fn is_serving(&self, context: &Context) -> bool {
        self.get_lag_state(context) != LagState::Lagging
    }

    /// Returns whether a batch that needs a barrier may wait for it. With slow cuts, every replica
    /// is lagging from `feed_timeout` after each burst, and a gateway's lease can miss the time before.
    pub fn can_hold_batches(&self, context: &Context) -> bool {
        context.feed.has_slow_cuts(context.now, context.limits.sequencer.request_timeout)
            && self.can_accept_batches(context)
            && service::can_write(context)
    }

    fn find_oldest_request_block(&self) -> Option<BlockNumber> {
        self.streams
            .writer
            .find_uncertified_block()
            .into_iter()
            .chain(self.pings.get_pending_block())
            .min()
    }

    /// Returns whether the replica votes, and finishes blocks about when a majority does.
    fn is_current(&self, context: &Context) -> bool {
        let (feed, next_block) = (&context.feed, self.get_finished_block() + 1);
        let is_recent = feed.find_cut(next_block).is_some()
            && feed.get_block_age(next_block, context.now) < feed.timing.max_read_delay;
        self.is_live(context) && (next_block > feed.watermark || is_recent)
    }

    /// Beyond half of the ID window, a check could expire before its cut, again and again.
    fn can_check_ids(&self, context: &Context) -> bool {
        #[cfg(feature = "planted-bugs")]
        if is_planted(PlantedBug::DistantWriterAcceptsBatches) {
            return true;
        }
        let feed = &context.feed;
        let oldest_block = feed.last_block.saturating_sub(feed.count_id_window_blocks() / 2);
        self.get_verified_block() >= oldest_block.min(feed.watermark)
    }

    fn is_disputed(&self) -> bool {
        self.get_open_shard().is_some_and(|open| open.sibling_digests.is_disputed())
    }

    pub fn has_matched(&self) -> bool {
        self.get_open_shard().is_some_and(OpenShard::has_matched)
    }

    /// Sends the results and answers of the blocks that are now verified.
    fn release_verified_results(&mut self, context: &mut Context) {
        let Phase::Open(open) = &mut self.phase else { return };
        if open.has_matched() {
            self.transfers.record_match();
        }
        let block = open.get_verified_block();
        open.held_answers.send_answers(block, context);
        self.streams.answer_verified_blocks(block, context);
    }

    /// The ID check ends at this block, so that a stored outcome is verified too.
    pub fn get_verified_block(&self) -> BlockNumber {
        self.get_open_shard().map_or(BlockNumber(0), OpenShard::get_verified_block)
    }

    /// Returns `None` unless `block` is recent and verified.
    pub fn find_state_digest(&self, block: BlockNumber) -> Option<u64> {
        let open = self.get_open_shard().filter(|open| block <= open.get_verified_block())?;
        open.state_history.find_digest(block)
    }

    pub fn get_flush_backlog_bytes(&self, context: &Context) -> usize {
        let get_bytes = |open: &OpenShard| {
            open.shard.store.get_flush_backlog_bytes(open.get_flushable_block(context))
        };
        self.get_open_shard().map_or(0, get_bytes)
    }

    fn is_live(&self, context: &Context) -> bool {
        self.can_vote() && can_report(context) && !context.log.is_blocked()
    }

    /// Returns whether clients wait noticeably long for this replica's next block.
    pub fn is_execution_slow(&self, context: &Context) -> bool {
        let block_age = context.feed.get_block_age(self.get_finished_block() + 1, context.now);
        block_age >= context.feed.timing.control_period * 3 / 4 && self.is_current(context)
    }

    /// Returns whether the replica may soon execute `block`.
    pub fn is_block_in_window(&self, block: BlockNumber, context: &Context) -> bool {
        let finished_block = self.get_finished_block();
        block > finished_block && block <= finished_block + context.get_buffer_window()
    }

    pub fn get_finished_block(&self) -> BlockNumber {
        self.get_open_shard().map_or(BlockNumber(0), |open| open.execution.get_finished_block())
    }

    pub fn get_waiter(&self) -> Option<Waiter> {
        self.get_open_shard()?.execution.get_waiter()
    }

    pub fn get_uncut_cost(&self) -> u64 {
        self.streams.intake.get_outstanding_cost() + self.streams.replies.get_uncut_cost()
    }

    pub fn get_uncertified_cost(&self, context: &Context) -> u64 {
        self.streams.get_uncertified_cost(context)
    }

    pub fn awaits_decisions(&self) -> bool {
        self.streams.replies.awaits_decisions()
    }

    pub fn get_lag_state(&self, context: &Context) -> LagState {
        if !self.can_accept_batches(context) {
            return LagState::Lagging;
        }
        self.service.get_lag_state(
            self.find_oldest_request_block(),
            self.get_finished_block(),
            context,
        )
    }

    /// The conditions of serving that concern this replica's own data, and not its links.
    pub fn can_accept_batches(&self, context: &Context) -> bool {
        self.can_vote()
            && self.can_check_ids(context)
            && self.has_complete_index()
            && !self.is_disputed()
    }

    pub fn is_active(&self) -> bool {
        self.membership.is_active()
    }

    pub fn is_stream_certified(&self) -> bool {
        self.streams.writer.is_certified()
    }

    /// Has no effect on a replica that has reached the watermark.
    pub fn start_copying_blocks(&mut self) {
        if let Phase::Open(open) = &mut self.phase {
            open.catch_up.is_copying = true;
        }
    }

    pub fn is_receiving_snapshot(&self) -> bool {
        matches!(self.phase, Phase::Receiving(_))
    }

    pub fn is_removed(&self) -> bool {
        matches!(self.phase, Phase::Removed)
    }

    pub fn add_to_status(&self, status: &mut NodeStatus, context: &Context) {
        if self.is_active() {
            status.replica_count += 1;
            status.serving_shards.extend(self.is_serving(context).then_some(self.id));
        }
        status.disputed_replica_count += u32::from(self.is_disputed());
        let durable_block = self.get_open_shard().map_or(BlockNumber(0), |open| open.durable_block);
        if self.membership.is_leaving_with_gaps(durable_block) {
            let reason = || format!("the move of shard {} from node {}", self.id, context.node);
            status.sequencer.waiting_for.get_or_insert_with(reason);
        }
        if self.awaits_digest_poll(context) && self.has_gap_before(context.feed.watermark) {
            let reason = || format!("all other replicas of shard {} to start and agree", self.id);
            status.sequencer.waiting_for.get_or_insert_with(reason);
        }
        if let Some(open) = self.get_open_shard() {
            if open.digests.is_incomplete(self.get_finished_block()) {
                let reason = || format!("the actors of the deferred payments of shard {}", self.id);
                status.sequencer.waiting_for.get_or_insert_with(reason);
            }
            status.account_count += open.account_count;
            status.account_table_bytes += open.account_table_bytes;
            status.history_bytes += open.shard.store.get_history_bytes();
            status.corrupt_replica_count += u32::from(open.shard.store.has_corrupt_file());
            status.hottest_accounts.extend(&open.hottest_accounts);
        }
    }

    fn can_vote(&self) -> bool {
        self.get_open_shard()
            .is_some_and(|open| open.has_matched() && self.membership.can_vote(open.durable_block))
    }

    fn has_complete_index(&self) -> bool {
        self.get_open_shard().is_some_and(|open| open.has_complete_index)
    }

    fn get_open_shard(&self) -> Option<&OpenShard> {
        if let Phase::Open(open) = &self.phase { Some(open) } else { None }
    }

    /// Leaves the current phase for one without a ledger, and ends all requests.
    fn enter_phase(&mut self, phase: Phase, context: &mut Context) {
        if let Phase::Open(mut open) = std::mem::replace(&mut self.phase, phase) {
            open.reject_queries(&|_| true, context);
            open.archive_queries.fail_queries(|_| true, context);
            open.held_answers.reject_answers(context);
        }
        self.streams.reject_all(context);
        self.sibling_requests = SiblingRequests::default();
        self.membership.require_current_block(context);
    }
}

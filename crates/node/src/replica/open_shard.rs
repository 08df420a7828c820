//! The roles that exist only while a replica has a ledger in memory.

use std::sync::Arc;

use mergeledger_protocol::client::{Rejection, Response};
use mergeledger_protocol::status::HotAccount;
use mergeledger_types::{BlockNumber, NodeId};

use super::actor_repair::ActorRepair;
use super::archive_queries::ArchiveQueries;
use super::catch_up::CatchUp;
use super::chain_check::ChainState;
use super::committed_digests::CommittedDigests;
use super::cross_check::CrossCheck;
use super::digest_poll::DigestPoll;
use super::duty::Duty;
use super::execution::Execution;
use super::following::Followers;
use super::held_answers::HeldAnswers;
use super::maintenance::Maintenance;
use super::queries::{PendingQuery, QueryQueue, SiblingProgress};
use super::repair::Repair;
use super::shard::{Shard, ShardError};
use super::sibling_digests::SiblingDigests;
use super::state_history::{STATE_HISTORY_DURATION, StateHistory};
use crate::completed_block::CompletedBlock;
use crate::context::Context;
use crate::log::{BlockOrigin, ShardLog};

pub(super) struct OpenShard {
    pub shard: Arc<Shard>,
    pub execution: Execution,
    pub catch_up: CatchUp,
    pub followers: Followers,
    pub digests: CommittedDigests,
    pub state_history: StateHistory,
    pub sibling_digests: SiblingDigests,
    pub sibling_progress: SiblingProgress,
    pub maintenance: Maintenance,
    pub queries: QueryQueue,
    /// Apart from `queries`, because they may wait for the disk.
    pub history_queries: QueryQueue,
    /// Those of `history_queries` that need locally deleted blocks.
    pub archive_queries: ArchiveQueries,
    pub held_answers: HeldAnswers,
    pub cross_check: CrossCheck,
    pub repair: Repair,
    pub actor_repair: ActorRepair,
    /// Every block up to this one is finished, and is in the checkpoint or fsynced in the log.
    pub durable_block: BlockNumber,
    /// The newest block that came from the checkpoint or the log, and not from this process's execution.
    pub applied_block: BlockNumber,
    /// As of the last tick. A check fails by itself if the index has lost a run since.
    pub has_complete_index: bool,
    pub account_count: u64,
    pub account_table_bytes: u64,
    pub hottest_accounts: Vec<HotAccount>,
}

impl OpenShard {
    pub fn new(shard: Arc<Shard>, checkpoint_block: BlockNumber) -> Self {
        let (may_have_deferrals, digest, has_lost_actors) = {
            let ledger = &shard.lock_state().ledger;
            (ledger.may_have_deferrals(), ledger.compute_digest(), ledger.has_lost_actors())
        };
        let stored_block = shard.store.get_last_block();
        let mut digests = CommittedDigests::new((checkpoint_block, digest), stored_block);
        if has_lost_actors {
            digests.mark_incomplete(checkpoint_block);
        }
        let id = shard.id;
        Self {
            has_complete_index: shard.store.is_index_complete(),
            shard,
            execution: Execution::new(id, checkpoint_block, stored_block, may_have_deferrals),
            catch_up: CatchUp::new(id),
            followers: Followers::default(),
            state_history: StateHistory::new(checkpoint_block, digest.state),
            digests,
            sibling_digests: SiblingDigests::new(id),
            sibling_progress: SiblingProgress::default(),
            maintenance: Maintenance::default(),
            queries: QueryQueue::default(),
            history_queries: QueryQueue::default(),
            archive_queries: ArchiveQueries::default(),
            held_answers: HeldAnswers::default(),
            cross_check: CrossCheck::default(),
            repair: Repair::default(),
            actor_repair: ActorRepair::default(),
            durable_block: checkpoint_block,
            applied_block: checkpoint_block,
            account_count: 0,
            account_table_bytes: 0,
            hottest_accounts: Vec::new(),
        }
    }

    pub fn record_block(
        &mut self,
        completed: &mut CompletedBlock,
        context: &mut Context,
    ) -> Result<(), ShardError> {
        let digest = (completed.block, completed.digest);
        if completed.has_lost_actors {
            self.digests.mark_incomplete(completed.block);
        }
        self.digests.record_own_digest(digest, context.feed.watermark)?;
        let retained_count = context.feed.count_blocks(STATE_HISTORY_DURATION);
        self.state_history.record_digest(completed.block, completed.digest.state, retained_count);
        self.execution.handle_block_completed(completed.block, completed.may_have_deferrals);
        self.followers.push_effects(self.shard.id, completed, context);
        if !completed.has_lost_actors {
            self.sibling_digests.record_own_digest(digest, context);
        }
        self.verify_matched_block(context);
        self.cross_check.record_sample(
            completed.block,
            std::mem::take(&mut completed.sampled_ids),
            context,
        );
        self.account_count = completed.account_count;
        self.account_table_bytes = completed.account_table_bytes;
        self.hottest_accounts = std::mem::take(&mut completed.statistics.hottest_accounts);
        let entry_count = &mut context.counters.max_account_entry_count;
        *entry_count = completed.statistics.max_account_entry_count.max(*entry_count);
        Ok(())
    }

    pub fn record_watermark(
        &mut self,
        poll: &DigestPoll,
        context: &Context,
    ) -> Result<(), ShardError> {
        let feed = &context.feed;
        let digest = (feed.find_committed_digest(self.shard.id))
            .or_else(|| poll.get_result(feed.watermark).find_digest());
        if context.actor_migration.accepts_watermark(feed.watermark, digest.is_some()) {
            self.digests.record_watermark(feed.watermark, digest)?;
        }
        self.verify_matched_block(context);
        Ok(())
    }

    fn verify_matched_block(&mut self, context: &Context) {
        if let Some(block) = self.digests.find_matched_block()
            && context.feed.find_committed_digest(self.shard.id).is_some()
        {
            self.sibling_digests.mark_verified(block);
        }
    }

    pub fn has_matched(&self) -> bool {
        self.digests.find_matched_block().is_some()
    }

    pub fn get_verified_block(&self) -> BlockNumber {
        if self.has_matched() { self.sibling_digests.get_verified_block() } else { BlockNumber(0) }
    }

    /// History files outlast a restart unchecked. So they get only blocks that are known to be
    /// correct, or whose log record would show the fault again. Before a match, that is all blocks.
    pub fn get_flushable_block(&self, context: &Context) -> BlockNumber {
        let get_limit = |block: BlockNumber| block.max(self.applied_block).min(self.durable_block);
        self.digests.find_matched_block().map_or(context.feed.watermark, get_limit)
    }

    /// Chooses the duty, and sends the requests that are due. Returns a sibling if only its snapshot
    /// can help. Without `can_copy`, the replica only applies its own log.
    pub fn request_missing_data(
        &mut self,
        log: &mut ShardLog,
        byte_limit: usize,
        can_copy: bool,
        context: &mut Context,
    ) -> Result<Option<NodeId>, ShardError> {
        self.execution.duty =
            Duty::choose(self.execution.get_next_block(), self.has_matched(), context);
        if !can_copy {
            return self.link_logged_blocks(log, context).map(|_| None);
        }
        self.catch_up.log_pushed_blocks(&mut self.execution, log, context);
        let gap_block = self.link_logged_blocks(log, context)?;
        Ok(self.catch_up.request_missing_data(&self.execution, gap_block, log, byte_limit, context))
    }

    /// Discards wrong copies. Returns the first block that the log lacks before the next committed digest.
    fn link_logged_blocks(
        &mut self,
        log: &mut ShardLog,
        context: &mut Context,
    ) -> Result<Option<BlockNumber>, ShardError> {
        let finished_block = self.execution.get_finished_block();
        let (block, origin) =
            match self.execution.chain_check.link_blocks(finished_block, &self.digests, log) {
                ChainState::Linked => return Ok(None),
                ChainState::Gap(block) => return Ok(Some(block)),
                ChainState::Mismatch(block, origin) => (block, origin),
            };
        let stored_block = self.shard.store.get_last_block();
        // A running task may just have stored its own execution of `block`, and not this copy.
        if origin != BlockOrigin::Executed && block <= stored_block && self.execution.is_running() {
            return Ok(None);
        }
        if origin == BlockOrigin::Executed || block <= stored_block {
            return Err(ShardError::Diverged(block));
        }
        if !log.remove_copies_after(stored_block) {
            context.log.request_write();
            return Ok(None);
        }
        tracing::error!(shard = %self.shard.id, %block, "copied effects differ from the committed digest; asking another sibling");
        context.counters.digest_tie_count += 1;
        self.execution.chain_check.unlink_blocks_from(stored_block + 1);
        self.catch_up.skip_siblings(1);
        Ok(None)
    }

    pub fn reject_queries(
        &mut self,
        is_rejected: &dyn Fn(&PendingQuery) -> bool,
        context: &mut Context,
    ) {
        let find_response = |query: &PendingQuery, _: &Context| {
            is_rejected(query).then_some(Response::Rejected(Rejection::Unavailable))
        };
        self.queries.end_queries(&find_response, context);
        self.history_queries.end_queries(&find_response, context);
    }

    /// Blocks up to `checkpoint_block` are durable whatever the log holds.
    pub fn advance_durable_block(&mut self, log: &mut ShardLog, checkpoint_block: BlockNumber) {
        while self.durable_block < self.execution.get_finished_block() {
            let block = self.durable_block + 1;
            if block > checkpoint_block && !log.is_block_durable(block) {
                break;
            }
            log.release_block_memory(block);
            self.durable_block = block;
        }
    }
}

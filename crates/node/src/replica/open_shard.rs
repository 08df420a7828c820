//! The roles that exist only while a replica has a ledger in memory.

use std::sync::Arc;

use mergeledger_protocol::status::HotAccount;
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use super::archive_queries::ArchiveQueries;
use super::catch_up::CatchUp;
use super::cross_check::CrossCheck;
use super::digests::Digests;
use super::execution::Execution;
use super::following::Followers;
use super::held_answers::HeldAnswers;
use super::maintenance::Maintenance;
use super::queries::{PendingQuery, QueryQueue};
use super::repair::Repair;
use super::shard::Shard;
use crate::completed_block::CompletedBlock;
use crate::context::Context;
use crate::log::ShardLog;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

pub(super) struct OpenShard {
    pub shard: Arc<Shard>,
    pub execution: Execution,
    pub catch_up: CatchUp,
    pub followers: Followers,
    pub digests: Digests,
    pub maintenance: Maintenance,
    pub queries: QueryQueue,
    /// Apart from `queries`, because they may wait for the disk.
    pub history_queries: QueryQueue,
    /// Those of `history_queries` that need locally deleted blocks.
    pub archive_queries: ArchiveQueries,
    pub held_answers: HeldAnswers,
    pub cross_check: CrossCheck,
    pub repair: Repair,
    /// Every block up to this one is finished, and is in the checkpoint or fsynced in the log.
    pub durable_block: BlockNumber,
    /// As of the last tick. A check fails by itself if the index has lost a run since.
    pub has_complete_index: bool,
    pub account_count: u64,
    pub account_table_bytes: u64,
    pub hottest_accounts: Vec<HotAccount>,
}

impl OpenShard {
    pub fn new(
        id: ShardId,
        shard: Arc<Shard>,
        checkpoint_block: BlockNumber,
        log: &ShardLog,
        node: NodeId,
    ) -> Self {
        let (may_have_deferrals, digest) = {
            let ledger = &shard.lock_state().ledger;
            (ledger.may_have_deferrals(), ledger.get_digest())
        };
        let mut digests = Digests::new(id, checkpoint_block, digest);
        digests.restore_vote(log, node);
        Self {
            has_complete_index: shard.store.is_index_complete(),
            shard,
            execution: Execution::new(id, checkpoint_block, may_have_deferrals),
            catch_up: CatchUp::new(id),
            followers: Followers::default(),
            digests,
            maintenance: Maintenance::default(),
            queries: QueryQueue::default(),
            history_queries: QueryQueue::default(),
            archive_queries: ArchiveQueries::default(),
            held_answers: HeldAnswers::default(),
            cross_check: CrossCheck::default(),
            repair: Repair::default(),
            durable_block: checkpoint_block,
            account_count: 0,
            account_table_bytes: 0,
            hottest_accounts: Vec::new(),
        }
    }

    pub fn record_block(&mut self, completed: &mut CompletedBlock, context: &mut Context) {
        self.execution.handle_block_completed(completed.block, completed.may_have_deferrals);
        let has_follower = self.followers.push_effects(self.shard.id, completed, context);
        self.digests.record_own_digest((completed.block, completed.digest), has_follower, context);
        self.cross_check.record_sample(completed.block, std::mem::take(&mut completed.sampled_ids));
        self.account_count = completed.account_count;
        self.account_table_bytes = completed.account_table_bytes;
        self.hottest_accounts = std::mem::take(&mut completed.statistics.hottest_accounts);
        let entry_count = &mut context.counters.max_account_entry_count;
        *entry_count = completed.statistics.max_account_entry_count.max(*entry_count);
    }

    /// A needed follower also reports the blocks that it has only logged. It skips those at or below the
    /// watermark, which a majority of the same placement has, except while a replica is leaving: the new
    /// placement may lack them, and its reports let that replica delete the shard.
    /// A tied or unverified block holds the watermark, so that the nodes retain its messages.
    pub fn get_reported_block(&self, log: &ShardLog, context: &Context) -> BlockNumber {
        let is_needed = context.is_needed_follower(self.shard.id);
        let may_skip_gap = context.feed.config.get_placement(self.shard.id).leaving.is_none();
        #[cfg(feature = "planted-bugs")]
        let may_skip_gap = may_skip_gap || is_planted(PlantedBug::FollowerReportSkipsGap);
        let skipped_block = if may_skip_gap { context.feed.watermark } else { BlockNumber(0) };
        let later_blocks = (self.durable_block.max(skipped_block).0 + 1..).map(BlockNumber);
        let logged_blocks = later_blocks
            .take_while(|&block| is_needed && log.has_block(block) && log.is_block_durable(block));
        let last_block = logged_blocks.last().unwrap_or(self.durable_block);
        #[cfg(feature = "planted-bugs")]
        if is_planted(PlantedBug::TieRetainsNoMessages) {
            return last_block;
        }
        // A follower has no digest of those blocks, so two executors verify them.
        let agreed_block = is_needed.then(|| self.digests.find_agreed_block(context)).flatten();
        let verified_block = agreed_block.unwrap_or(context.feed.watermark);
        let last_block = match context.needs_verification(self.shard.id) {
            true => last_block.min(self.digests.get_verified_block().max(verified_block)),
            false => last_block,
        };
        let tied_block = self.digests.find_tied_block();
        tied_block.map_or(last_block, |block| block.saturating_sub(1).min(last_block))
    }

    pub fn reject_queries(
        &mut self,
        is_rejected: &dyn Fn(&PendingQuery) -> bool,
        context: &mut Context,
    ) {
        self.queries.reject_queries(is_rejected, context);
        self.history_queries.reject_queries(is_rejected, context);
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

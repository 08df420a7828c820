//! The public face of one shard: stages blocks, commits them atomically, and serves reads.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::{DecodeError, rules::RulesVersion};
use mergeledger_types::{
    Account, AccountId, Actors, BlockNumber, OperationRow, OperationTable, ParentState, PaymentId,
    ShardCount, ShardId, ShardSummary, StoredOperation,
};

use crate::cap_window::CapWindow;
use crate::checkpoint::CheckpointEncoder;
use crate::effects::{AppliedEffects, ChainLink, ReceivedEffects, encode_effects};
use crate::execution::StagedBlock;
use crate::holds::OpenHold;
use crate::input_checksum::compute_input_checksum;
use crate::lost_actors::LostActors;
use crate::options::LedgerOptions;
use crate::outcomes::{BlockOutcomes, collect_results, derive_outcomes, validate_decisions};
use crate::pipeline::{BlockStarter, StartedBlock};
use crate::requester::encode_deferred_demands;
use crate::state::LedgerState;
use crate::versions::{BeforeImage, Snapshot};
use crate::worklist::Worklist;
use crate::{
    BlockInput, BlockResults, BlockStatistics, FindParentState, FinishedBlock, HashSeed, IdSet,
    Inbox, MAX_READABLE_BLOCK_COUNT, Outbox, Progress, READABLE_BLOCK_COUNT, READABLE_DURATION,
};

/// One shard's accounts, open holds, deferred queue, supply totals and digest.
///
/// To execute a block, call [`Self::stage_block`] or [`Self::begin_block`], and then [`Self::advance_block`] until it finishes. To
/// copy one, call [`Self::apply_effects`]. Reads see only committed state, also
/// while a block is staged; those that take a block return `None` if it is not readable.
pub struct ShardLedger {
    state: LedgerState,
    lost_actors: LostActors,
    staged_block: Option<StagedBlock>,
    /// Consecutive, and ending with that of the newest block.
    before_images: VecDeque<BeforeImage>,
    /// The sum of their memory.
    image_bytes: usize,
    oldest_pinned_block: Option<BlockNumber>,
    /// The blocks of the unfinished checkpoints.
    checkpoint_pins: Vec<Weak<BlockNumber>>,
}

impl ShardLedger {
    /// Creates an empty ledger at block 0.
    pub fn new(shard: ShardId, shard_count: ShardCount, seed: HashSeed) -> Self {
        Self::from_state(LedgerState::new(shard, shard_count, seed))
    }

    /// Loads a checkpoint. No block before it is readable.
    pub fn decode_checkpoint(
        shard: ShardId,
        shard_count: ShardCount,
        seed: HashSeed,
        bytes: &[u8],
    ) -> Result<Self, DecodeError> {
        let (state, lost_actors) = LedgerState::decode_checkpoint(shard, shard_count, seed, bytes)?;
        Ok(Self { lost_actors, ..Self::from_state(state) })
    }

    /// Returns whether a deferred payment lacks its actor, because it is from a checkpoint of an earlier
    /// disk format. The ledger can then apply effects, but its state digest may be wrong.
    pub fn has_lost_actors(&self) -> bool {
        !self.lost_actors.is_empty()
    }

    /// Takes lost actors from the operations that `load_input` returns for one of the last blocks,
    /// with that block's [`BlockInput::skipped_indices`].
    pub fn recover_actors_from_inputs(
        &mut self,
        load_input: impl FnMut(BlockNumber) -> Option<(OperationTable, Vec<u32>)>,
    ) {
        self.lost_actors.recover_from_inputs(&mut self.state, load_input);
    }

    /// Takes the cluster's `actors`. Payments from before the first of them have none.
    pub fn recover_actors_from_list(&mut self, actors: &Actors) {
        self.lost_actors.recover_from_list(&self.state, actors);
    }

    /// Searches for the lost actors with which the newest block has the digest `committed`.
    pub fn recover_actors_from_digest(&mut self, actors: &Actors, committed: ShardDigest) {
        self.lost_actors.recover_from_digest(&mut self.state, actors, committed);
    }

    /// Returns the name of a part of the state that a checkpoint would not reproduce. It checks nothing
    /// while a block is staged.
    pub fn find_checkpoint_omission(&self) -> Option<&'static str> {
        self.staged_block.is_none().then(|| self.state.find_checkpoint_omission())?
    }

    pub(crate) fn from_state(state: LedgerState) -> Self {
        Self {
            state,
            lost_actors: LostActors::default(),
            staged_block: None,
            before_images: VecDeque::new(),
            image_bytes: 0,
            oldest_pinned_block: None,
            checkpoint_pins: Vec::new(),
        }
    }

    pub fn encode_checkpoint(&self) -> Vec<u8> {
        self.state.encode_checkpoint()
    }

    /// Starts to append the result of [`Self::encode_checkpoint`] to `output`. Blocks may execute
    /// between the later calls of [`Self::copy_checkpoint_page`].
    pub fn start_checkpoint(&mut self, output: Vec<u8>) -> CheckpointEncoder {
        let encoder = CheckpointEncoder::new(&self.state, output);
        self.checkpoint_pins.push(encoder.create_pin());
        encoder
    }

    /// Returns false if `encoder`, which this ledger has started, has no page left.
    pub fn copy_checkpoint_page(&self, encoder: &mut CheckpointEncoder) -> bool {
        let pin = encoder.create_pin();
        assert!(
            self.checkpoint_pins.iter().any(|it| it.ptr_eq(&pin)),
            "encoder is of another ledger"
        );
        let snapshot = self.get_snapshot(encoder.get_block()).expect("a pinned block is readable");
        encoder.copy_page(snapshot.table, snapshot.later_images)
    }

    /// Returns the checkpoint before `effects`, which are those of the last blocks in order. It lacks
    /// the deferred queue and the cap window, so only a [`crate::Replay`] may load it. Returns `None` if those blocks
    /// update an older account, because effects do not record its previous limits.
    pub fn encode_earlier_checkpoint(
        &self,
        effects: &[Bytes],
    ) -> Result<Option<Vec<u8>>, DecodeError> {
        self.state.encode_earlier_checkpoint(effects)
    }

    /// Returns the newest committed block.
    pub fn get_block(&self) -> BlockNumber {
        self.state.block
    }

    pub fn get_account_count(&self) -> u64 {
        self.state.account_count.into()
    }

    pub fn get_deferred_count(&self) -> u64 {
        self.state.queue.ages.len() as u64
    }

    pub fn get_open_hold_count(&self) -> u64 {
        self.state.holds.get_hold_count() as u64
    }

    /// Returns the state of `id` after the newest block, if it is an open hold.
    pub fn find_open_hold(&self, id: PaymentId) -> Option<ParentState> {
        self.state.holds.find_hold(id).map(OpenHold::to_state)
    }

    /// Keeps those of `ids` that are open holds after the newest block if `is_open`, and else the others.
    pub fn retain_holds(&self, ids: &mut Vec<PaymentId>, is_open: bool) {
        let (holds, mut kept_count) = (&self.state.holds, 0);
        for position in 0..ids.len() {
            holds.prefetch_later_holds(position, |it| ids.get(it).copied());
            ids[kept_count] = ids[position];
            kept_count += usize::from(holds.contains_hold(ids[position]) == is_open);
        }
        ids.truncate(kept_count);
    }

    /// Returns a time at or before the earliest expiry of an open hold. It is after the newest
    /// block's time, unless a hold is due. It may differ among replicas.
    pub fn compute_expiry_bound(&mut self) -> Option<u64> {
        self.state.holds.compute_expiry_bound(self.state.timestamp_micros)
    }

    /// Iterates over the parents of the deferred settlements, and of those of the next block's `operations`.
    pub fn iter_parents<'a>(
        &'a self,
        operations: &'a OperationTable,
    ) -> impl Iterator<Item = PaymentId> {
        let tables = [&self.state.queue.operations, operations].into_iter();
        let rows =
            tables.filter(|it| it.may_have_other_bodies()).flat_map(OperationTable::get_rows);
        rows.filter_map(OperationRow::find_parent)
    }

    /// Returns the memory of the account table, the open holds and the before-images.
    pub fn get_memory_bytes(&self) -> u64 {
        (self.state.table.get_memory_bytes()
            + self.state.holds.get_memory_bytes()
            + self.image_bytes) as u64
    }

    /// Starts and stages the block after [`Self::get_block`], for a caller that does not pipeline.
    /// Returns the messages of step 0, which include the demands of deferred payments.
    pub fn begin_block(&mut self, input: BlockInput, find_parent_state: FindParentState) -> Outbox {
        let deferred_demands = self.compute_deferred_demands(input.rules_version);
        let earlier_ids = Vec::from_iter(self.collect_deferred_ids());
        let (started, outbox) = self.create_starter().start_block(input, &earlier_ids);
        self.stage_block(started, &[], find_parent_state);
        deferred_demands.concatenate_messages(outbox, self.state.shard_count)
    }

    pub fn create_starter(&self) -> BlockStarter {
        BlockStarter(self.get_options())
    }

    /// Returns the IDs that the newest block left deferred, if there are any.
    pub fn collect_deferred_ids(&self) -> Option<Arc<IdSet>> {
        let (operations, seed) = (&self.state.queue.operations, self.state.table.get_seed());
        (!operations.is_empty()).then(|| Arc::new(IdSet::from_operations(operations, seed)))
    }

    /// See [`FinishedBlock::may_have_deferrals`].
    pub fn may_have_deferrals(&self) -> bool {
        self.state.may_have_deferrals
    }

    /// Returns the digest of the newest block. No block may be staged.
    pub fn compute_digest(&self) -> ShardDigest {
        self.state.compute_digest()
    }

    /// Returns the demands of the deferred queue for the next block, which has `rules_version`. Its
    /// step 0 takes them [before](Inbox::prepend_messages) those of the block's own operations.
    pub fn compute_deferred_demands(&self, rules_version: RulesVersion) -> Outbox {
        let options = self.get_options().select_rules(rules_version);
        encode_deferred_demands(&self.state.queue, options)
    }

    /// Returns what [`Self::compute_deferred_demands`] will after the staged block, if its last step
    /// handled its last possible grant round and no later block can have other rules.
    pub fn compute_early_deferred_demands(&self) -> Option<Outbox> {
        self.staged_block.as_ref()?.compute_deferred_demands(&self.state.queue)
    }

    /// Stages the block after [`Self::get_block`], replacing any staged block. `stored` has the
    /// history record of each of its [unresolved IDs](StartedBlock::list_unresolved_ids) that is
    /// not deferred, by position in that list. `find_parent_state` takes settlements of
    /// [`Self::iter_parents`]. Returns the messages of the settlement round, which is step 1 if
    /// any shard [requests](StartedBlock::requests_settlement_round) it.
    pub fn stage_block(
        &mut self,
        started: StartedBlock,
        stored: &[(u32, StoredOperation)],
        find_parent_state: FindParentState,
    ) -> Outbox {
        let StartedBlock { block, mut staged_block, unresolved_indices, .. } = started;
        assert_eq!(block, self.state.block + 1, "a staged block must follow the newest block");
        assert!(!self.has_lost_actors(), "a deferred payment of block {block} lacks its actor");
        self.abort_block();
        staged_block.attach_queue(&self.state.queue, &unresolved_indices, stored);
        staged_block.attach_cap_window(self.state.cap_window.clone());
        staged_block.plan_settlements(&self.state, find_parent_state);
        self.staged_block.insert(staged_block).get_settlement_demands().clone()
    }

    /// Handles the step last sent, given the messages of all shards. All shards finish after the
    /// same step. An error drops the staged block.
    ///
    /// # Panics
    /// If no block is staged, or `inbox` has a message from a shard that does not exist.
    pub fn advance_block(&mut self, inbox: &Inbox) -> Result<Progress, DecodeError> {
        let shard_count = self.state.shard_count.0;
        assert!(
            inbox.get_source_limit() <= shard_count.into(),
            "inbox sources must be below shard_count {shard_count}"
        );
        let staged_block =
            self.staged_block.as_mut().expect("advance_block requires a staged block");
        match staged_block.advance_step(&mut self.state.table, &self.state.queue, inbox) {
            Ok(Some(outbox)) => Ok(Progress::Send(outbox)),
            Ok(None) => Ok(Progress::Finished(self.commit_staged_block())),
            Err(error) => {
                self.abort_block();
                Err(error)
            }
        }
    }

    /// Returns the staged block's results so far, if its last step handled a grant round. An
    /// operation that is `Deferred` in them may still be decided in this block.
    pub fn collect_early_results(&self) -> Option<BlockResults> {
        let dispositions = self.staged_block.as_ref()?.get_early_dispositions(&self.state.queue)?;
        Some(collect_results(self.state.block + 1, &self.state.queue, &dispositions))
    }

    /// Returns whether the messages of the last step are empty on all shards, each of which knows that.
    /// They need no exchange, and the next step takes an empty inbox.
    pub fn is_round_skipped(&self) -> bool {
        self.staged_block.as_ref().is_some_and(StagedBlock::is_round_skipped)
    }

    /// Drops the staged block, if any.
    pub fn abort_block(&mut self) {
        if let Some(staged_block) = self.staged_block.take() {
            staged_block.discard_block(&mut self.state.table);
        }
        self.state.table.truncate_accounts(self.state.account_count);
    }

    /// Commits the next block from another replica's effects, with the same result as executing
    /// `operations`. Drops a staged block. An error leaves the committed state unchanged; effects
    /// that are corrupt or belong to another block or input also leave the staged block.
    pub fn apply_effects(
        &mut self,
        operations: OperationTable,
        effects: Bytes,
    ) -> Result<FinishedBlock, DecodeError> {
        let received = ReceivedEffects::decode(&effects)?;
        if received.link != self.get_next_link() {
            let message = format!(
                "effects of {:?} do not chain from {:?}",
                received.link,
                self.get_next_link()
            );
            return Err(DecodeError::InvalidValue(message.into()));
        }
        if received.decisions.input_checksum
            != compute_input_checksum(&operations, received.decisions.format)
        {
            return Err(DecodeError::Malformed("effects belong to other operations"));
        }
        let worklist = Worklist { queue: &self.state.queue, input: &operations };
        validate_decisions(worklist, &received.decisions)?;
        self.state.holds.validate_changes(
            &received.decisions.settlements.hold_changes,
            self.state.table.get_seed(),
        )?;
        self.abort_block();
        let applied =
            received.apply_to_table(&mut self.state.table).inspect_err(|_| self.abort_block())?;
        Ok(self.commit_effects(operations, applied, BlockStatistics::default()))
    }

    fn get_options(&self) -> LedgerOptions {
        LedgerOptions { shard_count: self.state.shard_count, seed: self.state.table.get_seed() }
    }

    fn get_next_link(&self) -> ChainLink {
        ChainLink { block: self.state.block + 1, previous_digest: self.state.digest }
    }

    fn commit_staged_block(&mut self) -> FinishedBlock {
        let staged_block = self.staged_block.take().expect("the finished block is staged");
        let (operations, decisions, owner) = staged_block.finish_block(&self.state.queue);
        let link = self.get_next_link();
        let LedgerState { table, account_count, .. } = &mut self.state;
        let (changes, statistics) = owner.apply_usages(table, *account_count);
        let applied = encode_effects(link, decisions, changes);
        self.commit_effects(operations, applied, statistics)
    }

    fn commit_effects(
        &mut self,
        operations: OperationTable,
        effects: AppliedEffects,
        statistics: BlockStatistics,
    ) -> FinishedBlock {
        let AppliedEffects {
            decisions,
            new_limits,
            balance_columns,
            counter_columns,
            bytes,
            digest,
        } = effects;
        // Execution and the copy of a block both change the state only here, and in `table`.
        let LedgerState {
            shard: _,
            shard_count: _,
            block,
            timestamp_micros,
            digest: state_digest,
            supply,
            queue,
            may_have_deferrals,
            cap_window,
            holds,
            table,
            account_count,
        } = &mut self.state;
        *block = *block + 1;
        let BlockOutcomes {
            decided,
            results: BlockResults { exceptions, resolved },
            skipped_indices,
            next_queue,
        } = derive_outcomes(*block, std::mem::take(queue), operations, &decisions);
        holds.apply_changes(&decisions.settlements.hold_changes);
        let previous_window = cap_window.take();
        *cap_window =
            decisions.cap_window.as_ref().map(|it| CapWindow::apply_change(previous_window, it));
        (*queue, *may_have_deferrals) = (next_queue, decisions.may_have_deferrals);
        self.lost_actors.retain_deferred(queue);
        for (&asset, &change) in &decisions.supply_changes {
            supply.entry(asset).or_default().add_supply(change);
        }
        let replace_limits = |(index, limits)| (index, table.replace_limits(index, limits));
        let image = BeforeImage {
            previous_limits: new_limits.into_iter().map(replace_limits).collect(),
            previous_digest: std::mem::replace(state_digest, digest),
            previous_timestamp_micros: std::mem::replace(
                timestamp_micros,
                decisions.timestamp_micros,
            ),
            previous_account_count: std::mem::replace(account_count, table.get_account_count()),
            balance_columns,
            counter_columns,
            supply_changes: decisions.supply_changes,
            hold_changes: decisions.settlements.hold_changes,
            effects_bytes: bytes.len(),
        };
        self.image_bytes += image.get_memory_bytes();
        self.before_images.push_back(image);
        self.drop_expired_images();
        FinishedBlock {
            decided,
            exceptions,
            skipped_indices,
            resolved,
            effects: bytes,
            may_have_deferrals: decisions.may_have_deferrals,
            digest,
            statistics,
        }
    }

    /// Keeps `block` and all later blocks readable, if they still are or are yet to come.
    pub fn set_oldest_pinned_block(&mut self, block: Option<BlockNumber>) {
        self.oldest_pinned_block = block;
        self.drop_expired_images();
    }

    fn drop_expired_images(&mut self) {
        self.checkpoint_pins.retain(|pin| pin.strong_count() > 0);
        let checkpoint_blocks = self.checkpoint_pins.iter().filter_map(|pin| Some(*pin.upgrade()?));
        let oldest_block = checkpoint_blocks.chain(self.oldest_pinned_block).min();
        let pinned_count =
            oldest_block.map_or(0, |block| self.state.block.0.saturating_sub(block.0));
        let retained_count = pinned_count.max(self.count_readable_blocks());
        let expired_count = (self.before_images.len() as u64).saturating_sub(retained_count);
        for image in self.before_images.drain(..expired_count as usize) {
            self.image_bytes -= image.get_memory_bytes();
        }
    }

    fn count_readable_blocks(&self) -> u64 {
        if self.state.cap_window.is_none() {
            return READABLE_BLOCK_COUNT;
        }
        let min_micros =
            self.state.timestamp_micros.saturating_sub(READABLE_DURATION.as_micros() as u64);
        let images = &self.before_images;
        // Unless a block is pinned, few images have expired, and a binary search would load more.
        let expired_count =
            images.iter().take_while(|it| it.previous_timestamp_micros < min_micros).count();
        ((images.len() - expired_count) as u64)
            .clamp(READABLE_BLOCK_COUNT, MAX_READABLE_BLOCK_COUNT)
    }

    pub fn is_block_readable(&self, block: BlockNumber) -> bool {
        self.get_snapshot(block).is_some()
    }

    /// Returns the accounts in the order of `ids`.
    pub fn read_accounts(
        &self,
        block: BlockNumber,
        ids: &[AccountId],
    ) -> Option<Vec<Option<Account>>> {
        Some(self.get_snapshot(block)?.read_accounts(ids))
    }

    /// Returns the state of each of `ids` that is an open hold.
    pub fn read_holds(
        &self,
        block: BlockNumber,
        ids: &[PaymentId],
    ) -> Option<Vec<Option<ParentState>>> {
        let images = self.get_snapshot(block)?.later_images;
        let holds = self.state.holds.find_earlier_holds(ids, images.map(|it| &it.hold_changes[..]));
        Some(holds.into_iter().map(|hold| hold.map(OpenHold::to_state)).collect())
    }

    /// Returns a page of accounts in creation order, and the cursor of the next page, if any. The
    /// first cursor is 0. A cursor is valid on every replica, for as long as `block` is readable.
    pub fn scan_accounts(
        &self,
        block: BlockNumber,
        cursor: u64,
        page_size: usize,
    ) -> Option<(Vec<Account>, Option<u64>)> {
        Some(self.get_snapshot(block)?.scan_accounts(cursor, page_size))
    }

    pub fn summarize_block(&self, block: BlockNumber) -> Option<ShardSummary> {
        Some(self.get_snapshot(block)?.summarize_accounts())
    }

    /// One step of [`Self::summarize_block`]. Returns `Some(None)` if accounts remain. Blocks may
    /// execute between the steps, for as long as `block` is readable.
    pub fn advance_summary(
        &self,
        block: BlockNumber,
        partial: &mut crate::PartialSummary,
        page_size: usize,
    ) -> Option<Option<ShardSummary>> {
        Some(self.get_snapshot(block)?.advance_summary(partial, page_size))
    }

    fn get_snapshot(&self, block: BlockNumber) -> Option<Snapshot<'_>> {
        let later_count = usize::try_from(self.state.block.0.checked_sub(block.0)?).ok()?;
        let first_later_index = self.before_images.len().checked_sub(later_count)?;
        let next_image = self.before_images.get(first_later_index);
        Some(Snapshot {
            table: &self.state.table,
            account_count: next_image
                .map_or(self.state.account_count, |image| image.previous_account_count),
            later_images: self.before_images.range(first_later_index..),
            timestamp_micros: next_image
                .map_or(self.state.timestamp_micros, |image| image.previous_timestamp_micros),
            digest: next_image.map_or(self.state.digest, |image| image.previous_digest),
            newest_supply: &self.state.supply,
            newest_holds: &self.state.holds,
        })
    }
}

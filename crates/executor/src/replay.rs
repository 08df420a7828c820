//! Computes shards at one block from stored outcomes, for a restore.
//!
//! Each *source* shard of the backup has a checkpoint at a block of its own. An outcome applies to an
//! account if it is later than the checkpoint of that account's source shard. The *target* shards
//! may have another count. Changes of balances and held amounts commute, and limit updates are sorted before they apply,
//! so the outcomes may come in any order. That order decides only that of the accounts and holds.
//! Period usage takes a [second pass](crate::period_recount).

#![deny(clippy::wildcard_enum_match_arm)]

use std::collections::BTreeMap;
use std::ops::Range;

use mergeledger_protocol::DecodeError;
use mergeledger_protocol::backup::ExecutionPeriod;
use mergeledger_types::{
    Account, AccountId, AssetId, BlockNumber, Body, BodyView, DecidedBlock, Limits, LimitsPatch,
    PaymentId, ShardCount, ShardId,
};

use crate::counter_changes::{CounterChange, Counters};
use crate::effects::Supply;
use crate::effects::{BalanceChange, apply_balance_changes};
use crate::hash::HashSeed;
use crate::holds::HoldReplay;
use crate::period_recount::{
    BlockTime, PeriodRecount, Transition, collect_usage_entries, have_equal_counters,
};
use crate::priority::compute_first_shard;
use crate::state::LedgerState;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ReplayError {
    #[error("the checkpoint of shard {0} is malformed: {1}")]
    Checkpoint(ShardId, DecodeError),
    #[error("the backup is inconsistent: account {0} {1}")]
    Inconsistent(AccountId, &'static str),
    #[error("the backup is inconsistent: hold {0} lacks its own record, or that of a settlement")]
    IncompleteHold(PaymentId),
    #[error(
        "the backup does not record the order of the updates of account {account} in block \
         {block}; restore an earlier block, or one after the next checkpoint"
    )]
    UnorderedUpdates { account: AccountId, block: BlockNumber },
}

pub struct Replay {
    /// Indexed by source shard. Block 0 needs no checkpoint.
    checkpoint_blocks: Vec<BlockNumber>,
    /// Indexed by source shard: the block of the checkpoint that has its supply, or 0.
    supply_blocks: Vec<BlockNumber>,
    seed: HashSeed,
    /// Indexed by target shard; `None` for those that are not computed.
    targets: Vec<Option<Target>>,
    updates: Vec<Update>,
    earlier_periods: Vec<ExecutionPeriod>,
}

struct Target {
    state: LedgerState,
    /// Of the current block. They are applied together, so that their cache misses overlap.
    changed_accounts: Vec<AccountId>,
    differences: Vec<i64>,
    /// For accounts whose creation is in a source shard that has not been replayed yet.
    pending_differences: BTreeMap<AccountId, i64>,
    /// Modulo 2^64, and never 0. They are applied once all accounts exist.
    held_differences: BTreeMap<AccountId, u64>,
    recount: PeriodRecount,
    hold_replay: HoldReplay,
}

/// A [`Replay`] whose balances, held amounts and limits are final.
pub struct UsageReplay(Replay);

struct Update {
    account: AccountId,
    block: BlockNumber,
    timestamp_micros: u64,
    /// The position of the update's shard in the block's rotation.
    rank: u16,
    /// `rank` is then that of the ancestor which has executed the block.
    has_earlier_period: bool,
    id: PaymentId,
    patch: LimitsPatch,
}

/// Returns the shards among `other_count` that share a part of the hash range of `shard`.
pub fn find_overlapping_shards(
    shard: ShardId,
    count: ShardCount,
    other_count: ShardCount,
) -> Range<u16> {
    let [shard, count, other_count] = [shard.0, count.0, other_count.0].map(u32::from);
    (shard * other_count / count) as u16..((shard + 1) * other_count).div_ceil(count) as u16
}

impl Replay {
    pub fn new(
        checkpoint_blocks: Vec<BlockNumber>,
        (target_shards, target_count): (&[ShardId], ShardCount),
        seed: HashSeed,
    ) -> Self {
        let create_target = |shard| {
            target_shards.contains(&shard).then(|| Target {
                state: LedgerState::new(shard, target_count, seed),
                changed_accounts: Vec::new(),
                differences: Vec::new(),
                pending_differences: BTreeMap::new(),
                held_differences: BTreeMap::new(),
                recount: PeriodRecount::default(),
                hold_replay: HoldReplay::default(),
            })
        };
        let targets = target_count.iter_shards().map(create_target).collect();
        // After a restore into another shard count, a checkpoint has the supply of other shards'
        // histories. So either all checkpoints supply it, or none.
        let supply_blocks = match checkpoint_blocks.contains(&BlockNumber(0)) {
            true => vec![BlockNumber(0); checkpoint_blocks.len()],
            false => checkpoint_blocks.clone(),
        };
        let (updates, earlier_periods) = Default::default();
        Self { checkpoint_blocks, supply_blocks, seed, targets, updates, earlier_periods }
    }

    /// Orders the updates in the blocks of the source ledger's ancestors. Must precede all outcomes.
    pub fn with_earlier_periods(self, earlier_periods: Vec<ExecutionPeriod>) -> Self {
        Self { earlier_periods, ..self }
    }

    /// Takes no supply from the checkpoints, so all outcomes since block 1 must be applied.
    pub fn with_supply_from_history(mut self) -> Self {
        self.supply_blocks.fill(BlockNumber(0));
        self
    }

    /// Counts `difference` as minted, or as burned if it is negative, in the first target shard.
    pub fn correct_supply(&mut self, asset: AssetId, difference: i64) {
        if let Some(target) = &mut self.targets[0] {
            target
                .state
                .supply
                .entry(asset)
                .or_default()
                .add_supply(Supply::from_difference(difference));
        }
    }

    /// Returns the source shards whose accounts the targets need, with their checkpoints' blocks.
    pub fn list_needed_checkpoints(&self) -> Vec<(ShardId, BlockNumber)> {
        let is_needed = |&source: &ShardId| {
            find_overlapping_shards(source, self.get_source_count(), self.get_target_count())
                .any(|target| self.targets[usize::from(target)].is_some())
        };
        let sources = self.get_source_count().iter_shards().filter(is_needed);
        sources.map(|source| (source, self.checkpoint_blocks[source.to_index()])).collect()
    }

    /// Every shard's outcomes after this block must be applied. Returns `None` without a target.
    pub fn find_earliest_block(&self) -> Option<BlockNumber> {
        let sources = self.list_needed_checkpoints().into_iter();
        sources.map(|(source, _)| self.supply_blocks[source.to_index()]).min()
    }

    /// Returns the targets' balances minus their supply, modulo 2^64, once all outcomes are applied.
    /// Over all shards, each asset's sum must be 0.
    pub fn compute_supply_differences(&self) -> Vec<(AssetId, i64)> {
        let mut differences = BTreeMap::<_, i64>::new();
        let mut add_amount = |asset, amount| {
            let difference = differences.entry(asset).or_default();
            *difference = difference.wrapping_add(amount);
        };
        for Target { state: LedgerState { table, supply, .. }, .. } in self.targets.iter().flatten()
        {
            for account in (0..table.get_account_count()).map(|index| table.get_account(index)) {
                add_amount(account.asset, account.balance);
            }
            for (&asset, supply) in supply {
                add_amount(asset, supply.burned.wrapping_sub(supply.minted) as i64);
            }
        }
        differences.into_iter().filter(|&(_, difference)| difference != 0).collect()
    }

    /// Must precede all outcomes. Drops the deferred queue, whose payments have no outcome.
    pub fn load_checkpoint(&mut self, source: ShardId, bytes: &[u8]) -> Result<(), ReplayError> {
        let state =
            LedgerState::decode_checkpoint(source, self.get_source_count(), self.seed, bytes)
                .and_then(|(state, _)| {
                    match state.block == self.checkpoint_blocks[source.to_index()] {
                        true => Ok(state),
                        false => Err(DecodeError::from_value(
                            "block of the checkpoint",
                            state.block.0,
                            self.checkpoint_blocks[source.to_index()].0,
                        )),
                    }
                })
                .map_err(|error| ReplayError::Checkpoint(source, error))?;
        let LedgerState {
            block,
            supply,
            holds,
            table,
            account_count,
            // A restored ledger has its own shards, chain and time.
            shard: _,
            shard_count: _,
            digest: _,
            timestamp_micros: _,
            // Its first block starts a new window, and has no deferred payments.
            cap_window: _,
            queue: _,
            may_have_deferrals: _,
        } = state;
        if self.supply_blocks[source.to_index()] == block
            && let Some(target) = self.find_supply_target(source)
        {
            for (asset, supply) in supply {
                target.state.supply.entry(asset).or_default().add_supply(supply);
            }
        }
        let target_count = self.get_target_count();
        for hold in holds.iter_holds() {
            if let Some(target) =
                &mut self.targets[target_count.get_payment_shard(hold.id).to_index()]
            {
                target.state.holds.put_hold(&hold);
            }
        }
        for account in (0..account_count).map(|index| table.get_account(index)) {
            if let Some(target) =
                &mut self.targets[target_count.get_account_shard(account.id).to_index()]
            {
                target.insert_account(account)?;
            }
        }
        Ok(())
    }

    /// Applies the committed operations of one block of `source`.
    pub fn apply_block(
        &mut self,
        source: ShardId,
        decided: &DecidedBlock,
    ) -> Result<(), ReplayError> {
        let block = decided.block;
        for record in decided.iter_records().filter(|record| record.refusal.is_none()) {
            if let BodyView::Other(body) = record.body {
                self.apply_account_operation(source, decided, record.id, body)?;
                let shard = self.get_target_count().get_payment_shard(record.id);
                if block > self.checkpoint_blocks[source.to_index()]
                    && let Some(Target { state, hold_replay, .. }) =
                        &mut self.targets[shard.to_index()]
                {
                    hold_replay.apply_record(&mut state.holds, record, decided.timestamp_micros);
                }
            }
            if let Some(change) = record.get_held_change()
                && let Some(target) = self.find_target(block, change.account)
            {
                let difference =
                    change.placed.wrapping_sub(change.captured).wrapping_sub(change.released);
                target.add_held_difference(change.account, difference);
            }
            for posting in record.iter_postings() {
                self.change_balance(block, posting.account, posting.amount);
                if let Some(change) = Supply::from_posting(posting)
                    && block > self.supply_blocks[source.to_index()]
                    && let Some(target) = self.find_supply_target(source)
                {
                    target.state.supply.entry(posting.asset).or_default().add_supply(change);
                }
            }
        }
        self.targets.iter_mut().flatten().for_each(Target::apply_differences);
        Ok(())
    }

    /// Ends the first pass. Unless a block follows `start_block` or is in an earlier period, its updates
    /// of one account may have applied in any order. From `protocol_6_block` on, each update changes the
    /// period usage by itself.
    pub fn apply_limit_updates(
        mut self,
        start_block: Option<BlockNumber>,
        protocol_6_block: Option<BlockNumber>,
    ) -> Result<UsageReplay, ReplayError> {
        let mut updates = std::mem::take(&mut self.updates);
        updates.sort_by_key(|update| (update.account, update.block, update.rank, update.id));
        for updates in updates.chunk_by(|left, right| left.account == right.account) {
            let shard = self.get_target_count().get_account_shard(updates[0].account);
            let target = self.targets[shard.to_index()].as_mut().expect("an update has a target");
            apply_updates(target, updates, start_block, protocol_6_block)?;
        }
        self.targets.iter_mut().flatten().try_for_each(Target::apply_held_differences)?;
        Ok(UsageReplay(self))
    }

    /// Applies what `body` does besides its postings.
    fn apply_account_operation(
        &mut self,
        source: ShardId,
        &DecidedBlock { block, timestamp_micros, .. }: &DecidedBlock,
        id: PaymentId,
        body: &Body,
    ) -> Result<(), ReplayError> {
        match *body {
            Body::UpdateAccount { account, patch } => {
                if self.find_target(block, account).is_some() {
                    let period = self.earlier_periods.iter().find(|it| it.blocks.contains(&block));
                    let (shard_count, shard) = match period {
                        Some(it) => (it.shard_count, it.shard_count.get_payment_shard(id)),
                        None => (self.get_source_count(), source),
                    };
                    let rank = shard.0.wrapping_sub(compute_first_shard(shard_count, block).0);
                    let has_earlier_period = period.is_some();
                    self.updates.push(Update {
                        account,
                        block,
                        timestamp_micros,
                        rank,
                        has_earlier_period,
                        id,
                        patch,
                    });
                }
            }
            Body::CreateAccount { .. } | Body::OpenAccount(_) => {
                let account = body.get_created_account().expect("the body is a creation");
                if let Some(target) = self.find_target(block, account.id) {
                    // An opening balance is a posting.
                    target.insert_account(Account { balance: 0, ..account })?;
                }
            }
            Body::Transfer { .. }
            | Body::Mint(_)
            | Body::Burn(_)
            | Body::Sweep(_)
            | Body::Hold(_)
            | Body::Settlement(_)
            | Body::Cancel => {}
        }
        Ok(())
    }

    fn change_balance(&mut self, block: BlockNumber, account: AccountId, difference: i64) {
        if let Some(target) = self.find_target(block, account) {
            target.changed_accounts.push(account);
            target.differences.push(difference);
        }
    }

    /// Returns the shard of `account`, if it is a target and `block` follows the account's checkpoint.
    fn find_target(&mut self, block: BlockNumber, account: AccountId) -> Option<&mut Target> {
        let (source_count, target_count) = (self.get_source_count(), self.get_target_count());
        let target = self.targets[target_count.get_account_shard(account).to_index()].as_mut()?;
        let source = source_count.get_account_shard(account);
        (block > self.checkpoint_blocks[source.to_index()]).then_some(target)
    }

    /// Only the sum of all shards' supply has a meaning, so one target takes over that of `source`.
    fn find_supply_target(&mut self, source: ShardId) -> Option<&mut Target> {
        let shards =
            find_overlapping_shards(source, self.get_source_count(), self.get_target_count());
        self.targets[usize::from(shards.start)].as_mut()
    }

    fn get_source_count(&self) -> ShardCount {
        ShardCount(self.checkpoint_blocks.len() as u16)
    }

    fn get_target_count(&self) -> ShardCount {
        ShardCount(self.targets.len() as u16)
    }
}

impl UsageReplay {
    /// Returns whether every block of the first pass must be applied again.
    pub fn needs_blocks(&self) -> bool {
        let mut tables = self.0.targets.iter().flatten().map(|target| &target.state.table);
        tables.any(|table| table.has_periods(table.get_account_count()))
    }

    pub fn apply_block(&mut self, decided: &DecidedBlock) {
        let (replay, &DecidedBlock { block, timestamp_micros, .. }) = (&mut self.0, decided);
        let (mut entries_by_shard, mut entries) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for record in decided.iter_records().filter(|record| record.refusal.is_none()) {
            collect_usage_entries(record, &mut entries);
            for &entry in &entries {
                if replay.find_target(block, entry.account).is_some() {
                    let shard = replay.get_target_count().get_account_shard(entry.account);
                    entries_by_shard.entry(shard).or_default().push(entry);
                }
            }
        }
        for (shard, entries) in entries_by_shard {
            let Target { state, recount, .. } =
                replay.targets[shard.to_index()].as_mut().expect("an entry has a target");
            recount.add_entries(&mut state.table, BlockTime { block, timestamp_micros }, &entries);
        }
    }

    /// See [`Replay::compute_supply_differences`].
    pub fn compute_supply_differences(&self) -> Vec<(AssetId, i64)> {
        self.0.compute_supply_differences()
    }

    /// Yields the targets' checkpoints in order, with the number and the time of the base block.
    pub fn into_checkpoints(
        self,
        block: BlockNumber,
        timestamp_micros: u64,
    ) -> impl Iterator<Item = Result<Vec<u8>, ReplayError>> {
        let targets = self.0.targets.into_iter().flatten();
        targets.map(move |target| target.into_checkpoint(block, timestamp_micros))
    }
}

impl Target {
    fn insert_account(&mut self, mut account: Account) -> Result<(), ReplayError> {
        let difference = self.pending_differences.remove(&account.id).unwrap_or(0);
        account.balance = account.balance.wrapping_add(difference);
        let is_new = self.state.table.insert_account(&account);
        is_new.then_some(()).ok_or(ReplayError::Inconsistent(account.id, "is created twice"))
    }

    /// Wraps, because a partial sum may exceed the range that the final balance is in.
    fn apply_differences(&mut self) {
        let Self { state, changed_accounts, differences, pending_differences, .. } = self;
        let mut table_changes = Vec::with_capacity(differences.len());
        let mut lookup = state.table.start_lookup(changed_accounts.iter().copied());
        for (position, &id) in changed_accounts.iter().enumerate() {
            if let Some((account_index, _)) = lookup.find_record(position, id) {
                table_changes
                    .push(BalanceChange { account_index, difference: differences[position] });
            } else {
                let balance = pending_differences.entry(id).or_default();
                *balance = balance.wrapping_add(differences[position]);
            }
        }
        apply_balance_changes(&mut state.table, &table_changes);
        changed_accounts.clear();
        differences.clear();
    }

    fn add_held_difference(&mut self, account: AccountId, difference: u64) {
        let sum = self.held_differences.remove(&account).unwrap_or(0).wrapping_add(difference);
        if sum != 0 {
            self.held_differences.insert(account, sum);
        }
    }

    fn apply_held_differences(&mut self) -> Result<(), ReplayError> {
        for (account, held) in std::mem::take(&mut self.held_differences) {
            let missing = ReplayError::Inconsistent(account, "has holds, but is never created");
            let index = self.state.table.find_index(account).ok_or(missing)?;
            let zero = Counters::default();
            self.state.table.apply_counter_changes(&[CounterChange::new(
                index,
                &zero,
                &Counters { held, ..zero },
            )]);
        }
        Ok(())
    }

    fn into_checkpoint(
        self,
        block: BlockNumber,
        timestamp_micros: u64,
    ) -> Result<Vec<u8>, ReplayError> {
        if let Some(&account) = self.pending_differences.keys().next() {
            return Err(ReplayError::Inconsistent(account, "has payments, but is never created"));
        }
        if let Some(hold) = self.hold_replay.find_incomplete_hold() {
            return Err(ReplayError::IncompleteHold(hold));
        }
        let account_count = self.state.table.get_account_count();
        let state = LedgerState { block, timestamp_micros, account_count, ..self.state };
        for account in (0..account_count).map(|index| state.table.get_account(index)) {
            if !account.is_within_limits() {
                return Err(ReplayError::Inconsistent(account.id, "is outside its limits"));
            }
        }
        Ok(state.encode_checkpoint())
    }
}

/// `updates` are those of one account, sorted.
fn apply_updates(
    Target { state: LedgerState { table, .. }, recount, .. }: &mut Target,
    updates: &[Update],
    start_block: Option<BlockNumber>,
    protocol_6_block: Option<BlockNumber>,
) -> Result<(), ReplayError> {
    let account = updates[0].account;
    let missing = ReplayError::Inconsistent(account, "has updates, but is never created");
    let index = table.find_index(account).ok_or(missing)?;
    let apply_update = |limits: Limits, update: &Update| limits.apply_patch(&update.patch);
    let mut old_limits = table.get_account(index).limits;
    let limits = updates.iter().fold(old_limits, apply_update);
    // An unknown order matters only if an update, applied last in its block, changes the result.
    let mut end = 0;
    for block_updates in updates.chunk_by(|left, right| left.block == right.block) {
        end += block_updates.len();
        let Update { block, timestamp_micros, has_earlier_period, .. } = block_updates[0];
        let new_limits = block_updates.iter().fold(old_limits, apply_update);
        let changes_result = |update| {
            updates[end..].iter().fold(apply_update(limits, update), apply_update) != limits
                || !have_equal_counters(
                    &apply_update(new_limits, update).periods,
                    &new_limits.periods,
                )
        };
        if start_block.is_none_or(|start_block| block <= start_block)
            && !has_earlier_period
            && block_updates.len() > 1
            && block_updates.iter().any(changes_result)
        {
            return Err(ReplayError::UnorderedUpdates { account, block });
        }
        let is_per_update = protocol_6_block.is_some_and(|first_block| block >= first_block);
        for updates in block_updates.chunks(if is_per_update { 1 } else { block_updates.len() }) {
            let new_limits = updates.iter().fold(old_limits, apply_update);
            if !have_equal_counters(&old_limits.periods, &new_limits.periods) {
                let time = BlockTime { block, timestamp_micros };
                let transition = Transition {
                    time,
                    old_limits: old_limits.periods,
                    new_limits: new_limits.periods,
                };
                recount.add_transition(table, index, transition);
            }
            old_limits = new_limits;
        }
    }
    table.replace_limits(index, limits);
    Ok(())
}

//! A staged block: steps the requester and the owner through the rounds of each pass.

use std::borrow::Cow;

use mergeledger_protocol::{DecodeError, rules::RulesVersion};
use mergeledger_types::{
    AccountOpening, Actors, AssetId, Body, OperationTable, Refusal, RefusalReason, ShardCount,
    StoredOperation, iter_postings,
};

use crate::cap_window::{CapWindow, CapWindowChange};
use crate::deduplication::{Deduplication, RepeatFilter, resolve_repeats};
use crate::effects::{Decisions, EffectsFormat, Supply, SupplyByAsset};
use crate::inbox::Inbox;
use crate::input_checksum::compute_input_checksum;
use crate::message::Outbox;
use crate::options::{ExecutionOptions, LedgerOptions};
use crate::outcomes::collect_deferred;
use crate::owner::Owner;
use crate::requester::{AccountRequest, Requester, encode_deferred_demands};
use crate::rounds::{self, StepInput};
use crate::settlements::{
    FindParentState, PlanInput, SettlementPlan, SettlementRound, has_planned_operation, is_planned,
    mark_messages,
};
use crate::state::LedgerState;
use crate::sweep::Sweeps;
use crate::table::AccountTable;
use crate::worklist::{DeferredQueue, Disposition, Position, Worklist, find_disposition};
use crate::{BlockInput, version1};

pub struct StagedBlock {
    options: ExecutionOptions,
    /// The step whose messages were sent last. The settlement round and the passes of sweeps do not count.
    step: u8,
    operations: OperationTable,
    decisions: Decisions,
    /// Contains every admitted position that changes the supply.
    supply_positions: Vec<Position>,
    /// The admitted holds and settlements, until they are planned.
    planned_positions: Vec<Position>,
    has_expiry_trigger: bool,
    /// This shard's messages of step 0 request the settlement round.
    pub is_marked: bool,
    max_open_hold_count: u32,
    actors: Actors,
    /// Absent if the shard has no hold, settlement or expiry trigger.
    settlement_plan: Option<SettlementPlan>,
    settlement_round: SettlementRound,
    requester: Requester,
    owner: Owner,
    sweeps: Sweeps,
    /// Present under rules version 1.
    version1_pass: Option<version1::Pass>,
}

impl StagedBlock {
    /// Returns the block and its messages of step 0, both without a deferred queue.
    pub fn new(
        input: BlockInput,
        deduplication: &mut Deduplication,
        options: LedgerOptions,
    ) -> (Self, Outbox) {
        let options = options.select_rules(input.rules_version);
        let worklist = Worklist { queue: &DeferredQueue::default(), input: &input.operations };
        let format = EffectsFormat::from_rules(input.rules_version);
        let input_checksum = compute_input_checksum(&input.operations, format);
        let Classification { mut requests, supply_positions, planned_positions, sweeps } =
            classify_operations(worklist, deduplication, &input.assets, options.shard_count);
        if options.has_netting() {
            // History keeps no order within a block, and a restore must apply updates as they were.
            requests.sort_by_key(|request| {
                let item = worklist.get_item(request.position);
                matches!(item.get_other_body(), Some(Body::UpdateAccount { .. }))
                    .then_some(item.row.id)
            });
        }
        let (requester, outbox) =
            Requester::start_first_pass(worklist, &deduplication.admitted, requests, options);
        // Release 0.5.0 could cut a trigger under earlier rules, whose effects cannot record an expiry.
        let has_expiry_trigger =
            input.has_expiry_trigger && input.rules_version >= RulesVersion::WALLET;
        // Repeats count too, because it is not known yet whether they execute.
        let is_marked = has_expiry_trigger || has_planned_operation(&input.operations);
        let outbox = mark_messages(outbox, is_marked, options.shard_count);
        let decisions = Decisions {
            timestamp_micros: input.timestamp_micros,
            input_checksum,
            dispositions: std::mem::take(&mut deduplication.dispositions),
            may_have_deferrals: false,
            format,
            supply_changes: SupplyByAsset::new(),
            settlements: Default::default(),
            cap_window: (input.cap_window)
                .map(|number| CapWindowChange { number, added_amounts: Vec::new() }),
        };
        let owner = Owner::new(options, input.block, input.timestamp_micros);
        let operations = input.operations;
        let version1_pass = (!options.has_netting()).then(version1::Pass::default);
        (
            Self {
                options,
                step: 0,
                operations,
                decisions,
                supply_positions,
                planned_positions,
                has_expiry_trigger,
                is_marked,
                max_open_hold_count: input.max_open_hold_count,
                actors: input.actors,
                settlement_plan: None,
                settlement_round: SettlementRound::default(),
                requester,
                owner,
                sweeps,
                version1_pass,
            },
            outbox,
        )
    }

    pub fn get_operations(&self) -> &OperationTable {
        &self.operations
    }

    /// Adds what depends on the previous block's outcomes: its `queue`, and the results of the
    /// repeats at `unresolved_indices`. It must precede the first step.
    pub fn attach_queue(
        &mut self,
        queue: &DeferredQueue,
        unresolved_indices: &[u32],
        stored: &[(u32, StoredOperation)],
    ) {
        let worklist = Worklist { queue, input: &self.operations };
        let (queue_length, dispositions) =
            (worklist.get_queue_length(), &mut self.decisions.dispositions);
        if queue_length > 0 {
            self.requester.prepend_queue(queue, self.options);
            let positions = self.supply_positions.iter_mut().chain(&mut self.planned_positions);
            positions.for_each(|position| *position += queue_length);
            for (position, disposition) in dispositions.iter_mut() {
                *position += queue_length;
                if let Disposition::Repeats(first) | Disposition::Contests(first) = disposition {
                    *first += queue_length;
                }
            }
            for position in 0..queue_length {
                match worklist.get_item(position).get_other_body() {
                    body if is_planned(body) => self.planned_positions.push(position),
                    body => self.supply_positions.extend(body.map(|_| position)),
                }
            }
        }
        let ExecutionOptions { seed, rules_version, .. } = self.options;
        let filter = RepeatFilter { actors: &self.actors, rules_version };
        let admitted =
            resolve_repeats(worklist, unresolved_indices, stored, (seed, filter), dispositions);
        self.planned_positions.extend(admitted);
        self.planned_positions.sort_unstable();
    }

    /// `previous` is the window after the previous block. It must precede the first step.
    pub fn attach_cap_window(&mut self, previous: Option<CapWindow>) {
        if let Some(change) = &self.decisions.cap_window {
            self.owner.set_cap_window(CapWindow::start_block(previous, change.number));
        }
    }

    /// Follows [`Self::attach_queue`]. `state` is that after the previous block.
    pub fn plan_settlements(&mut self, state: &LedgerState, find_parent_state: FindParentState) {
        if self.planned_positions.is_empty() && !self.has_expiry_trigger {
            return;
        }
        let options @ ExecutionOptions { shard_count, rules_version, .. } = self.options;
        assert!(
            rules_version >= RulesVersion::WALLET,
            "{rules_version:?} has no holds or settlements"
        );
        let input = PlanInput {
            worklist: Worklist { queue: &state.queue, input: &self.operations },
            holds: &state.holds,
            timestamp_micros: self.decisions.timestamp_micros,
            max_open_hold_count: self.max_open_hold_count,
            actors: &self.actors,
            options,
            find_parent_state,
        };
        let positions = std::mem::take(&mut self.planned_positions);
        let (plan, deltas) =
            SettlementPlan::new(input, &positions, &mut self.decisions.dispositions);
        let messages = self.requester.demands.push_part(deltas, options);
        let outbox =
            mark_messages(Outbox::from_messages(messages), plan.has_waiting_payment, shard_count);
        (self.settlement_plan, self.settlement_round) = (Some(plan), SettlementRound::new(outbox));
    }

    /// Follows [`Self::plan_settlements`], and precedes the first step.
    pub fn get_settlement_demands(&self) -> &Outbox {
        self.settlement_round.get_outbox()
    }

    /// Returns the next block's demands for what this one defers, if the last step fixed that.
    /// Under earlier rules there are none, because the next block may have others, and their encoding.
    pub fn compute_deferred_demands(&self, queue: &DeferredQueue) -> Option<Outbox> {
        let has_latest_rules = self.options.rules_version == RulesVersion::LATEST;
        (has_latest_rules && self.step == self.get_last_release_step()).then(|| {
            let worklist = Worklist { queue, input: &self.operations };
            let next_queue = collect_deferred(worklist, &self.decisions.dispositions);
            encode_deferred_demands(&next_queue, self.options)
        })
    }

    fn get_last_release_step(&self) -> u8 {
        self.options.max_pass_count * rounds::ROUND_COUNT
    }

    /// Handles the messages of the current step. Returns those of the next, or `None` at the end.
    pub fn advance_step(
        &mut self,
        table: &mut AccountTable,
        queue: &DeferredQueue,
        inbox: &Inbox,
    ) -> Result<Option<Outbox>, DecodeError> {
        let joined_inbox = self.settlement_round.join_demands(inbox);
        let inbox = joined_inbox.as_ref().unwrap_or(inbox);
        let inbox = &*self.sweeps.detach_first_demands(self.step, inbox)?;
        let mut input = StepInput {
            step: self.step,
            options: self.options,
            inbox,
            table,
            worklist: Worklist { queue, input: &self.operations },
            dispositions: &mut self.decisions.dispositions,
            requester: &mut self.requester,
            owner: &mut self.owner,
            settlement_round: &mut self.settlement_round,
            settlement_plan: &mut self.settlement_plan,
        };
        let mut outbox = None;
        if !self.sweeps.has_started() {
            outbox = match &mut self.version1_pass {
                Some(pass) => version1::advance_step(pass, input.reborrow())?,
                None => rounds::advance_step(input.reborrow())?,
            };
            if input.settlement_round.is_awaiting_demands() {
                return Ok(outbox);
            } else if input.settlement_round.has_unsent_demands() {
                return Err(DecodeError::Malformed("no message of step 0 has a settlement marker"));
            }
            self.step += 1;
        }
        let outbox = match outbox {
            Some(outbox) => {
                Some(self.sweeps.attach_first_demands(self.step, outbox, self.options.shard_count))
            }
            None => self.sweeps.advance_step(input)?,
        };
        sort_dispositions(&mut self.decisions.dispositions)?;
        Ok(outbox)
    }

    pub fn is_round_skipped(&self) -> bool {
        self.sweeps.is_round_skipped()
    }

    /// Returns the dispositions if the last step decided payments. Undecided ones are `Deferred`.
    pub fn get_early_dispositions(
        &self,
        queue: &DeferredQueue,
    ) -> Option<Cow<'_, [(Position, Disposition)]>> {
        let follows_grants = self.step > 0 && self.step.is_multiple_of(rounds::ROUND_COUNT);
        (self.version1_pass.is_none() && follows_grants || self.sweeps.follows_grants()).then(
            || {
                self.sweeps
                    .add_unfinished(&self.decisions.dispositions, queue.ages.len() as Position)
            },
        )
    }

    /// Takes apart a block whose last step is done.
    pub fn finish_block(mut self, queue: &DeferredQueue) -> (OperationTable, Decisions, Owner) {
        let worklist = Worklist { queue, input: &self.operations };
        // All shards know whether the last pass ran, and whether a settlement has waited.
        self.decisions.may_have_deferrals = self.version1_pass.is_some()
            || self.step > self.get_last_release_step()
            || self.settlement_round.may_have_deferrals;
        self.decisions.settlements = self.settlement_plan.map(|it| it.effects).unwrap_or_default();
        let Decisions { dispositions, supply_changes, .. } = &mut self.decisions;
        for &position in &self.supply_positions {
            if find_disposition(dispositions, position).is_some() {
                continue;
            }
            let item = worklist.get_item(position);
            if let Some(Body::OpenAccount(account)) = item.get_other_body() {
                // Stored effects list the asset also for an opening balance of 0.
                supply_changes.entry(account.asset).or_default();
            }
            for posting in iter_postings(item.get_body(), None) {
                if let Some(change) = Supply::from_posting(posting) {
                    supply_changes.entry(posting.asset).or_default().add_supply(change);
                }
            }
        }
        (self.operations, self.decisions, self.owner)
    }

    pub fn discard_block(self, table: &mut AccountTable) {
        self.owner.discard_usages(table);
    }
}

/// The admitted operations that are not transfers.
#[derive(Default)]
struct Classification {
    requests: Vec<AccountRequest>,
    supply_positions: Vec<Position>,
    planned_positions: Vec<Position>,
    sweeps: Sweeps,
}

/// Refuses creations in an unregistered asset; no account has one, so payments need no such check.
fn classify_operations(
    worklist: Worklist,
    deduplication: &mut Deduplication,
    assets: &[AssetId],
    shard_count: ShardCount,
) -> Classification {
    let Classification { mut requests, mut supply_positions, mut planned_positions, mut sweeps } =
        Classification::default();
    let has_other_bodies = [worklist.input, &worklist.queue.operations]
        .iter()
        .any(|table| table.may_have_other_bodies());
    for &position in if has_other_bodies { &deduplication.admitted[..] } else { &[] } {
        let item = worklist.get_item(position);
        let account = match item.get_other_body() {
            None | Some(Body::Transfer { .. } | Body::Cancel) => continue,
            Some(Body::Hold(_) | Body::Settlement(_)) => {
                planned_positions.push(position);
                continue;
            }
            Some(Body::Sweep(sweep)) => {
                sweeps.add_sweep(position, sweep);
                continue;
            }
            Some(Body::Mint(_) | Body::Burn(_)) => {
                supply_positions.push(position);
                continue;
            }
            Some(
                &(Body::CreateAccount { account, asset, .. }
                | Body::OpenAccount(AccountOpening { id: account, asset, .. })),
            ) if assets.binary_search(&asset).is_err() => {
                let refusal =
                    Refusal { reason: RefusalReason::AssetNotFound, account: Some(account) };
                deduplication.dispositions.push((position, Disposition::Refused(refusal)));
                continue;
            }
            Some(&(Body::CreateAccount { account, .. } | Body::UpdateAccount { account, .. })) => {
                account
            }
            Some(Body::OpenAccount(account)) => {
                supply_positions.push(position);
                account.id
            }
        };
        requests.push(AccountRequest {
            owner: shard_count.get_account_shard(account),
            position,
            account,
        });
    }
    Classification { requests, supply_positions, planned_positions, sweeps }
}

fn sort_dispositions(dispositions: &mut [(Position, Disposition)]) -> Result<(), DecodeError> {
    // The list is a few sorted runs, which the stable sort merges.
    dispositions.sort_by_key(|entry| entry.0);
    if dispositions.is_sorted_by(|left, right| left.0 < right.0) {
        Ok(())
    } else {
        Err(DecodeError::Malformed("an account operation is refused twice"))
    }
}

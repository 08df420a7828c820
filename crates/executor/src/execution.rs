//! A staged block: steps the requester and the owner through the rounds of each pass.

use std::borrow::Cow;

use mergeledger_protocol::DecodeError;
use mergeledger_types::{
    AccountOpening, AssetId, Body, OperationTable, Refusal, RefusalReason, ShardCount,
    StoredOperation, iter_postings,
};

use crate::deduplication::{Deduplication, resolve_repeats};
use crate::effects::{Decisions, EffectsFormat, Supply, SupplyByAsset};
use crate::inbox::Inbox;
use crate::input_checksum::compute_input_checksum;
use crate::message::Outbox;
use crate::options::{ExecutionOptions, LedgerOptions};
use crate::owner::Owner;
use crate::requester::{AccountRequest, Requester, combine_queue};
use crate::rounds::{self, StepInput};
use crate::settlement::collect_deferred;
use crate::sweep::Sweeps;
use crate::table::AccountTable;
use crate::worklist::{DeferredQueue, Disposition, Position, Worklist, find_disposition};
use crate::{BlockInput, version1};

pub struct StagedBlock {
    options: ExecutionOptions,
    /// The step whose messages were sent last. The passes of sweeps do not count.
    step: u8,
    operations: OperationTable,
    decisions: Decisions,
    /// Contains every admitted position that changes the supply.
    supply_positions: Vec<Position>,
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
        let (mut requests, supply_positions, sweeps) =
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
        let decisions = Decisions {
            timestamp_micros: input.timestamp_micros,
            input_checksum,
            dispositions: std::mem::take(&mut deduplication.dispositions),
            may_have_deferrals: false,
            format,
            supply_changes: SupplyByAsset::new(),
        };
        let owner = Owner::new(options.shard_count, input.block, input.timestamp_micros);
        let operations = input.operations;
        let version1_pass = (!options.has_netting()).then(version1::Pass::default);
        (
            Self {
                options,
                step: 0,
                operations,
                decisions,
                supply_positions,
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
            self.supply_positions.iter_mut().for_each(|position| *position += queue_length);
            for (position, disposition) in dispositions.iter_mut() {
                *position += queue_length;
                if let Disposition::Repeats(first) = disposition {
                    *first += queue_length;
                }
            }
            let may_change_supply =
                |&position: &Position| worklist.get_item(position).get_other_body().is_some();
            self.supply_positions.extend((0..queue_length).filter(may_change_supply));
        }
        dispositions.extend(resolve_repeats(
            worklist,
            unresolved_indices,
            stored,
            self.options.seed,
        ));
    }

    /// Returns the next block's demands for what this one defers, if the last step fixed that.
    pub fn compute_deferred_demands(&self, queue: &DeferredQueue) -> Option<Outbox> {
        (self.version1_pass.is_none() && self.step == self.get_last_release_step()).then(|| {
            let worklist = Worklist { queue, input: &self.operations };
            let next_queue = collect_deferred(worklist, &self.decisions.dispositions);
            Outbox::from_messages(combine_queue(&next_queue, self.options).1)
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
        };
        let mut outbox = None;
        if !self.sweeps.has_started() {
            outbox = match &mut self.version1_pass {
                Some(pass) => version1::advance_step(pass, input.reborrow())?,
                None => rounds::advance_step(input.reborrow())?,
            };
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
        // Only the last pass defers payments, and all shards know whether it ran.
        self.decisions.may_have_deferrals =
            self.version1_pass.is_some() || self.step > self.get_last_release_step();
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

/// Returns the account operations to send, the positions that change the supply, and the sweeps. Refuses
/// creations in an unregistered asset; no account has one, so payments need no such check.
fn classify_operations(
    worklist: Worklist,
    deduplication: &mut Deduplication,
    assets: &[AssetId],
    shard_count: ShardCount,
) -> (Vec<AccountRequest>, Vec<Position>, Sweeps) {
    let (mut requests, mut supply_positions, mut sweeps) =
        (Vec::new(), Vec::new(), Sweeps::default());
    let has_other_bodies = [worklist.input, &worklist.queue.operations]
        .iter()
        .any(|table| table.may_have_other_bodies());
    for &position in if has_other_bodies { &deduplication.admitted[..] } else { &[] } {
        let item = worklist.get_item(position);
        let account = match item.get_other_body() {
            None | Some(Body::Transfer { .. } | Body::Cancel) => continue,
            Some(Body::Hold(_) | Body::Settlement(_)) => unimplemented!(), // PENDING(holds)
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
    (requests, supply_positions, sweeps)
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

//! The two rounds of a pass. The owner reserves every demand in full, and the next demand round
//! releases what did not commit and is not renewed. So a usage holds exactly the committed amounts
//! and those of the undecided payments.

use mergeledger_protocol::{DecodeError, rules::RulesVersion};

use crate::demand::{ReceivedDemands, SETTLEMENT_MARKER};
use crate::division::{Division, check_divided_accounts, reserve_demands, target_renewals};
use crate::inbox::Inbox;
use crate::message::{Grant, MessagesBuilder, Outbox};
use crate::options::ExecutionOptions;
use crate::owner::Owner;
use crate::priority::ShardSequence;
use crate::release::{SuffixRecord, append_releases, visit_suffix};
use crate::renewal::{RenewedPayments, decode_renewals};
use crate::requester::Requester;
use crate::selection::{Exclusions, decide_payments};
use crate::settlements::{SettlementPlan, SettlementRound};
use crate::table::AccountTable;
use crate::worklist::{Disposition, Position, Worklist};

pub const ROUND_COUNT: u8 = RulesVersion::NETTING.get_pass_round_count();

/// The messages of `step`, and the parts of a staged block that handling them changes.
pub struct StepInput<'a> {
    pub step: u8,
    pub options: ExecutionOptions,
    pub inbox: &'a Inbox,
    pub table: &'a mut AccountTable,
    pub worklist: Worklist<'a>,
    pub dispositions: &'a mut Vec<(Position, Disposition)>,
    pub requester: &'a mut Requester,
    pub owner: &'a mut Owner,
    pub settlement_round: &'a mut SettlementRound,
    pub settlement_plan: &'a mut Option<SettlementPlan>,
}

impl StepInput<'_> {
    pub fn reborrow(&mut self) -> StepInput<'_> {
        let Self { step, options, inbox, worklist, .. } = *self;
        let Self {
            table, dispositions, requester, owner, settlement_round, settlement_plan, ..
        } = self;
        StepInput {
            step,
            options,
            inbox,
            table,
            worklist,
            dispositions,
            requester,
            owner,
            settlement_round,
            settlement_plan,
        }
    }
}

/// Returns the messages of the next step, or `None` at the end of the block.
pub fn advance_step(input: StepInput) -> Result<Option<Outbox>, DecodeError> {
    match input.step % ROUND_COUNT {
        0 => handle_demands(input),
        _ => handle_grants(input).map(Some),
    }
}

fn handle_demands(input: StepInput) -> Result<Option<Outbox>, DecodeError> {
    let StepInput { step, options, inbox, table, owner, settlement_round, .. } = input;
    // Most markers start a message, which saves decoding the demands twice.
    if step == 0
        && inbox.has_prefix(SETTLEMENT_MARKER)
        && let Some(outbox) = settlement_round.start_round(inbox)
    {
        return Ok(Some(outbox));
    }
    let is_renewal = step > 0 && options.has_renewals();
    let mut received = if is_renewal {
        decode_renewals(inbox, owner)?
    } else {
        owner.decode_demands(inbox, ShardSequence::Interleaved)?
    };
    if !options.has_exact_counts() {
        received.demands.iter_mut().for_each(|demand| demand.count = 1);
    }
    let mut records = MessagesBuilder::default();
    if step == 0 {
        if received.has_settlement_marker
            && let Some(outbox) = settlement_round.start_round(inbox)
        {
            return Ok(Some(outbox));
        }
        for (source, refusal) in owner.apply_account_operations::<Grant>(table, &received)? {
            records.push_record(source, &refusal);
        }
    } else if !apply_releases(owner, &received, options)? {
        if !options.has_exact_counts() {
            owner.clamp_counts(table);
        }
        return check_divided_accounts(owner, table).map(|()| None);
    } else if step / ROUND_COUNT == options.max_pass_count {
        let expected = 0..options.max_pass_count;
        return Err(DecodeError::from_value("requested pass", step / ROUND_COUNT, expected));
    }
    let demands = if is_renewal {
        target_renewals(owner, &received)?
    } else {
        reserve_demands(owner, table, &received, &mut records)
    };
    Division::new(&received, step == 0, options, &mut records)
        .divide_accounts(owner, table, demands)?;
    Ok(Some(Outbox::from_messages(records.build_messages(options.shard_count))))
}

/// Returns whether any shard has demands, which is equal on all shards.
fn apply_releases(
    owner: &mut Owner,
    received: &ReceivedDemands,
    options: ExecutionOptions,
) -> Result<bool, DecodeError> {
    let (mut releases, mut has_demands) = (Vec::new(), !received.demands.is_empty());
    releases.reserve(received.suffixes.iter().map(|suffix| suffix.1.len() / 2).sum());
    for &(source, suffix) in &received.suffixes {
        has_demands |= visit_suffix(suffix, |entry_index, record| {
            match record {
                SuffixRecord::Release(release) => {
                    releases.push((owner.prefetch_entry(source, entry_index)?, release))
                }
                SuffixRecord::HeldChange(change) => {
                    owner.add_held_change(owner.find_target(source, entry_index)?, change)?
                }
            }
            Ok(())
        })?;
    }
    owner.release_amounts(&releases, options)?;
    Ok(has_demands)
}

fn handle_grants(input: StepInput) -> Result<Outbox, DecodeError> {
    let StepInput {
        step, options, inbox, worklist, dispositions, requester, settlement_plan, ..
    } = input;
    // The payments that the previous pass left undecided.
    dispositions.retain(|entry| entry.1 != Disposition::Deferred);
    let renewed = requester.renewed.take();
    let Exclusions { mut undecided, limited, refused_links: mut released_links } =
        decide_payments(requester, renewed, inbox, options.rules_version, dispositions)?;
    let is_last_pass = step / ROUND_COUNT + 1 == options.max_pass_count;
    if is_last_pass || !options.has_renewals() {
        released_links.extend(undecided.payments.iter().flat_map(|payment| payment.links.clone()));
    }
    if is_last_pass {
        std::mem::take(&mut undecided).defer_payments(worklist, dispositions);
    }
    dispositions
        .extend(undecided.payments.iter().map(|payment| (payment.position, Disposition::Deferred)));
    if let Some(plan) = settlement_plan {
        plan.handle_grants(worklist, is_last_pass, dispositions, &mut requester.demands);
    }
    let messages = if options.has_renewals() {
        let renewed = requester.renewed.insert(RenewedPayments { undecided, limited });
        let messages = renewed.encode_renewals(&requester.demands, options);
        append_releases(messages, &mut requester.demands, &released_links, options)
    } else {
        let (messages, mut previous) = requester.start_later_pass(worklist, &undecided, options);
        append_releases(messages, &mut previous, &released_links, options)
    };
    Ok(Outbox::from_messages(messages))
}

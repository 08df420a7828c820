//! The last pass of sweeps, in which one shard, the *coordinator*, requests for all unfinished ones.
//!
//! An ordinary pass may finish only one shard's sweeps. A sole requester gets every allowance whole, so
//! this pass finishes them all, in the order of their shards' priority.
//!
//! | Round | Sender | Content |
//! | --- | --- | --- |
//! | sweeps | requester | the used part of each previous grant; its unfinished sweeps, for the coordinator |
//! | demand | coordinator | one demand per key |
//! | grant | owner | a grant for each demand |
//! | amounts | coordinator | the used part of each grant; the amount of each sweep, for its requester |

use mergeledger_protocol::DecodeError;
use mergeledger_types::ShardId;

use super::MAX_SWEEP_PASS_COUNT;
use super::message::{DemandRecord, GrantRecord};
use super::owner::SweepOwner;
use super::requester::SweepRequester;
use crate::message::{MessagesBuilder, Outbox};
use crate::priority::ShardSequence;
use crate::rounds::StepInput;
use crate::worklist::Disposition;

/// From rules version 6 on, the serial pass follows this many ordinary ones.
pub const PARALLEL_SWEEP_PASS_COUNT: u8 = 8;

const LAST_PASS: u8 = MAX_SWEEP_PASS_COUNT - 1;
const _: () = assert!(PARALLEL_SWEEP_PASS_COUNT + 2 < MAX_SWEEP_PASS_COUNT);

#[derive(Default)]
pub struct SerialPass {
    awaited_round: Round,
    /// Empty except at the coordinator.
    requester: SweepRequester,
    /// The shard of each sweep of `requester`.
    sources: Vec<ShardId>,
}

#[derive(Clone, Copy, Default)]
enum Round {
    #[default]
    Sweeps,
    Demands,
    Grants,
    Amounts,
}

impl SerialPass {
    /// Returns the messages of the next round, or `None` once `own_sweeps` have their final amounts.
    pub fn advance_round(
        &mut self,
        StepInput { options, inbox, table, owner, .. }: StepInput,
        own_sweeps: &mut SweepRequester,
        sweep_owner: &mut SweepOwner,
    ) -> Result<Option<Outbox>, DecodeError> {
        let (shard_count, order) =
            (options.shard_count, owner.get_shard_order(ShardSequence::Interleaved));
        let mut handle_demands =
            || sweep_owner.handle_demands(inbox, LAST_PASS, shard_count, owner, table);
        let outbox;
        (outbox, self.awaited_round) = match self.awaited_round {
            Round::Sweeps => {
                if handle_demands()?.is_none() {
                    return Ok(None);
                }
                inbox.visit_records_in_order(order, |source, record| {
                    if let DemandRecord::Sweep(sweep) = record {
                        self.requester.add_sweep(self.sources.len() as u32, &sweep);
                        self.sources.push(source);
                    }
                    Ok(())
                })?;
                (self.requester.encode_demands(LAST_PASS, shard_count), Round::Demands)
            }
            Round::Demands => {
                let grants = handle_demands()?.unwrap_or_default();
                (Outbox::from_records(shard_count, &grants), Round::Grants)
            }
            Round::Grants => {
                let mut grants = Vec::new();
                inbox.visit_records(|_, record| {
                    if let GrantRecord::Grant { demand_index, grant } = record {
                        grants.push((demand_index, grant));
                    }
                    Ok(())
                })?;
                let mut builder = MessagesBuilder::default();
                // Only a first pass can refuse a sweep.
                self.requester.handle_grants(grants, LAST_PASS, |index, disposition| {
                    if let Disposition::CommittedAmount(amount) = disposition {
                        let record = DemandRecord::SweptAmount(amount);
                        builder.push_record(self.sources[index as usize], &record);
                    }
                })?;
                self.requester.push_used_amounts(shard_count, &mut builder);
                (Outbox::from_messages(builder.build_messages(shard_count)), Round::Amounts)
            }
            Round::Amounts => {
                if handle_demands()?.is_some() {
                    return Err(DecodeError::Malformed("a shard requests a pass after the last"));
                }
                let mut amounts = Vec::new();
                inbox.visit_records(|_, record| {
                    if let DemandRecord::SweptAmount(amount) = record {
                        amounts.push(amount);
                    }
                    Ok(())
                })?;
                return own_sweeps.add_final_amounts(&amounts).map(|()| None);
            }
        };
        Ok(Some(outbox))
    }
}

//! The passes of sweeps, which follow a block's last payment pass.
//!
//! Every usage is final by then, so a sweep never takes allowance from a payment, and no payment's
//! outcome depends on one. From then on allowances only shrink: a sweep cannot spend another's credit.
//!
//! | Round | Sender | Content |
//! | --- | --- | --- |
//! | demand | requester | the used part of each previous grant; one demand per key. Those of the first pass are a prefix of the messages of step 1. |
//! | grant | owner | a grant or a refusal for each demand; in the first pass, the [predicted](prediction) credits |
//!
//! A sweep takes what both of its grants allow, and demands again until it has reached `max_amount`,
//! or `keep` or a limit leaves nothing. The passes end with a demand round in which no shard needs
//! another, so the sweeps of one source take one pass if each uses its grant. Every shard skips that round if all owners
//! have predicted its content. A [serial pass](serial) ends the sweeps that still compete after several passes.
//! A block without sweeps has no pass. See `journal/sweeps.md`.

mod message;
mod owner;
mod prediction;
mod requester;
mod serial;

use std::borrow::Cow;

use mergeledger_protocol::DecodeError;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{ShardCount, ShardId, Sweep};

use self::message::GrantRecord;
use self::owner::SweepOwner;
use self::requester::SweepRequester;
pub use self::serial::PARALLEL_SWEEP_PASS_COUNT;
use self::serial::SerialPass;
use crate::inbox::Inbox;
use crate::message::Outbox;
use crate::rounds::StepInput;
use crate::worklist::{Disposition, Position};

/// Up to rules version 5, a sweep that is unfinished after this many passes commits with the amount that
/// it has. Each pass after the first finishes at least the sweeps of one shard.
pub const MAX_SWEEP_PASS_COUNT: u8 = 32;

/// Every rules version has this grant round, whose messages never start with [`PREFIX_MARKER`].
const FIRST_DEMAND_STEP: u8 = 1;
const PREFIX_MARKER: u8 = u8::MAX;
/// The requester of the serial pass.
const COORDINATOR: ShardId = ShardId(0);

#[derive(Default)]
pub struct Sweeps {
    phase: Phase,
    requester: SweepRequester,
    owner: SweepOwner,
    serial_pass: SerialPass,
    /// Empty on all shards or on none.
    first_demands: Inbox,
}

/// Whose messages the shard awaits. Passes count from 0.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Payments,
    Demands {
        pass: u8,
    },
    Grants {
        pass: u8,
    },
    /// The sweeps are decided, and all messages of the last step are empty.
    Predicted,
    Serial,
}

impl Sweeps {
    /// `index` is the admitted sweep's in the block's input, and must ascend.
    pub fn add_sweep(&mut self, index: u32, sweep: &Sweep) {
        self.requester.add_sweep(index, sweep);
    }

    pub fn has_started(&self) -> bool {
        self.phase != Phase::Payments
    }

    pub fn follows_grants(&self) -> bool {
        matches!(self.phase, Phase::Demands { .. } | Phase::Predicted)
    }

    pub fn is_round_skipped(&self) -> bool {
        self.phase == Phase::Predicted
    }

    /// Returns the sorted `dispositions`, in which each unfinished sweep is `Deferred`.
    pub fn add_unfinished<'a>(
        &self,
        dispositions: &'a [(Position, Disposition)],
        queue_length: Position,
    ) -> Cow<'a, [(Position, Disposition)]> {
        let mut dispositions = Cow::from(dispositions);
        for index in self.requester.iter_unfinished_indices() {
            dispositions.to_mut().push((queue_length + index, Disposition::Deferred));
        }
        if let Cow::Owned(dispositions) = &mut dispositions {
            dispositions.sort_by_key(|entry| entry.0);
        }
        dispositions
    }

    /// Returns the messages to send in `step`, given those of the payments.
    pub fn attach_first_demands(
        &mut self,
        step: u8,
        outbox: Outbox,
        shard_count: ShardCount,
    ) -> Outbox {
        if step != FIRST_DEMAND_STEP || self.requester.is_finished() {
            return outbox;
        }
        let demands = self.requester.encode_demands(0, shard_count);
        outbox.attach_prefixes(PREFIX_MARKER, &demands, shard_count)
    }

    /// Returns the payments' part of the received messages of `step`.
    pub fn detach_first_demands<'a>(
        &mut self,
        step: u8,
        inbox: &'a Inbox,
    ) -> Result<Cow<'a, Inbox>, DecodeError> {
        let mut inbox = Cow::Borrowed(inbox);
        if step == FIRST_DEMAND_STEP && inbox.has_prefix(PREFIX_MARKER) {
            self.first_demands = inbox.to_mut().detach_prefixes(PREFIX_MARKER)?;
        }
        Ok(inbox)
    }

    /// The first call follows the payments' last step, and takes the same `input`. Returns the
    /// messages of the next step, or `None` at the end of the block.
    pub fn advance_step(&mut self, mut input: StepInput) -> Result<Option<Outbox>, DecodeError> {
        if self.phase == Phase::Serial {
            let (requester, owner) = (&mut self.requester, &mut self.owner);
            if let Some(outbox) =
                self.serial_pass.advance_round(input.reborrow(), requester, owner)?
            {
                return Ok(Some(outbox));
            }
        }
        let StepInput { options, inbox, table, worklist, dispositions, owner, .. } = input;
        let mut finish_sweep = |index, disposition| {
            dispositions.push((worklist.get_queue_length() + index, disposition))
        };
        let (pass, inbox) = match self.phase {
            Phase::Payments if self.first_demands.get_byte_count() == 0 => {
                return self.requester.finish_sweeps(finish_sweep).map(|()| None);
            }
            Phase::Serial => return self.requester.finish_sweeps(finish_sweep).map(|()| None),
            Phase::Payments => (0, &self.first_demands),
            Phase::Demands { pass } => (pass, inbox),
            Phase::Grants { pass } => {
                let (mut grants, mut credits, mut is_predicted) =
                    (Vec::new(), Vec::new(), pass == 0);
                inbox.visit_records(|_, record| {
                    match record {
                        GrantRecord::NeedsUsedAmounts => is_predicted = false,
                        GrantRecord::Credit { account, amount } => credits.push((account, amount)),
                        GrantRecord::Grant { demand_index, grant } => {
                            grants.push((demand_index, grant))
                        }
                    }
                    Ok(())
                })?;
                let has_used_all_debit_grants =
                    self.requester.handle_grants(grants, pass, &mut finish_sweep)?;
                if !is_predicted
                    && pass + 1 == PARALLEL_SWEEP_PASS_COUNT
                    && options.rules_version >= RulesVersion::PROTOCOL_6
                {
                    self.phase = Phase::Serial;
                    return Ok(Some(
                        self.requester.encode_sweeps(COORDINATOR, options.shard_count),
                    ));
                } else if !is_predicted {
                    self.phase = Phase::Demands { pass: pass + 1 };
                    return Ok(Some(self.requester.encode_demands(pass + 1, options.shard_count)));
                } else if !has_used_all_debit_grants {
                    return Err(DecodeError::Malformed("sweeps leave part of a predicted grant"));
                }
                self.phase = Phase::Predicted;
                self.owner.apply_prediction(credits, owner)?;
                return self
                    .requester
                    .finish_sweeps(finish_sweep)
                    .map(|()| Some(Outbox::default()));
            }
            Phase::Predicted => return Ok(None),
        };
        self.phase = Phase::Grants { pass };
        match self.owner.handle_demands(inbox, pass, options.shard_count, owner, table)? {
            Some(_) if pass == MAX_SWEEP_PASS_COUNT => {
                Err(DecodeError::from_value("requested sweep pass", pass, 0..MAX_SWEEP_PASS_COUNT))
            }
            Some(grants) => Ok(Some(Outbox::from_records(options.shard_count, &grants))),
            None => self.requester.finish_sweeps(finish_sweep).map(|()| None),
        }
    }
}

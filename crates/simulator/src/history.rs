//! Records every client call with its result, and converts them to the checker's events.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mergeledger_checker::{HistoryEvent, SubmissionResult};
use mergeledger_client::core::Reply;
use mergeledger_client::{ClientError, Consistency, Rejection, SubmitResult};
use mergeledger_protocol::client::{Answer, Query, Request, Response};
use mergeledger_types::{
    AccountId, BlockNumber, Body, DecidedBlock, Operation, Outcome, PaymentId, RefusalReason,
    SettlementAction,
};

use crate::{Probe, ProbeCounts};

#[derive(Clone, Debug)]
pub enum Call {
    Submit(Vec<Operation>),
    /// Reads all accounts at one block.
    ReadSnapshot(Vec<AccountId>, Consistency),
    /// Reads each account at its own block.
    ReadAccounts(Vec<AccountId>, Consistency),
    FindPayments(Vec<PaymentId>, Consistency),
    SendRequest(Request),
}

#[derive(Clone, Debug)]
pub struct CallRecord {
    pub client: usize,
    pub call: Call,
    pub start_time: Duration,
    /// `None` until the call has ended.
    pub end_time: Option<Duration>,
    /// The results of a submission so far, by index.
    pub results: BTreeMap<u32, SubmitResult>,
    /// The result of any other call.
    pub reply: Option<Result<Reply, ClientError>>,
    /// The oldest block that a read may reflect.
    min_block: BlockNumber,
}

#[derive(Default)]
pub(crate) struct History {
    /// Only a seal or a majority of old disks may end the ledger.
    pub may_ledger_end: bool,
    /// The clients whose credentials have account ranges.
    pub ranged_clients: BTreeSet<usize>,
    pub calls: Vec<CallRecord>,
    pub events: Vec<HistoryEvent>,
    /// The first block of each rules version, also in the ledgers that this one was restored from.
    pub rules_blocks: BTreeMap<u16, BlockNumber>,
    /// By first block, also those of the ledgers that this one was restored from.
    pub cap_windows: BTreeMap<BlockNumber, HistoryEvent>,
    /// Tracked here, so that the check does not depend on the client's own bookkeeping.
    newest_blocks: BTreeMap<usize, BlockNumber>,
}

/// Receives the calls of a client, and what they return.
pub(crate) trait CallRecorder {
    /// Returns the call's index. `has_session` says whether the client has seen any block.
    fn begin_call(&mut self, client: usize, call: Call, has_session: bool, now: Duration) -> usize;
    fn record_results(
        &mut self,
        index: usize,
        results: Vec<(u32, SubmitResult)>,
        probes: &mut ProbeCounts,
    );
    fn record_reply(
        &mut self,
        index: usize,
        reply: Result<Reply, ClientError>,
        probes: &mut ProbeCounts,
    );
    fn end_call(&mut self, index: usize, now: Duration);
}

impl CallRecorder for History {
    fn begin_call(&mut self, client: usize, call: Call, has_session: bool, now: Duration) -> usize {
        let session_block = self.newest_blocks.get(&client).copied().unwrap_or_default();
        let min_block = match call {
            Call::ReadSnapshot(_, consistency)
            | Call::ReadAccounts(_, consistency)
            | Call::FindPayments(_, consistency) => match consistency {
                Consistency::Session if has_session => session_block,
                Consistency::Session | Consistency::Current => self.get_newest_block(),
                Consistency::AtLeast(block) => block.max(session_block),
            },
            Call::Submit(_) | Call::SendRequest(_) => session_block,
        };
        tracing::debug!(index = self.calls.len(), client, ?call, %min_block, "call");
        let (end_time, results, reply) = Default::default();
        self.calls.push(CallRecord {
            client,
            call,
            start_time: now,
            end_time,
            results,
            reply,
            min_block,
        });
        self.calls.len() - 1
    }

    fn record_results(
        &mut self,
        index: usize,
        results: Vec<(u32, SubmitResult)>,
        probes: &mut ProbeCounts,
    ) {
        tracing::debug!(index, ?results, "results");
        let record = &mut self.calls[index];
        let Call::Submit(operations) = &record.call else {
            panic!("call {index} is no submission")
        };
        let newest_block = self.newest_blocks.entry(record.client).or_default();
        for (position, submit_result) in results {
            let operation = operations[position as usize].clone();
            let result = match submit_result {
                SubmitResult::Decided { outcome, .. } => {
                    *newest_block = outcome.get_block().max(*newest_block);
                    let probe = classify_outcome(&operation.body, outcome);
                    // The checker knows no scopes. These refusals store nothing, and the second can
                    // hide a parent that exists.
                    let is_denial = self.ranged_clients.contains(&record.client)
                        && matches!(probe, Probe::ScopeRefusal | Probe::MissingParent);
                    assert!(
                        is_denial
                            || probe != Probe::MissingParent
                            || outcome.get_block() >= record.min_block,
                        "{operation:?} got {outcome:?}, but its client had seen block {}",
                        record.min_block
                    );
                    probes.record_hit(probe);
                    if is_denial {
                        SubmissionResult::Rejected
                    } else {
                        SubmissionResult::Decided(outcome)
                    }
                }
                SubmitResult::Invalid(_) | SubmitResult::Forbidden { .. } => {
                    assert!(operation.validate().is_err(), "valid {operation:?} was rejected");
                    SubmissionResult::Rejected
                }
                SubmitResult::Unknown => {
                    probes.record_hit(Probe::UnknownOutcome);
                    SubmissionResult::Unknown
                }
            };
            let previous = record.results.insert(position, submit_result);
            assert!(previous.is_none(), "call {index} has two results at index {position}");
            self.events.push(HistoryEvent::Submission { operation, result });
        }
    }

    fn record_reply(
        &mut self,
        index: usize,
        reply: Result<Reply, ClientError>,
        probes: &mut ProbeCounts,
    ) {
        tracing::debug!(index, ?reply, "reply");
        let record = &mut self.calls[index];
        let min_block = record.min_block;
        let events = match (&record.call, reply.clone()) {
            (Call::ReadSnapshot(ids, _), Ok(Reply::Snapshot(snapshot))) => {
                let (block, ids, accounts) = (snapshot.block, ids.clone(), snapshot.accounts);
                vec![HistoryEvent::Read { min_block, block, ids, accounts }]
            }
            (Call::ReadAccounts(ids, _), Ok(Reply::Accounts(reads)))
                if ids.len() == reads.len() =>
            {
                let reads = ids.iter().zip(reads).map(|(&id, read)| HistoryEvent::Read {
                    min_block,
                    block: read.block,
                    ids: vec![id],
                    accounts: vec![read.account],
                });
                reads.collect()
            }
            (Call::FindPayments(ids, _), Ok(Reply::Payments(found)))
                if ids.len() == found.len() =>
            {
                let lookups = ids.iter().zip(found);
                lookups
                    .map(|(&id, stored)| HistoryEvent::Lookup { min_block, id, stored })
                    .collect()
            }
            (
                Call::SendRequest(Request::Query {
                    query: Query::ReadSettlements(ids, ..), ..
                }),
                Ok(Reply::Response(Response::Answer { block, answer: Answer::Settlements(reads) })),
            ) => {
                let reads = ids.iter().zip(reads).map(|(&id, read)| {
                    let state = read.and_then(|read| read.state);
                    HistoryEvent::ParentRead { min_block, block, id, state }
                });
                reads.collect()
            }
            (Call::SendRequest(_), _) | (_, Err(ClientError::Timeout | ClientError::Closed)) => {
                Vec::new()
            }
            (_, Err(ClientError::Rejected(Rejection::Ended(_)))) if self.may_ledger_end => {
                Vec::new()
            }
            (call, reply) => panic!("{call:?} ended with {reply:?}"),
        };
        let newest_block = self.newest_blocks.entry(record.client).or_default();
        for event in &events {
            if let HistoryEvent::Read { block, .. } = event {
                *newest_block = (*block).max(*newest_block);
                probes.record_hit(Probe::Read);
            } else {
                probes.record_hit(Probe::Lookup);
            }
        }
        record.reply = Some(reply);
        self.events.extend(events);
    }

    fn end_call(&mut self, index: usize, now: Duration) {
        let record = &mut self.calls[index];
        if let Call::Submit(operations) = &record.call {
            assert_eq!(record.results.len(), operations.len(), "result count of call {index}");
        }
        record.end_time = Some(now);
    }
}

fn classify_outcome(body: &Body, outcome: Outcome) -> Probe {
    let Some(refusal) = outcome.get_refusal() else {
        return match body {
            Body::Sweep(_) if outcome.get_amount() == Some(0) => Probe::EmptySweep,
            Body::Sweep(_) => Probe::Sweep,
            Body::Hold(_) => Probe::Hold,
            Body::Settlement(settlement) => match settlement.action {
                SettlementAction::Capture { .. } => Probe::Capture,
                SettlementAction::Void => Probe::Void,
                SettlementAction::Refund(_) => Probe::Refund,
                SettlementAction::Expire => Probe::Expiry,
            },
            _ => Probe::Commit,
        };
    };
    match refusal.reason {
        RefusalReason::IdConflict => Probe::IdConflict,
        RefusalReason::Cancelled => Probe::Cancellation,
        RefusalReason::Contended => Probe::ContendedRefusal,
        RefusalReason::PeriodCapExceeded => Probe::PeriodRefusal,
        RefusalReason::PeriodCountExceeded => Probe::CountRefusal,
        RefusalReason::ExceedsPayment => Probe::ExceededParent,
        RefusalReason::HoldExpired => Probe::ExpiredHold,
        RefusalReason::PaymentNotFound => Probe::MissingParent,
        RefusalReason::TooManyHolds => Probe::HoldLimit,
        RefusalReason::AccountNotPermitted => Probe::ScopeRefusal,
        _ => Probe::Refusal,
    }
}

impl History {
    /// Returns the newest block that any client has seen.
    pub fn get_newest_block(&self) -> BlockNumber {
        self.newest_blocks.values().copied().max().unwrap_or_default()
    }

    /// Records the outcomes of a backup as if clients had received them.
    pub fn add_restored_blocks<'a>(&mut self, blocks: impl Iterator<Item = &'a DecidedBlock>) {
        let records = blocks.flat_map(|decided| {
            decided.iter_records().map(|record| record.to_stored_operation(decided.block))
        });
        for stored in records {
            let (mut operation, result) =
                (stored.operation.clone(), SubmissionResult::Decided(stored.outcome));
            let (min_block, id) = (BlockNumber(0), operation.id);
            self.events.push(HistoryEvent::Lookup { min_block, id, stored: Some(stored) });
            if let Body::Settlement(settlement) = &mut operation.body {
                settlement.parent_state = None;
            }
            // No client submits an expiry.
            if operation.validate().is_ok() {
                self.events.push(HistoryEvent::Submission { operation, result });
            }
        }
    }

    /// Returns the submitted IDs, and those of the expiries that holds may have.
    pub fn list_possible_ids(&self) -> Vec<PaymentId> {
        let mut ids = BTreeSet::new();
        for (Operation { id, body }, _) in self.iter_submissions() {
            ids.insert(*id);
            ids.extend(matches!(body, Body::Hold(_)).then(|| id.derive_expiry_id()));
        }
        ids.into_iter().collect()
    }

    /// Returns one request for each ID without a stored outcome that an unknown settlement may still take.
    pub fn list_undecided_settlements(&self) -> Vec<Operation> {
        let submissions = || self.iter_submissions().filter(|it| it.0.id.is_settlement());
        let mut undecided = BTreeMap::<_, Vec<_>>::new();
        for (operation, _) in submissions().filter(|it| it.1 == SubmissionResult::Unknown) {
            undecided.entry(operation.id).or_default().push(operation);
        }
        for (operation, result) in submissions() {
            if let SubmissionResult::Decided(outcome) = result
                && let Some(candidates) = undecided.get_mut(&operation.id)
            {
                match outcome.get_refusal().map(|refusal| refusal.reason) {
                    Some(RefusalReason::PaymentNotFound) => {}
                    Some(reason) if reason.leaves_id_unused() => {
                        candidates.retain(|candidate| candidate.body != operation.body)
                    }
                    // After `IdConflict`, the audit finds the stored outcome.
                    _ => candidates.clear(),
                }
            }
        }
        undecided.into_values().filter_map(|mut candidates| candidates.pop()).cloned().collect()
    }

    /// Returns the operations, other than settlements, with an unknown outcome whose ID no other
    /// submission has decided.
    /// `IdConflict` decides only its own body: the body that holds the ID may still be deferred.
    pub fn list_undecided_operations(&self) -> Vec<Operation> {
        let mut undecided = BTreeMap::<_, Vec<_>>::new();
        for (operation, result) in self.iter_submissions() {
            if result == SubmissionResult::Unknown
                && operation.validate().is_ok()
                && !operation.id.is_settlement()
            {
                undecided.entry(operation.id).or_default().push(operation);
            }
        }
        for (operation, result) in self.iter_submissions() {
            if let SubmissionResult::Decided(outcome) = result
                && let Some(candidates) = undecided.get_mut(&operation.id)
            {
                let reason = outcome.get_refusal().map(|refusal| refusal.reason);
                let is_conflict = reason == Some(RefusalReason::IdConflict);
                candidates.retain(|candidate| is_conflict && candidate.body != operation.body);
            }
        }
        undecided.into_values().filter_map(|mut candidates| candidates.pop()).cloned().collect()
    }

    fn iter_submissions(&self) -> impl Iterator<Item = (&Operation, SubmissionResult)> {
        self.events.iter().filter_map(|event| match event {
            HistoryEvent::Submission { operation, result } => Some((operation, *result)),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{AssetId, Leg, Refusal};

    use super::*;

    #[test]
    fn id_conflict_decides_only_its_own_body() {
        let [original, conflicting] = [1, 2].map(|amount| Operation {
            id: PaymentId(1),
            body: Leg { from: AccountId(1), to: AccountId(2), amount, asset: AssetId(1) }.into(),
        });
        let mut history = History::default();
        let mut record_submission = |operation: &Operation, result| {
            history.events.push(HistoryEvent::Submission { operation: operation.clone(), result });
            history.list_undecided_operations()
        };
        record_submission(&original, SubmissionResult::Unknown);
        record_submission(&conflicting, SubmissionResult::Unknown);
        let block = BlockNumber(1);
        let refusal = Refusal { reason: RefusalReason::IdConflict, account: None };
        let conflict = SubmissionResult::Decided(Outcome::Refused { block, refusal });
        assert_eq!(record_submission(&conflicting, conflict), std::slice::from_ref(&original));
        let commit = SubmissionResult::Decided(Outcome::new(block + 1, None));
        assert_eq!(record_submission(&original, commit), []);
    }
}

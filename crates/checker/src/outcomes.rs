//! Reduces all submissions and lookups of each ID to one content and one outcome (P1, P3).

use foldhash::HashSet;
use mergeledger_types::{
    AccountId, BlockNumber, Body, Operation, OperationTable, Outcome, PaymentId, Refusal,
    RefusalReason, StoredOperation,
};

use crate::ViolationKind::{ConflictingOutcomes, LostOutcome, PhantomOutcome, WrongIdConflict};
use crate::account::collect_deltas;
use crate::{CheckReport, SubmissionResult};

/// `evidence[i]` is about `operations[i]`.
#[derive(Default)]
pub struct OutcomeLog {
    operations: OperationTable,
    evidence: Vec<Evidence>,
}

#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    Decided(Outcome),
    IdConflict,
    Unknown,
    Found(Outcome),
    NotFound { min_block: BlockNumber },
}

/// The content (an index into the log) and the outcome of one ID.
pub struct Decision {
    pub block: BlockNumber,
    pub refusal: Option<Refusal>,
    /// Present exactly for a committed sweep.
    pub amount: Option<u64>,
    pub index: usize,
}

#[derive(Default)]
pub struct Resolution {
    /// The decisions to replay, sorted by block, and then by index for memory locality.
    pub decisions: Vec<Decision>,
    pub unchecked_accounts: HashSet<AccountId>,
}

struct Record {
    index: usize,
    body: Body,
    evidence: Evidence,
}

impl OutcomeLog {
    pub fn add_submission(
        &mut self,
        operation: Operation,
        result: SubmissionResult,
        report: &mut CheckReport,
    ) {
        let evidence = match (result, operation.body.validate()) {
            (SubmissionResult::Rejected, _) | (SubmissionResult::Unknown, Err(_)) => return,
            (SubmissionResult::Decided(outcome), Err(error)) => {
                let id = operation.id;
                let message = format_args!("{id} has {outcome:?}, but is invalid: {error}");
                return report.add_violation(PhantomOutcome, message);
            }
            (SubmissionResult::Decided(outcome), _) => match get_reason(outcome) {
                Some(RefusalReason::IdConflict) => Evidence::IdConflict,
                _ => Evidence::Decided(outcome),
            },
            (SubmissionResult::Unknown, _) => Evidence::Unknown,
        };
        self.add_evidence(operation, evidence);
    }

    pub fn add_lookup(
        &mut self,
        min_block: BlockNumber,
        id: PaymentId,
        stored: Option<StoredOperation>,
        report: &mut CheckReport,
    ) {
        report.lookup_count += 1;
        let (body, evidence) = match stored {
            Some(stored) if stored.operation.id != id => {
                let message = format_args!("the lookup of {id} returned {stored:?}");
                return report.add_violation(PhantomOutcome, message);
            }
            Some(stored) => (stored.operation.body, Evidence::Found(stored.outcome)),
            None => (Body::Cancel, Evidence::NotFound { min_block }),
        };
        self.add_evidence(Operation { id, body }, evidence);
    }

    fn add_evidence(&mut self, operation: Operation, evidence: Evidence) {
        self.operations.push_operation(operation);
        self.evidence.push(evidence);
    }

    pub fn get_operation(&self, index: usize) -> Operation {
        self.operations.get_operation(index)
    }

    /// Outcomes up to `opening_block` are part of the opening state, so they need no submission
    /// and are not replayed.
    pub fn resolve_outcomes(
        &self,
        opening_block: Option<BlockNumber>,
        report: &mut CheckReport,
    ) -> Resolution {
        let mut order: Vec<_> =
            self.operations.get_rows().iter().map(|row| row.id).zip(0..).collect();
        order.sort_unstable();
        let mut resolver = Resolver { opening_block, resolution: Resolution::default(), report };
        let mut records = Vec::new();
        for group in order.chunk_by(|left, right| left.0 == right.0) {
            records.clear();
            records.extend(group.iter().map(|&(_, index)| Record {
                index,
                body: self.get_operation(index).body,
                evidence: self.evidence[index],
            }));
            resolver.resolve_id(group[0].0, &records);
        }
        resolver
            .resolution
            .decisions
            .sort_unstable_by_key(|decision| (decision.block, decision.index));
        resolver.resolution
    }
}

struct Resolver<'a> {
    opening_block: Option<BlockNumber>,
    resolution: Resolution,
    report: &'a mut CheckReport,
}

impl Resolver<'_> {
    fn resolve_id(&mut self, id: PaymentId, records: &[Record]) {
        let Some(outcome) = records.iter().find_map(Record::get_outcome) else {
            return self.resolve_without_outcome(id, records);
        };
        self.check_outcome_is_final(id, outcome, records);
        let reason = get_reason(outcome);
        self.report.committed_count += u64::from(reason.is_none());
        self.report.refused_count += u64::from(reason.is_some());
        self.report.contended_count += u64::from(reason == Some(RefusalReason::Contended));
        let is_replayed = Some(outcome.get_block()) > self.opening_block;
        if reason == Some(RefusalReason::Cancelled) {
            return self.check_cancellation(id, records, is_replayed);
        }
        let contents = self.find_possible_contents(id, records);
        match contents[..] {
            _ if !is_replayed => {}
            [content] if records.iter().any(|record| record.is_submission_of(&content.body)) => {
                let (block, refusal) = (outcome.get_block(), outcome.get_refusal());
                let amount = outcome.get_amount();
                if amount.is_some() != (refusal.is_none() && matches!(content.body, Body::Sweep(_)))
                {
                    let message = format_args!("{id} ({:?}) has {outcome:?}", content.body);
                    self.report.add_violation(PhantomOutcome, message);
                }
                self.resolution.decisions.push(Decision {
                    block,
                    refusal,
                    amount,
                    index: content.index,
                });
            }
            [] | [_] => {
                let message = format_args!("{id} has {outcome:?}, but no matching submission");
                self.report.add_violation(PhantomOutcome, message);
            }
            _ => self.exclude_accounts(&contents),
        }
    }

    fn resolve_without_outcome(&mut self, id: PaymentId, records: &[Record]) {
        let contents = self.find_possible_contents(id, records);
        let has_evidence = |evidence| records.iter().any(|record| record.evidence == evidence);
        if contents.is_empty() && has_evidence(Evidence::IdConflict) && self.opening_block.is_none()
        {
            let message = format_args!("every content of {id} was refused with id_conflict");
            self.report.add_violation(WrongIdConflict, message);
        } else if has_evidence(Evidence::Unknown) {
            self.exclude_accounts(&contents);
        }
    }

    fn check_outcome_is_final(&mut self, id: PaymentId, outcome: Outcome, records: &[Record]) {
        let mut outcomes = records.iter().filter_map(Record::get_outcome);
        if let Some(other) = outcomes.find(|other| *other != outcome) {
            let message = format_args!("{id} has both {outcome:?} and {other:?}");
            self.report.add_violation(ConflictingOutcomes, message);
        }
        for record in records {
            if let Evidence::NotFound { min_block } = record.evidence
                && outcome.get_block() <= min_block
            {
                let message = format_args!(
                    "{id} has {outcome:?}, but a lookup at block {min_block} or later missed it"
                );
                self.report.add_violation(LostOutcome, message);
            }
        }
    }

    fn check_cancellation(&mut self, id: PaymentId, records: &[Record], is_replayed: bool) {
        if is_replayed && !records.iter().any(|record| record.is_submission_of(&Body::Cancel)) {
            let message =
                format_args!("{id} was refused as cancelled, but no cancel was submitted");
            self.report.add_violation(PhantomOutcome, message);
        }
        if records.iter().any(|record| record.evidence == Evidence::IdConflict) {
            let message =
                format_args!("{id} got id_conflict, but a cancelled ID matches any content");
            self.report.add_violation(WrongIdConflict, message);
        }
    }

    /// Returns one record for each content that the ledger may have stored for the ID.
    fn find_possible_contents<'r>(
        &mut self,
        id: PaymentId,
        records: &'r [Record],
    ) -> Vec<&'r Record> {
        let has_conflict = |body: &Body| {
            records
                .iter()
                .any(|other| other.evidence == Evidence::IdConflict && other.body == *body)
        };
        if has_conflict(&Body::Cancel) {
            self.report
                .add_violation(WrongIdConflict, format_args!("a cancel of {id} got id_conflict"));
        }
        let candidates = records.iter().filter(|record| record.body != Body::Cancel);
        let mut accepted = candidates.clone().filter(|record| record.get_outcome().is_some());
        if let Some(first) = accepted.next() {
            if let Some(other) = accepted.find(|other| other.body != first.body) {
                let message =
                    format_args!("{id} accepted both {:?} and {:?}", first.body, other.body);
                self.report.add_violation(WrongIdConflict, message);
            } else if has_conflict(&first.body) {
                let message =
                    format_args!("{id} got id_conflict for its own content {:?}", first.body);
                self.report.add_violation(WrongIdConflict, message);
            }
            return vec![first];
        }
        let mut contents: Vec<&Record> = Vec::new();
        for record in candidates.filter(|record| !has_conflict(&record.body)) {
            if contents.iter().all(|content| content.body != record.body) {
                contents.push(record);
            }
        }
        contents
    }

    fn exclude_accounts(&mut self, contents: &[&Record]) {
        self.report.unresolved_count += 1;
        let accounts = &mut self.resolution.unchecked_accounts;
        for Record { body, .. } in contents {
            accounts.extend(body.get_created_account().map(|account| account.id));
            if let Body::UpdateAccount { account, .. } = body {
                accounts.insert(*account);
            }
            accounts.extend(collect_deltas(body).iter().map(|delta| delta.account));
        }
    }
}

impl Record {
    fn get_outcome(&self) -> Option<Outcome> {
        match self.evidence {
            Evidence::Decided(outcome) | Evidence::Found(outcome) => Some(outcome),
            _ => None,
        }
    }

    fn is_submission_of(&self, body: &Body) -> bool {
        matches!(self.evidence, Evidence::Decided(_) | Evidence::Unknown) && self.body == *body
    }
}

fn get_reason(outcome: Outcome) -> Option<RefusalReason> {
    outcome.get_refusal().map(|refusal| refusal.reason)
}

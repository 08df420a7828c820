//! Reduces all submissions and lookups of each ID to one content and one outcome (P1, P3).

use foldhash::{HashMap, HashSet};
use mergeledger_types::{
    AccountId, BlockNumber, Body, Operation, OperationTable, Outcome, PaymentId, Refusal,
    RefusalReason, SettlementAction, StoredOperation,
};

use crate::ViolationKind::{ConflictingOutcomes, LostOutcome, PhantomOutcome, WrongIdConflict};
use crate::deltas::Deltas;
use crate::families::Families;
use crate::settlements::{Parents, SettlementRecord};
use crate::{CheckReport, SubmissionResult};

/// `evidence[i]` is about `operations[i]`.
#[derive(Default)]
pub struct OutcomeLog {
    operations: OperationTable,
    evidence: Vec<Evidence>,
    settlement_records: HashMap<PaymentId, SettlementRecord>,
    /// Each ID that a settlement or a read of remainders names.
    parent_ids: HashSet<PaymentId>,
    families: Families,
}

#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    Decided(Outcome),
    IdConflict,
    /// A settlement's refusal that leaves no record.
    Unused(Outcome),
    Unknown,
    Found(Outcome),
    NotFound {
        min_block: BlockNumber,
    },
}

/// The content (an index into the log) and the outcome of one ID.
pub struct Decision {
    pub block: BlockNumber,
    pub refusal: Option<Refusal>,
    /// Present exactly for a committed sweep or settlement.
    pub amount: Option<u64>,
    pub index: usize,
}

#[derive(Default)]
pub struct Resolution {
    /// The decisions to replay, sorted by block, and then by index for memory locality.
    pub decisions: Vec<Decision>,
    pub unchecked_accounts: HashSet<AccountId>,
    pub parents: Parents,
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
        let evidence = match (result, operation.validate()) {
            (SubmissionResult::Rejected, _) | (SubmissionResult::Unknown, Err(_)) => return,
            (SubmissionResult::Decided(outcome), Err(error)) => {
                let id = operation.id;
                let message = format_args!("{id} has {outcome:?}, but is invalid: {error}");
                return report.add_violation(PhantomOutcome, message);
            }
            (SubmissionResult::Decided(outcome), _) => match get_reason(outcome) {
                Some(RefusalReason::IdConflict) => Evidence::IdConflict,
                Some(reason) if reason.leaves_id_unused() => Evidence::Unused(outcome),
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
            Some(stored) => {
                self.add_settlement_record(&stored, report);
                (stored.operation.body, Evidence::Found(stored.outcome))
            }
            None => (Body::Cancel, Evidence::NotFound { min_block }),
        };
        self.add_evidence(Operation { id, body }, evidence);
    }

    fn add_settlement_record(&mut self, stored: &StoredOperation, report: &mut CheckReport) {
        let Operation { id, body: Body::Settlement(settlement) } = &stored.operation else {
            return;
        };
        let data = settlement.get_caller_data();
        let legs = stored.actual_legs.as_deref().unwrap_or_default().to_vec();
        let record = SettlementRecord { legs, caller_data: (data.code, data.reference) };
        if let Some(other) = self.settlement_records.get(id).filter(|other| **other != record) {
            let message = format_args!("{id} has both {other:?} and {record:?}");
            report.add_violation(ConflictingOutcomes, message);
        }
        self.settlement_records.insert(*id, record);
    }

    fn add_evidence(&mut self, mut operation: Operation, evidence: Evidence) {
        // Equal requests get equal bodies.
        if let Body::Settlement(settlement) = &mut operation.body {
            (settlement.parent_state, settlement.legacy) = (None, None);
            if let SettlementAction::Refund(portions) = &mut settlement.action {
                portions.sort_unstable();
            }
            self.add_parent(settlement.parent);
            self.families.add_settlement(operation.id, settlement.parent);
        }
        self.operations.push_operation(operation);
        self.evidence.push(evidence);
    }

    /// Makes the replay keep the remainders of `id`.
    pub fn add_parent(&mut self, id: PaymentId) {
        self.parent_ids.insert(id);
    }

    pub fn get_operation(&self, index: usize) -> Operation {
        self.operations.get_operation(index)
    }

    /// Outcomes up to `opening_block` are part of the opening state, so they need no submission
    /// and are not replayed.
    pub fn resolve_outcomes(
        &mut self,
        opening_block: Option<BlockNumber>,
        report: &mut CheckReport,
    ) -> Resolution {
        let mut order: Vec<_> =
            self.operations.get_rows().iter().map(|row| row.id).zip(0..).collect();
        order.sort_unstable();
        let mut resolution = Resolution::default();
        resolution.parents.outcome_blocks = self.parent_ids.iter().map(|&id| (id, None)).collect();
        let mut resolver = Resolver { opening_block, resolution, undecided: Vec::new(), report };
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
        let Resolver { mut resolution, undecided, .. } = resolver;
        resolution.parents.records = std::mem::take(&mut self.settlement_records);
        self.exclude_families(&undecided, opening_block, &mut resolution, report);
        resolution.parents.families = std::mem::take(&mut self.families);
        resolution.decisions.sort_unstable_by_key(|decision| (decision.block, decision.index));
        resolution
    }

    fn exclude_families(
        &mut self,
        undecided: &[Undecided],
        opening_block: Option<BlockNumber>,
        resolution: &mut Resolution,
        report: &mut CheckReport,
    ) {
        let Resolution { decisions, unchecked_accounts, parents } = resolution;
        for &Undecided { id, parent } in undecided {
            // If the parent is undecided too, that excludes the family.
            let may_commit = parent.is_none_or(|parent| parents.outcome_blocks[&parent].is_some());
            report.unresolved_count += u64::from(may_commit);
            if may_commit && (parent.is_some() || parents.outcome_blocks.contains_key(&id)) {
                self.families.exclude_family(id);
            }
        }
        for (&id, &block) in &parents.outcome_blocks {
            if opening_block.is_some() && block <= opening_block {
                self.families.exclude_family(id);
            }
        }
        if !self.families.has_unchecked_family() {
            return;
        }
        let rows = self.operations.get_rows();
        for index in (0..rows.len()).filter(|&index| self.families.is_unchecked(rows[index].id)) {
            unchecked_accounts.extend(list_named_accounts(&self.get_operation(index).body));
            let legs = parents.records.get(&rows[index].id).into_iter().flat_map(|it| &it.legs);
            unchecked_accounts.extend(legs.flat_map(|leg| [leg.from, leg.to]));
        }
        decisions.retain(|decision| !self.families.is_unchecked(rows[decision.index].id));
    }
}

/// An ID whose outcome or content the history does not determine.
struct Undecided {
    id: PaymentId,
    /// That of a settlement.
    parent: Option<PaymentId>,
}

struct Resolver<'a> {
    opening_block: Option<BlockNumber>,
    resolution: Resolution,
    undecided: Vec<Undecided>,
    report: &'a mut CheckReport,
}

impl Resolver<'_> {
    fn resolve_id(&mut self, id: PaymentId, records: &[Record]) {
        for record in records {
            if let Evidence::Unused(outcome) = record.evidence
                && Some(outcome.get_block()) > self.opening_block
            {
                self.add_decision(record, outcome);
            }
        }
        let Some(outcome) = records.iter().find_map(Record::get_outcome) else {
            return self.resolve_without_outcome(id, records);
        };
        if let Some(block) = self.resolution.parents.outcome_blocks.get_mut(&id) {
            *block = Some(outcome.get_block());
        }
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
            [content]
                if content.is_expiry()
                    || records.iter().any(|record| record.is_submission_of(&content.body)) =>
            {
                let has_amount = matches!(content.body, Body::Sweep(_) | Body::Settlement(_));
                if outcome.get_amount().is_some() != (reason.is_none() && has_amount) {
                    let message = format_args!("{id} ({:?}) has {outcome:?}", content.body);
                    self.report.add_violation(PhantomOutcome, message);
                }
                self.add_decision(content, outcome);
            }
            [] | [_] => {
                let message = format_args!("{id} has {outcome:?}, but no matching submission");
                self.report.add_violation(PhantomOutcome, message);
            }
            _ => self.exclude_accounts(id, &contents),
        }
    }

    fn add_decision(&mut self, &Record { index, .. }: &Record, outcome: Outcome) {
        let (block, refusal) = (outcome.get_block(), outcome.get_refusal());
        let decision = Decision { block, refusal, amount: outcome.get_amount(), index };
        self.resolution.decisions.push(decision);
    }

    fn resolve_without_outcome(&mut self, id: PaymentId, records: &[Record]) {
        let contents = self.find_possible_contents(id, records);
        let has_evidence = |evidence| records.iter().any(|record| record.evidence == evidence);
        if contents.is_empty() && has_evidence(Evidence::IdConflict) && self.opening_block.is_none()
        {
            let message = format_args!("every content of {id} was refused with id_conflict");
            self.report.add_violation(WrongIdConflict, message);
        } else if has_evidence(Evidence::Unknown) && !contents.is_empty() {
            self.exclude_accounts(id, &contents);
        } else if has_evidence(Evidence::Unknown) && !id.is_settlement() {
            self.report.unresolved_count += 1;
        }
    }

    fn check_outcome_is_final(&mut self, id: PaymentId, outcome: Outcome, records: &[Record]) {
        let mut outcomes = records.iter().filter_map(Record::get_outcome);
        if let Some(other) = outcomes.find(|other| *other != outcome) {
            let message = format_args!("{id} has both {outcome:?} and {other:?}");
            self.report.add_violation(ConflictingOutcomes, message);
        }
        for record in records {
            // An earlier request in the same block may have left the ID unused.
            if let Evidence::Unused(other) = record.evidence
                && (other.get_block() > outcome.get_block()
                    || other.get_block() == outcome.get_block()
                        && records
                            .iter()
                            .any(|it| it.get_outcome().is_some() && it.body == record.body))
            {
                let message = format_args!("{id} has {outcome:?}, but a repeat got {other:?}");
                self.report.add_violation(ConflictingOutcomes, message);
            }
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
        // Only a missing parent can change so that a refused settlement commits.
        let is_finally_refused = |body: &Body| {
            records.iter().any(|other| {
                matches!(other.evidence, Evidence::Unused(outcome)
                    if get_reason(outcome) != Some(RefusalReason::PaymentNotFound))
                    && other.body == *body
            })
        };
        let candidates = candidates.filter(|record| record.evidence == Evidence::Unknown);
        for record in
            candidates.filter(|it| !has_conflict(&it.body) && !is_finally_refused(&it.body))
        {
            if contents.iter().all(|content| content.body != record.body) {
                contents.push(record);
            }
        }
        contents
    }

    fn exclude_accounts(&mut self, id: PaymentId, contents: &[&Record]) {
        let parent = match &contents[0].body {
            Body::Settlement(settlement) => Some(settlement.parent),
            _ => None,
        };
        self.undecided.push(Undecided { id, parent });
        let accounts = contents.iter().flat_map(|content| list_named_accounts(&content.body));
        self.resolution.unchecked_accounts.extend(accounts.filter(|_| parent.is_none()));
    }
}

fn list_named_accounts(body: &Body) -> Vec<AccountId> {
    let deltas = Deltas::from_request(body).sides;
    let mut accounts = Vec::from_iter(deltas.iter().map(|delta| delta.account));
    accounts.extend(body.get_created_account().map(|account| account.id));
    match body {
        Body::UpdateAccount { account, .. } => accounts.push(*account),
        Body::Hold(hold) => accounts.extend(hold.to),
        Body::Settlement(settlement) => {
            if let SettlementAction::Capture { to, extra_legs, .. } = &settlement.action {
                accounts.extend(extra_legs.iter().flat_map(|leg| [leg.from, leg.to]).chain(*to));
            }
        }
        _ => {}
    }
    accounts
}

impl Record {
    fn get_outcome(&self) -> Option<Outcome> {
        match self.evidence {
            Evidence::Decided(outcome) | Evidence::Found(outcome) => Some(outcome),
            _ => None,
        }
    }

    fn is_expiry(&self) -> bool {
        matches!(&self.body, Body::Settlement(it) if it.action == SettlementAction::Expire)
    }

    fn is_submission_of(&self, body: &Body) -> bool {
        matches!(self.evidence, Evidence::Decided(_) | Evidence::Unknown) && self.body == *body
    }
}

fn get_reason(outcome: Outcome) -> Option<RefusalReason> {
    outcome.get_refusal().map(|refusal| refusal.reason)
}

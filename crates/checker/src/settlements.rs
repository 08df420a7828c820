//! Checks a block's settlements against their parents (P2), and that holds expire on time (P6).

use std::collections::BTreeMap;

use foldhash::HashMap;
use mergeledger_types::{
    BlockNumber, Body, Expiry, Leg, Operation, PaymentId, Settlement, SettlementAction,
};

use crate::CheckReport;
use crate::ViolationKind::{
    EarlyExpiry, LateCapture, LateExpiry, LimitBroken, ParentExceeded, WrongSettlement,
};
use crate::deltas::Deltas;
use crate::families::Families;
use crate::open_holds::OpenHoldCounts;
use crate::parents::{MICROS_PER_SECOND, Parent, SettledLeg};
use crate::periods::{BlockTime, BlockTimes};

/// A settlement that takes the whole remainder of its legs is exempt.
pub const MAX_SETTLEMENT_COUNT: usize = 1000;
const MAX_HOLD_MICROS: u64 = 30 * 86_400 * MICROS_PER_SECOND;

/// What the ledger stored for a committed settlement, besides its request.
#[derive(Debug, PartialEq)]
pub struct SettlementRecord {
    pub legs: Vec<Leg>,
    /// The code and the reference.
    pub caller_data: (u16, u128),
}

#[derive(Default)]
pub struct Parents {
    /// Each ID that a settlement names, with the block of its outcome.
    pub outcome_blocks: HashMap<PaymentId, Option<BlockNumber>>,
    pub families: Families,
    pub records: HashMap<PaymentId, SettlementRecord>,
    /// The holds, and the named payments that can be settled.
    pub states: HashMap<PaymentId, Parent>,
    pub open_holds: Option<OpenHoldCounts>,
}

/// A committed settlement, with the amount of its outcome.
pub struct Commit {
    pub id: PaymentId,
    pub settlement: Box<Settlement>,
    pub amount: Option<u64>,
}

#[derive(Default)]
pub struct SettledBlock {
    pub deltas: HashMap<PaymentId, Deltas>,
    /// The state before the block of each parent that it has changed.
    pub previous_states: HashMap<PaymentId, Parent>,
}

impl Parents {
    /// Takes the commits of one block, and precedes [`Self::add_payment`] for that block.
    pub fn apply_settlements(
        &mut self,
        commits: impl Iterator<Item = Commit>,
        time: BlockTime,
        report: &mut CheckReport,
    ) -> SettledBlock {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        commits.for_each(|commit| groups.entry(commit.settlement.parent).or_default().push(commit));
        let (mut settled, mut new_states) = (SettledBlock::default(), Vec::new());
        for (parent_id, commits) in groups {
            let Some(parent) = self.states.get_mut(&parent_id) else {
                let (block, id) = (time.block, commits[0].id);
                let message = format_args!(
                    "block {block} committed {id}, whose parent {parent_id} is no earlier payment that can be settled"
                );
                report.add_violation(ParentExceeded, message);
                continue;
            };
            settled.previous_states.insert(parent_id, parent.clone());
            for commit in order_commits(parent, commits) {
                let Some(legs) = check_commit(parent, &commit, time, report) else { continue };
                let caller_data = parent.inherit_caller_data(&commit.settlement);
                check_record(&commit, self.records.get(&commit.id), &legs, caller_data, report);
                settled.deltas.insert(commit.id, parent.collect_deltas(&legs));
                parent.commit_legs(&commit.settlement.action, &legs, time.block);
                if self.outcome_blocks.contains_key(&commit.id) {
                    new_states.push((commit.id, Parent::from_settlement(&legs, caller_data)));
                }
            }
        }
        self.states.extend(new_states);
        if let Some(open_holds) = &mut self.open_holds {
            let is_closed_now = |id: &PaymentId| {
                self.states[id].hold.is_some_and(|hold| hold.closing_block == Some(time.block))
            };
            open_holds.close_holds(settled.previous_states.keys().copied().filter(is_closed_now));
        }
        settled
    }

    /// Takes a committed operation.
    pub fn add_payment(
        &mut self,
        operation: &Operation,
        time: BlockTime,
        report: &mut CheckReport,
    ) {
        let Operation { id, body } = operation;
        if let Body::Hold(hold) = body
            && !evaluate_expiry(hold.expiry, time).may_be_valid
        {
            let message = format_args!("{time:?} committed {id} ({hold:?}) with an invalid expiry");
            report.add_violation(LimitBroken, message);
        }
        if let (Body::Hold(_), Some(open_holds)) = (body, &mut self.open_holds) {
            open_holds.place_hold(*id, time.block, report);
        }
        if matches!(body, Body::Hold(_)) || self.outcome_blocks.contains_key(id) {
            self.states.extend(Parent::from_request(body, time).map(|parent| (*id, parent)));
        }
    }

    /// Takes the arguments of [`crate::HistoryEvent::ExpiryBound`], after the replay of all blocks.
    pub fn check_expiry_delays(
        &self,
        [first_block, last_block]: [BlockNumber; 2],
        max_delay_micros: u64,
        times: &BlockTimes,
        is_checked: impl Fn(&Parent) -> bool,
        report: &mut CheckReport,
    ) {
        let start_micros = times.find_time(first_block).unix_micros.max;
        let find_late_hold = |(id, parent): (&PaymentId, &Parent)| {
            let hold = parent.hold.filter(|hold| hold.block <= last_block && is_checked(parent))?;
            let block = hold.closing_block.map_or(last_block, |block| block.min(last_block));
            let due_micros = hold.expiry_micros.max.max(start_micros);
            let delay_micros = times.find_time(block).unix_micros.min.saturating_sub(due_micros);
            (delay_micros > max_delay_micros).then_some((*id, (block, delay_micros)))
        };
        let late_holds = BTreeMap::from_iter(self.states.iter().filter_map(find_late_hold));
        for (id, (block, delay_micros)) in late_holds {
            let message = format_args!(
                "hold {id} was still open {delay_micros} us after its expiry, at the start of block {block}"
            );
            report.add_violation(LateExpiry, message);
        }
    }
}

pub struct ExpiryValidity {
    pub may_be_valid: bool,
    pub may_be_invalid: bool,
}

/// A hold's expiry must be after the time of its block, by at most 30 days.
pub fn evaluate_expiry(expiry: Expiry, time: BlockTime) -> ExpiryValidity {
    let Expiry::AtMillis(millis) = expiry else {
        return ExpiryValidity { may_be_valid: true, may_be_invalid: false };
    };
    let micros = millis.saturating_mul(1000);
    let (earliest, now) = (micros.saturating_sub(MAX_HOLD_MICROS), time.unix_micros);
    ExpiryValidity {
        may_be_valid: now.min < micros && earliest <= now.max,
        may_be_invalid: now.min < earliest || micros <= now.max,
    }
}

/// Returns a serial order in which all `commits` fit, if there is one. Whatever that order, a request
/// for a remainder follows all others for its leg, so the amounts are the same.
fn order_commits(parent: &Parent, commits: Vec<Commit>) -> Vec<Commit> {
    let (mut ordered, mut closing, mut last) = (Vec::new(), Vec::new(), Vec::new());
    for commit in commits {
        let action = &commit.settlement.action;
        let mut portions = parent.list_portions(action).unwrap_or_default();
        if matches!(action, SettlementAction::Capture { release_remainder: true, .. }) {
            portions.iter_mut().for_each(|portion| portion.1 = None);
        }
        match portions.iter().any(|portion| portion.1.is_none()) {
            _ if portions.is_empty() => last.push(commit),
            true => closing.push((portions, commit)),
            false => ordered.push(commit),
        }
    }
    while !closing.is_empty() {
        let count_requests = |leg_index: usize| {
            closing.iter().flat_map(|entry| &entry.0).filter(|it| it.0 == leg_index).count()
        };
        let next_index = closing.iter().position(|(portions, _)| {
            portions.iter().all(|&(index, amount)| amount.is_some() || count_requests(index) == 1)
        });
        match next_index {
            Some(index) => ordered.push(closing.remove(index).1),
            None => ordered.extend(closing.drain(..).map(|entry| entry.1)),
        }
    }
    ordered.extend(last);
    ordered
}

/// Returns the commit's legs, unless the parent has none for it.
fn check_commit(
    parent: &Parent,
    Commit { id, settlement, .. }: &Commit,
    time: BlockTime,
    report: &mut CheckReport,
) -> Option<Vec<SettledLeg>> {
    let (action, now) = (&settlement.action, time.unix_micros);
    let legs = parent.plan_legs(action).ok();
    // The exempt settlements may have come last.
    let closed_count = parent.remainders.iter().filter(|it| it.refund.amount == 0).count();
    let has_max_count = parent.settlement_count >= MAX_SETTLEMENT_COUNT + closed_count;
    let kind = match (action, parent.hold.map(|hold| hold.expiry_micros), &legs) {
        (_, _, None) => ParentExceeded,
        (_, _, Some(legs)) if has_max_count && !parent.is_exhausted_by(legs) => ParentExceeded,
        (SettlementAction::Capture { .. }, Some(expiry), _) if now.min >= expiry.max => LateCapture,
        (SettlementAction::Expire, Some(expiry), _) if now.max < expiry.min => EarlyExpiry,
        _ => return legs,
    };
    report.add_violation(
        kind,
        format_args!("{time:?} committed {id} ({settlement:?}) on {parent:?}"),
    );
    legs
}

fn check_record(
    Commit { id, settlement, amount }: &Commit,
    record: Option<&SettlementRecord>,
    legs: &[SettledLeg],
    caller_data: (u16, u128),
    report: &mut CheckReport,
) {
    let expected = SettlementRecord { legs: legs.iter().map(|it| it.leg).collect(), caller_data };
    if *amount != Some(legs[0].leg.amount) || record.is_some_and(|record| *record != expected) {
        let message = format_args!(
            "{id} ({settlement:?}) has the amount {amount:?} and {record:?}; expected {expected:?}"
        );
        report.add_violation(WrongSettlement, message);
    }
}

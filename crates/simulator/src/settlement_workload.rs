//! Generates holds, and settlements that compete for the same parents and keys.

use mergeledger_checker::{HistoryEvent, SubmissionResult};
use mergeledger_types::{
    Body, Expiry, Hold, Leg, LegPortion, MAX_HOLD_SECONDS, Namespace, Operation, Outcome,
    PaymentId, Settlement, SettlementAction,
};

use crate::random::Random;

/// Several requests share each of these keys.
const SHARED_KEY_COUNT: u64 = 3;

#[derive(Clone, Copy)]
enum RequestKind {
    Capture,
    Void,
    Refund,
    /// An earlier settlement, unchanged.
    Resend,
}

/// A payment that a settlement can name.
#[derive(Clone)]
struct Candidate {
    operation: Operation,
    /// That of its first leg.
    amount: u64,
}

pub(crate) struct SettlementWorkload {
    random: Random,
    hold_probability: f64,
    settlement_probability: f64,
    weights: [(RequestKind, u64); 4],
    max_hold_seconds: u64,
    /// Some transfers precede the rules of settlements, so a settlement names only a parent that has an outcome.
    has_legacy_transfers: bool,
    /// The commits that clients have seen: holds, then transfers, then settlements.
    candidates: [Vec<Candidate>; 3],
    seen_event_count: usize,
    issued: Vec<Operation>,
}

impl SettlementWorkload {
    pub fn new(mut random: Random, has_legacy_transfers: bool) -> Self {
        use RequestKind::*;
        let max_weights = [(Capture, 20), (Void, 4), (Refund, 10), (Resend, 6)];
        Self {
            hold_probability: random.choose_item(&[0.1, 0.3, 0.7]),
            settlement_probability: random.choose_item(&[0.2, 0.4, 0.7]),
            weights: max_weights.map(|(kind, max)| (kind, random.draw_integer(1..=max))),
            max_hold_seconds: random.choose_item(&[1, 3, 8, 30]),
            has_legacy_transfers,
            candidates: Default::default(),
            seen_event_count: 0,
            issued: Vec::new(),
            random,
        }
    }

    /// Collects the commits among the `events` that are new since the last call.
    pub fn observe_events(&mut self, events: &[HistoryEvent]) {
        for event in &events[self.seen_event_count..] {
            if let HistoryEvent::Submission { operation, result } = event
                && let SubmissionResult::Decided(Outcome::Committed { amount, .. }) = result
            {
                let (kind_index, amount) = match &operation.body {
                    Body::Hold(hold) => (0, hold.amount),
                    Body::Transfer { legs, .. } => (1, legs[0].amount),
                    Body::Settlement(_) => (2, amount.unwrap_or(1)),
                    _ => continue,
                };
                self.candidates[kind_index]
                    .push(Candidate { operation: operation.clone(), amount });
            }
        }
        self.seen_event_count = events.len();
    }

    /// Precedes the events of another cluster.
    pub fn clear_events(&mut self) {
        (self.candidates, self.seen_event_count) = Default::default();
    }

    /// Sometimes turns a transfer into a hold.
    pub fn convert_to_hold(&mut self, body: Body, unix_millis: u64) -> Body {
        let random = &mut self.random;
        let Body::Transfer { legs, code, reference, memo } = &body else { return body };
        if !random.draw_bool(self.hold_probability) {
            return body;
        }
        let max_millis = self.max_hold_seconds * 1000;
        let expiries = [
            (Expiry::AfterSeconds(random.draw_integer(1..=self.max_hold_seconds) as u32), 10),
            (Expiry::AtMillis(unix_millis + random.draw_integer(0..=max_millis)), 10),
            (Expiry::AfterSeconds(MAX_HOLD_SECONDS), 3),
            (Expiry::AtMillis(unix_millis + u64::from(MAX_HOLD_SECONDS) * 1000 + 300), 1),
        ];
        let Leg { from, to, amount, asset } = legs[0];
        let (to, expiry) = (random.draw_bool(0.3).then_some(to), random.choose_weighted(&expiries));
        let (code, reference, memo) = (*code, *reference, memo.clone());
        Body::Hold(Hold { from, to, amount, asset, expiry, code, reference, memo })
    }

    /// Sometimes returns a settlement. Its parent is seldom `other`, which may have any outcome or none.
    /// `legs` supply the payee and the extra legs.
    pub fn draw_settlement(
        &mut self,
        other: Operation,
        legs: [Leg; 3],
        namespace: &Namespace,
    ) -> Option<Operation> {
        if !self.random.draw_bool(self.settlement_probability) {
            return None;
        }
        let kind = self.random.choose_weighted(&self.weights);
        let kind_weights = match kind {
            RequestKind::Resend => return self.draw_issued_settlement(),
            RequestKind::Capture => [(0, 12), (1, 2), (2, 1)],
            RequestKind::Void => [(0, 40), (1, 1), (2, 1)],
            RequestKind::Refund => [(0, 1), (1, 4), (2, 4)],
        };
        let candidates = &self.candidates[self.random.choose_weighted(&kind_weights)];
        let parent = match self.random.draw_integer(0..=19) {
            0 if !self.has_legacy_transfers => {
                Candidate { operation: other, amount: legs[0].amount }
            }
            1 => Candidate { operation: self.draw_issued_settlement()?, amount: 1 },
            _ => draw_recent_item(candidates, &mut self.random)?,
        };
        let action = match kind {
            RequestKind::Capture => self.draw_capture(&parent, legs),
            RequestKind::Refund => self.draw_refund(&parent),
            RequestKind::Void | RequestKind::Resend => SettlementAction::Void,
        };
        let random = &mut self.random;
        let max_key = if random.draw_bool(0.15) { SHARED_KEY_COUNT - 1 } else { u64::MAX };
        let key = namespace.derive_ledger_id(PaymentId(random.draw_integer(0..=max_key).into()));
        let settlement = Settlement {
            code: random.draw_bool(0.2).then_some(9),
            reference: random.draw_bool(0.2).then(|| random.draw_u128()),
            memo: if random.draw_bool(0.1) { "memo".into() } else { Default::default() },
            ..Settlement::new(parent.operation.id, key, action)
        };
        self.issued.push(settlement.into_operation());
        self.issued.last().cloned()
    }

    /// Sometimes replaces `id` with that of a settlement or an expiry.
    pub fn vary_lookup_id(&mut self, id: PaymentId) -> PaymentId {
        let other_id = match self.random.draw_integer(0..=3) {
            0 => self.draw_issued_settlement().map(|operation| operation.id),
            1 => draw_recent_item(&self.candidates[0], &mut self.random)
                .map(|hold| hold.operation.id.derive_expiry_id()),
            _ => None,
        };
        other_id.unwrap_or(id)
    }

    /// Sometimes returns a payment whose remainders to read.
    pub fn draw_parent_to_read(&mut self) -> Option<PaymentId> {
        let operation = self.draw_issued_settlement().filter(|_| self.random.draw_bool(0.25))?;
        let Body::Settlement(settlement) = operation.body else { unreachable!() };
        Some(settlement.parent)
    }

    fn draw_issued_settlement(&mut self) -> Option<Operation> {
        draw_recent_item(&self.issued, &mut self.random)
    }

    fn draw_capture(&mut self, parent: &Candidate, legs: [Leg; 3]) -> SettlementAction {
        let bound_payee = match &parent.operation.body {
            Body::Hold(hold) => hold.to,
            _ => None,
        };
        let to = match self.random.draw_integer(0..=19) {
            0 => None,
            1 => Some(legs[0].to),
            2..=9 if bound_payee.is_some() => None,
            _ => bound_payee.or(Some(legs[0].to)),
        };
        let mut extra_legs = legs[1..].to_vec();
        extra_legs.truncate(self.random.choose_weighted(&[(0, 6), (1, 3), (2, 1)]));
        // The payee pays a fee.
        if let Some((fee, payee)) = extra_legs.first_mut().zip(to.or(bound_payee))
            && fee.to != payee
            && self.random.draw_bool(0.5)
        {
            fee.from = payee;
        }
        SettlementAction::Capture {
            portion: self.draw_portion(parent),
            to,
            release_remainder: self.random.draw_bool(0.2),
            extra_legs: extra_legs.into(),
        }
    }

    fn draw_refund(&mut self, parent: &Candidate) -> SettlementAction {
        let portion_count = self.random.choose_weighted(&[(0, 2), (1, 5), (2, 1), (3, 1)]);
        let mut portions = Vec::from_iter((0..portion_count).map(|_| self.draw_portion(parent)));
        portions.sort_by_key(|portion| portion.leg_index);
        portions.dedup_by_key(|portion| portion.leg_index);
        self.random.shuffle_items(&mut portions);
        SettlementAction::Refund(portions)
    }

    fn draw_portion(&mut self, parent: &Candidate) -> LegPortion {
        let leg_count = match &parent.operation.body {
            Body::Transfer { legs, .. } => legs.len(),
            Body::Settlement(settlement) => match &settlement.action {
                SettlementAction::Capture { extra_legs, .. } => 1 + extra_legs.len(),
                _ => 1,
            },
            _ => 1,
        };
        let random = &mut self.random;
        let max_index = leg_count - usize::from(random.draw_bool(0.97));
        let has_index = random.draw_bool(if leg_count > 1 { 0.95 } else { 0.1 });
        LegPortion {
            leg_index: has_index.then(|| random.draw_count(0..=max_index) as u16),
            amount: random
                .draw_bool(0.8)
                .then(|| random.draw_log_uniform(1..=parent.amount.max(1))),
        }
    }
}

/// Prefers the last few items, so that requests for them meet in one block.
fn draw_recent_item<T: Clone>(items: &[T], random: &mut Random) -> Option<T> {
    let count = random.choose_item(&[2, 8, usize::MAX]).min(items.len());
    (count > 0).then(|| random.choose_item(&items[items.len() - count..]))
}

//! What remains of a payment that settlements name, and what each request takes from it.

use mergeledger_types::RefusalReason::{
    self, ExceedsPayment, InvalidLeg, InvalidPayee, PaymentNotSettleable,
};
use mergeledger_types::{
    AccountId, BlockNumber, Body, Expiry, Hold, HoldStatus, Leg, LegPortion, ParentState,
    Settlement, SettlementAction,
};

use crate::deltas::{Deltas, HeldAmounts, Side};
use crate::periods::{BlockTime, Bounds};

pub const MICROS_PER_SECOND: u64 = 1_000_000;

#[derive(Clone, Debug)]
pub struct Parent {
    /// Each is the refund of a leg's whole remainder. That of a hold pays its own source.
    pub remainders: Vec<Remainder>,
    pub hold: Option<HoldTerms>,
    /// The code and the reference, which settlements inherit.
    pub caller_data: (u16, u128),
    pub settlement_count: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Remainder {
    pub refund: Leg,
    /// False for a leg that paid its own payer.
    is_refundable: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct HoldTerms {
    pub block: BlockNumber,
    payee: Option<AccountId>,
    pub expiry_micros: Bounds<u64>,
    /// The block that took the last of the remainder.
    pub closing_block: Option<BlockNumber>,
    /// The newest block with a settlement, and the status that each of its possible last ones would give.
    last_settlements: (BlockNumber, [HoldStatus; 2]),
}

/// One leg of a settlement.
#[derive(Clone, Copy, Debug)]
pub struct SettledLeg {
    pub leg: Leg,
    /// The account that a refund of this leg pays.
    payer: AccountId,
    kind: LegKind,
}

/// Each index is that of the parent's leg.
#[derive(Clone, Copy, Debug)]
enum LegKind {
    Capture(usize),
    Refund(usize),
    Extra,
}

impl Parent {
    /// Returns `None` unless `body` is a transfer or a hold.
    pub fn from_request(body: &Body, time: BlockTime) -> Option<Self> {
        match *body {
            Body::Transfer { ref legs, code, reference, .. } => {
                Some(Self::new(legs.iter().map(|&leg| (leg, leg.from)), (code, reference)))
            }
            Body::Hold(Hold {
                from, to: payee, amount, asset, expiry, code, reference, ..
            }) => {
                let refund = Leg { from, to: from, amount, asset };
                let expiry_micros = compute_expiry(expiry, time);
                let hold = HoldTerms {
                    block: time.block,
                    payee,
                    expiry_micros,
                    closing_block: None,
                    last_settlements: (time.block, [HoldStatus::Open; 2]),
                };
                Some(Self {
                    remainders: vec![Remainder { refund, is_refundable: true }],
                    hold: Some(hold),
                    ..Self::new([], (code, reference))
                })
            }
            _ => None,
        }
    }

    pub fn from_settlement(legs: &[SettledLeg], caller_data: (u16, u128)) -> Self {
        Self::new(legs.iter().map(|settled| (settled.leg, settled.payer)), caller_data)
    }

    fn new(legs: impl IntoIterator<Item = (Leg, AccountId)>, caller_data: (u16, u128)) -> Self {
        let create_remainder = |(leg, payer): (Leg, AccountId)| {
            let is_refundable = leg.to != payer;
            let amount = if is_refundable { leg.amount } else { 0 };
            Remainder { refund: Leg { from: leg.to, to: payer, amount, ..leg }, is_refundable }
        };
        let remainders = legs.into_iter().map(create_remainder).collect();
        Self { remainders, hold: None, caller_data, settlement_count: 0 }
    }

    pub fn inherit_caller_data(&self, settlement: &Settlement) -> (u16, u128) {
        let (code, reference) = self.caller_data;
        (settlement.code.unwrap_or(code), settlement.reference.unwrap_or(reference))
    }

    /// Returns the index of each leg that `action` names, with its stated amount, in leg order. It is
    /// empty if `action` takes every remainder.
    pub fn list_portions(
        &self,
        action: &SettlementAction,
    ) -> Result<Vec<(usize, Option<u64>)>, RefusalReason> {
        let portions = match action {
            SettlementAction::Capture { portion, .. } => std::slice::from_ref(portion),
            SettlementAction::Refund(portions) => portions,
            SettlementAction::Void | SettlementAction::Expire => {
                return self.hold.map(|_| Vec::new()).ok_or(PaymentNotSettleable);
            }
        };
        let resolve_portion = |portion: &LegPortion| Ok((self.find_leg(portion)?, portion.amount));
        let mut portions = portions.iter().map(resolve_portion).collect::<Result<Vec<_>, _>>()?;
        portions.sort_unstable();
        let has_repeat = portions.windows(2).any(|pair| pair[0].0 == pair[1].0);
        if has_repeat { Err(InvalidLeg) } else { Ok(portions) }
    }

    fn find_leg(&self, portion: &LegPortion) -> Result<usize, RefusalReason> {
        let indices = 0..self.remainders.len();
        if let Some(index) = portion.leg_index.map(usize::from) {
            return indices.contains(&index).then_some(index).ok_or(InvalidLeg);
        }
        match Vec::from_iter(indices.filter(|&index| self.remainders[index].is_refundable))[..] {
            [] => Ok(0),
            [index] => Ok(index),
            _ => Err(InvalidLeg),
        }
    }

    /// Returns the legs of `action` as the next settlement, whatever the time.
    pub fn plan_legs(&self, action: &SettlementAction) -> Result<Vec<SettledLeg>, RefusalReason> {
        let mut portions = self.list_portions(action)?;
        let get_remainder = |index: usize| self.remainders[index].refund.amount;
        if portions.is_empty() {
            let open_indices = (0..self.remainders.len()).filter(|&index| get_remainder(index) > 0);
            portions.extend(open_indices.map(|index| (index, None)));
        }
        let create_refund = |&(index, amount): &(usize, Option<u64>)| {
            let refund = self.remainders[index].refund;
            let leg = Leg { amount: amount.unwrap_or(refund.amount), ..refund };
            SettledLeg { leg, payer: refund.to, kind: LegKind::Refund(index) }
        };
        let mut legs = Vec::from_iter(portions.iter().map(create_refund));
        let fits_remainders = (portions.iter().zip(&legs))
            .all(|(portion, it)| (1..=get_remainder(portion.0)).contains(&it.leg.amount));
        if let SettlementAction::Capture { to, release_remainder, extra_legs, .. } = action {
            let (index, bound_payee) = (portions[0].0, self.hold.and_then(|hold| hold.payee));
            let payee = to.or(bound_payee).ok_or(InvalidPayee)?;
            if payee == legs[0].leg.from || bound_payee.is_some_and(|bound| bound != payee) {
                return Err(InvalidPayee);
            }
            (legs[0].leg.to, legs[0].kind) = (payee, LegKind::Capture(index));
            let create_extra =
                |&leg: &Leg| SettledLeg { leg, payer: leg.from, kind: LegKind::Extra };
            legs.extend(extra_legs.iter().map(create_extra));
            let rest = get_remainder(index).saturating_sub(legs[0].leg.amount);
            if *release_remainder && rest > 0 {
                legs.push(create_refund(&(index, Some(rest))));
            }
        }
        if fits_remainders && !legs.is_empty() { Ok(legs) } else { Err(ExceedsPayment) }
    }

    /// Returns whether `legs` leave nothing of the parent's legs that they settle.
    pub fn is_exhausted_by(&self, legs: &[SettledLeg]) -> bool {
        let mut next = self.clone();
        next.subtract_legs(legs);
        let mut indices = legs.iter().filter_map(SettledLeg::get_parent_index);
        indices.all(|index| next.remainders[index].refund.amount == 0)
    }

    pub fn commit_legs(
        &mut self,
        action: &SettlementAction,
        legs: &[SettledLeg],
        block: BlockNumber,
    ) {
        self.subtract_legs(legs);
        self.settlement_count += 1;
        let Some(hold) = &mut self.hold else { return };
        hold.closing_block = (self.remainders[0].refund.amount == 0).then_some(block);
        // Settlements that state their amounts have no known order within a block.
        let (status, has_any_order) = match action {
            SettlementAction::Capture { portion, release_remainder, .. } => {
                (HoldStatus::Captured, portion.amount.is_some() && !release_remainder)
            }
            SettlementAction::Refund(portions) => {
                (HoldStatus::Voided, portions.first().is_some_and(|it| it.amount.is_some()))
            }
            SettlementAction::Void => (HoldStatus::Voided, false),
            SettlementAction::Expire => (HoldStatus::Expired, false),
        };
        match &mut hold.last_settlements {
            (last_block, statuses) if *last_block == block && has_any_order => {
                statuses[usize::from(statuses[0] != status)] = status
            }
            last_settlements => *last_settlements = (block, [status; 2]),
        }
    }

    pub fn matches_read(&self, read: &ParentState) -> bool {
        let refunds = read.legs.iter().map(|it| Leg {
            from: it.source,
            to: it.payer,
            amount: it.remainder,
            asset: it.asset,
        });
        refunds.eq(self.remainders.iter().map(|remainder| remainder.refund))
            && (read.code, read.reference) == self.caller_data
            && read.settlement_count as usize == self.settlement_count
            && match (self.hold, read.hold) {
                (Some(hold @ HoldTerms { payee, expiry_micros, .. }), Some(read)) => {
                    let statuses = hold
                        .closing_block
                        .map_or([HoldStatus::Open; 2], |_| hold.last_settlements.1);
                    payee == read.to
                        && statuses.contains(&read.status)
                        && (expiry_micros.min..=expiry_micros.max).contains(&read.expires_at_micros)
                }
                (expected, read) => expected.is_none() && read.is_none(),
            }
    }

    fn subtract_legs(&mut self, legs: &[SettledLeg]) {
        for settled in legs {
            if let Some(index) = settled.get_parent_index() {
                self.remainders[index].refund.amount -= settled.leg.amount;
            }
        }
    }

    pub fn collect_deltas(&self, legs: &[SettledLeg]) -> Deltas {
        let (mut deltas, mut held) = (Deltas::default(), HeldAmounts::default());
        // The capture of a transfer is an ordinary payment, including its release.
        let is_capture = matches!(legs[0].kind, LegKind::Capture(_));
        for &SettledLeg { leg, kind, .. } in legs {
            match (kind, self.hold) {
                (LegKind::Extra, _) => deltas.add_leg(leg, true),
                (_, None) => deltas.add_leg(leg, is_capture),
                (LegKind::Capture(_), Some(_)) => {
                    held.captured += i128::from(leg.amount);
                    deltas.add_amount((leg.from, Side::Debit, leg.asset), 0, false);
                    deltas.add_amount((leg.to, Side::Credit, leg.asset), leg.amount, true);
                }
                (LegKind::Refund(_), Some(_)) => held.released += i128::from(leg.amount),
            }
        }
        deltas.held = self.hold.map(|_| (self.remainders[0].refund.from, held));
        deltas.hold_block = self.hold.map(|hold| hold.block);
        deltas.merge_sides()
    }
}

impl SettledLeg {
    fn get_parent_index(&self) -> Option<usize> {
        match self.kind {
            LegKind::Capture(index) | LegKind::Refund(index) => Some(index),
            LegKind::Extra => None,
        }
    }
}

/// `time` is that of the hold's block.
pub fn compute_expiry(expiry: Expiry, time: BlockTime) -> Bounds<u64> {
    let [min, max] = [time.unix_micros.min, time.unix_micros.max].map(|micros| match expiry {
        Expiry::AfterSeconds(seconds) => {
            micros.saturating_add(u64::from(seconds) * MICROS_PER_SECOND)
        }
        Expiry::AtMillis(millis) => millis.saturating_mul(1000),
    });
    Bounds { min, max }
}

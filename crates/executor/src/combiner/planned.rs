//! The links of holds, settlements and expiries, whose legs are known only once they are planned.

use mergeledger_types::{AccountId, AssetId, Hold, Leg, SettlementAction};

use super::links::{LinkList, WIDE_LINK_FLAG};
use crate::delta::{DemandKind, Key, Side};
use crate::demand::{DemandClass, DemandKey};
use crate::holds::OpenHold;
use crate::priority::{Rank, Tier};
use crate::worklist::Position;

/// The position and the age of a payment.
type Payment = (Position, u8);

#[inline(always)]
fn create_class(age: u8, kind: DemandKind) -> DemandClass {
    #[cfg(feature = "planted-bugs")]
    let kind = crate::planted_bugs::inject_demand_kind(kind);
    DemandClass::from_rank(Rank::new(age, Tier::FIRST)).with_kind(kind)
}

impl LinkList {
    #[inline]
    pub fn add_hold(&mut self, payment: Payment, hold: &Hold) {
        self.add_debit(payment, (hold.from, hold.asset), DemandKind::Hold, hold.amount);
    }

    /// Returns the index of its link.
    pub fn add_expiry(&mut self, position: Position, hold: &OpenHold) -> u32 {
        self.add_debit((position, 0), (hold.from, hold.asset), DemandKind::Void, 1)
    }

    /// Returns the index of the `Void` link, if `legs` release held funds. Otherwise it is arbitrary.
    pub fn add_settlement(
        &mut self,
        payment @ (position, age): Payment,
        action: &SettlementAction,
        is_parent_hold: bool,
        mut legs: &[Leg],
    ) -> u32 {
        let (first_link, source) = (self.links.len() as u32, (legs[0].from, legs[0].asset));
        // Only the last leg of a hold's settlement can be a release.
        if let [earlier_legs @ .., last_leg] = legs
            && last_leg.is_release()
            && is_parent_hold
        {
            self.add_debit(payment, source, DemandKind::Void, 1);
            legs = earlier_legs;
        }
        match (is_parent_hold, matches!(action, SettlementAction::Capture { .. })) {
            (true, true) => {
                self.add_debit(payment, source, DemandKind::Capture, legs[0].amount);
                let (first_netted_link, class) =
                    (self.links.len(), create_class(age, DemandKind::Payment));
                self.add_legs(position, class, Some(&legs[0]), &legs[1..]);
                self.offset_credit(payment, legs[0], first_netted_link);
            }
            (true, false) => {}
            (false, is_capture) => {
                let kind = if is_capture { DemandKind::Payment } else { DemandKind::Refund };
                self.add_legs(position, create_class(age, kind), None, legs)
            }
        }
        first_link
    }

    /// Nets the `captured` leg against the credit of its payer, if a link from `first_link` on is one.
    #[inline(always)]
    fn offset_credit(&mut self, payment: Payment, captured: Leg, first_link: usize) {
        let key = Key { account: captured.from, side: Side::Credit, asset: captured.asset };
        let Some(index) = (first_link..self.keys.len()).find(|&it| self.keys[it].to_key() == key)
        else {
            return;
        };
        if let amount @ ..WIDE_LINK_FLAG = self.links[index].amount {
            self.widen_link(index, [amount.into(); 2]);
        }
        let [net_amount, _] =
            &mut self.wide_links[(self.links[index].amount - WIDE_LINK_FLAG) as usize];
        let offset_amount = (*net_amount).min(captured.amount.into());
        *net_amount -= offset_amount;
        if offset_amount > 0 {
            let source = (key.account, key.asset);
            self.add_debit(payment, source, DemandKind::Offset, offset_amount as u64);
        }
    }

    #[inline(always)]
    fn add_debit(
        &mut self,
        (position, age): Payment,
        (account, asset): (AccountId, AssetId),
        kind: DemandKind,
        amount: u64,
    ) -> u32 {
        let key =
            DemandKey::new(create_class(age, kind), Key { account, side: Side::Debit, asset });
        self.push_link(position, key, amount);
        self.links.len() as u32 - 1
    }
}

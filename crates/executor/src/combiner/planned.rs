//! The deltas of holds, settlements and expiries, which take the settlement round.

use mergeledger_types::{AccountId, AssetId, Hold, Leg, ParentState, SettlementAction};

use super::{CombinedDemands, DeltaLink, WIDE_LINK_FLAG, combine_links};
use crate::delta::{Delta, DemandKind, Key, Side, merge_deltas, split_leg};
use crate::demand::{DemandClass, DemandKey};
use crate::holds::OpenHold;
use crate::message::Messages;
use crate::options::ExecutionOptions;
use crate::priority::{Rank, Tier};
use crate::worklist::Position;

/// The position and the age of a payment.
type Payment = (Position, u8);

pub struct PlannedDeltas {
    /// By link.
    keys: Vec<DemandKey>,
    links: Vec<DeltaLink>,
    wide_links: Vec<[u128; 2]>,
    /// Reused between payments.
    deltas: Vec<Delta>,
}

impl PlannedDeltas {
    pub fn with_capacity(link_count: usize) -> Self {
        Self {
            keys: Vec::with_capacity(link_count),
            links: Vec::with_capacity(link_count),
            wide_links: Vec::with_capacity(link_count / 2),
            deltas: Vec::new(),
        }
    }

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
        payment: Payment,
        action: &SettlementAction,
        parent: &ParentState,
        legs: &[Leg],
    ) -> u32 {
        let (first_link, source) = (self.links.len() as u32, (legs[0].from, legs[0].asset));
        if parent.hold.is_some() && legs.last().is_some_and(Leg::is_release) {
            self.add_debit(payment, source, DemandKind::Void, 1);
        }
        let deltas = legs.iter().copied().filter(|leg| !leg.is_release()).flat_map(split_leg);
        match (parent.hold.is_some(), matches!(action, SettlementAction::Capture { .. })) {
            (true, true) => {
                self.add_debit(payment, source, DemandKind::Capture, legs[0].amount);
                let first_netted_link = self.links.len();
                self.add_netted_deltas(payment, DemandKind::Payment, deltas.skip(1));
                self.offset_credit(payment, legs[0], first_netted_link);
            }
            (true, false) => {}
            (false, true) => self.add_netted_deltas(payment, DemandKind::Payment, deltas),
            (false, false) => self.add_netted_deltas(payment, DemandKind::Refund, deltas),
        }
        first_link
    }

    pub fn combine_demands(self, options: ExecutionOptions) -> (CombinedDemands, Messages) {
        combine_links((self.keys, self.links, self.wide_links), options)
    }

    /// Nets the `captured` leg against the credit of its payer, if a link from `first_link` on is one.
    fn offset_credit(&mut self, payment: Payment, captured: Leg, first_link: usize) {
        let key = Key { account: captured.from, side: Side::Credit, asset: captured.asset };
        let Some(index) = (first_link..self.keys.len()).find(|&it| self.keys[it].to_key() == key)
        else {
            return;
        };
        let amount = &mut self.links[index].amount;
        if *amount < WIDE_LINK_FLAG {
            self.wide_links.push([(*amount).into(); 2]);
            *amount = WIDE_LINK_FLAG + self.wide_links.len() as u64 - 1;
        }
        let [net_amount, _] = &mut self.wide_links[(*amount - WIDE_LINK_FLAG) as usize];
        let offset_amount = (*net_amount).min(captured.amount.into());
        *net_amount -= offset_amount;
        if offset_amount > 0 {
            self.add_debit(
                payment,
                (key.account, key.asset),
                DemandKind::Offset,
                offset_amount as u64,
            );
        }
    }

    fn add_debit(
        &mut self,
        payment: Payment,
        (account, asset): (AccountId, AssetId),
        kind: DemandKind,
        amount: u64,
    ) -> u32 {
        self.add_link(payment, Key { account, side: Side::Debit, asset }, kind, [amount.into(); 2]);
        self.links.len() as u32 - 1
    }

    fn add_netted_deltas(
        &mut self,
        payment: Payment,
        kind: DemandKind,
        unmerged_deltas: impl Iterator<Item = Delta>,
    ) {
        let mut deltas = std::mem::take(&mut self.deltas);
        merge_deltas(unmerged_deltas, &mut deltas);
        for &Delta { key, amount } in &deltas {
            let opposite_key = Key { side: key.side.get_opposite(), ..key };
            let opposite = deltas.iter().find(|delta| delta.key == opposite_key);
            let net_amount = amount.saturating_sub(opposite.map_or(0, |delta| delta.amount));
            self.add_link(payment, key, kind, [net_amount, amount]);
        }
        deltas.clear();
        self.deltas = deltas;
    }

    #[inline(always)]
    fn add_link(
        &mut self,
        (position, age): Payment,
        Key { account, side, asset }: Key,
        kind: DemandKind,
        amounts @ [net_amount, gross_amount]: [u128; 2],
    ) {
        #[cfg(feature = "planted-bugs")]
        let kind = crate::planted_bugs::inject_demand_kind(kind);
        let class = DemandClass::new(Rank::new(age, Tier::FIRST), asset, side).with_kind(kind);
        let mut amount = gross_amount as u64;
        if net_amount != gross_amount || gross_amount >= WIDE_LINK_FLAG.into() {
            amount = WIDE_LINK_FLAG + self.wide_links.len() as u64;
            self.wide_links.push(amounts);
        }
        self.keys.push(DemandKey { account, class });
        self.links.push(DeltaLink { position, demand_index: 0, amount });
    }
}

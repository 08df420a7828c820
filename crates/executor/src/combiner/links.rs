//! Turns payments into links: one per payment and key, with its gross and its net amount.

use mergeledger_types::{BodyView, Leg, MAX_AMOUNT, RowKind};

use crate::delta::{Delta, Key, Side, collect_deltas, merge_deltas, split_leg};
use crate::demand::{DemandClass, DemandKey};
use crate::options::ExecutionOptions;
use crate::priority::{Rank, Tier};
use crate::worklist::{Position, Worklist};

/// With netting, marks the amount of a link as an index into the wide links.
pub const WIDE_LINK_FLAG: u64 = MAX_AMOUNT + 1;

/// Links one delta of a payment to its demand.
#[derive(Clone, Copy, Default)]
pub struct DeltaLink {
    pub position: Position,
    /// Demands are numbered in order of first use, so a scan of the links reads them in order.
    pub demand_index: u32,
    /// With netting, see [`super::CombinedDemands::get_amounts`]. Otherwise gross and saturated.
    pub amount: u64,
}

/// Links that have no demand index yet.
pub struct LinkList {
    /// By link.
    pub(super) keys: Vec<DemandKey>,
    pub(super) links: Vec<DeltaLink>,
    /// The net and the gross amount of the links that are netted, or above `MAX_AMOUNT`.
    pub(super) wide_links: Vec<[u128; 2]>,
    /// By wide link, its index in `links`.
    pub(super) wide_link_indices: Vec<u32>,
    /// The indices of a payment's two links of one account. It is reused between payments.
    opposite_links: Vec<[usize; 2]>,
    has_netting: bool,
}

impl LinkList {
    pub fn new(link_count: usize, wide_link_count: usize, options: ExecutionOptions) -> Self {
        Self {
            keys: Vec::with_capacity(link_count),
            links: Vec::with_capacity(link_count),
            wide_links: Vec::with_capacity(wide_link_count),
            wide_link_indices: Vec::with_capacity(wide_link_count),
            opposite_links: Vec::new(),
            has_netting: options.has_netting(),
        }
    }

    /// Adds the links of all `payments` that are no holds or settlements.
    #[inline(never)]
    pub fn add_payments(
        &mut self,
        worklist: Worklist,
        payments: impl Iterator<Item = (Position, Tier)>,
    ) {
        let mut deltas = Vec::new();
        for (position, tier) in payments {
            let item = worklist.get_item(position);
            let class = DemandClass::from_rank(Rank::new(item.age, tier));
            match item.get_body() {
                BodyView::Plain(leg) => {
                    let [debit, credit] = split_leg(leg).map(|it| DemandKey::new(class, it.key));
                    self.keys.extend([debit, credit]);
                    self.links
                        .extend([DeltaLink { position, demand_index: 0, amount: leg.amount }; 2]);
                }
                BodyView::Transfer { legs, .. } => self.add_legs(position, class, None, legs),
                BodyView::Other(_) if item.row.get_kind() != RowKind::Other => {}
                BodyView::Other(_) => {
                    collect_deltas(item, &mut deltas);
                    for &Delta { key, amount } in &deltas {
                        self.push_link(position, DemandKey::new(class, key), amount as u64);
                    }
                }
            }
        }
    }

    /// `amount` must be at most `MAX_AMOUNT`.
    #[inline(always)]
    pub(super) fn push_link(&mut self, position: Position, key: DemandKey, amount: u64) {
        self.keys.push(key);
        self.links.push(DeltaLink { position, demand_index: 0, amount });
    }

    /// Adds the links of a payment with the credit of `credited_leg`, and both sides of `legs`. They
    /// are in the order of [`collect_deltas`]. `class` has their rank and kind.
    #[inline(always)]
    pub(super) fn add_legs(
        &mut self,
        position: Position,
        class: DemandClass,
        credited_leg: Option<&Leg>,
        legs: &[Leg],
    ) {
        let first_amount = credited_leg.map_or(0, |leg| leg.amount);
        if legs.iter().fold(first_amount, |sum, leg| sum.saturating_add(leg.amount)) > MAX_AMOUNT {
            return self.add_large_legs(position, class, credited_leg, legs);
        }
        let (first_link, mut account_bits) = (self.links.len(), 0);
        if let Some(&leg) = credited_leg {
            self.add_delta((position, first_link), class, (leg, Side::Credit), &mut account_bits);
        }
        for &leg in legs {
            self.add_delta((position, first_link), class, (leg, Side::Debit), &mut account_bits);
            self.add_delta((position, first_link), class, (leg, Side::Credit), &mut account_bits);
        }
        while let Some([first, second]) = self.opposite_links.pop() {
            let amounts = [self.links[first].amount, self.links[second].amount];
            self.widen_link(
                first,
                [amounts[0].saturating_sub(amounts[1]).into(), amounts[0].into()],
            );
            self.widen_link(
                second,
                [amounts[1].saturating_sub(amounts[0]).into(), amounts[1].into()],
            );
        }
    }

    /// `account_bits` is a filter of the accounts of the links from `first_link` on.
    #[inline(always)]
    fn add_delta(
        &mut self,
        (position, first_link): (Position, usize),
        class: DemandClass,
        (leg, side): (Leg, Side),
        account_bits: &mut u64,
    ) {
        let key = DemandKey::new(class, split_leg(leg)[side as usize].key);
        let bit = 1 << (key.account.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 58);
        if *account_bits & bit != 0 {
            let (opposite_key, mut opposite_index) = (key.to_opposite(), None);
            for (index, &other) in (first_link..).zip(&self.keys[first_link..]) {
                if other == key {
                    return self.links[index].amount += leg.amount;
                } else if other == opposite_key {
                    opposite_index = Some(index);
                }
            }
            if let Some(index) = opposite_index.filter(|_| self.has_netting) {
                self.opposite_links.push([index, self.links.len()]);
            }
        }
        *account_bits |= bit;
        self.push_link(position, key, leg.amount);
    }

    /// Like [`Self::add_legs`], with sums of 128 bits.
    #[cold]
    fn add_large_legs(
        &mut self,
        position: Position,
        class: DemandClass,
        credited_leg: Option<&Leg>,
        legs: &[Leg],
    ) {
        let (credit, mut deltas) = (credited_leg.map(|&leg| split_leg(leg)[1]), Vec::new());
        merge_deltas(
            credit.into_iter().chain(legs.iter().copied().flat_map(split_leg)),
            &mut deltas,
        );
        for &Delta { key, amount } in &deltas {
            let opposite_key = Key { side: key.side.get_opposite(), ..key };
            let opposite = deltas.iter().find(|it| it.key == opposite_key && self.has_netting);
            self.push_link(position, DemandKey::new(class, key), 0);
            let net_amount = amount.saturating_sub(opposite.map_or(0, |delta| delta.amount));
            self.widen_link(self.links.len() - 1, [net_amount, amount]);
        }
    }

    #[inline(always)]
    pub(super) fn widen_link(&mut self, index: usize, amounts: [u128; 2]) {
        self.links[index].amount = WIDE_LINK_FLAG + self.wide_links.len() as u64;
        self.wide_links.push(amounts);
        self.wide_link_indices.push(index as u32);
    }
}

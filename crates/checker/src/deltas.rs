//! What an operation asks of each account.

use std::cmp::max;

use mergeledger_types::{AccountId, AssetId, BlockNumber, Body, Leg, SupplyChange};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Side {
    Debit,
    Credit,
}

impl Side {
    pub fn get_opposite(self) -> Self {
        if self == Self::Debit { Self::Credit } else { Self::Debit }
    }
}

/// The sum of one operation's amounts for one account, side and asset. The asset and a freeze apply
/// even if all of them are 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Delta {
    pub account: AccountId,
    pub side: Side,
    pub asset: AssetId,
    /// What changes the available amount, and counts for the cap per block.
    pub amount: i128,
    /// The part of `amount` that counts for daily and monthly limits.
    pub period_amount: i128,
    /// What remains of `amount` after the operation's opposite delta, or 0.
    pub net_amount: i128,
}

/// Changes of one account's held amount.
#[derive(Clone, Copy, Debug, Default)]
pub struct HeldAmounts {
    /// Also a debit of the available amount.
    pub placed: i128,
    /// Leaves the balance.
    pub captured: i128,
    /// Becomes available.
    pub released: i128,
}

#[derive(Clone, Debug, Default)]
pub struct Deltas {
    /// Sorted by account.
    pub sides: Vec<Delta>,
    pub held: Option<(AccountId, HeldAmounts)>,
    /// The block of the hold that the operation settles.
    pub hold_block: Option<BlockNumber>,
}

impl Deltas {
    /// A settlement has none here, because its amounts depend on its parent.
    pub fn from_request(body: &Body) -> Self {
        let mut deltas = Self::default();
        match *body {
            Body::Transfer { ref legs, .. } => {
                legs.iter().for_each(|&leg| deltas.add_leg(leg, true))
            }
            Body::Mint(SupplyChange { account, asset, amount, .. }) => {
                deltas.add_amount((account, Side::Credit, asset), amount, true)
            }
            Body::Burn(SupplyChange { account, asset, amount, .. }) => {
                deltas.add_amount((account, Side::Debit, asset), amount, true)
            }
            // A sweep asks for no amount. The module `sweeps` checks the one that it got.
            Body::Sweep(ref sweep) => deltas.add_leg(sweep.to_leg(0), false),
            Body::Hold(ref hold) => {
                deltas.add_amount((hold.from, Side::Debit, hold.asset), hold.amount, true);
                let amounts = HeldAmounts { placed: hold.amount.into(), ..HeldAmounts::default() };
                deltas.held = Some((hold.from, amounts));
            }
            Body::Settlement(_)
            | Body::CreateAccount { .. }
            | Body::OpenAccount(_)
            | Body::UpdateAccount { .. }
            | Body::Cancel => {}
        }
        deltas.merge_sides()
    }

    pub fn add_leg(&mut self, Leg { from, to, amount, asset }: Leg, counts_for_periods: bool) {
        self.add_amount((from, Side::Debit, asset), amount, counts_for_periods);
        self.add_amount((to, Side::Credit, asset), amount, counts_for_periods);
    }

    pub fn add_amount(
        &mut self,
        (account, side, asset): (AccountId, Side, AssetId),
        amount: u64,
        counts_for_periods: bool,
    ) {
        let amount = amount.into();
        let period_amount = if counts_for_periods { amount } else { 0 };
        self.sides.push(Delta { account, side, asset, amount, period_amount, net_amount: 0 });
    }

    /// Sums the added amounts by key, and nets them.
    pub fn merge_sides(mut self) -> Self {
        let deltas = &mut self.sides;
        deltas.sort_unstable();
        deltas.dedup_by(|next, kept| {
            let is_same_key =
                (next.account, next.side, next.asset) == (kept.account, kept.side, kept.asset);
            if is_same_key {
                kept.amount += next.amount;
                kept.period_amount += next.period_amount;
            }
            is_same_key
        });
        for index in 0..deltas.len() {
            let Delta { account, side, asset, amount, .. } = deltas[index];
            let is_opposite = |other: &&Delta| {
                (other.account, other.asset) == (account, asset) && other.side != side
            };
            let offset = deltas.iter().find(is_opposite).map_or(0, |other| other.amount);
            deltas[index].net_amount = max(amount - offset, 0);
        }
        self
    }

    /// Returns the allowance that the operation's own capture or release gives to a side of `account`.
    pub fn get_freed_amount(&self, account: AccountId, side: Side) -> i128 {
        let held = self.held.filter(|held| held.0 == account);
        held.map_or(0, |held| held.1.get_freed_amount(side))
    }
}

impl HeldAmounts {
    pub fn add_amounts(&mut self, other: Self) {
        self.placed += other.placed;
        self.captured += other.captured;
        self.released += other.released;
    }

    /// A release widens the distance to the floor, and a capture that to the ceiling.
    pub fn get_freed_amount(&self, side: Side) -> i128 {
        if side == Side::Debit { self.released } else { self.captured }
    }
}

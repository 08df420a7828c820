//! The replayed state of one account.

use std::cmp::{max, min};

use mergeledger_types::{Account, AssetId, Limits, LimitsPatch, PeriodLimits, PeriodUsage};

use crate::deltas::Side;
use crate::periods::{BlockTime, Bounds, Unit, UsageState, has_limit};

/// A history does not show the order of two updates of one account in one block, so the limits
/// are a range. Commits are checked against its loosest end, and refusals against its strictest.
/// The loosest end has the lowest UTC offset.
#[derive(Clone, Debug)]
pub struct AccountState {
    pub asset: AssetId,
    /// Includes `held`.
    pub balance: i128,
    pub held: i128,
    pub reference: u128,
    pub loosest: Limits,
    pub strictest: Limits,
    /// `None` if the account certainly has no daily or monthly limit.
    usage: Option<Box<UsageState>>,
}

/// What one side of an account allows in one block.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    pub is_frozen: bool,
    /// The snapshot's distance from the available amount to the floor, or from the balance to the ceiling.
    pub balance_margin: i128,
    pub cap: i128,
}

impl AccountState {
    /// `time` is that of the block at which `account` was read or created.
    pub fn new(account: Account, time: BlockTime) -> Self {
        let Account { asset, balance, held, limits, reference, period_usage, .. } = account;
        let create_usage = || UsageState::new(limits.periods, &period_usage, time).into();
        Self {
            asset,
            balance: balance.into(),
            held: held.into(),
            reference,
            loosest: limits,
            strictest: limits,
            usage: has_limit(&limits.periods).then(create_usage),
        }
    }

    pub fn compute_allowance(&self, limits: &Limits, side: Side) -> Allowance {
        let (is_frozen, balance_margin, cap) = match side {
            Side::Debit => (
                limits.debits_frozen,
                self.balance - self.held - i128::from(limits.floor),
                limits.debit_cap_per_block,
            ),
            Side::Credit => (
                limits.credits_frozen,
                i128::from(limits.ceiling) - self.balance,
                limits.credit_cap_per_block,
            ),
        };
        Allowance { is_frozen, balance_margin, cap: cap.map_or(i128::MAX, i128::from) }
    }

    /// The fields that `patch` keeps admit the account already.
    pub fn admits_patch(&self, patch: &LimitsPatch) -> bool {
        patch.floor.is_none_or(|floor| i128::from(floor) <= self.balance - self.held)
            && patch.ceiling.is_none_or(|ceiling| self.balance <= i128::from(ceiling))
    }

    /// Applies all patches that one block committed, in an unknown order.
    pub fn apply_patches(&mut self, patches: &[LimitsPatch], time: BlockTime) {
        let (old_loosest, old_strictest) = (self.loosest, self.strictest);
        // Each field ends with the value of one of the patches that name it. So it is enough to
        // apply each patch once more, as the last one.
        let apply_all = |limits| patches.iter().fold(limits, Limits::apply_patch);
        let (loosest, strictest) = (apply_all(self.loosest), apply_all(self.strictest));
        let iter_results =
            |limits: Limits| patches.iter().map(move |patch| limits.apply_patch(patch));
        self.loosest =
            iter_results(loosest).fold(loosest, |left, right| order_limits(left, right).0);
        self.strictest =
            iter_results(strictest).fold(strictest, |left, right| order_limits(left, right).1);
        let limits = Bounds { min: self.loosest.periods, max: self.strictest.periods };
        let mut usage = self.compute_usage(time).unwrap_or_else(|| {
            let unlimited = PeriodLimits::new([None; 4], limits.min.utc_offset_seconds);
            UsageState::new(unlimited, &PeriodUsage::default(), time)
        });
        if patches.len() > 1 {
            // Between two updates, each field has its old value or that of a patch.
            let min = order_limits(old_loosest, self.loosest).0.periods;
            let max = order_limits(old_strictest, self.strictest).1.periods;
            usage.change_limits(Bounds { min, max }, time);
        }
        usage.change_limits(limits, time);
        self.usage = has_limit(&limits.max).then(|| usage.into());
    }

    /// Returns the usage at `time`, if the account may have a daily or monthly limit.
    pub fn advance_usage(&mut self, time: BlockTime) -> Option<&mut UsageState> {
        let usage = self.usage.as_deref_mut()?;
        *usage = usage.advance_time(time);
        Some(usage)
    }

    /// Returns what the period limits of `side` allow at the start of a block.
    pub fn compute_period_remainder(
        &self,
        side: Side,
        unit: Unit,
        time: BlockTime,
    ) -> Bounds<i128> {
        let unlimited = Bounds { min: i128::MAX, max: i128::MAX };
        self.compute_usage(time).map_or(unlimited, |usage| usage.compute_remainder(side, unit))
    }

    fn compute_usage(&self, time: BlockTime) -> Option<UsageState> {
        self.usage.as_ref().map(|usage| usage.advance_time(time))
    }

    pub fn matches_account(&self, account: &Account, time: BlockTime) -> bool {
        let Account { asset, balance, held, limits, reference, period_usage, .. } = *account;
        (self.asset, self.balance, self.held, self.reference)
            == (asset, balance.into(), held.into(), reference)
            && order_limits(self.loosest, limits).0 == self.loosest
            && order_limits(self.strictest, limits).1 == self.strictest
            && match self.compute_usage(time) {
                Some(usage) => usage.matches_usage(&period_usage),
                None => period_usage == PeriodUsage::default(),
            }
    }

    /// Narrows each range to the value of a matching read.
    pub fn adopt_read(&mut self, account: &Account, time: BlockTime) {
        (self.loosest, self.strictest) = (account.limits, account.limits);
        self.usage.take_if(|_| !has_limit(&account.limits.periods));
        if let Some(usage) = self.advance_usage(time) {
            usage.adopt_read(account.limits.periods, &account.period_usage);
        }
    }
}

/// Returns the looser value of each field, and the stricter one.
fn order_limits(left: Limits, right: Limits) -> (Limits, Limits) {
    (combine_limits(left, right, End::Loosest), combine_limits(left, right, End::Strictest))
}

#[derive(Clone, Copy, PartialEq)]
enum End {
    Loosest,
    Strictest,
}

impl End {
    /// For a field whose higher values are stricter.
    fn select_lower_bound<T: Ord>(self, left: T, right: T) -> T {
        if self == Self::Loosest { min(left, right) } else { max(left, right) }
    }

    fn select_upper_bound<T: Ord>(self, left: T, right: T) -> T {
        if self == Self::Loosest { max(left, right) } else { min(left, right) }
    }

    fn select_cap<T: Ord>(self, left: Option<T>, right: Option<T>) -> Option<T> {
        self.select_upper_bound((left.is_none(), left), (right.is_none(), right)).1
    }
}

fn combine_limits(left: Limits, right: Limits, end: End) -> Limits {
    let periods = [left.periods, right.periods];
    let ([caps, other_caps], [counts, other_counts]) =
        (periods.map(|it| it.get_caps()), periods.map(|it| it.get_count_limits()));
    let periods = PeriodLimits::new(
        std::array::from_fn(|index| end.select_cap(caps[index], other_caps[index])),
        end.select_lower_bound(periods[0].utc_offset_seconds, periods[1].utc_offset_seconds),
    )
    .with_count_limits([0, 1].map(|index| end.select_cap(counts[index], other_counts[index])));
    Limits {
        floor: end.select_lower_bound(left.floor, right.floor),
        ceiling: end.select_upper_bound(left.ceiling, right.ceiling),
        debit_cap_per_block: end.select_cap(left.debit_cap_per_block, right.debit_cap_per_block),
        credit_cap_per_block: end.select_cap(left.credit_cap_per_block, right.credit_cap_per_block),
        debits_frozen: end.select_lower_bound(left.debits_frozen, right.debits_frozen),
        credits_frozen: end.select_lower_bound(left.credits_frozen, right.credits_frozen),
        periods,
    }
}

//! The planner's share of daily and monthly limits. It assumes that no period ends during a window.

use mergeledger_types::Account;

/// The period limits of one side of an account.
#[derive(Default)]
pub(super) struct PeriodPlan {
    /// What the lower cap still allows, in file order.
    pub remainder: Option<u64>,
    /// The part of `remainder` that refused payments need, so that they keep their reason.
    pub held_amount: u64,
    /// What the count limit still allows, in file order.
    pub remaining_count: Option<u32>,
    /// Whether refused payments need one of `remaining_count`, so that they keep their reason.
    pub is_count_held: bool,
}

impl PeriodPlan {
    /// Returns the lowest remainder at which `amount` is not refused for these caps, if the present
    /// remainder reaches it. A refusal names the lower of the remainder and `block_cap`.
    pub fn find_needed_remainder(&self, amount: u128, block_cap: Option<u64>) -> Option<u64> {
        let Some(remainder) = self.remainder else { return Some(0) };
        let needed = block_cap.map_or(amount, |cap| amount.min(u128::from(cap) + 1));
        (needed <= remainder.into()).then_some(needed as u64)
    }

    pub fn has_limit(&self) -> bool {
        self.remainder.is_some() || self.remaining_count.is_some()
    }

    pub fn uses_held_allowance(&self, amount: u128) -> bool {
        self.remainder.is_some_and(|remainder| amount > (remainder - self.held_amount).into())
            || self.is_count_held && self.remaining_count == Some(1)
    }

    /// Returns whether refused payments held any allowance.
    pub fn release_held_allowance(&mut self) -> bool {
        (std::mem::take(&mut self.held_amount) > 0) | std::mem::take(&mut self.is_count_held)
    }

    /// Requires that the limits admit a payment of `amount`.
    pub fn add_payment(&mut self, amount: u128) {
        self.remainder = self.remainder.map(|remainder| remainder - amount as u64);
        self.remaining_count = self.remaining_count.map(|count| count - 1);
    }
}

/// An account's period usage, plus the planned windows' rows that it lacks.
#[derive(Clone, Copy)]
pub(super) struct PeriodProjection {
    pub day: i32,
    /// By side. `u64::MAX` without a cap.
    pub remainders: [u64; 2],
    /// By side. `u32::MAX` without a count limit.
    pub remaining_counts: [u32; 2],
}

impl PeriodProjection {
    pub fn new(day: i32, plans: [&PeriodPlan; 2]) -> Self {
        Self {
            day,
            remainders: plans.map(|plan| plan.remainder.unwrap_or(u64::MAX)),
            remaining_counts: plans.map(|plan| plan.remaining_count.unwrap_or(u32::MAX)),
        }
    }

    pub fn encode_bytes(self) -> [u8; 32] {
        let counts =
            u64::from(self.remaining_counts[1]) << 32 | u64::from(self.remaining_counts[0]);
        let words = [self.day as u64, self.remainders[0], self.remainders[1], counts];
        words.map(u64::to_le_bytes).as_flattened().try_into().expect("four words have 32 bytes")
    }

    pub fn decode_bytes(bytes: [u8; 32]) -> Self {
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let remaining_counts = [get_word(3) as u32, (get_word(3) >> 32) as u32];
        Self { day: get_word(0) as i32, remainders: [get_word(1), get_word(2)], remaining_counts }
    }
}

/// Returns the plan of each side. A projection of an earlier day is outdated.
pub(super) fn create_period_plans(
    account: &Account,
    projection: Option<PeriodProjection>,
) -> [PeriodPlan; 2] {
    let (limits, usage) = (&account.limits.periods, &account.period_usage);
    let projection = projection.filter(|projection| projection.day == usage.day);
    [0, 1].map(|side| {
        let get_remainder = |index: usize| {
            Some(limits.get_caps()[index]?.saturating_sub(usage.get_amounts()[index]))
        };
        let remainder = [side, side + 2].into_iter().filter_map(get_remainder).min();
        let count = limits.get_count_limits()[side]
            .map(|limit| limit.saturating_sub(usage.get_counts()[side]));
        let (max_remainder, max_count) = projection
            .map_or((u64::MAX, u32::MAX), |it| (it.remainders[side], it.remaining_counts[side]));
        PeriodPlan {
            remainder: remainder.map(|remainder| remainder.min(max_remainder)),
            remaining_count: count.map(|count| count.min(max_count)),
            ..PeriodPlan::default()
        }
    })
}

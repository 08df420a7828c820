//! The planner's share of daily and monthly limits. It assumes that no period ends during a window.

use mergeledger_types::{Account, compute_restored_amounts};

use super::DEBIT;

/// The period limits of one side of an account. Arrays have the day's value, and then the month's.
#[derive(Default)]
pub(super) struct PeriodPlan {
    caps: [Option<u64>; 2],
    /// In file order.
    used_amounts: [u64; 2],
    /// See [`mergeledger_types::PeriodUsage::compute_debit_starts`]. `None` for credits.
    debit_starts: [Option<u64>; 2],
    /// The part of the remainder that releases restore, and that no stage has waited for yet.
    pending_amount: u64,
    /// The part of the remainder that refused payments need, so that they keep their reason.
    pub held_amount: u64,
    /// What the count limit still allows, in file order.
    pub remaining_count: Option<u32>,
    /// Whether refused payments need one of `remaining_count`, so that they keep their reason.
    pub is_count_held: bool,
}

impl PeriodPlan {
    /// Returns what the lower cap still allows, in file order.
    pub fn compute_remainder(&self) -> Option<u64> {
        let caps = self.caps.into_iter().zip(self.used_amounts);
        caps.filter_map(|(cap, used_amount)| Some(cap?.saturating_sub(used_amount))).min()
    }

    /// Returns the lowest remainder at which `amount` is not refused for these caps, if the present
    /// remainder reaches it. A refusal names the lower of the remainder and `block_cap`.
    pub fn find_needed_remainder(&self, amount: u128, block_cap: Option<u64>) -> Option<u64> {
        let Some(remainder) = self.compute_remainder() else { return Some(0) };
        let needed = block_cap.map_or(amount, |cap| amount.min(u128::from(cap) + 1));
        (needed <= remainder.into()).then_some(needed as u64)
    }

    pub fn has_limit(&self) -> bool {
        self.caps != [None; 2] || self.remaining_count.is_some()
    }

    pub fn uses_held_allowance(&self, amount: u128) -> bool {
        self.exceeds_safe_remainder(amount + u128::from(self.held_amount))
            || self.is_count_held && self.remaining_count == Some(1)
    }

    fn exceeds_safe_remainder(&self, amount: u128) -> bool {
        self.compute_remainder().is_some_and(|it| amount > (it - self.pending_amount).into())
    }

    /// Returns whether `amount` needs the pending releases. The caller must then wait for them.
    pub fn take_pending_amount(&mut self, amount: u128) -> bool {
        self.exceeds_safe_remainder(amount) && std::mem::take(&mut self.pending_amount) > 0
    }

    /// Returns whether refused payments held any allowance.
    pub fn release_held_allowance(&mut self) -> bool {
        (std::mem::take(&mut self.held_amount) > 0) | std::mem::take(&mut self.is_count_held)
    }

    /// Requires that the limits admit a payment of `amount`.
    pub fn add_payment(&mut self, amount: u128) {
        for (used_amount, cap) in self.used_amounts.iter_mut().zip(self.caps) {
            *used_amount += cap.map_or(0, |_| amount as u64);
        }
        self.remaining_count = self.remaining_count.map(|count| count - 1);
    }

    /// Releases `amount` of a hold whose block has the time `placed_at_micros`.
    pub fn add_release(&mut self, amount: u64, placed_at_micros: u64) {
        let previous_remainder = self.compute_remainder().unwrap_or(0);
        subtract_release(&mut self.used_amounts, self.debit_starts, amount, placed_at_micros);
        self.pending_amount += self.compute_remainder().unwrap_or(0) - previous_remainder;
    }
}

fn subtract_release(
    used_amounts: &mut [u64; 2],
    debit_starts: [Option<u64>; 2],
    amount: u64,
    placed_at_micros: u64,
) {
    let restored_amounts = compute_restored_amounts(amount, placed_at_micros, debit_starts);
    *used_amounts = [0, 1].map(|index| used_amounts[index].saturating_sub(restored_amounts[index]));
}

/// An account's period usage, plus the planned windows' rows that it lacks.
#[derive(Clone, Copy)]
pub(super) struct PeriodProjection {
    day: i32,
    /// By side, and then like [`PeriodPlan::used_amounts`].
    used_amounts: [[u64; 2]; 2],
    /// By side. `u32::MAX` without a count limit.
    remaining_counts: [u32; 2],
    debit_starts: [Option<u64>; 2],
}

impl PeriodProjection {
    pub fn new(day: i32, plans: [&PeriodPlan; 2]) -> Self {
        Self {
            day,
            used_amounts: plans.map(|plan| plan.used_amounts),
            remaining_counts: plans.map(|plan| plan.remaining_count.unwrap_or(u32::MAX)),
            debit_starts: plans[DEBIT].debit_starts,
        }
    }

    /// `is_counted` is false for the further postings of a payment.
    pub fn add_payment(&mut self, side: usize, amount: u64, is_counted: bool) {
        self.used_amounts[side] = self.used_amounts[side].map(|it| it.saturating_add(amount));
        self.remaining_counts[side] = self.remaining_counts[side].saturating_sub(is_counted.into());
    }

    /// Like [`PeriodPlan::add_release`].
    pub fn add_release(&mut self, amount: u64, placed_at_micros: u64) {
        subtract_release(
            &mut self.used_amounts[DEBIT],
            self.debit_starts,
            amount,
            placed_at_micros,
        );
    }

    pub fn encode_bytes(self) -> [u8; 64] {
        let counts =
            u64::from(self.remaining_counts[1]) << 32 | u64::from(self.remaining_counts[0]);
        // No start is 0.
        let starts = self.debit_starts.map(|start| start.unwrap_or(0));
        let pairs = [[self.day as u64, counts], self.used_amounts[0], self.used_amounts[1], starts];
        let bytes = pairs.map(|pair| pair.map(u64::to_le_bytes));
        bytes.as_flattened().as_flattened().try_into().expect("eight words have 64 bytes")
    }

    pub fn decode_bytes(bytes: [u8; 64]) -> Self {
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Self {
            day: get_word(0) as i32,
            remaining_counts: [get_word(1) as u32, (get_word(1) >> 32) as u32],
            used_amounts: [[2, 3], [4, 5]].map(|indices| indices.map(get_word)),
            debit_starts: [6, 7].map(|index| Some(get_word(index)).filter(|&start| start > 0)),
        }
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
        let indices = [side, side + 2];
        let count = limits.get_count_limits()[side]
            .map(|limit| limit.saturating_sub(usage.get_counts()[side]));
        let (used_amounts, max_count) = match projection {
            Some(projection) => (projection.used_amounts[side], projection.remaining_counts[side]),
            None => (indices.map(|index| usage.get_amounts()[index]), u32::MAX),
        };
        PeriodPlan {
            caps: indices.map(|index| limits.get_caps()[index]),
            used_amounts,
            debit_starts: if side == DEBIT {
                usage.compute_debit_starts(limits)
            } else {
                [None; 2]
            },
            remaining_count: count.map(|count| count.min(max_count)),
            ..PeriodPlan::default()
        }
    })
}

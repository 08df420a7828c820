//! The planner's share of daily and monthly caps. It assumes that no period ends during a window.

use mergeledger_types::Account;

/// The period caps of one side of an account.
#[derive(Default)]
pub(super) struct PeriodPlan {
    /// What the lower cap still allows, in file order.
    pub remainder: Option<u64>,
    /// The part of `remainder` that refused payments need, so that they keep their reason.
    pub held_amount: u64,
}

impl PeriodPlan {
    /// Returns the lowest remainder at which `amount` is not refused for these caps, if the present
    /// remainder reaches it. A refusal names the lower of the remainder and `block_cap`.
    pub fn find_needed_remainder(&self, amount: u128, block_cap: Option<u64>) -> Option<u64> {
        let Some(remainder) = self.remainder else { return Some(0) };
        let needed = block_cap.map_or(amount, |cap| amount.min(u128::from(cap) + 1));
        (needed <= remainder.into()).then_some(needed as u64)
    }

    pub fn uses_held_amount(&self, amount: u128) -> bool {
        self.remainder.is_some_and(|remainder| amount > (remainder - self.held_amount).into())
    }
}

/// An account's period usage, plus the planned windows' rows that it lacks.
#[derive(Clone, Copy)]
pub(super) struct PeriodProjection {
    pub day: i32,
    /// By side. `u64::MAX` without a cap.
    pub remainders: [u64; 2],
}

impl PeriodProjection {
    pub fn encode_bytes(self) -> [u8; 24] {
        let words = [self.day as u64, self.remainders[0], self.remainders[1]];
        words.map(u64::to_le_bytes).as_flattened().try_into().expect("three words have 24 bytes")
    }

    pub fn decode_bytes(bytes: [u8; 24]) -> Self {
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Self { day: get_word(0) as i32, remainders: [get_word(1), get_word(2)] }
    }
}

/// Returns the remainder of each side. A projection of an earlier day is outdated.
pub(super) fn compute_remainders(
    account: &Account,
    projection: Option<PeriodProjection>,
) -> [Option<u64>; 2] {
    let (caps, amounts) = (account.limits.periods.get_caps(), account.period_usage.get_amounts());
    let projection = projection.filter(|projection| projection.day == account.period_usage.day);
    [0, 1].map(|side| {
        let get_remainder = |index: usize| Some(caps[index]?.saturating_sub(amounts[index]));
        let remainder = [side, side + 2].into_iter().filter_map(get_remainder).min()?;
        Some(projection.map_or(remainder, |projection| remainder.min(projection.remainders[side])))
    })
}

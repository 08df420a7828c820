//! What a staged block has taken from each account of its owner.

use std::collections::BTreeMap;

use mergeledger_types::Account;

use crate::delta::{DemandKind, Limit, Side};
use crate::release::held_changes::HeldChange;
use crate::table::AccountIndex;

/// Exceeds every sum of a block's demands.
const ABSENT_CAP: i128 = i128::MAX / 2;

/// A block writes and reads one for each account that it touches, so it is small.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub account_index: AccountIndex,
    /// The demands and all other records about the account.
    pub entry_count: u32,
    /// Gross reservations less releases, by side. It saturates; see [`LargeAmounts`].
    pub used_amounts: [u64; 2],
}

/// The exact value of each used amount that is saturated in its [`Usage`].
#[derive(Default)]
pub struct LargeAmounts(BTreeMap<(AccountIndex, Side), u128>);

/// The rest of an account's usage. Only a count limit, a refund, a hold or a sweep needs one.
#[derive(Clone, Copy, Debug, Default)]
pub struct UsageExtension {
    /// By side, the part of the gross amount that counts for no period.
    pub exempt_amounts: [u128; 2],
    /// By side, the part of `exempt_amounts` that sweeps took.
    pub swept_amounts: [u64; 2],
    /// The part of the gross debits that new holds took.
    pub placed_amount: u128,
    pub captured_amount: u128,
    /// The sum of the deltas of [`DemandKind::Offset`].
    pub offset_amount: u128,
    /// The deltas that count for periods, on each side that has a count limit.
    pub counts: [Option<u64>; 2],
    pub held_change: HeldChange,
}

/// All that a block has taken from an account.
#[derive(Clone, Copy, Debug, Default)]
pub struct UsedAmounts {
    /// By side. New holds are debits in it, but captures of holds are not.
    pub gross: [u128; 2],
    pub extension: UsageExtension,
}

/// The extensions of an owner's usages.
#[derive(Default)]
pub struct UsageExtensions {
    /// By usage index: 0, or 1 + an index into `extensions`.
    numbers: Vec<u32>,
    extensions: Vec<UsageExtension>,
}

impl UsageExtensions {
    #[inline(always)]
    pub fn find_extension(&self, usage_index: usize) -> Option<&UsageExtension> {
        Some(&self.extensions[self.numbers.get(usage_index)?.checked_sub(1)? as usize])
    }

    #[inline(always)]
    pub fn find_extension_mut(&mut self, usage_index: usize) -> Option<&mut UsageExtension> {
        Some(&mut self.extensions[self.numbers.get(usage_index)?.checked_sub(1)? as usize])
    }

    /// Avoids all reallocations for the first `usage_count` usages.
    pub fn reserve_extensions(&mut self, usage_count: usize) {
        self.numbers.resize(usage_count.max(self.numbers.len()), 0);
        self.extensions.reserve(usage_count.saturating_sub(self.extensions.len()));
    }

    pub fn get_capacity(&self) -> usize {
        self.extensions.capacity()
    }

    #[inline(always)]
    pub fn get_or_insert_extension(&mut self, usage_index: usize) -> &mut UsageExtension {
        if usage_index >= self.numbers.len() {
            std::hint::cold_path();
            self.numbers.resize((usage_index + 1).next_power_of_two(), 0);
        }
        let number = &mut self.numbers[usage_index];
        if *number == 0 {
            self.extensions.push(UsageExtension::EMPTY);
            *number = self.extensions.len() as u32;
        }
        &mut self.extensions[*number as usize - 1]
    }
}

impl UsageExtension {
    pub const EMPTY: Self = Self {
        exempt_amounts: [0; 2],
        swept_amounts: [0; 2],
        placed_amount: 0,
        captured_amount: 0,
        offset_amount: 0,
        counts: [None; 2],
        held_change: HeldChange { released: 0, restored: [0; 2] },
    };

    /// Returns the amount that deltas of `kind` add to, besides the gross amount.
    #[inline(always)]
    pub fn find_amount_mut(&mut self, kind: DemandKind, side: Side) -> Option<&mut u128> {
        match kind {
            DemandKind::Refund => Some(&mut self.exempt_amounts[side as usize]),
            DemandKind::Hold => Some(&mut self.placed_amount),
            DemandKind::Offset => Some(&mut self.offset_amount),
            DemandKind::Capture => Some(&mut self.captured_amount),
            DemandKind::Payment | DemandKind::Void => None,
        }
    }

    /// Returns the part of the gross amount of `side` that refunds, sweeps and holds have reserved.
    pub fn sum_gross_parts(&self, side: Side) -> u128 {
        self.exempt_amounts[side as usize]
            + if side == Side::Debit { self.placed_amount } else { 0 }
    }

    /// Takes back `count` deltas of the gross `amount`. Returns `None` if they were not reserved.
    #[inline]
    pub fn subtract_deltas(
        &mut self,
        kind: DemandKind,
        side: Side,
        amount: u128,
        count: u32,
    ) -> Option<()> {
        if let Some(sum) = self.find_amount_mut(kind, side) {
            *sum = sum.checked_sub(amount)?;
        }
        if let Some(sum) = &mut self.counts[side as usize]
            && kind.counts_for_periods()
        {
            *sum = sum.checked_sub(count.into())?;
        }
        Some(())
    }
}

impl UsedAmounts {
    /// Returns what the block has taken from each limit of `side`. That of the headroom is net, and
    /// omits the settlements of holds, so the next block is the first in which another payment can use what they free.
    #[inline(always)]
    pub fn compute_limit_amounts(&self, side: Side) -> [i128; Limit::COUNT] {
        let Self { gross: [debits, credits], ref extension } = *self;
        let net = match side {
            Side::Debit => debits.cast_signed() - credits.cast_signed(),
            Side::Credit => {
                (credits + extension.placed_amount).cast_signed()
                    - (debits + extension.offset_amount).cast_signed()
            }
        };
        let gross = self.gross[side as usize].cast_signed();
        let counted = gross - extension.exempt_amounts[side as usize].cast_signed();
        [net, gross, counted, extension.counts[side as usize].unwrap_or(0).into()]
    }

    /// Returns whether `account` holds what the block captures and releases, and permits the captures.
    pub fn are_settlements_valid(&self, account: &Account) -> bool {
        let UsageExtension { captured_amount, held_change, .. } = self.extension;
        captured_amount + u128::from(held_change.released) <= account.held.into()
            && held_change.restored.iter().all(|&amount| amount <= held_change.released)
            && (captured_amount == 0 || !account.limits.debits_frozen)
    }

    /// Returns what each limit of `side` still allows. `account` is as of the start of the block.
    #[inline(always)]
    pub fn compute_unused_allowances(&self, account: &Account, side: Side) -> [i128; Limit::COUNT] {
        let (limits, used_amounts) = (&account.limits, self.compute_limit_amounts(side));
        let (is_frozen, low, high) = match side {
            Side::Debit => (limits.debits_frozen, limits.floor, account.get_available()),
            Side::Credit => (limits.credits_frozen, account.balance, limits.ceiling),
        };
        Limit::ALL.map(|limit| {
            let allowance = match limit {
                Limit::Headroom => i128::from(high) - i128::from(low),
                Limit::Cap if is_frozen => 0,
                _ => limit.compute_cap(account, side).map_or(ABSENT_CAP, i128::from),
            };
            allowance - used_amounts[limit as usize]
        })
    }
}

impl Usage {
    #[inline(always)]
    pub fn get_amount(&self, side: Side, large_amounts: &LargeAmounts) -> u128 {
        match self.used_amounts[side as usize] {
            u64::MAX => large_amounts.get_amount(self.account_index, side),
            amount => amount.into(),
        }
    }

    #[inline(always)]
    pub fn get_amounts(&self, large_amounts: &LargeAmounts) -> [u128; 2] {
        [self.get_amount(Side::Debit, large_amounts), self.get_amount(Side::Credit, large_amounts)]
    }

    #[inline(always)]
    pub fn set_amount(&mut self, side: Side, amount: u128, large_amounts: &mut LargeAmounts) {
        self.used_amounts[side as usize] = if amount < u64::MAX.into() {
            amount as u64
        } else {
            large_amounts.set_amount(self.account_index, side, amount);
            u64::MAX
        };
    }
}

impl LargeAmounts {
    #[cold]
    #[inline(never)]
    fn get_amount(&self, account_index: AccountIndex, side: Side) -> u128 {
        self.0[&(account_index, side)]
    }

    #[cold]
    #[inline(never)]
    fn set_amount(&mut self, account_index: AccountIndex, side: Side, amount: u128) {
        self.0.insert((account_index, side), amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_are_exact_on_both_sides_of_saturation() {
        let (mut usage, mut large_amounts) = (Usage::default(), LargeAmounts::default());
        let limit = u128::from(u64::MAX);
        usage.set_amount(Side::Credit, limit + 7, &mut large_amounts);
        for amount in [limit - 1, limit, limit + 1, 5, limit, 1 << 100] {
            usage.set_amount(Side::Debit, amount, &mut large_amounts);
            assert_eq!(usage.get_amounts(&large_amounts), [amount, limit + 7]);
        }
    }
}

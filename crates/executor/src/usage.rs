//! What a staged block has taken from each account of its owner.

use std::collections::BTreeMap;

use crate::delta::Side;
use crate::table::AccountIndex;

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

//! What a staged block has taken from each account of its owner.

use std::collections::BTreeMap;

use mergeledger_types::Account;

use crate::delta::{DemandKind, Limit, Side};
use crate::demand::{ReceivedClass, ReceivedDemand};
use crate::release::Release;
use crate::release::held_changes::HeldChange;
use crate::table::{AccountIndex, prefetch_lines, prefetch_value};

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

/// The rest of an account's usage. Only period limits, refunds, holds and sweeps need one.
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
    /// By side, the deltas that count for periods. `None` unless [`UsageExtensions::is_counting`].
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

/// The short form of a [`UsageExtension`], which has what most accounts of a wallet ledger need.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct BasicExtension {
    placed_amount: u64,
    captured_amount: u64,
    counts: [u32; 2],
    /// 0, or 1 + the index of the long form. The extension is the sum of both forms.
    number: u32,
}

/// The fields of an extension that affect a basic account.
#[derive(Clone, Copy, Debug, Default)]
pub struct NarrowExtension {
    pub placed_amount: u64,
    pub captured_amount: u64,
    pub released_amount: u64,
    /// The part of `released_amount` that the day's debits count.
    pub restored_amount: u64,
    /// The part of the gross debits that counts for no period.
    pub exempt_amount: u64,
    pub debit_count: u32,
}

/// The extensions of an owner's usages.
#[derive(Default)]
pub struct UsageExtensions {
    /// By usage index. It is empty in a block of plain payments.
    basic: Vec<BasicExtension>,
    long_forms: Vec<UsageExtension>,
    is_counting: bool,
}

impl UsageExtensions {
    pub fn is_empty(&self) -> bool {
        self.basic.is_empty()
    }

    /// Returns whether the extensions cover all reservations. Otherwise those have only plain payments,
    /// and no count limit.
    #[inline(always)]
    pub fn is_counting(&self) -> bool {
        self.is_counting
    }

    /// Must precede the reservations of each pass, if it precedes any.
    pub fn start_counting(&mut self, usage_count: usize) {
        // Sweeps and updates add usages later.
        self.basic.reserve_exact(usage_count + usage_count / 8 - self.basic.len());
        self.basic.resize(usage_count, BasicExtension::default());
        self.long_forms.reserve(usage_count / 5);
        self.is_counting = true;
    }

    #[inline(always)]
    fn get_basic(&self, usage_index: usize) -> BasicExtension {
        self.basic.get(usage_index).copied().unwrap_or_default()
    }

    /// Returns `None` if a field does not fit.
    #[inline(always)]
    pub fn find_narrow(&self, usage_index: usize) -> Option<NarrowExtension> {
        let BasicExtension { placed_amount, captured_amount, counts: [debit_count, _], number } =
            self.get_basic(usage_index);
        let basic =
            NarrowExtension { placed_amount, captured_amount, debit_count, ..Default::default() };
        let Some(index) = number.checked_sub(1) else { return Some(basic) };
        let long_form = &self.long_forms[index as usize];
        let add_amounts = |narrow: u64, wide: u128| narrow.checked_add(wide.try_into().ok()?);
        Some(NarrowExtension {
            placed_amount: add_amounts(placed_amount, long_form.placed_amount)?,
            captured_amount: add_amounts(captured_amount, long_form.captured_amount)?,
            released_amount: long_form.held_change.released,
            restored_amount: long_form.held_change.restored[0],
            exempt_amount: long_form.exempt_amounts[0].try_into().ok()?,
            debit_count: debit_count
                .checked_add(long_form.counts[0].unwrap_or(0).try_into().ok()?)?,
        })
    }

    /// Loads them in order, which costs less than the later loads in the order of the table.
    pub fn load_long_forms(&self) {
        let load_words = |it: &UsageExtension| {
            it.placed_amount as u64 ^ it.exempt_amounts[0] as u64 ^ it.held_change.released
        };
        std::hint::black_box(self.long_forms.iter().map(load_words).fold(0, u64::wrapping_add));
    }

    #[inline(always)]
    pub fn prefetch_basic(&self, usage_index: usize) {
        self.basic.get(usage_index).into_iter().for_each(prefetch_value);
    }

    #[inline(always)]
    pub fn prefetch_long_form(&self, usage_index: usize) {
        let index = (self.get_basic(usage_index).number as usize).wrapping_sub(1);
        self.long_forms.get(index).into_iter().for_each(prefetch_lines);
    }

    /// Returns `None`, and changes nothing, if `demand` needs the long form.
    #[inline(always)]
    pub fn add_to_basic(&mut self, usage_index: usize, demand: &ReceivedDemand) -> Option<()> {
        let (basic, kind) = (&mut self.basic[usage_index], demand.get_kind());
        let add_total =
            |sum: u64| Some(sum.saturating_add(demand.amounts.total)).filter(|&it| it < u64::MAX);
        let count = basic.counts[demand.get_side() as usize].checked_add(demand.count)?;
        if kind == DemandKind::Capture {
            return add_total(basic.captured_amount).map(|sum| basic.captured_amount = sum);
        } else if kind == DemandKind::Hold {
            basic.placed_amount = add_total(basic.placed_amount)?;
        } else if kind != DemandKind::Payment {
            return None;
        }
        basic.counts[demand.get_side() as usize] = count;
        Some(())
    }

    /// Takes back the deltas of `release`. Returns [`UsageExtension::sum_gross_parts`] of their side, or
    /// `None` if they were not reserved.
    #[inline]
    pub fn subtract_deltas(
        &mut self,
        usage_index: usize,
        class: ReceivedClass,
        Release { amount, count }: Release,
    ) -> Option<u128> {
        let (kind, side) = (class.get_kind(), class.get_side());
        if !self.is_counting {
            return Some(0);
        } else if let basic @ BasicExtension { number: 0, .. } = &mut self.basic[usage_index]
            && kind == DemandKind::Payment
        {
            basic.counts[side as usize] = basic.counts[side as usize].checked_sub(count)?;
            return Some(if side == Side::Debit { basic.placed_amount.into() } else { 0 });
        }
        let extension = self.get_or_insert_extension(usage_index);
        extension.subtract_deltas(kind, side, amount, count)?;
        Some(extension.sum_gross_parts(side))
    }

    #[inline]
    pub fn get_extension(&self, usage_index: usize) -> UsageExtension {
        let basic = self.get_basic(usage_index);
        let mut extension = match basic.number.checked_sub(1) {
            Some(index) => self.long_forms[index as usize],
            None => UsageExtension::new(self.is_counting),
        };
        extension.add_basic(basic);
        extension
    }

    /// Moves the short form into the long one.
    pub fn get_or_insert_extension(&mut self, usage_index: usize) -> &mut UsageExtension {
        self.basic.resize(self.basic.len().max(usage_index + 1), BasicExtension::default());
        let basic = &mut self.basic[usage_index];
        if basic.number == 0 {
            self.long_forms.push(UsageExtension::new(self.is_counting));
            basic.number = self.long_forms.len() as u32;
        }
        let extension = &mut self.long_forms[basic.number as usize - 1];
        let empty = BasicExtension { number: basic.number, ..BasicExtension::default() };
        extension.add_basic(std::mem::replace(basic, empty));
        extension
    }
}

impl UsageExtension {
    #[inline(always)]
    fn new(is_counting: bool) -> Self {
        Self { counts: [is_counting.then_some(0); 2], ..Self::default() }
    }

    #[inline(always)]
    fn add_basic(&mut self, basic: BasicExtension) {
        self.placed_amount += u128::from(basic.placed_amount);
        self.captured_amount += u128::from(basic.captured_amount);
        for (sum, count) in self.counts.iter_mut().zip(basic.counts) {
            *sum = sum.map(|sum| sum + u64::from(count));
        }
    }

    /// Reserves `count` deltas of the gross `amount`.
    pub fn add_deltas(&mut self, kind: DemandKind, side: Side, amount: u128, count: u32) {
        if let Some(sum) = self.find_amount_mut(kind, side) {
            *sum += amount;
        }
        if let Some(sum) = self.counts[side as usize].as_mut().filter(|_| kind.counts_for_periods())
        {
            *sum += u64::from(count);
        }
    }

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

    /// Lowers each inexact count to what its limit still allows. `account` is as of the start of the block.
    pub fn clamp_counts(&mut self, account: &Account) {
        for (side, count) in Side::ALL.into_iter().zip(&mut self.counts) {
            *count = (*count).min(Limit::PeriodCount.compute_cap(account, side).or(*count));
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

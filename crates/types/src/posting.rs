//! What a committed operation does to balances. Restores, the indexer, imports and exports all use
//! this definition.

#![deny(clippy::wildcard_enum_match_arm)]

use crate::{AccountId, AssetId, Body, BodyView, Leg, Settlement, SettlementAction};

/// One account's side of a leg, a mint, a burn or an opening balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    pub account: AccountId,
    /// Negative for a debit, and never 0.
    pub amount: i64,
    pub asset: AssetId,
    /// `None` if the posting changes the asset's supply.
    pub counterparty: Option<AccountId>,
    pub leg_index: u8,
    /// Whether the amount counts towards daily and monthly limits.
    pub counts_for_periods: bool,
}

/// Yields the debit and then the credit of each leg but a release. `nth` takes constant time.
#[derive(Clone, Debug)]
pub struct Postings<'a> {
    source: PostingSource<'a>,
    /// Has a bit for each posting that counts towards daily and monthly limits.
    period_mask: u32,
    next_index: usize,
}

#[derive(Clone, Copy, Debug)]
enum PostingSource<'a> {
    Leg(Leg),
    Legs(&'a [Leg]),
    Supply(AccountId, i64, AssetId),
}

/// Returns the postings of a commit of the valid `body`. `actual_legs` are those of its record.
#[inline(always)]
pub fn iter_postings<'a>(body: BodyView<'a>, actual_legs: Option<&'a [Leg]>) -> Postings<'a> {
    let requested = match body {
        BodyView::Plain(leg) => PostingSource::Leg(leg),
        BodyView::Transfer { legs, .. } => PostingSource::Legs(legs),
        BodyView::Other(body) => match body {
            Body::Transfer { legs, .. } => PostingSource::Legs(legs),
            Body::Mint(mint) => {
                PostingSource::Supply(mint.account, convert_amount(mint.amount), mint.asset)
            }
            Body::Burn(burn) => {
                PostingSource::Supply(burn.account, -convert_amount(burn.amount), burn.asset)
            }
            Body::OpenAccount(account) => {
                PostingSource::Supply(account.id, account.balance, account.asset)
            }
            // Its request states no amount.
            Body::Sweep(_) => {
                PostingSource::Legs(actual_legs.expect("a committed sweep has actual legs"))
            }
            Body::Settlement(_) => {
                PostingSource::Legs(actual_legs.expect("a committed settlement has actual legs"))
            }
            Body::CreateAccount { .. }
            | Body::UpdateAccount { .. }
            | Body::Cancel
            | Body::Hold(_) => PostingSource::Legs(&[]),
        },
    };
    let period_mask = match body.get_settlement() {
        Some(settlement) => compute_period_mask(settlement),
        None if matches!(body, BodyView::Other(Body::OpenAccount(_) | Body::Sweep(_))) => 0,
        None => u32::MAX,
    };
    let source = match actual_legs {
        Some([legs @ .., last]) if last.is_release() => PostingSource::Legs(legs),
        Some(legs) => PostingSource::Legs(legs),
        None => requested,
    };
    Postings { source, period_mask, next_index: 0 }
}

/// A refund counts for nobody, and the debit of held funds has counted when they were held.
fn compute_period_mask(settlement: &Settlement) -> u32 {
    let SettlementAction::Capture { .. } = settlement.action else { return 0 };
    let is_held = settlement.parent_state.as_ref().is_some_and(|state| state.hold.is_some());
    u32::MAX - u32::from(is_held)
}

impl Iterator for Postings<'_> {
    type Item = Posting;

    #[inline(always)]
    fn next(&mut self) -> Option<Posting> {
        let Self { source, period_mask, next_index: index } = *self;
        let counts_for_periods = period_mask.wrapping_shr(index as u32) & 1 != 0;
        self.next_index += 1;
        let Leg { from, to, amount, asset } = match source {
            PostingSource::Leg(leg) => (index < 2).then_some(leg)?,
            PostingSource::Legs(legs) => *legs.get(index / 2)?,
            PostingSource::Supply(account, amount, asset) => {
                let posting = Posting {
                    account,
                    amount,
                    asset,
                    counterparty: None,
                    leg_index: 0,
                    counts_for_periods,
                };
                return (index == 0 && amount != 0).then_some(posting);
            }
        };
        let (account, counterparty, sign) =
            if index.is_multiple_of(2) { (from, Some(to), -1) } else { (to, Some(from), 1) };
        let (amount, leg_index) = (sign * convert_amount(amount), (index / 2) as u8);
        Some(Posting { account, amount, asset, counterparty, leg_index, counts_for_periods })
    }

    #[inline(always)]
    fn nth(&mut self, skipped_count: usize) -> Option<Posting> {
        self.next_index += skipped_count;
        self.next()
    }
}

#[inline(always)]
fn convert_amount(amount: u64) -> i64 {
    amount.try_into().expect("a valid amount is at most MAX_AMOUNT")
}

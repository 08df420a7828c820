//! Checks that a block's sweeps stayed within what its other payments left (P2), and that none
//! could have moved more (P6).

use foldhash::HashMap;
use mergeledger_types::{AccountId, MAX_AMOUNT, PaymentId, Sweep};

use crate::CheckReport;
use crate::ViolationKind::{LimitBroken, ShortSweep};
use crate::account::Allowance;
use crate::deltas::Side;
use crate::replay::{BlockChanges, Ledger};

pub type SweptAmounts = HashMap<(AccountId, Side), i128>;

/// `sweeps` are the block's committed ones with their amounts, and `changes` has all its other commits.
pub fn check_sweeps(
    ledger: &Ledger,
    changes: &BlockChanges,
    mut sweeps: Vec<(PaymentId, Sweep, i128)>,
    report: &mut CheckReport,
) -> SweptAmounts {
    let (block, mut swept) = (changes.block, SweptAmounts::default());
    // If any serial order leaves each sweep's `keep`, this one does.
    sweeps.sort_by_key(|(_, sweep, _)| std::cmp::Reverse(sweep.keep));
    for (id, sweep, amount) in &sweeps {
        list_sides(sweep).into_iter().for_each(|key| *swept.entry(key).or_default() += amount);
        let is_allowed =
            |(account, side)| match compute_remainders(ledger, changes, &swept, sweep, side) {
                Some(remainders) => {
                    remainders.loosest.is_some_and(|remainder| *amount == 0 || remainder >= 0)
                }
                None => ledger.is_unchecked(account),
            };
        if *amount > get_max_amount(sweep) || !list_sides(sweep).into_iter().all(is_allowed) {
            let states = [sweep.from, sweep.to].map(|account| ledger.accounts.get(&account));
            let message = format_args!(
                "block {block} committed {id} ({sweep:?}) with {amount} on {states:?}"
            );
            report.add_violation(LimitBroken, message);
        }
    }
    for (id, sweep, amount) in &sweeps {
        let remainders = [Side::Debit, Side::Credit]
            .map(|side| compute_remainders(ledger, changes, &swept, sweep, side)?.strictest);
        if let [Some(debit @ 1..), Some(credit @ 1..)] = remainders
            && *amount < get_max_amount(sweep)
        {
            let remainder = debit.min(credit);
            let message = format_args!(
                "block {block} committed {id} ({sweep:?}) with {amount}, and left {remainder} for it"
            );
            report.add_violation(ShortSweep, message);
        }
    }
    swept
}

fn list_sides(sweep: &Sweep) -> [(AccountId, Side); 2] {
    [(sweep.from, Side::Debit), (sweep.to, Side::Credit)]
}

fn get_max_amount(sweep: &Sweep) -> i128 {
    sweep.max_amount.unwrap_or(MAX_AMOUNT).into()
}

/// What one side of a sweep allows under each end of the account's range of limits. It is negative if
/// a bound is exceeded, and `None` if the side refuses the sweep.
struct Remainders {
    loosest: Option<i128>,
    strictest: Option<i128>,
}

/// Returns those after `swept`, or `None` if the account is unknown.
fn compute_remainders(
    ledger: &Ledger,
    changes: &BlockChanges,
    swept: &SweptAmounts,
    sweep: &Sweep,
    side: Side,
) -> Option<Remainders> {
    let account = if side == Side::Debit { sweep.from } else { sweep.to };
    let state = ledger.accounts.get(&account)?;
    let margin_change = changes.compute_margin_change(account, side);
    let keep_margin = match side {
        Side::Debit => state.balance - state.held + margin_change - i128::from(sweep.keep),
        Side::Credit => i128::MAX,
    };
    let compute_remainder = |limits, cap: i128, unused_amount: i128| {
        let Allowance { is_frozen, balance_margin, .. } = state.compute_allowance(limits, side);
        let margin = (balance_margin + margin_change).min(keep_margin) - unused_amount;
        let allowance = margin.min(cap - changes.get_used_amounts(account, side).gross);
        (state.asset == sweep.asset && !is_frozen).then(|| allowance - swept[&(account, side)])
    };
    // A sweep may leave what the captures and releases of its block have freed.
    let freed_amount = changes.get_held_amounts(account).get_freed_amount(side);
    let cap = ledger.cap_windows.compute_remainder((account, side), state);
    Some(Remainders {
        loosest: compute_remainder(&state.loosest, cap.max, 0),
        strictest: compute_remainder(&state.strictest, cap.min, freed_amount),
    })
}

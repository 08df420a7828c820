//! Checks the floors and ceilings of a block that may spend its own credits.
//!
//! A history does not show a block's serial order, and finding one is NP-hard. So this checks two
//! consequences of one: each final balance is within its limits, and no set of commits is funded
//! only by its own members.

use foldhash::HashMap;
use mergeledger_types::{AccountId, Operation};

use crate::CheckReport;
use crate::ViolationKind::LimitBroken;
use crate::deltas::{Delta, Side};
use crate::replay::{BlockChanges, Ledger};

/// The distance to the floor or the ceiling, for each side whose net commits exceed it.
type Margins = HashMap<(AccountId, Side), i128>;

pub fn check_funding(
    ledger: &Ledger,
    changes: &BlockChanges,
    commits: impl Iterator<Item = Operation>,
    report: &mut CheckReport,
) {
    let block = changes.block;
    let mut margins = Vec::from_iter(changes.used_amounts.iter().filter_map(|(&key, used)| {
        let state = ledger.accounts.get(&key.0)?;
        let margin = state.compute_allowance(&state.loosest, key.1).balance_margin;
        (used.net > margin).then_some((key, margin))
    }));
    if margins.is_empty() {
        return;
    }
    margins.sort_unstable();
    for &((account, side), margin) in &margins {
        let amount = -changes.compute_margin_change(account, side);
        if amount > margin {
            let state = &ledger.accounts[&account];
            let message = format_args!(
                "block {block} committed a net {side:?} of {amount} on account {account}, which is {state:?}"
            );
            report.add_violation(LimitBroken, message);
        }
    }
    // A ceiling holds only for the final balance.
    margins.retain(|((_, side), _)| *side == Side::Debit);
    // A release needs no funds, so it may come first.
    let add_releases = |(key, margin): ((AccountId, Side), i128)| {
        (key, margin + changes.get_held_amounts(key.0).released)
    };
    let margins = margins.into_iter().map(add_releases).collect();
    for Operation { id, body } in find_unfunded_commits(margins, changes, commits) {
        let message = format_args!(
            "block {block} committed {id} ({body:?}), which passes a floor in every serial order"
        );
        report.add_violation(LimitBroken, message);
    }
}

/// Returns the commits that exceed a margin even after all opposite deltas that can precede them.
fn find_unfunded_commits(
    mut margins: Margins,
    changes: &BlockChanges,
    commits: impl Iterator<Item = Operation>,
) -> Vec<Operation> {
    let mut is_unfunded = |operation: &Operation| {
        let deltas = changes.collect_commit_deltas(operation).sides;
        let exceeds_margin = |delta: &Delta| {
            margins
                .get(&(delta.account, delta.side))
                .is_some_and(|&margin| delta.net_amount > margin)
        };
        if deltas.iter().any(exceeds_margin) {
            return true;
        }
        for Delta { account, side, net_amount, .. } in deltas {
            margins
                .entry((account, side.get_opposite()))
                .and_modify(|margin| *margin += net_amount);
        }
        false
    };
    let mut unfunded = Vec::from_iter(commits.filter(&mut is_unfunded));
    loop {
        let previous_count = unfunded.len();
        unfunded.retain(&mut is_unfunded);
        if unfunded.len() == previous_count {
            return unfunded;
        }
    }
}

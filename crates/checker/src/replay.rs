//! Replays the outcomes of one block against the snapshot, and checks its commits (P2).

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use mergeledger_types::{
    Account, AccountId, AssetId, BlockNumber, Body, LimitsPatch, Operation, Refusal,
};

use crate::CheckReport;
use crate::ViolationKind::LimitBroken;
use crate::account::AccountState;
use crate::cap_windows::CapWindows;
use crate::deltas::{Delta, Deltas, HeldAmounts, Side};
use crate::funding::check_funding;
use crate::periods::{BlockTime, BlockTimes, Unit, UsageState};
use crate::refusals::check_refusal;
use crate::settlements::{Commit, Parents, SettledBlock};
use crate::sweeps::check_sweeps;

#[derive(Default)]
pub struct Ledger {
    /// Never contains an unchecked account. Within a block, balances are those of the snapshot.
    pub accounts: HashMap<AccountId, AccountState>,
    pub unchecked_accounts: HashSet<AccountId>,
    /// Assets that have an account, and so are known to be registered.
    pub assets: HashSet<AssetId>,
    pub parents: Parents,
    pub times: BlockTimes,
    pub cap_windows: CapWindows,
}

/// What the commits of the current block have done so far.
#[derive(Default)]
pub struct BlockChanges {
    pub block: BlockNumber,
    pub time: BlockTime,
    /// `None` if the history does not name the block's rules version.
    pub has_netting: Option<bool>,
    /// Whether a refusal names a failing debit before a failing credit. `None` like `has_netting`.
    pub names_debits_first: Option<bool>,
    pub created_accounts: HashSet<AccountId>,
    pub used_amounts: HashMap<(AccountId, Side), UsedAmounts>,
    pub held_amounts: HashMap<AccountId, HeldAmounts>,
    pub settled: SettledBlock,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct UsedAmounts {
    pub gross: i128,
    /// The sum of the deltas' net amounts.
    pub net: i128,
    pub period_amount: i128,
    pub period_count: i128,
}

impl BlockChanges {
    pub fn get_used_amounts(&self, account: AccountId, side: Side) -> UsedAmounts {
        self.used_amounts.get(&(account, side)).copied().unwrap_or_default()
    }

    pub fn get_held_amounts(&self, account: AccountId) -> HeldAmounts {
        self.held_amounts.get(&account).copied().unwrap_or_default()
    }

    /// Returns how much the block's commits, without its sweeps, widen the distance to the floor or the ceiling.
    pub fn compute_margin_change(&self, account: AccountId, side: Side) -> i128 {
        let held = self.get_held_amounts(account);
        let kept_amount = if side == Side::Credit { held.placed } else { 0 };
        self.get_used_amounts(account, side.get_opposite()).gross - kept_amount
            + held.get_freed_amount(side)
            - self.get_used_amounts(account, side).gross
    }

    pub fn collect_commit_deltas(&self, operation: &Operation) -> Deltas {
        match operation.body {
            Body::Settlement(_) => {
                self.settled.deltas.get(&operation.id).cloned().unwrap_or_default()
            }
            _ => Deltas::from_request(&operation.body),
        }
    }
}

impl Ledger {
    pub fn new(
        opening_block: BlockNumber,
        opening_accounts: impl Iterator<Item = Account>,
        unchecked_accounts: HashSet<AccountId>,
        parents: Parents,
        times: BlockTimes,
        mut cap_windows: CapWindows,
    ) -> Self {
        let time = times.find_time(opening_block);
        cap_windows.begin_history(time);
        let mut ledger =
            Self { unchecked_accounts, parents, times, cap_windows, ..Self::default() };
        for account in opening_accounts {
            // The history lacks the holds.
            if account.held > 0 {
                ledger.unchecked_accounts.insert(account.id);
            }
            ledger.insert_account(account, time);
        }
        ledger
    }

    pub fn is_unchecked(&self, account: AccountId) -> bool {
        self.unchecked_accounts.contains(&account)
    }

    /// Returns false if the account exists already.
    fn insert_account(&mut self, account: Account, time: BlockTime) -> bool {
        self.assets.insert(account.asset);
        self.is_unchecked(account.id)
            || self.accounts.insert(account.id, AccountState::new(account, time)).is_none()
    }

    pub fn replay_block(
        &mut self,
        block: BlockNumber,
        rules_version: Option<u16>,
        outcomes: impl Iterator<Item = (Operation, Option<Refusal>, Option<u64>)> + Clone,
        report: &mut CheckReport,
    ) {
        report.block_count += 1;
        let time = self.times.find_time(block);
        self.cap_windows.begin_block(time);
        let has_netting = rules_version.map(|version| version > 1);
        let names_debits_first = rules_version.map(|version| version > 5);
        let mut changes = BlockChanges {
            block,
            time,
            has_netting,
            names_debits_first,
            ..BlockChanges::default()
        };
        let commits =
            outcomes.clone().filter(|outcome| outcome.1.is_none()).map(|outcome| outcome.0);
        // Creations and updates govern the payments of their own block.
        self.apply_account_operations(commits.clone(), &mut changes, report);
        let settlements = outcomes.clone().filter_map(|(operation, refusal, amount)| {
            let Body::Settlement(settlement) = operation.body else { return None };
            refusal.is_none().then_some(Commit { id: operation.id, settlement, amount })
        });
        changes.settled = self.parents.apply_settlements(settlements, time, report);
        self.visit_releases(&changes, UsageState::begin_release);
        for operation in commits.clone() {
            self.stage_commit(&operation, &mut changes, report);
            self.parents.add_payment(&operation, time, report);
        }
        if has_netting != Some(false) {
            check_funding(self, &changes, commits, report);
        }
        for (operation, refusal, _) in outcomes.clone() {
            if let Some(refusal) = refusal {
                check_refusal(self, &changes, &operation, refusal, report);
            }
        }
        let sweeps = outcomes.filter_map(|(operation, _, amount)| match operation.body {
            Body::Sweep(sweep) => Some((operation.id, sweep, amount?.into())),
            _ => None,
        });
        for ((account, side), amount) in check_sweeps(self, &changes, sweeps.collect(), report) {
            if let Some(state) = self.accounts.get_mut(&account) {
                state.balance += if side == Side::Credit { amount } else { -amount };
                self.cap_windows.add_usage((account, side), state, amount);
            }
        }
        self.visit_releases(&changes, UsageState::finish_release);
        self.apply_changes(changes);
    }

    fn stage_commit(
        &self,
        operation: &Operation,
        changes: &mut BlockChanges,
        report: &mut CheckReport,
    ) {
        let Deltas { sides, held, .. } = changes.collect_commit_deltas(operation);
        if let Some((account, amounts)) = held {
            changes.held_amounts.entry(account).or_default().add_amounts(amounts);
        }
        for delta in sides {
            if !self.stage_delta(delta, changes) {
                let (block, id, state) =
                    (changes.block, operation.id, self.accounts.get(&delta.account));
                let total = changes.get_used_amounts(delta.account, delta.side);
                let message = format_args!(
                    "block {block} committed {id} with {delta:?}, for a total of {total:?} on {state:?}"
                );
                report.add_violation(LimitBroken, message);
            }
        }
    }

    /// Calls `visit` with each released amount and the block of its hold.
    fn visit_releases(
        &mut self,
        changes: &BlockChanges,
        visit: fn(&mut UsageState, i128, BlockNumber),
    ) {
        for deltas in changes.settled.deltas.values() {
            if let Some(((account, amounts), hold_block)) = deltas.held.zip(deltas.hold_block)
                && let Some(state) = self.accounts.get_mut(&account)
                && let Some(usage) = state.advance_usage(changes.time)
            {
                visit(usage, amounts.released, hold_block);
            }
        }
    }

    fn apply_changes(&mut self, changes: BlockChanges) {
        for ((account, side), used) in changes.used_amounts {
            let Some(state) = self.accounts.get_mut(&account) else { continue };
            state.balance += if side == Side::Credit { used.gross } else { -used.gross };
            self.cap_windows.add_usage((account, side), state, used.gross);
            if let Some(usage) = state.advance_usage(changes.time) {
                usage.add_usage(side, used.period_amount, used.period_count);
            }
        }
        for (account, HeldAmounts { placed, captured, released }) in changes.held_amounts {
            let Some(state) = self.accounts.get_mut(&account) else { continue };
            state.balance += placed - captured;
            state.held += placed - captured - released;
        }
    }

    fn apply_account_operations(
        &mut self,
        commits: impl Iterator<Item = Operation>,
        changes: &mut BlockChanges,
        report: &mut CheckReport,
    ) {
        let block = changes.block;
        let mut updates: BTreeMap<AccountId, Vec<LimitsPatch>> = BTreeMap::new();
        for Operation { id, body } in commits {
            if let Some(account) = body.get_created_account() {
                changes.created_accounts.insert(account.id);
                if !self.insert_account(account, changes.time) {
                    let account = account.id;
                    let message = format_args!(
                        "block {block} committed {id}, which creates account {account} again"
                    );
                    report.add_violation(LimitBroken, message);
                }
            } else if let Body::UpdateAccount { account, patch } = body
                && !self.is_unchecked(account)
            {
                updates.entry(account).or_default().push(patch);
            }
        }
        for (account, patches) in updates {
            match self.accounts.get_mut(&account) {
                Some(state) if patches.iter().all(|patch| state.admits_patch(patch)) => {
                    state.apply_patches(&patches, changes.time);
                }
                state => {
                    let message = format_args!(
                        "block {block} committed {patches:?} on account {account}, which is {state:?}"
                    );
                    report.add_violation(LimitBroken, message);
                }
            }
        }
    }

    /// Returns whether the account allows `delta` on top of the block's other deltas. With
    /// netting, floors and ceilings are left to [`check_funding`].
    fn stage_delta(&self, delta: Delta, changes: &mut BlockChanges) -> bool {
        let total = changes.used_amounts.entry((delta.account, delta.side)).or_default();
        total.gross += delta.amount;
        total.net += delta.net_amount;
        total.period_amount += delta.period_amount;
        total.period_count += i128::from(delta.period_amount > 0);
        let Some(state) = self.accounts.get(&delta.account) else {
            return self.is_unchecked(delta.account);
        };
        let allowance = state.compute_allowance(&state.loosest, delta.side);
        let get_remainder =
            |unit| state.compute_period_remainder(delta.side, unit, changes.time).max;
        state.asset == delta.asset
            && !allowance.is_frozen
            && total.gross
                <= self.cap_windows.compute_remainder((delta.account, delta.side), state).max
            && total.period_amount <= get_remainder(Unit::Amount)
            && total.period_count <= get_remainder(Unit::Count)
            && (changes.has_netting != Some(false) || total.gross <= allowance.balance_margin)
    }
}

//! Replays the outcomes of one block against the snapshot, and checks its commits (P2).

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use mergeledger_types::{
    Account, AccountId, AssetId, BlockNumber, Body, LimitsPatch, Operation, Refusal,
};

use crate::CheckReport;
use crate::ViolationKind::LimitBroken;
use crate::account::{AccountState, Allowance, Delta, Side, collect_deltas};
use crate::funding::check_funding;
use crate::periods::{BlockTime, BlockTimes};
use crate::refusals::check_refusal;
use crate::sweeps::check_sweeps;

#[derive(Default)]
pub struct Ledger {
    /// Never contains an unchecked account. Within a block, balances are those of the snapshot.
    pub accounts: HashMap<AccountId, AccountState>,
    pub unchecked_accounts: HashSet<AccountId>,
    /// Assets that have an account, and so are known to be registered.
    pub assets: HashSet<AssetId>,
    pub times: BlockTimes,
}

/// What the commits of the current block have done so far.
#[derive(Default)]
pub struct BlockChanges {
    pub block: BlockNumber,
    pub time: BlockTime,
    /// `None` if the history does not name the block's rules version.
    pub has_netting: Option<bool>,
    pub created_accounts: HashSet<AccountId>,
    pub used_amounts: HashMap<(AccountId, Side), UsedAmounts>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct UsedAmounts {
    pub gross: i128,
    /// The sum of the deltas' net amounts.
    pub net: i128,
}

impl BlockChanges {
    pub fn get_used_amounts(&self, account: AccountId, side: Side) -> UsedAmounts {
        self.used_amounts.get(&(account, side)).copied().unwrap_or_default()
    }
}

impl Ledger {
    pub fn new(
        opening_block: BlockNumber,
        opening_accounts: impl Iterator<Item = Account>,
        unchecked_accounts: HashSet<AccountId>,
        times: BlockTimes,
    ) -> Self {
        let time = times.find_time(opening_block);
        let mut ledger = Self { unchecked_accounts, times, ..Self::default() };
        for account in opening_accounts {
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
        has_netting: Option<bool>,
        outcomes: impl Iterator<Item = (Operation, Option<Refusal>, Option<u64>)> + Clone,
        report: &mut CheckReport,
    ) {
        report.block_count += 1;
        let time = self.times.find_time(block);
        let mut changes = BlockChanges { block, time, has_netting, ..BlockChanges::default() };
        let commits =
            outcomes.clone().filter(|outcome| outcome.1.is_none()).map(|outcome| outcome.0);
        // Creations and updates govern the payments of their own block.
        self.apply_account_operations(commits.clone(), &mut changes, report);
        for operation in commits.clone() {
            for delta in collect_deltas(&operation.body) {
                if !self.stage_delta(delta, &mut changes) {
                    let (id, state) = (operation.id, self.accounts.get(&delta.account));
                    let total = changes.get_used_amounts(delta.account, delta.side).gross;
                    let message = format_args!(
                        "block {block} committed {id} with {delta:?}, for a gross amount of {total} on {state:?}"
                    );
                    report.add_violation(LimitBroken, message);
                }
            }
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
            }
        }
        for ((account, side), UsedAmounts { gross: amount, .. }) in changes.used_amounts {
            if let Some(state) = self.accounts.get_mut(&account) {
                state.balance += if side == Side::Credit { amount } else { -amount };
                state.add_usage(side, amount, time);
            }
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
                Some(state) if patches.iter().all(|patch| admits_balance(patch, state.balance)) => {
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
        let Some(state) = self.accounts.get(&delta.account) else {
            return self.is_unchecked(delta.account);
        };
        let allowance = Allowance::new(state.balance, &state.loosest, delta.side);
        state.asset == delta.asset
            && !allowance.is_frozen
            && total.gross <= allowance.cap
            && total.gross <= state.compute_period_remainder(delta.side, changes.time).max
            && (changes.has_netting != Some(false) || total.gross <= allowance.balance_margin)
    }
}

/// The fields that `patch` keeps admit the balance already.
pub fn admits_balance(patch: &LimitsPatch, balance: i128) -> bool {
    patch.floor.is_none_or(|floor| i128::from(floor) <= balance)
        && patch.ceiling.is_none_or(|ceiling| balance <= i128::from(ceiling))
}

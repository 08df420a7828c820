//! Checks that every read and scan equals the replayed state at its block, and is not stale (P4).

use std::collections::BTreeMap;

use mergeledger_types::{Account, AccountId, BlockNumber, ParentState, PaymentId};

use crate::CheckReport;
use crate::ViolationKind::{LimitBroken, StaleRead, SupplyMismatch, WrongRead};
use crate::replay::Ledger;

#[derive(Default)]
pub struct ReadLog {
    blocks: BTreeMap<BlockNumber, BlockReads>,
    opening_block: Option<BlockNumber>,
}

/// Everything that clients observed at one block.
#[derive(Default)]
struct BlockReads {
    opening_accounts: Vec<Account>,
    accounts: Vec<Account>,
    missing_accounts: Vec<AccountId>,
    parents: Vec<(PaymentId, Option<ParentState>)>,
    /// The account count and the balance sum of each completed scan.
    scan_totals: Vec<(u64, i128)>,
}

impl ReadLog {
    pub fn add_read(
        &mut self,
        min_block: BlockNumber,
        block: BlockNumber,
        ids: Vec<AccountId>,
        accounts: Vec<Option<Account>>,
        report: &mut CheckReport,
    ) {
        check_freshness(min_block, block, report);
        let mut answers = ids.iter().zip(&accounts);
        if ids.len() != accounts.len()
            || answers.any(|(id, account)| account.is_some_and(|account| account.id != *id))
        {
            return report
                .add_violation(WrongRead, format_args!("a read of {ids:?} returned {accounts:?}"));
        }
        let reads = self.blocks.entry(block).or_default();
        for (id, account) in ids.into_iter().zip(accounts) {
            match account {
                Some(account) => reads.accounts.push(account),
                None => reads.missing_accounts.push(id),
            }
        }
    }

    pub fn add_parent_read(
        &mut self,
        min_block: BlockNumber,
        block: BlockNumber,
        id: PaymentId,
        state: Option<ParentState>,
        report: &mut CheckReport,
    ) {
        check_freshness(min_block, block, report);
        self.blocks.entry(block).or_default().parents.push((id, state));
    }

    pub fn add_opening_page(&mut self, block: BlockNumber, accounts: Vec<Account>) {
        self.opening_block = Some(self.opening_block.map_or(block, |other| other.min(block)));
        self.blocks.entry(block).or_default().opening_accounts.extend(accounts);
    }

    pub fn add_scan_page(&mut self, block: BlockNumber, accounts: Vec<Account>) {
        self.blocks.entry(block).or_default().accounts.extend(accounts);
    }

    pub fn add_scan_end(
        &mut self,
        min_block: BlockNumber,
        block: BlockNumber,
        account_count: u64,
        balance_sum: i128,
        report: &mut CheckReport,
    ) {
        check_freshness(min_block, block, report);
        self.blocks.entry(block).or_default().scan_totals.push((account_count, balance_sum));
    }

    pub fn get_opening_block(&self) -> Option<BlockNumber> {
        self.opening_block
    }

    /// Also discards the reads before the opening block, whose expected values are unknown.
    pub fn take_opening_accounts(&mut self) -> impl Iterator<Item = Account> + use<> {
        let block = self.opening_block.unwrap_or_default();
        self.blocks = self.blocks.split_off(&block);
        std::mem::take(&mut self.blocks.entry(block).or_default().opening_accounts).into_iter()
    }

    /// Checks and removes the reads before `end_block`, or all if it is `None`. `ledger` must have
    /// the state at those blocks.
    pub fn check_reads_before(
        &mut self,
        end_block: Option<BlockNumber>,
        ledger: &mut Ledger,
        report: &mut CheckReport,
    ) {
        while let Some(entry) = self.blocks.first_entry()
            && end_block.is_none_or(|end_block| *entry.key() < end_block)
        {
            let (block, reads) = entry.remove_entry();
            for account in reads.accounts.into_iter().chain(reads.opening_accounts) {
                check_account(block, account.id, Some(account), ledger, report);
            }
            for id in reads.missing_accounts {
                check_account(block, id, None, ledger, report);
            }
            for (id, state) in reads.parents {
                check_parent(block, id, state, ledger, report);
            }
            for totals in reads.scan_totals {
                check_scan_totals(block, totals, ledger, report);
            }
        }
    }
}

fn check_freshness(min_block: BlockNumber, block: BlockNumber, report: &mut CheckReport) {
    if block < min_block {
        let message = format_args!(
            "a read reflects block {block}, but its client had seen block {min_block}"
        );
        report.add_violation(StaleRead, message);
    }
}

fn check_account(
    block: BlockNumber,
    id: AccountId,
    actual: Option<Account>,
    ledger: &mut Ledger,
    report: &mut CheckReport,
) {
    if let Some(account) = actual
        && (i128::from(account.balance) - i128::from(account.held) < account.limits.floor.into()
            || account.balance > account.limits.ceiling)
    {
        report.add_violation(
            LimitBroken,
            format_args!("a read at block {block} returned {account:?}"),
        );
    }
    if ledger.is_unchecked(id) {
        return;
    }
    report.read_count += 1;
    let time = ledger.times.find_time(block);
    match (ledger.accounts.get_mut(&id), actual) {
        (None, None) => {}
        // The read reveals the order of concurrent updates.
        (Some(state), Some(account)) if state.matches_account(&account, time) => {
            state.adopt_read(&account, time)
        }
        (expected, _) => {
            let message = format_args!(
                "account {id} at block {block} was read as {actual:?}; expected {expected:?}"
            );
            report.add_violation(WrongRead, message);
        }
    }
}

fn check_parent(
    block: BlockNumber,
    id: PaymentId,
    actual: Option<ParentState>,
    Ledger { parents, .. }: &Ledger,
    report: &mut CheckReport,
) {
    let expected = parents.states.get(&id);
    let is_correct = match (expected, &actual) {
        (Some(expected), Some(actual)) => expected.matches_read(actual),
        _ => expected.is_none() && actual.is_none(),
    };
    if !is_correct && !parents.families.is_unchecked(id) {
        let message = format_args!(
            "payment {id} at block {block} was read as {actual:?}; expected {expected:?}"
        );
        report.add_violation(WrongRead, message);
    }
}

fn check_scan_totals(
    block: BlockNumber,
    actual: (u64, i128),
    ledger: &Ledger,
    report: &mut CheckReport,
) {
    if !ledger.unchecked_accounts.is_empty() {
        return;
    }
    report.scan_count += 1;
    // Transfers are balanced, so this is the opening supply plus mints minus burns.
    let supply: i128 = ledger.accounts.values().map(|state| state.balance).sum();
    let expected = (ledger.accounts.len() as u64, supply);
    if actual != expected {
        let message = format_args!(
            "a scan at block {block} has (account_count, balance_sum) {actual:?}; expected {expected:?}"
        );
        report.add_violation(SupplyMismatch, message);
    }
}

//! Compares the ledger with the totals of a run.

use std::collections::BTreeMap;

use mergeledger_checker::HistoryEvent;
use mergeledger_client::Consistency;
use mergeledger_types::{Account, BlockNumber, Outcome, PaymentId, RefusalReason, StoredOperation};
use serde::{Deserialize, Serialize};

use crate::BenchError;
use crate::accounts::{ASSET, get_account_id};
use crate::measurements::Measurements;
use crate::outcome_totals::{BalanceDigest, Flow, OutcomeTotals, ViolationList};
use crate::plan::StepPlan;
use crate::scenario::{PAYROLL_ALLOWANCE, PAYROLL_PAYMENT_COUNT, Scenario};
use crate::session::{Session, retry_request};

/// A summary of the benchmark's accounts at one block.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LedgerDigest {
    pub account_count: u64,
    pub balances: BalanceDigest,
    pub violations: ViolationList,
}

#[derive(Clone, Copy, PartialEq)]
pub enum ScanPurpose {
    Opening,
    Closing,
}

impl LedgerDigest {
    pub fn add_accounts(&mut self, checksum_seed: u64, accounts: &[Account]) {
        for account in accounts.iter().filter(|account| account.asset == ASSET) {
            self.account_count += 1;
            self.balances.add_amount(checksum_seed, account.id, account.balance);
            if !(account.limits.floor..=account.limits.ceiling).contains(&account.balance) {
                self.violations
                    .add_violation(format!("a balance is outside its limits: {account:?}"));
            }
        }
    }

    pub fn merge_from(&mut self, other: Self) {
        self.account_count += other.account_count;
        self.balances.merge_from(other.balances);
        self.violations.merge_from(other.violations);
    }

    /// `self` is the opening state plus every change that the generators saw committed.
    pub fn compare_with_scan(mut self, actual: Self) -> ViolationList {
        let comparisons = [
            ("account count", self.account_count.into(), actual.account_count.into()),
            ("supply", self.balances.supply, actual.balances.supply),
            ("balance checksum", self.balances.checksum.into(), actual.balances.checksum.into()),
        ];
        for (name, expected, actual) in comparisons.into_iter().filter(|entry| entry.1 != entry.2) {
            self.violations
                .add_violation(format!("the final {name} is {actual}; expected {expected}"));
        }
        self.violations.merge_from(actual.violations);
        self.violations
    }
}

pub async fn scan_ledger(
    session: &Session,
    checksum_seed: u64,
    purpose: ScanPurpose,
) -> Result<LedgerDigest, BenchError> {
    retry_request(|| scan_ledger_once(session, checksum_seed, purpose)).await
}

async fn scan_ledger_once(
    session: &Session,
    checksum_seed: u64,
    purpose: ScanPurpose,
) -> Result<LedgerDigest, BenchError> {
    let min_block = session.get_newest_block();
    let mut scan = session.client.scan_accounts(Consistency::Current).await?;
    let block = scan.get_block();
    let mut digest = LedgerDigest::default();
    // An opening page counts as complete, so none is recorded before the scan has succeeded.
    let mut events = Vec::new();
    let (mut account_count, mut balance_sum) = (0, 0);
    while let Some(accounts) = scan.next_page().await? {
        digest.add_accounts(checksum_seed, &accounts);
        if session.history.is_some() {
            account_count += accounts.len() as u64;
            balance_sum += accounts.iter().map(|account| i128::from(account.balance)).sum::<i128>();
            match purpose {
                ScanPurpose::Opening => events.push(HistoryEvent::OpeningPage { block, accounts }),
                ScanPurpose::Closing => {
                    session.record_events([HistoryEvent::ScanPage { block, accounts }])?
                }
            }
        }
    }
    events.push(HistoryEvent::ScanEnd { min_block, block, account_count, balance_sum });
    if session.history.is_some() && matches!(purpose, ScanPurpose::Closing) {
        let config = session.client.get_config().await?;
        events.extend(config.rules.iter().map(|activation| HistoryEvent::RulesActivation {
            version: activation.version.0,
            first_block: activation.first_block,
        }));
        events.extend(config.list_interval_activations().into_iter().map(|it| {
            HistoryEvent::create_cap_windows(
                it.first_block,
                it.min_block_interval,
                config.block_interval,
            )
        }));
    }
    events.into_iter().try_for_each(|event| session.record_events([event]))?;
    Ok(digest)
}

/// The window of each block that shares the allowances of per-block caps.
pub type CapWindows = BTreeMap<BlockNumber, u64>;

/// Takes the `block_commits` of `totals`, and records the times of those with a window.
pub async fn fetch_cap_windows(
    session: &Session,
    totals: &mut OutcomeTotals,
) -> Result<CapWindows, BenchError> {
    let client = &session.client;
    let config = retry_request(|| async { Ok(client.get_config().await?) }).await?;
    let commits = Vec::from_iter(
        (std::mem::take(&mut totals.block_commits).into_iter())
            .filter(|&(block, _)| config.get_min_block_interval_at(block) < config.block_interval)
            .map(|(block, operation)| StoredOperation::new(operation, Outcome::new(block, None))),
    );
    let commits = Vec::from_iter(&commits);
    let times = retry_request(|| async { Ok(client.get_outcome_times(&commits).await?) }).await?;
    let block_times = commits.iter().map(|stored| stored.outcome.get_block()).zip(times);
    session
        .record_events((block_times.clone()).map(|(block, timestamp_micros)| {
            HistoryEvent::BlockTime { block, timestamp_micros }
        }))?;
    Ok(block_times.map(|(block, micros)| (block, config.get_window(micros))).collect())
}

/// Replays the merged flows of all generators against each hot account's limits. Floors and
/// ceilings hold at the end of each block, and caps apply to the gross flows of a block or window.
pub fn check_hot_accounts(
    plan: &StepPlan,
    scenario: &Scenario,
    windows: &CapWindows,
    totals: &mut OutcomeTotals,
) {
    if let Some((block, _)) = totals.flows.range(..=plan.opening_block).next() {
        let message = format!(
            "payments submitted after block {} committed in block {block}",
            plan.opening_block
        );
        totals.violations.add_violation(message);
    }
    for (rank, account) in scenario.hot_accounts.iter().enumerate() {
        let (mut balance, limits) = (i128::from(account.opening_balance), account.limits);
        let (mut window, mut debited, mut credited) = (None, 0, 0);
        for (block, flows) in &totals.flows {
            let Flow { debited_amount, credited_amount } = flows[rank];
            let next_balance = balance + i128::from(credited_amount) - i128::from(debited_amount);
            let previous_window = std::mem::replace(&mut window, windows.get(block));
            if window.is_none() || window != previous_window {
                (debited, credited) = (0, 0);
            }
            (debited, credited) = (debited + debited_amount, credited + credited_amount);
            if !(i128::from(limits.floor)..=i128::from(limits.ceiling)).contains(&next_balance)
                || limits.debit_cap_per_block.is_some_and(|cap| debited > cap)
                || limits.credit_cap_per_block.is_some_and(|cap| credited > cap)
            {
                let id = get_account_id(plan.first_hot_index + rank as u64);
                totals.violations.add_violation(format!(
                    "block {block} in window {window:?} raised the debits to {debited} and the credits \
                     to {credited} on account {id}, \
                     which had balance {balance} and {limits:?}"
                ));
            }
            balance = next_balance;
        }
    }
}

/// A cap applies per block, so its exact result is known only if all debits were in one block.
pub fn check_payroll(has_cap: bool, measurements: &Measurements, violations: &mut ViolationList) {
    let reason =
        if has_cap { RefusalReason::DebitCapExceeded } else { RefusalReason::InsufficientFunds };
    let actual = (
        measurements.committed_count,
        measurements.refused_counts.get(&reason).copied().unwrap_or(0),
    );
    let expected = (PAYROLL_ALLOWANCE, PAYROLL_PAYMENT_COUNT - PAYROLL_ALLOWANCE);
    let is_exact =
        measurements.unknown_count == 0 && (!has_cap || measurements.count_blocks() == 1);
    if is_exact && actual != expected {
        violations.add_violation(format!(
            "payroll had (committed, {reason}) = {actual:?}; expected {expected:?}"
        ));
    }
}

/// Checks that a lookup returns the outcome that each sampled payment's submission returned.
pub async fn check_samples(
    session: &Session,
    samples: &[(PaymentId, Outcome)],
    violations: &mut ViolationList,
) -> Result<(), BenchError> {
    let ids: Vec<_> = samples.iter().map(|sample| sample.0).collect();
    let min_block: BlockNumber = session.get_newest_block();
    for (&(id, expected), stored) in samples.iter().zip(session.find_payments(&ids).await?) {
        let actual = stored.as_ref().map(|stored| stored.outcome);
        if actual != Some(expected) {
            violations.add_violation(format!(
                "the lookup of {id} returned {actual:?}; expected {expected:?}"
            ));
        }
        session.record_events([HistoryEvent::Lookup { min_block, id, stored }])?;
    }
    Ok(())
}

/// Checks that the replicas agree, and that each asset's balances sum to its supply.
pub async fn check_audit(
    session: &Session,
    violations: &mut ViolationList,
) -> Result<(), BenchError> {
    let report = retry_request(|| async { Ok(session.client.audit().await?) }).await?;
    report
        .problems
        .into_iter()
        .for_each(|problem| violations.add_violation(format!("audit: {problem}")));
    Ok(())
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{Leg, Limits, OperationTable};

    use super::*;
    use crate::Workload;
    use crate::accounts::MAX_WALLET_COUNT;

    const HOT_INDEX: u64 = MAX_WALLET_COUNT;

    /// Each (block, payer index, payee index, amount) is committed through another generator.
    fn record_commits(plan: &StepPlan, commits: &[(u64, u64, u64, u64)]) -> OutcomeTotals {
        let mut merged = OutcomeTotals::default();
        for &(block, from, to, amount) in commits {
            let (mut totals, mut operations) =
                (OutcomeTotals::default(), OperationTable::default());
            let leg =
                Leg { from: get_account_id(from), to: get_account_id(to), amount, asset: ASSET };
            operations.push_plain_transfer(PaymentId(0), leg);
            let hot_count = Scenario::new(plan).hot_accounts.len();
            totals.add_commits(plan, hot_count, BlockNumber(block), &operations, |_| true);
            merged.merge_from(totals);
        }
        merged
    }

    fn digest_balances(plan: &StepPlan, balances: &[i64]) -> LedgerDigest {
        let create_account = |(index, &balance)| Account {
            id: get_account_id(index),
            asset: ASSET,
            balance,
            limits: Limits::default(),
            reference: 0,
            held: 0,
            period_usage: Default::default(),
        };
        let mut digest = LedgerDigest::default();
        digest.add_accounts(
            plan.checksum_seed,
            &(0..).zip(balances).map(create_account).collect::<Vec<_>>(),
        );
        digest
    }

    #[test]
    fn detects_each_wrong_final_state() {
        let plan = StepPlan::create_for_test(Workload::Uniform);
        let mut expected = digest_balances(&plan, &[100, 0, 0]);
        expected.balances.merge_from(record_commits(&plan, &[(11, 0, 1, 7)]).balance_change);
        let cases: [(&str, &[i64], u64); 7] = [
            ("correct", &[93, 7, 0], 0),
            ("lost payment", &[100, 0, 0], 1),
            ("payment applied twice", &[86, 14, 0], 1),
            ("wrong payee", &[93, 0, 7], 1),
            ("half of a payment", &[93, 0, 0], 2),
            ("lost account", &[93, 7], 1),
            ("balance below its floor", &[93, 8, -1], 2),
        ];
        for (name, balances, violation_count) in cases {
            let violations = expected.clone().compare_with_scan(digest_balances(&plan, balances));
            assert_eq!(
                violations.count, violation_count,
                "{name}: {:?}",
                violations.first_messages
            );
        }
    }

    #[test]
    fn detects_a_limit_that_only_the_sum_over_generators_breaks() {
        let count_violations = |payroll_cap, commits: &[_]| {
            let mut plan = StepPlan::create_for_test(Workload::Payroll);
            plan.workload.payroll_cap = payroll_cap;
            let mut totals = record_commits(&plan, commits);
            check_hot_accounts(&plan, &Scenario::new(&plan), &CapWindows::new(), &mut totals);
            totals.violations.count
        };
        let debit = |block, amount| (block, HOT_INDEX, 1, amount);
        for has_cap in [false, true] {
            assert_eq!(count_violations(has_cap, &[debit(11, 15_000), debit(11, 15_000)]), 0);
            assert_eq!(count_violations(has_cap, &[debit(11, 15_000), debit(11, 15_001)]), 1);
            assert_eq!(
                count_violations(has_cap, &[debit(11, 15_000), debit(12, 15_001)]),
                u64::from(!has_cap)
            );
        }
        let credit = (11, 1, HOT_INDEX, 1);
        assert_eq!(count_violations(false, &[credit, debit(12, 30_001)]), 0);
        assert_eq!(count_violations(false, &[credit, debit(11, 30_001)]), 0);
        assert_eq!(count_violations(false, &[credit, debit(11, 30_002)]), 1);
        assert_eq!(count_violations(false, &[debit(11, 30_001), (12, 1, HOT_INDEX, 1)]), 1);
        assert_eq!(count_violations(true, &[credit, debit(11, 30_001)]), 1);
        assert_eq!(count_violations(false, &[debit(10, 1)]), 1);
    }

    #[test]
    fn detects_a_cap_that_only_the_sum_over_a_window_breaks() {
        let mut plan = StepPlan::create_for_test(Workload::Payroll);
        plan.workload.payroll_cap = true;
        for (window, amount, violation_count) in [(1, 15_000, 0), (1, 15_001, 1), (2, 15_001, 0)] {
            let commits = [(11, HOT_INDEX, 1, 15_000), (12, HOT_INDEX, 1, amount)];
            let mut totals = record_commits(&plan, &commits);
            assert_eq!(totals.block_commits.len(), 2);
            let windows = CapWindows::from([(BlockNumber(11), 1), (BlockNumber(12), window)]);
            check_hot_accounts(&plan, &Scenario::new(&plan), &windows, &mut totals);
            assert_eq!(totals.violations.count, violation_count);
        }
    }

    #[test]
    fn detects_a_pool_above_its_ceiling_at_the_end_of_a_block() {
        let plan = StepPlan::create_for_test(Workload::Pools);
        let scenario = Scenario::new(&plan);
        let credit = (11, 1, HOT_INDEX, scenario.hot_accounts[0].opening_balance + 1);
        for (debit_block, violation_count) in [(11, 0), (12, 1)] {
            let mut totals = record_commits(&plan, &[credit, (debit_block, HOT_INDEX, 1, 1)]);
            check_hot_accounts(&plan, &scenario, &CapWindows::new(), &mut totals);
            assert_eq!(totals.violations.count, violation_count);
        }
    }

    #[test]
    fn detects_unused_payroll_allowance() {
        for (committed_count, violation_count) in [(30_000, 0), (29_999, 1)] {
            let mut measurements = Measurements::default();
            measurements.committed_count = committed_count;
            measurements
                .refused_counts
                .insert(RefusalReason::InsufficientFunds, 50_000 - committed_count);
            let mut violations = ViolationList::default();
            check_payroll(false, &measurements, &mut violations);
            assert_eq!(violations.count, violation_count);
        }
    }
}

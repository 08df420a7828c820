//! Period usage under holds, settlements and refunds. The model remembers which holds each amount has
//! counted, where the executor compares times.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_executor::compute_first_shard;
use mergeledger_types::{RefusalReason::*, *};
use proptest::prelude::{ProptestConfig, proptest};

use crate::hold_properties::{copy_blocks, execute_scenario, scan_accounts};
use crate::period_reference::*;

type Totals = BTreeMap<(AccountId, bool), u128>;

#[derive(Default)]
struct UsageModel {
    accounts: BTreeMap<AccountId, Account>,
    /// By payer, the holds in the day's debits and those in the month's.
    counted_holds: BTreeMap<AccountId, [BTreeSet<PaymentId>; 2]>,
    /// The releases under a debit cap that restored nothing, and those that restored their amount.
    release_counts: [usize; 2],
}

/// Returns the amounts of a committed `record` that count for periods, by account and side.
fn sum_counted_amounts(record: RecordView) -> Totals {
    let (mut legs, mut totals) = (record.body.get_legs(), Totals::new());
    match record.body.to_body() {
        Body::Hold(hold) => _ = totals.insert((hold.from, false), hold.amount.into()),
        Body::Mint(mint) => _ = totals.insert((mint.account, true), mint.amount.into()),
        Body::Settlement(it) if matches!(it.action, SettlementAction::Capture { .. }) => {
            legs = record.actual_legs.unwrap();
            if it.parent_state.unwrap().hold.is_some() {
                totals.insert((legs[0].to, true), legs[0].amount.into());
                legs = &legs[1..];
            }
        }
        _ => {}
    }
    for leg in legs.iter().filter(|leg| leg.from != leg.to) {
        for key in [(leg.from, false), (leg.to, true)] {
            *totals.entry(key).or_default() += u128::from(leg.amount);
        }
    }
    totals
}

impl UsageModel {
    /// Takes only the limits from `accounts`.
    fn start_block(&mut self, accounts: &BTreeMap<AccountId, Account>, timestamp_micros: u64) {
        for (&id, &(mut account)) in accounts {
            // An amount that is 1 before the block, and 0 at its start, has been reset.
            let marked = self.accounts.get(&id).map(|previous| Account {
                period_usage: previous.period_usage.with_amounts([1; 4]),
                ..*previous
            });
            advance_usage(&mut account, marked.as_ref(), timestamp_micros);
            let [day_mark, _, month_mark, _] = account.period_usage.get_amounts();
            let holds = self.counted_holds.entry(id).or_default().iter_mut();
            holds.zip([day_mark, month_mark]).filter(|it| it.1 == 0).for_each(|it| it.0.clear());
            advance_usage(&mut account, self.accounts.get(&id), timestamp_micros);
            self.accounts.insert(id, account);
        }
    }

    /// Takes a block's committed updates in their order, before [`Self::start_block`].
    fn apply_update(&mut self, record: RecordView, timestamp_micros: u64) {
        let Body::UpdateAccount { account: id, patch } = record.body.to_body() else { return };
        let account = self.accounts[&id];
        let account = Account { limits: account.limits.apply_patch(&patch), ..account };
        self.start_block(&BTreeMap::from([(id, account)]), timestamp_micros);
    }

    fn add_commit(&mut self, record: RecordView) {
        for ((id, is_credit), amount) in sum_counted_amounts(record) {
            let account = self.accounts.get_mut(&id).unwrap();
            assert!(
                compute_remainder(account, is_credit).is_none_or(|it| amount <= it),
                "{record:?}"
            );
            assert_ne!(compute_remaining_count(account, is_credit), Some(0), "{record:?}");
            add_usage(account, is_credit, amount);
            add_count(account, is_credit);
        }
        if let Body::Hold(hold) = record.body.to_body() {
            let caps = list_debit_caps(&self.accounts[&hold.from].limits.periods);
            let holds = self.counted_holds.get_mut(&hold.from).unwrap().iter_mut();
            holds.zip(caps).filter(|it| it.1.is_some()).for_each(|it| _ = it.0.insert(record.id));
        }
    }

    /// Requires that the block's commits are added, but none of its releases.
    fn assert_refusal_is_justified(&self, record: RecordView, refusal: Refusal) {
        let Refusal { reason: reason @ (PeriodCapExceeded | PeriodCountExceeded), account } =
            refusal
        else {
            return;
        };
        let account = &self.accounts[&account.unwrap()];
        if let Some(settlement) = record.body.get_settlement() {
            let is_capture = matches!(settlement.action, SettlementAction::Capture { .. });
            return assert!(is_capture, "{record:?} is bound by a period limit");
        }
        let is_exceeded = |((id, is_credit), amount)| match reason {
            _ if id != account.id => false,
            PeriodCapExceeded => {
                compute_remainder(account, is_credit).is_some_and(|it| amount > it)
            }
            _ => compute_remaining_count(account, is_credit) == Some(0),
        };
        assert!(sum_counted_amounts(record).into_iter().any(is_exceeded), "{record:?}");
    }

    fn add_release(&mut self, record: RecordView) {
        let last_leg = record.actual_legs.and_then(<[Leg]>::last);
        let Some(&Leg { from, amount, .. }) = last_leg.filter(|leg| leg.from == leg.to) else {
            return;
        };
        let hold = record.body.get_settlement().unwrap().parent;
        let Account { limits, period_usage: usage, .. } = self.accounts.get_mut(&from).unwrap();
        let used_amounts = [&mut usage.debited_this_day, &mut usage.debited_this_month];
        for (period, used_amount) in used_amounts.into_iter().enumerate() {
            let is_counted = self.counted_holds[&from][period].contains(&hold);
            *used_amount -= if is_counted { amount } else { 0 };
            let has_cap = list_debit_caps(&limits.periods)[period].is_some();
            self.release_counts[usize::from(is_counted)] += usize::from(has_cap);
        }
    }
}

/// Returns the model's `release_counts`.
fn compare_scenario(seed: u64) -> [usize; 2] {
    let (row, blocks) = execute_scenario(seed);
    let (replicas, mut model) = (copy_blocks(&row, &blocks), UsageModel::default());
    for block in &blocks {
        let accounts = scan_accounts(&replicas, block.inputs[0].block);
        let records = block.report.finished.iter().flat_map(|it| it.decided.iter_records());
        let (commits, refusals): (Vec<_>, Vec<_>) = records.partition(|it| it.refusal.is_none());
        let first_shard = compute_first_shard(row.shard_count, block.inputs[0].block);
        let mut updates = commits.clone();
        updates.sort_by_key(|it| {
            (row.shard_count.get_payment_shard(it.id).0.wrapping_sub(first_shard.0), it.id)
        });
        updates.iter().for_each(|&it| model.apply_update(it, block.inputs[0].timestamp_micros));
        model.start_block(&accounts, block.inputs[0].timestamp_micros);
        commits.iter().for_each(|&record| model.add_commit(record));
        refusals.iter().for_each(|&it| model.assert_refusal_is_justified(it, it.refusal.unwrap()));
        commits.iter().for_each(|&record| model.add_release(record));
        assert_eq!(accounts, model.accounts);
    }
    model.release_counts
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(256))]

    #[test]
    fn usage_equals_that_of_the_counted_holds(seed: u64) {
        compare_scenario(seed);
    }
}

#[test]
fn scenarios_release_counted_and_uncounted_holds() {
    let counts = Vec::from_iter((0..60).map(compare_scenario));
    let sums = [0, 1].map(|index| counts.iter().map(|it| it[index]).sum::<usize>());
    assert!(sums.iter().all(|&sum| sum >= 20), "release counts are {sums:?}");
}

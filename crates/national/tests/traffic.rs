//! The generated traffic has the documented distribution.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;
use std::time::Duration;

use mergeledger_national::WriteKind::*;
use mergeledger_national::{
    AccountId, Attempt, Body, Key, ModelReport, Plan, Population, Read, Refusal, Request,
    SYSTEM_ACCOUNT_COUNT, Write, run_serial_model,
};

const PLAN: Plan = Plan {
    seed: 1,
    account_count: 300_000,
    writes_per_second: 6_000.0,
    start_time: Duration::from_secs(1_800_000_000),
    duration: Duration::from_secs(180),
    generator_count: 3,
    lookup_factor: 1.0,
};

#[derive(Default)]
struct Run {
    report: ModelReport,
    writes: Vec<(Duration, Write)>,
    repeats: Vec<(Duration, Write)>,
    conflict_count: u64,
    reads: Vec<(Duration, Read)>,
}

static RUN: LazyLock<Run> = LazyLock::new(|| {
    let mut run = Run::default();
    run.report = run_serial_model(PLAN, |time, request| match request.clone() {
        Request::Read(read) => run.reads.push((time, read)),
        Request::Write(write) => match write.attempt {
            Attempt::First => run.writes.push((time, write)),
            Attempt::Repeat => run.repeats.push((time, write)),
            Attempt::Conflict => run.conflict_count += 1,
        },
    });
    run
});

static WRITES_BY_KEY: LazyLock<HashMap<Key, &(Duration, Write)>> =
    LazyLock::new(|| RUN.writes.iter().map(|entry| (entry.1.key, entry)).collect());

#[track_caller]
fn assert_ratio(numerator: usize, denominator: usize, expected: f64, relative_tolerance: f64) {
    let actual = numerator as f64 / denominator as f64;
    assert!(
        (actual / expected - 1.0).abs() <= relative_tolerance,
        "expected {expected}, got {actual}"
    );
}

fn count_writes(predicate: impl Fn(Duration, &Write) -> bool) -> usize {
    RUN.writes.iter().filter(|(time, write)| predicate(*time, write)).count()
}

#[test]
fn each_kind_of_write_has_its_share() {
    assert_ratio(RUN.writes.len(), 180, PLAN.writes_per_second, 0.03);
    let percentages = [
        (MerchantPayment, 25.0),
        (Hold, 18.0),
        (Capture, 16.0),
        (Void, 1.0),
        (WalletToWallet, 25.0),
        (TopUp, 7.0),
        (Withdrawal, 2.0),
        (Salary, 3.0),
        (Refund, 1.5),
        (Sweep, 0.5),
        (CreateAccount, 0.7),
        (ChangeLimits, 0.3),
    ];
    for (kind, percentage) in percentages {
        assert_ratio(
            100 * RUN.report.writes[&kind].submitted as usize,
            RUN.writes.len(),
            percentage,
            0.06,
        );
    }
    assert_ratio(
        count_writes(|time, write| write.kind == Capture && time.as_secs() == 0),
        6_000,
        0.16,
        0.1,
    );
    assert_eq!(count_writes(|time, write| write.kind == Salary && time.as_secs() % 60 >= 10), 0);
}

#[test]
fn four_fifths_of_the_payments_touch_a_system_account() {
    let system_accounts: HashSet<_> = Population::new(PLAN)
        .iter_accounts()
        .take(SYSTEM_ACCOUNT_COUNT as usize)
        .map(|account| account.id)
        .collect();
    let payment_count =
        count_writes(|_, write| !matches!(write.kind, Hold | Void | CreateAccount | ChangeLimits));
    let hot_count = count_writes(|_, write| match &write.body {
        Body::Transfer { legs, .. } | Body::Refund { legs, .. } => legs
            .iter()
            .any(|leg| system_accounts.contains(&leg.from) || system_accounts.contains(&leg.to)),
        Body::Capture { fee, .. } => system_accounts.contains(&fee.to),
        Body::Sweep { to, .. } => system_accounts.contains(to),
        _ => false,
    });
    assert_ratio(payment_count, RUN.writes.len(), 0.8, 0.01);
    assert_ratio(hot_count, payment_count, 0.8, 0.015);
}

#[test]
fn hot_merchants_are_swept_every_10_seconds_and_25_change_each_minute() {
    let list_swept_merchants = |interval_index| -> HashSet<AccountId> {
        let writes = RUN.writes.iter().filter(|(time, _)| time.as_secs() / 10 == interval_index);
        writes
            .filter_map(|(_, write)| match write.body {
                Body::Sweep { from, keep: 1.., .. } => Some(from),
                _ => None,
            })
            .collect()
    };
    let [first, sixth, seventh] = [0, 5, 6].map(list_swept_merchants);
    assert_eq!((first.len(), &first, seventh.len()), (250, &sixth, 250));
    assert_eq!(seventh.difference(&sixth).count(), 25);
    let count_holds = |predicate: &dyn Fn(AccountId) -> bool| {
        count_writes(|time, write| {
            time.as_secs() / 60 == 1
                && matches!(write.body, Body::Hold { leg, .. } if predicate(leg.to))
        })
    };
    assert_ratio(
        count_holds(&|payee| seventh.contains(&payee)),
        count_holds(&|_| true),
        251f64.log(15_001.0),
        0.02,
    );
}

#[test]
fn keys_are_distinct_and_have_the_four_forms() {
    let texts: HashSet<_> = RUN.writes.iter().map(|(_, write)| write.key.to_string()).collect();
    assert_eq!(texts.len(), RUN.writes.len());
    let mut counts = [0; 4];
    for text in &texts {
        let version = uuid::Uuid::try_parse(text).map(|uuid| uuid.get_version_num());
        let form_index = match version {
            Ok(4) => 0,
            Ok(7) => 1,
            Err(_) if text.starts_with('m') => 2,
            Err(_) if text.len() == 32 => 3,
            _ => panic!("key {text} has no expected form"),
        };
        counts[form_index] += 1;
    }
    for (count, share) in counts.into_iter().zip([0.5, 0.1, 0.2, 0.2]) {
        assert_ratio(count, texts.len(), share, 0.01);
    }
}

#[test]
fn repeats_equal_their_first_attempt_and_only_conflicts_conflict() {
    assert_ratio(RUN.repeats.len(), RUN.writes.len(), 0.006, 0.05);
    let mut recent_count = 0;
    for (time, repeat) in &RUN.repeats {
        let (first_time, first) = WRITES_BY_KEY[&repeat.key];
        assert_eq!(repeat.body, first.body);
        recent_count += usize::from(*time - *first_time <= Duration::from_secs(2));
    }
    assert_ratio(recent_count, RUN.repeats.len(), 0.8, 0.04);
    assert_ratio(RUN.conflict_count as usize, RUN.writes.len(), 0.0001, 0.3);
    assert_eq!(RUN.report.conflict_count, RUN.conflict_count);
}

#[test]
fn reads_have_their_shares_and_recent_lookups_name_recent_writes() {
    let ModelReport { balance_read_count, lookup_count, missing_lookup_count, .. } = RUN.report;
    assert_ratio(balance_read_count as usize, RUN.writes.len(), 1.5, 0.01);
    assert_ratio(lookup_count as usize, RUN.writes.len(), 0.5, 0.01);
    assert_ratio(missing_lookup_count as usize, lookup_count as usize, 0.09, 0.02);
    let mut min_block_count = 0;
    for &(time, read) in &RUN.reads {
        match read {
            Read::Balance { min_block, .. } => min_block_count += usize::from(min_block.is_some()),
            // Earlier lookups can name opening holds.
            Read::Lookup { key, is_recent: true } if time.as_secs() > 120 => {
                assert!(time - WRITES_BY_KEY[&key].0 <= Duration::from_millis(120_001));
            }
            Read::Lookup { .. } => {}
        }
    }
    assert_ratio(min_block_count, balance_read_count as usize, 0.6, 0.01);
}

#[test]
fn every_limit_binds_and_no_settlement_exceeds_its_parent() {
    let list_reasons = |kind| RUN.report.writes[&kind].refusals.keys().copied().collect::<Vec<_>>();
    let wallet_reasons =
        [Refusal::InsufficientFunds, Refusal::PeriodCapExceeded, Refusal::PeriodCountExceeded];
    for kind in [MerchantPayment, Hold, WalletToWallet] {
        assert_eq!(list_reasons(kind), wallet_reasons, "{kind:?}");
    }
    for kind in [Capture, Void, TopUp, Sweep, CreateAccount, ChangeLimits] {
        assert_eq!(list_reasons(kind), [], "{kind:?}");
    }
    assert_eq!(list_reasons(Refund), [Refusal::InsufficientFunds]);
    let salaries = &RUN.report.writes[&Salary];
    let refused_count = salaries.refusals[&Refusal::InsufficientFunds];
    assert_ratio(refused_count as usize, salaries.submitted as usize, 0.5 / 30.0, 0.25);
    // Only short holds of the first 160 s expire within the run.
    let hold_count = count_writes(|time, write| write.kind == Hold && time.as_secs() < 160);
    assert_ratio(RUN.report.expired_hold_count as usize, hold_count, 0.5 / 18.0, 0.06);
}

#[test]
fn seed_determines_the_requests() {
    let list_requests = |seed| {
        let (mut requests, duration) = (Vec::new(), Duration::from_secs(2));
        let plan = Plan { seed, account_count: 10_000, duration, ..PLAN };
        run_serial_model(plan, |time, request| requests.push((time, request.clone())));
        requests
    };
    assert!(list_requests(2) == list_requests(2) && list_requests(2) != list_requests(3));
}

#[test]
fn lookup_factor_scales_only_the_lookups() {
    let duration = Duration::from_secs(20);
    let plan = Plan { account_count: 100_000, duration, lookup_factor: 10.0, ..PLAN };
    let report = run_serial_model(plan, |_, _| {});
    let base_report = run_serial_model(Plan { lookup_factor: 1.0, ..plan }, |_, _| {});
    let lookup_ratio = report.lookup_count as f64 / base_report.lookup_count as f64;
    let write_ratio = report.count_writes() as f64 / base_report.count_writes() as f64;
    assert!((9.7..10.3).contains(&lookup_ratio), "{lookup_ratio}");
    assert!((0.97..1.03).contains(&write_ratio), "{write_ratio}");
}

//! Daily and monthly caps, and daily count limits.

use mergeledger_executor::{HashSeed, READABLE_BLOCK_COUNT, ShardLedger};
use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{RefusalReason::*, *};

use crate::generators::{HOUR_MICROS, MONTH_START_MICROS};
use crate::operations::*;
use crate::row::{Clock, Row};

/// Account 0 gets the limits that `edit` sets. Time stands still at noon of February 28.
fn create_row(shard_count: u16, edit: impl FnOnce(&mut LimitsPatch)) -> Row {
    let mut row = Row::with_balances(shard_count, &[1_000_000; 2]);
    set_time(&mut row, -36, 0);
    row.commit_bodies([build_update(0, edit)]);
    row
}

/// Takes the time since the start of March in UTC.
fn set_time(row: &mut Row, hours: i64, micros: i64) {
    let origin_micros = MONTH_START_MICROS.strict_add_signed(hours * HOUR_MICROS as i64 + micros);
    row.clock = Clock { origin_micros, interval_micros: 0 };
}

fn execute_body(row: &mut Row, body: Body) -> Option<RefusalReason> {
    row.execute_bodies([body]).results[0].map(|result| match result {
        OperationResult::Refused(Refusal { reason, account: Some(AccountId(0)) }) => reason,
        result => panic!("unexpected result {result:?}"),
    })
}

fn get_usage(row: &Row) -> [u64; 4] {
    row.scan_accounts(row.get_block())[&AccountId(0)].period_usage.get_amounts()
}

#[test]
fn race_on_a_daily_cap_commits_exactly_its_remainder_without_fan_in() {
    let mut row = create_row(16, |patch| patch.periods.debit_cap_per_day = Some(Some(30_000)));
    for (payment_count, expected_count) in [(20_000, 20_000), (30_000, 10_000), (100, 0)] {
        let report = row.execute_bodies(vec![build_payment(0, 1, 1); payment_count]);
        let refusal = Refusal { reason: PeriodCapExceeded, account: Some(AccountId(0)) };
        let exceptions = Vec::from_iter(report.results.into_iter().flatten());
        assert_eq!(
            exceptions,
            vec![OperationResult::Refused(refusal); payment_count - expected_count]
        );
        let entry_counts = report.finished.iter().map(|it| it.statistics.max_account_entry_count);
        assert!(entry_counts.max().unwrap() <= 16 * 5);
    }
    assert_eq!(get_usage(&row), [30_000, 0, 0, 0]);
}

fn get_counts(row: &Row) -> [u32; 2] {
    row.scan_accounts(row.get_block())[&AccountId(0)].period_usage.get_counts()
}

#[test]
fn race_on_a_daily_count_commits_exactly_its_remainder_without_fan_in() {
    for (from, to, expected_counts) in [(0, 1, [30_000, 0]), (1, 0, [0, 30_000])] {
        let periods = PeriodLimits::default().with_count_limits([Some(30_000); 2]);
        let mut row = create_row(16, |patch| patch.periods = periods.into());
        let report =
            row.execute_bodies((0..50_000).map(|index| build_payment(from, to, 1 + index % 7)));
        let refusal = Refusal { reason: PeriodCountExceeded, account: Some(AccountId(0)) };
        let exceptions = Vec::from_iter(report.results.into_iter().flatten());
        assert_eq!(exceptions, vec![OperationResult::Refused(refusal); 20_000]);
        let entry_counts = report.finished.iter().map(|it| it.statistics.max_account_entry_count);
        assert!(entry_counts.max().unwrap() <= 16 * 5);
        assert_eq!(get_counts(&row), expected_counts);
    }
}

#[test]
fn payment_counts_once_per_side_and_a_refusal_or_a_sweep_does_not_count() {
    let periods = PeriodLimits::default().with_count_limits([Some(3), Some(2)]);
    let mut row = create_row(3, |patch| patch.periods = periods.into());
    row.commit_bodies([build_transfer(&[(0, 1, 5), (0, 1, 6), (1, 0, 7), (1, 0, 8)])]);
    assert_eq!(execute_body(&mut row, build_payment(0, 1, 1 << 40)), Some(InsufficientFunds));
    let refused = vec![build_transfer(&[(0, 1, 1), (1, 9, 1)]); 5];
    let report =
        row.execute_bodies(refused.into_iter().chain([build_burn(0, 1), build_burn(0, 1)]));
    assert_eq!(report.results[5..], [None; 2]);
    assert_eq!(execute_body(&mut row, build_payment(0, 1, 1)), Some(PeriodCountExceeded));
    let report = row.execute_bodies([Body::Sweep(Sweep {
        max_amount: Some(4),
        ..Sweep::new(AccountId(0), AccountId(1), ASSET)
    })]);
    assert_eq!(report.results, [Some(OperationResult::CommittedAmount(4))]);
    assert_eq!(get_counts(&row), [3, 1]);
    set_time(&mut row, -24, 0);
    row.commit_bodies([build_payment(0, 1, 1)]);
    assert_eq!(get_counts(&row), [1, 0]);
}

#[test]
fn offset_that_moves_back_over_midnight_gives_no_second_allowance() {
    // The last case is also the start of a month.
    for (midnight_hours, periods) in [
        (-24, PeriodLimits::new([Some(10), None, None, None], 0)),
        (-24, PeriodLimits::default().with_count_limits([Some(1), None])),
        (0, PeriodLimits::new([None, None, Some(10), None], 0)),
    ] {
        let mut row = create_row(3, |patch| patch.periods = periods.into());
        set_time(&mut row, midnight_hours, 1);
        row.commit_bodies([build_payment(0, 1, 10)]);
        row.commit_bodies([build_update(0, |patch| {
            patch.periods.utc_offset_seconds = Some(-3600)
        })]);
        for (hours, micros) in [(0, 2), (1, 0), (25, -1)] {
            set_time(&mut row, midnight_hours + hours, micros);
            assert!(
                execute_body(&mut row, build_payment(0, 1, 1)).is_some(),
                "{periods:?} at {hours} h"
            );
        }
        set_time(&mut row, midnight_hours + if midnight_hours == 0 { 31 * 24 + 1 } else { 25 }, 0);
        row.commit_bodies([build_payment(0, 1, 10)]);
    }
}

#[test]
fn wallet_with_daily_limits_and_a_ceiling_takes_at_most_110_bytes() {
    const ACCOUNT_COUNT: u64 = (3 << 17) + 1;
    let periods =
        PeriodLimits::new([Some(9), None, None, None], 60).with_count_limits([Some(3), None]);
    let mut row = Row::new(1);
    let limits = Limits { ceiling: 50, periods, ..Limits::default() };
    row.commit_bodies((0..ACCOUNT_COUNT).map(|account| build_creation(account, ASSET, limits)));
    (0..READABLE_BLOCK_COUNT).for_each(|_| row.commit_bodies([]));
    let bytes_per_account = row.ledgers[0].get_memory_bytes().div_ceil(ACCOUNT_COUNT);
    assert!(bytes_per_account <= 110, "{bytes_per_account} bytes per account");
}

#[test]
fn local_midnight_resets_the_day_and_only_the_last_one_resets_the_month() {
    let periods = PeriodLimits::new([Some(10), None, Some(15), None], 3 * 3600);
    let mut row = create_row(3, |patch| patch.periods = periods.into());
    for (hours, micros, amount, expected_refusal, [day_amount, month_amount]) in [
        (-36, 0, 10, None, [10, 10]),
        (-27, -1, 1, Some(PeriodCapExceeded), [10, 10]),
        (-27, 0, 6, Some(PeriodCapExceeded), [0, 10]),
        (-27, 0, 5, None, [5, 15]),
        (-3, -1, 1, Some(PeriodCapExceeded), [5, 15]),
        (-3, 0, 10, None, [10, 10]),
        (365 * 24, 0, 7, None, [7, 7]),
    ] {
        set_time(&mut row, hours, micros);
        assert_eq!(execute_body(&mut row, build_payment(0, 1, amount)), expected_refusal);
        assert_eq!(get_usage(&row), [day_amount, 0, month_amount, 0]);
    }
}

#[test]
fn amounts_are_gross_and_include_mints_and_burns() {
    let periods = PeriodLimits::new([Some(10), Some(20), None, Some(100)], 0);
    let mut row = create_row(3, |patch| patch.periods = periods.into());
    let round_trip = build_transfer(&[(0, 1, 6), (1, 0, 6)]);
    row.commit_bodies([round_trip.clone(), build_mint(0, 14), build_burn(0, 1)]);
    assert_eq!(get_usage(&row), [7, 20, 0, 20]);
    for body in [round_trip, build_mint(0, 1), build_burn(0, 4)] {
        assert_eq!(execute_body(&mut row, body), Some(PeriodCapExceeded));
    }
}

#[test]
fn lower_cap_and_new_offset_keep_the_usage_and_removal_discards_it() {
    let set_cap = |cap| build_update(0, |patch| patch.periods.debit_cap_per_day = Some(cap));
    let set_offset =
        |hours: i32| build_update(0, |patch| patch.periods.utc_offset_seconds = Some(hours * 3600));
    let mut row = create_row(3, |_| {});
    row.commit_bodies([set_cap(Some(10)), build_payment(0, 1, 8)]);
    for update in [set_cap(Some(5)), set_offset(13), set_offset(-13), set_offset(10)] {
        row.commit_bodies([update, build_payment(1, 0, 1)]);
        assert_eq!(execute_body(&mut row, build_payment(0, 1, 1)), Some(PeriodCapExceeded));
        assert_eq!(get_usage(&row), [8, 0, 0, 0]);
    }
    // The offset of 13 hours has moved the usage to February 29.
    set_time(&mut row, -10, -1);
    assert_eq!(execute_body(&mut row, build_payment(0, 1, 1)), Some(PeriodCapExceeded));
    set_time(&mut row, -10, 0);
    row.commit_bodies([build_payment(0, 1, 5)]);
    row.commit_bodies([set_cap(None), build_payment(0, 1, 50)]);
    row.commit_bodies([set_cap(Some(5))]);
    assert_eq!(get_usage(&row), [0; 4]);
}

#[test]
fn new_offset_does_not_revive_the_usage_of_an_ended_day() {
    let mut row = create_row(3, |patch| patch.periods.debit_cap_per_day = Some(Some(10)));
    row.commit_bodies([build_payment(0, 1, 10)]);
    set_time(&mut row, -23, 0);
    row.commit_bodies([build_update(0, |patch| patch.periods.utc_offset_seconds = Some(-7200))]);
    assert_eq!(get_usage(&row), [0; 4]);
}

#[test]
fn refusal_names_the_lower_cap() {
    let mut row = create_row(3, |patch| {
        patch.debit_cap_per_block = Some(Some(6));
        patch.periods.debit_cap_per_day = Some(Some(10));
    });
    for (amount, expected) in [
        (7, Some(DebitCapExceeded)),
        (4, None),
        (7, Some(PeriodCapExceeded)),
        (1 << 40, Some(InsufficientFunds)),
    ] {
        assert_eq!(execute_body(&mut row, build_payment(0, 1, amount)), expected);
    }
}

#[test]
fn checkpoint_reads_an_ended_day_as_reset_and_a_rewind_restores_it() {
    let periods = PeriodLimits::new([Some(10), None, Some(50), None], 0);
    let mut row = create_row(1, |patch| patch.periods = periods.into());
    let read_checkpoint = |bytes: &[u8]| {
        let ledger =
            ShardLedger::decode_checkpoint(ShardId(0), ShardCount(1), HashSeed(2), bytes).unwrap();
        let accounts = ledger.read_accounts(ledger.get_block(), &[AccountId(0)]).unwrap();
        accounts[0].unwrap().period_usage.get_amounts()
    };
    row.commit_bodies([build_payment(0, 1, 9)]);
    set_time(&mut row, -24, 0);
    let mut effects = vec![row.execute_bodies([]).finished.remove(0).effects];
    assert_eq!(read_checkpoint(&row.ledgers[0].encode_checkpoint()), [0, 0, 9, 0]);
    set_time(&mut row, 0, 0);
    effects.push(row.execute_bodies([build_payment(0, 1, 2)]).finished.remove(0).effects);
    assert_eq!(read_checkpoint(&row.ledgers[0].encode_checkpoint()), [2, 0, 2, 0]);
    let earlier = row.ledgers[0].encode_earlier_checkpoint(&effects).unwrap().unwrap();
    assert_eq!(read_checkpoint(&earlier), [9, 0, 9, 0]);
}

/// rules-9. Updates of one shard apply in the order of their IDs.
#[test]
fn cap_that_one_block_removes_and_adds_has_no_usage() {
    for (version, expected) in [(RulesVersion::WALLET, 100), (RulesVersion::LATEST, 0)] {
        let row = create_row(1, |patch| patch.periods.debit_cap_per_day = Some(Some(100)));
        let mut row = row.use_rules_version(version);
        row.commit_bodies([build_payment(0, 1, 100)]);
        let mut ids = (1..).map(PaymentId);
        let updates = [None, Some(100)].map(|cap| Operation {
            id: ids.next().unwrap(),
            body: build_update(0, |patch| patch.periods.debit_cap_per_day = Some(cap)),
        });
        assert_eq!(row.execute_block(&updates).results, [None; 2]);
        assert_eq!(get_usage(&row), [expected, 0, 0, 0]);
    }
}

//! Holds, captures, voids, refunds and expiries.

use mergeledger_executor::ShardLedger;
use mergeledger_protocol::client::OperationResult::{self, CommittedAmount, Deferred};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{RefusalReason::*, *};

use crate::operations::*;
use crate::row::Row;

const HOLD: PaymentId = PaymentId(1);

fn build_hold(amount: u64, seconds: u32) -> Body {
    Body::Hold(Hold::new(AccountId(0), amount, ASSET, Expiry::AfterSeconds(seconds)))
}

fn build_settlement(key: u128, action: SettlementAction) -> Operation {
    Settlement::new(HOLD, PaymentId(key), action).into_operation()
}

fn build_capture(key: u128, to: u64, amount: Option<u64>) -> Operation {
    build_settlement(key, SettlementAction::create_capture(AccountId(to), amount))
}

fn build_refusal(reason: RefusalReason, account: Option<u64>) -> Option<OperationResult> {
    Some(OperationResult::Refused(Refusal { reason, account: account.map(AccountId) }))
}

/// Account 0 has 2,000 units and the payment `HOLD`. Accounts 1 and 2 are empty.
fn create_row(body: Body) -> Row {
    let mut row = Row::with_balances(8, &[2000, 0, 0]);
    assert_eq!(row.execute_block(&[Operation { id: HOLD, body }]).results, [None]);
    row
}

/// Returns the balance and the held amount.
fn get_funds(row: &Row, account: u64) -> (i64, u64) {
    row.assert_audit_passes(row.get_block());
    let account = row.scan_accounts(row.get_block())[&AccountId(account)];
    (account.balance, account.held)
}

fn count_open_holds(row: &Row) -> u64 {
    row.ledgers.iter().map(ShardLedger::get_open_hold_count).sum()
}

#[test]
fn race_of_holds_and_their_voids_is_exact_without_fan_in() {
    let mut row = Row::with_balances(16, &[30_000]);
    row.commit_bodies([build_update(0, |patch| {
        patch.periods.debit_cap_per_day = Some(Some(40_000))
    })]);
    let holds = Vec::from_iter((0..50_000).map(|_| row.assign_id(build_hold(1, 60), u16::MAX)));
    let void =
        |hold: &Operation| Settlement::new(hold.id, HOLD, SettlementAction::Void).into_operation();
    let voids = Vec::from_iter(holds.iter().map(void));
    for (operations, commit, held_amount) in
        [(holds, None, 30_000), (voids, Some(CommittedAmount(1)), 0)]
    {
        let report = row.execute_block(&operations);
        assert_eq!(report.results.iter().filter(|&&result| result == commit).count(), 30_000);
        assert_eq!(
            (get_funds(&row, 0), count_open_holds(&row)),
            ((30_000, held_amount), held_amount)
        );
        assert_eq!(
            row.scan_accounts(row.get_block())[&AccountId(0)].period_usage.debited_this_day,
            held_amount
        );
        let entry_counts = report.finished.iter().map(|it| it.statistics.max_account_entry_count);
        assert!(entry_counts.max().unwrap() <= 16 * 5);
    }
}

/// Each block places holds, pays, captures and voids, and the daily amount runs out within it.
#[test]
fn owner_load_of_an_account_with_holds_and_daily_limits_depends_only_on_the_shards() {
    for (shard_count, hold_count) in [(4, 500), (4, 50_000), (16, 500), (16, 50_000)] {
        let mut row = Row::with_balances(shard_count, &[10 * hold_count, 0]);
        row.commit_bodies([build_update(0, |patch| {
            patch.periods.debit_cap_per_day = Some(Some(5 * hold_count / 2));
            patch.periods.debit_count_per_day = Some(Some(u32::MAX));
        })]);
        let assign_ids = |row: &mut Row, body: Body| {
            Vec::from_iter((0..hold_count).map(|_| row.assign_id(body.clone(), u16::MAX)))
        };
        let holds = assign_ids(&mut row, build_hold(1, 60));
        row.execute_block(&holds);
        let actions =
            [SettlementAction::Void, SettlementAction::create_capture(AccountId(1), None)];
        let settlements = (holds.iter().zip(actions.iter().cycle()))
            .map(|(hold, action)| Settlement::new(hold.id, HOLD, action.clone()).into_operation());
        let mut operations = Vec::from_iter(settlements);
        operations.extend(assign_ids(&mut row, build_hold(1, 60)));
        operations.extend(assign_ids(&mut row, build_payment(0, 1, 1)));
        let report = row.execute_block(&operations);
        let refusal = build_refusal(PeriodCapExceeded, Some(0));
        let refused_count = report.results.iter().filter(|&&result| result == refusal).count();
        assert_eq!(refused_count as u64, hold_count / 2);
        let entry_counts = report.finished.iter().map(|it| it.statistics.max_account_entry_count);
        let entry_count = entry_counts.max().unwrap();
        println!("{shard_count} shards, {} operations: {entry_count} entries", operations.len());
        assert!(entry_count <= 12 * u64::from(shard_count), "{entry_count} entries");
    }
}

#[test]
fn race_of_captures_commits_the_remainder_in_one_block() {
    let mut row = create_row(build_hold(600, 60));
    let report =
        row.execute_block(&Vec::from_iter((0..1000).map(|key| build_capture(key, 1, Some(1)))));
    assert_eq!(report.results[..600], [Some(CommittedAmount(1)); 600]);
    assert_eq!(report.results[600..], [build_refusal(ExceedsPayment, None); 400]);
    assert_eq!([get_funds(&row, 0), get_funds(&row, 1)], [(1400, 0), (600, 0)]);
    assert_eq!(row.history.keys().filter(|id| id.is_settlement()).count(), 600);
}

#[test]
fn only_the_whole_remainder_can_follow_1000_captures() {
    let mut row = create_row(build_hold(1500, 60));
    let report =
        row.execute_block(&Vec::from_iter((0..1001).map(|key| build_capture(key, 1, Some(1)))));
    assert_eq!(
        report.results[999..],
        [Some(CommittedAmount(1)), build_refusal(TooManySettlements, None)]
    );
    assert_eq!(
        row.execute_block(&[build_capture(1000, 1, None)]).results,
        [Some(CommittedAmount(500))]
    );
}

#[test]
fn settlement_limit_excludes_refusals_and_repeats() {
    let mut row = create_row(build_hold(1500, 60));
    row.commit_bodies([build_update(2, |patch| patch.credits_frozen = Some(true))]);
    let mut execute_captures = |keys: std::ops::Range<u128>, to| {
        row.execute_block(&Vec::from_iter(keys.map(|key| build_capture(key, to, Some(1))))).results
    };
    assert_eq!(execute_captures(0..1000, 2), [build_refusal(AccountFrozen, Some(2)); 1000]);
    assert_eq!(execute_captures(1000..2000, 1), [Some(CommittedAmount(1)); 1000]);
    let results = execute_captures(1999..2001, 1);
    assert!(
        matches!(results[0], Some(OperationResult::Replayed(Outcome::Committed { .. }))),
        "{results:?}"
    );
    assert_eq!(results[1], build_refusal(TooManySettlements, None));
}

#[test]
fn void_releases_what_the_earlier_captures_of_its_block_leave() {
    let mut row = create_row(build_hold(600, 60));
    row.commit_bodies([build_update(2, |patch| patch.credits_frozen = Some(true))]);
    let void = build_settlement(3, SettlementAction::Void);
    let operations = [
        build_capture(1, 1, Some(100)),
        build_capture(2, 2, Some(200)),
        void,
        build_capture(4, 1, Some(1)),
    ];
    let expected = [
        Some(CommittedAmount(100)),
        build_refusal(AccountFrozen, Some(2)),
        Some(CommittedAmount(500)),
        build_refusal(ExceedsPayment, None),
    ];
    assert_eq!(row.execute_block(&operations).results, expected);
    assert_eq!((get_funds(&row, 0), count_open_holds(&row)), ((1900, 0), 0));
}

#[test]
fn capture_behind_a_refused_one_commits_in_the_next_block_with_its_actor() {
    let mut row = create_row(build_hold(600, 60));
    row.actor = ActorId(7);
    let operations =
        [build_capture(1, 9, None), build_capture(2, 9, None), build_capture(3, 1, None)];
    let refusal = build_refusal(AccountNotFound, Some(9));
    assert_eq!(row.execute_block(&operations).results, [refusal, refusal, Some(Deferred)]);
    row.execute_block(&[]);
    let StoredOperation { outcome, actor, .. } = row.history[&operations[2].id];
    assert_eq!(
        (outcome.get_amount(), actor, get_funds(&row, 1)),
        (Some(600), ActorId(7), (600, 0))
    );
}

/// clocks-4. Only the merchant may debit account 0, and the other caller is no party to the hold.
#[test]
fn denied_request_neither_answers_nor_delays_a_permitted_one_with_its_key() {
    let (merchant, other) = (ActorId(1), ActorId(2));
    let create_scope = |accounts: &str| {
        let [debit_accounts, read_accounts] = [accounts; 2].map(|it| it.parse().unwrap());
        Scope { debit_accounts, read_accounts, ..Role::Pay.into() }
    };
    let (capture, void) =
        (build_capture(1, 1, Some(5)), build_settlement(1, SettlementAction::Void));
    let (denial, commit) = (build_refusal(PaymentNotFound, None), Some(CommittedAmount(5)));
    for other_request in [&capture, &void] {
        for merchant_index in 0..3 {
            let mut row = create_row(build_hold(600, 60));
            row.scopes = vec![create_scope("0"), create_scope("2")];
            let mut requests = vec![(other_request.clone(), other); 2];
            requests.insert(merchant_index, (capture.clone(), merchant));
            let operations;
            (operations, row.actors) = requests.into_iter().unzip::<_, _, Vec<_>, _>();
            let mut expected = vec![denial; 2];
            expected.insert(merchant_index, commit);
            assert_eq!(row.execute_block(&operations).results, expected);
            assert_eq!((row.history[&capture.id].actor, get_funds(&row, 1)), (merchant, (5, 0)));
        }
    }
}

/// Executes a block, and returns its results and its skipped indices.
fn execute_with_skips(
    row: &mut Row,
    operations: &[Operation],
) -> (Vec<Option<OperationResult>>, Vec<u32>) {
    let report = row.execute_block(operations);
    (report.results, report.finished.into_iter().flat_map(|it| it.skipped_indices).collect())
}

#[test]
fn contested_key_is_a_conflict_only_once_it_has_a_record() {
    let mut row = create_row(build_hold(600, 60));
    let mut operations = [601, 5, 6].map(|amount| build_capture(1, 1, Some(amount))).to_vec();
    let (excess, conflict) = (build_refusal(ExceedsPayment, None), build_refusal(IdConflict, None));
    let mut released_row = create_row(build_hold(600, 60)).use_rules_version(RulesVersion::WALLET);
    assert_eq!(
        execute_with_skips(&mut released_row, &operations),
        (vec![excess, Some(Deferred), Some(Deferred)], vec![1, 2])
    );
    assert_eq!(
        row.execute_block(&operations).results,
        [excess, Some(CommittedAmount(5)), conflict]
    );

    // The first request for the key 2 fits by itself, but not after that for the key 3.
    operations = [(3, 590), (2, 10), (2, 5)].map(|it| build_capture(it.0, 1, Some(it.1))).into();
    assert_eq!(
        execute_with_skips(&mut row, &operations),
        (vec![Some(CommittedAmount(590)), excess, Some(Deferred)], vec![2])
    );
}

/// rules-6
#[test]
fn one_block_refuses_all_requests_under_one_key_for_a_missing_payment() {
    let operations = Vec::from_iter((1..10).map(|amount| build_capture(1, 1, Some(amount))));
    let results = Row::with_balances(8, &[0, 0]).execute_block(&operations).results;
    assert_eq!(results, [build_refusal(PaymentNotFound, None); 9]);
}

/// rules-8. The last request repeats the valid capture.
#[test]
fn capture_behind_many_refused_ones_is_skipped_instead_of_contended() {
    let payees = [10, 11, 12, 13, 14, 1, 1];
    let operations = payees.map(|payee| build_capture(payee.into(), payee, None));
    for (version, skipped_indices) in
        [(RulesVersion::WALLET, vec![]), (RulesVersion::LATEST, vec![5, 6])]
    {
        let mut row = create_row(build_hold(600, 60)).use_rules_version(version);
        assert_eq!(execute_with_skips(&mut row, &operations).1, skipped_indices);
        (0..4).for_each(|_| drop(row.execute_block(&[])));
        row.execute_block(&operations[5..]);
        let reasons = operations.each_ref().map(|it| row.history[&it.id].outcome.get_refusal());
        let reasons = reasons.map(|refusal| refusal.map(|it| it.reason));
        assert_eq!(reasons[..5], [Some(AccountNotFound); 5]);
        assert_eq!(reasons[5], skipped_indices.is_empty().then_some(Contended));
    }
}

/// tenants-1
#[test]
fn settlement_whose_id_has_another_key_is_skipped_instead_of_a_conflict() {
    let first = build_capture(1, 1, Some(5));
    let operations = [first.clone(), Operation { id: first.id, ..build_capture(2, 1, Some(5)) }];
    for (version, expected) in [
        (RulesVersion::WALLET, build_refusal(IdConflict, None)),
        (RulesVersion::LATEST, Some(Deferred)),
    ] {
        let mut row = create_row(build_hold(600, 60)).use_rules_version(version);
        let (results, skipped_indices) = execute_with_skips(&mut row, &operations);
        assert_eq!(results, [Some(CommittedAmount(5)), expected]);
        assert_eq!(skipped_indices.len(), usize::from(expected == Some(Deferred)));
        assert_eq!(row.execute_block(&operations[1..]).results, [expected]);
        assert_eq!(get_funds(&row, 1), (5, 0));
    }
}

#[test]
fn capture_ignores_the_payers_caps_but_not_its_freeze_and_a_void_ignores_both() {
    let mut row = create_row(build_hold(2000, 60));
    row.commit_bodies([build_update(0, |patch| {
        (patch.debit_cap_per_block, patch.periods.debit_cap_per_day) =
            (Some(Some(0)), Some(Some(0)));
    })]);
    assert_eq!(
        row.execute_block(&[build_capture(1, 1, Some(5))]).results,
        [Some(CommittedAmount(5))]
    );
    row.commit_bodies([build_update(0, |patch| patch.debits_frozen = Some(true))]);
    let results = row
        .execute_block(&[build_capture(2, 1, Some(5)), build_settlement(3, SettlementAction::Void)])
        .results;
    assert_eq!(results, [build_refusal(AccountFrozen, Some(0)), Some(CommittedAmount(1995))]);
}

#[test]
fn extra_legs_spend_the_captured_amount_but_no_held_funds() {
    let mut row = create_row(build_hold(2000, 60));
    for (key, from, expected) in
        [(1, 0, build_refusal(InsufficientFunds, Some(0))), (2, 1, Some(CommittedAmount(100)))]
    {
        let action = SettlementAction::Capture {
            portion: LegPortion { leg_index: None, amount: Some(100) },
            to: Some(AccountId(1)),
            release_remainder: true,
            extra_legs: [Leg { from: AccountId(from), to: AccountId(2), amount: 11, asset: ASSET }]
                .into(),
        };
        assert_eq!(row.execute_block(&[build_settlement(key, action)]).results, [expected]);
    }
    assert_eq!([0, 1, 2].map(|account| get_funds(&row, account)), [(1900, 0), (89, 0), (11, 0)]);
}

#[test]
fn concurrent_refunds_return_at_most_the_payment_and_use_no_daily_cap() {
    let mut row = create_row(build_payment(0, 1, 100));
    row.commit_bodies([
        build_payment(0, 1, 1000),
        build_update(0, |patch| patch.periods.credit_cap_per_day = Some(Some(0))),
    ]);
    let refunds = Vec::from_iter(
        (0..5).map(|key| build_settlement(key, SettlementAction::create_refund(Some(30)))),
    );
    let (commit, refusal) = (Some(CommittedAmount(30)), build_refusal(ExceedsPayment, None));
    assert_eq!(row.execute_block(&refunds).results, [commit, commit, commit, refusal, refusal]);
    let results =
        row.execute_block(&[build_settlement(4, SettlementAction::create_refund(None))]).results;
    assert_eq!((results, get_funds(&row, 1)), (vec![Some(CommittedAmount(10))], (1000, 0)));
}

#[test]
fn hold_expires_once_and_exactly_at_its_time() {
    let mut row = create_row(build_hold(600, 1));
    let expiry_micros = row.clock.get_time(row.get_block()) + 1_000_000;
    (row.has_expiry_trigger, row.clock.interval_micros) = (true, 0);
    for (key, time, expected, held_amount) in [
        (1, expiry_micros - 1, Some(CommittedAmount(1)), 599),
        (2, expiry_micros, build_refusal(HoldExpired, None), 0),
        (2, expiry_micros + 1, build_refusal(HoldExpired, None), 0),
    ] {
        row.clock.origin_micros = time;
        assert_eq!(row.execute_block(&[build_capture(key, 1, Some(1))]).results, [expected]);
        assert_eq!(get_funds(&row, 0), (1999, held_amount));
        let bound = row.ledgers.iter_mut().filter_map(ShardLedger::compute_expiry_bound).min();
        assert_eq!(bound, (held_amount > 0).then_some(expiry_micros));
    }
    assert_eq!(row.history[&HOLD.derive_expiry_id()].outcome.get_amount(), Some(599));
}

#[test]
fn mass_expiry_takes_bounded_work_per_block() {
    let mut row = Row::with_balances(64, &[5000]);
    let holds = Vec::from_iter((0..5000).map(|_| row.assign_id(build_hold(1, 1), 1)));
    row.execute_block(&holds);
    (row.has_expiry_trigger, row.clock.origin_micros) = (true, 1_000_000);
    for expected_amount in [2952, 904, 0] {
        row.execute_block(&[]);
        assert_eq!(get_funds(&row, 0), (5000, expected_amount));
    }
}

#[test]
fn limit_on_open_holds_counts_only_commits() {
    let mut row = Row::with_balances(1, &[10]);
    row.max_open_hold_count = 2;
    let results = row.execute_bodies([11, 1, 2, 3].map(|amount| build_hold(amount, 60))).results;
    assert_eq!(
        results,
        [build_refusal(InsufficientFunds, Some(0)), None, Some(Deferred), Some(Deferred)]
    );
    assert_eq!(
        row.execute_bodies([build_hold(4, 60)]).results,
        [build_refusal(TooManyHolds, None)]
    );
    assert_eq!((get_funds(&row, 0), count_open_holds(&row)), ((10, 3), 2));
}

#[test]
fn block_without_holds_or_settlements_has_no_settlement_round() {
    let mut row = create_row(build_hold(600, 60));
    assert_eq!(row.execute_bodies([build_payment(0, 1, 1)]).outboxes.len(), 3);
    assert_eq!(row.execute_block(&[build_capture(1, 1, None)]).outboxes.len(), 4);
}

#[test]
fn captured_leg_offsets_only_its_own_credits_of_the_payer() {
    let mut row = create_row(build_hold(600, 60));
    row.commit_bodies([
        build_update(0, |patch| patch.ceiling = Some(2010)),
        build_update(1, |patch| patch.floor = Some(-1000)),
        build_update(2, |patch| patch.credits_frozen = Some(true)),
    ]);
    let build_cashback = |key, to, amount| {
        let leg = Leg { from: AccountId(1), to: AccountId(0), amount, asset: ASSET };
        let portion = LegPortion { leg_index: None, amount: Some(100) };
        let (to, extra_legs) = (Some(AccountId(to)), [leg].into_iter().collect());
        build_settlement(
            key,
            SettlementAction::Capture { portion, to, release_remainder: false, extra_legs },
        )
    };
    let credit = Leg { from: AccountId(1), to: AccountId(0), amount: 11, asset: ASSET };
    let operations = [
        build_cashback(1, 1, 111),
        build_cashback(2, 2, 50),
        build_cashback(3, 1, 100),
        build_cashback(4, 1, 110),
        row.assign_id(credit.into(), u16::MAX),
    ];
    let (commit, refusal) = (Some(CommittedAmount(100)), build_refusal(CeilingExceeded, Some(0)));
    let expected = [refusal, build_refusal(AccountFrozen, Some(2)), commit, commit, refusal];
    assert_eq!(row.execute_block(&operations).results, expected);
    assert_eq!(get_funds(&row, 0), (2010, 400));
}

//! Each test builds a correct history, and shows that one change to it is reported.

mod settlements;

use mergeledger_checker::ViolationKind::{self, *};
use mergeledger_checker::{HistoryEvent, SubmissionResult, check_history};
use mergeledger_types::RefusalReason::{self, *};
use mergeledger_types::*;

const ASSET: AssetId = AssetId(1);
const UNKNOWN: SubmissionResult = SubmissionResult::Unknown;

fn commit_in(block: u64) -> SubmissionResult {
    SubmissionResult::Decided(Outcome::new(BlockNumber(block), None))
}

fn refuse_in(
    block: u64,
    reason: RefusalReason,
    account: impl Into<Option<u64>>,
) -> SubmissionResult {
    let refusal = Refusal { reason, account: account.into().map(AccountId) };
    SubmissionResult::Decided(Outcome::new(BlockNumber(block), Some(refusal)))
}

fn submit_body(id: u128, body: Body, result: SubmissionResult) -> HistoryEvent {
    HistoryEvent::Submission { operation: Operation { id: PaymentId(id), body }, result }
}

fn create_leg(from: u64, to: u64, amount: u64) -> Leg {
    Leg { from: AccountId(from), to: AccountId(to), amount, asset: ASSET }
}

/// Pays from account 1 to account 2.
fn pay_amount(id: u128, amount: u64, result: SubmissionResult) -> HistoryEvent {
    submit_body(id, create_leg(1, 2, amount).into(), result)
}

fn create_account(id: u128, account: u64, result: SubmissionResult) -> HistoryEvent {
    let (account, limits) = (AccountId(account), Limits::default());
    submit_body(id, Body::CreateAccount { account, asset: ASSET, limits, reference: 0 }, result)
}

fn update_account(
    id: u128,
    account: u64,
    patch: LimitsPatch,
    result: SubmissionResult,
) -> HistoryEvent {
    submit_body(id, Body::UpdateAccount { account: AccountId(account), patch }, result)
}

fn build_patch(edit: impl FnOnce(&mut LimitsPatch)) -> LimitsPatch {
    let mut patch = LimitsPatch::default();
    edit(&mut patch);
    patch
}

fn build_account(id: u64, balance: i64) -> Account {
    Account {
        id: AccountId(id),
        asset: ASSET,
        balance,
        limits: Limits::default(),
        reference: 0,
        held: 0,
        period_usage: Default::default(),
    }
}

fn read_account(min_block: u64, block: u64, account: Account) -> HistoryEvent {
    let (min_block, block) = (BlockNumber(min_block), BlockNumber(block));
    HistoryEvent::Read { min_block, block, ids: vec![account.id], accounts: vec![Some(account)] }
}

fn look_up_payment(min_block: u64, id: u128, found: Option<HistoryEvent>) -> HistoryEvent {
    let stored = found.map(|event| match event {
        HistoryEvent::Submission { operation, result: SubmissionResult::Decided(outcome) } => {
            StoredOperation::new(operation, outcome)
        }
        event => panic!("expected a decided submission, got {event:?}"),
    });
    HistoryEvent::Lookup { min_block: BlockNumber(min_block), id: PaymentId(id), stored }
}

/// After block 2, account 1 has a balance of 100, and account 2 of 0.
fn create_history(events: &[HistoryEvent]) -> Vec<HistoryEvent> {
    let mint = SupplyChange::new(AccountId(1), 100, ASSET);
    let setup = [
        create_account(101, 1, commit_in(1)),
        create_account(102, 2, commit_in(1)),
        submit_body(103, Body::Mint(mint), commit_in(2)),
    ];
    [&setup, events].concat()
}

#[track_caller]
fn assert_violations(events: &[HistoryEvent], expected: &[ViolationKind]) {
    let history = create_history(events);
    for report in [check_history(history.clone()), check_history(history.into_iter().rev())] {
        let mut kinds: Vec<_> = report.violations.iter().map(|violation| violation.kind).collect();
        kinds.dedup();
        assert_eq!(kinds, expected, "{report}");
    }
}

/// `context` with `correct` has no violation; with `incorrect` it has only `expected`.
#[track_caller]
fn assert_detects(
    context: &[HistoryEvent],
    correct: HistoryEvent,
    incorrect: HistoryEvent,
    expected: ViolationKind,
) {
    assert_violations(&[context, &[correct]].concat(), &[]);
    assert_violations(&[context, &[incorrect]].concat(), &[expected]);
}

#[test]
fn detects_overspending_within_a_block() {
    let first = [pay_amount(1, 60, commit_in(3))];
    assert_detects(
        &first,
        pay_amount(2, 40, commit_in(3)),
        pay_amount(2, 41, commit_in(3)),
        LimitBroken,
    );
}

fn activate_rules(version: u16, first_block: u64) -> HistoryEvent {
    HistoryEvent::RulesActivation { version, first_block: BlockNumber(first_block) }
}

#[test]
fn detects_a_credit_spent_in_its_own_block_under_rules_version_1() {
    let pay_back = |block| submit_body(2, create_leg(2, 1, 60).into(), commit_in(block));
    let context = [activate_rules(1, 0), pay_amount(1, 60, commit_in(3)), pay_back(3)];
    assert_detects(&context[..2], pay_back(4), pay_back(3), LimitBroken);
    assert_detects(&context, activate_rules(2, 3), activate_rules(2, 4), LimitBroken);
}

#[test]
fn detects_spending_beyond_the_credits_of_the_block() {
    let pay_back = |id, amount| submit_body(id, create_leg(2, 1, amount).into(), commit_in(3));
    let context = [pay_amount(1, 60, commit_in(3)), pay_back(2, 30)];
    assert_detects(&context, pay_back(3, 30), pay_back(3, 31), LimitBroken);
}

#[test]
fn detects_an_unfunded_cycle() {
    let create_cycle = |amount| {
        [
            pay_amount(1, amount, commit_in(3)),
            submit_body(2, create_leg(2, 1, amount).into(), commit_in(3)),
        ]
    };
    assert_violations(&create_cycle(100), &[]);
    assert_violations(&create_cycle(101), &[LimitBroken]);
}

#[test]
fn nets_legs_only_from_rules_version_2() {
    let legs = vec![create_leg(1, 2, 60), create_leg(2, 1, 5)];
    let body = Body::create_transfer(legs);
    let [committed, refused] = [commit_in(3), refuse_in(3, InsufficientFunds, 2)]
        .map(|result| submit_body(1, body.clone(), result));
    assert_detects(&[activate_rules(1, 0)], refused.clone(), committed.clone(), LimitBroken);
    assert_detects(&[activate_rules(2, 0)], committed.clone(), refused.clone(), UnjustifiedRefusal);
    assert_violations(&[committed], &[]);
    assert_violations(&[refused], &[]);
}

#[test]
fn checks_commits_and_refusals_against_each_limit() {
    let cases = [
        (1, build_patch(|patch| patch.floor = Some(90)), InsufficientFunds),
        (2, build_patch(|patch| patch.ceiling = Some(10)), CeilingExceeded),
        (1, build_patch(|patch| patch.debit_cap_per_block = Some(Some(10))), DebitCapExceeded),
        (2, build_patch(|patch| patch.credit_cap_per_block = Some(Some(10))), CreditCapExceeded),
    ];
    for (account, patch, reason) in cases {
        let context =
            [update_account(1, account, patch, commit_in(3)), pay_amount(2, 6, commit_in(3))];
        let pay_refused = |amount| pay_amount(3, amount, refuse_in(3, reason, account));
        assert_detects(
            &context,
            pay_amount(3, 4, commit_in(3)),
            pay_amount(3, 5, commit_in(3)),
            LimitBroken,
        );
        assert_detects(&context, pay_refused(5), pay_refused(4), UnjustifiedRefusal);
        let wrong_reason = pay_amount(3, 5, refuse_in(3, AccountFrozen, account));
        assert_detects(&context, pay_refused(5), wrong_reason, WrongRefusalReason);
    }
}

#[test]
fn detects_a_commit_on_a_frozen_missing_or_wrong_asset_account() {
    let freeze = [update_account(
        1,
        2,
        build_patch(|patch| patch.credits_frozen = Some(true)),
        commit_in(3),
    )];
    let cases = [
        (create_leg(1, 2, 1), AccountFrozen, 2),
        (create_leg(1, 9, 1), AccountNotFound, 9),
        (Leg { asset: AssetId(2), ..create_leg(1, 2, 1) }, AssetMismatch, 1),
    ];
    for (leg, reason, account) in cases {
        let refused = submit_body(2, leg.into(), refuse_in(3, reason, account));
        assert_detects(&freeze, refused, submit_body(2, leg.into(), commit_in(3)), LimitBroken);
    }
}

#[test]
fn sums_the_legs_of_one_payment() {
    let body = Body::create_transfer(vec![create_leg(1, 2, 60); 2]);
    let refused = submit_body(1, body.clone(), refuse_in(3, InsufficientFunds, 1));
    assert_detects(&[], refused, submit_body(1, body, commit_in(3)), LimitBroken);
}

#[test]
fn requires_the_lowest_account_and_the_first_reason() {
    let cap = [update_account(
        1,
        1,
        build_patch(|patch| patch.debit_cap_per_block = Some(Some(10))),
        commit_in(3),
    )];
    let refuse = |reason, account: u64| {
        submit_body(2, create_leg(1, 9, 101).into(), refuse_in(3, reason, account))
    };
    assert_detects(
        &cap,
        refuse(InsufficientFunds, 1),
        refuse(DebitCapExceeded, 1),
        WrongRefusalReason,
    );
    assert_detects(
        &cap,
        refuse(InsufficientFunds, 1),
        refuse(AccountNotFound, 9),
        WrongRefusalReason,
    );
}

#[test]
fn checks_account_operations() {
    let exists = |account| create_account(1, account, refuse_in(3, AccountExists, account));
    assert_detects(&[], exists(2), create_account(1, 2, commit_in(3)), LimitBroken);
    assert_detects(&[], exists(2), exists(3), UnjustifiedRefusal);
    let set_floor = |floor, result| {
        update_account(1, 1, build_patch(|patch| patch.floor = Some(floor)), result)
    };
    let outside = refuse_in(3, BalanceOutsideLimits, 1);
    assert_detects(&[], set_floor(100, commit_in(3)), set_floor(101, commit_in(3)), LimitBroken);
    assert_detects(&[], set_floor(101, outside), set_floor(100, outside), UnjustifiedRefusal);
}

#[test]
fn accepts_either_order_of_concurrent_updates_until_a_read_reveals_it() {
    let set_floor = |id, floor| {
        update_account(id, 1, build_patch(|patch| patch.floor = Some(floor)), commit_in(3))
    };
    let read_floor = |floor| {
        read_account(
            3,
            3,
            Account { limits: Limits { floor, ..Limits::default() }, ..build_account(1, 100) },
        )
    };
    let updates = [set_floor(1, 10), set_floor(2, 50)];
    assert_detects(
        &updates,
        pay_amount(3, 90, commit_in(4)),
        pay_amount(3, 91, commit_in(4)),
        LimitBroken,
    );
    let pay_refused = |amount| pay_amount(3, amount, refuse_in(4, InsufficientFunds, 1));
    assert_detects(&updates, pay_refused(51), pay_refused(50), UnjustifiedRefusal);
    assert_detects(&updates, read_floor(10), read_floor(0), WrongRead);
    let context = [&updates[..], &[pay_amount(3, 90, commit_in(4))]].concat();
    assert_detects(&context, read_floor(10), read_floor(50), LimitBroken);
}

#[test]
fn detects_two_outcomes_of_one_id() {
    let first = pay_amount(1, 5, commit_in(3));
    assert_detects(
        std::slice::from_ref(&first),
        first.clone(),
        pay_amount(1, 5, commit_in(4)),
        ConflictingOutcomes,
    );
}

#[test]
fn checks_id_conflicts() {
    let first = [pay_amount(1, 5, commit_in(3))];
    let conflict = |amount| pay_amount(1, amount, refuse_in(4, IdConflict, None));
    assert_detects(&first, conflict(6), pay_amount(1, 6, commit_in(3)), WrongIdConflict);
    assert_detects(&first, conflict(6), conflict(5), WrongIdConflict);
    assert_detects(
        &[conflict(6)],
        pay_amount(1, 5, UNKNOWN),
        pay_amount(1, 6, UNKNOWN),
        WrongIdConflict,
    );
}

#[test]
fn checks_cancellation() {
    let cancelled = refuse_in(3, Cancelled, None);
    let cancel = |result| submit_body(1, Body::Cancel, result);
    let late_payment = |result| pay_amount(1, 5, result);
    assert_detects(
        &[late_payment(cancelled)],
        cancel(UNKNOWN),
        late_payment(cancelled),
        PhantomOutcome,
    );
    let conflict = late_payment(refuse_in(4, IdConflict, None));
    assert_detects(&[cancel(cancelled)], late_payment(cancelled), conflict, WrongIdConflict);
    assert_detects(
        &[cancel(cancelled)],
        late_payment(cancelled),
        late_payment(commit_in(4)),
        ConflictingOutcomes,
    );
    let rejected = late_payment(SubmissionResult::Rejected);
    assert_detects(&[cancel(commit_in(3))], late_payment(UNKNOWN), rejected, PhantomOutcome);
}

#[test]
fn detects_a_lost_or_invented_payment() {
    let payment = [pay_amount(1, 5, commit_in(3))];
    assert_detects(&payment, look_up_payment(2, 1, None), look_up_payment(3, 1, None), LostOutcome);
    let find = |id| look_up_payment(3, id, Some(pay_amount(id, 5, commit_in(3))));
    assert_detects(&payment, find(1), find(2), PhantomOutcome);
    assert_detects(
        &[],
        pay_amount(1, 0, SubmissionResult::Rejected),
        pay_amount(1, 0, commit_in(3)),
        PhantomOutcome,
    );
}

#[test]
fn detects_stale_and_wrong_reads() {
    let payment = [pay_amount(1, 5, commit_in(4))];
    let read =
        |min_block, block, balance| read_account(min_block, block, build_account(1, balance));
    assert_detects(&payment, read(3, 3, 100), read(4, 3, 100), StaleRead);
    assert_detects(&payment, read(3, 3, 100), read(3, 3, 95), WrongRead);
    assert_detects(&payment, read(4, 9, 95), read(4, 9, 100), WrongRead);
    assert_detects(&payment, read(4, 4, 95), read(4, 4, 90), WrongRead);
}

#[test]
fn detects_an_incomplete_scan() {
    let scan =
        |accounts| HistoryEvent::create_scan_events(BlockNumber(2), BlockNumber(3), accounts);
    assert_violations(&scan(vec![build_account(1, 100), build_account(2, 0)]), &[]);
    assert_violations(&scan(vec![build_account(1, 100)]), &[SupplyMismatch]);
    assert_violations(
        &scan(vec![build_account(1, 100), build_account(2, 1)]),
        &[WrongRead, SupplyMismatch],
    );
}

#[test]
fn excludes_accounts_of_an_unknown_outcome_until_it_is_resolved() {
    let context = [pay_amount(1, 5, UNKNOWN), read_account(4, 4, build_account(1, 95))];
    let report = check_history(create_history(&context));
    assert_eq!(
        (report.violation_count, report.unresolved_count, report.unchecked_account_count),
        (0, 1, 2)
    );
    let cancel = |result| submit_body(1, Body::Cancel, result);
    assert_detects(
        &context,
        cancel(commit_in(3)),
        cancel(refuse_in(3, Cancelled, None)),
        WrongRead,
    );
    let find = |block| look_up_payment(5, 1, Some(pay_amount(1, 5, commit_in(block))));
    assert_detects(&context, find(4), find(5), WrongRead);
}

#[test]
fn replays_from_the_opening_state() {
    let accounts = vec![build_account(1, 500), build_account(2, 0)];
    let opening = [HistoryEvent::OpeningPage { block: BlockNumber(10), accounts }];
    assert_detects(
        &opening,
        pay_amount(1, 500, commit_in(11)),
        pay_amount(1, 501, commit_in(11)),
        LimitBroken,
    );
}

#[test]
fn counts_contended_refusals() {
    let report = check_history(create_history(&[pay_amount(1, 5, refuse_in(7, Contended, None))]));
    assert_eq!((report.violation_count, report.refused_count, report.contended_count), (0, 1, 1));
}

/// Takes the microseconds since 2028-03-01T00:00:00+01:00.
fn record_time(block: u64, micros: i64) -> HistoryEvent {
    let timestamp_micros = 1_835_478_000_000_000_u64.strict_add_signed(micros);
    HistoryEvent::BlockTime { block: BlockNumber(block), timestamp_micros }
}

#[test]
fn detects_wrong_outcomes_on_both_sides_of_a_cap_window_end() {
    let window_micros = std::num::NonZeroU64::new(200_000);
    let patch = build_patch(|patch| patch.debit_cap_per_block = Some(Some(10)));
    for (first_block, micros, remainder) in
        [(0, 199_999, 2_u64), (0, 200_000, 10), (5, 199_999, 10)]
    {
        let context = [
            HistoryEvent::CapWindows { first_block: BlockNumber(first_block), window_micros },
            update_account(10, 1, patch, commit_in(3)),
            pay_amount(11, 8, commit_in(3)),
            record_time(3, 0),
            record_time(4, micros),
        ];
        let pay_excess = |excess, result| pay_amount(1, remainder + excess, result);
        let (commit, refusal) = (commit_in(4), refuse_in(4, DebitCapExceeded, 1));
        assert_detects(&context, pay_excess(0, commit), pay_excess(1, commit), LimitBroken);
        assert_detects(
            &context,
            pay_excess(1, refusal),
            pay_excess(0, refusal),
            UnjustifiedRefusal,
        );
        // Without the time of block 4, it may be in either window.
        assert_violations(&[&context[..4], &[pay_amount(1, 10, commit)]].concat(), &[]);
        let expected = if first_block == 0 { &[][..] } else { &[UnjustifiedRefusal] };
        assert_violations(&[&context[..4], &[pay_amount(1, 3, refusal)]].concat(), expected);
    }
}

/// Account 1 debits 8 in block 3, at `micros`.
fn use_period_caps(caps: [Option<u64>; 4], micros: i64) -> Vec<HistoryEvent> {
    let patch = build_patch(|patch| patch.periods = PeriodLimits::new(caps, 3600).into());
    vec![
        update_account(10, 1, patch, commit_in(3)),
        pay_amount(11, 8, commit_in(3)),
        record_time(3, micros),
    ]
}

#[test]
fn detects_wrong_outcomes_on_both_sides_of_a_period_end() {
    const DAY_MICROS: i64 = 86_400_000_000;
    let (daily, monthly) = ([Some(10), None, None, None], [None, None, Some(10), None]);
    for (caps, micros, remainder) in
        [(daily, -DAY_MICROS - 1, 2), (daily, -DAY_MICROS, 10), (monthly, -1, 2), (monthly, 0, 10)]
    {
        let context =
            [use_period_caps(caps, -2 * DAY_MICROS), vec![record_time(4, micros)]].concat();
        let pay_excess = |excess, result| pay_amount(1, remainder + excess, result);
        assert_detects(
            &context,
            pay_excess(0, commit_in(4)),
            pay_excess(1, commit_in(4)),
            LimitBroken,
        );
        let refusal = refuse_in(4, PeriodCapExceeded, 1);
        assert_detects(
            &context,
            pay_excess(1, refusal),
            pay_excess(0, refusal),
            UnjustifiedRefusal,
        );

        let read_usage = |amount| {
            let limits = Limits { periods: PeriodLimits::new(caps, 3600), ..Limits::default() };
            let period_usage = PeriodUsage::new(0, caps.map(|cap| cap.map_or(0, |_| amount)));
            read_account(0, 4, Account { limits, period_usage, ..build_account(1, 92) })
        };
        assert_detects(&context, read_usage(10 - remainder), read_usage(7), WrongRead);
    }
}

#[test]
fn block_without_a_time_may_be_in_any_period_that_later_times_allow() {
    let context = use_period_caps([Some(10), None, None, None], -5);
    for result in [commit_in(4), refuse_in(4, PeriodCapExceeded, 1)] {
        assert_violations(&[&context[..], &[pay_amount(1, 10, result)]].concat(), &[]);
    }
    let context = [context, vec![pay_amount(1, 10, commit_in(4))]].concat();
    assert_detects(&context, record_time(5, 0), record_time(5, -1), LimitBroken);
}

/// Sweeps from account 1 to account 2 in block 3.
fn sweep_amount(id: u128, keep: u64, max_amount: Option<u64>, amount: u64) -> HistoryEvent {
    let outcome = Outcome::Committed { block: BlockNumber(3), amount: Some(amount) };
    let sweep = Sweep { keep, max_amount, ..Sweep::new(AccountId(1), AccountId(2), ASSET) };
    submit_body(id, Body::Sweep(sweep), SubmissionResult::Decided(outcome))
}

#[test]
fn detects_a_sweep_of_too_much_or_too_little() {
    let limit_account = |account, edit: fn(&mut LimitsPatch)| {
        update_account(1, account, build_patch(edit), commit_in(3))
    };
    for (context, keep, max_amount, amount) in [
        (pay_amount(1, 60, commit_in(3)), 0, None, 40),
        (pay_amount(1, 60, commit_in(3)), 15, None, 25),
        (pay_amount(1, 60, commit_in(3)), 0, Some(7), 7),
        (sweep_amount(1, 0, Some(30), 30), 0, None, 70),
        (limit_account(1, |patch| patch.floor = Some(-9)), 0, None, 100),
        (limit_account(1, |patch| patch.debit_cap_per_block = Some(Some(8))), 0, None, 8),
        (limit_account(2, |patch| patch.ceiling = Some(9)), 0, None, 9),
    ] {
        let (context, create_sweep) =
            ([context], |amount| sweep_amount(2, keep, max_amount, amount));
        assert_detects(&context, create_sweep(amount), create_sweep(amount + 1), LimitBroken);
        assert_detects(&context, create_sweep(amount), create_sweep(amount - 1), ShortSweep);
    }
}

#[test]
fn detects_a_sweep_with_two_amounts_or_none_or_a_refusal_for_a_limit() {
    let (sweep, body) =
        (sweep_amount(1, 0, None, 100), Body::Sweep(Sweep::new(AccountId(2), AccountId(1), ASSET)));
    let report = check_history(create_history(&[sweep.clone(), sweep_amount(1, 0, None, 0)]));
    assert_eq!(report.violations[0].kind, ConflictingOutcomes);
    assert_violations(&[sweep, read_account(3, 3, build_account(2, 100))], &[]);
    assert_violations(&[submit_body(1, body.clone(), commit_in(3))], &[PhantomOutcome]);
    for refusal in [refuse_in(3, InsufficientFunds, 2), refuse_in(3, Contended, None)] {
        assert_violations(&[submit_body(1, body.clone(), refusal)], &[UnjustifiedRefusal]);
    }
}

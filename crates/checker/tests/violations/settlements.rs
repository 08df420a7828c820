//! Holds, settlements, expiries and daily counts.

use super::*;

const HOLD: u128 = 1;
const SECOND: i64 = 1_000_000;

/// Holds `amount` of account 1 for 10 s.
fn hold_amount(id: u128, amount: u64, result: SubmissionResult) -> HistoryEvent {
    let hold = Hold::new(AccountId(1), amount, ASSET, Expiry::AfterSeconds(10));
    submit_body(id, Body::Hold(hold), result)
}

/// Block 3 holds 60 of the 100 units of account 1, from 5 s before midnight until 5 s after it.
fn create_hold_context(events: &[HistoryEvent]) -> Vec<HistoryEvent> {
    [&[hold_amount(HOLD, 60, commit_in(3)), record_time(3, -5 * SECOND)], events].concat()
}

fn commit_amount(block: u64, amount: u64) -> SubmissionResult {
    let (block, amount) = (BlockNumber(block), Some(amount));
    SubmissionResult::Decided(Outcome::Committed { block, amount })
}

fn settle_payment(
    parent: u128,
    key: u128,
    action: SettlementAction,
    result: SubmissionResult,
) -> HistoryEvent {
    let operation = Settlement::new(PaymentId(parent), PaymentId(key), action).into_operation();
    HistoryEvent::Submission { operation, result }
}

/// Pays account 2.
fn capture_amount(key: u128, amount: u64, result: SubmissionResult) -> HistoryEvent {
    settle_payment(HOLD, key, SettlementAction::create_capture(AccountId(2), Some(amount)), result)
}

fn void_hold(result: SubmissionResult) -> HistoryEvent {
    settle_payment(HOLD, 99, SettlementAction::Void, result)
}

fn refund_amount(parent: u128, key: u128, amount: u64, result: SubmissionResult) -> HistoryEvent {
    settle_payment(parent, key, SettlementAction::create_refund(Some(amount)), result)
}

fn look_up_settlement(settlement: Settlement, block: u64, legs: &[Leg]) -> HistoryEvent {
    let operation = settlement.into_operation();
    let outcome = Outcome::Committed { block: BlockNumber(block), amount: Some(legs[0].amount) };
    let (id, actual_legs, actor) = (operation.id, Some(legs.into()), ActorId::NONE);
    let stored =
        Some(StoredOperation { operation, outcome, actual_legs, actor, hidden_leg_mask: 0 });
    HistoryEvent::Lookup { min_block: BlockNumber(0), id, stored }
}

fn expire_hold(block: u64, amount: u64) -> HistoryEvent {
    let release = create_leg(1, 1, amount);
    look_up_settlement(Settlement::create_expiry(PaymentId(HOLD)), block, &[release])
}

/// Also sets the UTC offset of [`record_time`].
fn limit_account(account: u64, block: u64, edit: impl FnOnce(&mut LimitsPatch)) -> HistoryEvent {
    let id = 1000 + 10 * u128::from(block) + u128::from(account);
    let mut patch = build_patch(edit);
    patch.periods.utc_offset_seconds = Some(3600);
    update_account(id, account, patch, commit_in(block))
}

/// After `context`, account 1 can pay exactly `amount` in `block`, and then gets `reason`.
#[track_caller]
fn assert_allowance(context: &[HistoryEvent], block: u64, amount: u64, reason: RefusalReason) {
    let (commit, refusal) = (commit_in(block), refuse_in(block, reason, 1));
    let pay_excess = |excess, result| pay_amount(50, amount + excess, result);
    assert_detects(context, pay_excess(0, commit), pay_excess(1, commit), LimitBroken);
    assert_detects(context, pay_excess(1, refusal), pay_excess(0, refusal), UnjustifiedRefusal);
}

#[test]
fn floor_bounds_the_available_amount() {
    let context = create_hold_context(&[]);
    assert_allowance(&context, 3, 40, InsufficientFunds);
    assert_allowance(&context, 4, 40, InsufficientFunds);
    let hold_more = |amount| hold_amount(2, amount, commit_in(4));
    assert_detects(&context, hold_more(40), hold_more(41), LimitBroken);
    let raise_floor = |floor| limit_account(1, 4, |patch| patch.floor = Some(floor));
    assert_detects(&context, raise_floor(40), raise_floor(41), LimitBroken);

    let context = create_hold_context(&[capture_amount(1, 25, commit_amount(4, 25))]);
    assert_allowance(&context, 5, 40, InsufficientFunds);
    let read_held = |held| read_account(0, 4, Account { held, ..build_account(1, 75) });
    assert_detects(&context, read_held(35), read_held(60), WrongRead);
    assert_allowance(
        &[context, vec![void_hold(commit_amount(5, 35))]].concat(),
        6,
        75,
        InsufficientFunds,
    );
}

#[test]
fn release_may_fund_a_payment_of_its_own_block() {
    let context = create_hold_context(&[void_hold(commit_amount(4, 60))]);
    let pay_total = |amount| pay_amount(2, amount, commit_in(4));
    assert_detects(&context, pay_total(100), pay_total(101), LimitBroken);
    let refuse_amount = |amount| pay_amount(2, amount, refuse_in(4, InsufficientFunds, 1));
    assert_detects(&context, refuse_amount(41), refuse_amount(40), UnjustifiedRefusal);
}

#[test]
fn ceiling_bounds_the_balance_with_its_held_amount() {
    let context = create_hold_context(&[limit_account(1, 3, |patch| patch.ceiling = Some(110))]);
    let mint_amount = |amount, block| {
        submit_body(2, Body::create_mint(AccountId(1), amount, ASSET), commit_in(block))
    };
    for block in [3, 4] {
        assert_detects(&context, mint_amount(10, block), mint_amount(11, block), LimitBroken);
    }
    let context = [context, vec![capture_amount(1, 5, commit_amount(4, 5))]].concat();
    assert_detects(&context, mint_amount(15, 4), mint_amount(16, 4), LimitBroken);
}

#[test]
fn settlements_sum_to_at_most_their_parent() {
    let context = create_hold_context(&[capture_amount(1, 50, commit_amount(4, 50))]);
    for block in [4, 5] {
        let commit_capture = |amount| capture_amount(2, amount, commit_amount(block, amount));
        assert_detects(&context, commit_capture(10), commit_capture(11), ParentExceeded);
        let refuse_capture =
            |amount| capture_amount(2, amount, refuse_in(block, ExceedsPayment, None));
        let context = [&context[..], &[record_time(5, 0)]].concat();
        assert_detects(&context, refuse_capture(11), refuse_capture(10), UnjustifiedRefusal);
        let commit_void = |amount| void_hold(commit_amount(block, amount));
        assert_detects(&context, commit_void(10), commit_void(60), WrongSettlement);
    }
    let context = [pay_amount(1, 30, commit_in(3)), refund_amount(1, 1, 20, commit_amount(4, 20))];
    let commit_refund = |amount| refund_amount(1, 2, amount, commit_amount(4, amount));
    assert_detects(&context, commit_refund(10), commit_refund(11), ParentExceeded);
}

#[test]
fn limits_the_settlement_count_except_for_the_remainder() {
    let mint = submit_body(2, Body::create_mint(AccountId(1), 2000, ASSET), commit_in(2));
    let mut context = vec![mint, hold_amount(HOLD, 1002, commit_in(3))];
    context.extend((1..1000).map(|key| capture_amount(key, 1, commit_amount(4, 1))));
    let capture_last = |amount, result| capture_amount(0, amount, result);
    let refusal = refuse_in(5, TooManySettlements, None);
    assert_detects(
        &context,
        capture_last(1, commit_amount(5, 1)),
        capture_last(1, refusal),
        WrongRefusalReason,
    );
    context.push(capture_amount(1000, 1, commit_amount(4, 1)));
    assert_detects(
        &context,
        capture_last(1, refusal),
        capture_last(1, commit_amount(5, 1)),
        ParentExceeded,
    );
    assert_detects(
        &context,
        capture_last(2, commit_amount(5, 2)),
        capture_last(2, refusal),
        WrongRefusalReason,
    );
}

#[test]
fn parent_must_have_committed_earlier() {
    let refund_parent = |result| refund_amount(1, 1, 5, result);
    let [missing, unsettleable] = [PaymentNotFound, PaymentNotSettleable]
        .map(|reason| refund_parent(refuse_in(4, reason, None)));
    assert_detects(&[], missing.clone(), refund_parent(commit_amount(4, 5)), ParentExceeded);
    let refused_parent = [pay_amount(1, 101, refuse_in(3, InsufficientFunds, 1))];
    assert_detects(&refused_parent, unsettleable.clone(), missing.clone(), WrongRefusalReason);
    for refusal in [missing, unsettleable] {
        let commit = refund_parent(commit_amount(4, 5));
        assert_detects(&[pay_amount(1, 5, commit_in(3))], commit, refusal, UnjustifiedRefusal);
    }
}

#[test]
fn key_has_one_outcome_but_some_refusals_leave_it_unused() {
    let first = capture_amount(1, 40, commit_amount(5, 40));
    let context = create_hold_context(std::slice::from_ref(&first));
    assert_detects(
        &context,
        first,
        capture_amount(1, 40, refuse_in(6, ExceedsPayment, None)),
        ConflictingOutcomes,
    );
    let conflict = capture_amount(1, 61, refuse_in(6, IdConflict, None));
    assert_detects(
        &context,
        conflict.clone(),
        settle_payment(HOLD, 1, SettlementAction::create_refund(Some(40)), commit_amount(5, 40)),
        WrongIdConflict,
    );
    let exceed_in = |block| capture_amount(1, 61, refuse_in(block, ExceedsPayment, None));
    assert_detects(&context, exceed_in(4), exceed_in(6), ConflictingOutcomes);
    let unused = create_hold_context(&[capture_amount(1, 70, refuse_in(4, ExceedsPayment, None))]);
    assert_detects(&unused, exceed_in(6), conflict, WrongIdConflict);
}

#[test]
fn checks_stored_legs_and_inherited_caller_data() {
    let hold = Hold { code: 7, ..Hold::new(AccountId(1), 60, ASSET, Expiry::AfterSeconds(10)) };
    let action = SettlementAction::Capture {
        portion: LegPortion { leg_index: None, amount: Some(50) },
        to: Some(AccountId(2)),
        release_remainder: true,
        extra_legs: [create_leg(2, 1, 3)].into(),
    };
    let context = [
        submit_body(HOLD, Body::Hold(hold.clone()), commit_in(3)),
        settle_payment(HOLD, 1, action.clone(), commit_amount(4, 50)),
    ];
    let state = ParentState::from_hold(&hold, 0);
    let look_up_capture = |code, released_amount| {
        let parent_state = Some(ParentState { code, ..state.clone() });
        let request = Settlement::new(PaymentId(HOLD), PaymentId(1), action.clone());
        let legs = [create_leg(1, 2, 50), create_leg(2, 1, 3), create_leg(1, 1, released_amount)];
        look_up_settlement(Settlement { parent_state, ..request }, 4, &legs)
    };
    for incorrect in [look_up_capture(0, 10), look_up_capture(7, 9)] {
        assert_detects(&context, look_up_capture(7, 10), incorrect, WrongSettlement);
    }
    assert_allowance(&context, 5, 53, InsufficientFunds);
    let read_hold = |block| HistoryEvent::ParentRead {
        min_block: BlockNumber(0),
        block: BlockNumber(block),
        id: PaymentId(HOLD),
        state: Some(ParentState::from_hold(&hold, 0)),
    };
    assert_detects(&context, read_hold(3), read_hold(4), WrongRead);
}

#[test]
fn refund_of_a_capture_pays_the_payer_of_the_hold() {
    let capture_id = PaymentId(HOLD).derive_settlement_id(PaymentId(1)).0;
    let context = create_hold_context(&[capture_amount(1, 50, commit_amount(4, 50))]);
    let commit_refund = |amount| refund_amount(capture_id, 1, amount, commit_amount(5, amount));
    assert_detects(&context, commit_refund(50), commit_refund(51), ParentExceeded);
    assert_allowance(&[context, vec![commit_refund(20)]].concat(), 6, 60, InsufficientFunds);
}

#[test]
fn hold_expires_exactly_at_its_time() {
    let [before, after] = [-1, 0].map(|micros| record_time(4, 5 * SECOND + micros));
    let cases = [
        (capture_amount(1, 5, commit_amount(4, 5)), &before, &after, LateCapture),
        (
            capture_amount(1, 5, refuse_in(4, HoldExpired, None)),
            &after,
            &before,
            UnjustifiedRefusal,
        ),
        (
            capture_amount(1, 61, refuse_in(4, ExceedsPayment, None)),
            &before,
            &after,
            WrongRefusalReason,
        ),
        (expire_hold(4, 60), &after, &before, EarlyExpiry),
    ];
    for (event, correct, incorrect, kind) in cases {
        assert_detects(&create_hold_context(&[event]), correct.clone(), incorrect.clone(), kind);
    }
    let context = create_hold_context(&[after, expire_hold(4, 60)]);
    assert_allowance(&context, 5, 100, InsufficientFunds);
    assert_detects(&context, expire_hold(4, 60), expire_hold(5, 60), ConflictingOutcomes);
    let late_void = void_hold(refuse_in(5, HoldExpired, None));
    assert_detects(&context, late_void, void_hold(commit_amount(5, 60)), ParentExceeded);
}

#[test]
fn detects_a_late_or_missing_expiry() {
    let bound_from = |first_block| HistoryEvent::ExpiryBound {
        first_block: BlockNumber(first_block),
        last_block: BlockNumber(9),
        max_delay_micros: 5_000_000,
    };
    let [on_time, late] = [0, 1].map(|micros| record_time(8, 10 * SECOND + micros));
    for expiry in [vec![], vec![expire_hold(8, 60)]] {
        let context = create_hold_context(&[expiry, vec![bound_from(3)]].concat());
        assert_detects(&context, on_time.clone(), late.clone(), LateExpiry);
    }
    let context = create_hold_context(&[late, record_time(7, 6 * SECOND)]);
    assert_detects(&context, bound_from(7), bound_from(3), LateExpiry);
}

#[test]
fn checks_the_range_of_an_absolute_expiry() {
    let HistoryEvent::BlockTime { timestamp_micros, .. } = record_time(3, 0) else {
        unreachable!()
    };
    let max_millis = 30 * 86_400_000;
    for (valid_millis, invalid_millis) in [(1, 0), (max_millis, max_millis + 1)] {
        let hold_for = |millis: u64, result| {
            let expiry = Expiry::AtMillis(timestamp_micros / 1000 + millis);
            submit_body(HOLD, Body::Hold(Hold::new(AccountId(1), 1, ASSET, expiry)), result)
        };
        let (context, refusal) = ([record_time(3, 0)], refuse_in(3, InvalidExpiry, None));
        let [valid, invalid] = [valid_millis, invalid_millis].map(|it| hold_for(it, commit_in(3)));
        assert_detects(&context, valid, invalid, LimitBroken);
        let [valid, invalid] = [valid_millis, invalid_millis].map(|it| hold_for(it, refusal));
        assert_detects(&context, invalid, valid, UnjustifiedRefusal);
    }
}

#[test]
fn capture_fails_for_a_freeze_but_not_for_a_cap_and_a_void_never_fails() {
    let freeze = limit_account(1, 4, |patch| patch.debits_frozen = Some(true));
    let context = create_hold_context(&[freeze, record_time(4, 0)]);
    let frozen = refuse_in(4, AccountFrozen, 1);
    assert_detects(
        &context,
        capture_amount(1, 5, frozen),
        capture_amount(1, 5, commit_amount(4, 5)),
        LimitBroken,
    );
    for refusal in [frozen, refuse_in(4, Contended, None)] {
        assert_detects(
            &context,
            void_hold(commit_amount(4, 60)),
            void_hold(refusal),
            UnjustifiedRefusal,
        );
    }

    let caps = limit_account(1, 4, |patch| {
        patch.debit_cap_per_block = Some(Some(2));
        (patch.periods.debit_cap_per_day, patch.periods.debit_count_per_day) =
            (Some(Some(2)), Some(Some(1)));
    });
    let context = create_hold_context(&[caps, record_time(4, 0)]);
    let commit = capture_amount(1, 5, commit_amount(4, 5));
    for reason in [DebitCapExceeded, PeriodCapExceeded, PeriodCountExceeded] {
        let refusal = capture_amount(1, 5, refuse_in(4, reason, 1));
        assert_detects(&context, commit.clone(), refusal, UnjustifiedRefusal);
    }
    let capture_with_fee = |fee| {
        let (portion, extra_legs) = (LegPortion::default(), [create_leg(1, 2, fee)].into());
        let to = Some(AccountId(2));
        let action =
            SettlementAction::Capture { portion, to, release_remainder: false, extra_legs };
        settle_payment(HOLD, 1, action, commit_amount(4, 60))
    };
    assert_detects(&context, capture_with_fee(2), capture_with_fee(3), LimitBroken);
}

#[test]
fn hold_counts_for_its_payer_and_a_capture_for_its_payee() {
    let cap = limit_account(1, 3, |patch| patch.debit_cap_per_block = Some(Some(70)));
    assert_allowance(&create_hold_context(&[cap]), 3, 10, DebitCapExceeded);
    let cap = limit_account(2, 3, |patch| patch.periods.credit_cap_per_day = Some(Some(20)));
    let commit_capture = |amount| capture_amount(1, amount, commit_amount(4, amount));
    assert_detects(
        &create_hold_context(&[cap]),
        commit_capture(20),
        commit_capture(21),
        LimitBroken,
    );
}

#[test]
fn release_restores_the_amount_only_to_a_usage_that_has_its_hold() {
    let set_cap =
        |block| limit_account(1, block, |patch| patch.periods.debit_cap_per_day = Some(Some(70)));
    // Midnight is at 0. Block 4 pays 8, and block 5 releases 60.
    for (cap_block, micros, remainder) in [(3, -1, 62), (3, 0, 62), (4, -1, 62)] {
        let context = create_hold_context(&[
            set_cap(cap_block),
            record_time(4, micros),
            pay_amount(2, 8, commit_in(4)),
            void_hold(commit_amount(5, 60)),
            record_time(6, micros),
        ]);
        assert_allowance(&context, 6, remainder, PeriodCapExceeded);
    }
    let partial =
        [set_cap(3), capture_amount(1, 45, commit_amount(4, 45)), void_hold(commit_amount(4, 15))];
    let context = create_hold_context(&[&partial[..], &[record_time(5, -1)]].concat());
    assert_allowance(&context, 5, 25, PeriodCapExceeded);
}

#[test]
fn payment_counts_once_per_side_and_a_release_restores_no_count() {
    let two_legs = Body::create_transfer([create_leg(1, 2, 1), create_leg(1, 2, 2)]);
    let limit_count =
        |count| limit_account(1, 3, |patch| patch.periods.debit_count_per_day = Some(Some(count)));
    let used = create_hold_context(&[
        submit_body(2, two_legs, commit_in(3)),
        void_hold(commit_amount(4, 60)),
        record_time(5, -1),
    ]);
    for (result, correct_count, incorrect_count, kind) in [
        (commit_in(5), 3, 2, LimitBroken),
        (refuse_in(5, PeriodCountExceeded, 1), 2, 3, UnjustifiedRefusal),
    ] {
        let context = [&used[..], &[pay_amount(3, 1, result)]].concat();
        assert_detects(&context, limit_count(correct_count), limit_count(incorrect_count), kind);
    }
    let context = [used, vec![limit_count(2), pay_amount(3, 1, commit_in(6))]].concat();
    assert_detects(&context, record_time(6, 0), record_time(6, -1), LimitBroken);
}

#[test]
fn refund_neither_uses_nor_restores_a_period_limit() {
    let context = [
        limit_account(1, 3, |patch| {
            patch.periods.debit_cap_per_day = Some(Some(40));
            patch.periods.credit_count_per_day = Some(Some(0));
        }),
        record_time(3, -2),
        record_time(5, -1),
        pay_amount(1, 30, commit_in(3)),
    ];
    let commit = refund_amount(1, 1, 30, commit_amount(4, 30));
    let refusal = refund_amount(1, 1, 30, refuse_in(4, PeriodCountExceeded, 1));
    assert_detects(&context, commit.clone(), refusal, UnjustifiedRefusal);
    let context = [&context[..], &[commit]].concat();
    assert_allowance(&context, 5, 10, PeriodCapExceeded);
    let cap_debits = |cap| limit_account(2, 4, |patch| patch.debit_cap_per_block = Some(Some(cap)));
    assert_detects(&context, cap_debits(30), cap_debits(29), LimitBroken);
}

#[test]
fn checks_the_limit_on_open_holds() {
    let limit_holds = |max_count| {
        let (first_block, shard_count) = (BlockNumber(0), ShardCount(1));
        HistoryEvent::OpenHoldLimit { first_block, shard_count, max_count }
    };
    let context = create_hold_context(&[hold_amount(2, 1, commit_in(4))]);
    assert_detects(&context, limit_holds(2), limit_holds(1), LimitBroken);
    let context = create_hold_context(&[limit_holds(1), void_hold(commit_amount(4, 60))]);
    let refuse_hold = |block| hold_amount(2, 1, refuse_in(block, TooManyHolds, None));
    assert_detects(&context, refuse_hold(4), refuse_hold(5), UnjustifiedRefusal);
}

#[test]
fn sweep_leaves_held_funds() {
    let (context, create_sweep) =
        (create_hold_context(&[]), |amount| sweep_amount(2, 5, None, amount));
    assert_detects(&context, create_sweep(35), create_sweep(36), LimitBroken);
    assert_detects(&context, create_sweep(35), create_sweep(34), ShortSweep);
}

#[test]
fn unknown_settlement_excludes_its_family_until_a_repeat_resolves_it() {
    let unknown = capture_amount(1, 61, UNKNOWN);
    let context = create_hold_context(&[unknown, void_hold(commit_amount(5, 10))]);
    let report = check_history(create_history(&context));
    assert_eq!((report.unresolved_count, report.unchecked_account_count), (1, 2));
    assert!(report.is_ok(), "{report}");
    let repeat = capture_amount(1, 61, refuse_in(6, ExceedsPayment, None));
    assert_violations(&[context, vec![repeat]].concat(), &[WrongSettlement]);
}

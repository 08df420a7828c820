//! The serial ledger's rules.

use std::time::Duration;

use mergeledger_national::Refusal::*;
use mergeledger_national::{
    AccountId, AccountSetup, Body, DailyLimits, Key, Leg, Refusal, SerialLedger,
};

const WALLET: AccountId = AccountId(1);
const MERCHANT: AccountId = AccountId(2);
const FEES: AccountId = AccountId(3);
/// The wallet's midnight, in Unix seconds.
const MIDNIGHT: u64 = 86_400 - 3_600;

/// The wallet has 1,000 units.
fn create_ledger(debit_amount: u64, debit_count: u32) -> SerialLedger {
    let mut ledger = SerialLedger::default();
    let limits = Some(DailyLimits { debit_amount, debit_count });
    for (id, opening_balance, limits) in
        [(WALLET, 1000, limits), (MERCHANT, 0, None), (FEES, 0, None)]
    {
        ledger
            .create_account(AccountSetup { id, opening_balance, limits, utc_offset_seconds: 3_600 })
            .unwrap();
    }
    ledger.start_block(Duration::from_secs(MIDNIGHT - 10));
    ledger
}

fn create_key(counter: u64) -> Key {
    Key::Order { merchant: 1, counter }
}

fn create_purchase_legs(amount: u64) -> [Leg; 2] {
    [Leg { from: WALLET, to: MERCHANT, amount }, Leg { from: MERCHANT, to: FEES, amount: 1 }]
}

fn create_purchase(amount: u64) -> Body {
    Body::Transfer { legs: create_purchase_legs(amount).into(), code: 0, reference: 0, memo: None }
}

fn create_hold(amount: u64) -> Body {
    Body::Hold { leg: create_purchase_legs(amount)[0], expires_in: Duration::from_secs(20) }
}

fn create_capture(hold: u64, amount: Option<u64>) -> Body {
    Body::Capture { hold: create_key(hold), amount, fee: create_purchase_legs(0)[1] }
}

fn create_refund(payment: Key, amount: u64, leg_count: usize) -> Body {
    let legs = create_purchase_legs(amount).map(Leg::reverse_direction)[..leg_count].into();
    Body::Refund { payment, legs }
}

/// Each step has a key, a body, the expected refusal, and the wallet's balance and held amount after it.
#[track_caller]
fn check_steps(ledger: &mut SerialLedger, steps: &[(u64, Body, Option<Refusal>, i64, u64)]) {
    for (key, body, refusal, balance, held) in steps {
        let outcome = ledger.apply_write(create_key(*key), body);
        let wallet = ledger.get_account(WALLET).unwrap();
        assert_eq!(
            (outcome.result.err(), wallet.balance, wallet.held),
            (*refusal, *balance, *held),
            "key {key}: {body:?}"
        );
        let balances = [WALLET, MERCHANT, FEES].map(|id| ledger.get_account(id).unwrap().balance);
        assert_eq!(balances.iter().sum::<i64>(), 1000);
    }
}

#[test]
fn hold_reserves_funds_until_its_capture_or_void() {
    check_steps(
        &mut create_ledger(10_000, 100),
        &[
            (1, create_hold(600), None, 1000, 600),
            (2, create_purchase(401), Some(InsufficientFunds), 1000, 600),
            (3, create_hold(400), None, 1000, 1000),
            (4, create_capture(1, Some(601)), Some(ExceedsPayment), 1000, 1000),
            (4, create_capture(1, Some(500)), None, 500, 400),
            (4, create_capture(1, Some(500)), None, 500, 400),
            (4, create_capture(1, Some(1)), Some(IdConflict), 500, 400),
            (5, create_capture(1, None), Some(ExceedsPayment), 500, 400),
            (4, Body::Void { hold: create_key(3) }, None, 500, 0),
            (2, create_purchase(401), Some(InsufficientFunds), 500, 0),
        ],
    );
}

#[test]
fn hold_expires_exactly_at_its_deadline() {
    let mut ledger = create_ledger(10_000, 100);
    check_steps(
        &mut ledger,
        &[(1, create_hold(600), None, 1000, 600), (2, create_hold(100), None, 1000, 700)],
    );
    assert_eq!(
        ledger.start_block(Duration::from_secs(MIDNIGHT + 10) - Duration::from_millis(1)),
        0
    );
    check_steps(&mut ledger, &[(3, create_capture(2, None), None, 900, 600)]);
    assert_eq!(ledger.start_block(Duration::from_secs(MIDNIGHT + 10)), 1);
    check_steps(&mut ledger, &[(3, create_capture(1, None), Some(HoldExpired), 900, 0)]);
}

#[test]
fn release_restores_the_daily_amount_but_not_the_count() {
    check_steps(
        &mut create_ledger(300, 3),
        &[
            (1, create_hold(300), None, 1000, 300),
            (2, create_purchase(1), Some(PeriodCapExceeded), 1000, 300),
            (3, create_capture(1, Some(100)), None, 900, 0),
            (4, create_purchase(201), Some(PeriodCapExceeded), 900, 0),
            (5, create_purchase(100), None, 800, 0),
            (6, create_purchase(50), None, 750, 0),
            (7, create_purchase(50), Some(PeriodCountExceeded), 750, 0),
        ],
    );
}

#[test]
fn midnight_resets_the_usage_and_a_later_release_restores_nothing() {
    let mut ledger = create_ledger(300, 2);
    check_steps(&mut ledger, &[(1, create_hold(300), None, 1000, 300)]);
    ledger.start_block(Duration::from_secs(MIDNIGHT - 1));
    check_steps(&mut ledger, &[(2, create_purchase(1), Some(PeriodCapExceeded), 1000, 300)]);
    ledger.start_block(Duration::from_secs(MIDNIGHT));
    let limits = DailyLimits { debit_amount: 301, debit_count: 2 };
    check_steps(
        &mut ledger,
        &[
            (3, create_purchase(300), None, 700, 300),
            (4, Body::Void { hold: create_key(1) }, None, 700, 0),
            (5, Body::ChangeLimits { account: WALLET, limits }, None, 700, 0),
            (6, create_purchase(2), Some(PeriodCapExceeded), 700, 0),
            (7, create_purchase(1), None, 699, 0),
        ],
    );
}

#[test]
fn refunds_stay_within_their_payment_and_restore_no_limit() {
    let mut ledger = create_ledger(300, 100);
    ledger.apply_write(create_key(1), &create_hold(300));
    let capture = ledger.apply_write(create_key(2), &create_capture(1, None)).id;
    check_steps(
        &mut ledger,
        &[
            (3, create_refund(capture, 100, 1), None, 800, 0),
            (4, create_refund(capture, 201, 2), Some(ExceedsPayment), 800, 0),
            (5, create_refund(capture, 200, 1), Some(InsufficientFunds), 800, 0),
            (6, create_refund(capture, 200, 2), None, 1000, 0),
            (7, create_purchase(1), Some(PeriodCapExceeded), 1000, 0),
            (8, create_refund(create_key(7), 1, 1), Some(ExceedsPayment), 1000, 0),
        ],
    );
}

#[test]
fn sweep_moves_the_available_funds_above_keep_and_uses_no_limit() {
    let create_sweep = |keep| Body::Sweep { from: WALLET, to: MERCHANT, keep };
    check_steps(
        &mut create_ledger(150, 2),
        &[
            (1, create_hold(100), None, 1000, 100),
            (2, create_sweep(950), None, 1000, 100),
            (3, create_sweep(50), None, 150, 100),
            (4, create_purchase(50), None, 100, 100),
        ],
    );
}

//! The ledger rules as tables.

use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{RefusalReason::*, *};

use crate::operations::*;
use crate::row::Row;

type Expected = Option<OperationResult>;

const COMMITTED: Expected = None;

fn expect_refusal(reason: RefusalReason, account: impl Into<Option<u64>>) -> Expected {
    Some(OperationResult::Refused(Refusal { reason, account: account.into().map(AccountId) }))
}

/// Expects the outcome that `first` describes, from `block`.
fn expect_replay(block: u64, first: Expected) -> Expected {
    let refusal = first.map(|result| match result {
        OperationResult::Refused(refusal) => refusal,
        _ => panic!("{result:?} is not an outcome"),
    });
    Some(OperationResult::Replayed(Outcome::new(BlockNumber(block), refusal)))
}

/// Executes blocks 2, 3, ... of (ID, body, expected result) on accounts 0, 1 and 2 with balances
/// 100, 100 and 0. No case depends on priority between shards, so each runs at several shard counts.
#[track_caller]
fn check_blocks(blocks: &[&[(u128, Body, Expected)]], expected_balances: &[i64]) {
    check_blocks_under(RulesVersion::NETTING, blocks, expected_balances);
}

#[track_caller]
fn check_blocks_under(
    version: RulesVersion,
    blocks: &[&[(u128, Body, Expected)]],
    expected_balances: &[i64],
) {
    for shard_count in [1, 3, 16] {
        let mut row = Row::with_balances(shard_count, &[100, 100, 0]).use_rules_version(version);
        for block in blocks {
            let (operations, expected): (Vec<_>, Vec<_>) = block
                .iter()
                .map(|(id, body, expected)| (build_operation(*id, body.clone()), *expected))
                .unzip();
            assert_eq!(
                row.execute_block(&operations).results,
                expected,
                "shard_count {shard_count}"
            );
        }
        assert_eq!(row.get_balances(), expected_balances, "shard_count {shard_count}");
    }
}

#[test]
fn each_limit_admits_its_exact_amount_and_refuses_one_more() {
    let cases = [
        (build_update(0, |_| {}), 100, InsufficientFunds, 0),
        (build_update(0, |patch| patch.floor = Some(70)), 30, InsufficientFunds, 0),
        (build_update(0, |patch| patch.floor = Some(-50)), 150, InsufficientFunds, 0),
        (
            build_update(0, |patch| patch.debit_cap_per_block = Some(Some(30))),
            30,
            DebitCapExceeded,
            0,
        ),
        (build_update(2, |patch| patch.ceiling = Some(30)), 30, CeilingExceeded, 2),
        (
            build_update(2, |patch| patch.credit_cap_per_block = Some(Some(30))),
            30,
            CreditCapExceeded,
            2,
        ),
    ];
    for (update, limit, reason, account) in cases {
        let block = [
            (1, build_payment(0, 2, limit + 1), expect_refusal(reason, account)),
            (2, update, COMMITTED),
        ];
        let exact_payment = (3, build_payment(0, 2, limit), COMMITTED);
        check_blocks(&[&block, &[exact_payment]], &[100 - limit as i64, 100, limit as i64]);
    }
}

#[test]
fn exceeding_a_cap_leaves_its_allowance_to_others() {
    let block = [
        (1, build_update(0, |patch| patch.debit_cap_per_block = Some(Some(30))), COMMITTED),
        (2, build_payment(0, 2, 31), expect_refusal(DebitCapExceeded, 0)),
        (3, build_payment(0, 2, 30), COMMITTED),
    ];
    check_blocks(&[&block], &[70, 100, 30]);
}

#[test]
fn caps_are_gross_renew_each_block_and_can_be_removed() {
    let first_block = [
        (1, build_update(0, |patch| patch.debit_cap_per_block = Some(Some(30))), COMMITTED),
        (
            2,
            build_transfer(&[(0, 1, 20), (1, 0, 20), (0, 2, 11)]),
            expect_refusal(DebitCapExceeded, 0),
        ),
        (3, build_payment(0, 2, 30), COMMITTED),
    ];
    let third_block = [
        (5, build_update(0, |patch| patch.debit_cap_per_block = Some(None)), COMMITTED),
        (6, build_payment(0, 2, 40), COMMITTED),
    ];
    check_blocks(
        &[&first_block, &[(4, build_payment(0, 2, 30), COMMITTED)], &third_block],
        &[0, 100, 100],
    );
}

#[test]
fn failed_second_debit_applies_no_leg_and_causes_no_other_refusal() {
    let block = [
        (1, build_transfer(&[(0, 2, 100), (1, 2, 101)]), expect_refusal(InsufficientFunds, 1)),
        (2, build_payment(1, 0, 5), COMMITTED),
    ];
    check_blocks(&[&block], &[105, 95, 0]);
    for shard_count in 1..20 {
        let mut row = Row::with_balances(shard_count, &[100, 100, 0]);
        let report = row.execute_bodies([block[0].1.clone(), build_payment(0, 2, 100)]);
        assert_eq!(report.results[1], COMMITTED);
        assert_eq!(row.get_balances(), [0, 100, 100]);
    }
}

#[test]
fn version_1_spends_credits_only_from_the_next_block() {
    let first_block = [
        (1, build_payment(0, 2, 50), COMMITTED),
        (2, build_payment(1, 2, 101), expect_refusal(InsufficientFunds, 1)),
        (3, build_payment(2, 1, 50), expect_refusal(InsufficientFunds, 2)),
        (4, build_transfer(&[(0, 2, 1), (2, 1, 1)]), expect_refusal(InsufficientFunds, 2)),
    ];
    check_blocks_under(
        RulesVersion::FIRST,
        &[&first_block, &[(5, build_payment(2, 1, 50), COMMITTED)]],
        &[50, 150, 0],
    );
}

#[test]
fn legs_are_netted_for_floors_and_ceilings_but_not_for_freezes() {
    let pass_through = build_transfer(&[(0, 2, 10), (2, 1, 10)]);
    let blocks: [&[_]; 4] = [
        &[(1, build_transfer(&[(0, 2, 50), (2, 1, 51)]), expect_refusal(InsufficientFunds, 2))],
        &[(2, build_transfer(&[(2, 1, 3), (0, 2, 50)]), COMMITTED)],
        &[
            (3, build_update(2, |patch| patch.ceiling = Some(47)), COMMITTED),
            (4, pass_through.clone(), COMMITTED),
        ],
        &[
            (5, build_update(2, |patch| patch.debits_frozen = Some(true)), COMMITTED),
            (6, pass_through, expect_refusal(AccountFrozen, 2)),
        ],
    ];
    check_blocks(&blocks, &[40, 113, 47]);
}

#[test]
fn unfunded_cycle_is_refused() {
    let block = [
        (1, build_payment(0, 2, 101), expect_refusal(InsufficientFunds, 0)),
        (2, build_payment(2, 0, 101), expect_refusal(InsufficientFunds, 2)),
    ];
    check_blocks(&[&block], &[100, 100, 0]);
}

#[test]
fn netted_flow_beyond_64_bits_commits_unless_it_is_capped() {
    let round_trips = [[(0, 2, MAX_AMOUNT), (2, 0, MAX_AMOUNT - 1)]; 3].concat();
    let first_block = [1, 2, 3].map(|id| (id, build_transfer(&round_trips), COMMITTED));
    let second_block = [
        (
            4,
            build_update(2, |patch| patch.credit_cap_per_block = Some(Some(MAX_AMOUNT))),
            COMMITTED,
        ),
        (5, build_transfer(&round_trips), expect_refusal(CreditCapExceeded, 2)),
    ];
    check_blocks(&[&first_block, &second_block], &[91, 100, 9]);
}

#[test]
fn freeze_governs_one_side_from_its_own_block() {
    let first_block = [
        (1, build_payment(0, 2, 1), expect_refusal(AccountFrozen, 0)),
        (2, build_payment(1, 0, 5), COMMITTED),
        (3, build_update(0, |patch| patch.debits_frozen = Some(true)), COMMITTED),
    ];
    let second_block = [
        (4, build_burn(0, 1), expect_refusal(AccountFrozen, 0)),
        (5, build_mint(1, 1), expect_refusal(AccountFrozen, 1)),
        (6, build_update(1, |patch| patch.credits_frozen = Some(true)), COMMITTED),
    ];
    let third_block = [
        (7, build_payment(0, 2, 105), COMMITTED),
        (8, build_update(0, |patch| patch.debits_frozen = Some(false)), COMMITTED),
    ];
    check_blocks(&[&first_block, &second_block, &third_block], &[0, 95, 105]);
}

#[test]
fn refusal_names_the_lowest_failing_key_and_its_first_reason() {
    let block = [
        (1, build_update(0, |patch| patch.debit_cap_per_block = Some(Some(10))), COMMITTED),
        (2, build_update(2, |patch| patch.debits_frozen = Some(true)), COMMITTED),
        (3, build_payment(9, 8, 1), expect_refusal(AccountNotFound, 8)),
        (4, build_payment(0, 9, 101), expect_refusal(InsufficientFunds, 0)),
        (5, build_payment(2, 1, 1), expect_refusal(AccountFrozen, 2)),
        (6, Body::Burn(build_supply_change(2, 1, OTHER_ASSET)), expect_refusal(AssetMismatch, 2)),
    ];
    check_blocks(&[&block], &[100, 100, 0]);
}

/// scopes-17
#[test]
fn refusal_names_a_debit_first_and_a_limit_of_a_payee_last() {
    let ceiling = expect_refusal(CeilingExceeded, 0);
    for (version, expected) in [
        (RulesVersion::WALLET, [ceiling; 2]),
        (
            RulesVersion::LATEST,
            [expect_refusal(InsufficientFunds, 2), expect_refusal(AccountNotFound, 9)],
        ),
    ] {
        let block = [
            (1, build_update(0, |patch| patch.ceiling = Some(110)), COMMITTED),
            (2, build_payment(2, 0, 50), expected[0]),
            (3, build_transfer(&[(1, 0, 50), (1, 9, 1)]), expected[1]),
        ];
        check_blocks_under(version, &[&block], &[100, 100, 0]);
    }
}

#[test]
fn account_operations_follow_their_rules() {
    let block = [
        (1, build_mint(3, 7), COMMITTED),
        (2, build_creation(3, ASSET, Limits::default()), COMMITTED),
        (3, build_creation(0, OTHER_ASSET, Limits::default()), expect_refusal(AccountExists, 0)),
        (
            4,
            build_creation(4, UNREGISTERED_ASSET, Limits::default()),
            expect_refusal(AssetNotFound, 4),
        ),
        (5, build_update(4, |_| {}), expect_refusal(AccountNotFound, 4)),
        (
            6,
            build_update(0, |patch| patch.floor = Some(101)),
            expect_refusal(BalanceOutsideLimits, 0),
        ),
        (
            7,
            build_update(1, |patch| patch.ceiling = Some(99)),
            expect_refusal(BalanceOutsideLimits, 1),
        ),
        (8, build_burn(1, 100), COMMITTED),
        (9, build_burn(2, 1), expect_refusal(InsufficientFunds, 2)),
    ];
    check_blocks(&[&block], &[100, 0, 0, 7]);
}

#[test]
fn amounts_beyond_64_bits_are_ordinary_refusals() {
    let build_sweep = |extra_amount| {
        build_transfer(&[(2, 3, MAX_AMOUNT), (2, 3, MAX_AMOUNT), (2, 3, extra_amount)])
    };
    let lowest_floor = Limits { floor: i64::MIN, ..Limits::default() };
    let first_block = [
        (1, build_mint(0, MAX_AMOUNT), expect_refusal(CeilingExceeded, 0)),
        (2, build_update(2, |patch| patch.floor = Some(i64::MIN)), COMMITTED),
        (3, build_creation(3, ASSET, lowest_floor), COMMITTED),
        (4, build_payment(3, 2, MAX_AMOUNT), COMMITTED),
        (5, build_burn(3, 1), COMMITTED),
    ];
    // Both accounts now have an allowance of 2^64 - 1.
    let second_block = [(6, build_sweep(2), expect_refusal(InsufficientFunds, 2))];
    let third_block = [(7, build_sweep(1), COMMITTED)];
    check_blocks(&[&first_block, &second_block, &third_block], &[100, 100, i64::MIN, i64::MAX]);
}

#[test]
fn repeated_id_returns_the_first_outcome_or_conflicts() {
    let (conflict, unfunded) =
        (expect_refusal(IdConflict, None), expect_refusal(InsufficientFunds, 2));
    let first_block = [
        (1, build_payment(0, 2, 10), COMMITTED),
        (1, build_payment(0, 2, 11), conflict),
        (1, build_payment(0, 2, 10), expect_replay(2, COMMITTED)),
        (2, build_payment(2, 1, 11), unfunded),
        (2, build_payment(2, 1, 11), expect_replay(2, unfunded)),
    ];
    let second_block = [
        (1, build_mint(0, 10), conflict),
        (1, build_payment(0, 2, 10), expect_replay(2, COMMITTED)),
        (2, build_payment(2, 1, 11), expect_replay(2, unfunded)),
    ];
    check_blocks(&[&first_block, &second_block], &[90, 100, 10]);
}

#[test]
fn cancel_runs_last_and_its_tombstone_matches_any_content() {
    let cancelled = expect_refusal(Cancelled, None);
    let first_block = [
        (1, Body::Cancel, expect_replay(2, COMMITTED)),
        (1, build_payment(0, 2, 10), COMMITTED),
        (2, Body::Cancel, cancelled),
        (2, Body::Cancel, expect_replay(2, cancelled)),
    ];
    let second_block = [
        (1, Body::Cancel, expect_replay(2, COMMITTED)),
        (2, build_payment(0, 2, 10), expect_replay(2, cancelled)),
        (2, build_mint(0, 1), expect_replay(2, cancelled)),
    ];
    check_blocks(&[&first_block, &second_block], &[90, 100, 10]);
}

/// Actor 1 may debit and read only account 2, and actor 2 is an admin.
fn create_scoped_row() -> Row {
    let mut row = Row::with_balances(1, &[100, 100, 0]);
    let accounts: AccountSet = "2".parse().unwrap();
    let scope =
        Scope { debit_accounts: accounts.clone(), read_accounts: accounts, ..Role::Pay.into() };
    (row.scopes, row.actor) = (vec![scope, Role::Admin.into()], ActorId(2));
    row
}

/// scopes-13
#[test]
fn cancel_gets_only_the_details_that_its_scope_may_read() {
    let mut row = create_scoped_row();
    let sweep = Sweep::new(AccountId(0), AccountId(1), ASSET);
    let bodies = [Body::Sweep(sweep), build_payment(0, 1, 101), build_payment(2, 1, 1)];
    let operations = Vec::from_iter((1..).zip(bodies).map(|it| build_operation(it.0, it.1)));
    let cancels = Vec::from_iter((1..=3).map(|id| build_operation(id, Body::Cancel)));
    row.actors = [[ActorId(2); 3], [ActorId(1); 3]].concat();
    let report = row.execute_block(&[operations, cancels.clone()].concat());
    assert_eq!(report.finished[0].skipped_indices, [3, 4, 5]);

    row.actors = vec![ActorId(1); 3];
    let expected =
        [COMMITTED, expect_refusal(Cancelled, None), expect_refusal(InsufficientFunds, 2)];
    assert_eq!(row.execute_block(&cancels).results, expected.map(|it| expect_replay(2, it)));
}

/// clocks-5
#[test]
fn forbidden_settlement_gets_the_same_refusal_before_and_after_its_key_is_used() {
    for (legs, reason) in
        [(&[(0, 1, 7)][..], PaymentNotFound), (&[(0, 1, 7), (1, 2, 1)], AccountNotPermitted)]
    {
        let mut row = create_scoped_row();
        let parent = build_operation(1, build_transfer(legs));
        row.execute_block(std::slice::from_ref(&parent));
        let refund =
            Settlement::new(parent.id, PaymentId(1), SettlementAction::create_refund(None));
        let refunds = [refund.into_operation()];
        for actor in [1, 2, 1] {
            row.actors = vec![ActorId(actor)];
            let expected = match actor {
                1 => expect_refusal(reason, None),
                _ => Some(OperationResult::CommittedAmount(7)),
            };
            assert_eq!(row.execute_block(&refunds).results, [expected]);
        }
    }
}

/// scopes-5
#[test]
fn reader_of_a_fee_gets_no_detail_of_the_captured_hold() {
    let filter_capture = |seconds, amount, release_remainder| {
        let mut row = create_scoped_row();
        let hold = build_operation(
            1,
            Body::Hold(Hold::new(AccountId(0), 50, ASSET, Expiry::AfterSeconds(seconds))),
        );
        let fee = Leg { from: AccountId(0), to: AccountId(2), amount: 1, asset: ASSET };
        let action = SettlementAction::Capture {
            portion: LegPortion { leg_index: Default::default(), amount: Some(amount) },
            to: Some(AccountId(1)),
            extra_legs: [fee].into_iter().collect(),
            release_remainder,
        };
        let capture = Settlement::new(hold.id, PaymentId(1), action).into_operation();
        row.execute_block(&[hold]);
        row.execute_block(std::slice::from_ref(&capture));
        let record = row.scopes[0].filter_record(row.history[&capture.id].clone()).unwrap();
        (record.operation, record.outcome, record.actual_legs)
    };
    assert_eq!(filter_capture(60, 10, false), filter_capture(90, 20, true));
}

/// scopes-18. Account 2 pays, and account 0 forwards that money in a capture whose fee is then refunded.
#[test]
fn record_of_a_settlement_has_no_hidden_detail_of_its_parent() {
    let filter_refund = |payee, code| {
        let mut row = create_scoped_row();
        let creation = build_creation(3, ASSET, Limits::default());
        row.execute_block(&[build_operation(1, creation), build_operation(2, build_mint(2, 9))]);
        let payment = build_operation(3, build_payment(2, 0, 9));
        let fee = Leg { from: AccountId(0), to: AccountId(2), amount: 1, asset: ASSET };
        let (portion, to) = (LegPortion::default(), Some(AccountId(payee)));
        let extra_legs = [fee].into_iter().collect();
        let action =
            SettlementAction::Capture { portion, to, extra_legs, release_remainder: false };
        let capture =
            Settlement { code: Some(code), ..Settlement::new(payment.id, PaymentId(1), action) }
                .into_operation();
        let action =
            SettlementAction::Refund(vec![LegPortion { leg_index: Some(1), amount: None }]);
        let refund =
            Settlement { code: Some(1), ..Settlement::new(capture.id, PaymentId(1), action) }
                .into_operation();
        let id = refund.id;
        for operation in [payment, capture, refund] {
            row.execute_block(&[operation]);
        }
        row.scopes[0].filter_record(row.history[&id].clone()).unwrap()
    };
    assert_eq!(filter_refund(1, 7), filter_refund(3, 7));
    assert_eq!(filter_refund(1, 7), filter_refund(1, 8));
}

/// scopes-19. Account 0 has refunded leg 0, which is hidden, and the scope guesses who was paid.
#[test]
fn refusal_of_a_capture_does_not_depend_on_the_account_of_a_hidden_leg() {
    for (version, expected) in [
        (RulesVersion::WALLET, [ExceedsPayment, AccountNotPermitted]),
        (RulesVersion::LATEST, [AccountNotPermitted; 2]),
    ] {
        let mut row = create_scoped_row().use_rules_version(version);
        row.execute_block(&[build_operation(2, build_mint(2, 1))]);
        let payment = build_operation(1, build_transfer(&[(1, 0, 7), (2, 0, 1)]));
        let action = SettlementAction::Refund(Vec::new());
        let refund = Settlement::new(payment.id, PaymentId(1), action).into_operation();
        let parent = refund.id;
        row.execute_block(&[payment]);
        row.execute_block(&[refund]);
        for (payee, reason) in (0..).zip(expected) {
            let action = SettlementAction::create_capture(AccountId(payee), None);
            row.actors = vec![ActorId(1)];
            let report = row
                .execute_block(&[Settlement::new(parent, PaymentId(1), action).into_operation()]);
            assert_eq!(report.results, [expect_refusal(reason, None)], "{version:?}");
        }
    }
}

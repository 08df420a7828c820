use mergeledger_types::{
    AccountOpening, ActorId, AssetId, Expiry, Hold, LegPortion, Limits, OperationTable,
    PeriodLimits,
};

use super::*;

const WALLET: AccountId = AccountId(1);
const MERCHANT: AccountId = AccountId(2);
const FEES: AccountId = AccountId(3);
/// The ID of a history's first operation.
const PARENT: PaymentId = PaymentId(1);
const DAY_SECONDS: u64 = 86_400;

/// A commit in its own block: the time in seconds, the request, and the actual legs.
type Commit = (u64, Body, Option<Vec<Leg>>);

fn create_leg(from: AccountId, to: AccountId, amount: u64) -> Leg {
    Leg { from, to, amount, asset: ASSET }
}

fn create_purchase(time: u64, amount: u64) -> Commit {
    let legs = [create_leg(WALLET, MERCHANT, amount), create_leg(MERCHANT, FEES, 1)];
    (time, Body::create_transfer(legs), None)
}

fn create_hold(amount: u64) -> Commit {
    (0, Body::Hold(Hold::new(WALLET, amount, ASSET, Expiry::AfterSeconds(20))), None)
}

fn create_settlement(time: u64, action: SettlementAction, legs: Vec<Leg>) -> Commit {
    (time, Settlement::new(PARENT, PaymentId(0), action).into_operation().body, Some(legs))
}

fn create_capture(time: u64, amount: u64) -> Commit {
    let legs = vec![create_leg(WALLET, MERCHANT, amount), create_leg(MERCHANT, FEES, 1)];
    create_settlement(time, SettlementAction::create_capture(MERCHANT, None), legs)
}

fn create_expiry(time: u64) -> Commit {
    create_settlement(time, SettlementAction::Expire, vec![create_leg(WALLET, WALLET, 100)])
}

/// Its asset is not the workload's, so the replay takes only its block's time.
fn create_foreign_payment(time: u64) -> Commit {
    let leg = Leg { asset: AssetId(ASSET.0 + 1), ..create_leg(WALLET, MERCHANT, 1) };
    (time, Body::create_transfer([leg]), None)
}

fn create_refund(amount: u64) -> Commit {
    let action =
        SettlementAction::Refund(vec![LegPortion { leg_index: Some(0), amount: Some(amount) }]);
    create_settlement(0, action, vec![create_leg(MERCHANT, WALLET, amount)])
}

fn create_sweep(keep: u64, amount: u64) -> Commit {
    let sweep = Sweep { keep, ..Sweep::new(MERCHANT, FEES, ASSET) };
    (0, Body::Sweep(sweep), Some(vec![create_leg(MERCHANT, FEES, amount)]))
}

/// The wallet has 1,000 units, and may pay 600 in two debits per day. The merchant has 500.
fn iter_ranges(count: u16) -> impl Iterator<Item = KeyRange> {
    let shard_count = ShardCount(count);
    shard_count
        .iter_shards()
        .map(move |shard| KeyRange { shard_count, shards: shard..ShardId(shard.0 + 1) })
}

fn replay_commits(commits: &[Commit], range: KeyRange) -> FeedReplay {
    let periods = PeriodLimits {
        debit_cap_per_day: Some(600),
        debit_count_per_day: Some(2),
        ..PeriodLimits::default()
    };
    let mut replay = FeedReplay::new(range, 0);
    for (id, balance, periods) in [
        (WALLET, 1000, periods),
        (MERCHANT, 500, PeriodLimits::default()),
        (FEES, 0, PeriodLimits::default()),
    ] {
        let limits = Limits { periods, ..Limits::default() };
        replay.apply_account_change(&Body::OpenAccount(AccountOpening {
            id,
            asset: ASSET,
            balance,
            limits,
            reference: 0,
        }));
    }
    for (number, (time, body, legs)) in (1..).zip(commits) {
        let mut block =
            DecidedBlock::new(BlockNumber(number), time * 1_000_000, OperationTable::default());
        block.push_record(RecordView {
            id: PaymentId(number.into()),
            body: body.into(),
            refusal: None,
            actual_legs: legs.as_deref(),
            actor: ActorId::NONE,
        });
        replay.apply_block(&[block]);
    }
    replay
}

#[test]
fn detects_each_broken_rule_and_accepts_its_boundary() {
    // Each case has the earlier commits, a valid last one, and an invalid last one.
    let cases = [
        ("daily amount", vec![create_hold(100)], create_purchase(0, 500), create_purchase(0, 501)),
        (
            "daily count",
            vec![create_purchase(0, 1); 2],
            create_purchase(DAY_SECONDS, 1),
            create_purchase(DAY_SECONDS - 1, 1),
        ),
        (
            "floor with a hold",
            vec![create_hold(500)],
            create_purchase(DAY_SECONDS, 500),
            create_purchase(DAY_SECONDS, 501),
        ),
        (
            "restored amount",
            vec![create_hold(100), create_expiry(20)],
            create_purchase(20, 600),
            create_purchase(20, 601),
        ),
        (
            "capture above the hold",
            vec![create_hold(100)],
            create_capture(0, 100),
            create_capture(0, 101),
        ),
        ("late capture", vec![create_hold(100)], create_capture(19, 100), create_capture(20, 100)),
        ("early expiry", vec![create_hold(100)], create_expiry(20), create_expiry(19)),
        (
            "late expiry",
            [vec![create_hold(100)], vec![create_foreign_payment(20); 3]].concat(),
            create_expiry(24),
            create_expiry(25),
        ),
        (
            "expiry after an outage",
            [vec![create_hold(100)], vec![create_foreign_payment(60); 2]].concat(),
            create_expiry(60),
            create_capture(60, 100),
        ),
        (
            "closed hold",
            vec![create_hold(100), create_capture(0, 100)],
            create_purchase(20, 1),
            create_expiry(20),
        ),
        (
            "refund total",
            vec![create_purchase(0, 100), create_refund(60)],
            create_refund(40),
            create_refund(41),
        ),
        ("sweep below keep", vec![], create_sweep(100, 400), create_sweep(100, 401)),
        ("short sweep", vec![], create_sweep(100, 400), create_sweep(100, 399)),
    ];
    for (name, commits, valid_commit, invalid_commit) in cases {
        for (last_commit, expected_count) in [(valid_commit, 0), (invalid_commit, 1)] {
            let commits = [&commits[..], &[last_commit]].concat();
            for range_count in [1, 2, 60] {
                let mut result = ReplayResult::default();
                for range in iter_ranges(range_count) {
                    result.merge_from(replay_commits(&commits, range).result);
                }
                let ViolationList { count, first_messages } = result.violations;
                assert_eq!(
                    count, expected_count,
                    "{name}, {range_count} ranges: {first_messages:?}"
                );
            }
        }
    }
}

#[test]
fn detects_a_scan_or_replies_that_differ_from_the_feed() {
    let range = iter_ranges(1).next().unwrap();
    let mut commits = vec![create_hold(100), create_purchase(DAY_SECONDS, 1)];
    commits.resize(4, create_foreign_payment(DAY_SECONDS));
    let mut replay = replay_commits(&commits, range);
    replay.compare_accounts(&[
        Account::new(FEES, ASSET, 1, Limits::default()),
        Account::new(MERCHANT, ASSET, 499, Limits::default()),
    ]);
    let mut result = replay.finish();
    result.compare_with_replies(OutcomeDigest::default());
    let messages = result.violations.first_messages;
    let expected_texts =
        ["balance: 499", "has not expired", "2 of the feed's 3", "the replies had"];
    assert_eq!(messages.len(), expected_texts.len(), "{messages:?}");
    assert!(
        messages.iter().zip(expected_texts).all(|(message, text)| message.contains(text)),
        "{messages:?}"
    );
}

/// bench-1
#[test]
fn expiry_without_a_hold_is_a_violation_only_on_an_account_of_the_run() {
    let has_violation = |account| {
        let release = vec![create_leg(account, account, 100)];
        let commits = [create_settlement(20, SettlementAction::Expire, release)];
        let replay = replay_commits(&commits, iter_ranges(1).next().unwrap());
        replay.result.violations.count > 0
    };
    assert_eq!([WALLET, AccountId(999)].map(has_violation), [true, false]);
}

//! The rules of sweeps, and the records and digests of memos and actors.

use mergeledger_executor::{
    HashSeed, MAX_SWEEP_PASS_COUNT, PARALLEL_SWEEP_PASS_COUNT, ShardLedger, compute_first_shard,
};
use mergeledger_protocol::client::OperationResult::{self, *};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{RefusalReason::*, *};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::operations::*;
use crate::row::{BlockReport, Row};

fn build_sweep(from: u64, to: u64, keep: u64, max_amount: Option<u64>) -> Body {
    Body::Sweep(Sweep { keep, max_amount, ..Sweep::new(AccountId(from), AccountId(to), ASSET) })
}

/// Returns the amounts of the committed sweeps, descending.
fn list_amounts(report: &BlockReport) -> Vec<u64> {
    let get_amount = |result: &Option<_>| match *result {
        Some(CommittedAmount(amount)) => Some(amount),
        _ => None,
    };
    let mut amounts = Vec::from_iter(report.results.iter().filter_map(get_amount));
    amounts.sort_by(|left, right| right.cmp(left));
    amounts
}

/// Requires that the block's payments took one pass.
fn count_sweep_passes(report: &BlockReport) -> usize {
    (report.outboxes.len() - 3) / 2
}

fn create_refusal(reason: RefusalReason, account: u64) -> OperationResult {
    Refused(Refusal { reason, account: Some(AccountId(account)) })
}

#[test]
fn sweep_moves_what_its_bounds_and_the_payments_of_its_block_leave() {
    let whole = || build_sweep(0, 1, 0, None);
    let other_asset = Body::Sweep(Sweep::new(AccountId(1), AccountId(0), OTHER_ASSET));
    let cases = [
        (vec![whole()], CommittedAmount(100)),
        (vec![build_sweep(0, 1, 30, None)], CommittedAmount(70)),
        (vec![build_sweep(0, 1, 101, None)], CommittedAmount(0)),
        (vec![build_sweep(0, 1, 30, Some(8))], CommittedAmount(8)),
        (vec![build_sweep(0, 1, 0, Some(0))], CommittedAmount(0)),
        (vec![whole(), build_update(0, |it| it.floor = Some(-50))], CommittedAmount(100)),
        (vec![whole(), build_update(0, |it| it.floor = Some(40))], CommittedAmount(60)),
        (vec![whole(), build_update(1, |it| it.ceiling = Some(35))], CommittedAmount(25)),
        (
            vec![whole(), build_update(1, |it| it.credit_cap_per_block = Some(Some(0)))],
            CommittedAmount(0),
        ),
        (
            vec![
                whole(),
                build_payment(0, 2, 4),
                build_update(0, |it| it.debit_cap_per_block = Some(Some(9))),
            ],
            CommittedAmount(5),
        ),
        (vec![whole(), build_payment(0, 2, 45), build_payment(2, 0, 3)], CommittedAmount(58)),
        (vec![whole(), build_sweep(2, 0, 0, None)], CommittedAmount(100)),
        (
            vec![whole(), build_update(0, |it| it.debits_frozen = Some(true))],
            create_refusal(AccountFrozen, 0),
        ),
        (
            vec![whole(), build_update(1, |it| it.credits_frozen = Some(true))],
            create_refusal(AccountFrozen, 1),
        ),
        (vec![build_sweep(0, 9, 0, None)], create_refusal(AccountNotFound, 9)),
        (vec![other_asset], create_refusal(AssetMismatch, 0)),
    ];
    for rules_version in [RulesVersion::FIRST, RulesVersion::LATEST] {
        for (bodies, expected) in cases.clone() {
            let mut row =
                Row::new(5).use_rules_version(rules_version).create_accounts(&[100, 10, 7]);
            let results = row.execute_bodies(bodies.clone()).results;
            assert_eq!(results[0], Some(expected), "{bodies:?}");
            assert!(!results[1..].iter().any(|it| matches!(it, Some(Refused(_)))), "{bodies:?}");
            let amount = if let CommittedAmount(amount) = expected { amount as i64 } else { 0 };
            assert_eq!(row.get_balances()[1], 10 + amount, "{bodies:?}");
        }
    }
}

#[test]
fn concurrent_sweeps_move_the_whole_balance_once_in_one_pass() {
    for (max_amount, expected) in [(None, vec![90]), (Some(40), vec![40, 40, 10])] {
        let mut row = Row::with_balances(16, &[100, 0]);
        let report = row.execute_bodies(vec![build_sweep(0, 1, 10, max_amount); 5000]);
        let amounts = list_amounts(&report);
        assert_eq!((amounts.len(), &amounts[..expected.len()]), (5000, &expected[..]));
        assert_eq!((row.get_balances(), count_sweep_passes(&report)), (vec![10, 90], 1));
        let entry_counts = report.finished.iter().map(|it| it.statistics.max_account_entry_count);
        assert!(entry_counts.max() <= Some(2 * 16), "an owner's work grows with the sweeps");
    }
}

#[test]
fn sweeps_take_one_round_unless_an_owner_cannot_predict_them() {
    const LARGE_AMOUNT: u64 = (1 << 46) + 1;
    let create_sweep = |from, to| build_sweep(from, to, 0, None);
    let cases = [
        (vec![create_sweep(0, 1); 50], 1, [0, 110, 0]),
        (vec![create_sweep(0, 1), create_sweep(1, 2), create_sweep(9, 2)], 1, [0, 100, 10]),
        ([1, 2, 1].map(|to| build_sweep(0, to, 20 * to, Some(25))).to_vec(), 1, [25, 60, 25]),
        (vec![build_sweep(0, 3, 0, Some(5))], 1, [95, 10, 0]),
        // A limited destination, a missing one, a grant that stays partly unused, and a large one.
        (vec![create_sweep(0, 3)], 2, [95, 10, 0]),
        (vec![create_sweep(0, 9)], 2, [100, 10, 0]),
        (vec![build_sweep(0, 1, 0, Some(1)), build_sweep(0, 2, 50, None)], 2, [50, 11, 49]),
        (vec![create_sweep(4, 2)], 2, [100, 10, LARGE_AMOUNT as i64]),
        // The owner gets only the first eight runs.
        (
            [1, 2].repeat(5).into_iter().map(|to| build_sweep(0, to, 0, Some(1))).collect(),
            2,
            [90, 15, 5],
        ),
    ];
    for (bodies, round_count, balances) in cases {
        let mut row = Row::with_balances(16, &[100, 10, 0, 0, LARGE_AMOUNT]);
        row.commit_bodies([build_update(3, |patch| patch.ceiling = Some(5))]);
        let operations = Vec::from_iter(bodies.into_iter().map(|body| row.assign_id(body, 1)));
        let actual = (row.execute_block(&operations).round_count - 3, &row.get_balances()[..3]);
        assert_eq!(actual, (round_count, &balances[..]), "{operations:?}");
    }
}

#[test]
fn sweep_takes_what_a_refused_or_limited_sweep_leaves() {
    for shard_count in [1, 16, 60] {
        let mut row = Row::with_balances(shard_count, &[100, 0, 0]);
        row.commit_bodies([build_update(1, |patch| patch.ceiling = Some(5))]);
        let competitors = [1, 9].repeat(50).into_iter().map(|to| build_sweep(0, to, 0, None));
        row.execute_bodies(competitors.chain([build_sweep(0, 2, 0, None)]));
        assert_eq!(row.get_balances()[0], 0);
    }
}

#[test]
fn sweeps_into_one_account_take_one_pass_or_fill_its_ceiling_with_whole_balances() {
    let list_sweeps = || (1..=200).map(|from| build_sweep(from, 0, 0, None));
    let mut row = Row::with_balances(16, &[100; 201]);
    assert_eq!(count_sweep_passes(&row.execute_bodies(list_sweeps())), 1);
    assert_eq!(row.get_balances()[0], 20_100);

    let mut row = Row::with_balances(16, &[100; 201]);
    row.commit_bodies([build_update(0, |patch| patch.ceiling = Some(350))]);
    assert_eq!(list_amounts(&row.execute_bodies(list_sweeps()))[..4], [100, 100, 50, 0]);
}

/// Every source and every destination is contended, and has about as much to give as to take.
#[test]
fn random_sweeps_between_tight_accounts_end_well_before_the_pass_limit() {
    let mut max_pass_count = 0;
    for seed in 0..12 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (side_count, sweep_count) =
            [(10, 300), (100, 300), (100, 3000), (1000, 5000)][seed as usize % 4];
        let mut row = Row::with_balances(60, &vec![1000; 2 * side_count as usize]);
        let limit_account =
            |account| build_update(account, |it| it.ceiling = Some(rng.random_range(1000..3000)));
        row.commit_bodies((side_count..2 * side_count).map(limit_account));
        let draw_pair = |_| [0, side_count].map(|first| first + rng.random_range(0..side_count));
        let pairs = Vec::from_iter((0..sweep_count).map(draw_pair));
        let report =
            row.execute_bodies(pairs.iter().map(|&[from, to]| build_sweep(from, to, 0, None)));
        let accounts = row.scan_accounts(row.get_block());
        for [from, to] in pairs.iter().map(|pair| pair.map(|id| accounts[&AccountId(id)])) {
            assert!(from.balance == 0 || to.balance == to.limits.ceiling, "{from:?} to {to:?}");
        }
        max_pass_count = max_pass_count.max(count_sweep_passes(&report));
    }
    println!("the most passes of a block: {max_pass_count}");
    assert!(max_pass_count < usize::from(MAX_SWEEP_PASS_COUNT));
}

/// Sweep N connects accounts N and N + 1, and has the shard of priority N. It holds the grant that its
/// successor needs, so a pass finishes only one sweep.
/// Returns the number of passes, and of the sweeps that have left both funds and room.
fn execute_sweep_chain(version: RulesVersion) -> (usize, usize) {
    let mut expected_balances = [1000, 0].repeat(31);
    expected_balances[0] = 1;
    let mut row = Row::with_balances(60, &expected_balances).use_rules_version(version);
    row.commit_bodies((1..62).step_by(2).map(|id| build_update(id, |it| it.ceiling = Some(1000))));
    let first_shard = compute_first_shard(row.shard_count, row.get_block() + 1);
    let mut shards = Vec::from_iter(row.shard_count.iter_shards());
    shards.sort_by_key(|shard| shard.0.reverse_bits().wrapping_sub(first_shard.0.reverse_bits()));
    let pairs = Vec::from_iter((0..60_u64).map(|index| (index.next_multiple_of(2), index | 1)));
    let operations = Vec::from_iter(pairs.iter().zip(shards).map(|(&(from, to), shard)| {
        let id = (1..).find(|&id| row.shard_count.get_payment_shard(PaymentId(id)) == shard);
        build_operation(id.unwrap(), build_sweep(from, to, 0, None))
    }));
    let report = row.execute_block(&operations);
    for (&(from, to), &result) in pairs.iter().zip(&report.results) {
        let Some(CommittedAmount(amount)) = result else { panic!("a sweep has result {result:?}") };
        expected_balances[from as usize] -= amount;
        expected_balances[to as usize] += amount;
    }
    assert_eq!(
        row.get_balances(),
        Vec::from_iter(expected_balances.iter().map(|it| it.cast_signed()))
    );
    let is_short = |&&(from, to): &&(u64, u64)| {
        expected_balances[from as usize] > 0 && expected_balances[to as usize] < 1000
    };
    (count_sweep_passes(&report), pairs.iter().filter(is_short).count())
}

#[test]
fn chain_of_sweeps_commits_at_the_pass_limit_with_the_amounts_that_it_has_moved() {
    let (pass_count, short_count) = execute_sweep_chain(RulesVersion::WALLET);
    assert_eq!((pass_count, short_count > 0), (MAX_SWEEP_PASS_COUNT.into(), true));
}

/// listed-13. The serial pass has one round more than another.
#[test]
fn chain_of_sweeps_leaves_no_allowance_after_the_serial_pass() {
    let expected = (usize::from(PARALLEL_SWEEP_PASS_COUNT) + 1, 0);
    assert_eq!(execute_sweep_chain(RulesVersion::LATEST), expected);
}

#[test]
fn sweep_neither_needs_nor_uses_a_period_limit() {
    let mut row = Row::with_balances(5, &[100, 0]);
    row.commit_bodies([
        build_update(0, |patch| patch.periods.debit_cap_per_day = Some(Some(10))),
        build_update(1, |patch| patch.periods.credit_cap_per_month = Some(Some(10))),
    ]);
    let report = row.execute_bodies([build_payment(0, 1, 4), build_sweep(0, 1, 20, None)]);
    assert_eq!(report.results, [None, Some(CommittedAmount(76))]);
    row.commit_bodies([build_payment(0, 1, 6)]);
    assert_eq!(
        row.execute_bodies([build_payment(0, 1, 1)]).results,
        [Some(create_refusal(PeriodCapExceeded, 0))]
    );
}

#[test]
fn every_repeat_of_a_sweep_has_its_first_amount() {
    let mut row = Row::with_balances(5, &[100, 0]);
    let sweep = build_operation(1, build_sweep(0, 1, 0, None));
    let [cancel, other] =
        [Body::Cancel, build_sweep(0, 1, 1, None)].map(|it| build_operation(1, it));
    let block = [sweep.clone(), sweep, cancel, other];
    let repeat = Some(Replayed(Outcome::Committed { block: BlockNumber(2), amount: Some(100) }));
    let conflict = Some(Refused(Refusal { reason: IdConflict, account: None }));
    assert_eq!(
        row.execute_block(&block).results,
        [Some(CommittedAmount(100)), repeat, repeat, conflict]
    );
    row.commit_bodies([build_mint(0, 7)]);
    assert_eq!(row.execute_block(&block).results, [repeat, repeat, repeat, conflict]);
    assert_eq!(row.get_balances(), [7, 100]);
}

#[test]
fn effects_apply_only_to_equal_bodies_and_actors_from_rules_5_on() {
    let leg = Leg { from: AccountId(1), to: AccountId(2), amount: 3, asset: ASSET };
    let create_transfer = |code, reference, memo: &str| Body::Transfer {
        legs: [leg][..].into(),
        code,
        reference,
        memo: memo.into(),
    };
    let bodies = [
        leg.into(),
        Leg { from: AccountId(4), ..leg }.into(),
        Leg { to: AccountId(4), ..leg }.into(),
        Leg { amount: 4, ..leg }.into(),
        Leg { asset: OTHER_ASSET, ..leg }.into(),
        create_transfer(1, 0, ""),
        create_transfer(0, 1, ""),
        create_transfer(0, 1 << 64, ""),
        create_transfer(0, 0, "a"),
        create_transfer(0, 0, "b"),
        build_mint(1, 3),
        build_mint(1, 4),
    ];
    let tables = bodies.map(|body| OperationTable::from_iter([build_operation(1, body)]));
    for rules_version in [RulesVersion(4), RulesVersion::WALLET] {
        for executed in &tables {
            let mut row = Row::new(1).use_rules_version(rules_version);
            let effects =
                row.execute_block(&[executed.get_operation(0)]).finished.remove(0).effects;
            let mut attributed = executed.clone();
            attributed.set_actors(0, [ActorId(1)]);
            for other in tables.iter().chain([&attributed]) {
                let mut ledger = ShardLedger::new(ShardId(0), ShardCount(1), HashSeed(1));
                let is_applied = ledger.apply_effects(other.clone(), effects.clone()).is_ok();
                assert_eq!(is_applied, other == executed || rules_version.0 == 4, "{other:?}");
            }
        }
    }
}

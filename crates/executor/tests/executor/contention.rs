//! Hot accounts: the overspend race (F1), the merge fan-in (F2), later passes and deferral.

use mergeledger_executor::{MAX_AGE, Outbox};
use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::operations::*;
use crate::row::{BlockReport, Row};

const SHARD_COUNT: u16 = 120;

fn count_results(report: &BlockReport, expected: Option<OperationResult>) -> usize {
    report.results.iter().filter(|&&result| result == expected).count()
}

/// Returns which of two shards has priority.
fn get_first_shard_of_block_2() -> u64 {
    xxhash_rust::xxh3::xxh3_64(&2u64.to_le_bytes()) % 2
}

fn find_id(row: &Row, shard: u64) -> u128 {
    (1..)
        .find(|&id| u64::from(row.shard_count.get_payment_shard(PaymentId(id)).0) == shard)
        .unwrap()
}

#[test]
fn overspend_race_commits_exactly_the_allowance() {
    let cases = [
        (30_000, None, RefusalReason::InsufficientFunds),
        (1_000_000, Some(30_000), RefusalReason::DebitCapExceeded),
    ];
    for (balance, cap, reason) in cases {
        for crowded_shard_count in [SHARD_COUNT, 20, 1] {
            let mut row = Row::with_balances(SHARD_COUNT, &[balance, 0]);
            row.commit_bodies([build_update(0, |patch| patch.debit_cap_per_block = Some(cap))]);
            let shard_limits = (0..50_000)
                .map(|index| if index % 10 == 0 { SHARD_COUNT } else { crowded_shard_count });
            let operations: Vec<_> =
                shard_limits.map(|limit| row.assign_id(build_payment(0, 1, 1), limit)).collect();
            let report = row.execute_block(&operations);
            let refusal = OperationResult::Refused(Refusal { reason, account: Some(AccountId(0)) });
            assert_eq!(
                (count_results(&report, None), count_results(&report, Some(refusal))),
                (30_000, 20_000)
            );
            assert_eq!(row.get_balances(), [balance as i64 - 30_000, 30_000]);
            assert_eq!(report.outboxes.len(), 5);
        }
    }
}

#[test]
fn owner_load_of_a_hot_account_depends_on_shards_and_not_on_payments() {
    const WALLET_COUNT: u64 = 1000;
    // A shard sends one demand. Once the account is dry, a short grant and a release
    // follow, and later passes handle the few payments that fit the remainder.
    for (balance_per_payment, entries_per_shard) in [(100, 1), (5, 8), (0, 4)] {
        for payment_count in [10_000, 100_000] {
            let mut balances = vec![0; 1 + WALLET_COUNT as usize];
            balances[0] = balance_per_payment * payment_count;
            let mut row = Row::with_balances(SHARD_COUNT, &balances);
            let report = row.execute_bodies(
                (0..payment_count)
                    .map(|index| build_payment(0, 1 + index % WALLET_COUNT, 1 + index % 19)),
            );
            let statistics = &report.finished
                [row.shard_count.get_account_shard(AccountId(0)).to_index()]
            .statistics;
            let expected_range =
                u64::from(SHARD_COUNT)..=u64::from(SHARD_COUNT) * entries_per_shard;
            assert!(expected_range.contains(&statistics.max_account_entry_count), "{statistics:?}");
            assert_eq!(statistics.hottest_accounts[0].account, AccountId(0));
            assert_eq!(
                count_results(&report, None) == payment_count as usize,
                balance_per_payment == 100
            );
        }
    }
}

/// Measures the messages themselves, in blocks with size tiers, all passes and deferred payments.
#[test]
fn exchange_bytes_of_dry_accounts_have_one_limit_for_all_payment_counts() {
    check_exchange_bytes(RulesVersion::FIRST, 400, 12);
    // There is a fourth pass, and the block's mints return its excluded payments to the second.
    check_exchange_bytes(RulesVersion::NETTING, 700, 9);
    check_exchange_bytes(RulesVersion::PROTOCOL_3, 500, 9);
}

fn check_exchange_bytes(
    version: RulesVersion,
    max_bytes_per_shard: usize,
    expected_round_count: usize,
) {
    let (mut max_round_count, mut deferred_count) = (0, 0);
    for payment_count in [1000, 10_000, 100_000] {
        let mut row = Row::with_balances(4, &[0, 0, 0]).use_rules_version(version);
        for block in 0..7 {
            let get_amount = |index: u64| {
                let hash = xxhash_rust::xxh3::xxh3_64(&(index * 8 + block).to_le_bytes());
                let magnitude = 1 << (hash % 20);
                magnitude + (hash >> 32) % magnitude
            };
            let half_demand = (0..payment_count).map(get_amount).sum::<u64>() / 2;
            let payments = (0..payment_count).map(|index| {
                let (first, second) = (get_amount(index), get_amount(index + payment_count));
                build_transfer(&[(0, 2, first), (1, 2, second)])
            });
            let mints = [0, 1].map(|account| build_mint(account, half_demand));
            let report = row.execute_bodies(payments.chain(mints));
            let byte_count: usize =
                report.outboxes.iter().flatten().map(Outbox::get_byte_count).sum();
            assert!(
                byte_count <= max_bytes_per_shard * row.ledgers.len(),
                "{byte_count} bytes for {payment_count} payments in block {block}"
            );
            max_round_count = report.outboxes.len().max(max_round_count);
            deferred_count += count_results(&report, Some(OperationResult::Deferred));
        }
    }
    assert_eq!(max_round_count, expected_round_count);
    assert!(deferred_count > 0);
}

#[test]
fn later_passes_send_nothing_for_the_unlimited_accounts_of_payments_that_commit() {
    const PAYEE_COUNT: u64 = 10_000;
    let mut row = Row::with_balances(4, &[0; PAYEE_COUNT as usize + 1]);
    row.commit_bodies([build_mint(0, 1)]);
    // The first pass grants one unit, and the second this block's mint.
    let payments = (1..=PAYEE_COUNT).map(|payee| build_payment(0, payee, 1));
    let report = row.execute_bodies(payments.chain([build_mint(0, PAYEE_COUNT)]));
    assert_eq!((count_results(&report, None), report.outboxes.len()), (report.results.len(), 5));
    let byte_count: usize = report.outboxes[1..].iter().flatten().map(Outbox::get_byte_count).sum();
    assert!(byte_count < 100, "{byte_count} bytes after the first demands");
}

#[test]
fn pool_commits_nearly_as_much_as_a_serial_ledger() {
    let mut rng = StdRng::seed_from_u64(1);
    let amounts = Vec::from_iter((0..360_000).map(|_| {
        let amount = 2f64.powf(rng.random_range(0.0..17.0)) as i64;
        if rng.random() { amount } else { -amount }
    }));
    let flow: i64 = amounts.iter().filter(|amount| amount.is_positive()).sum();
    for (turnover, min_percent) in [(10, 99), (100, 97)] {
        let ceiling = flow / turnover;
        let mut balance = ceiling / 2;
        let mut row = Row::with_balances(SHARD_COUNT, &[balance as u64, 1 << 50]);
        row.commit_bodies([build_update(0, |patch| patch.ceiling = Some(ceiling))]);
        let first_block = row.get_block() + 1;
        row.execute_bodies(amounts.iter().map(|&amount| {
            build_payment((amount > 0).into(), (amount < 0).into(), amount.unsigned_abs())
        }));
        (0..MAX_AGE).for_each(|_| row.commit_bodies([]));
        let is_committed = |stored: &&StoredOperation| matches!(stored.outcome, Outcome::Committed { block, .. } if block >= first_block);
        let committed_count = row.history.values().filter(is_committed).count();
        let commit_serially = |amount: &&i64| {
            let is_within_limits = (0..=ceiling).contains(&(balance + *amount));
            balance += *amount * i64::from(is_within_limits);
            is_within_limits
        };
        let serial_count = amounts.iter().filter(commit_serially).count();
        assert!(
            committed_count * 100 >= serial_count * min_percent,
            "{committed_count} commits against {serial_count} at turnover {turnover}"
        );
    }
}

#[test]
fn ceiling_bounds_the_net_of_a_shards_commits() {
    let mut row = Row::with_balances(1, &[1000, 0, 0]);
    row.commit_bodies([build_update(1, |patch| patch.ceiling = Some(10))]);
    let report =
        row.execute_bodies([(0, 1, 100), (1, 2, 95), (0, 1, 50)].map(|leg| build_transfer(&[leg])));
    let refusal = Refusal { reason: RefusalReason::CeilingExceeded, account: Some(AccountId(1)) };
    assert_eq!(report.results, [None, None, Some(OperationResult::Refused(refusal))]);
    assert_eq!(row.get_balances(), [900, 5, 95]);
}

#[test]
fn only_the_demand_round_has_bytes_when_all_grants_are_full() {
    let mut row = Row::with_balances(4, &[1000, 0]);
    let report = row.execute_bodies(vec![build_payment(0, 1, 1); 1000]);
    let has_bytes = report
        .outboxes
        .iter()
        .map(|outboxes| outboxes.iter().any(|outbox| outbox.get_byte_count() > 0));
    assert_eq!(has_bytes.collect::<Vec<_>>(), [true, false, false]);
}

/// Returns a row of two shards, and a payment for each in the next block's priority order. Both
/// demand the one unit of account 0, and the first fails at its other debit.
fn create_competing_payments() -> (Row, Vec<Operation>) {
    let row = Row::with_balances(2, &[1, 0, 0]);
    let first_shard = get_first_shard_of_block_2();
    let operations = vec![
        build_operation(find_id(&row, first_shard), build_transfer(&[(0, 2, 1), (1, 2, 1)])),
        build_operation(find_id(&row, 1 - first_shard), build_payment(0, 2, 1)),
    ];
    (row, operations)
}

#[test]
fn second_pass_grants_what_the_first_released() {
    let (mut row, operations) = create_competing_payments();
    let report = row.execute_block(&operations);
    assert_eq!((report.outboxes.len(), report.results[1]), (5, None));
    assert_eq!(row.get_balances(), [0, 0, 1]);
}

#[test]
fn second_pass_grants_small_payments_first() {
    let mut row = Row::with_balances(2, &[100, 0, 0]);
    let first_shard = get_first_shard_of_block_2();
    let mut operations = vec![build_operation(
        find_id(&row, first_shard),
        build_transfer(&[(0, 2, 100), (1, 2, 1)]),
    )];
    let mut ids = (1..)
        .filter(|&id| u64::from(row.shard_count.get_payment_shard(PaymentId(id)).0) != first_shard);
    operations.extend(
        [100, 1, 2, 3]
            .map(|amount| build_operation(ids.next().unwrap(), build_payment(0, 2, amount))),
    );
    assert_eq!(row.execute_block(&operations).results[2..], [None; 3]);
    assert_eq!(row.get_balances(), [94, 0, 6]);
}

const SINK: u64 = SHARD_COUNT as u64 + 1;

/// Payment `i`, on the `i`th shard of the cyclic grant order, needs the only unit of accounts `i`
/// and `i + 1`. Each holds the grant that its successor lacks, so a pass decides only the start of
/// each undecided run.
fn create_chain() -> (Row, Vec<Operation>) {
    let row = Row::with_balances(SHARD_COUNT, &[1; SHARD_COUNT as usize + 2]);
    let mut shards: Vec<u64> = (0..SHARD_COUNT.into()).collect();
    shards.sort_by_key(|shard| shard.reverse_bits());
    let build_link = |index: u64| {
        build_operation(
            find_id(&row, shards[index as usize]),
            build_transfer(&[(index, SINK, 1), (index + 1, SINK, 1)]),
        )
    };
    let operations = (0..SHARD_COUNT.into()).map(build_link).collect();
    (row, operations)
}

#[test]
fn deferred_id_keeps_its_content_and_is_resolved_in_a_later_block() {
    let (mut row, operations) = create_chain();
    let outcome = Outcome::new(BlockNumber(3), None);
    row.execute_block(&operations);
    row.execute_block(&[]);
    let index = operations
        .iter()
        .position(|it| row.history.get(&it.id).is_some_and(|stored| stored.outcome == outcome))
        .unwrap();

    let (mut row, deferred) = (create_chain().0, &operations[index]);
    let cancel = Operation { id: deferred.id, body: Body::Cancel };
    let report =
        row.execute_block(&[&operations[..], &[deferred.clone(), cancel.clone()]].concat());
    assert_eq!(report.results[index], Some(OperationResult::Deferred));
    assert_eq!(report.results[operations.len()..], [Some(OperationResult::Deferred); 2]);
    assert!(!row.history.contains_key(&deferred.id));

    let conflicting = Operation { id: deferred.id, body: build_mint(index as u64, 1) };
    let competing = build_operation(u128::MAX, build_payment(index as u64, SINK, 1));
    let report = row.execute_block(&[conflicting, cancel, deferred.clone(), competing]);
    let expected = [
        OperationResult::Refused(Refusal { reason: RefusalReason::IdConflict, account: None }),
        OperationResult::Replayed(outcome),
        OperationResult::Replayed(outcome),
        OperationResult::Refused(Refusal {
            reason: RefusalReason::InsufficientFunds,
            account: Some(AccountId(index as u64)),
        }),
    ];
    assert_eq!(report.results, expected.map(Some));
    assert_eq!(
        report.finished[row.shard_count.get_payment_shard(deferred.id).to_index()].resolved,
        [(deferred.id, outcome)]
    );
    assert_eq!(row.get_balances()[index..][..2], [0, 0]);
}

#[test]
fn payment_is_refused_as_contended_at_the_maximum_age_despite_repeats() {
    let (mut row, operations) = create_chain();
    let last_block = row.get_block() + 1 + u64::from(MAX_AGE);
    while row.get_block() < last_block {
        row.execute_block(&operations);
    }
    let contended = Refusal { reason: RefusalReason::Contended, account: None };
    let outcomes = operations.iter().map(|operation| row.history[&operation.id].outcome);
    let contended_blocks: Vec<_> = outcomes
        .filter(|outcome| outcome.get_refusal() == Some(contended))
        .map(|outcome| outcome.get_block())
        .collect();
    assert!(
        !contended_blocks.is_empty() && contended_blocks.iter().all(|&block| block == last_block)
    );
    assert!(row.ledgers.iter().all(|ledger| ledger.get_deferred_count() == 0));
}

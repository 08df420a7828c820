//! Readable blocks, scans, and tables large enough for huge pages.

use std::ops::Range;

use mergeledger_executor::*;
use mergeledger_types::*;

use crate::operations::*;
use crate::row::{Row, collect_inbox};

fn build_creations(accounts: Range<u64>, limits: Limits) -> impl Iterator<Item = Body> {
    accounts.map(move |account| build_creation(account, ASSET, limits))
}

#[test]
fn blocks_stay_readable_while_recent_or_pinned() {
    let mut row = Row::with_balances(1, &[]);
    let get_readable_range = |row: &Row| {
        let blocks: Vec<_> = (0..100)
            .filter(|&block| row.ledgers[0].is_block_readable(BlockNumber(block)))
            .collect();
        blocks[0]..=blocks[blocks.len() - 1]
    };
    row.ledgers[0].set_oldest_pinned_block(Some(BlockNumber(5)));
    (1..50).for_each(|_| row.commit_bodies([]));
    assert_eq!(get_readable_range(&row), 5..=50);
    row.ledgers[0].set_oldest_pinned_block(None);
    assert_eq!(get_readable_range(&row), 50 - READABLE_BLOCK_COUNT..=50);
    assert_eq!(row.ledgers[0].read_accounts(BlockNumber(5), &[]), None);
    row.ledgers[0] = ShardLedger::decode_checkpoint(
        ShardId(0),
        row.shard_count,
        HashSeed(2),
        &row.ledgers[0].encode_checkpoint(),
    )
    .unwrap();
    assert_eq!(get_readable_range(&row), 50..=50);
}

#[test]
fn scan_returns_each_account_once_while_the_table_changes_and_grows() {
    let mut row = Row::with_balances(1, &[10; 5000]);
    let block = row.get_block();
    row.ledgers[0].set_oldest_pinned_block(Some(block));
    let (mut scanned, mut cursor) = (Vec::new(), Some(0));
    while let Some(page_cursor) = cursor {
        let (accounts, next_cursor) = row.ledgers[0].scan_accounts(block, page_cursor, 7).unwrap();
        scanned.extend(accounts.iter().map(|account| (account.id.0, account.balance)));
        cursor = next_cursor;
        let account_count = row.ledgers[0].get_account_count();
        let creations = build_creations(account_count..account_count + 20, Limits::default());
        row.commit_bodies(creations.chain([build_payment(page_cursor, page_cursor + 8, 1)]));
    }
    scanned.sort();
    assert_eq!(scanned, (0..5000).map(|account| (account, 10)).collect::<Vec<_>>());
}

#[test]
fn checkpoint_in_pages_ignores_more_blocks_between_them_than_are_readable() {
    const ACCOUNT_COUNT: u64 = 7001;
    let mut row = Row::with_balances(1, &[100; ACCOUNT_COUNT as usize]);
    let set_cap =
        |account, cap| build_update(account, |it| it.periods.debit_cap_per_day = Some(cap));
    let build_hold =
        |account| Body::Hold(Hold::new(AccountId(account), 1, ASSET, Expiry::AfterSeconds(1)));
    row.commit_bodies((0..ACCOUNT_COUNT).step_by(2).map(|account| set_cap(account, Some(50))));
    row.commit_bodies((0..ACCOUNT_COUNT).step_by(5).map(build_hold));
    let (block, expected) = (row.get_block(), row.ledgers[0].encode_checkpoint());
    let (mut encoder, mut page_count) = (row.ledgers[0].start_checkpoint(vec![7]), 0);
    loop {
        for offset in 0..=READABLE_BLOCK_COUNT {
            let list_accounts = |step| (offset + page_count..ACCOUNT_COUNT - 1).step_by(step);
            let payments = list_accounts(31).map(|account| build_payment(account, account + 1, 1));
            let updates =
                list_accounts(47).map(|account| set_cap(account, (account % 3 == 0).then_some(60)));
            let account_count = row.ledgers[0].get_account_count();
            let creations = build_creations(account_count..account_count + 3, Limits::default());
            row.commit_bodies(
                payments.chain(updates).chain(list_accounts(53).map(build_hold)).chain(creations),
            );
        }
        if !row.ledgers[0].copy_checkpoint_page(&mut encoder) {
            break;
        }
        encoder.encode_page();
        page_count += 1;
    }
    assert!(page_count > 2, "the checkpoint has only {page_count} pages");
    assert!(encoder.finish_checkpoint() == [&[7], &expected[..]].concat());
    row.commit_bodies([]);
    assert!(!row.ledgers[0].is_block_readable(block), "a finished checkpoint keeps its pin");
}

#[test]
fn summary_in_steps_ignores_the_blocks_between_them() {
    let mut row = Row::with_balances(1, &[10; 100]);
    let (block, mut partial) = (row.get_block(), PartialSummary::default());
    let expected = row.ledgers[0].summarize_block(block);
    row.ledgers[0].set_oldest_pinned_block(Some(block));
    for step in 0..9 {
        assert_eq!(row.ledgers[0].advance_summary(block, &mut partial, 10), Some(None));
        let creations = build_creations(100 + step..101 + step, Limits::default());
        row.commit_bodies(creations.chain([build_payment(step, 99, 1), build_mint(98, 5)]));
    }
    assert_eq!(row.ledgers[0].advance_summary(block, &mut partial, 10), Some(expected));
}

#[test]
fn accounts_take_at_most_100_bytes_at_any_fill() {
    let with_floor = Limits { floor: -1, ..Limits::default() };
    let with_all_limits = Limits {
        ceiling: 5,
        debit_cap_per_block: Some(1),
        credit_cap_per_block: Some(2),
        ..with_floor
    };
    let with_daily_cap =
        Limits { periods: PeriodLimits::new([Some(1), None, None, None], 60), ..with_floor };
    for (limits, min_account_count) in
        [(with_floor, 0), (with_daily_cap, 200_000), (with_all_limits, 100_000)]
    {
        let mut row = Row::new(1);
        // The steps end just above each power of two and each capacity of the index.
        for account_count in
            (10..18).flat_map(|exponent| [2 << exponent, 3 << exponent]).map(|count| count + 1)
        {
            row.commit_bodies(build_creations(
                row.ledgers[0].get_account_count()..account_count,
                limits,
            ));
            (0..READABLE_BLOCK_COUNT).for_each(|_| row.commit_bodies([]));
            row.history.clear();
            let bytes_per_account = row.ledgers[0].get_memory_bytes().div_ceil(account_count);
            assert!(
                bytes_per_account <= 100 || account_count < min_account_count,
                "{bytes_per_account} bytes at {account_count} accounts"
            );
        }
    }
}

#[test]
fn large_table_survives_an_aborted_growth_and_a_checkpoint() {
    let limits = Limits { ceiling: 9, ..Limits::default() };
    let mut row = Row::new(1);
    row.commit_bodies(build_creations(0..90_000, limits));
    let checkpoint = row.ledgers[0].encode_checkpoint();

    let operations: Vec<_> =
        build_creations(90_000..300_000, limits).map(|body| row.assign_id(body, 1)).collect();
    let input = row.build_inputs(&operations).remove(0);
    let outbox = row.ledgers[0].begin_block(input, &mergeledger_executor::find_no_parent);
    row.ledgers[0].advance_block(&collect_inbox(&[outbox], 0)).unwrap();
    row.ledgers[0].abort_block();

    let loaded =
        ShardLedger::decode_checkpoint(ShardId(0), row.shard_count, HashSeed(2), &checkpoint)
            .unwrap();
    let ids: Vec<_> = (0..300_000).map(AccountId).collect();
    let create_expected =
        |&id: &AccountId| (id.0 < 90_000).then_some(Account::new(id, ASSET, 0, limits));
    for ledger in [&row.ledgers[0], &loaded] {
        assert!(
            ledger
                .read_accounts(BlockNumber(1), &ids)
                .unwrap()
                .into_iter()
                .eq(ids.iter().map(create_expected))
        );
    }
    assert!(row.execute_block(&operations).results.iter().all(Option::is_none));
}

#[test]
fn account_checksum_depends_on_the_balance_for_every_reference() {
    let constants = [0, 0x243F_6A88_85A3_08D3_u128, 0x9E37_79B9_7F4A_7C15];
    for reference in constants.into_iter().flat_map(|constant| [constant, constant << 64]) {
        let checksums = [5, 6].map(|balance| {
            let mut row = Row::new(1);
            let (account, limits) = (AccountId(0), Limits::default());
            let creation = Body::CreateAccount { account, asset: ASSET, limits, reference };
            row.commit_bodies([creation, build_mint(0, balance)]);
            row.ledgers[0].summarize_block(BlockNumber(1)).unwrap().account_checksum
        });
        assert_ne!(checksums[0], checksums[1], "reference is {reference:#x}");
    }
}

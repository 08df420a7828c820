//! Per-block caps under early cuts, where the blocks of a window share one allowance.

use mergeledger_executor::{HashSeed, READABLE_BLOCK_COUNT, ShardLedger};
use mergeledger_protocol::client::OperationResult;
use mergeledger_types::{RefusalReason::*, *};

use crate::operations::*;
use crate::row::{Clock, Row};

/// Account 0 has a debit cap of 100, and account 1 a credit cap of 150.
fn create_row() -> Row {
    let mut row = Row::with_balances(4, &[1_000_000; 3]);
    row.cap_window = Some(7);
    set_debit_cap(&mut row, Some(100));
    row.commit_bodies([build_update(1, |patch| patch.credit_cap_per_block = Some(Some(150)))]);
    row
}

fn set_debit_cap(row: &mut Row, cap: Option<u64>) {
    row.commit_bodies([build_update(0, |patch| patch.debit_cap_per_block = Some(cap))]);
}

/// Executes one block of 60 payments of amount 1, and returns how many commit.
fn count_commits(row: &mut Row, from: u64, to: u64) -> usize {
    let results = row.execute_bodies(vec![build_payment(from, to, 1); 60]).results;
    for result in results.iter().flatten() {
        let OperationResult::Refused(Refusal { reason, .. }) = result else { panic!("{result:?}") };
        assert!([DebitCapExceeded, CreditCapExceeded].contains(reason), "{reason:?}");
    }
    results.iter().filter(|result| result.is_none()).count()
}

#[test]
fn blocks_of_a_window_share_each_cap_and_other_blocks_have_their_own() {
    let mut row = create_row();
    for (window, expected) in [(Some(7), [60, 40, 0]), (Some(8), [60, 40, 0]), (None, [60; 3])] {
        row.cap_window = window;
        assert_eq!([(); 3].map(|()| count_commits(&mut row, 0, 2)), expected);
    }
    row.cap_window = Some(9);
    assert_eq!([(); 4].map(|()| count_commits(&mut row, 2, 1)), [60, 60, 30, 0]);
}

#[test]
fn update_keeps_the_cap_and_the_usage_of_the_window() {
    let mut row = create_row();
    assert_eq!(count_commits(&mut row, 0, 2), 60);
    row.commit_bodies([build_update(0, |patch| patch.floor = Some(-1))]);
    let limits = row.scan_accounts(row.get_block())[&AccountId(0)].limits;
    assert_eq!(limits.debit_cap_per_block, Some(100));
    for (cap, expected) in [(Some(50), 0), (None, 60), (Some(70), 10)] {
        set_debit_cap(&mut row, cap);
        assert_eq!(count_commits(&mut row, 0, 2), expected, "{cap:?}");
    }
}

#[test]
fn holds_and_sweeps_use_the_allowance_of_the_window() {
    let mut row = create_row();
    row.commit_bodies([Body::Hold(Hold::new(AccountId(0), 30, ASSET, Expiry::AfterSeconds(60)))]);
    row.execute_bodies([Body::Sweep(Sweep::new(AccountId(0), AccountId(2), ASSET))]);
    assert_eq!(row.get_balances()[0], 1_000_000 - 70);
    assert_eq!(count_commits(&mut row, 0, 2), 0);
}

#[test]
fn usage_survives_checkpoints_and_effects() {
    let mut row = create_row();
    let copy_ledgers = |row: &Row| {
        Vec::from_iter(row.shard_count.iter_shards().zip(&row.ledgers).map(|(shard, ledger)| {
            let bytes = ledger.encode_checkpoint();
            ShardLedger::decode_checkpoint(shard, row.shard_count, HashSeed(2), &bytes).unwrap()
        }))
    };
    let list_digests =
        |ledgers: &[ShardLedger]| Vec::from_iter(ledgers.iter().map(ShardLedger::compute_digest));
    let mut followers = copy_ledgers(&row);
    let operations = [row.assign_id(build_payment(0, 2, 70), u16::MAX)];
    let inputs = row.build_inputs(&operations);
    let finished = row.execute_block(&operations).finished;
    for ((follower, input), block) in followers.iter_mut().zip(inputs).zip(finished) {
        follower.apply_effects(input.operations, block.effects).unwrap();
    }
    let (restarted, expected_digests) = (copy_ledgers(&row), list_digests(&row.ledgers));
    for ledgers in [followers, restarted] {
        assert_eq!(list_digests(&ledgers), expected_digests);
        row.ledgers = ledgers;
        assert_eq!(count_commits(&mut row, 0, 2), 30);
    }
}

#[test]
fn early_blocks_stay_readable_for_as_long_as_default_ones() {
    for (interval_micros, expected) in [(10_000, 160), (400_000, READABLE_BLOCK_COUNT), (0, 320)] {
        let mut row = create_row();
        row.clock = Clock { origin_micros: 1 << 40, interval_micros };
        (0..400).for_each(|_| row.commit_bodies([]));
        let is_readable =
            |&count: &u64| row.ledgers[0].is_block_readable(row.get_block().saturating_sub(count));
        assert_eq!((1..400).take_while(is_readable).last(), Some(expected));
    }
}

//! Flushed blocks that stay in memory for lookups.

use mergeledger_storage::*;
use mergeledger_types::BlockNumber;
use proptest::prelude::*;

use crate::chain::{Chain, IdKind, list_ids};
use crate::replica::{Replica, generate_options};

/// Keeps no copy of a file, so a lookup reads the disk for every block that is not retained.
const RECENT_FILE_BYTES: usize = 1;

/// Applies 200 blocks of random IDs. After each, it looks up some of the block at `lag`, if any.
fn run_lookups(index_memory_bytes: u64, get_lag: impl Fn(u64) -> Option<u64>) -> (Chain, Replica) {
    let options = HistoryOptions {
        flush_operation_count: 2_000,
        recent_block_count: 1,
        recent_file_bytes: RECENT_FILE_BYTES,
        index_memory_bytes,
        cache_bytes: 0,
        ..HistoryOptions::default()
    };
    let (mut chain, mut replica) = (Chain::new(1), Replica::new(1, options));
    for block in 1..=200 {
        chain.push_block(100, &[IdKind::Random]);
        replica.apply_through(&chain, BlockNumber(block)).unwrap();
        if let Some(lag) = get_lag(block).filter(|&lag| lag < block) {
            let ids = &list_ids(chain.get_block(BlockNumber(block - lag)))[..10];
            assert_eq!(replica.history.find_operations(ids, BlockNumber(block)).unwrap().len(), 10);
        }
    }
    (chain, replica)
}

fn is_in_memory((chain, replica): &(Chain, Replica), block: u64) -> bool {
    let ids = list_ids(chain.get_block(BlockNumber(block)));
    let lookup = replica.history.find_operations_in_memory(&ids, BlockNumber(1)..=BlockNumber(200));
    lookup.stored.len() == ids.len()
}

#[test]
fn blocks_are_retained_as_far_back_as_lookups_reach() {
    let run = run_lookups(1 << 30, |_| Some(40));
    assert_eq!([170, 160, 80].map(|block| is_in_memory(&run, block)), [true, true, false]);
}

#[test]
fn blocks_are_evicted_after_the_lookups_end() {
    let run = run_lookups(1 << 30, |block| (block < 100).then_some(40));
    assert!(!is_in_memory(&run, 170));
}

#[test]
fn retained_blocks_stay_within_the_index_memory() {
    const INDEX_MEMORY_BYTES: u64 = 400 << 10;
    let [unlimited_run, run] =
        [1 << 30, INDEX_MEMORY_BYTES].map(|bytes| run_lookups(bytes, |block| Some(block - 1)));
    assert!(unlimited_run.1.store.get_cached_bytes() > INDEX_MEMORY_BYTES);
    assert!(run.1.store.get_cached_bytes() <= INDEX_MEMORY_BYTES);
    assert!(is_in_memory(&run, 180));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn lookups_match_the_model_while_blocks_are_retained_and_evicted(
        seed: u64,
        options in generate_options(),
        index_memory_bytes in prop::sample::select(&[20_000_u64, 200_000, 1 << 30][..]),
        steps in prop::collection::vec((1..6_u64, prop::bool::weighted(0.8)), 10..30),
    ) {
        let options = HistoryOptions { recent_file_bytes: RECENT_FILE_BYTES, index_memory_bytes, ..options };
        let (chain, mut replica) = (Chain::generate_mixed(seed, 60), Replica::new(seed, options));
        for (block_count, has_lookups) in steps {
            let block = chain.get_last_block().min(replica.applied_block + block_count);
            replica.apply_through(&chain, block).unwrap();
            if has_lookups {
                replica.verify_lookups(&chain).unwrap();
            }
        }
    }
}

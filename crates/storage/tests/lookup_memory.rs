//! The memory of a lookup of colliding IDs. The test has its own process, whose peak it reads.

#![cfg(target_os = "linux")]

use std::{fs, sync::Arc};

use mergeledger_storage::*;
use mergeledger_types::*;

fn read_peak_memory_mib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

/// Returns one of 2^32 IDs with equal hashes: XXH3 adds the low word to its byte swap.
fn create_equal_hash_id(index: u32) -> PaymentId {
    let seed = u64::from_be_bytes(*b"history1");
    let low = (u64::from(index) << 32 | u64::from(!index.swap_bytes()))
        ^ 0x6782_737b_ea42_39b9_u64.wrapping_add(seed);
    let high = 1 ^ 0xaf56_bc3b_0996_523a_u64.wrapping_sub(seed);
    PaymentId(u128::from(high) << 64 | u128::from(low))
}

/// Blocks of 1 ID have no dense range. With 64, the first ones have, and later ones do not.
#[test]
fn lookup_memory_is_not_the_product_of_colliding_ids_and_blocks() {
    const BLOCK_COUNT: u32 = 300;
    for (row_count, is_flushed) in [(1, false), (64, false), (1, true), (64, true)] {
        let options = HistoryOptions { recent_block_count: 0, ..HistoryOptions::default() };
        let (history, last_block) = (
            Store::new(Arc::new(MemoryDisk::new(1)), options).open_shard(ShardId(0)).unwrap().0,
            BlockNumber(BLOCK_COUNT.into()),
        );
        for block in 1..=BLOCK_COUNT {
            // Ranges of IDs overlap, as the low bits of an index are the block's.
            let ids = (0..row_count).map(|row| create_equal_hash_id(row << 24 | block));
            let operations = ids.map(|id| Operation { id, body: Body::Cancel }).collect();
            let block = BlockNumber(block.into());
            history.append_block(DecidedBlock { block, operations, ..DecidedBlock::default() });
        }
        if is_flushed {
            history.flush_blocks(last_block).unwrap();
        }
        let mut ids = Vec::from_iter(
            (0..20_000).map(|index| create_equal_hash_id((1 << 24) + 1_000 + index % 10_000)),
        );
        ids.push(create_equal_hash_id(7));
        let blocks = BlockNumber(1)..=last_block;

        let stored = history.find_operations_in_range(&ids, blocks.clone()).unwrap();
        let lookup = history.find_operations_in_memory(&ids, blocks);
        let peak_mib = read_peak_memory_mib();
        assert!(peak_mib < 80, "{peak_mib} MiB with row_count {row_count}");
        let hits =
            Vec::from_iter(stored.iter().map(|(position, it)| (*position, it.outcome.get_block())));
        assert_eq!(hits, [(20_000, BlockNumber(7))]);
        assert!(lookup.stored == stored || lookup.unresolved_positions.contains(&20_000));
    }
}

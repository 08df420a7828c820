//! Bounds on disk operations, files and bytes, which do not depend on the machine's speed.

use mergeledger_storage::*;
use mergeledger_types::BlockNumber;

use crate::chain::{Chain, IdKind, list_ids};
use crate::replica::Replica;

const OWN_FILES_BYTES: u64 = PAGE_BYTES as u64;

fn fill_replica(kinds: &[IdKind], block_count: u64, cache_bytes: usize) -> (Chain, Replica) {
    let options = HistoryOptions {
        flush_operation_count: 8_000,
        segment_bytes: 150_000,
        cache_bytes,
        index_memory_bytes: cache_bytes as u64,
        index_merge_run_count: 4,
        recent_file_bytes: 0,
        ..HistoryOptions::default()
    };
    let (mut chain, mut replica) = (Chain::new(1), Replica::new(1, options));
    (0..block_count).for_each(|_| _ = chain.push_block(1_000, kinds));
    replica.apply_through(&chain, chain.get_last_block()).unwrap();
    (chain, replica)
}

#[test]
fn time_ordered_ids_need_no_index_no_cache_and_no_reads() {
    for kind in
        [IdKind::TimeOrdered, IdKind::Skewed { offset_millis: -28_800_000 }, IdKind::Counter]
    {
        let (mut chain, replica) = fill_replica(&[kind], 100, 1 << 30);
        let operation_count = replica.disk.get_operation_count();
        let ids = list_ids(chain.push_block(1_000, &[kind]));
        assert_eq!(replica.history.find_operations(&ids, replica.applied_block).unwrap(), []);
        assert_eq!(replica.disk.get_operation_count(), operation_count, "{kind:?}");
        assert_eq!(replica.store.get_cached_bytes(), 0, "{kind:?}");
        assert_eq!(replica.list_files(".index"), [""; 0], "{kind:?}");
        assert!(replica.list_files(".segment").len() > 5);
    }
}

#[test]
fn minority_of_other_ids_keeps_range_pruning() {
    let mut kinds = vec![IdKind::TimeOrdered; 12];
    kinds.extend([IdKind::Random, IdKind::Counter]);
    kinds.extend([3_600_000, -3_600_000].map(|offset_millis| IdKind::Skewed { offset_millis }));
    let (mut chain, mut replica) = fill_replica(&kinds, 200, 1 << 30);
    replica.write_checkpoint().unwrap();
    replica.restart().unwrap();
    let run_count = replica.list_files(".index").len() as u64;

    // With a cold cache, each run is opened once, for a list of fences and one page.
    let operation_count = replica.disk.get_operation_count();
    for _ in 0..10 {
        chain.push_block(1_000, &[IdKind::TimeOrdered]);
        replica.apply_next_block(&chain).unwrap();
    }
    assert!(replica.disk.get_operation_count() - operation_count <= 3 * run_count);
    assert!(run_count <= 12, "run_count is {run_count}");
}

/// Checks that a lookup of new IDs of `kind` reads about as much after 1,200 blocks as after 300.
fn assert_lookup_cost_is_bounded(kind: IdKind, list_kinds: impl Fn(u64) -> Vec<IdKind>) {
    let options =
        HistoryOptions { flush_operation_count: 800, segment_bytes: 15_000, ..Default::default() };
    let (mut chain, mut replica) = (Chain::new(1), Replica::new(1, options));
    let read_counts = [300, 1_200].map(|last_block| {
        while chain.get_last_block().0 < last_block {
            chain.push_block(100, &list_kinds(chain.get_last_block().0));
        }
        replica.apply_through(&chain, chain.get_last_block()).unwrap();
        replica.write_checkpoint().unwrap();
        replica.restart().unwrap();
        let ids = list_ids(chain.push_block(100, &[kind]));
        let operation_count = replica.disk.get_operation_count();
        assert_eq!(replica.history.find_operations(&ids, replica.applied_block).unwrap(), []);
        replica.disk.get_operation_count() - operation_count
    });
    assert!(read_counts[1] < read_counts[0] * 2, "read_counts is {read_counts:?}");
    replica.apply_through(&chain, chain.get_last_block()).unwrap();
    replica.verify_history(&chain).unwrap();
}

#[test]
fn minority_counter_does_not_search_all_history() {
    let [rare, frequent] = [1, 2].map(|prefix| IdKind::PrefixedCounter { prefix });
    assert_lookup_cost_is_bounded(rare, |_| vec![rare, frequent, frequent, frequent, frequent]);
}

#[test]
fn constant_prefix_of_occasional_blocks_does_not_search_all_history() {
    let list_kinds =
        |block| vec![[IdKind::Narrow, IdKind::TimeOrdered][usize::from(block % 4 > 0)]];
    assert_lookup_cost_is_bounded(IdKind::Narrow, list_kinds);
}

#[test]
fn payment_takes_at_most_48_bytes() {
    for kind in [IdKind::TimeOrdered, IdKind::Random] {
        let (mut chain, mut replica) = (Chain::new(1), Replica::new(1, HistoryOptions::default()));
        for _ in 0..100 {
            let mut block = chain.push_block(4_000, &[kind]).clone();
            let operations = block.operations.clone();
            block
                .operations
                .retain_indices(|index| operations.get_rows()[index].get_plain_leg().is_some());
            block.refusals.retain(|refusal| refusal.0 < 2_000);
            replica.applied_block = block.block;
            replica.history.append_block(block);
            replica.complete_maintenance().unwrap();
        }
        replica.write_checkpoint().unwrap();
        let (blocks, _) =
            replica.history.read_blocks(BlockNumber(1), BlockNumber(100), usize::MAX).unwrap();
        let payment_count: usize = blocks.iter().map(|block| block.operations.len()).sum();
        assert!(replica.disk.get_used_bytes() <= 48 * payment_count as u64, "{kind:?}");
    }
}

#[test]
fn checkpoint_size_includes_unflushed_history() {
    let (mut chain, mut replica) = (Chain::new(1), Replica::new(1, HistoryOptions::default()));
    (0..10).for_each(|_| _ = chain.push_block(1_000, &[IdKind::TimeOrdered]));
    replica.apply_through(&chain, chain.get_last_block()).unwrap();
    let byte_count = replica.write_checkpoint().unwrap();
    assert_eq!(replica.list_files(""), replica.list_files(".checkpoint")[..1]);
    let overhead_bytes = replica.disk.get_used_bytes() - byte_count - OWN_FILES_BYTES;
    assert!(overhead_bytes <= 2 * PAGE_BYTES as u64, "overhead_bytes is {overhead_bytes}");
}

#[test]
fn cache_and_index_memory_stay_within_their_bounds() {
    let cache_bytes = 100_000;
    let (chain, replica) = fill_replica(&[IdKind::Random], 100, cache_bytes);
    replica.verify_history(&chain).unwrap();
    assert!((1..=2 * cache_bytes as u64).contains(&replica.store.get_cached_bytes()));

    for (cache_bytes, index_memory_bytes) in [(cache_bytes, 0), (0, cache_bytes as u64)] {
        let options = HistoryOptions { cache_bytes, index_memory_bytes, ..replica.options };
        let mut reopened = Replica::open(replica.disk.clone(), options).unwrap();
        reopened.apply_through(&chain, chain.get_last_block()).unwrap();
        reopened.verify_history(&chain).unwrap();
        let cached_bytes = reopened.store.get_cached_bytes();
        let max_bytes = cache_bytes as u64 + index_memory_bytes;
        assert!((1..=max_bytes).contains(&cached_bytes), "{cached_bytes} bytes with {options:?}");
    }
}

#[test]
fn empty_blocks_and_checkpoints_create_no_segments() {
    let (mut chain, mut replica) = (Chain::new(1), Replica::new(1, HistoryOptions::default()));
    for _ in 0..20 {
        chain.push_block(3, &[IdKind::TimeOrdered]);
        (0..2_000).for_each(|_| _ = chain.push_block(0, &[]));
        let operation_count = replica.disk.get_operation_count();
        replica.apply_through(&chain, chain.get_last_block()).unwrap();
        assert_eq!(replica.disk.get_operation_count(), operation_count);
        replica.write_checkpoint().unwrap();
    }
    replica.restart().unwrap();
    assert_eq!(replica.list_files(""), replica.list_files(".checkpoint")[..1]);
    assert!(replica.disk.get_used_bytes() <= 3 * PAGE_BYTES as u64 + OWN_FILES_BYTES);
    assert_eq!(replica.applied_block, chain.get_last_block());
    replica.verify_history(&chain).unwrap();
}

/// Returns how many of 1,000 new random IDs no filter in memory rules out.
fn count_unresolved_ids(chain: &mut Chain, replica: &Replica) -> usize {
    let ids = list_ids(chain.push_block(1_000, &[IdKind::Random]));
    let blocks = BlockNumber(1)..=replica.applied_block;
    let lookup = replica.history.find_operations_in_memory(&ids, blocks);
    assert_eq!(lookup.stored, []);
    lookup.unresolved_positions.len()
}

#[test]
fn reopened_shard_loads_its_filters_again() {
    let (mut chain, mut replica) = fill_replica(&[IdKind::Random], 40, 250_000);
    replica.write_checkpoint().unwrap();
    // Each reopening must free the previous handle's filters.
    for _ in 0..4 {
        replica.reopen_shard().unwrap();
        assert_eq!(count_unresolved_ids(&mut chain, &replica), 1_000);
        let ids = list_ids(chain.push_block(1_000, &[IdKind::Random]));
        assert_eq!(replica.history.find_operations(&ids, replica.applied_block).unwrap(), []);
        assert!(count_unresolved_ids(&mut chain, &replica) <= 5);
    }
}

#[test]
fn filters_of_16_bits_per_id_rule_out_99_percent_beside_a_full_cache() {
    let (mut chain, mut replica) = fill_replica(&[IdKind::TimeOrdered], 200, 400_000);
    replica.verify_lookups(&chain).unwrap();
    let cached_bytes = replica.store.get_cached_bytes();
    assert!(cached_bytes > 360_000, "cached_bytes is {cached_bytes}");

    let mut unresolved_count = 0;
    for _ in 0..200 {
        unresolved_count += count_unresolved_ids(&mut chain, &replica);
        replica.apply_through(&chain, chain.get_last_block()).unwrap();
    }
    assert!(unresolved_count <= 2_000, "{unresolved_count} of 200,000 IDs need a read");
}

#[test]
fn new_random_id_reads_at_most_one_page_past_the_index_memory() {
    // The filters of 50,000 IDs fit.
    let options = HistoryOptions {
        flush_operation_count: 8_000,
        index_memory_bytes: 90_000,
        recent_file_bytes: 0,
        ..HistoryOptions::default()
    };
    let (mut chain, mut replica) = (Chain::new(1), Replica::new(1, options));
    let mut absent_ids = Chain::new(2);
    for block_count in (150..=500).step_by(25) {
        while chain.blocks.len() < block_count {
            chain.push_block(1_000, &[IdKind::Random]);
            replica.apply_through(&chain, chain.get_last_block()).unwrap();
        }
        let operation_count = replica.disk.get_operation_count();
        for id in list_ids(absent_ids.push_block(500, &[IdKind::Random])) {
            assert_eq!(replica.history.find_operations(&[id], replica.applied_block).unwrap(), []);
        }
        // A read is two operations, because it opens the file.
        let read_count = (replica.disk.get_operation_count() - operation_count) / 2;
        assert!((300..=530).contains(&read_count), "{read_count} reads at block {block_count}");

        // One lookup caches the page of each run that rules out all time-ordered IDs.
        let ids = list_ids(absent_ids.push_block(500, &[IdKind::TimeOrdered]));
        assert_eq!(replica.history.find_operations(&ids, replica.applied_block).unwrap(), []);
        let ids = list_ids(absent_ids.push_block(500, &[IdKind::TimeOrdered]));
        let blocks = BlockNumber(1)..=replica.applied_block;
        let lookup = replica.history.find_operations_in_memory(&ids, blocks);
        assert_eq!(lookup.unresolved_positions.len(), 0, "at block {block_count}");
    }
}

#[test]
fn recent_hit_reads_no_run_that_lacks_its_filters() {
    let options = HistoryOptions {
        flush_operation_count: 8_000,
        index_memory_bytes: 90_000,
        recent_file_bytes: 0,
        ..HistoryOptions::default()
    };
    let (mut chain, mut replica) = (Chain::new(1), Replica::new(1, options));
    (0..300).for_each(|_| _ = chain.push_block(1_000, &[IdKind::Random]));
    replica.apply_through(&chain, chain.get_last_block()).unwrap();
    replica.history.flush_blocks(BlockNumber(298)).unwrap();
    replica.disk.remove_file(&replica.list_files(".index")[0]).unwrap();
    let find_block = |block: u64| {
        let ids = list_ids(chain.get_block(BlockNumber(block)));
        replica.history.find_operations(&ids, replica.applied_block).map(|hits| hits.len())
    };
    assert_eq!([298, 300].map(|block| find_block(block).unwrap()), [1_000; 2]);
    assert!(matches!(find_block(1), Err(StorageError::Corrupt { .. })));
}

#[test]
fn late_ids_are_ruled_out_in_memory_after_their_blocks_are_flushed() {
    let options = HistoryOptions {
        flush_operation_count: 8_000,
        recent_file_bytes: 1_200_000,
        ..HistoryOptions::default()
    };
    let (mut chain, mut replica) = (Chain::new(1), Replica::new(1, options));
    let mut late_chain = Chain::new(2);
    let mut unresolved_count = 0;
    for block in 1..=300 {
        chain.push_block(1_000, &[IdKind::TimeOrdered]);
        replica.apply_through(&chain, BlockNumber(block)).unwrap();
        let ids = list_ids(late_chain.push_block(100, &[IdKind::Skewed { offset_millis: -8_000 }]));
        let blocks = BlockNumber(1)..=replica.applied_block;
        let lookup = replica.history.find_operations_in_memory(&ids, blocks);
        unresolved_count += lookup.unresolved_positions.len();
    }
    assert!(unresolved_count <= 30, "{unresolved_count} of 30,000 IDs need a read");
}

#[test]
fn limited_number_of_repeats_is_found_in_recent_files_without_a_read() {
    let options = HistoryOptions {
        flush_operation_count: 8_000,
        recent_file_bytes: 4 << 20,
        ..HistoryOptions::default()
    };
    let (mut chain, mut replica) = (Chain::new(1), Replica::new(1, options));
    (0..200).for_each(|_| _ = chain.push_block(1_000, &[IdKind::TimeOrdered]));
    replica.apply_through(&chain, chain.get_last_block()).unwrap();
    let count_found_ids = |blocks: std::ops::Range<usize>, step, last_block| {
        let ids = Vec::from_iter(chain.blocks[blocks].iter().flat_map(list_ids).step_by(step));
        let (operation_count, last_block) =
            (replica.disk.get_operation_count(), BlockNumber(last_block));
        let lookup = replica.history.find_operations_in_memory(&ids, BlockNumber(1)..=last_block);
        assert_eq!(replica.disk.get_operation_count(), operation_count);
        let mut expected = replica.history.find_operations(&ids, last_block).unwrap();
        expected.retain(|hit| !lookup.unresolved_positions.contains(&hit.0));
        assert_eq!(lookup.stored, expected);
        lookup.stored.len()
    };
    assert_eq!(count_found_ids(140..180, 100, 200), 400);
    assert_eq!(count_found_ids(140..180, 100, 163), 230);
    assert_eq!(count_found_ids(0..40, 100, 200), 0);
    assert!((400..=512).contains(&count_found_ids(140..180, 50, 200)));
}

#[test]
fn lookup_in_memory_resolves_nearly_all_new_ids() {
    for (kind, max_unresolved_count) in [(IdKind::TimeOrdered, 0), (IdKind::Random, 10)] {
        let (mut chain, replica) = fill_replica(&[kind], 100, 1 << 30);
        let ids = list_ids(chain.push_block(1_000, &[kind]));
        let blocks = BlockNumber(1)..=replica.applied_block;
        let lookup = replica.history.find_operations_in_memory(&ids, blocks);
        assert_eq!(lookup.stored, []);
        assert!(lookup.unresolved_positions.len() <= max_unresolved_count, "{kind:?}: {lookup:?}");
    }
}

#[test]
fn lookup_in_memory_reads_no_file() {
    let (chain, mut replica) = fill_replica(&[IdKind::TimeOrdered, IdKind::Random], 60, 1 << 30);
    replica.write_checkpoint().unwrap();
    replica.restart().unwrap();
    let (ids, operation_count) = (list_ids(&chain.blocks[0]), replica.disk.get_operation_count());
    let blocks = BlockNumber(1)..=replica.applied_block;
    let lookup = replica.history.find_operations_in_memory(&ids, blocks);
    assert_eq!(lookup.unresolved_positions.len(), ids.len());
    assert_eq!(replica.disk.get_operation_count(), operation_count);
}

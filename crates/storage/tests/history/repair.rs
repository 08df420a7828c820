//! Corrupt files stay on disk and in use, and are repaired from the intact blocks of any replica.

use mergeledger_storage::*;
use mergeledger_types::BlockNumber;
use proptest::prelude::*;

use crate::chain::{Chain, IdKind, list_ids, list_records};
use crate::replica::{Replica, SHARD, TINY_OPTIONS, generate_options};

/// A segment holds several blocks.
const OPTIONS: HistoryOptions = HistoryOptions { flush_operation_count: 900, ..TINY_OPTIONS };

fn generate_chain() -> Chain {
    let mut chain = Chain::new(3);
    (0..40).for_each(|_| _ = chain.push_block(50, &[IdKind::TimeOrdered, IdKind::Random]));
    chain
}

fn read_file(replica: &Replica, name: &str) -> Vec<u8> {
    let reader = replica.disk.open_reader(name).unwrap();
    let mut bytes = vec![0; reader.get_length().unwrap() as usize];
    reader.read_at(0, &mut bytes).unwrap();
    bytes
}

/// Makes the file impossible to open, and returns its new content.
fn corrupt_trailer(replica: &Replica, name: &str) -> Vec<u8> {
    replica.disk.corrupt_byte(name, read_file(replica, name).len() - 1);
    read_file(replica, name)
}

fn assert_quarantined(replica: &Replica, name: &str, expected_bytes: &[u8]) {
    assert!(read_file(replica, &format!("quarantine-{name}.1")) == expected_bytes, "{name}");
}

/// Checks the open shard, and then its files after a power loss.
fn assert_intact(replica: &mut Replica, chain: &Chain) {
    for _ in 0..2 {
        assert_eq!(replica.run_scrub_pass(), [""; 0]);
        assert!(!replica.history.has_corrupt_file());
        assert_eq!(replica.applied_block, chain.get_last_block());
        replica.verify_history(chain).unwrap();
        replica.disk.crash();
        replica.restart().unwrap();
    }
}

#[test]
fn corrupt_or_unreadable_block_fails_only_the_calls_that_need_it() {
    let chain = generate_chain();
    for is_unreadable in [false, true] {
        let mut replica = Replica::create_at_block(&chain, 30, OPTIONS);
        let mut names = replica.list_files("");
        match is_unreadable {
            true => replica.disk.set_unreadable_offset(&replica.list_files(".segment")[0], Some(0)),
            false => replica.disk.corrupt_byte(&replica.list_files(".segment")[0], 0),
        }
        let (first_block, last_block) = (BlockNumber(1), BlockNumber(30));
        let ids = list_ids(chain.get_block(first_block));
        let result = replica.history.find_operations(&ids, last_block);
        assert!(matches!(result, Err(StorageError::Corrupt { .. })), "{result:?}");
        let result = replica.history.read_blocks(first_block, last_block, 1);
        assert!(matches!(result, Err(StorageError::Corrupt { .. })), "{result:?}");

        names.push("shard-00007-corrupt-files".to_owned());
        names.sort();
        assert_eq!(replica.list_files(""), names);
        let (blocks, _) = replica.history.read_blocks(BlockNumber(2), last_block, 9999).unwrap();
        assert_eq!(blocks.len(), 29);
        replica.verify_records(&list_records(chain.get_block(last_block)), last_block).unwrap();
        replica.apply_through(&chain, chain.get_last_block()).unwrap();
        replica.write_checkpoint().unwrap();

        replica.repair_from(&Replica::create_at_block(&chain, 30, TINY_OPTIONS)).unwrap();
        assert_intact(&mut replica, &chain);
    }
}

#[test]
fn replicas_that_are_corrupt_in_different_blocks_of_one_segment_repair_each_other() {
    let chain = generate_chain();
    let [mut first, mut second] = [0, 3000].map(|offset| {
        let replica = Replica::create_at_block(&chain, 40, OPTIONS);
        replica.disk.corrupt_byte(&replica.list_files(".segment")[1], offset);
        assert_eq!(replica.run_scrub_pass().len(), 1);
        replica
    });
    let name = first.list_files(".segment").remove(1);
    let corrupt_bytes = read_file(&first, &name);
    first.repair_from(&second).unwrap();
    assert_intact(&mut first, &chain);
    assert_quarantined(&first, &name, &corrupt_bytes);
    second.repair_from(&first).unwrap();
    assert_intact(&mut second, &chain);
}

#[test]
fn replicas_that_cannot_open_different_segments_repair_each_other() {
    let chain = generate_chain();
    let [mut first, mut second] = [<[String]>::first, <[String]>::last].map(|select_name| {
        let mut replica = Replica::create_at_block(&chain, 40, OPTIONS);
        corrupt_trailer(&replica, select_name(&replica.list_files(".segment")).unwrap());
        replica.restart().unwrap();
        assert_eq!(replica.applied_block, BlockNumber(0));
        replica
    });
    first.repair_from(&second).unwrap();
    second.repair_from(&first).unwrap();
    for replica in [&mut first, &mut second] {
        assert_intact(replica, &chain);
        assert_eq!(replica.disk.list_files("quarantine-").unwrap().len(), 1);
    }
}

#[test]
fn block_that_no_replica_has_does_not_block_other_repairs() {
    let chain = generate_chain();
    let [mut replica, sibling] = [(); 2].map(|()| Replica::create_at_block(&chain, 40, OPTIONS));
    let names = replica.list_files(".segment");
    names.iter().for_each(|name| replica.disk.corrupt_byte(name, 0));
    sibling.disk.corrupt_byte(&names[0], 0);
    assert_eq!(replica.run_scrub_pass().len(), names.len());
    replica.repair_from(&sibling).unwrap();
    assert_eq!(replica.run_scrub_pass(), names[..1]);
}

#[test]
fn read_error_while_opening_a_shard_loses_no_file() {
    let chain = generate_chain();
    let mut replica = Replica::create_at_block(&chain, 40, OPTIONS);
    for name in [replica.list_files(".segment"), replica.list_files("checkpoint")].concat() {
        let last_offset = read_file(&replica, &name).len() as u64 - 1;
        replica.disk.set_unreadable_offset(&name, Some(last_offset));
        replica.restart().unwrap();
        assert!(replica.history.has_corrupt_file());
        replica.disk.set_unreadable_offset(&name, None);
        replica.restart().unwrap();
        assert_intact(&mut replica, &chain);
    }
}

#[test]
fn corrupt_runs_and_checkpoint_are_replaced_without_a_sibling() {
    let chain = generate_chain();
    let mut replica = Replica::create_at_block(&chain, 40, TINY_OPTIONS);
    for name in [replica.list_files("checkpoint"), replica.list_files(".index")].concat() {
        let corrupt_bytes = corrupt_trailer(&replica, &name);
        assert_eq!(replica.run_scrub_pass(), [name.as_str()]);
        replica.complete_maintenance().unwrap();
        replica.write_checkpoint().unwrap();
        assert_intact(&mut replica, &chain);
        assert_quarantined(&replica, &name, &corrupt_bytes);
    }
}

#[test]
fn no_maintenance_is_due_while_a_corrupt_merge_input_waits_for_its_segment() {
    let chain = generate_chain();
    let mut replica = Replica::new(1, TINY_OPTIONS);
    (0..5).for_each(|_| replica.apply_next_block(&chain).unwrap());
    replica.write_checkpoint().unwrap();
    assert!(replica.history.is_maintenance_due(BlockNumber(5)), "four runs await their merge");
    for suffix in [".segment", ".index"] {
        replica.disk.corrupt_byte(&replica.list_files(suffix)[0], 0);
    }
    assert_eq!(replica.run_scrub_pass().len(), 2);
    replica.history.run_maintenance(BlockNumber(5)).unwrap();
    assert!(!replica.history.is_maintenance_due(BlockNumber(5)));
}

#[test]
fn snapshot_transfer_and_shard_removal_keep_corrupt_files() {
    let chain = generate_chain();
    let mut replica = Replica::create_at_block(&chain, 30, OPTIONS);
    let names = [".segment", ".index", "checkpoint"].map(|kind| replica.list_files(kind).remove(0));
    let contents = names.each_ref().map(|name| corrupt_trailer(&replica, name));
    // With other options, the new segments have other names.
    replica = Replica::open(replica.disk, TINY_OPTIONS).unwrap();
    let source = Replica::create_at_block(&chain, 40, OPTIONS);
    crate::snapshot::transfer_snapshot(&source, &mut replica).unwrap();
    assert_intact(&mut replica, &chain);
    replica.store.remove_shard(SHARD).unwrap();
    names.iter().zip(contents).for_each(|(name, bytes)| assert_quarantined(&replica, name, &bytes));
}

#[test]
fn index_stays_complete_if_the_sibling_has_other_outliers() {
    // These IDs all overlap, so only the first blocks after each start have dense ranges.
    let mut chain = Chain::new(1);
    (0..90).for_each(|_| _ = chain.push_block(64, &[IdKind::Narrow]));
    let mut replica = Replica::create_at_block(&chain, 30, OPTIONS);
    replica.restart().unwrap();
    replica.apply_through(&chain, BlockNumber(90)).unwrap();
    replica.write_checkpoint().unwrap();
    replica.list_files(".segment").iter().for_each(|name| replica.disk.remove_file(name).unwrap());
    replica.run_scrub_pass();
    replica.repair_from(&Replica::create_at_block(&chain, 90, OPTIONS)).unwrap();
    assert_intact(&mut replica, &chain);
}

#[test]
fn crash_at_every_operation_of_a_repair_keeps_the_checkpoint_and_the_corrupt_files() {
    let chain = generate_chain();
    let sibling = Replica::create_at_block(&chain, 40, OPTIONS);
    let names = [".segment", ".index"].map(|suffix| sibling.list_files(suffix).remove(0));
    for operation_count in 0.. {
        let mut replica = Replica::open(sibling.disk.create_deep_copy(), OPTIONS).unwrap();
        names.iter().for_each(|name| replica.disk.corrupt_byte(name, 0));
        let contents = names.each_ref().map(|name| read_file(&replica, name));
        replica.run_scrub_pass();
        replica.disk.fail_after_operations(operation_count);
        if replica.repair_from(&sibling).is_ok() {
            assert!(operation_count > 30, "the repair has only {operation_count} operations");
            return;
        }
        replica.disk.crash();
        replica.restart().unwrap();
        assert_eq!(replica.applied_block, chain.get_last_block());
        replica.run_scrub_pass();
        replica.repair_from(&sibling).unwrap();
        assert_intact(&mut replica, &chain);
        for (name, bytes) in names.iter().zip(contents) {
            assert_quarantined(&replica, name, &bytes);
        }
    }
}

proptest! {
    #[test]
    fn random_corruption_is_repaired_from_a_sibling_with_other_files(
        seed: u64,
        options in [generate_options(), generate_options()],
        corruption_count in 1..8,
        is_restarted: bool,
    ) {
        let chain = Chain::generate_mixed(seed, 60);
        let [mut replica, sibling] = options.map(|options| Replica::create_at_block(&chain, 60, options));
        // The prefix excludes the checkpoint, which only a snapshot replaces after a restart.
        (0..corruption_count).for_each(|_| _ = replica.disk.corrupt_random_range("shard-00007-00"));
        if is_restarted {
            replica.restart().unwrap();
        }
        // The scrub reaches the segments after a gap only once the gap is filled.
        for _ in 0..2 {
            replica.run_scrub_pass();
            replica.repair_from(&sibling).unwrap();
        }
        assert_intact(&mut replica, &chain);
    }
}

/// An index that is rebuilt from a segment has exactly the IDs outside its dense ranges.
#[test]
fn repair_keeps_the_dense_range_of_each_block() {
    let mut chain = Chain::new(1);
    (0..60).for_each(|_| _ = chain.push_block(100, &[IdKind::Narrow]));
    let options =
        HistoryOptions { segment_bytes: u64::MAX, flush_operation_count: 2_000, ..TINY_OPTIONS };
    let rebuild_index = |replica: &mut Replica| {
        replica
            .list_files(".index")
            .iter()
            .for_each(|name| replica.disk.remove_file(name).unwrap());
        replica.restart().unwrap();
        Vec::from_iter(replica.list_files(".index").iter().map(|name| replica.read_file(name)))
    };
    let mut sibling = Replica::create_at_block(&chain, 60, options);
    let expected = rebuild_index(&mut sibling);
    assert!(!expected.is_empty());
    for is_file_lost in [false, true] {
        let mut replica = Replica::create_at_block(&chain, 60, options);
        let name = replica.list_files(".segment").remove(0);
        match is_file_lost {
            true => replica.disk.remove_file(&name).unwrap(),
            false => replica.disk.corrupt_byte(&name, 0),
        }
        assert_eq!(replica.run_scrub_pass(), [name]);
        replica.repair_from(&sibling).unwrap();
        replica.verify_history(&chain).unwrap();
        assert!(rebuild_index(&mut replica) == expected, "is_file_lost: {is_file_lost}");
    }
}

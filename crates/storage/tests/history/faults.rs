//! Exhaustive and targeted faults.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use mergeledger_storage::*;
use mergeledger_types::*;

use crate::chain::{Chain, ID_KINDS, IdKind, list_records};
use crate::replica::{GROWING_OPTIONS, OWN_FILES_NAME, Replica, SHARD, TINY_OPTIONS};

fn create_filled_replica(chain: &Chain) -> Replica {
    let mut replica = Replica::new(1, TINY_OPTIONS);
    replica.apply_through(chain, chain.get_last_block()).unwrap();
    replica.write_checkpoint().unwrap();
    replica
}

fn generate_chain(block_count: usize, operation_count: usize) -> Chain {
    let mut chain = Chain::new(3);
    for _ in 0..block_count {
        chain.push_block(
            operation_count,
            &[IdKind::TimeOrdered, IdKind::TimeOrdered, IdKind::Random],
        );
    }
    chain
}

/// Records each checkpoint that `write_checkpoint` confirmed in `durable_block`.
fn run_workload(
    replica: &mut Replica,
    chain: &Chain,
    durable_block: &mut BlockNumber,
) -> Result<(), StorageError> {
    while replica.applied_block < chain.get_last_block() {
        replica.apply_through(chain, chain.get_last_block().min(replica.applied_block + 4))?;
        replica.write_checkpoint()?;
        *durable_block = replica.applied_block;
    }
    Ok(())
}

#[test]
fn crash_at_every_operation_keeps_the_confirmed_checkpoint() {
    [TINY_OPTIONS, GROWING_OPTIONS].into_iter().for_each(crash_at_every_operation);
}

fn crash_at_every_operation(options: HistoryOptions) {
    let chain = generate_chain(24, 50);
    for operation_count in 0.. {
        let mut replica = Replica::new(operation_count, options);
        let mut durable_block = BlockNumber(0);
        replica.disk.fail_after_operations(operation_count);
        if run_workload(&mut replica, &chain, &mut durable_block).is_ok() {
            assert!(operation_count > 300, "the workload has only {operation_count} operations");
            return;
        }
        // The first recovery is interrupted too.
        replica.disk.crash();
        replica.disk.fail_after_operations(operation_count % 97);
        replica.restart().ok();
        replica.disk.crash();

        replica.restart().unwrap();
        assert!(replica.applied_block >= durable_block);
        assert_eq!(replica.list_files(".tmp"), [""; 0]);
        replica.verify_history(&chain).unwrap();
        run_workload(&mut replica, &chain, &mut durable_block).unwrap();
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn full_disk_is_retryable_at_every_capacity() {
    [TINY_OPTIONS, GROWING_OPTIONS].into_iter().for_each(fill_disk_at_every_capacity);
}

fn fill_disk_at_every_capacity(options: HistoryOptions) {
    let chain = generate_chain(24, 50);
    let mut replica = Replica::new(1, options);
    let mut capacity_bytes = 0;
    replica.disk.set_capacity_bytes(capacity_bytes);
    while let Err(error) = run_workload(&mut replica, &chain, &mut BlockNumber(0)) {
        assert!(matches!(error, StorageError::NoSpace), "{error}");
        replica.verify_history(&chain).unwrap();
        capacity_bytes += PAGE_BYTES as u64;
        replica.disk.set_capacity_bytes(capacity_bytes);
    }
    assert!(capacity_bytes > 20 * PAGE_BYTES as u64);
    replica.disk.set_capacity_bytes(u64::MAX);
    replica.write_checkpoint().unwrap();
    replica.disk.crash();
    replica.restart().unwrap();
    assert_eq!(replica.applied_block, chain.get_last_block());
    replica.verify_history(&chain).unwrap();
}

#[test]
fn corrupt_byte_never_causes_a_missed_hit() {
    let chain = generate_chain(3, 140);
    let original = create_filled_replica(&chain);
    for name in original.list_files("") {
        let mut detected_count = 0;
        let length = original.disk.open_reader(&name).unwrap().get_length().unwrap() as usize;
        for offset in (0..length).step_by(11).chain(length - 32..length) {
            let disk = original.disk.create_deep_copy();
            disk.corrupt_byte(&name, offset);
            let mut replica = Replica::open(disk, TINY_OPTIONS).unwrap();
            if let Err(error) = replica.verify_history(&chain) {
                assert!(
                    matches!(&error, StorageError::Corrupt { file_name, .. } if *file_name == name)
                );
                replica.repair_from(&original).unwrap();
                detected_count += 1;
            }
            detected_count += usize::from(replica.applied_block == BlockNumber(0));
            replica.apply_through(&chain, chain.get_last_block()).unwrap();
            replica.verify_history(&chain).unwrap();
        }
        assert!(detected_count > 32, "only {detected_count} corruptions of {name} were detected");
    }
}

#[test]
fn corrupt_byte_in_the_list_of_own_files_loses_no_file() {
    let chain = generate_chain(3, 140);
    let original = create_filled_replica(&chain);
    let length = original.read_file(OWN_FILES_NAME).len();
    for offset in (0..length).step_by(11).chain(length - 32..length) {
        let disk = original.disk.create_deep_copy();
        disk.corrupt_byte(OWN_FILES_NAME, offset);
        let replica = Replica::open(disk, TINY_OPTIONS).unwrap();
        assert_eq!(replica.disk.list_files("quarantine-").unwrap(), [""; 0], "offset {offset}");
        assert_eq!(replica.applied_block, chain.get_last_block(), "offset {offset}");
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn lost_index_is_rebuilt_without_losing_the_checkpoint() {
    let chain = generate_chain(100, 50);
    let mut replica = create_filled_replica(&chain);
    for name in replica.list_files(".index") {
        replica.disk.remove_file(&name).unwrap();
    }
    replica.restart().unwrap();
    assert_eq!(replica.applied_block, chain.get_last_block());
    assert!(replica.list_files(".index").len() <= 32);
    replica.verify_history(&chain).unwrap();
}

#[test]
fn segments_after_a_lost_one_are_reused() {
    let chain = generate_chain(30, 50);
    let mut replica = create_filled_replica(&chain);
    let segment_names = replica.list_files(".segment");
    replica.disk.remove_file(&segment_names[3]).unwrap();
    replica.restart().unwrap();
    assert_eq!(
        (replica.applied_block, replica.history.get_last_block()),
        (BlockNumber(0), BlockNumber(3))
    );

    replica.apply_through(&chain, BlockNumber(4)).unwrap();
    assert_eq!(replica.history.get_last_block(), BlockNumber(29));
    assert_eq!(replica.list_files(".segment"), segment_names);
    replica.apply_through(&chain, chain.get_last_block()).unwrap();
    replica.verify_history(&chain).unwrap();
}

#[test]
fn file_under_another_name_is_rejected() {
    let chain = generate_chain(5, 50);
    let mut replica = create_filled_replica(&chain);
    let names = replica.list_files(".segment");
    replica.disk.rename_file(&names[2], &names[1]).unwrap();
    replica.restart().unwrap();
    assert_eq!(replica.history.get_last_block(), BlockNumber(1));
}

#[test]
fn superseded_handle_cannot_change_files() {
    let chain = generate_chain(5, 50);
    let mut replica = create_filled_replica(&chain);
    let superseded = replica.history.clone();
    assert_eq!(replica.store.list_shards().unwrap(), [SHARD]);
    replica.store.remove_shard(SHARD).unwrap();
    assert!(superseded.write_checkpoint(BlockNumber(5), &[]).is_err());
    assert_eq!(replica.list_files(""), [""; 0]);

    // Its failed read must not remove the file that now has the same name.
    replica.reopen_shard().unwrap();
    replica.apply_through(&generate_chain(5, 51), BlockNumber(5)).unwrap();
    let names = replica.list_files("");
    replica.disk.corrupt_byte(&replica.list_files(".segment")[0], 20);
    assert!(superseded.read_blocks(BlockNumber(1), BlockNumber(5), 1000).is_err());
    assert_eq!(replica.list_files(""), names);
}

#[test]
fn blocks_above_the_watermark_are_never_written() {
    let chain = generate_chain(20, 50);
    let mut replica = Replica::new(1, TINY_OPTIONS);
    (0..20).for_each(|_| replica.apply_next_block(&chain).unwrap());
    replica.applied_block = BlockNumber(6);
    replica.complete_maintenance().unwrap();
    replica.write_checkpoint().unwrap();
    replica.restart().unwrap();
    assert_eq!(replica.history.get_last_block(), BlockNumber(6));
}

#[test]
#[should_panic(expected = "block 2 does not follow 0")]
fn skipped_block_panics() {
    let block = DecidedBlock { block: BlockNumber(2), ..DecidedBlock::default() };
    Replica::new(1, TINY_OPTIONS).history.append_block(block);
}

#[test]
fn lookups_stay_exact_during_concurrent_maintenance() {
    [TINY_OPTIONS, GROWING_OPTIONS].into_iter().for_each(look_up_during_maintenance);
}

fn look_up_during_maintenance(options: HistoryOptions) {
    let mut chain = Chain::new(5);
    (0..600).for_each(|_| _ = chain.push_block(40, &ID_KINDS));
    let replica = Replica::new(1, options);
    let appended_block = AtomicU64::new(0);
    let get_appended_block = || BlockNumber(appended_block.load(Ordering::SeqCst));
    let append_blocks = || {
        for block in &chain.blocks {
            replica.history.append_block(block.clone());
            appended_block.store(block.block.0, Ordering::SeqCst);
            let earlier = chain.get_block(BlockNumber(block.block.0.div_ceil(2)));
            replica.verify_records(&list_records(earlier), block.block).unwrap();
        }
    };
    std::thread::scope(|scope| {
        // The other threads end when this one does, also if it panics.
        let appender = Arc::new(scope.spawn(append_blocks));
        let (observed_appender, history) = (appender.clone(), &replica.history);
        scope.spawn(move || {
            while !observed_appender.is_finished() {
                history.run_maintenance(get_appended_block()).unwrap();
            }
        });
        for block in chain.blocks.iter().cycle().take_while(|_| !appender.is_finished()) {
            replica.verify_records(&list_records(block), get_appended_block()).unwrap();
        }
    });
}

#[test]
fn index_of_lost_blocks_is_never_reused() {
    // These IDs all overlap, so the first blocks after a restart have dense ranges and the later
    // ones do not. A replay without that restart therefore has more outliers.
    let mut chain = Chain::new(1);
    (0..90).for_each(|_| _ = chain.push_block(64, &[IdKind::Narrow]));
    let mut replica = Replica::new(1, TINY_OPTIONS);
    for block in [30, 90] {
        replica.apply_through(&chain, BlockNumber(block)).unwrap();
        replica.write_checkpoint().unwrap();
        replica.restart().unwrap();
    }
    for name in replica.list_files(".segment") {
        replica.disk.remove_file(&name).unwrap();
    }
    replica.restart().unwrap();
    assert_eq!(replica.list_files(".index"), [""; 0]);
    replica.apply_through(&chain, BlockNumber(90)).unwrap();
    replica.restart().unwrap();
    replica.verify_history(&chain).unwrap();
}

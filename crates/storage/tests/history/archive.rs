//! Archiving, local deletion, and reads of deleted blocks.

use mergeledger_protocol::archive::ArchivePosition;
use mergeledger_storage::*;
use mergeledger_types::{BlockNumber, Lineage};
use proptest::prelude::*;

use crate::chain::{Chain, IdKind, list_ids};
use crate::replica::{Replica, SHARD, TINY_OPTIONS, generate_options};
use crate::snapshot::transfer_snapshot;

pub const LINEAGE: Lineage = Lineage(3);
pub const MIXED_IDS: [IdKind; 3] = [IdKind::TimeOrdered, IdKind::TimeOrdered, IdKind::Random];

pub fn create_task(
    base: ArchivePosition,
    watermark: BlockNumber,
    object_bytes: u64,
) -> ArchiveTask {
    ArchiveTask {
        lineage: LINEAGE,
        base,
        proposed: None,
        may_rewrite_object: true,
        watermark,
        object_bytes,
    }
}

/// Returns the position after `replicas` have written and verified objects in turn.
pub fn archive_history(replicas: [&Replica; 2], object_bytes: u64) -> ArchivePosition {
    let watermark = replicas[0].applied_block;
    let mut task = create_task(ArchivePosition::default(), watermark, object_bytes);
    let [mut writer, mut verifier] = replicas;
    while let Some(step) = writer.history.advance_archive(&writer.archive, task).unwrap() {
        let proposal = ArchiveTask { proposed: Some(step.position), ..task };
        let second_step = verifier.history.advance_archive(&verifier.archive, proposal).unwrap();
        assert_eq!(second_step, Some(ArchiveStep { uploaded_bytes: None, ..step }));
        task.base = step.position;
        (writer, verifier) = (verifier, writer);
    }
    assert_eq!(task.base.block, watermark);
    task.base
}

pub fn create_sibling(replica: &Replica, seed: u64, options: HistoryOptions) -> Replica {
    Replica::open_with_archive(MemoryDisk::new(seed), options, replica.archive.clone()).unwrap()
}

pub fn create_deletion(end: ArchivePosition) -> DeletionTask {
    DeletionTask {
        is_paced: false,
        chain: RecordedChain { lineage: LINEAGE, end, head_number: 0 },
        audited_block: end.block,
        retained_block_count: 2,
        time_micros: 1 << 55,
    }
}

pub fn delete_segments(replica: &Replica, recorded: ArchivePosition) -> Result<(), StorageError> {
    while replica.history.is_deletion_due(&create_deletion(recorded)) {
        assert!(replica.history.delete_oldest_segment(&create_deletion(recorded))? > 0);
    }
    replica.complete_maintenance()
}

pub fn complete_index(replica: &Replica) {
    replica.complete_maintenance().unwrap();
    while !replica.history.is_index_complete() {
        replica.history.index_archived_blocks().unwrap();
        replica.complete_maintenance().unwrap();
    }
}

/// Returns a chain of 40 blocks, and a replica that has archived them.
pub fn create_archived_replica(kinds: &[IdKind]) -> (Chain, Replica, ArchivePosition) {
    let mut chain = Chain::new(1);
    (0..40).for_each(|_| _ = chain.push_block(30, kinds));
    let options = HistoryOptions { segment_bytes: 12 << 10, cache_bytes: 0, ..TINY_OPTIONS };
    let replica = Replica::create_at_block(&chain, 40, options);
    let recorded = archive_history([&replica, &replica], 1500);
    (chain, replica, recorded)
}

/// Returns two replicas that have archived a chain. The second has restarted and forgotten its recent
/// dense ranges, and so has encoded some blocks differently.
pub fn create_differing_replicas(
    seed: u64,
    options: [HistoryOptions; 2],
    object_bytes: u64,
) -> (Chain, [Replica; 2], ArchivePosition) {
    let mut chain = Chain::generate_mixed(seed, 20);
    (0..36).for_each(|_| _ = chain.push_block(64, &[IdKind::Narrow]));
    chain.push_block(300, &MIXED_IDS);
    let last_block = chain.get_last_block();
    let first = Replica::create_at_block(&chain, last_block.0, options[0]);
    let mut second = create_sibling(&first, seed, options[1]);
    for block in [BlockNumber(40), last_block] {
        second.apply_through(&chain, block).unwrap();
        second.write_checkpoint().unwrap();
        second.restart().unwrap();
    }
    let recorded = archive_history([&first, &second], object_bytes);
    (chain, [first, second], recorded)
}

fn remove_all_objects(archive: &MemoryObjectStore) {
    archive.list_objects().iter().for_each(|name| _ = archive.replace_object(name, None));
}

pub fn corrupt_last_byte(archive: &MemoryObjectStore, name: &str) {
    let mut bytes = archive.read_object(name).unwrap().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    archive.replace_object(name, Some(bytes.into()));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10))]

    #[test]
    fn deleted_history_stays_readable_on_every_replica(
        seed: u64,
        options in [generate_options(), generate_options(), generate_options()],
        object_bytes in 1..20_000_u64,
        target_block in 0..30_u64,
    ) {
        let (chain, replicas, recorded) =
            create_differing_replicas(seed, [options[0], options[1]], object_bytes);
        for mut source in replicas {
            delete_segments(&source, recorded).unwrap();
            source.verify_history(&chain).unwrap();
            source.disk.crash();
            source.restart().unwrap();
            prop_assert!(source.history.is_index_complete());
            prop_assert_eq!(source.run_scrub_pass(), [""; 0]);

            let mut target = create_sibling(&source, seed, options[2]);
            target.apply_through(&chain, BlockNumber(target_block)).unwrap();
            target.write_checkpoint().unwrap();
            transfer_snapshot(&source, &mut target).unwrap();
            complete_index(&target);
            target.restart().unwrap();
            prop_assert!(target.history.is_index_complete());
            delete_segments(&target, recorded).unwrap();
            target.verify_history(&chain).unwrap();
        }
    }
}

#[test]
fn deletion_keeps_unrecorded_and_recent_blocks() {
    let (chain, replica, recorded) = create_archived_replica(&MIXED_IDS);
    let id = HistoryObjectId { lineage: LINEAGE, shard: SHARD, first_block: BlockNumber(1) };
    let HistoryObjectHeader { last_block, hash, .. } =
        HistoryObject::read_header(&replica.archive, id).unwrap();
    let first_position =
        ArchivePosition { block: last_block, object_block: last_block, object_hash: hash };
    delete_segments(&replica, first_position).unwrap();
    assert!(replica.history.get_first_local_block() <= last_block + 1);

    let task = DeletionTask { retained_block_count: 20, ..create_deletion(recorded) };
    while replica.history.delete_oldest_segment(&task).unwrap() > 0 {}
    assert!((10..=21).contains(&replica.history.get_first_local_block().0));
    replica.verify_history(&chain).unwrap();
}

#[test]
fn bad_object_prevents_the_deletion_until_it_is_repaired() {
    let replace_with_other_range = |replica: &Replica, name: &str| {
        replica.archive.replace_object(name, None);
        let task = create_task(ArchivePosition::default(), BlockNumber(40), u64::MAX);
        replica.history.advance_archive(&replica.archive, task).unwrap();
    };
    type Fault<'a> = &'a dyn Fn(&Replica, &str);
    let faults: [Fault; 3] = [
        &|replica, _| remove_all_objects(&replica.archive),
        &|replica, name| corrupt_last_byte(&replica.archive, name),
        &replace_with_other_range,
    ];
    for apply_fault in faults {
        let (chain, replica, recorded) = create_archived_replica(&MIXED_IDS);
        apply_fault(&replica, &replica.archive.list_objects()[0]);
        let message = delete_segments(&replica, recorded).unwrap_err().to_string();
        assert!(message.contains("archive-marker is unavailable"), "{message}");
        assert_eq!(replica.history.get_first_local_block(), BlockNumber(1));
        create_archive_marker(&replica.archive, LINEAGE).unwrap();
        delete_segments(&replica, recorded).unwrap();
        assert!(replica.history.get_first_local_block() > BlockNumber(30));
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn object_with_other_operations_gets_no_vote() {
    let (_, replica, _) = create_archived_replica(&MIXED_IDS);
    let (_, other, _) = create_archived_replica(&[IdKind::TimeOrdered]);
    let task = create_task(ArchivePosition::default(), BlockNumber(40), 1500);
    let message = other.history.advance_archive(&replica.archive, task).unwrap_err().to_string();
    assert!(message.ends_with("it differs from this replica's history"), "{message}");
}

#[test]
fn without_the_archive_new_ids_are_new_and_old_ids_are_errors() {
    let (mut chain, mut replica, recorded) = create_archived_replica(&MIXED_IDS);
    delete_segments(&replica, recorded).unwrap();
    remove_all_objects(&replica.archive);
    replica.restart().unwrap();
    for _ in 0..20 {
        chain.push_block(30, &MIXED_IDS);
        replica.apply_next_block(&chain).unwrap();
    }
    for id in list_ids(chain.get_block(BlockNumber(3))) {
        let result = replica.history.find_operations(&[id], replica.applied_block);
        assert!(matches!(result, Err(StorageError::Archive { .. })), "{result:?}");
    }
}

#[test]
fn snapshot_has_no_deleted_block_and_time_ordered_ids_need_no_archive() {
    let (_, source, recorded) = create_archived_replica(&[IdKind::TimeOrdered]);
    let complete_bytes = transfer_snapshot(&source, &mut Replica::new(1, TINY_OPTIONS)).unwrap();
    delete_segments(&source, recorded).unwrap();
    let mut target = Replica::new(1, TINY_OPTIONS);
    assert!(transfer_snapshot(&source, &mut target).unwrap() < complete_bytes / 3);
    assert!(target.history.is_index_complete());
}

#[test]
fn receiver_that_deletes_copies_no_recorded_block_that_the_source_still_has() {
    let (chain, source, recorded) = create_archived_replica(&MIXED_IDS);
    for deleted_segment_count in [0, 1] {
        if deleted_segment_count > 0 {
            assert!(source.history.delete_oldest_segment(&create_deletion(recorded)).unwrap() > 0);
        }
        let mut target = create_sibling(&source, 1, TINY_OPTIONS);
        let mut receiver = SnapshotReceiver::new(&target.store, SHARD).unwrap();
        receiver.set_archive_use(SnapshotArchiveUse::SkipBlocks(create_deletion(recorded)));
        let mut progress = SnapshotProgress::Continue;
        while progress == SnapshotProgress::Continue {
            let response = source.history.serve_snapshot_request(&receiver.create_request());
            progress = receiver.handle_response(&response.unwrap()).unwrap();
        }
        target.reopen_shard().unwrap();
        assert_eq!((target.history.get_first_local_block().0, target.applied_block.0), (39, 40));
        complete_index(&target);
        target.verify_history(&chain).unwrap();
    }
}

#[test]
fn lookup_fails_until_the_index_is_complete() {
    let (chain, source, recorded) = create_archived_replica(&MIXED_IDS);
    delete_segments(&source, recorded).unwrap();
    let mut target = create_sibling(&source, 1, TINY_OPTIONS);
    transfer_snapshot(&source, &mut target).unwrap();
    let (ids, blocks) =
        (list_ids(chain.get_block(BlockNumber(3))), BlockNumber(1)..=BlockNumber(40));
    let result = target.history.find_operations_in_range(&ids, blocks.clone());
    assert!(matches!(result, Err(StorageError::IncompleteIndex { .. })), "{result:?}");
    let lookup = target.history.find_operations_in_memory(&ids, blocks);
    assert_eq!(lookup.unresolved_positions.len(), ids.len());
    complete_index(&target);
    target.verify_history(&chain).unwrap();
}

#[test]
fn corrupt_run_of_deleted_blocks_is_rebuilt_from_the_archive() {
    for restarts in [false, true] {
        let (chain, mut replica, recorded) = create_archived_replica(&MIXED_IDS);
        delete_segments(&replica, recorded).unwrap();
        let names = replica.list_files(".index");
        names.iter().for_each(|name| replica.disk.corrupt_byte(name, 0));
        assert_eq!(replica.run_scrub_pass().len(), names.len());
        replica.complete_maintenance().unwrap();
        if restarts {
            replica.restart().unwrap();
        }
        assert!(!replica.history.is_index_complete());
        complete_index(&replica);
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn corrupt_catalog_is_written_again_or_copied_from_a_sibling() {
    let (chain, source, recorded) = create_archived_replica(&MIXED_IDS);
    delete_segments(&source, recorded).unwrap();
    let mut target = create_sibling(&source, 1, TINY_OPTIONS);
    transfer_snapshot(&source, &mut target).unwrap();
    let names = target.list_files(".catalog");
    for (name, closes) in [(&names[names.len() - 1], false), (&names[1], true)] {
        target.disk.corrupt_byte(name, 0);
        assert_eq!(target.run_scrub_pass(), std::slice::from_ref(name));
        target.history.repair_catalog(true).unwrap();
        assert_eq!(
            (target.history.has_corrupt_file(), target.history.is_closed()),
            (false, closes)
        );
    }
    target.reopen_shard().unwrap();
    assert_eq!(target.applied_block, BlockNumber(0));
    transfer_snapshot(&source, &mut target).unwrap();
    complete_index(&target);
    target.verify_history(&chain).unwrap();
}

#[test]
fn crash_at_every_operation_of_a_deletion_keeps_history() {
    let (chain, original, recorded) = create_archived_replica(&MIXED_IDS);
    for operation_count in 0.. {
        let (disk, archive) = (original.disk.create_deep_copy(), original.archive.clone());
        let options =
            HistoryOptions { segment_bytes: 0, catalog_file_entry_count: 8, ..TINY_OPTIONS };
        let mut replica = Replica::open_with_archive(disk, options, archive).unwrap();
        replica.disk.fail_after_operations(operation_count);
        if delete_segments(&replica, recorded).is_ok() {
            return assert!(operation_count > 30);
        }
        replica.disk.crash();
        replica.restart().unwrap();
        assert_eq!(replica.applied_block, BlockNumber(40));
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn crash_at_every_operation_of_an_import_is_followed_by_a_complete_one() {
    let (chain, source, recorded) = create_archived_replica(&MIXED_IDS);
    delete_segments(&source, recorded).unwrap();
    let mut original = create_sibling(&source, 1, TINY_OPTIONS);
    original.apply_through(&chain, BlockNumber(9)).unwrap();
    original.write_checkpoint().unwrap();
    for operation_count in 0.. {
        let (disk, archive) = (original.disk.create_deep_copy(), source.archive.clone());
        let mut target = Replica::open_with_archive(disk, TINY_OPTIONS, archive).unwrap();
        target.disk.fail_after_operations(operation_count);
        if transfer_snapshot(&source, &mut target).is_ok() {
            return assert!(operation_count > 50);
        }
        target.disk.crash();
        target.restart().unwrap();
        complete_index(&target);
        target.verify_export(&chain).unwrap();
        transfer_snapshot(&source, &mut target).unwrap();
        complete_index(&target);
        target.verify_history(&chain).unwrap();
    }
}

#[test]
fn snapshot_needs_no_archive_wherever_the_receivers_history_ends() {
    let mut chain = Chain::new(1);
    (0..40).for_each(|_| _ = chain.push_block(5, &[IdKind::TimeOrdered]));
    let options = HistoryOptions { snapshot_chunk_bytes: 1 << 20, cache_bytes: 0, ..TINY_OPTIONS };
    let mut source = Replica::create_at_block(&chain, 20, options);
    let recorded = archive_history([&source, &source], 1500);
    source.apply_through(&chain, BlockNumber(40)).unwrap();
    source.write_checkpoint().unwrap();
    delete_segments(&source, recorded).unwrap();
    assert!(source.history.get_first_local_block() > BlockNumber(1));
    let names = source.archive.list_objects();
    let objects =
        Vec::from_iter(names.iter().map(|name| source.archive.replace_object(name, None)));

    let targets = (1..=30).map(|block| {
        let mut target = create_sibling(&source, block, options);
        target.apply_through(&chain, BlockNumber(block)).unwrap();
        target.write_checkpoint().unwrap();
        transfer_snapshot(&source, &mut target).unwrap();
        target
    });
    let targets = Vec::from_iter(targets);
    assert_eq!(targets[29].history.get_first_local_block(), BlockNumber(1));
    names
        .iter()
        .zip(objects)
        .for_each(|(name, bytes)| _ = source.archive.replace_object(name, bytes));
    for mut target in targets {
        target.restart().unwrap();
        assert_eq!(target.applied_block, BlockNumber(40));
        complete_index(&target);
        target.verify_history(&chain).unwrap();
    }
}

/// recovery-1 and heads-3
#[test]
fn read_error_at_the_start_removes_no_catalog_and_no_run_of_deleted_blocks() {
    for suffix in [".catalog", ".index"] {
        let (chain, mut replica, recorded) = create_archived_replica(&MIXED_IDS);
        delete_segments(&replica, recorded).unwrap();
        let (names, name) = (replica.list_files(""), replica.list_files(suffix).remove(0));
        let length = replica.read_file(&name).len() as u64;
        replica.disk.set_unreadable_offset(&name, Some(length - 1));
        let result = replica.restart();
        assert!(
            matches!(result, Err(StorageError::Corrupt { is_read_error: true, .. })),
            "{result:?}"
        );
        assert_eq!(replica.list_files(""), names);
        replica.disk.set_unreadable_offset(&name, None);
        replica.restart().unwrap();
        replica.verify_history(&chain).unwrap();
    }
}

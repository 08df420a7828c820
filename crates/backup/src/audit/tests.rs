use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use mergeledger_node::BackupSource;
use mergeledger_protocol::archive::{ArchivePosition, ArchiveState, ShardArchive};
use mergeledger_protocol::backup::{AuditStatus, PassStatus};
use mergeledger_protocol::{config::ClusterConfig, cut::Cut};
use mergeledger_storage::{
    ArchiveTask, HistoryObjectId, HistoryOptions, MemoryDisk, Store, create_archive_marker,
};
use mergeledger_types::{
    AccountId, AssetId, Body, ClusterId, DecidedBlock, NodeId, Operation, PaymentId, ShardCount,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::*;

const LINEAGE: Lineage = Lineage(7);

fn create_archive() -> (tempfile::TempDir, Archive) {
    let directory = tempfile::tempdir().unwrap();
    let archive = Archive::open(&directory.path().to_str().unwrap().parse().unwrap()).unwrap();
    (directory, archive)
}

/// Writes one object per block.
fn write_chain(archive: &Archive, block_count: u64) -> RestorePoint {
    write_objects(archive, (block_count, 1), |_| true)
}

/// Like [`write_chain`], with objects of over 256 KiB.
fn write_large_chain(archive: &Archive, block_count: u64) -> RestorePoint {
    write_objects(archive, (block_count, 30_000), |_| true)
}

fn write_objects(
    archive: &Archive,
    (block_count, block_operation_count): (u64, u64),
    is_object_end: impl Fn(u64) -> bool,
) -> RestorePoint {
    create_archive_marker(archive, LINEAGE).unwrap();
    let store = Store::new(Arc::new(MemoryDisk::new(1)), HistoryOptions::default());
    let ((shard, _), mut base) =
        (store.open_shard(ShardId(0)).unwrap(), ArchivePosition::default());
    for block in (1..=block_count).map(BlockNumber) {
        let create_operation = |index: u64| {
            let id = xxh3_64_with_seed(&index.to_le_bytes(), block.0);
            Operation {
                id: PaymentId(id.into()),
                body: Body::create_account(AccountId(id), AssetId(1)),
            }
        };
        let operations = (0..block_operation_count).map(create_operation).collect();
        shard.append_block(DecidedBlock { block, operations, ..DecidedBlock::default() });
        let task = ArchiveTask {
            lineage: LINEAGE,
            base,
            proposed: None,
            may_rewrite_object: true,
            watermark: block,
            object_bytes: u64::MAX,
        };
        if is_object_end(block.0) {
            let run_step = |task| shard.advance_archive(archive, task).unwrap().unwrap().position;
            base = run_step(ArchiveTask { proposed: Some(run_step(task)), ..task });
        }
    }
    let config = ClusterConfig::new(ClusterId(1), Vec::new(), 0, ShardCount(1), Duration::ZERO);
    let point = RestorePoint::new((LINEAGE, LINEAGE), &config, vec![base], (base.block, 0));
    BackupObjects { archive, id: LINEAGE }.write_point(&point).unwrap();
    point
}

fn get_object_path(directory: &Path, block: u64) -> PathBuf {
    let id =
        HistoryObjectId { lineage: LINEAGE, shard: ShardId(0), first_block: BlockNumber(block) };
    directory.join(id.format_name())
}

/// Keeps the size and the modification time. Returns the former content.
fn corrupt_silently(path: &Path) -> Vec<u8> {
    let (metadata, bytes) = (fs::metadata(path).unwrap(), fs::read(path).unwrap());
    fs::write(path, vec![0; bytes.len()]).unwrap();
    File::open(path).unwrap().set_modified(metadata.modified().unwrap()).unwrap();
    bytes
}

/// The object's directory stays intact. `compute_time` gets the former modification time.
fn flip_last_bit(path: &Path, compute_time: impl Fn(SystemTime) -> SystemTime) {
    let (metadata, mut bytes) = (fs::metadata(path).unwrap(), fs::read(path).unwrap());
    assert!(bytes.len() > 256 << 10, "an audit always reads an object of {} bytes", bytes.len());
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    File::open(path).unwrap().set_modified(compute_time(metadata.modified().unwrap())).unwrap();
}

fn find_periodic_limit(auditor: &mut Auditor, point: &RestorePoint) -> Option<u64> {
    auditor.audit_point(point, false).unwrap().limit.map(|(block, _)| block.0)
}

#[test]
fn object_overwritten_after_its_verification_is_found_with_any_modification_time() {
    const OFFSET: Duration = Duration::from_micros(1);
    for compute_time in [|time| time + OFFSET, |time| time - OFFSET] {
        for (block, was_audited) in [(3, false), (2, false), (3, true), (2, true)] {
            let (directory, archive) = create_archive();
            let point = write_large_chain(&archive, 3);
            let mut auditor = Auditor::new(archive, LINEAGE);
            if was_audited {
                assert_eq!(find_periodic_limit(&mut auditor, &point), None);
            }
            for expected_limit in [Some(block - 1), None] {
                flip_last_bit(&get_object_path(directory.path(), block), compute_time);
                for _ in 0..2 {
                    assert_eq!(find_periodic_limit(&mut auditor, &point), expected_limit);
                }
            }
        }
    }
}

#[test]
fn periodic_audit_reads_only_objects_without_a_verification_marker() {
    let (directory, archive) = create_archive();
    let point = write_large_chain(&archive, 3);
    let find_limit = || find_periodic_limit(&mut Auditor::new(archive.clone(), LINEAGE), &point);
    let flip_silently = || flip_last_bit(&get_object_path(directory.path(), 2), |time| time);
    flip_silently();
    assert_eq!(find_limit(), None, "the replica's marker exists");
    fs::remove_dir_all(directory.path().join(format!("{LINEAGE}/verified"))).unwrap();
    assert_eq!(find_limit(), Some(1));
    flip_silently();
    assert_eq!(find_limit(), None);
    flip_silently();
    assert_eq!(find_limit(), None, "the previous audit's marker exists");
}

#[test]
fn object_overwritten_during_its_verification_gets_no_marker() {
    let (directory, archive) = create_archive();
    archive.create_top_directory("7").unwrap();
    archive.create_object("7/object", vec![0; 1 << 20].into()).unwrap();
    let result = mergeledger_storage::record_verification(&archive, "7/object", || {
        flip_last_bit(&directory.path().join("7/object"), |_| SystemTime::UNIX_EPOCH);
        archive.read_object("7/object")
    });
    assert!(result.is_ok());
    assert_eq!(archive.list_objects("7/verified").unwrap(), []);
}

#[test]
fn periodic_audit_rereads_checkpoints_after_the_interval() {
    let (directory, archive) = create_archive();
    let point = write_chain(&archive, 3);
    let (objects, shard) = (BackupObjects { archive: &archive, id: LINEAGE }, ShardId(0));
    objects.write_checkpoint(shard, BlockNumber(2), vec![0; 1 << 20]).unwrap();
    let mut auditor = Auditor::new(archive.clone(), LINEAGE);
    assert_eq!(find_periodic_limit(&mut auditor, &point), None);
    let (_, entry) = &objects.list_checkpoint_entries(shard).unwrap()[0];
    corrupt_silently(&directory.path().join(&entry.name));
    for expected_count in [1, 0] {
        assert_eq!(find_periodic_limit(&mut auditor, &point), None);
        assert_eq!(objects.list_checkpoints(shard).unwrap().len(), expected_count);
        assert!(auditor.checkpoint_reread_time > Instant::now());
        auditor.checkpoint_reread_time = Instant::now();
    }
}

#[test]
fn periodic_audit_deletes_a_large_checkpoint_overwritten_after_its_verification() {
    let (directory, archive) = create_archive();
    let point = write_chain(&archive, 3);
    let (objects, shard) = (BackupObjects { archive: &archive, id: LINEAGE }, ShardId(0));
    objects.write_checkpoint(shard, BlockNumber(2), vec![0; 1 << 20]).unwrap();
    objects.verify_checkpoint(shard, BlockNumber(2)).unwrap();
    let (_, ObjectEntry { name, version }) = &objects.list_checkpoint_entries(shard).unwrap()[0];
    assert!(mergeledger_storage::has_verification_marker(&archive, name, *version));
    flip_last_bit(&directory.path().join(name), |_| SystemTime::UNIX_EPOCH);
    assert_eq!(find_periodic_limit(&mut Auditor::new(archive.clone(), LINEAGE), &point), None);
    assert_eq!(objects.list_checkpoints(shard).unwrap(), []);
}

#[test]
fn requested_audit_finds_corruption_that_keeps_size_and_modification_time() {
    let (directory, archive) = create_archive();
    let point = write_chain(&archive, 9);
    let mut auditor = Auditor::new(archive, LINEAGE);
    let mut find_limit =
        |is_requested| auditor.audit_point(&point, is_requested).unwrap().limit.map(|it| it.0.0);
    assert_eq!(find_limit(true), None);
    let paths = [5, 8].map(|block| get_object_path(directory.path(), block));
    let originals = paths.each_ref().map(|path| corrupt_silently(path));
    assert_eq!([true, false].map(&mut find_limit), [Some(4); 2]);
    fs::write(&paths[0], &originals[0]).unwrap();
    assert_eq!(find_limit(false), Some(7));
    fs::write(&paths[1], &originals[1]).unwrap();
    assert_eq!(find_limit(false), None);
}

#[test]
fn request_reads_only_the_newest_verified_objects_again() {
    let (directory, archive) = create_archive();
    let point = write_chain(&archive, 260);
    let target = crate::RestoreTarget::new(archive.get_url().clone(), None, None);
    let mut auditor =
        Auditor { max_reread_bytes: 10 * (64 << 10), ..Auditor::new(archive, LINEAGE) };
    let mut find_limit = || auditor.audit_point(&point, true).unwrap().limit.map(|it| it.0.0);
    assert_eq!(find_limit(), None);
    // The first span has the blocks through 256, of which only the last six are read again.
    let path = get_object_path(directory.path(), 251);
    let original = corrupt_silently(&path);
    assert_eq!(find_limit(), Some(250));
    fs::write(&path, original).unwrap();
    assert_eq!(find_limit(), None);

    auditor.max_reread_bytes = 4 * (64 << 10);
    corrupt_silently(&get_object_path(directory.path(), 5));
    assert!(auditor.audit_point(&point, true).unwrap().limit.is_none());
    assert_eq!(crate::verify_backup(&target, |_, _| ()).unwrap().errors.len(), 1);
}

#[test]
fn failed_verification_makes_the_next_audit_find_silent_corruption() {
    let (directory, archive) = create_archive();
    let point = write_large_chain(&archive, 2);
    let target = crate::RestoreTarget::new(archive.get_url().clone(), None, None);
    let mut auditor = Auditor::new(archive, LINEAGE);
    flip_last_bit(&get_object_path(directory.path(), 1), |time| time);
    assert_eq!(find_periodic_limit(&mut auditor, &point), None);
    assert_eq!(crate::verify_backup(&target, |_, _| ()).unwrap().errors.len(), 1);
    let report = auditor.audit_point(&point, false).unwrap();
    assert_eq!(report.breaks, [(ShardId(0), [BlockNumber(1); 2])]);
}

#[test]
fn next_leader_reads_only_the_spans_whose_listing_has_changed() {
    let (directory, archive) = create_archive();
    let point = write_chain(&archive, 520);
    let find_limit = || {
        let report = Auditor::new(archive.clone(), LINEAGE).audit_point(&point, false).unwrap();
        report.limit.map(|(block, _)| block.0)
    };
    let get_path = |block| get_object_path(directory.path(), block);
    assert_eq!(find_limit(), None);

    let bytes = corrupt_silently(&get_path(5));
    fs::rename(get_path(300), directory.path().join("moved")).unwrap();
    assert_eq!(find_limit(), Some(299));

    fs::write(get_path(5), vec![0; bytes.len()]).unwrap();
    assert_eq!(find_limit(), Some(4));

    fs::write(get_path(5), bytes).unwrap();
    fs::rename(directory.path().join("moved"), get_path(300)).unwrap();
    assert_eq!(find_limit(), None);
}

#[test]
fn saved_spans_that_are_out_of_order_are_discarded() {
    let (_directory, archive) = create_archive();
    let point = write_chain(&archive, 260);
    let run_audit = || Auditor::new(archive.clone(), LINEAGE).audit_point(&point, true).unwrap();
    run_audit();
    let objects = BackupObjects { archive: &archive, id: LINEAGE };
    let spans: Vec<Vec<Span>> = objects.read_audit_state().unwrap();
    objects.write_audit_state(&vec![vec![spans[0][1], spans[0][0]]]).unwrap();
    let report = run_audit();
    assert_eq!((report.limit, report.span_count), (None, 1));
}

#[test]
fn break_after_a_delayed_upload_requests_the_repair_of_that_object() {
    let (directory, archive) = create_archive();
    let point = write_objects(&archive, (9, 1), |block| block % 3 == 0);
    fs::remove_file(get_object_path(directory.path(), 4)).unwrap();
    write_objects(&archive, (7, 1), |block| [3, 7].contains(&block));
    let report = Auditor::new(archive, LINEAGE).audit_point(&point, false).unwrap();
    assert_eq!(report.breaks, [(ShardId(0), [4, 8].map(BlockNumber))]);
}

#[test]
fn request_has_its_audit_although_a_later_one_has_replaced_it() {
    let (directory, archive) = create_archive();
    let [early_point, point] = [2, 4].map(|block_count| write_chain(&archive, block_count));
    let mut schedule = AuditSchedule::from_auditor(Auditor::new(archive, LINEAGE), BlockNumber(0));
    let mut poll_until_restorable = |point, requested_block, block| {
        while schedule.get_restorable_point().block < BlockNumber(block) {
            schedule.poll_audit(point, BlockNumber(requested_block));
            std::thread::yield_now();
        }
        schedule.get_restorable_point().block.0
    };
    assert_eq!(poll_until_restorable(&early_point, 4, 2), 2);
    fs::remove_file(get_object_path(directory.path(), 4)).unwrap();
    assert_eq!(poll_until_restorable(&point, 5, 3), 3);
}

#[test]
fn requested_reread_stays_due_until_it_has_read_every_object() {
    let (directory, archive) = create_archive();
    let point = write_chain(&archive, 3);
    let mut auditor = Auditor::new(archive, LINEAGE);
    assert_eq!(find_periodic_limit(&mut auditor, &point), None);
    corrupt_silently(&get_object_path(directory.path(), 3));
    // The request arrives while another object is missing.
    let (path, moved_path) = (get_object_path(directory.path(), 1), directory.path().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    assert_eq!(auditor.audit_point(&point, true).unwrap().limit.unwrap().0, BlockNumber(0));
    fs::rename(moved_path, path).unwrap();
    assert_eq!(find_periodic_limit(&mut auditor, &point), Some(2));
}

#[test]
fn restore_point_has_the_real_time_while_block_time_is_ahead() {
    let (_directory, archive) = create_archive();
    let recorded = write_chain(&archive, 3).positions[0];
    let get_unix_time = || SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let timestamp_micros = (get_unix_time() + Duration::from_secs(400 * 86_400)).as_micros() as u64;
    let interval = Duration::from_millis(5);
    let shards = vec![ShardArchive { recorded, proposed: None }];
    let source = BackupSource {
        node: NodeId(1),
        lineage: LINEAGE,
        is_leader: true,
        config: ClusterConfig::new(ClusterId(1), Vec::new(), 0, ShardCount(1), interval).into(),
        archive: ArchiveState { shards, ..ArchiveState::default() }.into(),
        origin_details: None,
        early_blocks: Default::default(),
        last_cut: Cut { block: recorded.block, timestamp_micros, ranges: Vec::new() }.into(),
        written_log_bytes: 0,
        replicas: Vec::new(),
        store: Store::new(Arc::new(MemoryDisk::new(1)), HistoryOptions::default()),
    };
    let (start_seconds, mut uploader) = (get_unix_time().as_secs(), crate::Uploader::new(archive));
    while uploader.get_status().restorable_block < recorded.block {
        uploader.run_step(&source);
        assert_eq!(uploader.get_status().error, None);
    }
    let seconds = uploader.get_status().restorable_time_seconds;
    assert!((start_seconds..=get_unix_time().as_secs()).contains(&seconds), "{seconds}");
}

/// See `journal/bug-safety-3-restore-loads-foreign-checkpoint.md`.
#[test]
fn restore_loads_only_a_checkpoint_that_the_point_or_the_head_names() {
    use mergeledger_protocol::archive::{Head, HeadLedger, ShardCheckpoints};

    let (_directory, archive) = create_archive();
    let (objects, shard) = (BackupObjects { archive: &archive, id: LINEAGE }, ShardId(0));
    let mut point = write_chain(&archive, 5);
    let write_checkpoint =
        |block, byte| objects.write_checkpoint(shard, BlockNumber(block), vec![byte]).unwrap();
    let [first, second, _foreign] = [2, 3, 4].map(|block| write_checkpoint(block, 1));
    objects.delete_point(point.get_name()).unwrap();
    point.checkpoints = Some([(shard, vec![first])].into());
    objects.write_point(&point).unwrap();
    let create_plan = || Plan::new(&archive, &point, Vec::new(), point.get_block()).unwrap();
    assert_eq!(create_plan().list_checkpoint_blocks(), [first.block]);

    let mut ledger = HeadLedger::default();
    ledger
        .archive
        .checkpoints
        .insert(shard, ShardCheckpoints { confirmed: vec![second], proposed: None });
    let heads = mergeledger_storage::Heads { archive: &archive, lineage: LINEAGE };
    heads.create_head(1, &Head { ledger: Some(ledger), ..Head::default() }).unwrap();
    assert_eq!(create_plan().list_checkpoint_blocks(), [second.block]);

    archive.delete_object(&objects.list_checkpoint_entries(shard).unwrap()[1].1.name).unwrap();
    write_checkpoint(3, 2);
    let error = create_plan().read_checkpoint(&archive, shard).unwrap_err().to_string();
    assert!(error.contains("not the checkpoint that the replicas have confirmed"), "{error}");
}

/// Returns the checkpoints' blocks of a restore from a point that names none, as those of 0.4.0.
fn plan_beside_foreign_checkpoint(replay_start_block: u64) -> Vec<BlockNumber> {
    let (_directory, archive) = create_archive();
    let replay_start_block = Some(BlockNumber(replay_start_block));
    let point = RestorePoint { replay_start_block, ..write_chain(&archive, 5) };
    let objects = BackupObjects { archive: &archive, id: LINEAGE };
    objects.write_checkpoint(ShardId(0), BlockNumber(4), vec![1]).unwrap();
    Plan::new(&archive, &point, Vec::new(), point.get_block()).unwrap().list_checkpoint_blocks()
}

/// safety-3
#[test]
fn restore_replays_complete_history_instead_of_an_unnamed_checkpoint() {
    assert_eq!(plan_beside_foreign_checkpoint(0), [BlockNumber(0)]);
}

/// safety-3
#[test]
#[should_panic(expected = "the plan has the foreign checkpoint")]
fn known_bug_restore_that_needs_an_unnamed_checkpoint_loads_no_foreign_one() {
    let blocks = plan_beside_foreign_checkpoint(2);
    assert_ne!(blocks, [BlockNumber(4)], "the plan has the foreign checkpoint");
}

/// No audit reads an object again, and each slice reads one.
fn create_sliced_schedule(archive: Archive, point: &RestorePoint) -> AuditSchedule {
    let (max_reread_bytes, slice_duration) = (0, Duration::ZERO);
    let mut auditor =
        Auditor { max_reread_bytes, slice_duration, ..Auditor::new(archive, LINEAGE) };
    assert_eq!(find_periodic_limit(&mut auditor, point), None);
    AuditSchedule::from_auditor(auditor, BlockNumber(0))
}

fn poll_until(
    schedule: &mut AuditSchedule,
    (point, requested_block): (&RestorePoint, u64),
    is_expected: impl Fn(AuditStatus, PassStatus) -> bool,
) -> PassStatus {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        schedule.poll_audit(point, BlockNumber(requested_block));
        let status = schedule.get_status();
        if let Some(pass) = status.pass.filter(|&pass| is_expected(status, pass)) {
            return pass;
        }
        assert!(Instant::now() < deadline, "timeout with {status:?}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// known-6
#[test]
fn request_finds_silent_corruption_of_old_objects() {
    let (directory, archive) = create_archive();
    let point = write_large_chain(&archive, 3);
    let mut schedule = create_sliced_schedule(archive, &point);
    let flip_silently =
        |block| flip_last_bit(&get_object_path(directory.path(), block), |time| time);
    [1, 3].into_iter().for_each(flip_silently);
    for block in [1, 3] {
        let pass = poll_until(&mut schedule, (&point, 3), |audit, pass| {
            pass.served_block.0 == 3
                || audit.broken_shard_count == 1 && audit.intact_block_count == block
        });
        assert_eq!(pass.served_block.0, 0, "a corrupt object is called restorable");
        assert_eq!((pass.is_running, schedule.get_restorable_point().block.0), (false, block - 1));
        flip_silently(block);
    }
    poll_until(&mut schedule, (&point, 3), |_, pass| pass.served_block.0 == 3);
    assert_eq!((schedule.get_restorable_point().block.0, schedule.find_error()), (3, None));
}

/// known-6
#[test]
fn request_during_a_pass_has_its_audit_at_once_and_then_its_own_pass() {
    let (directory, archive) = create_archive();
    let [early_point, point] = [259, 260].map(|block_count| write_chain(&archive, block_count));
    let mut schedule = create_sliced_schedule(archive, &early_point);
    poll_until(&mut schedule, (&early_point, 259), |_, pass| pass.read_link_count == 2);
    corrupt_silently(&get_object_path(directory.path(), 1));
    // A seal waits only for this.
    let pass = poll_until(&mut schedule, (&point, 260), |audit, _| {
        audit.audited_block == Some(BlockNumber(260))
    });
    assert!(pass.served_block.0 == 0 && pass.read_link_count <= 3, "{pass:?}");
    assert_eq!(schedule.get_restorable_point().block.0, 260);
    let pass = poll_until(&mut schedule, (&point, 260), |audit, pass| {
        audit.broken_shard_count == 1 || pass.served_block.0 == 260
    });
    assert_eq!((pass.served_block.0, schedule.get_restorable_point().block.0), (259, 0));
}

/// reread-1
#[test]
fn pass_waits_while_a_needed_checkpoint_is_missing() {
    let (_directory, archive) = create_archive();
    let point = write_large_chain(&archive, 3);
    let mut schedule = create_sliced_schedule(archive, &point);
    let point = RestorePoint { replay_start_block: Some(BlockNumber(2)), ..point };
    let pass = poll_until(&mut schedule, (&point, 3), |audit, _| audit.served_block.0 == 3);
    assert!(schedule.find_error().unwrap().contains("no checkpoint from block 2"));
    assert!(!pass.is_running, "the pass runs, so the command does not repeat its request");
}

/// reread-2
#[test]
#[should_panic(expected = "the audit waits for the read of an old object")]
fn known_bug_request_has_its_audit_while_the_read_of_an_old_object_hangs() {
    let (directory, archive) = create_archive();
    let [early_point, point] = [3, 4].map(|block_count| write_chain(&archive, block_count));
    let mut schedule = create_sliced_schedule(archive, &early_point);
    poll_until(&mut schedule, (&early_point, 3), |audit, _| audit.served_block.0 == 3);
    // The running slice reads object 1, and the next one blocks when it opens this FIFO.
    let path = get_object_path(directory.path(), 2);
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(path).status().unwrap().success());
    poll_until(&mut schedule, (&early_point, 3), |_, pass| pass.read_link_count == 1);
    let deadline = Instant::now() + 3 * SLICE_DURATION;
    poll_until(&mut schedule, (&point, 4), |audit, _| {
        assert!(Instant::now() < deadline, "the audit waits for the read of an old object");
        audit.served_block.0 == 4
    });
}

/// seals-6
#[test]
fn audit_changes_nothing_in_an_outdated_copy() {
    let (directory, archive) = create_archive();
    let point = write_chain(&archive, 260);
    let objects = BackupObjects { archive: &archive, id: LINEAGE };
    for (block, byte_count) in [(2, 1 << 20), (3, 1)] {
        objects.write_checkpoint(ShardId(0), BlockNumber(block), vec![0; byte_count]).unwrap();
    }
    let list_objects = || archive.list_objects(&LINEAGE.to_string()).unwrap();
    let mut auditor = Auditor::new(archive.clone(), LINEAGE);
    auditor.markers.head_number = 1;
    corrupt_silently(
        &directory.path().join(&objects.list_checkpoint_entries(ShardId(0)).unwrap()[1].1.name),
    );
    let expected_objects = list_objects();
    assert!(auditor.audit_point(&point, false).is_err());
    assert_eq!(list_objects(), expected_objects);
}

/// seals-8
#[test]
fn verification_fails_below_the_audited_block_of_the_newest_head() {
    use mergeledger_protocol::archive::{Head, HeadLedger};

    let (_directory, archive) = create_archive();
    let [_, point] = [2, 4].map(|block_count| write_chain(&archive, block_count));
    let mut ledger = HeadLedger::default();
    ledger.archive.audited_block = point.get_block();
    let heads = mergeledger_storage::Heads { archive: &archive, lineage: LINEAGE };
    heads.create_head(1, &Head { ledger: Some(ledger), ..Head::default() }).unwrap();
    let count_errors = |block| {
        let target = crate::RestoreTarget::new(archive.get_url().clone(), None, block);
        crate::verify_backup(&target, |_, _| ()).unwrap().tail_errors.len()
    };
    assert_eq!(count_errors(None), 0);
    BackupObjects { archive: &archive, id: LINEAGE }.delete_point(point.get_name()).unwrap();
    assert_eq!([None, Some(BlockNumber(2))].map(count_errors), [1, 0]);
}

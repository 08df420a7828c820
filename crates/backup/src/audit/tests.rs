use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{sync::Arc, time::Duration};

use mergeledger_protocol::archive::ArchivePosition;
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_storage::{
    ArchiveTask, HistoryObjectId, HistoryOptions, MemoryDisk, Store, create_archive_marker,
};
use mergeledger_types::{
    AccountId, AssetId, Body, ClusterId, DecidedBlock, Operation, PaymentId, ShardCount,
};

use super::*;

const LINEAGE: Lineage = Lineage(7);

fn create_archive() -> (tempfile::TempDir, Archive) {
    let directory = tempfile::tempdir().unwrap();
    let archive = Archive::open(&directory.path().to_str().unwrap().parse().unwrap()).unwrap();
    (directory, archive)
}

/// Writes one object per block.
fn write_chain(archive: &Archive, block_count: u64) -> RestorePoint {
    write_objects(archive, block_count, |_| true)
}

fn write_objects(
    archive: &Archive,
    block_count: u64,
    is_object_end: impl Fn(u64) -> bool,
) -> RestorePoint {
    create_archive_marker(archive, LINEAGE).unwrap();
    let store = Store::new(Arc::new(MemoryDisk::new(1)), HistoryOptions::default());
    let ((shard, _), mut base) =
        (store.open_shard(ShardId(0)).unwrap(), ArchivePosition::default());
    for block in (1..=block_count).map(BlockNumber) {
        let body = Body::create_account(AccountId(block.0), AssetId(1));
        let operations = [Operation { id: PaymentId(block.0.into()), body }].into_iter().collect();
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
            base = shard.advance_archive(archive, task).unwrap().unwrap().position;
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
    let point = write_objects(&archive, 9, |block| block % 3 == 0);
    fs::remove_file(get_object_path(directory.path(), 4)).unwrap();
    write_objects(&archive, 7, |block| [3, 7].contains(&block));
    let report = Auditor::new(archive, LINEAGE).audit_point(&point, false).unwrap();
    assert_eq!(report.breaks, [(ShardId(0), [4, 8].map(BlockNumber))]);
}

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, iter};

use mergeledger_node::{BackupSource, TailReplica};
use mergeledger_protocol::archive::{ArchivePosition, ArchiveState, ShardArchive};
use mergeledger_protocol::config::{Asset, ClusterConfig, NodeRecord};
use mergeledger_protocol::cut::Cut;
use mergeledger_protocol::extensible;
use mergeledger_storage::{
    ArchiveTask, ExpectedMarkers, MemoryDisk, ShardStore, Store, append_object_trailer,
    create_archive_marker,
};
use mergeledger_types::{
    ActorId, AssetId, Body, ClusterId, Lineage, NodeId, Operation, PaymentId, ShardCount,
};

use super::deletion::TailDeleter;
use super::*;
use crate::plan::Plan;

const LINEAGE: Lineage = Lineage(7);
const SHARD_COUNT: ShardCount = ShardCount(3);
const BLOCK_INTERVAL: Duration = Duration::from_millis(100);
const ALL_NODES: &[u8] = &[0, 1, 2];

/// Three rows of one node, with a restore point at block 1.
struct TestLedger {
    directory: tempfile::TempDir,
    archive: Archive,
    source: BackupSource,
    writers: Vec<TailWriter>,
    point: RestorePoint,
    now: Instant,
}

/// Every fourth block is empty.
fn create_block(shard: ShardId, block: BlockNumber, seed: u64) -> DecidedBlock {
    let id = PaymentId((seed << 32 | block.0 << 16 | u64::from(shard.0)).into());
    let count = usize::from(!(block.0 + u64::from(shard.0)).is_multiple_of(4));
    let operations = iter::repeat_n(Operation { id, body: Body::Cancel }, count).collect();
    DecidedBlock { block, timestamp_micros: block.0, operations, ..DecidedBlock::default() }
}

fn create_store() -> Store {
    Store::new(Arc::new(MemoryDisk::new(1)), Default::default())
}

fn create_shard(shard: ShardId, last_block: u64, seed: u64) -> ShardStore {
    let store = create_store().open_shard(shard).unwrap().0;
    (1..=last_block)
        .for_each(|block| store.append_block(create_block(shard, BlockNumber(block), seed)));
    store
}

impl TestLedger {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open(&directory.path().to_str().unwrap().parse().unwrap()).unwrap();
        let create_node = |&row: &u8| NodeRecord {
            id: NodeId(row.into()),
            row,
            address: String::new(),
            accepts_replicas: true,
        };
        let nodes = ALL_NODES.iter().map(create_node).collect();
        let config = ClusterConfig::new(ClusterId(1), nodes, 3, SHARD_COUNT, BLOCK_INTERVAL);
        let block = BlockNumber(1);
        let create_replica = |shard| TailReplica {
            shard,
            store: create_shard(shard, block.0, 0),
            verified_block: block,
            tail_block: block,
        };
        let recorded = ArchivePosition { block, ..ArchivePosition::default() };
        let shards =
            vec![ShardArchive { recorded, ..ShardArchive::default() }; SHARD_COUNT.to_usize()];
        create_archive_marker(&archive, LINEAGE).unwrap();
        let point = RestorePoint::new((LINEAGE, LINEAGE), &config, Vec::new(), (block, 1));
        let source = BackupSource {
            node: NodeId(0),
            lineage: LINEAGE,
            is_leader: false,
            config: config.into(),
            archive: ArchiveState { shards, ..ArchiveState::default() }.into(),
            origin_details: None,
            early_blocks: Default::default(),
            last_cut: Cut { block, timestamp_micros: 1, ranges: Vec::new() }.into(),
            written_log_bytes: 0,
            store: create_store(),
            replicas: SHARD_COUNT.iter_shards().map(create_replica).collect(),
        };
        let writers = ALL_NODES.iter().map(|_| TailWriter::new(archive.clone())).collect();
        let mut ledger = Self { directory, archive, source, writers, point, now: Instant::now() };
        ledger.write_point();
        ledger
    }

    fn write_point(&mut self) {
        self.point.positions.resize(SHARD_COUNT.to_usize(), ArchivePosition::default());
        for (base, replica) in self.point.positions.iter_mut().zip(&self.source.replicas) {
            let task = ArchiveTask {
                lineage: LINEAGE,
                base: *base,
                proposed: None,
                may_rewrite_object: true,
                watermark: replica.verified_block,
                object_bytes: u64::MAX,
            };
            *base = replica.store.advance_archive(&self.archive, task).unwrap().unwrap().position;
        }
        BackupObjects { archive: &self.archive, id: LINEAGE }.write_point(&self.point).unwrap();
    }

    /// Only `nodes` write tails.
    fn run_blocks(&mut self, block_count: u64, nodes: &[u8]) {
        for _ in 0..block_count {
            let block = self.source.last_cut.block + 1;
            self.source.last_cut =
                Cut { block, timestamp_micros: block.0, ranges: Vec::new() }.into();
            self.now += BLOCK_INTERVAL;
            for replica in &mut self.source.replicas {
                replica.store.append_block(create_block(replica.shard, block, 0));
                replica.verified_block = block;
            }
            for &node in nodes {
                self.source.node = NodeId(node.into());
                let writer = &mut self.writers[usize::from(node)];
                for (shard, block) in writer.write_due_tail(&self.source, self.now).unwrap() {
                    self.source.replicas[shard.to_index()].tail_block = block;
                }
            }
        }
    }

    fn read_end(&self) -> TailEnd {
        TailEnd::read(&self.archive, &self.point).unwrap()
    }

    fn list_tails(&self) -> Tails {
        Tails::list(&self.archive, &self.point).unwrap()
    }

    /// Gives the sequencer's state the positions of the last point.
    fn record_positions(&mut self) {
        let shards = Arc::make_mut(&mut self.source.archive).shards.iter_mut();
        shards.zip(&self.point.positions).for_each(|(shard, &position)| shard.recorded = position);
    }

    fn count_tails(&self) -> usize {
        self.get_objects().list_tails().unwrap().len()
    }

    fn get_objects(&self) -> BackupObjects<'_> {
        BackupObjects { archive: &self.archive, id: LINEAGE }
    }

    fn delete_tails(&self, deleter: &mut TailDeleter, head_number: u64) -> anyhow::Result<()> {
        let markers = ExpectedMarkers { lineage: LINEAGE, head_number };
        deleter.delete_covered_tails(&self.archive, markers, &self.point)
    }

    /// Returns the leader's block, which must equal that of a restore.
    #[track_caller]
    fn audit_tails(&self, audit: &mut TailAudit) -> BlockNumber {
        audit.audit_tails(&self.archive, &self.point).unwrap();
        assert_eq!(audit.block, self.read_end().block);
        audit.block
    }

    fn verify_backup(&self) -> crate::Verification {
        let target = crate::RestoreTarget::new(self.archive.get_url().clone(), None, None);
        crate::verify_backup(&target, |_, _| ()).unwrap()
    }

    /// Returns the path and the first block of the tail of shard 0 that has `block`.
    fn find_tail(&self, block: u64) -> (PathBuf, BlockNumber) {
        let tails = self.list_tails();
        let mut sections = tails.list_sections(ShardId(0)).into_iter();
        let (name, section) =
            sections.find(|it| it.1.blocks.contains(&BlockNumber(block))).unwrap();
        (self.directory.path().join(&name.object_name), *section.blocks.start())
    }

    fn create_plan(&self, block: BlockNumber) -> Plan {
        Plan::new(&self.archive, &self.point, Vec::new(), block).unwrap()
    }

    #[track_caller]
    fn assert_blocks_are_read(&self, plan: &Plan, last_block: BlockNumber) {
        for TailReplica { shard, store, .. } in &self.source.replicas {
            let history = plan.get_history(&self.archive, *shard).unwrap();
            let blocks = history.read_blocks(BlockNumber(1)..=last_block).unwrap();
            let expected = store.read_blocks(BlockNumber(1), last_block, usize::MAX).unwrap().0;
            assert_eq!(Vec::from_iter(blocks.map(Result::unwrap)), expected);
        }
    }
}

#[test]
fn each_block_is_uploaded_once_within_a_second_while_nodes_fail_and_return() {
    let mut ledger = TestLedger::new();
    for nodes in [ALL_NODES, &[0, 2], ALL_NODES, &[1, 2], &[0, 1], ALL_NODES] {
        for _ in 0..13 {
            ledger.run_blocks(1, nodes);
            let block = ledger.list_tails().find_complete_block(&ledger.point);
            assert!(block + 10 >= ledger.source.last_cut.block, "{nodes:?} reach block {block}");
        }
    }
    let (tails, end) = (ledger.list_tails(), ledger.read_end());
    for shard in SHARD_COUNT.iter_shards() {
        let sections = tails.list_sections(shard);
        assert!(sections.is_sorted_by(|left, right| left.1.blocks.end() < right.1.blocks.start()));
    }
    assert_eq!((end.block, end.errors), (tails.find_complete_block(&ledger.point), Vec::new()));
    ledger.assert_blocks_are_read(&ledger.create_plan(end.block), end.block);
}

#[test]
fn tails_extend_the_assets_and_the_time_of_the_restore_point() {
    let mut ledger = TestLedger::new();
    let asset = Asset { id: AssetId(5), code: "EUR".into(), scale: 2, first_block: BlockNumber(2) };
    Arc::make_mut(&mut ledger.source.config).assets.push(asset.clone());
    ledger.run_blocks(10, ALL_NODES);
    let TailEnd { block, point, .. } = ledger.read_end();
    assert_eq!(point.assets, [asset]);
    assert!(block.0 > 5 && point.last_cut_micros >= block.0);
}

#[test]
fn restorable_block_precedes_a_tail_with_any_corrupt_byte_or_truncation() {
    let mut ledger = TestLedger::new();
    ledger.run_blocks(9, ALL_NODES);
    let (path, first_block) = ledger.find_tail(6);
    let bytes = fs::read(&path).unwrap();
    for index in 0..bytes.len() {
        let mut corrupt_bytes = bytes.clone();
        corrupt_bytes[index] ^= 1;
        for content in [&corrupt_bytes, &bytes[..index]] {
            fs::write(&path, content).unwrap();
            let end = ledger.read_end();
            assert_eq!((end.block + 1, end.errors.len()), (first_block, 1), "byte {index}");
        }
    }
    fs::remove_file(path).unwrap();
    assert_eq!(ledger.read_end().block + 1, first_block);
    let plan = ledger.create_plan(first_block);
    let history = plan.get_history(&ledger.archive, ShardId(0)).unwrap();
    assert!(history.read_blocks(first_block..=first_block).unwrap().next().unwrap().is_err());
}

#[test]
fn impossible_blocks_under_a_correct_checksum_count_as_corruption() {
    let mut ledger = TestLedger::new();
    ledger.run_blocks(10, ALL_NODES);
    let (name, original) = ledger.list_tails().directories.pop_first().unwrap();
    let path = ledger.directory.path().join(&name.object_name);
    let bytes = fs::read(&path).unwrap();
    for has_wrong_section in [false, true] {
        let mut directory: TailDirectory =
            extensible::decode(&extensible::encode(&original)).unwrap();
        match has_wrong_section {
            true => directory.sections[0].blocks = BlockNumber(2)..=name.last_block + 1,
            false => directory.last_cut_block = BlockNumber(u64::MAX),
        }
        let content = extensible::encode(&directory);
        let (prefix, old_size) = name.object_name.rsplit_once('-').unwrap();
        let size = append_object_trailer("", content.clone()).len();
        let new_name = format!("{prefix}-{size}");
        let body = &bytes[old_size.parse().unwrap()..];
        let new_path = ledger.directory.path().join(&new_name);
        fs::write(&new_path, [&append_object_trailer(&new_name, content), body].concat()).unwrap();
        let errors = ledger.list_tails().unreadable_tails;
        assert!(errors.iter().any(|it| it.1.contains("inconsistent")), "{errors:?}");
        fs::remove_file(new_path).unwrap();
    }

    let point = RestorePoint { last_cut_block: BlockNumber(u64::MAX), ..ledger.point.clone() };
    ledger.get_objects().delete_point(ledger.point.get_name()).unwrap();
    ledger.get_objects().write_point(&point).unwrap();
    let error = ledger.get_objects().read_point(point.get_name()).unwrap_err();
    assert!(error.to_string().contains("last_cut_block"), "{error}");
}

#[test]
fn second_upload_replaces_a_corrupt_tail_and_must_equal_an_intact_one() {
    let mut ledger = TestLedger::new();
    ledger.run_blocks(9, ALL_NODES);
    fs::write(ledger.find_tail(6).0, "corrupt").unwrap();
    ledger.source.replicas[0].tail_block = BlockNumber(2);
    ledger.writers[0] = TailWriter::new(ledger.archive.clone());
    ledger.run_blocks(3, ALL_NODES);
    let end = ledger.read_end();
    assert_eq!((end.block.0, end.errors), (13, Vec::new()));
    ledger.assert_blocks_are_read(&ledger.create_plan(end.block), end.block);

    let replica = &mut ledger.source.replicas[0];
    (replica.store, replica.tail_block) = (create_shard(ShardId(0), 13, 1), BlockNumber(9));
    ledger.writers[0] = TailWriter::new(ledger.archive.clone());
    ledger.run_blocks(3, ALL_NODES);
    let end = ledger.read_end();
    assert_eq!(end.block.0, 9);
    assert!(end.errors[0].contains("block 10 of shard 0 differs"), "{:?}", end.errors);
}

/// history-1
#[test]
fn tails_that_differ_only_in_a_missing_actor_are_restorable() {
    let mut ledger = TestLedger::new();
    ledger.run_blocks(9, ALL_NODES);
    for (actor, expected_block) in [(1, 13), (2, 2)] {
        let store = create_store().open_shard(ShardId(0)).unwrap().0;
        for block in 1..=ledger.source.last_cut.block.0 {
            let mut decided = create_block(ShardId(0), BlockNumber(block), 0);
            let actors = vec![ActorId(actor); decided.operations.len()];
            decided.operations.replace_actors(actors);
            store.append_block(decided);
        }
        let replica = &mut ledger.source.replicas[0];
        (replica.store, replica.tail_block) = (store, BlockNumber(2));
        ledger.writers[0] = TailWriter::new(ledger.archive.clone());
        ledger.run_blocks(3, ALL_NODES);
        assert_eq!(ledger.read_end().block.0, expected_block);
    }
}

#[test]
fn restore_continues_from_history_after_a_running_ledger_has_deleted_its_tails() {
    let mut ledger = TestLedger::new();
    ledger.run_blocks(9, ALL_NODES);
    let block = ledger.read_end().block;
    let [started_plan, new_plan] = [(); 2].map(|()| ledger.create_plan(block));
    ledger.assert_blocks_are_read(&started_plan, block);
    ledger.write_point();
    ledger.run_blocks(3, ALL_NODES);
    ledger.delete_tails(&mut TailDeleter::default(), 0).unwrap();
    assert_eq!([ledger.count_tails(), ledger.list_tails().directories.len()], [ALL_NODES.len(); 2]);
    ledger.assert_blocks_are_read(&started_plan, block);
    ledger.assert_blocks_are_read(&new_plan, block);
}

#[test]
fn long_outage_leaves_old_blocks_to_the_history_objects() {
    let mut ledger = TestLedger::new();
    ledger.run_blocks(6000, &[]);
    ledger.run_blocks(3, ALL_NODES);
    assert!(ledger.find_tail(6000).1.0 > 5700);
    assert_eq!(ledger.read_end().block.0, 1);
    ledger.write_point();
    ledger.run_blocks(3, ALL_NODES);
    assert_eq!(ledger.read_end().block, ledger.source.last_cut.block);
}

/// seals-6
#[test]
fn tails_stay_in_an_archive_that_lacks_the_head_or_the_point() {
    let mut ledger = TestLedger::new();
    ledger.run_blocks(9, ALL_NODES);
    ledger.write_point();
    let (tail_count, deleter) = (ledger.count_tails(), &mut TailDeleter::default());
    let error = ledger.delete_tails(deleter, 1).unwrap_err().to_string();
    assert!(error.contains("outdated copy"), "{error}");
    ledger.get_objects().delete_point(ledger.point.get_name()).unwrap();
    ledger.delete_tails(deleter, 0).unwrap();
    assert_eq!(ledger.count_tails(), tail_count);

    ledger.get_objects().write_point(&ledger.point).unwrap();
    ledger.delete_tails(deleter, 0).unwrap();
    assert_eq!(ledger.count_tails(), 0);
}

/// seals-6, after `backup recreate`
#[test]
fn missing_history_object_retains_only_its_tails_until_it_is_repaired() {
    let (mut ledger, deleter) = (TestLedger::new(), &mut TailDeleter::default());
    ledger.run_blocks(9, ALL_NODES);
    ledger.write_point();
    let (_, entry) = ledger.get_objects().list_history_objects(ShardId(1)).unwrap().pop().unwrap();
    let path = ledger.directory.path().join(entry.name);
    let (tail_count, bytes) = (ledger.count_tails(), fs::read(&path).unwrap());
    fs::remove_file(&path).unwrap();
    for _ in 0..3 {
        ledger.delete_tails(deleter, 0).unwrap();
        assert_eq!(ledger.count_tails(), tail_count);
        ledger.run_blocks(9, ALL_NODES);
        ledger.write_point();
    }
    fs::write(path, bytes).unwrap();
    (0..120).for_each(|_| ledger.delete_tails(deleter, 0).unwrap());
    assert_eq!(ledger.count_tails(), 0);
}

/// history-1
#[test]
fn reported_block_precedes_a_conflict_between_tails() {
    let (mut ledger, audit) = (TestLedger::new(), &mut TailAudit::default());
    ledger.run_blocks(9, ALL_NODES);
    for (seed, expected_block) in [(0, 13), (1, 8)] {
        let (last_block, replica) = (ledger.source.last_cut.block, &mut ledger.source.replicas[0]);
        replica.store = create_shard(ShardId(0), last_block.0, seed);
        replica.tail_block = BlockNumber(7);
        ledger.writers[0] = TailWriter::new(ledger.archive.clone());
        ledger.run_blocks(3, ALL_NODES);
        assert_eq!(ledger.audit_tails(audit).0, expected_block);
    }
    assert!(audit.error.as_ref().unwrap().contains("block 9 of shard 0 differs"));
}

#[test]
fn reported_block_precedes_a_tail_with_a_corrupt_section() {
    let mut ledger = TestLedger::new();
    ledger.run_blocks(9, ALL_NODES);
    let (audit, (path, first_block)) = (&mut TailAudit::default(), ledger.find_tail(6));
    assert_eq!(ledger.audit_tails(audit).0, 10);
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    for content in [&bytes[..bytes.len() - 1], &bytes] {
        fs::write(&path, content).unwrap();
        for audit in [&mut *audit, &mut TailAudit::default()] {
            assert_eq!(ledger.audit_tails(audit) + 1, first_block);
        }
    }
}

/// seals-8
#[test]
fn verification_reports_a_missing_tail_that_later_ones_follow() {
    let mut ledger = TestLedger::new();
    ledger.run_blocks(9, ALL_NODES);
    assert_eq!(ledger.verify_backup().tail_errors, [""; 0]);
    fs::remove_file(ledger.find_tail(6).0).unwrap();
    let errors = ledger.verify_backup().tail_errors;
    assert!(errors.concat().contains("no tail has blocks 5 to 7 of shard 0"), "{errors:?}");
}

/// seals-8
#[test]
fn verification_fails_without_the_last_tail_once_a_leader_has_reported_its_block() {
    let mut ledger = TestLedger::new();
    ledger.record_positions();
    ledger.source.is_leader = true;
    ledger.run_blocks(9, ALL_NODES);
    let mut uploader = crate::Uploader::new(ledger.archive.clone());
    while uploader.get_status().restorable_block.0 < 10 {
        uploader.run_step(&ledger.source);
        assert_eq!(uploader.get_status().error, None);
    }
    assert_eq!(ledger.verify_backup().tail_errors, [""; 0]);
    fs::remove_file(ledger.find_tail(10).0).unwrap();
    let errors = ledger.verify_backup().tail_errors;
    assert!(errors.concat().contains("block 10 was reported as restorable"), "{errors:?}");
}

/// heads-4
#[test]
fn successive_leaders_retain_the_records_of_the_last_reported_blocks() {
    let mut ledger = TestLedger::new();
    ledger.record_positions();
    ledger.source.is_leader = true;
    for blocks in [2..12, 12..16] {
        let mut uploader = crate::Uploader::new(ledger.archive.clone());
        for block in blocks {
            ledger.run_blocks(1, &[]);
            ledger.write_point();
            ledger.record_positions();
            ledger.source.archive = Arc::new(ArchiveState {
                requested_block: BlockNumber(block),
                ..(*ledger.source.archive).clone()
            });
            while uploader.get_status().restorable_block.0 < block {
                uploader.run_step(&ledger.source);
                assert_eq!(uploader.get_status().error, None);
            }
        }
    }
    let blocks = ledger.get_objects().list_reported_blocks().unwrap();
    assert_eq!(blocks, Vec::from_iter((8..16).map(BlockNumber)));
}

/// heads-5
#[test]
fn verification_without_a_lineage_fails_if_a_successor_has_lost_its_points() {
    let (ledger, successor) = (TestLedger::new(), Lineage(8));
    create_archive_marker(&ledger.archive, successor).unwrap();
    assert_eq!(ledger.verify_backup().tail_errors, [""; 0]);
    let objects = BackupObjects { archive: &ledger.archive, id: successor };
    objects.write_reported_block(BlockNumber(1_000_020)).unwrap();
    let errors = ledger.verify_backup().tail_errors;
    assert!(errors.concat().contains(&format!("for lineage {successor}")), "{errors:?}");
    let target = crate::RestoreTarget::new(ledger.archive.get_url().clone(), Some(LINEAGE), None);
    assert_eq!(crate::verify_backup(&target, |_, _| ()).unwrap().tail_errors, [""; 0]);
}

/// clocks-10
#[test]
fn follower_writes_an_overdue_point_that_joins_history_and_tails() {
    let mut ledger = TestLedger::new();
    let mut follower = crate::Uploader::new(ledger.archive.clone());
    ledger.run_blocks(400, &[]);
    ledger.write_point();
    ledger.record_positions();
    ledger.get_objects().delete_point(ledger.point.get_name()).unwrap();
    for expected_block in [1, 1, 554] {
        follower.run_step(&ledger.source);
        ledger.run_blocks(51, ALL_NODES);
        assert_eq!(ledger.verify_backup().block.0, expected_block);
    }
}

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, iter};

use mergeledger_node::{BackupSource, TailReplica};
use mergeledger_protocol::archive::{ArchivePosition, ArchiveState, ShardArchive};
use mergeledger_protocol::config::{Asset, ClusterConfig, NodeRecord};
use mergeledger_protocol::cut::Cut;
use mergeledger_storage::{ArchiveTask, MemoryDisk, ShardStore, Store, create_archive_marker};
use mergeledger_types::{
    ActorId, AssetId, Body, ClusterId, Lineage, NodeId, Operation, PaymentId, ShardCount,
};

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
    ledger.list_tails().delete_covered_tails(&ledger.archive).unwrap();
    let tails = ledger.list_tails();
    assert_eq!((tails.covered_names.len(), tails.directories.len()), (0, ALL_NODES.len()));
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

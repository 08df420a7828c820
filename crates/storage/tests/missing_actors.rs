//! history-1. Copies of a block differ, because release 0.5.0 stored one without its actors.

use std::sync::Arc;

use mergeledger_storage::{
    ArchiveTask, HistoryObject, HistoryObjectId, MemoryDisk, MemoryObjectStore, ShardStore,
    SnapshotProgress, SnapshotReceiver, Store,
};
use mergeledger_types::*;

const SHARD: ShardId = ShardId(0);
const BLOCK: BlockNumber = BlockNumber(2);
/// Two replicas' actors in `BLOCK`, and whether their histories are equivalent.
const CASES: [(u32, u32, bool); 3] = [(0, 1, true), (1, 0, true), (1, 2, false)];

fn create_block(block: u64, actor: u32) -> DecidedBlock {
    let create_entry = |index: u64| {
        let id = PaymentId(
            u128::from(block << 32 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15 << 60 | 1),
        );
        let is_deferred = block == BLOCK.0 && index.is_multiple_of(3);
        (Operation { id, body: Body::Cancel }, ActorId(if is_deferred { actor } else { 7 }))
    };
    DecidedBlock::new(
        BlockNumber(block),
        block,
        OperationTable::from_entries((0..300).map(create_entry)),
    )
}

fn create_replica(last_block: u64, actor: u32) -> (Store, ShardStore) {
    let store = Store::new(Arc::new(MemoryDisk::new(0)), Default::default());
    let (history, _) = store.open_shard(SHARD).unwrap();
    (1..=last_block).for_each(|block| history.append_block(create_block(block, actor)));
    history.write_checkpoint(BlockNumber(last_block), b"ledger").unwrap();
    (store, history)
}

fn create_archive_task() -> ArchiveTask {
    ArchiveTask {
        lineage: Lineage(5),
        base: Default::default(),
        proposed: None,
        may_rewrite_object: false,
        watermark: BlockNumber(3),
        object_bytes: u64::MAX,
    }
}

#[test]
fn snapshot_continues_a_history_that_differs_only_in_missing_actors() {
    for (source_actor, actor, is_equivalent) in CASES {
        let ((_, source), (target, _)) =
            (create_replica(5, source_actor), create_replica(3, actor));
        let mut receiver = SnapshotReceiver::new(&target, SHARD).unwrap();
        let mut progress = SnapshotProgress::Continue;
        while progress == SnapshotProgress::Continue {
            let response = source.serve_snapshot_request(&receiver.create_request()).unwrap();
            progress = receiver.handle_response(&response).unwrap();
        }
        let expected = match is_equivalent {
            true => SnapshotProgress::Installed,
            false => SnapshotProgress::HistoryDiffers(BLOCK),
        };
        assert_eq!(progress, expected);
    }
}

#[test]
fn replica_confirms_an_object_that_differs_only_in_missing_actors() {
    for (writer_actor, actor, is_equivalent) in CASES {
        let archive = MemoryObjectStore::default();
        let task = create_archive_task();
        let step = create_replica(3, writer_actor).1.advance_archive(&archive, task).unwrap();
        let proposed = step.map(|step| step.position);
        let result =
            create_replica(3, actor).1.advance_archive(&archive, ArchiveTask { proposed, ..task });
        let confirmed = result.ok().flatten().map(|step| step.position);
        assert_eq!(confirmed, proposed.filter(|_| is_equivalent));
    }
}

#[test]
#[should_panic(expected = "the object lacks an actor")]
fn known_bug_replica_adds_its_actors_to_an_object_that_lacks_them() {
    let (archive, task) = (MemoryObjectStore::default(), create_archive_task());
    let step = create_replica(3, 0).1.advance_archive(&archive, task).unwrap();
    let task =
        ArchiveTask { proposed: step.map(|it| it.position), may_rewrite_object: true, ..task };
    create_replica(3, 1).1.advance_archive(&archive, task).unwrap();
    let id = HistoryObjectId { lineage: task.lineage, shard: SHARD, first_block: BlockNumber(1) };
    let object = HistoryObject::read(&archive, id).unwrap();
    for decided in object.into_blocks(id, BlockNumber(1)..=task.watermark).map(Result::unwrap) {
        let has_actors = decided.iter_records().all(|record| record.actor != ActorId::NONE);
        assert!(has_actors, "the object lacks an actor in block {}", decided.block);
    }
}

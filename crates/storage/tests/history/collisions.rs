//! IDs that collide under the fixed hash of stored IDs: by a caller's choice.

use mergeledger_storage::HistoryOptions;
use mergeledger_types::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::replica::Replica;

/// Returns IDs in order of their 40-bit hash: first pairs with equal hashes, then IDs of one page.
fn find_colliding_ids() -> Vec<PaymentId> {
    let compute_hash = |id: u32| {
        xxh3_64_with_seed(&u128::from(id).to_le_bytes(), u64::from_be_bytes(*b"history1"))
    };
    let mut entries: Vec<_> = (0..1 << 22).map(|id| (compute_hash(id) >> 24, id)).collect();
    entries.sort_unstable();
    let (page, others) = entries.split_at(4_000);
    let pairs = others.chunk_by(|left, right| left.0 == right.0).filter(|group| group.len() == 2);
    let ids: Vec<_> = pairs.flatten().chain(page).map(|entry| PaymentId(entry.1.into())).collect();
    assert!(ids.len() > page.len(), "no two IDs have equal hashes");
    ids
}

#[test]
fn colliding_ids_are_distinguished_in_memory_and_in_the_index() {
    let ids = find_colliding_ids();
    let options = HistoryOptions {
        flush_operation_count: 8,
        recent_block_count: 0,
        ..HistoryOptions::default()
    };
    let (mut replica, block) = (Replica::new(1, options), BlockNumber(1));
    let operations = ids.iter().step_by(2).map(|&id| Operation { id, body: Body::Cancel });
    let expected: Vec<_> = ((0..).step_by(2).zip(operations.clone()))
        .map(|(position, operation)| {
            (position, StoredOperation::new(operation, Outcome::new(block, None)))
        })
        .collect();
    // These form the dense range, so the colliding IDs are in the index.
    let timestamp_micros = 1_800_000_000_000_000_u64;
    let dense_ids = (0..4_000).map(|index| u128::from(timestamp_micros / 1000) << 80 | index);
    let dense_operations = dense_ids.map(|id| Operation { id: PaymentId(id), body: Body::Cancel });
    let operations = operations.chain(dense_operations).collect();
    replica.history.append_block(DecidedBlock::new(block, timestamp_micros, operations));
    replica.applied_block = block;

    assert_eq!(replica.history.find_operations(&ids, block).unwrap(), expected);
    replica.complete_maintenance().unwrap();
    assert_eq!(replica.list_files(".index").len(), 1);
    assert_eq!(replica.history.find_operations(&ids, block).unwrap(), expected);
    assert_eq!(replica.history.find_operations(&ids[..2], block).unwrap(), expected[..1]);
}

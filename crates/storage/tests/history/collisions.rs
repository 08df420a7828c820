//! IDs that collide under the fixed hash of stored IDs: by a caller's choice, or as one family.

use mergeledger_storage::HistoryOptions;
use mergeledger_types::*;
use proptest::prelude::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::archive::{archive_history, delete_segments};
use crate::chain::{Chain, IdKind, list_records};
use crate::replica::{Replica, generate_options};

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

/// Checks that each lookup either finds a whole family, or reports it as unresolved.
fn verify_families(replica: &Replica, chain: &Chain, parent_count: u128) {
    let ids = Vec::from_iter((0..=parent_count).map(|it| PaymentId(it).derive_family_id()));
    let mut records = Vec::from_iter(chain.blocks.iter().flat_map(list_records));
    records.sort_by_key(|record| record.operation.id);
    for (ids, first_block) in [(&ids[..], 1), (&ids[..1], 1), (&ids[..], 11)] {
        let blocks = BlockNumber(first_block)..=chain.get_last_block();
        let mut expected = Vec::new();
        for (position, &id) in (0..).zip(ids) {
            let members = records.iter().filter(|record| {
                record.operation.id.to_lookup_id() == id
                    && blocks.contains(&record.outcome.get_block())
            });
            expected.extend(members.map(|record| (position, record.clone())));
        }
        let history = &replica.history;
        assert_eq!(history.find_operations_in_range(ids, blocks.clone()).unwrap(), expected);
        let local_lookup = history.find_local_operations(ids, blocks.clone()).unwrap();
        for mut lookup in [history.find_operations_in_memory(ids, blocks), local_lookup] {
            let is_resolved = |hit: &(u32, _)| !lookup.unresolved_positions.contains(&hit.0);
            lookup.stored.retain(is_resolved);
            assert_eq!(
                lookup.stored,
                Vec::from_iter(expected.iter().filter(|hit| is_resolved(hit)).cloned())
            );
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    /// A block with one family has a dense range, and one with several has index entries.
    #[test]
    fn family_id_finds_every_settlement_wherever_it_is_stored(
        seed: u64,
        options in generate_options(),
    ) {
        const PARENT_COUNT: u128 = 40;
        let (mut chain, mut replica) = (Chain::new(seed), Replica::new(seed, options));
        let [single, mixed] = [1, PARENT_COUNT].map(|parent_count| IdKind::Settlement { parent_count });
        let shapes: [(_, &[_]); 4] =
            [(200, &[single]), (3, &[mixed]), (0, &[]), (150, &[mixed, single, IdKind::TimeOrdered])];
        for (operation_count, kinds) in shapes.into_iter().cycle().take(20) {
            chain.push_block(operation_count, kinds);
            replica.apply_next_block(&chain).unwrap();
        }
        verify_families(&replica, &chain, PARENT_COUNT);
        replica.write_checkpoint().unwrap();
        replica.complete_maintenance().unwrap();
        verify_families(&replica, &chain, PARENT_COUNT);
        replica.restart().unwrap();
        prop_assert_eq!(replica.run_scrub_pass(), Vec::<String>::new());
        delete_segments(&replica, archive_history([&replica, &replica], 5000)).unwrap();
        verify_families(&replica, &chain, PARENT_COUNT);
        replica.verify_lookups(&chain).unwrap();
    }
}

//! The lookups of settlements: by ID, by parent, and what they read.

use mergeledger_storage::*;
use mergeledger_types::*;
use proptest::prelude::*;

use crate::archive::{LINEAGE, archive_history, complete_index, delete_segments};
use crate::chain::{Chain, IdKind, list_ids, list_records};
use crate::replica::{Replica, TINY_OPTIONS, generate_options};

const PARENT: PaymentId = PaymentId(0);
const ONE_PARENT: IdKind = IdKind::Settlement { parent_count: 1, refusal_percent: 30 };
const REFUSALS: IdKind = IdKind::Settlement { parent_count: 1, refusal_percent: 100 };
const UNCACHED_OPTIONS: HistoryOptions = HistoryOptions {
    segment_bytes: 12 << 10,
    cache_bytes: 0,
    recent_file_bytes: 0,
    ..TINY_OPTIONS
};

fn list_settlements(chain: &Chain, parent: PaymentId, first_block: u64) -> Vec<StoredOperation> {
    let blocks = chain.blocks.iter().filter(|block| block.block.0 >= first_block);
    let mut records = Vec::from_iter(blocks.flat_map(list_records));
    records.retain(|it| it.to_view().body.get_settlement().is_some_and(|it| it.parent == parent));
    records.sort_by_key(SettlementPosition::from_record);
    records
}

fn select_records(mut records: Vec<StoredOperation>, target: LookupTarget) -> Vec<StoredOperation> {
    if let LookupTarget::Settlements(range, _) = target {
        records.retain(|it| Some(SettlementPosition::from_record(it)) > range.cursor);
        records.truncate(range.limit as usize);
        return records;
    }
    records.into_iter().rfind(|it| it.outcome.get_refusal().is_none()).into_iter().collect()
}

/// Checks that each lookup either finds exactly its target, or reports the parent as unresolved.
fn verify_parents(replica: &Replica, chain: &Chain, parent_count: u128) {
    let ids = Vec::from_iter((0..=parent_count).map(PaymentId));
    let records = list_settlements(chain, PARENT, 1);
    let cursor = Some(SettlementPosition::from_record(&records[records.len() / 2]));
    let ranges = [(None, u32::MAX), (None, 3), (cursor, 70)]
        .map(|(cursor, limit)| LookupTarget::Settlements(SettlementRange { cursor, limit }, None));
    for target in ranges.into_iter().chain([LookupTarget::LastCommit]) {
        for (ids, first_block) in [(&ids[..], 1), (&ids[..1], 1), (&ids[..], 11)] {
            let blocks = BlockNumber(first_block)..=chain.get_last_block();
            let mut expected = Vec::new();
            for (position, &id) in (0..).zip(ids) {
                let records = select_records(list_settlements(chain, id, first_block), target);
                expected.extend(records.into_iter().map(|record| (position, record)));
            }
            let (history, lookup) = (&replica.history, Lookup { ids, target });
            assert_eq!(history.find_operations_in_range(lookup, blocks.clone()).unwrap(), expected);
            let local_result = history.find_local_operations(lookup, blocks.clone()).unwrap();
            for mut result in [history.find_operations_in_memory(lookup, blocks), local_result] {
                let is_resolved = |hit: &(u32, _)| !result.unresolved_positions.contains(&hit.0);
                result.stored.retain(is_resolved);
                let expected = expected.iter().filter(|hit| is_resolved(hit));
                assert_eq!(result.stored, Vec::from_iter(expected.cloned()));
            }
        }
    }
    replica.verify_lookups(chain).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn parent_finds_its_settlements_wherever_they_are_stored(
        seed: u64,
        options in generate_options(),
    ) {
        const PARENT_COUNT: u128 = 20;
        let (mut chain, mut replica) = (Chain::new(seed), Replica::new(seed, options));
        let mixed = IdKind::Settlement { parent_count: PARENT_COUNT, refusal_percent: 50 };
        let shapes: [(_, &[_]); 5] = [
            (200, &[ONE_PARENT]),
            (3, &[mixed]),
            (0, &[]),
            (150, &[mixed, ONE_PARENT, IdKind::TimeOrdered]),
            (5, &[REFUSALS]),
        ];
        for (operation_count, kinds) in shapes.into_iter().cycle().take(20) {
            chain.push_block(operation_count, kinds);
            replica.apply_next_block(&chain).unwrap();
        }
        verify_parents(&replica, &chain, PARENT_COUNT);
        replica.write_checkpoint().unwrap();
        replica.complete_maintenance().unwrap();
        verify_parents(&replica, &chain, PARENT_COUNT);
        replica.restart().unwrap();
        prop_assert_eq!(replica.run_scrub_pass(), Vec::<String>::new());
        delete_segments(&replica, archive_history([&replica, &replica], 5000)).unwrap();
        verify_parents(&replica, &chain, PARENT_COUNT);

        for name in replica.list_files(".index") {
            replica.disk.remove_file(&name).unwrap();
        }
        replica.disk.sync_directory().unwrap();
        replica.restart().unwrap();
        complete_index(&replica);
        verify_parents(&replica, &chain, PARENT_COUNT);
    }
}

#[test]
fn id_of_a_family_finds_no_settlement() {
    let mut chain = Chain::new(1);
    chain.push_block(1_000, &[ONE_PARENT]);
    let replica = Replica::create_at_block(&chain, 1, TINY_OPTIONS);
    let ids = [PARENT.derive_family_id(); 10];
    assert_eq!(replica.history.find_operations(&ids, BlockNumber(1)).unwrap(), []);
}

/// Returns the disk operations of the lookups of a new key, the last commit, and a first page.
fn count_reads(block_count: u64) -> [u64; 3] {
    let mut chain = Chain::new(1);
    for kind in [ONE_PARENT, REFUSALS] {
        (0..block_count).for_each(|_| _ = chain.push_block(100, &[kind]));
    }
    let options = HistoryOptions { index_merge_run_count: 2, ..UNCACHED_OPTIONS };
    let replica = Replica::create_at_block(&chain, 2 * block_count, options);
    replica.complete_maintenance().unwrap();
    let page = LookupTarget::Settlements(SettlementRange { cursor: None, limit: 10 }, None);
    let new_id = PARENT.derive_settlement_id(PaymentId(1));
    [(new_id, LookupTarget::Record), (PARENT, LookupTarget::LastCommit), (PARENT, page)].map(
        |(id, target)| {
            let (lookup, start_count) =
                (Lookup { ids: &[id], target }, replica.disk.get_operation_count());
            let blocks = BlockNumber(1)..=replica.applied_block;
            replica.history.find_operations_in_range(lookup, blocks).unwrap();
            replica.disk.get_operation_count() - start_count
        },
    )
}

#[test]
fn lookups_read_far_fewer_pages_than_the_family_has_blocks() {
    let read_counts = count_reads(256);
    assert!(read_counts.iter().all(|&count| count < 128), "read_counts is {read_counts:?}");
}

/// Returns a chain of one parent's settlements, and a replica that has deleted most of them.
fn create_replica_with_deleted_family() -> (Chain, Replica) {
    let mut chain = Chain::new(1);
    (0..40).for_each(|_| _ = chain.push_block(70, &[ONE_PARENT]));
    let replica = Replica::create_at_block(&chain, 40, UNCACHED_OPTIONS);
    delete_segments(&replica, archive_history([&replica, &replica], 1500)).unwrap();
    assert!(replica.history.get_first_local_block() > BlockNumber(20));
    (chain, replica)
}

#[test]
fn new_key_and_local_last_commit_need_no_archive() {
    let (chain, replica) = create_replica_with_deleted_family();
    let blocks = BlockNumber(1)..=chain.get_last_block();
    let ids = [PARENT.derive_settlement_id(PaymentId(1)), list_ids(&chain.blocks[0])[0]];
    let result = replica.history.find_local_operations(&ids, blocks.clone()).unwrap();
    assert_eq!((result.stored, result.unresolved_positions), (vec![], vec![1]));

    let lookup = Lookup { ids: &[PARENT], target: LookupTarget::LastCommit };
    let result = replica.history.find_local_operations(lookup, blocks).unwrap();
    assert_eq!((result.stored.len(), result.unresolved_positions), (1, vec![]));
}

#[test]
fn lost_object_blocks_only_its_keys_and_the_states_that_it_may_have() {
    for uses_saved_ids in [false, true] {
        let (chain, mut replica) = create_replica_with_deleted_family();
        let archive = replica.archive.clone();
        let id: HistoryObjectId = archive.list_objects()[3].parse().unwrap();
        let last_block = HistoryObject::read_header(&archive, id).unwrap().last_block;
        create_archive_marker(&archive, LINEAGE).unwrap();
        archive.replace_object(&id.format_name(), None);
        if uses_saved_ids {
            let records = chain.blocks.iter().flat_map(list_records);
            let rows = Vec::from_iter(records.map(|it| (it.operation.id, it.outcome.get_block())));
            declare_blocks_lost(&archive, id, last_block, BlockNumber(0), Some(&rows)).unwrap();
            for name in replica.list_files(".index") {
                replica.disk.remove_file(&name).unwrap();
            }
            replica.disk.sync_directory().unwrap();
            replica.restart().unwrap();
            complete_index(&replica);
        }
        let list_unresolved = |lookup: Lookup, last_block| {
            let result =
                replica.history.find_intact_operations(lookup, BlockNumber(1)..=last_block);
            result.unwrap().0.unresolved_positions
        };
        let ids =
            [PARENT.derive_settlement_id(PaymentId(1)), list_ids(chain.get_block(last_block))[0]];
        assert_eq!(list_unresolved((&ids).into(), chain.get_last_block()), [1]);
        let last_commit = Lookup { ids: &[PARENT], target: LookupTarget::LastCommit };
        assert_eq!(list_unresolved(last_commit, last_block), [0], "an older commit is no answer");
        assert_eq!(list_unresolved(last_commit, last_block + 1), [0; 0]);
    }
}

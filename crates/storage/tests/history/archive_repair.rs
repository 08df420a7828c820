//! Repairs of the archive, and blocks that nothing can repair.

use std::collections::BTreeSet;
use std::{io, ops::Range};

use bytes::Bytes;
use mergeledger_protocol::archive::{ArchivePosition, ShardBlocks};
use mergeledger_storage::*;
use mergeledger_types::{BlockNumber, PaymentId};
use proptest::prelude::*;

use crate::archive::*;
use crate::chain::{Chain, list_ids};
use crate::replica::{Replica, SHARD, TINY_OPTIONS, generate_options};
use crate::snapshot::transfer_snapshot;

/// Returns the errors of the losses that no operator has declared.
fn run_scrub_pass(replica: &Replica, end: ArchivePosition) -> Result<Vec<String>, StorageError> {
    let (mut position, mut losses) = (ChainPosition::from(ChainCursor::default()), Vec::new());
    while position.block <= end.object_block {
        let check = replica.history.check_archive_link(create_deletion(end).chain, position)?;
        if let LinkState::Lost(error) = check.state {
            losses.push(error.to_string());
        }
        position = check.next_cursor.into();
    }
    Ok(losses)
}

fn create_new_replica(source: &Replica) -> Replica {
    let mut target = create_sibling(source, 1, TINY_OPTIONS);
    transfer_snapshot(source, &mut target).unwrap();
    target
}

fn list_history_objects(archive: &MemoryObjectStore) -> Vec<String> {
    archive.list_object_names(&format!("{LINEAGE}/history")).unwrap()
}

fn list_block_ids(chain: &Chain) -> Vec<(PaymentId, BlockNumber)> {
    let blocks = chain.blocks.iter();
    blocks.flat_map(|it| list_ids(it).into_iter().map(|id| (id, it.block))).collect()
}

/// Follows the chain, as a restore does.
fn list_archived_ids(archive: &dyn ObjectStore, end: ArchivePosition) -> Vec<PaymentId> {
    let walker = ChainWalker::open(archive, (SHARD, create_deletion(end).chain), &[], &[]).unwrap();
    let blocks = walker.into_blocks(ChainCursor::default(), BlockNumber(1)..=end.block);
    blocks.flat_map(|block| list_ids(&block.unwrap())).collect()
}

/// Panics if a stored ID is reported as new. Returns the blocks of the unresolved ones.
fn list_unresolved_blocks(replica: &Replica, chain: &Chain) -> Vec<BlockNumber> {
    let (ids, blocks): (Vec<_>, Vec<_>) = list_block_ids(chain).into_iter().unzip();
    let range = BlockNumber(1)..=chain.get_last_block();
    let (lookup, _) = replica.history.find_intact_operations(&ids, range).unwrap();
    assert_eq!(lookup.stored.len() + lookup.unresolved_positions.len(), ids.len());
    lookup.unresolved_positions.iter().map(|&position| blocks[position as usize]).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10))]

    #[test]
    fn replica_with_another_encoding_repairs_any_set_of_objects(
        seed: u64,
        options in [generate_options(), generate_options()],
        object_bytes in 1..20_000_u64,
        faults in prop::collection::vec(0..3, 1..20),
    ) {
        let (chain, [holder, other], recorded) = create_differing_replicas(seed, options, object_bytes);
        delete_segments(&other, recorded).unwrap();
        for (name, fault) in list_history_objects(&holder.archive).iter().zip(faults.iter().cycle()) {
            match fault {
                0 => drop(holder.archive.replace_object(name, None)),
                1 => corrupt_last_byte(&holder.archive, name),
                _ => {}
            }
        }
        create_archive_marker(&holder.archive, LINEAGE).unwrap();
        prop_assert_eq!(run_scrub_pass(&holder, recorded).unwrap(), [""; 0]);
        delete_segments(&holder, recorded).unwrap();
        for replica in [create_new_replica(&holder), create_new_replica(&other), holder, other] {
            complete_index(&replica);
            replica.verify_history(&chain).unwrap();
        }
    }

    #[test]
    fn id_list_of_a_replica_with_another_encoding_makes_no_id_new(
        seed: u64,
        object_bytes in 1..20_000_u64,
        is_reversed: bool,
    ) {
        let (chain, mut replicas, recorded) = create_differing_replicas(seed, [TINY_OPTIONS; 2], object_bytes);
        replicas.rotate_left(is_reversed.into());
        replicas.iter().for_each(|replica| delete_segments(replica, recorded).unwrap());
        let (mut target, archive) = (create_new_replica(&replicas[0]), &replicas[0].archive);
        let remove_object = |name: String| (archive.replace_object(&name, None), name);
        let originals = Vec::from_iter(archive.list_objects().into_iter().map(remove_object));
        create_archive_marker(archive, LINEAGE).unwrap();
        prop_assert_eq!(run_scrub_pass(&replicas[1], recorded).unwrap().len(), 1);
        complete_index(&target);
        target.disk.crash();
        target.restart().unwrap();
        complete_index(&target);
        prop_assert!(!list_unresolved_blocks(&target, &chain).is_empty());
        originals.into_iter().for_each(|(bytes, name)| _ = archive.replace_object(&name, bytes));
        target.verify_history(&chain).unwrap();
    }
}

#[test]
fn scrub_writes_a_corrupt_or_missing_object_again_where_the_marker_exists() {
    let (_, replica, recorded) = create_archived_replica(&MIXED_IDS);
    let names = replica.archive.list_objects();
    let first_object = replica.archive.replace_object(&names[0], None);
    let message = run_scrub_pass(&replica, recorded).unwrap_err().to_string();
    assert!(message.contains("/archive-marker is unavailable"), "{message}");
    assert_eq!(replica.archive.list_objects(), names[1..]);
    replica.archive.replace_object(&names[0], first_object);
    create_archive_marker(&replica.archive, LINEAGE).unwrap();
    let remove_object =
        |archive: &MemoryObjectStore, name: &str| _ = archive.replace_object(name, None);
    for name in &list_history_objects(&replica.archive) {
        let original = replica.archive.read_object(name).unwrap();
        for apply_fault in [corrupt_last_byte, remove_object] {
            apply_fault(&replica.archive, name);
            assert_eq!(run_scrub_pass(&replica, recorded).unwrap(), [""; 0]);
            assert_eq!(replica.archive.read_object(name).unwrap(), original);
        }
    }
}

#[test]
fn scrub_reports_each_lost_object_of_deleted_blocks() {
    let (_, replica, recorded) = create_archived_replica(&MIXED_IDS);
    let names = replica.archive.list_objects();
    create_archive_marker(&replica.archive, LINEAGE).unwrap();
    delete_segments(&replica, recorded).unwrap();
    replica.archive.replace_object(&names[0], None);
    corrupt_last_byte(&replica.archive, &names[2]);
    let losses = run_scrub_pass(&replica, recorded).unwrap();
    assert!(
        losses[0].starts_with(&format!("archive object {} is missing", names[0])),
        "{losses:?}"
    );
    assert!(
        losses[1].starts_with(&format!("archive object {} is corrupt", names[2])),
        "{losses:?}"
    );
}

#[test]
fn delayed_upload_in_place_of_a_lost_object_leaves_its_blocks_readable() {
    for lost_count in [1, 2] {
        let (chain, holder, recorded) = create_archived_replica(&MIXED_IDS);
        let (other, archive) = (create_new_replica(&holder), &holder.archive);
        delete_segments(&other, recorded).unwrap();
        let names = archive.list_objects();
        names[..lost_count].iter().for_each(|name| _ = archive.replace_object(name, None));
        let second_id: HistoryObjectId = names[1].parse().unwrap();
        let task = create_task(ArchivePosition::default(), second_id.first_block, u64::MAX);
        holder.history.advance_archive(archive, task).unwrap();
        create_archive_marker(archive, LINEAGE).unwrap();
        delete_segments(&holder, recorded).unwrap();
        [holder, other].iter().for_each(|replica| replica.verify_history(&chain).unwrap());
    }
}

#[test]
fn delayed_upload_beyond_a_replacement_leaves_the_chain_complete() {
    let (chain, holder, recorded) = create_archived_replica(&MIXED_IDS);
    let archive = &holder.archive;
    let names = archive.list_objects();
    let third_id: HistoryObjectId = names[2].parse().unwrap();
    let expected_ids = list_archived_ids(archive, recorded);
    assert_eq!(expected_ids.len(), list_block_ids(&chain).len());
    names[..2].iter().for_each(|name| _ = archive.replace_object(name, None));
    let task = create_task(ArchivePosition::default(), third_id.first_block, u64::MAX);
    holder.history.advance_archive(archive, task).unwrap();
    let delayed_object = archive.replace_object(&names[0], None);
    create_archive_marker(archive, LINEAGE).unwrap();
    assert_eq!(run_scrub_pass(&holder, recorded).unwrap(), [""; 0]);
    archive.replace_object(&names[0], delayed_object);
    assert_eq!(list_archived_ids(archive, recorded), expected_ids);
}

/// The upload takes the name of the first lost object, before or after the repair.
fn check_delayed_upload(lost_indices: Range<usize>, block_count: u64, is_after_repair: bool) {
    let (chain, holder, recorded) = create_archived_replica(&MIXED_IDS);
    let (archive, names) = (&holder.archive, holder.archive.list_objects());
    let (expected_ids, lost_names) = (list_archived_ids(archive, recorded), &names[lost_indices]);
    let id: HistoryObjectId = lost_names[0].parse().unwrap();
    let object_hash = HistoryObject::read_header(archive, id).unwrap().previous_hash;
    let block = id.first_block.saturating_sub(1);
    let base = ArchivePosition { block, object_block: block, object_hash };
    lost_names.iter().for_each(|name| _ = archive.replace_object(name, None));
    create_archive_marker(archive, LINEAGE).unwrap();
    let task = create_task(base, block + block_count, u64::MAX);
    holder.history.advance_archive(archive, task).unwrap().unwrap();
    let delayed_object = is_after_repair.then(|| archive.replace_object(&lost_names[0], None));
    assert_eq!(run_scrub_pass(&holder, recorded).unwrap(), [""; 0]);
    if let Some(bytes) = delayed_object.flatten() {
        // It fails if the repair has written the original object again.
        _ = archive.create_object(&lost_names[0], bytes);
    }
    assert_eq!(list_archived_ids(archive, recorded), expected_ids);
    delete_segments(&holder, recorded).unwrap();
    assert_eq!(list_archived_ids(archive, recorded), expected_ids);
    for replica in [create_new_replica(&holder), holder] {
        complete_index(&replica);
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn delayed_upload_of_any_length_under_a_lost_name_leaves_the_chain_complete() {
    let object_count = list_history_objects(&create_archived_replica(&MIXED_IDS).1.archive).len();
    for lost_indices in [0..1, 0..2, 3..6, object_count - 2..object_count] {
        for block_count in 1..=10 {
            check_delayed_upload(lost_indices.clone(), block_count, false);
            check_delayed_upload(lost_indices.clone(), block_count, true);
        }
    }
}

#[test]
fn loss_that_no_replica_can_list_is_declared_only_with_saved_ids() {
    let (chain, source, recorded) = create_archived_replica(&MIXED_IDS);
    delete_segments(&source, recorded).unwrap();
    let (target, archive) = (create_new_replica(&source), &source.archive);
    let id: HistoryObjectId = archive.list_objects()[3].parse().unwrap();
    let last_block = HistoryObject::read_header(archive, id).unwrap().last_block;
    create_archive_marker(archive, LINEAGE).unwrap();
    archive.replace_object(&id.format_name(), None);
    assert!((0..9).any(|_| target.history.index_archived_blocks().is_err()));
    assert_eq!(run_scrub_pass(&target, recorded).unwrap().len(), 1);

    let saved_ids = list_block_ids(&chain);
    let result = declare_blocks_lost(archive, id, last_block, BlockNumber(0), None);
    assert!(matches!(result, Err(DeclarationError::UnknownIds { .. })), "{result:?}");
    let result = declare_blocks_lost(archive, id, last_block + 1, BlockNumber(0), Some(&saved_ids));
    assert!(matches!(result, Err(DeclarationError::IntactBlock(_))), "{result:?}");
    let declare_loss =
        |ids: &[_]| declare_blocks_lost(archive, id, last_block, BlockNumber(0), Some(ids));
    let names = archive.list_objects();
    let index = saved_ids.iter().position(|(_, block)| *block >= id.first_block).unwrap();
    let (lost_id, block) = saved_ids[index];
    for rows in
        [&[][..], &[(PaymentId(1), block)], &[(lost_id, block + 1)], &[saved_ids[index + 1]]]
    {
        let result = declare_loss(&[&saved_ids[..index], rows, &saved_ids[index + 1..]].concat());
        assert!(matches!(result, Err(DeclarationError::WrongIds { .. })), "{result:?}");
    }
    // Releases up to 0.4.0 wrote no ID digests.
    let digest_name = names.iter().filter(|name| name.contains("/id-digests/")).nth(3).unwrap();
    let digest = archive.replace_object(digest_name, None);
    let result = declare_loss(&saved_ids);
    assert!(matches!(result, Err(DeclarationError::UnverifiableIds { .. })), "{result:?}");
    archive.replace_object(digest_name, digest);
    assert_eq!(archive.list_objects(), names);
    declare_loss(&saved_ids.repeat(2)).unwrap();
    complete_index(&target);
    assert_eq!(run_scrub_pass(&target, recorded).unwrap(), [""; 0]);
    let mut lost_blocks = Vec::from_iter(saved_ids.iter().map(|(_, block)| *block));
    lost_blocks.retain(|block| (id.first_block..=last_block).contains(block));
    assert_eq!(list_unresolved_blocks(&target, &chain), lost_blocks);
}

/// Fails each read of an ID list, as a directory archive does after `EIO`.
struct UnreadableIdLists<'a>(&'a MemoryObjectStore);

impl ObjectStore for UnreadableIdLists<'_> {
    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.create_object(name, bytes)
    }

    fn overwrite_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.overwrite_object(name, bytes)
    }

    fn read_object(&self, name: &str) -> io::Result<Bytes> {
        if name.ends_with(".ids") {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.0.read_object(name)
    }

    fn read_object_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.0.read_object_range(name, range)
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.0.delete_object(name)
    }

    fn list_object_names(&self, directory: &str) -> io::Result<Vec<String>> {
        self.0.list_object_names(directory)
    }
}

#[test]
fn declaration_does_not_overwrite_an_id_list_whose_read_fails() {
    let (_, replica, recorded) = create_archived_replica(&MIXED_IDS);
    delete_segments(&replica, recorded).unwrap();
    let archive = &replica.archive;
    let id: HistoryObjectId = archive.list_objects()[3].parse().unwrap();
    let last_block = HistoryObject::read_header(archive, id).unwrap().last_block;
    create_archive_marker(archive, LINEAGE).unwrap();
    archive.replace_object(&id.format_name(), None);
    assert_eq!(run_scrub_pass(&replica, recorded).unwrap().len(), 1);
    let name = archive.list_objects().into_iter().find(|name| name.ends_with(".ids")).unwrap();
    let complete_list = archive.read_object(&name).unwrap();

    let declare_loss = |archive: &dyn ObjectStore| {
        declare_blocks_lost(archive, id, last_block, BlockNumber(0), Some(&[]))
    };
    let result = declare_loss(&UnreadableIdLists(archive));
    assert_eq!(archive.read_object(&name).unwrap(), complete_list);
    assert!(result.unwrap_err().to_string().contains(".ids is unavailable"));
    declare_loss(archive).unwrap();
    assert_eq!(archive.read_object(&name).unwrap(), complete_list);
}

/// Like the entry of a declared loss, that of a replacement has no hash, and spans several objects.
#[test]
fn objects_that_are_put_back_serve_a_catalog_entry_without_a_hash() {
    let (chain, replica, recorded) = create_archived_replica(&MIXED_IDS);
    let (archive, names) = (&replica.archive, replica.archive.list_objects());
    let originals = Vec::from_iter(names[..3].iter().map(|it| archive.replace_object(it, None)));
    create_archive_marker(archive, LINEAGE).unwrap();
    delete_segments(&replica, recorded).unwrap();
    let replacements = archive.list_objects().into_iter().filter(|it| it.ends_with(".blocks"));
    assert!(replacements.filter_map(|name| archive.replace_object(&name, None)).count() > 0);

    let mut unresolved_count = list_unresolved_blocks(&replica, &chain).len();
    for (name, bytes) in names.iter().zip(originals).rev() {
        archive.replace_object(name, bytes);
        let count = list_unresolved_blocks(&replica, &chain).len();
        assert!(count < unresolved_count, "{name} has resolved none of {count} IDs");
        unresolved_count = count;
    }
    replica.verify_history(&chain).unwrap();
}

/// Release 0.3.0 accepted a declaration of any range, and a node may repair a declared object.
#[test]
fn walk_reads_the_intact_objects_of_a_declared_range() {
    let (chain, replica, recorded) = create_archived_replica(&MIXED_IDS);
    let archive = &replica.archive;
    let id: HistoryObjectId = archive.list_objects()[3].parse().unwrap();
    let lost_blocks = id.first_block..=HistoryObject::read_header(archive, id).unwrap().last_block;
    archive.replace_object(&id.format_name(), None);
    declare_blocks_lost(
        archive,
        id,
        *lost_blocks.end(),
        recorded.block,
        Some(&list_block_ids(&chain)),
    )
    .unwrap();
    let (first_block, last_block) = (id.first_block, recorded.block + 100);
    let losses = [ShardBlocks { lineage: LINEAGE, shard: SHARD, first_block, last_block }];
    let walker = ChainWalker::open(archive, (SHARD, create_deletion(recorded).chain), &[], &losses);
    let blocks = walker.unwrap().into_blocks(ChainCursor::default(), BlockNumber(1)..=last_block);
    let ids = Vec::from_iter(blocks.flat_map(|block| list_ids(&block.unwrap())));
    let kept_ids = list_block_ids(&chain).into_iter().filter(|it| !lost_blocks.contains(&it.1));
    assert_eq!(BTreeSet::from_iter(ids), BTreeSet::from_iter(kept_ids.map(|it| it.0)));
}

#[test]
fn id_filters_are_rebuilt_if_corrupt_and_removed_once_their_ids_are_old() {
    let (chain, mut replica, recorded) = create_archived_replica(&MIXED_IDS);
    let time_micros = chain.get_block(BlockNumber(40)).timestamp_micros;
    let task = DeletionTask { time_micros, ..create_deletion(recorded) };
    while replica.history.delete_oldest_segment(&task).unwrap() > 0 {}
    let new_ids = Vec::from_iter(list_block_ids(&chain).iter().map(|(id, _)| PaymentId(id.0 + 1)));
    let needs_archive = |replica: &Replica| {
        let lookup =
            replica.history.find_local_operations(&new_ids, BlockNumber(1)..=BlockNumber(40));
        replica.verify_history(&chain).unwrap();
        !lookup.unwrap().unresolved_positions.is_empty()
    };
    assert!(!needs_archive(&replica));
    replica.list_files(".filter").iter().for_each(|name| replica.disk.corrupt_byte(name, 0));
    replica.restart().unwrap();
    assert!(needs_archive(&replica));
    while replica.history.update_id_filters(time_micros).unwrap() {}
    assert!(!needs_archive(&replica) && !replica.history.has_corrupt_file());
    replica.history.update_id_filters(time_micros + 121_000_000).unwrap();
    assert_eq!(replica.list_files(".filter"), [""; 0]);
}

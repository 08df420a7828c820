//! Files with valid names and checksums that another replica has written.

use std::{ops::RangeInclusive, sync::Arc};

use mergeledger_storage::*;
use mergeledger_types::BlockNumber;

use crate::archive::{MIXED_IDS, complete_index, create_archived_replica, create_deletion};
use crate::chain::{Chain, IdKind, list_ids};
use crate::migration::{FileNaming, convert_files};
use crate::replica::{GROWING_OPTIONS, OWN_FILES_NAME, Replica, SHARD, TINY_OPTIONS};

const LAST_BLOCK: u64 = 12;

/// All such chains have the same block times and sizes.
fn generate_chain(seed: u64) -> Chain {
    let mut chain = Chain::new(seed);
    (0..LAST_BLOCK).for_each(|_| _ = chain.push_block(50, &[IdKind::Random]));
    chain
}

/// Returns the names of the copies.
fn copy_files(source: &Replica, target: &Replica, suffix: &str) -> Vec<String> {
    let names = source.list_files(suffix);
    assert_ne!(names, [""; 0], "no file ends with {suffix}");
    names.iter().for_each(|name| target.disk.replace_files(name, &source.disk));
    names
}

fn remove_files(replica: &Replica, suffix: &str) {
    replica.list_files(suffix).iter().for_each(|name| replica.disk.remove_file(name).unwrap());
}

fn assert_quarantined(replica: &Replica, names: &[String]) {
    for name in names {
        assert_eq!(replica.disk.list_files(&format!("quarantine-{name}")).unwrap().len(), 1);
    }
}

/// independent-2. The other history continues a copy of this replica's directory.
#[test]
fn files_of_another_history_are_quarantined_and_repaired() {
    let (chain, mut foreign_chain) = (generate_chain(3), generate_chain(4));
    foreign_chain.blocks[..2].clone_from_slice(&chain.blocks[..2]);
    let sibling = Replica::create_at_block(&chain, LAST_BLOCK, TINY_OPTIONS);
    for suffixes in [&[".index"][..], &[".segment"], &[".index", ".segment"]] {
        for keeps_own_files in [false, true] {
            let mut replica = Replica::create_at_block(&chain, 2, GROWING_OPTIONS);
            let mut foreign =
                Replica::open(replica.disk.create_deep_copy(), GROWING_OPTIONS).unwrap();
            for (replica, chain) in [(&mut replica, &chain), (&mut foreign, &foreign_chain)] {
                replica.apply_through(chain, chain.get_last_block()).unwrap();
                replica.write_checkpoint().unwrap();
            }
            let mut names = Vec::new();
            for suffix in suffixes {
                if !keeps_own_files {
                    remove_files(&replica, suffix);
                }
                names.extend(copy_files(&foreign, &replica, suffix));
            }
            replica.restart().unwrap();
            replica.verify_history(&chain).unwrap();
            let lacks_segments = !keeps_own_files && suffixes.contains(&".segment");
            assert_eq!(replica.history.is_repair_due(), lacks_segments);
            replica.repair_from(&sibling).unwrap();
            assert_eq!(replica.applied_block, chain.get_last_block());
            replica.verify_history(&chain).unwrap();
            assert_quarantined(&replica, &names);
        }
    }
}

fn replace_history_files(replica: &Replica, foreign: &Replica) {
    for suffix in [".index", ".segment"] {
        remove_files(replica, suffix);
        copy_files(foreign, replica, suffix);
    }
    replica.disk.replace_files(OWN_FILES_NAME, &foreign.disk);
}

const LIST_FAULTS: [fn(&Replica, &Replica); 3] = [
    |replica, foreign| replica.disk.replace_files(OWN_FILES_NAME, &foreign.disk),
    |replica, _| replica.disk.remove_file(OWN_FILES_NAME).unwrap(),
    |replica, _| replica.disk.corrupt_byte(OWN_FILES_NAME, 0),
];

/// Replaces those files of `replica` that end with `suffix`, and start in `blocks`.
fn replace_files(replica: &Replica, foreign: &Replica, suffix: &str, blocks: &RangeInclusive<u64>) {
    let is_selected =
        |name: &&String| blocks.contains(&name.split('-').nth(2).unwrap().parse().unwrap());
    for name in replica.list_files(suffix).iter().filter(is_selected) {
        replica.disk.remove_file(name).unwrap();
    }
    for name in foreign.list_files(suffix).iter().filter(is_selected) {
        replica.disk.replace_files(name, &foreign.disk);
    }
}

/// independent-2. Only a segment with the checkpoint's last block may cause a refusal.
#[test]
fn foreign_files_are_not_used_without_the_replicas_list() {
    let (chain, foreign_chain) = (generate_chain(3), generate_chain(4));
    let sibling = Replica::create_at_block(&chain, LAST_BLOCK, TINY_OPTIONS);
    let foreign = Replica::create_at_block(&foreign_chain, LAST_BLOCK, TINY_OPTIONS);
    for inject_fault in LIST_FAULTS {
        for suffixes in [&[".index"][..], &[".segment"], &[".index", ".segment"]] {
            for blocks in [1..=3, 4..=6, 1..=LAST_BLOCK] {
                for checkpoint_block in [1, 5, LAST_BLOCK] {
                    let mut replica =
                        Replica::create_at_block(&chain, checkpoint_block, TINY_OPTIONS);
                    replica.apply_through(&chain, chain.get_last_block()).unwrap();
                    suffixes.iter().for_each(|it| replace_files(&replica, &foreign, it, &blocks));
                    inject_fault(&replica, &foreign);
                    match replica.restart().and_then(|()| replica.repair_from(&sibling)) {
                        Ok(()) => {
                            assert_eq!(replica.applied_block, BlockNumber(checkpoint_block));
                            replica.apply_through(&chain, chain.get_last_block()).unwrap();
                            replica.verify_history(&chain).unwrap();
                        }
                        Err(StorageError::ForeignHistory { block, .. }) => {
                            assert!(suffixes.contains(&".segment") && blocks.contains(&block.0));
                            let result = replica.restart();
                            assert!(matches!(result, Err(StorageError::ForeignHistory { .. })));
                        }
                        Err(error) => panic!("{error}"),
                    }
                }
            }
        }
    }
}

#[test]
fn foreign_catalog_is_not_used_with_its_list() {
    let (_, foreign, recorded) = create_archived_replica(&MIXED_IDS);
    while foreign.history.delete_oldest_segment(&create_deletion(recorded)).unwrap() > 0 {}
    let chain = generate_chain(3);
    let mut replica = Replica::create_at_block(&chain, LAST_BLOCK, TINY_OPTIONS);
    let names = copy_files(&foreign, &replica, ".catalog");
    replica.disk.replace_files(OWN_FILES_NAME, &foreign.disk);
    replica.restart().unwrap();
    assert_quarantined(&replica, &names);
    replica.verify_history(&chain).unwrap();
}

#[test]
fn sibling_does_not_fill_the_gap_before_a_foreign_checkpoint() {
    let sibling = Replica::create_at_block(&generate_chain(3), LAST_BLOCK, TINY_OPTIONS);
    let mut replica = Replica::create_at_block(&generate_chain(4), LAST_BLOCK, TINY_OPTIONS);
    replica.list_files(".segment")[3..].iter().for_each(|it| replica.disk.remove_file(it).unwrap());
    replica.restart().unwrap();
    let last_block = replica.history.get_last_block();
    let result = replica.repair_from(&sibling);
    assert!(matches!(result, Err(StorageError::ForeignHistory { .. })), "{result:?}");
    // A snapshot would otherwise compare only the sibling's blocks, and replace the checkpoint.
    assert_eq!(replica.history.get_last_block(), last_block);
}

#[test]
fn snapshot_does_not_attach_foreign_segments_after_a_gap() {
    let sibling = Replica::create_at_block(&generate_chain(3), LAST_BLOCK, TINY_OPTIONS);
    let replica = Replica::create_at_block(&generate_chain(4), LAST_BLOCK, TINY_OPTIONS);
    remove_files(&replica, ".checkpoint");
    replica.disk.remove_file(&replica.list_files(".segment")[0]).unwrap();
    let store = Store::new(Arc::new(replica.disk.clone()), TINY_OPTIONS);
    let mut receiver = SnapshotReceiver::new(&store, SHARD).unwrap();
    let mut progress = SnapshotProgress::Continue;
    while progress == SnapshotProgress::Continue {
        let response = sibling.history.serve_snapshot_request(&receiver.create_request()).unwrap();
        progress = receiver.handle_response(&response).unwrap();
    }
    assert!(matches!(progress, SnapshotProgress::HistoryDiffers(_)), "{progress:?}");
}

/// The copy has diverged after the checkpoint.
#[test]
#[should_panic(expected = "differ from its checkpoint or log in block 3")]
fn foreign_files_that_the_list_accepts_are_refused_by_the_replayed_log() {
    let (chain, mut foreign_chain) = (generate_chain(3), generate_chain(4));
    foreign_chain.blocks.iter_mut().for_each(|block| block.timestamp_micros += 1);
    foreign_chain.blocks[..2].clone_from_slice(&chain.blocks[..2]);
    let mut replica = Replica::create_at_block(&chain, 2, TINY_OPTIONS);
    let mut foreign = Replica::open(replica.disk.create_deep_copy(), TINY_OPTIONS).unwrap();
    foreign.apply_through(&foreign_chain, chain.get_last_block()).unwrap();
    replace_history_files(&replica, &foreign);
    replica.restart().unwrap();
    replica.apply_next_block(&chain).unwrap();
}

#[test]
fn replica_without_a_list_keeps_a_segment_that_has_grown_since_its_checkpoint() {
    let chain = generate_chain(3);
    for inject_fault in &LIST_FAULTS[1..] {
        let mut replica = Replica::create_at_block(&chain, 4, GROWING_OPTIONS);
        replica.apply_through(&chain, chain.get_last_block()).unwrap();
        inject_fault(&replica, &replica);
        replica.restart().unwrap();
        assert_eq!(replica.applied_block, BlockNumber(4));
        replica.apply_through(&chain, chain.get_last_block()).unwrap();
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn foreign_segments_do_not_extend_a_history_without_segments() {
    let chain = generate_chain(3);
    let mut replica = Replica::create_at_block(&chain, 0, TINY_OPTIONS);
    let foreign = Replica::create_at_block(&generate_chain(4), LAST_BLOCK, TINY_OPTIONS);
    copy_files(&foreign, &replica, ".segment");
    replica.restart().unwrap();
    assert_eq!(replica.history.get_last_block(), BlockNumber(0));
}

#[test]
fn foreign_runs_of_locally_deleted_blocks_are_rebuilt_from_the_archive() {
    let (chain, mut replica, recorded) = create_archived_replica(&MIXED_IDS);
    while replica.history.delete_oldest_segment(&create_deletion(recorded)).unwrap() > 0 {}
    assert!(replica.history.get_first_local_block() > BlockNumber(LAST_BLOCK));
    remove_files(&replica, ".index");
    let foreign = Replica::create_at_block(&generate_chain(4), LAST_BLOCK, TINY_OPTIONS);
    copy_files(&foreign, &replica, ".index");
    replica.restart().unwrap();
    complete_index(&replica);
    replica.verify_history(&chain).unwrap();
}

#[test]
fn start_without_a_readable_list_keeps_the_own_files_and_lists_them() {
    let chain = generate_chain(3);
    let foreign = Replica::create_at_block(&generate_chain(4), LAST_BLOCK, TINY_OPTIONS);
    let faults: [fn(&Replica); 3] = [
        |replica| convert_files(replica, FileNaming::Plain),
        |replica| replica.disk.remove_file(OWN_FILES_NAME).unwrap(),
        |replica| replica.disk.corrupt_byte(OWN_FILES_NAME, 0),
    ];
    for inject_fault in faults {
        let mut replica = Replica::create_at_block(&chain, LAST_BLOCK, TINY_OPTIONS);
        inject_fault(&replica);
        replica.restart().unwrap();
        assert_eq!(replica.disk.list_files("quarantine-").unwrap(), [""; 0]);
        remove_files(&replica, ".index");
        copy_files(&foreign, &replica, ".index");
        replica.restart().unwrap();
        assert_eq!(replica.applied_block, chain.get_last_block());
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn missing_segment_can_be_put_back_after_other_files_were_written() {
    let chain = generate_chain(3);
    let mut replica = Replica::create_at_block(&chain, LAST_BLOCK, TINY_OPTIONS);
    let (backup, name) = (replica.disk.create_deep_copy(), &replica.list_files(".segment")[5]);
    replica.disk.remove_file(name).unwrap();
    remove_files(&replica, ".index");
    replica.restart().unwrap();
    assert!(replica.history.is_repair_due());
    replica.disk.replace_files(name, &backup);
    replica.restart().unwrap();
    assert_eq!(replica.applied_block, chain.get_last_block());
    replica.verify_history(&chain).unwrap();
}

/// Returns a replica of an older release whose files with `suffixes` in `blocks` are of
/// `foreign_chain`.
fn create_mixed_older_replica(
    foreign_chain: &Chain,
    suffixes: &[&str],
    blocks: RangeInclusive<u64>,
    naming: FileNaming,
) -> Replica {
    let [replica, foreign] = [&generate_chain(3), foreign_chain]
        .map(|chain| Replica::create_at_block(chain, LAST_BLOCK, TINY_OPTIONS));
    suffixes.iter().for_each(|suffix| replace_files(&replica, &foreign, suffix, &blocks));
    convert_files(&replica, naming);
    replica
}

/// independent-2
#[test]
fn older_runs_and_segments_of_different_copies_are_refused_at_every_start() {
    for naming in [FileNaming::Plain, FileNaming::Manifest] {
        for (suffix, blocks) in [(".index", 1..=LAST_BLOCK), (".segment", 2..=2)] {
            let mut replica =
                create_mixed_older_replica(&generate_chain(4), &[suffix], blocks, naming);
            for _ in 0..2 {
                let result = replica.restart();
                assert!(matches!(result, Err(StorageError::MismatchedIndex { .. })), "{result:?}");
            }
            assert_eq!(replica.disk.list_files("quarantine-").unwrap(), [""; 0]);
        }
    }
}

/// forgery-2. No forgery is better than a well-formed run with only some of the entries.
#[test]
fn older_run_that_lacks_ids_is_rebuilt() {
    let (chain, mut partial_chain) = (generate_chain(3), generate_chain(3));
    for block in &mut partial_chain.blocks {
        block.operations = block.operations.iter_operations().take(45).collect();
        block.refusals.clear();
    }
    for naming in [FileNaming::Plain, FileNaming::Manifest] {
        let mut replica =
            create_mixed_older_replica(&partial_chain, &[".index"], 1..=LAST_BLOCK, naming);
        replica.restart().unwrap();
        assert_eq!(replica.applied_block, chain.get_last_block());
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn own_older_runs_are_kept_with_every_kind_of_id() {
    for seed in 0..8 {
        let mut chain = Chain::generate_mixed(seed, 40);
        chain.push_block(50, &[IdKind::Settlement { parent_count: 5, refusal_percent: 20 }]);
        let mut replica = Replica::create_at_block(&chain, 41, GROWING_OPTIONS);
        let names = replica.list_files(".index");
        convert_files(&replica, FileNaming::Manifest);
        replica.restart().unwrap();
        assert_eq!(replica.disk.list_files("quarantine-").unwrap(), [""; 0]);
        assert_eq!(replica.list_files(".index").len(), names.len());
    }
}

/// independent-2. The runs match the segments, and the last segment matches the checkpoint.
#[test]
#[should_panic(expected = "confirmed IDs count as new")]
fn known_bug_older_foreign_segments_with_their_runs_are_not_used() {
    let (chain, mut foreign_chain) = (generate_chain(3), generate_chain(4));
    foreign_chain.blocks[3..].clone_from_slice(&chain.blocks[3..]);
    let (suffixes, blocks) = ([".index", ".segment"], 1..=LAST_BLOCK);
    let mut replica =
        create_mixed_older_replica(&foreign_chain, &suffixes, blocks, FileNaming::Manifest);
    if replica.restart().is_ok() {
        let ids = list_ids(&chain.blocks[0]);
        let result = replica.history.find_operations(&ids, chain.get_last_block());
        assert!(!result.is_ok_and(|stored| stored.is_empty()), "confirmed IDs count as new");
    }
}

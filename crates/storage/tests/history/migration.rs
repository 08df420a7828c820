//! File names: their migration from disk format 2, and replacements that a crash has interrupted.

use std::sync::Arc;

use mergeledger_storage::*;
use mergeledger_types::BlockNumber;
use xxhash_rust::xxh3::xxh3_64;

use crate::archive::{MIXED_IDS, complete_index, create_archived_replica, create_deletion};
use crate::chain::Chain;
use crate::forgery::write_file;
use crate::replica::{GROWING_OPTIONS, OWN_FILES_NAME, Replica, SHARD};

const PREFIX: &str = "shard-00007-";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FileNaming {
    /// Of releases up to 0.3.0.
    Plain,
    /// Of release 0.4.0.
    Manifest,
    Current,
}

impl FileNaming {
    pub const ALL: [Self; 3] = [Self::Plain, Self::Manifest, Self::Current];
    pub const WITH_RECORDED_ENDS: [Self; 2] = [Self::Manifest, Self::Current];
    const OLDER: [Self; 2] = [Self::Plain, Self::Manifest];
}

/// Removes the generation and the end, if `name` has them.
pub fn get_base_name(name: &str) -> String {
    let fields = name[PREFIX.len()..].split('.').filter(|field| field.split('-').count() < 3);
    PREFIX.to_owned() + &Vec::from_iter(fields).join(".")
}

/// Gives all files the names and the format version of an older release. A restart must follow.
pub fn convert_files(replica: &Replica, naming: FileNaming) {
    if naming == FileNaming::Current {
        return;
    }
    replica.disk.remove_file(OWN_FILES_NAME).unwrap();
    let mut manifest = Vec::new();
    for name in replica.list_files("") {
        let (base_name, mut bytes) = (get_base_name(&name), replica.read_file(&name));
        let end = (bytes.len(), u64::from_le_bytes(*bytes.last_chunk().unwrap()));
        let (checksum, fields) = bytes.last_chunk_mut::<32>().unwrap().split_at_mut(8);
        fields[..4].copy_from_slice(&2_u32.to_le_bytes());
        checksum.copy_from_slice(&xxh3_64(fields).to_le_bytes());
        replica.disk.remove_file(&name).unwrap();
        write_file(replica, &base_name, &bytes);
        if let Some(index) = [".segment", ".index"].iter().position(|it| name.ends_with(it)) {
            let parse_block = |index| name.split(['-', '.']).nth(index)?.parse::<u64>().ok();
            manifest.push((index + 1, [2, 3].map(|it| parse_block(it).unwrap()), vec![end]));
        }
    }
    if naming == FileNaming::Manifest {
        let bytes = mergeledger_protocol::encode(&manifest);
        write_atomic_file(&replica.disk, &format!("{PREFIX}manifest"), &bytes).unwrap();
    }
}

/// Returns a replica with older files of every kind, and the names that the current writer gave them.
fn create_older_replica(naming: FileNaming) -> (Chain, Replica, Vec<String>) {
    let (chain, replica, recorded) = create_archived_replica(&MIXED_IDS);
    let time_micros = chain.blocks[0].timestamp_micros;
    for _ in 0..4 {
        let task = DeletionTask { time_micros, ..create_deletion(recorded) };
        replica.history.delete_oldest_segment(&task).unwrap();
    }
    for suffix in [".segment", ".index", ".checkpoint", ".catalog", ".filter"] {
        assert_ne!(replica.list_files(suffix), [""; 0], "{suffix}");
    }
    let names = replica.list_files("");
    convert_files(&replica, naming);
    (chain, replica, names)
}

#[test]
fn migration_continues_after_a_crash_at_any_operation_and_needs_no_space() {
    for naming in FileNaming::OLDER {
        let (chain, original, expected_names) = create_older_replica(naming);
        let open_replica = |disk: &MemoryDisk| {
            Replica::open_with_archive(disk.clone(), original.options, original.archive.clone())
        };
        for operation_count in 0.. {
            let disk = original.disk.create_deep_copy();
            disk.set_capacity_bytes(0);
            disk.fail_after_operations(operation_count);
            let is_complete = open_replica(&disk).is_ok();
            disk.crash();
            let replica = open_replica(&disk).unwrap();
            assert_eq!(replica.list_files(""), expected_names, "{naming:?}, {operation_count}");
            assert_eq!(replica.applied_block, original.applied_block);
            if is_complete {
                replica.verify_history(&chain).unwrap();
                assert_eq!(replica.run_scrub_pass(), [""; 0]);
                break;
            }
        }
    }
}

#[test]
fn checks_before_the_open_and_a_read_only_open_change_no_older_file() {
    for naming in FileNaming::OLDER {
        let (_, replica, _) = create_older_replica(naming);
        let (names, block) = (replica.list_files(""), replica.applied_block);
        let store = Store::new(Arc::new(replica.disk.clone()), replica.options);
        store.check_format_versions().unwrap();
        assert_eq!(store.find_last_checkpoint_block().unwrap(), block);
        let checkpoint = store.read_checkpoint(SHARD).unwrap();

        let disk = ReadOnlyDisk::open(Arc::new(replica.disk.clone())).unwrap();
        let store = Store::new(Arc::new(disk), replica.options);
        let (history, loaded_checkpoint) = store.open_shard(SHARD).unwrap();
        assert_eq!(loaded_checkpoint.as_ref(), Some(&checkpoint));
        assert_eq!(store.read_checkpoint(SHARD).unwrap(), checkpoint);
        assert!(!history.has_corrupt_file());
        assert_eq!(replica.list_files(""), names);
    }
}

#[test]
fn file_that_is_unreadable_during_the_migration_is_migrated_at_the_next_start() {
    for naming in FileNaming::OLDER {
        let (chain, mut replica, _) = create_older_replica(naming);
        let name = replica.list_files(".segment").remove(0);
        replica.disk.set_unreadable_offset(&name, Some(replica.read_file(&name).len() as u64 - 1));
        replica.restart().unwrap();
        assert!(replica.history.has_corrupt_file());
        replica.disk.set_unreadable_offset(&name, None);
        replica.restart().unwrap();
        assert!(!replica.history.has_corrupt_file());
        assert_eq!(replica.applied_block, chain.get_last_block());
        complete_index(&replica);
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn checkpoint_of_the_highest_generation_is_used_unless_it_has_a_rival() {
    let chain = Chain::generate_mixed(1, 20);
    let mut replica = Replica::create_at_block(&chain, 1, GROWING_OPTIONS);
    let read_checkpoint_file = |replica: &Replica| {
        let [name] = replica.list_files(".checkpoint").try_into().unwrap();
        (replica.read_file(&name), name)
    };
    // Generation 10 sorts before generation 9.
    for block in (2..=12).map(BlockNumber) {
        let (bytes, name) = read_checkpoint_file(&replica);
        replica.apply_through(&chain, block).unwrap();
        replica.write_checkpoint().unwrap();
        write_file(&replica, &name, &bytes);
        replica.restart().unwrap();
        assert_eq!(replica.applied_block, block);
    }
    let [mut replica, other] =
        [3, 4].map(|it| Replica::create_at_block(&chain, it, GROWING_OPTIONS));
    let (bytes, name) = read_checkpoint_file(&other);
    write_file(&replica, &name, &bytes);
    replica.restart().unwrap();
    assert_eq!(replica.history.get_checkpoint_block(), None);
    assert_eq!(replica.disk.list_files("quarantine-").unwrap().len(), 2);
}

#[test]
fn checkpoint_stays_readable_while_it_is_replaced() {
    let replica = Replica::new(1, GROWING_OPTIONS);
    replica.write_checkpoint().unwrap();
    std::thread::scope(|scope| {
        let writer =
            scope.spawn(|| (0..5_000).for_each(|_| _ = replica.write_checkpoint().unwrap()));
        while !writer.is_finished() {
            replica.store.read_checkpoint(SHARD).unwrap();
        }
    });
}

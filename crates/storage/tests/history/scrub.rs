//! The scrub finds all corruption that a read or a restart would find.

use mergeledger_storage::*;

use crate::chain::{Chain, IdKind};
use crate::replica::{GROWING_OPTIONS, Replica, SCRUB_STEP_BYTES, TINY_OPTIONS};

fn create_replica(options: HistoryOptions) -> (Replica, Chain) {
    let mut chain = Chain::new(3);
    for operation_count in [30, 600, 30, 30, 30, 30, 5] {
        chain.push_block(operation_count, &[IdKind::TimeOrdered, IdKind::Random]);
    }
    let mut replica = Replica::new(1, options);
    replica.apply_through(&chain, chain.get_last_block()).unwrap();
    replica.write_checkpoint().unwrap();
    for suffix in ["checkpoint", ".segment", ".index"] {
        assert!(!replica.list_files(suffix).is_empty(), "no file ends with {suffix}");
    }
    (replica, chain)
}

#[test]
fn every_corrupt_byte_is_found_behind_the_caches_except_in_padding() {
    let options =
        HistoryOptions { recent_file_bytes: 8 << 20, cache_bytes: 1 << 20, ..TINY_OPTIONS };
    let (replica, chain) = create_replica(options);
    replica.verify_lookups(&chain).unwrap();
    assert_eq!(replica.run_scrub_pass(), [""; 0]);
    for name in replica.list_files("") {
        let reader = replica.disk.open_reader(&name).unwrap();
        let mut bytes = vec![0; reader.get_length().unwrap() as usize];
        reader.read_at(0, &mut bytes).unwrap();
        for offset in (0..bytes.len()).step_by(3).filter(|&offset| bytes[offset] != 0) {
            replica.disk.corrupt_byte(&name, offset);
            assert_eq!(replica.run_scrub_pass(), [name.as_str()], "offset {offset}");
            replica.disk.corrupt_byte(&name, offset);
        }
    }
}

/// The scrub omits the part lists and trailers that an append has superseded.
#[test]
fn corrupt_byte_of_a_grown_segment_is_found_or_never_read() {
    let (replica, chain) = create_replica(GROWING_OPTIONS);
    let mut unreported_count = 0;
    for name in replica.list_files(".segment") {
        let reader = replica.disk.open_reader(&name).unwrap();
        let mut bytes = vec![0; reader.get_length().unwrap() as usize];
        reader.read_at(0, &mut bytes).unwrap();
        for offset in (0..bytes.len()).step_by(17).filter(|&offset| bytes[offset] != 0) {
            replica.disk.corrupt_byte(&name, offset);
            if replica.run_scrub_pass() != [name.as_str()] {
                let copy = Replica::open(replica.disk.create_deep_copy(), GROWING_OPTIONS).unwrap();
                assert_eq!(copy.applied_block, chain.get_last_block(), "offset {offset}");
                copy.verify_history(&chain).unwrap();
                unreported_count += 1;
            }
            replica.disk.corrupt_byte(&name, offset);
        }
    }
    assert!(unreported_count > 0, "no segment has grown");
}

#[test]
fn missing_file_is_corrupt() {
    let (replica, _) = create_replica(TINY_OPTIONS);
    let name = replica.list_files(".segment").remove(0);
    replica.disk.remove_file(&name).unwrap();
    assert_eq!(replica.run_scrub_pass(), [name]);
}

#[test]
fn pass_reaches_the_oldest_segment_while_history_grows_and_runs_merge() {
    let (mut replica, mut chain) = create_replica(TINY_OPTIONS);
    let name = replica.list_files(".segment").remove(0);
    replica.disk.corrupt_byte(&name, 0);
    let mut position = ScrubPosition::default();
    let corrupt_file_name = loop {
        chain.push_block(100, &[IdKind::TimeOrdered, IdKind::Random]);
        replica.history.append_block(chain.get_block(chain.get_last_block()).clone());
        replica.applied_block = chain.get_last_block();
        replica.complete_maintenance().unwrap();
        let step = replica.history.run_scrub_step(position, SCRUB_STEP_BYTES).unwrap();
        if let Some(corrupt_file_name) = step.corrupt_file_name {
            break corrupt_file_name;
        }
        position = step.next_position.unwrap();
        assert!(chain.blocks.len() < 1000, "the pass is still at {position:?}");
    };
    assert_eq!(corrupt_file_name, name);
}

#[test]
fn uncached_reader_reads_unaligned_ranges_and_stops_at_the_end() {
    let directory = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(directory.path()).unwrap();
    let content: Vec<u8> = (0..10_000_u32).map(|index| (index % 251) as u8).collect();
    write_atomic_file(&disk, "file", &content).unwrap();
    let readers = [disk.open_reader("file").unwrap(), disk.open_uncached_reader("file").unwrap()];
    for (offset, length) in [(0, 0), (0, 12_288), (1, 4096), (4095, 2), (12_287, 2), (20_000, 1)] {
        let [expected, actual] = readers.each_ref().map(|reader| {
            let mut bytes = vec![0; length];
            reader.read_at(offset, &mut bytes).map(|()| bytes).map_err(|error| error.kind())
        });
        assert_eq!(actual, expected, "offset {offset}, length {length}");
    }
}

#[test]
fn late_reads_of_a_removed_shard_report_no_corruption() {
    let (replica, chain) = create_replica(TINY_OPTIONS);
    replica.store.remove_shard(crate::replica::SHARD).unwrap();
    assert!(replica.verify_lookups(&chain).is_err());
    assert_eq!(replica.run_scrub_pass(), [""; 0]);
    assert!(!replica.history.has_corrupt_file());
}

#[test]
fn corruption_is_reported_after_a_restart_until_the_file_is_intact() {
    let (mut replica, _) = create_replica(TINY_OPTIONS);
    let (names, name) = (replica.list_files(""), replica.list_files(".segment").remove(0));
    replica.disk.corrupt_byte(&name, 0);
    replica.restart().unwrap();
    assert!(!replica.history.has_corrupt_file(), "a start does not read that byte");
    assert_eq!(replica.run_scrub_pass(), [name.as_str()]);
    for _ in 0..2 {
        replica.restart().unwrap();
        assert!(replica.history.has_corrupt_file(), "the restart has forgotten the corruption");
    }
    replica.disk.corrupt_byte(&name, 0);
    replica.restart().unwrap();
    assert!(!replica.history.has_corrupt_file());
    assert_eq!(replica.list_files(""), names);
}

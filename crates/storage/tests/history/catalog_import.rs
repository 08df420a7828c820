//! Snapshots in which the source's catalog supersedes blocks of the receiver, without the archive.

use mergeledger_protocol::archive::ArchivePosition;
use mergeledger_storage::*;
use mergeledger_types::BlockNumber;

use crate::archive::{
    MIXED_IDS, archive_history, complete_index, create_deletion, create_differing_replicas,
    create_sibling, delete_segments,
};
use crate::chain::Chain;
use crate::replica::{Replica, SHARD, TINY_OPTIONS};
use crate::snapshot::transfer_snapshot;

/// Returns 60 blocks. Those after `common_block_count` depend on it.
fn create_chain(common_block_count: u64) -> Chain {
    let mut chain = Chain::new(1);
    for index in 0..60 {
        chain.push_block(if index < common_block_count { 30 } else { 29 }, &MIXED_IDS);
    }
    chain
}

/// Returns a replica at block 60 that has archived and deleted about 30 blocks.
fn create_source(chain: &Chain) -> (Replica, ArchivePosition) {
    let mut source = Replica::create_at_block(chain, 30, TINY_OPTIONS);
    let recorded = archive_history([&source, &source], 1500);
    source.apply_through(chain, chain.get_last_block()).unwrap();
    source.write_checkpoint().unwrap();
    delete_segments(&source, recorded).unwrap();
    (source, recorded)
}

fn create_target(source: &Replica, chain: &Chain, block: u64, options: HistoryOptions) -> Replica {
    let mut target = create_sibling(source, block, options);
    target.apply_through(chain, BlockNumber(block)).unwrap();
    target.write_checkpoint().unwrap();
    target
}

#[test]
fn snapshot_completes_the_index_wherever_the_receivers_history_and_catalog_end() {
    let chain = create_chain(60);
    let (source, recorded) = create_source(&chain);
    for block in 20..40 {
        let target = create_target(&source, &chain, block, TINY_OPTIONS);
        for _ in 0..block % 7 {
            target.history.delete_oldest_segment(&create_deletion(recorded)).unwrap();
        }
        // Its archive is empty.
        let mut target = Replica::open(target.disk, TINY_OPTIONS).unwrap();
        transfer_snapshot(&source, &mut target).unwrap();
        assert!(target.history.is_index_complete(), "block {block} needs the archive");
        target.archive = source.archive.clone();
        target.disk.crash();
        target.restart().unwrap();
        target.verify_history(&chain).unwrap();
    }
}

#[test]
fn no_diverged_block_survives_the_import_of_a_catalog() {
    let chain = create_chain(60);
    let (source, _) = create_source(&chain);
    for (common_block_count, flush_operation_count) in (26..38).zip((100..).step_by(20)) {
        let options = HistoryOptions {
            flush_operation_count,
            recent_block_count: 4,
            snapshot_chunk_bytes: 1 << 20,
            ..TINY_OPTIONS
        };
        let mut target = create_target(&source, &create_chain(common_block_count), 40, options);
        let mut receiver = SnapshotReceiver::new(&target.store, SHARD).unwrap();
        let mut progress = SnapshotProgress::Continue;
        while progress == SnapshotProgress::Continue {
            progress = receiver.handle_response(&create_response(&source, &receiver)).unwrap();
        }
        if !matches!(progress, SnapshotProgress::HistoryDiffers(_)) {
            target.restart().unwrap();
            assert_eq!(target.applied_block, chain.get_last_block());
            complete_index(&target);
            target.verify_history(&chain).unwrap();
        }
    }
}

fn create_response(source: &Replica, receiver: &SnapshotReceiver) -> Vec<u8> {
    source.history.serve_snapshot_request(&receiver.create_request()).unwrap()
}

/// The sources have indexed different IDs, so the index of one does not fit the other's catalog.
#[test]
fn source_may_change_or_refuse_at_every_request() {
    let options = HistoryOptions {
        flush_operation_count: 200,
        snapshot_chunk_bytes: 8 << 10,
        ..TINY_OPTIONS
    };
    let (chain, sources, recorded) = create_differing_replicas(1, [options; 2], 1500);
    sources.iter().for_each(|source| delete_segments(source, recorded).unwrap());
    let original = create_target(&sources[0], &chain, 10, options);
    for (first_index, second_index) in [(0, Some(1)), (1, Some(0)), (0, None)] {
        for change_index in 0..30 {
            let (disk, archive) = (original.disk.create_deep_copy(), original.archive.clone());
            let mut target = Replica::open_with_archive(disk, options, archive).unwrap();
            let mut receiver = SnapshotReceiver::new(&target.store, SHARD).unwrap();
            let is_installed = (0..1000).any(|request_index| {
                let index = second_index.filter(|_| request_index >= change_index);
                let mut response =
                    create_response(&sources[index.unwrap_or(first_index)], &receiver);
                if request_index == change_index && second_index.is_none() {
                    response.clear();
                }
                // Every response arrives twice.
                (0..2).any(|_| {
                    receiver.handle_response(&response).unwrap() == SnapshotProgress::Installed
                })
            });
            assert!(is_installed, "no snapshot after a change at request {change_index}");
            target.reopen_shard().unwrap();
            complete_index(&target);
            target.verify_lookups(&chain).unwrap();
        }
    }
}

#[test]
fn crash_or_full_disk_during_the_copy_of_an_index_loses_no_id() {
    let chain = create_chain(60);
    let (source, recorded) = create_source(&chain);
    let options = HistoryOptions { flush_operation_count: 100, ..TINY_OPTIONS };
    let original = create_target(&source, &chain, 32, options);
    original.history.delete_oldest_segment(&create_deletion(recorded)).unwrap();
    for is_crash in [true, false] {
        for step_count in 0.. {
            let (disk, archive) = (original.disk.create_deep_copy(), source.archive.clone());
            let mut target = Replica::open_with_archive(disk.clone(), options, archive).unwrap();
            match is_crash {
                true => disk.fail_after_operations(step_count * 5),
                false => disk.set_capacity_bytes(disk.get_used_bytes() + step_count * 4096),
            }
            if transfer_snapshot(&source, &mut target).is_ok() {
                assert!(step_count > 10);
                break;
            }
            disk.crash();
            disk.set_capacity_bytes(1 << 30);
            target.restart().unwrap();
            transfer_snapshot(&source, &mut target).unwrap();
            assert!(target.history.is_index_complete() || !is_crash, "step {step_count}");
            complete_index(&target);
            target.verify_history(&chain).unwrap();
        }
    }
}

//! Snapshot transfer between replicas with different files, over an unreliable network.

use mergeledger_storage::*;
use mergeledger_types::{BlockNumber, ShardId};
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::chain::{Chain, IdKind};
use crate::replica::{Replica, SHARD, TINY_OPTIONS, generate_options};

/// Returns the total size of the responses.
pub fn transfer_snapshot(source: &Replica, target: &mut Replica) -> Result<usize, StorageError> {
    let mut receiver = SnapshotReceiver::new(&target.store, SHARD)?;
    let mut response_bytes = 0;
    loop {
        let response = source.history.serve_snapshot_request(&receiver.create_request())?;
        response_bytes += response.len();
        match receiver.handle_response(&response)? {
            SnapshotProgress::Installed => return target.reopen_shard().map(|()| response_bytes),
            progress => assert_eq!(progress, SnapshotProgress::Continue),
        }
    }
}

/// Loses, repeats, reorders and corrupts responses, while the sources advance and alternate.
fn transfer_unreliably(
    chain: &Chain,
    sources: &mut [Replica],
    target: &Replica,
    random: &mut SmallRng,
) {
    let mut receiver = SnapshotReceiver::new(&target.store, SHARD).unwrap();
    let mut responses = Vec::new();
    let mut source_index = 0;
    for _ in 0..20_000 {
        if random.random_bool(0.05) {
            source_index = random.random_range(0..sources.len());
        }
        let source = &mut sources[source_index];
        if random.random_bool(0.05) {
            source
                .apply_through(chain, chain.get_last_block().min(source.applied_block + 3))
                .unwrap();
            source.write_checkpoint().unwrap();
        }
        if random.random_bool(0.05) {
            let free_bytes = *[0, 5_000, 1 << 30, 1 << 30].choose(random).unwrap();
            target.disk.set_capacity_bytes(target.disk.get_used_bytes() + free_bytes);
        }
        responses.push(source.history.serve_snapshot_request(&receiver.create_request()).unwrap());
        let age = if random.random_bool(0.7) { 0 } else { random.random_range(0..responses.len()) };
        let mut response = responses[responses.len() - 1 - age].clone();
        if random.random_bool(0.1) {
            let offset = random.random_range(0..response.len());
            response[offset] ^= 1;
        }
        match receiver.handle_response(&response) {
            Ok(SnapshotProgress::Installed) => return,
            Ok(SnapshotProgress::Continue | SnapshotProgress::Ignored)
            | Err(StorageError::NoSpace) => {}
            result => panic!("unexpected result {result:?}"),
        }
    }
    panic!("the transfer did not finish");
}

proptest! {
    #[test]
    fn unreliable_transfer_installs_complete_history(
        seed: u64,
        options in [generate_options(), generate_options(), generate_options()],
        source_blocks in [20..50_u64, 20..50_u64],
        target_block in 0..20_u64,
        is_segment_lost: bool,
    ) {
        let chain = Chain::generate_mixed(seed, 60);
        let mut random = SmallRng::seed_from_u64(seed);
        let mut sources = [0, 1].map(|index| Replica::create_at_block(&chain, source_blocks[index], options[index]));
        let mut target = Replica::create_at_block(&chain, target_block, options[2]);
        if let Some(name) = target.list_files(".segment").choose(&mut random).filter(|_| is_segment_lost) {
            target.disk.remove_file(name).unwrap();
        }
        transfer_unreliably(&chain, &mut sources, &target, &mut random);

        target.disk.crash();
        target.disk.set_capacity_bytes(u64::MAX);
        target.restart().unwrap();
        prop_assert!(target.applied_block.0 >= source_blocks[0].min(source_blocks[1]));
        target.verify_history(&chain).unwrap();
        for replica in [&mut target, &mut sources[0]] {
            replica.apply_through(&chain, chain.get_last_block()).unwrap();
        }
        target.verify_lookups(&chain).unwrap();
        prop_assert_eq!(target.verify_export(&chain).unwrap(), sources[0].verify_export(&chain).unwrap());
    }

    #[test]
    fn garbage_messages_are_ignored(message in prop::collection::vec(any::<u8>(), 0..200)) {
        let replica = Replica::new(1, TINY_OPTIONS);
        let response = replica.history.serve_snapshot_request(&message).unwrap();
        let mut receiver = SnapshotReceiver::new(&replica.store, SHARD).unwrap();
        for bytes in [message, response] {
            prop_assert_eq!(receiver.handle_response(&bytes).unwrap(), SnapshotProgress::Ignored);
        }
    }
}

#[test]
fn crash_at_every_operation_leaves_the_old_or_the_new_checkpoint() {
    let chain = Chain::generate_mixed(11, 30);
    let source = Replica::create_at_block(&chain, 30, TINY_OPTIONS);
    for operation_count in 0.. {
        let mut target = Replica::new(
            operation_count,
            HistoryOptions { flush_operation_count: 90, ..TINY_OPTIONS },
        );
        target.apply_through(&chain, BlockNumber(9)).unwrap();
        target.write_checkpoint().unwrap();
        target.disk.fail_after_operations(operation_count);
        if transfer_snapshot(&source, &mut target).is_ok() {
            assert!(operation_count > 50);
            return;
        }
        target.disk.crash();
        target.restart().unwrap();
        assert!([9, 30].contains(&target.applied_block.0));
        target.verify_history(&chain).unwrap();
        transfer_snapshot(&source, &mut target).unwrap();
        assert_eq!(target.applied_block, BlockNumber(30));
        target.verify_history(&chain).unwrap();
    }
}

#[test]
fn only_missing_blocks_are_transferred() {
    let mut chain = Chain::new(1);
    (0..98).for_each(|_| _ = chain.push_block(100, &[IdKind::TimeOrdered, IdKind::Random]));
    let source = Replica::create_at_block(
        &chain,
        98,
        HistoryOptions { flush_operation_count: 700, ..TINY_OPTIONS },
    );
    let mut target = Replica::new(1, TINY_OPTIONS);
    let complete_bytes = transfer_snapshot(&source, &mut target).unwrap();

    target.disk.remove_file(&target.list_files(".segment")[10]).unwrap();
    assert!(transfer_snapshot(&source, &mut target).unwrap() < complete_bytes / 20);
    assert_eq!(target.applied_block, BlockNumber(98));
    target.verify_history(&chain).unwrap();
}

#[test]
fn newer_checkpoint_of_the_receiver_is_kept() {
    let chain = Chain::generate_mixed(2, 20);
    let mut target = Replica::create_at_block(&chain, 20, TINY_OPTIONS);
    transfer_snapshot(&Replica::create_at_block(&chain, 10, TINY_OPTIONS), &mut target).unwrap();
    assert_eq!(target.applied_block, BlockNumber(20));
}

#[test]
fn source_never_serves_corrupt_data() {
    let chain = Chain::generate_mixed(2, 20);
    for suffix in [".segment", "checkpoint"] {
        let source = Replica::create_at_block(&chain, 20, TINY_OPTIONS);
        source.disk.corrupt_byte(&source.list_files(suffix)[0], 5);
        let result = transfer_snapshot(&source, &mut Replica::new(1, TINY_OPTIONS));
        assert!(matches!(result, Err(StorageError::Corrupt { .. })), "{result:?}");
    }
}

#[test]
fn response_without_a_checkpoint_or_for_another_shard_is_not_installed() {
    let (source, target) = (Replica::new(1, TINY_OPTIONS), Replica::new(2, TINY_OPTIONS));
    let mut receiver = SnapshotReceiver::new(&target.store, SHARD).unwrap();
    let response = source.history.serve_snapshot_request(&receiver.create_request()).unwrap();
    assert_eq!(
        receiver.handle_response(&response).unwrap(),
        SnapshotProgress::SourceHasNoCheckpoint
    );

    source.write_checkpoint().unwrap();
    let response = source.history.serve_snapshot_request(&receiver.create_request()).unwrap();
    let mut other_receiver = SnapshotReceiver::new(&target.store, ShardId(8)).unwrap();
    assert_eq!(other_receiver.handle_response(&response).unwrap(), SnapshotProgress::Ignored);
}

#[test]
fn snapshot_does_not_continue_a_history_that_differs() {
    let create_chain = |operation_counts: &[usize]| {
        let mut chain = Chain::new(1);
        for &count in operation_counts {
            chain.push_block(count, &[IdKind::TimeOrdered]);
        }
        chain
    };
    let source = Replica::create_at_block(&create_chain(&[5, 5, 5, 0, 5, 5]), 6, TINY_OPTIONS);
    // An operation more, a missing block, an additional one, and no operation at all.
    for (operation_counts, block) in
        [([5, 5, 6, 0], 3), ([5, 5, 0, 0], 3), ([5, 5, 5, 1], 4), ([0, 0, 0, 0], 1)]
    {
        let chain = create_chain(&operation_counts);
        let mut target = Replica::create_at_block(&chain, 4, TINY_OPTIONS);
        let mut receiver = SnapshotReceiver::new(&target.store, SHARD).unwrap();
        let mut exchange_messages = || {
            let response = source.history.serve_snapshot_request(&receiver.create_request());
            receiver.handle_response(&response.unwrap()).unwrap()
        };
        let result =
            (0..100).map(|_| exchange_messages()).find(|&it| it != SnapshotProgress::Continue);
        assert_eq!(result, Some(SnapshotProgress::HistoryDiffers(BlockNumber(block))));
        target.restart().unwrap();
        assert_eq!(target.applied_block, BlockNumber(4));
        target.verify_history(&chain).unwrap();
    }
}

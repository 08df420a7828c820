//! Snapshot requests and responses, with a correct checksum so that they reach the decoder.

#![no_main]

use std::sync::LazyLock;

use mergeledger_fuzz::{define_target, files::*, prepend_selector, split_selector};
use mergeledger_storage::{FORMAT_VERSION, MemoryDisk, ShardStore, SnapshotReceiver};
use xxhash_rust::xxh3::xxh3_64_with_seed;

define_target!(create_seeds, run_input);

const REQUEST_SELECTOR: usize = 0;
const RESPONSE_SELECTOR: usize = 1;
const CHECKSUM_BYTES: usize = 8;

static SOURCE: LazyLock<ShardStore> = LazyLock::new(|| write_history(&MemoryDisk::new(0)));

fn create_receiver(disk: &MemoryDisk) -> SnapshotReceiver {
    SnapshotReceiver::new(&create_store(disk), SHARD).unwrap()
}

fn create_seeds() -> Vec<Vec<u8>> {
    let request = create_receiver(&MemoryDisk::new(0)).create_request();
    let response = SOURCE.serve_snapshot_request(&request).unwrap();
    vec![
        prepend_selector(REQUEST_SELECTOR, &request[CHECKSUM_BYTES..]),
        prepend_selector(RESPONSE_SELECTOR, &response[CHECKSUM_BYTES..]),
    ]
}

fn run_input(input: &[u8]) -> Option<()> {
    let (selector, payload) = split_selector(input, 2)?;
    let checksum = xxh3_64_with_seed(payload, u64::from(FORMAT_VERSION) << 16);
    let message = [&checksum.to_le_bytes(), payload].concat();
    if selector == REQUEST_SELECTOR {
        SOURCE.serve_snapshot_request(&message).unwrap();
        return Some(());
    }
    let disk = MemoryDisk::new(0);
    let mut receiver = create_receiver(&disk);
    receiver.handle_response(&message).ok()?;
    receiver.create_request();
    read_history(&disk).ok()
}

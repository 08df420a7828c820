//! Atomic files, with a correct header checksum so that the input chooses the header fields.

#![no_main]

use mergeledger_fuzz::{define_target, files::*};
use mergeledger_storage::{MemoryDisk, read_atomic_file, write_atomic_file};
use xxhash_rust::xxh3::xxh3_64;

define_target!(create_seeds, run_input);

const FILE_NAME: &str = "state";
const HEADER_BYTES: usize = 28;

fn create_seeds() -> Vec<Vec<u8>> {
    let disk = MemoryDisk::new(0);
    write_atomic_file(&disk, FILE_NAME, b"content").unwrap();
    vec![trim_padding(&read_file(&disk, FILE_NAME)).to_vec()]
}

fn run_input(input: &[u8]) {
    let (disk, mut bytes) = (MemoryDisk::new(0), input.to_vec());
    if let Some(fields) = input.get(8..HEADER_BYTES) {
        bytes[..8].copy_from_slice(&xxh3_64(fields).to_le_bytes());
    }
    write_file(&disk, FILE_NAME, &bytes);
    let _ = read_atomic_file(&disk, FILE_NAME);
}

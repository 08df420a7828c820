//! Log segments. Each record that recovery visits must be readable at its location.

#![no_main]

use std::sync::Arc;

use mergeledger_fuzz::{define_target, files::*};
use mergeledger_storage::{Disk, Log, LogOptions, LogRecord, MemoryDisk};
use xxhash_rust::xxh3::xxh3_64_with_seed;

define_target!(create_seeds, run_input);

const OPTIONS: LogOptions = LogOptions { name_prefix: "log", segment_bytes: 1 << 20 };
const GROUP_HEADER_BYTES: usize = 44;

/// Returns the name of the first segment of the seeds, and its checksum seed at offset 0.
fn get_first_segment() -> (String, u64) {
    let disk = Arc::new(MemoryDisk::new(0));
    let (mut log, _) = Log::open(disk.clone(), OPTIONS, |_, _, _| Ok(())).unwrap();
    log.append(&[LogRecord::default()]).unwrap();
    let name = disk.list_files("").unwrap().remove(0);
    let salt = u64::from_str_radix(&name["log-000000000001-".len()..][..16], 16).unwrap();
    (name, salt ^ 1 << 40)
}

fn create_seeds() -> Vec<Vec<u8>> {
    let disk = Arc::new(MemoryDisk::new(0));
    let (mut log, _) = Log::open(disk.clone(), OPTIONS, |_, _, _| Ok(())).unwrap();
    let record = LogRecord { header: b"header".to_vec(), payload: "payload".into() };
    let append_group = |_| {
        log.append(&[record.clone(), record.clone()]).unwrap();
        trim_padding(&read_file(&*disk, &get_first_segment().0)).to_vec()
    };
    (0..2).map(append_group).collect()
}

fn run_input(input: &[u8]) -> Option<()> {
    let (name, seed) = get_first_segment();
    // A correct checksum lets the input choose the fields of the first group.
    let checksum = xxh3_64_with_seed(input.get(8..GROUP_HEADER_BYTES)?, seed);
    let disk = Arc::new(MemoryDisk::new(0));
    write_file(&*disk, &name, &[&checksum.to_le_bytes(), &input[8..]].concat());
    let mut payloads = Vec::new();
    let (mut log, _) = Log::open(disk, OPTIONS, |location, _, payload| {
        payloads.push((location, payload.to_vec()));
        Ok(())
    })
    .ok()?;
    for (location, payload) in payloads {
        assert_eq!(log.create_reader().read_record(location).unwrap().unwrap().payload, payload);
    }
    log.append(&[LogRecord { header: vec![0], payload: "payload".into() }]).unwrap();
    Some(())
}

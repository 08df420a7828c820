//! The resident memory of cached history. The test has its own process, with the nodes' allocator.

#![cfg(target_os = "linux")]

use std::{fs, sync::Arc};

use mergeledger_storage::*;
use mergeledger_types::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn read_resident_bytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

#[test]
fn cached_history_takes_about_its_size_in_resident_memory() {
    const ROW_COUNT: u64 = 1000;
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let options = HistoryOptions { recent_block_count: 0, ..HistoryOptions::default() };
    let history = Store::new(disk, options).open_shard(ShardId(0)).unwrap().0;
    let mut samples = Vec::new();
    for block in 1..=1000_u64 {
        let create_operation = |row: u64| {
            let index = block * ROW_COUNT + row;
            let leg = Leg { from: AccountId(1), to: AccountId(2), amount: 1, asset: AssetId(1) };
            let (legs, memo) = ([leg].into_iter().collect(), format!("{index:x>128}").into());
            let body = Body::Transfer { legs, code: 0, reference: 0, memo };
            Operation { id: PaymentId(index.into()), body }
        };
        let (operations, number) =
            ((0..ROW_COUNT).map(create_operation).collect(), BlockNumber(block));
        history.append_block(DecidedBlock { block: number, operations, ..DecidedBlock::default() });
        if block % 50 == 0 {
            history.flush_blocks(number).unwrap();
            samples.push((history.get_history_bytes(), read_resident_bytes()));
        }
    }
    let (first, last) = (samples[3], samples[samples.len() - 1]);
    let factor = (last.1 - first.1) as f64 / (last.0 - first.0) as f64;
    assert!(factor < 1.15, "a cached byte takes {factor:.2} resident ones");
}

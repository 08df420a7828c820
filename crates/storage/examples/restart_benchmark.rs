//! Measures how long a node takes to open its history, by the number of segments.
//!
//! Opening a segment reads only its list of parts. So the segments have as many parts as real ones,
//! but one payment in each, and a day's history takes 1.5 GB instead of 1.2 TB.
//!
//! `cargo run --release -p mergeledger-storage --example restart_benchmark -- --help`

#![expect(clippy::disallowed_types, reason = "a benchmark reads the clock and the file system")]

use std::path::{Path, PathBuf};
use std::{fs, sync::Arc, time::Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use mergeledger_storage::{FileDisk, HistoryOptions, PAGE_BYTES, Store};
use mergeledger_types::*;

const PART_COUNT: u64 = 22;
const START_MILLIS: u64 = 1_800_000_000_000;

#[derive(Parser)]
struct Arguments {
    /// History is written here if the directory does not exist. Writing is fastest on tmpfs; copy the
    /// directory to a disk afterwards.
    directory: PathBuf,
    #[arg(long, default_value_t = 60)]
    shard_count: u16,
    /// Over all shards. A day at 500,000 payments per second fills 18,000.
    #[arg(long, default_value_t = 18_000)]
    segment_count: u64,
}

fn create_store(directory: &Path) -> Result<Store> {
    let options = HistoryOptions {
        flush_operation_count: 0,
        recent_block_count: 0,
        segment_bytes: PART_COUNT * PAGE_BYTES as u64,
        recent_file_bytes: 0,
        ..HistoryOptions::default()
    };
    Ok(Store::new(Arc::new(FileDisk::open(directory)?), options))
}

fn write_history(arguments: &Arguments) -> Result<()> {
    let store = create_store(&arguments.directory)?;
    let last_block = arguments.segment_count / u64::from(arguments.shard_count) * PART_COUNT;
    for shard in 0..arguments.shard_count {
        let (history, _) = store.open_shard(ShardId(shard))?;
        for block in 1..=last_block {
            let millis = START_MILLIS + block * 200;
            let operation =
                Operation { id: PaymentId(u128::from(millis) << 80), body: Body::Cancel };
            history.append_block(DecidedBlock::new(
                BlockNumber(block),
                millis * 1000,
                [operation].into_iter().collect(),
            ));
            history.run_maintenance(BlockNumber(block))?;
        }
        history.write_checkpoint(BlockNumber(last_block), &[])?;
    }
    Ok(())
}

/// Returns the number of files. Their inodes stay cached.
fn evict_page_cache(directory: &Path) -> Result<usize> {
    let mut file_count = 0;
    for entry in fs::read_dir(directory)? {
        let file = fs::File::open(entry?.path())?;
        file.sync_data()?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        file_count += 1;
    }
    Ok(file_count)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if !arguments.directory.exists() {
        write_history(&arguments)?;
    }
    let file_count = evict_page_cache(&arguments.directory)?;
    let start = Instant::now();
    let store = create_store(&arguments.directory)?;
    store.check_format_versions()?;
    store.find_last_checkpoint_block()?;
    for shard in store.list_shards()? {
        let (history, checkpoint) = store.open_shard(shard)?;
        let block = checkpoint.with_context(|| format!("shard {shard} has no checkpoint"))?.block;
        ensure!(history.get_last_block() == block, "shard {shard} does not end at block {block}");
    }
    println!("opened {file_count} files in {:.2?}", start.elapsed());
    Ok(())
}

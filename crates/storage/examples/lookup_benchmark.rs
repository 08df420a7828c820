//! Measures small lookups of random IDs, in a history of two-leg transfers, holds and captures.
//! The hit count of every lookup is verified.
//!
//! `cargo run --release -p mergeledger-storage --example lookup_benchmark -- --help`

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::Parser;
use mergeledger_storage::{FileDisk, HistoryOptions, ShardStore, Store};
use mergeledger_types::*;
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 8)]
    shard_count: u16,
    #[arg(long, default_value_t = 400)]
    block_operation_count: u64,
    /// The size of each shard's history at the end. Only the second half is measured.
    #[arg(long, default_value_t = 600_000)]
    operation_count: u64,
    /// The IDs of one lookup.
    #[arg(long, default_value_t = 4)]
    lookup_id_count: u64,
    /// A recent ID is among this many newest operations of its shard.
    #[arg(long, default_value_t = 10_000)]
    recent_operation_count: u64,
    /// Without copies of recent files, lookups read through the page cache.
    #[arg(long, default_value_t = 512)]
    recent_file_mib: usize,
    /// As `history_cache_mib`. Up to two thirds of it retains flushed blocks.
    #[arg(long, default_value_t = 2048)]
    cache_mib: u64,
}

fn create_operation(index: u64) -> (Operation, Option<Leg>) {
    let create_id = |index: u64| {
        let bits = xxh3_128(&index.to_le_bytes());
        PaymentId(bits & !(0xf << 76 | 0x3 << 62) | 0x4 << 76 | 0x2 << 62)
    };
    let (from, to) = (AccountId(index * 7_919 % 2_000_000), AccountId(index % 100_000));
    let leg = Leg { from, to, amount: 100 + index % 50_000, asset: AssetId(1) };
    let hold = Hold::new(from, leg.amount, leg.asset, Expiry::AfterSeconds(600));
    let body = match index % 6 {
        0 => Body::Hold(hold),
        1 => {
            let action = SettlementAction::create_capture(to, None);
            let capture = Settlement::new(create_id(index - 1), create_id(index), action);
            let parent_state = Some(ParentState::from_hold(&hold, 1_800_000_000_000_000));
            return (Settlement { parent_state, ..capture }.into_operation(), Some(leg));
        }
        2 | 3 => leg.into(),
        _ => {
            let legs = Legs::from_iter([leg; 2]);
            Body::Transfer { legs, code: 1, reference: index.into(), memo: Memo::default() }
        }
    };
    (Operation { id: create_id(index), body }, None)
}

fn append_block(history: &ShardStore, block: BlockNumber, indices: std::ops::Range<u64>) {
    let mut decided = DecidedBlock { block, ..DecidedBlock::default() };
    for (Operation { id, body }, leg) in indices.map(create_operation) {
        let actual_legs = leg.as_ref().map(std::slice::from_ref);
        let (body, actor) = ((&body).into(), ActorId::NONE);
        decided.push_record(RecordView { id, body, refusal: None, actual_legs, actor });
    }
    history.append_block(decided);
}

fn get_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is positive")
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let recent_file_bytes = arguments.recent_file_mib << 20;
    let index_memory_bytes = arguments.cache_mib << 20;
    let options =
        HistoryOptions { recent_file_bytes, index_memory_bytes, ..HistoryOptions::default() };
    let store = Store::new(Arc::new(FileDisk::open(directory.path())?), options);
    let shards = (0..arguments.shard_count).map(|shard| Ok(store.open_shard(ShardId(shard))?.0));
    let shards: Vec<ShardStore> = shards.collect::<Result<_>>()?;
    let block_count = arguments.operation_count / arguments.block_operation_count;
    let lookup_count = (arguments.block_operation_count / 8).div_ceil(arguments.lookup_id_count);
    let (mut cpu_times, mut id_count, mut draw_count) = ([Duration::ZERO; 3], 0, 0_u64);
    for block in (1..=block_count).map(BlockNumber) {
        let end = block.0 * arguments.block_operation_count;
        for history in &shards {
            append_block(history, block, end - arguments.block_operation_count..end);
            history.run_maintenance(block)?;
        }
        // The lookups of the first half decide which blocks are retained.
        if block.0 == block_count / 2 + 1 {
            (cpu_times, id_count) = ([Duration::ZERO; 3], 0);
        }
        let recent_start = end.saturating_sub(arguments.recent_operation_count);
        for (cpu_time, range) in cpu_times.iter_mut().zip([recent_start..end, 0..end, end..2 * end])
        {
            let mut draw_id = |_| {
                draw_count += 1;
                let offset = xxh3_64(&draw_count.to_le_bytes()) % (range.end - range.start);
                create_operation(range.start + offset).0.id
            };
            let lookups = (0..lookup_count).flat_map(|_| &shards).map(|history| {
                (history, Vec::from_iter((0..arguments.lookup_id_count).map(&mut draw_id)))
            });
            let lookups = Vec::from_iter(lookups);
            let start_time = get_cpu_time();
            for (history, ids) in &lookups {
                let hit_count = history.find_operations(ids, block)?.len();
                let expected_count = if range.start < end { ids.len() } else { 0 };
                ensure!(hit_count == expected_count, "{hit_count} hits for {ids:?}");
            }
            *cpu_time += get_cpu_time() - start_time;
        }
        id_count += lookup_count * arguments.lookup_id_count * u64::from(arguments.shard_count);
    }
    let [recent, any, absent] = cpu_times.map(|time| time.as_nanos() / u128::from(id_count));
    println!("CPU ns per ID: {recent} recent, {any} of any age, {absent} absent");
    Ok(())
}

//! Fills a ClickHouse store with synthetic payments, and measures reads of the last 20 entries.
//!
//! `cargo run --release -p mergeledger-indexer --example measure_clickhouse URL BLOCK_COUNT`
//!
//! A block has 400,000 payments, as at 2M payments/s, and takes about 25 MB of disk. The database is
//! `measurement`. A second run continues after the blocks that exist.

use std::sync::Arc;
use std::time::{Duration, Instant};

use mergeledger_indexer::store::{ClickHouseStore, Store};
use mergeledger_indexer::{IndexReader, IndexWriter};
use mergeledger_protocol::index::{IndexAnswer, IndexQuery, Order, PageRequest, Period};
use mergeledger_types::{
    AccountId, AssetId, BlockNumber, DecidedBlock, Leg, Lineage, OperationTable, PaymentId,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const BLOCK_PAYMENT_COUNT: u64 = 400_000;
const MERCHANT_COUNT: u64 = 300;
const WALLET_COUNT: u64 = 40_000_000;
/// Receives 10% of the payments.
const HOTTEST_MERCHANT: AccountId = AccountId(1);
const MEASUREMENT_DURATION: Duration = Duration::from_secs(10);

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, url, block_count] = &arguments[..] else { panic!("expected URL and BLOCK_COUNT") };
    let last_block = BlockNumber(block_count.parse().expect("BLOCK_COUNT is an integer"));
    let store = Arc::new(ClickHouseStore::open(url, "measurement").unwrap());
    let mut writer = IndexWriter::new(store.clone(), Lineage(1));
    let audit_time = Instant::now();
    let stored_block = writer.load_checkpoint().unwrap().0;
    println!("audited {stored_block} blocks in {:.1?}", audit_time.elapsed());
    let start_time = Instant::now();
    for block in stored_block + 1..=last_block.0 {
        writer.append_blocks(vec![create_block(block)], BlockNumber(block)).unwrap();
    }
    let written_count = last_block.0.saturating_sub(stored_block) * BLOCK_PAYMENT_COUNT;
    println!("wrote {written_count} payments in {:.1?}", start_time.elapsed());

    let mut random = SmallRng::seed_from_u64(0);
    // The second pass is a day after the last payment.
    for (state, block) in [("active", last_block), ("idle", last_block + 432_000)] {
        measure_reads(&format!("{state} wallet"), &*store, block, || draw_wallet(&mut random));
        measure_reads(&format!("{state} merchant"), &*store, block, || HOTTEST_MERCHANT);
    }
}

fn draw_wallet(random: &mut SmallRng) -> AccountId {
    AccountId(MERCHANT_COUNT + 1 + random.random_range(0..WALLET_COUNT))
}

/// 80% of the payments go to merchants, with a Zipf distribution. IDs are time-ordered.
fn create_block(block: u64) -> DecidedBlock {
    let mut random = SmallRng::seed_from_u64(block);
    let timestamp_millis = 1_800_000_000_000 + block * 200;
    let mut operations = OperationTable::default();
    for _ in 0..BLOCK_PAYMENT_COUNT {
        let id = PaymentId(u128::from(timestamp_millis) << 80 | u128::from(random.random::<u32>()));
        let merchant = AccountId((MERCHANT_COUNT as f64).powf(random.random()) as u64);
        let to = if random.random_bool(0.8) { merchant } else { draw_wallet(&mut random) };
        let (from, amount) = (draw_wallet(&mut random), random.random_range(1..10_000));
        operations.push_plain_transfer(id, Leg { from, to, amount, asset: AssetId(1) });
    }
    let timestamp_micros = timestamp_millis * 1000;
    DecidedBlock::new(BlockNumber(block), timestamp_micros, operations)
}

fn measure_reads(
    name: &str,
    store: &dyn Store,
    indexed_block: BlockNumber,
    mut draw_account: impl FnMut() -> AccountId,
) {
    let page = PageRequest { order: Order::NewestFirst, cursor: None, limit: 20 };
    let (start_time, mut latencies, mut row_count) = (Instant::now(), Vec::new(), 0);
    while start_time.elapsed() < MEASUREMENT_DURATION {
        let (query, query_time) = (IndexQuery::ListEntries(draw_account(), page), Instant::now());
        let answer =
            IndexReader::new(store, indexed_block).answer_query(Period::default(), query).unwrap();
        store.check_integrity().unwrap();
        latencies.push(query_time.elapsed());
        let IndexAnswer::Entries(page) = answer else { panic!("expected entries") };
        row_count += page.rows.len();
    }
    latencies.sort();
    let read_count = latencies.len();
    let [p50, p99] = [50, 99].map(|rank| latencies[read_count * rank / 100]);
    let mean_count = row_count / read_count;
    println!("{name}: {read_count} reads of {mean_count} entries, p50 {p50:.1?}, p99 {p99:.1?}");
}

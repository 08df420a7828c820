//! The stores that the benchmark compares.

use std::{ops::RangeInclusive, path::Path, sync::Arc, time::Instant};

use anyhow::{Result, ensure};
use mergeledger_storage::{FileDisk, HistoryOptions, ShardStore, Store};
use mergeledger_types::{BlockNumber, DecidedBlock, PaymentId, ShardId};

/// As in a node with the default block interval.
const ID_WINDOW_BLOCK_COUNT: u64 = 16;

pub trait Engine {
    fn count_hits(
        &mut self,
        shard: usize,
        ids: &[PaymentId],
        last_block: BlockNumber,
    ) -> Result<usize>;
    fn append_block(&mut self, shard: usize, block: DecidedBlock) -> Result<()>;
    fn get_history_bytes(&self) -> u64;

    /// Searches the blocks after the `last_block` of `count_hits`, if the engine omitted them.
    fn count_window_hits(
        &mut self,
        _shard: usize,
        _ids: &[PaymentId],
        _blocks: RangeInclusive<BlockNumber>,
    ) -> Result<usize> {
        Ok(0)
    }

    fn run_maintenance(&mut self, _shard: usize, _watermark: BlockNumber) -> Result<()> {
        Ok(())
    }

    /// `stored_ids` are in shard 0.
    fn measure_reads(&mut self, stored_ids: &[PaymentId], last_block: BlockNumber) -> Result<()> {
        measure_lookups(self, stored_ids, last_block)
    }
}

fn measure_lookups(
    engine: &mut (impl Engine + ?Sized),
    stored_ids: &[PaymentId],
    last_block: BlockNumber,
) -> Result<()> {
    let start = Instant::now();
    for &id in stored_ids {
        ensure!(engine.count_hits(0, &[id], last_block)? == 1, "payment {id} is missing");
    }
    println!("lookup of one old ID: {:.1?}", start.elapsed() / stored_ids.len() as u32);
    Ok(())
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum EngineKind {
    Store,
    #[cfg(feature = "fjall-baseline")]
    Fjall,
}

impl EngineKind {
    pub fn open_engine(
        self,
        path: &Path,
        shard_count: usize,
        cache_bytes: usize,
    ) -> Result<Box<dyn Engine>> {
        Ok(match self {
            Self::Store => Box::new(StoreEngine::open(path, shard_count, cache_bytes)?),
            #[cfg(feature = "fjall-baseline")]
            Self::Fjall => Box::new(baseline::FjallEngine::open(path, shard_count, cache_bytes)?),
        })
    }
}

struct StoreEngine {
    store: Store,
    shards: Vec<ShardStore>,
}

impl StoreEngine {
    fn open(path: &Path, shard_count: usize, cache_bytes: usize) -> Result<Self> {
        let options = HistoryOptions {
            index_memory_bytes: cache_bytes as u64,
            recent_block_count: ID_WINDOW_BLOCK_COUNT,
            ..HistoryOptions::default()
        };
        let store = Store::new(Arc::new(FileDisk::open(path)?), options);
        let shards = (0..shard_count).map(|shard| Ok(store.open_shard(ShardId(shard as u16))?.0));
        Ok(Self { shards: shards.collect::<Result<_>>()?, store })
    }

    fn measure_export(
        &self,
        label: &str,
        first_block: BlockNumber,
        last_block: BlockNumber,
    ) -> Result<()> {
        let (start, mut payment_count) = (Instant::now(), 0);
        for shard in &self.shards {
            let mut next_block = first_block;
            while next_block <= last_block {
                let (blocks, covered_block) = shard.read_blocks(next_block, last_block, 16_384)?;
                payment_count += blocks.iter().map(|block| block.operations.len()).sum::<usize>();
                next_block = covered_block + 1;
            }
        }
        let nanos = start.elapsed().as_nanos() as f64 / payment_count as f64;
        println!("export of {label} blocks: {nanos:.1} ns per payment");
        Ok(())
    }
}

impl Engine for StoreEngine {
    fn count_hits(
        &mut self,
        shard: usize,
        ids: &[PaymentId],
        last_block: BlockNumber,
    ) -> Result<usize> {
        Ok(self.shards[shard].find_operations(ids, last_block)?.len())
    }

    fn count_window_hits(
        &mut self,
        shard: usize,
        ids: &[PaymentId],
        blocks: RangeInclusive<BlockNumber>,
    ) -> Result<usize> {
        Ok(self.shards[shard].find_operations_in_range(ids, blocks)?.len())
    }

    fn append_block(&mut self, shard: usize, block: DecidedBlock) -> Result<()> {
        self.shards[shard].append_block(block);
        Ok(())
    }

    fn get_history_bytes(&self) -> u64 {
        self.shards.iter().map(ShardStore::get_history_bytes).sum()
    }

    fn run_maintenance(&mut self, shard: usize, watermark: BlockNumber) -> Result<()> {
        while self.shards[shard].is_maintenance_due(watermark) {
            self.shards[shard].run_maintenance(watermark)?;
        }
        Ok(())
    }

    fn measure_reads(&mut self, stored_ids: &[PaymentId], last_block: BlockNumber) -> Result<()> {
        measure_lookups(self, stored_ids, last_block)?;
        self.measure_export("recent", last_block.saturating_sub(4), last_block)?;
        self.measure_export("old", BlockNumber(1), last_block.min(BlockNumber(50)))?;
        self.shards[0].write_checkpoint(last_block, &[])?;
        let start = Instant::now();
        self.store.open_shard(ShardId(0))?;
        println!("open of one shard: {:.1?}", start.elapsed());
        Ok(())
    }
}

#[cfg(feature = "fjall-baseline")]
mod baseline {
    use fjall::{Database, Keyspace, KeyspaceCreateOptions};
    use mergeledger_protocol::encode;

    use super::*;

    /// One keyspace per shard and one batch per block. It never syncs, and has no index by block.
    pub struct FjallEngine {
        database: Database,
        keyspaces: Vec<Keyspace>,
    }

    impl FjallEngine {
        pub fn open(path: &Path, shard_count: usize, cache_bytes: usize) -> Result<Self> {
            let database = Database::builder(path)
                .cache_size(cache_bytes as u64)
                .manual_journal_persist(true)
                .open()?;
            let create_options = || KeyspaceCreateOptions::default().max_memtable_size(16 << 20);
            let keyspaces = (0..shard_count)
                .map(|shard| database.keyspace(&format!("shard{shard}"), create_options));
            Ok(Self { keyspaces: keyspaces.collect::<Result<_, _>>()?, database })
        }
    }

    impl Engine for FjallEngine {
        fn count_hits(&mut self, shard: usize, ids: &[PaymentId], _: BlockNumber) -> Result<usize> {
            let find_id = |id: &PaymentId| {
                Ok(usize::from(self.keyspaces[shard].get(id.0.to_be_bytes())?.is_some()))
            };
            ids.iter().map(find_id).sum()
        }

        fn append_block(&mut self, shard: usize, block: DecidedBlock) -> Result<()> {
            let mut batch = self.database.batch();
            for index in 0..block.operations.len() {
                let record = block.get_stored_operation(index);
                let value = encode(&(&record.operation.body, record.outcome));
                batch.insert(&self.keyspaces[shard], record.operation.id.0.to_be_bytes(), value);
            }
            Ok(batch.commit()?)
        }

        fn get_history_bytes(&self) -> u64 {
            self.keyspaces.iter().map(Keyspace::disk_space).sum()
        }
    }
}

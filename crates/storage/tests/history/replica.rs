//! One replica's store, driven as a node drives it, and the comparison with the model.

use std::sync::Arc;

use mergeledger_storage::*;
use mergeledger_types::*;
use proptest::prelude::*;

use crate::chain::{Chain, create_checkpoint_bytes, list_ids, list_records};

pub const SHARD: ShardId = ShardId(7);
pub const OWN_FILES_NAME: &str = "shard-00007-own-files";
pub const SCRUB_STEP_BYTES: u64 = 700;

pub const TINY_OPTIONS: HistoryOptions = HistoryOptions {
    flush_operation_count: 40,
    segment_bytes: 0,
    cache_bytes: 4 << 10,
    index_memory_bytes: 1 << 20,
    recent_file_bytes: 0,
    recent_block_count: 1,
    index_partition_entry_count: 24,
    index_merge_run_count: 4,
    snapshot_chunk_bytes: 500,
    catalog_file_entry_count: 3,
};

/// A segment has about seven parts.
pub const GROWING_OPTIONS: HistoryOptions =
    HistoryOptions { segment_bytes: 7 * PAGE_BYTES as u64, ..TINY_OPTIONS };

pub fn generate_options() -> impl Strategy<Value = HistoryOptions> {
    let choose = |values: &'static [usize]| prop::sample::select(values);
    let fields = (
        choose(&[0, 8, 100, 600, 1 << 17]),
        choose(&[0, 3 << 10, 1 << 20]),
        0..4_u64,
        choose(&[3, 40, 1 << 14]),
        choose(&[100, 3000, 1 << 20]),
        choose(&[0, 20_000, 1 << 20]),
        choose(&[0, 3 << 10, 1 << 20]),
        choose(&[2, 4, 8]),
    );
    fields.prop_map(|fields| HistoryOptions {
        flush_operation_count: fields.0,
        segment_bytes: fields.5 as u64,
        cache_bytes: fields.1,
        index_memory_bytes: fields.6 as u64,
        recent_file_bytes: 0,
        recent_block_count: fields.2,
        index_partition_entry_count: fields.3,
        index_merge_run_count: fields.7,
        snapshot_chunk_bytes: fields.4,
        catalog_file_entry_count: fields.3 / 3,
    })
}

pub struct Replica {
    pub disk: MemoryDisk,
    pub store: Store,
    pub history: ShardStore,
    /// The last block that the ledger has applied. History may be ahead of it after a restart.
    pub applied_block: BlockNumber,
    pub archive: MemoryObjectStore,
    pub options: HistoryOptions,
}

impl Replica {
    pub fn new(seed: u64, options: HistoryOptions) -> Self {
        Self::open(MemoryDisk::new(seed), options).unwrap()
    }

    /// Returns a replica with a checkpoint at `block`.
    pub fn create_at_block(chain: &Chain, block: u64, options: HistoryOptions) -> Self {
        let mut replica = Self::new(block, options);
        replica.apply_through(chain, BlockNumber(block)).unwrap();
        replica.write_checkpoint().unwrap();
        replica
    }

    pub fn open(disk: MemoryDisk, options: HistoryOptions) -> Result<Self, StorageError> {
        Self::open_with_archive(disk, options, MemoryObjectStore::default())
    }

    pub fn open_with_archive(
        disk: MemoryDisk,
        options: HistoryOptions,
        archive: MemoryObjectStore,
    ) -> Result<Self, StorageError> {
        let store = Store::new(Arc::new(disk.clone()), options)
            .with_archive(Some(Arc::new(archive.clone())));
        let (history, applied_block) = open_verified_shard(&store)?;
        Ok(Self { disk, store, history, applied_block, archive, options })
    }

    /// Simulates a new process.
    pub fn restart(&mut self) -> Result<(), StorageError> {
        *self = Self::open_with_archive(self.disk.clone(), self.options, self.archive.clone())?;
        Ok(())
    }

    /// Keeps the process and its cache.
    pub fn reopen_shard(&mut self) -> Result<(), StorageError> {
        (self.history, self.applied_block) = open_verified_shard(&self.store)?;
        Ok(())
    }

    /// Runs the duplicate check of the next block, and appends it.
    pub fn apply_next_block(&mut self, chain: &Chain) -> Result<(), StorageError> {
        let block = chain.get_block(self.applied_block + 1);
        assert_eq!(self.history.find_operations(&list_ids(block), self.applied_block)?, []);
        self.history.append_block(block.clone());
        self.applied_block = block.block;
        Ok(())
    }

    pub fn apply_through(&mut self, chain: &Chain, block: BlockNumber) -> Result<(), StorageError> {
        while self.applied_block < block {
            self.apply_next_block(chain)?;
            self.complete_maintenance()?;
        }
        Ok(())
    }

    pub fn complete_maintenance(&self) -> Result<(), StorageError> {
        while self.history.is_maintenance_due(self.applied_block) {
            self.history.run_maintenance(self.applied_block)?;
        }
        Ok(())
    }

    pub fn write_checkpoint(&self) -> Result<u64, StorageError> {
        self.history
            .write_checkpoint(self.applied_block, &create_checkpoint_bytes(self.applied_block))
    }

    /// Returns the names of the corrupt files.
    pub fn run_scrub_pass(&self) -> Vec<String> {
        let (mut names, mut next_position) = (Vec::new(), Some(ScrubPosition::default()));
        while let Some(position) = next_position {
            let step = self.history.run_scrub_step(position, SCRUB_STEP_BYTES).unwrap();
            names.extend(step.corrupt_file_name);
            next_position = step.next_position;
        }
        names
    }

    /// Repairs the segments and runs that are known to be corrupt, as far as `sibling` can help.
    pub fn repair_from(&mut self, sibling: &Self) -> Result<(), StorageError> {
        const ATTEMPT_COUNT: usize = 100;
        for _ in 0..ATTEMPT_COUNT {
            let mut next_request = self.history.start_repair()?;
            while let Some(request) = next_request {
                let response = sibling.history.serve_snapshot_request(&request)?;
                next_request = self.history.handle_repair_response(&response)?;
                assert_eq!(self.history.handle_repair_response(&response)?, None, "a repetition");
            }
            let watermark = self.history.get_last_block();
            while self.history.is_maintenance_due(watermark) {
                match self.history.run_maintenance(watermark) {
                    Err(StorageError::Corrupt { .. }) => {}
                    result => result?,
                }
            }
            if self.history.find_restored_checkpoint_block() > Some(self.applied_block) {
                self.reopen_shard()?;
            }
        }
        Ok(())
    }

    /// Omits [`OWN_FILES_NAME`].
    pub fn list_files(&self, suffix: &str) -> Vec<String> {
        let mut names = self.disk.list_files("").unwrap();
        names.retain(|name| name.ends_with(suffix) && name != OWN_FILES_NAME);
        names
    }

    pub fn read_file(&self, name: &str) -> Vec<u8> {
        let reader = self.disk.open_reader(name).unwrap();
        let mut bytes = vec![0; reader.get_length().unwrap() as usize];
        reader.read_at(0, &mut bytes).unwrap();
        bytes
    }

    /// Looks up every ID of the chain at once, and then in lists of other shapes.
    pub fn verify_lookups(&self, chain: &Chain) -> Result<(), StorageError> {
        let records: Vec<StoredOperation> = chain.blocks.iter().flat_map(list_records).collect();
        self.verify_records(&records, self.applied_block)?;
        for block in &chain.blocks {
            let records = list_records(block);
            if block.block <= self.applied_block {
                let expected = (!records.is_empty()).then_some(block.timestamp_micros);
                assert_eq!(self.history.find_block_time(block.block)?, expected);
            }
            self.verify_records(&records, self.applied_block)?;
            self.verify_records(&records[..records.len().min(1)], self.applied_block)?;
        }
        let repeated: Vec<_> =
            records.iter().step_by(5).flat_map(|record| [record, record]).cloned().collect();
        self.verify_records(&repeated, BlockNumber(self.applied_block.0 / 2))
    }

    pub fn verify_records(
        &self,
        records: &[StoredOperation],
        last_block: BlockNumber,
    ) -> Result<(), StorageError> {
        let ids: Vec<PaymentId> = records.iter().map(|record| record.operation.id).collect();
        let mut expected: Vec<_> = (0..).zip(records.iter().cloned()).collect();
        expected.retain(|(_, record)| record.outcome.get_block() <= last_block);
        assert_eq!(self.history.find_operations(&ids, last_block)?, expected);
        let first_block = records.first().map_or(last_block, |record| record.outcome.get_block());
        let single_blocks = [first_block, first_block + 1, last_block]
            .map(|block| block.min(last_block)..=block.min(last_block));
        for blocks in single_blocks
            .into_iter()
            .chain([BlockNumber(1)..=last_block, first_block + 1..=last_block])
        {
            let mut expected = expected.clone();
            expected.retain(|(_, record)| blocks.contains(&record.outcome.get_block()));
            let lookup = self.history.find_operations_in_memory(&ids, blocks.clone());
            let actual = self.history.find_operations_in_range(&ids, blocks.clone())?;
            assert_eq!(actual, expected, "blocks {blocks:?}");
            expected.retain(|hit| lookup.unresolved_positions.binary_search(&hit.0).is_err());
            assert_eq!(lookup.stored, expected, "blocks {blocks:?}");
            let (lookup, mut expected) =
                (self.history.find_local_operations(&ids, blocks.clone())?, actual);
            expected.retain(|hit| lookup.unresolved_positions.binary_search(&hit.0).is_err());
            assert_eq!(lookup.stored, expected, "blocks {blocks:?}");
        }
        Ok(())
    }

    /// Reads all applied blocks in small steps, and returns them.
    pub fn verify_export(&self, chain: &Chain) -> Result<Vec<DecidedBlock>, StorageError> {
        let mut exported = Vec::new();
        let mut covered_block = BlockNumber(0);
        while covered_block < self.applied_block {
            let (blocks, last_block) =
                self.history.read_blocks(covered_block + 1, self.applied_block, 90)?;
            assert!(covered_block < last_block && last_block <= self.applied_block);
            exported.extend(blocks);
            covered_block = last_block;
        }
        let normalize = |block: &DecidedBlock| {
            let mut records = list_records(block);
            records.sort_by_key(|record| record.operation.id);
            (block.block, block.timestamp_micros, records)
        };
        let applied = chain.blocks.iter().take(self.applied_block.0 as usize);
        let expected: Vec<_> =
            applied.filter(|block| !block.operations.is_empty()).map(normalize).collect();
        assert_eq!(exported.iter().map(normalize).collect::<Vec<_>>(), expected);
        Ok(exported)
    }

    pub fn verify_history(&self, chain: &Chain) -> Result<(), StorageError> {
        self.verify_lookups(chain)?;
        self.verify_export(chain).map(drop)
    }
}

fn open_verified_shard(store: &Store) -> Result<(ShardStore, BlockNumber), StorageError> {
    let (history, checkpoint) = store.open_shard(SHARD)?;
    let Some(Checkpoint { block, bytes }) = checkpoint else {
        return Ok((history, BlockNumber(0)));
    };
    assert_eq!(bytes, create_checkpoint_bytes(block));
    Ok((history, block))
}

//! Reads the data directory of a node that is not running, and changes no file.

use std::collections::BTreeMap;
use std::sync::Arc;

use mergeledger_executor::HashSeed;
use mergeledger_sequencer::{StoredLedger, read_stored_ledger};
use mergeledger_storage::{Disk, LogReader, ObjectStore, ReadOnlyDisk, ShardStore, Store};
use mergeledger_types::{BlockNumber, MonotonicTime, ShardCount, ShardId};

use crate::identity::Identity;
use crate::log::{LogWriter, ShardLog};
use crate::replica::{Shard, ShardError};
use crate::{NodeError, NodeLimits};

pub struct StoppedNode {
    pub ledger: StoredLedger,
    store: Store,
    log_reader: LogReader,
    shard_logs: BTreeMap<ShardId, ShardLog>,
}

impl StoppedNode {
    /// `archive` supplies the blocks that the node has deleted locally.
    pub fn open(disk: Arc<dyn Disk>, archive: Arc<dyn ObjectStore>) -> Result<Self, NodeError> {
        let disk: Arc<dyn Disk> = Arc::new(ReadOnlyDisk(disk));
        if let Some(Identity { divergence: Some((shard, block)), .. }) =
            Identity::read_file(&*disk)?.1
        {
            return Err(NodeError::Diverged { shard, block });
        }
        let limits = NodeLimits::default();
        let (log, mut shard_logs) = LogWriter::open(Arc::clone(&disk), &limits)?;
        let store = Store::new(Arc::clone(&disk), limits.history);
        let store = store.with_archive(Some(archive)).without_index();
        store.check_format_versions()?;
        for shard in store.list_shards()? {
            shard_logs.entry(shard).or_default();
        }
        let ledger = read_stored_ledger(disk)?;
        Ok(Self { ledger, store, log_reader: log.get_reader(), shard_logs })
    }

    /// Returns the last block that the shard's checkpoint and the log together reach. A corrupt
    /// checkpoint counts as none.
    pub fn find_last_block(&self, shard: ShardId) -> Option<BlockNumber> {
        let log = self.shard_logs.get(&shard)?;
        let checkpoint = self.store.read_checkpoint(shard);
        let block = checkpoint.map_or(BlockNumber(0), |checkpoint| checkpoint.block);
        let sources = log.find_blocks(block + 1, BlockNumber(u64::MAX), usize::MAX);
        Some(block + sources.len() as u64)
    }

    /// Returns the shard's history through at least `block`, and the executor's checkpoint at
    /// `block` unless the stored checkpoint is later.
    pub fn load_shard(
        &self,
        (id, shard_count): (ShardId, ShardCount),
        block: BlockNumber,
        seed: HashSeed,
    ) -> Result<(ShardStore, Option<Vec<u8>>), NodeError> {
        let incomplete = NodeError::IncompleteShard { shard: id, block };
        let load_blocks = || {
            let (shard, extent) =
                Shard::open(&self.store, self.log_reader.clone(), (id, shard_count), seed, 0)?;
            let log = self.shard_logs.get(&id);
            for source in
                log.iter().flat_map(|log| log.find_blocks(extent.block + 1, block, usize::MAX))
            {
                shard.apply_block(source, MonotonicTime::default())?;
            }
            Ok(shard)
        };
        let shard = match load_blocks() {
            Ok(shard) => shard,
            Err(ShardError::Storage(error)) => return Err(error.into()),
            Err(_) => return Err(incomplete),
        };
        let ledger = &shard.lock_state().ledger;
        if ledger.get_block() < block {
            return Err(incomplete);
        }
        Ok((shard.store.clone(), (ledger.get_block() == block).then(|| ledger.encode_checkpoint())))
    }
}

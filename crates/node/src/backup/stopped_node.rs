//! Reads the data directory of a node that is not running, and changes no file.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use mergeledger_executor::HashSeed;
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::{cut::StreamRange, peer::StreamEntry};
use mergeledger_sequencer::{StoredLedger, StoredLogEnd, read_stored_ledger};
use mergeledger_storage::{
    Disk, LogReader, ObjectStore, ReadOnlyDisk, ShardStore, StorageError, Store,
};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use super::ExecutedBlock;
use crate::actor_migration::ACTORLESS_FORMAT_VERSION;
use crate::identity::Identity;
use crate::log::{LogWriter, ShardLog};
use crate::replica::{Shard, ShardError};
use crate::{NodeError, NodeLimits};

pub struct StoppedNode {
    pub ledger: StoredLedger,
    /// `None` if the identity file is corrupt or unreadable.
    pub id: Option<NodeId>,
    store: Store,
    log_reader: LogReader,
    shard_logs: BTreeMap<ShardId, ShardLog>,
}

/// A shard's accounts in memory, and its history.
pub struct StoppedShard(pub(super) Shard);

impl StoppedNode {
    /// `archive` supplies the blocks that the node has deleted locally.
    pub fn open(disk: Arc<dyn Disk>, archive: Arc<dyn ObjectStore>) -> Result<Self, NodeError> {
        let disk: Arc<dyn Disk> = Arc::new(ReadOnlyDisk::open(disk).map_err(StorageError::from)?);
        let (version, identity) = match Identity::read_file(&*disk) {
            // This changes no file, and a failing disk may have the last copy of a shard.
            Err(NodeError::UnreadableIdentity { .. }) => Default::default(),
            result => result?,
        };
        if let Some(Identity { divergence: Some((shard, block)), .. }) = identity {
            return Err(match version {
                ACTORLESS_FORMAT_VERSION => NodeError::UncheckedDivergence { shard, block },
                _ => NodeError::Diverged { shard, block },
            });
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
        let id = identity.map(|identity| identity.node);
        Ok(Self { ledger, id, store, log_reader: log.get_reader(), shard_logs })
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

    /// Returns the hash of the shard's effects through `block`, if the log has that block.
    pub fn find_effects_digest(&self, shard: ShardId, block: BlockNumber) -> Option<u64> {
        Some(self.shard_logs.get(&shard)?.find_link(block)?.0.digest)
    }

    /// Returns `None` if none of `nodes` has been a voter.
    pub fn find_log_end(nodes: &[Self]) -> Option<StoredLogEnd> {
        StoredLogEnd::from_ledgers(nodes.iter().map(|node| (node.id, &node.ledger)))
    }

    /// Returns the shard at `block`, or at its stored checkpoint if that is later. `executed_blocks`
    /// continue the log.
    pub fn open_shard(
        &self,
        (id, config): (ShardId, &ClusterConfig),
        block: BlockNumber,
        executed_blocks: &[ExecutedBlock],
        seed: HashSeed,
    ) -> Result<StoppedShard, NodeError> {
        let load_blocks = || {
            let (shard, extent) = Shard::open(
                &self.store,
                self.log_reader.clone(),
                (id, config.get_shard_count()),
                seed,
                Default::default(),
            )?;
            let log = self.shard_logs.get(&id);
            log.map_or(Ok(()), |log| shard.recover_actors_from_log(log, config))?;
            for source in
                log.iter().flat_map(|log| log.find_blocks(extent.block + 1, block, usize::MAX))
            {
                shard.apply_block(source, MonotonicTime::default())?;
            }
            for executed in executed_blocks.iter().filter(|executed| executed.shard == id) {
                if executed.block == shard.lock_state().ledger.get_block() + 1 {
                    shard.apply_block(executed.to_source(), MonotonicTime::default())?;
                }
            }
            Ok(shard)
        };
        let shard = load_blocks().map_err(convert_shard_error(id, block))?;
        if shard.lock_state().ledger.get_block() < block {
            return Err(NodeError::IncompleteShard { shard: id, block });
        }
        Ok(StoppedShard(shard))
    }

    /// Returns the history of a shard of this node, and its checkpoint for a restore of `block`. There
    /// is none if the stored one is later, and the log cannot undo the blocks between them.
    pub fn export_shard(
        &self,
        StoppedShard(shard): StoppedShard,
        block: BlockNumber,
    ) -> Result<(ShardStore, Option<Vec<u8>>), NodeError> {
        let ledger = &shard.lock_state().ledger;
        let later_blocks = (block.0 + 1..=ledger.get_block().0).map(BlockNumber);
        let effects: Option<Vec<_>> =
            later_blocks.map(|it| self.load_effects(shard.id, it)).collect();
        let checkpoint = match effects.as_deref() {
            None => None,
            Some([]) => Some(ledger.encode_checkpoint()),
            Some(effects) => (ledger.encode_earlier_checkpoint(effects))
                .map_err(|error| NodeError::MalformedInput { shard: shard.id, error })?,
        };
        Ok((shard.store.clone(), checkpoint))
    }

    /// Returns `None` unless the log has all entries of `range` intact.
    pub(super) fn load_entries(&self, range: StreamRange) -> Option<Vec<StreamEntry>> {
        let sources = self.shard_logs.get(&range.stream.shard)?.find_entries(&[range])?;
        sources.into_iter().map(|source| source.load_entry(&self.log_reader).ok()).collect()
    }

    pub(super) fn load_effects(&self, shard: ShardId, block: BlockNumber) -> Option<Bytes> {
        let source = self.shard_logs.get(&shard)?.find_blocks(block, block, usize::MAX).pop()?;
        source.effects.load_bytes(&self.log_reader).ok()
    }
}

pub(super) fn convert_shard_error(
    shard: ShardId,
    block: BlockNumber,
) -> impl Fn(ShardError) -> NodeError {
    move |error| match error {
        ShardError::Storage(error) => error.into(),
        _ => NodeError::IncompleteShard { shard, block },
    }
}

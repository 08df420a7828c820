//! Checks the archive against the replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use mergeledger_storage::{
    ChainCursor, ChainWalker, Heads, HistoryObject, HistoryObjectId, MemoryObjectStore,
    ObjectStore, RecordedChain,
};
use mergeledger_types::{BlockNumber, DecidedBlock, Lineage, NodeId, ShardId, StoredOperation};

use super::Cluster;
use crate::{Call, SimulatedArchive};

/// Small objects and a short interval make the archive of a run catch up slowly.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(120);

impl Cluster {
    /// Each node uses the archive from its next start on.
    pub fn create_archive(&mut self) {
        self.environment.archive = Some(SimulatedArchive::new(self.random.fork()));
    }

    pub fn get_archive(&self) -> Option<&SimulatedArchive> {
        self.environment.archive.as_ref()
    }

    /// Bypasses the archive's faults.
    pub fn get_heads(&self) -> Heads<'_> {
        let archive = &self.get_archive().expect("the cluster has an archive").objects;
        Heads { archive, lineage: self.get_lineage() }
    }

    pub(super) fn get_lineage(&self) -> Lineage {
        // With early cuts, a scenario can begin before the monitor's first sample of the ledger.
        let find_current = || self.get_status(self.find_leader()?)?.sequencer.lineage;
        let status = self.monitor.find_newest_status();
        status
            .and_then(|status| status.sequencer.lineage)
            .or_else(find_current)
            .expect("a ledger exists")
    }

    pub fn permit_ledger_end(&mut self) {
        self.history.may_ledger_end = true;
    }

    /// Panics unless the archive through `last_block` has every outcome that a client has received.
    pub fn check_outcomes_are_archived(&self, last_block: BlockNumber) {
        let archive = self.get_archive().expect("the cluster has an archive");
        let mut outcomes = BTreeMap::new();
        for shard in self.config.get_shard_count().iter_shards() {
            let end = archive.get_recorded_position(shard);
            let chain = RecordedChain { lineage: self.get_lineage(), end, head_number: 0 };
            for (_, stored) in
                list_operations(&read_chain(&archive.objects, (shard, chain), end.block))
            {
                assert!(stored.outcome.get_block() <= last_block, "{stored:?} follows the seal");
                outcomes.insert(stored.operation.id, stored.outcome);
            }
        }
        for record in self.get_calls() {
            let Call::Submit(operations) = &record.call else { continue };
            for (&index, result) in &record.results {
                let id = operations[index as usize].id;
                assert!(
                    result.get_outcome().is_none() || outcomes.contains_key(&id),
                    "the sealed archive lacks {id}, which had {result:?}"
                );
            }
        }
    }

    /// Returns the newest block that any node knows to be archived for every shard.
    pub fn get_archived_block(&self) -> BlockNumber {
        let statuses =
            self.list_nodes().into_iter().filter_map(|node| self.get_status(node)?.archive);
        statuses.map(|status| status.archived_block).max().unwrap_or_default()
    }

    pub fn wait_until_archived(&mut self, block: BlockNumber) {
        self.wait_until("the archive is complete", ARCHIVE_TIMEOUT, |cluster| {
            cluster.get_archived_block() >= block
        });
    }

    /// Returns the last block that the node has deleted locally, for each shard that has one.
    pub fn find_deleted_blocks(&self, node: NodeId) -> BTreeMap<ShardId, BlockNumber> {
        let files = self.list_history_files(node, "catalog").into_iter();
        files.map(|(shard, blocks)| (shard, *blocks.end())).collect()
    }

    /// Takes effect at the node's next start.
    pub fn set_local_history_limit(&mut self, node: NodeId, byte_limit: Option<u64>) {
        let machine = self.machines.get_mut(&node).expect("the node has a machine");
        machine.limits.archive.local_history_bytes = byte_limit;
    }

    /// Returns the shard and the blocks of each file, sorted. A destroyed node has none.
    pub fn list_history_files(
        &self,
        node: NodeId,
        extension: &str,
    ) -> Vec<(ShardId, RangeInclusive<BlockNumber>)> {
        let parse_name = |name: String| {
            let stem = name.strip_prefix("shard-")?.strip_suffix(extension)?.strip_suffix('.')?;
            let (shard, range) = stem.split_once('.')?.0.split_once('-')?;
            let (first, last) = range.split_once('-')?;
            Some((ShardId(shard.parse().ok()?), first.parse().ok()?..=last.parse().ok()?))
        };
        let names = self.machines.get(&node).map(|machine| machine.disk.peek_file_names());
        names.into_iter().flatten().filter_map(parse_name).collect()
    }

    /// Stands in for the leader's audit, which runs outside the node.
    pub(super) fn report_audit(&mut self) {
        let Some(block) = self.get_archive().map(SimulatedArchive::get_audited_block) else {
            return;
        };
        let nodes = self.machines.values_mut().filter_map(|machine| machine.get_node_mut());
        nodes.for_each(|node| node.record_audit(block));
    }

    /// Panics if a node has deleted a block that the sequencer has not recorded, or without being
    /// configured to.
    pub(super) fn check_local_deletions(&self) {
        let Some(archive) = self.get_archive() else { return };
        let is_enabled = self.parameters.limits.archive.local_history_bytes.is_some();
        for node in self.list_nodes() {
            for (shard, block) in self.find_deleted_blocks(node) {
                let recorded_block = archive
                    .get_recorded_position(shard)
                    .object_block
                    .min(archive.get_audited_block());
                assert!(
                    is_enabled && block <= recorded_block,
                    "node {node} deleted block {block} of shard {shard}, which is recorded and audited through block {recorded_block}"
                );
            }
        }
    }

    /// Panics unless the archive, if there is one, gets exactly `expected` as the shard's history
    /// through `last_block`.
    pub(crate) fn check_archive(
        &mut self,
        shard: ShardId,
        last_block: BlockNumber,
        expected: &[DecidedBlock],
    ) {
        let Some(archive) = self.get_archive().cloned() else { return };
        self.wait_until_archived(last_block);
        let lineage = self.get_lineage();
        let chain =
            RecordedChain { lineage, end: archive.get_recorded_position(shard), head_number: 0 };
        let blocks: Vec<_> = ChainWalker::open(&archive.objects, (shard, chain), &[], &[])
            .and_then(|it| {
                it.into_blocks(ChainCursor::default(), BlockNumber(1)..=last_block).collect()
            })
            .expect("the archive is healed");
        assert_eq!(list_operations(&blocks), list_operations(expected), "archive of shard {shard}");
        let blocks = read_chain(&archive.objects, (shard, chain), last_block);
        assert_eq!(list_operations(&blocks), list_operations(expected), "objects of shard {shard}");
    }
}

/// Follows the objects' names and hashes independently of [`ChainWalker`].
fn read_chain(
    objects: &MemoryObjectStore,
    (shard, RecordedChain { lineage, end, .. }): (ShardId, RecordedChain),
    last_block: BlockNumber,
) -> Vec<DecidedBlock> {
    let (names, replacements) = (objects.list_objects(), MemoryObjectStore::default());
    for name in names.iter().filter(|name| name.ends_with(".blocks")) {
        replacements.replace_object(name, objects.read_object(name).ok());
    }
    let ids = names.iter().filter_map(|name| name.parse::<HistoryObjectId>().ok());
    let first_blocks =
        BTreeSet::from_iter(ids.filter(|id| id.shard == shard).map(|id| id.first_block));
    // A replacement has no hash, and may end within an original object.
    let (mut blocks, mut first_block, mut hash) = (Vec::new(), BlockNumber(1), Some(0));
    while first_block <= last_block.min(end.object_block) {
        let mut id = HistoryObjectId { lineage, shard, first_block };
        let previous_hash = hash.take();
        let object = HistoryObject::read_or_replacement(&replacements, id, end.object_block)
            .unwrap_or_else(|_| {
                id.first_block =
                    *first_blocks.range(..=first_block).next_back().expect("an object has block 1");
                let object = HistoryObject::read(objects, id).expect("the archive is healed");
                assert!(
                    object.last_block >= first_block,
                    "no object of shard {shard} has block {first_block}"
                );
                assert!(
                    previous_hash.is_none_or(|it| it == object.previous_hash),
                    "{id:?} does not continue the chain"
                );
                hash = Some(object.hash);
                object
            });
        let range = std::mem::replace(&mut first_block, object.last_block + 1)..=last_block;
        blocks.extend(object.into_blocks(id, range).map(Result::unwrap));
    }
    blocks
}

fn list_operations(blocks: &[DecidedBlock]) -> Vec<(u64, StoredOperation)> {
    let iter_block = |decided: &DecidedBlock| -> Vec<_> {
        let indices = 0..decided.operations.len();
        indices
            .map(|index| (decided.timestamp_micros, decided.get_stored_operation(index)))
            .collect()
    };
    blocks.iter().flat_map(iter_block).collect()
}

//! Founds a second cluster from the checkpoints and outcomes of a first one.
//!
//! The nodes run the product's restore request and replay. The backup is in memory, because the
//! `backup` crate reads its objects with threads and files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_executor::{Replay, ReplayError};
use mergeledger_node::{RestoreJob, Restorer, read_ledger_checkpoint, write_ledger_checkpoint};
use mergeledger_protocol::backup::{Origin, OriginDetails, RestoreProgress, RestoreRequest};
use mergeledger_protocol::client::{Request, Response};
use mergeledger_storage::{Checkpoint, HistoryOptions, StorageError, Store};
use mergeledger_types::{AssetId, BlockNumber, DecidedBlock, NodeId, ShardId};

use super::Cluster;
use crate::audit::export_history;
use crate::random::Random;
use crate::{ClusterParameters, Probe};

const RESTORE_TIMEOUT: Duration = Duration::from_secs(60);

/// Copies of checkpoints, by shard and block.
pub(super) type SavedCheckpoints = BTreeMap<(ShardId, BlockNumber), Vec<u8>>;

struct Backup {
    /// Indexed by source shard. Block 0 stands for no checkpoint.
    checkpoints: Vec<Checkpoint>,
    /// Indexed by source shard, through the restored block.
    histories: Vec<Vec<DecidedBlock>>,
    protocol_6_block: Option<BlockNumber>,
}

impl Cluster {
    /// From now on, copies checkpoints for [`Cluster::restore_ledger`].
    pub(crate) fn start_saving_checkpoints(&mut self) {
        self.saved_checkpoints = Some(SavedCheckpoints::new());
        self.list_nodes().into_iter().for_each(|node| self.save_checkpoints(node));
    }

    pub(super) fn save_random_checkpoints(&mut self) {
        if self.saved_checkpoints.is_none() || !self.random.draw_bool(0.2) {
            return;
        }
        let node = self.random.choose_item(&Vec::from_iter(self.machines.keys().copied()));
        if !self.is_suspect(node) {
            self.save_checkpoints(node);
        }
    }

    fn save_checkpoints(&mut self, node: NodeId) {
        let disk = Arc::new(self.get_disk(node).create_deep_copy());
        let store = Store::new(disk, HistoryOptions::default());
        // The node may lack the shard, or have a corrupt copy.
        let checkpoints = self.config.get_shard_count().iter_shards().filter_map(|shard| {
            let Checkpoint { block, bytes } = read_ledger_checkpoint(&store, shard).ok()?;
            Some(((shard, block), bytes))
        });
        self.saved_checkpoints.get_or_insert_default().extend(checkpoints);
    }

    /// Restores a random block from `min_block` on into a new cluster, whose history starts with the
    /// restored outcomes. This cluster must be healthy, and have an outcome in such a block.
    pub(crate) fn restore_ledger(
        &mut self,
        min_block: BlockNumber,
        parameters: ClusterParameters,
        random: &mut Random,
    ) -> Self {
        let mut histories = export_history(self);
        let blocks = histories.iter().flatten().filter(|decided| decided.block >= min_block);
        let blocks = Vec::from_iter(blocks.map(|it| (it.block, it.timestamp_micros)));
        let (restored_block, timestamp_micros) = random.choose_item(&blocks);
        histories.iter_mut().for_each(|blocks| blocks.retain(|it| it.block <= restored_block));
        let checkpoints = (self.config.get_shard_count().iter_shards())
            .map(|shard| self.choose_checkpoint(shard, restored_block, random))
            .collect();
        let origin = Origin {
            lineage: self.get_lineage(),
            restored_block,
            base_block: self.get_last_cut_block() + random.draw_log_uniform(1..=1_000_000),
            timestamp_micros,
            inherits_history: false,
            plan_hash: 0,
        };
        let legacy_end_block = Some(self.get_config().find_legacy_end_block());
        let protocol_6_block = Some(self.get_config().find_protocol_6_block());
        let origin_details =
            Some(OriginDetails { legacy_end_block, protocol_6_block, ..OriginDetails::default() });
        let (archive, plan, permits_founding) = Default::default();
        let assets = self.config.assets.clone();
        let audit_log = self.config.audit_log.clone();
        let request = RestoreRequest {
            origin,
            origin_details,
            assets,
            audit_log,
            archive,
            plan,
            permits_founding,
        };
        tracing::info!(?origin, ?parameters, "restoring");

        let mut cluster = Self::new(parameters, random.draw_u64());
        let downtime = random.choose_weighted(&[(3_000_000, 4), (3 * 86_400_000_000, 1)]);
        cluster.set_start_time(timestamp_micros + random.draw_integer(0..=downtime));
        cluster.environment.probes = self.environment.probes.clone();
        cluster.history.add_restored_blocks(histories.iter().flatten());
        cluster.history.rules_blocks.clone_from(&self.history.rules_blocks);
        cluster.history.cap_windows.clone_from(&self.history.cap_windows);
        cluster.run_restore(request, Backup { checkpoints, histories, protocol_6_block });
        cluster
    }

    fn choose_checkpoint(
        &self,
        shard: ShardId,
        last_block: BlockNumber,
        random: &mut Random,
    ) -> Checkpoint {
        let saved = self.saved_checkpoints.as_ref().expect("checkpoints are saved");
        // Only a checkpoint has the order of the updates before an earlier restore.
        let absent = Checkpoint { block: BlockNumber(0), bytes: Vec::new() };
        let mut candidates = Vec::from_iter(self.config.origin.is_none().then_some(absent));
        candidates.extend(
            (saved.range((shard, BlockNumber(1))..=(shard, last_block)))
                .map(|(&(_, block), bytes)| Checkpoint { block, bytes: bytes.clone() }),
        );
        let min_index = if random.draw_bool(0.9) { candidates.len() / 2 } else { 0 };
        candidates.swap_remove(random.draw_count(min_index..=candidates.len() - 1))
    }

    fn run_restore(&mut self, request: RestoreRequest, backup: Backup) {
        if backup.checkpoints.iter().any(|checkpoint| checkpoint.block.0 > 0) {
            self.record_probe(Probe::RestoredCheckpoint);
        }
        let restore_shards = Arc::new(move |job: &RestoreJob| {
            let (checkpoints, supply_differences) =
                backup.replay_outcomes(job).expect("the backup is consistent");
            for (&shard, checkpoint) in job.shards.iter().zip(checkpoints) {
                backup.write_shard(job, shard, &checkpoint).expect("the disk is healthy");
            }
            Ok(supply_differences)
        });
        let restorer = Restorer { restore_shards, verify_seals: Arc::new(|_, _| Ok(())) };
        for node in self.machines.values_mut().filter_map(|machine| machine.get_node_mut()) {
            node.set_restorer(restorer.clone());
        }
        self.execute_restore_request(request.clone());
        self.execute_restore_request(RestoreRequest { permits_founding: true, ..request });
        self.wait_until_healthy();
        self.record_probe(Probe::RestoredLedger);
    }

    fn execute_restore_request(&mut self, request: RestoreRequest) {
        let request = Request::Restore(request.into());
        let requests = Vec::from_iter(self.machines.keys().map(|&node| (node, request.clone())));
        let is_complete =
            |response: &_| matches!(response, Some(Response::Restore(RestoreProgress::Complete)));
        loop {
            let responses = self.send_requests(requests.clone());
            if responses.iter().all(is_complete) {
                break;
            }
            assert!(self.get_time() < RESTORE_TIMEOUT, "the restore timed out: {responses:?}");
            self.run_for(Duration::from_millis(20));
        }
    }
}

type SupplyDifferences = Vec<(AssetId, i64)>;

impl Backup {
    /// Returns the checkpoint of each of the job's shards.
    fn replay_outcomes(
        &self,
        job: &RestoreJob,
    ) -> Result<(Vec<Vec<u8>>, SupplyDifferences), ReplayError> {
        let checkpoint_blocks = self.checkpoints.iter().map(|it| it.block).collect();
        let mut replay =
            Replay::new(checkpoint_blocks, (&job.shards, job.shard_count), job.hash_seed);
        for (source, block) in replay.list_needed_checkpoints() {
            if block.0 > 0 {
                replay.load_checkpoint(source, &self.checkpoints[source.to_index()].bytes)?;
            }
        }
        let earliest_block = replay.find_earliest_block().unwrap_or(job.origin.restored_block);
        let outcomes = (0..).zip(&self.histories).flat_map(|(source, blocks)| {
            let blocks = blocks.iter().filter(|decided| decided.block > earliest_block);
            blocks.map(move |decided| (ShardId(source), decided))
        });
        for (source, decided) in outcomes.clone() {
            replay.apply_block(source, decided)?;
        }
        let mut replay = replay.apply_limit_updates(Some(BlockNumber(0)), self.protocol_6_block)?;
        if replay.needs_blocks() {
            outcomes.for_each(|(_, decided)| replay.apply_block(decided));
        }
        let supply_differences = replay.compute_supply_differences();
        let checkpoints =
            replay.into_checkpoints(job.origin.base_block, job.origin.timestamp_micros);
        Ok((checkpoints.collect::<Result<_, _>>()?, supply_differences))
    }

    fn write_shard(
        &self,
        job: &RestoreJob,
        shard: ShardId,
        checkpoint: &[u8],
    ) -> Result<(), StorageError> {
        let mut blocks = BTreeMap::new();
        for source in self.histories.iter().flatten() {
            let empty =
                DecidedBlock::new(source.block, source.timestamp_micros, Default::default());
            let is_of_shard = |id| job.shard_count.get_payment_shard(id) == shard;
            (blocks.entry(source.block).or_insert(empty))
                .extend_selected(source, |record| is_of_shard(record.id));
        }
        let (store, _) = job.store.open_shard(shard)?;
        for (block, decided) in blocks {
            store.append_empty_blocks(block.saturating_sub(1));
            store.append_block(decided);
            while store.is_maintenance_due(block) {
                store.run_maintenance(block)?;
            }
        }
        store.append_empty_blocks(job.origin.base_block);
        write_ledger_checkpoint(&store, job.origin.base_block, checkpoint)
    }
}

//! Decides once what all nodes of a new cluster restore, so that their replicas are equal.

use std::sync::{Arc, Mutex};

use anyhow::{bail, ensure};
use mergeledger_archive::{Archive, ArchiveUrl};
use mergeledger_protocol::archive::{
    ArchivePosition, ArchiveState, CheckpointId, InheritedHistory, ShardArchive, ShardBlocks,
};
use mergeledger_protocol::backup::{Origin, OriginDetails, RestoreRequest};
use mergeledger_protocol::extensible;
use mergeledger_types::{BlockNumber, ClusterId, Lineage, ShardId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::catalog::{list_execution_periods, list_gaps};
use crate::checkpoints::ConfirmedCheckpoints;
use crate::history::ShardHistory;
use crate::objects::{BackupObjects, RestorePoint};
use crate::origin::{compute_base_block, find_restored_time, list_restored_assets};
use crate::parallel::{REQUEST_THREAD_COUNT, map_in_parallel};
use crate::repairs::{describe_needed_loss, find_needed_loss};
use crate::source::RestoreSource;
use crate::supply::SupplyPlan;
use crate::tails::Tails;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreTarget {
    pub url: ArchiveUrl,
    pub lineage: Option<Lineage>,
    /// The default is the last restorable block.
    pub block: Option<BlockNumber>,
    /// Sets a supply that history cannot correct to the sum of the balances.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accepts_wrong_supply: bool,
    /// The operator accepts the loss of all later blocks, and states that the old cluster is stopped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accepted_last_block: Option<BlockNumber>,
    /// The result is a trial copy, and the original ledger goes on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_rehearsal: bool,
    /// The operator states that this cluster of an earlier restore will never run again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub abandoned_cluster: Option<ClusterId>,
}

impl RestoreTarget {
    pub fn new(url: ArchiveUrl, lineage: Option<Lineage>, block: Option<BlockNumber>) -> Self {
        Self {
            url,
            lineage,
            block,
            accepts_wrong_supply: false,
            accepted_last_block: None,
            is_rehearsal: false,
            abandoned_cluster: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Plan {
    pub url: ArchiveUrl,
    pub point: RestorePoint,
    /// Indexed by the backup's shards; block 0 for a shard without a checkpoint.
    checkpoints: Vec<CheckpointId>,
    /// Indexed by shard: the end of the objects that are inherited. Empty if all history is copied.
    pub forks: Vec<ArchivePosition>,
    /// The declared losses through the restored block.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub losses: Vec<ShardBlocks>,
    #[serde(default)]
    pub supply: SupplyPlan,
    /// Each process lists them itself, because all tails that have a block agree on it.
    #[serde(skip)]
    tails: Mutex<Option<Arc<Tails>>>,
}

impl Plan {
    /// Returns a plan that restores `block`, and copies all history.
    pub fn new(
        archive: &Archive,
        point: &RestorePoint,
        mut losses: Vec<ShardBlocks>,
        block: BlockNumber,
    ) -> anyhow::Result<Self> {
        let shards: Vec<_> = point.get_shard_count().iter_shards().collect();
        let confirmed = ConfirmedCheckpoints::read(archive, point, block)?;
        losses.retain(|loss| loss.first_block <= block);
        // No point names a checkpoint without a hash, so a copy of the cluster may have written it.
        // It is loaded only if history cannot replace it, or from an offline backup, which has one writer.
        let needs_hash = point.id == point.lineage
            && point.origin.is_none()
            && point.replay_start_block == Some(BlockNumber(0))
            && losses.is_empty();
        let checkpoints = map_in_parallel(&shards, REQUEST_THREAD_COUNT, |&shard| {
            let mut checkpoints = confirmed.list_existing(shard)?.into_iter().map(|it| it.0);
            Ok(checkpoints.find(|it| it.object_hash.is_some() || !needs_hash).unwrap_or_default())
        })?;
        let (url, point) = (archive.get_url().clone(), point.clone());
        Ok(Self {
            url,
            point,
            checkpoints,
            forks: Vec::new(),
            losses,
            supply: SupplyPlan::default(),
            tails: Mutex::default(),
        })
    }

    pub fn find_oldest_checkpoint(&self) -> BlockNumber {
        self.list_checkpoint_blocks().into_iter().min().unwrap_or_default()
    }

    pub fn list_checkpoint_blocks(&self) -> Vec<BlockNumber> {
        self.checkpoints.iter().map(|checkpoint| checkpoint.block).collect()
    }

    pub fn read_checkpoint(&self, archive: &Archive, shard: ShardId) -> anyhow::Result<Vec<u8>> {
        BackupObjects { archive, id: self.point.id }
            .read_checkpoint(shard, self.checkpoints[shard.to_index()])
    }

    fn get_tails(&self, archive: &Archive) -> anyhow::Result<Arc<Tails>> {
        let mut tails = self.tails.lock().expect("no holder panics");
        Ok(Arc::clone(match &mut *tails {
            Some(tails) => tails,
            unlisted => unlisted.insert(Tails::list(archive, &self.point)?.into()),
        }))
    }

    pub fn get_history<'a>(
        &'a self,
        archive: &'a Archive,
        shard: ShardId,
    ) -> anyhow::Result<ShardHistory<'a>> {
        let history = ShardHistory::open(archive, &self.point, &self.losses, shard)?;
        Ok(history.with_tails(self.get_tails(archive)?))
    }
}

/// With `inherits_history`, the new cluster must have the backup's archive and shard count.
pub fn plan_restore(
    source: &RestoreSource,
    inherits_history: bool,
    supply: SupplyPlan,
) -> anyhow::Result<RestoreRequest> {
    let (RestoreSource { archive, point, points, losses, .. }, restored_block) =
        (source, source.block);
    let mut plan = Plan { supply, ..Plan::new(archive, point, losses.clone(), restored_block)? };
    if let Some(loss) =
        find_needed_loss(&plan.losses, plan.find_oldest_checkpoint(), restored_block)
    {
        bail!("block {restored_block} is not restorable: {}", describe_needed_loss(loss));
    }
    // A copy would omit the lost blocks' IDs, which could then be paid again.
    ensure!(
        inherits_history || plan.losses.is_empty(),
        "{} are declared lost, so the new cluster must have the archive {} and {} shards",
        plan.losses[0],
        plan.url,
        point.get_shard_count().0
    );
    let forked_shards =
        Vec::from_iter(point.get_shard_count().iter_shards().filter(|_| inherits_history));
    plan.forks = map_in_parallel(&forked_shards, REQUEST_THREAD_COUNT, |&shard| {
        plan.get_history(archive, shard)?.find_fork(restored_block)
    })?;
    let archive_state = create_archive_state(point, &plan.forks);
    let mut earlier_gaps = list_gaps(point, points);
    earlier_gaps.retain(|gap| gap.start <= restored_block);
    let unrestorable_blocks = point.list_unrestorable_blocks(restored_block)?;
    let origin_details = OriginDetails {
        earlier_gaps,
        unrestorable_blocks,
        legacy_end_block: point.legacy_end_block,
        protocol_6_block: point.protocol_6_block,
        earlier_periods: list_execution_periods(point, points, restored_block),
        supply_differences: Vec::new(),
    };
    let timestamp_micros = find_restored_time(source, &plan)?;
    let plan = extensible::encode(&plan);

    let base_block = compute_base_block(source)?;
    let origin = Origin {
        lineage: point.lineage,
        restored_block,
        base_block,
        timestamp_micros,
        inherits_history,
        plan_hash: xxh3_64(&extensible::encode(&(&plan, restored_block, base_block))),
    };
    Ok(RestoreRequest {
        origin,
        origin_details: Some(origin_details),
        assets: list_restored_assets(source),
        audit_log: point.audit_log.clone(),
        archive: archive_state,
        plan: plan.into(),
        permits_founding: false,
    })
}

/// Returns the state in which the new ledger's chains continue from `forks`.
fn create_archive_state(point: &RestorePoint, forks: &[ArchivePosition]) -> ArchiveState {
    if forks.is_empty() {
        return ArchiveState::default();
    }
    let last_blocks: Vec<_> = forks.iter().map(|fork| fork.object_block).collect();
    let clip_to_forks = |owner: &InheritedHistory| InheritedHistory {
        id: owner.id,
        last_blocks: owner
            .last_blocks
            .iter()
            .zip(&last_blocks)
            .map(|(&end, &fork)| end.min(fork))
            .collect(),
    };
    let mut inherited: Vec<_> = point.inherited.iter().map(clip_to_forks).collect();
    inherited.push(InheritedHistory { id: point.id, last_blocks });
    let shards = forks.iter().map(|&recorded| ShardArchive { recorded, proposed: None }).collect();
    ArchiveState { shards, inherited, ..ArchiveState::default() }
}

//! A backup from the data directories of stopped nodes.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, bail, ensure};
use mergeledger_archive::Archive;
use mergeledger_node::{
    ArchiveLimits, ExecutedBlock, HashSeed, NodeError, StoppedNode, execute_stopped_block,
};
use mergeledger_protocol::archive::{ArchivePosition, LedgerEnd};
use mergeledger_protocol::{config::ClusterConfig, cut::Cut};
use mergeledger_storage::{ArchiveTask, FileDisk, create_lineage_directory};
use mergeledger_types::{BlockNumber, Lineage, ShardId};

use crate::loss::UnacceptedLoss;
use crate::objects::{BackupObjects, RestorePoint};
use crate::parallel::map_in_parallel;
use crate::source::RestoreSource;

/// Each thread holds one shard's accounts in memory.
const THREAD_COUNT: usize = 4;

struct StoppedReplica<'a> {
    node: &'a StoppedNode,
    directory: &'a Path,
    last_block: BlockNumber,
}

/// The backup ends at the last block that the directories can compute for every shard. It has an ID
/// of its own, and its restore point is written after its verification, so a failed one is never used.
/// `report_progress` gets the number of finished shards, and that of all.
/// If later blocks may be confirmed, `accepted_last_block` must be that block, or nothing is written.
pub fn back_up_directories(
    directories: &[PathBuf],
    archive: &Archive,
    accepted_last_block: Option<BlockNumber>,
    report_progress: impl Fn(u64, u64) + Sync,
) -> anyhow::Result<RestorePoint> {
    let nodes = map_in_parallel(directories, THREAD_COUNT, |path| {
        open_node(path, archive).with_context(|| format!("cannot read {}", path.display()))
    })?;
    let mut lineages = nodes.iter().filter_map(|node| node.ledger.lineage);
    let lineage = lineages.next().context("no directory belongs to a ledger")?;
    ensure!(lineages.all(|other| other == lineage), "the directories belong to different ledgers");
    let log_end = StoppedNode::find_log_end(&nodes).context(
        "no directory has the sequencer's log, which holds the assets; add that of a voter",
    )?;
    let log_directory = &directories[log_end.ledger_index];
    if !log_end.conflicting_indexes.is_empty() {
        let others = log_end.conflicting_indexes.iter().map(|&index| directories[index].as_path());
        bail!(describe_different_histories(log_directory, others));
    }
    if let Some(end @ LedgerEnd::Superseded { .. }) = log_end.end {
        bail!("cannot back up {}: {end}", log_directory.display());
    }

    let shard_count = log_end.config.get_shard_count();
    let replicas = shard_count.iter_shards().map(|shard| list_replicas(&nodes, directories, shard));
    let replicas = replicas.collect::<anyhow::Result<Vec<_>>>()?;
    replicas.iter().try_for_each(|(shard, replicas)| compare_replicas(*shard, replicas))?;
    let last_blocks = replicas.iter().map(|(_, replicas)| replicas[0].last_block);
    // A block after the sequencer's log may use an asset that the log lacks.
    let logged_block = last_blocks.clone().fold(log_end.last_block, Ord::min);
    let last_active_block =
        last_blocks.filter(|&it| it > log_end.last_block).fold(log_end.last_active_block, Ord::max);
    let cuts = log_end.cuts.iter().skip_while(|cut| cut.block != logged_block + 1);
    let cuts = Vec::from_iter(cuts.take_while(|cut| cut.block <= last_active_block));
    let executed_blocks = execute_cuts(&nodes, &replicas, &log_end.config, &cuts)?;
    let block = executed_blocks.last().map_or(logged_block, |executed| executed.block);
    let quorum_size = log_end.config.get_quorum_size();
    let loss_reason = if last_active_block > block {
        Some(format!("the directories cannot compute blocks {} to {last_active_block}", block + 1))
    } else if !log_end.has_voter_majority {
        Some("the directories lack a majority of the sequencer's voters".to_owned())
    } else {
        let minority = replicas.iter().find(|(_, replicas)| replicas.len() < quorum_size);
        minority.map(|(shard, _)| {
            format!("the directories lack a majority of the replicas of shard {shard}")
        })
    };
    if let Some(reason) = loss_reason.filter(|_| accepted_last_block != Some(block)) {
        bail!(UnacceptedLoss::new_for_backup(block, reason));
    }

    let objects = BackupObjects { archive, id: Lineage(rand::random()) };
    create_lineage_directory(archive, objects.id)?;
    let finished_count = AtomicU64::new(0);
    let positions = map_in_parallel(&replicas, THREAD_COUNT, |(shard, replicas)| {
        // After a failure, the next replica continues from `position`.
        let mut position = ArchivePosition::default();
        try_replicas(replicas, logged_block, |node| {
            upload_replica(
                objects,
                node,
                (*shard, &log_end.config),
                (block, &executed_blocks),
                &mut position,
            )
        })
        .with_context(|| format!("cannot back up shard {shard}"))?;
        report_progress(finished_count.fetch_add(1, Ordering::Relaxed) + 1, shard_count.0.into());
        Ok(position)
    })?;
    let last_cut = (log_end.last_block, log_end.timestamp_micros);
    let point = RestorePoint::new((objects.id, lineage), &log_end.config, positions, last_cut);
    let verification = RestoreSource::new(archive, &point, block)?.verify_objects(|_, _| ())?;
    if let Some(error) = verification.errors.last() {
        bail!(
            "block {block} would not be restorable: {error}; add the directories of the nodes that stopped last"
        );
    }
    objects.write_point(&point)?;
    Ok(point)
}

/// A block is answered before its effects are logged. Ends before the first cut whose entries or
/// previous state the directories lack. It holds all accounts in memory, unless `cuts` is empty.
fn execute_cuts(
    nodes: &[StoppedNode],
    replicas: &[(ShardId, Vec<StoppedReplica>)],
    config: &ClusterConfig,
    cuts: &[&Arc<Cut>],
) -> anyhow::Result<Vec<ExecutedBlock>> {
    let Some(first_cut) = cuts.first() else { return Ok(Vec::new()) };
    let (block, seed) = (first_cut.block.saturating_sub(1), HashSeed(rand::random()));
    let mut replicas = Vec::from_iter(replicas.iter().map(|(shard, it)| (*shard, it.as_slice())));
    'attempts: loop {
        let opened = map_in_parallel(&replicas, THREAD_COUNT, |&(shard, replicas)| {
            let id = (shard, config);
            try_replicas(replicas, block, |node| Ok(node.open_shard(id, block, &[], seed)?))
                .with_context(|| format!("cannot back up shard {shard}"))
        })?;
        let (shards, untried_replicas): (Vec<_>, Vec<_>) = opened.into_iter().unzip();
        let mut executed_blocks = Vec::new();
        for cut in cuts {
            match execute_stopped_block(nodes, &shards, config, cut) {
                Ok(parts) => executed_blocks.extend(parts),
                Err((_, NodeError::IncompleteShard { .. })) => break,
                Err((shard, error)) => {
                    let others = untried_replicas[shard.to_index()];
                    if matches!(error, NodeError::Diverged { .. })
                        || others.iter().all(|replica| replica.last_block < block)
                    {
                        return Err(error).context(format!("cannot execute block {}", cut.block));
                    }
                    replicas[shard.to_index()].1 = others;
                    continue 'attempts;
                }
            }
        }
        return Ok(executed_blocks);
    }
}

fn open_node(path: &PathBuf, archive: &Archive) -> anyhow::Result<StoppedNode> {
    ensure!(path.join("identity").try_exists()?, "it is not the data directory of a node");
    Ok(StoppedNode::open(Arc::new(FileDisk::open(path)?), Arc::new(archive.clone()))?)
}

/// Returns the replicas of `shard` that have a block, the one with the latest block first.
fn list_replicas<'a>(
    nodes: &'a [StoppedNode],
    directories: &'a [PathBuf],
    shard: ShardId,
) -> anyhow::Result<(ShardId, Vec<StoppedReplica<'a>>)> {
    let mut replicas =
        Vec::from_iter(nodes.iter().zip(directories).filter_map(|(node, directory)| {
            let last_block = node.find_last_block(shard).filter(|block| block.0 > 0)?;
            Some(StoppedReplica { node, directory, last_block })
        }));
    ensure!(
        !replicas.is_empty(),
        "no directory has an intact replica of shard {shard}; pass those of a whole row"
    );
    replicas.sort_by_key(|replica| Reverse(replica.last_block));
    Ok((shard, replicas))
}

/// Fails if two of `replicas`, which are sorted by descending block, differ at their last common one.
fn compare_replicas(shard: ShardId, replicas: &[StoppedReplica]) -> anyhow::Result<()> {
    for (index, replica) in replicas.iter().enumerate() {
        let find_digest =
            |it: &StoppedReplica| it.node.find_effects_digest(shard, replica.last_block);
        let Some(digest) = find_digest(replica) else { continue };
        let differs = |other: &&StoppedReplica| find_digest(other).is_some_and(|it| it != digest);
        if let Some(other) = replicas[..index].iter().find(differs) {
            bail!(describe_different_histories(other.directory, [replica.directory].into_iter()));
        }
    }
    Ok(())
}

fn describe_different_histories<'a>(
    directory: &Path,
    others: impl Iterator<Item = &'a Path>,
) -> String {
    format!(
        "the history of {} differs from that of {}, so one side is from a copy of the cluster that \
         ran separately, or is outdated or corrupt; pass only the current directories of the real cluster",
        directory.display(),
        Vec::from_iter(others.map(|path| path.display().to_string())).join(" and ")
    )
}

/// Returns the first success of `read_replica` among the replicas that reach `block`, and the later ones.
fn try_replicas<'a, T>(
    replicas: &'a [StoppedReplica<'a>],
    block: BlockNumber,
    mut read_replica: impl FnMut(&StoppedNode) -> anyhow::Result<T>,
) -> anyhow::Result<(T, &'a [StoppedReplica<'a>])> {
    let mut errors = Vec::new();
    for (index, StoppedReplica { node, directory, last_block }) in replicas.iter().enumerate() {
        let directory = directory.display();
        if *last_block < block {
            errors
                .push(format!("{directory}: it ends at block {last_block}, before block {block}"));
            continue;
        }
        match read_replica(node) {
            Ok(value) => return Ok((value, &replicas[index + 1..])),
            Err(error) => errors.push(format!("{directory}: {error:#}")),
        }
    }
    bail!(errors.join("; "))
}

/// Advances `base` to `block`.
fn upload_replica(
    objects: BackupObjects,
    node: &StoppedNode,
    (shard, config): (ShardId, &ClusterConfig),
    (block, executed_blocks): (BlockNumber, &[ExecutedBlock]),
    base: &mut ArchivePosition,
) -> anyhow::Result<()> {
    let seed = HashSeed(rand::random());
    let stopped_shard = node.open_shard((shard, config), block, executed_blocks, seed)?;
    let (store, checkpoint) = node.export_shard(stopped_shard, block)?;
    if let Some(bytes) = checkpoint {
        objects.write_checkpoint(shard, block, bytes)?;
    }
    let object_bytes = ArchiveLimits::default().object_bytes;
    while base.block < block {
        let task = ArchiveTask {
            lineage: objects.id,
            base: *base,
            proposed: None,
            may_rewrite_object: true,
            watermark: block,
            object_bytes,
        };
        *base = match store.advance_archive(objects.archive, task) {
            Err(error) if error.is_object_loss() => {
                store.copy_declared_loss(objects.archive, task)?.ok_or(error)?
            }
            step => step?.with_context(|| format!("history ends before block {block}"))?.position,
        };
    }
    Ok(())
}

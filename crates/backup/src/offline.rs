//! A backup from the data directories of stopped nodes.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, bail, ensure};
use mergeledger_archive::Archive;
use mergeledger_node::{ArchiveLimits, HashSeed, StoppedNode};
use mergeledger_protocol::archive::ArchivePosition;
use mergeledger_storage::{ArchiveTask, FileDisk, create_lineage_directory};
use mergeledger_types::{BlockNumber, Lineage, ShardCount, ShardId};

use crate::objects::{BackupObjects, RestorePoint};
use crate::parallel::map_in_parallel;
use crate::repairs::{describe_needed_loss, select_losses};

/// Each thread holds one shard's accounts in memory.
const THREAD_COUNT: usize = 4;

struct StoppedReplica<'a> {
    node: &'a StoppedNode,
    directory: &'a Path,
    last_block: BlockNumber,
}

/// The backup ends at the last block that the directories have logged for every shard. It has an
/// ID of its own, and its restore point is written last, so an interrupted one is never used.
/// `report_progress` gets the number of finished shards, and that of all.
/// Also returns the last block that may have a confirmed outcome, by the sequencer's log.
pub fn back_up_directories(
    directories: &[PathBuf],
    archive: &Archive,
    report_progress: impl Fn(u64, u64) + Sync,
) -> anyhow::Result<(RestorePoint, BlockNumber)> {
    let nodes = map_in_parallel(directories, THREAD_COUNT, |path| {
        open_node(path, archive).with_context(|| format!("cannot read {}", path.display()))
    })?;
    let mut lineages = nodes.iter().filter_map(|node| node.ledger.lineage);
    let lineage = lineages.next().context("no directory belongs to a ledger")?;
    ensure!(lineages.all(|other| other == lineage), "the directories belong to different ledgers");
    let log_ends = nodes.iter().filter_map(|node| node.ledger.log_end.as_ref());
    let log_end = log_ends.max_by_key(|end| (end.last_block, end.config.version)).context(
        "no directory has the sequencer's log, which holds the assets; add that of a voter",
    )?;

    let shard_count = log_end.config.get_shard_count();
    let replicas = shard_count.iter_shards().map(|shard| list_replicas(&nodes, directories, shard));
    let replicas = replicas.collect::<anyhow::Result<Vec<_>>>()?;
    let block =
        replicas.iter().map(|(_, replicas)| replicas[0].last_block).min().unwrap_or_default();
    ensure!(
        block <= log_end.last_block,
        "the shards reach block {block}, but the sequencer's log ends at block {}; add the \
         directory of a current voter",
        log_end.last_block
    );

    let objects = BackupObjects { archive, id: Lineage(rand::random()) };
    create_lineage_directory(archive, objects.id)?;
    let finished_count = AtomicU64::new(0);
    let positions = map_in_parallel(&replicas, THREAD_COUNT, |(shard, replicas)| {
        let position = upload_shard(objects, replicas, (*shard, shard_count), block)
            .with_context(|| format!("cannot back up shard {shard}"))?;
        report_progress(finished_count.fetch_add(1, Ordering::Relaxed) + 1, shard_count.0.into());
        Ok(position)
    })?;
    check_losses(objects, shard_count)?;
    let last_cut = (log_end.last_block, log_end.timestamp_micros);
    let point = RestorePoint::new((objects.id, lineage), &log_end.config, positions, last_cut);
    objects.write_point(&point)?;
    Ok((point, log_end.last_active_block))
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

/// After a failure, the next replica that reaches `block` continues the upload.
fn upload_shard(
    objects: BackupObjects,
    replicas: &[StoppedReplica],
    shard: (ShardId, ShardCount),
    block: BlockNumber,
) -> anyhow::Result<ArchivePosition> {
    let (mut position, mut errors) = (ArchivePosition::default(), Vec::new());
    for StoppedReplica { node, directory, last_block } in replicas {
        let directory = directory.display();
        if *last_block < block {
            errors
                .push(format!("{directory}: it ends at block {last_block}, before block {block}"));
            continue;
        }
        match upload_replica(objects, node, shard, block, &mut position) {
            Ok(()) => return Ok(position),
            Err(error) => errors.push(format!("{directory}: {error:#}")),
        }
    }
    bail!(errors.join("; "))
}

/// Advances `base` to `block`.
fn upload_replica(
    objects: BackupObjects,
    node: &StoppedNode,
    (shard, shard_count): (ShardId, ShardCount),
    block: BlockNumber,
    base: &mut ArchivePosition,
) -> anyhow::Result<()> {
    let (store, checkpoint) =
        node.load_shard((shard, shard_count), block, HashSeed(rand::random()))?;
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

/// Outcomes cannot be replayed across a declared loss, so every shard then needs its checkpoint.
fn check_losses(objects: BackupObjects, shard_count: ShardCount) -> anyhow::Result<()> {
    let Some(loss) = select_losses(&objects.list_repairs()?).pop() else { return Ok(()) };
    for shard in shard_count.iter_shards() {
        ensure!(!objects.list_checkpoints(shard)?.is_empty(), describe_needed_loss(&loss));
    }
    Ok(())
}

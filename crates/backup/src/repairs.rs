//! The objects below `ID/repairs/`, which describe blocks whose history objects were lost.

use std::time::SystemTime;

use mergeledger_archive::{Archive, ObjectEntry};
use mergeledger_protocol::archive::ShardBlocks;
use mergeledger_storage::HistoryObjectId;
use mergeledger_types::{BlockNumber, ShardId};

use crate::objects::{BackupObjects, RestorePoint, parse_block};

pub(crate) struct RepairObject {
    pub blocks: ShardBlocks,
    pub entry: ObjectEntry,
}

impl BackupObjects<'_> {
    pub fn list_repairs(self) -> anyhow::Result<Vec<RepairObject>> {
        let parse_name = |name: &str| {
            let (shard, name) = name.split_once('/')?;
            let (first, last) = name.split_once('.')?.0.split_once('-')?;
            let (first_block, last_block) = (parse_block(first)?, parse_block(last)?);
            let shard = ShardId(shard.parse().ok().filter(|_| first_block <= last_block)?);
            Some(ShardBlocks { lineage: self.id, shard, first_block, last_block })
        };
        let entries = self.list_entries("repairs", parse_name)?.into_iter();
        Ok(entries.map(|(blocks, entry)| RepairObject { blocks, entry }).collect())
    }
}

/// Returns those of the history of `point`, without the blocks that an origin cut after its fork.
pub(crate) fn list_repairs(
    archive: &Archive,
    point: &RestorePoint,
) -> anyhow::Result<Vec<RepairObject>> {
    let mut repairs = Vec::new();
    for id in point.iter_history_ids() {
        repairs.extend(BackupObjects { archive, id }.list_repairs()?);
    }
    repairs.retain(|repair| repair.blocks.shard.0 < point.get_shard_count().0);
    repairs.retain_mut(|RepairObject { blocks, .. }| {
        blocks.last_block =
            blocks.last_block.min(point.find_history_end(blocks.lineage, blocks.shard));
        blocks.first_block <= blocks.last_block
    });
    Ok(repairs)
}

/// Makes the next audit read the object whole, as every change below `repairs/` does.
pub(crate) fn request_object_audit(archive: &Archive, id: HistoryObjectId) {
    let HistoryObjectId { lineage, shard, first_block } = id;
    let name = format!("{lineage}/repairs/{shard:05}/{first_block:012}-{first_block:012}.audit");
    // Each request needs another ETag.
    let content = format!("{:?}\n", SystemTime::now());
    if let Err(error) = archive.overwrite_object(&name, content.into()) {
        tracing::warn!(%error, "cannot request the repair of an archive object");
    }
}

/// Returns the blocks that an operator has declared lost.
pub(crate) fn select_losses(repairs: &[RepairObject]) -> Vec<ShardBlocks> {
    let declarations = repairs.iter().filter(|repair| repair.entry.name.ends_with(".lost"));
    declarations.map(|repair| repair.blocks).collect()
}

/// Returns the earliest loss whose outcomes are needed to get from `checkpoint_block` to `block`.
pub(crate) fn find_needed_loss(
    losses: &[ShardBlocks],
    checkpoint_block: BlockNumber,
    block: BlockNumber,
) -> Option<&ShardBlocks> {
    let is_needed =
        |loss: &&ShardBlocks| loss.first_block <= block && checkpoint_block < loss.last_block;
    losses.iter().filter(is_needed).min_by_key(|loss| loss.first_block)
}

pub(crate) fn describe_needed_loss(loss: &ShardBlocks) -> String {
    format!("{loss} are declared lost, and not every shard has a later checkpoint")
}

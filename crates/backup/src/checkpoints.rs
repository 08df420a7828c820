//! The checkpoints that a restore may load: those that the head or a restore point names.
//!
//! Any other object may be from a wrong replica, or from a copy of the cluster.

use std::collections::BTreeMap;

use mergeledger_archive::{Archive, ArchiveError, ObjectEntry};
use mergeledger_protocol::archive::CheckpointId;
use mergeledger_storage::Heads;
use mergeledger_types::{BlockNumber, ShardId};

use crate::objects::{BackupObjects, CorruptObject, RestorePoint};

pub(crate) struct ConfirmedCheckpoints<'a> {
    objects: BackupObjects<'a>,
    last_block: BlockNumber,
    checkpoints: BTreeMap<(ShardId, BlockNumber), CheckpointId>,
    /// A restore point of a release before 0.5.0 names none, and stands for all up to its block.
    last_unnamed_block: BlockNumber,
}

impl<'a> ConfirmedCheckpoints<'a> {
    /// For a restore of `last_block` from the backup whose newest point is `point`.
    pub fn read(
        archive: &'a Archive,
        point: &RestorePoint,
        last_block: BlockNumber,
    ) -> anyhow::Result<Self> {
        let objects = BackupObjects { archive, id: point.id };
        let (checkpoints, last_unnamed_block) = Default::default();
        let mut confirmed = Self { objects, last_block, checkpoints, last_unnamed_block };
        let names = objects.list_points()?;
        let first_index = names.partition_point(|name| name.block <= last_block).saturating_sub(1);
        for &name in names.iter().skip(first_index).take(2) {
            match objects.read_point(name) {
                Err(error) if error.is::<CorruptObject>() => {}
                Err(error) if matches!(error.downcast_ref(), Some(ArchiveError::NotFound(_))) => {}
                result => confirmed.add_point(&result?),
            }
        }
        confirmed.add_point(point);
        let head = Heads { archive, lineage: point.id }.find_newest_intact_head()?;
        for (&shard, it) in
            head.iter().flat_map(|it| &it.ledger).flat_map(|it| &it.archive.checkpoints)
        {
            confirmed.add_checkpoints(shard, &it.confirmed);
        }
        Ok(confirmed)
    }

    /// Returns those whose objects exist, newest first.
    pub fn list_existing(
        &self,
        shard: ShardId,
    ) -> anyhow::Result<Vec<(CheckpointId, ObjectEntry)>> {
        let find_checkpoint = |(block, entry)| {
            let unnamed = (block <= self.last_unnamed_block)
                .then_some(CheckpointId { block, object_hash: None });
            let checkpoint = self.checkpoints.get(&(shard, block)).copied().or(unnamed)?;
            (block <= self.last_block).then_some((checkpoint, entry))
        };
        let entries = self.objects.list_checkpoint_entries(shard)?;
        Ok(entries.into_iter().rev().filter_map(find_checkpoint).collect())
    }

    fn add_point(&mut self, point: &RestorePoint) {
        match &point.checkpoints {
            Some(shards) => shards.iter().for_each(|(&shard, it)| self.add_checkpoints(shard, it)),
            None => self.last_unnamed_block = self.last_unnamed_block.max(point.get_block()),
        }
    }

    fn add_checkpoints(&mut self, shard: ShardId, checkpoints: &[CheckpointId]) {
        self.checkpoints.extend(checkpoints.iter().map(|&it| ((shard, it.block), it)));
    }
}

//! The leader's estimate of [`TailEnd::read`](super::TailEnd::read), which never exceeds it except
//! after corruption of a large tail that no listing shows.
//!
//! Large tails are read only if they change or overlap, because together they have every operation.

use std::collections::BTreeMap;

use mergeledger_archive::Archive;
use mergeledger_storage::ObjectVersion;
use mergeledger_types::{BlockNumber, DecidedBlock, ShardId};

use super::object::{Section, TailName, is_object_loss};
use super::{Tails, describe_conflict};
use crate::objects::RestorePoint;
use crate::parallel::{REQUEST_THREAD_COUNT, map_in_parallel};

/// Per call. Overlapping blocks do not count until a later call has compared them.
const MAX_COMPARED_BYTES: u64 = 16 << 20;

type SectionPair<'a> = [(&'a TailName, &'a Section); 2];

#[derive(Default)]
pub(crate) struct TailAudit {
    /// Without the corrupt ones.
    pub tails: Tails,
    /// The last block that they complete.
    pub block: BlockNumber,
    /// Names a conflict between tails, if there is one.
    pub error: Option<String>,
    /// By object name: the version that was checked, and whether it is intact.
    checked_versions: BTreeMap<String, (ObjectVersion, bool)>,
    /// For each pair of overlapping sections: the first block in which they differ.
    conflicts: BTreeMap<(ShardId, [TailName; 2]), Option<BlockNumber>>,
}

impl TailAudit {
    pub fn audit_tails(&mut self, archive: &Archive, point: &RestorePoint) -> anyhow::Result<()> {
        self.tails.update_listing(archive, point)?;
        self.remove_corrupt_tails(archive)?;
        let max_block = self.compare_overlaps(archive, point)?;
        self.block = self.tails.find_complete_block(point).min(max_block);
        Ok(())
    }

    fn remove_corrupt_tails(&mut self, archive: &Archive) -> anyhow::Result<()> {
        let directories = Vec::from_iter(&self.tails.directories);
        let results = map_in_parallel(&directories, REQUEST_THREAD_COUNT, |&(name, directory)| {
            let is_intact = match self.checked_versions.get(&name.object_name) {
                Some(&(version, is_intact)) if version == name.version => is_intact,
                None if !name.version.is_small() => name.has_expected_size(directory),
                _ => name.has_intact_sections(archive, directory)?,
            };
            Ok((name.object_name.clone(), (name.version, is_intact)))
        })?;
        self.checked_versions = BTreeMap::from_iter(results);
        self.tails.directories.retain(|name, _| self.checked_versions[&name.object_name].1);
        Ok(())
    }

    /// Returns the last block before the first one that differs between tails, or is not compared yet.
    fn compare_overlaps(
        &mut self,
        archive: &Archive,
        point: &RestorePoint,
    ) -> anyhow::Result<BlockNumber> {
        let mut overlaps = Vec::new();
        for shard in point.get_shard_count().iter_shards() {
            let (sections, history_block) =
                (self.tails.list_sections(shard), point.positions[shard.to_index()].block);
            for (index, &earlier) in sections.iter().enumerate() {
                let end = *earlier.1.blocks.end();
                let pairs = (sections[index + 1..].iter())
                    .take_while(|later| *later.1.blocks.start() <= end)
                    .filter(|later| end.min(*later.1.blocks.end()) > history_block)
                    .map(|&later| (*later.1.blocks.start().max(&(history_block + 1)), later));
                overlaps.extend(pairs.map(|(first_block, later)| (first_block, [earlier, later])));
            }
        }
        overlaps.sort_by_key(|&(first_block, _)| first_block);
        let create_key = |pair: SectionPair| (pair[0].1.shard, pair.map(|it| it.0.clone()));
        let mut new_overlaps = overlaps.clone();
        new_overlaps.retain(|&(_, pair)| !self.conflicts.contains_key(&create_key(pair)));
        let mut byte_count = 0;
        new_overlaps.retain(|(_, pair)| {
            let is_within_budget = byte_count < MAX_COMPARED_BYTES;
            byte_count += pair.iter().map(|it| it.1.get_byte_count()).sum::<u64>();
            is_within_budget
        });
        let results = map_in_parallel(&new_overlaps, REQUEST_THREAD_COUNT, |&(block, pair)| {
            Ok((create_key(pair), find_conflict(archive, block, pair)?))
        })?;
        let mut known_conflicts = std::mem::take(&mut self.conflicts);
        known_conflicts.extend(results);
        let mut end_block = BlockNumber(u64::MAX);
        self.error = None;
        for (first_block, pair) in overlaps {
            let Some((key, conflict)) = known_conflicts.remove_entry(&create_key(pair)) else {
                end_block = end_block.min(first_block);
                continue;
            };
            if let Some(block) = conflict {
                end_block = end_block.min(block);
                self.error.get_or_insert_with(|| describe_conflict(block, key.0, &key.1[1]));
            }
            self.conflicts.insert(key, conflict);
        }
        Ok(end_block.saturating_sub(1))
    }
}

/// Returns the first common block from `first_block` on that differs, or is unreadable.
fn find_conflict(
    archive: &Archive,
    first_block: BlockNumber,
    pair: SectionPair,
) -> anyhow::Result<Option<BlockNumber>> {
    let mut contents = Vec::new();
    for (name, section) in pair {
        match name.read_section(archive, section) {
            Err(error) if is_object_loss(&error) => return Ok(Some(first_block)),
            result => {
                contents.push(BTreeMap::from_iter(result?.into_iter().map(|it| (it.block, it))))
            }
        }
    }
    let last_block = pair[0].1.blocks.end().min(pair[1].1.blocks.end());
    Ok((first_block.0..=last_block.0).map(BlockNumber).find(|block| {
        !DecidedBlock::are_equivalent(contents[0].get(block), contents[1].get(block))
    }))
}

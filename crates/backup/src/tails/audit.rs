//! The leader's estimate of [`TailEnd::read`](super::TailEnd::read), which never exceeds it except
//! after corruption of a large tail that no listing shows.
//!
//! Large tails are read only if they change or overlap, because together they have every operation.

use std::collections::BTreeMap;

use bytes::Bytes;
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
/// Without the sections of a missing or truncated tail.
type SectionContents<'a> = BTreeMap<(&'a TailName, ShardId), Bytes>;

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
        let contents = read_sections(archive, new_overlaps.iter().map(|&(_, pair)| pair))?;
        let results = (new_overlaps.iter())
            .map(|&(block, pair)| (create_key(pair), find_conflict(&contents, block, pair)));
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

/// A slow archive makes nearly all tails overlap, so a request per section would stall the uploader.
fn group_sections<'a>(
    pairs: impl Iterator<Item = SectionPair<'a>>,
) -> Vec<(&'a TailName, Vec<&'a Section>)> {
    let sections = BTreeMap::from_iter(pairs.flatten().map(|it| ((it.0, it.1.shard), it)));
    let sections = Vec::from_iter(sections.into_values());
    let groups = sections.chunk_by(|it, next| it.0 == next.0 && it.1.can_share_request(next.1));
    groups.map(|group| (group[0].0, group.iter().map(|it| it.1).collect())).collect()
}

fn read_sections<'a>(
    archive: &Archive,
    pairs: impl Iterator<Item = SectionPair<'a>>,
) -> anyhow::Result<SectionContents<'a>> {
    let groups = group_sections(pairs);
    let results = map_in_parallel(&groups, REQUEST_THREAD_COUNT, |(name, sections)| {
        let contents = match name.read_section_bytes(archive, sections) {
            Err(error) if is_object_loss(&error) => Vec::new(),
            result => result?,
        };
        Ok(Vec::from_iter(sections.iter().map(|it| (*name, it.shard)).zip(contents)))
    })?;
    Ok(results.into_iter().flatten().collect())
}

/// Returns the first common block from `first_block` on that differs, or is unreadable.
fn find_conflict(
    sections: &SectionContents,
    first_block: BlockNumber,
    pair: SectionPair,
) -> Option<BlockNumber> {
    let mut contents = Vec::new();
    for (name, section) in pair {
        let bytes = sections.get(&(name, section.shard));
        let Some(Ok(blocks)) = bytes.map(|bytes| name.decode_section(section, bytes)) else {
            return Some(first_block);
        };
        contents.push(BTreeMap::from_iter(blocks.into_iter().map(|it| (it.block, it))));
    }
    let last_block = pair[0].1.blocks.end().min(pair[1].1.blocks.end());
    (first_block.0..=last_block.0)
        .map(BlockNumber)
        .find(|block| !DecidedBlock::are_equivalent(contents[0].get(block), contents[1].get(block)))
}

#[cfg(test)]
mod tests {
    use super::super::object::TailDirectory;
    use super::*;
    use crate::objects::BackupObjects;

    /// upkeep-1
    #[test]
    fn overlapping_tails_take_one_request_each_except_across_large_sections() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open(&directory.path().to_str().unwrap().parse().unwrap()).unwrap();
        let objects = BackupObjects { archive: &archive, id: mergeledger_types::Lineage(7) };
        let (sections, new_assets, audit_log_tail, last_cut_block, last_cut_micros) =
            Default::default();
        let mut tail =
            TailDirectory { sections, new_assets, audit_log_tail, last_cut_block, last_cut_micros };
        archive.create_top_directory(&objects.id.to_string()).unwrap();
        let mut body = Vec::new();
        for shard in 0..60 {
            let bytes = vec![shard; if shard == 30 { 1 << 20 } else { 100 }];
            tail.append_section(
                (ShardId(shard.into()), BlockNumber(1)..=BlockNumber(2)),
                &bytes,
                &mut body,
            );
        }
        for node in [1, 2] {
            objects.write_tail(mergeledger_types::NodeId(node), &tail, &body).unwrap();
        }
        let names = objects.list_tails().unwrap();
        let small_sections = tail.sections.iter().filter(|it| it.shard != ShardId(30));
        let pairs = small_sections.map(|section| [(&names[0], section), (&names[1], section)]);
        assert_eq!(group_sections(pairs.clone()).len(), 4);
        let contents = read_sections(&archive, pairs).unwrap();
        assert_eq!(contents.len(), 2 * 59);
        assert!(contents.iter().all(|((_, shard), bytes)| bytes[..] == [shard.0 as u8; 100]));
    }
}

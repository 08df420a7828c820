//! Tails: the blocks after the newest restore point. See `journal/tails.md`.
//!
//! A tail describes itself, and is found by a listing. It is deleted only once a restore point covers
//! all of its blocks, so a reader that misses one finds them in the history of the newest point.

mod audit;
mod deletion;
mod object;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::anyhow;
use mergeledger_archive::Archive;
use mergeledger_types::{BlockNumber, DecidedBlock, ShardId};

pub(crate) use self::audit::TailAudit;
pub(crate) use self::deletion::TailDeletion;
use self::object::{Section, TailDirectory, TailName, is_object_loss};
pub use self::writer::TailWriter;
use crate::history::ShardHistory;
use crate::objects::{BackupObjects, RestorePoint};
use crate::parallel::{REQUEST_THREAD_COUNT, map_in_parallel};

/// The tails of one ledger, as of the last listing.
#[derive(Default)]
pub(crate) struct Tails {
    /// Of those that have a block after the restore point.
    directories: BTreeMap<TailName, TailDirectory>,
    /// The last block of each such tail whose directory is missing or corrupt, with the error.
    unreadable_tails: Vec<(BlockNumber, String)>,
}

/// How far a restore gets with the tails.
pub struct TailEnd {
    /// Complete on every shard, and not before the restore point's block.
    pub block: BlockNumber,
    /// The restore point, with the assets, the audit log and the last cut of the tails.
    pub point: RestorePoint,
    /// The missing or unusable tails that have a later block.
    pub errors: Vec<String>,
}

impl TailEnd {
    /// Reads and decodes every block that the tails have after `point`.
    pub fn read(archive: &Archive, point: &RestorePoint) -> anyhow::Result<Self> {
        let (first_end, first_gap) = Self::read_listed_tails(archive, point)?;
        if first_gap.is_none() || !first_end.errors.is_empty() {
            return Ok(first_end);
        }
        // A listing beside a running ledger can omit a new tail, and have a newer one.
        let (mut end, gap) = Self::read_listed_tails(archive, point)?;
        end.errors.extend(gap.filter(|_| end.block <= first_end.block));
        Ok(end)
    }

    /// Also describes the first gap that a later tail follows.
    fn read_listed_tails(
        archive: &Archive,
        point: &RestorePoint,
    ) -> anyhow::Result<(Self, Option<String>)> {
        let tails = Tails::list(archive, point)?;
        let shards = Vec::from_iter(point.get_shard_count().iter_shards());
        let results = map_in_parallel(&shards, REQUEST_THREAD_COUNT, |&shard| {
            let mut errors = Vec::new();
            Ok((tails.verify_shard(archive, point, shard, &mut errors)?, errors))
        })?;
        let block = results.iter().map(|result| result.0).min().unwrap_or_default();
        let mut limiting_shards = shards.iter().zip(&results).filter(|(_, it)| it.0 == block);
        let gap = limiting_shards.find_map(|(&shard, _)| tails.describe_gap(shard, block));
        let point = tails.extend_point(point);
        let errors = results.into_iter().flat_map(|result| result.1).chain(tails.unreadable_tails);
        let mut errors = Vec::from_iter(errors.filter(|it| it.0 > block).map(|it| it.1));
        errors.sort();
        errors.dedup();
        Ok((Self { block, point, errors }, gap))
    }
}

impl Tails {
    pub fn list(archive: &Archive, point: &RestorePoint) -> anyhow::Result<Self> {
        let mut tails = Self::default();
        tails.update_listing(archive, point).map(|()| tails)
    }

    /// Reads only the directories that no earlier call has read.
    pub fn update_listing(
        &mut self,
        archive: &Archive,
        point: &RestorePoint,
    ) -> anyhow::Result<()> {
        let mut names = BackupObjects { archive, id: point.id }.list_tails()?;
        names.retain(|name| name.last_block > point.get_block());
        self.directories.retain(|name, _| names.binary_search(name).is_ok());
        names.retain(|name| !self.directories.contains_key(name));
        let results = map_in_parallel(&names, REQUEST_THREAD_COUNT, |name| {
            match name.read_directory(archive) {
                Err(error) if !is_object_loss(&error) => Err(error),
                result => Ok(result),
            }
        })?;
        self.unreadable_tails.clear();
        for (name, result) in names.into_iter().zip(results) {
            match result {
                Ok(directory) => drop(self.directories.insert(name, directory)),
                Err(error) => self.unreadable_tails.push((name.last_block, error.to_string())),
            }
        }
        Ok(())
    }

    /// Returns the block of [`TailEnd::read`], provided that the sections are intact.
    pub fn find_complete_block(&self, point: &RestorePoint) -> BlockNumber {
        let find_last_block = |shard: ShardId| {
            let sections = self.list_sections(shard).into_iter().map(|(_, it)| &it.blocks);
            sections.fold(point.positions[shard.to_index()].block, |last_block, blocks| {
                if blocks.contains(&(last_block + 1)) { *blocks.end() } else { last_block }
            })
        };
        point.get_shard_count().iter_shards().map(find_last_block).min().unwrap_or_default()
    }

    /// Returns `point` with the assets and the last cut of the tails.
    pub fn extend_point(&self, point: &RestorePoint) -> RestorePoint {
        let mut point = point.clone();
        for directory in self.directories.values() {
            for asset in &directory.new_assets {
                if point.assets.iter().all(|known| known.id != asset.id) {
                    point.assets.push(asset.clone());
                }
            }
            point.advance_last_cut(directory.last_cut_block, directory.last_cut_micros);
        }
        point.audit_log.append_tails(self.directories.values().map(|it| &it.audit_log_tail));
        point.assets.sort_by_key(|asset| asset.first_block);
        point
    }

    /// Returns the non-empty blocks of a prefix of `blocks`, and the last block of that prefix.
    pub fn read_prefix(
        &self,
        objects: BackupObjects,
        shard: ShardId,
        blocks: RangeInclusive<BlockNumber>,
    ) -> anyhow::Result<(Vec<DecidedBlock>, BlockNumber)> {
        let (first_block, last_block) = (*blocks.start(), *blocks.end());
        let mut error = anyhow!("no tail has block {first_block} of shard {shard}");
        let sections = self.list_sections(shard).into_iter();
        for (name, section) in sections.filter(|(_, it)| it.blocks.contains(&first_block)) {
            match name.read_section(objects.archive, section) {
                Ok(mut decided) => {
                    decided.retain(|decided| blocks.contains(&decided.block));
                    return Ok((decided, last_block.min(*section.blocks.end())));
                }
                Err(read_error) => error = read_error,
            }
        }
        read_newest_history(objects, shard, blocks)?.ok_or(error)
    }

    /// Returns `None` unless a tail of `shard` starts after the successor of `last_block`.
    fn describe_gap(&self, shard: ShardId, last_block: BlockNumber) -> Option<String> {
        let mut starts = self.list_sections(shard).into_iter().map(|(_, it)| *it.blocks.start());
        let start = starts.find(|&start| start > last_block + 1)?;
        Some(format!(
            "no tail has blocks {} to {} of shard {shard}, although later tails exist; a tail or a \
             restore point is missing, or the history objects have not caught up after an outage",
            last_block + 1,
            start.saturating_sub(1)
        ))
    }

    /// Returns them by ascending first block.
    fn list_sections(&self, shard: ShardId) -> Vec<(&TailName, &Section)> {
        let directories = self.directories.iter();
        let mut sections = Vec::from_iter(
            directories.filter_map(|(name, it)| Some((name, it.find_section(shard)?))),
        );
        sections.sort_by_key(|(_, section)| section.blocks.start());
        sections
    }

    /// Returns the last block through which intact sections are contiguous, and equal where they overlap.
    /// `errors` gets each unusable section's error, with its last block.
    fn verify_shard(
        &self,
        archive: &Archive,
        point: &RestorePoint,
        shard: ShardId,
        errors: &mut Vec<(BlockNumber, String)>,
    ) -> anyhow::Result<BlockNumber> {
        let objects = BackupObjects { archive, id: point.id };
        let history_block = point.positions[shard.to_index()].block;
        let (mut last_block, mut max_block) = (history_block, BlockNumber(u64::MAX));
        let mut known_blocks = BTreeMap::new();
        let mut sections = self.list_sections(shard);
        sections.retain(|(_, section)| *section.blocks.end() > history_block);
        for (name, section) in sections {
            let (start, end) = (*section.blocks.start(), *section.blocks.end());
            if start > last_block + 1 {
                // A running ledger may have deleted the missing tails since `point` was read.
                let archived_block = read_newest_point(objects)?.map(|it| it.get_block());
                let Some(block) = archived_block.filter(|&block| start <= block + 1) else { break };
                last_block = block;
            }
            let decided = match name.read_section(archive, section) {
                Err(error) if is_object_loss(&error) => {
                    errors.push((end, error.to_string()));
                    continue;
                }
                result => result?,
            };
            let mut decided = BTreeMap::from_iter(decided.into_iter().map(|it| (it.block, it)));
            known_blocks = known_blocks.split_off(&start);
            for block in (start.max(history_block + 1).0..=end.0).map(BlockNumber) {
                let content = decided.remove(&block);
                let differs = |known: &Option<_>| {
                    !DecidedBlock::are_equivalent(known.as_ref(), content.as_ref())
                };
                if block <= max_block && known_blocks.get(&block).is_some_and(differs) {
                    errors.push((end, describe_conflict(block, shard, name)));
                    max_block = block.saturating_sub(1);
                }
                known_blocks.insert(block, content);
            }
            last_block = last_block.max(end);
        }
        Ok(last_block.min(max_block))
    }
}

fn describe_conflict(block: BlockNumber, shard: ShardId, name: &TailName) -> String {
    format!("block {block} of shard {shard} differs between {} and another tail", name.object_name)
}

fn read_newest_point(objects: BackupObjects) -> anyhow::Result<Option<RestorePoint>> {
    objects.list_points()?.pop().map(|name| objects.read_point(name)).transpose()
}

/// Like [`Tails::read_prefix`]. Returns `None` unless the newest restore point has the first block.
fn read_newest_history(
    objects: BackupObjects,
    shard: ShardId,
    blocks: RangeInclusive<BlockNumber>,
) -> anyhow::Result<Option<(Vec<DecidedBlock>, BlockNumber)>> {
    let Some(point) = read_newest_point(objects)? else { return Ok(None) };
    let last_block = point.positions[shard.to_index()].block.min(*blocks.end());
    if last_block < *blocks.start() {
        return Ok(None);
    }
    let history = ShardHistory::open(objects.archive, &point, &[], shard)?;
    let decided = history.read_blocks(*blocks.start()..=last_block)?;
    Ok(Some((decided.collect::<Result<_, _>>()?, last_block)))
}

//! Writes a node's newest verified blocks to the archive.
//!
//! A shard's replicas tell each other how far its tails reach. Each has a rank, and writes a block that
//! is still missing after that many takeover timeouts. So a block is normally uploaded once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use mergeledger_archive::Archive;
use mergeledger_node::BackupSource;
use mergeledger_storage::ShardStore;
use mergeledger_types::{BlockNumber, ShardId};

use super::object::TailDirectory;
use crate::objects::BackupObjects;
use crate::uploader::Uploader;

/// A tail collects blocks for this long, which bounds the rate of requests.
const BATCH_DURATION: Duration = Duration::from_millis(200);
const TAKEOVER_TIMEOUT: Duration = Duration::from_millis(400);
/// Older blocks are left to the history objects, which normally lag by less.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(30);
/// How far the newest restore point may lag behind the positions that the sequencer has recorded.
const RESTORE_POINT_LAG: Duration = Duration::from_secs(5);
/// A tail can exceed this by one block per shard.
const MAX_TAIL_BYTES: u64 = 32 << 20;

pub struct TailWriter {
    archive: Archive,
    /// For each shard, ascending: the verified blocks that no tail has, and when each was first seen.
    pending_blocks: BTreeMap<ShardId, VecDeque<(BlockNumber, Instant)>>,
}

type SectionPlan<'a> = (ShardId, &'a ShardStore, RangeInclusive<BlockNumber>);

impl TailWriter {
    pub fn new(archive: Archive) -> Self {
        Self { archive, pending_blocks: BTreeMap::new() }
    }

    /// Writes at most one tail, and returns the last block of each of its shards.
    pub fn write_due_tail(
        &mut self,
        source: &BackupSource,
        now: Instant,
    ) -> anyhow::Result<Vec<(ShardId, BlockNumber)>> {
        let plans = self.plan_sections(source, now);
        let first_block = plans.iter().map(|(.., blocks)| *blocks.start()).min();
        // The archive's marker may not exist before the first vote.
        let Some(first_block) = first_block.filter(|_| source.archive.has_vote()) else {
            return Ok(Vec::new());
        };
        let objects = BackupObjects { archive: &self.archive, id: source.lineage };
        Uploader::check_marker(objects, source)?;

        let assets = source.config.assets.iter();
        let mut directory = TailDirectory {
            sections: Vec::new(),
            audit_log_tail: source.config.audit_log.copy_tail(first_block),
            new_assets: assets.filter(|asset| asset.first_block >= first_block).cloned().collect(),
            last_cut_block: source.last_cut.block,
            last_cut_micros: source.last_cut.timestamp_micros,
        };
        let (mut body, byte_limit) = (Vec::new(), MAX_TAIL_BYTES / plans.len() as u64);
        for (shard, store, blocks) in plans {
            let first_block = *blocks.start();
            if let Some((bytes, last_block)) = store.encode_tail_section(blocks, byte_limit)? {
                directory.append_section((shard, first_block..=last_block), &bytes, &mut body);
            }
        }
        if !directory.sections.is_empty() {
            objects.write_tail(source.node, &directory, &body)?;
        }
        Ok(directory
            .sections
            .iter()
            .map(|section| (section.shard, *section.blocks.end()))
            .collect())
    }

    /// Returns nothing unless a shard is due. The shards of rank 0 then join it early.
    fn plan_sections<'a>(
        &mut self,
        source: &'a BackupSource,
        now: Instant,
    ) -> Vec<SectionPlan<'a>> {
        let subtract_duration =
            |block: BlockNumber, duration| block.saturating_sub(source.count_blocks(duration));
        let skipped_block = subtract_duration(source.last_cut.block, MAX_BACKLOG_DURATION)
            .max(subtract_duration(source.archive.find_complete_block(), RESTORE_POINT_LAG));
        let mut previous_blocks = std::mem::take(&mut self.pending_blocks);
        let (mut plans, mut has_due_shard) = (Vec::new(), false);
        for replica in &source.replicas {
            let (shard, verified_block) = (replica.shard, replica.verified_block);
            let first_block = replica.tail_block.max(skipped_block) + 1;
            let Some(rank) = find_rank(source, shard).filter(|_| first_block <= verified_block)
            else {
                continue;
            };
            let mut pending = previous_blocks.remove(&shard).unwrap_or_default();
            pending.retain(|&(block, _)| block >= first_block);
            if pending.back().is_none_or(|&(block, _)| block < verified_block) {
                pending.push_back((verified_block, now));
            }
            let is_due = now >= pending[0].1 + BATCH_DURATION + TAKEOVER_TIMEOUT * rank;
            self.pending_blocks.insert(shard, pending);
            has_due_shard |= is_due;
            if is_due || rank == 0 {
                plans.push((shard, &replica.store, first_block..=verified_block));
            }
        }
        if has_due_shard { plans } else { Vec::new() }
    }
}

/// Returns `None` unless the node is a voting replica of `shard`. The shard selects the row of rank 0.
fn find_rank(source: &BackupSource, shard: ShardId) -> Option<u32> {
    let replicas = &source.config.get_placement(shard).replicas;
    let row = replicas.iter().position(|&node| node == source.node)?;
    Some(((row + shard.to_index()) % replicas.len()) as u32)
}

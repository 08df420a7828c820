//! Merges consecutive runs into one, in steps of bounded size.
//!
//! Between steps a merge holds no buffer and no file descriptor, only its position in key space.

use std::sync::Arc;

use mergeledger_types::BlockNumber;
use xxhash_rust::xxh3::xxh3_64;

use super::Run;
use super::writer::{ResumableRunWriter, RunStep};
use crate::StorageError;
use crate::history::files::{BlockRange, FileKind, ShardFiles};
use crate::history::key::KeyRange;

/// A step reads at most this many whole partitions of each input.
const STEP_PARTITION_COUNT: usize = 2;

/// Bounds how often a full merge rewrites an entry: the newer runs must have this fraction of the
/// oldest run's entries.
const MAX_FULL_MERGE_RATIO: u64 = 64;
/// At this ratio a full merge is cheap enough to run as soon as memory is short.
const CHEAP_FULL_MERGE_RATIO: u64 = 4;

/// Returns consecutive runs that are neither corrupt nor part of a merge in `merges`: all runs if
/// memory is short, and otherwise some of similar size.
///
/// If there are none, sizes at least halve every few runs, so the run count is logarithmic.
pub(in crate::history) fn choose_merge_inputs<'a>(
    files: &ShardFiles,
    runs: &'a [Arc<Run>],
    merges: &[Merge],
) -> Option<&'a [Arc<Run>]> {
    let is_excluded = |run: &Arc<Run>| {
        files.is_corrupt(FileKind::IndexRun(run.blocks))
            || merges.iter().any(|merge| merge.writer.get_blocks().contains_block(run.blocks.first))
    };
    let input_count = files.options.index_merge_run_count.max(2);
    let similar_runs = runs.windows(input_count).find(|window| {
        let (oldest, newest) = (&window[0], &window[input_count - 1]);
        oldest.entry_count <= 2 * newest.entry_count && !window.iter().any(is_excluded)
    });
    let is_full_merge = || is_full_merge_due(files, runs) && !runs.iter().any(is_excluded);
    similar_runs.or_else(|| is_full_merge().then_some(runs))
}

/// Keeps the filters of all runs but the oldest in memory, so that a new ID reads at most one page.
fn is_full_merge_due(files: &ShardFiles, runs: &[Arc<Run>]) -> bool {
    let [oldest, newer @ ..] = runs else { return false };
    // 75 to 100%, so that the shards of a node do not start together.
    let percent = 75 + xxh3_64(&files.shard.0.to_be_bytes()) % 26;
    let fence_bytes: u64 = runs.iter().map(|run| run.fence_bytes).sum();
    let limit_bytes = files.index_memory.get_shard_bytes().saturating_sub(fence_bytes);
    let limit_bytes = limit_bytes / 100 * percent;
    let newer_bytes: u64 = newer.iter().map(|run| run.filter_bytes).sum();
    let newer_count: u64 = newer.iter().map(|run| run.entry_count).sum();
    let is_ratio_within = |ratio| newer_count > 0 && oldest.entry_count <= ratio * newer_count;
    // The margin holds the runs that are flushed during the merge.
    is_ratio_within(MAX_FULL_MERGE_RATIO) && newer_bytes > limit_bytes / 8 * 7
        || is_ratio_within(CHEAP_FULL_MERGE_RATIO)
            && oldest.filter_bytes + newer_bytes > limit_bytes
}

pub(in crate::history) struct Merge {
    pub inputs: Vec<Arc<Run>>,
    writer: ResumableRunWriter,
    /// Every entry with a lower key has been written.
    next_key: u128,
    read_entry_count: u64,
}

impl Merge {
    /// `runs` are all runs of the shard.
    pub fn new(files: &ShardFiles, inputs: &[Arc<Run>], runs: &[Arc<Run>]) -> Self {
        let [entry_count, total_count] =
            [inputs, runs].map(|runs| runs.iter().map(|run| run.entry_count).sum());
        let bits_per_key = files.index_memory.choose_bits_per_key(entry_count, total_count);
        let blocks = BlockRange {
            first: inputs[0].blocks.first,
            last: inputs[inputs.len() - 1].blocks.last,
        };
        Self {
            inputs: inputs.to_vec(),
            writer: ResumableRunWriter::new(blocks, bits_per_key),
            next_key: 0,
            read_entry_count: 0,
        }
    }

    pub fn get_entry_count(&self) -> u64 {
        self.inputs.iter().map(|run| run.entry_count).sum()
    }

    /// Returns the durable output after the last step. After an error the merge must be dropped.
    pub fn run_step(&mut self, files: &ShardFiles) -> Result<Option<Run>, StorageError> {
        let step = read_next_entries(files, &self.inputs, self.next_key);
        if let Ok((entries, next_key)) = &step {
            self.read_entry_count += entries.len() as u64;
            match *next_key {
                Some(key) => self.next_key = key,
                None => assert_eq!(
                    self.read_entry_count,
                    self.get_entry_count(),
                    "the merge of blocks {:?} lost entries",
                    self.writer.get_blocks()
                ),
            }
        }
        self.writer.write_step(files, step)
    }
}

/// Durably creates a run with the entries of `run` up to `last_block`, unless there are none.
pub(in crate::history) fn copy_run_prefix(
    files: &ShardFiles,
    run: &Arc<Run>,
    last_block: BlockNumber,
) -> Result<(), StorageError> {
    let blocks = BlockRange { last: last_block, ..run.blocks };
    let bits_per_key = files.index_memory.choose_bits_per_key(run.entry_count, run.entry_count);
    let (mut writer, mut first_key) = (ResumableRunWriter::new(blocks, bits_per_key), 0);
    loop {
        let mut step = read_next_entries(files, std::slice::from_ref(run), first_key);
        if let Ok((entries, next_key)) = &mut step {
            entries.retain(|entry| entry.get_block() <= last_block);
            first_key = next_key.unwrap_or(first_key);
        }
        match writer.write_step(files, step)? {
            Some(prefix) if prefix.entry_count == 0 => return prefix.remove_file(files),
            Some(_) => return Ok(()),
            None => {}
        }
    }
}

/// Reads the entries of `runs` in a bounded range of keys that starts at `first_key`.
pub(super) fn read_next_entries(
    files: &ShardFiles,
    runs: &[Arc<Run>],
    first_key: u128,
) -> Result<RunStep, StorageError> {
    let remainder = KeyRange { first: first_key, last: u128::MAX };
    let get_step_end = |run: &Arc<Run>| {
        let partitions = &run.partitions[run.select_partitions(remainder)];
        (partitions.len() > STEP_PARTITION_COUNT)
            .then(|| partitions[STEP_PARTITION_COUNT - 1].keys.last)
    };
    let step_end = runs.iter().filter_map(get_step_end).min();
    let range = KeyRange { last: step_end.unwrap_or(u128::MAX), ..remainder };
    let partitions = runs.iter().flat_map(|run| &run.partitions[run.select_partitions(range)]);
    let mut entries = Vec::with_capacity(partitions.map(|it| it.entry_count as usize).sum());
    for run in runs {
        run.create_reader(files).read_range(range, &mut entries)?;
    }
    // The stable sort detects the sorted inputs and merges them.
    entries.sort();
    // The low bits of a key are zero, so this cannot overflow.
    Ok((entries, step_end.map(|key| key + 1)))
}

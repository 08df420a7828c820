//! A run: an immutable file of sorted index entries.
//!
//! It is divided by key range into *partitions*. Each has pages of entries, a list of *fences* that
//! locates the pages, and a filter. The partitions' summaries always stay in memory, and fences and
//! filters as far as [`IndexMemory`](super::IndexMemory) allows.

use std::sync::Arc;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use super::bucket_filter::visit_filter_matches;
use super::fences::FenceList;
use super::filter::{Filter, select_line, visit_line_matches};
use super::memory::ResidentSections;
use super::reader::RunReader;
use super::slices::SliceSeed;
use crate::StorageError;
use crate::history::cache::FileId;
use crate::history::container::Extent;
use crate::history::files::{BlockRange, FileKind, ShardFiles};
use crate::history::key::{IndexEntry, KeyRange};
use crate::history::migration::MAX_MIGRATED_VERSION;
use crate::history::query::{Query, QueryList};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::history) struct Partition {
    /// The first and last key. Entries with one key can span consecutive pages and partitions.
    pub keys: KeyRange,
    pub entry_count: u32,
    pub fences: Extent,
    pub filter: Extent,
}

impl Partition {
    /// Returns whether `range` is so wide that a search for a key in it would rarely fail, as that of
    /// any few random IDs is.
    pub(super) fn is_range_wide(&self, range: KeyRange) -> bool {
        const MIN_WIDTH_DIVISOR: u128 = 16;
        range.last - range.first > (self.keys.last - self.keys.first) / MIN_WIDTH_DIVISOR
    }

    pub(super) fn get_fence_bytes(&self) -> u64 {
        FenceList::estimate_memory_bytes(self.entry_count)
    }

    pub(super) fn get_filter_bytes(&self) -> u64 {
        self.filter.length.into()
    }
}

#[derive(Default)]
pub(super) struct RunSections {
    pub fences: ResidentSections<Arc<FenceList>>,
    pub filters: ResidentSections<Filter>,
}

pub(in crate::history) struct Run {
    pub blocks: BlockRange,
    pub file_bytes: u64,
    pub entry_count: u64,
    /// The memory that all its fences would take.
    pub(super) fence_bytes: u64,
    /// The memory that all its filters would take.
    pub(super) filter_bytes: u64,
    pub(super) file_id: FileId,
    /// `None` if its pages have no slices.
    pub(super) slice_seed: Option<SliceSeed>,
    pub(super) partitions: Vec<Partition>,
    /// Never held during I/O.
    pub(super) sections: RwLock<RunSections>,
}

impl Run {
    pub(super) fn new(
        files: &ShardFiles,
        blocks: BlockRange,
        file_bytes: u64,
        partitions: Vec<Partition>,
        sections: RunSections,
    ) -> Self {
        Self {
            blocks,
            file_bytes,
            entry_count: partitions.iter().map(|partition| u64::from(partition.entry_count)).sum(),
            fence_bytes: partitions.iter().map(Partition::get_fence_bytes).sum(),
            filter_bytes: partitions.iter().map(Partition::get_filter_bytes).sum(),
            file_id: files.cache.allocate_file_id(),
            slice_seed: Some(SliceSeed::new(files.shard, blocks)),
            partitions,
            sections: RwLock::new(sections),
        }
    }

    pub fn open(files: &ShardFiles, blocks: BlockRange) -> Result<Self, StorageError> {
        let reader = files.create_reader(FileKind::IndexRun(blocks));
        let trailer = reader.read_trailer()?;
        let partitions: Vec<Partition> = reader.decode_directory(trailer)?;
        let mut sections = RunSections::default();
        for Partition { filter, entry_count, .. } in &partitions {
            if !Filter::is_valid_length(filter.length as usize, *entry_count as usize) {
                let reason = format!("no filter of {entry_count} keys has {} bytes", filter.length);
                return Err(reader.create_corruption_error(reason));
            }
            sections.fences.push_section(None);
            sections.filters.push_section(None);
        }
        let mut run = Self::new(files, blocks, trailer.end.file_bytes, partitions, sections);
        run.slice_seed.take_if(|_| trailer.version <= MAX_MIGRATED_VERSION);
        Ok(run)
    }

    pub fn create_reader<'a>(&'a self, files: &'a ShardFiles) -> RunReader<'a> {
        RunReader::new(self, files)
    }

    pub fn remove_file(&self, files: &ShardFiles) -> Result<(), StorageError> {
        files.remove_file(FileKind::IndexRun(self.blocks))
    }

    /// Like [`RunReader::has_key_in_range`], but true if a section that it needs is not in memory.
    pub fn may_have_key_in_range(&self, files: &ShardFiles, range: KeyRange) -> bool {
        let index = self.select_partitions(range).start;
        if !self.partitions.get(index).is_some_and(|first| first.keys.intersects_range(range)) {
            return false;
        }
        if self.partitions[index].is_range_wide(range) {
            return true;
        }
        let Some(fences) = self.sections.read().fences.get_section(index).cloned() else {
            return true;
        };
        fences.select_pages(range).any(|page_index| {
            let key = (self.file_id, fences.get_page(page_index).offset);
            let entries = files.cache.get_value::<Vec<IndexEntry>>(key);
            entries.is_none_or(|entries| !select_entries(&entries, range).is_empty())
        })
    }

    /// Returns whether memory is allocated to the filters of all partitions.
    pub fn has_memory_for_filters(&self) -> bool {
        self.sections.read().filters.is_fully_allowed()
    }

    /// Appends the position of each query that no filter in memory rules out. Reads no file.
    pub fn collect_possible_positions(&self, list: &QueryList, positions: &mut Vec<u32>) {
        let matches = self.select_matches(list.get_queries());
        positions.extend(matches.iter().map(|(_, query)| query.position));
    }

    /// Returns each of the sorted `queries` with each partition that may hold it, in no order.
    pub(super) fn select_matches(&self, queries: &[Query]) -> Vec<(usize, Query)> {
        let sections = self.sections.read();
        let (mut matches, mut probes) = (Vec::new(), Vec::with_capacity(queries.len()));
        self.visit_partitions(queries, |index, queries| {
            let mut push_match = |query: &Query| matches.push((index, *query));
            match sections.filters.get_section(index) {
                Some(Filter::Lines(lines)) => probes.extend(
                    queries.iter().map(|query| (select_line(lines, query.hash), (index, query))),
                ),
                Some(Filter::Buckets(bytes)) => {
                    visit_filter_matches(bytes, queries, |query| query.hash, push_match)
                }
                None => queries.iter().for_each(&mut push_match),
            }
        });
        // One call for all partitions, because each of a large run gets only a few queries.
        visit_line_matches(
            &probes,
            |(_, query)| query.hash,
            |&(index, query)| matches.push((index, *query)),
        );
        matches
    }

    /// Visits the index of each partition whose key range has any of the sorted `queries`.
    pub(super) fn visit_partitions<'a>(
        &self,
        mut queries: &'a [Query],
        mut visit: impl FnMut(usize, &'a [Query]),
    ) {
        let mut index = 0;
        while let (Some(query), Some(Partition { keys, .. })) =
            (queries.first(), self.partitions.get(index))
        {
            if keys.last < query.key {
                index += self.partitions[index..].partition_point(|it| it.keys.last < query.key);
                continue;
            }
            queries = &queries[queries.iter().take_while(|it| it.key < keys.first).count()..];
            let count = queries.iter().take_while(|it| it.key <= keys.last).count();
            if count > 0 {
                visit(index, &queries[..count]);
            }
            // The last key may continue in the next partition. All its queries have matched here,
            // and two of them show that it is not unique.
            let kept_count = queries[..count].iter().rev().take_while(|it| it.key == keys.last);
            queries = &queries[count - kept_count.take(2).count()..];
            index += 1;
        }
    }

    /// Returns the indices of the partitions that intersect `range`.
    pub(super) fn select_partitions(&self, range: KeyRange) -> std::ops::Range<usize> {
        let start = self.partitions.partition_point(|partition| partition.keys.last < range.first);
        let tail = &self.partitions[start..];
        start..start + tail.partition_point(|partition| partition.keys.first <= range.last)
    }

    pub(super) fn set_memory_limits(&self, fence_bytes: u64, filter_bytes: u64) {
        let (mut sections, partitions) = (self.sections.write(), self.partitions.iter());
        sections.fences.set_limit(fence_bytes, partitions.clone().map(Partition::get_fence_bytes));
        sections.filters.set_limit(filter_bytes, partitions.map(Partition::get_filter_bytes));
    }
}

pub(super) fn select_entries(entries: &[IndexEntry], range: KeyRange) -> &[IndexEntry] {
    let tail = &entries[entries.partition_point(|entry| entry.get_key() < range.first)..];
    &tail[..tail.partition_point(|entry| entry.get_key() <= range.last)]
}

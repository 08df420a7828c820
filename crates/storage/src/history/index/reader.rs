//! The searches of a run that may read its file.

use std::sync::Arc;

use mergeledger_protocol::decode;

use super::fences::{Fence, FenceList};
use super::filter::Filter;
use super::page::{EntryBlock, parse_page};
use super::run::{Partition, Run, select_entries};
use super::slices::SliceRange;
use crate::StorageError;
use crate::history::candidates::{Candidate, CandidateList};
use crate::history::container::{ContainerReader, Extent};
use crate::history::files::{BlockRange, FileKind, ShardFiles};
use crate::history::key::{IndexEntry, KeyRange, PageHash};
use crate::history::query::{Query, QueryList};

/// A query, and a page that may have its key.
struct PageSearch {
    page: Extent,
    /// See [`FenceList::interpolate_key`].
    key_position: u8,
    key: u128,
    hash: PageHash,
    /// `None` if several queries have the key.
    position: Option<u32>,
}

fn search_page(blocks: &[EntryBlock], searches: &[PageSearch], candidates: &mut CandidateList) {
    for &PageSearch { key, hash, position, .. } in searches {
        let has_key = |it: &&EntryBlock| it.find_keys().is_some_and(|keys| keys.contains_key(key));
        for entry in blocks.iter().filter(has_key).flat_map(|block| block.find_entries(key)) {
            let block = entry.get_block();
            candidates.push_candidate(Candidate { block, hash: Some(hash), position });
        }
    }
}

pub(in crate::history) struct RunReader<'a> {
    run: &'a Run,
    files: &'a ShardFiles,
    file: ContainerReader<'a>,
}

impl<'a> RunReader<'a> {
    pub(super) fn new(run: &'a Run, files: &'a ShardFiles) -> Self {
        let file = files.create_reader(FileKind::IndexRun(run.blocks)).with_shared_descriptor();
        Self { run, files, file }
    }

    /// Usually answered from one cached page. This is what keeps the cost of time-ordered IDs
    /// independent of the random ones, whose partitions span the whole key space.
    pub fn has_key_in_range(&self, range: KeyRange) -> Result<bool, StorageError> {
        /// A range that selects more pages contains the first key of one, or nearly so.
        const MAX_PAGE_COUNT: usize = 2;
        let Some(index) = self.run.select_partitions(range).next() else { return Ok(false) };
        let partition @ Partition { keys, .. } = &self.run.partitions[index];
        if range.contains_key(keys.first)
            || range.contains_key(keys.last)
            || partition.is_range_wide(range)
        {
            return Ok(true);
        }
        let fences = self.load_fences(index)?;
        let page_indices = fences.select_pages(range);
        if page_indices.len() > MAX_PAGE_COUNT {
            return Ok(true);
        }
        for page in page_indices.map(|page_index| fences.get_page(page_index)) {
            let entries = self.files.cache.get_or_load((self.run.file_id, page.offset), || {
                let mut entries = Vec::new();
                self.read_pages(&[page], KeyRange::FULL, &mut entries).map(|()| entries)
            })?;
            if !select_entries(&entries, range).is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads a part of one page for each query that no filter rules out.
    pub fn collect_candidates(
        &self,
        list: &QueryList,
        candidates: &mut CandidateList,
    ) -> Result<(), StorageError> {
        self.load_filters(list.get_queries())?;
        let mut matches = self.run.select_matches(list.get_queries());
        matches.sort_by_key(|(index, query)| (*index, query.key, query.page_hash));
        let mut searches = Vec::new();
        for matches in matches.chunk_by(|left, right| left.0 == right.0) {
            let fences = self.load_fences(matches[0].0)?;
            // One candidate per query and entry would be quadratic for IDs with one key.
            let get_target = |query: &Query| (query.key, query.page_hash);
            for group in matches.chunk_by(|left, right| get_target(&left.1) == get_target(&right.1))
            {
                let Query { key, page_hash: hash, position, .. } = group[0].1;
                searches.extend(fences.select_pages(KeyRange::from_key(key)).map(|index| {
                    PageSearch {
                        page: fences.get_page(index),
                        key_position: fences.interpolate_key(index, key),
                        key,
                        hash,
                        position: (group.len() == 1).then_some(position),
                    }
                }));
            }
        }
        searches.sort_by_key(|search| search.page.offset);
        let groups = searches.chunk_by(|left, right| left.page == right.page);
        let groups = self.search_slices(groups.collect(), candidates)?;
        let pages = Vec::from_iter(groups.iter().map(|group| group[0].page));
        self.file.visit_sections(&pages, |index, page| {
            self.parse_page(page).map(|blocks| search_page(&blocks, groups[index], candidates))
        })
    }

    /// Each of `groups` has one page's searches, in key order. Returns those that need their whole
    /// page, because a slice is corrupt or the prediction has failed.
    fn search_slices<'b>(
        &self,
        groups: Vec<&'b [PageSearch]>,
        candidates: &mut CandidateList,
    ) -> Result<Vec<&'b [PageSearch]>, StorageError> {
        let Some(seed) = self.run.slice_seed else { return Ok(groups) };
        let (mut reads, mut remaining_groups) = (Vec::new(), Vec::new());
        for group in groups {
            let (first, last) = (&group[0], &group[group.len() - 1]);
            assert!(first.key <= last.key, "the searches of a page are not in key order");
            match SliceRange::predict(first.page, [first.key_position, last.key_position]) {
                Some(range) => reads.push((range, [first.key, last.key], group)),
                None => remaining_groups.push(group),
            }
        }
        let extents = Vec::from_iter(reads.iter().map(|read| read.0.get_extent()));
        self.file.visit_unverified_ranges(&extents, |index, bytes| {
            let (range, keys, group) = &reads[index];
            match range.parse_slices(bytes, seed, *keys) {
                Some(blocks) => search_page(&blocks, group, candidates),
                None => remaining_groups.push(group),
            }
        })?;
        remaining_groups.sort_by_key(|group| group[0].page.offset);
        Ok(remaining_groups)
    }

    /// Appends the entries whose keys are in `range`, in order.
    pub(super) fn read_range(
        &self,
        range: KeyRange,
        entries: &mut Vec<IndexEntry>,
    ) -> Result<(), StorageError> {
        for index in self.run.select_partitions(range) {
            let fences = self.load_fences(index)?;
            let pages = fences.select_pages(range).map(|page_index| fences.get_page(page_index));
            self.read_pages(&Vec::from_iter(pages), range, entries)?;
        }
        Ok(())
    }

    /// Reads the whole run.
    pub fn read_entries_of_blocks(
        &self,
        blocks: BlockRange,
    ) -> Result<Vec<IndexEntry>, StorageError> {
        let (mut selected, mut entries) = (Vec::new(), Vec::new());
        for partition in &self.run.partitions {
            self.read_range(partition.keys, &mut entries)?;
            selected.extend(entries.drain(..).filter(|it| blocks.contains_block(it.get_block())));
        }
        selected.sort_unstable();
        selected.dedup();
        Ok(selected)
    }

    /// Loads the filters that `queries` need, if memory is allocated to them.
    fn load_filters(&self, queries: &[Query]) -> Result<(), StorageError> {
        let mut indices = Vec::new();
        let sections = self.run.sections.read();
        if sections.filters.has_unloaded_section() {
            self.run.visit_partitions(queries, |index, _| indices.push(index));
            indices.retain(|&index| sections.filters.is_due_for_loading(index));
        }
        drop(sections);
        for index in indices {
            let partition = &self.run.partitions[index];
            let memory = &self.files.index_memory;
            let Some(reservation) = memory.reserve_bytes(partition.get_filter_bytes()) else {
                break;
            };
            let filter = Filter::decode(self.file.read_section(partition.filter)?);
            self.run.sections.write().filters.insert_section(index, filter, reservation);
        }
        Ok(())
    }

    fn load_fences(&self, index: usize) -> Result<Arc<FenceList>, StorageError> {
        if let Some(fences) = self.run.sections.read().fences.get_section(index) {
            return Ok(Arc::clone(fences));
        }
        let partition = &self.run.partitions[index];
        let fences: Vec<Fence> = decode(&self.file.read_section(partition.fences)?)
            .map_err(|error| self.file.create_corruption_error(error))?;
        let create_error = || self.file.create_corruption_error("the pages are not consecutive");
        let fences = Arc::new(FenceList::new(&fences).ok_or_else(create_error)?);
        if let Some(reservation) =
            self.files.index_memory.reserve_bytes(partition.get_fence_bytes())
        {
            self.run.sections.write().fences.insert_section(index, fences.clone(), reservation);
        }
        Ok(fences)
    }

    fn read_pages(
        &self,
        pages: &[Extent],
        range: KeyRange,
        entries: &mut Vec<IndexEntry>,
    ) -> Result<(), StorageError> {
        self.file.visit_sections(pages, |_, page| {
            self.parse_page(page)?.iter().for_each(|block| block.append_entries(range, entries));
            Ok(())
        })
    }

    fn parse_page<'b>(&self, page: &'b [u8]) -> Result<Vec<EntryBlock<'b>>, StorageError> {
        parse_page(page).map_err(|error| self.file.create_corruption_error(error))
    }
}

//! The searches of a run that may read its file.

use std::sync::Arc;

use mergeledger_protocol::decode;

use super::fences::{Fence, FenceList};
use super::filter::Filter;
use super::page::IndexPage;
use super::run::{Run, select_entries};
use crate::StorageError;
use crate::history::candidates::{Candidate, CandidateList};
use crate::history::container::{ContainerReader, Extent};
use crate::history::files::{BlockRange, FileKind, ShardFiles};
use crate::history::key::{IndexEntry, KeyRange};
use crate::history::query::{Query, QueryList};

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
        let keys = self.run.partitions[index].keys;
        if range.contains_key(keys.first) || range.contains_key(keys.last) {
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

    /// Reads one page for each query that no filter rules out.
    pub fn collect_candidates(
        &self,
        list: &QueryList,
        candidates: &mut CandidateList,
    ) -> Result<(), StorageError> {
        self.load_filters(list.get_queries())?;
        let mut matches = self.run.select_matches(list.get_queries());
        matches.sort_by_key(|(index, _)| *index);
        let mut searches = Vec::new();
        for matches in matches.chunk_by(|left, right| left.0 == right.0) {
            let fences = self.load_fences(matches[0].0)?;
            // One candidate per query and entry would be quadratic for IDs with one key.
            for group in matches.chunk_by(|left, right| left.1.key == right.1.key) {
                let (query, is_unique) = (group[0].1, group.len() == 1);
                let page_indices = fences.select_pages(KeyRange::from_key(query.key));
                searches
                    .extend(page_indices.map(|index| (fences.get_page(index), query, is_unique)));
            }
        }
        searches.sort_by_key(|(page, ..)| page.offset);
        let groups = Vec::from_iter(searches.chunk_by(|left, right| left.0 == right.0));
        let pages = Vec::from_iter(groups.iter().map(|group| group[0].0));
        self.file.visit_sections(&pages, |index, page| {
            let page = self.parse_page(page)?;
            for &(_, Query { key, hash, position }, is_unique) in groups[index] {
                let position = is_unique.then_some(position);
                for block in page.find_entries(key).map(IndexEntry::get_block) {
                    candidates.push_candidate(Candidate { block, hash: Some(hash), position });
                }
            }
            Ok(())
        })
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
            self.parse_page(page).map(|page| page.append_entries(range, entries))
        })
    }

    fn parse_page<'b>(&self, page: &'b [u8]) -> Result<IndexPage<'b>, StorageError> {
        IndexPage::parse(page).map_err(|error| self.file.create_corruption_error(error))
    }
}

//! The duplicate check: which of these IDs does history hold?
//!
//! Ranges, filters and the index first yield *candidates*, and then each candidate's page is
//! searched. No stored ID is missed, because it is either in its block's dense range and filter, or
//! among its block's outliers, which are in memory or in a run. An unreadable section is an error.
//!
//! An ID is stored only once, so its search may end at its first hit. A family's never does.

use std::{cell::OnceCell, ops::RangeInclusive, sync::Arc};

use mergeledger_protocol::DecodeError;
use mergeledger_types::prefetch::{prefetch_lines, prefetch_value};
use mergeledger_types::{BlockNumber, PaymentId, StoredOperation};

use super::archive::ArchiveSearch;
use super::block::{BlockHeader, EncodedBlock, MemoryBlock, count_blocks_through};
use super::candidates::{Candidate, CandidateList, group_by_block};
use super::container::{Extent, iter_prefetched};
use super::files::{BlockRange, ShardFiles};
use super::index::Run;
use super::key::{KeyRange, get_id_key};
use super::page::{PAGE_OPERATION_COUNT, Page, RowFormat};
use super::part::{Part, StoredBlock, find_stored_block};
use super::query::{Query, QueryList};
use super::screening::{MAX_CANDIDATE_COUNT, Screening};
use super::segment::SegmentReader;
use super::state::View;
use super::window_index::QueryOrigin;
use crate::StorageError;

/// With fewer queries, reading their pages costs less than reading the block's filter first.
const MIN_FILTERED_QUERY_COUNT: usize = 3;

/// The result of a lookup that reads no file.
#[derive(Debug, Default)]
pub struct MemoryLookup {
    /// The position and the record of each ID that was found, sorted by position. The ID of a family
    /// has a record for each of its settlements.
    pub stored: Vec<(u32, StoredOperation)>,
    /// The IDs that only a read can find or rule out, sorted. All others are not stored.
    pub unresolved_positions: Vec<u32>,
}

impl MemoryLookup {
    /// `unsearched_positions` are the sorted positions in `ids` that an unread section may hold.
    pub(super) fn new(
        ids: &[PaymentId],
        mut stored: Vec<(u32, StoredOperation)>,
        mut unsearched_positions: Vec<u32>,
    ) -> Self {
        stored.sort_by_cached_key(|(position, record)| (*position, record.operation.id));
        // Each list may have searched the same page by row, and a replaced object repeats pages.
        stored.dedup();
        unsearched_positions.retain(|position| {
            ids[*position as usize].is_family()
                || stored.binary_search_by_key(position, |hit| hit.0).is_err()
        });
        Self { stored, unresolved_positions: unsearched_positions }
    }
}

/// Returns what the local files hold, and the search that remains for the archive.
pub(super) fn find_operations(
    files: &ShardFiles,
    view: &View,
    ids: &[PaymentId],
    blocks: RangeInclusive<BlockNumber>,
) -> Result<(Vec<(u32, StoredOperation)>, ArchiveSearch), StorageError> {
    let mut archive_search = ArchiveSearch::new(&view.catalog, &blocks)?;
    let (mut search, mut resolver) =
        (CandidateSearch::new(files, view, blocks), CandidateResolver::new(ids));
    let mut lists = search.search_memory(&mut resolver, usize::MAX);
    // A run without its filters costs a read for each ID, which a hit in a later run saves.
    let runs = view.runs.as_slice();
    let unfiltered_count = runs.iter().take_while(|run| !run.has_memory_for_filters()).count();
    let (unfiltered_runs, filtered_runs) = runs.split_at(unfiltered_count);
    for list in &mut lists {
        archive_search.add_dense_queries(files, &view.catalog, list)?;
        search.search_segments(list)?;
        search.search_index(filtered_runs, list)?;
    }
    search.resolve_candidates(&mut resolver, &mut archive_search)?;
    if !unfiltered_runs.is_empty() {
        resolver.remove_found_queries(&mut lists);
        lists.iter().try_for_each(|list| search.search_index(unfiltered_runs, list))?;
        search.resolve_candidates(&mut resolver, &mut archive_search)?;
    }
    Ok((resolver.into_hits(), archive_search))
}

/// See [`super::ShardStore::find_unreadable_positions`].
pub(super) fn find_unreadable_positions(
    files: &ShardFiles,
    view: &View,
    ids: &[PaymentId],
    blocks: RangeInclusive<BlockNumber>,
) -> Vec<u32> {
    let list_positions = |range: KeyRange| -> Vec<u32> {
        (0..)
            .zip(ids)
            .filter(|(_, id)| range.contains_key(get_id_key(**id)))
            .map(|(it, _)| it)
            .collect()
    };
    let (mut search, mut resolver) =
        (CandidateSearch::new(files, view, blocks), CandidateResolver::new(ids));
    for mut list in search.search_memory(&mut resolver, usize::MAX) {
        let result = search.search_segments(&mut list);
        if result.and_then(|()| search.search_index(&view.runs, &list)).is_err() {
            return list_positions(search.last_read_range);
        }
    }
    let (candidates, mut positions) = (search.take_candidates(), Vec::new());
    for group in group_by_block(&candidates) {
        let block = group[0].block;
        let segment = view.segments.get_segments_from(block).first();
        let Some(segment) = segment.filter(|it| it.blocks.contains_block(block)) else { continue };
        let source = segment.open_reader(files).ok().and_then(|reader| {
            let part = *reader.select_parts(BlockRange { first: block, last: block }).first()?;
            let directory = reader.load_directory(&part).ok()?;
            let header = &find_stored_block(&directory, block)?.header;
            Some((header.dense_range, reader))
        });
        let dense_range = source.as_ref().map_or(segment.dense_range, |source| source.0);
        for &candidate in group {
            if source.as_ref().is_none_or(|(_, reader)| {
                resolver.resolve_in_segment(reader, &[candidate]).is_err()
            }) {
                match candidate.position {
                    Some(position) => positions.push(position),
                    None => positions.extend(list_positions(dense_range)),
                }
            }
        }
    }
    positions.sort_unstable();
    positions.dedup();
    positions
}

pub(super) fn find_operations_in_memory(
    files: &ShardFiles,
    view: &View,
    ids: &[PaymentId],
    blocks: RangeInclusive<BlockNumber>,
) -> MemoryLookup {
    let mut resolver = CandidateResolver::new(ids);
    let mut search = CandidateSearch::new(files, view, blocks);
    let lists = search.search_memory(&mut resolver, MAX_CANDIDATE_COUNT);
    let mut screening = Screening::new(files, search.blocks, resolver);
    lists.into_iter().for_each(|list| screening.screen_flushed_blocks(view, list));
    let (resolver, mut positions) = screening.into_results(ids);
    positions.sort_unstable();
    positions.dedup();
    MemoryLookup::new(ids, resolver.into_hits(), positions)
}

pub(super) fn find_block_time(
    files: &ShardFiles,
    view: &View,
    block: BlockNumber,
) -> Result<Option<u64>, StorageError> {
    let get_time =
        |header: &BlockHeader| (header.block == block).then_some(header.timestamp_micros);
    if let Some(segment) = view.segments.get_segments_from(block).first() {
        let reader = segment.open_reader(files)?;
        let parts = reader.select_parts(BlockRange { first: block, last: block });
        let Some(part) = parts.first() else { return Ok(None) };
        let directory = reader.load_directory(part)?;
        return Ok(find_stored_block(&directory, block).map(|it| it.header.timestamp_micros));
    }
    let memory_block = view.get_memory_blocks_through(block).last();
    Ok(memory_block.and_then(|memory_block| get_time(&memory_block.encoded.header)))
}

struct CandidateSearch<'a> {
    files: &'a ShardFiles,
    view: &'a View,
    /// The search of the retained blocks removes them from its end.
    blocks: RangeInclusive<BlockNumber>,
    /// Those within `blocks`.
    memory_blocks: &'a [Arc<MemoryBlock>],
    candidates: CandidateList,
    /// The IDs that need the section that was read last.
    last_read_range: KeyRange,
}

impl<'a> CandidateSearch<'a> {
    fn new(files: &'a ShardFiles, view: &'a View, blocks: RangeInclusive<BlockNumber>) -> Self {
        assert!(files.has_index, "shard {} was opened without its index", files.shard);
        let memory_blocks = view.get_memory_blocks_through(*blocks.end());
        let earlier_count = count_blocks_through(memory_blocks, blocks.start().saturating_sub(1));
        let memory_blocks = &memory_blocks[earlier_count..];
        let (candidates, last_read_range) = (CandidateList::default(), KeyRange::FULL);
        Self { files, view, blocks, memory_blocks, candidates, last_read_range }
    }

    /// Returns a range that contains every ID of the searched blocks. Most new time-ordered IDs are
    /// above that of a few recent blocks, and need no hash. Its cost is bounded by `id_count`.
    fn compute_key_range(&self, id_count: usize) -> KeyRange {
        if *self.blocks.start() <= self.view.segments.get_last_block()
            || self.memory_blocks.len() > id_count
        {
            return KeyRange::FULL;
        }
        let mut range = KeyRange::EMPTY;
        self.memory_blocks.iter().for_each(|block| range.include_range(block.get_id_range()));
        range
    }

    fn take_candidates(&mut self) -> Vec<Candidate> {
        let mut candidates = std::mem::take(&mut self.candidates).into_sorted_candidates();
        candidates.retain(|candidate| self.blocks.contains(&candidate.block));
        candidates
    }

    /// Reads the pages of the candidates in segments, and leaves the others to `archive_search`.
    fn resolve_candidates(
        &mut self,
        resolver: &mut CandidateResolver,
        archive_search: &mut ArchiveSearch,
    ) -> Result<(), StorageError> {
        let (candidates, View { catalog, segments, .. }) = (self.take_candidates(), self.view);
        let mut remainder = &candidates[..];
        let archived = split_candidates(&mut remainder, catalog.get_last_block());
        archive_search.add_index_candidates(self.files, catalog, archived)?;
        while let Some(first) = remainder.first() {
            let segment = segments.get_segments_from(first.block)[0];
            let reader = segment.open_reader(self.files)?;
            resolver.resolve_in_segment(
                &reader,
                split_candidates(&mut remainder, segment.blocks.last),
            )?;
        }
        Ok(())
    }

    /// Searches the memory blocks, and the retained ones if they have at most `max_candidate_count`
    /// candidates. Gives its hits to `resolver`. Returns the non-empty lists of the IDs for which files
    /// remain to be searched.
    fn search_memory(
        &mut self,
        resolver: &mut CandidateResolver,
        max_candidate_count: usize,
    ) -> Vec<QueryList> {
        let (ids, blocks) = (resolver.ids, self.memory_blocks);
        let lists = QueryList::split_ids(ids, self.compute_key_range(ids.len()));
        let mut lists = Vec::from_iter(lists.into_iter().filter(|it| !it.get_queries().is_empty()));
        lists.iter().for_each(|list| self.probe_memory_blocks(list));
        let get_block = |block| {
            let found = blocks[..count_blocks_through(blocks, block)].last();
            &found
                .filter(|it| it.get_block() == block)
                .expect("a candidate's block is not empty")
                .encoded
        };
        let result = resolver.resolve_in_memory(&self.take_candidates(), get_block, false);
        result.expect("a page in memory is well-formed");
        if *self.blocks.start() > self.view.segments.get_last_block() {
            return Vec::new();
        }
        resolver.remove_found_queries(&mut lists);
        if let Some(first_block) =
            self.search_retained_blocks(&lists, resolver, max_candidate_count)
        {
            self.blocks = *self.blocks.start()..=first_block.saturating_sub(1);
            if self.blocks.is_empty() {
                return Vec::new();
            }
            resolver.remove_found_queries(&mut lists);
        }
        lists
    }

    /// Returns a block from which on `resolver` has all hits of flushed blocks. Otherwise it adds none.
    fn search_retained_blocks(
        &mut self,
        lists: &[QueryList],
        resolver: &mut CandidateResolver,
        max_candidate_count: usize,
    ) -> Option<BlockNumber> {
        let View { retained, segments, catalog, .. } = self.view;
        let range = retained.find_range().filter(|it| it.last == segments.get_last_block())?;
        // The archive alone decides about locally deleted blocks.
        let first_block = range.first.max(catalog.get_last_block() + 1).max(*self.blocks.start());
        let blocks = Some(first_block..=*self.blocks.end()).filter(|it| !it.is_empty())?;
        let is_complete = (lists.iter()).all(|list| {
            retained.collect_candidates(list.get_queries(), &blocks, &mut self.candidates)
        });
        let (candidates, hit_count) = (self.take_candidates(), resolver.hits.len());
        (is_complete && candidates.len() <= max_candidate_count).then_some(())?;
        // These bytes may have been in memory for a long time, so they are verified like a file's.
        let result = resolver.resolve_in_memory(&candidates, |it| retained.get_block(it), true);
        result.inspect_err(|_| resolver.hits.truncate(hit_count)).ok().map(|()| first_block)
    }

    fn probe_memory_blocks(&mut self, list: &QueryList) {
        let (view, queries, bounds) = (self.view, list.get_queries(), list.get_bounds());
        let blocks = self.memory_blocks;
        let mut probe_block = |block: &MemoryBlock, queries: &[Query], origin| {
            let header = &block.encoded.header;
            if origin == QueryOrigin::IndexMatch {
                return self.candidates.probe_block(header, queries, KeyRange::FULL, &[]);
            }
            let filters = [
                (header.dense_range, block.encoded.get_section(header.filter)),
                (block.outlier_range, &block.outlier_filter),
            ];
            for (range, filter) in filters.into_iter().filter(|it| it.0.intersects_range(bounds)) {
                self.candidates.probe_block(header, queries, range, filter);
            }
        };
        // The holder of the lock may have a lower priority, so no lookup waits for it.
        match view.window_index.try_lock() {
            Some(mut index) => {
                index.record_lookup(&view.memory_blocks, blocks, queries.len(), bounds);
                index.visit_blocks(blocks, queries, probe_block)
            }
            None => {
                blocks.iter().for_each(|block| probe_block(block, queries, QueryOrigin::Unfiltered))
            }
        }
    }

    fn search_segments(&mut self, list: &mut QueryList) -> Result<(), StorageError> {
        for (group_range, segments) in self.view.segments.iter_groups() {
            if list.select_range(group_range).is_empty() {
                continue;
            }
            for segment in segments {
                if segment.blocks.intersects_range(&self.blocks)
                    && !list.select_range(segment.dense_range).is_empty()
                {
                    self.last_read_range = segment.dense_range;
                    let reader = segment.open_reader(self.files)?;
                    for part in reader.select_parts(BlockRange::from(&self.blocks)) {
                        if !list.select_range(part.dense_range).is_empty() {
                            self.search_part(&reader, part, list)?;
                        }
                    }
                }
            }
        }
        Ok(())
    }

    fn search_part(
        &mut self,
        reader: &SegmentReader,
        part: &Part,
        list: &mut QueryList,
    ) -> Result<(), StorageError> {
        self.last_read_range = part.dense_range;
        for block in reader.load_directory(part)?.iter() {
            let header = &block.header;
            let queries = list.select_range(header.dense_range);
            if queries.len() < MIN_FILTERED_QUERY_COUNT || header.filter.length == 0 {
                self.candidates.probe_block(header, queries, header.dense_range, &[]);
            } else {
                let extent = header.filter.add_offset(block.body_offset);
                let key = (reader.segment.file_id, extent.offset);
                self.last_read_range = header.dense_range;
                let filter =
                    self.files.cache.get_or_load(key, || reader.file.read_section(extent))?;
                self.candidates.probe_block(header, queries, header.dense_range, &filter);
            }
        }
        Ok(())
    }

    fn search_index(
        &mut self,
        searched_runs: &[Arc<Run>],
        list: &QueryList,
    ) -> Result<(), StorageError> {
        self.last_read_range = list.get_bounds();
        let index_range = list.get_bounds().to_index_range();
        let is_single_query = list.get_queries().len() == 1;
        let mut runs = Vec::new();
        for run in searched_runs.iter().filter(|run| run.blocks.intersects_range(&self.blocks)) {
            if is_single_query || run.create_reader(self.files).has_key_in_range(index_range)? {
                runs.push(run);
            }
        }
        if !runs.is_empty() {
            let list = list.to_index_queries();
            for run in runs {
                run.create_reader(self.files).collect_candidates(&list, &mut self.candidates)?;
            }
        }
        Ok(())
    }
}

/// Takes candidates in sorted order.
pub(super) struct CandidateResolver<'a> {
    ids: &'a [PaymentId],
    /// Each with its position in `ids`.
    sorted_ids: OnceCell<Vec<(PaymentId, u32)>>,
    hits: Vec<(u32, StoredOperation)>,
}

impl<'a> CandidateResolver<'a> {
    pub fn new(ids: &'a [PaymentId]) -> Self {
        Self { ids, sorted_ids: OnceCell::new(), hits: Vec::new() }
    }

    /// They are unsorted, and may repeat.
    pub fn into_hits(self) -> Vec<(u32, StoredOperation)> {
        self.hits
    }

    /// Removes the queries that a hit has answered, and the lists that are then empty.
    fn remove_found_queries(&self, lists: &mut Vec<QueryList>) {
        let positions = self.hits.iter().map(|hit| hit.0);
        let mut positions =
            Vec::from_iter(positions.filter(|&it| !self.ids[it as usize].is_family()));
        positions.sort_unstable();
        lists.iter_mut().for_each(|list| list.remove_positions(&positions));
        lists.retain(|list| !list.get_queries().is_empty());
    }

    /// Reads the pages of all parts in one call, so that the device serves them in parallel.
    fn resolve_in_segment(
        &mut self,
        reader: &SegmentReader,
        mut candidates: &[Candidate],
    ) -> Result<(), StorageError> {
        let mut pages = PageSelection::default();
        while let Some(first) = candidates.first() {
            let part = &reader.select_parts(BlockRange::from_block(first.block))[0];
            let directory = reader.load_directory(part)?;
            for group in group_by_block(split_candidates(&mut candidates, part.blocks.last)) {
                let block = group[0].block;
                let stored = find_stored_block(&directory, block).ok_or_else(|| {
                    let reason = format!("it lacks block {block}, in which the index has an ID");
                    reader.file.create_corruption_error(reason)
                })?;
                pages.add_block(stored, group);
            }
        }
        reader.file.visit_sections(&pages.extents, |index, page| {
            let (format, group) = pages.candidates[index];
            let result = Page::parse(format, page).and_then(|page| self.search_page(page, group));
            result.map_err(|error| reader.file.create_corruption_error(error))
        })
    }

    fn resolve_in_memory<'b>(
        &mut self,
        candidates: &[Candidate],
        get_block: impl Fn(BlockNumber) -> &'b EncodedBlock,
        verifies_pages: bool,
    ) -> Result<(), DecodeError> {
        let groups = Vec::from_iter(group_by_block(candidates).map(|group| {
            let encoded = get_block(group[0].block);
            prefetch_lines(&encoded.header);
            (encoded, group)
        }));
        let mut pages = Vec::with_capacity(candidates.len());
        for (encoded, group) in groups {
            for (page_index, group) in group_by_page(&encoded.header, group) {
                prefetch_value(&encoded.header.pages[page_index]);
                pages.push((encoded, page_index, group));
            }
        }
        self.hits.reserve(candidates.len().min(self.ids.len()));
        for &(encoded, page_index, group) in
            iter_prefetched(&pages, |&(it, index, _)| it.get_section(it.header.pages[index]))
        {
            let extent = encoded.header.pages[page_index];
            if verifies_pages && extent.verify_in(&encoded.body, 0).is_none() {
                return Err(DecodeError::Malformed("page checksum mismatch"));
            }
            self.search_page(encoded.parse_page(extent)?, group)?;
        }
        Ok(())
    }

    pub fn search_page(
        &mut self,
        mut page: Page,
        candidates: &[Candidate],
    ) -> Result<(), DecodeError> {
        let block = candidates[0].block;
        if candidates.len() > PAGE_OPERATION_COUNT
            || candidates.iter().any(|candidate| candidate.position.is_none())
        {
            return self.search_by_row(page, block);
        }
        for position in candidates.iter().filter_map(|candidate| candidate.position) {
            let id = self.ids[position as usize];
            if id.is_family() {
                let is_member = |&(_, row_id): &(_, PaymentId)| row_id.to_lookup_id() == id;
                for (row_index, member) in
                    Vec::from_iter(page.iter_ids().enumerate().filter(is_member))
                {
                    self.hits.push((position, page.decode_record(row_index, member, block)?));
                }
            } else if let Some(row_index) = page.find_index(id) {
                self.hits.push((position, page.decode_record(row_index, id, block)?));
            }
        }
        Ok(())
    }

    /// The hash of stored IDs is fixed, so a caller can put a whole block into one page. A scan of
    /// that page for each ID would take quadratic time.
    fn search_by_row(&mut self, mut page: Page, block: BlockNumber) -> Result<(), DecodeError> {
        let sorted_ids = self.sorted_ids.get_or_init(|| {
            let mut ids: Vec<_> = self.ids.iter().copied().zip(0..).collect();
            ids.sort_unstable();
            ids
        });
        for (row_index, id) in Vec::from_iter(page.iter_ids().enumerate()) {
            for queried_id in id.iter_matching_ids() {
                let tail = &sorted_ids[sorted_ids.partition_point(|entry| entry.0 < queried_id)..];
                for &(_, position) in tail.iter().take_while(|entry| entry.0 == queried_id) {
                    self.hits.push((position, page.decode_record(row_index, id, block)?));
                }
            }
        }
        Ok(())
    }
}

/// Removes and returns the sorted `candidates` up to `last_block`.
fn split_candidates<'a>(
    candidates: &mut &'a [Candidate],
    last_block: BlockNumber,
) -> &'a [Candidate] {
    let head;
    (head, *candidates) =
        candidates.split_at(candidates.partition_point(|it| it.block <= last_block));
    head
}

#[derive(Default)]
pub(super) struct PageSelection<'a> {
    pub extents: Vec<Extent>,
    /// Each page's format and candidates.
    pub candidates: Vec<(RowFormat, &'a [Candidate])>,
}

impl<'a> PageSelection<'a> {
    /// Returns the pages that `candidates` select in `blocks`.
    pub fn new(blocks: &[StoredBlock], candidates: &'a [Candidate]) -> Self {
        let mut pages = Self::default();
        for group in group_by_block(candidates) {
            let block = find_stored_block(blocks, group[0].block);
            pages.add_block(block.expect("a candidate's block is not empty"), group);
        }
        pages
    }

    fn add_block(&mut self, block: &StoredBlock, candidates: &'a [Candidate]) {
        for (page_index, group) in group_by_page(&block.header, candidates) {
            self.extents.push(block.header.pages[page_index].add_offset(block.body_offset));
            self.candidates.push((block.header.row_format, group));
        }
    }
}

/// Yields each page's index and candidates. `candidates` must be sorted, so one for the whole block
/// is the first.
fn group_by_page<'a>(
    header: &BlockHeader,
    candidates: &'a [Candidate],
) -> impl Iterator<Item = (usize, &'a [Candidate])> {
    let (all_pages, hashed_candidates) = match candidates[0].hash {
        None => (0..header.pages.len(), &[][..]),
        Some(_) => (0..0, candidates),
    };
    let select_page = |candidate: &Candidate| {
        header.select_page_index(candidate.hash.expect("only the first candidate can lack a hash"))
    };
    let groups = hashed_candidates
        .chunk_by(move |left, right| select_page(left) == select_page(right))
        .map(move |group| (select_page(&group[0]), group));
    all_pages.map(|page_index| (page_index, &candidates[..1])).chain(groups)
}

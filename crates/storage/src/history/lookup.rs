//! The duplicate check: which of these IDs does history hold?
//!
//! Ranges, filters and the index first yield *candidates*, and then each candidate's page is
//! searched. No stored ID is missed, because it is either in its block's dense range and filter, or
//! among its block's outliers, which are in memory or in a run. An unreadable section is an error.
//!
//! An ID is stored only once, so its search may end at its first hit. The search for a
//! parent's settlements ends once no other block can change its hits.

use std::{cell::OnceCell, convert::Infallible, ops::RangeInclusive, sync::Arc};

use mergeledger_protocol::DecodeError;
use mergeledger_types::prefetch::{prefetch_lines, prefetch_value};
use mergeledger_types::{BlockNumber, DecidedBlock, PaymentId, StoredOperation};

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
use super::target::{Lookup, LookupTarget, SettlementHits};
use super::window_index::QueryOrigin;
use crate::StorageError;

/// With fewer queries, reading their pages costs less than reading the block's filter first.
const MIN_FILTERED_QUERY_COUNT: usize = 3;

/// Bounds the pages that one round reads for a parent.
const MAX_ROUND_BLOCK_COUNT: usize = 16;
/// In a page with more rows, each ID's own scan could cost more than one search for all rows.
const MAX_SCANNED_ROW_COUNT: usize = 4 * PAGE_OPERATION_COUNT;

/// The result of a lookup that reads no file.
#[derive(Debug, Default)]
pub struct MemoryLookup {
    /// Each record that was found, with the position of its ID or parent, sorted by position. The
    /// settlements of an unresolved position may be any of its parent's.
    pub stored: Vec<(u32, StoredOperation)>,
    /// The IDs that only a read can find or rule out, sorted. All others are not stored.
    pub unresolved_positions: Vec<u32>,
}

/// Returns what the local files hold, and the search that remains for the archive.
pub(super) fn find_operations<'a>(
    files: &ShardFiles,
    view: &View,
    lookup: Lookup<'a>,
    blocks: RangeInclusive<BlockNumber>,
) -> Result<(CandidateResolver<'a>, ArchiveSearch), StorageError> {
    let mut archive_search = ArchiveSearch::new(&view.catalog, &blocks)?;
    let (mut search, mut resolver) =
        (CandidateSearch::new(files, view, blocks), CandidateResolver::new(lookup));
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
        // A commit in a dense range may precede one that these runs have.
        if lookup.target.is_record() {
            resolver.remove_found_queries(&mut lists);
        }
        lists.iter().try_for_each(|list| search.search_index(unfiltered_runs, list))?;
        search.resolve_candidates(&mut resolver, &mut archive_search)?;
    }
    Ok((resolver, archive_search))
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
        (CandidateSearch::new(files, view, blocks), CandidateResolver::new(ids.into()));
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
    lookup: Lookup,
    blocks: RangeInclusive<BlockNumber>,
) -> MemoryLookup {
    let mut resolver = CandidateResolver::new(lookup);
    let mut search = CandidateSearch::new(files, view, blocks);
    let lists = search.search_memory(&mut resolver, MAX_CANDIDATE_COUNT);
    let mut screening = Screening::new(files, search.blocks, resolver);
    lists.into_iter().for_each(|list| screening.screen_flushed_blocks(view, list));
    screening.into_lookup()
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
        resolver.resolve_in_rounds(remainder, |resolver, mut remainder| {
            while let Some(first) = remainder.first() {
                let segment = segments.get_segments_from(first.block)[0];
                let reader = segment.open_reader(self.files)?;
                resolver.resolve_in_segment(
                    &reader,
                    split_candidates(&mut remainder, segment.blocks.last),
                )?;
            }
            Ok(())
        })
    }

    /// Searches the memory blocks, and the retained ones if they have at most `max_candidate_count`
    /// candidates. Gives its hits to `resolver`. Returns the non-empty lists of the IDs for which files
    /// remain to be searched.
    fn search_memory(
        &mut self,
        resolver: &mut CandidateResolver,
        max_candidate_count: usize,
    ) -> Vec<QueryList> {
        let (lookup, blocks) = (resolver.lookup, self.memory_blocks);
        let lists = QueryList::split_ids(lookup, self.compute_key_range(lookup.ids.len()));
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
        let mut runs = Vec::new();
        for run in searched_runs.iter().filter(|run| run.blocks.intersects_range(&self.blocks)) {
            if list.has_single_key()
                || run.create_reader(self.files).has_key_in_range(index_range)?
            {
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
    lookup: Lookup<'a>,
    /// Each with its position in `lookup.ids`.
    sorted_ids: OnceCell<Vec<(PaymentId, u32)>>,
    /// Those of [`LookupTarget::Record`]. They are unsorted, and may repeat.
    hits: Vec<(u32, StoredOperation)>,
    settlement_hits: SettlementHits,
}

impl<'a> CandidateResolver<'a> {
    pub fn new(lookup: Lookup<'a>) -> Self {
        let (sorted_ids, hits, settlement_hits) = Default::default();
        Self { lookup, sorted_ids, hits, settlement_hits }
    }

    pub fn get_lookup(&self) -> Lookup<'a> {
        self.lookup
    }

    /// An unread section may hold a record for each of `unresolved_positions`.
    pub fn into_lookup(self, mut unresolved_positions: Vec<u32>) -> MemoryLookup {
        unresolved_positions.sort_unstable();
        unresolved_positions.dedup();
        if !self.lookup.target.is_record() {
            return MemoryLookup { stored: self.settlement_hits.into_hits(), unresolved_positions };
        }
        let mut stored = self.hits;
        stored.sort_by_cached_key(|(position, _)| *position);
        // Each list may have searched the same page by row, and a replaced object repeats pages.
        stored.dedup_by_key(|(position, _)| *position);
        unresolved_positions.retain(|it| stored.binary_search_by_key(it, |hit| hit.0).is_err());
        MemoryLookup { stored, unresolved_positions }
    }

    /// Returns whether one of `blocks` can change the hits of `position`.
    pub fn needs_blocks(&self, position: u32, blocks: BlockRange) -> bool {
        self.settlement_hits.needs_blocks(self.lookup.target, position, [blocks.first, blocks.last])
    }

    /// Passes sorted subsets of `candidates` to `resolve`, until no other one can change the hits.
    pub fn resolve_in_rounds<E>(
        &mut self,
        candidates: &[Candidate],
        mut resolve: impl FnMut(&mut Self, &[Candidate]) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.lookup.target.is_record() {
            return resolve(self, candidates);
        }
        let (mut candidates, mut block_count) = (candidates.to_vec(), 1);
        candidates.sort_unstable_by_key(|candidate| (candidate.position, candidate.block));
        if matches!(self.lookup.target, LookupTarget::LastCommit) {
            candidates.reverse();
        }
        loop {
            candidates.retain(|&Candidate { block, position, .. }| {
                position.is_none_or(|it| self.needs_blocks(it, BlockRange::from_block(block)))
            });
            if candidates.is_empty() {
                return Ok(());
            }
            let (mut round, mut remainder) = (Vec::new(), Vec::new());
            for group in candidates.chunk_by(|left, right| left.position == right.position) {
                let count = group[0].position.map_or(group.len(), |_| block_count.min(group.len()));
                round.extend(&group[..count]);
                remainder.extend(&group[count..]);
            }
            round.sort_unstable();
            resolve(self, &round)?;
            (candidates, block_count) = (remainder, MAX_ROUND_BLOCK_COUNT.min(2 * block_count));
        }
    }

    /// Removes the queries that a hit has answered, and the lists that are then empty. No block after
    /// a parent's hit may be unsearched.
    fn remove_found_queries(&self, lists: &mut Vec<QueryList>) {
        let mut positions = match self.lookup.target {
            LookupTarget::Record | LookupTarget::ReleasedRecord => {
                Vec::from_iter(self.hits.iter().map(|hit| hit.0))
            }
            LookupTarget::LastCommit => self.settlement_hits.iter_positions().collect(),
            LookupTarget::Settlements(..) => return,
        };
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
        self.resolve_in_rounds(candidates, |resolver, candidates| {
            resolver.search_encoded_blocks(candidates, &get_block, verifies_pages)
        })
    }

    fn search_encoded_blocks<'b>(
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
        if self.lookup.target.is_record() {
            self.hits.reserve(candidates.len().min(self.lookup.ids.len()));
        }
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
        if !self.lookup.target.is_record()
            || candidates.len() > PAGE_OPERATION_COUNT
            || candidates.len() > 1 && page.get_row_count() > MAX_SCANNED_ROW_COUNT
            || candidates.iter().any(|candidate| candidate.position.is_none())
        {
            return self.search_by_row(page, block);
        }
        for position in candidates.iter().filter_map(|candidate| candidate.position) {
            let id = self.lookup.ids[position as usize];
            if let Some(row_index) = page.find_index(id) {
                self.hits.push((position, page.decode_record(row_index, id, block)?));
            }
        }
        Ok(())
    }

    /// The hash of stored IDs is fixed, so a caller can put a whole block into one page. A scan of
    /// that page for each ID would take quadratic time.
    fn search_by_row(&mut self, mut page: Page, block: BlockNumber) -> Result<(), DecodeError> {
        for (row_index, id) in Vec::from_iter(page.iter_ids().enumerate()) {
            let queried_id = match self.lookup.target {
                LookupTarget::Record | LookupTarget::ReleasedRecord => Some(id),
                LookupTarget::LastCommit if page.find_refusal(row_index).is_some() => None,
                _ => page.find_parent(row_index, id)?,
            };
            if let Some(queried_id) = queried_id {
                self.add_hits(queried_id, || page.decode_record(row_index, id, block))?;
            }
        }
        Ok(())
    }

    /// Searches a block without its pages.
    pub fn search_block(&mut self, decided: &DecidedBlock) {
        for record in decided.iter_records() {
            let queried_id = match self.lookup.target {
                LookupTarget::Record | LookupTarget::ReleasedRecord => Some(record.id),
                _ => record.body.get_settlement().map(|settlement| settlement.parent),
            };
            if let Some(queried_id) = queried_id {
                let get_record = || Ok::<_, Infallible>(record.to_stored_operation(decided.block));
                let Ok(()) = self.add_hits(queried_id, get_record);
            }
        }
    }

    /// Adds a record for each position of `queried_id`.
    fn add_hits<E>(
        &mut self,
        queried_id: PaymentId,
        mut get_record: impl FnMut() -> Result<StoredOperation, E>,
    ) -> Result<(), E> {
        let sorted_ids = self.sorted_ids.get_or_init(|| {
            let mut ids: Vec<_> = self.lookup.ids.iter().copied().zip(0..).collect();
            ids.sort_unstable();
            ids
        });
        let tail = &sorted_ids[sorted_ids.partition_point(|entry| entry.0 < queried_id)..];
        for &(_, position) in tail.iter().take_while(|entry| entry.0 == queried_id) {
            match self.lookup.target {
                LookupTarget::Record | LookupTarget::ReleasedRecord => {
                    self.hits.push((position, get_record()?))
                }
                target => self.settlement_hits.add_record(target, position, get_record()?),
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

#[cfg(test)]
mod tests {
    use mergeledger_types::*;

    use super::*;
    use crate::history::key::{IdHash, IndexEntry};
    use crate::{HistoryOptions, MemoryDisk, Store};

    /// Block 1 has a dense range, and block 2 the index entries of disk format 3. Each block has a
    /// commit and a refusal of each of two parents in one family.
    #[test]
    fn settlements_that_are_indexed_by_family_are_found() {
        let options =
            HistoryOptions { recent_block_count: 0, recent_file_bytes: 0, ..Default::default() };
        let (store, _) =
            Store::new(Arc::new(MemoryDisk::new(0)), options).open_shard(ShardId(0)).unwrap();
        let parents = [PaymentId(7), PaymentId(7).derive_settlement_id(PaymentId(0))];
        let mut records = Vec::new();
        for (number, window) in [(1, KeyRange::FULL), (2, KeyRange::EMPTY), (3, KeyRange::EMPTY)] {
            let block = BlockNumber(number);
            let mut decided = DecidedBlock { block, ..DecidedBlock::default() };
            for index in 0..4 {
                let key = PaymentId(u128::from(number) * 4 + index as u128);
                let Operation { id, body } =
                    Settlement::new(parents[index % 2], key, SettlementAction::Void)
                        .into_operation();
                let refusal = (index >= 2)
                    .then_some(Refusal { reason: RefusalReason::AccountFrozen, account: None });
                let (body, actor) = ((&body).into(), ActorId::NONE);
                decided.push_record(RecordView { id, body, refusal, actual_legs: None, actor });
                records.push(decided.get_stored_operation(index));
            }
            let mut encoded = MemoryBlock::encode(&decided, window);
            if number == 2 {
                let id = parents[1];
                encoded.outliers = vec![IndexEntry::new(id, IdHash::new(id), block); 4];
            }
            store.lock_state().extend_history(Some(encoded), block);
            store.flush_blocks(block).unwrap();

            let find_records = |ids: &[PaymentId], target| {
                let hits =
                    store.find_operations_in_range(Lookup { ids, target }, BlockNumber(1)..=block);
                Vec::from_iter(hits.unwrap().into_iter().map(|hit| hit.1))
            };
            let ids = Vec::from_iter(records.iter().map(|it| it.operation.id));
            assert_eq!(find_records(&ids, LookupTarget::Record), records);
            assert_eq!(find_records(&ids[..1], LookupTarget::Record), records[..1]);
            let commits = &records[records.len() - 4..][..2];
            assert_eq!(find_records(&parents, LookupTarget::LastCommit), commits);
            assert_eq!(find_records(&parents[..1], LookupTarget::LastCommit), commits[..1]);
            let mut expected = Vec::from_iter(records.iter().step_by(2).cloned());
            expected.sort_by_key(SettlementPosition::from_record);
            let range = SettlementRange { cursor: None, limit: 100 };
            assert_eq!(
                find_records(&parents[..1], LookupTarget::Settlements(range, None)),
                expected
            );
        }
    }
}

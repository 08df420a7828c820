//! The search of flushed blocks, as far as it needs no read from a file.
//!
//! Only a range, a cached filter or a cached page rules an ID out. A section that is not cached rules
//! out nothing.

use std::{cell::OnceCell, ops::RangeInclusive};

use mergeledger_types::BlockNumber;

use super::archive::screen_catalog;
use super::candidates::Candidate;
use super::files::{FileKind, ShardFiles};
use super::key::{KeyRange, get_id_key};
use super::lookup::{CandidateResolver, MemoryLookup, PageSelection};
use super::page::Page;
use super::part::{Part, StoredBlock};
use super::query::{Query, QueryList, probe_filter};
use super::segment::Segment;
use super::state::View;

/// Bounds how long one caller's repeated IDs delay the lookup of all others. A page takes about 1 µs.
pub(super) const MAX_CANDIDATE_COUNT: usize = 512;
/// Bounds the time and the memory of a list whose IDs are in the dense ranges of many blocks.
const MAX_PROBES_PER_QUERY: usize = 64;
/// A short list may use this many probes.
const MIN_PROBE_LIMIT: usize = 1 << 16;
/// Probing a run's filter for this many queries costs less than checking their range in its pages.
const MAX_SHORT_LIST_QUERY_COUNT: usize = 8;

pub(super) struct Screening<'a> {
    files: &'a ShardFiles,
    blocks: RangeInclusive<BlockNumber>,
    remaining_candidate_count: usize,
    remaining_probe_count: usize,
    /// Contains the ranges that were skipped for lack of probes.
    skipped_range: KeyRange,
    resolver: CandidateResolver<'a>,
    /// Of each query that an unsearched section may hold, possibly several times.
    positions: Vec<u32>,
}

impl<'a> Screening<'a> {
    pub fn new(
        files: &'a ShardFiles,
        blocks: RangeInclusive<BlockNumber>,
        resolver: CandidateResolver<'a>,
    ) -> Self {
        Self {
            files,
            blocks,
            remaining_candidate_count: MAX_CANDIDATE_COUNT,
            remaining_probe_count: 0,
            skipped_range: KeyRange::EMPTY,
            resolver,
            positions: Vec::new(),
        }
    }

    pub fn into_lookup(mut self) -> MemoryLookup {
        if !self.skipped_range.is_empty() {
            let ids = self.resolver.get_lookup().list_page_ids();
            let skipped = (0..)
                .zip(&*ids)
                .filter(|(_, id)| self.skipped_range.contains_key(get_id_key(**id)));
            self.positions.extend(skipped.map(|(position, _)| position));
        }
        self.resolver.into_lookup(self.positions)
    }

    pub fn screen_flushed_blocks(&mut self, view: &View, mut list: QueryList) {
        self.remaining_probe_count =
            MIN_PROBE_LIMIT.max(MAX_PROBES_PER_QUERY * list.get_queries().len());
        for range in screen_catalog(self.files, &view.catalog, &self.blocks, &mut list) {
            self.add_positions(&mut list, range);
        }
        for (group_range, segments) in view.segments.iter_groups() {
            if !list.select_range(group_range).is_empty() {
                segments.iter().for_each(|segment| self.screen_segment(segment, &mut list));
            }
        }
        let (index_range, index_list) = (list.get_bounds().to_index_range(), OnceCell::new());
        let is_short = list.get_queries().len() <= MAX_SHORT_LIST_QUERY_COUNT;
        for run in view.runs.iter().filter(|run| run.blocks.intersects_range(&self.blocks)) {
            let may_have_key = || run.may_have_key_in_range(self.files, index_range);
            if is_short || may_have_key() {
                let (list, count) =
                    (index_list.get_or_init(|| list.to_index_queries()), self.positions.len());
                run.collect_possible_positions(list, &mut self.positions);
                if is_short && self.positions.len() > count && !may_have_key() {
                    self.positions.truncate(count);
                }
            }
        }
    }

    fn screen_segment(&mut self, segment: &Segment, list: &mut QueryList) {
        if !segment.blocks.intersects_range(&self.blocks)
            || list.select_range(segment.dense_range).is_empty()
        {
            return;
        }
        let Some(parts) = segment.find_cached_parts(self.files) else {
            return self.add_positions(list, segment.dense_range);
        };
        let (_, name) = self.files.get_formatted_name(FileKind::Segment(segment.blocks));
        parts.iter().for_each(|part| self.screen_part(segment, &name, part, list));
    }

    fn screen_part(&mut self, segment: &Segment, name: &str, part: &Part, list: &mut QueryList) {
        if !part.blocks.intersects_range(&self.blocks)
            || list.select_range(part.dense_range).is_empty()
        {
            return;
        }
        let Some(directory) = segment.find_cached_directory(self.files, part) else {
            return self.add_positions(list, part.dense_range);
        };
        let mut candidates = Vec::new();
        for StoredBlock { header, body_offset } in directory.iter() {
            if !self.blocks.contains(&header.block) {
                continue;
            }
            let queries = self.select_queries(list, header.dense_range);
            if queries.is_empty() {
                continue;
            }
            let key = (segment.file_id, header.filter.add_offset(*body_offset).offset);
            let filter = self.files.cache.get_value::<Vec<u8>>(key);
            let filter: &[u8] = filter.as_ref().map_or(&[], |bytes| bytes);
            probe_filter(queries, header.dense_range, filter, |query| {
                match candidates.len() > self.remaining_candidate_count {
                    true => self.positions.push(query.position),
                    false => candidates.push(query.create_candidate(header.block)),
                }
            });
        }
        if candidates.len() > self.remaining_candidate_count {
            return self.add_candidate_positions(&candidates);
        }
        candidates.sort_unstable();
        self.search_cached_pages(name, &directory, &candidates);
    }

    fn search_cached_pages(
        &mut self,
        name: &str,
        directory: &[StoredBlock],
        candidates: &[Candidate],
    ) {
        let PageSelection { extents, candidates: groups } =
            PageSelection::new(directory, candidates);
        for (extent, (format, group)) in extents.into_iter().zip(groups) {
            let bytes = self.files.find_cached_section(name, extent);
            let page = bytes.as_ref().and_then(|bytes| Page::parse(format, bytes).ok());
            match page.map(|page| self.resolver.search_page(page, group)) {
                Some(Ok(())) => self.remaining_candidate_count -= group.len(),
                _ => self.add_candidate_positions(group),
            }
        }
    }

    /// Like [`QueryList::select_range`], but skips `range` if its queries exceed the remaining probes.
    fn select_queries<'b>(&mut self, list: &'b mut QueryList, range: KeyRange) -> &'b [Query] {
        let queries = list.select_range(range);
        let Some(probe_count) = self.remaining_probe_count.checked_sub(queries.len()) else {
            self.skipped_range.include_range(range);
            return &[];
        };
        self.remaining_probe_count = probe_count;
        queries
    }

    fn add_positions(&mut self, list: &mut QueryList, range: KeyRange) {
        probe_filter(self.select_queries(list, range), range, &[], |query| {
            self.positions.push(query.position)
        });
    }

    fn add_candidate_positions(&mut self, candidates: &[Candidate]) {
        let get_position =
            |it: &Candidate| it.position.expect("the candidate of a query has its position");
        self.positions.extend(candidates.iter().map(get_position));
    }
}

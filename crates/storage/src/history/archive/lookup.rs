//! The part of a lookup that concerns locally deleted blocks.
//!
//! It is planned from the catalog and the index, under the view. The archive is read afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use mergeledger_protocol::client::LostBlocks;
use mergeledger_types::BlockNumber;

use super::catalog::{Catalog, CatalogEntry, select_in_blocks};
use super::id_filter::IdFilter;
use super::reader::{EntryReader, EntrySource};
use crate::history::cache::FileId;
use crate::history::candidates::{Candidate, CandidateList, group_by_block};
use crate::history::files::{BlockRange, ShardFiles};
use crate::history::key::{IdHash, KeyRange};
use crate::history::lookup::{CandidateResolver, MemoryLookup, PageSelection};
use crate::history::page::Page;
use crate::history::part::StoredBlock;
use crate::history::query::{Query, QueryList, probe_filter};
use crate::history::target::LookupTarget;
use crate::{ArchiveFailure, StorageError};

/// With at most this many blocks per ID, their filters would cost more requests than they save.
const MAX_UNFILTERED_BLOCK_COUNT: usize = 3;
/// Bounds the memory of a lookup whose IDs are in the dense ranges of many entries, to 32 MiB.
const MAX_DENSE_QUERY_COUNT: usize = 1 << 20;

/// The archive reads that a lookup needs.
pub(in crate::history) struct ArchiveSearch {
    blocks: BlockRange,
    /// By the first block of the entry.
    probes: BTreeMap<BlockNumber, EntryProbe>,
    /// Over all probes.
    dense_query_count: usize,
}

#[derive(Clone)]
struct EntryProbe {
    file_id: FileId,
    entry: CatalogEntry,
    /// The queries in the entry's dense ranges.
    dense_queries: Vec<Query>,
    index_candidates: Vec<Candidate>,
    /// Replaces `dense_queries` beyond [`MAX_DENSE_QUERY_COUNT`].
    needs_all_blocks: bool,
}

impl ArchiveSearch {
    /// Fails unless the index covers `blocks`.
    pub fn new(
        catalog: &Catalog,
        blocks: &RangeInclusive<BlockNumber>,
    ) -> Result<Self, StorageError> {
        match catalog.find_unindexed_range(blocks) {
            Some(range) => Err(StorageError::IncompleteIndex { first_block: range.first }),
            None => {
                Ok(Self { blocks: blocks.into(), probes: BTreeMap::new(), dense_query_count: 0 })
            }
        }
    }

    pub fn add_dense_queries(
        &mut self,
        files: &ShardFiles,
        catalog: &Catalog,
        list: &mut QueryList,
    ) -> Result<(), StorageError> {
        for file in catalog.select_files(self.blocks) {
            if !list.select_range(file.directory.dense_range).is_empty() {
                let entries = catalog.load_entries(files, file)?;
                for entry in select_in_blocks(&entries, self.blocks, |entry| entry.blocks) {
                    let mut queries = Vec::new();
                    visit_dense_queries(&entry.dense_ranges, list, |query| queries.push(*query));
                    if !queries.is_empty()
                        && let Some(filter) = IdFilter::load(files, catalog, entry.blocks)?
                    {
                        queries.retain(|query| filter.contains_hash(query.hash));
                    }
                    if self.dense_query_count + queries.len() > MAX_DENSE_QUERY_COUNT {
                        self.get_probe(file.file_id, entry).needs_all_blocks = true;
                    } else if !queries.is_empty() {
                        self.dense_query_count += queries.len();
                        self.get_probe(file.file_id, entry).dense_queries.extend(queries);
                    }
                }
            }
        }
        Ok(())
    }

    /// `candidates` must be sorted, and be in the catalog's blocks.
    pub fn add_index_candidates(
        &mut self,
        files: &ShardFiles,
        catalog: &Catalog,
        candidates: &[Candidate],
    ) -> Result<(), StorageError> {
        for group in group_by_block(candidates) {
            let range = BlockRange::from_block(group[0].block);
            for (file_id, entry) in catalog.load_first_entries(files, range)? {
                self.get_probe(file_id, &entry).index_candidates.extend(group);
            }
        }
        Ok(())
    }

    /// Returns the local hits. Each position whose hits the archive may change is unresolved.
    pub fn into_local_lookup(self, resolver: CandidateResolver) -> MemoryLookup {
        let probes = self.probes.values().map(|probe| (probe, probe.entry.blocks));
        let positions = list_positions(probes, &resolver);
        resolver.into_lookup(positions)
    }

    /// The unresolved positions are those that a missing or corrupt object may hold. They come with
    /// the error of one such object, which is `DeclaredLost` if that applies to its blocks.
    pub fn read_operations(
        self,
        files: &ShardFiles,
        mut resolver: CandidateResolver,
    ) -> Result<(MemoryLookup, Option<StorageError>), StorageError> {
        let (mut failed_probes, mut loss) = (Vec::new(), None);
        let (mut probes, target) =
            (Vec::from_iter(self.probes.into_values()), resolver.get_lookup().target);
        if matches!(target, LookupTarget::LastCommit) {
            probes.reverse();
        }
        for probe in probes {
            if !target.is_record()
                && list_positions([(&probe, probe.entry.blocks)], &resolver).is_empty()
            {
                continue;
            }
            let source = EntrySource { files, file_id: probe.file_id, entry: &probe.entry };
            let mut range = self.blocks.intersect_range(probe.entry.blocks);
            while range.first <= range.last {
                let (prefix, result) =
                    source.read_prefix(range, |reader| probe.search_blocks(reader, &mut resolver));
                match result {
                    Err(error) if error.is_object_loss() => {
                        let mut probe = probe.clone();
                        probe.index_candidates.retain(|it| prefix.contains_block(it.block));
                        failed_probes.push((probe, prefix));
                        loss.get_or_insert(error);
                    }
                    result => result?,
                }
                range.first = prefix.last + 1;
            }
        }
        let positions = list_positions(failed_probes.iter().map(|it| (&it.0, it.1)), &resolver);
        let is_needed = |(probe, range): &&(EntryProbe, _)| {
            !list_positions([(probe, *range)], &resolver).is_empty()
        };
        if let Some((probe, range)) = failed_probes.iter().find(is_needed)
            && let source = (EntrySource { files, file_id: probe.file_id, entry: &probe.entry })
            && let Ok(Some(last_block)) = source.find_declared_loss_end(range.first)
        {
            let blocks = LostBlocks { first_block: range.first, last_block };
            let object_name = probe.entry.object.to_name().0;
            loss = Some(StorageError::Archive {
                object_name,
                failure: ArchiveFailure::DeclaredLost(blocks),
            });
        }
        let lookup = resolver.into_lookup(positions);
        let loss = loss.filter(|_| !lookup.unresolved_positions.is_empty());
        Ok((lookup, loss))
    }

    fn get_probe(&mut self, file_id: FileId, entry: &CatalogEntry) -> &mut EntryProbe {
        self.probes.entry(entry.blocks.first).or_insert_with(|| EntryProbe {
            file_id,
            entry: entry.clone(),
            dense_queries: Vec::new(),
            index_candidates: Vec::new(),
            needs_all_blocks: false,
        })
    }
}

impl EntryProbe {
    fn search_blocks(
        &self,
        reader: &EntryReader,
        resolver: &mut CandidateResolver,
    ) -> Result<(), StorageError> {
        let (blocks, mut candidates) = (reader.get_blocks(), CandidateList::default());
        for &candidate in &self.index_candidates {
            if blocks.binary_search_by_key(&candidate.block, |it| it.header.block).is_ok() {
                candidates.push_candidate(candidate);
            }
        }
        collect_dense_candidates(reader, self.dense_queries.clone(), &mut candidates)?;
        let has_unindexed_outliers = self.entry.has_unindexed_outliers || reader.is_replacement();
        for StoredBlock { header, .. } in blocks {
            if self.needs_all_blocks {
                candidates.push_candidate(Candidate::from_block(header.block));
            } else if has_unindexed_outliers && header.outlier_count > 0 {
                candidates.probe_block(header, &self.dense_queries, KeyRange::FULL, &[]);
            }
        }
        resolver.resolve_in_rounds(&candidates.into_sorted_candidates(), |resolver, candidates| {
            let pages = PageSelection::new(blocks, candidates);
            reader.visit_sections(&pages.extents, |index, page| {
                let (format, group) = pages.candidates[index];
                let result =
                    Page::parse(format, page).and_then(|page| resolver.search_page(page, group));
                result.map_err(|error| reader.name.create_corruption_error(error))
            })
        })
    }
}

/// Returns the positions whose hits can change in the blocks of one of `probes`.
fn list_positions<'a>(
    probes: impl IntoIterator<Item = (&'a EntryProbe, BlockRange)>,
    resolver: &CandidateResolver,
) -> Vec<u32> {
    let extend_range = |range: &mut BlockRange, other: BlockRange| {
        *range =
            BlockRange { first: range.first.min(other.first), last: range.last.max(other.last) }
    };
    // The blocks of the candidates without a position, by page hash. `None` matches every ID.
    let (mut positions, mut shared_blocks) = (BTreeSet::new(), BTreeMap::new());
    let mut add_candidate = |position, hash, blocks| match position {
        Some(position) if resolver.needs_blocks(position, blocks) => _ = positions.insert(position),
        Some(_) => {}
        None => extend_range(shared_blocks.entry(hash).or_insert(blocks), blocks),
    };
    for (probe, blocks) in probes {
        if probe.needs_all_blocks {
            add_candidate(None, None, blocks);
        }
        probe.dense_queries.iter().for_each(|it| add_candidate(Some(it.position), None, blocks));
        for &Candidate { block, hash, position } in &probe.index_candidates {
            add_candidate(position, hash, BlockRange::from_block(block));
        }
    }
    if !shared_blocks.is_empty() {
        for (position, &id) in (0..).zip(&*resolver.get_lookup().list_page_ids()) {
            let hashes = [None, Some(IdHash::new(id).to_page_hash())];
            let mut ranges = hashes.iter().filter_map(|hash| shared_blocks.get(hash));
            if ranges.any(|&blocks| resolver.needs_blocks(position, blocks)) {
                positions.insert(position);
            }
        }
    }
    positions.into_iter().collect()
}

/// Returns ranges that contain each query that the catalog cannot rule out without reading a file.
pub(in crate::history) fn screen_catalog(
    files: &ShardFiles,
    catalog: &Catalog,
    blocks: &RangeInclusive<BlockNumber>,
    list: &mut QueryList,
) -> Vec<KeyRange> {
    if catalog.find_unindexed_range(blocks).is_some() {
        return vec![KeyRange::FULL];
    }
    let mut ranges = Vec::new();
    for file in catalog.select_files(blocks.into()) {
        if !list.select_range(file.directory.dense_range).is_empty() {
            match catalog.find_cached_entries(files, file) {
                Some(entries) => ranges.extend(entries.iter().flat_map(|it| &it.dense_ranges)),
                None => ranges.push(file.directory.dense_range),
            }
        }
    }
    ranges
}

fn visit_dense_queries(ranges: &[KeyRange], list: &mut QueryList, mut visit: impl FnMut(&Query)) {
    for &range in ranges {
        probe_filter(list.select_range(range), range, &[], &mut visit);
    }
}

fn collect_dense_candidates(
    reader: &EntryReader,
    mut queries: Vec<Query>,
    candidates: &mut CandidateList,
) -> Result<(), StorageError> {
    queries.sort_unstable_by_key(|query| query.key);
    let select_queries = |block: &StoredBlock| {
        let range = block.header.dense_range;
        let tail = &queries[queries.partition_point(|query| query.key < range.first)..];
        &tail[..tail.partition_point(|query| query.key <= range.last)]
    };
    let matches = Vec::from_iter(
        reader.get_blocks().iter().filter(|block| !select_queries(block).is_empty()),
    );
    let probe_count: usize = matches.iter().map(|block| select_queries(block).len()).sum();
    let filters = match probe_count > MAX_UNFILTERED_BLOCK_COUNT * queries.len() {
        true => reader.load_filters(&matches)?,
        false => vec![Default::default(); matches.len()],
    };
    for (block, filter) in matches.iter().zip(filters) {
        candidates.probe_block(
            &block.header,
            select_queries(block),
            block.header.dense_range,
            &filter,
        );
    }
    Ok(())
}

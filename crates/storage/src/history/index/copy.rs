//! Copies the index of archived blocks from a sibling, so that a snapshot needs no archive.
//!
//! An index is complete only together with catalog entries, which cover the IDs that it omits. So the
//! source answers only if its entries equal the receiver's. Each page is then complete for its keys,
//! whatever the source has merged or deleted since the previous one.

use std::sync::Arc;

use mergeledger_protocol::encode;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::merge::read_next_entries;
use super::writer::ResumableRunWriter;
use crate::StorageError;
use crate::history::ShardStore;
use crate::history::archive::Catalog;
use crate::history::files::{BlockRange, ShardFiles};
use crate::history::key::IndexEntry;
use crate::history::state::View;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::history) struct IndexRequest {
    blocks: BlockRange,
    /// Of the receiver's catalog entries for `blocks`.
    catalog_hash: u128,
    first_key: u128,
}

#[derive(Serialize, Deserialize)]
pub(in crate::history) struct IndexResponse {
    request: IndexRequest,
    /// Sorted. They are all entries of the blocks with keys from `first_key` to before `next_key`.
    entries: Vec<u128>,
    /// `None` in the last response.
    next_key: Option<u128>,
}

/// The receiving side. It becomes visible and durable as one run, after the last response.
pub(in crate::history) struct IndexCopy {
    pub request: IndexRequest,
    /// Contains the requested blocks, and has no other outliers.
    unindexed_range: BlockRange,
    writer: ResumableRunWriter,
}

impl IndexCopy {
    /// Starts with the first unindexed range, if there is one.
    pub fn start_next(store: &ShardStore) -> Result<Option<Self>, StorageError> {
        store.read_view(|files, view| {
            let Some(&range) = view.catalog.unindexed_ranges.first() else { return Ok(None) };
            // The range may start in entries of this replica's own deletions, which have no outliers.
            let mut blocks: Option<BlockRange> = None;
            view.catalog.visit_entries(files, range, |entry| {
                let ranges = entry.outlier_blocks.iter().map(|it| it.intersect_range(range));
                for outlier_blocks in ranges.filter(|it| it.first <= it.last) {
                    blocks.get_or_insert(outlier_blocks).last = outlier_blocks.last;
                }
            })?;
            let Some(blocks) = blocks else { return Ok(None) };
            let catalog_hash = hash_catalog(files, &view.catalog, blocks)?;
            Ok(Some(Self {
                request: IndexRequest { blocks, catalog_hash, first_key: 0 },
                unindexed_range: range,
                writer: ResumableRunWriter::for_unknown_size(files, blocks),
            }))
        })
    }

    pub fn is_next_response(&self, response: &IndexResponse) -> bool {
        let keys = response.entries.iter().map(|&entry| IndexEntry(entry).get_key());
        let is_requested =
            |&entry| self.request.blocks.contains_block(IndexEntry(entry).get_block());
        let last_key = keys.clone().next_back().unwrap_or(self.request.first_key);
        response.request == self.request
            && [self.request.first_key].into_iter().chain(keys).is_sorted()
            && response.next_key.is_none_or(|key| key > last_key)
            && response.entries.iter().all(is_requested)
    }

    /// `response` must be the next one. Returns the copy that continues, of this range or the next.
    pub fn apply_response(
        mut self,
        store: &ShardStore,
        IndexResponse { entries, next_key, .. }: IndexResponse,
    ) -> Result<Option<Self>, StorageError> {
        let (files, entries) =
            (store.get_files(), Vec::from_iter(entries.into_iter().map(IndexEntry)));
        store.write_files(|maintenance| {
            if let Some(run) = self.writer.write_step(files, Ok((entries, next_key)))? {
                let run = match run.entry_count {
                    0 => run.remove_file(files).map(|()| None)?,
                    _ => Some(run),
                };
                let (range, mut state) = (self.unindexed_range, store.lock_state());
                state.replace_runs(range, run.map(Arc::new).into_iter().collect());
                Arc::make_mut(&mut state.view.catalog).unindexed_ranges.retain(|it| *it != range);
                maintenance.update_merge_flag(files, &mut state);
            }
            Ok(())
        })?;
        let Some(next_key) = next_key else { return Self::start_next(store) };
        self.request.first_key = next_key;
        Ok(Some(self))
    }
}

impl IndexRequest {
    /// Returns `None` if this replica's index is incomplete, or belongs to other catalog entries.
    pub fn read_response(
        self,
        files: &ShardFiles,
        view: &View,
    ) -> Result<Option<IndexResponse>, StorageError> {
        let blocks = self.blocks.first..=self.blocks.last;
        if !files.has_index
            || view.catalog.find_unindexed_range(&blocks).is_some()
            || hash_catalog(files, &view.catalog, self.blocks)? != self.catalog_hash
        {
            return Ok(None);
        }
        let runs = view.runs.iter().filter(|run| run.blocks.intersects_range(&blocks));
        let (mut entries, mut next_key) =
            read_next_entries(files, &Vec::from_iter(runs.cloned()), self.first_key)?;
        entries.retain(|entry| self.blocks.contains_block(entry.get_block()));
        let max_count = files.options.snapshot_chunk_bytes / size_of::<IndexEntry>();
        if let Some(last_key) = entries.get(max_count).map(|entry| entry.get_key()) {
            entries.truncate(entries.partition_point(|entry| entry.get_key() <= last_key));
            next_key = Some(last_key + 1);
        }
        let entries = entries.into_iter().map(|entry| entry.0).collect();
        Ok(Some(IndexResponse { request: self, entries, next_key }))
    }
}

/// Covers the fields that determine which IDs of `blocks` the index may omit.
fn hash_catalog(
    files: &ShardFiles,
    catalog: &Catalog,
    blocks: BlockRange,
) -> Result<u128, StorageError> {
    let mut hasher = Xxh3::new();
    catalog.visit_entries(files, blocks, |entry| {
        hasher.update(&encode(&(entry.blocks.intersect_range(blocks), entry.object_hash)));
        hasher.update(&encode(&(&entry.dense_ranges, entry.has_unindexed_outliers)));
    })?;
    Ok(hasher.digest128())
}

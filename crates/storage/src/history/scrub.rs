//! Verifies a shard's files against their checksums, one bounded step at a time.
//!
//! A step reads from the device, not from a cache: a cached copy would hide the corruption, and old
//! files would evict the ones that lookups need. See `journal/scrub.md`.

use std::{ops::Range, sync::atomic::Ordering};

use mergeledger_protocol::decode;
use serde::{Deserialize, Serialize};

use super::ShardStore;
use super::archive::CatalogDirectory;
use super::checkpoint::CheckpointDirectory;
use super::container::{ContainerReader, Extent};
use super::files::{BlockRange, FileKind, ShardFiles};
use super::index::{Fence, Partition};
use super::part::iter_block_sections;
use super::segment::{Segment, read_directory};
use super::state::View;
use crate::{PAGE_BYTES, StorageError};

/// The next byte to verify in a shard. The default is the start of a pass.
///
/// A pass visits the checkpoint, the index runs, the segments and the catalog. Each goes from newest
/// to oldest, so a pass ends even if history grows faster than it is verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubPosition {
    file: FileKind,
    offset: u64,
}

impl Default for ScrubPosition {
    fn default() -> Self {
        Self { file: FileKind::Checkpoint, offset: 0 }
    }
}

#[derive(Debug, Default)]
pub struct ScrubStep {
    /// `None` at the end of the shard.
    pub next_position: Option<ScrubPosition>,
    pub read_bytes: u64,
    /// The rest of a corrupt file is skipped.
    pub corrupt_file_name: Option<String>,
}

impl ShardStore {
    /// Marks those of `listed_files` that are still corrupt, and removes their list if none is.
    pub(super) fn verify_listed_files(
        &self,
        listed_files: Vec<FileKind>,
    ) -> Result<(), StorageError> {
        // The recovery has read the whole checkpoint.
        for file in listed_files.into_iter().filter(|&file| file != FileKind::Checkpoint) {
            self.run_scrub_step(ScrubPosition { file, offset: 0 }, u64::MAX)?;
        }
        if self.get_files().list_corrupt_files().is_empty() {
            self.get_files().remove_corruption_list()?;
        }
        Ok(())
    }

    /// Verifies the sections of one file that start within `byte_limit` of `position`, and the
    /// file's directory. It changes no file. If the file at `position` is gone, the next one is used.
    pub fn run_scrub_step(
        &self,
        position: ScrubPosition,
        byte_limit: u64,
    ) -> Result<ScrubStep, StorageError> {
        let has_checkpoint = self.get_checkpoint_block().is_some();
        let step = self.read_view(|files, view| {
            let current_file = match position.file {
                FileKind::Checkpoint => has_checkpoint.then_some(position.file),
                FileKind::IndexRun(range) => {
                    view.runs.iter().any(|run| run.blocks == range).then_some(position.file)
                }
                FileKind::Catalog(range) => view
                    .catalog
                    .files
                    .iter()
                    .any(|file| file.blocks == range)
                    .then_some(position.file),
                FileKind::RetainedSegment(_) | FileKind::IdFilter(_) => None,
                // The segment may have grown.
                FileKind::Segment(range) => (view.segments.get_segments_from(range.first).first())
                    .filter(|segment| segment.blocks.first == range.first)
                    .map(|segment| FileKind::Segment(segment.blocks)),
            };
            let position = current_file
                .map(|file| ScrubPosition { file, ..position })
                .or_else(|| find_next_file(view, position.file));
            let Some(ScrubPosition { file, offset }) = position else {
                return Ok(ScrubStep::default());
            };
            scrub_window(files, view, file, offset..offset.saturating_add(byte_limit))
        })?;
        if self.get_files().is_released.load(Ordering::SeqCst) {
            return Ok(ScrubStep { corrupt_file_name: None, ..step });
        }
        Ok(step)
    }
}

/// Returns the start of the file that a pass visits after `file`, which need not exist.
fn find_next_file(view: &View, file: FileKind) -> Option<ScrubPosition> {
    let find_segment_through = |block| {
        if let Some(file) = view.catalog.select_files(BlockRange::from_block(block)).first() {
            return Some(FileKind::Catalog(file.blocks));
        }
        let segment = view.segments.get_segments_from(block).first()?;
        (segment.blocks.first <= block).then_some(FileKind::Segment(segment.blocks))
    };
    let last_block = view.segments.get_last_block();
    let mut runs = view.runs.iter().rev().map(|run| run.blocks);
    let (run, segment_block) = match file {
        FileKind::RetainedSegment(_) | FileKind::IdFilter(_) => return None,
        FileKind::Checkpoint => (runs.next(), last_block),
        FileKind::IndexRun(range) => (runs.find(|&other| other < range), last_block),
        FileKind::Segment(range) | FileKind::Catalog(range) => {
            (None, range.first.saturating_sub(1).min(last_block))
        }
    };
    let file = run.map(FileKind::IndexRun).or_else(|| find_segment_through(segment_block))?;
    Some(ScrubPosition { file, offset: 0 })
}

fn scrub_window(
    files: &ShardFiles,
    view: &View,
    file: FileKind,
    window: Range<u64>,
) -> Result<ScrubStep, StorageError> {
    let file_name = files.format_name(file);
    match verify_window(files, view, file, &window) {
        Ok((read_bytes, has_more)) => {
            let next_position = has_more
                .then_some(ScrubPosition { file, offset: window.end })
                .or_else(|| find_next_file(view, file));
            Ok(ScrubStep { next_position, read_bytes, corrupt_file_name: None })
        }
        Err(error @ StorageError::Corrupt { .. }) => {
            files.record_corruption(&error);
            Ok(ScrubStep {
                next_position: find_next_file(view, file),
                read_bytes: PAGE_BYTES as u64,
                corrupt_file_name: Some(file_name),
            })
        }
        Err(error) => Err(error),
    }
}

/// Returns the bytes that were read, and whether any section can start after `window`.
fn verify_window(
    files: &ShardFiles,
    view: &View,
    file: FileKind,
    window: &Range<u64>,
) -> Result<(u64, bool), StorageError> {
    let mut reader = files.create_reader(file).without_cache();
    let mut sections = match file {
        FileKind::Checkpoint => {
            let CheckpointDirectory { chunks, tail, .. } = reader.read_directory()?;
            chunks.into_iter().chain(iter_block_sections(&tail)).collect()
        }
        FileKind::Segment(range) => {
            let segment = view.segments.find_segment(range).expect("the view has the segment");
            reader = segment.create_uncached_reader(files);
            list_segment_sections(&segment, &reader, window)?
        }
        FileKind::Catalog(_) => vec![reader.read_directory::<CatalogDirectory>()?.entries],
        FileKind::RetainedSegment(_) | FileKind::IdFilter(_) => {
            unreachable!("no pass has {file:?}")
        }
        FileKind::IndexRun(_) => list_run_sections(&reader, window)?,
    };
    let sections_end = sections.iter().map(|section| section.get_end()).max().unwrap_or(0);
    sections.retain(|section| window.contains(&section.offset));
    sections.sort_unstable_by_key(|section| (section.offset, section.length));
    reader.visit_sections(&sections, |_, _| Ok(()))?;
    let section_bytes: u64 = sections.iter().map(|section| u64::from(section.length)).sum();
    let directory_bytes = reader.get_end()?.file_bytes.saturating_sub(sections_end);
    Ok((section_bytes + directory_bytes, window.end < sections_end))
}

/// Lists all directories, but only the blocks of parts that overlap `window`.
fn list_segment_sections(
    segment: &Segment,
    reader: &ContainerReader,
    window: &Range<u64>,
) -> Result<Vec<Extent>, StorageError> {
    let mut sections = Vec::new();
    // A part's blocks lie between the previous part's directory and its own.
    let mut blocks_start = 0;
    for part in segment.read_parts(reader)? {
        if blocks_start < window.end && window.start < part.directory.offset {
            sections.extend(iter_block_sections(&read_directory(reader, &part)?));
        }
        sections.push(part.directory);
        blocks_start = part.directory.offset;
    }
    Ok(sections)
}

/// Lists all filters and fences, but only the pages of partitions that overlap `window`.
fn list_run_sections(
    reader: &ContainerReader,
    window: &Range<u64>,
) -> Result<Vec<Extent>, StorageError> {
    let mut sections = Vec::new();
    // A partition's pages lie between the previous partition's fences and its own.
    let mut pages_start = 0;
    for Partition { fences, filter, .. } in reader.read_directory::<Vec<Partition>>()? {
        if pages_start < window.end && window.start < fences.offset {
            let decoded: Vec<Fence> = decode(&reader.read_section(fences)?)
                .map_err(|error| reader.create_corruption_error(error))?;
            sections.extend(decoded.iter().map(|fence| fence.page));
        }
        sections.extend([fences, filter]);
        pages_start = fences.offset;
    }
    Ok(sections)
}

//! Writes a run, in one call or in several.

use std::sync::Arc;

use mergeledger_protocol::encode;

use super::fences::{Fence, FenceList};
use super::filter::Filter;
use super::page::PAGE_ENTRY_COUNT;
use super::run::{Partition, Run, RunSections};
use super::slices::{PageEncoder, SliceSeed};
use crate::history::container::{write_directory, write_section};
use crate::history::file_name::FileEnd;
use crate::history::files::{BlockRange, FileKind, ShardFiles};
use crate::history::key::{IndexEntry, KeyRange};
use crate::history::sort::sort_by_key;
use crate::{StorageError, atomic_file::TEMPORARY_SUFFIX, disk::SequentialWriter};

/// The size of a shard's index that is assumed for a run that is not the output of a merge. Such a
/// run is small, or soon merged.
const ASSUMED_TOTAL_ENTRY_COUNT: u64 = 1 << 22;

/// Durably creates a run of `entries`, which need not be sorted.
pub(in crate::history) fn create_run(
    files: &ShardFiles,
    blocks: BlockRange,
    mut entries: Vec<IndexEntry>,
) -> Result<Run, StorageError> {
    sort_by_key(&mut entries, |entry| entry.0);
    let memory = &files.index_memory;
    let bits_per_key = memory.choose_bits_per_key(entries.len() as u64, ASSUMED_TOTAL_ENTRY_COUNT);
    let mut builder = RunBuilder::new(blocks, bits_per_key);
    files.replace_file(FileKind::IndexRun(blocks), |writer, _| {
        builder.write_entries(files, writer, &entries)?;
        builder.finish_run(files, writer)
    })
}

/// Sorted entries, and the first key of the next step, if there is one.
pub(super) type RunStep = (Vec<IndexEntry>, Option<u128>);

/// Writes a run in steps, and holds no buffer and no file descriptor between them.
pub(super) struct ResumableRunWriter {
    builder: RunBuilder,
    written_bytes: u64,
}

impl ResumableRunWriter {
    pub fn new(blocks: BlockRange, bits_per_key: usize) -> Self {
        Self { builder: RunBuilder::new(blocks, bits_per_key), written_bytes: 0 }
    }

    pub fn for_unknown_size(files: &ShardFiles, blocks: BlockRange) -> Self {
        let entry_count = ASSUMED_TOTAL_ENTRY_COUNT;
        Self::new(blocks, files.index_memory.choose_bits_per_key(entry_count, entry_count))
    }

    pub fn get_blocks(&self) -> BlockRange {
        self.builder.blocks
    }

    /// Returns the durable run after the last step. An error, also one in `step`, removes the
    /// temporary file, and the writer must then be dropped.
    pub fn write_step(
        &mut self,
        files: &ShardFiles,
        step: Result<RunStep, StorageError>,
    ) -> Result<Option<Run>, StorageError> {
        let kind = FileKind::IndexRun(self.builder.blocks);
        let temporary_name = files.format_base_name(kind) + TEMPORARY_SUFFIX;
        match step.and_then(|step| self.append_entries(files, &temporary_name, step)) {
            Ok(None) => Ok(None),
            Ok(Some((end, run))) => {
                files.commit_temporary_file(&temporary_name, kind, end).map(|()| Some(run))
            }
            Err(error) => {
                files.disk.remove_file(&temporary_name)?;
                Err(error)
            }
        }
    }

    fn append_entries(
        &mut self,
        files: &ShardFiles,
        temporary_name: &str,
        (entries, next_key): RunStep,
    ) -> Result<Option<(FileEnd, Run)>, StorageError> {
        let mut writer = match self.written_bytes {
            0 => SequentialWriter::create(&*files.disk, temporary_name)?,
            length => SequentialWriter::resume(&*files.disk, temporary_name, length)?,
        };
        self.builder.write_entries(files, &mut writer, &entries)?;
        let finish_run = || self.builder.finish_run(files, &mut writer);
        let output = next_key.is_none().then(finish_run).transpose()?;
        self.written_bytes = writer.finish()?;
        Ok(output)
    }
}

struct RunBuilder {
    blocks: BlockRange,
    bits_per_key: usize,
    partitions: Vec<Partition>,
    /// Without them, the first lookup after a merge would wait for all of the run's filters.
    sections: RunSections,
    kept_filter_bytes: u64,
}

impl RunBuilder {
    pub fn new(blocks: BlockRange, bits_per_key: usize) -> Self {
        let (partitions, sections, kept_filter_bytes) = Default::default();
        Self { blocks, bits_per_key, partitions, sections, kept_filter_bytes }
    }

    /// `entries` must be sorted, and follow all entries that were written before.
    pub fn write_entries(
        &mut self,
        files: &ShardFiles,
        writer: &mut SequentialWriter,
        entries: &[IndexEntry],
    ) -> Result<(), StorageError> {
        let partition_count =
            entries.len().div_ceil(files.options.index_partition_entry_count.max(1));
        for chunk in entries.chunks(entries.len().div_ceil(partition_count.max(1)).max(1)) {
            let partition = self.write_partition(files, writer, chunk)?;
            self.partitions.push(partition);
        }
        Ok(())
    }

    pub fn finish_run(
        &mut self,
        files: &ShardFiles,
        writer: &mut SequentialWriter,
    ) -> Result<(FileEnd, Run), StorageError> {
        let base_name = files.format_base_name(FileKind::IndexRun(self.blocks));
        let end = write_directory(writer, &base_name, &self.partitions)?;
        let (partitions, sections) =
            (std::mem::take(&mut self.partitions), std::mem::take(&mut self.sections));
        Ok((end, Run::new(files, self.blocks, end.file_bytes, partitions, sections)))
    }

    fn write_partition(
        &mut self,
        files: &ShardFiles,
        writer: &mut SequentialWriter,
        entries: &[IndexEntry],
    ) -> Result<Partition, StorageError> {
        let filter = Filter::build(entries.iter().map(|entry| entry.get_hash()), self.bits_per_key);
        let mut fences = Vec::with_capacity(entries.len().div_ceil(PAGE_ENTRY_COUNT));
        let (mut encoder, seed) =
            (PageEncoder::default(), SliceSeed::new(files.shard, self.blocks));
        for page_entries in entries.chunks(PAGE_ENTRY_COUNT) {
            let page = encoder.encode_page(page_entries, seed, writer.get_offset());
            fences.push(Fence {
                keys: get_key_range(page_entries),
                page: write_section(writer, page)?,
            });
        }
        let partition = Partition {
            keys: get_key_range(entries),
            entry_count: entries.len() as u32,
            fences: write_section(writer, &encode(&fences))?,
            filter: write_section(writer, &filter.encode())?,
        };
        let fences = FenceList::new(&fences).expect("the pages were written consecutively");
        self.keep_sections(files, &partition, fences, filter);
        Ok(partition)
    }

    fn keep_sections(
        &mut self,
        files: &ShardFiles,
        partition: &Partition,
        fences: FenceList,
        filter: Filter,
    ) {
        let memory = &files.index_memory;
        let reservation = memory.reserve_bytes(partition.get_fence_bytes());
        self.sections.fences.push_section(Some(Arc::new(fences)).zip(reservation));
        let is_kept = self.kept_filter_bytes == 0
            || self.kept_filter_bytes < memory.get_shard_bytes() && memory.has_spare_capacity();
        let reservation = is_kept.then(|| memory.reserve_bytes(partition.get_filter_bytes()));
        self.kept_filter_bytes += if is_kept { partition.get_filter_bytes() } else { 0 };
        self.sections.filters.push_section(Some(filter).zip(reservation.flatten()));
    }
}

fn get_key_range(sorted_entries: &[IndexEntry]) -> KeyRange {
    KeyRange {
        first: sorted_entries[0].get_key(),
        last: sorted_entries[sorted_entries.len() - 1].get_key(),
    }
}

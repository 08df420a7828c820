//! A part of a segment: the blocks of one flush, followed by their directory.
//!
//! A lookup reads the directories of only those parts that its IDs or blocks select.

use std::sync::Arc;

use mergeledger_protocol::encode;
use mergeledger_types::BlockNumber;
use serde::{Deserialize, Serialize};

use super::block::{BlockHeader, EncodedBlock, MemoryBlock, count_items_through};
use super::cache::CacheValue;
use super::container::{ContainerReader, Extent, write_section};
use super::files::BlockRange;
use super::key::KeyRange;
use crate::{StorageError, disk::SequentialWriter};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Part {
    pub blocks: BlockRange,
    /// Contains the dense ranges of all its blocks.
    pub dense_range: KeyRange,
    pub has_outliers: bool,
    pub directory: Extent,
}

impl Part {
    pub fn new(blocks: BlockRange, directory: &BlockDirectory, extent: Extent) -> Self {
        let mut dense_range = KeyRange::EMPTY;
        directory.iter().for_each(|block| dense_range.include_range(block.header.dense_range));
        let has_outliers = directory.iter().any(|block| block.header.outlier_count > 0);
        Self { blocks, dense_range, has_outliers, directory: extent }
    }

    /// `blocks` must be all non-empty blocks of `range`.
    pub fn write<'a>(
        writer: &mut SequentialWriter,
        range: BlockRange,
        blocks: impl IntoIterator<Item = &'a EncodedBlock>,
    ) -> Result<Self, StorageError> {
        let directory = write_encoded_blocks(writer, blocks)?;
        Ok(Self::new(range, &directory, write_section(writer, &encode(&directory))?))
    }
}

/// A block whose body is in a file.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredBlock {
    pub header: BlockHeader,
    pub body_offset: u64,
}

impl StoredBlock {
    /// Returns whether the block is in `range`, and has pages that end within `file_bytes`.
    pub fn is_within_bounds(&self, range: BlockRange, file_bytes: u64) -> bool {
        let BlockHeader { block, filter, pages, .. } = &self.header;
        let is_in_file =
            |extent: &Extent| self.body_offset.saturating_add(extent.get_end()) <= file_bytes;
        range.contains_block(*block)
            && !pages.is_empty()
            && pages.iter().chain([filter]).all(is_in_file)
    }

    pub fn read_block(&self, reader: &ContainerReader) -> Result<EncodedBlock, StorageError> {
        let body = reader.read_span(self.body_offset, self.header.get_body_bytes())?;
        let block = EncodedBlock { header: self.header.clone(), body: body.into() };
        block.verify_body().map_err(|error| reader.create_corruption_error(error))?;
        Ok(block)
    }
}

/// In ascending block order.
pub(super) type BlockDirectory = Vec<StoredBlock>;

pub(super) fn find_stored_block(
    directory: &[StoredBlock],
    block: BlockNumber,
) -> Option<&StoredBlock> {
    let count = count_items_through(directory, block, |stored| stored.header.block);
    directory[..count].last().filter(|stored| stored.header.block == block)
}

pub(super) fn iter_block_sections(directory: &[StoredBlock]) -> impl Iterator<Item = Extent> {
    directory.iter().flat_map(|block| {
        let sections = [&block.header.filter].into_iter().chain(&block.header.pages);
        sections.map(|section| section.add_offset(block.body_offset))
    })
}

impl CacheValue for BlockDirectory {
    fn get_memory_bytes(&self) -> usize {
        let page_count: usize = self.iter().map(|block| block.header.pages.capacity()).sum();
        self.capacity() * size_of::<StoredBlock>() + page_count * size_of::<Extent>()
    }
}

pub(super) fn write_blocks(
    writer: &mut SequentialWriter,
    blocks: &[Arc<MemoryBlock>],
) -> Result<BlockDirectory, StorageError> {
    write_encoded_blocks(writer, blocks.iter().map(|block| &block.encoded))
}

fn write_encoded_blocks<'a>(
    writer: &mut SequentialWriter,
    blocks: impl IntoIterator<Item = &'a EncodedBlock>,
) -> Result<BlockDirectory, StorageError> {
    let write_block = |block: &EncodedBlock| {
        let body_offset = writer.get_offset();
        writer.append_shared_bytes(&block.body)?;
        Ok(StoredBlock { header: block.header.clone(), body_offset })
    };
    blocks.into_iter().map(write_block).collect()
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{Body, DecidedBlock, Operation, PaymentId};

    use super::*;

    #[test]
    fn block_without_pages_or_outside_the_file_is_out_of_bounds() {
        let mut decided = DecidedBlock { block: BlockNumber(1), ..DecidedBlock::default() };
        decided.operations.push_operation(Operation { id: PaymentId(1), body: Body::Cancel });
        let header = MemoryBlock::encode(&decided, KeyRange::EMPTY).encoded.header;
        let (range, file_bytes) =
            (BlockRange { first: header.block, last: header.block }, header.get_body_bytes());
        let is_within_bounds = |header, body_offset| {
            StoredBlock { header, body_offset }.is_within_bounds(range, file_bytes)
        };
        assert!(is_within_bounds(header.clone(), 0));
        assert!(!is_within_bounds(header.clone(), u64::MAX));
        assert!(!is_within_bounds(BlockHeader { block: BlockNumber(2), ..header.clone() }, 0));
        assert!(!is_within_bounds(BlockHeader { pages: Vec::new(), ..header }, 0));
    }
}

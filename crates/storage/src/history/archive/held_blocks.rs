//! The blocks with which a replica can repair the archive.
//!
//! Besides its history, those are its detached and its *retained* segments. A segment is retained if
//! a sibling's catalog has superseded it. No lookup reads it, and only a [`deletion`](super::deletion)
//! removes it.

use mergeledger_types::BlockNumber;

use crate::StorageError;
use crate::history::ShardStore;
use crate::history::export::{
    BlockSequence, estimate_transfer_bytes, read_encoded_blocks, read_intact_prefix,
};
use crate::history::files::{BlockRange, ShardFiles};
use crate::history::segment::Segment;
use crate::history::state::{HistoryState, View};

/// A consistent copy of the state. The view's lease keeps the files of its segments.
struct HeldBlocks {
    view: View,
    /// The retained and the detached ones. They may overlap.
    other_segments: Vec<Segment>,
}

impl HeldBlocks {
    fn new(state: &HistoryState) -> Self {
        let other_segments = [&state.retained_segments[..], &state.detached_segments].concat();
        Self { view: state.view.clone(), other_segments }
    }

    fn find_next_block(&self, block: BlockNumber) -> Option<BlockNumber> {
        let history = BlockRange {
            first: self.view.catalog.get_last_block() + 1,
            last: self.view.last_block,
        };
        let ranges = self.other_segments.iter().map(|segment| segment.blocks).chain([history]);
        ranges.filter_map(|it| Some(it.first.max(block)).filter(|&first| first <= it.last)).min()
    }

    /// Returns a non-empty prefix of `range` from one segment or from memory, if there is one.
    fn read_prefix(
        &self,
        files: &ShardFiles,
        range: BlockRange,
        byte_limit: u64,
    ) -> Result<Option<BlockSequence>, StorageError> {
        let view = &self.view;
        if (view.segments.get_last_block() + 1..=view.last_block).contains(&range.first) {
            let prefix =
                read_encoded_blocks(files, view, range, byte_limit, estimate_transfer_bytes);
            return Ok(prefix?.map(|(blocks, last)| BlockSequence {
                range: BlockRange { last, ..range },
                blocks,
            }));
        }
        let attached = view.segments.get_segments_from(range.first).first();
        let segments = attached.into_iter().chain(&self.other_segments);
        for segment in segments.filter(|segment| segment.blocks.contains_block(range.first)) {
            let prefix =
                files.skip_corruption(read_intact_prefix(files, segment, range, byte_limit))?;
            if prefix.as_ref().is_some_and(|prefix| prefix.range.last >= range.first) {
                return Ok(prefix);
            }
        }
        Ok(None)
    }
}

impl ShardStore {
    /// Returns the first block from `block` on that this replica has a copy of.
    pub fn find_next_held_block(&self, block: BlockNumber) -> Option<BlockNumber> {
        HeldBlocks::new(&self.lock_state()).find_next_block(block)
    }

    /// Returns the first consecutive blocks of `range` that are intact here, up to about `byte_limit`.
    pub(in crate::history) fn read_held_blocks(
        &self,
        mut range: BlockRange,
        mut byte_limit: u64,
    ) -> Result<Option<BlockSequence>, StorageError> {
        self.read_view(|files, _| {
            let held = HeldBlocks::new(&self.lock_state());
            let mut result: Option<BlockSequence> = None;
            while range.first <= range.last && byte_limit > 0 {
                let Some(prefix) = held.read_prefix(files, range, byte_limit)? else {
                    match held.find_next_block(range.first + 1).filter(|_| result.is_none()) {
                        Some(block) => range.first = block,
                        None => break,
                    }
                    continue;
                };
                let sizes = prefix.blocks.iter().map(|it| estimate_transfer_bytes(&it.header));
                byte_limit = byte_limit.saturating_sub(sizes.sum());
                let sequence = result.get_or_insert(BlockSequence { range, blocks: Vec::new() });
                sequence.blocks.extend(prefix.blocks);
                (sequence.range.last, range.first) = (prefix.range.last, prefix.range.last + 1);
            }
            Ok(result)
        })
    }
}

//! Reads verified links again, because corruption that keeps an object's version changes no listing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use mergeledger_storage::{ChainCursor, ChainWalker, StorageError};
use mergeledger_types::BlockNumber;

use super::chain::Span;
use super::verifier::VersionVerifier;

/// The links of one shard that remain to be read whole.
#[derive(Default)]
pub(super) struct UnreadLinks {
    /// Each of the links starts in this range.
    blocks: Range<BlockNumber>,
    /// The start of a link, at most that of the first unread one.
    cursor: ChainCursor,
    pub read_link_count: u64,
}

impl UnreadLinks {
    pub fn new(blocks: Range<BlockNumber>) -> Self {
        Self { blocks, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// Reads the links within `spans`, until a corrupt one, or the first that ends after `deadline`.
    /// Returns whether it has found a corrupt one, which stays unread, and is marked in its span.
    pub fn read_links(
        &mut self,
        (walker, verifier): (&ChainWalker, &VersionVerifier),
        spans: &mut [Span],
        deadline: Option<Instant>,
    ) -> Result<bool, StorageError> {
        for span in spans {
            let end_block = span.end.get_next_block();
            if (self.cursor.get_next_block() + 1..=self.blocks.start).contains(&end_block) {
                self.cursor = span.end;
            }
            while self.cursor.get_next_block() < end_block.min(self.blocks.end) {
                match self.read_next_link(walker, verifier) {
                    Err(error) if error.is_object_loss() => {
                        // The repair may move the links' boundaries, so the cursor is discarded.
                        span.corrupt_block =
                            Some(std::mem::take(&mut self.cursor).get_next_block());
                        return Ok(true);
                    }
                    result => result?,
                }
                if deadline.is_some_and(|deadline| deadline <= Instant::now()) {
                    return Ok(false);
                }
            }
        }
        self.blocks.start = self.blocks.end;
        Ok(false)
    }

    fn read_next_link(
        &mut self,
        walker: &ChainWalker,
        verifier: &VersionVerifier,
    ) -> Result<(), StorageError> {
        // A listed object need not be a link, so only the directories lead to the first one.
        if self.cursor.get_next_block() < self.blocks.start {
            return walker.read_next_header(&mut self.cursor, &mut BTreeMap::new()).map(drop);
        }
        let object = walker.read_next_object(&mut self.cursor)?;
        verifier.wait_for_transfer(object.map_or(0, |(_, object)| object.count_body_bytes()));
        self.blocks.start = self.cursor.get_next_block();
        self.read_link_count += 1;
        Ok(())
    }
}

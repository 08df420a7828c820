//! Decides through which block a store equals the ledger.
//!
//! Each block is stored with a checksum that was computed from the feed. An *audit* hashes all stored
//! rows, and the *checkpoint* is the last block before the first mismatch. Stored rows after the
//! checkpoint count only once they have been compared with the feed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use mergeledger_types::{BlockNumber, DecidedBlock, Lineage};

use crate::batch::{BlockSummary, IndexBatch};
use crate::checksum::{LOST_BLOCK_HASHES, TableHashes, compute_checksum};
use crate::gaps::Gaps;
use crate::store::{Store, StoreError, StoredBlocks};

const MAX_BLOCK: BlockNumber = BlockNumber(u64::MAX);
const MAX_LOST_BATCH_BLOCK_COUNT: usize = 1 << 16;

pub struct IndexWriter {
    store: Arc<dyn Store>,
    lineage: Lineage,
    /// `None` while an audit is due.
    state: Option<WriterState>,
}

struct WriterState {
    checkpoint: BlockNumber,
    /// A lost block counts as non-empty.
    last_non_empty_block: BlockNumber,
    gaps: Gaps,
    /// All blocks after a written one are written too, because a store may derive values from earlier rows.
    has_written_rows: bool,
    window: HashWindow,
}

/// All stored blocks of `range`.
struct HashWindow {
    range: RangeInclusive<BlockNumber>,
    blocks: StoredBlocks,
}

impl HashWindow {
    fn load(store: &dyn Store, first: BlockNumber, last: BlockNumber) -> Result<Self, StoreError> {
        let (blocks, last) = store.hash_blocks(first, last)?;
        Ok(Self { range: first..=last, blocks })
    }

    /// Visits the stored blocks of `range`. It moves the window, at most through `max_block`.
    fn visit_blocks(
        &mut self,
        store: &dyn Store,
        range: RangeInclusive<BlockNumber>,
        max_block: BlockNumber,
        mut visit: impl FnMut(BlockNumber, TableHashes),
    ) -> Result<(), StoreError> {
        let (mut first, last) = range.into_inner();
        while first <= last {
            if !self.range.contains(&first) {
                *self = Self::load(store, first, max_block)?;
            }
            self.blocks
                .range(first..=last)
                .for_each(|(&block, stored)| visit(block, stored.hashes));
            first = last.min(*self.range.end()) + 1;
        }
        Ok(())
    }
}

impl IndexWriter {
    pub fn new(store: Arc<dyn Store>, lineage: Lineage) -> Self {
        Self { store, lineage, state: None }
    }

    /// Runs an audit if one is due. It precedes the first write, and the write after any error.
    pub fn load_checkpoint(&mut self) -> Result<BlockNumber, StoreError> {
        let state = match self.state.take().filter(|_| self.store.check_integrity().is_ok()) {
            Some(state) => state,
            None => self.run_audit()?,
        };
        Ok(self.state.insert(state).checkpoint)
    }

    fn run_audit(&self) -> Result<WriterState, StoreError> {
        self.store.prepare_audit(self.lineage)?;
        let (mut checkpoint, mut first) = (BlockNumber(0), BlockNumber(0));
        let mut gaps = Gaps::default();
        loop {
            let mut window = HashWindow::load(&*self.store, first, MAX_BLOCK)?;
            while let Some(entry) = window.blocks.first_entry() {
                let has_hashes =
                    |hashes| entry.get().checksum == compute_checksum(checkpoint, hashes);
                if has_hashes(LOST_BLOCK_HASHES) {
                    gaps.add_block(checkpoint, *entry.key());
                } else if !has_hashes(entry.get().hashes) {
                    break;
                }
                checkpoint = entry.remove_entry().0;
            }
            if !window.blocks.is_empty() {
                tracing::info!(%checkpoint, "comparing the rows after the checkpoint with the feed");
            } else if *window.range.end() < MAX_BLOCK {
                first = *window.range.end() + 1;
                continue;
            }
            let last_non_empty_block = checkpoint;
            return Ok(WriterState {
                checkpoint,
                last_non_empty_block,
                gaps,
                has_written_rows: false,
                window,
            });
        }
    }

    pub(crate) fn get_gaps(&self) -> Gaps {
        self.state.as_ref().map(|state| state.gaps.clone()).unwrap_or_default()
    }

    /// Records the blocks after the checkpoint and through `last_block` as lost. It deletes no row.
    pub(crate) fn append_lost_blocks(&mut self, last_block: BlockNumber) -> Result<(), StoreError> {
        let state = self.state.as_mut().expect("the checkpoint is loaded");
        while state.checkpoint < last_block {
            let mut batch = IndexBatch::new(self.lineage, Vec::new());
            let mut previous_block = state.last_non_empty_block;
            for block in (state.checkpoint.0 + 1..=last_block.0).take(MAX_LOST_BATCH_BLOCK_COUNT) {
                let mut summary = BlockSummary::default();
                (summary.block, summary.hashes) = (BlockNumber(block), LOST_BLOCK_HASHES);
                summary.previous_block = std::mem::replace(&mut previous_block, summary.block);
                batch.blocks.push(summary);
            }
            batch.remove_stored_rows(batch.blocks.len());
            self.store.write_batch(&mut batch)?;
            for summary in &batch.blocks {
                state.gaps.add_block(summary.previous_block, summary.block);
            }
            (state.checkpoint, state.last_non_empty_block) = (previous_block, previous_block);
        }
        Ok(())
    }

    /// `parts` are those of the feed after the checkpoint and through `last_block`, the next checkpoint.
    pub fn append_blocks(
        &mut self,
        parts: Vec<DecidedBlock>,
        last_block: BlockNumber,
    ) -> Result<(), StoreError> {
        let (store, state) = (&*self.store, self.state.as_mut().expect("the checkpoint is loaded"));
        let mut batch = IndexBatch::new(self.lineage, parts);
        batch.hash_blocks(state.last_non_empty_block);

        // A conflict is a table with some, but not exactly, the block's rows.
        let (mut equal_count, mut conflicts) = (0, None);
        let range = state.checkpoint + 1..=last_block;
        state.window.visit_blocks(store, range, MAX_BLOCK, |block, hashes| {
            let next_summary = batch.blocks.get(equal_count);
            equal_count += usize::from(next_summary.is_some_and(|next| next.hashes == hashes));
            let mut pairs = std::iter::zip(hashes, batch.get_hashes(block));
            if pairs.any(|(actual, expected)| actual != 0 && actual != expected) {
                conflicts.get_or_insert((block, block)).1 = block;
            }
        })?;
        if !state.has_written_rows {
            batch.remove_stored_rows(equal_count);
            state.has_written_rows = equal_count < batch.blocks.len();
        }
        if !batch.blocks.is_empty() {
            store.write_batch(&mut batch)?;
        }

        // A write replaces rows, but removes none.
        let mut differing_block = None;
        if let Some((first, last)) = conflicts {
            let mut window = HashWindow::load(store, first, last)?;
            window.visit_blocks(store, first..=last, last, |block, hashes| {
                if hashes != batch.get_hashes(block) {
                    differing_block.get_or_insert(block);
                }
            })?;
        }
        store.check_integrity()?;
        if let Some(block) = differing_block {
            return Err(StoreError::ForeignRows(block));
        }
        state.checkpoint = last_block;
        if let Some(summary) = batch.blocks.last() {
            state.last_non_empty_block = summary.block;
        }
        Ok(())
    }
}

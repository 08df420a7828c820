//! Encodes the [checkpoint](crate::state) of one block in pages, while later blocks execute.
//!
//! Only the copy of a page needs the ledger, and before-images undo the later blocks in it. So a
//! checkpoint delays a block by one page of accounts, or by the copy of the open holds.

use std::sync::{Arc, Weak};

use mergeledger_protocol::encode_into;
use mergeledger_types::BlockNumber;

use crate::holds::HoldCopy;
use crate::state::LedgerState;
use crate::table::{AccountChunk, AccountIndex, AccountTable, CHUNK_ACCOUNT_COUNT, split_chunks};
use crate::versions::{BeforeImage, list_earlier_accounts};

/// The copy of a page stays in the second-level cache.
const PAGE_CHUNK_COUNT: usize = 4;
const TYPICAL_ACCOUNT_BYTES: usize = 24;

/// See [`crate::ShardLedger::start_checkpoint`].
pub struct CheckpointEncoder {
    /// The ledger keeps this block readable for as long as the encoder exists.
    block: Arc<BlockNumber>,
    output: Vec<u8>,
    account_count: AccountIndex,
    copied_count: AccountIndex,
    chunks: [AccountChunk; PAGE_CHUNK_COUNT],
    /// The first of `chunks`, which are copied and not encoded yet.
    pending_chunk_count: usize,
    has_periods: bool,
    timestamp_micros: u64,
    holds: HoldCopy,
}

impl CheckpointEncoder {
    pub(crate) fn new(state: &LedgerState, mut output: Vec<u8>) -> Self {
        let &LedgerState { block, account_count, timestamp_micros, .. } = state;
        output.reserve(account_count as usize * TYPICAL_ACCOUNT_BYTES);
        state.encode_header(&mut output);
        encode_into(&(account_count as usize), &mut output);
        Self {
            block: Arc::new(block),
            output,
            account_count,
            copied_count: 0,
            chunks: Default::default(),
            pending_chunk_count: 0,
            has_periods: false,
            timestamp_micros,
            holds: state.holds.copy_holds(),
        }
    }

    pub(crate) fn create_pin(&self) -> Weak<BlockNumber> {
        Arc::downgrade(&self.block)
    }

    pub fn get_block(&self) -> BlockNumber {
        *self.block
    }

    /// `later_images` are those of all blocks after the encoder's. Returns false if no page is left.
    pub(crate) fn copy_page<'a>(
        &mut self,
        table: &AccountTable,
        later_images: impl DoubleEndedIterator<Item = &'a BeforeImage>,
    ) -> bool {
        assert_eq!(self.pending_chunk_count, 0, "the previous page is not encoded");
        let page_end = self.copied_count + (PAGE_CHUNK_COUNT * CHUNK_ACCOUNT_COUNT) as AccountIndex;
        let indices = self.copied_count..page_end.min(self.account_count);
        let replacements = list_earlier_accounts(table, later_images, indices.clone());
        let mut replacements = &replacements[..];
        self.copied_count = indices.end;
        for (indices, chunk) in split_chunks(indices).zip(&mut self.chunks) {
            table.copy_chunk(indices, &mut replacements, chunk);
            self.pending_chunk_count += 1;
        }
        self.pending_chunk_count > 0
    }

    /// Must follow each copy of a page.
    pub fn encode_page(&mut self) {
        for chunk in &self.chunks[..std::mem::take(&mut self.pending_chunk_count)] {
            self.has_periods = self.has_periods || chunk.has_periods();
            chunk.encode(&mut self.output);
        }
    }

    /// # Panics
    /// If a page is left.
    pub fn finish_checkpoint(mut self) -> Vec<u8> {
        assert!(
            self.copied_count == self.account_count && self.pending_chunk_count == 0,
            "the checkpoint of block {} lacks accounts",
            self.block
        );
        if self.has_periods {
            encode_into(&self.timestamp_micros, &mut self.output);
        }
        self.holds.encode_holds(&mut self.output);
        self.output
    }
}

//! Verifies logged blocks before they are applied, so that a wrong copy never reaches the ledger.
//!
//! Effects state their own digest and their predecessor's. So a committed digest proves all logged
//! blocks before it, once the log has no gap up to it. Those blocks are *linked*.

use mergeledger_types::BlockNumber;

use super::committed_digests::CommittedDigests;
use crate::log::{BlockOrigin, ShardLog};
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

#[derive(Default)]
pub(super) struct ChainCheck {
    /// The unfinished blocks through this one lead to a committed digest.
    linked_block: BlockNumber,
    /// The log had every unfinished block through this one.
    logged_block: BlockNumber,
    /// See [`CommittedDigests::find_unchecked_block`].
    unchecked_block: Option<BlockNumber>,
}

pub(super) enum ChainState {
    Linked,
    /// The log lacks this block, which precedes the next committed digest.
    Gap(BlockNumber),
    /// The logged effects of this block are not the committed ones.
    Mismatch(BlockNumber, BlockOrigin),
}

impl ChainCheck {
    pub fn link_blocks(
        &mut self,
        finished_block: BlockNumber,
        digests: &CommittedDigests,
        log: &ShardLog,
    ) -> ChainState {
        self.unchecked_block = digests.find_unchecked_block();
        while let Some((last_block, digest)) =
            digests.find_digest_after(self.linked_block.max(finished_block))
        {
            let base_block = self.linked_block.max(finished_block);
            self.logged_block = self.logged_block.max(base_block);
            while self.logged_block < last_block {
                if !log.has_block(self.logged_block + 1) {
                    return ChainState::Gap(self.logged_block + 1);
                }
                self.logged_block = self.logged_block + 1;
            }
            let mut expected_digest = digest.effects;
            for block in (base_block.0 + 1..=last_block.0).rev().map(BlockNumber) {
                match log.find_link(block) {
                    Some((link, _)) if link.digest == expected_digest => {
                        expected_digest = link.previous_digest
                    }
                    Some((_, origin)) => return ChainState::Mismatch(block, origin),
                    None => {
                        self.unlink_blocks_from(base_block + 1);
                        return ChainState::Gap(block);
                    }
                }
            }
            self.linked_block = last_block;
        }
        ChainState::Linked
    }

    /// Must accompany each new copy of `block` in the log.
    pub fn unlink_blocks_from(&mut self, block: BlockNumber) {
        self.linked_block = self.linked_block.min(block.saturating_sub(1));
        self.logged_block = self.logged_block.min(block.saturating_sub(1));
    }

    pub fn is_linked(&self, block: BlockNumber) -> bool {
        block <= self.linked_block
    }

    /// A block that this node has executed need not wait: if it is wrong, the node exits anyway.
    pub fn can_apply_block(&self, block: BlockNumber, log: &ShardLog) -> bool {
        #[cfg(feature = "planted-bugs")]
        if is_planted(PlantedBug::UnlinkedCopyIsApplied) {
            return true;
        }
        self.is_linked(block)
            || Some(block) <= self.unchecked_block
            || matches!(log.find_link(block), Some((_, BlockOrigin::Executed)))
    }
}

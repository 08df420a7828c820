//! Copies the actors that release 0.5.0 omitted from a block on this replica, but not on a sibling.

use std::sync::Arc;

use mergeledger_types::{ActorId, BlockNumber, DecidedBlock, SettlementAction};

use super::ShardStore;
use super::block::MemoryBlock;
use super::files::BlockRange;
use super::snapshot::{decode_block_response, encode_block_request};
use crate::StorageError;

impl ShardStore {
    /// Searches about `operation_limit` local operations from `first_block` on. Returns the block through
    /// which all have an actor. If the next one lacks any, also returns a request for it to the siblings.
    pub fn find_missing_actors(
        &self,
        first_block: BlockNumber,
        last_block: BlockNumber,
        operation_limit: usize,
    ) -> Result<(BlockNumber, Option<Vec<u8>>), StorageError> {
        let first_local_block = self.get_first_local_block();
        if first_block < first_local_block {
            return Ok((first_local_block.saturating_sub(1), None));
        }
        let (blocks, covered_block) = self.read_blocks(first_block, last_block, operation_limit)?;
        Ok(blocks.iter().find(|it| lacks_actor(it)).map_or((covered_block, None), |decided| {
            let range = BlockRange::from_block(decided.block);
            let request = encode_block_request(self.get_files().shard, range);
            (decided.block.saturating_sub(1), Some(request))
        }))
    }

    /// Adds the actors that a sibling's `response` has for `block`, if their copies are otherwise equal.
    /// `block` must be at most the watermark. Returns false if the request must be repeated.
    pub fn copy_actors(&self, block: BlockNumber, response: &[u8]) -> Result<bool, StorageError> {
        let sequence = decode_block_response(self.get_files().shard, response);
        let Some(blocks) = sequence.and_then(|it| it.load_blocks(block)) else { return Ok(false) };
        let other = blocks.iter().find(|it| it.get_block() == block);
        let other = other.and_then(|it| it.encoded.decode_operations().ok());
        let own = self.read_blocks(block, block, usize::MAX)?.0.pop();
        let merge_copies = |(own, other): (DecidedBlock, DecidedBlock)| {
            own.merge_actors(&other).filter(|merged| *merged != own)
        };
        let Some(merged) = own.zip(other).and_then(merge_copies) else { return Ok(true) };
        self.replace_block(&merged)?;
        Ok(self.read_blocks(block, block, usize::MAX)?.0 == [merged])
    }

    /// Changes nothing if the block's segment is corrupt, deleted, or grows meanwhile.
    fn replace_block(&self, decided: &DecidedBlock) -> Result<(), StorageError> {
        self.flush_blocks(decided.block)?;
        let segment = self.lock_state().find_segment_of_block(decided.block);
        let Some(range) = segment.map(|segment| segment.blocks) else { return Ok(()) };
        let sequence = self.read_intact_blocks(range, u64::MAX)?.filter(|it| it.range == range);
        let Some(blocks) = sequence.and_then(|it| it.load_blocks(range.first)) else {
            return Ok(());
        };
        // With the same dense range, the index stays complete.
        let replace = |own: MemoryBlock| match own.get_block() == decided.block {
            true => Arc::new(MemoryBlock::encode(decided, own.encoded.header.dense_range)),
            false => Arc::new(own),
        };
        self.replace_segment(range, &Vec::from_iter(blocks.into_iter().map(replace)))?;
        self.write_files(|_| {
            self.lock_state().view.retained = Default::default();
            Ok(())
        })
    }
}

/// Only an expiry has no caller.
fn lacks_actor(decided: &DecidedBlock) -> bool {
    decided.iter_records().any(|record| {
        record.actor == ActorId::NONE
            && record.body.get_settlement().is_none_or(|it| it.action != SettlementAction::Expire)
    })
}

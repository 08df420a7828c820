//! One shard's section of a tail object: a block range in the encoding of history.

use std::ops::RangeInclusive;

use mergeledger_protocol::{DecodeError, decode, encode};
use mergeledger_types::{BlockNumber, DecidedBlock};

use super::ShardStore;
use super::block::EncodedBlock;
use super::files::BlockRange;
use crate::StorageError;

impl ShardStore {
    /// Encodes a prefix of `blocks` that ends at about `byte_limit`, and returns its last block too.
    /// Returns `None` if this replica cannot read the first block.
    pub fn encode_tail_section(
        &self,
        blocks: RangeInclusive<BlockNumber>,
        byte_limit: u64,
    ) -> Result<Option<(Vec<u8>, BlockNumber)>, StorageError> {
        let (first, last) = blocks.into_inner();
        assert!(BlockNumber(0) < first && first <= last, "invalid block range {first} to {last}");
        let sequence = self.read_intact_blocks(BlockRange { first, last }, byte_limit)?;
        Ok(sequence.map(|sequence| (encode(&sequence.blocks), sequence.range.last)))
    }
}

/// Returns the non-empty blocks, as [`ShardStore::read_blocks`] does.
pub fn decode_tail_section(bytes: &[u8]) -> Result<Vec<DecidedBlock>, DecodeError> {
    let blocks: Vec<EncodedBlock> = decode(bytes)?;
    blocks
        .iter()
        .map(|block| block.verify_body().and_then(|()| block.decode_operations()))
        .collect()
}

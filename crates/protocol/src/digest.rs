//! The value by which replicas and the sequencer compare a shard's content at one block.

use serde::{Deserialize, Serialize};

/// Detects faults, not forgeries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardDigest {
    /// The chained hash of the operations and effects of all blocks.
    #[serde(with = "postcard::fixint::le")]
    pub effects: u64,
    /// The checksum of the accounts, the supply and the deferred queue, computed from memory.
    #[serde(with = "postcard::fixint::le")]
    pub state: u64,
}

//! The order in which an owner grants demands: by age, then by tier, then by rotated shard.
//!
//! The first pass of a block has one tier. A later pass grants small payments first, relative to
//! the allowance that remains. Otherwise a large payment strands a partial grant that many small
//! ones would fit, and all of those must be deferred; see `journal/pass-count.md`.

use mergeledger_types::{BlockNumber, ShardCount, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use crate::MAX_AGE;

/// A payment's size class in one pass. Each tier is four times larger than the one before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tier(u8);

impl Tier {
    const COUNT: u8 = 8;
    pub const FIRST: Self = Self(0);

    /// Returns the tier of a delta that fits `unused_amount`. A payment has its deltas' highest.
    #[inline]
    pub fn from_share(amount: u64, unused_amount: u64) -> Self {
        let ratio_bits =
            unused_amount.checked_div(amount).and_then(u64::checked_ilog2).unwrap_or(0);
        Self((Self::COUNT - 1).saturating_sub(ratio_bits as u8 / 2))
    }
}

/// Age and tier in one byte. Lower ranks are granted first.
#[derive(Clone, Copy)]
pub struct Rank(pub u8);

impl Rank {
    pub const COUNT: u8 = (MAX_AGE + 1) * Tier::COUNT;

    #[inline(always)]
    pub fn new(age: u8, tier: Tier) -> Self {
        Self((MAX_AGE - age) * Tier::COUNT + tier.0)
    }
}

/// Returns the shard with the highest priority in `block`; the others follow it cyclically. It comes
/// from a hash, so that no shard is last for many consecutive blocks.
pub fn compute_first_shard(shard_count: ShardCount, block: BlockNumber) -> ShardId {
    ShardId((xxh3_64(&block.0.to_le_bytes()) % u64::from(shard_count.0)) as u16)
}

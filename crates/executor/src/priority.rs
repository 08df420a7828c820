//! The order in which an owner grants demands: by age, then by tier, then by [`ShardOrder`].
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
    pub const COUNT: u8 = 8;
    pub const FIRST: Self = Self(0);

    /// Returns the tier of a delta that fits `unused_amount`. A payment has its deltas' highest.
    #[inline]
    pub fn from_share(amount: u64, unused_amount: u64) -> Self {
        let ratio_bits =
            unused_amount.checked_div(amount).and_then(u64::checked_ilog2).unwrap_or(0);
        Self((Self::COUNT - 1).saturating_sub(ratio_bits as u8 / 2))
    }

    pub fn to_index(self) -> usize {
        self.0.into()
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

    #[inline(always)]
    pub fn with_tier(self, tier: Tier) -> Self {
        Self(self.0 / Tier::COUNT * Tier::COUNT + tier.0)
    }
}

/// Returns the shard with the highest priority in `block`; the others follow it cyclically. It comes
/// from a hash, so that no shard is last for many consecutive blocks.
pub fn compute_first_shard(shard_count: ShardCount, block: BlockNumber) -> ShardId {
    ShardId((xxh3_64(&block.0.to_le_bytes()) % u64::from(shard_count.0)) as u16)
}

/// The cyclic order of the shards.
#[derive(Clone, Copy)]
pub enum ShardSequence {
    /// Of rules version 1.
    Consecutive,
    /// By the reversed bits of the index. The last shards in the order redo most of a contended
    /// block, and a node holds consecutive shards, so this spreads that work over the nodes; see
    /// `journal/routes.md`.
    Interleaved,
}

/// The priority of the shards within one rank.
#[derive(Clone, Copy)]
pub struct ShardOrder {
    pub first_shard: ShardId,
    sequence: ShardSequence,
}

impl ShardOrder {
    pub const ASCENDING: Self =
        Self { first_shard: ShardId(0), sequence: ShardSequence::Consecutive };

    pub fn new(shard_count: ShardCount, block: BlockNumber, sequence: ShardSequence) -> Self {
        Self { first_shard: compute_first_shard(shard_count, block), sequence }
    }

    /// Account operations apply in this order under all rules, so a restore need not know the rules.
    pub fn to_consecutive(self) -> Self {
        Self { sequence: ShardSequence::Consecutive, ..self }
    }

    /// Returns the first of each shard's `items`, in order. All shards are below `shard_limit`.
    pub fn sort_items<T: Copy>(
        self,
        items: &[T],
        shard_limit: u32,
        get_shard: impl Fn(&T) -> ShardId,
    ) -> Vec<T> {
        if items.len() < 2 {
            return items.to_vec();
        }
        let key_limit = shard_limit.max(u32::from(self.first_shard.0) + 1).next_power_of_two();
        let get_key = |shard: ShardId| match self.sequence {
            ShardSequence::Consecutive => usize::from(shard.0),
            ShardSequence::Interleaved => {
                shard.0.reverse_bits().unbounded_shr(u16::BITS - key_limit.ilog2()).into()
            }
        };
        // By priority: 0, or 1 + an index into `items`.
        let mut slots = vec![0u32; key_limit as usize];
        let (first_key, key_mask) = (get_key(self.first_shard), slots.len() - 1);
        for (index, item) in items.iter().enumerate().rev() {
            slots[get_key(get_shard(item)).wrapping_sub(first_key) & key_mask] = index as u32 + 1;
        }
        let mut item_count = 0;
        for priority in 0..slots.len() {
            let slot = slots[priority];
            slots[item_count] = slot;
            item_count += usize::from(slot != 0);
        }
        slots[..item_count].iter().map(|&slot| items[slot as usize - 1]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_shards_of_the_interleaved_order_are_on_different_nodes() {
        for (shard_count, block) in
            [120, 128].into_iter().flat_map(|count| (0..50).map(move |block| (count, block)))
        {
            let order = ShardOrder::new(
                ShardCount(shard_count),
                BlockNumber(block),
                ShardSequence::Interleaved,
            );
            let shards: Vec<_> = (0..shard_count).map(ShardId).collect();
            let shards = order.sort_items(&shards, shard_count.into(), |&shard| shard);
            let mut nodes: Vec<_> = shards.iter().rev().take(15).map(|shard| shard.0 / 8).collect();
            nodes.sort_unstable();
            assert!(
                nodes.is_sorted_by(|left, right| left < right),
                "nodes {nodes:?} in block {block}"
            );
        }
    }
}

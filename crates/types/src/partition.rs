//! Divides the feed among several readers, by the shard of each operation's ID.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};

use crate::{ShardCount, ShardId};

/// One of `count` consecutive ranges of shards. Cursors and indexes depend on the ranges, so they
/// can never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Partition {
    index: u16,
    count: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidPartition {
    #[error("the partition count {count} is outside the range 1 to {shard_count}, the shard count")]
    Count { count: u16, shard_count: u16 },
    #[error("the partition {index} is not below the partition count {count}; the first is 0")]
    Index { index: u16, count: u16 },
}

impl Partition {
    /// Has every shard.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn new(index: u16, count: u16, shard_count: ShardCount) -> Result<Self, InvalidPartition> {
        if !(1..=shard_count.0).contains(&count) {
            return Err(InvalidPartition::Count { count, shard_count: shard_count.0 });
        }
        if index >= count {
            return Err(InvalidPartition::Index { index, count });
        }
        Ok(Self { index, count })
    }

    pub fn get_index(self) -> u16 {
        self.index
    }

    pub fn get_count(self) -> u16 {
        self.count
    }

    /// Yields all partitions of this one's count.
    pub fn iter_siblings(self) -> impl Iterator<Item = Self> {
        (0..self.count).map(move |index| Self { index, ..self })
    }

    pub fn is_valid(self, shard_count: ShardCount) -> bool {
        Self::new(self.index, self.count, shard_count).is_ok()
    }

    /// `shard_count` is the one that [`Self::new`] had. The range is not empty.
    pub fn get_shards(self, shard_count: ShardCount) -> Range<ShardId> {
        assert!(self.is_valid(shard_count), "invalid {self}");
        let get_start = |index| {
            ShardId((u32::from(index) * u32::from(shard_count.0) / u32::from(self.count)) as u16)
        };
        get_start(self.index)..get_start(self.index + 1)
    }
}

impl Default for Partition {
    fn default() -> Self {
        Self::WHOLE
    }
}

impl fmt::Display for Partition {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "partition {} of {}", self.index, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_ranges(count: u16, shard_count: ShardCount) -> Vec<Range<u16>> {
        let get_range = |index| {
            let shards = Partition::new(index, count, shard_count).unwrap().get_shards(shard_count);
            shards.start.0..shards.end.0
        };
        (0..count).map(get_range).collect()
    }

    #[test]
    fn partitions_have_each_shard_once() {
        assert_eq!(list_ranges(4, ShardCount(10)), [0..2, 2..5, 5..7, 7..10]);
        for (count, shard_count) in [(1, 1), (7, 60), (60, 60), (u16::MAX - 1, u16::MAX)] {
            let ranges = list_ranges(count, ShardCount(shard_count));
            assert!(ranges.iter().all(|range| !range.is_empty()));
            assert!(ranges.into_iter().flatten().eq(0..shard_count));
        }
    }
}

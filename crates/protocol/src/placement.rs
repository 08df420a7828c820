//! The order in which a row's nodes take the shards, in equal runs.
//!
//! Rows in the same order would give a node one sibling per row. That pair's connection then limits
//! replication, and that sibling does all the work of a slow node. Unrelated orders would cost a
//! frame per node, and any two failures in different rows would halt a shard. So a node's siblings
//! are one pair of nodes per row. See `journal/replica-placement.md`.

use mergeledger_types::{ShardCount, ShardId};

pub fn order_shards(shard_count: ShardCount, row: u8, node_count: usize) -> Vec<ShardId> {
    let mut shards = Vec::from_iter(shard_count.iter_shards());
    // In the other small rows, most nodes would share a shard with most others.
    if matches!(node_count, 4 | 6 | 8..) {
        shards.sort_by_key(|shard| {
            let range_index = shard.to_index() * (node_count / 2 * 2) / shard_count.to_usize();
            // These parities are pairwise independent, so each two siblings share equally many shards.
            let parity = (shard.to_index() & usize::from(row) & 0b11).count_ones() % 2;
            range_index ^ parity as usize
        });
    }
    shards
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn node_shares_its_shards_equally_with_its_siblings_in_each_other_row() {
        for (node_count, sibling_count) in [(1, 1), (3, 1), (4, 2), (6, 2), (8, 2), (12, 2)] {
            let find_node = |row, shard| {
                let shards = order_shards(ShardCount(192), row, node_count);
                shards.iter().position(|&other| other == shard).unwrap() * node_count / 192
            };
            for rows in [[0, 1], [0, 2], [1, 2]] {
                let mut shared_counts = BTreeMap::<_, usize>::new();
                for shard in ShardCount(192).iter_shards() {
                    *shared_counts.entry(rows.map(|row| find_node(row, shard))).or_default() += 1;
                }
                let pair_count = node_count * sibling_count;
                assert_eq!(
                    Vec::from_iter(shared_counts.into_values()),
                    vec![192 / pair_count; pair_count],
                    "rows {rows:?} of {node_count} nodes"
                );
            }
        }
    }
}

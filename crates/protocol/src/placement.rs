//! The order in which a row's nodes take the shards, in equal runs.
//!
//! Rows in the same order would give a node one sibling per row. That pair's connection then limits
//! replication, and that sibling does all the work of a slow node. Unrelated orders would cost a
//! frame per node, and any two failures in different rows would halt a shard. So a node's siblings
//! are one *group* of up to four nodes per row. See `journal/replica-placement.md`.

use mergeledger_types::{ShardCount, ShardId};

const MAX_GROUP_SIZE: usize = 4;
/// Multiplication in the field of four elements, so that each pair of nodes shares equally many shards.
const PRODUCTS: [[usize; MAX_GROUP_SIZE]; MAX_GROUP_SIZE] =
    [[0, 0, 0, 0], [0, 1, 2, 3], [0, 2, 3, 1], [0, 3, 1, 2]];

pub fn order_shards(shard_count: ShardCount, row: u8, node_count: usize) -> Vec<ShardId> {
    // At most about half of the pairs of nodes in different rows share a shard.
    let group_size = match node_count {
        8.. => MAX_GROUP_SIZE,
        4 | 6 => 2,
        _ => 1,
    };
    let range_count = node_count / group_size * group_size;
    let mut shards = Vec::from_iter(shard_count.iter_shards());
    shards.sort_by_key(|shard| {
        let range_index = shard.to_index() * range_count / shard_count.to_usize();
        let product =
            PRODUCTS[usize::from(row) % MAX_GROUP_SIZE][shard.to_index() % MAX_GROUP_SIZE];
        range_index ^ (product % group_size)
    });
    shards
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn node_shares_its_shards_equally_with_one_group_of_each_other_row() {
        for (node_count, group_size) in [(1, 1), (3, 1), (4, 2), (6, 2), (8, 4), (12, 4)] {
            let find_node = |row, shard| {
                let shards = order_shards(ShardCount(192), row, node_count);
                shards.iter().position(|&other| other == shard).unwrap() * node_count / 192
            };
            for rows in [[0, 1], [0, 2], [1, 2]] {
                let mut shared_counts = BTreeMap::<_, usize>::new();
                for shard in ShardCount(192).iter_shards() {
                    *shared_counts.entry(rows.map(|row| find_node(row, shard))).or_default() += 1;
                }
                let pair_count = node_count * group_size;
                assert_eq!(
                    Vec::from_iter(shared_counts.into_values()),
                    vec![192 / pair_count; pair_count],
                    "rows {rows:?} of {node_count} nodes"
                );
            }
        }
    }
}

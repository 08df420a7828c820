//! The order in which a row's nodes take the shards, in equal runs.
//!
//! Rows in the same order would give a node one sibling per row. That pair's connection then limits
//! replication, and that sibling does all the work of a slow node. Unrelated orders would cost a
//! frame per node, and any two failures in different rows would halt a shard. So a node's siblings
//! are one *group* of about four nodes per row. See `journal/replica-placement.md`.

use mergeledger_types::{ShardCount, ShardId};

const GROUP_SIZE: usize = 4;
/// Multiplication in the field of four elements, so that each pair of nodes shares equally many shards.
const PRODUCTS: [[usize; GROUP_SIZE]; GROUP_SIZE] =
    [[0, 0, 0, 0], [0, 1, 2, 3], [0, 2, 3, 1], [0, 3, 1, 2]];

pub fn order_shards(shard_count: ShardCount, row: u8, node_count: usize) -> Vec<ShardId> {
    let group_count = (node_count / GROUP_SIZE).max(1);
    let mut shards = Vec::from_iter(shard_count.iter_shards());
    shards.sort_by_key(|shard| {
        let range_index = shard.to_index() * group_count * GROUP_SIZE / shard_count.to_usize();
        range_index ^ PRODUCTS[usize::from(row) % GROUP_SIZE][shard.to_index() % GROUP_SIZE]
    });
    shards
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn node_shares_its_shards_equally_with_four_nodes_of_each_other_row() {
        let find_node = |row, shard| {
            order_shards(ShardCount(192), row, 8).iter().position(|&other| other == shard).unwrap()
                / 24
        };
        for rows in [[0, 1], [0, 2], [1, 2]] {
            let mut shared_counts = BTreeMap::<_, usize>::new();
            for shard in ShardCount(192).iter_shards() {
                *shared_counts.entry(rows.map(|row| find_node(row, shard))).or_default() += 1;
            }
            assert_eq!(Vec::from_iter(shared_counts.into_values()), [6; 8 * 4], "rows {rows:?}");
        }
    }
}

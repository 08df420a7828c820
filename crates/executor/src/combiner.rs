//! Round 0 at the requester: combines the deltas of payments into one demand per key and age.

use mergeledger_types::ShardCount;

use crate::delta::{Delta, Key, collect_deltas, get_max_delta_count, split_leg};
use crate::demand::{Demand, DemandClass};
use crate::hash::{KeyIndex, hash_key};
use crate::message::EntryOffsets;
use crate::worklist::{Position, Worklist};

/// Links one delta of a payment to its demand.
#[derive(Clone, Copy)]
pub struct DeltaLink {
    pub position: Position,
    pub entry_number: u32,
}

pub struct CombinedDemands {
    /// In message order. An index into it is an *entry number*.
    pub demands: Vec<Demand>,
    pub offsets: EntryOffsets,
    /// In order of position, and within a payment in the order of [`collect_deltas`].
    pub links: Vec<DeltaLink>,
}

pub fn combine_deltas(
    worklist: Worklist,
    positions: &[Position],
    shard_count: ShardCount,
    seed: u64,
) -> CombinedDemands {
    let delta_count =
        positions.iter().map(|&position| get_max_delta_count(worklist.get_item(position))).sum();
    let mut combiner = Combiner {
        index: KeyIndex::new(delta_count),
        seed,
        demands: Vec::with_capacity(delta_count),
        links: Vec::with_capacity(delta_count),
    };
    let mut deltas = Vec::new();
    for &position in positions {
        let item = worklist.get_item(position);
        if let Some(leg) = item.row.get_plain_leg() {
            let [debit, credit] = split_leg(leg);
            combiner.add_delta(position, item.age, debit);
            combiner.add_delta(position, item.age, credit);
        } else {
            collect_deltas(item, &mut deltas);
            deltas.iter().for_each(|&delta| combiner.add_delta(position, item.age, delta));
        }
    }
    combiner.sort_into_messages(shard_count)
}

struct Combiner {
    index: KeyIndex,
    seed: u64,
    /// In order of first use.
    demands: Vec<Demand>,
    /// Until the demands are sorted, `entry_number` is an index into `demands`.
    links: Vec<DeltaLink>,
}

impl Combiner {
    #[inline(always)]
    fn add_delta(&mut self, position: Position, age: u8, delta: Delta) {
        let Key { account, side, asset } = delta.key;
        let amount = delta.get_saturated_amount();
        let class = DemandClass::new(age, asset, side);
        let hash = hash_key(account.0, class.0, self.seed);
        let new_index = self.demands.len() as u32;
        let found_index = self.index.find_or_insert(hash, new_index, |index| {
            let demand = &self.demands[index as usize];
            (demand.account, demand.class) == (account, class)
        });
        if let Some(index) = found_index {
            let demand = &mut self.demands[index as usize];
            demand.total = demand.total.saturating_add(amount);
            demand.smallest = demand.smallest.min(amount);
        } else {
            self.demands.push(Demand { account, total: amount, smallest: amount, class });
        }
        self.links.push(DeltaLink { position, entry_number: found_index.unwrap_or(new_index) });
    }

    /// Orders the demands by destination, descending age, asset, side and first use.
    fn sort_into_messages(self, shard_count: ShardCount) -> CombinedDemands {
        let Self { demands, mut links, .. } = self;
        let Some(&first_demand) = demands.first() else {
            return CombinedDemands { demands, offsets: EntryOffsets::default(), links };
        };
        // A counting sort. The first demand is the oldest, because the worklist is oldest first.
        let buckets_per_shard = 2 * (usize::from(first_demand.class.get_age()) + 1);
        let get_bucket = |demand: &Demand| {
            let destination = shard_count.get_account_shard(demand.account).to_index();
            let age_rank = usize::from(first_demand.class.get_age() - demand.class.get_age());
            (destination * buckets_per_shard + age_rank * 2 + demand.class.get_side() as usize)
                as u32
        };
        let buckets: Vec<u32> = demands.iter().map(get_bucket).collect();
        let mut cursors = vec![0; shard_count.to_usize() * buckets_per_shard];
        buckets.iter().for_each(|&bucket| cursors[bucket as usize] += 1);
        crate::sort::convert_counts_to_offsets(&mut cursors);
        let mut order = vec![0u32; demands.len()];
        for (index, &bucket) in buckets.iter().enumerate() {
            order[cursors[bucket as usize] as usize] = index as u32;
            cursors[bucket as usize] += 1;
        }
        let ends = cursors.chunks(buckets_per_shard).map(|ends| ends[buckets_per_shard - 1]);
        let offsets = EntryOffsets { ends: ends.collect() };

        if demands.iter().any(|demand| demand.class.get_asset() != first_demand.class.get_asset()) {
            for destination in shard_count.iter_shards() {
                order[offsets.get_range(destination)]
                    .sort_by_key(|&index| demands[index as usize].class);
            }
        }
        let mut entry_numbers = buckets;
        for (entry_number, &index) in order.iter().enumerate() {
            entry_numbers[index as usize] = entry_number as u32;
        }
        links
            .iter_mut()
            .for_each(|link| link.entry_number = entry_numbers[link.entry_number as usize]);
        let demands = order.iter().map(|&index| demands[index as usize]).collect();
        CombinedDemands { demands, offsets, links }
    }
}

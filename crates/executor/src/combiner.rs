//! Round 0 at the requester: combines the deltas of payments into one demand per key and rank.

use mergeledger_types::{AccountId, BodyView, Leg, ShardCount};

use crate::delta::{Delta, Key, collect_deltas, split_leg};
use crate::demand::{Demand, DemandClass};
use crate::hash::{KeyIndex, hash_key};
use crate::message::EntryOffsets;
use crate::priority::{Rank, Tier};
use crate::sort::convert_counts_to_offsets;
use crate::worklist::{Position, Worklist};

/// Links one delta of a payment to its demand.
#[derive(Clone, Copy)]
pub struct DeltaLink {
    pub position: Position,
    pub entry_number: u32,
    /// Saturated.
    pub amount: u64,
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
    payments: impl Iterator<Item = (Position, Tier)> + Clone,
    shard_count: ShardCount,
    seed: u64,
) -> CombinedDemands {
    let delta_count = payments
        .clone()
        .map(|(position, _)| 2 * worklist.get_item(position).get_body().get_legs().len().max(1))
        .sum();
    let mut combiner = Combiner {
        index: KeyIndex::new(delta_count),
        seed,
        used_ranks: 0,
        demands: Vec::with_capacity(delta_count),
        links: Vec::with_capacity(delta_count),
    };
    let mut deltas = Vec::new();
    for (position, tier) in payments {
        let item = worklist.get_item(position);
        let rank = Rank::new(item.age, tier);
        combiner.used_ranks |= 1 << rank.0;
        let first_link = combiner.links.len() as u32;
        let payment = Payment { position, rank, first_link };
        if let Some(leg) = item.row.get_plain_leg() {
            combiner.add_leg(payment, leg);
        } else if let BodyView::Transfer { legs, .. } = item.get_body() {
            for &leg in legs {
                combiner.add_leg(payment, leg);
            }
        } else {
            collect_deltas(item, &mut deltas);
            deltas.iter().for_each(|&delta| combiner.add_delta(payment, delta));
        }
    }
    combiner.sort_into_messages(shard_count)
}

#[derive(Clone, Copy)]
struct Payment {
    position: Position,
    rank: Rank,
    /// The links from this index on are the payment's.
    first_link: u32,
}

/// A demand before its amounts are summed.
struct DemandKey {
    account: AccountId,
    class: DemandClass,
    last_link: u32,
}

struct Combiner {
    index: KeyIndex,
    seed: u64,
    /// One bit per rank.
    used_ranks: u64,
    /// In order of first use.
    demands: Vec<DemandKey>,
    /// Until the demands are sorted, `entry_number` is an index into `demands`.
    links: Vec<DeltaLink>,
}

impl Combiner {
    #[inline(always)]
    fn add_leg(&mut self, payment: Payment, leg: Leg) {
        let [debit, credit] = split_leg(leg);
        self.add_delta(payment, debit);
        self.add_delta(payment, credit);
    }

    /// Adds a link, or adds to the link that `payment` already has for the same key.
    #[inline(always)]
    fn add_delta(&mut self, Payment { position, rank, first_link }: Payment, delta: Delta) {
        let Key { account, side, asset } = delta.key;
        let amount = delta.get_saturated_amount();
        let class = DemandClass::new(rank, asset, side);
        let hash = hash_key(account.0, class.0, self.seed);
        let new_index = self.demands.len() as u32;
        let found_index = self.index.find_or_insert(hash, new_index, |index| {
            let demand = &self.demands[index as usize];
            (demand.account, demand.class) == (account, class)
        });
        let last_link = self.links.len() as u32;
        if let Some(index) = found_index {
            let demand = &mut self.demands[index as usize];
            if demand.last_link >= first_link {
                let link = &mut self.links[demand.last_link as usize];
                link.amount = link.amount.saturating_add(amount);
                return;
            }
            demand.last_link = last_link;
        } else {
            self.demands.push(DemandKey { account, class, last_link });
        }
        self.links.push(DeltaLink {
            position,
            entry_number: found_index.unwrap_or(new_index),
            amount,
        });
    }

    /// Orders the demands by destination, rank, asset, side and first use.
    fn sort_into_messages(self, shard_count: ShardCount) -> CombinedDemands {
        let Self { demands, mut links, used_ranks, .. } = self;
        if demands.is_empty() {
            return CombinedDemands {
                demands: Vec::new(),
                offsets: EntryOffsets::default(),
                links,
            };
        }
        let (order, offsets) = compute_message_order(&demands, used_ranks, shard_count);
        let mut entry_numbers = vec![0; demands.len()];
        for (entry_number, &index) in order.iter().enumerate() {
            entry_numbers[index as usize] = entry_number as u32;
        }
        let create_demand = |&index: &u32| {
            let DemandKey { account, class, .. } = demands[index as usize];
            Demand { account, total: 0, smallest: u64::MAX, class }
        };
        let mut demands: Vec<_> = order.iter().map(create_demand).collect();
        for link in &mut links {
            link.entry_number = entry_numbers[link.entry_number as usize];
            let demand = &mut demands[link.entry_number as usize];
            demand.total = demand.total.saturating_add(link.amount);
            demand.smallest = demand.smallest.min(link.amount);
        }
        CombinedDemands { demands, offsets, links }
    }
}

/// Returns the indices of `demands` in message order, by a counting sort that has a bucket for each
/// destination, used rank and side.
fn compute_message_order(
    demands: &[DemandKey],
    used_ranks: u64,
    shard_count: ShardCount,
) -> (Vec<u32>, EntryOffsets) {
    const { assert!(Rank::COUNT < 64) };
    let first_buckets: [u32; Rank::COUNT as usize] =
        std::array::from_fn(|rank| 2 * (used_ranks & ((1 << rank) - 1)).count_ones());
    let buckets_per_shard = 2 * used_ranks.count_ones();
    let get_bucket = |&DemandKey { account, class, .. }: &DemandKey| {
        let bucket = first_buckets[usize::from(class.get_rank().0)] + class.get_side() as u32;
        u32::from(shard_count.get_account_shard(account).0) * buckets_per_shard + bucket
    };
    let buckets: Vec<u32> = demands.iter().map(get_bucket).collect();
    let mut cursors = vec![0; shard_count.to_usize() * buckets_per_shard as usize];
    buckets.iter().for_each(|&bucket| cursors[bucket as usize] += 1);
    convert_counts_to_offsets(&mut cursors);
    let mut order = vec![0; demands.len()];
    for (index, &bucket) in buckets.iter().enumerate() {
        order[cursors[bucket as usize] as usize] = index as u32;
        cursors[bucket as usize] += 1;
    }
    let ends = cursors.chunks(buckets_per_shard as usize).map(|ends| ends[ends.len() - 1]);
    let offsets = EntryOffsets { ends: ends.collect() };

    if demands.iter().any(|demand| demand.class.get_asset() != demands[0].class.get_asset()) {
        for destination in shard_count.iter_shards() {
            order[offsets.get_range(destination)]
                .sort_by_key(|&index| demands[index as usize].class);
        }
    }
    (order, offsets)
}

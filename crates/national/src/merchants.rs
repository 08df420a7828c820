//! The merchants' popularity, which all generators derive alike.

use std::time::Duration;

use foldhash::HashMap;
use rand::Rng;

use crate::plan::{Plan, RandomStream};
use crate::population::count_merchants;

pub const HOT_MERCHANT_COUNT: u64 = 250;
const SWAPS_PER_MINUTE: usize = 25;

/// Returns a rank from 1 to `merchant_count`.
pub fn draw_rank(merchant_count: u64, random: &mut impl Rng) -> u64 {
    (((merchant_count + 1) as f64).powf(random.random()) as u64).min(merchant_count)
}

/// Returns the probability that [`draw_rank`] returns `rank`.
pub fn compute_rank_share(merchant_count: u64, rank: u64) -> f64 {
    (1.0 + 1.0 / rank as f64).log((merchant_count + 1) as f64)
}

#[derive(Default)]
pub struct MerchantRanking {
    minute: u64,
    swapped_indices_by_rank: HashMap<u64, u64>,
}

impl MerchantRanking {
    pub fn get_merchant_index(&self, rank: u64) -> u64 {
        self.swapped_indices_by_rank.get(&rank).copied().unwrap_or(rank - 1)
    }

    pub fn advance_time(&mut self, plan: &Plan, now: Duration) {
        while self.minute < now.as_secs() / 60 {
            self.minute += 1;
            let mut random = plan.create_random(RandomStream::RankSwaps, self.minute);
            let [hot_offsets, cold_offsets] =
                [HOT_MERCHANT_COUNT, count_merchants(plan) - HOT_MERCHANT_COUNT].map(|count| {
                    rand::seq::index::sample(&mut random, count as usize, SWAPS_PER_MINUTE)
                });
            for (hot_offset, cold_offset) in hot_offsets.into_iter().zip(cold_offsets) {
                let ranks = [1 + hot_offset as u64, 1 + HOT_MERCHANT_COUNT + cold_offset as u64];
                let [hot_index, cold_index] = ranks.map(|rank| self.get_merchant_index(rank));
                self.swapped_indices_by_rank.extend(ranks.into_iter().zip([cold_index, hot_index]));
            }
        }
    }
}

//! The parameters that all generators of a run share.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::arrivals::HOLD_SHARE;

/// Gives 250 hot merchants and as many cold ones.
pub const MIN_ACCOUNT_COUNT: u64 = 10_000;

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    /// Determines the account IDs and the keys, so each run on one ledger needs its own.
    pub seed: u64,
    /// At least [`MIN_ACCOUNT_COUNT`].
    pub account_count: u64,
    /// The mean over all generators, without repeats.
    pub writes_per_second: f64,
    /// The Unix time at which the run starts. A generator's times are relative to it.
    pub start_time: Duration,
    pub duration: Duration,
    pub generator_count: u64,
    /// Multiplies the 0.5 lookups per write.
    pub lookup_factor: f64,
}

/// Separates the random sequences that derive from one seed.
#[derive(Clone, Copy)]
pub(crate) enum RandomStream {
    AccountIds,
    Wallet,
    RankSwaps,
    RateFactor,
    Arrivals,
    Writes,
    Selection,
    Keys,
}

impl Plan {
    pub(crate) fn create_random(&self, stream: RandomStream, index: u64) -> SmallRng {
        let input = (stream as u128) << 64 | u128::from(index);
        SmallRng::seed_from_u64(xxh3_64_with_seed(&input.to_le_bytes(), self.seed))
    }

    pub fn get_generator_rate(&self) -> f64 {
        self.writes_per_second / self.generator_count as f64
    }

    /// Returns an upper bound: the holds that would be settled within the run if none had expired.
    pub fn estimate_opening_hold_count(&self) -> f64 {
        self.writes_per_second * HOLD_SHARE / 2.0 * self.duration.as_secs_f64().min(600.0)
    }
}

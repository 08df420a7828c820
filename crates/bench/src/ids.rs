//! Payment IDs at a few nanoseconds each: one clock reading per batch, and a fast generator.

use std::time::{Duration, SystemTime};

use mergeledger_types::{PaymentId, ShardCount};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SKEWED_SHARE: f64 = 0.9;
/// Everything except the version and variant fields of a UUID.
const PAYLOAD_MASK: u128 = !(0xf << 76 | 0x3 << 62);
const VARIANT_BITS: u128 = 0x2 << 62;

/// Seeded by the system, because a rerun with the same seed must not repeat IDs.
pub struct IdGenerator {
    random: SmallRng,
    unix_millis: u128,
    random_id_percent: u32,
    /// Indexed by shard. If not empty, 90% of the IDs belong to the marked shards.
    is_shard_preferred: Vec<bool>,
}

impl Default for IdGenerator {
    fn default() -> Self {
        Self::new(0, Vec::new())
    }
}

impl IdGenerator {
    pub fn new(random_id_percent: u8, mut is_shard_preferred: Vec<bool>) -> Self {
        if is_shard_preferred.iter().all(|&is_preferred| is_preferred) {
            is_shard_preferred.clear();
        }
        let (random, unix_millis) = (SmallRng::from_os_rng(), get_unix_time().as_millis());
        Self {
            random,
            unix_millis,
            random_id_percent: random_id_percent.into(),
            is_shard_preferred,
        }
    }

    pub fn refresh_time(&mut self) {
        self.unix_millis = get_unix_time().as_millis();
    }

    #[inline]
    pub fn generate_id(&mut self) -> PaymentId {
        if self.is_shard_preferred.is_empty() {
            return self.generate_uuid();
        }
        let shard_count = ShardCount(self.is_shard_preferred.len() as u16);
        let is_preferred = self.random.random_bool(SKEWED_SHARE);
        loop {
            let id = self.generate_uuid();
            if self.is_shard_preferred[shard_count.get_payment_shard(id).to_index()] == is_preferred
            {
                return id;
            }
        }
    }

    #[inline]
    fn generate_uuid(&mut self) -> PaymentId {
        let bits: u128 = self.random.random();
        let is_random =
            self.random_id_percent > 0 && self.random.random_range(0..100) < self.random_id_percent;
        let (version, payload) =
            if is_random { (4, bits) } else { (7, self.unix_millis << 80 | bits >> 48) };
        PaymentId(payload & PAYLOAD_MASK | version << 76 | VARIANT_BITS)
    }
}

pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn produces_the_requested_versions_and_skew() {
        let mut generator = IdGenerator::new(10, vec![true, false, false, false]);
        let ids: Vec<_> = (0..100_000).map(|_| generator.generate_id()).collect();
        let get_percentage = |predicate: &dyn Fn(PaymentId) -> bool| {
            (ids.iter().filter(|id| predicate(**id)).count() + 500) / 1000
        };
        assert_eq!(get_percentage(&|id| id.0 >> 76 & 0xf == 4), 10);
        assert_eq!(
            get_percentage(&|id| id.0 >> 76 & 0xf == 7 && id.0 >> 80 == generator.unix_millis),
            90
        );
        assert_eq!(get_percentage(&|id| ShardCount(4).get_payment_shard(id).0 == 0), 90);
    }
}

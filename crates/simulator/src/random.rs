//! The only source of randomness of a run.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

#[derive(Clone, Debug)]
pub struct Random(SmallRng);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    /// Returns an independent generator, so that one component's draws do not shift another's.
    pub fn fork(&mut self) -> Self {
        Self::new(self.draw_u64())
    }

    pub fn draw_u64(&mut self) -> u64 {
        self.0.random()
    }

    pub fn draw_u128(&mut self) -> u128 {
        self.0.random()
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    pub fn draw_integer(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn draw_count(&mut self, range: RangeInclusive<usize>) -> usize {
        self.0.random_range(range)
    }

    /// Draws a value whose logarithm is about uniform, so that small values are frequent.
    pub fn draw_log_uniform(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (start, end) = range.into_inner();
        let shift = self.0.random_range(0..=(end / start.max(1)).max(1).ilog2());
        self.0.random_range((end >> (shift + 1)).max(start)..=end >> shift)
    }

    /// Draws a log-uniform duration from a range of microseconds.
    pub fn draw_micros(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.draw_log_uniform(range))
    }

    /// Draws a log-uniform duration from a range of milliseconds.
    pub fn draw_millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        self.draw_micros(range.start() * 1000..=range.end() * 1000)
    }

    /// Draws a uniform duration from zero to `maximum`.
    pub fn draw_duration(&mut self, maximum: Duration) -> Duration {
        Duration::from_micros(self.0.random_range(0..=maximum.as_micros() as u64))
    }

    /// # Panics
    ///
    /// If `items` is empty.
    pub fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.0).expect("items must not be empty").clone()
    }

    /// # Panics
    ///
    /// If all weights are 0.
    pub fn choose_weighted<T: Clone>(&mut self, items: &[(T, u64)]) -> T {
        let item = items.choose_weighted(&mut self.0, |item| item.1);
        item.expect("some weight must be positive").0.clone()
    }

    pub fn shuffle_items<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.0);
    }
}

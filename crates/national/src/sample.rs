//! A random sample of earlier writes, from which refunds, repeats and conflicts take their targets.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedMutRandom;

/// Items that are kept per item that is taken. Taking depletes old items, less so with a surplus.
const SURPLUS_FACTOR: f64 = 4.0;

struct AgeClass<T> {
    share: f64,
    max_age: Duration,
    items: VecDeque<(Duration, T)>,
}

/// An item joins one age class, so it is taken at most once.
pub struct Sample<T> {
    keep_probability: f64,
    classes: Vec<AgeClass<T>>,
}

impl<T: Clone> Sample<T> {
    /// `age_shares` has the share of each maximum age. `taken_share` is the expected number of
    /// calls of `take_item` per call of `offer_item`.
    pub fn new(age_shares: &[(f64, Duration)], taken_share: f64) -> Self {
        let create_class = |&(share, max_age)| AgeClass { share, max_age, items: VecDeque::new() };
        Self {
            keep_probability: SURPLUS_FACTOR * taken_share,
            classes: age_shares.iter().map(create_class).collect(),
        }
    }

    pub fn offer_item(&mut self, now: Duration, item: &T, random: &mut impl Rng) {
        if random.random_bool(self.keep_probability) {
            let AgeClass { max_age, items, .. } = self.choose_class(random);
            while items.pop_front_if(|(time, _)| *time < now.saturating_sub(*max_age)).is_some() {}
            items.push_back((now, item.clone()));
        }
    }

    pub fn take_item(&mut self, now: Duration, random: &mut impl Rng) -> Option<T> {
        let AgeClass { max_age, items, .. } = self.choose_class(random);
        while !items.is_empty() {
            let (time, item) = items.swap_remove_front(random.random_range(..items.len()))?;
            if time >= now.saturating_sub(*max_age) {
                return Some(item);
            }
        }
        None
    }

    fn choose_class(&mut self, random: &mut impl Rng) -> &mut AgeClass<T> {
        self.classes.choose_weighted_mut(random, |class| class.share).expect("shares are positive")
    }
}

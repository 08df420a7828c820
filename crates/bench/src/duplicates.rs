//! Chooses the repeated IDs that one thread appends to its batches.

use mergeledger_types::{Operation, OperationTable, Outcome};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// One payment in this many is sent twice at once, and another one again after its outcome.
const RECENT_PERIOD: usize = 40;
/// One repeat per this many new payments is 5% of the submissions.
const ANY_AGE_PERIOD: usize = 19;
/// About 70 MB.
const MAX_RESERVOIR_COUNT: usize = 1 << 19;

#[derive(Clone, Copy, PartialEq)]
pub enum DuplicatePolicy {
    None,
    Recent,
    AnyAge,
}

/// The source of the outcome that a duplicate must get.
pub enum Original {
    InBatch { index: usize },
    Answered(Outcome),
}

pub struct DuplicateSource {
    random: SmallRng,
    /// For `Recent`, the payments that are due. For `AnyAge`, a uniform sample of the whole run.
    answered: Vec<(Operation, Outcome)>,
    offered_count: usize,
}

impl Default for DuplicateSource {
    fn default() -> Self {
        Self { random: SmallRng::from_os_rng(), answered: Vec::new(), offered_count: 0 }
    }
}

impl DuplicateSource {
    /// Appends duplicates to `batch`, and returns the original of each.
    pub fn append_duplicates(
        &mut self,
        policy: DuplicatePolicy,
        batch: &mut OperationTable,
    ) -> Vec<Original> {
        let indices = self.select_indices(policy, batch.len());
        let mark_answered = |(operation, outcome)| (operation, Original::Answered(outcome));
        let duplicates: Vec<_> = if policy == DuplicatePolicy::Recent {
            let concurrent =
                indices.map(|index| (batch.get_operation(index), Original::InBatch { index }));
            concurrent.chain(self.answered.drain(..).map(mark_answered)).collect()
        } else {
            let repeats = indices.filter_map(|_| self.answered.choose(&mut self.random).cloned());
            repeats.map(mark_answered).collect()
        };
        let append_duplicate = |(operation, original)| {
            batch.push_operation(operation);
            original
        };
        duplicates.into_iter().map(append_duplicate).collect()
    }

    /// Retains some of a batch's first `payment_count` payments, for later repeats.
    pub fn add_outcomes(
        &mut self,
        policy: DuplicatePolicy,
        payment_count: usize,
        get_entry: impl Fn(usize) -> (Operation, Outcome),
    ) {
        for index in self.select_indices(policy, payment_count) {
            self.offered_count += 1;
            if self.answered.len() < MAX_RESERVOIR_COUNT {
                self.answered.push(get_entry(index));
            } else if let Some(entry) =
                self.answered.get_mut(self.random.random_range(0..self.offered_count))
            {
                *entry = get_entry(index);
            }
        }
    }

    fn select_indices(
        &mut self,
        policy: DuplicatePolicy,
        count: usize,
    ) -> impl Iterator<Item = usize> + use<> {
        let (period, count) = match policy {
            DuplicatePolicy::None => (1, 0),
            DuplicatePolicy::Recent => (RECENT_PERIOD, count),
            DuplicatePolicy::AnyAge => (ANY_AGE_PERIOD, count),
        };
        (self.random.random_range(0..period)..count).step_by(period)
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{BlockNumber, Body, PaymentId};

    use super::*;

    #[test]
    fn repeats_ids_of_every_age_in_a_twentieth_of_the_submissions() {
        let create_operation = |id| Operation { id: PaymentId(id), body: Body::Cancel };
        let mut source = DuplicateSource::default();
        for age in 0..4 {
            let entry = (create_operation(age), Outcome::new(BlockNumber(1), None));
            let payment_count = ANY_AGE_PERIOD * MAX_RESERVOIR_COUNT;
            source.add_outcomes(DuplicatePolicy::AnyAge, payment_count, |_| entry.clone());
        }
        let mut batch = std::iter::repeat_n(create_operation(4), 190_000).collect();
        assert_eq!(source.append_duplicates(DuplicatePolicy::AnyAge, &mut batch).len(), 10_000);
        for age in 0..4 {
            let repeat_count = batch.get_rows().iter().filter(|row| row.id.0 == age).count();
            assert!((2200..2800).contains(&repeat_count), "age {age}: {repeat_count}");
        }
    }
}

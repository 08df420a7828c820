//! A map whose keys are mostly consecutive, such as a stream's positions or block numbers.
//!
//! The newest keys are found without a search, and neighbors share cache lines.

use std::ops::RangeInclusive;

/// Bounds the copy when a run grows, and the memory that one remaining value retains.
const MAX_RUN_LENGTH: usize = 256;

#[derive(Clone)]
pub(super) struct SequenceMap<T> {
    /// Disjoint, and sorted by key. Each has a value.
    runs: Vec<Run<T>>,
}

#[derive(Clone)]
struct Run<T> {
    first_key: u64,
    values: Vec<Option<T>>,
}

impl<T> Default for SequenceMap<T> {
    fn default() -> Self {
        Self { runs: Vec::new() }
    }
}

impl<T> SequenceMap<T> {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn get(&self, key: u64) -> Option<&T> {
        let (index, offset) = self.locate_key(key)?;
        self.runs[index].values.get(offset)?.as_ref()
    }

    pub fn get_mut(&mut self, key: u64) -> Option<&mut T> {
        let (index, offset) = self.locate_key(key)?;
        self.runs[index].values.get_mut(offset)?.as_mut()
    }

    /// Replaces an existing value.
    pub fn insert(&mut self, key: u64, value: T) {
        let location = self.locate_key(key);
        if let Some((index, offset)) = location {
            let values = &mut self.runs[index].values;
            if offset < values.len() {
                return values[offset] = Some(value);
            } else if offset == values.len() && offset < MAX_RUN_LENGTH {
                return values.push(Some(value));
            }
        }
        let index = location.map_or(0, |(index, _)| index + 1);
        self.runs.insert(index, Run { first_key: key, values: vec![Some(value)] });
    }

    /// Removes the values in `keys` for which `is_removed` holds. Returns whether there were any.
    pub fn remove_range_if(
        &mut self,
        keys: RangeInclusive<u64>,
        mut is_removed: impl FnMut(&T) -> bool,
    ) -> bool {
        let (mut has_removed, indices) = (false, self.find_run_indices(&keys));
        let empty_runs = self.runs.extract_if(indices, |run| {
            for (offset, slot) in run.values.iter_mut().enumerate() {
                let is_in_range = keys.contains(&(run.first_key + offset as u64));
                has_removed |= slot.take_if(|value| is_in_range && is_removed(value)).is_some();
            }
            run.values.iter().all(Option::is_none)
        });
        empty_runs.for_each(drop);
        has_removed
    }

    pub fn iter_range(&self, keys: RangeInclusive<u64>) -> impl Iterator<Item = (u64, &T)> {
        let (first_key, last_key) = (*keys.start(), *keys.end());
        let runs = self.runs[self.find_run_indices(&keys)].iter();
        let slots = runs.flat_map(move |run| {
            let skipped_count = first_key.saturating_sub(run.first_key) as usize;
            (run.first_key..=last_key).zip(&run.values).skip(skipped_count)
        });
        slots.filter_map(|(key, slot)| Some((key, slot.as_ref()?)))
    }

    pub fn find_last_key(&self) -> Option<u64> {
        let run = self.runs.last()?;
        Some(run.first_key + run.values.iter().rposition(Option::is_some)? as u64)
    }

    /// Returns the index of the last run that starts at or before `key`, and the key's offset from that start.
    fn locate_key(&self, key: u64) -> Option<(usize, usize)> {
        let end_index = match self.runs.last()?.first_key <= key {
            true => self.runs.len(),
            false => self.runs.partition_point(|run| run.first_key <= key),
        };
        let index = end_index.checked_sub(1)?;
        Some((index, usize::try_from(key - self.runs[index].first_key).unwrap_or(usize::MAX)))
    }

    fn find_run_indices(&self, keys: &RangeInclusive<u64>) -> std::ops::Range<usize> {
        let start = self.locate_key(*keys.start()).map_or(0, |(index, _)| index);
        start..self.locate_key(*keys.end()).map_or(0, |(index, _)| index + 1).max(start)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn operations_match_a_tree_map(
            base in prop_oneof![Just(0), Just(u64::MAX - 1100)],
            operations in prop::collection::vec((0..3u8, 0..700u64, 0..=400u64), 1..20),
        ) {
            let (mut map, mut expected) = (SequenceMap::default(), BTreeMap::new());
            for (step, (kind, start, length)) in operations.into_iter().enumerate() {
                let keys = base + start..=base + start + length;
                if kind == 0 {
                    let is_removed = |value: &u64| length % 2 == 0 || value.is_multiple_of(3);
                    let removed = expected.extract_if(keys.clone(), |_, value| is_removed(value));
                    let has_removed = removed.count() > 0;
                    prop_assert_eq!(map.remove_range_if(keys, is_removed), has_removed);
                } else {
                    for key in keys.step_by(kind.into()) {
                        map.insert(key, key ^ step as u64);
                        expected.insert(key, key ^ step as u64);
                    }
                }
                for key in base..=base + 1100 {
                    prop_assert_eq!(map.get(key), expected.get(&key));
                }
                let keys = base + start.min(length)..=base + start.max(length);
                let entries = expected.range(keys.clone()).map(|(&key, value)| (key, value));
                prop_assert!(map.iter_range(keys).eq(entries));
                prop_assert_eq!(map.iter_range(base + 9..=base + 8).count(), 0);
                prop_assert_eq!(map.find_last_key(), expected.keys().next_back().copied());
                prop_assert_eq!(map.is_empty(), expected.is_empty());
            }
        }
    }
}

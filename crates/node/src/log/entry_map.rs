//! A map by entry ID, with one [`SequenceMap`] per stream.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use mergeledger_protocol::cut::StreamId;
use mergeledger_protocol::peer::EntryId;

use super::sequence_map::SequenceMap;

#[derive(Clone)]
pub(super) struct EntryMap<T> {
    /// None is empty.
    streams: BTreeMap<StreamId, SequenceMap<T>>,
}

impl<T> Default for EntryMap<T> {
    fn default() -> Self {
        Self { streams: BTreeMap::new() }
    }
}

impl<T> EntryMap<T> {
    pub fn get(&self, id: EntryId) -> Option<&T> {
        self.streams.get(&id.stream)?.get(id.position)
    }

    pub fn get_mut(&mut self, id: EntryId) -> Option<&mut T> {
        self.streams.get_mut(&id.stream)?.get_mut(id.position)
    }

    pub fn insert(&mut self, id: EntryId, value: T) {
        self.streams.entry(id.stream).or_default().insert(id.position, value);
    }

    pub fn iter_range(
        &self,
        stream: StreamId,
        positions: RangeInclusive<u64>,
    ) -> impl Iterator<Item = (EntryId, &T)> {
        let values = self.streams.get(&stream).map(|values| values.iter_range(positions));
        let create_item = move |(position, value)| (EntryId { stream, position }, value);
        values.into_iter().flatten().map(create_item)
    }

    pub fn remove_range_if(
        &mut self,
        stream: StreamId,
        positions: RangeInclusive<u64>,
        is_removed: impl FnMut(&T) -> bool,
    ) {
        let Some(values) = self.streams.get_mut(&stream) else { return };
        if values.remove_range_if(positions, is_removed) && values.is_empty() {
            self.streams.remove(&stream);
        }
    }

    /// Returns whether `is_removed` held for any value.
    pub fn remove_if(&mut self, is_removed: impl Fn(&T) -> bool) -> bool {
        let mut has_removed = false;
        self.streams.retain(|_, values| {
            has_removed |= values.remove_range_if(0..=u64::MAX, &is_removed);
            !values.is_empty()
        });
        has_removed
    }

    pub fn find_last_stream(&self) -> Option<StreamId> {
        self.streams.keys().next_back().copied()
    }
}

//! The table of unfinished calls: constant-time lookup without hashing, and expiry in call order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use mergeledger_types::MonotonicTime;

/// A call's key in a [`CallTable`]. It wraps around after 2^32 calls, long after any timeout.
pub type Slot = u32;

/// Says which call an operation or key of a shared request came from, and its index in that call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin {
    pub slot: Slot,
    pub index: u32,
}

pub struct CallTable<T> {
    first_slot: Slot,
    /// The first entry is always occupied, and deadlines never decrease.
    entries: VecDeque<Option<Box<(MonotonicTime, T)>>>,
    /// The calls whose deadline was extended. They are not in `entries`.
    extended_calls: BTreeMap<Slot, (MonotonicTime, T)>,
    extended_deadlines: BTreeSet<(MonotonicTime, Slot)>,
}

impl<T> Default for CallTable<T> {
    fn default() -> Self {
        let (entries, extended_calls, extended_deadlines) = Default::default();
        Self { first_slot: 0, entries, extended_calls, extended_deadlines }
    }
}

impl<T> CallTable<T> {
    pub fn insert_call(&mut self, deadline: MonotonicTime, call: T) -> Slot {
        let slot = self.first_slot.wrapping_add(self.entries.len() as Slot);
        self.entries.push_back(Some(Box::new((deadline, call))));
        slot
    }

    /// Does nothing if the call has ended.
    pub fn extend_deadline(&mut self, slot: Slot, deadline: MonotonicTime) {
        if let Some(call) = self.remove_call(slot) {
            self.extended_calls.insert(slot, (deadline, call));
            self.extended_deadlines.insert((deadline, slot));
        }
    }

    #[inline]
    pub fn get_call(&mut self, slot: Slot) -> Option<&mut T> {
        match self.entries.get_mut(self.get_index(slot)) {
            Some(Some(entry)) => Some(&mut entry.1),
            _ => Some(&mut self.extended_calls.get_mut(&slot)?.1),
        }
    }

    pub fn remove_call(&mut self, slot: Slot) -> Option<T> {
        if let Some((deadline, call)) = self.extended_calls.remove(&slot) {
            self.extended_deadlines.remove(&(deadline, slot));
            return Some(call);
        }
        let (_, call) = *self.entries.get_mut(self.get_index(slot))?.take()?;
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first_slot = self.first_slot.wrapping_add(1);
        }
        Some(call)
    }

    pub fn list_slots(&self, is_selected: impl Fn(&T) -> bool) -> Vec<Slot> {
        let slots = (0..).map(|index| self.first_slot.wrapping_add(index));
        let calls = slots.zip(&self.entries).filter_map(|(slot, it)| Some((slot, &it.as_ref()?.1)));
        let extended_calls = self.extended_calls.iter().map(|(&slot, it)| (slot, &it.1));
        calls.chain(extended_calls).filter(|it| is_selected(it.1)).map(|it| it.0).collect()
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.find_next_expiry().map(|(deadline, _)| deadline)
    }

    pub fn remove_expired_call(&mut self, now: MonotonicTime) -> Option<T> {
        let (_, slot) = self.find_next_expiry().filter(|&(deadline, _)| deadline <= now)?;
        self.remove_call(slot)
    }

    fn find_next_expiry(&self) -> Option<(MonotonicTime, Slot)> {
        let first = self.entries.iter().flatten().next().map(|entry| (entry.0, self.first_slot));
        first.into_iter().chain(self.extended_deadlines.first().copied()).min()
    }

    #[inline]
    fn get_index(&self, slot: Slot) -> usize {
        slot.wrapping_sub(self.first_slot) as usize
    }
}

//! The table of unfinished calls: constant-time lookup without hashing, and expiry in call order.

use std::collections::VecDeque;

use mergeledger_types::MonotonicTime;

/// A call's key in a [`CallTable`]. It wraps around after 2^32 calls, long after any timeout.
pub type Slot = u32;

/// Says which call an operation or key of a shared request came from, and its index in that call.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub slot: Slot,
    pub index: u32,
}

pub struct CallTable<T> {
    first_slot: Slot,
    /// The first entry is always occupied, and deadlines never decrease.
    entries: VecDeque<Option<Box<(MonotonicTime, T)>>>,
}

impl<T> Default for CallTable<T> {
    fn default() -> Self {
        Self { first_slot: 0, entries: VecDeque::new() }
    }
}

impl<T> CallTable<T> {
    pub fn insert_call(&mut self, deadline: MonotonicTime, call: T) -> Slot {
        let slot = self.first_slot.wrapping_add(self.entries.len() as Slot);
        self.entries.push_back(Some(Box::new((deadline, call))));
        slot
    }

    #[inline]
    pub fn get_call(&mut self, slot: Slot) -> Option<&mut T> {
        Some(&mut self.get_entry(slot)?.as_mut()?.1)
    }

    pub fn remove_call(&mut self, slot: Slot) -> Option<T> {
        let (_, call) = *self.get_entry(slot)?.take()?;
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first_slot = self.first_slot.wrapping_add(1);
        }
        Some(call)
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        Some(self.entries.front()?.as_ref()?.0)
    }

    pub fn remove_expired_call(&mut self, now: MonotonicTime) -> Option<T> {
        self.get_next_deadline().filter(|&deadline| deadline <= now)?;
        self.remove_call(self.first_slot)
    }

    #[inline]
    fn get_entry(&mut self, slot: Slot) -> Option<&mut Option<Box<(MonotonicTime, T)>>> {
        self.entries.get_mut(slot.wrapping_sub(self.first_slot) as usize)
    }
}

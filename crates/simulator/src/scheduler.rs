//! Simulated time and the queue of future events.
//!
//! Events of the same instant are delivered in the order in which they were scheduled.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub(crate) struct Scheduler<Event> {
    now: Duration,
    /// Time in nanoseconds, sequence number and slot. Events stay in their slots, which keeps the
    /// heap's entries small.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<Event>>,
    free_slots: Vec<usize>,
    sequence_number: u64,
}

impl<Event> Scheduler<Event> {
    pub fn new() -> Self {
        Self {
            now: Duration::ZERO,
            heap: BinaryHeap::new(),
            slots: Vec::new(),
            free_slots: Vec::new(),
            sequence_number: 0,
        }
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        self.heap.peek().map(|&Reverse((nanos, ..))| Duration::from_nanos(nanos))
    }

    pub fn schedule_after(&mut self, delay: Duration, event: Event) {
        self.schedule_at(self.now + delay, event);
    }

    /// A `time` in the past means now.
    pub fn schedule_at(&mut self, time: Duration, event: Event) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.sequence_number += 1;
        self.heap.push(Reverse((time.max(self.now).as_nanos() as u64, self.sequence_number, slot)));
    }

    /// Advances to the next event and returns it, or to `deadline` if that comes first.
    pub fn pop_event(&mut self, deadline: Duration) -> Option<Event> {
        match self.heap.peek() {
            Some(&Reverse((nanos, _, slot))) if Duration::from_nanos(nanos) <= deadline => {
                self.heap.pop();
                self.now = Duration::from_nanos(nanos);
                self.free_slots.push(slot);
                self.slots[slot].take()
            }
            _ => {
                self.now = self.now.max(deadline);
                None
            }
        }
    }
}

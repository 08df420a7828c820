//! How handlers and request bodies, on any thread, make their connection's task run.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Wake, Waker};

#[derive(Default)]
struct Events {
    /// The slots of the streams to poll.
    slots: Vec<usize>,
    /// The body bytes that handlers have read or dropped.
    released_bytes: usize,
}

#[derive(Default)]
pub struct EventQueue(Mutex<(Events, Option<Waker>)>);

impl EventQueue {
    pub fn release_bytes(&self, byte_count: usize) {
        if byte_count > 0 {
            self.add_event(|events| events.released_bytes += byte_count);
        }
    }

    /// Until [`Self::wait_for_events`], further events wake no task.
    pub fn suspend_wakeups(&self) {
        self.lock_state().1 = None;
    }

    pub fn take_slots(&self) -> Vec<usize> {
        std::mem::take(&mut self.lock_state().0.slots)
    }

    pub fn take_released_bytes(&self) -> usize {
        std::mem::take(&mut self.lock_state().0.released_bytes)
    }

    pub fn wait_for_events(&self, waker: &Waker) {
        let mut state = self.lock_state();
        if state.0.slots.is_empty() && state.0.released_bytes == 0 {
            state.1 = Some(waker.clone());
        } else {
            waker.wake_by_ref();
        }
    }

    fn add_event(&self, add: impl FnOnce(&mut Events)) {
        let waker = {
            let mut state = self.lock_state();
            add(&mut state.0);
            state.1.take()
        };
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, (Events, Option<Waker>)> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

/// The successive streams of a slot share it, so a stream may be polled needlessly.
pub struct SlotWaker {
    state: Arc<SlotState>,
    waker: Waker,
}

struct SlotState {
    queue: Arc<EventQueue>,
    slot: usize,
    is_queued: AtomicBool,
}

impl SlotWaker {
    pub fn new(queue: Arc<EventQueue>, slot: usize) -> Self {
        let state = Arc::new(SlotState { queue, slot, is_queued: AtomicBool::new(false) });
        Self { waker: Arc::clone(&state).into(), state }
    }

    pub fn get_waker(&self) -> &Waker {
        &self.waker
    }

    /// Must precede the poll that an event causes.
    pub fn acknowledge_event(&self) {
        self.state.is_queued.swap(false, Ordering::AcqRel);
    }
}

impl Wake for SlotState {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::AcqRel) {
            self.queue.add_event(|events| events.slots.push(self.slot));
        }
    }
}

//! Congestion control towards one node.
//!
//! A rejected batch costs the node CPU, so the client limits its operations in flight and holds the
//! rest. The limit shrinks on `Overloaded` and grows with outcomes, like a TCP congestion window.

use std::time::Duration;

use mergeledger_types::MonotonicTime;

const INITIAL_OPERATION_LIMIT: usize = 1 << 19;
const MIN_OPERATION_LIMIT: usize = 1 << 8;

pub struct Window {
    in_flight_count: usize,
    operation_limit: usize,
    /// Rejections of batches sent before this time belong to an overload that was already handled.
    last_decrease_time: Option<MonotonicTime>,
    /// The node's last answer was `Unavailable`, so single batches test it.
    is_unavailable: bool,
    resume_time: MonotonicTime,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            in_flight_count: 0,
            operation_limit: INITIAL_OPERATION_LIMIT,
            last_decrease_time: None,
            is_unavailable: false,
            resume_time: MonotonicTime::default(),
        }
    }
}

impl Window {
    pub fn is_open(&self, now: MonotonicTime) -> bool {
        let limit = if self.is_unavailable { MIN_OPERATION_LIMIT } else { self.operation_limit };
        now >= self.resume_time && self.in_flight_count < limit
    }

    pub fn acquire_operations(&mut self, operation_count: usize) {
        self.in_flight_count += operation_count;
    }

    pub fn release_operations(&mut self, operation_count: usize) {
        self.in_flight_count -= operation_count;
    }

    /// Per round trip, a limit that binds doubles before the first overload, and then grows by 1/8.
    pub fn record_execution(&mut self, operation_count: usize, has_backlog: bool) {
        self.is_unavailable = false;
        if has_backlog {
            let divisor = if self.last_decrease_time.is_some() { 8 } else { 1 };
            self.operation_limit += operation_count.div_ceil(divisor);
        }
    }

    /// Call this after releasing the rejected operations.
    pub fn record_overload(
        &mut self,
        now: MonotonicTime,
        send_time: MonotonicTime,
        backoff: Duration,
    ) {
        if self.last_decrease_time.is_none_or(|time| send_time > time) {
            self.last_decrease_time = Some(now);
            self.operation_limit -= self.operation_limit / 8;
            self.resume_time = now + backoff;
        }
        // What remains in flight is what the node accepted. The floor keeps a rejection that is
        // caused by other clients from discarding the whole estimate.
        let accepted_count = self.in_flight_count.max(MIN_OPERATION_LIMIT);
        self.operation_limit = self.operation_limit.min(accepted_count).max(MIN_OPERATION_LIMIT);
    }

    pub fn record_unavailability(&mut self, resume_time: MonotonicTime) {
        self.is_unavailable = true;
        self.resume_time = resume_time;
    }

    pub fn record_availability(&mut self) {
        self.is_unavailable = false;
    }
}

//! Congestion control towards one node, counted in items: operations, or keys to read.
//!
//! A rejected request costs the node CPU, so the client limits its items in flight and holds the
//! rest. The limit shrinks on `Overloaded` and grows with answers, like a TCP congestion window,
//! and is restored when the node reports spare capacity. See `journal/client-failover.md`.

use std::mem;
use std::time::Duration;

use mergeledger_types::MonotonicTime;

const MIN_LIMIT: usize = 1 << 8;
/// For this long after an overload, the limit grows slowly.
const CONGESTION_DURATION: Duration = Duration::from_secs(3);
const MIN_OUTAGE_DURATION: Duration = Duration::from_millis(500);
/// Covers two default block intervals, at whose start a node renews its budget.
const MIN_SPARE_DURATION: Duration = Duration::from_millis(450);
const MAX_EXTRA_DELAY: Duration = Duration::from_millis(200);

pub struct Window {
    in_flight_count: usize,
    limit: usize,
    /// The current overload reduces the limit no further than this.
    lowest_limit: usize,
    /// The most items in flight at an answer. Rejections return quickly, so these were accepted.
    accepted_count: usize,
    /// Rejections of requests sent up to this time belong to the current overload.
    overload_time: Option<MonotonicTime>,
    /// Like `accepted_count`, since the last overload. `None` if there was no answer since.
    recent_accepted_count: Option<usize>,
    /// Since then the node has accepted nothing, so small frames test it.
    throttle_time: Option<MonotonicTime>,
    resume_time: MonotonicTime,
    /// Since then every frame of the node has reported spare capacity.
    spare_time: Option<MonotonicTime>,
}

impl Window {
    pub fn new(limit: usize) -> Self {
        Self {
            in_flight_count: 0,
            limit,
            lowest_limit: MIN_LIMIT,
            accepted_count: 0,
            overload_time: None,
            recent_accepted_count: Some(0),
            throttle_time: None,
            resume_time: MonotonicTime::default(),
            spare_time: None,
        }
    }

    pub fn is_open(&self, now: MonotonicTime) -> bool {
        let limit = if self.throttle_time.is_some() { MIN_LIMIT } else { self.limit };
        now >= self.resume_time && self.in_flight_count < limit
    }

    pub fn get_throttle_time(&self) -> Option<MonotonicTime> {
        self.throttle_time
    }

    pub fn acquire_items(&mut self, item_count: usize) {
        self.in_flight_count += item_count;
    }

    pub fn release_items(&mut self, item_count: usize) {
        self.in_flight_count -= item_count;
    }

    /// Per round trip, a limit that binds grows by 1/8 during congestion, and otherwise doubles.
    pub fn record_answer(&mut self, now: MonotonicTime, item_count: usize, has_backlog: bool) {
        let accepted_count = self.in_flight_count + item_count;
        self.accepted_count = self.accepted_count.max(accepted_count);
        self.recent_accepted_count = self.recent_accepted_count.max(Some(accepted_count));
        self.end_throttle(now);
        if has_backlog {
            let is_congested =
                self.overload_time.is_some_and(|time| now - time < CONGESTION_DURATION);
            self.limit += item_count.div_ceil(if is_congested { 8 } else { 1 });
        }
    }

    /// Call this after releasing the rejected items.
    pub fn record_overload(
        &mut self,
        now: MonotonicTime,
        send_time: MonotonicTime,
        delay: Duration,
    ) {
        if self.overload_time.is_none_or(|time| send_time > time) {
            self.overload_time = Some(now);
            self.delay_sending(now, delay);
            if let Some(accepted_count) = self.recent_accepted_count.take() {
                // A block's answers arrive together, so `in_flight_count` alone can be near zero.
                let used_count = accepted_count.max(self.in_flight_count).min(self.limit);
                self.lowest_limit = (used_count * 3 / 4).max(MIN_LIMIT);
            } else {
                // Rejections with no answer in between show a stall, not the node's capacity.
                self.throttle_time.get_or_insert(now);
            }
        }
        // What remains in flight after the last rejection is what the node accepted. A limit at
        // exactly that count would cause another rejection in every round trip.
        if self.throttle_time.is_none() {
            let target_count = self.in_flight_count - self.in_flight_count / 8;
            self.limit = self.limit.min(target_count).max(self.lowest_limit);
        }
    }

    pub fn record_unavailability(&mut self, now: MonotonicTime, delay: Duration) {
        self.throttle_time.get_or_insert(now);
        self.delay_sending(now, delay);
    }

    pub fn end_throttle(&mut self, now: MonotonicTime) {
        // After an outage there is a backlog to send, and no evidence of congestion.
        if self.throttle_time.take().is_some_and(|time| now - time >= MIN_OUTAGE_DURATION) {
            self.restore_limit(now, 2 * self.accepted_count);
        }
    }

    /// A node has spare capacity at moments of a lasting overload too. So the congestion ends only
    /// after a steady report, or if the limit is well below `accepted_count`, which is used once.
    pub fn record_capacity(&mut self, now: MonotonicTime, has_spare_capacity: bool) {
        self.spare_time = has_spare_capacity.then(|| self.spare_time.unwrap_or(now));
        let (Some(spare_time), Some(_)) = (self.spare_time, self.overload_time) else { return };
        if self.limit < self.accepted_count * 3 / 4 || now - spare_time >= MIN_SPARE_DURATION {
            self.throttle_time = None;
            let limit = mem::take(&mut self.accepted_count);
            self.restore_limit(now, limit);
        }
    }

    fn restore_limit(&mut self, now: MonotonicTime, limit: usize) {
        (self.overload_time, self.resume_time) = (None, now);
        self.recent_accepted_count.get_or_insert(0);
        self.limit = self.limit.max(limit);
    }

    /// Adding a share of the time spent throttled makes the backoff exponential.
    fn delay_sending(&mut self, now: MonotonicTime, delay: Duration) {
        let throttled_duration = self.throttle_time.map_or(Duration::ZERO, |time| now - time);
        self.resume_time = now + delay + (throttled_duration / 4).min(MAX_EXTRA_DELAY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejection_just_after_the_answers_of_a_block_keeps_most_of_the_window() {
        let mut window = Window::new(1 << 19);
        let now = MonotonicTime::default();
        window.acquire_items(20_000);
        window.release_items(20_000);
        window.record_answer(now, 20_000, false);
        window.record_overload(now, now, Duration::ZERO);
        assert_eq!(window.limit, 15_000);
    }
}

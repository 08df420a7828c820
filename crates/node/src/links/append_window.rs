//! Bounds this node's uncertified bytes while its links are saturated. See `journal/append-window.md`.
//!
//! The rounds and the sequencer share the links with the entries, and pay for a queue several times per
//! block. So the excess of a burst waits in the intake, and each certification releases a part of it.

use std::time::Duration;

use mergeledger_types::MonotonicTime;

/// The queue that a window aims for, or half of the base delay if that is more.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(8);
/// A window starts at this delay plus `START_TARGET_DELAY_COUNT` target delays, which cover TCP's slow start.
const START_DELAY: Duration = Duration::from_millis(30);
const START_TARGET_DELAY_COUNT: u32 = 3;
/// A window is resized after this time, or after two target delays if that is more.
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// An interval without a queue sets at least this multiple of the mean bytes in flight.
const GROWTH_FACTOR: f64 = 1.25;
/// A decrease ends this far below the target, so that a queue of this node's entries cannot stay late.
const DRAIN_FACTOR: f64 = 0.875;
const MIN_WINDOW_BYTES: usize = 1 << 10;
/// Entries no longer count after this long without a certification, because their shard may be stalled.
const IN_FLIGHT_TIMEOUT: Duration = Duration::from_millis(400);
/// A window ends after this long without a queue.
const WINDOW_LIFETIME: Duration = Duration::from_secs(5);
/// Each interval with a queue postpones that end by this much, so occasional jitter does not keep a window.
const LIFETIME_EXTENSION: Duration = Duration::from_millis(600);
/// A delay becomes the base delay once it has been late for this long without a backlog of the links.
const MAX_UNEXPLAINED_DURATION: Duration = Duration::from_secs(1);
/// The base delay is the lowest of the current and the preceding period of this length.
const BASE_DELAY_PERIOD: Duration = Duration::from_secs(10);

/// Describes the append of one entry.
#[derive(Clone, Copy)]
pub(crate) struct AppendRecord {
    time: MonotonicTime,
    byte_count: usize,
    /// The bytes of all entries through this one.
    end_offset: u64,
}

#[derive(Default)]
pub(crate) struct AppendWindow {
    limit: Option<Limit>,
    appended_offset: u64,
    /// The highest of any certified entry, so that a slow shard does not block the others.
    certified_offset: u64,
    /// The last certification, or the append that found nothing in flight.
    progress_time: MonotonicTime,
    /// The lowest delay of each `BASE_DELAY_PERIOD`. The current one is first.
    base_delays: [Option<Duration>; 2],
    base_delay_start_time: MonotonicTime,
}

struct Limit {
    window_bytes: usize,
    end_time: MonotonicTime,
    /// The last certification that was timely, or had a backlog of the links.
    explained_time: MonotonicTime,
    interval: Interval,
}

/// The certifications after `start_time`.
struct Interval {
    start_time: MonotonicTime,
    byte_count: usize,
    /// The sum of each entry's bytes times its delay.
    byte_seconds: f64,
    min_delay: Duration,
}

impl Interval {
    fn new(start_time: MonotonicTime) -> Self {
        Self { start_time, byte_count: 0, byte_seconds: 0.0, min_delay: Duration::MAX }
    }
}

impl AppendWindow {
    pub fn is_active(&self, now: MonotonicTime) -> bool {
        self.find_limit(now).is_some()
    }

    fn find_limit(&self, now: MonotonicTime) -> Option<&Limit> {
        self.limit.as_ref().filter(|limit| now < limit.end_time)
    }

    pub fn get_free_bytes(&self, now: MonotonicTime) -> usize {
        let Some(limit) = self.find_limit(now) else { return usize::MAX };
        limit.window_bytes.saturating_sub(self.get_in_flight_bytes(now))
    }

    fn get_in_flight_bytes(&self, now: MonotonicTime) -> usize {
        let has_expired = now - self.progress_time >= IN_FLIGHT_TIMEOUT;
        if has_expired { 0 } else { (self.appended_offset - self.certified_offset) as usize }
    }

    pub fn record_append(&mut self, now: MonotonicTime, byte_count: usize) -> AppendRecord {
        if self.get_in_flight_bytes(now) == 0 {
            (self.certified_offset, self.progress_time) = (self.appended_offset, now);
        }
        self.appended_offset += byte_count as u64;
        AppendRecord { time: now, byte_count, end_offset: self.appended_offset }
    }

    /// `round_trip` is that of the most distant row, which any certification may come to need.
    /// Disks and cores delay certifications too, so a window starts only with `has_link_backlog`.
    pub fn record_certification(
        &mut self,
        now: MonotonicTime,
        record: AppendRecord,
        round_trip: Duration,
        has_link_backlog: bool,
    ) {
        let in_flight_bytes = self.appended_offset - self.certified_offset;
        self.certified_offset = self.certified_offset.max(record.end_offset);
        self.progress_time = now;
        let delay = now - record.time;
        let base_delay = self.update_base_delay(now, delay).max(round_trip);
        let target_delay = base_delay + TARGET_QUEUE_DELAY.max(base_delay / 2);
        let is_active = self.is_active(now);
        if let Some(limit) = self.limit.as_mut().filter(|_| is_active) {
            if has_link_backlog || delay <= target_delay {
                limit.explained_time = now;
            } else if now - limit.explained_time >= MAX_UNEXPLAINED_DURATION {
                (self.base_delays, limit.explained_time) = ([Some(delay), None], now);
            }
            limit.record_delay(now, record.byte_count, delay, target_delay);
        } else if has_link_backlog && delay > START_DELAY + target_delay * START_TARGET_DELAY_COUNT
        {
            let bytes = in_flight_bytes as f64 * target_delay.div_duration_f64(delay);
            let window_bytes = MIN_WINDOW_BYTES.max(bytes as usize);
            tracing::trace!(window_bytes, ?delay, "started a window");
            let interval = Interval::new(now);
            self.limit = Some(Limit {
                window_bytes,
                end_time: now + WINDOW_LIFETIME,
                explained_time: now,
                interval,
            });
        }
    }

    fn update_base_delay(&mut self, now: MonotonicTime, delay: Duration) -> Duration {
        if now - self.base_delay_start_time >= BASE_DELAY_PERIOD {
            (self.base_delays, self.base_delay_start_time) = ([None, self.base_delays[0]], now);
        }
        self.base_delays[0] = Some(self.base_delays[0].unwrap_or(delay).min(delay));
        self.base_delays.into_iter().flatten().fold(delay, Ord::min)
    }
}

impl Limit {
    /// As in CoDel, only an interval's lowest delay counts as a queue, so jitter and the rounds' bursts do not.
    fn record_delay(
        &mut self,
        now: MonotonicTime,
        byte_count: usize,
        delay: Duration,
        target_delay: Duration,
    ) {
        let interval = &mut self.interval;
        interval.byte_count += byte_count;
        interval.byte_seconds += byte_count as f64 * delay.as_secs_f64();
        interval.min_delay = interval.min_delay.min(delay);
        let duration = now - interval.start_time;
        if duration < MIN_INTERVAL.max(target_delay * 2) {
            return;
        }
        // By Little's law, these are the mean bytes in flight, and those of the same rate at the target.
        let mean_bytes = interval.byte_seconds / duration.as_secs_f64();
        let target_bytes = interval.byte_count as f64 * target_delay.div_duration_f64(duration);
        let ratio = target_delay.div_duration_f64(interval.min_delay).min(GROWTH_FACTOR);
        // The mean may include the entries of an earlier, larger window.
        let bytes = target_bytes.max(mean_bytes.min(self.window_bytes as f64) * ratio);
        self.window_bytes = if ratio < 1.0 {
            ((DRAIN_FACTOR * bytes) as usize).clamp(MIN_WINDOW_BYTES, self.window_bytes)
        } else {
            self.window_bytes.max(bytes as usize)
        };
        if ratio < GROWTH_FACTOR {
            self.end_time = (self.end_time + LIFETIME_EXTENSION).min(now + WINDOW_LIFETIME);
        }
        tracing::trace!(self.window_bytes, ?interval.min_delay, "resized the window");
        self.interval = Interval::new(now);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const ENTRY_BYTES: usize = 1000;
    const MAX_IN_FLIGHT_COUNT: usize = 300;

    /// A sender without a pause uses a link that carries one entry per millisecond. `get_path` returns the
    /// latency in milliseconds and `has_link_backlog`. Returns the entries and their longest delay in the last second.
    fn run_link(get_path: impl Fn(u64) -> (u64, bool)) -> (usize, u64) {
        let (mut window, mut entries) = (AppendWindow::default(), VecDeque::new());
        let (mut link_millis, mut delays) = (0, Vec::new());
        for millis in 0..8000 {
            let now = MonotonicTime(Duration::from_millis(millis));
            let (latency_millis, has_link_backlog) = get_path(millis);
            while let Some((_, record)) = entries.pop_front_if(|(end, _)| *end <= millis) {
                window.record_certification(now, record, Duration::ZERO, has_link_backlog);
                delays.extend((millis >= 7000).then_some((now - record.time).as_millis() as u64));
            }
            while entries.len() < MAX_IN_FLIGHT_COUNT && window.get_free_bytes(now) > 0 {
                link_millis = link_millis.max(millis) + 1;
                let record = window.record_append(now, ENTRY_BYTES);
                entries.push_back((link_millis + latency_millis, record));
            }
        }
        (delays.len(), delays.into_iter().max().unwrap())
    }

    #[test]
    fn saturated_link_stays_busy_with_a_short_queue() {
        for latency_millis in [1, 30] {
            let (entry_count, max_delay) = run_link(|millis| (latency_millis, millis < 500));
            assert_eq!(entry_count, 1000, "latency {latency_millis} ms");
            assert!(max_delay <= 2 * latency_millis + 15, "max_delay is {max_delay} ms");
        }
    }

    #[test]
    fn delay_without_a_link_backlog_starts_no_window() {
        assert_eq!(run_link(|_| (1, false)), (1000, MAX_IN_FLIGHT_COUNT as u64));
    }

    #[test]
    fn higher_latency_becomes_the_base_delay() {
        let (entry_count, _) =
            run_link(|millis| (if millis < 1000 { 1 } else { 40 }, millis < 500));
        assert_eq!(entry_count, 1000);
    }

    #[test]
    fn uncertified_entries_stop_blocking_after_the_timeout() {
        let create_time = |millis| MonotonicTime(Duration::from_millis(millis));
        let mut window = AppendWindow::default();
        let records = [(); 2].map(|()| window.record_append(create_time(0), ENTRY_BYTES));
        for (millis, record) in [1, 200].into_iter().zip(records) {
            window.record_certification(create_time(millis), record, Duration::ZERO, true);
        }
        window.record_append(create_time(200), MIN_WINDOW_BYTES);
        let free_bytes = [599, 600].map(|millis| window.get_free_bytes(create_time(millis)));
        assert_eq!(free_bytes, [0, MIN_WINDOW_BYTES]);
    }
}

//! Congestion control of a node's new entries, by the time that a majority takes to certify them.
//!
//! The sequencer shares the links and the disks with the entries, and a queue of a few hundred
//! milliseconds there costs it its leader. The admission window sees that queue too late, and then
//! as a stall. Certification needs no leader. See `journal/bug-admission-2-saturation-exceeds-the-gap-bound.md`.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

/// The latency and the jitter are measured over this many periods.
const RETAINED_PERIOD_COUNT: usize = 25;
/// A delay counts as a queue above the latency, this many times the jitter, and half of a period.
const JITTER_FACTOR: u32 = 3;
/// A decrease takes this many periods to show in the delay.
const FEEDBACK_PERIOD_COUNT: usize = 3;
/// For this many periods without a queue, the limit grows by a 32nd, and then by an eighth.
const SLOW_GROWTH_PERIOD_COUNT: usize = 25;
/// A limit counts as verified after this many consecutive periods without any added delay.
const VERIFICATION_PERIOD_COUNT: usize = 6;
/// The node admits this fraction of what it may append, so that its intake drains.
const ADMISSION_RATIO: f64 = 0.875;
/// The limit ends after this many periods without a queue.
const LIMITED_PERIOD_COUNT: usize = 75;
/// The limit stays above this fraction of its first value, because the queue may have another cause.
const MIN_LIMIT_DIVISOR: u64 = 4;
/// A node with fewer bytes in flight is not the cause of a queue.
const MIN_BYTES_PER_PERIOD: u64 = 8 << 10;

pub(crate) struct CongestionControl {
    control_period: Duration,
    current: Period,
    /// The newest is first.
    periods: VecDeque<Period>,
    limit: Option<Limit>,
    /// In bytes per period, until the limit has returned to it.
    verified_limit: u64,
    /// The consecutive periods without any added delay.
    fast_period_count: usize,
}

#[derive(Default)]
struct Period {
    appended_bytes: u64,
    appended_cost: u64,
    certified_bytes: u64,
    /// The delay of each certified entry, in seconds, times its bytes.
    weighted_delay: f64,
    /// At the period's end.
    uncertified_bytes: u64,
}

impl Period {
    fn find_delay(&self) -> Option<Duration> {
        (self.certified_bytes > 0)
            .then(|| Duration::from_secs_f64(self.weighted_delay / self.certified_bytes as f64))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum QueueState {
    Empty,
    Growing,
    /// A stall, one long delay, or a queue that shrinks.
    Uncertain,
}

#[derive(Default)]
struct Limit {
    bytes_per_period: u64,
    min_bytes_per_period: u64,
    /// What the current period may append.
    available_bytes: u64,
    cost_per_byte: f64,
    /// The periods until the next decrease is allowed.
    feedback_period_count: usize,
    /// The periods without a queue since the last decrease.
    growth_period_count: usize,
}

impl CongestionControl {
    pub fn new(control_period: Duration) -> Self {
        Self {
            control_period,
            current: Period::default(),
            periods: VecDeque::new(),
            limit: None,
            verified_limit: 0,
            fast_period_count: 0,
        }
    }

    pub fn record_append(&mut self, byte_count: usize, cost: u64) {
        self.current.appended_bytes += byte_count as u64;
        self.current.appended_cost += cost;
    }

    /// `delay` is the time since the entry was appended.
    pub fn record_certification(&mut self, byte_count: usize, delay: Duration) {
        self.current.certified_bytes += byte_count as u64;
        self.current.weighted_delay += byte_count as f64 * delay.as_secs_f64();
    }

    /// Returns how many bytes of new entries the current period may still append.
    pub fn get_free_bytes(&self) -> usize {
        self.limit.as_ref().map_or(usize::MAX, |limit| {
            limit.available_bytes.saturating_sub(self.current.appended_bytes) as usize
        })
    }

    /// Returns the cost per second to admit.
    pub fn get_admission_limit(&self) -> f64 {
        self.limit.as_ref().map_or(f64::INFINITY, |limit| {
            ADMISSION_RATIO * limit.bytes_per_period as f64 * limit.cost_per_byte
                / self.control_period.as_secs_f64()
        })
    }

    /// Call this once per control period.
    pub fn start_period(&mut self, uncertified_bytes: u64) {
        self.periods.truncate(RETAINED_PERIOD_COUNT - 1);
        self.periods.push_front(Period { uncertified_bytes, ..mem::take(&mut self.current) });
        let expected_delay = self.compute_expected_delay();
        let queue_state = self.classify_queue(expected_delay, uncertified_bytes);
        let certified_bytes = self.sum_periods(FEEDBACK_PERIOD_COUNT, |it| it.certified_bytes);
        let certified_rate = certified_bytes / FEEDBACK_PERIOD_COUNT as u64;
        let appended_bytes = self.sum_periods(RETAINED_PERIOD_COUNT, |it| it.appended_bytes);
        let appended_cost = self.sum_periods(RETAINED_PERIOD_COUNT, |it| it.appended_cost);
        if queue_state == QueueState::Growing
            && uncertified_bytes > MIN_BYTES_PER_PERIOD.max(self.periods[0].appended_bytes / 2)
        {
            self.limit.get_or_insert(Limit {
                bytes_per_period: u64::MAX,
                min_bytes_per_period: MIN_BYTES_PER_PERIOD.max(certified_rate / MIN_LIMIT_DIVISOR),
                ..Limit::default()
            });
        }
        tracing::trace!(?queue_state, ?expected_delay, delay = ?self.periods[0].find_delay(), uncertified_bytes, limit = ?self.limit.as_ref().map(|it| it.bytes_per_period), "measured the certification");
        self.restore_verified_limit(expected_delay, uncertified_bytes);
        let Some(limit) = &mut self.limit else { return };
        limit.adjust_rate(queue_state, certified_rate);
        if appended_bytes > 0 {
            limit.cost_per_byte = appended_cost as f64 / appended_bytes as f64;
        }
        // The entries in flight cover `expected_delay`, and any further ones are a queue.
        let window_ratio = 1.0 + expected_delay.div_duration_f64(self.control_period);
        let window_bytes = (limit.bytes_per_period as f64 * window_ratio) as u64;
        limit.available_bytes =
            window_bytes.saturating_sub(uncertified_bytes).min(limit.bytes_per_period);
        self.limit.take_if(|limit| limit.growth_period_count >= LIMITED_PERIOD_COUNT);
    }

    /// A latency spike looks like a queue. So when the delay is normal again, the limit returns to the
    /// last verified one. If the capacity has fallen, that is not verified again, and is tried once.
    fn restore_verified_limit(&mut self, expected_delay: Duration, uncertified_bytes: u64) {
        let delay = self.periods[0].find_delay();
        let max_delay = expected_delay + self.control_period / 8;
        let is_fast = delay.map_or(uncertified_bytes == 0, |delay| delay <= max_delay);
        self.fast_period_count = if is_fast { self.fast_period_count + 1 } else { 0 };
        let certified_bytes = self.sum_periods(VERIFICATION_PERIOD_COUNT, |it| it.certified_bytes);
        let certified_rate = certified_bytes as f64 / VERIFICATION_PERIOD_COUNT as f64;
        // One period without entries may also be a closed window.
        if let Some(limit) = &mut self.limit
            && self.fast_period_count > usize::from(delay.is_none())
        {
            limit.bytes_per_period =
                limit.bytes_per_period.max(mem::take(&mut self.verified_limit));
        }
        if self.fast_period_count >= VERIFICATION_PERIOD_COUNT {
            self.verified_limit = (self.limit.as_ref())
                .map_or((certified_rate / ADMISSION_RATIO) as u64, |it| it.bytes_per_period);
        }
    }

    /// The latency is the lowest delay, and the jitter is the median change between delays. A queue
    /// that grows steadily raises neither.
    fn compute_expected_delay(&self) -> Duration {
        let delays = Vec::from_iter(self.periods.iter().filter_map(Period::find_delay));
        let mut changes = Vec::from_iter(delays.windows(2).map(|pair| pair[0].abs_diff(pair[1])));
        changes.sort_unstable();
        let jitter = changes.get(changes.len().saturating_sub(1) / 2).copied();
        delays.into_iter().min().unwrap_or_default() + JITTER_FACTOR * jitter.unwrap_or_default()
    }

    /// A stall shows as one long delay, after periods without any. A queue shows in consecutive periods.
    /// A stall's delay is no evidence of a queue in the next period, in which another stall may begin.
    fn classify_queue(&self, expected_delay: Duration, uncertified_bytes: u64) -> QueueState {
        let max_normal_delay = expected_delay + self.control_period / 2;
        // A first limit needs more evidence than a further decrease.
        let min_queue_delay = max_normal_delay * if self.limit.is_none() { 2 } else { 1 };
        let previous_delay = self.periods.get(1).and_then(Period::find_delay);
        let previous_delay =
            previous_delay.filter(|&delay| delay > max_normal_delay && !self.is_stall_end(1));
        let silent_count = self.periods.iter().take_while(|it| it.certified_bytes == 0).count();
        let silent_duration = self.control_period * silent_count as u32;
        match (previous_delay, self.periods[0].find_delay()) {
            (_, None) if uncertified_bytes == 0 || silent_duration <= expected_delay => {
                QueueState::Empty
            }
            (_, Some(delay)) if delay <= max_normal_delay => QueueState::Empty,
            (Some(_), None) => QueueState::Growing,
            (Some(previous_delay), Some(delay)) if delay > previous_delay.max(min_queue_delay) => {
                QueueState::Growing
            }
            _ => QueueState::Uncertain,
        }
    }

    /// Returns whether the period at `index` certified all older entries, after one that certified none.
    fn is_stall_end(&self, index: usize) -> bool {
        self.periods.get(index + 1).is_some_and(|previous| {
            previous.certified_bytes == 0
                && (1..=self.periods[index].certified_bytes).contains(&previous.uncertified_bytes)
        })
    }

    fn sum_periods(&self, period_count: usize, get_value: fn(&Period) -> u64) -> u64 {
        self.periods.iter().take(period_count).map(get_value).sum()
    }
}

impl Limit {
    /// `certified_rate` is in bytes per period.
    fn adjust_rate(&mut self, queue_state: QueueState, certified_rate: u64) {
        self.feedback_period_count = self.feedback_period_count.saturating_sub(1);
        match queue_state {
            QueueState::Growing if self.feedback_period_count == 0 => {
                let rate = self.bytes_per_period.min(certified_rate);
                self.bytes_per_period = self.min_bytes_per_period.max(rate / 4 * 3);
                (self.feedback_period_count, self.growth_period_count) = (FEEDBACK_PERIOD_COUNT, 0);
            }
            QueueState::Empty => {
                self.growth_period_count += 1;
                let is_slow = self.growth_period_count <= SLOW_GROWTH_PERIOD_COUNT;
                self.bytes_per_period += self.bytes_per_period / if is_slow { 32 } else { 8 };
            }
            QueueState::Growing | QueueState::Uncertain => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(200);
    const CAPACITY: u64 = 1_000_000;

    /// Offers `offered_bytes` per period to a queue with a latency and a capacity that depend on the
    /// period. Returns each period's appended bytes and the longest delay of its certified entries.
    fn run_queue(
        offered_bytes: u64,
        get_service: impl Fn(u32) -> (Duration, u64),
    ) -> Vec<(u64, Duration)> {
        let get_capacity = |index| get_service(index).1;
        run_delayed_queue(offered_bytes, get_capacity, |index, time| time + get_service(index).0)
    }

    /// `get_certification_time` takes an entry's period, and the time at which it leaves the queue.
    fn run_delayed_queue(
        offered_bytes: u64,
        get_capacity: impl Fn(u32) -> u64,
        get_certification_time: impl Fn(u32, Duration) -> Duration,
    ) -> Vec<(u64, Duration)> {
        const ENTRY_COUNT: u64 = 10;
        let mut control = CongestionControl::new(PERIOD);
        let (mut entries, mut drain_time) =
            (Vec::<(u64, Duration, Duration)>::new(), Duration::ZERO);
        let run_period = |index| {
            let (now, mut max_delay) = (PERIOD * index, Duration::ZERO);
            for (byte_count, start_time, end_time) in entries.extract_if(.., |it| it.2 <= now) {
                control.record_certification(byte_count as usize, end_time - start_time);
                max_delay = max_delay.max(end_time - start_time);
            }
            control.start_period(entries.iter().map(|entry| entry.0).sum());
            let byte_count = offered_bytes.min(control.get_free_bytes() as u64) / ENTRY_COUNT;
            let capacity = get_capacity(index);
            for start_time in
                (0..ENTRY_COUNT).map(|it| now + PERIOD * it as u32 / ENTRY_COUNT as u32)
            {
                control.record_append(byte_count as usize, byte_count);
                drain_time = drain_time.max(start_time)
                    + PERIOD.mul_f64(byte_count as f64 / capacity as f64);
                entries.push((byte_count, start_time, get_certification_time(index, drain_time)));
            }
            (byte_count * ENTRY_COUNT, max_delay)
        };
        (0..300).map(run_period).collect()
    }

    #[test]
    fn overload_keeps_the_queue_short_until_the_capacity_returns() {
        let get_capacity =
            |index| if (30..200).contains(&index) { CAPACITY } else { 100 * CAPACITY };
        let periods = run_queue(2 * CAPACITY, |index| (Duration::ZERO, get_capacity(index)));
        assert!(periods.iter().all(|period| period.1 <= 4 * PERIOD), "{periods:?}");
        assert!(periods[50..].iter().all(|period| period.1 <= 3 * PERIOD / 2), "{periods:?}");
        let rate = periods[50..200].iter().map(|period| period.0).sum::<u64>() / 150;
        assert!(rate >= CAPACITY * 3 / 4, "rate {rate}");
        assert!(periods[240..].iter().all(|period| period.0 == 2 * CAPACITY), "{periods:?}");
    }

    #[test]
    fn recurring_latency_spikes_limit_the_rate_only_while_they_last() {
        for (spike_count, cycle_count) in [(5, 15), (8, 18), (5, 50)] {
            let get_latency = |index| {
                (PERIOD * 6 / 5 + PERIOD / 200 * (index % cycle_count))
                    * u32::from(index >= 30 && index % cycle_count < spike_count)
            };
            let periods = run_queue(CAPACITY, |index| (get_latency(index), 100 * CAPACITY));
            let is_limited = |index: &u32| {
                index % cycle_count >= spike_count + 3 && periods[*index as usize].0 < CAPACITY
            };
            assert_eq!((30..300).find(is_limited), None, "{periods:?}");
        }
    }

    #[test]
    fn stall_limits_nothing() {
        let get_latency =
            |index| PERIOD * if index >= 30 { 40u32.saturating_sub(index) } else { 0 };
        let periods = run_queue(CAPACITY, |index| (get_latency(index), 100 * CAPACITY));
        assert!(periods.iter().all(|period| period.0 == CAPACITY), "{periods:?}");
    }

    /// A sibling that the majority needs acknowledges all entries at the end of each of its stalls.
    #[test]
    fn recurring_stalls_set_no_lasting_limit() {
        for stall_millis in (250..=2000).step_by(10) {
            let periods = run_delayed_queue(
                CAPACITY,
                |_| 100 * CAPACITY,
                |index, time| {
                    let end_millis = (time.as_millis() as u64 + 1).next_multiple_of(stall_millis);
                    if index < 30 { time } else { Duration::from_millis(end_millis) }
                },
            );
            let rate = periods.iter().map(|period| period.0).sum::<u64>() / periods.len() as u64;
            assert!(rate >= CAPACITY * 9 / 10, "rate={rate} at stall_millis={stall_millis}");
        }
    }

    #[test]
    fn latency_that_does_not_depend_on_the_load_sets_no_lasting_limit() {
        for (min_millis, spread_millis) in [(150, 1), (600, 1), (0, 400)] {
            let get_latency = |index: u32| match index {
                ..30 => Duration::ZERO,
                _ => {
                    Duration::from_millis((min_millis + index * index * 37 % spread_millis).into())
                }
            };
            let periods = run_queue(CAPACITY, |index| (get_latency(index), 100 * CAPACITY));
            assert!(periods[100..].iter().all(|period| period.0 == CAPACITY), "{periods:?}");
        }
    }
}

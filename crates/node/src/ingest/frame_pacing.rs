//! How often callers may send frames. A frame takes CPU time that the cost of its batches omits, so a
//! lower credit would not relieve a node that frames saturate. See `journal/many-clients.md`.

use std::time::Duration;

use mergeledger_protocol::timing::Timing;
use mergeledger_types::MonotonicTime;

/// The frames with operations that a node aims to receive per block interval and network thread.
const TARGET_FRAME_COUNT: usize = 48;
/// The most such frames per second. With their replies, they take about half of a core. Early cuts,
/// which trade CPU time for latency, use them all.
const MAX_FRAME_RATE: f64 = 2000.0;
/// With early cuts, the frames that a caller may send while one block executes.
const EARLY_BLOCK_SLOT_COUNT: f64 = 2.0;
/// Its floor per block interval.
const MIN_EARLY_SLOT_COUNT: usize = 8;
/// Many callers skip one more control period after each with overdue cost, and one less after this.
const SKIPPED_PERIOD_LIFETIME: Duration = Duration::from_secs(5);
const MAX_RECEIVE_TIME: Duration = Duration::from_millis(60);

pub(crate) struct FramePacing {
    timing: Timing,
    network_thread_count: usize,
    pub has_early_cuts: bool,
    pub(super) caller_count: usize,
    /// A moving average of the time from a cut to the end of its block.
    block_latency: Duration,
    /// By which an overload has lengthened the flush period of many callers.
    skipped_time: Duration,
    skip_change_time: MonotonicTime,
}

impl FramePacing {
    pub(super) fn new(timing: Timing, network_thread_count: usize) -> Self {
        Self {
            timing,
            network_thread_count,
            has_early_cuts: false,
            caller_count: 0,
            block_latency: Duration::ZERO,
            skipped_time: Duration::ZERO,
            skip_change_time: MonotonicTime::default(),
        }
    }

    pub fn record_block_latency(&mut self, latency: Duration) {
        self.block_latency = (self.block_latency * 7 + latency) / 8;
    }

    pub(super) fn start_period(&mut self, now: MonotonicTime, has_overdue_cost: bool) {
        let period = self.timing.control_period;
        if has_overdue_cost && self.has_many_callers() {
            self.skipped_time =
                period + self.skipped_time.min(self.get_max_flush_time() - period * 2);
        } else if now - self.skip_change_time >= SKIPPED_PERIOD_LIFETIME {
            self.skipped_time = self.skipped_time.saturating_sub(period);
        } else {
            return;
        }
        self.skip_change_time = now;
    }

    pub fn get_flush_slot_count(&self) -> u8 {
        let divide_frames = |count| count * self.network_thread_count / self.caller_count.max(1);
        let mut slot_count = divide_frames(TARGET_FRAME_COUNT);
        if self.has_early_cuts {
            // Further frames would only take the CPU time that shortens the blocks.
            let block_count = self.timing.block_interval.div_duration_f64(self.block_latency);
            let useful_count =
                ((EARLY_BLOCK_SLOT_COUNT * block_count) as usize).max(MIN_EARLY_SLOT_COUNT);
            slot_count = useful_count.min(divide_frames(self.get_max_frame_count() as usize));
        }
        slot_count.clamp(1, u8::MAX.into()) as u8
    }

    pub fn has_many_callers(&self) -> bool {
        self.get_flush_slot_count() == 1
    }

    /// Returns the block intervals per flush of a caller.
    pub fn get_flush_period(&self) -> u8 {
        let count_intervals = |time: Duration| time.div_duration_f64(self.timing.block_interval);
        let period = (self.caller_count as f64 / self.get_max_frame_count()).ceil().max(1.0);
        (period + count_intervals(self.skipped_time))
            .min(count_intervals(self.get_max_flush_time())) as u8
    }

    /// Returns how long before the deadline callers must send. With one slot, all operations of a
    /// block arrive at once, and the node could not certify them in time.
    pub fn get_receive_time(&self) -> Duration {
        let receive_time = (self.timing.block_interval / 3).min(MAX_RECEIVE_TIME);
        if self.has_many_callers() { receive_time } else { Duration::ZERO }
    }

    /// Returns how long a response may wait for others: as long as one more frame per caller would take.
    pub(super) fn get_max_hold_time(&self) -> Duration {
        let frame_rate = MAX_FRAME_RATE / 2.0 * self.network_thread_count as f64;
        Duration::from_secs_f64(self.caller_count as f64 / frame_rate)
            .min(self.timing.control_period)
    }

    /// Per block interval.
    fn get_max_frame_count(&self) -> f64 {
        MAX_FRAME_RATE * self.timing.block_interval.as_secs_f64()
    }

    /// A caller that flushed less often would no longer be counted.
    fn get_max_flush_time(&self) -> Duration {
        self.timing.credit_lifetime - self.timing.control_period
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::config::DEFAULT_BLOCK_INTERVAL;

    use super::*;

    fn create_pacing(caller_count: usize) -> FramePacing {
        FramePacing { caller_count, ..FramePacing::new(Timing::new(DEFAULT_BLOCK_INTERVAL), 1) }
    }

    #[test]
    fn flush_period_grows_with_the_callers() {
        let periods = [0, 200, 500, 5000].map(|count| create_pacing(count).get_flush_period());
        assert_eq!(periods, [1, 1, 2, 4]);
    }

    #[test]
    fn overdue_cost_lowers_the_frames_of_many_callers_only() {
        for (caller_count, expected) in [(4, [1; 6]), (192, [2, 4, 4, 3, 2, 1])] {
            let mut pacing = create_pacing(caller_count);
            let periods = Vec::from_iter((0..90).map(|index| {
                pacing.start_period(MonotonicTime(DEFAULT_BLOCK_INTERVAL * index), index < 8);
                pacing.get_flush_period()
            }));
            assert_eq!([0, 7, 8, 38, 63, 88].map(|index| periods[index]), expected);
        }
    }
}

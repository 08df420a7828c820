//! Limits the blocks that a node serves to substituted siblings, while that delays its own blocks.
//!
//! A catch-up takes all that its sources supply, and their sockets have the highest priority.
//! See `journal/catch-up.md`.

use std::mem;
use std::time::Duration;

use mergeledger_protocol::config::DEFAULT_BLOCK_INTERVAL;
use mergeledger_types::MonotonicTime;

/// The guaranteed rate, as a multiple of the log's. One source suffices for one sibling, and a
/// majority of the rows for all others.
const MIN_LOG_RATE_FACTOR: f64 = 1.5;
/// The weight of one interval in `BlockThrottle::base_latency`.
const LATENCY_WEIGHT: f64 = 0.125;

#[derive(Default)]
pub(crate) struct BlockThrottle {
    /// The mean of the intervals' highest block ages, over those without a transfer.
    base_latency: Duration,
    /// The highest block age of the previous interval, and of the current one.
    peak_ages: [Duration; 2],
    is_limited: bool,
    /// Both are of the current interval.
    served_bytes: u64,
    guaranteed_bytes: u64,
    /// The total that the log had written when the interval started.
    log_bytes: u64,
    next_interval_time: MonotonicTime,
}

pub(crate) struct ThrottleInputs {
    pub now: MonotonicTime,
    /// Of the first block that the node has not finished.
    pub block_age: Duration,
    pub control_period: Duration,
    /// The ledger may then wait for a sibling that catches up.
    pub is_halted: bool,
    pub log_bytes: u64,
    pub min_interval_bytes: u64,
}

impl BlockThrottle {
    pub fn is_open(&self) -> bool {
        !self.is_limited || self.served_bytes < self.guaranteed_bytes
    }

    pub fn record_answer(&mut self, byte_count: usize) {
        self.served_bytes += byte_count as u64;
    }

    pub fn handle_tick(&mut self, inputs: ThrottleInputs) {
        if inputs.now >= self.next_interval_time {
            self.next_interval_time = inputs.now + DEFAULT_BLOCK_INTERVAL;
            if mem::take(&mut self.served_bytes) == 0 {
                self.base_latency = self.base_latency.mul_f64(1.0 - LATENCY_WEIGHT)
                    + self.peak_ages[1].mul_f64(LATENCY_WEIGHT);
            }
            self.peak_ages = [self.peak_ages[1], Duration::ZERO];
            let logged_bytes =
                inputs.log_bytes - mem::replace(&mut self.log_bytes, inputs.log_bytes);
            self.guaranteed_bytes =
                inputs.min_interval_bytes.max((MIN_LOG_RATE_FACTOR * logged_bytes as f64) as u64);
        }
        self.peak_ages[1] = self.peak_ages[1].max(inputs.block_age);
        let max_age =
            (self.base_latency + inputs.control_period / 4).max(inputs.control_period * 3 / 4);
        self.is_limited = !inputs.is_halted && self.peak_ages.iter().any(|&age| age > max_age);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANSWER_BYTES: u64 = 1 << 20;

    /// After 10 s at a latency of `base_millis`, returns the answers of the fifth interval at
    /// `latency_millis`, of at most 100. The log grows by 10 answers per interval.
    fn count_answers(base_millis: u64, latency_millis: u64, is_halted: bool) -> usize {
        let mut throttle = BlockThrottle::default();
        let count_interval_answers = |index: u32| {
            let has_transfer = index >= 50;
            throttle.handle_tick(ThrottleInputs {
                now: MonotonicTime(DEFAULT_BLOCK_INTERVAL * index),
                block_age: Duration::from_millis(if has_transfer {
                    latency_millis
                } else {
                    base_millis
                }),
                control_period: DEFAULT_BLOCK_INTERVAL,
                is_halted,
                log_bytes: u64::from(index) * 10 * ANSWER_BYTES,
                min_interval_bytes: ANSWER_BYTES,
            });
            let mut send_answer = || {
                (has_transfer && throttle.is_open())
                    .then(|| throttle.record_answer(ANSWER_BYTES as usize))
            };
            (0..100).map_while(|_| send_answer()).count()
        };
        Vec::from_iter((0..55).map(count_interval_answers))[54]
    }

    #[test]
    fn transfer_that_delays_blocks_keeps_a_multiple_of_the_log_rate() {
        assert_eq!(
            [(50, 200), (400, 500)].map(|(base, latency)| count_answers(base, latency, false)),
            [15; 2]
        );
    }

    #[test]
    fn latency_that_precedes_a_transfer_does_not_limit_it() {
        assert_eq!(
            [(10, 140), (400, 440)].map(|(base, latency)| count_answers(base, latency, false)),
            [100; 2]
        );
    }

    #[test]
    fn transfer_has_no_limit_during_a_halt() {
        assert_eq!(count_answers(50, 2000, true), 100);
    }
}

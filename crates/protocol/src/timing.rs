//! The durations of flow control and of lag detection. `journal/flow-control.md` has their scenarios.

use std::time::Duration;

use crate::config::DEFAULT_BLOCK_INTERVAL;

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub block_interval: Duration,
    /// Credits are amounts per this period. Shorter periods would follow noise.
    pub control_period: Duration,
    /// The time from a cut to the end of its block that the admission limit aims for, while one
    /// credential's excess would delay another.
    pub shared_block_latency: Duration,
    /// A credit without a renewal ends after this time, and so does a silent caller's demand.
    pub credit_lifetime: Duration,
    /// A read waits for a block that a majority has finished only until this long after its cut.
    pub max_read_delay: Duration,
    /// A node that finishes blocks more than this later than others takes no requests.
    pub max_serving_lag: Duration,
    /// A healthy replica can trail the watermark this long, and a rejection causes a resend.
    pub max_trailing_duration: Duration,
    /// A node that is barely fast enough catches up, and falls behind again within about this time.
    pub recovering_duration: Duration,
    /// A node that has seen no cut for this long presumes that it is cut off.
    pub feed_timeout: Duration,
}

impl Timing {
    pub fn new(block_interval: Duration) -> Self {
        let control_period = block_interval.max(DEFAULT_BLOCK_INTERVAL);
        let timing = Self {
            block_interval,
            control_period,
            shared_block_latency: control_period * 3 / 5,
            credit_lifetime: control_period * 5,
            max_read_delay: block_interval + Duration::from_millis(100),
            max_serving_lag: Duration::from_millis(200),
            max_trailing_duration: Duration::from_millis(300),
            recovering_duration: Duration::from_secs(3),
            feed_timeout: block_interval + Duration::from_millis(1200),
        };
        let lag_thresholds =
            [timing.max_serving_lag, timing.max_trailing_duration, timing.recovering_duration];
        let renewal_time = block_interval + control_period * 2;
        assert!(
            lag_thresholds.is_sorted() && renewal_time < timing.credit_lifetime,
            "durations are out of order in {timing:?}"
        );
        timing
    }
}

//! The durations of flow control and of lag detection. `journal/flow-control.md` has their scenarios.

use std::time::Duration;

use crate::config::DEFAULT_BLOCK_INTERVAL;

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub block_interval: Duration,
    /// Credits are amounts per this period. Shorter periods would follow noise.
    pub control_period: Duration,
    /// A credit without a renewal ends after this time, and so does a silent caller's demand.
    pub credit_lifetime: Duration,
    /// A read waits for a block that a majority has finished only until this long after its cut.
    pub max_read_delay: Duration,
    /// An entry, a ping or a node's cut is late once the cluster has advanced by this much.
    pub max_serving_lag: Duration,
    /// A writer rejects batches once the watermark is this far past an unanswered entry or ping.
    pub certification_timeout: Duration,
    /// The time between the pings of an idle writer.
    pub ping_interval: Duration,
    /// An idle writer that needs this long for a log write, and is behind, is a slow machine.
    pub slow_write_time: Duration,
    /// Clients prefer other nodes to one that was late twice within this time.
    pub recovering_duration: Duration,
    /// A node rejects batches if no cut has reached it, or no report the leader, for this long.
    pub feed_timeout: Duration,
    /// The ledger counts as halted once the watermark has not risen for this long.
    pub halt_timeout: Duration,
}

impl Timing {
    pub fn new(block_interval: Duration) -> Self {
        let control_period = block_interval.max(DEFAULT_BLOCK_INTERVAL);
        let timing = Self {
            block_interval,
            control_period,
            credit_lifetime: control_period * 5,
            max_read_delay: block_interval + Duration::from_millis(100),
            max_serving_lag: Duration::from_millis(200),
            certification_timeout: block_interval + Duration::from_millis(300),
            ping_interval: Duration::from_millis(800),
            slow_write_time: control_period / 4,
            recovering_duration: Duration::from_secs(3),
            feed_timeout: block_interval + Duration::from_millis(1200),
            halt_timeout: block_interval + Duration::from_secs(3),
        };
        let renewal_time = block_interval + control_period * 2;
        assert!(
            timing.max_serving_lag < timing.certification_timeout
                && renewal_time < timing.credit_lifetime,
            "durations are out of order in {timing:?}"
        );
        timing
    }
}

//! Decides whether a thread has enough requests for a client of its own.
//!
//! Each client has its own barriers and frames. At 2,000 reads/s, eight took 1.7 of the nodes' cores.

use std::sync::Mutex;
use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_millis(250);
/// About 3% of a core. All threads below it together take a quarter of the shared client.
const MIN_PERIOD_COST: u64 = 750;
/// A body costs as much as a request per this many bytes.
const REQUEST_COST_BYTES: u64 = 512;

#[derive(Default)]
pub(crate) struct LoadMeter(Mutex<Costs>);

#[derive(Default)]
struct Costs {
    start_time: Option<Instant>,
    current: u64,
    previous: u64,
}

impl LoadMeter {
    /// Returns whether the current period or the previous one was busy.
    pub fn record_request(&self, now: Instant, body_bytes: u64) -> bool {
        let mut costs = self.0.lock().expect("no holder of the lock panics");
        let age = now.saturating_duration_since(*costs.start_time.get_or_insert(now));
        if age >= PERIOD {
            let previous = if age < 2 * PERIOD { costs.current } else { 0 };
            *costs = Costs { start_time: Some(now), current: 0, previous };
        }
        costs.current += 1 + body_bytes / REQUEST_COST_BYTES;
        costs.current.max(costs.previous) >= MIN_PERIOD_COST
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thread_is_busy_until_the_end_of_the_next_period() {
        let (meter, start_time) = (LoadMeter::default(), Instant::now());
        let large_bytes = MIN_PERIOD_COST * REQUEST_COST_BYTES;
        for (period, body_bytes, expected) in [
            (0, 0, false),
            (0, large_bytes, true),
            (1, 0, true),
            (2, 0, false),
            (2, large_bytes, true),
            (4, 0, false),
        ] {
            assert_eq!(meter.record_request(start_time + period * PERIOD, body_bytes), expected);
        }
    }
}

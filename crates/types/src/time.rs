//! A clock reading that cannot be taken from the system by accident, and the phase of a periodic event.

use std::{collections::VecDeque, ops, time::Duration};

/// Time since an arbitrary origin, supplied by the server or the simulator. Never decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MonotonicTime(pub Duration);

impl ops::Add<Duration> for MonotonicTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

impl ops::Sub for MonotonicTime {
    type Output = Duration;

    /// Returns zero if `earlier` is later than `self`.
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// Estimates when an event that repeats with a fixed period occurs, from observations that are each
/// late by an unknown delay.
#[derive(Default)]
pub struct PhaseEstimator {
    /// Recent observations, as offsets into the period.
    samples_micros: VecDeque<u64>,
    phase_micros: u64,
}

impl PhaseEstimator {
    const SAMPLE_COUNT: usize = 8;

    /// No plain minimum exists modulo the period. The estimate is instead the sample that explains
    /// the others with the least total delay.
    pub fn record_observation(&mut self, time: MonotonicTime, period: Duration) {
        let period_micros = convert_to_positive_micros(period);
        let samples = &mut self.samples_micros;
        if samples.len() == Self::SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back(time.0.as_micros() as u64 % period_micros);
        let sum_delays = |&phase: &u64| -> u64 {
            samples.iter().map(|sample| (sample + period_micros - phase) % period_micros).sum()
        };
        self.phase_micros = samples.iter().copied().min_by_key(sum_delays).unwrap_or_default();
    }

    /// Returns how long before `time` the event last occurred, which is less than `period`.
    pub fn get_elapsed_time(&self, time: MonotonicTime, period: Duration) -> Duration {
        let period_micros = convert_to_positive_micros(period);
        let time_micros = time.0.as_micros() as u64 + period_micros;
        Duration::from_micros((time_micros - self.phase_micros) % period_micros)
    }
}

fn convert_to_positive_micros(duration: Duration) -> u64 {
    (duration.as_micros() as u64).max(1)
}

//! A clock reading that cannot be taken from the system by accident.

use std::{ops, time::Duration};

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

//! The credit that one node has given this client, spent as a token bucket.

use std::time::Duration;

use mergeledger_protocol::flow::PLAIN_PAYMENT_COST;
use mergeledger_protocol::timing::Timing;
use mergeledger_types::MonotonicTime;

/// The most that a client spends per control period before the node has given it a credit.
const INITIAL_CREDIT: u64 = 1024 * PLAIN_PAYMENT_COST;

pub struct Credit {
    timing: Timing,
    /// The time between flushes that the node asks for.
    pub flush_period: Duration,
    /// Per control period.
    amount: u64,
    expiry_time: MonotonicTime,
    /// When the credit will have covered all that was spent.
    drain_time: MonotonicTime,
}

impl Credit {
    pub fn new(timing: Timing) -> Self {
        let (expiry_time, drain_time) = Default::default();
        Self {
            timing,
            flush_period: timing.block_interval,
            amount: INITIAL_CREDIT,
            expiry_time,
            drain_time,
        }
    }

    /// The bucket holds more than a period, so that a late flush loses nothing. One batch may overdraw it.
    pub fn is_available(&self, now: MonotonicTime) -> bool {
        self.drain_time - now < self.get_period() * 5 / 4
    }

    /// Returns true if `cost` is more than one flush can spend.
    pub fn is_exceeded_by(&self, cost: u64) -> bool {
        cost as f64 / 2.0
            > self.amount as f64 * self.get_period().div_duration_f64(self.timing.control_period)
    }

    fn get_period(&self) -> Duration {
        self.timing.control_period.max(self.flush_period)
    }

    pub fn spend_cost(&mut self, now: MonotonicTime, cost: u64) {
        if now >= self.expiry_time {
            self.amount = self.amount.min(INITIAL_CREDIT);
        }
        let duration = self.timing.control_period.mul_f64(cost as f64 / self.amount as f64);
        // Only a request brings a new credit, so the wait ends when the node would drop this caller.
        self.drain_time =
            (self.drain_time.max(now) + duration).min(now + self.timing.credit_lifetime);
    }

    /// A larger credit covers past spending sooner. A smaller one does not make it a larger debt.
    pub fn renew_credit(&mut self, now: MonotonicTime, amount: u64) {
        let amount = amount.max(PLAIN_PAYMENT_COST);
        let ratio = (self.amount as f64 / amount as f64).min(1.0);
        self.drain_time = now + (self.drain_time - now).mul_f64(ratio);
        (self.amount, self.expiry_time) = (amount, now + self.timing.credit_lifetime);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expired_credit_admits_no_burst() {
        let (timing, start_time) = (Timing::new(Duration::from_secs(1)), MonotonicTime::default());
        let availability = [timing.control_period, timing.credit_lifetime].map(|idle_duration| {
            let mut credit = Credit::new(timing);
            credit.renew_credit(start_time, 100 * INITIAL_CREDIT);
            credit.spend_cost(start_time + idle_duration, 2 * INITIAL_CREDIT);
            credit.is_available(start_time + idle_duration)
        });
        assert_eq!(availability, [true, false]);
    }
}

//! The cost that one node allows this client to send until its next grant.

use std::time::Duration;

use mergeledger_protocol::flow::PLAIN_PAYMENT_COST;
use mergeledger_protocol::timing::Timing;
use mergeledger_types::MonotonicTime;

/// What a client may spend without a grant, once per `Timing::credit_lifetime`.
const INITIAL_CREDIT: u64 = 1024 * PLAIN_PAYMENT_COST;

pub struct Credit {
    lifetime: Duration,
    granted_cost: u64,
    /// One batch may take it above `granted_cost`. The next grant pays for that excess.
    spent_cost: u64,
    expiry_time: MonotonicTime,
}

impl Credit {
    pub fn new(timing: Timing) -> Self {
        Self {
            lifetime: timing.credit_lifetime,
            granted_cost: INITIAL_CREDIT,
            spent_cost: 0,
            expiry_time: MonotonicTime::default(),
        }
    }

    pub fn is_available(&self, now: MonotonicTime) -> bool {
        self.spent_cost < self.granted_cost || now >= self.expiry_time
    }

    /// Returns true if `cost` is more than the next two grants are likely to cover.
    pub fn is_exceeded_by(&self, cost: u64) -> bool {
        cost / 2 > self.granted_cost
    }

    pub fn spend_cost(&mut self, now: MonotonicTime, cost: u64) {
        // The node has dropped this caller, and only a request brings a new grant.
        if now >= self.expiry_time {
            self.spent_cost = 0;
            self.renew_credit(now, self.granted_cost.min(INITIAL_CREDIT));
        }
        self.spent_cost += cost;
    }

    /// Replaces what is left of the last grant.
    pub fn renew_credit(&mut self, now: MonotonicTime, granted_cost: u64) {
        self.spent_cost = self.spent_cost.saturating_sub(self.granted_cost);
        (self.granted_cost, self.expiry_time) = (granted_cost, now + self.lifetime);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_TIME: MonotonicTime = MonotonicTime(Duration::ZERO);

    #[test]
    fn expired_credit_admits_no_burst() {
        let timing = Timing::new(Duration::from_secs(1));
        let availability = [timing.control_period, timing.credit_lifetime].map(|idle_duration| {
            let mut credit = Credit::new(timing);
            credit.renew_credit(START_TIME, 100 * INITIAL_CREDIT);
            credit.spend_cost(START_TIME + idle_duration, 2 * INITIAL_CREDIT);
            credit.is_available(START_TIME + idle_duration)
        });
        assert_eq!(availability, [true, false]);
    }

    #[test]
    fn grant_pays_for_an_excess_and_replaces_a_remainder() {
        for (spent_cost, expected) in [(40, 100), (130, 70), (250, 0)] {
            let mut credit = Credit::new(Timing::new(Duration::from_secs(1)));
            credit.renew_credit(START_TIME, 100);
            credit.spend_cost(START_TIME, spent_cost);
            credit.renew_credit(START_TIME, 100);
            let mut available_cost = 0;
            while credit.is_available(START_TIME) {
                credit.spend_cost(START_TIME, 1);
                available_cost += 1;
            }
            assert_eq!(available_cost, expected, "after spent_cost {spent_cost}");
        }
    }
}

//! Generates daily and monthly limits whose periods end while a run has traffic.

use mergeledger_types::PeriodLimitsPatch;

use crate::random::Random;

/// 2027-02-01T08:00:00Z. Every run starts at this time of day.
pub(crate) const START_UNIX_MICROS: u64 = 1_801_468_800_000_000;
const SECONDS_PER_DAY: i32 = 86_400;
/// Most traffic ends by this time.
const MAX_MIDNIGHT_SECONDS: u64 = 12;

pub(crate) struct PeriodWorkload {
    random: Random,
    cap_probability: f64,
    max_amount: u64,
    /// The midnights follow this time.
    pub start_unix_micros: u64,
    pub has_count_limits: bool,
}

impl PeriodWorkload {
    /// `max_amount` is that of a typical payment.
    pub fn new(mut random: Random, max_amount: u64) -> Self {
        Self {
            cap_probability: random.choose_item(&[0.1, 0.3, 0.6]),
            random,
            max_amount,
            start_unix_micros: START_UNIX_MICROS,
            has_count_limits: false,
        }
    }

    pub fn draw_patch(&mut self) -> PeriodLimitsPatch {
        PeriodLimitsPatch {
            debit_cap_per_day: self.draw_cap(15),
            credit_cap_per_day: self.draw_cap(25),
            debit_cap_per_month: self.draw_cap(40),
            credit_cap_per_month: self.draw_cap(50),
            utc_offset_seconds: self.random.draw_bool(0.8).then(|| self.draw_offset()),
            debit_count_per_day: self.draw_count_limit(),
            credit_count_per_day: self.draw_count_limit(),
        }
    }

    fn draw_cap(&mut self, scale: u64) -> Option<Option<u64>> {
        let cap = self.random.draw_integer(0..=self.max_amount * scale);
        let cap = self.random.draw_bool(0.85).then_some(cap);
        self.random.draw_bool(self.cap_probability).then_some(cap)
    }

    fn draw_count_limit(&mut self) -> Option<Option<u32>> {
        (self.has_count_limits && self.random.draw_bool(self.cap_probability))
            .then(|| self.random.draw_bool(0.85).then(|| self.random.draw_integer(0..=30) as u32))
    }

    /// A run starts on the first day of a month in UTC. So the month ends at a negative offset's
    /// midnight, and only the day at a positive one's.
    fn draw_offset(&mut self) -> i32 {
        let midnight_seconds =
            self.start_unix_micros / 1_000_000 + self.random.draw_integer(1..=MAX_MIDNIGHT_SECONDS);
        let time_of_day = (midnight_seconds % SECONDS_PER_DAY as u64) as i32;
        (self.random.choose_item(&[0, SECONDS_PER_DAY]) - time_of_day) % SECONDS_PER_DAY
    }
}

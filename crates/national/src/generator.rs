//! Schedules one generator's requests: Poisson arrivals, periodic sweeps, and those that follow a reply.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::arrivals::{
    Arrival, ArrivalProcess, CONFLICT_SHARE, HOT_SWEEPS_PER_SECOND, PURCHASE_SHARE, REFUND_SHARE,
    REPEAT_SHARE,
};
use crate::keys::{KeyPurpose, KeySequence};
use crate::merchants::HOT_MERCHANT_COUNT;
use crate::plan::{Plan, RandomStream};
use crate::request::Legs;
use crate::sample::Sample;
use crate::writes::WriteFactory;
use crate::{Attempt, Body, Key, Leg, Outcome, Read, Request, Write, WriteKind};

const READ_AFTER_WRITE_PROBABILITY: f64 = 0.9;
const MAX_RECENT_LOOKUP_AGE: Duration = Duration::from_secs(120);
/// The share of each maximum age.
const REPEAT_AGES: [(f64, Duration); 3] =
    [(0.8, Duration::from_secs(2)), (0.15, Duration::from_secs(300)), (0.05, Duration::MAX)];
const REFUND_AGES: [(f64, Duration); 2] = [(0.5, Duration::from_secs(300)), (0.5, Duration::MAX)];

enum Timer {
    SettleHold { hold: Key, leg: Leg },
    SweepHotMerchant { sweep_index: u64 },
}

pub struct Generator {
    plan: Plan,
    random: SmallRng,
    arrivals: ArrivalProcess,
    writes: WriteFactory,
    unused_keys: KeySequence,
    /// Keyed by the due time and a unique number.
    timers: BTreeMap<(Duration, u64), Timer>,
    timer_count: u64,
    /// The reads that replies have caused. They are due at once, so their times are in order.
    due_reads: VecDeque<(Duration, Read)>,
    sent_writes: Sample<Write>,
    committed_purchases: Sample<(Key, Legs)>,
    answered_keys: Sample<(Key, WriteKind)>,
}

impl Generator {
    pub fn new(plan: Plan, generator_index: u64) -> Self {
        let Plan { generator_count, writes_per_second, .. } = plan;
        assert!(
            generator_index < generator_count,
            "generator_index must be below {generator_count}, got {generator_index}"
        );
        assert!(
            writes_per_second > 0.0,
            "writes_per_second must be positive, got {writes_per_second}"
        );
        let mut generator = Self {
            plan,
            random: plan.create_random(RandomStream::Selection, generator_index),
            arrivals: ArrivalProcess::new(plan, generator_index),
            writes: WriteFactory::new(plan, generator_index),
            unused_keys: KeySequence::new(plan, generator_index, KeyPurpose::Unused),
            timers: BTreeMap::new(),
            timer_count: 0,
            due_reads: VecDeque::new(),
            sent_writes: Sample::new(&REPEAT_AGES, REPEAT_SHARE),
            committed_purchases: Sample::new(&REFUND_AGES, REFUND_SHARE / PURCHASE_SHARE),
            answered_keys: Sample::new(&[(1.0, Duration::MAX)], CONFLICT_SHARE),
        };
        generator.schedule_hot_sweep(generator_index);
        generator
    }

    /// Returns the holds to place before the run. Record their outcomes with the time 0.
    pub fn create_opening_holds(&mut self) -> Vec<Write> {
        self.writes.create_opening_holds()
    }

    /// Returns the next request that is due at or before `now`, with its scheduled time.
    pub fn poll_request(&mut self, now: Duration) -> Option<(Duration, Request)> {
        loop {
            let arrival_time = self.arrivals.get_next_time();
            let timer = self.timers.first_entry().filter(|entry| entry.key().0 <= arrival_time);
            let time = timer.as_ref().map_or(arrival_time, |entry| entry.key().0);
            let is_due = |&mut (read_time, _): &mut (Duration, Read)| read_time <= time.min(now);
            if let Some((time, read)) = self.due_reads.pop_front_if(is_due) {
                return Some((time, Request::Read(read)));
            }
            if time > now || time >= self.plan.duration {
                return None;
            }
            self.writes.advance_time(time);
            let request = match timer.map(|entry| entry.remove()) {
                Some(timer) => Some(self.handle_timer(timer)),
                None => self.handle_arrival(time),
            };
            let Some(request) = request else { continue };
            if let Request::Write(write @ Write { attempt: Attempt::First, .. }) = &request {
                self.sent_writes.offer_item(time, write, &mut self.random);
            }
            return Some((time, request));
        }
    }

    pub fn record_outcome(&mut self, now: Duration, write: &Write, outcome: &Outcome) {
        if write.attempt != Attempt::First {
            return;
        }
        if write.body.get_parent().is_none() {
            self.answered_keys.offer_item(now, &(write.key, write.kind), &mut self.random);
        }
        if let Some(account) = write.wallet
            && !now.is_zero()
            && self.random.random_bool(READ_AFTER_WRITE_PROBABILITY)
        {
            let read = Read::Balance { account, min_block: Some(outcome.block) };
            self.due_reads.extend((now < self.plan.duration).then_some((now, read)));
        }
        let Ok(legs) = &outcome.result else { return };
        if let (&Body::Hold { leg, .. }, Some(delay)) = (&write.body, write.settlement_delay) {
            self.schedule_timer(now + delay, Timer::SettleHold { hold: write.key, leg });
        }
        if matches!(write.kind, WriteKind::MerchantPayment | WriteKind::Capture) {
            let purchase = (outcome.id, legs.clone());
            self.committed_purchases.offer_item(now, &purchase, &mut self.random);
        }
    }

    fn schedule_timer(&mut self, time: Duration, timer: Timer) {
        if time < self.plan.duration {
            self.timer_count += 1;
            self.timers.insert((time, self.timer_count), timer);
        }
    }

    /// The generators take turns in one sequence of sweeps, which cycles through the hot ranks.
    fn schedule_hot_sweep(&mut self, sweep_index: u64) {
        let time = Duration::from_secs(sweep_index) / HOT_SWEEPS_PER_SECOND;
        self.schedule_timer(time, Timer::SweepHotMerchant { sweep_index });
    }

    fn handle_timer(&mut self, timer: Timer) -> Request {
        match timer {
            Timer::SettleHold { hold, leg } => {
                Request::Write(self.writes.create_hold_settlement(hold, leg))
            }
            Timer::SweepHotMerchant { sweep_index } => {
                self.schedule_hot_sweep(sweep_index + self.plan.generator_count);
                Request::Write(self.writes.create_hot_sweep(1 + sweep_index % HOT_MERCHANT_COUNT))
            }
        }
    }

    /// Returns `None` if the arrival refers to an earlier write, and there is none yet.
    fn handle_arrival(&mut self, now: Duration) -> Option<Request> {
        let Self { writes, random, .. } = self;
        let create_balance_read =
            |account| Request::Read(Read::Balance { account, min_block: None });
        let create_lookup = |key, is_recent| Request::Read(Read::Lookup { key, is_recent });
        Some(match self.arrivals.pop_arrival() {
            Arrival::MerchantPayment => Request::Write(writes.create_merchant_payment()),
            Arrival::Hold => Request::Write(writes.create_hold()),
            Arrival::WalletToWallet => Request::Write(writes.create_wallet_transfer()),
            Arrival::TopUp => Request::Write(writes.create_top_up()),
            Arrival::Withdrawal => Request::Write(writes.create_withdrawal()),
            Arrival::Salary => Request::Write(writes.create_salary()),
            Arrival::ColdSweep => Request::Write(writes.create_cold_sweep()?),
            Arrival::CreateAccount => Request::Write(writes.create_account()),
            Arrival::ChangeLimits => Request::Write(writes.create_limit_change()),
            Arrival::Refund => {
                let (payment, legs) = self.committed_purchases.take_item(now, random)?;
                Request::Write(writes.create_refund(payment, &legs))
            }
            Arrival::Repeat => {
                let write = self.sent_writes.take_item(now, random)?;
                Request::Write(Write { attempt: Attempt::Repeat, ..write })
            }
            Arrival::Conflict => {
                let (key, kind) = self.answered_keys.take_item(now, random)?;
                Request::Write(writes.create_conflict(key, kind))
            }
            Arrival::WalletBalance => create_balance_read(writes.draw_wallet()),
            Arrival::MerchantBalance => create_balance_read(writes.draw_merchant()),
            Arrival::RecentLookup => {
                let min_time = now.saturating_sub(MAX_RECENT_LOOKUP_AGE);
                create_lookup(writes.get_operation_keys().choose_key(min_time, random)?, true)
            }
            Arrival::UnusedLookup => create_lookup(self.unused_keys.create_key(now), false),
            Arrival::OldLookup => create_lookup(
                writes.get_operation_keys().choose_key(Duration::ZERO, random)?,
                false,
            ),
        })
    }
}

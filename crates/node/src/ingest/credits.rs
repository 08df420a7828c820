//! Divides the node's admission limit max-min fairly: among credentials, and then among the
//! connections of each. See `journal/flow-control.md`.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use mergeledger_protocol::admission_window::{AdmissionWindow, MAX_OUTSTANDING_SHARE_COUNT};
use mergeledger_protocol::client::{Answer, RequestId, Response};
use mergeledger_protocol::flow::{CredentialFilter, MIN_CREDIT, compute_fair_share};
use mergeledger_protocol::timing::Timing;
use mergeledger_types::{MonotonicTime, Principal};

use crate::outgoing::ConnectionId;

/// The window's share does not fall below this fraction of the initial one.
const MIN_SHARE_DIVISOR: u64 = 64;
/// Batches are rejected once a credential has exceeded its credits by this many shares, or the node
/// has exceeded its window by twice as many.
const MAX_EXCESS_SHARE_COUNT: u64 = 3;
/// The control periods for which a caller may spend a credit, as in `Timing::credit_lifetime`.
const CREDIT_PERIOD_COUNT: usize = 5;
/// The frames with operations that a node aims to receive per block interval and network thread.
const TARGET_FRAME_COUNT: usize = 48;
/// Replaces it with early cuts, which trade CPU time for latency.
const EARLY_CUT_FRAME_COUNT: usize = 8 * TARGET_FRAME_COUNT;
/// With early cuts, the frames that a caller may send while one block executes.
const EARLY_BLOCK_SLOT_COUNT: f64 = 2.0;
/// Its floor per block interval.
const MIN_EARLY_SLOT_COUNT: usize = 8;
/// The most such frames per second. With their replies, they take about half of a core.
const MAX_FRAME_RATE: f64 = 2000.0;
/// Replaces `MAX_FRAME_RATE` while blocks take longer than a control period.
const MAX_CONGESTED_FRAME_RATE: f64 = 1000.0;
/// Many callers skip one more control period after each with overdue cost, and one less after this.
const SKIPPED_PERIOD_LIFETIME: Duration = Duration::from_secs(5);
const MAX_SKIPPED_PERIOD_COUNT: u32 = 3;
/// More callers than this share the `MIN_CREDIT` of this many.
const MIN_CREDIT_CALLER_COUNT: u64 = 24;
const MAX_RECEIVE_TIME: Duration = Duration::from_millis(60);

pub(crate) struct Credits {
    timing: Timing,
    network_thread_count: usize,
    pub has_early_cuts: bool,
    /// A moving average of the time from a cut to the end of its block.
    block_latency: Duration,
    /// The admission limit, per control period.
    share: u64,
    /// The values of `share` in the preceding periods, newest first. A debt may stem from their
    /// credits, so it is compared with the largest.
    previous_shares: [u64; CREDIT_PERIOD_COUNT],
    /// The part of `share` that the node's own backlogs allow.
    local_share: u64,
    window: AdmissionWindow,
    period_start_time: MonotonicTime,
    congestion_end_time: MonotonicTime,
    /// The control periods by which an overload has lengthened the flush period of many callers.
    skipped_period_count: u32,
    skip_change_time: MonotonicTime,
    credentials: BTreeMap<Principal, Credential>,
    callers: BTreeMap<ConnectionId, Caller>,
    needs_division: bool,
}

#[derive(Default)]
struct Credential {
    connections: Vec<ConnectionId>,
    credit: u64,
    /// Of the preceding period. Callers spend it until `credit` reaches them.
    previous_credit: u64,
    /// The admitted cost that the credits of past periods have not covered.
    debt: u64,
    is_limited: bool,
}

#[derive(Default)]
struct Caller {
    admitted_cost: u64,
    previous_admitted_cost: u64,
    backlog_cost: u64,
    request_time: MonotonicTime,
    credit: u64,
    announced_credit: u64,
    awaits_outcomes: bool,
    hold_start_time: Option<MonotonicTime>,
}

impl Caller {
    fn get_demand(&self) -> u64 {
        self.admitted_cost.max(self.previous_admitted_cost).saturating_add(self.backlog_cost)
    }
}

impl Credits {
    pub fn new(admission_limit: u64, timing: Timing, network_thread_count: usize) -> Self {
        let share = compute_share(admission_limit, &timing);
        Self {
            timing,
            network_thread_count,
            has_early_cuts: false,
            block_latency: Duration::ZERO,
            share,
            previous_shares: [0; CREDIT_PERIOD_COUNT],
            local_share: share,
            window: AdmissionWindow::new(share / MIN_SHARE_DIVISOR),
            period_start_time: MonotonicTime::default(),
            congestion_end_time: MonotonicTime::default(),
            skipped_period_count: 0,
            skip_change_time: MonotonicTime::default(),
            credentials: BTreeMap::new(),
            callers: BTreeMap::new(),
            needs_division: false,
        }
    }

    /// Must precede the batches of each frame.
    pub fn record_frame(
        &mut self,
        now: MonotonicTime,
        connection: ConnectionId,
        principal: &Principal,
        backlog_cost: u64,
    ) {
        let caller = self.callers.entry(connection).or_insert_with(|| {
            self.credentials.entry(principal.clone()).or_default().connections.push(connection);
            Caller::default()
        });
        self.needs_division |= caller.credit == 0 || caller.backlog_cost == 0 && backlog_cost > 0;
        (caller.backlog_cost, caller.request_time) = (backlog_cost, now);
        caller.awaits_outcomes = true;
    }

    pub fn has_caller(&self, connection: ConnectionId) -> bool {
        self.callers.contains_key(&connection)
    }

    /// Must precede a batch that has waited since its frame, because its caller may have expired.
    pub fn renew_caller(
        &mut self,
        now: MonotonicTime,
        connection: ConnectionId,
        principal: &Principal,
    ) {
        let backlog_cost = self.callers.get(&connection).map_or(0, |caller| caller.backlog_cost);
        self.record_frame(now, connection, principal, backlog_cost);
    }

    /// The backstop for callers that ignore their credits. It never rejects a credential's first batch.
    pub fn can_admit_batch(&self, principal: &Principal) -> bool {
        let Credential { debt, credit, .. } = self.credentials[principal];
        let share = self.window.get_share(self.local_share).max(credit);
        let window_cost = self.window.get_max_outstanding_cost(self.local_share);
        let max_outstanding_cost = window_cost.max(MAX_OUTSTANDING_SHARE_COUNT * share)
            + 2 * MAX_EXCESS_SHARE_COUNT * share;
        let max_share = self.previous_shares.into_iter().fold(self.share.max(credit), u64::max);
        debt == 0
            || debt < MAX_EXCESS_SHARE_COUNT * max_share
                && self.window.get_outstanding_cost() < max_outstanding_cost
    }

    pub fn record_admission(&mut self, connection: ConnectionId, principal: &Principal, cost: u64) {
        self.window.record_admission(cost);
        self.credentials.get_mut(principal).expect("the frame is recorded").debt += cost;
        self.callers.get_mut(&connection).expect("the frame is recorded").admitted_cost += cost;
    }

    pub fn record_block_latency(&mut self, now: MonotonicTime, latency: Duration) {
        self.block_latency = (self.block_latency * 7 + latency) / 8;
        if latency > self.timing.control_period {
            self.congestion_end_time = now + self.timing.credit_lifetime;
        }
    }

    /// Ask this once per block interval.
    pub fn is_period_due(&self, now: MonotonicTime) -> bool {
        now - self.period_start_time + self.timing.block_interval / 2 >= self.timing.control_period
    }

    /// `local_limit` is the part of the admission limit that the node may use.
    pub fn start_period(
        &mut self,
        now: MonotonicTime,
        [limit, local_limit]: [u64; 2],
        outstanding_cost: u64,
    ) {
        self.period_start_time = now;
        self.previous_shares.rotate_right(1);
        self.previous_shares[0] = self.share;
        self.share = compute_share(limit, &self.timing);
        self.local_share = compute_share(local_limit, &self.timing);
        self.window.start_period(outstanding_cost);
        self.update_skipped_period_count(now);
        tracing::trace!(
            outstanding_cost,
            self.share,
            window_share = self.window.get_share(self.local_share),
            "started a control period"
        );
        self.callers.retain(|_, caller| {
            caller.previous_admitted_cost = mem::take(&mut caller.admitted_cost);
            now - caller.request_time < self.timing.credit_lifetime
        });
        self.credentials.retain(|_, credential| {
            let previous_credit = mem::replace(&mut credential.previous_credit, credential.credit);
            credential.debt =
                credential.debt.saturating_sub(credential.credit.max(previous_credit));
            credential.connections.retain(|connection| self.callers.contains_key(connection));
            credential.debt > 0 || !credential.connections.is_empty()
        });
        self.needs_division = true;
    }

    /// Frames and batches take CPU time that their cost omits, so an overload also reduces their rate.
    fn update_skipped_period_count(&mut self, now: MonotonicTime) {
        if self.window.has_overdue_cost() && self.has_many_callers() {
            self.skipped_period_count = MAX_SKIPPED_PERIOD_COUNT.min(self.skipped_period_count + 1);
        } else if now - self.skip_change_time >= SKIPPED_PERIOD_LIFETIME {
            self.skipped_period_count = self.skipped_period_count.saturating_sub(1);
        } else {
            return;
        }
        self.skip_change_time = now;
    }

    /// Returns the connections that must learn their new credit before their next response.
    pub fn divide_credits(&mut self) -> Vec<ConnectionId> {
        if !mem::take(&mut self.needs_division) {
            return Vec::new();
        }
        let list_demands = |credential: &Credential| -> Vec<u64> {
            credential.connections.iter().map(|id| self.callers[id].get_demand()).collect()
        };
        let demands: Vec<_> = self.credentials.values().map(list_demands).collect();
        let sum_demands = |demands: &Vec<u64>| demands.iter().copied().fold(0, u64::saturating_add);
        let available_cost = self.window.get_available_cost(self.local_share);
        let credit = compute_fair_share(available_cost, demands.iter().map(sum_demands).collect());
        let min_credit = (MIN_CREDIT * MIN_CREDIT_CALLER_COUNT)
            .div_ceil(MIN_CREDIT_CALLER_COUNT.max(self.callers.len() as u64));
        for (credential, demands) in self.credentials.values_mut().zip(demands) {
            let credit = credit.max(min_credit * demands.len() as u64);
            (credential.credit, credential.is_limited) = (credit, sum_demands(&demands) > credit);
            // Repays what the connections sent on older, larger credits.
            let repayment = (credential.debt.saturating_sub(credit) / 2).min(credit / 2);
            let connection_credit = compute_fair_share(credit - repayment, demands).max(min_credit);
            for connection in &credential.connections {
                self.callers.get_mut(connection).expect("it has a caller").credit =
                    connection_credit;
            }
        }
        let is_waiting = |caller: &Caller| {
            caller.backlog_cost > 0 && caller.credit > 2 * caller.announced_credit
        };
        self.callers.iter().filter(|(_, caller)| is_waiting(caller)).map(|(&id, _)| id).collect()
    }

    /// Returns the credit for a response frame, or `None` if the connection submits nothing.
    pub fn announce_credit(&mut self, connection: ConnectionId) -> Option<u64> {
        let caller = self.callers.get_mut(&connection)?;
        caller.announced_credit = caller.credit;
        Some(caller.credit)
    }

    pub fn sum_demands(&self) -> u64 {
        self.callers.values().map(Caller::get_demand).fold(0, u64::saturating_add)
    }

    pub fn get_flush_slot_count(&self) -> u8 {
        let divide_frames = |count| count * self.network_thread_count / self.callers.len().max(1);
        let mut slot_count = divide_frames(TARGET_FRAME_COUNT);
        if self.has_early_cuts {
            // Further frames would only take the CPU time that shortens the blocks.
            let block_count = self.timing.block_interval.div_duration_f64(self.block_latency);
            let useful_count =
                ((EARLY_BLOCK_SLOT_COUNT * block_count) as usize).max(MIN_EARLY_SLOT_COUNT);
            slot_count = useful_count.min(divide_frames(EARLY_CUT_FRAME_COUNT));
        }
        slot_count.clamp(1, u8::MAX.into()) as u8
    }

    pub fn has_many_callers(&self) -> bool {
        self.get_flush_slot_count() == 1
    }

    /// Returns the block intervals per flush of a caller. A lower credit would not relieve a node
    /// that frames saturate. The period stays below `credit_lifetime`, so callers stay counted.
    pub fn get_flush_period(&self) -> u8 {
        let Timing { block_interval, control_period, credit_lifetime, .. } = self.timing;
        let is_congested = self.period_start_time < self.congestion_end_time;
        let frame_rate = if is_congested { MAX_CONGESTED_FRAME_RATE } else { MAX_FRAME_RATE };
        let frame_count = frame_rate * block_interval.as_secs_f64();
        let max_period = (credit_lifetime - control_period).div_duration_f64(block_interval);
        let skipped_count =
            (control_period * self.skipped_period_count).div_duration_f64(block_interval);
        let period = (self.callers.len() as f64 / frame_count).ceil().max(1.0);
        (period + skipped_count).min(max_period) as u8
    }

    /// Returns how long before the deadline callers must send. With one slot, all operations of a
    /// block arrive at once, and the node could not certify them in time.
    pub fn get_receive_time(&self) -> Duration {
        let receive_time = (self.timing.block_interval / 3).min(MAX_RECEIVE_TIME);
        if self.has_many_callers() { receive_time } else { Duration::ZERO }
    }

    /// Returns whether a caller's open frame waits for more responses. Among many callers, outcomes
    /// wait for those of the node's other shards, and balances for the caller's next outcomes.
    pub fn hold_frame(
        &mut self,
        now: MonotonicTime,
        connection: ConnectionId,
        responses: &[(RequestId, Response)],
        awaits_decisions: impl Fn() -> bool,
    ) -> bool {
        // As long as one more frame per caller would take.
        let frame_rate = MAX_CONGESTED_FRAME_RATE * self.network_thread_count as f64;
        let max_hold_time = Duration::from_secs_f64(self.callers.len() as f64 / frame_rate)
            .min(self.timing.control_period);
        let is_block_within_hold_time = max_hold_time >= self.timing.block_interval / 2;
        let has_many_callers = self.has_many_callers();
        let Some(caller) = self.callers.get_mut(&connection) else { return false };
        let can_wait = |(_, response): &(_, Response)| match response {
            Response::Executed { .. } | Response::Resolved { .. } => awaits_decisions(),
            Response::Answer { answer: Answer::Accounts(_), .. } => {
                caller.awaits_outcomes && is_block_within_hold_time
            }
            _ => false,
        };
        let start_time = caller.hold_start_time.unwrap_or(now);
        let is_held = has_many_callers
            && now - start_time < max_hold_time
            && !responses.is_empty()
            && responses.iter().all(can_wait);
        caller.hold_start_time = is_held.then_some(start_time);
        caller.awaits_outcomes &= is_held
            || !responses.iter().any(|(_, response)| matches!(response, Response::Executed { .. }));
        is_held
    }

    /// Returns the credentials with a connection, and those whose demand exceeds their credit.
    pub fn summarize_credentials(&self) -> [CredentialFilter; 2] {
        let [mut active, mut limited] = [CredentialFilter::default(); 2];
        for (principal, credential) in &self.credentials {
            let filter = CredentialFilter::from_principal(principal);
            if !credential.connections.is_empty() {
                active.insert_all(filter);
            }
            if credential.is_limited {
                limited.insert_all(filter);
            }
        }
        [active, limited]
    }
}

fn compute_share(admission_limit: u64, timing: &Timing) -> u64 {
    (admission_limit as f64 * timing.control_period.as_secs_f64()).ceil() as u64
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{BlockNumber, Role};

    use super::*;

    const SHARE: u64 = 1_000_000;
    const NOW: MonotonicTime = MonotonicTime(Duration::from_secs(1));

    fn create_credits() -> Credits {
        Credits::new(SHARE, Timing::new(Duration::from_secs(1)), 1)
    }

    fn create_principal(name: &str) -> Principal {
        Principal::Client { name: name.into(), role: Role::Pay }
    }

    #[test]
    fn more_connections_do_not_raise_the_credit_of_a_credential() {
        let mut credits = create_credits();
        credits.record_frame(NOW, 0, &create_principal("small"), SHARE / 10);
        credits.record_frame(NOW, 1, &create_principal("large"), u64::MAX);
        (2..12).for_each(|id| credits.record_frame(NOW, id, &create_principal("many"), u64::MAX));
        assert_eq!(credits.divide_credits().len(), 12);
        let actual = [0, 1, 2].map(|connection| credits.announce_credit(connection).unwrap());
        assert_eq!(actual, [450_000, 450_000, 45_000]);
    }

    #[test]
    fn only_the_credential_that_ignores_its_credit_is_rejected() {
        let (mut credits, principals) = (create_credits(), ["a", "b"].map(create_principal));
        (0..).zip(&principals).for_each(|(id, name)| credits.record_frame(NOW, id, name, 0));
        credits.record_admission(0, &principals[0], 3 * SHARE);
        credits.record_admission(1, &principals[1], SHARE / 2);
        assert_eq!(principals.map(|principal| credits.can_admit_batch(&principal)), [false, true]);
    }

    #[test]
    fn falling_limit_rejects_no_caller_that_spends_its_preceding_credit() {
        let (mut credits, principal) = (create_credits(), create_principal("a"));
        let mut spent_credit = SHARE;
        for (index, limit) in (0..).zip([SHARE, SHARE / 8, SHARE / 8, SHARE / 8]) {
            let now = NOW + Duration::from_secs(index);
            credits.start_period(now, [limit; 2], 0);
            credits.record_frame(now, 0, &principal, u64::MAX);
            credits.divide_credits();
            credits.record_admission(0, &principal, spent_credit);
            assert!(credits.can_admit_batch(&principal), "rejected in period {index}");
            spent_credit = credits.announce_credit(0).unwrap();
        }
    }

    #[test]
    fn demand_survives_one_empty_period() {
        let (mut credits, principal) = (create_credits(), create_principal("a"));
        credits.record_frame(NOW, 0, &principal, 0);
        credits.record_admission(0, &principal, SHARE);
        let demands = [1, 2].map(|seconds| {
            credits.start_period(NOW + Duration::from_secs(seconds), [SHARE; 2], 0);
            credits.sum_demands()
        });
        assert_eq!(demands, [SHARE, 0]);
    }

    #[test]
    fn flush_period_grows_with_the_callers_and_during_congestion() {
        let timing = Timing::new(Duration::from_millis(200));
        let list_periods = |caller_count| {
            let mut credits = Credits::new(SHARE, timing, 1);
            credits.record_block_latency(NOW, timing.control_period * 2);
            [NOW, NOW + timing.credit_lifetime].map(|now| {
                (0..caller_count)
                    .for_each(|id| credits.record_frame(now, id, &create_principal("a"), 0));
                credits.start_period(now, [SHARE; 2], 0);
                credits.get_flush_period()
            })
        };
        assert_eq!([0, 200, 500, 5000].map(list_periods), [[1, 1], [1, 1], [3, 2], [4, 4]]);
    }

    #[test]
    fn overdue_cost_lowers_the_frames_and_the_minimum_credit_of_many_callers() {
        let timing = Timing::new(Duration::from_millis(200));
        let (mut credits, principal) = (Credits::new(SHARE, timing, 1), create_principal("a"));
        let mut run_period = |index, admitted_cost, outstanding_cost| {
            let now = NOW + timing.control_period * index;
            (0..192).for_each(|id| credits.record_frame(now, id, &principal, u64::MAX));
            credits.record_admission(0, &principal, admitted_cost);
            credits.start_period(now, [SHARE; 2], outstanding_cost);
            credits.divide_credits();
            (credits.get_flush_period(), credits.announce_credit(1).unwrap())
        };
        let stall =
            Vec::from_iter((1..=8).map(|index| run_period(index, SHARE, u64::from(index) * SHARE)));
        assert_eq!([stall[0], stall[7]], [(1, MIN_CREDIT / 8), (4, MIN_CREDIT / 8)]);
        let periods = Vec::from_iter((9..90).map(|index| run_period(index, 0, 0).0));
        assert_eq!([0, 30, 55, 80].map(|index| periods[index]), [4, 3, 2, 1]);
    }

    #[test]
    fn balances_wait_only_for_the_outcomes_of_one_of_many_callers() {
        let block = BlockNumber(1);
        let balances = [(1, Response::Answer { block, answer: Answer::Accounts(Vec::new()) })];
        let outcomes = [(2, Response::Executed { block, exceptions: Vec::new() })];
        let mut credits = Credits::new(SHARE, Timing::new(Duration::from_millis(200)), 1);
        for (caller_count, expected) in [(4, false), (50, false), (150, true)] {
            (0..caller_count)
                .for_each(|id| credits.record_frame(NOW, id, &create_principal("a"), 0));
            assert_eq!(credits.hold_frame(NOW, 0, &balances, || false), expected);
        }
        assert!(!credits.hold_frame(NOW + Duration::from_millis(150), 0, &balances, || true));
        assert!(!credits.hold_frame(NOW, 0, &[(0, Response::Pong)], || true));
        assert!(credits.hold_frame(NOW, 0, &outcomes, || true));
        assert!(!credits.hold_frame(NOW, 0, &outcomes, || false));
        assert!(!credits.hold_frame(NOW, 0, &balances, || false));
    }

    #[test]
    fn stall_suspends_credits_and_its_end_restores_them_at_once() {
        let mut credits = create_credits();
        credits.record_frame(NOW, 0, &create_principal("a"), u64::MAX);
        credits.start_period(NOW, [SHARE; 2], MAX_OUTSTANDING_SHARE_COUNT * SHARE);
        credits.divide_credits();
        assert_eq!(credits.announce_credit(0), Some(MIN_CREDIT));
        credits.start_period(NOW + Duration::from_secs(1), [SHARE; 2], 0);
        assert_eq!(credits.divide_credits(), [0]);
        assert_eq!(credits.announce_credit(0), Some(SHARE));
    }
}

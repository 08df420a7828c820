//! Divides what the node admits per control period max-min fairly: among credentials, and then among
//! the connections of each. See `journal/one-controller.md`.

use std::collections::BTreeMap;
use std::mem;

use mergeledger_protocol::client::{Answer, RequestId, Response};
use mergeledger_protocol::flow::{CredentialFilter, MIN_CREDIT, compute_fair_share};
use mergeledger_protocol::timing::Timing;
use mergeledger_types::{MonotonicTime, Principal};

use super::admission::{Admission, PeriodInputs, UnfinishedCost};
use super::frame_pacing::FramePacing;
use crate::outgoing::ConnectionId;

/// Batches are rejected once a credential's debt is this multiple of the recent credits.
const MAX_DEBT_FACTOR: u64 = 3;
/// More callers than this share the `MIN_CREDIT` of this many.
const MIN_CREDIT_CALLER_COUNT: u64 = 24;

pub(crate) struct Credits {
    timing: Timing,
    pub frames: FramePacing,
    admission: Admission,
    /// A decaying maximum of the periods' available cost. A debt may stem from older credits.
    peak_cost: u64,
    /// As in `ClusterLoad`.
    has_unlimited_beside_limited: bool,
    period_start_time: MonotonicTime,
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
    /// The start of the last period in which its demand exceeded its credit.
    limited_time: Option<MonotonicTime>,
}

#[derive(Default)]
struct Caller {
    admitted_cost: u64,
    previous_admitted_cost: u64,
    backlog_cost: u64,
    request_time: MonotonicTime,
    credit: u64,
    /// In the current period.
    granted_credit: u64,
    /// No frame has carried the grant of the preceding period.
    has_missed_grant: bool,
    awaits_outcomes: bool,
    hold_start_time: Option<MonotonicTime>,
}

impl Caller {
    fn get_demand(&self) -> u64 {
        self.admitted_cost.max(self.previous_admitted_cost).saturating_add(self.backlog_cost)
    }

    /// Within a period, only a much larger credit is granted again.
    fn has_new_credit(&self) -> bool {
        self.credit > 2 * self.granted_credit
    }

    /// Returns whether the caller could run out of credit before its next outcomes bring a grant.
    fn needs_grant(&self, has_many_callers: bool) -> bool {
        let min_demand = if self.has_missed_grant { 0 } else { self.credit / 2 };
        match has_many_callers {
            true => self.backlog_cost > 0 && !self.awaits_outcomes,
            false => self.get_demand() > min_demand,
        }
    }
}

impl Credits {
    pub fn new(initial_limit: u64, timing: Timing, network_thread_count: usize) -> Self {
        let admission = Admission::new(timing.control_period, initial_limit);
        Self {
            timing,
            frames: FramePacing::new(timing, network_thread_count),
            peak_cost: admission.get_available_cost(),
            admission,
            has_unlimited_beside_limited: false,
            period_start_time: MonotonicTime::default(),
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
        self.frames.caller_count = self.callers.len();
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
        debt == 0
            || debt < MAX_DEBT_FACTOR * self.peak_cost.max(credit) && !self.admission.is_full()
    }

    pub fn get_admission_limit(&self) -> u64 {
        self.admission.get_limit()
    }

    pub fn get_sustained_cost(&self) -> u64 {
        self.admission.get_sustained_cost()
    }

    /// Call this several times per period, and before `start_period`.
    pub fn record_progress(
        &mut self,
        now: MonotonicTime,
        sum_cost: impl FnOnce() -> UnfinishedCost,
    ) {
        let cost = self.admission.has_unfinished_cost().then(sum_cost).unwrap_or_default();
        self.admission.record_progress(now, cost);
    }

    pub fn record_admission(&mut self, connection: ConnectionId, principal: &Principal, cost: u64) {
        self.admission.record_admission(cost);
        self.credentials.get_mut(principal).expect("the frame is recorded").debt += cost;
        self.callers.get_mut(&connection).expect("the frame is recorded").admitted_cost += cost;
    }

    /// Ask this once per block interval.
    pub fn is_period_due(&self, now: MonotonicTime) -> bool {
        now - self.period_start_time + self.timing.block_interval / 2 >= self.timing.control_period
    }

    pub fn start_period(&mut self, now: MonotonicTime, mut inputs: PeriodInputs) {
        self.has_unlimited_beside_limited = inputs.cluster_load.has_unlimited_beside_limited;
        // The leader's summary is two periods old.
        let [active, limited] = self.summarize_credentials();
        inputs.cluster_load.has_unlimited_beside_limited |= limited.is_proper_subset(active);
        self.period_start_time = now;
        let has_backlog = self.callers.values().any(|caller| caller.backlog_cost > 0);
        self.admission.start_period(now, inputs, has_backlog);
        self.peak_cost = self.admission.get_available_cost().max(self.peak_cost / 8 * 7);
        self.frames.start_period(now, self.admission.is_overdue(now));
        self.callers.retain(|_, caller| {
            caller.previous_admitted_cost = mem::take(&mut caller.admitted_cost);
            caller.has_missed_grant = mem::take(&mut caller.granted_credit) == 0;
            now - caller.request_time < self.timing.credit_lifetime
        });
        self.frames.caller_count = self.callers.len();
        self.credentials.retain(|_, credential| {
            let previous_credit = mem::replace(&mut credential.previous_credit, credential.credit);
            credential.debt =
                credential.debt.saturating_sub(credential.credit.max(previous_credit));
            credential.connections.retain(|connection| self.callers.contains_key(connection));
            credential.debt > 0 || !credential.connections.is_empty()
        });
        self.needs_division = true;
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
        let totals = Vec::from_iter(demands.iter().map(sum_demands));
        let credit = compute_fair_share(self.admission.get_available_cost(), totals.clone());
        let is_unlimited =
            |(demands, &total): (&Vec<u64>, &u64)| !demands.is_empty() && total <= credit;
        let is_shared =
            self.has_unlimited_beside_limited || demands.iter().zip(&totals).any(is_unlimited);
        let limited_credit = match is_shared {
            true => compute_fair_share(self.admission.get_short_delay_cost(), totals),
            false => credit,
        };
        let min_credit = (MIN_CREDIT * MIN_CREDIT_CALLER_COUNT)
            .div_ceil(MIN_CREDIT_CALLER_COUNT.max(self.callers.len() as u64));
        for (credential, demands) in self.credentials.values_mut().zip(demands) {
            let min_total = min_credit * demands.len() as u64;
            let is_limited = sum_demands(&demands) > credit.max(min_total);
            if is_limited {
                credential.limited_time = Some(self.period_start_time);
            }
            let credit = min_total.max(if is_limited { limited_credit } else { credit });
            credential.credit = credit;
            // Repays what the connections sent on older, larger credits.
            let repayment = (credential.debt.saturating_sub(credit) / 2).min(credit / 2);
            let connection_credit = compute_fair_share(credit - repayment, demands).max(min_credit);
            for connection in &credential.connections {
                self.callers.get_mut(connection).expect("it has a caller").credit =
                    connection_credit;
            }
        }
        let has_many_callers = self.frames.has_many_callers();
        let is_waiting =
            |caller: &Caller| caller.has_new_credit() && caller.needs_grant(has_many_callers);
        self.callers.iter().filter(|(_, caller)| is_waiting(caller)).map(|(&id, _)| id).collect()
    }

    /// Returns the grant for a response frame, or `None` if the connection has no new credit.
    pub fn grant_credit(&mut self, connection: ConnectionId) -> Option<u64> {
        let flush_interval = self.timing.block_interval * self.frames.get_flush_period().into();
        let period_count =
            flush_interval.div_duration_f64(self.timing.control_period).ceil() as u64;
        let caller = self.callers.get_mut(&connection).filter(|caller| caller.has_new_credit())?;
        caller.granted_credit = caller.credit;
        // A caller that arrives within a period gets only what the others have left.
        let remaining_cost = self.admission.get_remaining_cost().max(MIN_CREDIT);
        let grant = caller.credit.saturating_sub(caller.admitted_cost).min(remaining_cost);
        Some((grant + caller.credit * (period_count - 1)).max(1))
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
        let max_hold_time = self.frames.get_max_hold_time();
        let is_block_within_hold_time = max_hold_time >= self.timing.block_interval / 2;
        let has_many_callers = self.frames.has_many_callers();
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

    /// Returns the credentials with a connection, and those whose demand has recently exceeded their credit.
    pub fn summarize_credentials(&self) -> [CredentialFilter; 2] {
        let [mut active, mut limited] = [CredentialFilter::default(); 2];
        let is_recent = |time| self.period_start_time - time < self.timing.credit_lifetime;
        for (principal, credential) in &self.credentials {
            let filter = CredentialFilter::from_principal(principal);
            if !credential.connections.is_empty() {
                active.insert_all(filter);
            }
            if credential.limited_time.is_some_and(is_recent) {
                limited.insert_all(filter);
            }
        }
        [active, limited]
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use mergeledger_types::{BlockNumber, Role};

    use super::*;

    const SHARE: u64 = 1_000_000;
    const NOW: MonotonicTime = MonotonicTime(Duration::from_secs(1));

    fn create_credits() -> Credits {
        Credits::new(SHARE, Timing::new(Duration::from_secs(1)), 1)
    }

    fn start_period(credits: &mut Credits, now: MonotonicTime, unfinished_cost: u64) {
        credits.record_progress(now, || UnfinishedCost { total: unfinished_cost, uncertified: 0 });
        let (cluster_load, block_time, has_append_window) = Default::default();
        credits.start_period(
            now,
            PeriodInputs { cluster_load, block_time, memory_ratio: 1.0, has_append_window },
        );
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
        assert_eq!(credits.divide_credits(), Vec::from_iter(1..12));
        let actual = [0, 1, 2].map(|connection| credits.grant_credit(connection).unwrap());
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
    fn closing_window_rejects_no_caller_that_spends_its_preceding_grant() {
        let (mut credits, principal) = (create_credits(), create_principal("a"));
        let (mut grant, mut unfinished_cost) = (SHARE, 0);
        for index in 0..20 {
            let now = NOW + Duration::from_secs(index);
            start_period(&mut credits, now, unfinished_cost);
            credits.record_frame(now, 0, &principal, u64::MAX);
            credits.divide_credits();
            credits.record_admission(0, &principal, grant);
            unfinished_cost += grant;
            assert!(credits.can_admit_batch(&principal), "rejected in period {index}");
            grant = credits.grant_credit(0).unwrap();
        }
        assert!(grant <= SHARE / 10, "the window is open, with a grant of {grant}");
    }

    #[test]
    fn period_grants_once_and_a_late_caller_gets_only_the_rest() {
        let (mut credits, principal) = (create_credits(), create_principal("a"));
        credits.record_frame(NOW, 0, &principal, u64::MAX);
        credits.divide_credits();
        assert_eq!([(); 2].map(|()| credits.grant_credit(0)), [Some(SHARE), None]);
        credits.record_admission(0, &principal, SHARE * 9 / 10);
        credits.record_frame(NOW, 1, &principal, u64::MAX);
        assert_eq!(credits.divide_credits(), [1]);
        assert_eq!(credits.grant_credit(1), Some(SHARE / 10));
    }

    #[test]
    fn many_callers_share_the_minimum_credit() {
        let (mut credits, principal) = (create_credits(), create_principal("a"));
        (0..192).for_each(|id| credits.record_frame(NOW, id, &principal, u64::MAX));
        credits.record_admission(0, &principal, 8 * SHARE);
        start_period(&mut credits, NOW, 8 * SHARE);
        credits.divide_credits();
        assert_eq!(credits.grant_credit(1), Some(MIN_CREDIT / 8));
    }

    #[test]
    fn limited_credential_gets_less_beside_an_unlimited_one() {
        let list_grants = |backlog_cost| {
            let mut credits = create_credits();
            credits.record_frame(NOW, 0, &create_principal("a"), u64::MAX);
            credits.record_frame(NOW, 1, &create_principal("b"), backlog_cost);
            start_period(&mut credits, NOW, 0);
            credits.divide_credits();
            [0, 1].map(|connection| credits.grant_credit(connection).unwrap())
        };
        assert_eq!(list_grants(u64::MAX), [SHARE; 2]);
        assert_eq!(list_grants(0), [SHARE * 11 / 8, 2 * SHARE]);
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
        credits.record_admission(0, &create_principal("a"), 8 * SHARE);
        let grants = [8 * SHARE, 0].into_iter().zip(0..).map(|(unfinished_cost, seconds)| {
            start_period(&mut credits, NOW + Duration::from_secs(seconds), unfinished_cost);
            assert_eq!(credits.divide_credits(), [0]);
            credits.grant_credit(0).unwrap()
        });
        let grants = Vec::from_iter(grants);
        assert!(grants[0] == MIN_CREDIT && grants[1] >= SHARE / 2, "{grants:?}");
    }
}

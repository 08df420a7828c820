//! The failure detector for one node, and the cluster progress that it is compared with.
//!
//! A late answer alone proves nothing, because the whole cluster may be stalled or saturated. A
//! node is suspected only when it does worse than other nodes. See `journal/client-failover.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::early_cuts::EarlyBlockCounter;
use mergeledger_protocol::flow::{LagState, NodeProgress};
use mergeledger_types::{BlockNumber, MonotonicTime};

pub const PROBE_INTERVAL: Duration = Duration::from_millis(150);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const ROUTINE_PROBE_INTERVAL: Duration = Duration::from_secs(3);
/// Routine probes are frequent until then, so that one delayed sample cannot shift the flushes.
const MIN_ROUND_TRIP_SAMPLE_COUNT: u64 = 4;
/// Replaces `ROUTINE_PROBE_INTERVAL` for a node with few callers and spare credit. A reply is not due
/// until its block ends, so only a probe finds a pause in time to resend for the next cut.
const FREQUENT_PROBE_INTERVAL: Duration = Duration::from_millis(40);
/// Replaces `FREQUENT_PROBE_INTERVAL` for a frame with reads.
const READ_PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// Reads avoid a node that is silent for this long after a frequent probe's answer was due, or for its
/// round trip if that is longer. See `journal/read-redirects.md`.
const STALL_TIMEOUT: Duration = Duration::from_millis(20);
const FREQUENT_PROBE_TIMEOUT: Duration = Duration::from_millis(150);
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// Probe timeouts grow by at most this much while most rows answer slowly.
const MAX_CONGESTION_DELAY: Duration = Duration::from_secs(1);
/// Among many clients, a node may be this much later with probes and batches. They all judge it alike, and
/// their handshakes and frames would then make its siblings late too.
const MANY_CALLER_GRACE_PERIOD: Duration = Duration::from_millis(500);
const PEAK_ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(3);
/// A skipped batch is evidence of congestion at its node for this long.
const SKIPPED_BATCH_LIFETIME: Duration = Duration::from_secs(3);
/// A suspected node's probe is good only within this much of the fastest round trip. A batch
/// crosses a slow link three times, so a delay below `PROBE_TIMEOUT` can already make it late.
const MAX_RECOVERY_PROBE_DELAY: Duration = Duration::from_millis(100);
/// TCP retransmits with a long backoff after a partition, so a new connection recovers sooner.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A slow transfer counts as stalled after this long without new bytes. It covers TCP retransmissions.
const TRANSFER_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// It also does after this long without a whole frame, which leaves time to fail over within the default timeout.
const MAX_FRAME_TRANSFER_DURATION: Duration = Duration::from_secs(20);
/// A link counts as slow for this long after a transfer has exceeded a query's attempt timeout.
const SLOW_LINK_DURATION: Duration = Duration::from_secs(300);
/// Good probes must span this long before traffic returns. A relapse doubles it.
const MIN_RECOVERY_DURATION: Duration = Duration::from_secs(2);
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(16);

/// In order of preference for routing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HealthState {
    Healthy,
    /// Probes are good, but not yet for long enough, or the node was behind a moment ago.
    Recovering,
    /// Answers, but late.
    Slow,
    /// Answers, but is behind or does not serve.
    Failing,
    /// Silent or disconnected. Gets probes only.
    Unreachable,
}

/// The state, whether a recovering node skipped a batch, and whether it still reports a lag. Routing
/// prefers the lowest rank. The flags break ties, because a node with a stalled disk or a slow execution
/// answers probes as fast as any other.
pub type RoutingRank = (HealthState, bool, bool);

#[derive(Default)]
pub struct ClusterProgress {
    early_blocks: EarlyBlockCounter,
    /// The newest block that any node is known to have finished.
    pub finished_block: BlockNumber,
    /// When any node last sent a frame.
    pub last_frame_time: MonotonicTime,
    /// A batch that a healthy node got before this time is in a finished block.
    pub settled_time: MonotonicTime,
    pub has_many_callers: bool,
    /// The minimum over all nodes, because every sample from a slow node is inflated.
    min_round_trip: Option<Duration>,
    round_trip_sample_count: u64,
    quorum_size: usize,
    /// Each row's slowest recent probe, and the time of its answer.
    peak_round_trips: BTreeMap<u8, (Duration, MonotonicTime)>,
    /// Future values of `settled_time`, each with the block that must finish first.
    pending_block_times: VecDeque<(BlockNumber, MonotonicTime)>,
}

impl ClusterProgress {
    fn get_round_trip(&self) -> Duration {
        self.min_round_trip.unwrap_or_default()
    }

    fn get_grace_period(&self) -> Duration {
        MANY_CALLER_GRACE_PERIOD * self.has_many_callers.into()
    }

    /// A delay that a majority of rows has shown is congestion, which a resend would only increase.
    fn get_probe_timeout(&self, now: MonotonicTime, min_timeout: Duration) -> Duration {
        let peaks = (self.peak_round_trips.values())
            .filter_map(|&(peak, time)| (now - time < PEAK_ROUND_TRIP_LIFETIME).then_some(peak));
        let is_common = |peak: &Duration| {
            peaks.clone().filter(|other| other >= peak).count() >= self.quorum_size.max(2)
        };
        let common_peak = peaks.clone().filter(is_common).max().unwrap_or_default();
        let timeout = min_timeout + self.get_round_trip();
        (common_peak * 3).clamp(timeout, timeout + MAX_CONGESTION_DELAY)
    }

    fn record_round_trip(&mut self, now: MonotonicTime, row: u8, round_trip: Duration) {
        self.min_round_trip =
            Some(self.min_round_trip.map_or(round_trip, |min| min.min(round_trip)));
        self.round_trip_sample_count += 1;
        let peak = self.peak_round_trips.entry(row).or_default();
        if round_trip >= peak.0 || now - peak.1 >= PEAK_ROUND_TRIP_LIFETIME {
            *peak = (round_trip, now);
        }
    }

    pub fn record_finished_block(&mut self, block: BlockNumber) {
        self.finished_block = self.finished_block.max(block);
        while let Some((_, time)) = self.pending_block_times.pop_front_if(|entry| entry.0 <= block)
        {
            self.settled_time = time;
        }
    }

    fn record_probe_answer(&mut self, settled_time: MonotonicTime, node: NodeProgress) {
        // A batch can just miss the next cut, so the one after it is the first that must hold it.
        let block = node.last_cut_block + 2;
        let is_newest = self.pending_block_times.back().is_none_or(|entry| entry.0 < block);
        if is_newest && node.last_cut_block >= self.finished_block {
            self.pending_block_times.push_back((block, settled_time));
        }
        self.record_finished_block(node.finished_block);
    }
}

struct Probe {
    send_time: MonotonicTime,
    /// The cluster's finished block at `send_time`, so that the probe's delay cannot look like lag.
    reference_block: BlockNumber,
    /// The client had no recent frame from the node, so it routed without knowing the node's state.
    is_first_contact: bool,
    min_timeout: Duration,
    /// Of a frequent probe, until its node counts as stalled.
    stall_wait_start_time: Option<MonotonicTime>,
}

pub struct Health {
    state: HealthState,
    state_change_time: MonotonicTime,
    recovery_duration: Duration,
    /// Whether the last probe's answer lacked a block that another node had finished.
    is_behind: bool,
    /// Whether a batch missed its block since the node was last healthy, or answered a batch in time.
    has_skipped_batch: bool,
    /// When a batch last missed its block.
    skip_time: Option<MonotonicTime>,
    /// Whether the node's last frame had a state other than `LagState::Current`.
    has_reported_lag: bool,
    /// Whether the node has sent no frame since it exceeded `STALL_TIMEOUT`.
    is_stalled: bool,
    last_frame_time: MonotonicTime,
    probe: Option<Probe>,
    /// The node's distance: the fastest of its probes.
    min_round_trip: Option<Duration>,
    pub partial_frame_time: MonotonicTime,
    /// The `send_time` of the last answered probe. All responses that the node sent before it have arrived.
    answered_probe_send_time: MonotonicTime,
    /// The `send_time` of the last probe that was answered without a delay.
    good_probe_send_time: MonotonicTime,
    slow_link_end_time: MonotonicTime,
    next_probe_time: MonotonicTime,
}

impl Default for Health {
    fn default() -> Self {
        Self {
            state: HealthState::Healthy,
            state_change_time: MonotonicTime::default(),
            recovery_duration: Duration::ZERO,
            is_behind: false,
            has_skipped_batch: false,
            skip_time: None,
            has_reported_lag: false,
            is_stalled: false,
            last_frame_time: MonotonicTime::default(),
            probe: None,
            min_round_trip: None,
            partial_frame_time: MonotonicTime::default(),
            answered_probe_send_time: MonotonicTime::default(),
            good_probe_send_time: MonotonicTime::default(),
            slow_link_end_time: MonotonicTime::default(),
            next_probe_time: MonotonicTime::default(),
        }
    }
}

impl Health {
    pub fn get_health_state(&self) -> HealthState {
        self.state
    }

    pub fn get_routing_rank(&self) -> RoutingRank {
        let is_recovering = self.state == HealthState::Recovering;
        (
            self.state,
            is_recovering && self.has_skipped_batch,
            is_recovering && self.has_reported_lag,
        )
    }

    /// Every probe so far may have been slow, so the result is at most that of a good one.
    pub fn get_round_trip(&self, progress: &ClusterProgress) -> Duration {
        let nearest = progress.get_round_trip();
        self.min_round_trip
            .map_or(nearest, |round_trip| round_trip.min(nearest + MAX_RECOVERY_PROBE_DELAY))
    }

    /// Returns true if the caller must send a probe now.
    pub fn start_probe(&mut self, now: MonotonicTime, progress: &ClusterProgress) -> bool {
        let is_due = self.probe.is_none() && now >= self.next_probe_time;
        if is_due {
            let is_first_contact = self.last_frame_time == MonotonicTime::default()
                || self.is_silent(now, ROUTINE_PROBE_INTERVAL);
            self.probe = Some(Probe {
                is_first_contact,
                send_time: now,
                min_timeout: PROBE_TIMEOUT,
                reference_block: progress.finished_block,
                stall_wait_start_time: None,
            });
            // Many clients probe a node that is catching up, and it needs its CPU.
            let is_suspected = self.state != HealthState::Healthy;
            let extra_delay =
                if is_suspected { (now - self.state_change_time) / 4 } else { Duration::ZERO };
            self.next_probe_time = now + (PROBE_INTERVAL + extra_delay).min(MAX_PROBE_INTERVAL);
        }
        is_due
    }

    /// Like `start_probe`, for a frame that is sent anyway.
    pub fn start_routine_probe(
        &mut self,
        now: MonotonicTime,
        has_spare_capacity: bool,
        has_reads: bool,
        progress: &ClusterProgress,
    ) -> bool {
        let interval = if has_reads { READ_PROBE_INTERVAL } else { FREQUENT_PROBE_INTERVAL };
        if has_spare_capacity
            && self.is_responsive()
            && now + PROBE_INTERVAL >= self.next_probe_time + interval
        {
            self.next_probe_time = now;
            self.start_probe(now, progress);
            let probe = self.probe.as_mut().expect("the probe was due");
            (probe.min_timeout, probe.stall_wait_start_time) = (FREQUENT_PROBE_TIMEOUT, Some(now));
            return true;
        }
        let needs_sample = progress.round_trip_sample_count < MIN_ROUND_TRIP_SAMPLE_COUNT;
        (needs_sample || now >= self.next_probe_time + ROUTINE_PROBE_INTERVAL)
            && self.start_probe(now, progress)
    }

    /// Returns whether a trusted node is slow to answer its probe. A new client's first frame has
    /// a probe, so this finds a dead node long before the client's requests are late.
    pub fn is_probe_late(&self, now: MonotonicTime, progress: &ClusterProgress) -> bool {
        let is_late = |probe: &Probe| {
            now - probe.send_time > progress.get_probe_timeout(now, probe.min_timeout) / 2
        };
        self.state == HealthState::Healthy && self.probe.as_ref().is_some_and(is_late)
    }

    /// Returns when the node counts as stalled, unless more of its bytes arrive.
    pub fn find_stall_time(&self, progress: &ClusterProgress) -> Option<MonotonicTime> {
        let start_time = self.probe.as_ref()?.stall_wait_start_time?;
        let round_trip = self.get_round_trip(progress);
        let receive_time = self.last_frame_time.max(self.partial_frame_time);
        Some(receive_time.max(start_time + round_trip) + STALL_TIMEOUT.max(round_trip))
    }

    /// Returns true if the node has just begun to count as stalled.
    pub fn check_stall(&mut self, now: MonotonicTime, progress: &ClusterProgress) -> bool {
        let stall_time = self.find_stall_time(progress).filter(|&time| time <= now);
        let (Some(stall_time), Some(probe)) = (stall_time, &mut self.probe) else { return false };
        // A late check shows that this process was delayed, so it may have frames that it has not read.
        self.is_stalled = now - stall_time <= STALL_TIMEOUT / 2;
        probe.stall_wait_start_time = (!self.is_stalled).then_some(now);
        self.is_stalled
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub fn is_responsive(&self) -> bool {
        self.state == HealthState::Healthy && self.probe.is_none()
    }

    /// Returns whether requests must be resent before they are late. A failing node that is behind
    /// may still answer them, and early resends would add to the load that delays it.
    pub fn is_losing_requests(&self) -> bool {
        self.state == HealthState::Unreachable
            || (self.state == HealthState::Failing && !self.is_behind)
    }

    pub fn is_silent(&self, now: MonotonicTime, timeout: Duration) -> bool {
        now - self.last_frame_time > timeout
    }

    /// Returns whether a slow transfer may still deliver a response that the node sent by `send_time`.
    pub fn may_deliver_response(&self, now: MonotonicTime, send_time: MonotonicTime) -> bool {
        self.partial_frame_time != MonotonicTime::default()
            && now - self.partial_frame_time <= TRANSFER_STALL_TIMEOUT
            && !self.is_silent(now, MAX_FRAME_TRANSFER_DURATION)
            && self.answered_probe_send_time < send_time
    }

    pub fn record_slow_link(&mut self, now: MonotonicTime) {
        self.slow_link_end_time = now + SLOW_LINK_DURATION;
    }

    /// Returns whether this link may be faster than one whose transfer has been late since `late_time`.
    /// A queue that all of the client's links share delays this one's probes too.
    pub fn may_have_faster_link(&self, now: MonotonicTime, late_time: MonotonicTime) -> bool {
        now >= self.slow_link_end_time && self.good_probe_send_time >= late_time
    }

    /// A node's own report of lag moves new work away. Only a probe or a rejection causes resends.
    pub fn record_frame(&mut self, now: MonotonicTime, lag: LagState) {
        (self.last_frame_time, self.is_stalled) = (now, false);
        self.has_reported_lag = lag != LagState::Current;
        if self.has_reported_lag {
            self.degrade_state(now, HealthState::Recovering);
        }
    }

    pub fn record_probe_answer(
        &mut self,
        now: MonotonicTime,
        row: u8,
        node: NodeProgress,
        config: &ClusterConfig,
        progress: &mut ClusterProgress,
    ) {
        let Some(probe) = self.probe.take() else { return };
        self.answered_probe_send_time = probe.send_time;
        let round_trip = now - probe.send_time;
        progress.quorum_size = config.get_quorum_size();
        progress.record_round_trip(now, row, round_trip);
        self.min_round_trip = Some(self.min_round_trip.unwrap_or(round_trip).min(round_trip));
        let is_late = round_trip > progress.get_round_trip() + MAX_RECOVERY_PROBE_DELAY;
        if !is_late {
            self.good_probe_send_time = probe.send_time;
        }
        let max_serving_lag = config.get_timing().max_serving_lag;
        progress.early_blocks.record_block(config, node.last_cut_block, now.0.as_micros() as u64);
        let slack_count = progress.early_blocks.count_blocks(config, max_serving_lag);
        // The requests that accompanied such a probe are resent at once, also if the node is behind.
        let is_misrouted = node.lag != LagState::Current && probe.is_first_contact;
        self.is_behind = node.finished_block < probe.reference_block && !is_misrouted;
        // A node that only executes late replies from its siblings' decisions. This one gets no cuts.
        if node.lag == LagState::Lagging
            || is_misrouted
            || node.last_cut_block + slack_count <= probe.reference_block
        {
            return self.set_state(now, HealthState::Failing);
        }
        // This slack is a time, because a backlog stretches short blocks.
        let slack =
            max_serving_lag.saturating_sub(config.block_interval) + progress.get_grace_period();
        progress.record_probe_answer(MonotonicTime(probe.send_time.0.saturating_sub(slack)), node);
        let state = match self.state {
            HealthState::Healthy if node.lag == LagState::Current => HealthState::Healthy,
            _ if is_late => HealthState::Slow,
            _ if node.lag == LagState::Recovering => HealthState::Recovering,
            HealthState::Recovering if now - self.state_change_time >= self.recovery_duration => {
                HealthState::Healthy
            }
            _ => HealthState::Recovering,
        };
        self.set_state(now, state);
    }

    /// Suspects a node whose probe is overdue while another node answers. Returns true if the
    /// caller must drop the connection.
    pub fn check_probe(&mut self, now: MonotonicTime, progress: &ClusterProgress) -> bool {
        let Some(Probe { send_time, min_timeout, .. }) = self.probe else { return false };
        let timeout = progress.get_probe_timeout(now, min_timeout);
        // Before its first frame, a node may only be busy with many handshakes.
        let is_silent = self.is_silent(now, timeout);
        let has_stopped = is_silent && self.last_frame_time != MonotonicTime::default();
        let timeout = if has_stopped { timeout } else { timeout + progress.get_grace_period() };
        // A frame from the second half of the wait shows that this process was not itself paused.
        if now - send_time > timeout && progress.last_frame_time > send_time + timeout / 2 {
            let state = if is_silent { HealthState::Unreachable } else { HealthState::Slow };
            self.degrade_state(now, state);
        }
        let send_time = send_time.max(self.partial_frame_time);
        now - send_time.max(self.last_frame_time) > RECONNECT_TIMEOUT
            || now - send_time > RECONNECT_TIMEOUT * 4
    }

    pub fn record_disconnect(&mut self, now: MonotonicTime) {
        self.probe = None;
        self.set_state(now, HealthState::Unreachable);
    }

    pub fn record_skipped_batch(&mut self, now: MonotonicTime) {
        (self.has_skipped_batch, self.skip_time) = (true, Some(now));
        self.degrade_state(now, HealthState::Slow);
    }

    /// Returns whether the last skip was after `time`, or within `SKIPPED_BATCH_LIFETIME` before it.
    pub fn has_recent_skip(&self, time: MonotonicTime) -> bool {
        self.skip_time.is_some_and(|skip_time| time < skip_time + SKIPPED_BATCH_LIFETIME)
    }

    pub fn record_timely_batch(&mut self) {
        self.has_skipped_batch = false;
    }

    pub fn degrade_state(&mut self, now: MonotonicTime, state: HealthState) {
        self.set_state(now, self.state.max(state));
    }

    fn set_state(&mut self, now: MonotonicTime, state: HealthState) {
        if state == self.state {
            return;
        }
        if self.state == HealthState::Healthy {
            let is_flapping = now - self.state_change_time < MAX_RECOVERY_DURATION;
            let duration = if is_flapping { self.recovery_duration * 2 } else { Duration::ZERO };
            self.recovery_duration = duration.clamp(MIN_RECOVERY_DURATION, MAX_RECOVERY_DURATION);
        }
        self.has_skipped_batch &= state != HealthState::Healthy;
        (self.state, self.state_change_time) = (state, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probe_timeout_grows_only_if_a_majority_of_rows_is_slow() {
        let (now, delay) = (MonotonicTime::default(), Duration::from_millis(300));
        let mut progress = ClusterProgress { quorum_size: 3, ..Default::default() };
        for (row, round_trip) in [(0, Duration::ZERO), (1, delay * 2), (2, delay * 2)] {
            progress.record_round_trip(now, row, round_trip);
        }
        assert_eq!(progress.get_probe_timeout(now, PROBE_TIMEOUT), PROBE_TIMEOUT);
        progress.record_round_trip(now, 3, delay);
        assert_eq!(progress.get_probe_timeout(now, PROBE_TIMEOUT), delay * 3);
    }
}

//! Founding a cluster, and starting a new generation when the Raft group has no quorum.
//!
//! 1. Every node without a leader *probes* the voters. A probe changes nothing.
//! 2. Once the answers permit a recovery (`plan`), the coordinator *fences* the voters with a new
//!    ballot. Each leaves its group, writes its *promise* to disk, and returns its final state.
//!    Voters that still are members come last, and only if the attempt can then complete.
//! 3. The coordinator starts a new Raft group from the most recent state. The group's voters are
//!    the same nodes, and nothing is published until a majority of them has persisted that state.
//!
//! This is one round of Paxos, with all voters in place of a majority because some may have lost
//! data without knowing it.

mod blocker;
mod plan;
mod prober;
mod witnesses;

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_types::{MonotonicTime, NodeId};

pub(crate) use self::blocker::RecoveryBlocker;
pub(crate) use self::plan::has_all_revocations;
use self::plan::{
    RecoveryPlan, Statuses, VoterView, check_voter_answers, collect_lost_nodes, plan_recovery,
};
use self::prober::{Prober, get_full_round_delay};
use self::witnesses::Witnesses;
use crate::consensus::ClockSample;
use crate::context::Context;
use crate::directory::Directory;
use crate::median::find_lower_median;
use crate::membership::is_majority;
use crate::message::{LogOrigin, Message, ProbeId, Promise, RecoveryStatus};
use crate::state::{Ballot, LogPosition, State};
use crate::vote_latency::VoteLatency;

/// A loss declaration applies to one outage. It expires if that outage lasts this long.
const LOSS_DECLARATION_LIFETIME: Duration = Duration::from_secs(3600);

struct LossDeclaration {
    expiry_time: MonotonicTime,
    /// The end of the newest log when it was accepted. A later committed entry ends the outage.
    log_position: Option<LogPosition>,
}

/// Everything needed to start a generation.
pub(crate) struct RecoveredState {
    pub ballot: Ballot,
    pub state: State,
    pub boot_nonces: BTreeMap<NodeId, u64>,
    /// Their promises are not durable.
    pub stalled_voters: Vec<NodeId>,
    pub block_time: Option<ClockSample>,
}

struct Attempt {
    ballot: Ballot,
    promises: BTreeMap<NodeId, Promise>,
    has_deferred_fence: bool,
}

impl Attempt {
    fn has_durable_promise(&self, node: &NodeId) -> bool {
        self.promises.get(node).is_some_and(|promise| promise.is_durable)
    }

    fn is_complete(&self, plan: &RecoveryPlan) -> bool {
        // A founder without the genesis on its disk would later count as a voter that has lost data.
        let has_promised = |node| {
            if plan.is_founding {
                self.has_durable_promise(node)
            } else {
                self.promises.contains_key(node)
            }
        };
        plan.participants.iter().all(has_promised)
            && has_majorities(&plan.voter_sets, |node| self.has_durable_promise(node))
    }
}

/// From `time` on, this node coordinates in place of the processes with `boot_nonces`. Each of their
/// statuses is renewed before then, so one that has only just started to probe is not replaced.
struct Takeover {
    boot_nonces: Vec<u64>,
    time: MonotonicTime,
}

/// The state of one outage, as seen by one node.
#[derive(Default)]
pub(crate) struct Recovery {
    /// With the time at which each was requested.
    statuses: BTreeMap<NodeId, (MonotonicTime, RecoveryStatus)>,
    /// Of each other node's last probe.
    round_trips: BTreeMap<NodeId, Duration>,
    lost_nodes: BTreeMap<NodeId, LossDeclaration>,
    prober: Prober,
    witnesses: Witnesses,
    /// Since when a recovery has been possible without interruption.
    plan_time: Option<MonotonicTime>,
    /// Likewise, since when the remaining members could have elected a leader instead.
    voting_quorum_time: Option<MonotonicTime>,
    attempt: Option<Attempt>,
    last_round: u64,
    /// The ballot of the last attempt, unless that has completed. A handover is valid for one ballot,
    /// so an interrupted attempt is repeated with the same one.
    unused_ballot: Option<Ballot>,
    /// Outlasts an attempt, or a promise that ends one would cause further fences at once.
    fence_timer: MonotonicTime,
    takeover: Option<Takeover>,
    /// Each surviving member's last extrapolation of block time. A fenced node has none any more.
    block_times: BTreeMap<NodeId, ClockSample>,
    blocker: Option<RecoveryBlocker>,
}

impl Recovery {
    /// Also abandons any attempt. Loss declarations remain until the outage has ended.
    pub fn stop_probing(&mut self, has_outage_ended: bool) {
        if has_outage_ended {
            self.lost_nodes.clear();
        }
        let lost_nodes = std::mem::take(&mut self.lost_nodes);
        let Self { last_round, unused_ballot, .. } = *self;
        *self = Self { lost_nodes, last_round, unused_ballot, ..Self::default() };
    }

    pub fn get_blocker(&self) -> Option<&RecoveryBlocker> {
        self.blocker.as_ref()
    }

    pub fn declare_node_lost(&mut self, now: MonotonicTime, node: NodeId) {
        let logs = self.collect_statuses().into_values().filter_map(|status| status.log.as_ref());
        let log_position = logs.map(|log| log.last_position).max();
        let expiry_time = now + LOSS_DECLARATION_LIFETIME;
        self.lost_nodes.insert(node, LossDeclaration { expiry_time, log_position });
        // Declarations reach the plan in probe responses, also this node's own.
        self.prober.start_round();
    }

    pub fn list_lost_nodes(&self) -> Vec<NodeId> {
        self.lost_nodes.keys().copied().collect()
    }

    pub fn find_declaration_position(&self) -> Option<LogPosition> {
        self.lost_nodes.values().map(|declaration| declaration.log_position).min()?
    }

    /// Yields the addresses of voters that other nodes have named.
    pub fn iter_voter_records(&self) -> impl Iterator<Item = &NodeRecord> {
        let logs = self.statuses.values().filter_map(|(_, status)| status.log.as_ref());
        logs.flat_map(|log| &log.voter_records)
    }

    pub fn handle_probe(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        from: NodeId,
        has_log: bool,
    ) {
        if !self.statuses.contains_key(&from) {
            self.prober.probe_new_node(context, directory, from, has_log);
        }
    }

    pub fn handle_status(
        &mut self,
        context: &Context,
        from: NodeId,
        id: ProbeId,
        status: RecoveryStatus,
        log_origin: Option<LogOrigin>,
    ) {
        let request_time = id.get_send_time();
        let is_newest = self.statuses.get(&from).is_none_or(|(time, _)| *time <= request_time);
        if id.boot_nonce != context.boot_nonce || !is_newest {
            return;
        }
        let committed_position = status.marker.get_position();
        self.lost_nodes.retain(|_, declaration| committed_position <= declaration.log_position);
        self.attempt.take_if(|attempt| status.is_active || status.promised_ballot > attempt.ballot);
        if let Some(Attempt { promises, .. }) = &mut self.attempt
            && promises.get(&from).is_some_and(|p| p.status.boot_nonce != status.boot_nonce)
        {
            promises.remove(&from);
        }
        if let Some(unix_micros) = log_origin.as_ref().and_then(|origin| origin.block_time_micros) {
            self.block_times.insert(from, ClockSample { unix_micros, receive_time: context.now });
        }
        self.witnesses.record_status(from, &status, log_origin);
        self.statuses.insert(from, (request_time, status));
        if from != context.node {
            self.round_trips.insert(from, context.now - request_time);
        }
    }

    pub fn handle_promise(&mut self, from: NodeId, promise: Promise) {
        if let Some(attempt) = self.attempt.as_mut().filter(|a| a.ballot == promise.ballot) {
            attempt.promises.insert(from, promise);
        }
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        genesis: &ClusterConfig,
        directory: &Directory,
    ) -> Option<RecoveredState> {
        let now = context.now;
        // The median, so that a single slow node extends no timeout.
        let round_trip = find_lower_median(self.round_trips.values().copied());
        if !round_trip.is_zero() {
            context.vote_latency = VoteLatency::from_probes(round_trip, &context.limits);
        }
        let status_lifetime = context.vote_latency.compute_status_lifetime(&context.limits)
            + get_full_round_delay(context);
        self.statuses.retain(|_, (request_time, _)| now - *request_time < status_lifetime);
        self.lost_nodes.retain(|_, declaration| now < declaration.expiry_time);
        self.witnesses.advance_time(context);

        let statuses = self.collect_statuses();
        let view = VoterView::new(&statuses, genesis);
        let first_candidate = view.candidates.first().copied();
        let takeover =
            list_replaceable_processes(context.node, &statuses, &view).map(|boot_nonces| {
                let unchanged = self.takeover.as_ref().filter(|it| it.boot_nonces == boot_nonces);
                Takeover {
                    time: unchanged.map_or(now + status_lifetime, |it| it.time),
                    boot_nonces,
                }
            });
        let takeover_time = takeover.as_ref().map(|takeover| takeover.time);
        let is_coordinator = first_candidate == Some(context.node)
            || takeover_time.is_some_and(|time| context.poll_deadline(time));
        let plan = if is_coordinator {
            let awaited_nodes = self.witnesses.list_awaited_nodes(context, directory);
            plan_recovery(&statuses, &view, &self.witnesses, awaited_nodes, genesis)
        } else {
            // Only the coordinator probes all nodes, so it knows best what is missing. A voter that
            // is about to take over must not repeat that, or later voters would take over too.
            let coordinator = first_candidate.filter(|_| takeover_time.is_none());
            let blocker = coordinator.and_then(|node| statuses[&node].blocker.clone());
            Err(blocker.unwrap_or(RecoveryBlocker::NoCoordinator))
        };
        let mut targets = view.collect_voters();
        targets.extend(view.newest_log.map(|(node, _)| node));
        self.prober.probe_nodes(context, directory, targets, is_coordinator);
        self.witnesses.set_coordinating(is_coordinator);
        self.takeover = takeover;

        match plan {
            Ok(plan) => self.execute_plan(context, &plan),
            Err(blocker) => {
                (self.plan_time, self.voting_quorum_time, self.attempt) = (None, None, None);
                self.blocker = Some(blocker);
                None
            }
        }
    }

    /// A promise takes precedence over a probe response, because its log is final.
    pub fn collect_statuses(&self) -> Statuses<'_> {
        let responses = self.statuses.iter().map(|(&node, (_, status))| (node, status));
        let promises = self.attempt.iter().flat_map(|attempt| &attempt.promises);
        let mut statuses = Statuses::new();
        statuses.extend(responses.chain(promises.map(|(&node, promise)| (node, &promise.status))));
        statuses
    }

    fn execute_plan(
        &mut self,
        context: &mut Context,
        plan: &RecoveryPlan,
    ) -> Option<RecoveredState> {
        self.blocker = Some(RecoveryBlocker::Election);
        let plan_time = *self.plan_time.get_or_insert(context.now);
        let is_voting = |node: &NodeId| plan.voting_nodes.contains(node);
        self.voting_quorum_time = has_majorities(&plan.voter_sets, is_voting)
            .then(|| self.voting_quorum_time.unwrap_or(context.now));
        let election_duration = context.limits.recovery_timeout * 2;
        if self
            .voting_quorum_time
            .is_some_and(|time| !context.poll_deadline(time + election_duration))
            || (self.attempt.is_none()
                && !context.poll_deadline(plan_time + self.compute_attempt_delay(context, plan)))
        {
            return None;
        }
        self.blocker = Some(RecoveryBlocker::MissingPromises);
        self.renew_ballot(context);
        let attempt = self.attempt.as_mut().expect("renew_ballot starts an attempt");
        if attempt.is_complete(plan) {
            let lost_nodes = collect_lost_nodes(&self.collect_statuses());
            let Attempt { ballot, mut promises, .. } = self.attempt.take()?;
            self.unused_ballot = None;
            let mut state = promises.get_mut(&plan.source?)?.final_state.take()?;
            let is_member = |node: &NodeId| state.config.find_node(*node).is_some();
            state
                .lost_nodes
                .extend(lost_nodes.union(&plan.vacant_voters).copied().filter(is_member));
            promises.retain(|node, _| !plan.vacant_voters.contains(node));
            let boot_nonces =
                promises.iter().map(|(&node, p)| (node, p.status.boot_nonce)).collect();
            promises.retain(|_, promise| !promise.is_durable);
            let stalled_voters = promises.into_keys().collect();
            let block_time = self.block_times.values().copied().min_by_key(ClockSample::get_offset);
            return Some(RecoveredState { ballot, state, boot_nonces, stalled_voters, block_time });
        }
        // A fence ends a membership and the use of its handovers, so an attempt that lacks working
        // disks would turn the loss of one more voter into a halt.
        let can_fence_members = has_majorities(&plan.voter_sets, |node| {
            is_voting(node) || attempt.has_durable_promise(node)
        });
        if can_fence_members && std::mem::take(&mut attempt.has_deferred_fence) {
            self.fence_timer = context.now;
        }
        if context.poll_timer(&mut self.fence_timer, context.limits.retry_interval) {
            let (ballot, is_founding) = (attempt.ballot, plan.is_founding);
            for node in &plan.participants {
                let status = self.statuses.get(node).filter(|_| !attempt.has_durable_promise(node));
                let Some((_, status)) = status else { continue };
                if status.has_unfenced_member() && !can_fence_members {
                    attempt.has_deferred_fence = true;
                } else {
                    let boot_nonce = status.boot_nonce;
                    context.send_message(*node, Message::Fence { ballot, boot_nonce, is_founding });
                }
            }
        }
        None
    }

    /// A second ballot would discard a handover, so a plan that needs one yields to an earlier voter
    /// that may coordinate behind a failed link.
    fn compute_attempt_delay(&self, context: &Context, plan: &RecoveryPlan) -> Duration {
        let may_have_rival = plan.omitted_voters.iter().any(|&voter| voter < context.node);
        let is_fenced_by_rival = |(_, status): &(_, RecoveryStatus)| {
            status.promised_ballot.boot_nonce != context.boot_nonce
                && status.log.as_ref().is_some_and(|log| log.ballot_floor < status.promised_ballot)
        };
        let has_rival =
            !plan.omitted_voters.is_empty() && self.statuses.values().any(is_fenced_by_rival);
        context.limits.recovery_timeout * 2 * u32::from(has_rival)
            + context.limits.keepalive_interval * 2 * u32::from(may_have_rival)
    }

    /// Starts a new attempt, unless the current one's ballot is above every known ballot floor.
    fn renew_ballot(&mut self, context: &Context) {
        let statuses = self.collect_statuses();
        let logs = statuses.values().filter_map(|status| status.log.as_ref());
        let floor = logs.map(|log| log.ballot_floor).max().unwrap_or_default();
        if self.attempt.as_ref().is_some_and(|attempt| attempt.ballot > floor) {
            return;
        }
        let promised =
            statuses.values().map(|status| status.promised_ballot).max().unwrap_or_default();
        self.unused_ballot.take_if(|ballot| *ballot <= floor || *ballot < promised);
        let ballot = *self.unused_ballot.get_or_insert_with(|| {
            self.fence_timer = context.now;
            self.last_round = self.last_round.max(floor.round).max(promised.round) + 1;
            Ballot { round: self.last_round, boot_nonce: context.boot_nonce }
        });
        self.attempt =
            Some(Attempt { ballot, promises: BTreeMap::new(), has_deferred_fence: false });
    }
}

fn has_majorities(voter_sets: &[Vec<NodeId>], is_counted: impl Fn(&NodeId) -> bool) -> bool {
    let count_voters = |voters: &[NodeId]| voters.iter().filter(|node| is_counted(node)).count();
    voter_sets.iter().all(|voters| is_majority(count_voters(voters), voters.len()))
}

/// Returns the boot nonces of the candidates before `node`, if they all lack voters' answers and
/// `node` does not.
fn list_replaceable_processes(
    node: NodeId,
    statuses: &Statuses,
    view: &VoterView,
) -> Option<Vec<u64>> {
    let index = view.candidates.iter().position(|&candidate| candidate == node)?;
    let earlier = view.candidates[..index].iter().map(|candidate| statuses[candidate]);
    let is_missing_answers = |status: &RecoveryStatus| {
        matches!(status.blocker, Some(RecoveryBlocker::MissingAnswers { .. }))
    };
    (index > 0
        && earlier.clone().all(is_missing_answers)
        && check_voter_answers(statuses, view).is_ok())
    .then(|| earlier.map(|status| status.boot_nonce).collect())
}

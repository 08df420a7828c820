//! The facade: dispatches inputs to the roles, and polls them in dependency order.

mod heads;
mod messages;
mod outage;

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use mergeledger_protocol::archive::{ArchiveVote, CheckpointVote, LedgerState};
use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_protocol::flow::{ClusterLoad, LoadReport};
use mergeledger_protocol::{cut::ReplicaReport, status::SequencerStatus};
use mergeledger_storage::{Disk, StorageError};
use mergeledger_types::{BlockNumber, Lineage, MonotonicTime, NodeId};

use crate::commands::validate_command;
use crate::consensus::RaftMember;
use crate::context::{Context, NEVER};
use crate::directory::Directory;
use crate::follower::Follower;
use crate::handover::Handover;
use crate::leader::Leader;
use crate::marker::Marker;
use crate::message::{CommandRequest, Leadership, Message};
use crate::ownership::{ArchiveProber, StandstillDetector};
use crate::persistence::{MarkerFile, WriteQueue, WriteResult, has_released_marker_file};
use crate::proxy::ProxySelector;
use crate::recovery::Recovery;
use crate::relay::REPORT_DELAY_DIVISOR;
use crate::requests::{CommandQueue, CurrentBlockQueue, Reporter};
use crate::router::Router;
use crate::voter::Voter;
use crate::{FoundingPermit, SequencerLimits, SequencerOptions, SequencerOutput};

/// One node's part of the sequencer.
///
/// Pass any number of inputs to the `handle_`, `set_`, `submit_` and `request_` methods, then call
/// [`poll`](Self::poll). Call it also at [`get_next_deadline`](Self::get_next_deadline).
pub struct Sequencer {
    context: Context,
    genesis: ClusterConfig,
    directory: Directory,
    follower: Follower,
    router: Router,
    proxy_selector: ProxySelector,
    reporter: Reporter,
    commands: CommandQueue,
    current_blocks: CurrentBlockQueue,
    voter: Voter,
    leader: Option<Leader>,
    prober: ArchiveProber,
    standstill_detector: StandstillDetector,
    recovery: Recovery,
    handover: Option<Handover>,
    last_message_times: BTreeMap<NodeId, MonotonicTime>,
    stored_block: BlockNumber,
    founding_permit: Option<FoundingPermit>,
    /// The leader to which requests were last sent, and the proxy for it.
    request_route: (Option<Leadership>, Option<NodeId>),
    is_disk_full: bool,
    is_stopping: bool,
    has_stopped: bool,
}

impl Sequencer {
    /// Reads the sequencer's files, whose names start with `sequencer`. Blocks.
    pub fn open(
        options: SequencerOptions,
        disk: Arc<dyn Disk>,
        now: MonotonicTime,
    ) -> Result<Self, StorageError> {
        let SequencerOptions { node, boot_nonce, genesis, stored_block, limits } = options;
        let (writes, stored) =
            WriteQueue::open_for_node(disk, limits.log_segment_bytes, Some(node))?;
        let sequencer = Self {
            context: Context::new(node, boot_nonce, limits, now),
            follower: Follower::new(stored.compute_marker()),
            directory: Directory::new(stored.marker_file, &genesis),
            genesis,
            router: Router::default(),
            proxy_selector: ProxySelector::default(),
            reporter: Reporter::default(),
            commands: CommandQueue::default(),
            current_blocks: CurrentBlockQueue::default(),
            voter: Voter::new(writes, stored.log),
            leader: None,
            prober: ArchiveProber::default(),
            standstill_detector: StandstillDetector::default(),
            recovery: Recovery::default(),
            handover: None,
            last_message_times: BTreeMap::new(),
            stored_block,
            founding_permit: None,
            request_route: (None, None),
            is_disk_full: false,
            is_stopping: false,
            has_stopped: false,
        };
        #[cfg(feature = "planted-bugs")]
        let sequencer = sequencer.plant_bugs();
        Ok(sequencer)
    }

    /// Fails if release 0.4.0 has left the ledger locked for a replay. Changes no file.
    ///
    /// Only voters store that lock, and one may have missed it. So for a directory of such a release,
    /// it returns the known nodes, each with whether it is a voter.
    pub fn check_replay_lock(
        disk: Arc<dyn Disk>,
        node: NodeId,
    ) -> Result<Option<Vec<(NodeRecord, bool)>>, StorageError> {
        let is_released = has_released_marker_file(&*disk);
        let segment_bytes = SequencerLimits::default().log_segment_bytes;
        let (_, stored) = WriteQueue::open_for_node(disk, segment_bytes, Some(node))?;
        let MarkerFile { nodes, voters, .. } = stored.marker_file;
        let add_role = |record: NodeRecord| {
            let is_voter = voters.contains(&record.id);
            (record, is_voter)
        };
        Ok(is_released.then(|| nodes.into_iter().map(add_role).collect()))
    }

    #[cfg(feature = "planted-bugs")]
    fn plant_bugs(mut self) -> Self {
        if self.context.limits.restarted_voter_votes_at_once {
            self.voter.resume_former_member(&self.context);
        }
        self
    }

    /// Ignores a malformed message. `from` must be authenticated.
    pub fn handle_message(&mut self, now: MonotonicTime, from: NodeId, message: Bytes) {
        self.context.now = now;
        self.last_message_times.insert(from, now);
        self.dispatch_encoded_message(from, None, &message);
        self.schedule_poll();
    }

    /// Replaces the node's reports: the votes of its replicas that may vote, and the progress of
    /// its joining replicas.
    pub fn set_reports(&mut self, reports: Vec<ReplicaReport>, load: LoadReport) {
        if self.reporter.set_reports(self.context.now, reports, load) {
            self.schedule_poll();
        }
    }

    /// `round_trip` is that to the most distant row. The leader weighs it against a slow node's delay.
    pub fn set_max_round_trip(&mut self, round_trip: Duration) {
        self.context.max_round_trip = round_trip;
    }

    /// A node with a full disk counts as down when the leader places replicas and selects voters.
    pub fn set_disk_full(&mut self, is_disk_full: bool) {
        self.is_disk_full = is_disk_full;
    }

    /// Ends in one of the `Command` outputs, or without an answer after `request_timeout`, in which
    /// case the command may still take effect.
    pub fn submit_command(&mut self, request: u64, content: CommandRequest) {
        let validation = validate_command(&content.command);
        match validation.and_then(|()| self.check_probed_clocks(&content.principal)) {
            Ok(()) => self.commands.push_command(request, content, self.has_feed()),
            result => self.context.outputs.push(SequencerOutput::CommandResult { request, result }),
        }
        self.schedule_poll();
    }

    /// Ends in a [`SequencerOutput::CurrentBlock`], or without an answer after `request_timeout`.
    pub fn request_current_block(&mut self, request: u64) {
        self.current_blocks.push_request(request);
        self.schedule_poll();
    }

    /// Returns a time before which every committed change of the configuration is in the last update.
    /// Arrival times cannot show that, because a paused node reads old pushes after it resumes.
    pub fn get_confirmation_time(&self) -> Option<MonotonicTime> {
        self.current_blocks.get_confirmation_time()
    }

    /// Advances the confirmation time by a barrier, unless one was requested within `max_age`.
    pub fn request_confirmation(&mut self, now: MonotonicTime, max_age: Duration) {
        if self.current_blocks.push_confirmation(now, max_age) {
            self.schedule_poll();
        }
    }

    /// Returns whether a barrier can confirm the configuration even if no block is cut.
    pub fn can_confirm_config(&self) -> bool {
        self.has_feed() && self.router.find_report_loss_time(&self.context).is_none()
    }

    /// The votes may be lost. Their effect shows in a later update.
    pub fn send_archive_votes(&mut self, votes: Vec<ArchiveVote>) {
        if !votes.is_empty() {
            self.send_to_leader(Message::ArchiveVotes(votes));
        }
    }

    /// Like [`Self::send_archive_votes`].
    pub fn send_checkpoint_votes(&mut self, votes: Vec<CheckpointVote>) {
        if !votes.is_empty() {
            self.send_to_leader(Message::CheckpointVotes(votes));
        }
    }

    fn send_to_leader(&mut self, message: Message) {
        if let Some(leadership) = self.router.get_leadership() {
            self.context.send_message(leadership.node, message);
            self.schedule_poll();
        }
    }

    pub fn set_founding_permit(&mut self, permit: Option<FoundingPermit>) {
        self.founding_permit = permit;
    }

    /// Leaves the Raft group before a clean stop, and hands its attestation to one other voter.
    /// The leader substitutes the node from its next cut on, so that a follower resumes in time.
    pub fn hand_over_vote(&mut self, now: MonotonicTime) {
        (self.context.now, self.is_stopping) = (now, true);
        if let Some(member) = self.voter.get_member_mut().filter(|member| member.is_leader()) {
            member.resign_leadership(&self.context);
            self.poll_consensus();
        }
        let state = self.voter.get_member().and_then(RaftMember::get_applied_state);
        let mut candidates = state.map_or(Vec::new(), |state| state.membership.list_voter_nodes());
        candidates.retain(|&node| node != self.context.node);
        candidates.sort_by_key(|node| Reverse(self.last_message_times.get(node)));
        if let Some(attestation) = self.voter.leave_group(self.follower.get_state()) {
            self.handover = Some(Handover::start(&mut self.context, attestation, candidates));
        }
        self.schedule_poll();
    }

    /// Returns whether the process must go on running, to finish [`Self::hand_over_vote`].
    pub fn is_handover_pending(&self) -> bool {
        self.handover.is_some()
    }

    pub fn get_lineage(&self) -> Option<Lineage> {
        let Marker::Present { lineage, .. } = self.follower.get_marker() else { return None };
        Some(lineage)
    }

    pub fn handle_write_result(&mut self, now: MonotonicTime, result: WriteResult) {
        self.context.now = now;
        self.voter.writes.handle_result(&mut self.context, result);
        self.schedule_poll();
    }

    /// Appends to `outputs`. Returns at once if no input has arrived and no deadline has passed.
    pub fn poll(
        &mut self,
        now: MonotonicTime,
        unix_micros: u64,
        outputs: &mut Vec<SequencerOutput>,
    ) {
        (self.context.now, self.context.unix_micros) = (now, unix_micros);
        while now >= self.get_next_deadline() {
            self.context.next_deadline = NEVER;
            self.poll_roles();
            while let Some(message) = self.context.loopback.pop_front() {
                self.dispatch_message(self.context.node, None, message);
                self.schedule_poll();
            }
            outputs.append(&mut self.context.outputs);
            if let Some(reason) = self.context.stop_reason.take() {
                self.has_stopped = true;
                outputs.push(SequencerOutput::Stop(reason));
            }
        }
    }

    /// Returns the time of the last call if an input awaits a poll.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        if self.has_stopped { NEVER } else { self.context.next_deadline }
    }

    pub fn get_status(&self) -> SequencerStatus {
        let has_feed = self.has_feed();
        let blocker = self.recovery.get_blocker().map(ToString::to_string);
        let waiting_for = if !has_feed {
            Some(blocker.as_deref().unwrap_or("the sequencer's leader"))
        } else if self.get_ledger_state() == LedgerState::AwaitingHead {
            Some(
                "the archive's newest head, which shows whether this copy owns the ledger; make the \
                 archive available, or if it is gone and no other copy of the ledger has run, run \
                 `mergeledger archive declare-gone`",
            )
        } else if self.is_voter_behind_proxy() {
            Some("a direct link between the sequencer's leader and each voter")
        } else if self.voter.writes.has_log_failed(&self.context)
            || (!self.follower.has_delivered_update()
                && self.voter.writes.is_stalled(&self.context))
        {
            Some("free space on this node's disk")
        } else if self.is_registered() {
            self.is_rejoining().then_some("the sequencer to restore this node's vote")
        } else {
            Some("the sequencer to commit this node's registration")
        };
        SequencerStatus {
            lineage: self.get_lineage(),
            leader: self.router.get_leadership().filter(|_| has_feed).map(|leader| leader.node),
            voters: self.directory.get_voters().to_vec(),
            waiting_for: waiting_for.map(String::from),
            ledger_state: self.get_ledger_state(),
            head_error: self.find_head_error(),
            pending_moves: (self.leader.as_ref())
                .map(|leader| leader.count_pending_moves(&self.context)),
        }
    }

    pub fn get_voters(&self) -> &[NodeId] {
        self.directory.get_voters()
    }

    /// Returns how much earlier than on a direct link the node must report to reach the next cut.
    /// Zero unless its reports pass through a relay.
    pub fn get_report_delay(&self) -> Duration {
        if self.router.has_relay() {
            self.genesis.block_interval / REPORT_DELAY_DIVISOR
        } else {
            Duration::ZERO
        }
    }

    pub fn get_cluster_load(&self) -> ClusterLoad {
        self.router.cluster_load
    }

    /// Returns the newest known nodes, sorted by ID. Available before the first update.
    pub fn get_known_nodes(&self) -> &[NodeRecord] {
        self.directory.get_nodes()
    }

    /// Returns whether the node has had an update, or lacks one only because of the ledger's state.
    fn is_registered(&self) -> bool {
        self.follower.has_delivered_update()
            || (self.follower.has_registered() && !self.get_ledger_state().owns_lineage())
    }

    /// Returns whether this node is a voter in a former process, or one whose disk has no log yet.
    fn is_rejoining(&self) -> bool {
        let Context { node, boot_nonce, .. } = self.context;
        let voters = self
            .follower
            .get_state()
            .into_iter()
            .flat_map(|state| state.membership.iter_voter_sets());
        let has_log = self.voter.get_member().is_some_and(RaftMember::has_durable_log);
        let mut own_voters = voters.flatten().filter(|voter| voter.node == node);
        own_voters.any(|voter| voter.boot_nonce != Some(boot_nonce) || !has_log)
    }

    /// Raft uses no proxy, so such a voter does not count towards the quorum.
    fn is_voter_behind_proxy(&self) -> bool {
        let (Some(leadership), Some(proxy)) = self.request_route else { return false };
        proxy != leadership.node
            && self.voter.get_member().is_some_and(RaftMember::is_voter)
            && !self.is_recent(self.voter.get_last_activity_time())
    }

    fn schedule_poll(&mut self) {
        self.context.next_deadline = self.context.now;
    }

    fn is_recent(&self, time: Option<MonotonicTime>) -> bool {
        time.is_some_and(|time| self.context.now - time < self.context.limits.recovery_timeout)
    }

    fn get_last_activity_time(&self) -> Option<MonotonicTime> {
        self.router.get_last_push_time().max(self.voter.get_last_activity_time())
    }

    fn has_feed(&self) -> bool {
        self.is_recent(self.router.get_last_push_time())
    }

    fn is_active(&self) -> bool {
        let timeout = self.context.vote_latency.compute_activity_timeout(&self.context.limits);
        self.get_last_activity_time().is_some_and(|time| self.context.now - time < timeout)
    }

    fn poll_roles(&mut self) {
        self.handover = self.handover.take().and_then(|handover| handover.poll(&mut self.context));
        if self.context.stop_reason.is_some() {
            return;
        }
        self.context.node_count = self.directory.get_nodes().len();
        // A handover ends the leader's role, so the backoff must start before it.
        self.poll_prober();
        self.poll_standstill_detector();
        self.poll_consensus();
        self.directory.follow_state(&self.follower, &mut self.voter.writes);
        let report_loss_time = self.router.find_report_loss_time(&self.context);
        self.follower.poll(
            &mut self.context,
            self.voter.writes.is_lineage_durable(),
            report_loss_time,
            &self.router.routes,
        );
        self.poll_recovery();
        self.poll_requests();
        let config = self.follower.get_state().map_or(&self.genesis, |state| &state.config);
        self.router.poll(&mut self.context, config.get_min_block_interval());
        self.voter.writes.poll(&mut self.context);
    }

    fn poll_consensus(&mut self) {
        if let Some(member) = self.voter.get_member_mut() {
            member.commit_timer.set_predecessor_min_duration(
                self.router.get_min_commit_duration().unwrap_or_default(),
            );
        }
        self.update_leader_role();
        if let (Some(leader), Some(member)) = (&mut self.leader, self.voter.get_member_mut()) {
            leader.poll_decisions(&mut self.context, member);
        }
        if let Some(applied) = self.voter.poll(&mut self.context, self.follower.get_state()) {
            self.follower.apply_entries(&self.context, applied.base, &applied.entries);
        }
        self.update_leader_role();
        let Some(leader) = &mut self.leader else { return };
        let member = self.voter.get_member().expect("a leader is a member");
        let state = member.get_applied_state().expect("a leader has a state");
        self.follower.install_snapshot(&mut self.context, state);
        if self.follower.get_position() == Some(state.position) {
            if leader.publish_commits(&mut self.context, member, &self.follower) {
                self.router.record_own_push(
                    self.context.now,
                    leader.get_leadership(),
                    leader.get_push_count(),
                );
                self.router.cluster_load = leader.get_cluster_load();
                self.router.routes = leader.get_routes().clone();
            }
            if leader.poll_waiting_barrier(&mut self.context) {
                self.schedule_poll();
            }
        }
    }

    fn update_leader_role(&mut self) {
        let member = self.voter.get_member();
        let leadership = member.and_then(|member| {
            let (generation, term) = (member.get_key().0, member.get_leading_term()?);
            Some(Leadership { generation, term, node: self.context.node })
        });
        self.leader.take_if(|leader| Some(leader.get_leadership()) != leadership);
        if let (None, Some(leadership), Some(member)) = (&self.leader, leadership, member)
            && let Some(state) =
                member.get_applied_state().filter(|_| member.has_applied_whole_log())
        {
            let mut leader = Leader::new(
                &self.context,
                leadership,
                self.router.get_push_count(leadership),
                state.clone(),
                self.router.cluster_load,
                self.router.routes.clone(),
            );
            if self.is_standstill_possible() {
                leader.heads.handle_standstill(self.context.now, state);
            }
            self.leader = Some(leader);
            self.schedule_poll();
        }
    }

    fn poll_requests(&mut self) {
        let is_registered = self.is_registered();
        let context = &mut self.context;
        let leadership = self.router.get_leadership();
        let request_times = [
            self.follower.get_oldest_request_time(),
            self.commands.get_oldest_request_time(),
            self.current_blocks.get_oldest_request_time(),
        ];
        self.router.poll_request_timeout(context, request_times.into_iter().flatten().min());
        let proxy = self.proxy_selector.poll(context, &self.router, self.directory.get_nodes());
        if std::mem::replace(&mut self.request_route, (leadership, proxy)) != (leadership, proxy) {
            self.reporter.expire_timers();
            self.commands.expire_timer();
            self.current_blocks.expire_timer();
        }
        let leader = leadership.map(|leadership| leadership.node);
        self.follower.request_repair(context, leader);
        let state = self.follower.get_state();
        if let Some(state) = state {
            let mut status = self.voter.get_status(context);
            status.is_disk_stalled |= self.is_disk_full || self.is_stopping;
            self.reporter.poll(context, state, &self.router, status);
        }
        let state = state.filter(|_| is_registered);
        self.commands.poll(context, leader, state, self.directory.get_revocations());
        if let Some(state) = state
            && self.follower.get_delivered_state() == Some((state.config.version, state.last_block))
            && let Some(time) = self.reporter.take_confirmation_time(context.node, state)
        {
            self.current_blocks.record_confirmation(time);
        }
        let delivered_version = self.follower.get_delivered_state().map(|(version, _)| version);
        self.commands.finish_commands(context, delivered_version);
        self.current_blocks.finish_requests(context, delivered_version);
        self.current_blocks.poll(context, leader);
    }
}

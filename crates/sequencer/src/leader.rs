//! The leader's role for one term: it turns reports and requests into entries, and pushes the
//! committed entries to all nodes.
//!
//! The role starts once the leader has applied its whole log, including an entry of its own term.
//! It then applies each proposal at once to a private copy of the state. Raft commits a prefix of
//! one term's proposals, so every decision holds at its index without waiting for earlier ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use mergeledger_protocol::archive::{ArchiveVote, CheckpointVote};
use mergeledger_protocol::config::AdminCommand;
use mergeledger_protocol::early_cuts::BlockClock;
use mergeledger_protocol::flow::ClusterLoad;
use mergeledger_protocol::routes::Routes;
use mergeledger_protocol::status::PendingMoves;
use mergeledger_types::{MonotonicTime, NodeId, ShardId};

use crate::archive::evaluate_vote;
use crate::audit_log::CommandAuthor;
use crate::barriers::Barriers;
use crate::checkpoints::evaluate_checkpoint_vote;
use crate::command_fence::CommandFence;
use crate::commands::validate_command;
use crate::consensus::RaftMember;
use crate::context::Context;
use crate::cuts::CutScheduler;
use crate::distribution::FeedDistributor;
use crate::follower::Follower;
use crate::message::{CommandRequest, Leadership, Message, NodeReport, RequestId};
use crate::ownership::HeadWriter;
use crate::placement::Placement;
use crate::reconfiguration::{MembershipStep, plan_membership_step};
use crate::reports::ReportTable;
use crate::routes::RoutePlanner;
use crate::state::{Entry, LogPosition, State};

/// The first push repeats this many entries, which the previous leader may not have pushed.
const FIRST_PUSH_ENTRY_COUNT: u64 = 4;

pub(crate) struct Leader {
    leadership: Leadership,
    /// The state after the last proposal.
    state: State,
    proposals: Vec<Entry>,
    /// They wait for the next cut, and share its Raft round trip and its push.
    archive_votes: BTreeMap<(ShardId, NodeId), ArchiveVote>,
    checkpoint_votes: BTreeMap<(ShardId, NodeId, bool), CheckpointVote>,
    pub heads: HeadWriter,
    reports: ReportTable,
    cuts: CutScheduler,
    /// The cap window of the last cut.
    cap_window: Option<u64>,
    block_clock: BlockClock,
    routes: RoutePlanner,
    barriers: Barriers,
    command_fence: CommandFence,
    distributor: FeedDistributor,
    pushed_position: LogPosition,
    /// The entries after this one are this role's proposals, which nodes must learn at once.
    start_index: u64,
    /// The removed nodes that have not been told yet.
    dropped_nodes: Vec<NodeId>,
    keepalive_time: MonotonicTime,
    /// Checked only during other work, so that it causes no wake-up.
    maintenance_time: MonotonicTime,
    /// The voters' time at the last poll, which dates commands.
    estimated_unix_micros: u64,
    placement: Placement,
}

impl Leader {
    pub fn new(
        context: &Context,
        leadership: Leadership,
        push_count: u64,
        state: State,
        cluster_load: ClusterLoad,
        routes: Arc<Routes>,
    ) -> Self {
        tracing::info!(term = leadership.term, block = %state.last_block, "leading the sequencer");
        let mut reports = ReportTable::default();
        reports.synchronize_nodes(context.now, &state);
        let index = state.position.index.saturating_sub(FIRST_PUSH_ENTRY_COUNT);
        Self {
            leadership,
            proposals: Vec::new(),
            archive_votes: BTreeMap::new(),
            checkpoint_votes: BTreeMap::new(),
            heads: HeadWriter::new(context.now, leadership),
            reports,
            cuts: CutScheduler::new(context.now),
            cap_window: None,
            block_clock: BlockClock::default(),
            routes: RoutePlanner::new(context.now, Arc::clone(&routes)),
            barriers: Barriers::default(),
            command_fence: CommandFence::new(state.config.version),
            distributor: FeedDistributor::new(leadership, push_count, cluster_load, routes),
            pushed_position: LogPosition { index, ..state.position },
            start_index: state.position.index,
            dropped_nodes: Vec::new(),
            keepalive_time: context.now,
            maintenance_time: context.now,
            estimated_unix_micros: 0,
            placement: Placement::default(),
            state,
        }
    }

    pub fn get_leadership(&self) -> Leadership {
        self.leadership
    }

    pub fn get_push_count(&self) -> u64 {
        self.distributor.get_push_count()
    }

    pub fn get_cluster_load(&self) -> ClusterLoad {
        self.distributor.cluster_load
    }

    pub fn get_routes(&self) -> &Arc<Routes> {
        self.routes.get_routes()
    }

    pub fn count_pending_moves(&self, context: &Context) -> PendingMoves {
        self.placement.count_pending_moves(context, &self.state, &self.reports)
    }

    fn propose_entry(&mut self, entry: Entry) {
        let previous_version = self.state.config.version;
        self.state.apply_entry(&entry);
        if self.state.config.version > previous_version {
            self.command_fence.record_change(&entry, self.state.config.version);
        }
        if let Entry::DropNode(node) = entry {
            self.dropped_nodes.push(node);
        }
        self.proposals.push(entry);
    }

    /// Ignores messages that are not addressed to a leader.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        from: NodeId,
        proxy: Option<NodeId>,
        message: Message,
    ) {
        if let Some(proxy) = proxy {
            context.renew_proxy_route(from, proxy, context.limits.keepalive_interval * 2);
        }
        match message {
            Message::Reports(reports) => {
                self.distributor.relays.record_reports(context, from, proxy);
                for report in reports {
                    self.handle_report(context, report, proxy.is_some());
                }
            }
            Message::Probe(_) => self.announce_leader(context, from),
            Message::RequestProxy => {
                self.distributor.relays.record_proxy_request(context.now, from);
                self.announce_leader(context, from);
            }
            Message::Register { boot_nonce, previous_count } => {
                self.handle_registration(from, boot_nonce, previous_count);
            }
            Message::CommandRequest(id, request) => self.handle_command(context, from, id, request),
            Message::ArchiveVotes(mut votes) => {
                votes
                    .retain(|vote| vote.node == from && evaluate_vote(&self.state, vote).is_some());
                self.archive_votes.extend(votes.into_iter().map(|vote| ((vote.shard, from), vote)));
            }
            Message::CheckpointVotes(mut votes) => {
                votes.retain(|vote| {
                    vote.node == from && evaluate_checkpoint_vote(&self.state, vote).is_some()
                });
                self.checkpoint_votes
                    .extend(votes.into_iter().map(|it| ((it.shard, from, it.is_upload), it)));
            }
            Message::ArchiveReached { lineage, seal, duration }
                if self.state.lineage == Some(lineage) =>
            {
                self.heads.handle_probe_report(context.now, from, seal, duration)
            }
            Message::FetchCurrentBlock(id) => self.barriers.queue_request(from, id),
            _ => {}
        }
    }

    fn handle_report(&mut self, context: &mut Context, report: NodeReport, is_proxied: bool) {
        let node = report.node;
        self.reports.insert_report(context, &self.state, report, is_proxied);
        self.cuts.handle_report(context.now);
        let mut members = self.state.membership.iter_members().filter(|member| member.node == node);
        if members.any(|member| self.reports.is_member_obsolete(&self.state, member)) {
            // Until the member is replaced, one more failure may cost the quorum.
            self.maintenance_time = MonotonicTime::default();
        }
    }

    fn announce_leader(&mut self, context: &mut Context, node: NodeId) {
        if node != context.node && self.state.config.find_node(node).is_some() {
            self.distributor.announce_leader(context, node, &self.reports, self.pushed_position);
        }
    }

    fn handle_registration(&mut self, node: NodeId, boot_nonce: u64, previous_count: u64) {
        if self.state.config.find_node(node).is_some()
            && self.state.get_registration_count(node) == previous_count
        {
            self.reports.remove_report(node);
            self.propose_entry(Entry::Register { node, boot_nonce });
        }
    }

    /// The checks hold at the index of the command's entry. `node` rejects a revoked principal itself,
    /// once the feed has brought it the revocation.
    fn handle_command(
        &mut self,
        context: &mut Context,
        node: NodeId,
        id: RequestId,
        CommandRequest { command, principal, base_version }: CommandRequest,
    ) {
        let registration = self.state.find_registration(node, id.boot_nonce);
        if registration.is_none_or(|registration| registration.last_command_sequence >= id.sequence)
            || validate_command(&command).is_err()
            || self.state.config.is_certificate_revoked(&principal)
        {
            return;
        }
        let timestamp_micros = self.estimated_unix_micros.max(self.state.last_timestamp_micros);
        // Without a cut since its start, `node` has checked the expiry only against its own clock.
        if self.state.config.certificates.iter().any(|record| {
            record.get_principal() == principal && record.get_scope().is_expired(timestamp_micros)
        }) {
            return;
        }
        if base_version.is_some_and(|version| self.command_fence.is_outdated(&command, version)) {
            return context.send_message(node, Message::CommandOutdated(id));
        }
        if matches!(command, AdminCommand::AddNode(_) | AdminCommand::RemoveNode(_)) {
            self.placement.delay_moves(context);
        }
        if matches!(command, AdminCommand::DeclareNodeLost(_)) {
            self.maintenance_time = MonotonicTime::default();
        }
        let author = Some(CommandAuthor { name: principal.get_name(), timestamp_micros });
        self.propose_entry(Entry::Command { node, sequence: id.sequence, command, author });
    }

    /// Makes the decisions that are due, and hands all proposals to `member` as one batch.
    pub fn poll_decisions(&mut self, context: &mut Context, member: &mut RaftMember) {
        member.routes = Arc::clone(self.routes.get_routes());
        member.poll_commit_timer(context);
        if member.get_leading_term().is_none() {
            return;
        }
        self.estimated_unix_micros = member.get_clocks_mut().update_estimate(
            context,
            &self.state.membership.voters,
            self.state.last_timestamp_micros,
        );
        self.distributor.min_commit_duration = member.commit_timer.get_min_duration();
        self.heads.detect_standstill(context.now, &self.state);
        let committed = member.get_applied_state().expect("a leader has a state");
        let has_attempted_head = self.heads.poll_attempts(context, committed);
        self.propose_head_entries(context, false);
        self.propose_newest_rules(context);
        if has_attempted_head
            && self.owns_lineage()
            && let Some(entry) = self.cuts.poll_cut(
                context,
                &self.state,
                &self.reports,
                self.routes.get_routes(),
                self.estimated_unix_micros,
            )
        {
            if !self.archive_votes.is_empty() {
                let votes = std::mem::take(&mut self.archive_votes).into_values().collect();
                self.propose_entry(Entry::ArchiveVotes(votes));
            }
            if !self.checkpoint_votes.is_empty() {
                let votes = std::mem::take(&mut self.checkpoint_votes).into_values().collect();
                self.propose_entry(Entry::CheckpointVotes(votes));
            }
            self.propose_head_entries(context, true);
            self.propose_entry(entry);
            self.update_controllers(context);
        }
        let mut should_transfer = false;
        if (context.now >= self.maintenance_time || self.is_membership_changing())
            && member.can_change_membership()
        {
            // Maintenance shares the Raft round trip of a cut, unless the cuts have stalled.
            let is_overdue =
                context.now - self.maintenance_time >= context.limits.keepalive_interval;
            if is_overdue || !self.proposals.is_empty() || self.is_membership_changing() {
                should_transfer = self.run_maintenance(context, member);
            }
        }
        if self.poll_waiting_barrier(context) {
            self.barriers.start_barrier(context, member, self.state.position.index);
        }
        if !self.proposals.is_empty() {
            member.propose_entries(&std::mem::take(&mut self.proposals));
        } else if should_transfer {
            member.transfer_leadership(context, |_| true);
        } else if let successors @ [_, ..] = &self.heads.list_successors(context)[..] {
            member.transfer_leadership(context, |node| successors.contains(&node));
        }
    }

    /// Precedes each cut. Every node that can connect supports these rules, whichever nodes are down.
    fn propose_newest_rules(&mut self, context: &Context) {
        let version = context.limits.max_rules_version;
        #[cfg(feature = "planted-bugs")]
        if context.limits.rules_wait_for_every_node
            && self.reports.iter_reports().count() < self.state.config.nodes.len()
        {
            return;
        }
        if version > self.state.config.get_rules_version(self.state.last_block + 1) {
            tracing::info!(version = version.0, "activating newer rules");
            self.propose_entry(Entry::RaiseRulesVersion(version));
        }
    }

    /// Follows each cut. With early cuts, only the first one of a window updates the load and the routes.
    fn update_controllers(&mut self, context: &Context) {
        let State { config, last_block, last_timestamp_micros, .. } = &self.state;
        let time_micros =
            self.block_clock.record_cut(context.now, *last_block, *last_timestamp_micros);
        self.reports.early_blocks.record_block(config, *last_block, time_micros);
        let window = config.find_cap_window(*last_block, time_micros);
        if std::mem::replace(&mut self.cap_window, window).is_some_and(|it| Some(it) == window) {
            return;
        }
        let routes = self.routes.get_routes();
        let loads = self.reports.list_recent_loads(context, |node| !routes.is_substituted(node));
        self.distributor.cluster_load = ClusterLoad::from_reports(&loads);
        self.routes.update_routes(context, &self.state, &self.reports);
        self.distributor.routes = Arc::clone(self.routes.get_routes());
    }

    fn propose_head_entries(&mut self, context: &Context, is_cutting: bool) {
        for entry in self.heads.list_entries(context, &self.state, is_cutting) {
            self.propose_entry(entry);
        }
    }

    fn owns_lineage(&self) -> bool {
        self.state.ownership.get_ledger_state().owns_lineage() && !self.heads.is_head_required()
    }

    fn is_membership_changing(&self) -> bool {
        let membership = &self.state.membership;
        !membership.outgoing_voters.is_empty() || !membership.learners.is_empty()
    }

    /// Returns whether the leadership must be transferred.
    fn run_maintenance(&mut self, context: &mut Context, member: &RaftMember) -> bool {
        self.reports.synchronize_nodes(context.now, &self.state);
        let promised = self.reports.iter_reports().map(|report| report.voter.promised_ballot).max();
        if let Some(ballot) = promised.filter(|&ballot| ballot > self.state.ballot_floor) {
            self.propose_entry(Entry::RaiseBallotFloor(ballot));
        }
        if self.owns_lineage() {
            for entry in self.placement.plan_entries(context, &self.state, &self.reports) {
                tracing::debug!(?entry, "changing the placement");
                self.propose_entry(entry);
            }
        }
        let is_caught_up = |id| member.is_caught_up(context, id);
        match plan_membership_step(context, &self.state, &self.reports, is_caught_up) {
            Some(MembershipStep::Change(membership)) => {
                tracing::debug!(?membership, "changing the sequencer's membership");
                self.propose_entry(Entry::ChangeMembership(membership));
            }
            Some(MembershipStep::TransferLeadership) => return true,
            None => self.maintenance_time = context.now + context.limits.retry_interval,
        }
        false
    }

    /// Publishes what `follower`, which has this leader's committed state, has newly applied.
    /// Returns whether it pushed the feed.
    pub fn publish_commits(
        &mut self,
        context: &mut Context,
        member: &RaftMember,
        follower: &Follower,
    ) -> bool {
        let committed = follower.get_state().expect("the leader follows its own log");
        self.barriers.answer_requests(context, member, committed);
        let removed_nodes =
            self.dropped_nodes.extract_if(.., |node| committed.removed_nodes.contains(node));
        context.broadcast_message(removed_nodes, &Message::Removed);
        let has_new_commit =
            committed.position.index > self.pushed_position.index.max(self.start_index);
        if !has_new_commit && !context.poll_deadline(self.keepalive_time) {
            return false;
        }
        self.keepalive_time = context.now + context.limits.keepalive_interval;
        context.poll_deadline(self.keepalive_time);

        let base = std::mem::replace(&mut self.pushed_position, committed.position);
        let content = follower.create_content(Some(base)).expect("the follower has a state");
        let time_to_cut = self.cuts.get_time_to_next_cut(context.now);
        self.distributor.push_feed(context, committed, &self.reports, &content, time_to_cut);
        true
    }

    /// Returns whether requests wait for a barrier that can start now.
    pub fn poll_waiting_barrier(&self, context: &mut Context) -> bool {
        self.owns_lineage() && self.barriers.poll_due(context)
    }
}

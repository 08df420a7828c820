//! What a node does while it knows no leader: it joins the recovery, and learns revocations from logs.

use mergeledger_protocol::config::CertificateRecord;
use mergeledger_types::{BlockNumber, NodeId, Principal};

use super::Sequencer;
use crate::commands::describe_unknown_node;
use crate::consensus::RaftMember;
use crate::membership::is_majority;
use crate::message::{LogOrigin, Message, ProbeId, Promise, RecoveryStatus};
use crate::ownership::require_head_check;
use crate::recovery::{RecoveredState, has_all_revocations};
use crate::revocations::iter_scoped_admins;
use crate::{FoundingPermit, SequencerOutput};

impl Sequencer {
    /// Returns whether this node's files, or a log that it has probed during the current outage,
    /// revoke the certificate of `principal`.
    pub fn is_revoked(&self, principal: &Principal) -> bool {
        let statuses = self.recovery.collect_statuses();
        let mut logs = statuses.values().filter_map(|status| status.log.as_ref());
        self.directory.get_revocations().contains_principal(principal)
            || logs.any(|log| log.revocations.contains_principal(principal))
    }

    /// Returns the record of an admin certificate with a scope, from the leader's feed, or else from
    /// the newest log that this node has probed during the current outage.
    pub fn find_scoped_admin(&self, principal: &Principal) -> Option<&CertificateRecord> {
        let is_match = |record: &&CertificateRecord| record.get_principal() == *principal;
        if self.has_feed() && self.is_registered() {
            return iter_scoped_admins(self.follower.get_state()?).find(is_match);
        }
        let statuses = self.recovery.collect_statuses().into_values();
        let logs = statuses.filter_map(|status| status.log.as_ref());
        let records = &logs.max_by_key(|log| log.get_recency())?.scoped_admins;
        records.iter().find(is_match)
    }

    /// Fails if the admin certificate of `principal` has expired by at least half of the probed voters'
    /// clocks. A tie fails, because a slow clock and a fast one look alike, and the error names the clock.
    pub(super) fn check_probed_clocks(&self, principal: &Principal) -> Result<(), String> {
        let Some(record) = self.find_scoped_admin(principal) else { return Ok(()) };
        let (scope, mut statuses) = (record.get_scope(), self.recovery.collect_statuses());
        statuses.retain(|_, status| status.log.is_some());
        let voter_count = statuses.len();
        statuses.retain(|_, status| scope.is_expired(status.unix_micros));
        if statuses.is_empty() || is_majority(voter_count - statuses.len(), voter_count) {
            return Ok(());
        }
        let nodes = Vec::from_iter(statuses.keys().map(|node| format!("node {node}")));
        Err(format!(
            "the certificate {:?} has expired by the clock of {}; use another admin certificate, \
             or correct a clock that is ahead",
            record.name,
            nodes.join(" and ")
        ))
    }

    /// Returns whether the last update and the probed logs together have every committed revocation.
    pub fn knows_all_revocations(&self) -> bool {
        (self.has_feed() && self.is_registered()) || self.has_probed_all_revocations()
    }

    fn has_probed_all_revocations(&self) -> bool {
        has_all_revocations(&self.recovery.collect_statuses(), self.directory.get_voters())
    }

    /// Returns none unless the voters' statuses show that the outage of the declarations continues.
    fn list_current_lost_nodes(&self) -> Vec<NodeId> {
        let (nodes, statuses) = (self.recovery.list_lost_nodes(), self.recovery.collect_statuses());
        let mut voters = self.directory.get_voters().iter();
        let is_current = self.has_probed_all_revocations()
            || voters.all(|voter| statuses.contains_key(voter) || nodes.contains(voter));
        if is_current { nodes } else { Vec::new() }
    }

    pub(super) fn create_recovery_status(&mut self) -> RecoveryStatus {
        let is_active = self.is_active();
        RecoveryStatus {
            boot_nonce: self.context.boot_nonce,
            is_active,
            is_voting: self.voter.get_member().is_some_and(RaftMember::is_voter)
                && !self.voter.writes.has_log_failed(&self.context),
            promised_ballot: self.voter.writes.get_promised_ballot(),
            marker: self.follower.get_marker(),
            log: if is_active { None } else { self.voter.summarize_log() },
            stored_block: self
                .stored_block
                .max(self.follower.get_state().map_or(BlockNumber(0), |state| state.last_block)),
            attestations: if is_active { Vec::new() } else { self.voter.list_attestations() },
            permitted_plan_hash: self.founding_permit.as_ref().map(FoundingPermit::get_plan_hash),
            lost_nodes: self.list_current_lost_nodes(),
            declaration_position: self.recovery.find_declaration_position(),
            unix_micros: self.context.unix_micros,
            blocker: self.recovery.get_blocker().cloned(),
        }
    }

    pub(super) fn handle_status(
        &mut self,
        from: NodeId,
        id: ProbeId,
        status: RecoveryStatus,
        log_origin: Option<LogOrigin>,
    ) {
        if let Some(handover) = &mut self.handover {
            handover.handle_status(from, id, &status);
        }
        self.recovery.handle_status(&self.context, from, id, status, log_origin);
    }

    pub(super) fn poll_recovery(&mut self) {
        self.send_promise();
        let timeout = self.context.vote_latency.compute_activity_timeout(&self.context.limits);
        if self.get_last_activity_time().is_some_and(|t| !self.context.poll_deadline(t + timeout)) {
            // A group that has not published anything yet may still need the loss declarations.
            return self.recovery.stop_probing(self.has_feed());
        }
        if self.voter.get_member().is_none() {
            self.directory.record_position(&self.follower, &mut self.voter.writes);
        }
        self.directory.add_nodes(self.recovery.iter_voter_records());
        let recovered = self.recovery.poll(&mut self.context, &self.genesis, &self.directory);
        // That poll has discarded the expired probe responses.
        self.accept_loss_declarations();
        if let Some(RecoveredState { ballot, mut state, boot_nonces, stalled_voters, block_time }) =
            recovered
            && self.voter.is_fenced(ballot)
        {
            if state.lineage.is_none() {
                let Some(permit) = &self.founding_permit else { return };
                permit.initialize_state(&mut state, self.context.limits.max_rules_version);
            } else {
                require_head_check(&mut state, self.context.has_archive);
            }
            tracing::info!(round = ballot.round, block = %state.last_block, "starting a sequencer generation");
            state.start_generation(ballot, &boot_nonces, stalled_voters);
            self.voter.start_generation(&self.context, state);
            if let (Some(member), Some(sample)) = (self.voter.get_member_mut(), block_time) {
                member.get_clocks_mut().set_reference(sample);
            }
            self.schedule_poll();
        }
    }

    /// No leader checks these, so the voters' logs must supply the revocations, and their clocks the time.
    fn accept_loss_declarations(&mut self) {
        let (mut commands, has_probed_all_revocations) =
            (std::mem::take(&mut self.commands), self.has_probed_all_revocations());
        let declarations = commands
            .take_loss_declarations(has_probed_all_revocations, |principal| {
                self.check_probed_clocks(principal).is_ok()
            });
        self.commands = commands;
        for (request, node, principal) in declarations {
            if self.is_revoked(&principal) {
                self.context.outputs.push(SequencerOutput::CommandRevoked { request });
                continue;
            }
            let is_known = self.directory.contains_node(node);
            if is_known {
                self.recovery.declare_node_lost(self.context.now, node);
                self.schedule_poll();
            }
            let result = if is_known { Ok(()) } else { Err(describe_unknown_node(node)) };
            self.context.outputs.push(SequencerOutput::CommandResult { request, result });
        }
    }

    fn send_promise(&mut self) {
        let Some((coordinator, is_durable)) = self.voter.take_due_promise(&self.context) else {
            return;
        };
        let status = self.create_recovery_status();
        let final_state = self.voter.export_log().map(|log| log.compute_final_state());
        let promise = Promise { ballot: status.promised_ballot, is_durable, status, final_state };
        self.context.send_message(coordinator, Message::Promise(Box::new(promise)));
    }
}

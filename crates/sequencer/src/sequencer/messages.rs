//! Passes each message from another node to the role that it addresses.

use mergeledger_protocol::extensible::{decode, encode};
use mergeledger_types::NodeId;

use super::Sequencer;
use crate::follower::stop_removed_node;
use crate::message::{Feed, Message};

impl Sequencer {
    pub(super) fn dispatch_encoded_message(
        &mut self,
        from: NodeId,
        proxy: Option<NodeId>,
        message: &[u8],
    ) {
        match decode(message) {
            Ok(message) if !self.has_stopped => self.dispatch_message(from, proxy, message),
            Ok(_) => {}
            Err(error) => tracing::warn!(%from, %error, "ignoring a malformed sequencer message"),
        }
    }

    pub(super) fn dispatch_message(
        &mut self,
        from: NodeId,
        proxy: Option<NodeId>,
        message: Message,
    ) {
        let is_active = self.is_active();
        let context = &mut self.context;
        if self.directory.get_revocations().removed_nodes.contains(&from) {
            // Until its registration, this node's files may be those of a copy of the cluster.
            if message != Message::Removed && self.follower.has_registered() {
                context.send_message(from, Message::Removed);
            }
            return;
        }
        match message {
            Message::Raft(envelope) => self.voter.handle_envelope(context, &envelope),
            Message::Feed(Feed { content, push }) => {
                if let Some(push) = push {
                    self.router.handle_push(context, from, proxy, push, &content);
                }
                self.follower.handle_content(context, from, content);
            }
            Message::FetchFeed(position) => {
                if position < self.follower.get_position()
                    && let Some(content) = self.follower.create_content(position)
                {
                    context.send_message(from, Message::Feed(Feed { content, push: None }));
                }
            }
            Message::RelayReport(report) => self.router.relay.collect_report(report),
            Message::CurrentBlock { id, block, config_version } => {
                self.current_blocks.handle_response(context, id, block, config_version)
            }
            Message::CommandOutdated(id) => self.commands.handle_outdated(context, id),
            Message::Removed => stop_removed_node(context),
            Message::Probe(id) => {
                if let Some(leader) = &mut self.leader {
                    leader.handle_request(context, from, proxy, message);
                } else if !is_active && from != context.node {
                    let has_log = self.voter.summarize_log().is_some();
                    self.recovery.handle_probe(context, &self.directory, from, has_log);
                }
                let status = Box::new(self.create_recovery_status());
                let log_origin =
                    status.log.as_ref().and_then(|_| self.voter.get_log_origin(&self.context));
                self.context.send_message(from, Message::ProbeResponse { id, status, log_origin });
            }
            Message::ProbeResponse { id, status, log_origin } => {
                self.handle_status(from, id, *status, log_origin)
            }
            Message::Fence { ballot, boot_nonce, is_founding } => {
                if boot_nonce == context.boot_nonce && !is_active {
                    self.voter.handle_fence(from, ballot, is_founding.then_some(&self.genesis));
                }
            }
            Message::HandOver(attestation) => self.voter.accept_handover(attestation),
            Message::Promise(promise) => self.recovery.handle_promise(from, *promise),
            Message::RequestProxy if proxy.is_none() => {
                if let Some(leadership) = self.router.get_leadership()
                    && self.router.can_be_proxy(context, leadership.node)
                {
                    let payload = encode(&message).into();
                    context.send_message(
                        leadership.node,
                        Message::Forwarded { source: from, payload },
                    );
                }
            }
            // A route has one proxy.
            Message::Forward { .. } | Message::Forwarded { .. } if proxy.is_some() => {}
            Message::Forward { destination, payload } => {
                context.send_message(destination, Message::Forwarded { source: from, payload })
            }
            Message::Forwarded { source, payload } => {
                self.dispatch_encoded_message(source, Some(from), &payload)
            }
            Message::RequestProxy
            | Message::Reports(_)
            | Message::ArchiveVotes(_)
            | Message::CheckpointVotes(_)
            | Message::ArchiveReached { .. }
            | Message::Register { .. }
            | Message::CommandRequest(..)
            | Message::FetchCurrentBlock(_) => {
                if let Some(leader) = &mut self.leader {
                    leader.handle_request(context, from, proxy, message);
                }
            }
        }
    }
}

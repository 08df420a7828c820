//! Chooses the one voter that receives the attestation of a stopping process.
//!
//! The last leader may have failed or stepped down, so the process probes all other voters, and
//! takes the first that still is a member.

use mergeledger_types::{MonotonicTime, NodeId};

use crate::attestation::Attestation;
use crate::context::Context;
use crate::message::{Message, ProbeId, RecoveryStatus};

pub(crate) struct Handover {
    attestation: Attestation,
    probe_id: ProbeId,
    /// The voters that may still be members. The first is the recipient at `deadline`.
    candidates: Vec<NodeId>,
    deadline: MonotonicTime,
}

impl Handover {
    pub fn start(context: &mut Context, attestation: Attestation, candidates: Vec<NodeId>) -> Self {
        let probe_id = ProbeId::new(context.boot_nonce, context.now);
        context.broadcast_message(candidates.iter().copied(), &Message::Probe(probe_id));
        let deadline = context.now + context.limits.keepalive_interval * 2;
        Self { attestation, probe_id, candidates, deadline }
    }

    pub fn handle_status(&mut self, from: NodeId, id: ProbeId, status: &RecoveryStatus) {
        if id != self.probe_id || !self.candidates.contains(&from) {
            return;
        }
        if status.is_voting || status.has_unfenced_member() {
            (self.candidates, self.deadline) = (vec![from], MonotonicTime::default());
        } else {
            self.candidates.retain(|&node| node != from);
        }
    }

    /// Returns `None` once the attestation is sent, or no voter can use it.
    pub fn poll(self, context: &mut Context) -> Option<Self> {
        let &recipient = self.candidates.first()?;
        if !context.poll_deadline(self.deadline) {
            return Some(self);
        }
        context.send_message(recipient, Message::HandOver(self.attestation));
        None
    }
}

//! Whether a block has a settlement round, and how its messages join those of step 0.

use mergeledger_types::ShardCount;

use crate::demand::SETTLEMENT_MARKER;
use crate::inbox::Inbox;
use crate::message::Outbox;

#[derive(Default)]
pub struct SettlementRound {
    phase: Phase,
    /// This shard's, until they are sent. They have a marker if it may defer an operation.
    outbox: Outbox,
    /// Equal on all shards.
    pub may_have_deferrals: bool,
}

#[derive(Default)]
enum Phase {
    #[default]
    Unrequested,
    /// With the messages of step 0.
    AwaitingDemands(Inbox),
    Finished,
}

/// Starts the message for every shard with the marker, if `is_marked`.
pub fn mark_messages(outbox: Outbox, is_marked: bool, shard_count: ShardCount) -> Outbox {
    if !is_marked {
        return outbox;
    }
    outbox.prepend_bytes(shard_count.to_usize(), shard_count, |_, it| it.push(SETTLEMENT_MARKER))
}

impl SettlementRound {
    pub fn new(outbox: Outbox) -> Self {
        Self { outbox, ..Self::default() }
    }

    /// Takes demands that have a marker. Returns the messages of the round, unless it is finished.
    pub fn start_round(&mut self, inbox: &Inbox) -> Option<Outbox> {
        matches!(self.phase, Phase::Unrequested).then(|| {
            self.phase = Phase::AwaitingDemands(inbox.clone());
            std::mem::take(&mut self.outbox)
        })
    }

    /// Returns what [`Self::start_round`] will.
    pub fn get_outbox(&self) -> &Outbox {
        &self.outbox
    }

    pub fn is_awaiting_demands(&self) -> bool {
        matches!(self.phase, Phase::AwaitingDemands(_))
    }

    /// Returns all demands of the first pass, if `inbox` is that of the round.
    pub fn join_demands(&mut self, inbox: &Inbox) -> Option<Inbox> {
        let Phase::AwaitingDemands(first_inbox) = &mut self.phase else { return None };
        let mut joined = std::mem::take(first_inbox);
        (self.phase, self.may_have_deferrals) =
            (Phase::Finished, inbox.has_prefix(SETTLEMENT_MARKER));
        joined.prepend_messages(inbox);
        Some(joined)
    }

    /// Returns whether this shard has demands that it has not sent.
    pub fn has_unsent_demands(&self) -> bool {
        self.outbox.get_byte_count() > 0
    }
}

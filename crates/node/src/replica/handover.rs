//! The phases of a replica that depend on the archive's verification before a move.

use mergeledger_storage::ShardStore;
use mergeledger_types::BlockNumber;

use super::{Phase, Replica};
use crate::context::Context;
use crate::log::ShardLog;

impl Replica {
    /// Unlike [`Self::get_store`], also in the phases without a ledger.
    pub fn find_history_store(&self) -> Option<&ShardStore> {
        let store = match &self.phase {
            Phase::Receiving(transfer) => Some(transfer.get_store()),
            Phase::Releasing(store) => store.as_ref(),
            _ => self.get_store(),
        };
        store.filter(|store| !store.is_closed())
    }

    pub fn set_handover_block(&mut self, block: BlockNumber) {
        self.handover_block = block;
    }

    pub fn is_releasing_history(&self) -> bool {
        matches!(self.phase, Phase::Releasing(_))
    }

    /// The archive or the replica's successor must have its blocks.
    pub fn start_removal(&mut self, context: &mut Context) {
        assert!(self.is_releasing_history(), "the node still holds shard {}", self.id);
        self.enter_phase(Phase::Removing, context);
    }

    pub(super) fn is_handover_complete(&self) -> bool {
        let first_block = self.get_store().map(ShardStore::get_first_local_block);
        first_block.is_some_and(|block| block.saturating_sub(1) <= self.handover_block)
    }

    pub(super) fn update_ownership(&mut self, context: &mut Context) {
        let is_held = context.feed.config.get_placement(self.id).has_holder(context.node);
        let phase = match (&self.phase, is_held) {
            (Phase::Releasing(_), true) => Phase::Closed(context.now),
            (_, true) | (Phase::Releasing(_) | Phase::Removing | Phase::Removed, false) => return,
            _ if context.store.has_archive() => Phase::Releasing(self.get_store().cloned()),
            _ => Phase::Removing,
        };
        self.enter_phase(phase, context);
        self.log = ShardLog::default();
    }
}

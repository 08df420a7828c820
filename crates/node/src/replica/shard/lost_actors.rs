//! Gives the ledger what it needs to recover the actors that a checkpoint of disk format 3 omits.

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_types::{Actors, BlockNumber};

use super::input::decode_entries;
use super::{Shard, ShardError, ShardState};
use crate::log::ShardLog;

/// The watermark when the shard was opened. If its state has lost actors, the ledger can be halted there.
pub(crate) struct ActorSearch {
    pub actors: Actors,
    pub watermark: BlockNumber,
    pub committed_digest: Option<ShardDigest>,
}

impl Shard {
    /// Must precede the first block.
    pub fn recover_actors_from_log(
        &self,
        log: &ShardLog,
        config: &ClusterConfig,
    ) -> Result<(), ShardError> {
        let mut result = Ok(());
        self.lock_state().ledger.recover_actors_from_inputs(|block| {
            let source = log.find_blocks(block, block, usize::MAX).pop()?;
            match decode_entries(&self.log_reader, source.ranges, source.entries) {
                Ok(decoded) => {
                    let oldest_block = block.saturating_sub(config.get_id_window(block));
                    let (_, skipped_indices) = decoded.classify_indices(oldest_block, block);
                    return Some((decoded.operations, skipped_indices));
                }
                Err(ShardError::LostRecord(_)) => {}
                Err(error) => result = Err(error),
            }
            None
        });
        result
    }

    /// Must precede the first block. The search runs when the ledger is at the watermark.
    pub fn schedule_actor_search(&self, search: ActorSearch) {
        let mut state = self.lock_state();
        state.ledger.recover_actors_from_list(&search.actors);
        state.actor_search = state.ledger.has_lost_actors().then_some(search);
        state.run_due_actor_search();
    }
}

impl ShardState {
    pub(super) fn run_due_actor_search(&mut self) {
        let block = self.ledger.get_block();
        if let Some(search) = self.actor_search.take_if(|search| search.watermark == block)
            && let Some(digest) = search.committed_digest
        {
            self.ledger.recover_actors_from_digest(&search.actors, digest);
            if self.ledger.has_lost_actors() {
                let deferred_count = self.ledger.get_deferred_count();
                tracing::warn!(%block, deferred_count, "cannot recover the actors of deferred payments; waiting until the siblings decide them");
            }
        }
    }
}

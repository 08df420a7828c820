//! Searches this replica's local history for a sample of the IDs that a block decided.
//!
//! Only an entry's writer searches old history, so digests cannot reveal a fault in that search.

use std::sync::Arc;

use mergeledger_executor::HashSeed;
use mergeledger_types::{BlockNumber, DecidedBlock, PaymentId, ShardId, StoredOperation};

use super::shard::Shard;
use super::{ReplicaEvent, Work};
use crate::context::Context;

const SAMPLE_INTERVAL_BLOCK_COUNT: u64 = 8;
const SAMPLE_ID_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct CrossCheck {
    /// A newer sample replaces one that still waits for its lane.
    sample: Option<(BlockNumber, Vec<PaymentId>)>,
}

impl CrossCheck {
    pub fn record_sample(&mut self, block: BlockNumber, ids: Vec<PaymentId>) {
        if !ids.is_empty() {
            self.sample = Some((block, ids));
        }
    }

    pub fn create_work(&mut self, shard: &Arc<Shard>) -> Option<Work> {
        let ((block, ids), shard) = (self.sample.take()?, Arc::clone(shard));
        Some(Box::new(move || {
            let result =
                shard.store.find_local_operations(&ids, BlockNumber(1)..=block.saturating_sub(1));
            ReplicaEvent::CrossChecked(block, result.map(|lookup| lookup.stored))
        }))
    }
}

/// `seed` differs between siblings, so they sample different IDs.
pub(super) fn take_id_sample(decided: &DecidedBlock, seed: HashSeed) -> Vec<PaymentId> {
    if !decided.block.0.is_multiple_of(SAMPLE_INTERVAL_BLOCK_COUNT) {
        return Vec::new();
    }
    let rows = decided.operations.get_rows();
    let step = rows.len().div_ceil(SAMPLE_ID_COUNT).max(1);
    rows.iter().skip(seed.0 as usize % step).step_by(step).map(|row| row.id).collect()
}

/// The block is committed on every replica, so stopping this one would undo nothing.
pub(super) fn report_duplicates(
    shard: ShardId,
    block: BlockNumber,
    duplicates: &[(u32, StoredOperation)],
    context: &mut Context,
) {
    context.counters.duplicate_id_count += duplicates.len() as u64;
    for (_, StoredOperation { operation, outcome, .. }) in duplicates {
        let (id, first_block) = (operation.id, outcome.get_block());
        tracing::error!(%shard, %id, %first_block, %block, "an ID was decided in two blocks");
    }
}

//! Searches this replica's local history for a sample of the IDs that a block decided.
//!
//! Only an entry's writer searches old history, so digests cannot reveal a fault in that search.

use std::sync::Arc;

use mergeledger_executor::HashSeed;
use mergeledger_storage::{Lookup, LookupTarget, ShardStore, StorageError};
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
    /// Early cuts do not multiply the searches.
    pub fn record_sample(&mut self, block: BlockNumber, ids: Vec<PaymentId>, context: &Context) {
        let interval = context.feed.config.block_interval * SAMPLE_INTERVAL_BLOCK_COUNT as u32;
        if !ids.is_empty() && block.0.is_multiple_of(context.feed.count_period_blocks(interval)) {
            self.sample = Some((block, ids));
        }
    }

    pub fn has_sample(&self) -> bool {
        self.sample.is_some()
    }

    pub fn create_work(&mut self, shard: &Arc<Shard>) -> Option<Work> {
        let ((block, ids), shard) = (self.sample.take()?, Arc::clone(shard));
        Some(Box::new(move || {
            ReplicaEvent::CrossChecked(block, find_conflicts(&shard.store, &ids, block))
        }))
    }
}

/// Returns the earlier records that the writer of one of the `ids` of `block` has missed: those with
/// its ID, and the last commit on its parent, if its `parent_state` does not count that.
fn find_conflicts(
    store: &ShardStore,
    ids: &[PaymentId],
    block: BlockNumber,
) -> Result<Vec<(u32, StoredOperation)>, StorageError> {
    let earlier_blocks = BlockNumber(1)..=block.saturating_sub(1);
    let mut hits = store.find_local_operations(ids, earlier_blocks.clone())?.stored;
    hits.retain(|hit| hit.1.to_view().find_expired_hold().is_none());

    let sampled = store.find_local_operations(ids, block..=block)?.stored;
    let mut commits = Vec::from_iter(sampled.iter().filter_map(|it| find_parent_and_count(&it.1)));
    commits.sort_unstable();
    commits.dedup_by_key(|commit| commit.0);
    let parents = Vec::from_iter(commits.iter().map(|commit| commit.0));
    let lookup = Lookup { ids: &parents, target: LookupTarget::LastCommit };
    let last_commits = store.find_local_operations(lookup, earlier_blocks)?.stored;
    hits.extend(last_commits.into_iter().filter(|(position, record)| {
        find_parent_and_count(record).is_some_and(|earlier| earlier >= commits[*position as usize])
    }));
    Ok(hits)
}

/// Returns the parent of a committed settlement, and the number of commits on it before this one.
fn find_parent_and_count(record: &StoredOperation) -> Option<(PaymentId, u32)> {
    let settlement = record.to_view().body.get_settlement()?;
    let state = settlement.parent_state.as_ref().filter(|_| record.actual_legs.is_some())?;
    Some((settlement.parent, state.settlement_count))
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
        tracing::error!(%shard, %id, %first_block, %block, "a writer's search of history missed this ID");
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_storage::{HistoryOptions, MemoryDisk, Store};
    use mergeledger_types::{
        AccountId, ActorId, AssetId, Expiry, Hold, Operation, ParentState, RecordView, Settlement,
        SettlementAction,
    };

    use super::*;

    /// Block N has the capture with key N, whose state counts `counts[N - 1]` earlier commits.
    fn find_conflicting_blocks(counts: &[u32]) -> Vec<u64> {
        let store = Store::new(Arc::new(MemoryDisk::new(0)), HistoryOptions::default());
        let (store, _) = store.open_shard(ShardId(0)).unwrap();
        let hold = Hold::new(AccountId(1), 100, AssetId(1), Expiry::AfterSeconds(9));
        let mut last_id = PaymentId(0);
        for (block, &settlement_count) in (1..).zip(counts) {
            let state = ParentState { settlement_count, ..ParentState::from_hold(&hold, 0) };
            let action = SettlementAction::create_capture(AccountId(2), Some(1));
            let capture = Settlement::new(PaymentId(7), PaymentId(block.into()), action);
            let legs = state.plan_settlement(&capture, 0).unwrap();
            let Operation { id, body } =
                Settlement { parent_state: Some(state), ..capture }.into_operation();
            let mut decided = DecidedBlock { block: BlockNumber(block), ..DecidedBlock::default() };
            let (body, actual_legs, actor) = ((&body).into(), Some(&legs[..]), ActorId::NONE);
            decided.push_record(RecordView { id, body, refusal: None, actual_legs, actor });
            store.append_block(decided);
            last_id = id;
        }
        let conflicts = find_conflicts(&store, &[last_id], store.get_last_block()).unwrap();
        conflicts.iter().map(|hit| hit.1.outcome.get_block().0).collect()
    }

    #[test]
    fn commit_that_a_later_state_does_not_count_is_a_conflict() {
        assert_eq!(find_conflicting_blocks(&[0, 1, 2]), [0; 0]);
        assert_eq!(find_conflicting_blocks(&[0, 1, 1]), [2]);
    }
}

//! The two halves of a block's beginning: its first demands, and its staging in the ledger.
//!
//! Between an entry's checked block and its own block, an ID can be in history up to the ledger's
//! block F, in the deferred queue at F, or in the block after F. The start searches all three.

use std::sync::Arc;

use mergeledger_executor::{IdSet, Inbox, Outbox, StartedBlock};
use mergeledger_types::{BlockNumber, Body, FamilyRecords, MonotonicTime};

use super::input::LoadedBlock;
use super::{CutSource, Shard, ShardError, StepResult};
use crate::completed_block::BlockLayout;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

/// A block whose first demands are computed.
pub(crate) struct QueuedBlock {
    started: StartedBlock,
    layout: BlockLayout,
    checked_block: BlockNumber,
    pub rare_paths: RarePaths,
}

/// Cases that the simulator must reach, and that no counter of a node shows.
#[derive(Clone, Copy, Debug, Default)]
pub struct RarePaths {
    /// A block with an account update started before its predecessor was finished.
    pub has_pipelined_account_update: bool,
    /// A block repeats an ID that was deferred before its replica was opened.
    pub has_recovered_deferred_repeat: bool,
}

impl QueuedBlock {
    pub fn get_first_ids(&self) -> &Arc<IdSet> {
        self.started.get_first_ids()
    }

    pub fn requests_settlement_round(&self) -> bool {
        self.started.requests_settlement_round()
    }
}

impl Shard {
    /// Returns the first demands of the block of `source`, or `None` if that block is finished.
    /// `previous_ids` are the first IDs of its predecessor, which only a finished one may lack.
    pub fn start_block(
        &self,
        source: CutSource,
        previous_ids: Option<Arc<IdSet>>,
    ) -> Result<Option<(Box<QueuedBlock>, Outbox)>, ShardError> {
        let state = self.lock_state();
        let (block, finished_block) = (source.cut.block, state.ledger.get_block());
        let (starter, deferred_ids) =
            (state.ledger.create_starter(), state.ledger.collect_deferred_ids());
        let recovered_ids = deferred_ids.clone().filter(|_| !state.has_executed_block);
        drop(state);
        if finished_block >= block {
            return Ok(None);
        }
        let previous_ids = previous_ids.filter(|_| finished_block + 1 < block);
        let covered_block = finished_block + u64::from(previous_ids.is_some());
        assert_eq!(covered_block + 1, block, "ID window of shard {} has a gap", self.id);

        let LoadedBlock { input, layout, checked_block } =
            source.load_block(&self.log_reader, &self.store, finished_block)?;
        let (operations, rows) = (&input.operations, input.operations.get_rows());
        let is_update =
            |row| matches!(operations.get_other_body(row), Some(Body::UpdateAccount { .. }));
        let rare_paths = RarePaths {
            has_pipelined_account_update: previous_ids.is_some() && rows.iter().any(is_update),
            has_recovered_deferred_repeat: recovered_ids
                .is_some_and(|ids| rows.iter().any(|row| ids.contains_id(row.id))),
        };
        #[cfg(feature = "planted-bugs")]
        let (deferred_ids, previous_ids) = (
            deferred_ids.filter(|_| !is_planted(PlantedBug::IdWindowOmitsDeferredQueue)),
            previous_ids.filter(|_| !is_planted(PlantedBug::IdWindowOmitsUnfinishedBlock)),
        );
        let earlier_ids = Vec::from_iter(deferred_ids.into_iter().chain(previous_ids));
        let (started, outbox) = starter.start_block(input, &earlier_ids);
        Ok(Some((Box::new(QueuedBlock { started, layout, checked_block, rare_paths }), outbox)))
    }

    /// Stages the next block, and returns its messages of the settlement round.
    pub fn stage_block(
        &self,
        QueuedBlock { started, layout, checked_block, .. }: QueuedBlock,
    ) -> Result<Outbox, ShardError> {
        let mut state = self.lock_state();
        let (ids, previous_block) = (started.list_unresolved_ids(), state.ledger.get_block());
        let stored = self.store.find_operations_in_range(&ids, previous_block..=previous_block)?;
        let records =
            self.find_parent_records(&state.ledger, started.get_operations(), checked_block)?;
        let records = FamilyRecords::new(&records);
        state.staged_layout = layout;
        Ok(state.ledger.stage_block(started, &stored, &|it| records.find_parent_state(it)))
    }

    /// Handles step 0 of the staged block.
    pub fn handle_first_demands(
        &self,
        mut inbox: Inbox,
        deferred_demands: &Inbox,
        now: MonotonicTime,
    ) -> Result<StepResult, ShardError> {
        #[cfg(feature = "planted-bugs")]
        let deferred_demands = if is_planted(PlantedBug::GrantIgnoresDeferredDemands) {
            &Inbox::default()
        } else {
            deferred_demands
        };
        inbox.prepend_messages(deferred_demands);
        self.advance_block(&inbox, now)
    }
}

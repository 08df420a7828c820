//! The writer's search for the parents of settlements.
//!
//! After it, a settlement's `parent_state` counts every commit through its entry's checked block, or
//! is `None` because the parent has no outcome by then, or is a hold that is still open. Each replica
//! extends that over the ID window when it stages the block.

use std::ops::RangeInclusive;

use mergeledger_protocol::client::OperationResult;
use mergeledger_storage::{Lookup, LookupTarget, ShardStore, StorageError};
use mergeledger_types::{
    Actors, BlockNumber, FamilyRecords, OperationTable, ParentState, PaymentId, Refusal,
    RefusalReason, Scope, Settlement,
};

use super::id_check::LookupScope;

/// What the search needs besides history.
pub(crate) struct ParentSource<'a> {
    /// See `ClusterConfig::find_legacy_end_block`.
    pub legacy_end_block: BlockNumber,
    /// See `ClusterConfig::find_protocol_6_block`.
    pub protocol_6_block: BlockNumber,
    pub actors: Actors,
    /// Returns any of the given IDs that are open holds at or after the last searched block, in their order.
    pub find_open_holds: &'a dyn Fn(&[PaymentId]) -> Vec<PaymentId>,
}

pub(super) struct ParentSearch<'a> {
    pub store: &'a ShardStore,
    pub source: &'a ParentSource<'a>,
    /// The blocks that no earlier search of the same operations has covered.
    pub blocks: RangeInclusive<BlockNumber>,
    pub scope: LookupScope,
}

#[derive(Default)]
pub(super) struct ParentSearchResult {
    /// The settlements with a new `parent_state`, ascending.
    pub changed_indices: Vec<usize>,
    /// Those of them that need a `LegacyRead`.
    pub legacy_indices: Vec<usize>,
    /// The error of a lost archive object.
    pub loss: Option<StorageError>,
}

impl ParentSearch<'_> {
    /// Updates each settlement that has no result. One that can never commit gets a refusal instead,
    /// and one that needs a wider scope gets `Deferred`.
    pub fn attach_parent_states(
        &self,
        operations: &mut OperationTable,
        results: &mut [Option<OperationResult>],
    ) -> Result<ParentSearchResult, StorageError> {
        let mut settlements = Vec::from_iter((0..results.len()).filter_map(|index| {
            let body = operations.get_body(&operations.get_rows()[index]);
            Some((index, body.get_settlement().filter(|_| results[index].is_none())?))
        }));
        if settlements.is_empty() {
            return Ok(ParentSearchResult::default());
        }
        let parents = Vec::from_iter(settlements.iter().map(|(_, it)| it.parent));
        let open_holds = (self.source.find_open_holds)(&parents);
        let mut open_holds = open_holds.iter().peekable();
        settlements.retain(|(_, settlement)| open_holds.next_if_eq(&&settlement.parent).is_none());
        if settlements.is_empty() {
            return Ok(ParentSearchResult::default());
        }

        let mut ids = Vec::from_iter(settlements.iter().map(|(_, it)| it.parent));
        ids.sort_unstable();
        ids.dedup();
        let (mut hits, mut loss) = (Vec::new(), None);
        for target in [LookupTarget::Record, LookupTarget::LastCommit] {
            let lookup = Lookup { ids: &ids, target };
            let (result, error) =
                self.scope.find_operations(self.store, lookup, self.blocks.clone())?;
            let is_resolved =
                |it: &(u32, _)| result.unresolved_positions.binary_search(&it.0).is_err();
            ids = (0..).zip(ids).filter(is_resolved).map(|(_, id)| id).collect();
            hits.extend(result.stored);
            loss = loss.or(error);
        }
        let (resolved_ids, records) = (ids, FamilyRecords::new(hits.iter().map(|hit| &hit.1)));
        let (mut states, mut legacy_indices) = (Vec::new(), Vec::new());
        for (index, settlement @ Settlement { parent, .. }) in settlements {
            if resolved_ids.binary_search(parent).is_err() {
                results[index] = Some(OperationResult::Deferred);
                continue;
            }
            let scope = self.source.actors.find_ranged_scope(operations.get_actor(index));
            match self.find_newer_state(settlement, scope, &records) {
                Ok(state) => {
                    let end_block = self.source.legacy_end_block;
                    if records
                        .find_record(*parent)
                        .is_some_and(|it| it.may_have_legacy_settlements(end_block))
                    {
                        legacy_indices.push(index);
                    }
                    states.extend(state.map(|state| (index, state)))
                }
                Err(reason) => {
                    results[index] =
                        Some(OperationResult::Refused(Refusal { reason, account: None }))
                }
            }
        }
        let changed_indices = states.iter().map(|(index, _)| *index).collect();
        states.into_iter().for_each(|(index, state)| operations.set_parent_state(index, state));
        Ok(ParentSearchResult { changed_indices, legacy_indices, loss })
    }

    /// Returns `None` if the `parent_state` of `settlement` still holds.
    fn find_newer_state(
        &self,
        settlement: &Settlement,
        scope: Option<&Scope>,
        records: &FamilyRecords,
    ) -> Result<Option<ParentState>, RefusalReason> {
        let settled_state = records.find_settled_state(settlement.parent);
        let Some(parent) = records.find_record(settlement.parent) else { return Ok(settled_state) };
        let record = parent.to_view();
        if let Some(scope) = scope
            && !scope.is_party(settlement.parent, |is_own| record.body.names_account(is_own))
        {
            // Only a settlement's key has its namespace, and a `ParentState` lacks that key.
            if scope.owns_record(record) {
                return ParentState::from_record(parent)
                    .and(Err(RefusalReason::AccountNotPermitted));
            }
            // Any other refusal would reveal that the parent exists.
            return Err(RefusalReason::PaymentNotFound);
        }
        Ok(settled_state.or(ParentState::from_record(parent)?))
    }
}

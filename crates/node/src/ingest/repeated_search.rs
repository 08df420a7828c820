//! A sibling's repetition of the search that [`super::check_ids`] has made for an entry.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use mergeledger_protocol::batch::decode_batches;
use mergeledger_protocol::entry::EntryPayload;
use mergeledger_protocol::peer::CheckVerdict;
use mergeledger_storage::{ShardStore, StorageError};
use mergeledger_types::{
    BlockNumber, FamilyRecords, HoldStatus, OperationTable, ParentState, PaymentId,
};

use super::id_check::{LookupScope, OPERATION_BYTES, find_ids};
use super::parent_search::{find_families, may_have_legacy_settlements};

/// Has what the writer has found, and no scope has confirmed yet.
pub(crate) struct RepeatedSearch {
    blocks: RangeInclusive<BlockNumber>,
    legacy_end_block: BlockNumber,
    new_ids: Vec<PaymentId>,
    /// The parent and the `parent_state` of each settlement.
    parents: Vec<(PaymentId, Option<ParentState>)>,
}

impl RepeatedSearch {
    /// Searches from `first_block` through the checked block of `payload`, unless that is malformed.
    pub fn decode(
        payload: &[u8],
        first_block: BlockNumber,
        legacy_end_block: BlockNumber,
    ) -> Option<Self> {
        let payload = EntryPayload::decode(payload).ok()?;
        let mut operations = OperationTable::default();
        operations.reserve_rows(payload.batches.len() / OPERATION_BYTES);
        decode_batches(payload.batches, &mut operations).ok()?;
        let settlements = operations.iter_settlements();
        Some(Self {
            blocks: first_block..=payload.checked_block?,
            legacy_end_block,
            new_ids: operations.get_rows().iter().map(|row| row.id).collect(),
            parents: settlements.map(|it| (it.parent, it.parent_state.clone())).collect(),
        })
    }

    /// Returns `None` if a part of the search needs a wider scope. `store` must have all searched blocks.
    /// `find_open_holds` is like that of [`super::ParentSource`], for the given block.
    pub fn run_in_scope(
        &mut self,
        store: &ShardStore,
        scope: LookupScope,
        find_open_holds: impl FnOnce(&[PaymentId], BlockNumber) -> Vec<PaymentId>,
    ) -> Result<Option<CheckVerdict>, StorageError> {
        let (lookup, loss) = find_ids(store, &self.new_ids, self.blocks.clone(), scope)?;
        if !lookup.stored.is_empty() {
            return Ok(Some(CheckVerdict::IdIsStored));
        }
        loss.map_or(Ok(()), Err)?;
        let positions = lookup.unresolved_positions.iter();
        self.new_ids = positions.map(|&it| self.new_ids[it as usize]).collect();

        if !self.parents.is_empty() {
            let ids = Vec::from_iter(self.parents.iter().map(|it| it.0));
            let open_holds = find_open_holds(&ids, *self.blocks.end());
            let mut open_holds = open_holds.iter().peekable();
            self.parents.retain(|(parent, _)| open_holds.next_if_eq(&parent).is_none());
        }
        if !self.parents.is_empty() {
            let ids = self.parents.iter().map(|it| it.0).collect();
            let families = find_families(store, scope, ids, &self.blocks)?;
            families.loss.map_or(Ok(()), Err)?;
            let records = FamilyRecords::new(families.hits.iter().map(|hit| &hit.1));
            let is_resolved = |it: &mut (_, _)| families.resolved_ids.binary_search(&it.0).is_ok();
            let resolved = Vec::from_iter(self.parents.extract_if(.., is_resolved));
            if !resolved.iter().all(|it| self.is_state_current(it.0, it.1.as_ref(), &records)) {
                return Ok(Some(CheckVerdict::Unconfirmed));
            }
        }
        Ok((self.new_ids.is_empty() && self.parents.is_empty()).then_some(CheckVerdict::Confirmed))
    }

    /// Returns whether the `state` that the writer has found for `parent` accounts for `records`.
    fn is_state_current(
        &self,
        parent: PaymentId,
        state: Option<&ParentState>,
        records: &FamilyRecords,
    ) -> bool {
        let record = records.find_record(parent);
        let expected =
            match (records.find_settled_state(parent), record.map(ParentState::from_record)) {
                (Some(expected), _) | (None, Some(Ok(Some(expected)))) => expected,
                // A hold without settlements is open.
                (None, Some(Ok(None))) => return true,
                (None, Some(Err(_))) => return false,
                (None, None) => return true,
            };
        // The ledger or the ID window has the state of an open hold, so the writer need not search for it.
        if expected.hold.is_some_and(|hold| hold.status == HoldStatus::Open) {
            return true;
        }
        let is_legacy =
            record.is_some_and(|it| may_have_legacy_settlements(it, self.legacy_end_block));
        // The writer may have searched later blocks, and has applied an old payment's settlements in
        // other shards.
        state.is_some_and(|state| match state.settlement_count.cmp(&expected.settlement_count) {
            Ordering::Less => false,
            Ordering::Equal => is_legacy || *state == expected,
            Ordering::Greater => true,
        })
    }
}

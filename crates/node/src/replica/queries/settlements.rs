//! The answer to `Query::ReadSettlements`, which history alone determines.

use mergeledger_storage::{LookupTarget, ShardStore, StorageError};
use mergeledger_types::{
    BlockNumber, Body, FamilyRecords, ParentState, PaymentId, PaymentSettlements, Scope,
    SettlementRange, StoredOperation,
};

use super::partial_lookup::PartialLookup;

/// Returns the searches for `range`. One more settlement than its limit shows whether the list goes on.
pub(super) fn list_targets(range: SettlementRange, scope: Option<&Scope>) -> Vec<LookupTarget<'_>> {
    let extended_range = SettlementRange { limit: range.limit + 1, ..range };
    let list = (range.limit > 0).then_some(LookupTarget::Settlements(extended_range, scope));
    [LookupTarget::Record, LookupTarget::LastCommit].into_iter().chain(list).collect()
}

/// `lookup` must be complete for [`list_targets`].
pub(super) fn read_settlements(
    store: &ShardStore,
    ids: &[PaymentId],
    limit: u32,
    lookup: &PartialLookup,
    legacy_end_block: BlockNumber,
) -> Result<Vec<Option<PaymentSettlements>>, StorageError> {
    let read_payment = |&id: &PaymentId| {
        let Some(payment) = lookup.iter_hits(0, id).next() else { return Ok(None) };
        let mut list = PaymentSettlements {
            payment: payment.clone(),
            state: match FamilyRecords::new(lookup.iter_hits(1, id)).find_settled_state(id) {
                None => read_initial_state(store, payment)?,
                state => state,
            },
            settlements: lookup.iter_hits(2, id).cloned().collect(),
            next_cursor: None,
            needs_legacy_state: payment.may_have_legacy_settlements(legacy_end_block),
        };
        list.limit_settlements(limit);
        Ok(Some(list))
    };
    ids.iter().map(read_payment).collect()
}

fn read_initial_state(
    store: &ShardStore,
    payment: &StoredOperation,
) -> Result<Option<ParentState>, StorageError> {
    match (&payment.operation.body, ParentState::from_record(payment)) {
        (Body::Hold(hold), Ok(_)) => {
            let time = store.find_block_time(payment.outcome.get_block())?;
            Ok(Some(ParentState::from_hold(hold, time.expect("a record's block is not empty"))))
        }
        (_, state) => Ok(state.ok().flatten()),
    }
}

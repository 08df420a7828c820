//! The answer to `Query::ReadSettlements`, which history alone determines.

use std::collections::BTreeMap;

use mergeledger_storage::{ShardStore, StorageError};
use mergeledger_types::{
    BlockNumber, Body, FamilyRecords, ParentState, PaymentId, PaymentSettlements, StoredOperation,
};

use crate::ingest::may_have_legacy_settlements;

/// `records` must include those of `ids` and of their families.
pub(super) fn read_settlements(
    store: &ShardStore,
    ids: &[PaymentId],
    records: &FamilyRecords,
    legacy_end_block: BlockNumber,
) -> Result<Vec<Option<PaymentSettlements>>, StorageError> {
    let mut settlements_by_parent = BTreeMap::<_, BTreeMap<_, _>>::new();
    for record in records.iter_records() {
        let Some(settlement) = record.to_view().body.get_settlement() else { continue };
        let count = settlement.parent_state.as_ref().map(|state| state.settlement_count);
        let order = (record.outcome.get_block(), count, record.operation.id);
        settlements_by_parent.entry(settlement.parent).or_default().insert(order, record);
    }
    let read_payment = |id: &PaymentId| {
        let Some(payment) = records.find_record(*id) else { return Ok(None) };
        let settlements = settlements_by_parent.get(id).into_iter().flat_map(BTreeMap::values);
        Ok(Some(PaymentSettlements {
            payment: payment.clone(),
            state: match records.find_settled_state(*id) {
                None => read_initial_state(store, payment)?,
                state => state,
            },
            settlements: settlements.map(|&record| record.clone()).collect(),
            needs_legacy_state: may_have_legacy_settlements(payment, legacy_end_block),
        }))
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

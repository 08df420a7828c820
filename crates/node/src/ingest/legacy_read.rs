//! Replaces what callers state about the settlements of releases 0.3.0 and 0.4.0.
//!
//! Those are in other shards than their parent, so the driver reads them with the node's credentials.
//! A batch with a `legacy` field leaves the ID check after its validation, and returns to it afterwards.

use std::collections::BTreeMap;

use mergeledger_protocol::client::Rejection;
use mergeledger_types::{BlockNumber, LegacyState, OperationTable, PaymentId, Principal, ShardId};

use super::BatchPart;

/// By parent. A parent that does not exist has no entry.
pub type LegacyStates = BTreeMap<PaymentId, LegacyState>;

/// An admitted batch. The driver returns it to [`crate::Node::handle_legacy_read`].
pub struct LegacyRead {
    /// Every old settlement has its outcome by this block.
    pub block: BlockNumber,
    /// The driver reads the states of these parents. The values are the caller's.
    pub stated_states: LegacyStates,
    pub(crate) principal: Principal,
    pub(crate) shard: ShardId,
    pub(crate) part: BatchPart,
}

impl LegacyRead {
    pub fn get_byte_count(&self) -> usize {
        self.part.bytes.len()
    }

    /// Returns the batch with `states` in place of the caller's.
    pub(crate) fn apply_states(
        mut self,
        states: Result<LegacyStates, Rejection>,
    ) -> Result<BatchPart, Rejection> {
        let states = states?;
        let mut operations = self.part.decode_operations();
        for settlement in operations.iter_settlements_mut().filter(|it| it.legacy.is_some()) {
            settlement.legacy = states.get(&settlement.parent).cloned().map(Box::new);
        }
        self.part.replace_operations(&operations, 0);
        Ok(self.part)
    }
}

/// Reads the rows from `first_index` on.
pub(super) fn collect_stated_states(
    operations: &OperationTable,
    first_index: usize,
) -> LegacyStates {
    if !operations.may_have_other_bodies() {
        return LegacyStates::new();
    }
    let states = operations.get_rows()[first_index..].iter().filter_map(|row| {
        let settlement = operations.get_body(row).get_settlement()?;
        Some((settlement.parent, LegacyState::clone(settlement.legacy.as_ref()?)))
    });
    states.collect()
}

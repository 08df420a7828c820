//! What a node needs to know of the settlements that releases 0.3.0 and 0.4.0 stored as transfers.

use crate::{
    ActorId, BlockNumber, Body, Outcome, ParentState, PaymentId, PaymentSettlements, Settlement,
    StoredOperation,
};

/// Exceeds `MAX_DEFERRAL_COUNT`. Every operation of an earlier release is in a block before the
/// upgrade, and only its deferrals can follow.
const MAX_DECISION_DELAY_BLOCK_COUNT: u64 = 16;

impl StoredOperation {
    /// Returns whether a release before 0.5.0 accepted the operation, even if a later one decided it.
    /// `end_block` is the result of `ClusterConfig::find_legacy_end_block`.
    ///
    /// Later operations have an actor, except for those of a certificate of 0.1.0, which has no scope.
    pub fn is_legacy(&self, end_block: BlockNumber) -> bool {
        self.actor == ActorId::NONE
            && end_block > BlockNumber(0)
            && self.outcome.get_block().saturating_sub(MAX_DECISION_DELAY_BLOCK_COUNT) < end_block
    }

    pub fn may_have_legacy_settlements(&self, end_block: BlockNumber) -> bool {
        matches!(self.operation.body, Body::Transfer { .. })
            && self.outcome.get_refusal().is_none()
            && self.is_legacy(end_block)
    }
}

pub enum LegacyQuery {
    /// Each has a `parent_state` that may omit the old settlements.
    CheckSettlements(Vec<Settlement>),
    ListSettlements(Vec<PaymentId>),
}

/// In the order of the query.
pub enum LegacyAnswer {
    Checks(Vec<LegacyCheck>),
    /// For a non-empty prefix of the payments. A list and its state omit all later settlements.
    Lists(Vec<Option<PaymentSettlements>>),
}

#[derive(Debug, PartialEq, Eq)]
pub enum LegacyCheck {
    /// No old settlement has the key. This is the `parent_state` with the old settlements.
    New(ParentState),
    /// The old settlement `id` is the same request.
    Repeat { id: PaymentId, outcome: Outcome },
    /// An old settlement has the key, and is another request.
    Conflict,
}

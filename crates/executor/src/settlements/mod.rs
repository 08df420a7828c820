//! Holds, settlements and expiries at the requester, which is the shard of the payment's ID.
//!
//! What they demand depends on the outcomes of the previous block, so they are not in the pipelined
//! messages of step 0. Those only have a marker. If any shard has sent one, a *settlement round*
//! follows with the exact demands, and the owners handle both messages as step 0. A remainder is
//! used by one shard alone, so no other message concerns it. See `journal/holds.md`.

mod decision;
mod effects;
mod family;
mod permissions;
mod plan;
mod round;

use mergeledger_types::{Body, OperationTable, ParentState, RefusalReason, Settlement};

pub use self::effects::SettlementEffects;
pub use self::plan::{PlanInput, SettlementPlan};
pub use self::round::{SettlementRound, mark_messages};

/// Returns the state, through the previous block, of a settlement's parent that is no open hold.
pub type FindParentState<'a> = &'a dyn Fn(&Settlement) -> Result<ParentState, RefusalReason>;

/// Returns whether an operation with `body` sends its demands in the settlement round.
pub fn is_planned(body: Option<&Body>) -> bool {
    matches!(body, Some(Body::Hold(_) | Body::Settlement(_)))
}

pub fn has_planned_operation(operations: &OperationTable) -> bool {
    operations.may_have_other_bodies()
        && operations.get_rows().iter().any(|row| is_planned(operations.get_other_body(row)))
}

/// The [`FindParentState`] of a caller without history, which can only settle open holds.
pub fn find_no_parent(_: &Settlement) -> Result<ParentState, RefusalReason> {
    Err(RefusalReason::PaymentNotFound)
}

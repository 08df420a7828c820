//! What a block decided for one writer's entries. It is a pure function of the block's cut, so the
//! writer can reply from any replica's copy.

use mergeledger_types::{BlockNumber, Outcome, PaymentId};
use serde::{Deserialize, Serialize};

use crate::client::OperationResult;
use crate::peer::EntryId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decisions {
    pub block: BlockNumber,
    pub stage: DecisionStage,
    pub entries: Vec<EntryDecisions>,
    /// The IDs of any writer that an earlier block deferred, and that this one has decided.
    pub resolved: Vec<(PaymentId, Outcome)>,
}

/// A later stage repeats the decisions of the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DecisionStage {
    /// Before this step. The block may still decide an operation that is `Deferred`.
    Step(u8),
    Finished,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryDecisions {
    pub id: EntryId,
    /// Sorted by index in the entry. Every other operation committed in the block.
    pub exceptions: Vec<(u32, OperationResult)>,
    /// The operations that the finished block did not take, sorted. The writer appends them again. They
    /// are all if the entry's ID check was too old, and otherwise settlements whose key was contested.
    pub skipped_indices: Vec<u32>,
}

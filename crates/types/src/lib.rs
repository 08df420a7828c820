//! Identifiers, operations, outcomes and their validation.

mod access;
mod account;
mod host;
mod ids;
mod lineage;
mod operation;
mod outcome;
mod table;
mod time;
mod versions;
mod view;

pub use access::{AuthenticationHook, Principal, Role};
pub use account::{Account, AssetTotals, Limits, LimitsPatch, ShardSummary};
pub use host::is_loopback_host;
pub use ids::{AccountId, AssetId, BlockNumber, ClusterId, NodeId, PaymentId, ShardCount, ShardId};
pub use lineage::Lineage;
pub use operation::{
    Body, InvalidOperation, Leg, Legs, MAX_AMOUNT, MAX_LEG_COUNT, Operation, SupplyChange,
};
pub use outcome::{DecidedBlock, Outcome, Refusal, RefusalReason, StoredOperation};
pub use table::{OperationRow, OperationTable};
pub use time::{MonotonicTime, PhaseEstimator};
pub use versions::ProtocolVersions;
pub use view::BodyView;

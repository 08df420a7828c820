//! Identifiers, operations, outcomes and their validation.

mod access;
mod account;
mod account_set;
mod action;
mod actor;
mod binary_form;
mod family_records;
mod hold;
mod host;
mod ids;
mod legacy;
mod limits_encoding;
mod lineage;
mod namespace;
mod operation;
mod outcome;
mod parent_state;
mod partition;
mod period;
mod posting;
pub mod prefetch;
mod record;
mod scope;
mod settlement;
mod settlement_id;
mod settlement_list;
mod table;
mod time;
mod versions;
mod view;
mod visibility;

pub use access::{AuthenticationHook, AuthenticationObserver, Principal, Role};
pub use account::{Account, AccountOpening, AssetTotals, Limits, LimitsPatch, ShardSummary};
pub use account_set::{AccountSet, MAX_ACCOUNT_RANGE_COUNT};
pub use action::{Action, Actions};
pub use actor::{Actor, Actors, Credential};
pub use family_records::{FamilyRecords, PaymentSettlements};
pub use hold::{Expiry, HeldChange, Hold, MAX_HOLD_SECONDS};
pub use host::is_loopback_host;
pub use ids::{
    AccountId, ActorId, AssetId, BlockNumber, ClusterId, NodeId, PaymentId, ShardCount, ShardId,
};
pub use legacy::{LegacyAnswer, LegacyCheck, LegacyQuery};
pub use lineage::Lineage;
pub use namespace::Namespace;
pub use operation::{
    Body, InvalidOperation, Leg, Legs, MAX_AMOUNT, MAX_LEG_COUNT, MAX_MEMO_BYTES, Memo, Operation,
    SupplyChange, Sweep,
};
pub use outcome::{Outcome, Refusal, RefusalReason};
pub use parent_state::{HoldState, HoldStatus, MAX_SETTLEMENT_COUNT, ParentLeg, ParentState};
pub use partition::{InvalidPartition, Partition};
pub use period::{
    MAX_UTC_OFFSET_SECONDS, PERIOD_CAP_COUNT, PeriodLimits, PeriodLimitsPatch, PeriodUsage,
    compute_restored_amounts,
};
pub use posting::{Posting, Postings, iter_postings};
pub use record::{DecidedBlock, RecordView, StoredOperation};
pub use scope::{Denial, Scope};
pub use settlement::{LegPortion, LegacyState, MAX_EXTRA_LEG_COUNT, Settlement, SettlementAction};
pub use settlement_list::{SettlementPosition, SettlementRange};
pub use table::{OperationRow, OperationTable, RowKind};
pub use time::{MonotonicTime, PhaseEstimator};
pub use versions::ProtocolVersions;
pub use view::{BodyView, CallerData};

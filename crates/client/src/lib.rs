//! The mergeledger client: routing, batching, retries and consistent reads.
//!
//! [`Client`] is the asynchronous API. Clone it freely: calls of all clones share batches and
//! connections.
//!
//! ```no_run
//! # use mergeledger_client::*;
//! # async fn pay() -> Result<(), ClientError> {
//! let client = Client::connect(&Profile::load("admin.toml")?, ClientOptions::default()).await?;
//! let leg = Leg { from: AccountId(7), to: AccountId(8), amount: 500, asset: AssetId(1) };
//! let result = client.submit(Operation { id: generate_payment_id(), body: leg.into() }).await;
//! // After a commit, this read includes the payment.
//! let balances = client.read_accounts(&[leg.from, leg.to], Consistency::Session).await?;
//! # Ok(())
//! # }
//! ```

mod audit;
mod client;
mod config_refresh;
mod connection;
// Public for the simulator and the fuzzer. It has wire types, so it can change in any release.
#[doc(hidden)]
pub mod core;
mod driver;
mod driver_pool;
mod error;
mod feed;
mod feed_cache;
mod feed_page;
mod history_audit;
mod id_audit;
mod ids;
pub mod index;
mod ledger_clock;
mod legacy_settlements;
mod options;
mod pin;
mod profile;
mod result_channel;
mod results;
mod scan;

pub use audit::AuditReport;
pub use client::{Client, ResultStream};
pub use error::ClientError;
pub use feed::PaymentFeed;
pub use feed_page::{FeedPage, FeedPosition};
pub use history_audit::HistoryAuditReport;
pub use id_audit::{DuplicateId, IdAuditReport};
pub use ids::{DeriveIdError, derive_id, generate_payment_id};
#[doc(hidden)]
pub use ledger_clock::LedgerClock;
pub use mergeledger_protocol::client::Rejection;
pub use mergeledger_protocol::config::{
    AdminCommand, Asset, ClusterConfig, NodeRecord, ShardPlacement, TokenRecord,
};
pub use mergeledger_protocol::status::{
    HotAccount, NodeCounters, NodeStatus, PendingMoves, SequencerStatus,
};
pub use mergeledger_protocol::trace::{BlockTrace, RoundTrace};
pub use mergeledger_transport::Credentials;
pub use mergeledger_types::{
    Account, AccountId, AccountOpening, AssetId, BlockNumber, Body, DecidedBlock, Expiry, Hold,
    HoldState, HoldStatus, InvalidOperation, InvalidPartition, Leg, LegPortion, Limits,
    LimitsPatch, Lineage, MAX_SETTLEMENT_COUNT, NodeId, Operation, OperationTable, Outcome,
    ParentLeg, ParentState, Partition, PaymentId, PaymentSettlements, PeriodLimits,
    PeriodLimitsPatch, PeriodUsage, Refusal, RefusalReason, Role, Settlement, SettlementAction,
    SettlementPosition, SettlementRange, ShardId, StoredOperation, SupplyChange, Sweep,
};
pub use options::{ClientOptions, Consistency};
pub use profile::Profile;
pub use results::{AccountAtBlock, AccountsAtBlock, BatchResult, SubmitResult};
pub use scan::AccountScan;

pub use crate::core::ClientStatistics;

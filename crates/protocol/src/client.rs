//! Messages between a client and a node.

use bytes::Bytes;
use mergeledger_types::{
    Account, AccountId, BlockNumber, DecidedBlock, Denial, HoldStatus, Legs, Lineage, NodeId,
    OperationTable, Outcome, ParentState, PaymentId, PaymentSettlements, Refusal, Scope,
    SettlementRange, ShardId, ShardSummary, StoredOperation,
};
use serde::{Deserialize, Serialize};

use crate::DecodeError;
use crate::audit_log::AuditEvent;
use crate::backup::{RestoreProgress, RestoreRequest};
use crate::batch::{decode_batches, encode_batches};
use crate::config::{AdminCommand, ClusterConfig};
use crate::flow::NodeProgress;
use crate::status::NodeStatus;
use crate::trace::BlockTrace;

/// The most accounts or payment IDs in one `ReadAccounts` or `FindPayments` request.
pub const MAX_READ_KEY_COUNT: usize = 1 << 14;

/// The most IDs in one `ReadSettlements` request. With their limits, they count towards
/// [`MAX_READ_KEY_COUNT`].
pub const MAX_SETTLEMENT_READ_ID_COUNT: usize = 32;

/// A node releases a pin that no request has used for this long.
pub const PIN_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);

/// A node or an indexer serves a request only if it knows every revocation that was committed this
/// long before the request arrived.
pub const REVOCATION_LEASE: std::time::Duration = std::time::Duration::from_secs(2);

/// Chosen by the client; unique on its connection.
pub type RequestId = u64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestFrame {
    pub requests: Vec<(RequestId, Request)>,
    /// The [cost](crate::flow) of the batches that the client still holds for this node.
    pub backlog_cost: u64,
    /// The one that the client expects. A node of another lineage ignores every request.
    pub lineage: Option<Lineage>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResponseFrame {
    /// `None` while the node has never followed a ledger.
    pub lineage: Option<Lineage>,
    /// A client with an older configuration sends `GetConfig`.
    pub config_version: u64,
    /// Time from the sending of this frame until the node last accepts operations for the next
    /// cut. The deadline repeats every block interval.
    pub submit_deadline_micros: u64,
    /// The frames with operations that a busy client may send per block interval.
    pub flush_slot_count: u8,
    /// A busy client may use its slots in one of this many block intervals.
    pub flush_period: u8,
    /// The [cost](crate::flow) that the client may submit until the next grant, which replaces it. A
    /// client that submits operations gets about one per control period.
    pub credit: Option<u64>,
    pub progress: NodeProgress,
    pub responses: Vec<(RequestId, Response)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Exactly one batch (see [`crate::batch`]) of valid operations whose IDs hash to `shard`.
    /// A gateway names a token as the actor of all of them, and any other client no actor.
    Submit {
        shard: ShardId,
        batch: Bytes,
    },
    Query {
        shard: ShardId,
        block: BlockSelector,
        query: Query,
    },
    /// Asks for a block that the sequencer's leader confirms as current after this request arrived.
    GetCurrentBlock,
    GetConfig,
    GetStatus,
    Administer(AdminCommand),
    /// Answered at once in every state, for the header of the response frame.
    Ping,
    /// A ledger is founded once the current process of every first node has had this request.
    PermitFounding,
    /// Asks for the retained traces from this block on.
    GetTrace(BlockNumber),
    /// Has a node without a ledger restore its shards. Repeat it for the progress.
    Restore(#[serde(with = "crate::extensible")] Box<RestoreRequest>),
    /// Like `Administer`, but has no effect if what `command` depends on has changed after the
    /// configuration of `base_version`. So a delayed copy never applies a second time.
    AdministerAt {
        command: AdminCommand,
        base_version: u64,
    },
    /// Asks for one page of events, from a node whose configuration has `min_version` or a later one.
    GetAuditLog {
        first_index: u64,
        min_version: u64,
    },
    /// Asks any node for the settlements that releases 0.3.0 and 0.4.0 stored for up to
    /// [`MAX_SETTLEMENT_READ_ID_COUNT`] payments, through `block` at least.
    ReadLegacySettlements {
        payments: Vec<PaymentId>,
        block: BlockNumber,
    },
}

/// A replica that has not finished the named block waits for it, or answers `Unavailable`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockSelector {
    /// The replica's newest block, but none older than this one.
    AtLeast(BlockNumber),
    /// One of the last few blocks, or a pinned one.
    Exactly(BlockNumber),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    ReadAccounts(Vec<AccountId>),
    FindPayments(Vec<PaymentId>),
    /// Keeps the block readable on this replica until [`PIN_TIMEOUT`] after its last use.
    PinBlock,
    /// Returns one page of the shard's accounts. The first cursor is 0.
    ScanAccounts {
        cursor: u64,
    },
    Summarize,
    /// Returns outcomes from `first_block` up to the selected block, or a prefix of that range.
    /// With `Exactly`, the block may be of any age.
    ExportPayments {
        first_block: BlockNumber,
        /// Sorted. Unless empty, keeps only the operations that name one of these accounts.
        accounts: Vec<AccountId>,
        /// The prefix ends no later than the block that reaches this many operations.
        operation_limit: u32,
    },
    /// Returns the time of a block of any age, up to the selected one.
    GetBlockTime(BlockNumber),
    /// Hashes the outcomes from `first_block` up to the selected block, or a prefix of that range. It reads
    /// no archive. Sent only from rules version 4 on.
    HashHistory {
        first_block: BlockNumber,
    },
    /// Like `FindPayments`, but also returns each payment's remainders, and a range of its settlements.
    /// The range skips those that the scope, a token's, may not read. That scope is ignored unless
    /// the caller's certificate may read all accounts.
    ReadSettlements(Vec<PaymentId>, SettlementRange, Option<Box<Scope>>),
    /// Like `FindPayments`, but also returns what remains of each hold, unless that needs the archive.
    FindPaymentsWithHolds(Vec<PaymentId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The batch is in `block`, which may be unfinished. Each operation without an exception
    /// committed in it. Sent at most once.
    Executed {
        block: BlockNumber,
        exceptions: Vec<(u32, OperationResult)>,
    },
    /// The outcomes of operations that `Executed` lists as `Deferred`, before or after it.
    Resolved {
        outcomes: Vec<(u32, Outcome)>,
    },
    Answer {
        block: BlockNumber,
        answer: Answer,
    },
    CurrentBlock(BlockNumber),
    Config(#[serde(with = "crate::extensible")] Box<ClusterConfig>),
    Status(#[serde(with = "crate::extensible")] Box<NodeStatus>),
    Administered,
    Rejected(Rejection),
    Pong,
    Trace(Vec<BlockTrace>),
    /// Like `Resolved`, for IDs that were seen before.
    Replayed {
        outcomes: Vec<(u32, Outcome)>,
    },
    Restore(RestoreProgress),
    /// The query, or these operations of the batch, need the archive. Other operations go on.
    ArchiveRead {
        state: ArchiveReadState,
        indices: Vec<u32>,
    },
    /// The `base_version` of an `AdministerAt` is too old. Another copy of it may have applied.
    CommandOutdated,
    AuditLog(#[serde(with = "crate::extensible")] Vec<AuditEvent>),
    /// Ends a read whose minimum block the replica lacks. These siblings have it, the nearest first.
    Redirect(Vec<NodeId>),
    /// Precedes the outcomes of the settlements that repeat one of release 0.3.0 or 0.4.0, or whose
    /// derived ID is occupied. A settlement is stored under the last ID that its request has got.
    LegacyIds(Vec<(u32, PaymentId)>),
    /// For a non-empty prefix of the request's payments.
    LegacySettlements(Vec<Option<PaymentSettlements>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveReadState {
    /// A result or `Failed` follows, possibly after many seconds.
    Queued,
    /// A lookup has resolved more of its IDs.
    Advanced,
    /// No result follows. The node itself still serves.
    Failed,
}

impl RequestFrame {
    /// Replaces the requests that client protocol `version` lacks.
    pub fn convert_to_version(&mut self, version: u16) {
        for (_, request) in self.requests.iter_mut().filter(|_| version < 4) {
            if let Request::AdministerAt { command, .. } = request {
                *request = Request::Administer(command.clone());
            }
        }
    }
}

impl ResponseFrame {
    /// Replaces the responses that client protocol `version` lacks.
    pub fn convert_to_version(&mut self, version: u16) {
        self.responses.retain_mut(|(_, response)| match response {
            _ if version >= 3 => true,
            Response::ArchiveRead { state: ArchiveReadState::Failed, .. } => {
                *response = Response::Rejected(Rejection::Unavailable);
                true
            }
            _ => !matches!(response, Response::ArchiveRead { .. }),
        });
    }
}

/// The result of one position of a block that is not a first commit of the requested amounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperationResult {
    /// The operation was refused in this block.
    Refused(Refusal),
    /// The ID was seen before, and this is its outcome.
    Replayed(Outcome),
    /// The ID's outcome comes in another response.
    Deferred,
    /// The operation committed in this block, with this amount that the ledger determined.
    CommittedAmount(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// In request order.
    Accounts(#[serde(with = "crate::body::answers")] Vec<Option<Account>>),
    /// In request order.
    Payments(#[serde(with = "crate::body::answers")] Vec<Option<StoredOperation>>),
    Pinned,
    AccountPage {
        accounts: Vec<Account>,
        next_cursor: Option<u64>,
    },
    Summary(ShardSummary),
    /// All non-empty blocks from the requested first block to `last_block`, in order.
    ExportedBlocks {
        blocks: Vec<ExportedBlock>,
        last_block: BlockNumber,
    },
    /// Microseconds since the Unix epoch. `None` if the shard has no outcome in the block.
    BlockTime(Option<u64>),
    /// `None` if the replica has deleted the first block locally.
    HistoryHash(Option<HistoryHash>),
    /// In request order.
    Settlements(Vec<Option<PaymentSettlements>>),
    /// Both are in request order. Only a committed hold can have a remainder, and a replica may omit it.
    PaymentsWithHolds {
        #[serde(with = "crate::body::answers")]
        payments: Vec<Option<StoredOperation>>,
        remainders: Vec<Option<HoldRemainder>>,
    },
}

/// What the settlements of a hold have left of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldRemainder {
    pub amount: u64,
    pub status: HoldStatus,
}

impl HoldRemainder {
    /// Returns `None` unless `state` is that of a hold.
    pub fn from_state(state: &ParentState) -> Option<Self> {
        Some(Self { amount: state.legs.first()?.remainder, status: state.hold?.status })
    }
}

/// Of the blocks from the requested first block to `last_block`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryHash {
    pub last_block: BlockNumber,
    pub operation_count: u64,
    /// The wrapping sum of the non-empty blocks' hashes, so that it does not depend on the pages.
    pub hash_sum: u128,
}

/// The wire form of a `DecidedBlock`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportedBlock {
    pub block: BlockNumber,
    pub timestamp_micros: u64,
    pub batches: Bytes,
    pub refusals: Vec<(u32, Refusal)>,
    pub actual_legs: Vec<(u32, Legs)>,
    pub hidden_leg_masks: Vec<(u32, u16)>,
}

impl ExportedBlock {
    pub fn encode(decided: &DecidedBlock) -> Self {
        let mut batches = Vec::new();
        encode_batches(&decided.operations, &mut batches);
        Self {
            block: decided.block,
            timestamp_micros: decided.timestamp_micros,
            batches: batches.into(),
            refusals: decided.refusals.clone(),
            actual_legs: decided.actual_legs.clone(),
            hidden_leg_masks: decided.hidden_leg_masks.clone(),
        }
    }

    pub fn decode(&self) -> Result<DecidedBlock, DecodeError> {
        let Self { block, timestamp_micros, batches, refusals, actual_legs, hidden_leg_masks } =
            self.clone();
        let mut operations = OperationTable::default();
        decode_batches(&batches, &mut operations)?;
        Ok(DecidedBlock {
            block,
            timestamp_micros,
            operations,
            refusals,
            actual_legs,
            hidden_leg_masks,
        })
    }

    /// Returns the size of its heap allocations, which is about that of its encoding or more.
    pub fn get_memory_bytes(&self) -> usize {
        self.batches.len()
            + size_of_val(&self.refusals[..])
            + size_of_val(&self.actual_legs[..])
            + size_of_val(&self.hidden_leg_masks[..])
    }

    pub fn compute_hash(&self) -> u128 {
        xxhash_rust::xxh3::xxh3_128(&crate::encode(self))
    }
}

/// Blocks whose outcomes an operator has declared lost, on at least one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("the read needs some of the blocks {first_block} to {last_block}, which are declared lost")]
pub struct LostBlocks {
    pub first_block: BlockNumber,
    pub last_block: BlockNumber,
}

/// Ends a request without an outcome. After `Unavailable`, a submitted batch may still execute.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Rejection {
    #[error("the node is overloaded; retry later")]
    Overloaded,
    #[error("the replica is starting, behind or cut off; retry on another replica")]
    Unavailable,
    #[error("the node holds no replica of the shard; refresh the configuration")]
    WrongNode,
    #[error("the block is no longer readable; the replica is at block {newest_block}")]
    BlockTooOld { newest_block: BlockNumber },
    #[error("the request {0}")]
    Forbidden(Denial),
    #[error("the credential is revoked or has expired")]
    Revoked,
    #[error("{0}")]
    Invalid(String),
    /// No node of this cluster will serve the request. An earlier copy of a batch may have executed.
    #[error("{0}")]
    Ended(crate::archive::LedgerEnd),
    #[error(transparent)]
    BlocksLost(LostBlocks),
}

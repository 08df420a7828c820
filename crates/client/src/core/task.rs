//! A request together with what its retries need.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_protocol::client::{
    Answer, ArchiveReadState, BlockSelector, Query, Request, RequestId, Response,
};
use mergeledger_types::{
    BlockNumber, MonotonicTime, NodeId, Outcome, PaymentId, SettlementRange, ShardId,
};

use super::calls::{Origin, Slot};
use super::{CallId, CallerId};

/// Starts at 1. A request ID is a task ID and an attempt number, so late answers need no table.
pub type TaskId = u64;
const ATTEMPT_BITS: u32 = 16;

pub fn join_request_id(task: TaskId, attempt_number: u16) -> RequestId {
    task << ATTEMPT_BITS | u64::from(attempt_number)
}

pub fn split_request_id(request: RequestId) -> (TaskId, u16) {
    (request >> ATTEMPT_BITS, request as u16)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Any replica, with failover.
    Shard(ShardId),
    /// This node only, and one attempt only.
    Node(NodeId),
}

/// A batch's refusals as `PaymentNotFound`, which wait for its other results.
pub type MissingParents = BTreeMap<Origin, Outcome>;

/// The IDs that nodes have announced for a batch's settlements, by attempt number. An ID is final only
/// once its own attempt delivers the outcome.
pub type AnnouncedIds = BTreeMap<(u16, Origin), PaymentId>;

/// The consumer of a task's responses.
pub enum Owner {
    Batch {
        caller: CallerId,
        origins: Vec<Origin>,
        cost: u64,
        missing_parents: MissingParents,
        announced_ids: AnnouncedIds,
    },
    Read(BlockSelector, Vec<Origin>),
    Barrier(Vec<Slot>),
    /// Reads that wait until a node has finished this block.
    BlockWait(BlockNumber, Vec<Slot>),
    ConfigRefresh,
    Call(CallId, Freshness),
}

/// What a node must know to answer a call. An older answer counts as the rejection `Unavailable`.
#[derive(Clone, Copy, Debug)]
pub enum Freshness {
    Any,
    /// Like `Any`, but the response `ArchiveRead` ends the call.
    LocalHistory,
    /// A status must show the cut of this block.
    Cut(BlockNumber),
    /// A configuration must have at least this version, unless the client's already does.
    ConfigVersion(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskKind {
    /// Sent at once, outside the slots and credits.
    Control,
    Batch,
    /// Of accounts.
    Read,
    /// It may wait for the disk, so it does not share the window of account reads.
    Lookup,
}

impl TaskKind {
    /// In their order within a flush.
    pub const ALL: [Self; 4] = [Self::Control, Self::Batch, Self::Read, Self::Lookup];
    pub const READS: [Self; 2] = [Self::Read, Self::Lookup];
}

pub struct Task {
    pub target: Target,
    pub request: Request,
    pub deadline: MonotonicTime,
    pub owner: Owner,
}

#[derive(Clone, Copy, Debug)]
pub enum TaskState {
    Queued { node: NodeId },
    Backoff { until: MonotonicTime },
    InFlight(Attempt),
}

#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub node: NodeId,
    /// When the wait began. For deferred operations, that is when their deferral must end.
    pub start_time: MonotonicTime,
    /// Selects the retry round. Unlike `start_time`, it is never in the future.
    pub creation_time: MonotonicTime,
    /// The attempt's part of the queue's `in_flight_count`.
    pub item_count: usize,
    /// The node has answered all but what waits for the archive, so it is not late.
    pub is_waiting_for_archive: bool,
}

pub struct TrackedTask {
    pub task: Task,
    pub state: TaskState,
    pub attempt_count: u16,
    /// The number of the latest attempt that a node has rejected, or 0.
    pub rejected_attempt_number: u16,
    /// The node of the last attempt, if the next one should go elsewhere.
    pub failed_node: Option<NodeId>,
    pub history: AttemptHistory,
    /// By operation index, for the current attempt. Empty unless an operation needs the archive.
    pub archive_states: Vec<Option<ArchiveReadState>>,
    pub archive_progress: ArchiveProgress,
}

/// Counts a lookup's reports of `Advanced`. Each attempt starts over, and repeats the earlier ones.
#[derive(Clone, Copy, Debug, Default)]
pub struct ArchiveProgress {
    attempt_number: u16,
    step_count: u32,
    max_step_count: u32,
}

impl ArchiveProgress {
    /// Returns whether no earlier attempt has come this far.
    pub fn record_step(&mut self, attempt_number: u16) -> bool {
        if attempt_number != self.attempt_number {
            (self.attempt_number, self.step_count) = (attempt_number, 0);
        }
        self.step_count += 1;
        let is_new = self.step_count > self.max_step_count;
        self.max_step_count = self.max_step_count.max(self.step_count);
        is_new
    }
}

/// The attempts of a batch that may execute. The cluster reports the second one to execute as a
/// replay, although the caller submitted it once.
#[derive(Clone, Copy, Debug, Default)]
pub struct AttemptHistory {
    attempt_count: u32,
    /// Finished before the first of these attempts was sent.
    preceding_block: BlockNumber,
}

impl AttemptHistory {
    pub fn add_attempt(&mut self, finished_block: BlockNumber) {
        if self.attempt_count == 0 {
            self.preceding_block = finished_block;
        }
        self.attempt_count += 1;
    }

    /// For an attempt that a node did not admit.
    pub fn remove_attempt(&mut self) {
        self.attempt_count = self.attempt_count.saturating_sub(1);
    }

    pub fn has_several_attempts(self) -> bool {
        self.attempt_count > 1
    }

    /// Returns true if no attempt of this batch can have caused a replayed outcome of `block`.
    pub fn is_earlier_submission(self, block: BlockNumber) -> bool {
        self.attempt_count == 1 || block <= self.preceding_block
    }
}

impl TrackedTask {
    pub fn get_attempt(&self) -> Option<Attempt> {
        if let TaskState::InFlight(attempt) = self.state { Some(attempt) } else { None }
    }

    /// A queued batch expires `min_remaining_time` before its deadline.
    pub fn is_expired(&self, now: MonotonicTime, min_remaining_time: Duration) -> bool {
        let is_held = matches!(
            (self.state, &self.task.owner),
            (TaskState::Queued { .. }, Owner::Batch { .. })
        );
        now + if is_held { min_remaining_time } else { Duration::ZERO } >= self.task.deadline
    }

    /// Returns the time after which a request counts as lost even if its node seems healthy.
    pub fn get_attempt_timeout(&self, block_interval: Duration) -> Duration {
        (Duration::from_secs(2) + block_interval * 5) * u32::from(self.attempt_count.clamp(1, 4))
    }
}

impl Task {
    pub fn get_kind(&self) -> TaskKind {
        match self.owner {
            Owner::Batch { .. } => TaskKind::Batch,
            Owner::Read(..) => match self.request {
                Request::Query { query: Query::ReadAccounts(_), .. } => TaskKind::Read,
                _ => TaskKind::Lookup,
            },
            _ => TaskKind::Control,
        }
    }

    /// Returns true if a node without a replica of the target's shard can answer too.
    pub fn is_for_any_node(&self) -> bool {
        matches!(self.target, Target::Shard(_))
            && !matches!(self.request, Request::Submit { .. } | Request::Query { .. })
    }

    pub fn is_feed_page(&self) -> bool {
        matches!(self.request, Request::Query { query: Query::ExportPayments { .. }, .. })
    }

    /// Returns the number of operations, or of keys to read.
    pub fn get_item_count(&self) -> usize {
        match &self.owner {
            Owner::Batch { origins, .. } | Owner::Read(_, origins) => origins.len(),
            _ => 0,
        }
    }

    /// Returns one task per call if this is a lookup of several calls.
    pub fn split_lookup(&self) -> Option<Vec<Self>> {
        let (&Request::Query { shard, block, ref query }, Owner::Read(_, origins)) =
            (&self.request, &self.owner)
        else {
            return None;
        };
        let (ids, create_query): (_, fn(_) -> _) = match query {
            Query::FindPayments(ids) => (ids, Query::FindPayments),
            Query::FindPaymentsWithHolds(ids) => (ids, Query::FindPaymentsWithHolds),
            Query::ReadSettlements(ids, SettlementRange::NONE, None) => {
                (ids, |ids| Query::ReadSettlements(ids, SettlementRange::NONE, None))
            }
            _ => return None,
        };
        let mut ids = ids.iter().copied();
        let create_task = |origins: &[Origin]| {
            let query = create_query(ids.by_ref().take(origins.len()).collect());
            Self {
                request: Request::Query { shard, block, query },
                owner: Owner::Read(block, origins.to_vec()),
                ..*self
            }
        };
        let calls = origins.chunk_by(|left, right| left.slot == right.slot);
        (origins.first()?.slot != origins.last()?.slot).then(|| calls.map(create_task).collect())
    }

    /// Only batches are queued by caller.
    pub fn get_caller(&self) -> CallerId {
        if let Owner::Batch { caller, .. } = self.owner { caller } else { CallerId::default() }
    }

    /// Returns what the task takes of a node's credit.
    pub fn get_cost(&self) -> u64 {
        if let Owner::Batch { cost, .. } = self.owner { cost } else { 0 }
    }

    /// Returns an upper bound for a bulk request, and a typical size for any other.
    pub fn estimate_bytes(&self) -> usize {
        match &self.request {
            Request::Submit { batch, .. } => 32 + batch.len(),
            _ => 64 + self.get_item_count() * 19,
        }
    }

    /// Checks the kind, block and length of a response that is not a rejection.
    pub fn accepts_response(&self, response: &Response) -> bool {
        match (&self.request, response) {
            (Request::Query { block: selector, query, .. }, Response::Answer { block, answer }) => {
                is_block_selected(*selector, *block) && is_answer_complete(query, answer)
            }
            (Request::Submit { .. }, Response::Executed { exceptions, .. }) => {
                exceptions.is_sorted_by(|left, right| left.0 < right.0)
                    && exceptions.last().is_none_or(|entry| self.has_operation(entry.0))
            }
            (
                Request::Submit { .. },
                Response::Resolved { outcomes } | Response::Replayed { outcomes },
            ) => outcomes.iter().all(|entry| self.has_operation(entry.0)),
            (
                Request::Submit { .. } | Request::Query { .. },
                Response::ArchiveRead { indices, .. },
            ) => indices.iter().all(|&index| self.has_operation(index)),
            (Request::Submit { .. }, Response::LegacyIds(ids)) => {
                ids.iter().all(|entry| self.has_operation(entry.0))
            }
            (
                Request::ReadLegacySettlements { payments, .. },
                Response::LegacySettlements(lists),
            ) => (1..=payments.len()).contains(&lists.len()),
            (Request::Query { .. }, Response::Redirect(_))
            | (Request::GetCurrentBlock, Response::CurrentBlock(_))
            | (Request::GetConfig, Response::Config(_))
            | (Request::GetAuditLog { .. }, Response::AuditLog(_))
            | (Request::Ping, Response::Pong)
            | (Request::Restore(_), Response::Restore(_))
            | (Request::GetTrace(_), Response::Trace(_))
            | (Request::GetStatus, Response::Status(_))
            | (Request::AdministerAt { .. }, Response::Administered | Response::CommandOutdated)
            | (Request::Administer(_) | Request::PermitFounding, Response::Administered) => true,
            _ => false,
        }
    }

    /// `known_version` is that of the client's configuration.
    pub fn is_response_stale(&self, response: &Response, known_version: u64) -> bool {
        let Owner::Call(_, freshness) = self.owner else { return false };
        match (freshness, response) {
            (Freshness::Cut(block), Response::Status(status)) => status.last_cut_block < block,
            (Freshness::ConfigVersion(version), Response::Config(config)) => {
                config.version.max(known_version) < version
            }
            _ => false,
        }
    }

    fn has_operation(&self, index: u32) -> bool {
        (index as usize) < self.get_item_count()
    }
}

fn is_block_selected(selector: BlockSelector, block: BlockNumber) -> bool {
    match selector {
        BlockSelector::AtLeast(minimum) => block >= minimum,
        BlockSelector::Exactly(expected) => block == expected,
    }
}

fn is_answer_complete(query: &Query, answer: &Answer) -> bool {
    match (query, answer) {
        (Query::ReadAccounts(ids), Answer::Accounts(accounts)) => ids.len() == accounts.len(),
        (Query::FindPayments(ids), Answer::Payments(payments)) => ids.len() == payments.len(),
        (Query::FindPaymentsWithHolds(ids), Answer::PaymentsWithHolds { payments, remainders }) => {
            ids.len() == payments.len() && ids.len() == remainders.len()
        }
        (Query::ReadSettlements(ids, ..), Answer::Settlements(payments)) => {
            ids.len() == payments.len()
        }
        (Query::PinBlock, Answer::Pinned)
        | (Query::ScanAccounts { .. }, Answer::AccountPage { .. })
        | (Query::GetBlockTime(_), Answer::BlockTime(_))
        | (Query::HashHistory { .. }, Answer::HistoryHash(_))
        | (Query::Summarize, Answer::Summary(_))
        | (Query::ExportPayments { .. }, Answer::ExportedBlocks { .. }) => true,
        _ => false,
    }
}

//! Deliberate safety bugs, which show that the simulator detects such bugs.
//!
//! Only the simulator's tests compile this module. Each bug is inert until [`plant_bug`] turns it
//! on, and only on the calling thread. See `journal/simulator.md`.

use std::cell::Cell;

use mergeledger_executor::BlockResults;
use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::decisions::{EncodedExceptions, EntryDecisions};
use mergeledger_protocol::peer::ExchangeBundle;
use mergeledger_types::{Account, BlockNumber};

use crate::context::Context;
use crate::exchange::{Exchange, Waiter};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    AcknowledgeBeforeFsync,
    /// A late grant message counts as empty, which grants every demand in full.
    MissingGrantIsFull,
    /// A checkpoint counts as covering every logged entry, also one that is cut after it.
    RecycleLogAtCheckpoint,
    DuplicateCheckSkipsHistory,
    ReadIgnoresMinimumBlock,
    /// The read barrier returns the watermark, which trails the blocks that clients have seen.
    CurrentBlockIsWatermark,
    /// A batch whose stream a new epoch has closed is answered instead of appended again.
    UncutBatchCountsAsCommitted,
    /// A reply before the end of its block does not list the undecided operations.
    EarlyReplyOmitsUndecided,
    /// A batch's first response does not list the operations that wait for a read.
    ReplyOmitsColdOperations,
    /// A response names an operation by its index in the entry, not in the client's batch.
    ReplyUsesEntryIndices,
    /// The replies of a block do not list the operations that it skipped.
    ReplyOmitsSkippedOperations,
    FailedReadMeansNew,
    /// A replica that has moved away is removed at once.
    RemovalSkipsArchiveVerification,
    /// An operation that is appended again gets a new checked block without a new check.
    AppendDoesNotExtendCheck,
    /// Execution does not search the first block after an entry's checked block.
    IdWindowHasGap,
    /// An entry whose check is older than the ID window executes, and only the window is searched.
    ExpiredEntryExecutes,
    IdWindowOmitsDeferredQueue,
    /// A pipelined block is not checked against the IDs of its predecessor.
    IdWindowOmitsUnfinishedBlock,
    /// An owner grants a block's first demands without those of deferred payments.
    GrantIgnoresDeferredDemands,
    /// A block at or below the watermark is copied only while every sibling could confirm it.
    CopyNeedsAllSiblings,
    /// A follower executes only when the routes say so.
    FollowerHasNoTimeout,
    /// A replica reports its finished blocks before they are fsynced.
    ReportPrecedesFsync,
    /// A replica matches every watermark that it reaches.
    CommittedDigestIsIgnored,
    /// Copied effects are applied before they lead to a committed digest.
    UnlinkedCopyIsApplied,
    OneExecutionIsVerified,
    /// A writer takes a sibling's pending, deferred and skipped operations for commits.
    SiblingDecisionsOmitUndecided,
    /// A writer counts IDs as checked through the newest block of a sibling's decisions.
    SiblingDecisionsExtendCheck,
    /// A writer accepts batches at any lag.
    DistantWriterAcceptsBatches,
    /// A writer stops when a sibling's decisions differ from its own.
    MismatchStopsWriter,
    /// A parent has the state that the writer found, without the settlements of later blocks.
    ParentStateOmitsIdWindow,
    /// A transient fault on one replica: the next inline read has wrong balances.
    NextReadFlipsBit,
}

thread_local! {
    static PLANTED_BUG: Cell<Option<PlantedBug>> = const { Cell::new(None) };
}

pub fn plant_bug(bug: PlantedBug) {
    PLANTED_BUG.set(Some(bug));
}

pub(crate) fn is_planted(bug: PlantedBug) -> bool {
    PLANTED_BUG.get() == Some(bug)
}

/// Implements [`PlantedBug::NextReadFlipsBit`].
pub(crate) fn corrupt_accounts(mut accounts: Vec<Option<Account>>) -> Vec<Option<Account>> {
    if is_planted(PlantedBug::NextReadFlipsBit) {
        for account in accounts.iter_mut().flatten() {
            account.balance ^= 1;
            PLANTED_BUG.set(None);
        }
    }
    accounts
}

/// Implements [`PlantedBug::CurrentBlockIsWatermark`].
pub(crate) fn inject_current_block(block: BlockNumber, context: &Context) -> BlockNumber {
    if is_planted(PlantedBug::CurrentBlockIsWatermark) { context.feed.watermark } else { block }
}

/// Implements [`PlantedBug::EarlyReplyOmitsUndecided`].
pub(crate) fn inject_early_results(mut results: BlockResults) -> BlockResults {
    if is_planted(PlantedBug::EarlyReplyOmitsUndecided) {
        results.exceptions.retain(|entry| entry.1 != OperationResult::Deferred);
    }
    results
}

/// Implements [`PlantedBug::SiblingDecisionsOmitUndecided`].
pub(crate) fn omit_undecided_operations(entry: &mut EntryDecisions) {
    let mut exceptions = entry.exceptions.decode().expect("the simulator corrupts no frame");
    exceptions.retain(|exception| exception.1 != OperationResult::Deferred);
    entry.exceptions = EncodedExceptions::encode(&exceptions, 0);
}

/// Implements [`PlantedBug::ReplyOmitsSkippedOperations`].
pub(crate) fn inject_skipped_results(
    mut exceptions: Vec<(u32, OperationResult)>,
    skipped_indices: &[u32],
) -> Vec<(u32, OperationResult)> {
    if is_planted(PlantedBug::ReplyOmitsSkippedOperations) {
        exceptions.retain(|entry| skipped_indices.binary_search(&entry.0).is_err());
    }
    exceptions
}

/// Implements [`PlantedBug::IdWindowHasGap`] and [`PlantedBug::ExpiredEntryExecutes`].
pub(crate) fn inject_checked_block(block: BlockNumber, oldest_block: BlockNumber) -> BlockNumber {
    match PLANTED_BUG.get() {
        Some(PlantedBug::IdWindowHasGap) if block >= oldest_block => block + 1,
        Some(PlantedBug::ExpiredEntryExecutes) => block.max(oldest_block),
        _ => block,
    }
}

/// Implements [`PlantedBug::MissingGrantIsFull`].
pub(crate) fn inject_late_grants(waiters: &[Waiter], exchange: &mut Exchange, context: &Context) {
    let is_late_grant = |waiter: &&Waiter| {
        is_planted(PlantedBug::MissingGrantIsFull)
            && waiter.round.step == 1
            && context.has_elapsed(waiter.since, context.limits.bypass_timeout)
    };
    for &Waiter { shard, round, .. } in waiters.iter().filter(is_late_grant) {
        let sources = context.feed.config.get_shard_count().iter_shards().collect();
        let (layout, payload) = Default::default();
        let bundle = ExchangeBundle {
            round,
            sources,
            destinations: vec![shard],
            layout,
            payload,
            is_subscribed: false,
        };
        exchange.handle_bundle(context.node, &bundle, |_, _| true, context);
    }
}

pub(crate) fn inject_mismatch_stop(
    shard: mergeledger_types::ShardId,
    block: BlockNumber,
    context: &mut Context,
) {
    if is_planted(PlantedBug::MismatchStopsWriter) {
        context.stop_node(crate::error::NodeError::Diverged { shard, block });
    }
}

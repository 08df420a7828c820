//! The results of a replica's tasks, and what the replica does about each.

use std::sync::Arc;

use mergeledger_executor::Outbox;
use mergeledger_protocol::client::{ArchiveReadState, Rejection, Response};
use mergeledger_protocol::peer::{ReplicaMessage, RoundId};
use mergeledger_storage::{ScrubStep, ShardStore, SnapshotProgress, StorageError};
use mergeledger_types::{BlockNumber, NodeId, ShardId, StoredOperation};

use super::actor_repair::ActorRepairStep;
use super::cross_check::report_duplicates;
use super::membership::list_siblings;
use super::open_shard::OpenShard;
use super::shard::{CheckpointExtent, QueuedBlock, Shard, ShardError, StepResult};
use super::snapshot::SnapshotResult;
use super::{PendingQuery, Phase, Replica};
use crate::NodeError;
use crate::completed_block::CompletedBlock;
use crate::context::Context;
use crate::ingest::{IdCheckResult, LegacyRead};
use crate::limits::STORAGE_RETRY_INTERVAL;
use crate::log::{BlockOrigin, EffectsHeader};
use crate::outgoing::ReplyAddress;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

pub(crate) enum ReplicaEvent {
    Opened(Result<(Arc<Shard>, CheckpointExtent), ShardError>),
    /// If the step sent messages, they belong to this round.
    Stepped(RoundId, Result<StepResult, ShardError>),
    /// `None` if the block was applied from effects in the meantime.
    Started(BlockNumber, Result<Option<(Box<QueuedBlock>, Outbox)>, ShardError>),
    DeferredDemandsComputed(BlockNumber, Outbox),
    IdsChecked(Box<IdCheckResult>),
    /// The earlier records of IDs that this block decided.
    CrossChecked(BlockNumber, Result<Vec<(u32, StoredOperation)>, StorageError>),
    /// The blocks that were applied before any error.
    Applied(Vec<CompletedBlock>, Result<(), ShardError>),
    /// The answers, and the queries that need a further task.
    Answered(Vec<(ReplyAddress, Result<Response, StorageError>)>, Vec<PendingQuery>),
    Served(Vec<(NodeId, ReplicaMessage)>, Result<(), ShardError>),
    CheckpointEncoded(CheckpointExtent, Vec<u8>),
    CheckpointWritten(Result<CheckpointExtent, StorageError>),
    Maintained(Result<(), StorageError>),
    Scrubbed(Result<ScrubStep, StorageError>),
    /// The next request for the siblings, if there is one.
    RepairAdvanced(Result<Option<Vec<u8>>, StorageError>),
    ActorsRepaired(Result<ActorRepairStep, StorageError>),
    SnapshotAdvanced(SnapshotResult),
    HistoryStored(Result<ShardStore, ShardError>),
    Removed(Result<(), StorageError>),
}

/// The part of an event that belongs to another role of the node.
pub(crate) enum ReplicaOutput {
    /// Messages to publish.
    Outboxes(Vec<(RoundId, Outbox)>),
    LegacyReads(Vec<LegacyRead>),
    Scrubbed(ScrubStep),
    /// The archiver reports the failures that the archive caused.
    ReadFailed(StorageError),
}

impl Replica {
    pub fn handle_event(
        &mut self,
        event: ReplicaEvent,
        context: &mut Context,
    ) -> Option<ReplicaOutput> {
        self.task_count -= 1;

        let output = self.apply_event(event, context).unwrap_or_else(|error| {
            self.handle_error(error, context).map(ReplicaOutput::ReadFailed)
        });
        self.release_verified_results(context);
        output
    }

    fn apply_event(
        &mut self,
        event: ReplicaEvent,
        context: &mut Context,
    ) -> Result<Option<ReplicaOutput>, ShardError> {
        match (event, &mut self.phase) {
            (ReplicaEvent::Opened(result), Phase::Opening) => {
                let (shard, checkpoint) = result?;
                (self.first_read_error_time, self.open_time) = (None, context.now);
                let mut open = OpenShard::new(shard, checkpoint.block);
                open.record_watermark(&self.digest_poll, context)?;
                open.catch_up.skip_siblings(self.transfers.failure_count);
                open.catch_up.avoided_snapshot_source = self.transfers.avoided_source;
                self.phase = Phase::Open(Box::new(open));
                self.checkpoint = checkpoint;
            }
            (ReplicaEvent::Started(block, result), Phase::Open(open)) => {
                let result =
                    result.inspect_err(|error| open.execution.handle_failure(error, context.now));
                if let Some((queued_block, outbox)) = result? {
                    context.counters.pipelined_block_count +=
                        u64::from(block > open.execution.get_next_block());
                    open.execution.queue_block(block, queued_block);
                    let round = RoundId { block, step: 0 };
                    return Ok(Some(ReplicaOutput::Outboxes(vec![(round, outbox)])));
                }
            }
            (ReplicaEvent::DeferredDemandsComputed(block, outbox), Phase::Open(open)) => {
                open.execution.become_idle();
                let round = open.execution.handle_deferred_demands(block);
                return Ok(Some(ReplicaOutput::Outboxes(vec![(round, outbox)])));
            }
            (
                ReplicaEvent::Stepped(round, Ok(StepResult::Sent(outbox, early_results))),
                Phase::Open(open),
            ) => {
                open.execution.handle_messages_sent(round.step, context.now);
                let mut outboxes = vec![(round, outbox)];
                if let Some(early) = early_results {
                    self.streams.answer_early(round, early.entries, early.resolved, context);
                    if early.is_round_skipped {
                        open.execution.skip_round();
                        outboxes.clear();
                    }
                    outboxes.extend(early.deferred_demands.map(|outbox| {
                        (open.execution.handle_deferred_demands(round.block + 1), outbox)
                    }));
                }
                return Ok(Some(ReplicaOutput::Outboxes(outboxes)));
            }
            (
                ReplicaEvent::Stepped(_, Ok(StepResult::Completed(mut completed))),
                Phase::Open(open),
            ) => {
                open.execution.become_idle();
                open.record_block(&mut completed, context)?;
                // The cut has fixed the outcomes, so the reply need not wait for the effects' fsync.
                self.streams.answer_block(&mut completed, context);
                let CompletedBlock { block, ranges, effects, .. } = *completed;
                let header = EffectsHeader { shard: self.id, block, ranges };
                self.log.append_block(header, BlockOrigin::Executed, effects, &mut context.log);
                context.counters.executed_block_count += 1;
            }
            (ReplicaEvent::Stepped(_, Err(error)), Phase::Open(open)) => {
                open.execution.become_idle();
                open.execution.handle_failure(&error, context.now);
                return Err(error);
            }
            (ReplicaEvent::IdsChecked(mut result), phase) => {
                let error = result.error.take();
                let legacy_reads = std::mem::take(&mut result.legacy_reads);
                self.streams.intake.handle_check_result(*result, context);
                if !matches!(phase, Phase::Open(_)) {
                    self.streams.reject_all(context);
                }
                if let Some(error) = error {
                    for read in legacy_reads {
                        read.apply_answer(Err(Rejection::Unavailable), context);
                    }
                    return Err(error.into());
                }
                return Ok(Some(ReplicaOutput::LegacyReads(legacy_reads)));
            }
            (ReplicaEvent::CrossChecked(block, result), _) => {
                report_duplicates(self.id, block, &result?, context)
            }
            (ReplicaEvent::Applied(blocks, result), Phase::Open(open)) => {
                open.execution.become_idle();
                for mut completed in blocks {
                    open.applied_block = completed.block;
                    open.record_block(&mut completed, context)?;
                    self.streams.answer_block(&mut completed, context);
                }
                result?;
            }
            (ReplicaEvent::Answered(answers, unfinished_queries), _) => {
                unfinished_queries.into_iter().for_each(|query| self.requeue_query(query, context));
                self.queue_answers(answers, context)?
            }
            (ReplicaEvent::Served(messages, result), _) => {
                self.sibling_requests.record_answers(&messages, context.now);
                send_to_siblings(self.id, messages, context);
                result?;
            }
            (ReplicaEvent::CheckpointEncoded(extent, bytes), Phase::Open(open)) => {
                open.maintenance.handle_checkpoint_encoded(extent, bytes);
            }
            (ReplicaEvent::CheckpointWritten(result), Phase::Open(open)) => {
                open.maintenance.handle_checkpoint_ended();
                self.checkpoint = result?;
                #[cfg(feature = "planted-bugs")]
                if is_planted(PlantedBug::RecycleLogAtCheckpoint) {
                    self.checkpoint
                        .frontier
                        .close_epochs_before(mergeledger_protocol::config::ShardEpoch(u64::MAX));
                }
                context.counters.checkpoint_count += 1;
            }
            (ReplicaEvent::Maintained(result), Phase::Open(_)) => result?,
            (ReplicaEvent::Scrubbed(result), Phase::Open(_)) => {
                return Ok(Some(ReplicaOutput::Scrubbed(result?)));
            }
            (ReplicaEvent::RepairAdvanced(result), Phase::Open(open)) => {
                if let Some(request) = result? {
                    open.repair.send_request(self.id, request.into(), context);
                }
            }
            (ReplicaEvent::ActorsRepaired(result), Phase::Open(open)) => {
                open.actor_repair.handle_step(self.id, result?, context)
            }
            (ReplicaEvent::SnapshotAdvanced(result), Phase::Receiving(transfer)) => {
                let (receiver, progress) = result?;
                let (disk, config) = (context.store.get_disk(), &context.feed.config);
                context.actor_migration.prepare_snapshot(disk, config)?;
                match progress {
                    // Only a replica that has matched a committed digest serves a snapshot.
                    SnapshotProgress::HistoryDiffers(block) => {
                        return Err(ShardError::Diverged(block));
                    }
                    SnapshotProgress::Installed => {
                        self.transfers.record_installation(transfer.get_source())
                    }
                    SnapshotProgress::SourceHasNoCheckpoint => {
                        self.transfers.avoided_source = Some(transfer.get_source())
                    }
                    _ => {}
                }
                if !transfer.handle_progress(receiver, progress, context) {
                    self.enter_phase(Phase::Closed(context.now), context);
                }
            }
            (ReplicaEvent::HistoryStored(result), Phase::Releasing(_)) => {
                self.handle_history_stored(result?)
            }
            (ReplicaEvent::Removed(result), Phase::Discarding) => {
                result?;
                self.phase = Phase::Closed(context.now);
            }
            (ReplicaEvent::Removed(result), Phase::Removing) => {
                result?;
                self.phase = Phase::Removed;
            }
            // The replica left the phase that started the task.
            _ => {}
        }
        Ok(None)
    }

    /// Holds each answer for its block's verification, and then returns the first error.
    fn queue_answers(
        &mut self,
        answers: Vec<(ReplyAddress, Result<Response, StorageError>)>,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let mut first_error = None;
        for (address, result) in answers {
            let response = result.unwrap_or_else(|error| {
                let response = match error {
                    StorageError::Archive { .. } => Response::ArchiveRead {
                        state: ArchiveReadState::Failed,
                        indices: Vec::new(),
                    },
                    _ => Response::Rejected(Rejection::Unavailable),
                };
                first_error.get_or_insert(error);
                response
            });
            match (&response, &mut self.phase) {
                (&Response::Answer { block, .. }, Phase::Open(open)) => {
                    open.held_answers.hold_answer(address, block, response, context)
                }
                (Response::Answer { .. }, _) => {
                    context.outgoing.send_rejection(address, Rejection::Unavailable)
                }
                _ => context.outgoing.send_response(address, response),
            }
        }
        first_error.map_or(Ok(()), Err)
    }

    fn requeue_query(&mut self, query: PendingQuery, context: &mut Context) {
        match &mut self.phase {
            _ if query.summary.is_some() => {
                let address = query.address;
                // `query_timeout` limits the wait for each task, not the whole summary.
                let query = PendingQuery { arrival_time: context.now, ..query };
                if let Err(rejection) = self.handle_query(query, &mut 0, context) {
                    context.outgoing.send_rejection(address, rejection);
                }
            }
            Phase::Open(open) => open.archive_queries.queue_query(query, context),
            _ => context.outgoing.send_rejection(query.address, Rejection::Unavailable),
        }
    }

    /// Discards a snapshot that has never matched, and asks the next sibling. Once each sibling has had
    /// its turn, or without a snapshot, the replica's own data is the cause.
    fn handle_divergence(&mut self, block: BlockNumber, context: &mut Context) {
        let sibling_count = list_siblings(self.id, context).len();
        if !(1..=sibling_count).contains(&self.transfers.unmatched_count) {
            context.stop_node(NodeError::Diverged { shard: self.id, block });
            return self.enter_phase(Phase::Diverged, context);
        }
        tracing::error!(shard = %self.id, %block, "a copied snapshot differs from the committed digest; asking another sibling");
        context.counters.digest_tie_count += 1;
        self.transfers.record_discard();
        self.checkpoint = CheckpointExtent::default();
        self.enter_phase(Phase::Discarding, context);
    }

    /// Returns `error` if it is a read failure.
    pub(super) fn handle_error(
        &mut self,
        error: ShardError,
        context: &mut Context,
    ) -> Option<StorageError> {
        let shard = self.id;
        match (error, &mut self.phase) {
            (ShardError::LostRecord(location), _) => {
                if self.log.remove_records(|other| other == location) {
                    tracing::warn!(%shard, ?location, "a log record is corrupt; siblings supply it");
                    // The record may be this replica's only copy of a block that it has voted for.
                    self.request_checkpoint();
                }
            }
            (ShardError::Diverged(block), _) => self.handle_divergence(block, context),
            (ShardError::RejectedEffects(block), Phase::Open(open))
                if open.execution.chain_check.is_linked(block) =>
            {
                self.handle_divergence(block, context)
            }
            (ShardError::RejectedEffects(block), Phase::Open(open)) => {
                tracing::warn!(%shard, %block, "effects do not continue the digest; fetching others");
                self.log.remove_block(block);
                open.catch_up.handle_rejected_effects(block, context);
            }
            (ShardError::Storage(StorageError::NoSpace), Phase::Open(open)) => {
                open.maintenance.handle_full_disk(context.now);
            }
            (ShardError::Storage(StorageError::NoSpace), Phase::Opening | Phase::Receiving(_)) => {
                self.enter_phase(Phase::Closed(context.now + STORAGE_RETRY_INTERVAL), context);
            }
            (ShardError::Storage(error @ StorageError::Corrupt { .. }), Phase::Opening) => {
                self.retry_opening(&error, context);
            }
            // The store has marked a corrupt file for repair, so only the task that read it fails.
            (ShardError::Storage(error), _) if error.is_read_failure() => return Some(error),
            (ShardError::Storage(StorageError::NoSpace) | ShardError::RejectedEffects(_), _) => {}
            (ShardError::Storage(error), _) => context.stop_node(error),
            (ShardError::Malformed(error), _) => {
                context.stop_node(NodeError::MalformedInput { shard, error })
            }
        }
        None
    }
}

fn send_to_siblings(
    shard: ShardId,
    messages: Vec<(NodeId, ReplicaMessage)>,
    context: &mut Context,
) {
    for (sibling, message) in messages {
        if let ReplicaMessage::SnapshotChunk(chunk) = &message {
            context.snapshot_throttle.record_chunk(chunk.len());
        }
        context.outgoing.send_to_sibling(sibling, shard, message);
    }
}

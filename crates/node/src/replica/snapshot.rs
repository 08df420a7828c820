//! Copies a sibling's checkpoint and history, for a replica that no sibling's log reaches back to.

use bytes::Bytes;
use mergeledger_protocol::peer::ReplicaMessage;
use mergeledger_storage::{
    DeletionTask, ShardStore, SnapshotProgress, SnapshotReceiver, StorageError,
};
use mergeledger_types::{BlockNumber, Lineage, MonotonicTime, NodeId, ShardId};

use super::{ReplicaEvent, Work};
use crate::context::Context;

/// After this many unanswered requests in a row, the replica looks for another source.
/// A throttled source can take several timeouts to answer.
const MAX_REQUEST_COUNT: u32 = 5;

pub(super) struct SnapshotTransfer {
    shard: ShardId,
    source: NodeId,
    /// `None` before the first task, and while a task has it.
    receiver: Option<Box<SnapshotReceiver>>,
    /// The history of `receiver`, which stays readable while a task has `receiver`.
    store: Option<ShardStore>,
    chunk: Option<Bytes>,
    request_time: Option<MonotonicTime>,
    request_count: u32,
}

pub(crate) type SnapshotResult = Result<(Box<SnapshotReceiver>, SnapshotProgress), StorageError>;

impl SnapshotTransfer {
    pub fn new(shard: ShardId, source: NodeId) -> Self {
        tracing::info!(%shard, %source, "copying a snapshot");
        Self {
            shard,
            source,
            receiver: None,
            store: None,
            chunk: None,
            request_time: None,
            request_count: 0,
        }
    }

    pub fn get_store(&self) -> Option<&ShardStore> {
        self.store.as_ref()
    }

    pub fn handle_chunk(&mut self, from: NodeId, chunk: Bytes) {
        if from == self.source {
            self.chunk = Some(chunk);
        }
    }

    /// Must not be called while a task of this replica is in flight.
    pub fn create_work(
        &mut self,
        archive_lineage: Option<Lineage>,
        context: &Context,
    ) -> Option<Work> {
        if self.receiver.is_none() {
            let (store, shard) = (context.store.clone(), self.shard);
            return Some(Box::new(move || {
                let result = SnapshotReceiver::new(&store, shard);
                ReplicaEvent::SnapshotAdvanced(
                    result.map(|receiver| (Box::new(receiver), SnapshotProgress::Continue)),
                )
            }));
        }
        let chunk = self.chunk.take()?;
        let mut receiver = self.receiver.take()?;
        receiver.set_deletion(create_snapshot_deletion(self.shard, archive_lineage, context));
        Some(Box::new(move || {
            let result = receiver.handle_response(&chunk);
            ReplicaEvent::SnapshotAdvanced(result.map(|progress| (receiver, progress)))
        }))
    }

    /// Returns whether the transfer goes on.
    pub fn handle_progress(
        &mut self,
        receiver: Box<SnapshotReceiver>,
        progress: SnapshotProgress,
        context: &mut Context,
    ) -> bool {
        self.store = Some(receiver.get_shard_store().clone());
        self.receiver = Some(receiver);
        match progress {
            SnapshotProgress::Continue => (self.request_time, self.request_count) = (None, 0),
            SnapshotProgress::Ignored => {}
            SnapshotProgress::SourceHasNoCheckpoint => return false,
            SnapshotProgress::Installed => {
                context.counters.installed_snapshot_count += 1;
                return false;
            }
        }
        true
    }

    /// Sends the next request if it is due. Returns whether the transfer goes on.
    pub fn request_chunk(&mut self, context: &mut Context) -> bool {
        let receiver = self.receiver.as_ref().filter(|_| context.snapshot_throttle.is_open());
        let Some(receiver) = receiver else { return true };
        if self
            .request_time
            .is_none_or(|time| context.has_elapsed(time, context.limits.fetch_timeout))
        {
            self.request_time = Some(context.now);
            self.request_count += 1;
            let request = ReplicaMessage::FetchSnapshot(receiver.create_request().into());
            context.outgoing.send_to_sibling(self.source, self.shard, request);
        }
        self.request_count <= MAX_REQUEST_COUNT
    }
}

/// Returns what a snapshot's receiver leaves in the archive, instead of copying it. Its reads occupy
/// the recovery lane, so it copies everything unless the archive is current and has no error.
fn create_snapshot_deletion(
    shard: ShardId,
    archive_lineage: Option<Lineage>,
    context: &Context,
) -> Option<(DeletionTask, BlockNumber)> {
    /// A new ID that is delayed falls into the ranges of recent blocks, so they are copied.
    const COPIED_INTERVAL_COUNT: u32 = 2;
    const MAX_LAG_INTERVAL_COUNT: u32 = 4;
    let (feed, limits) = (&context.feed, &context.limits.archive);
    let count_blocks =
        |interval_count| feed.config.convert_to_block_count(limits.interval * interval_count);
    let recorded = feed.archive.get_position(shard);
    let is_usable = limits.local_history_bytes.is_some()
        && feed.watermark <= recorded.block + count_blocks(MAX_LAG_INTERVAL_COUNT);
    let task = DeletionTask {
        lineage: archive_lineage.filter(|_| is_usable)?,
        recorded,
        retained_block_count: feed.config.get_id_window(),
        verifies_content: false,
    };
    Some((task, feed.watermark.saturating_sub(count_blocks(COPIED_INTERVAL_COUNT))))
}

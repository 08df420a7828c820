//! Copies a sibling's checkpoint and history, for a replica that no sibling's log reaches back to.

use bytes::Bytes;
use mergeledger_protocol::peer::ReplicaMessage;
use mergeledger_storage::{
    ShardStore, SnapshotArchiveUse, SnapshotProgress, SnapshotReceiver, StorageError,
};
use mergeledger_types::{Lineage, MonotonicTime, NodeId, ShardId};

use super::{ReplicaEvent, Work};
use crate::context::Context;

/// After this many unanswered requests in a row, the replica looks for another source.
/// A throttled source can take several timeouts to answer.
const MAX_REQUEST_COUNT: u32 = 5;
/// Replaces `MAX_REQUEST_COUNT` while the source answers the requests of other shards.
const MAX_QUEUED_REQUEST_COUNT: u32 = 15;

pub(super) struct SnapshotTransfer {
    shard: ShardId,
    source: NodeId,
    /// `None` before the first task, and while a task has it.
    receiver: Option<Box<SnapshotReceiver>>,
    /// The history of `receiver`, which stays readable while a task has `receiver`. Before the first
    /// task, it is that of the replica.
    store: ShardStore,
    chunk: Option<Bytes>,
    request_time: Option<MonotonicTime>,
    request_count: u32,
}

/// The outcomes of a replica's transfers, which decide the source of the next one.
#[derive(Default)]
pub(super) struct TransferHistory {
    /// Each timeout and each discard selects the next sibling.
    pub failure_count: usize,
    /// The source of the last snapshot that has not matched a committed digest, or of the last
    /// transfer that timed out. A snapshot that no log continues is never found to be wrong.
    pub avoided_source: Option<NodeId>,
    /// Since the last match. A snapshot that extends an unmatched one does not count.
    pub unmatched_count: usize,
    has_unmatched_files: bool,
}

impl TransferHistory {
    pub fn record_installation(&mut self, source: NodeId) {
        self.avoided_source = Some(source);
        self.unmatched_count +=
            usize::from(!std::mem::replace(&mut self.has_unmatched_files, true));
    }

    pub fn record_timeout(&mut self, source: NodeId) {
        self.avoided_source = Some(source);
        self.failure_count += 1;
    }

    pub fn record_discard(&mut self) {
        self.has_unmatched_files = false;
        self.failure_count += 1;
    }

    pub fn record_match(&mut self) {
        *self = Self { failure_count: self.failure_count, ..Self::default() };
    }
}

pub(crate) type SnapshotResult = Result<(Box<SnapshotReceiver>, SnapshotProgress), StorageError>;

impl SnapshotTransfer {
    pub fn new(shard: ShardId, source: NodeId, store: ShardStore) -> Self {
        tracing::info!(%shard, %source, "copying a snapshot");
        Self {
            shard,
            source,
            receiver: None,
            store,
            chunk: None,
            request_time: None,
            request_count: 0,
        }
    }

    pub fn get_source(&self) -> NodeId {
        self.source
    }

    pub fn get_store(&self) -> &ShardStore {
        &self.store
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
        let archive_use =
            archive_lineage.and_then(|it| choose_archive_use(self.shard, it, context));
        let archive_use = archive_use.unwrap_or(SnapshotArchiveUse::None);
        if self.receiver.is_none() {
            let (store, history) = (context.store.clone(), self.store.clone());
            let (shard, watermark) = (self.shard, context.feed.watermark);
            let open_receiver = move || {
                // The receiver reopens the shard. It must compare the blocks in memory with the
                // source's, and they may be needed to repair the archive.
                if !history.is_closed() {
                    history.flush_blocks(watermark)?;
                }
                let mut receiver = Box::new(SnapshotReceiver::new(&store, shard)?);
                receiver.set_archive_use(archive_use);
                Ok((receiver, SnapshotProgress::Continue))
            };
            return Some(Box::new(move || ReplicaEvent::SnapshotAdvanced(open_receiver())));
        }
        let chunk = self.chunk.take()?;
        let mut receiver = self.receiver.take()?;
        receiver.set_archive_use(archive_use);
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
        self.store = receiver.get_shard_store().clone();
        self.receiver = Some(receiver);
        match progress {
            SnapshotProgress::Continue => (self.request_time, self.request_count) = (None, 0),
            SnapshotProgress::Ignored => {}
            SnapshotProgress::SourceHasNoCheckpoint | SnapshotProgress::HistoryDiffers(_) => {
                return false;
            }
            SnapshotProgress::Installed => {
                context.counters.installed_snapshot_count += 1;
                return false;
            }
        }
        true
    }

    /// Sends the next request if it is due. Returns whether the transfer goes on.
    pub fn request_chunk(&mut self, context: &mut Context) -> bool {
        // A response may wait for the recovery lane, which is no fault of the source.
        let is_ready = self.chunk.is_none() && context.snapshot_throttle.is_open();
        let receiver = self.receiver.as_ref().filter(|_| is_ready);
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
        let is_queued = context.is_peer_transferring(self.source);
        self.request_count <= if is_queued { MAX_QUEUED_REQUEST_COUNT } else { MAX_REQUEST_COUNT }
    }
}

/// The receiver's reads occupy the recovery lane, so it uses only an archive that is current.
fn choose_archive_use(
    shard: ShardId,
    lineage: Lineage,
    context: &Context,
) -> Option<SnapshotArchiveUse> {
    let (feed, limits) = (&context.feed, &context.limits.archive);
    let chain = feed.get_recorded_chain(lineage, shard);
    // This replica's absence delays the upload and the verification.
    let max_lag = (limits.interval + limits.takeover_timeout) * 3;
    if feed.watermark > chain.end.block + feed.count_blocks(max_lag) {
        return None;
    }
    if limits.local_history_bytes.is_none() {
        return Some(SnapshotArchiveUse::CopyBlocks);
    }
    feed.create_deletion_task(chain).map(SnapshotArchiveUse::SkipBlocks)
}

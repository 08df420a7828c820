//! Snapshot transfer: a replica pulls the blocks that it lacks, and then a sibling's checkpoint.
//!
//! The protocol names blocks, never files. The receiver appends them to its own history and writes
//! its own segments, so it keeps all that it has, a crash loses at most its unflushed blocks, and
//! the source can change at any time. The old checkpoint stays valid until the new one replaces it.
//!
//! Before it appends any, it [compares](super::comparison) its last blocks with the source's.
//!
//! In place of the blocks that it has deleted locally, the source sends its catalog entries. While the
//! archive is not current, a receiver that has missed few blocks also [copies their index](IndexCopy).
//!
//! A [`repair`](super::repair) uses the same messages to pull one range of blocks.
//!
//! A message is a checksum (8 bytes, seeded with the format version and the shard) and a postcard
//! value.

use bytes::Bytes;
use mergeledger_protocol::{decode, encode_into};
use mergeledger_types::{BlockNumber, ShardId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::archive::{CatalogEntry, DeletionTask, export_entries};
use super::checkpoint::{CheckpointDirectory, CheckpointId};
use super::comparison::Comparison;
use super::export::{BlockSequence, estimate_transfer_bytes, read_encoded_blocks};
use super::files::{BlockRange, FileKind, ShardFiles};
use super::index::{IndexCopy, IndexRequest, IndexResponse};
use super::state::View;
use super::{ShardStore, Store};
use crate::{FORMAT_VERSION, StorageError};

/// Bounds the time of one response, and is enough for merges to keep up with the flushes.
const MAX_MERGE_STEP_COUNT: usize = 4;
/// A copy of the index delays the receiver's vote. One that lacks more archived blocks than this
/// votes first, and indexes them from the archive.
const MAX_INDEX_COPY_LAG_BLOCK_COUNT: u64 = 1 << 14;
/// Precedes an [`IndexResponse`]. A [`Response`] starts with 0 or 1, so neither decodes as the other.
const INDEX_RESPONSE_TAG: u8 = 2;

#[derive(Serialize, Deserialize)]
enum Request {
    Snapshot(SnapshotRequest),
    /// Answered with a prefix of the range, even by a replica that has no usable checkpoint.
    Blocks(BlockRange),
    /// The response is empty if the source refuses it, as 0.3.0 always does.
    Index(IndexRequest),
}

#[derive(Serialize, Deserialize)]
struct SnapshotRequest {
    next_block: BlockNumber,
    /// Where the entries start, if the source answers with its catalog.
    first_catalog_block: BlockNumber,
    /// The partly received checkpoint, and the number of its bytes that have arrived.
    checkpoint: Option<(CheckpointId, u64)>,
}

/// The source has no checkpoint if all fields are absent.
#[derive(Default, Serialize, Deserialize)]
struct Response {
    /// The last block of the source's catalog and some of its entries, in place of the other fields.
    catalog: Option<(BlockNumber, Vec<CatalogEntry>)>,
    history: Option<BlockSequence>,
    /// The block at which `history` will end.
    checkpoint_block: BlockNumber,
    /// Present once the receiver's history reaches the checkpoint's block.
    chunk: Option<CheckpointChunk>,
}

#[derive(Serialize, Deserialize)]
struct CheckpointChunk {
    id: CheckpointId,
    offset: u64,
    bytes: Bytes,
}

fn compute_message_checksum(shard: ShardId, payload: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(payload, u64::from(FORMAT_VERSION) << 16 | u64::from(shard.0)).to_le_bytes()
}

fn encode_message(shard: ShardId, value: &impl Serialize) -> Vec<u8> {
    let mut message = vec![0; 8];
    encode_into(value, &mut message);
    let checksum = compute_message_checksum(shard, &message[8..]);
    message[..8].copy_from_slice(&checksum);
    message
}

fn decode_message<T: DeserializeOwned>(shard: ShardId, message: &[u8]) -> Option<T> {
    let (checksum, payload) = message.split_first_chunk()?;
    (*checksum == compute_message_checksum(shard, payload)).then(|| decode(payload).ok())?
}

pub(super) fn encode_block_request(shard: ShardId, range: BlockRange) -> Vec<u8> {
    encode_message(shard, &Request::Blocks(range))
}

pub(super) fn decode_block_response(shard: ShardId, response: &[u8]) -> Option<BlockSequence> {
    decode_message::<Response>(shard, response)?.history
}

impl ShardStore {
    /// Answers a request of a [`SnapshotReceiver`] or of a repair with verified data. It keeps no
    /// state, so requests may be lost or repeated. The response is empty if `request` is malformed,
    /// or if a repair requests a block that is not intact here.
    pub fn serve_snapshot_request(&self, request: &[u8]) -> Result<Vec<u8>, StorageError> {
        let &ShardFiles { shard, options, .. } = self.get_files();
        let response = match decode_message(shard, request) {
            Some(Request::Snapshot(request)) => {
                let block = self.get_checkpoint_block();
                Some(self.read_view(|files, view| read_snapshot(files, view, block, request))?)
            }
            Some(Request::Blocks(range)) => self
                .read_requested_blocks(range, options.snapshot_chunk_bytes as u64)?
                .map(|sequence| Response { history: Some(sequence), ..Response::default() }),
            Some(Request::Index(request)) => {
                let result = self.read_view(|files, view| request.read_response(files, view));
                let response = self.get_files().skip_corruption(result)?.flatten();
                let encode_response = |it| encode_message(shard, &(INDEX_RESPONSE_TAG, it));
                return Ok(response.map_or_else(Vec::new, encode_response));
            }
            None => None,
        };
        Ok(response.map_or_else(Vec::new, |response| encode_message(shard, &response)))
    }

    /// Like [`Self::read_intact_blocks`], but continues past the end of a small segment.
    fn read_requested_blocks(
        &self,
        range: BlockRange,
        byte_limit: u64,
    ) -> Result<Option<BlockSequence>, StorageError> {
        let Some(mut sequence) = self.read_intact_blocks(range, byte_limit)? else {
            return Ok(None);
        };
        loop {
            let sizes = sequence.blocks.iter().map(|block| estimate_transfer_bytes(&block.header));
            let remaining_bytes = byte_limit.saturating_sub(sizes.sum());
            let rest = BlockRange { first: sequence.range.last + 1, ..range };
            let is_local = rest.first >= self.get_first_local_block();
            if remaining_bytes > 0
                && is_local
                && rest.first <= rest.last
                && let Some(next) = self.read_intact_blocks(rest, remaining_bytes)?
            {
                sequence.range.last = next.range.last;
                sequence.blocks.extend(next.blocks);
            } else {
                return Ok(Some(sequence));
            }
        }
    }
}

fn read_snapshot(
    files: &ShardFiles,
    view: &View,
    checkpoint_block: Option<BlockNumber>,
    request: SnapshotRequest,
) -> Result<Response, StorageError> {
    let mut response = Response::default();
    if checkpoint_block.is_none() {
        return Ok(response);
    }
    // One open file provides the directory and the chunk, even if the checkpoint is replaced.
    let reader = files.create_reader(FileKind::Checkpoint);
    let CheckpointDirectory { id, chunks, .. } = reader.read_directory()?;

    response.checkpoint_block = id.block;
    let mut remaining_bytes = files.options.snapshot_chunk_bytes as u64;
    let mut has_complete_history = request.next_block > id.block;
    if !has_complete_history {
        let range = BlockRange { first: request.next_block, last: id.block };
        let Some((blocks, last)) =
            read_encoded_blocks(files, view, range, remaining_bytes, estimate_transfer_bytes)?
        else {
            let entries = export_entries(files, &view.catalog, request.first_catalog_block)?;
            return Ok(Response {
                catalog: Some((view.catalog.get_last_block(), entries)),
                ..response
            });
        };
        remaining_bytes = remaining_bytes.saturating_sub(
            blocks.iter().map(|block| estimate_transfer_bytes(&block.header)).sum(),
        );
        // A small checkpoint travels with the last blocks, so it cannot be replaced in between.
        has_complete_history = last == id.block && id.length <= remaining_bytes;
        response.history = Some(BlockSequence { range: BlockRange { last, ..range }, blocks });
    }
    if has_complete_history {
        let received = request.checkpoint.filter(|(received_id, _)| *received_id == id);
        let offset = received.map_or(0, |(_, length)| length);
        let mut bytes = Bytes::new();
        if let Some(&extent) = chunks.iter().find(|extent| offset < extent.get_end()) {
            bytes = Bytes::from(reader.read_section(extent)?)
                .slice((offset - extent.offset) as usize..);
        }
        response.chunk = Some(CheckpointChunk { id, offset, bytes });
    }
    Ok(response)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotProgress {
    /// The response was used. Send the next request.
    Continue,
    /// The response was stale, repeated or malformed.
    Ignored,
    SourceHasNoCheckpoint,
    /// The source has other outcomes for this block. The receiver has kept its checkpoint.
    HistoryDiffers(BlockNumber),
    /// The shard durably has the source's checkpoint, or kept a newer one of its own. Reopen it.
    Installed,
}

/// What a receiver reads from the archive. A failed read fails [`SnapshotReceiver::handle_response`].
#[derive(Clone, Copy, Debug)]
pub enum SnapshotArchiveUse {
    None,
    /// It catalogs the blocks that the task would delete, instead of copying them.
    SkipBlocks(DeletionTask),
    /// If it has local history, it continues that with the blocks that the source has deleted.
    CopyBlocks,
}

/// The receiving side of a transfer. It closes the shard's current [`ShardStore`].
pub struct SnapshotReceiver {
    store: Store,
    shard: ShardId,
    shard_store: ShardStore,
    checkpoint: Option<(CheckpointId, Vec<u8>)>,
    archive_use: SnapshotArchiveUse,
    /// The receiver's blocks that remain to be compared. `None` until a response would continue them.
    compared_range: Option<BlockRange>,
    /// The response that waits for that comparison.
    deferred_response: Option<Response>,
    /// The last block of a catalog whose index may be copied. `None` for a new replica, and after a
    /// copy has failed.
    max_index_copy_block: Option<BlockNumber>,
    index_copy: Option<IndexCopy>,
}

impl SnapshotReceiver {
    pub fn new(store: &Store, shard: ShardId) -> Result<Self, StorageError> {
        let (shard_store, _) = store.open_shard(shard)?;
        let is_new = shard_store.get_block_bytes() == 0
            && shard_store.get_checkpoint_block() <= Some(BlockNumber(0));
        let last_block = (!is_new).then(|| shard_store.get_last_block());
        Ok(Self {
            store: store.clone(),
            shard,
            shard_store,
            checkpoint: None,
            archive_use: SnapshotArchiveUse::None,
            compared_range: None,
            deferred_response: None,
            max_index_copy_block: last_block.map(|block| block + MAX_INDEX_COPY_LAG_BLOCK_COUNT),
            index_copy: None,
        })
    }

    /// Returns the history received so far, which can serve the repairs of siblings.
    pub fn get_shard_store(&self) -> &ShardStore {
        &self.shard_store
    }

    pub fn set_archive_use(&mut self, archive_use: SnapshotArchiveUse) {
        self.archive_use = archive_use;
    }

    pub fn create_request(&self) -> Vec<u8> {
        if let Some(copy) = &self.index_copy {
            return encode_message(self.shard, &Request::Index(copy.request));
        }
        if let Some(range) = self.find_uncompared_range() {
            return self.create_comparison_request(range);
        }
        let next_block = self.shard_store.get_last_block() + 1;
        let checkpoint = self.checkpoint.as_ref().map(|(id, bytes)| (*id, bytes.len() as u64));
        let first_catalog_block = match self.is_copying_from_archive() {
            true => next_block,
            false => self.shard_store.get_first_local_block(),
        };
        let request = SnapshotRequest { next_block, first_catalog_block, checkpoint };
        encode_message(self.shard, &Request::Snapshot(request))
    }

    /// After [`StorageError::NoSpace`] the transfer can continue with a new request. Corruption of
    /// the receiver's own files is repaired as part of the transfer.
    pub fn handle_response(&mut self, response: &[u8]) -> Result<SnapshotProgress, StorageError> {
        let result = if self.index_copy.is_some() {
            self.apply_index_response(response)
        } else if let Some(response) = decode_message(self.shard, response) {
            self.apply_response(response)
        } else {
            Ok(SnapshotProgress::Ignored)
        };
        match result {
            Err(StorageError::Corrupt { .. }) if !self.shard_store.lock_state().is_closed => {
                Ok(SnapshotProgress::Continue)
            }
            Err(StorageError::ForeignHistory { block, .. }) => {
                Ok(SnapshotProgress::HistoryDiffers(block))
            }
            result => result,
        }
    }

    /// After a refusal or an error the transfer continues, and the replica indexes from the archive.
    fn apply_index_response(&mut self, message: &[u8]) -> Result<SnapshotProgress, StorageError> {
        if message.is_empty() {
            (self.index_copy, self.max_index_copy_block) = (None, None);
        } else if let Some((INDEX_RESPONSE_TAG, response)) =
            decode_message::<(u8, IndexResponse)>(self.shard, message)
            && let Some(copy) = self.index_copy.take_if(|copy| copy.is_next_response(&response))
        {
            self.set_index_copy(copy.apply_response(&self.shard_store, response))?;
        } else {
            return Ok(SnapshotProgress::Ignored);
        }
        Ok(SnapshotProgress::Continue)
    }

    fn set_index_copy(
        &mut self,
        result: Result<Option<IndexCopy>, StorageError>,
    ) -> Result<(), StorageError> {
        self.index_copy = result.inspect_err(|_| self.max_index_copy_block = None)?;
        Ok(())
    }

    fn may_copy_index(&self, archived_block: BlockNumber) -> bool {
        matches!(self.archive_use, SnapshotArchiveUse::None)
            && Some(archived_block) <= self.max_index_copy_block
    }

    fn apply_response(
        &mut self,
        Response { catalog, history, checkpoint_block, chunk }: Response,
    ) -> Result<SnapshotProgress, StorageError> {
        if let Some(range) = self.find_uncompared_range() {
            if let Some((block, entries)) = catalog.filter(|(block, _)| *block >= range.first) {
                return self.handle_deleted_blocks(range, block, entries);
            }
            let Some(sequence) = history else { return Ok(SnapshotProgress::Ignored) };
            return Ok(match self.shard_store.compare_blocks(range, sequence)? {
                Comparison::Equal(block) => {
                    self.compared_range = Some(BlockRange { first: block + 1, ..range });
                    if let Some(response) = self.deferred_response.take_if(|_| block == range.last)
                    {
                        return self.apply_response(response);
                    }
                    SnapshotProgress::Continue
                }
                Comparison::Differs(block) => SnapshotProgress::HistoryDiffers(block),
                Comparison::Unusable => SnapshotProgress::Ignored,
            });
        }
        if catalog.is_none() && history.is_none() && chunk.is_none() {
            return Ok(SnapshotProgress::SourceHasNoCheckpoint);
        }
        // An imported catalog supersedes the receiver's blocks, and an older checkpoint changes nothing.
        let is_continuation = (catalog.is_none() || self.is_copying_from_archive())
            && self.shard_store.get_checkpoint_block() <= Some(checkpoint_block);
        if is_continuation && self.compared_range.is_none() {
            self.compared_range = Some(self.shard_store.find_compared_range()?);
            if self.find_uncompared_range().is_some() {
                self.deferred_response =
                    Some(Response { catalog, history, checkpoint_block, chunk });
                return Ok(SnapshotProgress::Continue);
            }
        }
        if let Some((archived_block, entries)) = catalog {
            return self.import_catalog(archived_block, entries);
        }
        if let SnapshotArchiveUse::SkipBlocks(task) = self.archive_use {
            let last_block = checkpoint_block.saturating_sub(task.retained_block_count);
            let entries = self.shard_store.read_next_entries(&task, last_block)?;
            if let Some(archived_block) = entries.last().map(|entry| entry.blocks.last) {
                return self.import_catalog(archived_block, entries);
            }
        }
        if self.may_copy_index(self.shard_store.get_first_local_block().saturating_sub(1)) {
            self.set_index_copy(IndexCopy::start_next(&self.shard_store))?;
            if self.index_copy.is_some() {
                return Ok(SnapshotProgress::Continue);
            }
        }
        let has_new_blocks =
            history.map_or(Ok(false), |sequence| self.shard_store.extend_history(sequence))?;
        let has_new_chunk = chunk.is_some_and(|chunk| self.accept_chunk(chunk));
        self.run_maintenance()?;
        Ok(match self.install_checkpoint()? {
            true => SnapshotProgress::Installed,
            false if has_new_blocks || has_new_chunk => SnapshotProgress::Continue,
            false => SnapshotProgress::Ignored,
        })
    }

    fn import_catalog(
        &mut self,
        archived_block: BlockNumber,
        entries: Vec<CatalogEntry>,
    ) -> Result<SnapshotProgress, StorageError> {
        if archived_block <= self.shard_store.get_last_block() {
            return Ok(SnapshotProgress::Ignored);
        }
        if self.is_copying_from_archive() {
            return match self.shard_store.copy_archived_blocks(&entries)? {
                true => self.run_maintenance().map(|()| SnapshotProgress::Continue),
                false => Ok(SnapshotProgress::Ignored),
            };
        }
        self.import_entries(entries)
    }

    fn import_entries(
        &mut self,
        entries: Vec<CatalogEntry>,
    ) -> Result<SnapshotProgress, StorageError> {
        let preserves_index = entries.last().is_some_and(|it| self.may_copy_index(it.blocks.last));
        match self.shard_store.import_entries(entries, preserves_index) {
            Ok(false) => Ok(SnapshotProgress::Ignored),
            result @ (Ok(true) | Err(StorageError::NoSpace)) => {
                (self.compared_range, self.deferred_response) = (None, None);
                self.shard_store = self.store.open_shard(self.shard)?.0;
                result.map(|_| SnapshotProgress::Continue)
            }
            Err(error) => Err(error),
        }
    }

    /// The source reads the archive for a request of blocks, and answers that of a snapshot with its catalog.
    fn create_comparison_request(&self, range: BlockRange) -> Vec<u8> {
        let checkpoint_block = self.deferred_response.as_ref().map(|it| it.checkpoint_block);
        let is_archive_current = !matches!(self.archive_use, SnapshotArchiveUse::None);
        if is_archive_current || Some(range.first) > checkpoint_block {
            return encode_block_request(self.shard, range);
        }
        let first_catalog_block = self.shard_store.get_first_local_block();
        let request =
            SnapshotRequest { next_block: range.first, first_catalog_block, checkpoint: None };
        encode_message(self.shard, &Request::Snapshot(request))
    }

    /// The source has deleted the start of the compared `range`, and the archive is not current.
    ///
    /// A replica that has diverged finishes fewer blocks than four ID windows, so the comparison may skip
    /// earlier ones. A later one cannot be trusted, so the source's catalog supersedes it.
    fn handle_deleted_blocks(
        &mut self,
        range: BlockRange,
        archived_block: BlockNumber,
        entries: Vec<CatalogEntry>,
    ) -> Result<SnapshotProgress, StorageError> {
        let block_count = 4 * self.shard_store.get_files().options.recent_block_count;
        if archived_block + block_count < range.last {
            self.compared_range = Some(BlockRange { first: archived_block + 1, ..range });
            return Ok(SnapshotProgress::Continue);
        }
        self.import_entries(entries)
    }

    fn find_uncompared_range(&self) -> Option<BlockRange> {
        self.compared_range.filter(|range| range.first <= range.last)
    }

    fn is_copying_from_archive(&self) -> bool {
        matches!(self.archive_use, SnapshotArchiveUse::CopyBlocks)
            && self.shard_store.get_first_local_block() <= self.shard_store.get_last_block()
    }

    fn accept_chunk(&mut self, CheckpointChunk { id, offset, bytes }: CheckpointChunk) -> bool {
        match &mut self.checkpoint {
            Some((current_id, received)) if *current_id == id => {
                let is_next = offset == received.len() as u64;
                received.extend_from_slice(if is_next { &bytes } else { &[] });
                is_next
            }
            checkpoint if offset == 0 => {
                *checkpoint = Some((id, bytes.into()));
                true
            }
            _ => false,
        }
    }

    fn install_checkpoint(&mut self) -> Result<bool, StorageError> {
        let Some((id, bytes)) = &self.checkpoint else { return Ok(false) };
        if (bytes.len() as u64) < id.length || self.shard_store.get_last_block() < id.block {
            return Ok(false);
        }
        if CheckpointId::new(id.block, bytes) != *id {
            self.checkpoint = None;
            return Ok(false);
        }
        // The log may already have been recycled up to this replica's own checkpoint.
        if self.shard_store.get_checkpoint_block() <= Some(id.block) {
            self.shard_store.write_checkpoint(id.block, bytes)?;
        }
        Ok(true)
    }

    fn run_maintenance(&self) -> Result<(), StorageError> {
        // A source serves no block after its checkpoint, so all are below the watermark. All
        // detached segments are attached now, so that the next request skips their blocks.
        let watermark = self.shard_store.get_last_block();
        self.shard_store.complete_flushes(watermark)?;
        (0..MAX_MERGE_STEP_COUNT).try_for_each(|_| self.shard_store.run_maintenance(watermark))
    }
}

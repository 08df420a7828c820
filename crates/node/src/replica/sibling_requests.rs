//! Serves entries, blocks and snapshot chunks to siblings.
//!
//! A replica serves entries and blocks in every state. The receiver verifies entries against the
//! cut, and effects against a committed digest.

use std::collections::BTreeMap;
use std::mem;

use bytes::Bytes;
use mergeledger_protocol::peer::{BlockRequest, CopiedBlock, EntryId, ReplicaMessage, StreamEntry};
use mergeledger_storage::{LogReader, ShardStore, StorageError};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId};

use super::shard::ShardError;
use super::{ReplicaEvent, Work};
use crate::context::Context;
use crate::log::{BlockSource, EntrySource, ShardLog};

const MAX_ANSWER_BYTES: usize = 8 << 20;
/// The records of smaller blocks share pages, so one cached read replaces many direct ones.
const MIN_UNCACHED_BLOCK_BYTES: usize = 32 << 10;

/// A sibling has one request of each kind outstanding, so a newer one replaces the older.
#[derive(Default)]
pub(super) struct SiblingRequests {
    entries: BTreeMap<NodeId, Vec<EntrySource>>,
    blocks: BTreeMap<NodeId, Vec<BlockSource>>,
    snapshot_chunks: BTreeMap<NodeId, (ShardStore, Bytes)>,
    /// Since then, `blocks` or `snapshot_chunks` may have had a request.
    pub transfer_request_time: Option<MonotonicTime>,
    last_requests: BTreeMap<NodeId, LastRequests>,
}

/// What one sibling's last request of each kind started with.
#[derive(Default)]
struct LastRequests {
    entry_id: Option<EntryId>,
    block: Option<BlockNumber>,
    snapshot_request: Option<Bytes>,
    answer_time: Option<MonotonicTime>,
}

impl SiblingRequests {
    /// Returns false if `message` repeats a request whose answer is still queued.
    pub fn admit_message(
        &mut self,
        from: NodeId,
        message: &ReplicaMessage,
        context: &Context,
    ) -> bool {
        use ReplicaMessage::{FetchBlocks, FetchEntries, FetchRepair, FetchSnapshot};
        if !matches!(message, FetchEntries(_) | FetchBlocks(_) | FetchSnapshot(_) | FetchRepair(_))
        {
            return true;
        }
        let last = self.last_requests.entry(from).or_default();
        let is_repeated = match message {
            FetchEntries(ids) => {
                mem::replace(&mut last.entry_id, ids.first().copied()) == last.entry_id
            }
            FetchBlocks(request) => {
                self.transfer_request_time.get_or_insert(context.now);
                last.block.replace(request.first_block) == last.block
            }
            FetchSnapshot(request) | FetchRepair(request) => {
                self.transfer_request_time.get_or_insert(context.now);
                last.snapshot_request.replace(request.clone()) == last.snapshot_request
            }
            _ => false,
        };
        let is_queued = |time| context.outgoing.links.is_queued(from, time);
        !(is_repeated && last.answer_time.is_some_and(is_queued))
    }

    pub fn record_answers(&mut self, messages: &[(NodeId, ReplicaMessage)], now: MonotonicTime) {
        for &(sibling, _) in messages {
            self.last_requests.entry(sibling).or_default().answer_time = Some(now);
        }
    }

    pub fn queue_entry_request(&mut self, from: NodeId, ids: &[EntryId], log: &ShardLog) {
        let mut byte_count = 0;
        let sources = ids.iter().filter_map(|&id| log.find_entry(id)).take_while(|source| {
            let has_room = byte_count < MAX_ANSWER_BYTES;
            byte_count += source.get_byte_count();
            has_room
        });
        self.entries.insert(from, sources.collect());
    }

    /// Returns false if the log lacks the first block.
    pub fn queue_block_request(
        &mut self,
        from: NodeId,
        request: BlockRequest,

        log: &ShardLog,
    ) -> bool {
        let byte_limit = MAX_ANSWER_BYTES.min(request.byte_limit as usize);
        let mut sources = log.find_blocks(request.first_block, request.last_block, byte_limit);
        if sources.is_empty() {
            return false;
        }
        for source in
            sources.iter_mut().filter(|source| source.block < request.first_block_with_entries)
        {
            source.entries.clear();
        }
        self.blocks.insert(from, sources);
        true
    }

    pub fn queue_snapshot_request(&mut self, from: NodeId, request: Bytes, store: &ShardStore) {
        self.snapshot_chunks.insert(from, (store.clone(), request));
    }

    pub fn has_entry_requests(&self) -> bool {
        !self.entries.is_empty()
    }

    /// A sibling's current block waits for these answers.
    pub fn create_entry_work(&mut self, context: &Context) -> Option<Work> {
        Self { entries: mem::take(&mut self.entries), ..Self::default() }.into_work(context)
    }

    /// These answers are large, and must yield the links to this node's own blocks.
    pub fn create_transfer_work(&mut self, context: &mut Context) -> Option<Work> {
        let links = &mut context.outgoing.links;
        let blocks = self.blocks.extract_if(.., |&sibling, sources| {
            let byte_count = sources.iter().map(BlockSource::get_byte_count).sum();
            // A majority may need a sibling that is not substituted.
            let is_permitted = (context.block_throttle.is_open()
                || !context.feed.routes.is_substituted(sibling))
                && links.reserve_transfer(sibling, byte_count);
            context.block_throttle.record_answer(if is_permitted { byte_count } else { 0 });
            is_permitted
        });
        let mut requests = Self { blocks: blocks.collect(), ..Self::default() };
        if context.snapshot_throttle.is_open() {
            let chunk_bytes = context.limits.history.snapshot_chunk_bytes;
            requests.snapshot_chunks = (self.snapshot_chunks)
                .extract_if(.., |&sibling, _| links.reserve_transfer(sibling, chunk_bytes))
                .collect();
        }
        if self.blocks.is_empty() && self.snapshot_chunks.is_empty() {
            self.transfer_request_time = None;
        }
        requests.into_work(context)
    }

    fn into_work(self, context: &Context) -> Option<Work> {
        if self.entries.is_empty() && self.blocks.is_empty() && self.snapshot_chunks.is_empty() {
            return None;
        }
        let reader = context.log.get_reader();
        Some(Box::new(move || {
            let mut messages = Vec::new();
            let result = self.load_answers(&reader, &mut messages);
            ReplicaEvent::Served(messages, result)
        }))
    }

    fn load_answers(
        self,
        reader: &LogReader,
        messages: &mut Vec<(NodeId, ReplicaMessage)>,
    ) -> Result<(), ShardError> {
        for (sibling, sources) in self.entries {
            messages.push((sibling, ReplicaMessage::Entries(load_entries(sources, reader)?)));
        }
        for (sibling, sources) in self.blocks {
            let blocks = sources.into_iter().map(|source| load_block(source, reader));
            messages.push((sibling, ReplicaMessage::Blocks(blocks.collect::<Result<_, _>>()?)));
        }
        for (sibling, (store, request)) in self.snapshot_chunks {
            let chunk = match store.serve_snapshot_request(&request) {
                // The sibling repeats its request, which succeeds after the repair.
                Err(StorageError::Corrupt { .. }) => continue,
                result => result?,
            };
            messages.push((sibling, ReplicaMessage::SnapshotChunk(chunk.into())));
        }
        Ok(())
    }
}

fn load_entries(
    sources: Vec<EntrySource>,
    reader: &LogReader,
) -> Result<Vec<StreamEntry>, ShardError> {
    sources.into_iter().map(|source| Ok(source.load_entry(reader)?)).collect()
}

fn load_block(source: BlockSource, reader: &LogReader) -> Result<CopiedBlock, ShardError> {
    let is_large = source.get_byte_count() >= MIN_UNCACHED_BLOCK_BYTES;
    let reader = &if is_large { reader.clone().disable_cache() } else { reader.clone() };
    let BlockSource { block, ranges, entries, effects } = source;
    Ok(CopiedBlock {
        block,
        ranges,
        entries: load_entries(entries, reader)?,
        effects: effects.load_bytes(reader)?,
    })
}

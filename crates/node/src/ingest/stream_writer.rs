//! This node's own stream of one shard in one epoch: appending, and counting acknowledgements.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use mergeledger_protocol::config::{ClusterConfig, ShardEpoch};
use mergeledger_protocol::cut::StreamId;
use mergeledger_protocol::peer::{EntryId, ReplicaMessage, StreamEntry};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId};

use crate::context::Context;
use crate::links::append_window::AppendRecord;
use crate::log::ShardLog;
use crate::outgoing::Outgoing;

pub(crate) struct StreamWriter {
    stream: StreamId,
    /// The entries after the certified position, in order.
    uncertified: VecDeque<UncertifiedEntry>,
    certified_position: u64,
    last_hash: u64,
    /// The certified entries that no cut has taken, in order.
    uncut: VecDeque<UncutEntry>,
}

struct UncutEntry {
    position: u64,
    hash: u64,
    byte_count: usize,
}

struct UncertifiedEntry {
    entry: StreamEntry,
    hash: u64,
    acknowledgers: Vec<NodeId>,
    /// The siblings whose links were too congested to take the entry.
    omitted_siblings: Vec<NodeId>,
    /// The last cut when the entry was appended.
    append_block: BlockNumber,
    append_record: AppendRecord,
    /// The start of the retransmit timeout.
    send_time: MonotonicTime,
    /// When the newest copy was sent.
    queue_time: MonotonicTime,
    send_count: u32,
}

impl StreamWriter {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            uncertified: VecDeque::new(),
            certified_position: 0,
            last_hash: 0,
            uncut: VecDeque::new(),
        }
    }

    pub fn get_epoch(&self) -> ShardEpoch {
        self.stream.epoch
    }

    /// Returns the last position that the next cut may take and the stream's hash there, or zeros.
    pub fn get_cuttable_prefix(&self, max_bytes: usize) -> (u64, u64) {
        let mut total_bytes = 0;
        let entries = self.uncut.iter().take_while(|entry| {
            total_bytes += entry.byte_count;
            total_bytes - entry.byte_count < max_bytes
        });
        entries.last().map_or((0, 0), |entry| (entry.position, entry.hash))
    }

    /// Returns about how many cuts of `max_bytes` the entries that no cut has taken will fill.
    pub fn count_pending_cuts(&self, max_bytes: usize) -> u64 {
        let uncertified = self.uncertified.iter().map(|it| it.entry.batches.len());
        let byte_counts = uncertified.chain(self.uncut.iter().map(|entry| entry.byte_count));
        (byte_counts.map(|count| count.min(max_bytes)).sum::<usize>() / max_bytes) as u64
    }

    pub fn mark_cut(&mut self, cut_position: u64) {
        self.uncut.retain(|entry| entry.position > cut_position);
    }

    pub fn is_certified(&self) -> bool {
        self.uncertified.is_empty()
    }

    pub fn get_certified_position(&self) -> u64 {
        self.certified_position
    }

    /// Returns the last cut at the time when the oldest uncertified entry was appended.
    pub fn find_uncertified_block(&self) -> Option<BlockNumber> {
        self.uncertified.front().map(|first| first.append_block)
    }

    /// Logs `batches` as the next entry, and sends it to the shard's other replicas.
    pub fn append_entry(
        &mut self,
        batches: Bytes,
        log: &mut ShardLog,
        context: &mut Context,
    ) -> EntryId {
        let position = self.certified_position + self.uncertified.len() as u64 + 1;
        let previous_hash = self.last_hash;
        let id = EntryId { stream: self.stream, position };
        let entry = StreamEntry { id, previous_hash, batches };
        let hash = log.append_entry(entry.clone(), &mut context.log);
        self.last_hash = hash;
        context.log.request_write();
        let append_record =
            context.outgoing.links.append_window.record_append(context.now, entry.batches.len());
        let mut uncertified = UncertifiedEntry {
            entry,
            hash,
            acknowledgers: Vec::new(),
            omitted_siblings: Vec::new(),
            append_block: context.feed.last_block,
            append_record,
            send_time: context.now,
            send_count: 1,
            queue_time: context.now,
        };
        uncertified.send_to_siblings(|_| true, context);
        self.uncertified.push_back(uncertified);
        id
    }

    /// Counts that `acknowledger`, which may be this node, has fsynced an entry.
    pub fn record_vote(
        &mut self,
        acknowledger: NodeId,
        epoch: ShardEpoch,
        position: u64,
        context: &mut Context,
    ) {
        let config = &context.feed.config;
        if epoch != self.stream.epoch
            || !config.get_placement(self.stream.shard).replicas.contains(&acknowledger)
        {
            return;
        }
        let index = position.checked_sub(self.certified_position + 1);
        if let Some(uncertified) = index.and_then(|index| self.uncertified.get_mut(index as usize))
            && !uncertified.acknowledgers.contains(&acknowledger)
        {
            uncertified.acknowledgers.push(acknowledger);
        }
        while let Some(first) =
            self.uncertified.pop_front_if(|first| first.has_quorum(&context.feed.config))
        {
            let (position, byte_count) = (first.entry.id.position, first.entry.batches.len());
            self.certified_position = position;
            let Outgoing { links, round_trips, .. } = &mut context.outgoing;
            let has_free_link = |node| node == context.node || !links.has_recent_backlog(node);
            let has_backlog = !context.feed.config.has_quorum(self.stream.shard, has_free_link);
            links.append_window.record_certification(
                context.now,
                first.append_record,
                round_trips.get_max_round_trip(),
                has_backlog,
            );
            self.uncut.push_back(UncutEntry { position, hash: first.hash, byte_count });
            // The link delivers, so the next entry is only queued. A copy would lengthen that queue.
            // But repeated resends show a loss, which may include the next entry.
            if let Some(next) = self.uncertified.front_mut().filter(|_| first.send_count <= 2) {
                next.send_time = context.now;
            }
        }
    }

    /// A sibling that misses a certified entry fetches it when it is cut, so only the others repeat.
    /// A timeout often means that the link is congested, and copies would delay it further. So only
    /// the oldest entry is resent, and those that a later one with a majority shows to be lost.
    pub fn retransmit_entries(&mut self, context: &mut Context) {
        let config = Arc::clone(&context.feed.config);
        let has_majority = |entry: &UncertifiedEntry| entry.has_quorum(&config);
        let entry_count = self.uncertified.iter().rposition(has_majority).unwrap_or(1);
        for entry in self.uncertified.iter_mut().take(entry_count) {
            if entry.is_queued(context) {
                entry.send_time = context.now;
            }
            let timeout = context.limits.retransmit_timeout * entry.send_count.min(8)
                + context.outgoing.round_trips.get_max_round_trip()
                + context.outgoing.links.get_timeout_extension();
            if !has_majority(entry) && context.has_elapsed(entry.send_time, timeout) {
                (entry.send_time, entry.send_count) = (context.now, entry.send_count + 1);
                entry.send_to_siblings(|_| true, context);
            }
        }
        for entry in self.uncertified.iter_mut().filter(|entry| !has_majority(entry)) {
            let has_capacity = |it: &mut NodeId| context.outgoing.links.get_free_bytes(*it) > 0;
            let siblings = Vec::from_iter(entry.omitted_siblings.extract_if(.., has_capacity));
            entry.send_to_siblings(|sibling| siblings.contains(sibling), context);
        }
    }

    /// Returns how many bytes of new entries the append window and the links to a majority allow.
    pub fn get_free_bytes(&self, context: &Context) -> usize {
        let config = &context.feed.config;
        let get_free_bytes = |replica: NodeId| match replica == context.node {
            true => usize::MAX,
            false => context.outgoing.links.get_free_bytes(replica),
        };
        let replicas = &config.get_placement(self.stream.shard).replicas;
        let mut byte_counts = Vec::from_iter(replicas.iter().copied().map(get_free_bytes));
        let index = replicas.len() - config.get_quorum_size();
        let window_bytes = context.outgoing.links.append_window.get_free_bytes(context.now);
        window_bytes.min(*byte_counts.select_nth_unstable(index).1)
    }
}

impl UncertifiedEntry {
    fn has_quorum(&self, config: &ClusterConfig) -> bool {
        config.has_quorum(self.entry.id.stream.shard, |node| self.acknowledgers.contains(&node))
    }

    /// A congested link does not count, because its peer may be down.
    fn is_queued(&self, context: &Context) -> bool {
        let links = &context.outgoing.links;
        let replicas = &context.feed.config.get_placement(self.entry.id.stream.shard).replicas;
        replicas.iter().any(|&it| links.is_queued(it, self.queue_time) && !links.is_congested(it))
    }

    fn send_to_siblings(&mut self, is_selected: impl Fn(&NodeId) -> bool, context: &mut Context) {
        let shard = self.entry.id.stream.shard;
        for holder in context.feed.config.get_placement(shard).iter_holders().filter(is_selected) {
            if holder == context.node || self.acknowledgers.contains(&holder) {
                continue;
            }
            self.omitted_siblings.retain(|&sibling| sibling != holder);
            if context.outgoing.links.is_congested(holder) {
                self.omitted_siblings.push(holder);
            } else {
                self.queue_time = context.now;
                let message = ReplicaMessage::Entries(vec![self.entry.clone()]);
                context.outgoing.send_to_sibling(holder, shard, message);
            }
        }
    }
}

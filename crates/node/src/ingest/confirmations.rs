//! Has a sibling repeat each of this writer's searches of history, before a cut can take its operations.
//!
//! An entry is confirmed while it is certified. If a sibling cannot confirm it in time, a later entry
//! of the same cut retracts it, so that it delays no other. Its parts are then confirmed outside the
//! stream, like those whose search is known to be slow. See `journal/id-confirmation.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use mergeledger_protocol::client::Rejection;
use mergeledger_protocol::cut::StreamId;
use mergeledger_protocol::entry::EntryPayload;
use mergeledger_protocol::peer::{CheckId, CheckRequest, CheckVerdict, ReplicaMessage};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId};

use super::batch_part::BatchPart;
use super::id_check::{IdCheckResult, LookupScope};
use crate::NodeError;
use crate::context::Context;

/// After this and a round trip, all siblings are asked for a certified entry.
const HEDGE_DELAY: Duration = Duration::from_millis(10);
/// A late sibling is not asked first for this long.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(5);
/// The IDs that needed the writer's disk, and that one append takes without a confirmation.
const MAX_APPENDED_COLD_ID_COUNT: usize = 32;
/// The client holds a whole batch while any part of it waits, and may have given up.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(10);
/// Round trips that differ by less count as equal, so that rows of one region share the work.
const ROUND_TRIP_RESOLUTION: Duration = Duration::from_millis(4);

pub(crate) struct Confirmations {
    stream: StreamId,
    /// The entries that are neither confirmed nor retracted, by position.
    entries: BTreeMap<u64, PendingCheck>,
    /// The position of each retracted entry that no cut has taken, and that of its retraction.
    retractions: BTreeMap<u64, u64>,
    waiting_parts: BTreeMap<CheckId, (PendingCheck, Vec<BatchPart>)>,
    waiting_bytes: usize,
    last_request_number: u64,
    cold_id_count: usize,
    /// As of each sibling's newest digest or verdict.
    finished_blocks: BTreeMap<NodeId, BlockNumber>,
    /// When each sibling was late or lacked a complete index, unless it has since been the first to confirm.
    late_times: BTreeMap<NodeId, MonotonicTime>,
}

struct PendingCheck {
    request: CheckRequest,
    checked_block: BlockNumber,
    first_sibling: NodeId,
    /// The last cut at `start_time`.
    start_block: BlockNumber,
    start_time: MonotonicTime,
    send_time: MonotonicTime,
    /// How often all siblings were asked.
    hedge_count: u32,
    /// Whether a sibling has answered without confirming.
    is_doubted: bool,
    /// The siblings that have found one of the IDs.
    refuting_siblings: BTreeSet<NodeId>,
    unindexed_siblings: BTreeSet<NodeId>,
    /// The first tick at which the entry was certified.
    certification_time: Option<MonotonicTime>,
}

impl Confirmations {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            entries: BTreeMap::new(),
            retractions: BTreeMap::new(),
            waiting_parts: BTreeMap::new(),
            waiting_bytes: 0,
            last_request_number: 0,
            cold_id_count: 0,
            finished_blocks: BTreeMap::new(),
            late_times: BTreeMap::new(),
        }
    }

    /// Forgets the entries of the previous stream, which no further cut can take.
    pub fn replace_stream(&mut self, stream: StreamId) {
        self.stream = stream;
        self.entries.clear();
        self.retractions.clear();
    }

    pub fn record_finished_block(&mut self, sibling: NodeId, block: BlockNumber) {
        self.finished_blocks.insert(sibling, block);
    }

    /// Returns whether a cut may end with the entry at `position`.
    pub fn can_end_cut(&self, position: u64) -> bool {
        self.entries.range(..=position).next().is_none()
            && self.retractions.range(..=position).all(|(_, &retraction)| retraction <= position)
    }

    pub fn mark_cut(&mut self, cut_position: u64) {
        self.retractions.retain(|&position, _| position > cut_position);
    }

    /// Returns the last cut at the time when the oldest unconfirmed entry was appended.
    pub fn find_unconfirmed_block(&self) -> Option<BlockNumber> {
        self.entries.values().next().map(|check| check.start_block)
    }

    /// Returns the highest checked block that new entries should state. A confirmation waits until its
    /// sibling has that block, whereas every replica searches the later ones when it executes.
    pub fn get_max_checked_block(
        &self,
        verified_block: BlockNumber,
        context: &Context,
    ) -> BlockNumber {
        let feed = &context.feed;
        // Siblings send few digests of idle blocks, so only a fault makes an old one count.
        let may_lag = |it: &NodeId| !self.late_times.is_empty() || feed.routes.is_substituted(*it);
        let sibling = self.choose_sibling(verified_block, context).filter(may_lag);
        let min_block = feed.last_block.saturating_sub(feed.count_id_window_blocks() / 2);
        sibling
            .and_then(|it| self.finished_blocks.get(&it))
            .map_or(BlockNumber(u64::MAX), |&it| it.max(min_block))
    }

    /// `parts` are those of the new entry at `position`, which states `checked_block`.
    pub fn confirm_entry(
        &mut self,
        (position, checked_block): (u64, BlockNumber),
        parts: &[BatchPart],
        context: &mut Context,
    ) {
        self.cold_id_count = 0;
        let id = CheckId::Entry { epoch: self.stream.epoch, position };
        if let Some(check) = self.start_check((id, checked_block), parts, None, context) {
            self.entries.insert(position, check);
        }
    }

    /// Takes the new parts of `result` whose confirmation would delay the stream.
    pub fn divert_slow_parts(&mut self, result: &mut IdCheckResult, context: &mut Context) {
        if result.scope == LookupScope::Memory || !context.needs_verification(self.stream.shard) {
            return;
        }
        let is_slow = |part: &mut BatchPart| {
            let id_count = self.cold_id_count + part.ids.len();
            let is_slow = part.confirmed_block == BlockNumber(0)
                && (result.scope == LookupScope::Archive || id_count > MAX_APPENDED_COLD_ID_COUNT);
            if !is_slow {
                self.cold_id_count = id_count;
            }
            is_slow
        };
        let parts = Vec::from_iter(result.new_parts.extract_if(.., is_slow));
        self.confirm_parts(parts, context);
    }

    /// `parts` have one checked block, and are in no entry that can execute.
    fn confirm_parts(&mut self, mut parts: Vec<BatchPart>, context: &mut Context) {
        let Some(checked_block) = parts.first().and_then(|part| part.checked_block) else { return };
        let max_bytes =
            context.limits.max_cold_queue_bytes / context.feed.config.count_replicas_per_node();
        self.last_request_number += 1;
        let id = CheckId::Parts { epoch: self.stream.epoch, number: self.last_request_number };
        let batches = Vec::from_iter(parts.iter().map(|part| &part.bytes[..]));
        let payload = Some(EntryPayload::encode(checked_block, &batches).into());
        if self.waiting_bytes < max_bytes
            && let Some(check) = self.start_check((id, checked_block), &parts, payload, context)
        {
            parts.iter_mut().for_each(BatchPart::clear_outstanding_cost);
            self.waiting_bytes += count_memory_bytes(&parts);
            self.waiting_parts.insert(id, (check, parts));
        } else {
            reject_parts(&parts, context);
        }
    }

    /// Returns `None` if `parts` need no confirmation.
    fn start_check(
        &self,
        (id, checked_block): (CheckId, BlockNumber),
        parts: &[BatchPart],
        payload: Option<Bytes>,
        context: &mut Context,
    ) -> Option<PendingCheck> {
        let confirmed_block = parts.iter().map(|part| part.confirmed_block).min()?;
        if confirmed_block >= checked_block {
            return None;
        }
        let first_sibling = self.choose_sibling(checked_block, context)?;
        let request = CheckRequest { id, first_block: confirmed_block + 1, payload };
        let message = ReplicaMessage::RepeatCheck(request.clone());
        context.outgoing.send_to_sibling(first_sibling, self.stream.shard, message);
        Some(PendingCheck {
            request,
            checked_block,
            first_sibling,
            start_block: context.feed.last_block,
            start_time: context.now,
            send_time: context.now,
            hedge_count: 0,
            is_doubted: false,
            refuting_siblings: BTreeSet::new(),
            unindexed_siblings: BTreeSet::new(),
            certification_time: None,
        })
    }

    /// Returns the sibling that is likely to answer first, or `None` with a single row.
    fn choose_sibling(&self, checked_block: BlockNumber, context: &Context) -> Option<NodeId> {
        let replicas = &context.feed.config.get_placement(self.stream.shard).replicas;
        let own_index = replicas.iter().position(|&it| it == context.node).unwrap_or(0);
        let siblings = replicas[own_index..].iter().chain(&replicas[..own_index]).copied();
        siblings.filter(|&it| it != context.node).min_by_key(|&sibling| {
            let is_late = self.late_times.contains_key(&sibling)
                || is_silent(sibling, context)
                || context.outgoing.links.is_congested(sibling);
            let is_substituted = context.feed.routes.is_substituted(sibling);
            let finished_block = self.finished_blocks.get(&sibling).copied().unwrap_or_default();
            let distance =
                get_round_trip(sibling, context).as_micros() / ROUND_TRIP_RESOLUTION.as_micros();
            (is_late, is_substituted, Reverse(finished_block.min(checked_block)), distance)
        })
    }

    /// Returns the parts that may now be appended.
    pub fn handle_verdict(
        &mut self,
        sibling: NodeId,
        id: CheckId,
        mut verdict: CheckVerdict,
        context: &mut Context,
    ) -> Vec<BatchPart> {
        let (shard, config) = (self.stream.shard, &context.feed.config);
        let check = match id {
            CheckId::Entry { position, .. } => self.entries.get_mut(&position),
            CheckId::Parts { .. } => self.waiting_parts.get_mut(&id).map(|it| &mut it.0),
        };
        let is_replica = config.get_placement(shard).replicas.contains(&sibling);
        let Some(check) = check.filter(|it| is_replica && it.request.id == id) else {
            return Vec::new();
        };
        let block = check.checked_block;
        if verdict == CheckVerdict::Confirmed && sibling != check.first_sibling {
            self.late_times.remove(&sibling);
        } else if verdict == CheckVerdict::IndexIsIncomplete {
            check.unindexed_siblings.insert(sibling);
            self.late_times.insert(sibling, context.now);
            // With the only complete index, this replica is on its own, like that of a single row.
            let is_unable = |node: &NodeId| {
                *node == context.node
                    || check.unindexed_siblings.contains(node)
                    || is_silent(*node, context)
            };
            if !check.is_doubted && config.get_placement(shard).replicas.iter().all(is_unable) {
                verdict = CheckVerdict::Confirmed;
            }
        }
        match (verdict, id) {
            (CheckVerdict::IndexIsIncomplete, _) => {}
            (CheckVerdict::Confirmed, CheckId::Entry { position, .. }) => {
                self.entries.remove(&position);
            }
            (CheckVerdict::Confirmed, CheckId::Parts { .. }) => {
                let (_, mut parts) = self.waiting_parts.remove(&id).expect("the check is pending");
                self.waiting_bytes -= count_memory_bytes(&parts);
                parts.iter_mut().for_each(|part| part.confirmed_block = block);
                return parts;
            }
            (CheckVerdict::Unconfirmed, _) => check.is_doubted = true,
            (CheckVerdict::IdIsStored, _) => {
                check.is_doubted = true;
                if check.refuting_siblings.insert(sibling) {
                    tracing::error!(%shard, %block, %sibling, "a sibling has an ID that this replica's search of history missed");
                    context.counters.digest_tie_count += 1;
                }
                if config.has_quorum(shard, |node| check.refuting_siblings.contains(&node)) {
                    context.stop_node(NodeError::Diverged { shard, block });
                }
            }
        }
        Vec::new()
    }

    /// Asks all siblings for what is overdue. Returns the positions of the entries to retract.
    pub fn handle_tick(&mut self, certified_position: u64, context: &mut Context) -> Vec<u64> {
        self.late_times.retain(|_, time| !context.has_elapsed(*time, AVOIDANCE_DURATION));
        let is_expired = |_: &CheckId, (check, _): &mut (PendingCheck, _)| {
            context.has_elapsed(check.start_time, MAX_WAIT_DURATION)
        };
        for (_, (_, parts)) in Vec::from_iter(self.waiting_parts.extract_if(.., is_expired)) {
            self.waiting_bytes -= count_memory_bytes(&parts);
            reject_parts(&parts, context);
        }
        let mut positions = Vec::new();
        // Until an entry is certified, a sibling may lack it, and the stream waits anyway.
        for (&position, check) in self.entries.range_mut(..=certified_position) {
            check.certification_time.get_or_insert(context.now);
            if !check.is_overdue(context) {
                continue;
            } else if check.is_doubted && check.hedge_count > 0 {
                positions.push(position);
            } else {
                self.late_times.insert(check.first_sibling, context.now);
                check.ask_all_siblings(self.stream, context);
            }
        }
        for (check, _) in self.waiting_parts.values_mut() {
            if check.is_overdue(context) {
                check.ask_all_siblings(self.stream, context);
            }
        }
        positions
    }

    /// The entry at `retraction_position` retracts the one at `position`, which had `parts`.
    pub fn record_retraction(
        &mut self,
        position: u64,
        retraction_position: u64,
        parts: Vec<BatchPart>,
        context: &mut Context,
    ) {
        self.entries.remove(&position).expect("only an unconfirmed entry is retracted");
        self.retractions.insert(position, retraction_position);
        // One caller's slow IDs must not delay the others again.
        let mut parts_by_connection = BTreeMap::<_, Vec<_>>::new();
        for part in parts {
            parts_by_connection.entry(part.address.connection).or_default().push(part);
        }
        parts_by_connection.into_values().for_each(|parts| self.confirm_parts(parts, context));
    }

    pub fn take_all_parts(&mut self) -> impl Iterator<Item = BatchPart> + use<> {
        self.waiting_bytes = 0;
        std::mem::take(&mut self.waiting_parts).into_values().flat_map(|(_, parts)| parts)
    }
}

impl PendingCheck {
    fn is_overdue(&self, context: &Context) -> bool {
        let timeout = match (self.request.id, self.hedge_count) {
            (CheckId::Entry { .. }, 0) => {
                // The queues that have delayed the certification delay the verdict too.
                let normal_delay = context.limits.tick_interval
                    + context.outgoing.round_trips.get_max_round_trip();
                let delay = self.certification_time.unwrap_or(context.now) - self.start_time;
                let timeout = HEDGE_DELAY + get_round_trip(self.first_sibling, context);
                timeout + 2 * delay.saturating_sub(normal_delay)
            }
            _ => {
                context.limits.retransmit_timeout * self.hedge_count.clamp(1, 8)
                    + context.outgoing.round_trips.get_max_round_trip()
            }
        };
        context.has_elapsed(self.send_time, timeout)
    }

    fn ask_all_siblings(&mut self, StreamId { shard, .. }: StreamId, context: &mut Context) {
        (self.send_time, self.hedge_count) = (context.now, self.hedge_count + 1);
        for &sibling in &context.feed.config.get_placement(shard).replicas {
            let adds_to_congestion =
                self.request.payload.is_some() && context.outgoing.links.is_congested(sibling);
            if sibling != context.node && !adds_to_congestion {
                let message = ReplicaMessage::RepeatCheck(self.request.clone());
                context.outgoing.send_to_sibling(sibling, shard, message);
            }
        }
    }
}

fn is_silent(sibling: NodeId, context: &Context) -> bool {
    context.is_peer_silent(sibling, 2 * context.feed.timing.control_period)
}

fn get_round_trip(sibling: NodeId, context: &Context) -> Duration {
    let row = context.feed.config.find_node(sibling).map(|record| record.row);
    row.map_or(Duration::ZERO, |row| context.outgoing.round_trips.get_row_round_trip(row))
}

fn count_memory_bytes(parts: &[BatchPart]) -> usize {
    parts.iter().map(BatchPart::get_memory_bytes).sum()
}

fn reject_parts(parts: &[BatchPart], context: &mut Context) {
    let addresses = parts.iter().map(|part| part.address);
    context.outgoing.send_rejections(addresses, &Rejection::Unavailable);
}

//! The committed state as this node knows it, and the updates that show it to the node.
//!
//! The state only advances, and only within one history. A gap in the feed is repaired by the node
//! that revealed it, with the missing entries or with a snapshot.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use mergeledger_protocol::routes::Routes;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId};

use crate::context::Context;
use crate::marker::Marker;
use crate::message::{FeedContent, Message};
use crate::state::{Entry, LogPosition, State};
use crate::trailing_index::TrailingIndex;
use crate::{FeedUpdate, SequencerOutput};

pub(crate) struct Follower {
    /// What earlier processes of this node followed.
    boot_marker: Marker,
    state: Option<State>,
    /// The encoded entries that end at the state's position.
    recent_entries: VecDeque<Bytes>,
    trailing_index: TrailingIndex,
    /// A node that has reached a position beyond the state's.
    repair_source: Option<(NodeId, LogPosition)>,
    repair_timer: MonotonicTime,
    /// The position in the last repair request, and when it was first requested.
    first_request: Option<(Option<LogPosition>, MonotonicTime)>,
    has_registered: bool,
    has_logged_end: bool,
    /// The configuration version and the last block of the previous update.
    delivered: Option<(u64, usize, BlockNumber)>,
}

impl Follower {
    pub fn new(boot_marker: Marker) -> Self {
        Self {
            boot_marker,
            state: None,
            recent_entries: VecDeque::new(),
            trailing_index: TrailingIndex::default(),
            repair_source: None,
            repair_timer: MonotonicTime::default(),
            first_request: None,
            has_registered: false,
            has_logged_end: false,
            delivered: None,
        }
    }

    pub fn get_state(&self) -> Option<&State> {
        self.state.as_ref()
    }

    pub fn get_position(&self) -> Option<LogPosition> {
        self.state.as_ref().map(|state| state.position)
    }

    /// Returns whether the cluster has this process's registration, and so the history of its files.
    pub fn has_registered(&self) -> bool {
        self.has_registered
    }

    pub fn has_delivered_update(&self) -> bool {
        self.delivered.is_some()
    }

    /// Returns the configuration version and the last block of the previous update.
    pub fn get_delivered_state(&self) -> Option<(u64, BlockNumber)> {
        self.delivered.map(|(config_version, _, last_block)| (config_version, last_block))
    }

    /// Returns the newest committed position that this node is known to have followed.
    pub fn get_marker(&self) -> Marker {
        self.state.as_ref().map_or(self.boot_marker, |state| self.boot_marker.advance_to(state))
    }

    pub fn handle_content(&mut self, context: &mut Context, from: NodeId, content: FeedContent) {
        match content {
            FeedContent::Snapshot(state) => self.install_snapshot(context, &state),
            FeedContent::Entries { base, entries } => {
                self.apply_entries(context, base, &entries);
                if self.get_position() < Some(base) {
                    self.repair_source = Some((from, base));
                }
            }
        }
    }

    /// Applies those of the committed `entries` after `base` that continue the state.
    pub fn apply_entries(&mut self, context: &Context, base: LogPosition, entries: &[Bytes]) {
        let is_continuous = |state: &&mut State| {
            state.position.generation == base.generation && state.position.index >= base.index
        };
        let Some(state) = self.state.as_mut().filter(is_continuous) else { return };
        for bytes in entries.iter().skip((state.position.index - base.index) as usize) {
            let Ok(entry) = Entry::decode(bytes) else { break };
            state.apply_entry(&entry);
            self.recent_entries.push_back(bytes.clone());
        }
        let (index, min_count) = (state.position.index, context.limits.retained_entry_count as u64);
        self.trailing_index.record_index(context, index);
        let retained_count = index - self.trailing_index.get_window_base(index, min_count);
        let excess = self.recent_entries.len().saturating_sub(retained_count as usize);
        self.recent_entries.drain(..excess);
    }

    pub fn install_snapshot(&mut self, context: &mut Context, snapshot: &State) {
        if let Marker::Present { lineage, position } = self.get_marker() {
            if snapshot.lineage != Some(lineage) {
                return context.stop_process(
                    "the sequencer has another lineage than this node's data: the cluster was \
                     founded again"
                        .into(),
                );
            }
            if snapshot.ancestry.excludes_position(snapshot.get_generation_start(), position) {
                return stop_diverged_node(context, position);
            }
        }
        if self.get_position() < Some(snapshot.position) {
            self.state = Some(snapshot.clone());
            self.recent_entries.clear();
        }
    }

    /// Returns what brings a node from `position` to this node's state.
    pub fn create_content(&self, position: Option<LogPosition>) -> Option<FeedContent> {
        let state = self.state.as_ref()?;
        let find_entries = |base: LogPosition| {
            let missing_count = state.position.index.checked_sub(base.index)? as usize;
            let start = self.recent_entries.len().checked_sub(missing_count)?;
            let entries = self.recent_entries.range(start..).cloned().collect();
            Some(FeedContent::Entries { base, entries })
        };
        let base = position.filter(|base| base.generation == state.position.generation);
        Some(
            base.and_then(find_entries)
                .unwrap_or_else(|| FeedContent::Snapshot(Arc::new(state.clone()))),
        )
    }

    /// Emits an update only if `is_lineage_durable`, so that a node never stores ledger data
    /// without the marker that prevents a second founding. Nor does it emit one while the cluster may
    /// not own its lineage, so a restarted node then opens no replica.
    pub fn poll(
        &mut self,
        context: &mut Context,
        is_lineage_durable: bool,
        report_loss_time: Option<MonotonicTime>,
        routes: &Arc<Routes>,
    ) {
        let Some(state) = &self.state else { return };
        let node = context.node;
        if state.removed_nodes.contains(&node) {
            return stop_removed_node(context);
        }
        if state.find_registration(node, context.boot_nonce).is_none() {
            if self.has_registered {
                context.stop_process(format!("another process has registered as node {node}"));
            }
            return;
        }
        // An older state may come from a deposed leader, but one with this process's registration
        // follows everything that an earlier process saw committed.
        if let Some(position) = self.boot_marker.get_position().filter(|&it| it > state.position) {
            return stop_diverged_node(context, position);
        }
        self.has_registered = true;
        if let Some(end) = state.ownership.get_ledger_state().find_end()
            && !std::mem::replace(&mut self.has_logged_end, true)
        {
            tracing::error!("{end}");
        }
        let current = (state.config.version, state.lost_nodes.len(), state.last_block);
        let owns_lineage = state.ownership.get_ledger_state().owns_lineage();
        if is_lineage_durable && owns_lineage && self.delivered != Some(current) {
            let (.., delivered_block) = self.delivered.replace(current).unwrap_or_default();
            context.outputs.push(SequencerOutput::Update(FeedUpdate {
                config: state.config.clone(),
                archive: state.archive.clone(),
                routes: Arc::clone(routes),
                watermark: state.watermark,
                watermark_digests: Arc::clone(&state.watermark_digests),
                last_block: state.last_block,
                lost_nodes: state.lost_nodes.clone(),
                report_loss_time,
                next_cut: context.next_cut,
                idle_blocks: state.idle_blocks.list_blocks(),
                cut_positions: state.collect_cut_positions(node),
                cuts: state
                    .cuts
                    .iter()
                    .filter(|cut| cut.block > delivered_block)
                    .cloned()
                    .collect(),
            }));
        }
    }

    pub fn get_oldest_request_time(&self) -> Option<MonotonicTime> {
        self.first_request.map(|(_, time)| time)
    }

    /// Sends one request per revealed gap. If that has no effect, the next push reveals the gap again,
    /// and the request also goes to the `leader`, because a relay may have the same gap. A node with
    /// an empty disk may not know the leader's address.
    pub fn request_repair(&mut self, context: &mut Context, leader: Option<NodeId>) {
        let position = self.get_position();
        self.repair_source.take_if(|(_, source_position)| Some(*source_position) <= position);
        self.first_request.take_if(|(requested, _)| *requested != position);
        if let Some((source, _)) = self.repair_source
            && (self.first_request.is_none() || context.poll_deadline(self.repair_timer))
        {
            self.repair_source = None;
            self.repair_timer = context.now + context.limits.retry_interval / 4;
            let (_, first_time) = *self.first_request.get_or_insert((position, context.now));
            let is_repeated = context.now > first_time + context.get_request_offset();
            let leader = leader.filter(|&leader| is_repeated && leader != source);
            context.broadcast_message(
                leader.into_iter().chain([source]),
                &Message::FetchFeed(position),
            );
        }
    }
}

pub(crate) fn stop_removed_node(context: &mut Context) {
    context.stop_process(format!("node {} has been removed from the cluster", context.node));
}

fn stop_diverged_node(context: &mut Context, position: LogPosition) {
    context.stop_process(format!(
        "this node has followed the sequencer to log index {} of generation {}, which the cluster's \
         history does not include: this data directory is from a copy of the cluster that ran \
         separately, or a majority of the voters lost data; keep the directory, and start the node \
         on its own or an empty one",
        position.index, position.generation.round
    ));
}

//! The leader's decisions on when to cut, what a cut contains, and the watermark.
//!
//! The watermark travels on cut entries only. That cannot deadlock: any advance of the watermark
//! opens the cut window, and so permits the cut that carries it.

use std::{sync::Arc, time::Duration};

use mergeledger_protocol::config::{ClusterConfig, DEFAULT_BLOCK_INTERVAL};
use mergeledger_protocol::cut::{Cut, ReplicaReport, StreamId, StreamRange};
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::routes::Routes;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId};

use crate::consensus::MAX_CLOCK_DEVIATION;
use crate::context::Context;
use crate::reports::ReportTable;
use crate::state::{Entry, State};
use crate::watermark::find_agreed_block;

/// Lets the nodes' reports reach a new leader, whose first cut would otherwise be empty.
const FIRST_CUT_DELAY: Duration = Duration::from_millis(15);

/// With more blocks above the watermark, a short block interval stretches to `BACKLOG_CUT_INTERVAL`.
/// A block has a fixed cost of several round trips, so only fewer, larger blocks drain the backlog.
const MAX_UNSTRETCHED_BLOCK_COUNT: u64 = 4;
const BACKLOG_CUT_INTERVAL: Duration = DEFAULT_BLOCK_INTERVAL;

pub(crate) struct CutScheduler {
    last_cut_time: Option<MonotonicTime>,
    /// In the past while the cut window is closed.
    next_cut_time: MonotonicTime,
    /// When an early cut may next become due, unless a report arrives first.
    early_check_time: Option<MonotonicTime>,
    last_input: Option<InputBlock>,
}

/// A block with ranges.
struct InputBlock {
    block: BlockNumber,
    cut_time: MonotonicTime,
    /// When a majority was first known to have finished it.
    majority_time: Option<MonotonicTime>,
}

impl CutScheduler {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            last_cut_time: None,
            next_cut_time: now + FIRST_CUT_DELAY,
            early_check_time: None,
            last_input: None,
        }
    }

    pub fn handle_report(&mut self, now: MonotonicTime) {
        self.early_check_time = Some(now);
    }

    pub fn get_time_to_next_cut(&self, now: MonotonicTime) -> Duration {
        self.next_cut_time - now
    }

    pub fn poll_cut(
        &mut self,
        context: &mut Context,
        state: &State,
        reports: &ReportTable,
        routes: &Routes,
        unix_micros: u64,
    ) -> Option<Entry> {
        if !context.poll_deadline(self.next_cut_time)
            && !self.poll_early_cut(context, state, reports, routes)
        {
            return None;
        }
        let block_interval = state.config.block_interval;
        let block = state.last_block + 1;
        let (watermark, digests) = compute_watermark(state, reports);
        if block > watermark + context.limits.get_cut_window(block_interval) {
            return None;
        }
        self.next_cut_time = context.now + compute_cut_delay(context.unix_micros, &state.config);
        context.poll_deadline(self.next_cut_time);
        let is_stretched = block_interval < BACKLOG_CUT_INTERVAL
            && block > watermark + MAX_UNSTRETCHED_BLOCK_COUNT;
        if is_stretched
            && self.last_cut_time.is_some_and(|time| context.now - time < BACKLOG_CUT_INTERVAL)
        {
            return None;
        }
        // Strictly later, so that times order a hold and the update that starts a period cap.
        let mut timestamp_micros = unix_micros.max(state.last_timestamp_micros + 1);
        if state.config.requires_new_window(block) {
            let window = state.config.get_window(state.last_timestamp_micros) + 1;
            timestamp_micros = timestamp_micros.max(window * block_interval.as_micros() as u64);
            // The cut waits for its window, unless block time is ahead already.
            let max_micros = unix_micros.saturating_add(MAX_CLOCK_DEVIATION.as_micros() as u64);
            if (state.last_timestamp_micros..timestamp_micros).contains(&max_micros) {
                return None;
            }
        }
        self.last_cut_time = Some(context.now);
        let cut = Cut { block, timestamp_micros, ranges: collect_ranges(state, reports) };
        if !cut.ranges.is_empty() {
            self.last_input =
                Some(InputBlock { block, cut_time: context.now, majority_time: None });
        }
        Some(Entry::Cut { cut: Arc::new(cut), watermark, digests: digests.into() })
    }

    fn poll_early_cut(
        &mut self,
        context: &mut Context,
        state: &State,
        reports: &ReportTable,
        routes: &Routes,
    ) -> bool {
        if self.early_check_time.is_none_or(|time| !context.poll_deadline(time)) {
            return false;
        }
        self.early_check_time = self.find_early_cut_time(context, state, reports, routes);
        self.early_check_time.take_if(|time| context.poll_deadline(*time)).is_some()
    }

    /// An early cut has input, and follows the end of the last block with input on a majority. It waits
    /// as long again for the other executors, which could otherwise never catch up: they too pay
    /// each block's fixed cost.
    fn find_early_cut_time(
        &mut self,
        context: &Context,
        state: &State,
        reports: &ReportTable,
        routes: &Routes,
    ) -> Option<MonotonicTime> {
        let min_interval = state.config.find_early_cut_interval()?;
        let mut cut_time = self.last_cut_time? + min_interval;
        let (watermark, _) = compute_watermark(state, reports);
        if state.cuts.iter().any(|cut| cut.block > watermark && !cut.ranges.is_empty()) {
            return None;
        }
        if let Some(input) = &mut self.last_input {
            let majority_time = *input.majority_time.get_or_insert(context.now);
            let is_awaited = |(node, report): (NodeId, &ReplicaReport)| {
                report.durable_block < input.block
                    && !routes.is_substituted(node)
                    && !reports.is_overdue(context, node)
            };
            if iter_votes(state, reports).any(is_awaited) {
                cut_time = cut_time.max(majority_time + (majority_time - input.cut_time));
            }
        }
        let is_permitted = !state.config.requires_new_window(state.last_block + 1);
        (is_permitted && !collect_ranges(state, reports).is_empty()).then_some(cut_time)
    }
}

/// Cuts fall on multiples of the interval in Unix time, so their phase survives late polls, stalls
/// and leader changes. The delay is measured on the monotonic clock, and is between 0.25 and 1.25
/// intervals whatever the wall clock does. With early cuts, it is at least `min_block_interval`.
fn compute_cut_delay(unix_micros: u64, config: &ClusterConfig) -> Duration {
    let block_interval = config.block_interval;
    let min_delay = config.find_early_cut_interval().unwrap_or_default().max(block_interval / 4);
    let interval_micros = (block_interval.as_micros() as u64).max(1);
    let delay = Duration::from_micros(interval_micros - unix_micros % interval_micros);
    if delay < min_delay { delay + block_interval } else { delay }
}

/// Yields each voting replica's node and report.
fn iter_votes<'a>(
    state: &'a State,
    reports: &'a ReportTable,
) -> impl Iterator<Item = (NodeId, &'a ReplicaReport)> {
    reports
        .iter_replica_reports(state)
        .filter(|(node, report)| state.config.get_placement(report.shard).replicas.contains(node))
}

/// Returns no digests if the watermark does not rise.
fn compute_watermark(state: &State, reports: &ReportTable) -> (BlockNumber, Vec<ShardDigest>) {
    let mut votes = vec![Vec::new(); state.config.shards.len()];
    for (_, report) in iter_votes(state, reports) {
        votes[report.shard.to_index()].push(report);
    }
    let blocks = (state.watermark.0 + 1..=state.last_block.0).map(BlockNumber);
    find_agreed_block(blocks, &votes, state.config.get_quorum_size())
        .unwrap_or((state.watermark, Vec::new()))
}

fn collect_ranges(state: &State, reports: &ReportTable) -> Vec<StreamRange> {
    if !state.ownership.accepts_operations() {
        return Vec::new();
    }
    let mut ranges: Vec<_> = iter_votes(state, reports)
        .filter_map(|(writer, report)| {
            let stream = StreamId { shard: report.shard, epoch: report.epoch, writer };
            let cut_position = state.get_stream_position(stream);
            (report.certified_position > cut_position).then(|| StreamRange {
                stream,
                first_position: cut_position + 1,
                last_position: report.certified_position,
                last_hash: report.certified_hash,
            })
        })
        .collect();
    ranges.sort_by_key(|range| range.stream);
    ranges.dedup_by_key(|range| range.stream);
    ranges
}

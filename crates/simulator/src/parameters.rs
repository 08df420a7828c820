//! The topology, limits and hardware speeds of a simulated cluster.

use std::num::NonZeroUsize;
use std::time::Duration;

use mergeledger_node::{ArchiveLimits, NodeLimits, ScrubLimits};
use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_protocol::early_cuts::SHORTEST_BLOCK_INTERVAL;
use mergeledger_protocol::flow::PLAIN_PAYMENT_COST;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_storage::HistoryOptions;
use mergeledger_types::{BlockNumber, ClusterId, NodeId, ShardCount};

use crate::random::Random;

#[derive(Clone, Debug)]
pub struct ClusterParameters {
    pub genesis: ClusterConfig,
    pub limits: NodeLimits,
    /// One way, for a frame that no fault delays.
    pub max_latency: Duration,
    /// The scale of a healthy machine's job durations.
    pub max_job_micros: u64,
    /// Whether nodes are added and removed during the run.
    pub may_move_replicas: bool,
    /// Whether timeouts and admission limits are the product's, so that latency targets apply.
    pub has_product_timing: bool,
    pub has_archive: bool,
    /// During the faults of a random run. See [`ArchiveAction::SetLossRate`](crate::ArchiveAction).
    pub archive_loss_rate: f64,
}

impl ClusterParameters {
    /// Assigns the nodes, numbered from 1, to the rows in turn. The size limits are drawn from `seed`.
    pub fn new(node_count: u32, row_count: u8, shard_count: u16, seed: u64) -> Self {
        let nodes = assign_nodes_to_rows(node_count, row_count);
        let block_interval = Duration::from_millis(200);
        Self {
            genesis: ClusterConfig::new(
                ClusterId(1),
                nodes,
                row_count,
                ShardCount(shard_count),
                block_interval,
            ),
            limits: draw_limits(&mut Random::new(seed)),
            max_latency: Duration::from_millis(1),
            max_job_micros: 1000,
            may_move_replicas: false,
            has_product_timing: true,
            has_archive: false,
            archive_loss_rate: 0.0,
        }
    }

    /// Makes nodes delete their history early, and the archive lose objects often.
    pub fn maximize_archive_loss(&mut self) {
        (self.has_archive, self.archive_loss_rate) = (true, 0.3);
        let NodeLimits { archive, history, .. } = &mut self.limits;
        archive.interval /= 2;
        archive.local_history_bytes.get_or_insert(archive.object_bytes / 8);
        history.segment_bytes = history.segment_bytes.min(archive.object_bytes / 2);
    }

    /// Makes every node act as a release whose newest rules are `version`, until an upgrade.
    pub fn set_rules_version(&mut self, version: RulesVersion) {
        (self.genesis.rules[0].version, self.limits.sequencer.max_rules_version) =
            (version, version);
    }

    /// Sets `min_block_interval` from the first block on.
    pub fn set_min_block_interval(&mut self, interval: Duration) {
        self.genesis.min_block_intervals.clear();
        self.genesis.set_min_block_interval(interval, BlockNumber(0));
        if self.has_product_timing {
            self.genesis.id_window_block_count = None;
        }
    }

    /// Small clusters are the most frequent, because they run faster and make faults collide.
    pub(crate) fn draw(random: &mut Random) -> Self {
        let row_count = random.choose_weighted(&[(1, 2), (3, 15), (5, 3)]);
        let max_node_count = random.choose_weighted(&[(0, 8), (6, 8), (9, 3), (16, 1)]);
        let node_count =
            random.draw_integer(row_count.into()..=max_node_count.max(row_count.into()));
        let mut nodes = assign_nodes_to_rows(node_count as u32, row_count);
        for node in nodes.iter_mut().skip(row_count.into()) {
            node.accepts_replicas = random.draw_bool(0.93);
        }
        let (shard_count, block_interval) = draw_shard_count_and_interval(random);
        let (mut limits, may_move_replicas) = (draw_limits(random), random.draw_bool(0.3));
        if random.draw_bool(0.5) {
            limits.sequencer.voter_replacement_timeout = random.draw_millis(1000..=5000);
        }
        let has_product_timing = random.draw_bool(0.6);
        if !has_product_timing {
            distort_timing(&mut limits, block_interval, random);
        }
        if may_move_replicas && random.draw_bool(0.5) {
            limits.sequencer.rereplication_timeout = random.draw_millis(1000..=5000);
        }
        let mut genesis =
            ClusterConfig::new(ClusterId(1), nodes, row_count, shard_count, block_interval);
        genesis.id_window_block_count = Some(2 * limits.sequencer.get_cut_window(block_interval));
        if random.draw_bool(0.15) {
            genesis.rules[0].version = RulesVersion::FIRST;
        } else if random.clone().draw_integer(0..=999).is_multiple_of(6) {
            // Drawn from a clone, so that the other parameters of recorded seeds stay the same.
            genesis.rules[0].version = RulesVersion::NETTING;
        }
        limits.sequencer.max_rules_version = genesis.rules[0].version;
        Self {
            genesis,
            max_latency: random.draw_micros(200..=8000),
            max_job_micros: random.draw_log_uniform(100..=5000),
            may_move_replicas,
            has_product_timing,
            has_archive: draw_archive_limits(&mut limits, random),
            archive_loss_rate: 0.05,
            limits,
        }
    }
}

/// A run's cost is proportional to its shard count and its block rate, so high values of either are
/// rare, and never combined.
fn draw_shard_count_and_interval(random: &mut Random) -> (ShardCount, Duration) {
    let (shard_counts, interval_millis) = random.choose_weighted(&[
        ((1..=12, 200..=200), 710),
        ((1..=12, 100..=200), 150),
        ((1..=12, 50..=100), 40),
        ((1..=12, 200..=10_000), 70),
        ((1..=12, 10_000..=10_000), 12),
        ((1..=3, 5..=50), 8),
        ((1..=3, 5..=5), 2),
        ((13..=120, 200..=10_000), 5),
        ((120..=120, 200..=200), 3),
    ]);
    let shard_count = ShardCount(random.draw_log_uniform(shard_counts) as u16);
    (shard_count, Duration::from_millis(random.draw_log_uniform(interval_millis)))
}

/// Returns a `min_block_interval` that permits early cuts, unless `block_interval` is the shortest.
/// A run's cost grows with its block rate, so most values give a window only a few blocks.
pub(crate) fn draw_min_block_interval(block_interval: Duration, random: &mut Random) -> Duration {
    let max_divisor = random.choose_weighted(&[(4, 17), (10, 2), (50, 1)]);
    let divisor = random.draw_integer(max_divisor / 2..=max_divisor) as u32;
    (block_interval / divisor).max(SHORTEST_BLOCK_INTERVAL)
}

pub(crate) fn create_node_record(id: NodeId, row: u8) -> NodeRecord {
    NodeRecord { id, row, address: format!("node-{id}.invalid:1"), accepts_replicas: true }
}

fn assign_nodes_to_rows(node_count: u32, row_count: u8) -> Vec<NodeRecord> {
    let rows = (0..row_count).cycle();
    (1..=node_count).zip(rows).map(|(id, row)| create_node_record(NodeId(id), row)).collect()
}

/// Shrinks sizes, so that checkpoints, log recycling, history flushes and snapshot transfers happen
/// constantly. Timeouts stay the product's, so that latency under faults is the product's too.
fn draw_limits(random: &mut Random) -> NodeLimits {
    let mut limits = NodeLimits {
        history: HistoryOptions {
            recent_file_bytes: random.choose_item(&[0, 0, 128 << 10]),
            flush_operation_count: random.draw_log_uniform(2..=256) as usize,
            cache_bytes: random.choose_item(&[0, 2048, 1 << 20]),
            recent_block_count: random.choose_item(&[0, 1, 8]),
            index_partition_entry_count: random.draw_log_uniform(2..=256) as usize,
            snapshot_chunk_bytes: random.draw_log_uniform(512..=1 << 16) as usize,
            ..HistoryOptions::default()
        },
        // A job's duration does not depend on its task count.
        worker_count: NonZeroUsize::new(128).expect("128 is not zero"),
        early_flush_bytes: random.draw_log_uniform(16..=4096) as usize,
        disk_reserve_bytes: random.choose_item(&[0, 16 << 10, 128 << 10]),
        catch_up_bytes: random.draw_log_uniform(2048..=1 << 17) as usize,
        max_snapshot_transfer_count: random.draw_count(1..=4),
        log_segment_bytes: 4096 * random.draw_log_uniform(1..=32),
        checkpoint_log_bytes: random.draw_log_uniform(256..=1 << 16),
        max_checkpoint_interval: random.draw_millis(500..=30_000),
        retained_log_bytes: random.choose_item(&[0, 0, 16 << 10, 128 << 10, 1 << 30]),
        page_size: random.draw_log_uniform(2..=256) as usize,
        ..NodeLimits::default()
    };
    limits.history.index_memory_bytes = limits.history.cache_bytes as u64 * 8;
    limits.history.index_merge_run_count = 1 + limits.max_snapshot_transfer_count;
    limits.history.segment_bytes = limits.log_segment_bytes;
    let sequencer = &mut limits.sequencer;
    sequencer.retained_entry_count = random.draw_log_uniform(2..=64) as usize;
    sequencer.retained_entry_duration =
        sequencer.retained_entry_duration * sequencer.retained_entry_count as u32 / 64;
    sequencer.snapshot_entry_count = random.draw_log_uniform(4..=512) as usize;
    sequencer.log_segment_bytes = 4096 * random.draw_log_uniform(1..=16);
    sequencer.max_direct_node_count = random.choose_item(&[3, 24, 24, 24]);
    sequencer.max_move_count_per_node = random.draw_count(1..=4);
    (limits.frame_cost_bytes, limits.hop_cost_bytes) =
        (random.choose_item(&[0, 0, 48, 1 << 20]), random.choose_item(&[0, 32]));
    limits.scrub = ScrubLimits {
        step_bytes: random.draw_log_uniform(2048..=1 << 16),
        step_interval: random.draw_millis(20..=500),
        pass_interval: random.draw_millis(500..=10_000),
        ..limits.scrub
    };
    limits.leased_log_bytes = random.choose_item(&[64 << 10, 4 << 30]);
    limits
}

/// Returns whether the cluster has an archive.
fn draw_archive_limits(limits: &mut NodeLimits, random: &mut Random) -> bool {
    limits.archive = ArchiveLimits {
        interval: random.draw_millis(200..=2000),
        object_bytes: random.draw_log_uniform(1024..=1 << 16),
        takeover_timeout: random.draw_millis(50..=2000),
        local_history_bytes: None,
    };
    let has_archive = random.draw_bool(0.35);
    if has_archive && random.draw_bool(0.75) {
        limits.archive.local_history_bytes = Some(random.draw_log_uniform(1..=1 << 17));
        limits.history.segment_bytes = random.draw_log_uniform(1..=1 << 15);
        limits.history.catalog_file_entry_count = random.draw_log_uniform(1..=16) as usize;
    }
    has_archive
}

/// Makes queues overflow and timeouts fire on a healthy cluster. That may cost time, but nothing else.
fn distort_timing(limits: &mut NodeLimits, block_interval: Duration, random: &mut Random) {
    let interval_factor = (block_interval.as_millis() as usize / 200).max(1);
    limits.max_cut_bytes = random.draw_log_uniform(128..=1 << 16) as usize * interval_factor;
    limits.sequencer.initial_admission_limit =
        5 * PLAIN_PAYMENT_COST * random.draw_log_uniform(16..=4096);
    limits.max_log_queue_bytes = random.draw_log_uniform(2048..=1 << 18) as usize;
    limits.max_history_backlog_bytes = limits.max_log_queue_bytes;
    limits.max_query_key_count = random.draw_log_uniform(8..=1 << 15) as usize;
    limits.retransmit_timeout = random.draw_millis(20..=300);
    limits.bypass_timeout = random.draw_millis(5..=300);
    limits.fetch_timeout = random.draw_millis(100..=1000);
    limits.max_execution_lag = random.draw_millis(50..=2000);
    limits.sequencer.min_cut_window_block_count = random.draw_integer(4..=8);
    limits.sequencer.cut_window_duration = random.draw_millis(400..=1600);
    limits.sequencer.request_spread_per_node = random.draw_millis(2..=50);
    limits.sequencer.max_fan_out_count = random.draw_log_uniform(1..=64) as usize;
}

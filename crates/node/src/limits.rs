//! Every bound and timeout of a node. The defaults are the product; the simulator shrinks them.

use std::num::NonZeroUsize;
use std::time::Duration;

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_sequencer::SequencerLimits;
use mergeledger_storage::HistoryOptions;

use crate::ScrubLimits;

/// A task that failed on a full disk or on a corrupt file is repeated after this.
pub(crate) const STORAGE_RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct NodeLimits {
    pub sequencer: SequencerLimits,
    pub history: HistoryOptions,
    pub scrub: ScrubLimits,
    pub archive: ArchiveLimits,
    /// Account tables beyond this size take their memory from the history index.
    pub reserved_account_table_bytes: u64,

    /// The tasks of one compute job that the driver runs in parallel.
    pub worker_count: NonZeroUsize,
    /// The longest time between two polls, and so the resolution of all timeouts.
    pub tick_interval: Duration,
    /// Accepted batches are replicated before the submit deadline once they reach this size.
    pub early_flush_bytes: usize,
    /// A cut takes at most this much of one stream, plus one entry. The rest waits for later cuts.
    pub max_cut_bytes: usize,
    /// A connection with this many IDs that wait for a replica's disk gets `Overloaded`.
    pub max_cold_id_count: usize,
    /// The memory of all operations that wait for the disk, and also of all that wait for the archive.
    pub max_cold_queue_bytes: usize,
    /// Below this much free disk space, the node takes no new operations.
    pub disk_reserve_bytes: u64,

    /// An uncertified entry is sent again, and a missing one asked of another sibling, after this.
    pub retransmit_timeout: Duration,
    /// A source shard is bypassed when its message is this late.
    pub bypass_timeout: Duration,
    /// A request for blocks or a snapshot chunk goes to another sibling after this.
    pub fetch_timeout: Duration,
    /// A replica further behind the watermark than this copies effects instead of executing.
    pub max_execution_lag: Duration,
    /// Bytes of blocks that the whole node requests or replays at once.
    pub catch_up_bytes: usize,
    /// Further replicas wait for their turn to receive a snapshot.
    pub max_snapshot_transfer_count: usize,

    /// Sending and receiving a frame takes as much CPU time as this many more bytes in one do.
    pub frame_cost_bytes: usize,
    /// The bytes that one core sends and receives in the time that a hop through a relay takes.
    pub hop_cost_bytes: usize,

    pub log_segment_bytes: u64,
    /// Records waiting for the disk. Above this, the node stops taking entries and executing.
    pub max_log_queue_bytes: usize,
    /// History that is due for a flush, over all replicas. At this size, the node starts no block.
    pub max_history_backlog_bytes: usize,
    /// Every shard is checkpointed each time the log grows by this much, or by three times the
    /// size of the checkpoints if that is more.
    pub checkpoint_log_bytes: u64,
    /// Every shard is checkpointed at least this often, which bounds an idle node's log.
    pub max_checkpoint_interval: Duration,
    /// Checkpointed log is kept up to this total size, so that a sibling can catch up from it.
    pub retained_log_bytes: u64,
    /// Replaces `retained_log_bytes` for the blocks that a sibling is about to copy.
    pub leased_log_bytes: u64,
    /// Like `retained_log_bytes`, for the memory of the log's index: about 210 bytes per record,
    /// however small it is. The record limits of segments, checkpoints and leases derive from it.
    pub retained_log_record_count: u64,

    /// Keys of one replica's waiting queries. Above this, a query gets `Overloaded`.
    pub max_query_key_count: usize,
    /// A query whose block does not come within this time gets `Unavailable`.
    pub query_timeout: Duration,
    /// Accounts per scan page, and operations per export page.
    pub page_size: usize,
    /// A pin ends when its block is this old, which bounds the memory of before-images.
    pub max_pin_block_count: u64,
    /// Applies instead, if that many blocks take less time.
    pub max_pin_duration: Duration,
}

impl NodeLimits {
    pub(crate) fn compute_index_memory_bytes(&self, account_table_bytes: u64) -> u64 {
        /// Without its fences in memory, the index needs several reads per ID.
        const MIN_MEMORY_DIVISOR: u64 = 8;
        let max_bytes = self.history.index_memory_bytes;
        let excess_bytes = account_table_bytes.saturating_sub(self.reserved_account_table_bytes);
        max_bytes.saturating_sub(excess_bytes).max(max_bytes / MIN_MEMORY_DIVISOR)
    }

    /// A node's traffic grows with its cores, and so does what a sibling misses during a pause.
    pub fn set_worker_count(&mut self, worker_count: NonZeroUsize) {
        let (defaults, factor) = (Self::default(), worker_count.get().div_ceil(3).min(3));
        self.worker_count = worker_count;
        self.sequencer.set_core_count(worker_count);
        // The first block of an overload has twice this rate, and must fault in its buffers.
        self.sequencer.initial_admission_limit =
            defaults.sequencer.initial_admission_limit / 2 * worker_count.get().min(2) as u64;
        self.catch_up_bytes = defaults.catch_up_bytes * factor;
        self.max_history_backlog_bytes = defaults.max_history_backlog_bytes * factor;
        self.retained_log_bytes = defaults.retained_log_bytes * factor as u64;
    }

    /// Turns local deletion on. It removes whole segments, so it needs several per replica.
    pub fn limit_local_history(&mut self, byte_limit: u64, config: &ClusterConfig) {
        const MIN_SEGMENT_COUNT: u64 = 4;
        let segment_bytes =
            byte_limit / config.count_replicas_per_node() as u64 / MIN_SEGMENT_COUNT;
        self.history.segment_bytes = self.history.segment_bytes.min(segment_bytes);
        self.archive.local_history_bytes = Some(byte_limit);
    }
}

impl Default for NodeLimits {
    fn default() -> Self {
        Self {
            sequencer: SequencerLimits::default(),
            history: HistoryOptions::default(),
            scrub: ScrubLimits::default(),
            archive: ArchiveLimits::default(),
            reserved_account_table_bytes: u64::MAX,
            worker_count: NonZeroUsize::MIN,
            tick_interval: Duration::from_millis(20),
            early_flush_bytes: 384 << 10,
            max_cut_bytes: 16 << 20,
            max_cold_id_count: 1 << 12,
            max_cold_queue_bytes: 128 << 20,
            disk_reserve_bytes: 512 << 20,
            retransmit_timeout: Duration::from_millis(120),
            bypass_timeout: Duration::from_millis(90),
            fetch_timeout: Duration::from_secs(1),
            max_execution_lag: Duration::from_millis(600),
            catch_up_bytes: 8 << 20,
            max_snapshot_transfer_count: 16,
            frame_cost_bytes: 30 << 10,
            hop_cost_bytes: 360 << 10,
            log_segment_bytes: 64 << 20,
            max_log_queue_bytes: 256 << 20,
            max_history_backlog_bytes: 256 << 20,
            checkpoint_log_bytes: 512 << 20,
            max_checkpoint_interval: Duration::from_secs(600),
            retained_log_bytes: 1 << 30,
            leased_log_bytes: 4 << 30,
            retained_log_record_count: 1 << 20,
            max_query_key_count: 1 << 17,
            query_timeout: Duration::from_secs(1),
            page_size: 1 << 14,
            max_pin_block_count: 1500,
            max_pin_duration: Duration::from_secs(300),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ArchiveLimits {
    /// Each shard archives its new blocks this often.
    pub interval: Duration,
    /// An object ends with the block that reaches this size.
    pub object_bytes: u64,
    /// The next replica takes over a step that has had no effect for this long.
    pub takeover_timeout: Duration,
    /// Above this size of the node's segments, the oldest archived ones are deleted. Off by default,
    /// because the archive then holds the only copy. It bounds the disk, and the time to replace a
    /// node. See `journal/archive.md`.
    pub local_history_bytes: Option<u64>,
}

impl Default for ArchiveLimits {
    fn default() -> Self {
        Self {
            interval: Duration::from_secs(10),
            object_bytes: 32 << 20,
            takeover_timeout: Duration::from_secs(5),
            local_history_bytes: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn account_tables_beyond_their_reserve_reduce_the_index_memory() {
        assert_eq!(NodeLimits::default().compute_index_memory_bytes(1 << 40), 512 << 20);
        let limits = NodeLimits { reserved_account_table_bytes: 100 << 20, ..Default::default() };
        let compute_mib = |mib: u64| limits.compute_index_memory_bytes(mib << 20) >> 20;
        assert_eq!([100, 300, 4000].map(compute_mib), [512, 312, 64]);
    }
}

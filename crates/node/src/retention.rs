//! Decides when shards are checkpointed and when log segments are recycled.
//!
//! Shards take turns, one checkpoint per equal share of log growth, so the cost is spread evenly
//! and no block pays for more than one shard's checkpoint.

use std::time::Duration;

use mergeledger_types::{BlockNumber, MonotonicTime};

use crate::context::Context;
use crate::log::LogSize;
use crate::replica::Replica;
use crate::replica_set::ReplicaSet;

/// Keeps the bytes of checkpoints below this fraction of the log's bytes.
const LOG_BYTES_PER_CHECKPOINT_BYTE: u64 = 3;
/// Keeps the bytes of checkpoints below this many per log record.
const CHECKPOINT_BYTES_PER_RECORD: u64 = 1024;
/// A lease retains up to this multiple of `retained_log_record_count`.
const LEASED_RECORD_FACTOR: u64 = 4;
/// Recycling runs on the event loop, so one pass ends with the segment that reaches this count.
const MAX_RECYCLED_RECORD_COUNT: u64 = 1 << 17;
/// Finding the oldest needed segment visits every replica, so it is repeated only this often.
const RECYCLING_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The log of a halted node does not grow, and only checkpoints let it be recycled.
const FULL_DISK_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Retention {
    /// The log's written bytes that earlier checkpoints have accounted for.
    accounted_bytes: u64,
    accounted_record_count: u64,
    checkpoint_time: MonotonicTime,
    recycling_time: MonotonicTime,
    /// The count of checkpoints at the last search for recyclable segments.
    seen_checkpoint_count: u64,
    /// The active segment at the start of the last two periods of `max_checkpoint_interval`.
    period_segments: [u64; 2],
    period_start_time: MonotonicTime,
    /// The last cut at this process's registration. No record of an earlier process is of a later block.
    start_block: Option<BlockNumber>,
}

impl Retention {
    pub fn new(now: MonotonicTime) -> Self {
        Self { checkpoint_time: now, period_start_time: now, ..Self::default() }
    }

    pub fn schedule_checkpoint(&mut self, replicas: &mut ReplicaSet, context: &Context) {
        let replica_count = replicas.iter().len().max(1) as u32;
        let checkpoint_bytes: u64 = replicas.iter().map(Replica::get_checkpoint_bytes).sum();
        let cycle_bytes = context
            .limits
            .checkpoint_log_bytes
            .max(checkpoint_bytes * LOG_BYTES_PER_CHECKPOINT_BYTE);
        let cycle_record_count = (context.limits.retained_log_record_count / 2)
            .max(checkpoint_bytes / CHECKPOINT_BYTES_PER_RECORD);
        let log = &context.log;
        let growth_counters = [
            (&mut self.accounted_bytes, log.get_written_bytes(), cycle_bytes),
            (&mut self.accounted_record_count, log.get_written_record_count(), cycle_record_count),
        ];
        let compute_turn_size = |cycle_size: u64| cycle_size / u64::from(replica_count);
        let mut cycle_time = context.limits.max_checkpoint_interval;
        if context.is_within_disk_reserve() {
            cycle_time = cycle_time.min(FULL_DISK_CHECKPOINT_INTERVAL);
        }
        let has_grown = growth_counters.iter().any(|(accounted, written, cycle_size)| {
            written - **accounted >= compute_turn_size(*cycle_size)
        });
        if !has_grown && !context.has_elapsed(self.checkpoint_time, cycle_time / replica_count) {
            return;
        }
        for (accounted, written, cycle_size) in growth_counters {
            *accounted = (*accounted + compute_turn_size(cycle_size))
                .clamp(written.saturating_sub(cycle_size), written);
        }
        self.checkpoint_time = context.now;
        let candidates = replicas
            .iter_mut()
            .filter_map(|replica| Some((replica.get_replaceable_checkpoint_block()?, replica)));
        if let Some((_, replica)) = candidates.min_by_key(|(block, _)| *block) {
            replica.request_checkpoint();
        }
    }

    /// Removes the segments that checkpoints cover and that are not kept for siblings.
    pub fn recycle_segments(&mut self, replicas: &mut ReplicaSet, context: &mut Context) {
        // No replica's index has a missed record, so nothing else would keep its segment.
        let start_block = *self.start_block.get_or_insert(context.feed.last_block);
        let is_behind = |it: &Replica| it.is_active() && it.get_finished_block() < start_block;
        context.log.has_missed_records =
            context.log.has_missed_records && replicas.iter().any(is_behind);
        if context.log.has_missed_records {
            return;
        }
        let Some(&oldest_segment) = context.log.get_segments().keys().next() else { return };
        let first_kept_segment = self.find_first_kept_segment(context);
        let checkpoint_count = context.counters.checkpoint_count;
        if first_kept_segment <= oldest_segment
            || (checkpoint_count == self.seen_checkpoint_count
                && !context.has_elapsed(self.recycling_time, RECYCLING_RETRY_INTERVAL))
        {
            return;
        }
        (self.seen_checkpoint_count, self.recycling_time) = (checkpoint_count, context.now);
        let first_kept_segment = first_kept_segment
            .min(find_first_leased_segment(replicas, context))
            .min(find_pass_end(context));
        let needed_segments = replicas.iter().filter_map(Replica::find_oldest_needed_segment);
        let segment = needed_segments.fold(first_kept_segment, u64::min);
        if segment > oldest_segment {
            replicas.iter_mut().for_each(|replica| replica.remove_segments_before(segment));
            context.log.remove_segments_before(segment);
        }
        // A failed writer's last entries are neither cut nor closed until its shard's epoch changes.
        // If no node can replace the writer, they would keep every later segment until it returns.
        if segment < first_kept_segment && !context.log.is_blocked() {
            replicas.iter().for_each(|replica| replica.relog_pending_entries(segment, context));
        }
    }

    /// Returns the oldest segment that is recent enough to keep even if checkpoints cover it.
    fn find_first_kept_segment(&mut self, context: &Context) -> u64 {
        let limits = &context.limits;
        if context.has_elapsed(self.period_start_time, limits.max_checkpoint_interval) {
            self.period_segments = [self.period_segments[1], get_active_segment(context)];
            self.period_start_time = context.now;
        }
        let limit = LogSize {
            byte_count: limits.retained_log_bytes,
            record_count: limits.retained_log_record_count,
        };
        find_first_segment_within(limit, context).max(self.period_segments[0])
    }
}

/// After an upgrade from rules version 1, or a loss of history, a restore needs a checkpoint of every
/// shard from `start_block` on. So these are written at once.
pub(crate) fn request_backup_checkpoint(replicas: &mut ReplicaSet, start_block: BlockNumber) {
    let is_outdated = |replica: &&mut Replica| {
        replica.get_finished_block() >= start_block
            && replica.get_replaceable_checkpoint_block().is_some_and(|block| block < start_block)
    };
    if let Some(replica) = replicas.iter_mut().find(is_outdated) {
        replica.request_checkpoint();
    }
}

fn find_first_leased_segment(replicas: &ReplicaSet, context: &Context) -> u64 {
    let segments =
        replicas.iter().filter_map(|replica| replica.find_oldest_leased_segment(context.now));
    let oldest_segment = segments.fold(get_active_segment(context), u64::min);
    let limit = LogSize {
        byte_count: context.limits.leased_log_bytes,
        record_count: context.limits.retained_log_record_count * LEASED_RECORD_FACTOR,
    };
    oldest_segment.max(find_first_segment_within(limit, context))
}

/// Returns the first segment that `MAX_RECYCLED_RECORD_COUNT` defers to a later pass.
fn find_pass_end(context: &Context) -> u64 {
    let mut record_count = 0;
    let last_segment = context.log.get_segments().iter().find(|(_, size)| {
        record_count += size.record_count;
        record_count >= MAX_RECYCLED_RECORD_COUNT
    });
    last_segment.map_or(u64::MAX, |(segment, _)| segment + 1)
}

/// Returns the start of the longest suffix of the log below `limit`, which is 0 on a nearly full
/// disk. The suffix always includes the active segment.
fn find_first_segment_within(limit: LogSize, context: &Context) -> u64 {
    let is_disk_low = context.log.get_disk_free_bytes() < 2 * context.limits.disk_reserve_bytes;
    let mut remaining = if is_disk_low { LogSize::default() } else { limit };
    let segments = context.log.get_segments().iter().rev().take_while(|(_, size)| {
        remaining.byte_count = remaining.byte_count.saturating_sub(size.byte_count);
        remaining.record_count = remaining.record_count.saturating_sub(size.record_count);
        remaining.byte_count > 0 && remaining.record_count > 0
    });
    segments.last().map_or(get_active_segment(context), |(&segment, _)| segment)
}

fn get_active_segment(context: &Context) -> u64 {
    context.log.get_segments().last_key_value().map_or(0, |(&segment, _)| segment)
}

//! Decides when shards are checkpointed and when log segments are recycled.
//!
//! Shards take turns, one checkpoint per equal share of log growth, so the cost is spread evenly
//! and no block pays for more than one shard's checkpoint.

use std::time::Duration;

use mergeledger_types::{BlockNumber, MonotonicTime};

use crate::context::Context;
use crate::replica::Replica;
use crate::replica_set::ReplicaSet;

/// Keeps the bytes of checkpoints below this fraction of the log's bytes.
const LOG_BYTES_PER_CHECKPOINT_BYTE: u64 = 3;
/// Finding the oldest needed segment scans the log's index, so it is repeated only this often.
const RECYCLING_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The log of a halted node does not grow, and only checkpoints let it be recycled.
const FULL_DISK_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Retention {
    /// The log's written bytes that earlier checkpoints have accounted for.
    accounted_bytes: u64,
    checkpoint_time: MonotonicTime,
    recycling_time: MonotonicTime,
    /// The count of checkpoints at the last search for recyclable segments.
    seen_checkpoint_count: u64,
    /// The active segment at the start of the last two periods of `max_checkpoint_interval`.
    period_segments: [u64; 2],
    period_start_time: MonotonicTime,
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
        let turn_bytes = cycle_bytes / u64::from(replica_count);
        let written_bytes = context.log.get_written_bytes();
        let mut cycle_time = context.limits.max_checkpoint_interval;
        if context.is_within_disk_reserve() {
            cycle_time = cycle_time.min(FULL_DISK_CHECKPOINT_INTERVAL);
        }
        if written_bytes - self.accounted_bytes < turn_bytes
            && !context.has_elapsed(self.checkpoint_time, cycle_time / replica_count)
        {
            return;
        }
        self.accounted_bytes = (self.accounted_bytes + turn_bytes)
            .clamp(written_bytes.saturating_sub(cycle_bytes), written_bytes);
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
        let Some(&(oldest_segment, _)) = context.log.get_segments().first() else { return };
        let first_kept_segment = self.find_first_kept_segment(context);
        let checkpoint_count = context.counters.checkpoint_count;
        if first_kept_segment <= oldest_segment
            || (checkpoint_count == self.seen_checkpoint_count
                && !context.has_elapsed(self.recycling_time, RECYCLING_RETRY_INTERVAL))
        {
            return;
        }
        (self.seen_checkpoint_count, self.recycling_time) = (checkpoint_count, context.now);
        let first_kept_segment =
            first_kept_segment.min(find_first_leased_segment(replicas, context));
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
        find_first_segment_within(limits.retained_log_bytes, context).max(self.period_segments[0])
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
    oldest_segment.max(find_first_segment_within(context.limits.leased_log_bytes, context))
}

/// Returns the start of the longest suffix of the log below `byte_limit`, which is 0 on a nearly
/// full disk. The suffix always includes the active segment.
fn find_first_segment_within(byte_limit: u64, context: &Context) -> u64 {
    let is_disk_low = context.log.get_disk_free_bytes() < 2 * context.limits.disk_reserve_bytes;
    let mut remaining_bytes = if is_disk_low { 0 } else { byte_limit };
    let segments = context.log.get_segments().iter().rev().take_while(|&&(_, byte_count)| {
        remaining_bytes = remaining_bytes.saturating_sub(byte_count);
        remaining_bytes > 0
    });
    segments.last().map_or(get_active_segment(context), |&(segment, _)| segment)
}

fn get_active_segment(context: &Context) -> u64 {
    context.log.get_segments().last().map_or(0, |&(segment, _)| segment)
}

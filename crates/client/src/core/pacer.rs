//! Decides when the next frame goes to one node.
//!
//! A frame costs a node far more than an operation does. A busy client therefore flushes in a few
//! slots per block interval, the last of them just before the node's submit deadline. An idle
//! client flushes at once. See `journal/client-batching.md`.
//!
//! With early cuts, no deadline is known. A client then only keeps a distance between its frames.

use std::{num::NonZeroU32, time::Duration};

use mergeledger_types::{MonotonicTime, PhaseEstimator};

/// Slots are at most this fraction of the block interval apart. The last slot then carries few
/// operations, which the node certifies in time, and the earlier one follows the block's execution.
const MAX_SLOT_SPACING_DIVISOR: u32 = 4;
/// A frame of this size pays for itself. Sending such frames early spreads a block's bytes over the
/// interval, on the way to the node and on to its siblings.
const MIN_EARLY_FRAME_BYTES: f64 = 48.0 * 1024.0;
const AVERAGED_INTERVAL_COUNT: f64 = 4.0;
pub const MAX_FLUSHES_PER_BLOCK: u32 = 10;
/// Frames with operations that an idle client may send outside the slots, if the node allows as many slots.
const BURST_FRAME_COUNT: u32 = 4;
/// Each key read delays the next read frame by this much, up to the next slot or read flush. More than
/// 4,000 keys per second thus converge on those. See `journal/read-path.md`.
const SPACING_PER_READ_KEY: Duration = Duration::from_micros(250);
/// The least time between two read frames. A sequential caller hardly notices it.
const MIN_READ_SPACING: Duration = Duration::from_millis(1);

/// With early cuts, a node answers a block shortly before it flushes for the next one. So outcomes divide
/// the distance to the client's next frame by this much. See `journal/early-cuts.md`.
const OUTCOME_SPACING_DIVISOR: u32 = 8;

/// Reads also get the slots that a node allows and a client does not use, up to this many frames per
/// block interval. A read, unlike an operation, gains from every millisecond.
const MAX_READ_FLUSHES_PER_BLOCK: u32 = 20;
/// Without spare slots, reads get two frames per slot, up to this many. Among many callers they get none.
const BASE_READ_FLUSHES_PER_BLOCK: u32 = 8;
/// Each query delays the next of those frames by this much. Its fixed cost, which exceeds that of a few
/// keys, then takes about 2% of a node's core per client.
const SPACING_PER_QUERY: Duration = Duration::from_micros(150);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlushScope {
    Everything,
    /// Operations keep waiting for their slot.
    Reads,
}

#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    pub block_interval: Duration,
    /// `min_block_interval`, if it permits early cuts.
    pub early_cut_interval: Option<Duration>,
    pub flushes_per_block: u32,
    /// Replaces `flushes_per_block`, and the node's limit, as far as the frames are large.
    pub max_flushes_per_block: u32,
    /// Varies by client, so that clients use different block intervals of a flush period.
    pub period_offset: u32,
}

#[derive(Default)]
pub struct Pacer {
    /// The slots per block interval that the node allows.
    pub slot_limit: Option<NonZeroU32>,
    /// The block intervals that the node wants skipped after each one with a flush.
    pub skipped_interval_count: u32,
    deadline_phase: PhaseEstimator,
    /// Advances by one slot length per frame with operations, as in a leaky bucket.
    drain_time: MonotonicTime,
    next_read_time: MonotonicTime,
    /// Of the last flush with reads.
    read_time: MonotonicTime,
    /// The queries of that flush.
    pub query_count: u32,
    /// The moving average of the bytes per block interval, as of `flush_time`.
    interval_bytes: f64,
    flush_time: MonotonicTime,
    /// The time of the flush that waiting work was promised.
    slot_time: Option<MonotonicTime>,
    /// Whether the node has answered a batch since `flush_time`.
    pub has_new_outcomes: bool,
}

impl Pacer {
    pub fn record_deadline(&mut self, schedule: Schedule, deadline: MonotonicTime) {
        self.deadline_phase.record_observation(deadline, schedule.block_interval);
    }

    /// Returns when to flush the waiting operations or, without `has_operations`, the reads.
    pub fn schedule_flush(
        &mut self,
        now: MonotonicTime,
        schedule: Schedule,
        round_trip: Duration,
        has_operations: bool,
    ) -> MonotonicTime {
        if let Some(spacing) = self.find_early_spacing(schedule) {
            let divisor = if self.has_new_outcomes { OUTCOME_SPACING_DIVISOR } else { 1 };
            return now.max(self.flush_time + spacing / divisor);
        }
        let schedule = self.limit_schedule(schedule);
        let next_slot_time = self.get_next_slot_time(now, schedule, round_trip);
        let slot_time = *self.slot_time.get_or_insert(next_slot_time);
        let burst_frame_count =
            self.slot_limit.map_or(u32::MAX, NonZeroU32::get).min(BURST_FRAME_COUNT);
        let is_busy = self.drain_time - now >= self.get_slot_length(schedule) * burst_frame_count;
        match (is_busy, has_operations) {
            (true, _) => slot_time,
            (false, true) => now,
            (false, false) => slot_time.min(self.next_read_time),
        }
    }

    /// Returns when reads may have a frame of their own, if their slot is later.
    pub fn find_read_flush_time(&self, schedule: Schedule) -> Option<MonotonicTime> {
        let used_count = self.limit_schedule(schedule).flushes_per_block;
        let slot_limit = self.slot_limit.filter(|_| !self.has_many_callers())?.get();
        let base_count = BASE_READ_FLUSHES_PER_BLOCK.min(2 * slot_limit);
        let flush_count =
            slot_limit.saturating_sub(used_count).clamp(base_count, MAX_READ_FLUSHES_PER_BLOCK);
        let spacing = schedule.block_interval / flush_count;
        Some(self.read_time + spacing.max(SPACING_PER_QUERY * self.query_count))
    }

    pub fn record_flush(
        &mut self,
        now: MonotonicTime,
        schedule: Schedule,
        has_operations: bool,
        read_key_count: usize,
        byte_count: usize,
    ) {
        (self.slot_time, self.has_new_outcomes) = (None, false);
        let interval_count = (now - self.flush_time).div_duration_f64(schedule.block_interval);
        self.interval_bytes = self.interval_bytes
            * (-interval_count / AVERAGED_INTERVAL_COUNT).exp()
            + byte_count as f64 / AVERAGED_INTERVAL_COUNT;
        self.flush_time = now;
        if has_operations {
            // The limit is above the burst, so a client that uses every slot stays busy.
            let slot_length = self.get_slot_length(self.limit_schedule(schedule));
            let limit = now + slot_length * (BURST_FRAME_COUNT + 2);
            self.drain_time = (self.drain_time.max(now) + slot_length).min(limit);
        }
        self.record_reads(now, read_key_count);
    }

    pub fn record_reads(&mut self, now: MonotonicTime, read_key_count: usize) {
        if read_key_count > 0 {
            self.read_time = now;
            let spacing = SPACING_PER_READ_KEY * read_key_count.min(1 << 16) as u32;
            self.next_read_time = now + spacing.max(MIN_READ_SPACING);
        }
    }

    pub fn cancel_flush(&mut self) {
        self.slot_time = None;
    }

    pub fn has_many_callers(&self) -> bool {
        self.slot_limit == Some(NonZeroU32::MIN)
    }

    /// Returns the block intervals per flush.
    pub fn get_period(&self) -> u32 {
        self.skipped_interval_count + 1
    }

    /// Returns the least time between two frames under early cuts. Among many callers, slots apply instead.
    fn find_early_spacing(&self, schedule: Schedule) -> Option<Duration> {
        let interval = schedule.early_cut_interval.filter(|_| !self.has_many_callers())?;
        let slot_limit = self.slot_limit.map_or(u32::MAX, NonZeroU32::get);
        Some((interval / 2).max(schedule.block_interval / slot_limit))
    }

    fn get_slot_length(&self, schedule: Schedule) -> Duration {
        (schedule.block_interval * self.get_period() / schedule.flushes_per_block)
            .max(Duration::from_micros(1))
    }

    fn limit_schedule(&self, schedule: Schedule) -> Schedule {
        let slot_limit = self.slot_limit.map_or(u32::MAX, NonZeroU32::get);
        let large_frame_count = ((self.interval_bytes / MIN_EARLY_FRAME_BYTES) as u32)
            .min(schedule.max_flushes_per_block);
        Schedule {
            flushes_per_block: schedule.flushes_per_block.min(slot_limit).max(large_frame_count),
            ..schedule
        }
    }

    fn get_next_slot_time(
        &self,
        now: MonotonicTime,
        schedule: Schedule,
        round_trip: Duration,
    ) -> MonotonicTime {
        // The estimate is late by one network delay, and the frame needs another. The rest of the
        // lead covers encoding, timer granularity and the node's input queue.
        let lead = round_trip + schedule.block_interval / 25;
        let Schedule { block_interval, flushes_per_block, period_offset, .. } = schedule;
        let last_slot_delay =
            block_interval - self.deadline_phase.get_elapsed_time(now + lead, block_interval);
        let spacing = block_interval / flushes_per_block.max(MAX_SLOT_SPACING_DIVISOR);
        let delays =
            (0..flushes_per_block).map(|index| last_slot_delay.saturating_sub(spacing * index));
        let time =
            now + delays.take_while(|delay| !delay.is_zero()).last().unwrap_or(block_interval);
        let interval_number = time.0.as_micros() / block_interval.as_micros();
        let position =
            (interval_number + u128::from(period_offset)) % u128::from(self.get_period());
        time + block_interval * (self.skipped_interval_count - position as u32)
    }
}

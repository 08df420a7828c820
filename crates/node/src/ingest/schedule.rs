//! When a node replicates its batches and reports to the sequencer.
//!
//! Messages and fsyncs are expensive, and a batch gains nothing from being certified long before
//! the cut. So the node flushes at a deadline just early enough for the next cut. Two more flushes
//! limit the cost of jitter (see `journal/flush-timing.md`): an advance flush, so that a late report
//! delays only the newest batches, and a flush at once for a batch that has just missed the deadline.
//! With early cuts, [`EarlyFlushes`] adds one flush per block.

mod early_flushes;

use std::time::Duration;

use mergeledger_sequencer::{FeedUpdate, NextCut};
use mergeledger_types::{BlockNumber, MonotonicTime, PhaseEstimator};

use self::early_flushes::EarlyFlushes;
use crate::round_trips::RoundTrips;

/// A report is to reach the leader this long before the cut.
const REPORT_MARGIN: Duration = Duration::from_millis(10);
/// While some entries are still uncertified, progress on the others is reported this often.
const PARTIAL_REPORT_INTERVAL: Duration = Duration::from_millis(10);
/// With a shorter block interval, missing a cut costs less than the advance flush does.
const MIN_ADVANCE_FLUSH_BLOCK_INTERVAL: Duration = Duration::from_millis(100);

/// A flush waits this long for IDs whose check needs a read. Most are false positives of a filter
/// whose page the kernel has cached, and they would otherwise miss their cut.
const MAX_COLD_CHECK_WAIT: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flush {
    /// Happens exactly once per block interval, with or without batches.
    Deadline,
    Additional,
}

pub(crate) struct FlushSchedule {
    block_interval: Duration,
    /// Of the leader's timer, delayed by the way from the leader to this node.
    cut_phase: PhaseEstimator,
    /// The round trip to the leader, and the time for which a relay may hold this node's report.
    report_delay: Duration,
    /// To the most distant row that executes.
    max_round_trip: Duration,
    /// A slowly decaying maximum of the time from a flush to the certification of all its entries.
    certification_delay: Duration,
    deadline: MonotonicTime,
    advance_time: Option<MonotonicTime>,
    /// Until this time, a batch that missed the last deadline may still make its cut.
    late_flush_limit: MonotonicTime,
    /// The last flush, until all its entries are certified and reported.
    open_flush: Option<OpenFlush>,
    /// The latest time to append the batches whose IDs a flush has checked.
    append_time: Option<MonotonicTime>,
    early_flushes: EarlyFlushes,
}

struct OpenFlush {
    start_time: MonotonicTime,
    report_time: MonotonicTime,
}

impl FlushSchedule {
    pub fn new(now: MonotonicTime, block_interval: Duration) -> Self {
        Self {
            block_interval,
            cut_phase: PhaseEstimator::default(),
            report_delay: Duration::ZERO,
            max_round_trip: Duration::ZERO,
            certification_delay: Duration::from_millis(5),
            deadline: now + block_interval,
            advance_time: None,
            late_flush_limit: now,
            open_flush: None,
            append_time: None,
            early_flushes: EarlyFlushes::default(),
        }
    }

    pub fn handle_cuts(
        &mut self,
        now: MonotonicTime,
        update: &FeedUpdate,
        relay_delay: Duration,
        round_trips: &RoundTrips,
    ) {
        if let Some(NextCut { leader, time }) = update.next_cut {
            self.cut_phase.record_observation(time, self.block_interval);
            let round_trip =
                update.config.find_node(leader).map(|it| round_trips.get_row_round_trip(it.row));
            self.report_delay = relay_delay + round_trip.unwrap_or_default();
        }
        self.max_round_trip = round_trips.get_max_round_trip();
        let min_interval = update.config.find_early_cut_interval();
        self.early_flushes.handle_cuts(now, min_interval, &update.cuts);
    }

    pub fn handle_finished_block(&mut self, block: BlockNumber) {
        self.early_flushes.handle_finished_block(block);
    }

    /// Returns the delay from `time` to the next submit deadline.
    pub fn get_submit_delay(&self, time: MonotonicTime) -> Duration {
        let is_missed = time > self.deadline;
        self.deadline + if is_missed { self.block_interval } else { Duration::ZERO } - time
    }

    pub fn get_next_flush_time(&self, has_unreported_batches: bool) -> MonotonicTime {
        let times = [self.append_time, self.find_early_flush_time(has_unreported_batches)];
        times.into_iter().flatten().fold(self.advance_time.unwrap_or(self.deadline), Ord::min)
    }

    fn find_early_flush_time(&self, has_unreported_batches: bool) -> Option<MonotonicTime> {
        // The commit of a cut takes a round trip and an fsync, as a certification does.
        self.early_flushes.find_flush_time(has_unreported_batches, self.certification_delay * 2)
    }

    /// Repeats this interval's advance flush at `now`, if it is over.
    pub fn repeat_advance_flush(&mut self, now: MonotonicTime) {
        if self.block_interval >= MIN_ADVANCE_FLUSH_BLOCK_INTERVAL {
            self.advance_time.get_or_insert(now);
        }
    }

    /// Called when a flush has checked its IDs in memory.
    pub fn schedule_append(&mut self, now: MonotonicTime) {
        self.append_time.get_or_insert(now + MAX_COLD_CHECK_WAIT);
    }

    pub fn take_due_append(
        &mut self,
        now: MonotonicTime,
        has_cold_parts: impl FnOnce() -> bool,
    ) -> bool {
        self.append_time.take_if(|time| now >= *time || !has_cold_parts()).is_some()
    }

    /// `has_unreported_batches` says that a batch was accepted since the last scheduled flush.
    pub fn take_due_flush(
        &mut self,
        now: MonotonicTime,
        has_unreported_batches: bool,
    ) -> Option<Flush> {
        let flush = if now >= self.deadline {
            self.start_next_interval(now);
            Flush::Deadline
        } else {
            let is_advance = self.advance_time.take_if(|time| now >= *time).is_some();
            let is_late = now < self.late_flush_limit && self.open_flush.is_none();
            let early_time = self.find_early_flush_time(has_unreported_batches);
            (has_unreported_batches && (is_advance || is_late)
                || early_time.is_some_and(|time| now >= time))
            .then_some(Flush::Additional)?
        };
        self.early_flushes.record_flush(now, has_unreported_batches);
        // With short blocks, each flush would otherwise postpone the partial report again.
        let report_time = self.open_flush.as_ref().map_or(now, |flush| flush.report_time);
        self.open_flush = Some(OpenFlush { start_time: now, report_time });
        Some(flush)
    }

    /// Returns whether to report now. `is_settled` says that no entry or write is pending.
    pub fn take_due_report(
        &mut self,
        now: MonotonicTime,
        is_settled: impl FnOnce() -> bool,
    ) -> bool {
        let Some(flush) = &mut self.open_flush else { return false };
        if self.append_time.is_none() && is_settled() {
            // A rare stall must not move the deadline far, because clients follow it slowly.
            let delay = (now - flush.start_time).min(self.block_interval / 5 + self.max_round_trip);
            let weight = if delay > self.certification_delay { 4 } else { 32 };
            self.certification_delay = (self.certification_delay * (weight - 1) + delay) / weight;
            self.open_flush = None;
            return true;
        }
        let is_due = now - flush.report_time >= PARTIAL_REPORT_INTERVAL;
        if is_due {
            flush.report_time = now;
        }
        is_due
    }

    fn start_next_interval(&mut self, now: MonotonicTime) {
        let interval = self.block_interval;
        let lead_time = (self.certification_delay + self.report_delay + REPORT_MARGIN)
            .clamp(interval / 12, interval / 2 + self.max_round_trip * 2);
        self.late_flush_limit =
            self.deadline + lead_time.saturating_sub(self.report_delay + REPORT_MARGIN / 2);
        // The margin keeps a change of the lead time from selecting the same cut twice.
        let earliest_deadline = now + interval / 4;
        let elapsed_time = self.cut_phase.get_elapsed_time(earliest_deadline + lead_time, interval);
        self.deadline = earliest_deadline + (interval - elapsed_time);
        self.advance_time = (interval >= MIN_ADVANCE_FLUSH_BLOCK_INTERVAL)
            .then(|| now + (self.deadline - now).saturating_sub(interval / 5));
    }
}

//! When a node replicates its batches and reports to the sequencer.
//!
//! Messages and fsyncs are expensive, and a batch gains nothing from being certified long before
//! the cut. So the node flushes once per block interval, just early enough for the next cut.

use std::time::Duration;

use mergeledger_types::MonotonicTime;

/// Covers the report's way to the leader, and the cut's way from the leader to this node.
const SEQUENCER_DELAY: Duration = Duration::from_millis(12);
/// While some entries are still uncertified, progress on the others is reported this often.
const PARTIAL_REPORT_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct FlushSchedule {
    block_interval: Duration,
    flush_deadline: MonotonicTime,
    /// A slowly decaying maximum of the time from a flush to the certification of all its entries.
    certification_delay: Duration,
    /// The flush at the last deadline, until all its entries are certified and reported.
    open_flush: Option<OpenFlush>,
}

struct OpenFlush {
    start_time: MonotonicTime,
    report_time: MonotonicTime,
}

impl FlushSchedule {
    pub fn new(now: MonotonicTime, block_interval: Duration) -> Self {
        Self {
            block_interval,
            flush_deadline: now + block_interval,
            certification_delay: Duration::from_millis(5),
            open_flush: None,
        }
    }

    /// Aligns the deadline with the cut that has just arrived. `report_delay` is the time for which
    /// a sequencer relay may hold this node's report.
    pub fn handle_cut(&mut self, now: MonotonicTime, report_delay: Duration) {
        let lead_time = (self.certification_delay + report_delay + SEQUENCER_DELAY)
            .min(self.block_interval / 2);
        let aligned_deadline = now + (self.block_interval - lead_time);
        // A cut that comes before the deadline has missed its flush; do not postpone that again.
        if self.flush_deadline - now > self.block_interval / 4 {
            self.flush_deadline = aligned_deadline;
        }
    }

    pub fn get_flush_deadline(&self) -> MonotonicTime {
        self.flush_deadline
    }

    /// Returns whether the deadline has passed, and if so sets the next one.
    pub fn take_due_flush(&mut self, now: MonotonicTime) -> bool {
        if now < self.flush_deadline {
            return false;
        }
        self.flush_deadline = now + self.block_interval;
        self.open_flush = Some(OpenFlush { start_time: now, report_time: now });
        true
    }

    /// Returns whether to report now. `is_settled` says that no entry or write is pending.
    pub fn take_due_report(
        &mut self,
        now: MonotonicTime,
        is_settled: impl FnOnce() -> bool,
    ) -> bool {
        let Some(flush) = &mut self.open_flush else { return false };
        if is_settled() {
            let delay = (now - flush.start_time).min(self.block_interval / 2);
            let weight = if delay > self.certification_delay { 2 } else { 16 };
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
}

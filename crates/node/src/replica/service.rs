//! The only judgement of whether a node can serve a shard: it can write, report and certify.
//!
//! Certification is timed by the watermark. A majority that has stored a later block would also have
//! stored this node's entry if it had arrived, so a stall of the whole cluster makes no node late.
//! See `journal/partial-partitions.md`.

use std::time::Duration;

use mergeledger_protocol::flow::LagState;
use mergeledger_types::{BlockNumber, MonotonicTime};

use crate::context::Context;

/// Returns whether cuts reach this node, and its reports the sequencer's leader.
pub(crate) fn can_report(context: &Context) -> bool {
    let feed = &context.feed;
    feed.get_contact_time().is_some_and(|time| !context.has_elapsed(time, feed.timing.feed_timeout))
}

pub(super) fn can_write(context: &Context) -> bool {
    !context.log.is_blocked() && !context.is_within_disk_reserve()
}

/// The last cut at the start of each unfinished step. The node's own steps show a machine so slow
/// that batches miss their cut before they become entries.
#[derive(Clone, Copy)]
pub(super) struct PendingWork {
    pub request_block: Option<BlockNumber>,
    pub id_check_block: Option<BlockNumber>,
    pub own_ping_block: Option<BlockNumber>,
    /// The finished block, if a lag of the execution would delay this replica's callers.
    pub execution_block: Option<BlockNumber>,
    /// The finished block, once the replica votes and can check IDs.
    pub caught_up_block: Option<BlockNumber>,
}

/// `request_block` was the last cut when the replica sent its oldest entry or ping
/// that no majority has answered.
#[derive(Default)]
pub(super) struct ServiceMonitor {
    /// The last two advances of the watermark that found a request late, oldest first.
    late_times: [Option<MonotonicTime>; 2],
    /// The last feed update before the replica had caught up, until it has reached the watermark.
    catch_up_time: Option<MonotonicTime>,
    watermark: BlockNumber,
}

impl ServiceMonitor {
    pub fn get_lag_state(
        &self,
        request_block: Option<BlockNumber>,
        finished_block: BlockNumber,
        context: &Context,
    ) -> LagState {
        let can_certify =
            !is_overdue(request_block, context.feed.timing.certification_timeout, context);
        if !(can_write(context) && can_report(context) && can_certify) {
            LagState::Lagging
        } else if is_recent(self.late_times[0], context) || context.history_backlog.is_behind() {
            // A majority that needs a slow disk answers some requests in time. The node still
            // accepts batches, because its siblings may have the same fault.
            LagState::Recovering
        } else if is_recent(self.catch_up_time, context) && finished_block < context.feed.watermark
        {
            // It has had no request yet that would show whether it is slow.
            LagState::Recovering
        } else {
            LagState::Current
        }
    }

    pub fn handle_feed_update(&mut self, work: PendingWork, context: &Context) {
        let is_late = |block| is_overdue(block, context.feed.timing.max_serving_lag, context);
        let has_advanced =
            std::mem::replace(&mut self.watermark, context.feed.watermark) < self.watermark;
        match work.caught_up_block {
            None => self.catch_up_time = Some(context.now),
            Some(block) if block >= context.feed.watermark => self.catch_up_time = None,
            Some(_) => {}
        }
        // An idle writer has no clients that a false report could move.
        if is_late(work.own_ping_block)
            || is_overdue(work.request_block, context.feed.timing.certification_timeout, context)
        {
            self.late_times = [Some(context.now); 2];
        } else if has_advanced
            && [work.request_block, work.id_check_block, work.execution_block]
                .into_iter()
                .any(is_late)
        {
            self.late_times = [self.late_times[1], Some(context.now)];
        }
    }

    pub fn was_recently_late(&self, context: &Context) -> bool {
        is_recent(self.late_times[1], context)
    }
}

/// Returns whether the watermark is `timeout` past `request_block`. A backlog stretches short blocks
/// up to the control period, so their count alone would underestimate that time.
fn is_overdue(request_block: Option<BlockNumber>, timeout: Duration, context: &Context) -> bool {
    let (feed, Some(block)) = (&context.feed, request_block) else { return false };
    let block_count = u32::try_from(feed.watermark.saturating_sub(block.0).0).unwrap_or(u32::MAX);
    let min_time = feed.estimate_duration(block_count.into());
    let elapsed_time = feed.get_block_age(block + 1, context.now);
    elapsed_time.clamp(min_time, feed.timing.control_period * block_count) >= timeout
}

fn is_recent(time: Option<MonotonicTime>, context: &Context) -> bool {
    time.is_some_and(|time| !context.has_elapsed(time, context.feed.timing.recovering_duration))
}

//! Whether a replica is close enough to the watermark to take requests.

use std::time::Duration;

use mergeledger_protocol::status::MAX_SERVING_LAG;
use mergeledger_types::{BlockNumber, MonotonicTime};

use crate::context::Context;

/// A healthy replica can trail the watermark this long, and turning clients away makes them resend.
const MAX_TRAILING_DURATION: Duration = Duration::from_millis(300);
/// A node that is barely fast enough catches up, and falls behind again within about this time.
const RECENT_LAG_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Lag {
    /// Since then, every feed update has found the replica behind the watermark.
    trailing_time: Option<MonotonicTime>,
    /// The last feed update that found the replica too far behind to take requests.
    excess_time: Option<MonotonicTime>,
}

impl Lag {
    pub fn handle_feed_update(&mut self, finished_block: BlockNumber, context: &Context) {
        let is_trailing = finished_block < context.feed.watermark;
        self.trailing_time = is_trailing.then(|| self.trailing_time.unwrap_or(context.now));
        if !self.is_tolerable(finished_block, context) {
            self.excess_time = Some(context.now);
        }
    }

    pub fn was_recently_excessive(&self, context: &Context) -> bool {
        self.excess_time.is_some_and(|time| !context.has_elapsed(time, RECENT_LAG_DURATION))
    }

    pub fn is_tolerable(&self, finished_block: BlockNumber, context: &Context) -> bool {
        let is_brief =
            self.trailing_time.is_none_or(|time| !context.has_elapsed(time, MAX_TRAILING_DURATION));
        let tolerated_block_count =
            context.feed.config.convert_to_block_count(MAX_SERVING_LAG) - u64::from(!is_brief);
        finished_block + tolerated_block_count >= context.feed.watermark
    }
}

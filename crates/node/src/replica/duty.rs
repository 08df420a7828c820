//! How a replica obtains its next block. No duty lets one execution stand for two.

use mergeledger_types::BlockNumber;

use crate::context::Context;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

/// A follower executes while the watermark trails the cuts by this many control periods. The cut window
/// closes one period later.
const MIN_BACKLOG_PERIOD_COUNT: u32 = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Duty {
    /// Runs the block's rounds.
    Execute,
    /// Applies a sibling's pushed effects once the watermark has passed them, because a majority
    /// executes without this replica.
    Follow,
    /// Copies blocks up to the watermark, because it cannot or must not execute them.
    CatchUp,
}

impl Duty {
    /// A replica that has not matched a committed digest could send wrong messages to its whole row.
    pub fn choose(next_block: BlockNumber, has_matched: bool, context: &Context) -> Self {
        let feed = &context.feed;
        // Other nodes may have dropped the messages or the cut of such a block.
        let is_far_behind = next_block <= feed.watermark
            && (next_block + context.get_execution_slack() <= feed.watermark
                || feed.find_cut(next_block).is_none());
        // An executor has failed, or the executors differ. No cut may come to change the routes,
        // because the cut window closes with the watermark.
        let is_stalled = context.has_elapsed(feed.watermark_time, context.limits.max_execution_lag);
        // A slow executor restarts that timeout with each block that it finishes.
        let backlog_duration = feed.config.get_timing().control_period * MIN_BACKLOG_PERIOD_COUNT;
        let has_backlog = feed.last_block
            >= feed.watermark + feed.config.convert_to_block_count(backlog_duration);
        let is_needed = next_block > feed.watermark && (is_stalled || has_backlog);
        #[cfg(feature = "planted-bugs")]
        let is_needed = is_needed && !is_planted(PlantedBug::FollowerHasNoTimeout);
        if !has_matched || is_far_behind {
            Self::CatchUp
        } else if context.is_following() && !is_needed {
            Self::Follow
        } else {
            Self::Execute
        }
    }
}

//! What a poll may have to do for a replica, so that it need not visit the others.
//!
//! It depends only on the replica and on the feed, and never on the time. It may be a superset.

use super::duty::Duty;
use super::{Phase, Replica};
use crate::context::Context;
use crate::lane::Lane;

#[derive(Clone, Copy, Default)]
pub(crate) struct Readiness {
    /// One bit for each lane in which the replica may have a task.
    lane_bits: u16,
    /// Whether [`Replica::request_missing_data`] may have an effect.
    pub may_lack_data: bool,
    pub is_copying_blocks: bool,
    pub is_receiving_snapshot: bool,
}

impl Readiness {
    pub fn has_lane(self, lane: Lane) -> bool {
        self.lane_bits >> lane as u16 & 1 != 0
    }

    fn add_lane_if(&mut self, lane: Lane, is_ready: bool) {
        self.lane_bits |= u16::from(is_ready) << lane as u16;
    }
}

impl Replica {
    pub fn compute_readiness(&self, context: &Context) -> Readiness {
        let mut readiness = Readiness::default();
        readiness.add_lane_if(Lane::Query, self.sibling_requests.has_entry_requests());
        readiness.add_lane_if(Lane::Transfer, self.find_transfer_request_time().is_some());
        let Phase::Open(open) = &self.phase else {
            readiness.add_lane_if(Lane::Recovery, true);
            readiness.is_receiving_snapshot = self.is_receiving_snapshot();
            readiness.may_lack_data = readiness.is_receiving_snapshot;
            return readiness;
        };
        let (execution, intake) = (&open.execution, &self.streams.intake);
        let finished_block = execution.get_finished_block();
        let has_cut = execution.get_next_block() <= context.feed.last_block;
        let is_behind = execution.get_next_block() <= context.feed.watermark;
        readiness.add_lane_if(Lane::Compute, has_cut);
        readiness.add_lane_if(Lane::Demand, has_cut);
        readiness.add_lane_if(Lane::Recovery, is_behind);
        readiness.add_lane_if(Lane::IdCheck, intake.is_checking_in_memory());
        readiness.add_lane_if(Lane::ColdIdCheck, intake.has_cold_parts());
        readiness.add_lane_if(Lane::Query, open.queries.has_ready_query(finished_block));
        readiness.add_lane_if(
            Lane::HistoryQuery,
            open.history_queries.has_ready_query(finished_block) || open.cross_check.has_sample(),
        );
        readiness.add_lane_if(
            Lane::ArchiveRead,
            intake.has_archive_parts() || !open.archive_queries.is_empty(),
        );
        readiness.is_copying_blocks = open.catch_up.is_copying;
        readiness.may_lack_data = is_behind
            || has_cut && execution.is_idle()
            || execution.duty != Duty::Execute
            || context.is_following()
            || open.catch_up.is_active();
        readiness
    }
}

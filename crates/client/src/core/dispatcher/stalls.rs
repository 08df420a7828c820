//! Sends reads to a sibling while their node is stalled.
//!
//! A stall of a machine is usually over before its node is suspected, and a paused node cannot redirect
//! its reads. Batches stay, because a second copy of one would execute. See `journal/read-redirects.md`.

use mergeledger_protocol::client::BlockSelector;
use mergeledger_types::{MonotonicTime, NodeId};

use super::Dispatcher;
use crate::core::health::ClusterProgress;
use crate::core::router::Router;
use crate::core::task::{Owner, Target, Task, TaskKind};

/// Returns the replica for `task`, if it is a read that should avoid `node`.
pub(super) fn find_substitute(
    router: &Router,
    task: &Task,
    node: NodeId,
    progress: &ClusterProgress,
) -> Option<NodeId> {
    let (Target::Shard(shard), &Owner::Read(selector, _)) = (task.target, &task.owner) else {
        return None;
    };
    // Only a pin on `node` may keep an older block readable.
    let is_old =
        matches!(selector, BlockSelector::Exactly(block) if block + 1 < progress.finished_block);
    (router.is_stalled(node) && !is_old).then_some(())?;
    // A distant row may have no callers, and then retains no blocks for lookups.
    let is_candidate = |&other: &NodeId| {
        router.can_take_reads(other) && (task.get_kind() == TaskKind::Read || router.is_near(other))
    };
    let candidates = router.iter_replicas(shard).filter(is_candidate);
    candidates.min_by_key(|&other| router.find_round_trip(other, progress))
}

impl Dispatcher {
    /// The first answer to either attempt counts.
    pub fn resend_stalled_reads(&mut self, now: MonotonicTime) {
        let mut has_new_stall = false;
        for (_, link) in self.router.iter_links() {
            has_new_stall |= link.health.check_stall(now, &self.progress);
        }
        if !has_new_stall {
            return;
        }
        let resends = Vec::from_iter(self.tasks.iter().filter_map(|(&id, tracked)| {
            let node = tracked.get_attempt().filter(|it| !it.is_waiting_for_archive)?.node;
            Some((id, find_substitute(&self.router, &tracked.task, node, &self.progress)?))
        }));
        resends.into_iter().for_each(|(id, node)| self.redirect_task(now, id, &[node]));
    }

    /// Returns `now` if the last flushes have left reads for a substitute.
    pub fn find_next_stall_time(&mut self, now: MonotonicTime) -> Option<MonotonicTime> {
        let times = self.router.iter_links().filter_map(|(_, link)| {
            link.is_urgent.then_some(now).or_else(|| link.health.find_stall_time(&self.progress))
        });
        times.min()
    }
}

//! A relay's collection of its group's reports, which reach the leader as one message.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mergeledger_types::{MonotonicTime, NodeId};

use crate::context::Context;
use crate::message::{Message, NodeReport, Push, Route};

/// The block interval divided by the time by which a node reports earlier if it has relays.
pub(crate) const REPORT_DELAY_DIVISOR: u32 = 20;

/// A report that is closer to a cut than this part of the interval is too late for it.
const MIN_TIME_TO_CUT_DIVISOR: u32 = 40;

#[derive(Default)]
pub(crate) struct Relay {
    /// The nodes of the group, this one included, that the leader does not list as overdue.
    members: BTreeSet<NodeId>,
    /// The members without a report since the last push, or since the group was last complete.
    awaited_members: BTreeSet<NodeId>,
    next_cut_time: MonotonicTime,
    is_primary: bool,
    reports: BTreeMap<NodeId, NodeReport>,
    /// When `reports` are forwarded although the group is incomplete.
    deadline: Option<MonotonicTime>,
}

impl Relay {
    /// `recipients` are the other nodes of the group.
    pub fn handle_push(&mut self, context: &Context, push: &Push, recipients: &[NodeId]) {
        let group = recipients.iter().copied().chain([context.node]);
        self.members = group.filter(|node| !push.overdue_nodes.contains(node)).collect();
        self.awaited_members.clone_from(&self.members);
        self.next_cut_time = context.now + push.time_to_next_cut;
        self.is_primary = matches!(push.route, Route::ToRelay { is_primary: true, .. });
    }

    pub fn collect_report(&mut self, report: NodeReport) {
        self.awaited_members.remove(&report.node);
        let is_outdated = self.reports.get(&report.node).is_some_and(|collected| {
            collected.id.boot_nonce == report.id.boot_nonce
                && collected.id.sequence > report.id.sequence
        });
        if !is_outdated {
            self.reports.insert(report.node, report);
        }
    }

    pub fn forward_due_reports(
        &mut self,
        context: &mut Context,
        leader: NodeId,
        block_interval: Duration,
    ) {
        if self.reports.is_empty() {
            return;
        }
        let min_time = block_interval / MIN_TIME_TO_CUT_DIVISOR;
        let deadline = *self.deadline.get_or_insert_with(|| {
            // The margin shrinks geometrically, so late reports cause few further messages. The second
            // relay only backs up the first, and saves messages with a smaller margin.
            let time_to_cut = min_time
                + compute_time_to_cut(context.now + min_time, self.next_cut_time, block_interval);
            let margin =
                if self.is_primary { time_to_cut / 3 } else { min_time.max(time_to_cut / 20) };
            let delay = time_to_cut - margin;
            context.now + delay.min(context.limits.keepalive_interval)
        });
        // A leader whose push is overdue is paused or busy. To keep its backlog short, the first relay
        // waits until just before the following cut, and the second for one more keepalive.
        let keepalive_interval = context.limits.keepalive_interval;
        let hold_duration = (block_interval - min_time).min(keepalive_interval)
            + keepalive_interval * u32::from(!self.is_primary);
        if context.now > self.next_cut_time + block_interval / 2
            && !context.poll_deadline(self.next_cut_time + hold_duration)
        {
            return;
        }
        if self.awaited_members.is_empty() {
            self.awaited_members.clone_from(&self.members);
        } else if !context.poll_deadline(deadline) {
            return;
        }
        self.deadline = None;
        let reports = std::mem::take(&mut self.reports).into_values().collect();
        context.send_message(leader, Message::Reports(reports));
    }
}

/// Cuts recur every `block_interval` from `cut_time`.
fn compute_time_to_cut(
    now: MonotonicTime,
    cut_time: MonotonicTime,
    block_interval: Duration,
) -> Duration {
    let offset_nanos = cut_time.0.as_nanos() as i128 - now.0.as_nanos() as i128;
    Duration::from_nanos(offset_nanos.rem_euclid((block_interval.as_nanos() as i128).max(1)) as u64)
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::{fixtures::create_feed, message::RequestId};

    /// Node 1 relays for 2, 3 and 4, of which 3 is overdue. The next cut is at 200 ms.
    fn list_forward_times(report_times: &[(u64, u32)]) -> Vec<u64> {
        let interval = Duration::from_millis(200);
        let mut context = Context::new(NodeId(1), 0, Default::default(), Default::default());
        let push = Push {
            time_to_next_cut: interval,
            route: Route::ToRelay { is_primary: true, recipients: Vec::new() },
            overdue_nodes: vec![NodeId(3)],
            ..create_feed().push.unwrap()
        };
        let mut relay = Relay::default();
        relay.handle_push(&context, &push, &[2, 3, 4].map(NodeId));
        let is_forward_time = |&millis: &u64| {
            context.now = MonotonicTime(Duration::from_millis(millis));
            for &(sequence, node) in report_times.iter().filter(|(time, _)| *time == millis) {
                relay.collect_report(NodeReport {
                    node: NodeId(node),
                    id: RequestId { boot_nonce: 0, sequence },
                    replicas: Vec::new(),
                    load: Default::default(),
                    voter: Default::default(),
                });
            }
            relay.forward_due_reports(&mut context, NodeId(9), interval);
            context.outputs.pop().is_some()
        };
        (0..200).filter(is_forward_time).collect()
    }

    #[test]
    fn complete_group_is_forwarded_at_once() {
        assert_eq!(
            list_forward_times(&[(10, 1), (11, 2), (12, 4), (180, 4), (181, 1), (182, 2)]),
            [12, 182]
        );
    }

    #[test]
    fn late_member_makes_no_report_miss_the_cut() {
        assert_eq!(list_forward_times(&[(170, 1), (175, 2), (198, 4)]), [190, 198]);
    }
}

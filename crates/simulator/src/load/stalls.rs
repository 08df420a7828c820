//! Pauses of machines whose hosts give their cores to others.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use mergeledger_types::NodeId;

use crate::NodeAction;
use crate::random::Random;

/// As measured on shared hosts.
const STALL_MILLIS: RangeInclusive<u64> = 10..=300;

#[derive(Default)]
pub(crate) struct Stalls(BTreeMap<NodeId, StallingNode>);

struct StallingNode {
    stalled_share: f64,
    /// Of the current stall.
    duration: Option<Duration>,
    change_time: Duration,
}

impl Stalls {
    pub fn add_node(&mut self, node: NodeId, stalled_share: f64) {
        self.0.insert(
            node,
            StallingNode { stalled_share, duration: None, change_time: Duration::ZERO },
        );
    }

    pub fn take_due_actions(
        &mut self,
        now: Duration,
        random: &mut Random,
    ) -> Vec<(NodeId, NodeAction)> {
        let due_nodes = self.0.iter_mut().filter(|(_, state)| now >= state.change_time);
        Vec::from_iter(due_nodes.map(|(&node, state)| {
            if let Some(duration) = state.duration.take() {
                let mean_gap = duration.mul_f64(1.0 / state.stalled_share - 1.0);
                state.change_time = now + random.draw_duration(mean_gap * 2);
                (node, NodeAction::Resume)
            } else {
                let duration = Duration::from_millis(random.draw_log_uniform(STALL_MILLIS));
                (state.duration, state.change_time) = (Some(duration), now + duration);
                (node, NodeAction::Pause)
            }
        }))
    }
}

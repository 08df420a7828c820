//! The send queues of links with a limited bandwidth.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use mergeledger_node::LinkBacklog;
use mergeledger_protocol::{encode, peer::PeerFrame};
use mergeledger_types::NodeId;

/// The part of an egress queue that is in the network.
const NETWORK_QUEUE_DELAY: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct LinkQueues {
    /// Of each direction of each link. `None` is unlimited.
    pub bytes_per_second: Option<u64>,
    /// `bytes_per_second` applies to all links of a sender together.
    pub is_egress_shared: bool,
    /// By sender and receiver.
    queues: BTreeMap<(NodeId, NodeId), VecDeque<QueuedFrame>>,
}

struct QueuedFrame {
    push_time: Duration,
    end_time: Duration,
    byte_count: usize,
}

impl LinkQueues {
    /// Returns the frames that carry the messages of `frame`, each with its time in the queue.
    /// As in the server, control messages overtake a backlog.
    pub fn queue_frame(
        &mut self,
        now: Duration,
        link: (NodeId, NodeId),
        mut frame: PeerFrame,
    ) -> Vec<(PeerFrame, Duration)> {
        let Some(rate) = self.bytes_per_second else { return vec![(frame, Duration::ZERO)] };
        let shared_queues = (self.queues.iter())
            .filter(|(key, _)| **key == link || self.is_egress_shared && key.0 == link.0);
        let end_times = shared_queues.filter_map(|(_, queue)| Some(queue.back()?.end_time));
        let start_time = end_times.fold(now, Duration::max);
        let mut frames =
            vec![(frame.take_control_frame(), self.get_network_delay().min(start_time - now))];
        frames.retain(|(frame, _)| !frame.messages.is_empty());
        if !frame.messages.is_empty() {
            let (queue, byte_count) = (self.queues.entry(link).or_default(), encode(&frame).len());
            queue.retain(|queued| queued.end_time > now);
            let end_time = start_time + Duration::from_secs_f64(byte_count as f64 / rate as f64);
            queue.push_back(QueuedFrame { push_time: now, end_time, byte_count });
            frames.push((frame, end_time - now));
        }
        frames
    }

    fn get_network_delay(&self) -> Duration {
        if self.is_egress_shared { NETWORK_QUEUE_DELAY } else { Duration::ZERO }
    }

    pub fn find_backlog(&self, now: Duration, link: (NodeId, NodeId)) -> Option<LinkBacklog> {
        let frames = self
            .queues
            .get(&link)?
            .iter()
            .filter(|queued| queued.end_time > now + self.get_network_delay());
        let delay = now - frames.clone().next()?.push_time;
        Some(LinkBacklog { byte_count: frames.map(|queued| queued.byte_count).sum(), delay })
    }
}

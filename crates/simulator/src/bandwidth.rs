//! The send queues of links with a limited bandwidth.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use mergeledger_node::LinkBacklog;
use mergeledger_protocol::{encode, peer::PeerFrame};
use mergeledger_types::NodeId;

#[derive(Default)]
pub(crate) struct LinkQueues {
    /// Of each direction of each link. `None` is unlimited.
    pub bytes_per_second: Option<u64>,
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
        let mut frames = vec![(frame.take_control_frame(), Duration::ZERO)];
        frames.retain(|(frame, _)| !frame.messages.is_empty());
        if !frame.messages.is_empty() {
            let (queue, byte_count) = (self.queues.entry(link).or_default(), encode(&frame).len());
            queue.retain(|queued| queued.end_time > now);
            let end_time = queue.back().map_or(now, |last| last.end_time)
                + Duration::from_secs_f64(byte_count as f64 / rate as f64);
            queue.push_back(QueuedFrame { push_time: now, end_time, byte_count });
            frames.push((frame, end_time - now));
        }
        frames
    }

    pub fn find_backlog(&self, now: Duration, link: (NodeId, NodeId)) -> Option<LinkBacklog> {
        let frames = self.queues.get(&link)?.iter().filter(|queued| queued.end_time > now);
        let delay = now - frames.clone().next()?.push_time;
        Some(LinkBacklog { byte_count: frames.map(|queued| queued.byte_count).sum(), delay })
    }
}

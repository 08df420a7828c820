//! The exit of a node that has diverged. Its metrics end with its process, so it first tells its
//! siblings, whose metrics raise the alert.

use std::time::Duration;

use mergeledger_protocol::peer::{PeerFrame, PeerMessage, ReplicaMessage};
use mergeledger_storage::{Disk, StorageError};
use mergeledger_types::{BlockNumber, Lineage, MonotonicTime, NodeId, ShardId};

use crate::NodeError;
use crate::context::Context;
use crate::identity::Identity;

/// Any frame may be lost, so the message is repeated.
const ANNOUNCEMENT_COUNT: u32 = 5;
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct DivergenceExit {
    shard: ShardId,
    block: BlockNumber,
    remaining_count: u32,
    next_time: MonotonicTime,
}

impl DivergenceExit {
    /// Marks the data directory, so that no process starts on it again.
    pub fn begin(
        (shard, block): (ShardId, BlockNumber),
        disk: &dyn Disk,
        context: &Context,
    ) -> Result<Self, NodeError> {
        let (cluster_id, node) = (context.feed.config.cluster_id, context.node);
        let identity = Identity { cluster_id, node, divergence: Some((shard, block)) };
        match identity.write_file(disk) {
            // Without the mark, the next process finds any wrong data by itself.
            Ok(()) | Err(StorageError::NoSpace) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(Self { shard, block, remaining_count: ANNOUNCEMENT_COUNT, next_time: context.now })
    }

    /// Returns the frames to send, and the time of the next poll.
    pub fn poll(
        &mut self,
        lineage: Option<Lineage>,
        context: &Context,
    ) -> Result<(Vec<(NodeId, PeerFrame)>, MonotonicTime), NodeError> {
        let &mut Self { shard, block, .. } = self;
        let mut peer_frames = Vec::new();
        if context.now >= self.next_time {
            self.remaining_count =
                self.remaining_count.checked_sub(1).ok_or(NodeError::Diverged { shard, block })?;
            self.next_time = context.now + ANNOUNCEMENT_INTERVAL;
            let message = ReplicaMessage::Diverged { block };
            let frame =
                PeerFrame { lineage, messages: vec![PeerMessage::Replica { shard, message }] };
            let holders = context.feed.config.get_placement(shard).iter_holders();
            peer_frames
                .extend(holders.filter(|&it| it != context.node).map(|it| (it, frame.clone())));
        }
        Ok((peer_frames, self.next_time))
    }
}

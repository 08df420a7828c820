//! When a replica may vote.
//!
//! An acknowledgement or a report is a vote. A replica cannot tell whether its disk has lost votes
//! that it gave earlier, so whenever it starts or becomes an active replica, it first makes durable every
//! block that was cut until then. Those contain all that its earlier votes can have certified,
//! because the new epoch discarded the rest.

use mergeledger_protocol::config::ShardEpoch;
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use crate::context::Context;

#[derive(Default)]
pub(super) struct Membership {
    epoch: ShardEpoch,
    /// The last block that was cut when this node learned of `epoch`.
    epoch_start_block: BlockNumber,
    is_active: bool,
    is_leaving: bool,
    required_block: BlockNumber,
}

impl Membership {
    pub fn update_placement(&mut self, shard: ShardId, context: &Context) {
        let placement = context.feed.config.get_placement(shard);
        let is_active = placement.replicas.contains(&context.node);
        if placement.epoch != self.epoch {
            (self.epoch, self.epoch_start_block) = (placement.epoch, context.feed.last_block);
        }
        let is_leaving = placement.leaving == Some(context.node);
        if !self.is_active && (is_active || is_leaving && !self.is_leaving) {
            self.require_current_block(context);
        }
        (self.is_active, self.is_leaving) = (is_active, is_leaving);
    }

    pub fn require_current_block(&mut self, context: &Context) {
        self.required_block = context.feed.last_block;
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn can_vote(&self, durable_block: BlockNumber) -> bool {
        self.is_active && durable_block >= self.required_block
    }

    /// Until its move ends, a leaving replica is still one of the copies of the entries that it certified.
    pub fn is_leaving_with_gaps(&self, durable_block: BlockNumber) -> bool {
        self.is_leaving && durable_block < self.required_block
    }

    pub fn get_epoch_start(&self) -> (ShardEpoch, BlockNumber) {
        (self.epoch, self.epoch_start_block)
    }
}

pub(super) fn list_siblings(shard: ShardId, context: &Context) -> Vec<NodeId> {
    let holders = context.feed.config.get_placement(shard).iter_holders();
    holders.filter(|&holder| holder != context.node).collect()
}

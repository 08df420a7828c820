//! Fetches the blocks of corrupt or missing segments from siblings, while the replica stays open.

use std::collections::BTreeMap;

use bytes::Bytes;
use mergeledger_protocol::peer::ReplicaMessage;
use mergeledger_storage::ShardStore;
use mergeledger_types::{MonotonicTime, NodeId, ShardId};

use super::membership::list_siblings;
use super::{ReplicaEvent, Work};
use crate::context::Context;

#[derive(Default)]
pub(super) struct Repair {
    /// The newest unprocessed response of each sibling.
    responses: BTreeMap<NodeId, Bytes>,
    /// When the last request times out, and the next repair may start.
    next_start_time: MonotonicTime,
}

impl Repair {
    pub fn queue_response(&mut self, from: NodeId, response: Bytes) {
        self.responses.insert(from, response);
    }

    pub fn create_work(&mut self, store: &ShardStore, context: &Context) -> Option<Work> {
        if let Some((_, response)) = self.responses.pop_first() {
            let store = store.clone();
            return Some(Box::new(move || {
                ReplicaEvent::RepairAdvanced(store.handle_repair_response(&response))
            }));
        }
        if context.now < self.next_start_time || !store.is_repair_due() {
            return None;
        }
        self.next_start_time = context.now + context.limits.fetch_timeout;
        let store = store.clone();
        Some(Box::new(move || ReplicaEvent::RepairAdvanced(store.start_repair())))
    }

    /// Every sibling gets `request`, because any of them may be down or corrupt in the same block.
    pub fn send_request(&mut self, shard: ShardId, request: Bytes, context: &mut Context) {
        self.next_start_time = context.now + context.limits.fetch_timeout;
        for sibling in list_siblings(shard, context) {
            let message = ReplicaMessage::FetchRepair(request.clone());
            context.outgoing.send_to_sibling(sibling, shard, message);
        }
    }
}

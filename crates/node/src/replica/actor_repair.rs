//! One pass over a replica's history of disk format 3, which takes missing actors from the siblings.
//!
//! Release 0.5.0 stored no actor for a payment that was deferred in the checkpoint that it had opened.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use mergeledger_executor::MAX_AGE;
use mergeledger_protocol::peer::ReplicaMessage;
use mergeledger_storage::StorageError;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use super::membership::list_siblings;
use super::shard::Shard;
use super::{ReplicaEvent, Work};
use crate::actor_migration::find_last_actorless_block;
use crate::context::Context;

const STEP_OPERATION_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct ActorRepair {
    /// The blocks up to this one are complete, or every sibling has been asked for them.
    checked_block: BlockNumber,
    /// The last block that can lack an actor. `None` before the first step.
    last_block: Option<BlockNumber>,
    /// The siblings that have sent the block after `checked_block`.
    answered_siblings: BTreeSet<NodeId>,
    /// The newest unprocessed response of each sibling.
    responses: BTreeMap<NodeId, Bytes>,
    /// When a step without a new response may run.
    retry_time: MonotonicTime,
    /// When the siblings that have not answered may be asked again.
    next_request_time: MonotonicTime,
}

pub(crate) struct ActorRepairStep {
    answered_siblings: Vec<NodeId>,
    checked_block: BlockNumber,
    /// For the next block, if it lacks an actor.
    request: Option<Vec<u8>>,
}

impl ActorRepair {
    pub fn is_complete(&self) -> bool {
        self.last_block.is_some_and(|block| block <= self.checked_block)
    }

    pub fn queue_response(&mut self, from: NodeId, response: &Bytes) {
        if self.last_block.is_some() && !self.is_complete() {
            self.responses.insert(from, response.clone());
        }
    }

    /// The blocks through `flushable_block` must be verified.
    pub fn create_work(
        &mut self,
        shard: &Arc<Shard>,
        flushable_block: BlockNumber,
        context: &Context,
    ) -> Option<Work> {
        if !context.actor_migration.is_pending || self.is_complete() {
            return None;
        }
        if self.last_block.is_none() {
            let last_block = (find_last_actorless_block(&context.feed.config).into_iter())
                .fold(flushable_block + u64::from(MAX_AGE), Ord::min);
            let first_actor = context.feed.config.audit_log.actors.0.first();
            let first_actor = first_actor.filter(|_| !list_siblings(shard.id, context).is_empty());
            self.checked_block =
                first_actor.map_or(last_block, |it| it.first_block.saturating_sub(1));
            self.last_block = Some(last_block);
        }
        let (first_block, last_block) =
            (self.checked_block + 1, self.last_block?.min(flushable_block));
        let is_due = !self.responses.is_empty() || context.now >= self.retry_time;
        // A sibling keeps only the newest request, and the repair of a corrupt file is more urgent.
        if !is_due || first_block > last_block || shard.store.is_repair_due() {
            return None;
        }
        self.retry_time = context.now + context.limits.fetch_timeout;
        let (store, responses) = (shard.store.clone(), std::mem::take(&mut self.responses));
        let run_step = move || {
            let mut answered_siblings = Vec::new();
            for (sibling, response) in responses {
                if store.copy_actors(first_block, &response)? {
                    answered_siblings.push(sibling);
                }
            }
            let (checked_block, request) =
                store.find_missing_actors(first_block, last_block, STEP_OPERATION_COUNT)?;
            Ok::<_, StorageError>(ActorRepairStep { answered_siblings, checked_block, request })
        };
        Some(Box::new(move || ReplicaEvent::ActorsRepaired(run_step())))
    }

    pub fn handle_step(&mut self, shard: ShardId, step: ActorRepairStep, context: &mut Context) {
        let ActorRepairStep { answered_siblings, checked_block, request } = step;
        self.answered_siblings.extend(answered_siblings);
        if checked_block > self.checked_block {
            self.skip_blocks(checked_block, context);
        }
        let Some(request) = request.map(Bytes::from) else { return };
        let mut siblings = list_siblings(shard, context);
        siblings.retain(|sibling| !self.answered_siblings.contains(sibling));
        if siblings.is_empty() {
            // No replica has the actor, or the operation never had one.
            return self.skip_blocks(checked_block + 1, context);
        }
        if context.now >= self.next_request_time {
            self.next_request_time = context.now + context.limits.fetch_timeout;
            for sibling in siblings {
                let message = ReplicaMessage::FetchRepair(request.clone());
                context.outgoing.send_to_sibling(sibling, shard, message);
            }
        }
        self.retry_time = self.next_request_time;
    }

    fn skip_blocks(&mut self, last_block: BlockNumber, context: &Context) {
        self.checked_block = last_block;
        (self.retry_time, self.next_request_time) = (context.now, context.now);
        self.answered_siblings.clear();
    }
}

//! Keeps a move from discarding the last intact copy of a block.
//!
//! The destination of a move may take catalog entries instead of blocks. The replica that it replaces
//! then verifies the objects of those blocks, and repairs them. The move waits for that while that
//! replica answers, and the removal of its files waits in any case.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_protocol::archive::ArchiveMessage;
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::peer::ReplicaMessage;
use mergeledger_storage::{ChainPosition, LinkCheck, ShardStore};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use crate::context::Context;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};
use crate::replica::Replica;

const ALL_BLOCKS: BlockNumber = BlockNumber(u64::MAX);

#[derive(Default)]
pub(super) struct Handovers {
    /// For the replicas that leave this node.
    verifications: BTreeMap<ShardId, Verification>,
    /// For the replicas that move here: the source, and the block that it has verified.
    verified_blocks: BTreeMap<ShardId, (NodeId, BlockNumber)>,
    /// When each source got the first request that it has not answered.
    unanswered_request_times: BTreeMap<NodeId, MonotonicTime>,
    next_request_time: MonotonicTime,
}

struct Verification {
    /// The replica's earlier blocks are verified.
    position: ChainPosition,
    /// The end of the destination's catalog, and when it stated that. Without it, all blocks are verified.
    request: Option<(BlockNumber, MonotonicTime)>,
    has_move_ended: bool,
}

impl Handovers {
    pub fn handle_tick<'a>(
        &mut self,
        replicas: impl Iterator<Item = &'a mut Replica>,
        context: &mut Context,
    ) {
        let is_request_due = context.now >= self.next_request_time;
        if is_request_due {
            self.next_request_time = context.now + context.limits.retransmit_timeout;
        }
        for replica in replicas {
            let shard = replica.get_shard_id();
            let (source, destination) = find_move(&context.feed.config, shard).unzip();
            match source.filter(|_| destination == Some(context.node)) {
                Some(source) => self.update_destination(replica, source, is_request_due, context),
                None => drop(self.verified_blocks.remove(&shard)),
            }
            match source == Some(context.node) || replica.is_releasing_history() {
                true => self.update_source(replica, context),
                false => drop(self.verifications.remove(&shard)),
            }
        }
    }

    pub fn handle_request(
        &mut self,
        (from, last_block): (NodeId, BlockNumber),
        replica: &Replica,
        context: &mut Context,
    ) {
        let shard = replica.get_shard_id();
        let Some(verification) = self.verifications.get_mut(&shard) else { return };
        verification.request = Some((last_block, context.now));
        let first_block = verification.position.block;
        let next_block = match replica.find_history_store() {
            _ if !context.store.has_archive() => None,
            Some(store) => store.find_next_held_block(first_block),
            None => Some(first_block),
        };
        let verified_block = next_block.map_or(ALL_BLOCKS, |block| block.saturating_sub(1));
        send_archive_message(from, shard, ArchiveMessage::VerifiedThrough(verified_block), context);
    }

    pub fn handle_response(&mut self, from: NodeId, shard: ShardId, verified_block: BlockNumber) {
        self.unanswered_request_times.remove(&from);
        self.verified_blocks.insert(shard, (from, verified_block));
    }

    pub fn find_due_position(
        &self,
        shard: ShardId,
        store: &ShardStore,
        context: &Context,
    ) -> Option<ChainPosition> {
        #[cfg(feature = "planted-bugs")]
        if is_planted(PlantedBug::RemovalSkipsArchiveVerification) {
            return None;
        }
        let &Verification { position, request, .. } = self.verifications.get(&shard)?;
        let last_block = request.map_or(ALL_BLOCKS, |(block, _)| block);
        let last_block = last_block.min(context.feed.archive.get_position(shard).object_block);
        let block = store.find_next_held_block(position.block).filter(|&it| it <= last_block)?;
        Some(if block == position.block { position } else { block.into() })
    }

    pub fn record_check(&mut self, shard: ShardId, check: &LinkCheck) {
        if let Some(verification) = self.verifications.get_mut(&shard) {
            verification.position = check.next_cursor.into();
        }
    }

    fn update_destination(
        &mut self,
        replica: &mut Replica,
        source: NodeId,
        is_request_due: bool,
        context: &mut Context,
    ) {
        let shard = replica.get_shard_id();
        if let Some(store) = replica.find_history_store().filter(|_| is_request_due) {
            let last_block = store.get_first_local_block().saturating_sub(1);
            let request = ReplicaMessage::Archive(ArchiveMessage::VerifyThrough(last_block));
            context.outgoing.send_to_sibling(source, shard, request);
            self.unanswered_request_times.entry(source).or_insert(context.now);
        }
        let is_silent = (self.unanswered_request_times.get(&source))
            .is_some_and(|&time| context.has_elapsed(time, get_silence_timeout(context)));
        replica.set_handover_block(match self.verified_blocks.get(&shard) {
            _ if is_silent => ALL_BLOCKS,
            #[cfg(feature = "planted-bugs")]
            _ if is_planted(PlantedBug::RemovalSkipsArchiveVerification) => ALL_BLOCKS,
            Some(&(node, block)) if node == source => block,
            _ => BlockNumber(0),
        });
    }

    fn update_source(&mut self, replica: &mut Replica, context: &mut Context) {
        let shard = replica.get_shard_id();
        let verification = self.verifications.entry(shard).or_insert(Verification {
            position: BlockNumber(1).into(),
            request: None,
            has_move_ended: false,
        });
        // The destination's catalog may have grown since an old request.
        if !verification.has_move_ended {
            let timeout = get_silence_timeout(context);
            verification.request.take_if(|(_, time)| context.has_elapsed(*time, timeout));
        }
        verification.has_move_ended = replica.is_releasing_history();
        if let Some(store) = replica.find_history_store().filter(|_| replica.is_releasing_history())
            && self.find_due_position(shard, store, context).is_none()
        {
            self.verifications.remove(&shard);
            replica.start_removal(context);
        }
    }
}

fn get_silence_timeout(context: &Context) -> Duration {
    context.limits.fetch_timeout * 5
}

/// Returns the source and the destination.
fn find_move(config: &ClusterConfig, shard: ShardId) -> Option<(NodeId, NodeId)> {
    let placement = config.get_placement(shard);
    let row = config.find_node(placement.joining.or(placement.leaving)?)?.row;
    let replica = *placement.replicas.get(usize::from(row))?;
    Some((placement.leaving.unwrap_or(replica), placement.joining.unwrap_or(replica)))
}

pub(super) fn send_archive_message(
    to: NodeId,
    shard: ShardId,
    message: ArchiveMessage,
    context: &mut Context,
) {
    context.outgoing.send_to_sibling(to, shard, ReplicaMessage::Archive(message));
}

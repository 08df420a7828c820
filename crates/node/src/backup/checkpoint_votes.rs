//! The second vote for the checkpoints that siblings have uploaded.

use mergeledger_protocol::archive::CheckpointVote;

use crate::context::Context;
use crate::replica::Replica;
use crate::replica_set::ReplicaSet;

/// Returns a vote for each proposed checkpoint whose state this node's replica has had too.
pub(crate) fn confirm_checkpoints(replicas: &ReplicaSet, context: &Context) -> Vec<CheckpointVote> {
    let create_vote = |replica: &Replica| {
        let upload = context.feed.archive.checkpoints.get(&replica.get_shard_id())?.proposed?;
        let state_digest = replica.find_state_digest(upload.checkpoint.block)?;
        (upload.node != context.node && upload.state_digest == state_digest)
            .then_some(CheckpointVote { node: context.node, is_upload: false, ..upload })
    };
    replicas.iter().filter_map(create_vote).collect()
}

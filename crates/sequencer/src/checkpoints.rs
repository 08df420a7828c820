//! Records an uploaded checkpoint once a second replica has had the same state at its block.
//!
//! A shard with one replica needs only the upload's vote.

use std::sync::Arc;

use mergeledger_protocol::archive::{CheckpointVote, ShardCheckpoints};

use crate::state::State;

/// The older ones serve a restore whose newest checkpoint is lost, or follows the restored block.
const MAX_CONFIRMED_COUNT: usize = 3;

/// Returns the shard's checkpoints after `vote`, unless the vote changes nothing.
pub(crate) fn evaluate_checkpoint_vote(
    state: &State,
    vote: &CheckpointVote,
) -> Option<ShardCheckpoints> {
    let &CheckpointVote { shard, node, checkpoint, state_digest, is_upload } = vote;
    let replicas = &state.config.shards.get(shard.to_index())?.replicas;
    let ShardCheckpoints { mut confirmed, proposed } =
        state.archive.checkpoints.get(&shard).cloned().unwrap_or_default();
    let is_valid = replicas.contains(&node)
        && checkpoint.block <= state.watermark
        && confirmed
            .last()
            .is_none_or(|&last| last.block <= checkpoint.block && last != checkpoint);
    let is_confirmation = match proposed {
        _ if is_upload => replicas.len() == 1,
        Some(upload) => {
            upload.node != node
                && (upload.checkpoint, upload.state_digest) == (checkpoint, state_digest)
        }
        None => false,
    };
    if is_valid && is_confirmation {
        confirmed.retain(|other| other.block < checkpoint.block);
        confirmed.push(checkpoint);
        confirmed.drain(..confirmed.len().saturating_sub(MAX_CONFIRMED_COUNT));
        return Some(ShardCheckpoints { confirmed, proposed: None });
    }
    let is_newest = proposed.is_none_or(|upload| upload.checkpoint.block < checkpoint.block);
    (is_valid && is_upload && is_newest)
        .then_some(ShardCheckpoints { confirmed, proposed: Some(*vote) })
}

pub(crate) fn apply_checkpoint_votes(state: &mut State, votes: &[CheckpointVote]) {
    for vote in votes {
        if let Some(checkpoints) = evaluate_checkpoint_vote(state, vote) {
            Arc::make_mut(&mut state.archive).checkpoints.insert(vote.shard, checkpoints);
        }
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::archive::CheckpointId;
    use mergeledger_types::{BlockNumber, NodeId, ShardId};

    use super::*;
    use crate::fixtures::create_final_state;

    const CHECKPOINT: CheckpointId = CheckpointId { block: BlockNumber(3), object_hash: Some(7) };
    const UPLOAD: CheckpointVote = CheckpointVote {
        shard: ShardId(0),
        node: NodeId(1),
        checkpoint: CHECKPOINT,
        state_digest: 5,
        is_upload: true,
    };
    const MATCH: CheckpointVote = CheckpointVote { node: NodeId(2), is_upload: false, ..UPLOAD };

    /// The watermark is block 4.
    fn list_confirmed_blocks(replica_count: u32, votes: &[CheckpointVote]) -> Vec<u64> {
        let mut state = create_final_state();
        state.archive = Arc::default();
        state.edit_config().shards[0].replicas = (1..=replica_count).map(NodeId).collect();
        apply_checkpoint_votes(&mut state, votes);
        state.archive.get_checkpoints(ShardId(0)).iter().map(|it| it.block.0).collect()
    }

    fn create_votes(block: u64) -> [CheckpointVote; 2] {
        let checkpoint = CheckpointId { block: BlockNumber(block), ..CHECKPOINT };
        [UPLOAD, MATCH].map(|vote| CheckpointVote { checkpoint, ..vote })
    }

    #[test]
    fn checkpoint_is_recorded_only_after_a_sibling_has_had_its_state() {
        assert_eq!(list_confirmed_blocks(3, &[UPLOAD, MATCH]), [3]);
        assert_eq!(list_confirmed_blocks(1, &[UPLOAD]), [3]);
        for second_vote in [
            CheckpointVote { node: NodeId(1), ..MATCH },
            CheckpointVote { node: NodeId(4), ..MATCH },
            CheckpointVote { is_upload: true, ..MATCH },
            CheckpointVote { state_digest: 6, ..MATCH },
            CheckpointVote {
                checkpoint: CheckpointId { object_hash: Some(8), ..CHECKPOINT },
                ..MATCH
            },
        ] {
            assert_eq!(list_confirmed_blocks(3, &[UPLOAD, second_vote]), [0; 0], "{second_vote:?}");
        }
    }

    #[test]
    fn only_the_last_checkpoints_up_to_the_watermark_stay_recorded() {
        let votes = [1, 2, 3, 4, 2, 5].map(create_votes).concat();
        assert_eq!(list_confirmed_blocks(3, &votes), [2, 3, 4]);
    }
}

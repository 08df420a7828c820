//! A node whose replicas have diverged: its digests differ from its siblings', and their effects do
//! not continue its chain. The fault rewrites the node's frames, so that clients still get correct
//! outcomes and the history check stays exact.

use std::time::Duration;

use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::peer::{PeerFrame, PeerMessage, ReplicaMessage};
use mergeledger_types::{NodeId, Outcome};

use crate::{Cluster, NodeAction};

const DETECTION_TIMEOUT: Duration = Duration::from_secs(20);

/// Converts `frame` between the view of a diverged node and that of its siblings.
pub(crate) fn alter_digests(frame: &mut PeerFrame) {
    for message in &mut frame.messages {
        let PeerMessage::Replica { message, .. } = message else { continue };
        match message {
            ReplicaMessage::Digest { digest, .. } | ReplicaMessage::CopiedDigest { digest, .. } => {
                *digest = !*digest
            }
            // No operation has this index.
            ReplicaMessage::Decisions(decisions) => {
                for entry in &mut decisions.entries {
                    entry.exceptions.push((
                        u32::MAX,
                        OperationResult::Replayed(Outcome::Committed { block: decisions.block }),
                    ));
                }
            }
            _ => {}
        }
    }
}

/// Makes the receiver reject the effects in `frame`.
pub(crate) fn alter_effects(frame: &mut PeerFrame) {
    for message in &mut frame.messages {
        let blocks = match message {
            PeerMessage::Replica { message: ReplicaMessage::Blocks(blocks), .. } => {
                blocks.as_mut_slice()
            }
            PeerMessage::Replica { message: ReplicaMessage::Effects(block), .. } => {
                std::slice::from_mut(block)
            }
            _ => continue,
        };
        for block in blocks {
            block.effects = block.effects.iter().map(|byte| byte ^ 1).collect();
        }
    }
}

/// Makes `node` diverge, and panics unless it alone stops and refuses to restart on its disk. Then
/// starts it on an empty one.
pub fn check_divergence_detection(cluster: &mut Cluster, node: NodeId) {
    cluster.apply_to_node(node, NodeAction::Diverge);
    cluster.apply_to_node(node, NodeAction::Start);
    cluster.wait_until("the diverged node stops", DETECTION_TIMEOUT, |cluster| {
        cluster.get_status(node).is_none()
    });
    cluster.apply_to_node(node, NodeAction::CutPower);
    cluster.apply_to_node(node, NodeAction::Start);
    assert!(cluster.get_status(node).is_none(), "node {node} restarted on its diverged disk");
    cluster.apply_to_node(node, NodeAction::EmptyDisk);
    cluster.apply_to_node(node, NodeAction::Start);
}

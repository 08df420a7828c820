//! A node whose replicas have diverged: its digests differ from its siblings', and their effects do
//! not continue its chain. The fault rewrites the node's frames, so that clients still get correct
//! outcomes and the history check stays exact.

use std::time::Duration;

use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::peer::{PeerFrame, PeerMessage, ReplicaMessage, RoundDigest};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{BlockNumber, NodeId, Outcome};

use crate::{Cluster, NodeAction};

const DETECTION_TIMEOUT: Duration = Duration::from_secs(20);

/// Converts `frame` between the view of a diverged node and that of its siblings. Their chains were equal
/// up to `fork_block`, if that is known.
pub(crate) fn alter_digests(frame: &mut PeerFrame, fork_block: Option<BlockNumber>) {
    for message in &mut frame.messages {
        let PeerMessage::Replica { message, .. } = message else { continue };
        match message {
            ReplicaMessage::Digest { digest, .. }
            | ReplicaMessage::CopiedDigest { digest, .. }
            | ReplicaMessage::RoundDigest(RoundDigest { digest, .. })
            | ReplicaMessage::ForwardedDigest { digest, .. } => *digest = !*digest,
            ReplicaMessage::DigestAfterCopy { digest, copied_block, copied_digest, .. } => {
                *digest = !*digest;
                if Some(*copied_block) > fork_block {
                    *copied_digest = !*copied_digest;
                }
            }
            // No operation has this index.
            ReplicaMessage::Decisions(decisions) => {
                for entry in &mut decisions.entries {
                    entry.exceptions.push((
                        u32::MAX,
                        OperationResult::Replayed(Outcome::new(decisions.block, None)),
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
    assert_siblings_raise_alert(cluster, node);
    cluster.apply_to_node(node, NodeAction::CutPower);
    cluster.apply_to_node(node, NodeAction::Start);
    assert!(cluster.get_status(node).is_none(), "node {node} restarted on its diverged disk");
    cluster.apply_to_node(node, NodeAction::EmptyDisk);
    cluster.apply_to_node(node, NodeAction::Start);
}

/// Like [`check_divergence_detection`], after a fault that may precede a sibling's copy. If
/// `has_copying_sibling`, that sibling cannot vote, and `node` may stay disputed instead of stopping.
pub(crate) fn check_detection_beside_copy(
    cluster: &mut Cluster,
    node: NodeId,
    has_copying_sibling: impl Fn(&Cluster) -> bool,
) {
    let timeout = cluster.scale_duration(DETECTION_TIMEOUT);
    let has_stopped = cluster.run_until(timeout, |cluster| cluster.get_status(node).is_none());
    if has_stopped {
        return check_divergence_detection(cluster, node);
    }
    assert!(has_copying_sibling(cluster), "node {node} has not stopped");
    let status = cluster.get_status(node).expect("the node has not stopped");
    assert!(status.disputed_replica_count > 0 && status.serving_replica_count == 0, "{status:?}");
    assert_siblings_raise_alert(cluster, node);
    cluster.apply_to_node(node, NodeAction::CutPower);
    cluster.apply_to_node(node, NodeAction::Start);
    let is_serving = |cluster: &Cluster| {
        cluster.get_status(node).is_some_and(|status| status.serving_replica_count > 0)
    };
    assert!(!cluster.run_until(timeout, is_serving), "node {node} serves after a restart");
    cluster.apply_to_node(node, NodeAction::EmptyDisk);
    cluster.apply_to_node(node, NodeAction::Start);
}

/// Under older rules, a node cannot announce its exit.
fn assert_siblings_raise_alert(cluster: &Cluster, node: NodeId) {
    if cluster.get_config().rules.iter().all(|rules| rules.version < RulesVersion::PROTOCOL_4) {
        return;
    }
    let others = cluster.list_nodes().into_iter().filter(|&other| other != node);
    let mut statuses = others.filter_map(|other| cluster.get_status(other));
    assert!(
        statuses.any(|status| status.counters.digest_tie_count > 0),
        "no sibling of node {node} has counted its divergence"
    );
}

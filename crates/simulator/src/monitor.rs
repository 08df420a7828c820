//! Watches frames and statuses for forks that no client has seen yet, and for rare paths.

use std::collections::BTreeMap;

use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::encode;
use mergeledger_protocol::peer::{PeerFrame, PeerMessage, ReplicaMessage, RoundDigest, RoundId};
use mergeledger_protocol::status::NodeStatus;
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use crate::{Probe, ProbeCounts};

/// The frames that a node has sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrameCounts {
    /// To clients. All other counts are of peer frames.
    pub response_count: u64,
    pub total_count: u64,
    /// Frames with a bundle or a subscription.
    pub exchange_count: u64,
    /// The bytes of those messages, both sent and received, so a forwarded bundle counts twice.
    pub exchange_bytes: u64,
    pub subscription_count: u64,
    pub block_request_count: u64,
    /// In the answers to those requests.
    pub copied_entry_count: u64,
    /// Stream entries in all frames, including retransmissions.
    pub entry_count: u64,
}

#[derive(Default)]
pub(crate) struct Monitor {
    digests: BTreeMap<(ShardId, BlockNumber), (NodeId, ShardDigest)>,
    round_digests: BTreeMap<(ShardId, RoundId), (NodeId, u128)>,
    /// The last status in which each node was serving.
    statuses: BTreeMap<NodeId, NodeStatus>,
    pub frame_counts: BTreeMap<NodeId, FrameCounts>,
}

impl Monitor {
    /// The digests of a sender that `is_suspect` may be wrong.
    pub fn inspect_frame(
        &mut self,
        from: NodeId,
        to: NodeId,
        frame: &PeerFrame,
        is_suspect: bool,
        probes: &mut ProbeCounts,
    ) {
        let exchange_messages = frame.messages.iter().filter(|message| {
            matches!(
                message,
                PeerMessage::Exchange(_) | PeerMessage::Relay { .. } | PeerMessage::Subscribe(_)
            )
        });
        let exchange_bytes: u64 =
            exchange_messages.map(|message| encode(message).len() as u64).sum();
        if exchange_bytes > 0 {
            self.frame_counts.entry(to).or_default().exchange_bytes += exchange_bytes;
        }
        let counts = self.frame_counts.entry(from).or_default();
        counts.total_count += 1;
        counts.exchange_count += u64::from(exchange_bytes > 0);
        counts.exchange_bytes += exchange_bytes;
        for message in &frame.messages {
            match *message {
                PeerMessage::Relay { .. } => probes.record_hit(Probe::RelayedBundle),
                PeerMessage::Subscribe(_) => counts.subscription_count += 1,
                PeerMessage::Exchange(ref bundle) if bundle.round.step == 4 => {
                    probes.record_hit(Probe::SecondPass);
                }
                PeerMessage::Replica { message: ReplicaMessage::Entries(ref entries), .. } => {
                    counts.entry_count += entries.len() as u64;
                }
                PeerMessage::Replica { message: ReplicaMessage::Blocks(ref blocks), .. } => {
                    counts.copied_entry_count +=
                        blocks.iter().map(|it| it.entries.len() as u64).sum::<u64>()
                }
                PeerMessage::Replica { message: ReplicaMessage::FetchBlocks(_), .. } => {
                    counts.block_request_count += 1;
                }
                PeerMessage::Replica { message: ReplicaMessage::Effects(_), .. } => {
                    probes.record_hit(Probe::PushedEffects);
                }
                PeerMessage::Replica { message: ReplicaMessage::FetchEntries(_), .. } => {
                    probes.record_hit(Probe::FetchedEntry);
                }
                PeerMessage::Replica {
                    shard,
                    message: ReplicaMessage::RoundDigest(RoundDigest { round, digest, .. }),
                } if !is_suspect => {
                    let (other, expected) =
                        *self.round_digests.entry((shard, round)).or_insert((from, digest));
                    assert!(
                        digest == expected,
                        "fork: nodes {other} and {from} differ on shard {shard} in {round:?}"
                    );
                }
                PeerMessage::Replica {
                    shard,
                    message: ReplicaMessage::Digest { block, digest },
                } if !is_suspect => {
                    let (other, expected) =
                        *self.digests.entry((shard, block)).or_insert((from, digest));
                    assert!(
                        digest == expected,
                        "fork: nodes {other} and {from} differ on shard {shard} at block {block}"
                    );
                }
                _ => {}
            }
        }
    }

    pub fn inspect_status(&mut self, status: NodeStatus, probes: &mut ProbeCounts) {
        if let Some(previous) = self.statuses.get(&status.node)
            && status.is_serving
        {
            let (old, new) = (&previous.sequencer, &status.sequencer);
            for (probe, is_hit) in [
                (Probe::RecycledLog, status.log_bytes < previous.log_bytes),
                (Probe::LeaderChange, new.leader != old.leader && new.leader == Some(status.node)),
                (
                    Probe::Substitution,
                    status.routes.substituted_nodes.len() > previous.routes.substituted_nodes.len(),
                ),
                (
                    Probe::Follower,
                    previous.routes.is_substituted(status.node)
                        && status.counters.executed_block_count
                            == previous.counters.executed_block_count
                        && status.counters.copied_block_count
                            > previous.counters.copied_block_count,
                ),
                (Probe::VoterChange, new.voters != old.voters),
                (Probe::ReplicaMove, status.replica_count > previous.replica_count),
            ] {
                if is_hit {
                    probes.record_hit(probe);
                }
            }
        }
        if status.is_serving {
            self.statuses.insert(status.node, status);
        }
    }

    pub fn find_newest_status(&self) -> Option<&NodeStatus> {
        self.statuses.values().max_by_key(|status| status.last_cut_block)
    }
}

/// Describes a frame without its bulk data.
pub(crate) fn describe_frame(frame: &PeerFrame) -> String {
    let describe_message = |message: &PeerMessage| match message {
        PeerMessage::Sequencer(bytes) => format!("Sequencer({} bytes)", bytes.len()),
        PeerMessage::Exchange(bundle) => {
            format!(
                "Exchange({:?} {:?} to {:?})",
                bundle.round, bundle.sources, bundle.destinations
            )
        }
        PeerMessage::Relay { target, bundle } => {
            format!("Relay({:?} {:?} to node {target})", bundle.round, bundle.sources)
        }
        PeerMessage::Subscribe(subscription) => format!("{subscription:?}"),
        PeerMessage::Timestamp(_) | PeerMessage::Echo { .. } => format!("{message:?}"),
        PeerMessage::Replica { shard, message } => {
            format!("shard {shard} {}", describe_replica_message(message))
        }
    };
    frame.messages.iter().map(describe_message).collect::<Vec<_>>().join("; ")
}

fn describe_replica_message(message: &ReplicaMessage) -> String {
    match message {
        ReplicaMessage::Entries(entries) => {
            format!("Entries({:?})", entries.iter().map(|entry| entry.id).collect::<Vec<_>>())
        }
        ReplicaMessage::Blocks(blocks) => {
            format!("Blocks({:?})", blocks.iter().map(|copied| copied.block).collect::<Vec<_>>())
        }
        ReplicaMessage::FetchSnapshot(bytes) => format!("FetchSnapshot({} bytes)", bytes.len()),
        ReplicaMessage::SnapshotChunk(bytes) => format!("SnapshotChunk({} bytes)", bytes.len()),
        _ => format!("{message:?}"),
    }
}

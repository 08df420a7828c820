//! Exchange and replica messages, handled by a node of a running three-node cluster.

#![no_main]

use mergeledger_fuzz::cluster::{Injection, handle_peer_frame, record_peer_messages};
use mergeledger_fuzz::define_target;
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::{archive::ArchiveMessage, decode_prefix, encode, peer::*};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

define_target!(create_seeds, run_input);

/// The target `sequencer_message` covers the other messages.
fn is_in_scope(message: &PeerMessage) -> bool {
    !matches!(message, PeerMessage::Sequencer(_))
}

/// Returns the kinds of message that a cluster without faults does not send.
fn create_recovery_messages() -> Vec<PeerMessage> {
    let (block, shard) = (BlockNumber(3), ShardId(0));
    let (round, shards) = (RoundId { block, step: 0 }, vec![shard, ShardId(1)]);
    let bundle = ExchangeBundle {
        round,
        sources: shards.clone(),
        destinations: shards.clone(),
        layout: vec![(1, 1)],
        payload: vec![0].into(),
        is_subscribed: false,
    };
    let copy = CopiedBlock { block, ranges: vec![], entries: vec![], effects: vec![1].into() };
    let replica_messages = [
        ReplicaMessage::FetchEntries(Vec::new()),
        ReplicaMessage::FetchBlocks(BlockRequest {
            first_block: BlockNumber(1),
            last_block: block,
            first_block_with_entries: block,
            byte_limit: 1000,
        }),
        ReplicaMessage::Blocks(vec![copy.clone()]),
        ReplicaMessage::Effects(copy),
        ReplicaMessage::Follow { last_block: block + 20, source: NodeId(1) },
        ReplicaMessage::FetchRepair(vec![0].into()),
        ReplicaMessage::Archive(ArchiveMessage::CheckBlock(block)),
        ReplicaMessage::Archive(ArchiveMessage::VerifyThrough(block)),
        ReplicaMessage::Archive(ArchiveMessage::VerifiedThrough(block)),
        ReplicaMessage::BlocksUnavailable { first_block: block, checkpoint_block: block },
        ReplicaMessage::FetchSnapshot(vec![0].into()),
        ReplicaMessage::SnapshotChunk(vec![0].into()),
        ReplicaMessage::Digest { block, digest: ShardDigest { effects: 0, state: 0 } },
        ReplicaMessage::FetchWatermarkDigest(block),
        ReplicaMessage::WatermarkDigest { block, digest: None },
    ];
    let mut messages = vec![
        PeerMessage::Exchange(bundle.clone()),
        PeerMessage::Relay { target: NodeId(3), bundle },
        PeerMessage::Subscribe(Subscription {
            first_round: round,
            last_block: block + 5,
            sources: shards.clone(),
            destinations: shards,
        }),
    ];
    messages.extend(replica_messages.map(|message| PeerMessage::Replica { shard, message }));
    messages
}

/// An input is the index of the message that it precedes, and its own messages.
fn create_seeds() -> Vec<Vec<u8>> {
    let recorded_messages = record_peer_messages().into_iter().map(|(_, message)| message);
    let recovery_messages = create_recovery_messages().into_iter().map(|message| (0, message));
    let messages = recorded_messages.enumerate().filter(|(_, message)| is_in_scope(message));
    messages
        .chain(recovery_messages)
        .map(|(index, message)| encode(&(index, vec![message])))
        .collect()
}

fn run_input(mut input: &[u8]) -> Option<()> {
    let (message_index, mut messages): (_, Vec<_>) = decode_prefix(&mut input).ok()?;
    messages.retain(is_in_scope);
    let frame = (!messages.is_empty()).then_some(PeerFrame { lineage: None, messages })?;
    handle_peer_frame(Injection { message_index, from: NodeId(2), frame });
    Some(())
}

//! Hands each peer message to the role that handles it.

use mergeledger_protocol::peer::{PeerMessage, ReplicaMessage};
use mergeledger_sequencer::Sequencer;
use mergeledger_types::NodeId;

use crate::archive::Archiver;
use crate::context::Context;
use crate::exchange::Exchange;
use crate::replica_set::ReplicaSet;

/// The parts of the node that peer messages reach.
pub(crate) struct PeerRouter<'a> {
    pub sequencer: &'a mut Sequencer,
    pub replicas: &'a mut ReplicaSet,
    pub exchange: &'a mut Exchange,
    pub archiver: &'a mut Archiver,
    pub context: &'a mut Context,
}

impl PeerRouter<'_> {
    pub fn deliver_message(&mut self, from: NodeId, message: PeerMessage) {
        let context = &mut *self.context;
        match message {
            PeerMessage::Sequencer(bytes) => {
                self.sequencer.handle_message(context.now, from, bytes)
            }
            // The sequencer tells a removed node to stop; nothing else listens to it.
            _ if context.feed.config.find_node(from).is_none() => {}
            PeerMessage::Exchange(bundle) => {
                let is_needed =
                    |shard, block| self.replicas.is_block_in_window(shard, block, context);
                self.exchange.handle_bundle(from, &bundle, is_needed, context);
            }
            PeerMessage::Relay { target, bundle } => {
                self.exchange.handle_relayed_bundle(from, target, bundle, context)
            }
            PeerMessage::Subscribe(subscription) => {
                self.exchange.handle_subscription(from, subscription, context)
            }
            PeerMessage::Timestamp(timestamp) => {
                context.outgoing.round_trips.handle_timestamp(context.now, from, timestamp)
            }
            PeerMessage::Echo { timestamp, hold_duration } => context
                .outgoing
                .round_trips
                .handle_echo(context.now, from, timestamp, hold_duration),
            PeerMessage::Replica { shard, message } => {
                let Some(replica) = self.replicas.find_replica(shard) else { return };
                match message {
                    ReplicaMessage::Archive(message) => {
                        self.archiver.handle_message((from, message), replica, context)
                    }
                    ReplicaMessage::RoundDigest(digest) => {
                        self.exchange.handle_round_digest(from, shard, digest, context)
                    }
                    message => replica.handle_message(from, message, context),
                }
            }
        }
    }

    pub fn deliver_local_messages(&mut self) {
        loop {
            let messages = self.context.outgoing.take_local_messages();
            if messages.is_empty() {
                return;
            }
            for message in messages {
                self.deliver_message(self.context.node, message);
            }
        }
    }
}

//! Sequencer messages, handled by a node of a running three-node cluster.

#![no_main]

use std::{panic, sync::Once};

use mergeledger_fuzz::cluster::{Injection, handle_peer_frame, record_peer_messages};
use mergeledger_fuzz::{define_target, prepend_selector, split_selector};
use mergeledger_protocol::peer::{PeerFrame, PeerMessage};
use mergeledger_types::NodeId;

define_target!(create_seeds, run_input);

fn create_seeds() -> Vec<Vec<u8>> {
    let create_seed = |(from, message): (NodeId, _)| match message {
        PeerMessage::Sequencer(bytes) => Some(prepend_selector(from.0 as usize - 2, &bytes)),
        _ => None,
    };
    record_peer_messages().into_iter().filter_map(create_seed).collect()
}

/// Peers are trusted to follow Raft, and raft-rs panics on a message that contradicts its state.
/// Such a panic unwinds, and any other reaches libFuzzer's hook, which aborts.
fn ignore_raft_panics() {
    let abort_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        if !info.location().is_some_and(|location| location.file().contains("/raft-0.")) {
            abort_hook(info);
        }
    }));
}

fn run_input(input: &[u8]) -> Option<()> {
    static HOOK_INSTALLATION: Once = Once::new();
    HOOK_INSTALLATION.call_once(ignore_raft_panics);
    let (sender_index, bytes) = split_selector(input, 2)?;
    let frame =
        PeerFrame { lineage: None, messages: vec![PeerMessage::Sequencer(bytes.to_vec().into())] };
    let from = NodeId(sender_index as u32 + 2);
    panic::catch_unwind(|| handle_peer_frame(Injection { message_index: 0, from, frame })).ok()
}

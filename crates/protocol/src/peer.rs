//! Messages between nodes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Everything that one node has for another at one moment. A frame may be lost, duplicated or
/// reordered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerFrame {
    pub messages: Vec<PeerMessage>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Opaque outside the sequencer crate.
    Sequencer(Bytes),
}

//! How far a shard has consumed its streams.

use std::collections::BTreeMap;

use mergeledger_protocol::config::ShardEpoch;
use mergeledger_protocol::cut::StreamRange;
use mergeledger_protocol::peer::EntryId;
use mergeledger_types::NodeId;
use serde::{Deserialize, Serialize};

/// The entries that no later block can contain. A checkpoint stores it, because an entry can be
/// logged before a checkpoint and cut after it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Frontier {
    epoch: ShardEpoch,
    positions: BTreeMap<NodeId, u64>,
}

impl Frontier {
    pub fn contains_entry(&self, id: EntryId) -> bool {
        let is_consumed =
            || self.positions.get(&id.stream.writer).is_some_and(|&last| id.position <= last);
        id.stream.epoch < self.epoch || (id.stream.epoch == self.epoch && is_consumed())
    }

    pub fn consume_range(&mut self, range: &StreamRange) {
        self.close_epochs_before(range.stream.epoch);
        if range.stream.epoch == self.epoch {
            self.positions.insert(range.stream.writer, range.last_position);
        }
    }

    pub fn close_epochs_before(&mut self, epoch: ShardEpoch) {
        if epoch > self.epoch {
            *self = Self { epoch, positions: BTreeMap::new() };
        }
    }
}

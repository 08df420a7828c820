//! Executes the blocks that stopped nodes may have answered without logging their effects.

use std::sync::Arc;

use bytes::Bytes;
use mergeledger_executor::{Inbox, Outbox};
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::cut::{Cut, StreamRange};
use mergeledger_protocol::peer::StreamEntry;
use mergeledger_types::{BlockNumber, MonotonicTime, ShardId};

use super::stopped_node::{StoppedNode, StoppedShard, convert_shard_error};
use crate::NodeError;
use crate::log::{BlockSource, EntrySource, Payload};
use crate::replica::{CutSource, StepResult};

/// One shard's part of a block.
pub struct ExecutedBlock {
    pub block: BlockNumber,
    pub(super) shard: ShardId,
    ranges: Vec<StreamRange>,
    entries: Vec<StreamEntry>,
    effects: Bytes,
}

impl ExecutedBlock {
    pub(super) fn to_source(&self) -> BlockSource {
        BlockSource {
            block: self.block,
            ranges: self.ranges.clone(),
            entries: self.entries.iter().cloned().map(EntrySource::from).collect(),
            effects: Payload::from_memory(self.effects.clone()),
        }
    }
}

/// `shards` are all shards in order, at the block before `cut`. After an error, which names the
/// shard that caused it, they must not be used.
pub fn execute_stopped_block(
    nodes: &[StoppedNode],
    shards: &[StoppedShard],
    config: &ClusterConfig,
    cut: &Arc<Cut>,
) -> Result<Vec<ExecutedBlock>, (ShardId, NodeError)> {
    let (block, mut parts, mut outboxes) = (cut.block, Vec::new(), Vec::<Outbox>::new());
    let convert_error = |shard| move |error| (shard, convert_shard_error(shard, block)(error));
    for StoppedShard(shard) in shards {
        let incomplete = || (shard.id, NodeError::IncompleteShard { shard: shard.id, block });
        if shard.lock_state().ledger.get_block() + 1 != block {
            return Err(incomplete());
        }
        shard.lock_state().ledger.recover_actors_from_list(&config.audit_log.actors);
        if shard.lock_state().ledger.has_lost_actors() {
            return Err((shard.id, NodeError::LostActors { shard: shard.id }));
        }
        let (ranges, mut entries) = (cut.get_shard_ranges(shard.id).to_vec(), Vec::new());
        for &range in &ranges {
            let range_entries = nodes.iter().find_map(|node| node.load_entries(range));
            entries.extend(range_entries.ok_or_else(incomplete)?);
        }
        let source = CutSource {
            shard: shard.id,
            cut: Arc::clone(cut),
            entries: entries.iter().cloned().map(EntrySource::from).collect(),
            assets: crate::sequencer_view::list_assets(config, block),
            actors: config.audit_log.actors.clone(),
            rules_version: config.get_rules_version(block),
            cap_window: config.find_cap_window(block, cut.timestamp_micros),
            id_window: config.get_id_window(block),
            max_open_hold_count: config.get_max_open_hold_count(),
            fault: None,
        };
        outboxes.push(shard.begin_block(source).map_err(convert_error(shard.id))?);
        parts.push(ExecutedBlock {
            block,
            shard: shard.id,
            ranges,
            entries,
            effects: Bytes::new(),
        });
    }
    // All shards finish after the same step.
    while !outboxes.is_empty() {
        let sent = std::mem::take(&mut outboxes);
        for (StoppedShard(shard), part) in shards.iter().zip(&mut parts) {
            let inbox = Inbox::from_iter(sent.iter().map(|outbox| outbox.get_message(shard.id)));
            let result = shard.advance_block(&inbox, MonotonicTime::default());
            match result.map_err(convert_error(shard.id))? {
                StepResult::Sent(outbox, _) => outboxes.push(outbox),
                StepResult::Completed(completed) => part.effects = completed.effects,
            }
        }
    }
    for &ExecutedBlock { shard, ref effects, .. } in &parts {
        if nodes.iter().filter_map(|node| node.load_effects(shard, block)).any(|it| it != effects) {
            return Err((shard, NodeError::Diverged { shard, block }));
        }
    }
    Ok(parts)
}

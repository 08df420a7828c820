//! The exchange of decisions between siblings, so that each writer replies at the pace of the
//! fastest row. See `journal/fastest-row.md`.
//!
//! They only save time: the writer's own replica yields the same decisions later, in order and
//! without loss. They omit other writers' IDs, so they never extend the writer's ID check.

use std::collections::BTreeMap;

use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::decisions::{DecisionStage, Decisions, EntryDecisions};
use mergeledger_protocol::peer::ReplicaMessage;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use crate::context::Context;

#[derive(Default)]
pub(crate) struct SiblingDecisions {
    /// The newest that each sibling has sent, and so does not need.
    newest_stages: BTreeMap<NodeId, (BlockNumber, DecisionStage)>,
    /// Those that this replica has yet to compare with its own.
    unverified: BTreeMap<BlockNumber, Vec<(NodeId, EntryDecisions)>>,
}

impl SiblingDecisions {
    /// Sends each sibling what `select_decisions` returns for it, unless that tells it nothing.
    pub fn send_decisions(
        &self,
        shard: ShardId,
        (block, stage): (BlockNumber, DecisionStage),
        select_decisions: impl Fn(NodeId) -> Decisions,
        context: &mut Context,
    ) {
        let config = &context.feed.config;
        if config.get_rules_version(block) < RulesVersion::PROTOCOL_3 {
            return;
        }
        for &sibling in &config.get_placement(shard).replicas {
            if sibling == context.node || self.newest_stages.get(&sibling) >= Some(&(block, stage))
            {
                continue;
            }
            let mut decisions = select_decisions(sibling);
            if stage == DecisionStage::Finished {
                // The last grant round has sent all outcomes.
                decisions.resolved.clear();
                decisions.entries.retain(|entry| {
                    entry.exceptions.iter().any(|(_, result)| *result == OperationResult::Deferred)
                });
            }
            if !decisions.entries.is_empty() || !decisions.resolved.is_empty() {
                context.outgoing.send_to_sibling(
                    sibling,
                    shard,
                    ReplicaMessage::Decisions(decisions),
                );
            }
        }
    }

    pub fn record_decisions(&mut self, sibling: NodeId, decisions: Decisions) {
        self.newest_stages.insert(sibling, (decisions.block, decisions.stage));
        for entry in decisions.entries {
            self.unverified.entry(decisions.block).or_default().push((sibling, entry));
        }
    }

    /// Counts the siblings' decisions that contradict this replica's `own`, of a finished block.
    ///
    /// Either replica may be the one that has diverged, so neither stops here. Digests are chained,
    /// and their next comparison stops the one in the minority.
    pub fn verify_decisions(&mut self, own: &Decisions, context: &mut Context) {
        self.unverified = self.unverified.split_off(&own.block);
        for (sibling, entry) in self.unverified.remove(&own.block).unwrap_or_default() {
            let own_entry = own.entries.iter().find(|own_entry| own_entry.id == entry.id);
            if !own_entry.is_some_and(|own_entry| is_consistent(&entry, own_entry)) {
                tracing::error!(%sibling, block = %own.block, id = ?entry.id, "a sibling decided an entry differently");
                context.counters.decision_mismatch_count += 1;
                #[cfg(feature = "planted-bugs")]
                crate::planted_bugs::inject_mismatch_stop(
                    entry.id.stream.shard,
                    own.block,
                    context,
                );
            }
        }
    }

    #[cfg(feature = "planted-bugs")]
    pub fn find_newest_block(&self) -> Option<BlockNumber> {
        self.newest_stages.values().map(|&(block, _)| block).max()
    }
}

/// Returns whether `earlier` can be a stage of `finished`.
fn is_consistent(earlier: &EntryDecisions, finished: &EntryDecisions) -> bool {
    let mut remaining = finished.exceptions.iter().peekable();
    let is_kept = |&(index, result): &(u32, OperationResult)| {
        let final_result = remaining.next_if(|exception| exception.0 == index);
        result == OperationResult::Deferred || final_result == Some(&(index, result))
    };
    earlier.exceptions.iter().all(is_kept)
        && remaining.next().is_none()
        && (finished.is_skipped || !earlier.is_skipped)
}

//! The exchange of decisions between siblings, so that each writer replies as soon as any two replicas
//! agree. See `journal/fastest-row.md`.
//!
//! They only save time: the writer's own replica yields the same decisions once digests have verified
//! their block, in order and without loss. They omit other writers' IDs, so they never extend the
//! writer's ID check.

use std::collections::BTreeMap;

use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::decisions::{DecisionStage, Decisions, EntryDecisions};
use mergeledger_protocol::peer::ReplicaMessage;

use mergeledger_types::{BlockNumber, NodeId, Outcome, PaymentId, ShardId};

use crate::context::Context;

/// Sends each sibling what `select_decisions` returns for it, unless that tells it nothing.
pub(crate) fn send_decisions(
    shard: ShardId,
    select_decisions: impl Fn(NodeId) -> Decisions,
    context: &mut Context,
) {
    let config = &context.feed.config;
    for &sibling in config.get_placement(shard).replicas.iter().filter(|&&it| it != context.node) {
        let decisions = select_decisions(sibling);
        if !decisions.entries.is_empty() || !decisions.resolved.is_empty() {
            context.outgoing.send_to_sibling(sibling, shard, ReplicaMessage::Decisions(decisions));
        }
    }
}

/// Each replica's decisions on this writer's operations, this one's too, until their block is verified.
#[derive(Default)]
pub(crate) struct SiblingDecisions {
    /// In order of arrival.
    copies: Vec<(NodeId, Decisions)>,
}

impl SiblingDecisions {
    /// Returns the latest stage that both `stage` of `replica` and an equal copy of `entry` from
    /// another replica have reached.
    pub fn find_agreed_stage(
        &self,
        (replica, block): (NodeId, BlockNumber),
        entry: &EntryDecisions,
        stage: DecisionStage,
    ) -> Option<DecisionStage> {
        let copies = self.iter_other_copies(replica, block);
        copies.filter(|copy| copy.entries.contains(entry)).map(|copy| copy.stage.min(stage)).max()
    }

    /// Returns the resolved IDs of `decisions` to which another replica has given the same outcome.
    pub fn list_agreed_outcomes(
        &self,
        replica: NodeId,
        decisions: &Decisions,
    ) -> Vec<(PaymentId, Outcome)> {
        let mut agreed = Vec::new();
        let copies = self.iter_other_copies(replica, decisions.block);
        for copy in copies.filter(|_| !decisions.resolved.is_empty()) {
            let outcomes = BTreeMap::from_iter(copy.resolved.iter().copied());
            let resolved = decisions.resolved.iter();
            agreed.extend(resolved.filter(|(id, outcome)| outcomes.get(id) == Some(outcome)));
        }
        agreed
    }

    fn iter_other_copies(
        &self,
        replica: NodeId,
        block: BlockNumber,
    ) -> impl Iterator<Item = &Decisions> {
        let copies = self.copies.iter().filter(move |(other, _)| *other != replica);
        copies.map(|(_, copy)| copy).filter(move |copy| copy.block == block)
    }

    pub fn record_decisions(&mut self, replica: NodeId, decisions: Decisions) {
        self.copies.push((replica, decisions));
    }

    pub fn discard_blocks_through(&mut self, block: BlockNumber) {
        self.copies.retain(|(_, copy)| copy.block > block);
    }

    /// Counts the siblings' latest decisions that contradict this replica's `own`, of a finished block.
    ///
    /// Either replica may be the one that has diverged, so neither stops here. Digests are chained,
    /// and their next comparison stops the one in the minority.
    pub fn verify_decisions(&self, own: &Decisions, context: &mut Context) {
        let node = context.node;
        let copies = self.copies.iter().filter(|(it, copy)| *it != node && copy.block == own.block);
        let entries = (copies.clone()).flat_map(|(sibling, copy)| {
            copy.entries.iter().map(move |entry| (sibling, copy.stage, entry))
        });
        for (sibling, stage, entry) in entries {
            let is_later_copy = |(replica, copy): &(NodeId, Decisions)| {
                replica == sibling
                    && copy.stage > stage
                    && copy.entries.iter().any(|it| it.id == entry.id)
            };
            if copies.clone().any(is_later_copy) {
                continue;
            }
            let own_entry = own.entries.iter().find(|own_entry| own_entry.id == entry.id);
            if !own_entry.is_some_and(|own_entry| is_consistent(entry, own_entry)) {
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
        self.copies.iter().map(|(_, copy)| copy.block).max()
    }
}

/// Returns whether `earlier` can be a stage of `finished`.
fn is_consistent(earlier: &EntryDecisions, finished: &EntryDecisions) -> bool {
    if earlier == finished {
        return true;
    }
    let (Ok(exceptions), Ok(final_exceptions)) =
        (earlier.exceptions.decode(), finished.exceptions.decode())
    else {
        return false;
    };
    let mut remaining = final_exceptions.iter().peekable();
    let is_kept = |&(index, result): &(u32, OperationResult)| {
        let final_result = remaining.next_if(|exception| exception.0 == index);
        result == OperationResult::Deferred || final_result == Some(&(index, result))
    };
    exceptions.iter().all(is_kept)
        && remaining.next().is_none()
        && (earlier.skipped_indices.is_empty()
            || earlier.skipped_indices == finished.skipped_indices)
}

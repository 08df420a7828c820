//! The requests that wait for the settlements of releases 0.3.0 and 0.4.0.
//!
//! Those are in other shards than their parent, so the driver reads them with the node's credentials.
//! A new settlement of an old transfer leaves the ID check with its parent's state, and returns to the
//! intake once the old keys are checked.

use std::sync::Arc;

use mergeledger_protocol::client::{OperationResult, Rejection, Response};
use mergeledger_types::{
    BlockNumber, LegacyAnswer, LegacyCheck, LegacyQuery, PaymentId, Refusal, RefusalReason, Scope,
    Settlement,
};

use super::BatchPart;
use crate::context::Context;
use crate::outgoing::ReplyAddress;

/// The driver returns it to [`crate::Node::handle_legacy_read`].
pub struct LegacyRead {
    /// The minimum block of the lookups.
    pub block: BlockNumber,
    /// See `ClusterConfig::find_legacy_end_block`.
    pub end_block: BlockNumber,
    pub(crate) source: LegacySource,
}

pub(crate) enum LegacySource {
    /// Has only settlements, and is checked through the read's block.
    Batch(BatchPart),
    List {
        address: ReplyAddress,
        payments: Vec<PaymentId>,
        scope: Arc<Scope>,
    },
}

impl LegacyRead {
    pub fn get_memory_bytes(&self) -> usize {
        match &self.source {
            LegacySource::Batch(part) => part.get_memory_bytes(),
            LegacySource::List { payments, .. } => size_of::<Self>() + size_of_val(&payments[..]),
        }
    }

    /// Returns `None` for a read of lists.
    pub fn count_settlements(&self) -> Option<usize> {
        match &self.source {
            LegacySource::Batch(part) => Some(part.ids.len()),
            LegacySource::List { .. } => None,
        }
    }

    pub fn create_query(&self) -> LegacyQuery {
        match &self.source {
            LegacySource::Batch(part) => LegacyQuery::CheckSettlements(
                part.decode_operations().iter_settlements().cloned().collect(),
            ),
            LegacySource::List { payments, .. } => LegacyQuery::ListSettlements(payments.clone()),
        }
    }

    /// Sends the responses that `answer` determines. Returns the settlements whose keys are new.
    pub(crate) fn apply_answer(
        self,
        answer: Result<LegacyAnswer, Rejection>,
        context: &mut Context,
    ) -> Option<BatchPart> {
        match (self.source, answer) {
            (
                LegacySource::Batch(BatchPart { address, .. }) | LegacySource::List { address, .. },
                Err(rejection),
            ) => context.outgoing.send_rejection(address, rejection),
            (LegacySource::Batch(part), Ok(LegacyAnswer::Checks(checks))) => {
                return apply_checks(part, checks, self.block, context);
            }
            (LegacySource::List { address, scope, .. }, Ok(LegacyAnswer::Lists(lists))) => {
                let lists = lists.into_iter().map(|list| scope.filter_settlements(list?)).collect();
                context.outgoing.send_response(address, Response::LegacySettlements(lists));
            }
            _ => unreachable!("the answer is of another kind of query"),
        }
        None
    }
}

fn apply_checks(
    mut part: BatchPart,
    checks: Vec<LegacyCheck>,
    block: BlockNumber,
    context: &mut Context,
) -> Option<BatchPart> {
    assert_eq!(checks.len(), part.ids.len(), "each settlement has one check");
    let mut operations = part.decode_operations();
    // The read may have outlasted the credential. A repeat of the batch gets the exact rejection.
    let actor = context.feed.config.audit_log.actors.find_actor(operations.get_actor(0));
    if actor.is_some_and(|actor| actor.is_revoked) {
        context.outgoing.send_rejection(part.address, Rejection::Unavailable);
        return None;
    }
    let (mut new_indices, mut stored_ids, mut results) = (Vec::new(), Vec::new(), Vec::new());
    let scope = actor.map(|it| &it.scope).filter(|scope| !scope.can_read_all());
    let find_denial = |it: &Settlement| scope?.find_denial(it.parent_state.as_ref()?, it);
    let denials = Vec::from_iter(operations.iter_settlements().map(find_denial));
    for ((index, check), denial) in (0..).zip(checks).zip(denials) {
        let result = match check {
            LegacyCheck::Repeat { .. } | LegacyCheck::Conflict if let Some(reason) = denial => {
                OperationResult::Refused(Refusal { reason, account: None })
            }
            LegacyCheck::New(state) => {
                operations.set_parent_state(index as usize, state);
                new_indices.push(index);
                OperationResult::Deferred
            }
            LegacyCheck::Repeat { id, outcome } => {
                stored_ids.push((part.get_client_index(index), id));
                OperationResult::Replayed(outcome)
            }
            LegacyCheck::Conflict => OperationResult::Refused(Refusal {
                reason: RefusalReason::IdConflict,
                account: None,
            }),
        };
        results.push((index, result));
    }
    if new_indices.len() == results.len() {
        part.replace_operations(&operations, 0);
        return Some(part);
    }
    if !stored_ids.is_empty() {
        context.outgoing.send_response(part.address, Response::LegacyIds(stored_ids));
    }
    part.send_results(block, 0..results.len() as u32, &results, context);
    (!new_indices.is_empty()).then(|| part.select_operations(&operations, 0, &new_indices))
}

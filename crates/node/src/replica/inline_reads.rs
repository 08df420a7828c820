//! Small account reads of the newest block, which the event loop answers itself.
//!
//! A task costs two thread wake-ups and a second poll, far more than the read of a few accounts.

use mergeledger_protocol::client::{Answer, BlockSelector, Query, Response};

use super::PendingQuery;
use super::open_shard::OpenShard;
use crate::context::Context;

/// Limits the event loop's reads between two polls to about 0.1 ms. Further ones become tasks.
const MAX_INLINE_COST_SUM: usize = 128;

impl OpenShard {
    /// Returns false if `query` needs a task. Like a task's, the answer waits until its block is verified.
    pub(super) fn try_answer_inline(
        &mut self,
        query: &PendingQuery,
        inline_cost_sum: &mut usize,
        context: &mut Context,
    ) -> bool {
        let Query::ReadAccounts(ids) = &query.query else { return false };
        let cost_sum = *inline_cost_sum + query.estimate_cost();
        if cost_sum > MAX_INLINE_COST_SUM
            || query.scope.is_some()
            || query.get_required_block() > self.execution.get_finished_block()
            || self.held_answers.is_stalled(context)
        {
            return false;
        }
        let Some(mut state) = self.shard.try_lock_state() else { return false };
        let block = state.ledger.get_block();
        if matches!(query.selector, BlockSelector::Exactly(exact_block) if exact_block != block) {
            return false;
        }
        state.renew_pin(block, context.now);
        let Some(accounts) = state.ledger.read_accounts(block, ids) else { return false };
        drop(state);
        *inline_cost_sum = cost_sum;
        #[cfg(feature = "planted-bugs")]
        let accounts = crate::planted_bugs::corrupt_accounts(accounts);
        let response = Response::Answer { block, answer: Answer::Accounts(accounts) };
        if block <= self.get_verified_block() {
            context.outgoing.send_response(query.address, response);
        } else {
            self.held_answers.hold_answer(query.address, block, response, context);
        }
        true
    }
}

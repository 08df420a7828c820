//! The answers to queries whose block no sibling has [verified](super::sibling_digests) yet.

use std::collections::VecDeque;

use mergeledger_protocol::client::{Rejection, Response};
use mergeledger_types::{BlockNumber, MonotonicTime};

use crate::context::Context;
use crate::outgoing::ReplyAddress;

/// The oldest is first.
#[derive(Default)]
pub(super) struct HeldAnswers(VecDeque<HeldAnswer>);

struct HeldAnswer {
    address: ReplyAddress,
    block: BlockNumber,
    response: Response,
    hold_time: MonotonicTime,
}

impl HeldAnswers {
    pub fn hold_answer(
        &mut self,
        address: ReplyAddress,
        block: BlockNumber,
        response: Response,
        context: &Context,
    ) {
        self.0.push_back(HeldAnswer { address, block, response, hold_time: context.now });
    }

    /// No query may start while this holds, which bounds the memory of the answers.
    pub fn is_stalled(&self, context: &Context) -> bool {
        let timeout = context.feed.timing.max_serving_lag;
        self.0.front().is_some_and(|answer| context.has_elapsed(answer.hold_time, timeout))
    }

    pub fn send_answers(&mut self, verified_block: BlockNumber, context: &mut Context) {
        if self.0.iter().all(|answer| answer.block > verified_block) {
            return;
        }
        for answer in std::mem::take(&mut self.0) {
            if answer.block <= verified_block {
                context.outgoing.send_response(answer.address, answer.response);
            } else {
                self.0.push_back(answer);
            }
        }
    }

    /// Rejects the answers that have waited for `query_timeout`.
    pub fn expire_answers(&mut self, context: &mut Context) {
        let (now, timeout) = (context.now, context.limits.query_timeout);
        while let Some(answer) = self.0.pop_front_if(|answer| now - answer.hold_time >= timeout) {
            context.outgoing.send_rejection(answer.address, Rejection::Unavailable);
        }
    }

    pub fn reject_answers(&mut self, context: &mut Context) {
        let addresses = self.0.drain(..).map(|answer| answer.address);
        context.outgoing.send_rejections(addresses, &Rejection::Unavailable);
    }
}

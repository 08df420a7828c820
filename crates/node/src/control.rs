//! Client requests that the sequencer answers.

use std::collections::BTreeMap;

use mergeledger_protocol::client::{Rejection, Response};
use mergeledger_types::MonotonicTime;

use crate::context::Context;
use crate::outgoing::ReplyAddress;

const MAX_REQUEST_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct ControlRequests {
    /// Keys increase with time, so the first request expires first.
    requests: BTreeMap<u64, (ReplyAddress, MonotonicTime)>,
    next_key: u64,
}

impl ControlRequests {
    /// Returns the key under which the sequencer answers.
    pub fn register_request(
        &mut self,
        address: ReplyAddress,
        now: MonotonicTime,
    ) -> Result<u64, Rejection> {
        if self.requests.len() >= MAX_REQUEST_COUNT {
            return Err(Rejection::Overloaded);
        }
        self.next_key += 1;
        self.requests.insert(self.next_key, (address, now));
        Ok(self.next_key)
    }

    pub fn answer_request(&mut self, key: u64, response: Response, context: &mut Context) {
        if let Some((address, _)) = self.requests.remove(&key) {
            context.outgoing.send_response(address, response);
        }
    }

    pub fn expire_requests(&mut self, context: &mut Context) {
        while let Some(entry) = self.requests.first_entry()
            && context.has_elapsed(entry.get().1, context.limits.sequencer.request_timeout)
        {
            context.outgoing.send_rejection(entry.remove().0, Rejection::Unavailable);
        }
    }
}

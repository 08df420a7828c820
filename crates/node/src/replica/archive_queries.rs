//! The queries of one replica that need locally deleted blocks.
//!
//! Each task makes only a few requests. A large lookup takes many tasks, in turn with other queries.

use std::collections::VecDeque;
use std::time::Duration;

use mergeledger_protocol::client::ArchiveReadState;

use super::queries::PendingQuery;
use crate::context::Context;

/// A client's default timeout.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct ArchiveQueries {
    queries: VecDeque<PendingQuery>,
    cost_sum: usize,
}

impl ArchiveQueries {
    pub fn queue_query(&mut self, query: PendingQuery, context: &mut Context) {
        let state = match &query.lookup {
            Some(lookup) if lookup.has_read_archive => ArchiveReadState::Advanced,
            _ if self.cost_sum < context.limits.max_query_key_count => ArchiveReadState::Queued,
            _ => ArchiveReadState::Failed,
        };
        context.outgoing.send_archive_state(query.address, state, Vec::new());
        if state != ArchiveReadState::Failed {
            self.cost_sum += query.estimate_cost();
            self.queries.push_back(PendingQuery { arrival_time: context.now, ..query });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queries.is_empty()
    }

    pub fn take_query(&mut self) -> Option<PendingQuery> {
        self.queries.pop_front().inspect(|query| self.cost_sum -= query.estimate_cost())
    }

    pub fn expire_queries(&mut self, context: &mut Context) {
        let now = context.now;
        self.fail_queries(|query| now - query.arrival_time >= MAX_QUEUE_DURATION, context);
    }

    /// Stops at the first query for which `is_failed` is false.
    pub fn fail_queries(
        &mut self,
        is_failed: impl Fn(&PendingQuery) -> bool,
        context: &mut Context,
    ) {
        while self.queries.front().is_some_and(&is_failed)
            && let Some(query) = self.take_query()
        {
            context.outgoing.send_archive_state(
                query.address,
                ArchiveReadState::Failed,
                Vec::new(),
            );
        }
    }
}

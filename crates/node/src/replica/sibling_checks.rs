//! Repeats the searches of history that siblings have made for their new operations.
//!
//! A search starts in memory. What that leaves unresolved goes on to the disk, and then to the archive.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use mergeledger_protocol::cut::StreamId;
use mergeledger_protocol::entry::EntryPayload;
use mergeledger_protocol::peer::{CheckId, CheckRequest, CheckVerdict, EntryId, ReplicaMessage};
use mergeledger_storage::StorageError;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use super::shard::Shard;
use super::{ReplicaEvent, Work};
use crate::context::Context;
use crate::ingest::{LookupScope, RepeatedSearch};
use crate::log::ShardLog;

/// The writer repeats a request that is dropped because of this limit.
const MAX_REQUEST_COUNT: usize = 1024;

type RequestKey = (CheckId, NodeId);

#[derive(Default)]
pub(super) struct SiblingChecks {
    /// Each with its arrival time. They may wait for their entry, or for its checked block.
    requests: BTreeMap<RequestKey, (MonotonicTime, CheckRequest)>,
    /// Each with the scope that it needs next. The search is `None` while a task has it.
    searches: BTreeMap<RequestKey, (LookupScope, Option<RepeatedSearch>)>,
}

pub(crate) struct CheckResult {
    key: RequestKey,
    scope: LookupScope,
    verdict: Result<CheckVerdict, StorageError>,
    /// What only a wider scope can resolve.
    remainder: Option<RepeatedSearch>,
}

impl SiblingChecks {
    pub fn queue_request(&mut self, from: NodeId, request: CheckRequest, now: MonotonicTime) {
        let key = (request.id, from);
        // Slow searches outside the stream must not displace those of entries.
        let other_count = if request.payload.is_some() { self.searches.len() } else { 0 };
        if self.requests.len() + other_count < MAX_REQUEST_COUNT
            && !self.searches.contains_key(&key)
        {
            self.requests.insert(key, (now, request));
        }
    }

    pub fn expire_requests(&mut self, context: &Context) {
        let timeout = context.limits.fetch_timeout;
        self.requests.retain(|_, (arrival_time, _)| !context.has_elapsed(*arrival_time, timeout));
    }

    pub fn has_work(&self, scope: LookupScope) -> bool {
        match scope {
            LookupScope::Memory => !self.requests.is_empty(),
            _ => self.searches.values().any(|it| it.0 == scope && it.1.is_some()),
        }
    }

    /// Returns the work for the requests through `finished_block`, and the size of their payloads.
    pub fn create_memory_work(
        &mut self,
        shard: &Arc<Shard>,
        finished_block: BlockNumber,
        log: &ShardLog,
        context: &Context,
    ) -> Option<(Work, usize)> {
        let mut payloads = Vec::new();
        self.requests.retain(|&key, (_, request)| {
            let Some(payload) = find_payload(shard.id, key.1, request, log) else { return true };
            let checked_block = EntryPayload::decode(&payload).ok().and_then(|it| it.checked_block);
            if checked_block > Some(finished_block) {
                return true;
            }
            self.searches.insert(key, (LookupScope::Memory, None));
            payloads.push((key, request.first_block, payload));
            false
        });
        if payloads.is_empty() {
            return None;
        }
        let byte_count = payloads.iter().map(|it| it.2.len()).sum();
        let (shard, end_block) = (Arc::clone(shard), context.feed.config.find_legacy_end_block());
        let work = move || {
            let run_request = |(key, first_block, payload): (_, _, Bytes)| {
                let search = RepeatedSearch::decode(&payload, first_block, end_block);
                run_search(&shard, key, search, LookupScope::Memory)
            };
            ReplicaEvent::ChecksRepeated(payloads.into_iter().map(run_request).collect())
        };
        Some((Box::new(work), byte_count))
    }

    /// Takes the searches of all entries, or else one other search.
    pub fn create_read_work(&mut self, shard: &Arc<Shard>, scope: LookupScope) -> Option<Work> {
        let mut searches = Vec::new();
        for (&key, (_, search)) in self.searches.iter_mut().filter(|it| it.1.0 == scope) {
            let is_urgent = scope == LookupScope::Disk && matches!(key.0, CheckId::Entry { .. });
            if !is_urgent && !searches.is_empty() {
                break;
            }
            searches.extend(search.take().map(|search| (key, search)));
        }
        let shard = (!searches.is_empty()).then(|| Arc::clone(shard))?;
        Some(Box::new(move || {
            let results =
                searches.into_iter().map(|it| run_search(&shard, it.0, Some(it.1), scope));
            ReplicaEvent::ChecksRepeated(results.collect())
        }))
    }

    /// Sends the verdicts, and then returns the first error.
    pub fn handle_results(
        &mut self,
        (shard, finished_block): (ShardId, BlockNumber),
        results: Vec<CheckResult>,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let mut first_error = None;
        for CheckResult { key, scope, verdict, remainder } in results {
            self.searches.remove(&key);
            let next_scope = match scope {
                LookupScope::Memory => Some(LookupScope::Disk),
                LookupScope::Disk => Some(LookupScope::Archive),
                LookupScope::Archive => None,
            };
            if let Some((scope, search)) = next_scope.zip(remainder)
                && self.searches.len() < 2 * MAX_REQUEST_COUNT
            {
                self.searches.insert(key, (scope, Some(search)));
            }
            let verdict = verdict.unwrap_or_else(|error| {
                first_error.get_or_insert(error);
                CheckVerdict::Unconfirmed
            });
            let message = ReplicaMessage::CheckRepeated { id: key.0, verdict, finished_block };
            context.outgoing.send_to_sibling(key.1, shard, message);
        }
        first_error.map_or(Ok(()), Err)
    }
}

fn find_payload(
    shard: ShardId,
    writer: NodeId,
    request: &CheckRequest,
    log: &ShardLog,
) -> Option<Bytes> {
    let CheckId::Entry { epoch, position } = request.id else { return request.payload.clone() };
    let entry = log.find_entry(EntryId { stream: StreamId { shard, epoch, writer }, position })?;
    entry.get_bytes_in_memory().cloned()
}

/// `search` is `None` for a malformed payload.
fn run_search(
    shard: &Shard,
    key: RequestKey,
    search: Option<RepeatedSearch>,
    scope: LookupScope,
) -> CheckResult {
    let Some(mut search) = search else {
        return CheckResult { key, scope, verdict: Ok(CheckVerdict::Unconfirmed), remainder: None };
    };
    let find_open_holds = |ids: &[_], block| shard.find_open_holds(ids, block, scope);
    let (verdict, remainder) = match search.run_in_scope(&shard.store, scope, find_open_holds) {
        Ok(None) => (Ok(CheckVerdict::Unconfirmed), Some(search)),
        Ok(Some(verdict)) => (Ok(verdict), None),
        Err(error) => (Err(error), None),
    };
    CheckResult { key, scope, verdict, remainder }
}

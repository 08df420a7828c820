//! Reads of one shard. Each answer reflects exactly one finished block, and names it.

mod lookups;
mod partial_lookup;
mod redirects;
mod settlements;

use std::collections::VecDeque;
use std::sync::Arc;

use mergeledger_executor::PartialSummary;
use mergeledger_protocol::client::{
    Answer, BlockSelector, ExportedBlock, HistoryHash, LostBlocks, MAX_READ_KEY_COUNT,
    MAX_SETTLEMENT_READ_ID_COUNT, Query, Rejection, Response,
};
use mergeledger_storage::{ArchiveFailure, LookupTarget, ShardStore, StorageError};
use mergeledger_types::{AccountId, BlockNumber, DecidedBlock, MonotonicTime, Scope};

use self::lookups::{answer_new_lookups, create_lookup_answer};
use self::partial_lookup::PartialLookup;
pub(super) use self::redirects::SiblingProgress;
use self::settlements::{list_targets, read_settlements};
use super::shard::Shard;
use super::{ReplicaEvent, Work};
use crate::context::Context;
use crate::ingest::LookupScope;
use crate::outgoing::ReplyAddress;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

/// The pages of one task of a `Summarize`. Each task locks the ledger, and undoes all later blocks.
const SUMMARY_PAGE_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct QueryQueue {
    /// In order of arrival.
    queries: VecDeque<PendingQuery>,
    cost_sum: usize,
    /// No query requires an earlier block.
    min_required_block: BlockNumber,
}

pub(crate) struct PendingQuery {
    pub address: ReplyAddress,
    pub selector: BlockSelector,
    pub query: Query,
    pub arrival_time: MonotonicTime,
    pub lookup: Option<Box<PartialLookup>>,
    /// The state of a `Summarize` between its tasks.
    pub summary: Option<Box<PartialSummary>>,
    pub can_redirect: bool,
    /// `None` if the caller may read all accounts.
    pub scope: Option<Arc<Scope>>,
}

impl PendingQuery {
    pub fn get_required_block(&self) -> BlockNumber {
        #[cfg(feature = "planted-bugs")]
        if is_planted(PlantedBug::ReadIgnoresMinimumBlock)
            && matches!(self.selector, BlockSelector::AtLeast(_))
        {
            return BlockNumber(0);
        }
        let (BlockSelector::AtLeast(block) | BlockSelector::Exactly(block)) = self.selector;
        block
    }

    pub fn is_history_query(&self) -> bool {
        self.is_lookup()
            || matches!(
                self.query,
                Query::ExportPayments { .. } | Query::GetBlockTime(_) | Query::HashHistory { .. }
            )
    }

    fn is_lookup(&self) -> bool {
        matches!(
            self.query,
            Query::FindPayments(_) | Query::FindPaymentsWithHolds(_) | Query::ReadSettlements(..)
        )
    }

    /// Returns whether a caller waits for it, and any replica can answer it.
    pub(super) fn is_redirectable(&self) -> bool {
        self.can_redirect && (self.is_lookup() || matches!(self.query, Query::ReadAccounts(_)))
    }

    fn create_response(&self, block: BlockNumber, mut answer: Answer) -> Response {
        if let Some(scope) = &self.scope {
            filter_answer(&mut answer, scope);
        }
        Response::Answer { block, answer }
    }

    pub(super) fn validate_keys(&self, context: &Context) -> Result<(), Rejection> {
        if matches!(&self.query, Query::ReadSettlements(ids, ..) if ids.len() > MAX_SETTLEMENT_READ_ID_COUNT)
        {
            let message = format!("a query can name at most {MAX_SETTLEMENT_READ_ID_COUNT} IDs");
            return Err(Rejection::Invalid(message));
        }
        if self.estimate_cost() > MAX_READ_KEY_COUNT + 1 {
            let message =
                format!("a query can name at most {MAX_READ_KEY_COUNT} IDs and settlements");
            return Err(Rejection::Invalid(message));
        }
        // Exports pass through skipped blocks, and an empty read only waits for its block.
        if matches!(&self.query, Query::ReadAccounts(ids) if !ids.is_empty()) || self.is_lookup() {
            let result = context.feed.config.check_min_block(self.get_required_block());
            result.map_err(Rejection::BlocksLost)?;
        }
        Ok(())
    }

    /// Returns the work in keys, or in the records of the answer. A bulk query counts as a fraction of its page.
    pub(super) fn estimate_cost(&self) -> usize {
        const BULK_QUERY_COST: usize = 1 << 12;
        match &self.query {
            Query::ReadAccounts(ids) => ids.len() + 1,
            Query::FindPayments(ids) | Query::FindPaymentsWithHolds(ids) => ids.len() + 1,
            Query::ReadSettlements(ids, range, _) => {
                ids.len().max(1) * (1 + range.limit as usize) + 1
            }
            Query::PinBlock | Query::GetBlockTime(_) => 1,
            Query::ScanAccounts { .. } | Query::Summarize | Query::HashHistory { .. } => {
                BULK_QUERY_COST
            }
            Query::ExportPayments { accounts, .. } => BULK_QUERY_COST.max(accounts.len() + 1),
        }
    }
}

impl QueryQueue {
    pub fn queue_query(&mut self, query: PendingQuery, context: &Context) -> Result<(), Rejection> {
        if self.cost_sum >= context.limits.max_query_key_count {
            return Err(Rejection::Overloaded);
        }
        self.cost_sum += query.estimate_cost();
        self.push_query(query);
        Ok(())
    }

    /// May also hold after such a query was rejected.
    pub fn has_ready_query(&self, finished_block: BlockNumber) -> bool {
        !self.queries.is_empty() && self.min_required_block <= finished_block
    }

    fn push_query(&mut self, query: PendingQuery) {
        let block = query.get_required_block();
        if self.queries.is_empty() || block < self.min_required_block {
            self.min_required_block = block;
        }
        self.queries.push_back(query);
    }

    /// Ends each query for which `find_response` returns a response.
    pub fn end_queries(
        &mut self,
        find_response: &dyn Fn(&PendingQuery, &Context) -> Option<Response>,
        context: &mut Context,
    ) {
        self.queries.retain(|query| {
            let Some(response) = find_response(query, context) else { return true };
            self.cost_sum -= query.estimate_cost();
            context.outgoing.send_response(query.address, response);
            false
        });
    }

    /// Takes the queries whose block is finished, as far as the job's `cost_budget` lasts. Small
    /// queries always pass, so that a scan does not delay balance reads.
    pub fn create_work(
        &mut self,
        shard: &Arc<Shard>,
        (finished_block, scope): (BlockNumber, LookupScope),
        cost_budget: &mut usize,
        context: &Context,
    ) -> Option<Work> {
        const SMALL_QUERY_COST: usize = 256;
        let mut ready_queries = Vec::new();
        self.min_required_block = BlockNumber(u64::MAX);
        for _ in 0..self.queries.len() {
            let query = self.queries.pop_front()?;
            let cost = query.estimate_cost();
            if query.get_required_block() <= finished_block
                && (*cost_budget > 0 || cost <= SMALL_QUERY_COST)
            {
                *cost_budget = cost_budget.saturating_sub(cost);
                self.cost_sum -= cost;
                ready_queries.push(query);
            } else {
                self.push_query(query);
            }
        }
        (!ready_queries.is_empty())
            .then(|| create_query_work(shard, ready_queries, (finished_block, scope), context))
    }
}

/// `shard` must have finished `finished_block`, and no query may require a later one.
pub(super) fn create_query_work(
    shard: &Arc<Shard>,
    queries: Vec<PendingQuery>,
    (finished_block, scope): (BlockNumber, LookupScope),
    context: &Context,
) -> Work {
    let task = QueryTask {
        shard: Arc::clone(shard),
        finished_block,
        scope,
        page_size: context.limits.page_size,
        legacy_end_block: context.feed.config.find_legacy_end_block(),
        now: context.now,
    };
    Box::new(move || task.answer_queries(queries))
}

struct QueryTask {
    shard: Arc<Shard>,
    finished_block: BlockNumber,
    scope: LookupScope,
    page_size: usize,
    legacy_end_block: BlockNumber,
    now: MonotonicTime,
}

impl QueryTask {
    fn answer_queries(&self, queries: Vec<PendingQuery>) -> ReplicaEvent {
        let (mut answers, mut unfinished_queries) = (Vec::with_capacity(queries.len()), Vec::new());
        let shared_answers = answer_new_lookups(&self.shard.store, &queries, self.finished_block);
        for (mut query, shared_answer) in queries.into_iter().zip(shared_answers) {
            let result = match shared_answer {
                Some(answer) => Ok(Some(query.create_response(self.finished_block, answer))),
                None if query.is_history_query() => match self.read_history(&mut query) {
                    Err(StorageError::Archive {
                        failure: ArchiveFailure::DeclaredLost(blocks),
                        ..
                    }) => Ok(Some(Response::Rejected(Rejection::BlocksLost(blocks)))),
                    result => result,
                },
                None => Ok(self.read_ledger(&mut query)),
            };
            match result.transpose() {
                Some(result) => answers.push((query.address, result)),
                None => unfinished_queries.push(query),
            }
        }
        ReplicaEvent::Answered(answers, unfinished_queries)
    }

    /// Returns `None` if the query needs a further task, to continue a summary.
    fn read_ledger(&self, pending: &mut PendingQuery) -> Option<Response> {
        let Self { page_size, now, .. } = *self;
        let mut state = self.shard.lock_state();
        let newest_block = state.ledger.get_block();
        let block = match pending.selector {
            BlockSelector::AtLeast(_) => newest_block,
            BlockSelector::Exactly(block) => block,
        };
        state.renew_pin(block, now);
        let answer = match pending.query {
            Query::ReadAccounts(ref ids) => {
                state.ledger.read_accounts(block, ids).map(Answer::Accounts)
            }
            Query::PinBlock => state.pin_block(block, now).then_some(Answer::Pinned),
            Query::ScanAccounts { cursor } => {
                (state.ledger.scan_accounts(block, cursor, page_size))
                    .map(|(accounts, next_cursor)| Answer::AccountPage { accounts, next_cursor })
            }
            Query::Summarize => {
                let partial = pending.summary.get_or_insert_default();
                match state.ledger.advance_summary(block, partial, page_size * SUMMARY_PAGE_COUNT) {
                    Some(None) => {
                        state.pin_block(block, now);
                        pending.selector = BlockSelector::Exactly(block);
                        return None;
                    }
                    summary => summary.flatten().map(Answer::Summary),
                }
            }
            _ => unreachable!("the query reads history"),
        };
        drop(state);
        Some(match answer {
            Some(answer) => pending.create_response(block, answer),
            None => Response::Rejected(Rejection::BlockTooOld { newest_block }),
        })
    }

    /// Returns `None` if the query needs a further task, to read the archive. It waits for the ledger's
    /// lock, and so for execution, only to renew a pin.
    fn read_history(&self, pending: &mut PendingQuery) -> Result<Option<Response>, StorageError> {
        let (scope, page_size, store) = (self.scope, self.page_size, &self.shard.store);
        if let Query::GetBlockTime(block) | Query::ExportPayments { first_block: block, .. } =
            pending.query
            && scope != LookupScope::Archive
            && block.max(BlockNumber(1)) < store.get_first_local_block()
        {
            return Ok(None);
        }
        let block = match pending.selector {
            BlockSelector::AtLeast(_) => self.finished_block,
            BlockSelector::Exactly(block) => {
                self.shard.lock_state().renew_pin(block, self.now);
                block
            }
        };
        let answer = match pending.query {
            Query::FindPayments(ref ids)
            | Query::FindPaymentsWithHolds(ref ids)
            | Query::ReadSettlements(ref ids, ..) => {
                let (range, targets) = match pending.query {
                    Query::ReadSettlements(_, range, ref filter) => {
                        let list_scope = pending.scope.as_deref().or(filter.as_deref());
                        (Some(range), list_targets(range, list_scope))
                    }
                    _ => (None, vec![LookupTarget::ReleasedRecord]),
                };
                let mut lookup =
                    pending.lookup.take().unwrap_or_else(|| Box::new(PartialLookup::new(ids)));
                if !lookup.advance_search(store, &targets, block, scope)? {
                    (pending.selector, pending.lookup) =
                        (BlockSelector::Exactly(block), Some(lookup));
                    return Ok(None);
                }
                match range {
                    Some(range) => Answer::Settlements(read_settlements(
                        store,
                        ids,
                        range.limit,
                        &lookup,
                        self.legacy_end_block,
                    )?),
                    None => create_lookup_answer(
                        &pending.query,
                        ids.iter().map(|&id| lookup.iter_hits(0, id).next().cloned()).collect(),
                    ),
                }
            }
            Query::GetBlockTime(target) if target > block => Answer::BlockTime(None),
            Query::GetBlockTime(target) => Answer::BlockTime(store.find_block_time(target)?),
            Query::HashHistory { first_block } => {
                Answer::HistoryHash(hash_history(store, first_block, block, page_size)?)
            }
            Query::ExportPayments { first_block, .. } if first_block > block => {
                Answer::ExportedBlocks { blocks: Vec::new(), last_block: block }
            }
            Query::ExportPayments { first_block, ref accounts, operation_limit } => {
                let page_size = page_size.min(operation_limit as usize);
                let result = match (pending.scope.as_deref(), &accounts[..]) {
                    (None, []) => store.export_blocks(first_block, block, page_size),
                    (scope, _) => (store.read_blocks(first_block, block, page_size))
                        .map(|(blocks, last)| (export_selection(blocks, scope, accounts), last)),
                };
                let first_block = first_block.max(BlockNumber(1));
                if result.as_ref().is_err_and(StorageError::is_object_loss)
                    && let Some(last_block) = store.find_declared_loss_end(first_block)?
                {
                    let blocks = LostBlocks { first_block, last_block };
                    return Ok(Some(Response::Rejected(Rejection::BlocksLost(blocks))));
                }
                let (blocks, last_block) = result?;
                Answer::ExportedBlocks { blocks, last_block }
            }
            _ => unreachable!("the query reads the ledger"),
        };
        Ok(Some(pending.create_response(block, answer)))
    }
}

/// Keeps the operations that `scope` may read and, unless `accounts` is empty, that name one of those.
fn export_selection(
    blocks: Vec<DecidedBlock>,
    scope: Option<&Scope>,
    accounts: &[AccountId],
) -> Vec<ExportedBlock> {
    let export_block = |mut decided: DecidedBlock| {
        // Before the selection, which must not depend on a hidden leg.
        if let Some(scope) = scope {
            decided = scope.filter_block(&decided);
        }
        if !accounts.is_empty() {
            decided = decided.select_accounts(accounts);
        }
        (!decided.operations.is_empty()).then(|| ExportedBlock::encode(&decided))
    };
    blocks.into_iter().filter_map(export_block).collect()
}

fn filter_answer(answer: &mut Answer, scope: &Scope) {
    let filter_record =
        |it: &mut Option<_>| *it = it.take().and_then(|record| scope.filter_record(record));
    match answer {
        Answer::Accounts(accounts) => {
            accounts.iter_mut().for_each(|it| _ = it.take_if(|it| !scope.can_read_account(it.id)))
        }
        Answer::AccountPage { accounts, .. } => accounts.retain(|it| scope.can_read_account(it.id)),
        Answer::Payments(records) => records.iter_mut().for_each(filter_record),
        Answer::PaymentsWithHolds { payments, remainders } => {
            for (record, remainder) in payments.iter_mut().zip(remainders) {
                filter_record(record);
                remainder.take_if(|_| record.is_none());
            }
        }
        Answer::Settlements(lists) => lists
            .iter_mut()
            .for_each(|it| *it = it.take().and_then(|list| scope.filter_settlements(list))),
        // Blocks are filtered before they are encoded.
        Answer::ExportedBlocks { .. } | Answer::Pinned | Answer::BlockTime(_) => {}
        Answer::Summary(_) | Answer::HistoryHash(_) => unreachable!("the query needs all accounts"),
    }
}

fn hash_history(
    store: &ShardStore,
    first_block: BlockNumber,
    last_block: BlockNumber,
    page_size: usize,
) -> Result<Option<HistoryHash>, StorageError> {
    if first_block.max(BlockNumber(1)) < store.get_first_local_block() {
        return Ok(None);
    }
    let (blocks, last_block) = store.read_blocks(first_block, last_block, page_size)?;
    let mut hash = HistoryHash { last_block, ..HistoryHash::default() };
    for decided in blocks {
        hash.operation_count += decided.operations.len() as u64;
        hash.hash_sum = hash.hash_sum.wrapping_add(ExportedBlock::encode(&decided).compute_hash());
    }
    Ok(Some(hash))
}

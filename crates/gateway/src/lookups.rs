//! The routes that read many accounts or payments. They use POST, because the IDs exceed a URL.

use std::future::ready;

use axum::response::Response;
use futures_util::FutureExt;
use futures_util::stream::{FuturesUnordered, StreamExt};
use mergeledger_client::{AccountsAtBlock, ClientError, Consistency, Rejection};
use mergeledger_schema::OperationId;
use mergeledger_schema::request::{
    AccountLookupRequest, Lookup, PaymentLookupRequest, parse_account_lookup, parse_payment_lookup,
};
use mergeledger_schema::response::{
    AccountListResponse, BalanceListResponse, PaymentLookupResponse,
};
use mergeledger_types::AccountId;
use tokio::time::{Instant, timeout_at};

use crate::body_budget::{MemoryPermit, PoolKind};
use crate::limits::MAX_LOOKUP_ID_COUNT;
use crate::openapi::BatchLookupProblems;
use crate::reads::ReadConsistency;
use crate::request::{ApiRequest, WaitHeader};
use crate::{SharedGateway, problem::Problem};

/// Get many accounts at one block
#[utoipa::path(
    post,
    path = "/v1/accounts/lookup",
    tag = "accounts",
    request_body = AccountLookupRequest,
    responses((status = OK, description = "The accounts", body = AccountListResponse), BatchLookupProblems)
)]
pub(crate) async fn look_up_accounts(request: ApiRequest) -> Result<Response, Problem> {
    read_accounts(request, |ids, it| {
        AccountListResponse::new(ids, &it.accounts, it.block).encode_json()
    })
    .await
}

/// Get many balances at one block
///
/// Without the accounts' limits, the answer has a sixth of the size.
#[utoipa::path(
    post,
    path = "/v1/balances/lookup",
    tag = "accounts",
    request_body = AccountLookupRequest,
    responses((status = OK, description = "The balances", body = BalanceListResponse), BatchLookupProblems)
)]
pub(crate) async fn look_up_balances(request: ApiRequest) -> Result<Response, Problem> {
    read_accounts(request, |ids, it| {
        BalanceListResponse::new(ids, &it.accounts, it.block).encode_json()
    })
    .await
}

async fn read_accounts(
    mut request: ApiRequest,
    encode_answer: fn(&[AccountId], &AccountsAtBlock) -> Vec<u8>,
) -> Result<Response, Problem> {
    let mut body = request.read_text(PoolKind::Lookup).await?;
    let ApiRequest { gateway, caller, .. } = &request;
    let lookup = parse_account_lookup(&body.text)?;
    let consistency = admit_lookup(gateway, &lookup, &mut body.memory_permit).await?;
    let mut answer = gateway.client.read_accounts(&lookup.ids, consistency).await?;
    caller.hide_accounts(&lookup.ids, &mut answer.accounts);
    gateway
        .budgets
        .lists
        .create_json_response(caller.secret_hash, encode_answer(&lookup.ids, &answer))
}

/// Get many operations and their outcomes
///
/// A missing ID is not refused: its operation may still be on its way.
#[utoipa::path(
    post,
    path = "/v1/payments/lookup",
    tag = "payments",
    params(WaitHeader),
    request_body = PaymentLookupRequest,
    responses((status = OK, description = "The operations", body = PaymentLookupResponse), BatchLookupProblems)
)]
pub(crate) async fn look_up_payments(mut request: ApiRequest) -> Result<Response, Problem> {
    let mut body = request.read_text(PoolKind::Lookup).await?;
    let ApiRequest { gateway, caller, .. } = &request;
    let lookup = parse_payment_lookup(&body.text)?;
    let consistency = admit_lookup(gateway, &lookup, &mut body.memory_permit).await?;
    let ids = lookup.parse_ids()?;
    let read_ids = |ids| PaymentLookupResponse::read_payments(&caller.client, ids, consistency);
    let list = match request.deadline.filter(|_| ids.len() > 1) {
        Some(deadline) => {
            read_until_deadline(ids, read_ids, deadline, &mut body.memory_permit).await?
        }
        None => read_ids(ids).await?,
    };
    gateway.budgets.lists.create_json_response(caller.secret_hash, list.encode_json())
}

/// One lost ID fails a whole query. So such a lookup is repeated with one call per ID, if `permit` has the
/// memory for those. A slow lookup is never split, because each call would read the archive by itself.
async fn read_until_deadline<F: Future<Output = Result<PaymentLookupResponse, ClientError>>>(
    ids: Vec<OperationId>,
    read_ids: impl Fn(Vec<OperationId>) -> F,
    deadline: Instant,
    permit: &mut MemoryPermit,
) -> Result<PaymentLookupResponse, ClientError> {
    let result = Box::pin(read_ids(ids.clone())).await;
    // A call has its future, and about as much again in the client.
    let split_bytes = 2 * size_of::<F>() * ids.len();
    if !result.as_ref().is_err_and(is_loss) || permit.reserve_bytes(split_bytes).is_err() {
        return result;
    }
    let calls = ids.iter().map(|id| read_ids(vec![id.clone()]));
    merge_answers(&ids, collect_results(calls, deadline).await)
}

/// Returns `None` for the calls that are pending at `deadline`. If none has succeeded by then, it waits for
/// all: an answer without results would keep the caller from trying another gateway.
async fn collect_results<T, E>(
    calls: impl ExactSizeIterator<Item = impl Future<Output = Result<T, E>>>,
    deadline: Instant,
) -> Vec<Option<Result<T, E>>> {
    let mut results = Vec::from_iter((0..calls.len()).map(|_| None));
    let calls = calls.enumerate().map(|(index, call)| call.map(move |result| (index, result)));
    let mut calls = FuturesUnordered::from_iter(calls);
    let mut record_result = |(index, result)| {
        results[index] = Some(result);
        ready(())
    };
    let mut has_succeeded = false;
    let early_results = calls.by_ref().inspect(|(_, result)| has_succeeded |= result.is_ok());
    _ = timeout_at(deadline, early_results.for_each(&mut record_result)).await;
    if !has_succeeded {
        calls.for_each(record_result).await;
    }
    results
}

/// Fails if no ID has an answer, and with `BlocksLost` only if that is the error of every ID.
fn merge_answers(
    ids: &[OperationId],
    results: Vec<Option<Result<PaymentLookupResponse, ClientError>>>,
) -> Result<PaymentLookupResponse, ClientError> {
    let (mut list, mut errors) = (PaymentLookupResponse::default(), Vec::new());
    for (id, result) in ids.iter().zip(results) {
        if let Some(Ok(answer)) = result {
            list.payments.extend(answer.payments);
            list.missing.extend(answer.missing);
        } else {
            list.unanswered.push(id.text.clone());
            errors.extend(result.and_then(Result::err));
        }
    }
    match errors.into_iter().min_by_key(is_loss) {
        Some(error) if list.unanswered.len() == ids.len() => Err(error),
        _ => Ok(list),
    }
}

fn is_loss(error: &ClientError) -> bool {
    matches!(error, ClientError::Rejected(Rejection::BlocksLost(_)))
}

async fn admit_lookup<Id>(
    gateway: &SharedGateway,
    Lookup { ids, min_block }: &Lookup<Id>,
    permit: &mut MemoryPermit,
) -> Result<Consistency, Problem> {
    if ids.len() > MAX_LOOKUP_ID_COUNT {
        return Err(Problem::from_exceeded_limit(MAX_LOOKUP_ID_COUNT, "IDs"));
    }
    permit.reserve_answers(ids.len())?;
    Ok(ReadConsistency::from_min_block(&gateway.client, *min_block).await?.0)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use mergeledger_types::PaymentId;

    use super::*;
    use crate::body_budget::BodyBudgets;

    #[tokio::test(start_paused = true)]
    async fn slow_lookup_is_read_once() {
        let ids = [1, 2].map(|id| OperationId { id: PaymentId(id), text: id.to_string() });
        let budget = BodyBudgets::default().create_token_budget([0; 32]);
        let mut permit = budget.create_permit(PoolKind::Lookup);
        for seconds in [2, 6] {
            let read_count = Cell::new(0);
            let read_ids = |_| {
                read_count.set(read_count.get() + 1);
                tokio::time::sleep(Duration::from_secs(seconds)).map(|()| Ok(Default::default()))
            };
            let deadline = Instant::now() + Duration::from_secs(4);
            let result = read_until_deadline(ids.to_vec(), read_ids, deadline, &mut permit).await;
            assert_eq!((result.is_ok(), read_count.get()), (true, 1), "lookup of {seconds} s");
        }
    }

    async fn collect_after_two_seconds(calls: &[(u64, Result<(), ()>)]) -> Vec<Option<bool>> {
        let calls = calls.iter().map(|&(seconds, result)| {
            tokio::time::sleep(Duration::from_secs(seconds)).map(move |()| result)
        });
        let results = collect_results(calls, Instant::now() + Duration::from_secs(2)).await;
        results.into_iter().map(|result| Some(result?.is_ok())).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn deadline_ends_the_calls_only_if_one_has_succeeded() {
        let results = collect_after_two_seconds(&[(3, Ok(())), (1, Ok(())), (1, Err(()))]).await;
        assert_eq!(results, [None, Some(true), Some(false)]);
        let results = collect_after_two_seconds(&[(3, Ok(())), (1, Err(()))]).await;
        assert_eq!(results, [Some(true), Some(false)]);
    }
}

//! The routes that read many accounts or payments. They use POST, because the IDs exceed a URL.

use axum::response::Response;
use mergeledger_client::{AccountsAtBlock, Consistency};
use mergeledger_schema::request::{
    AccountLookupRequest, Lookup, PaymentLookupRequest, parse_account_lookup, parse_payment_lookup,
};
use mergeledger_schema::response::{
    AccountListResponse, BalanceListResponse, PaymentLookupResponse,
};
use mergeledger_types::AccountId;

use crate::body_budget::{MemoryPermit, PoolKind};
use crate::limits::MAX_LOOKUP_ID_COUNT;
use crate::openapi::BatchLookupProblems;
use crate::reads::ReadConsistency;
use crate::request::ApiRequest;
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
    request_body = PaymentLookupRequest,
    responses((status = OK, description = "The operations", body = PaymentLookupResponse), BatchLookupProblems)
)]
pub(crate) async fn look_up_payments(mut request: ApiRequest) -> Result<Response, Problem> {
    let mut body = request.read_text(PoolKind::Lookup).await?;
    let ApiRequest { gateway, caller, .. } = &request;
    let lookup = parse_payment_lookup(&body.text)?;
    let consistency = admit_lookup(gateway, &lookup, &mut body.memory_permit).await?;
    let ids = lookup.parse_ids()?;
    let list = PaymentLookupResponse::read_payments(&caller.client, ids, consistency).await?;
    gateway.budgets.lists.create_json_response(caller.secret_hash, list.encode_json())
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

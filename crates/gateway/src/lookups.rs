//! The routes that read many accounts or payments. They use POST, because the IDs exceed a URL.

use axum::extract::{Extension, MatchedPath, Request, State};
use axum::response::Response;
use mergeledger_client::Consistency;
use mergeledger_schema::request::{
    AccountLookupRequest, Lookup, PaymentLookupRequest, parse_account_lookup, parse_payment_lookup,
};
use mergeledger_schema::response::{AccountListResponse, PaymentLookupResponse};

use crate::body::RequestText;
use crate::body_budget::MemoryPermit;
use crate::limits::{MAX_LOOKUP_BODY_BYTES, MAX_LOOKUP_ID_COUNT};
use crate::openapi::BatchLookupProblems;
use crate::reads::ReadConsistency;
use crate::token_cache::Caller;
use crate::{SharedGateway, problem::Problem};

pub(crate) const PAYMENT_LOOKUP_PATH: &str = "/v1/payments/lookup";
const LOOKUP_PATHS: [&str; 2] = ["/v1/accounts/lookup", PAYMENT_LOOKUP_PATH];

/// Until the reply is encoded, an ID and its answer hold about this much memory.
const ANSWER_BYTES: usize = 1 << 10;

pub(crate) fn is_read_request(request: &Request) -> bool {
    let path = request.extensions().get::<MatchedPath>();
    request.method().is_safe() || path.is_some_and(|path| LOOKUP_PATHS.contains(&path.as_str()))
}

/// Get many accounts at one block
#[utoipa::path(
    post,
    path = "/v1/accounts/lookup",
    tag = "accounts",
    request_body = AccountLookupRequest,
    responses((status = OK, description = "The accounts", body = AccountListResponse), BatchLookupProblems)
)]
pub(crate) async fn look_up_accounts(
    State(gateway): State<SharedGateway>,
    Extension(caller): Extension<Caller>,
    mut request: RequestText<MAX_LOOKUP_BODY_BYTES>,
) -> Result<Response, Problem> {
    let lookup = parse_account_lookup(&request.text)?;
    let consistency = admit_lookup(&gateway, &lookup, &mut request.memory_permit).await?;
    let mut answer = gateway.client.read_accounts(&lookup.ids, consistency).await?;
    caller.hide_accounts(&lookup.ids, &mut answer.accounts);
    let list = AccountListResponse::new(&lookup.ids, &answer.accounts, answer.block);
    gateway.list_budget.create_json_response(list.encode_json().into())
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
pub(crate) async fn look_up_payments(
    State(gateway): State<SharedGateway>,
    Extension(caller): Extension<Caller>,
    mut request: RequestText<MAX_LOOKUP_BODY_BYTES>,
) -> Result<Response, Problem> {
    let lookup = parse_payment_lookup(&request.text)?;
    let consistency = admit_lookup(&gateway, &lookup, &mut request.memory_permit).await?;
    let ids = lookup.parse_ids()?;
    let list = PaymentLookupResponse::read_payments(&caller.client, ids, consistency).await?;
    gateway.list_budget.create_response(list)
}

async fn admit_lookup<Id>(
    gateway: &SharedGateway,
    Lookup { ids, min_block }: &Lookup<Id>,
    permit: &mut MemoryPermit,
) -> Result<Consistency, Problem> {
    if ids.len() > MAX_LOOKUP_ID_COUNT {
        return Err(Problem::from_exceeded_limit(MAX_LOOKUP_ID_COUNT, "IDs"));
    }
    permit.reserve_bytes(ids.len() * ANSWER_BYTES)?;
    Ok(ReadConsistency::from_min_block(&gateway.client, *min_block).await?.0)
}

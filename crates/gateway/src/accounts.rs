//! The routes under `/v1/accounts`, and `/v1/assets`.

use axum::Json;
use axum::http::StatusCode;
use axum::response::Response;
use mergeledger_client::Consistency;
use mergeledger_schema::request::{AccountPatch, parse_account_patch, parse_new_account};
use mergeledger_schema::response::{
    AccountListResponse, AccountResponse, AssetResponse, ResultResponse,
};
use mergeledger_schema::{FieldError, parse_account_id};
use mergeledger_types::AccountId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::body_budget::PoolKind;
use crate::limits::MAX_READ_ACCOUNT_COUNT;
use crate::openapi::{LookupProblems, NewAccountRequest, WriteProblems};
use crate::reads::{ReadConsistency, ReadParameters};
use crate::request::ApiRequest;
use crate::submission::{SubmitResponse, submit_operation};
use crate::token_cache::Caller;
use crate::{SharedGateway, problem::Problem};

/// Create an account
///
/// It needs `Idempotency-Key`, which distinguishes a retry from another caller's request for the same ID.
#[utoipa::path(
    post,
    path = "/v1/accounts",
    tag = "accounts",
    params(("Idempotency-Key" = String, Header, min_length = 1, max_length = 255)),
    request_body = NewAccountRequest,
    responses(
        (status = CREATED, description = "Committed", body = ResultResponse),
        (status = OK, description = "Committed by an earlier submission", body = ResultResponse),
        WriteProblems
    )
)]
pub(crate) async fn create_account(mut request: ApiRequest) -> SubmitResponse {
    let (key, body) = (request.take_key()?, request.read_text(PoolKind::Single).await?);
    let account = parse_new_account(&body.text)?;
    submit_operation(
        &request.caller,
        key.require_key("be taken for another caller's request")?,
        account,
    )
    .await
}

/// Change an account's limits or freezes
///
/// The change governs the block that the reply names, and every later one. It needs
/// `Idempotency-Key`, so that a retry cannot undo a later change.
#[utoipa::path(
    patch,
    path = "/v1/accounts/{id}",
    tag = "accounts",
    params(
        ("id" = String, Path),
        ("Idempotency-Key" = String, Header, min_length = 1, max_length = 255)
    ),
    request_body = AccountPatch,
    responses((status = OK, description = "Committed", body = ResultResponse), WriteProblems)
)]
pub(crate) async fn update_account(mut request: ApiRequest) -> SubmitResponse {
    let (key, body) = (request.take_key()?, request.read_text(PoolKind::Single).await?);
    let patch = parse_account_patch(&body.text, parse_path_account(&request)?)?;
    submit_operation(&request.caller, key.require_key("undo a later change")?, patch).await
}

/// Get an account
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}",
    tag = "accounts",
    params(("id" = String, Path), ReadParameters),
    responses((status = OK, description = "The account", body = AccountResponse), LookupProblems)
)]
pub(crate) async fn get_account(request: ApiRequest) -> Result<Response, Problem> {
    let ReadConsistency(consistency) = request.read_consistency().await?;
    let id = parse_path_account(&request)?;
    let account = read_account(&request.gateway, &request.caller, id, consistency).await?;
    request
        .gateway
        .budgets
        .lists
        .create_json_response(request.caller.secret_hash, account.encode_json())
}

pub(crate) async fn read_account(
    gateway: &SharedGateway,
    caller: &Caller,
    id: AccountId,
    consistency: Consistency,
) -> Result<AccountResponse, Problem> {
    let mut answer = gateway.client.read_accounts(&[id], consistency).await?;
    caller.hide_accounts(&[id], &mut answer.accounts);
    match answer.accounts.pop().flatten() {
        Some(account) => Ok(AccountResponse::new(&account, answer.block)),
        None => {
            let detail = format!("account {id} does not exist at block {}", answer.block);
            let problem = Problem::new(StatusCode::NOT_FOUND, "account_not_found", detail);
            Err(problem.with_block(answer.block.0))
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct ListParameters {
    /// Up to 2,500 account IDs, separated by commas.
    #[param(example = "7,8")]
    ids: String,
}

/// Get several accounts at one block
#[utoipa::path(
    get,
    path = "/v1/accounts",
    tag = "accounts",
    params(ListParameters, ReadParameters),
    responses((status = OK, description = "The accounts", body = AccountListResponse), LookupProblems)
)]
pub(crate) async fn list_accounts(request: ApiRequest) -> Result<Response, Problem> {
    let ApiRequest { gateway, caller, .. } = &request;
    let query: ListParameters = request.parse_query()?;
    let id_count = query.ids.split(',').count();
    if id_count > MAX_READ_ACCOUNT_COUNT {
        return Err(Problem::from_exceeded_limit(MAX_READ_ACCOUNT_COUNT, "account IDs"));
    }
    let mut permit = caller.budget.create_permit(PoolKind::Lookup);
    permit.reserve_answers(id_count)?;
    let ReadConsistency(consistency) = request.read_consistency().await?;
    let ids = query.ids.split(',').map(|text| parse_account_field("ids", text));
    let ids = ids.collect::<Result<Vec<_>, _>>()?;
    let mut answer = gateway.client.read_accounts(&ids, consistency).await?;
    caller.hide_accounts(&ids, &mut answer.accounts);
    let list = AccountListResponse::new(&ids, &answer.accounts, answer.block);
    gateway.budgets.lists.create_json_response(caller.secret_hash, list.encode_json())
}

#[derive(Serialize, ToSchema)]
pub(crate) struct AssetListResponse {
    assets: Vec<AssetResponse>,
}

/// List the registered assets
#[utoipa::path(
    get,
    path = "/v1/assets",
    tag = "accounts",
    responses((status = OK, description = "The assets", body = AssetListResponse), LookupProblems)
)]
pub(crate) async fn list_assets(request: ApiRequest) -> Result<Json<AssetListResponse>, Problem> {
    let config = request.gateway.client.get_current_config().await?;
    Ok(Json(AssetListResponse { assets: config.assets.iter().map(AssetResponse::from).collect() }))
}

pub(crate) fn parse_path_account(request: &ApiRequest) -> Result<AccountId, Problem> {
    Ok(parse_account_field("id", &request.decode_path_id()?)?)
}

fn parse_account_field(field: &str, text: &str) -> Result<AccountId, FieldError> {
    parse_account_id(text).map_err(|message| FieldError::new(field, message))
}

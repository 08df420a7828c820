//! The routes for single captures, voids and refunds of a payment.

use axum::Json;
use axum::http::StatusCode;
use axum::response::Response;
use mergeledger_schema::request::{
    CaptureRequest, RefundRequest, SettlementRequest, VoidRequest, parse_settlement,
};
use mergeledger_schema::response::{
    SettlementListResponse, SettlementResponse, Status, describe_settlement_refusal,
};
use mergeledger_types::{
    BlockNumber, MAX_SETTLEMENT_COUNT, Partition, PaymentId, RefusalReason, SettlementPosition,
    SettlementRange,
};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::SharedGateway;
use crate::body_budget::PoolKind;
use crate::limits::MAX_PAGE_SIZE;
use crate::openapi::{SettlementListProblems, SettlementProblems};
use crate::paging::{check_range, format_cursor, parse_cursor};
use crate::payments::parse_path_id;
use crate::problem::Problem;
use crate::reads::{ReadConsistency, ReadParameters};
use crate::request::ApiRequest;

/// A list is read with memory for each of these row counts in turn, until it fits. Most are short.
const LIST_ROW_COUNTS: [u32; 3] = [32, MAX_SETTLEMENT_COUNT + 200, MAX_PAGE_SIZE];

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct SettlementListParameters {
    /// The most settlements in the page. Without it, the reply has the whole list, up to 10,000.
    #[param(minimum = 1, maximum = 10_000)]
    limit: Option<u32>,
    /// The `next_cursor` of the previous page.
    cursor: Option<String>,
}

type SettleResponse = Result<(StatusCode, Json<SettlementResponse>), Problem>;

macro_rules! define_settlement_route {
    ($(#[doc = $documentation:literal])* $name:ident, $path:literal, $request:ident) => {
        $(#[doc = $documentation])*
        #[utoipa::path(
            post,
            path = $path,
            tag = "payments",
            params(
                ("id" = String, Path, min_length = 1, max_length = 255),
                ("Idempotency-Key" = String, Header, min_length = 1, max_length = 255)
            ),
            request_body = $request,
            responses(
                (status = CREATED, description = "Committed", body = SettlementResponse),
                (status = OK, description = "Committed by an earlier request", body = SettlementResponse),
                SettlementProblems
            )
        )]
        pub(crate) async fn $name(request: ApiRequest) -> SettleResponse {
            settle_payment::<$request>(request).await
        }
    };
}

define_settlement_route! {
    /// Refund a payment, or release part of a hold
    ///
    /// The refunds and captures of a leg sum to at most its amount. The refund of a capture pays the
    /// payer of the hold.
    refund_payment, "/v1/payments/{id}/refunds", RefundRequest
}

define_settlement_route! {
    /// Capture a hold
    ///
    /// Pays part of a hold to its payee, or part of a transfer's leg from its payee to a third
    /// account. The settlements of a leg sum to at most its amount.
    capture_payment, "/v1/payments/{id}/captures", CaptureRequest
}

define_settlement_route! {
    /// Release the remainder of a hold
    ///
    /// No limit or freeze refuses it.
    void_hold, "/v1/payments/{id}/voids", VoidRequest
}

/// List a payment's settlements, and the remainder of each leg
#[utoipa::path(
    get,
    path = "/v1/payments/{id}/settlements",
    tag = "payments",
    params(("id" = String, Path, min_length = 1, max_length = 255), ReadParameters, SettlementListParameters),
    responses(
        (status = OK, description = "The settlements", body = SettlementListResponse),
        SettlementListProblems
    )
)]
pub(crate) async fn list_settlements(request: ApiRequest) -> Result<Response, Problem> {
    let ApiRequest { gateway, caller, .. } = &request;
    let ReadConsistency(consistency) = request.read_consistency().await?;
    let id = parse_path_id(&request)?.resolve_parent_id(&caller.client);
    let SettlementListParameters { limit, cursor } = request.parse_query()?;
    let max_row_count = check_range("limit", limit.unwrap_or(MAX_PAGE_SIZE), 1..=MAX_PAGE_SIZE)?;
    let cursor = match cursor {
        Some(text) => Some(parse_position(gateway, &text).await?),
        None => None,
    };
    for row_count in LIST_ROW_COUNTS.map(|count| count.min(max_row_count)) {
        let reservation =
            gateway.budgets.settlements.reserve_page(caller.secret_hash, row_count).await?;
        let range = SettlementRange { cursor, limit: row_count };
        let read = SettlementListResponse::read_settlements(&caller.client, id, range, consistency);
        let (mut list, next_position) = read.await?.map_err(describe_list_refusal)?;
        match next_position {
            None => {}
            Some(position) if limit == Some(row_count) => {
                list.next_cursor = Some(format_position(gateway, position).await?)
            }
            Some(_) => continue,
        }
        return Ok(reservation.create_response(list.settlements.len(), || list).await);
    }
    let detail =
        format!("the list has over {MAX_PAGE_SIZE} settlements; read it with limit and cursor");
    Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "list_too_long", detail))
}

fn describe_list_refusal(reason: RefusalReason) -> Problem {
    let status = match reason {
        RefusalReason::PaymentNotFound => StatusCode::NOT_FOUND,
        _ => StatusCode::UNPROCESSABLE_ENTITY,
    };
    Problem::new(status, reason.as_str(), describe_settlement_refusal(reason))
}

async fn format_position(
    gateway: &SharedGateway,
    SettlementPosition { block, settlement_count, id }: SettlementPosition,
) -> Result<String, Problem> {
    let fields = [block.0, settlement_count.into(), (id.0 >> 64) as u64, id.0 as u64];
    Ok(format_cursor(gateway.index.get_lineage().await?, &fields, Partition::WHOLE))
}

async fn parse_position(
    gateway: &SharedGateway,
    text: &str,
) -> Result<SettlementPosition, Problem> {
    let lineage = gateway.index.get_lineage().await?;
    let shard_count = gateway.client.get_cached_config().get_shard_count();
    parse_cursor(text, lineage, shard_count, |[block, count, high, low], partition| {
        let (block, id) = (BlockNumber(block), PaymentId(u128::from(high) << 64 | u128::from(low)));
        let settlement_count = count.try_into().ok().filter(|_| partition == Partition::WHOLE)?;
        Some(SettlementPosition { block, settlement_count, id })
    })
}

async fn settle_payment<T: SettlementRequest>(mut request: ApiRequest) -> SettleResponse {
    let (key, body) = (request.take_key()?, request.read_text(PoolKind::Single).await?);
    let caller = &request.caller;
    let (parent, key) =
        (parse_path_id(&request)?.resolve_parent_id(&caller.client), key.require_key("pay twice")?);
    let settlement = parse_settlement::<T>(&body.text, parent, key.id)?;
    let response =
        SettlementResponse::submit_settlement(&caller.client, key.text, settlement).await;
    let mut detail = response.result.message.clone().unwrap_or_default();
    let (status, code) = match (response.result.status, response.result.reason) {
        (Status::Committed, _) if response.result.replayed => {
            return Ok((StatusCode::OK, Json(response)));
        }
        (Status::Committed, _) => return Ok((StatusCode::CREATED, Json(response))),
        (Status::Refused, reason) => {
            let code = reason.expect("a refusal has a reason");
            let problem = Problem::new(StatusCode::UNPROCESSABLE_ENTITY, code, detail);
            return Err(problem.with_result(response.result));
        }
        (Status::Invalid, Some(code @ "payment_not_found")) => (StatusCode::NOT_FOUND, code),
        (Status::Invalid, Some(code @ ("forbidden" | "account_not_permitted"))) => {
            (StatusCode::FORBIDDEN, code)
        }
        (Status::Invalid, _) => {
            return Err(Problem::from_invalid_request(detail).with_field(response.result.field));
        }
        (Status::Unknown, _) => {
            detail += "; the settlement may or may not apply, so resend it with the same key";
            (StatusCode::SERVICE_UNAVAILABLE, "outcome_unknown")
        }
    };
    Err(Problem::new(status, code, detail))
}

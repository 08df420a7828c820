//! The routes that the indexer answers.

use std::sync::Arc;

use axum::Json;
use axum::response::Response;
use mergeledger_client::Consistency;
use mergeledger_client::index::{IndexPage, Order, PageCursor, PageRequest, Period, check_period};
use mergeledger_schema::response::{BalanceResponse, EntryResponse, PaymentResponse};
use mergeledger_schema::{FieldError, parse_reference, parse_timestamp};
use mergeledger_types::{AccountId, BlockNumber, Lineage};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::accounts::{parse_path_account, read_account};
use crate::limits::MAX_PAGE_SIZE;
use crate::openapi::IndexProblems;
use crate::paging::{check_range, format_cursor, parse_cursor};
use crate::reads::{ReadConsistency, ReadParameters, reject_future_block};
use crate::request::ApiRequest;
use crate::token_cache::Caller;
use crate::{SharedGateway, problem::Problem};

const DEFAULT_LIMIT: u32 = 100;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct PageParameters {
    /// The `next_cursor` of the previous page. Keep the other parameters unchanged.
    cursor: Option<String>,
    /// The most rows in the page. The default is 100.
    #[param(minimum = 1, maximum = 10_000)]
    limit: Option<u32>,
}

impl PageParameters {
    fn to_request(
        &self,
        gateway: &SharedGateway,
        lineage: Lineage,
    ) -> Result<PageRequest, Problem> {
        let convert_fields = |[block, index]: [u64; 2], partition| {
            Some(PageCursor { block: BlockNumber(block), partition, index: index.try_into().ok()? })
        };
        let shard_count = gateway.client.get_cached_config().get_shard_count();
        let cursor = self
            .cursor
            .as_ref()
            .map(|text| parse_cursor(text, lineage, shard_count, convert_fields));
        let limit = check_range("limit", self.limit.unwrap_or(DEFAULT_LIMIT), 1..=MAX_PAGE_SIZE)?;
        Ok(PageRequest { order: Order::NewestFirst, cursor: cursor.transpose()?, limit })
    }
}

/// Waits before the page's memory is reserved. Returns a `min_block` that the index has reached.
async fn wait_for_index(
    gateway: &SharedGateway,
    request: PageRequest,
    consistency: ReadConsistency,
) -> Result<BlockNumber, Problem> {
    let mut min_block = match consistency.get_min_block() {
        Some(block) => block,
        None => gateway.client.get_current_block().await?,
    };
    if let Some(cursor) = request.cursor {
        reject_future_block(&gateway.client, "the block of cursor", cursor.block).await?;
        min_block = min_block.max(cursor.block);
    }
    if min_block > BlockNumber(0) {
        gateway.index.wait_for_block(min_block).await?;
    }
    Ok(min_block)
}

fn format_next_cursor<T>(lineage: Lineage, page: &IndexPage<T>) -> Option<String> {
    page.next_cursor
        .map(|next| format_cursor(lineage, &[next.block.0, next.index.into()], next.partition))
}

/// The problem is that of a missing account.
async fn reject_unreadable_account(
    gateway: &SharedGateway,
    caller: &Caller,
    id: AccountId,
) -> Result<(), Problem> {
    if !caller.get_scope().can_read_account(id) {
        read_account(gateway, caller, id, Consistency::Current).await?;
    }
    Ok(())
}

fn parse_time_field(name: &str, text: Option<&str>) -> Result<Option<u64>, FieldError> {
    text.map(parse_timestamp).transpose().map_err(|message| FieldError::new(name, message))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct PeriodParameters {
    /// The first block.
    from_block: Option<u64>,
    /// The last block.
    to_block: Option<u64>,
    /// The start, included: an RFC 3339 time, or a date in UTC.
    from_time: Option<String>,
    /// The end, excluded.
    to_time: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct EntryListResponse {
    /// Newest first.
    entries: Vec<EntryResponse>,
    /// Null on the last page.
    #[schema(required)]
    next_cursor: Option<String>,
    /// The index is complete through this block.
    block: u64,
}

/// List an account's entries
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}/entries",
    tag = "statements",
    params(("id" = String, Path), PeriodParameters, PageParameters, ReadParameters),
    responses((status = OK, description = "One page", body = EntryListResponse), IndexProblems)
)]
pub(crate) async fn list_entries(request: ApiRequest) -> Result<Response, Problem> {
    let ApiRequest { gateway, caller, .. } = &request;
    let consistency = request.read_consistency().await?;
    let (id, bounds) = (parse_path_account(&request)?, request.parse_query::<PeriodParameters>()?);
    let period = Period {
        first_block: bounds.from_block.map(BlockNumber),
        last_block: bounds.to_block.map(BlockNumber),
        start_time: parse_time_field("from_time", bounds.from_time.as_deref())?,
        end_time: parse_time_field("to_time", bounds.to_time.as_deref())?,
    };
    check_period(period)?;
    reject_unreadable_account(gateway, caller, id).await?;
    let lineage = gateway.index.get_lineage().await?;
    let request = request.parse_query::<PageParameters>()?.to_request(gateway, lineage)?;
    let min_block = wait_for_index(gateway, request, consistency).await?;
    let reservation = gateway.budgets.index.reserve_page(caller.secret_hash, request.limit).await?;
    let page = gateway.index.list_entries(id, period, request, Some(min_block)).await?;
    if page.rows.is_empty() {
        read_account(
            gateway,
            caller,
            id,
            Consistency::AtLeast(gateway.client.find_unskipped_block(page.block)),
        )
        .await?;
    }
    let row_count = page.rows.len();
    let create_page = move || EntryListResponse {
        entries: page.rows.iter().map(EntryResponse::from).collect(),
        next_cursor: format_next_cursor(lineage, &page),
        block: page.block.0,
    };
    Ok(reservation.create_response(row_count, create_page).await)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct BalanceParameters {
    /// Counts the blocks through this one.
    at_block: Option<u64>,
    /// Counts the blocks before this RFC 3339 time, or date in UTC. A future one is `period_not_closed`.
    at_time: Option<String>,
}

/// Get an account's balance at a past block or time
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}/balance",
    tag = "statements",
    params(("id" = String, Path), BalanceParameters),
    responses((status = OK, description = "The balance", body = BalanceResponse), IndexProblems)
)]
pub(crate) async fn get_past_balance(
    request: ApiRequest,
) -> Result<Json<BalanceResponse>, Problem> {
    let ApiRequest { gateway, caller, .. } = &request;
    let (id, query) = (parse_path_account(&request)?, request.parse_query::<BalanceParameters>()?);
    let end_time = parse_time_field("at_time", query.at_time.as_deref())?;
    let last_block = query.at_block.map(BlockNumber);
    if let Some(block) = last_block {
        reject_future_block(&gateway.client, "at_block", block).await?;
    }
    reject_unreadable_account(gateway, caller, id).await?;
    let period = Period { last_block, end_time, ..Period::default() };
    let answer = gateway.index.get_balance(id, period, last_block).await?;
    if answer.balance == 0 {
        read_account(gateway, caller, id, Consistency::Current).await?;
    }
    Ok(Json(BalanceResponse::new(id, answer)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct ReferenceParameters {
    /// From 1 to 2^128 - 1.
    reference: String,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct PaymentListResponse {
    /// Committed and refused, newest first.
    payments: Vec<PaymentResponse>,
    /// Null on the last page.
    #[schema(required)]
    next_cursor: Option<String>,
    /// The index is complete through this block.
    block: u64,
}

/// Find payments by their reference
#[utoipa::path(
    get,
    path = "/v1/payments",
    tag = "statements",
    params(ReferenceParameters, PageParameters, ReadParameters),
    responses((status = OK, description = "One page", body = PaymentListResponse), IndexProblems)
)]
pub(crate) async fn find_payments(request: ApiRequest) -> Result<Response, Problem> {
    let ApiRequest { gateway, caller, .. } = &request;
    let consistency = request.read_consistency().await?;
    let reference = parse_reference(&request.parse_query::<ReferenceParameters>()?.reference)
        .map_err(|message| FieldError::new("reference", message))?;
    let lineage = gateway.index.get_lineage().await?;
    let request = request.parse_query::<PageParameters>()?.to_request(gateway, lineage)?;
    let min_block = wait_for_index(gateway, request, consistency).await?;
    let reservation = gateway.budgets.index.reserve_page(caller.secret_hash, request.limit).await?;
    let page = gateway.index.find_reference(reference, request, Some(min_block)).await?;
    let next_cursor = format_next_cursor(lineage, &page);
    let actors = gateway.client.find_actors(page.rows.iter().map(|row| row.0.actor).max()).await?;
    let (row_count, caller) = (page.rows.len(), Arc::clone(caller));
    let create_row = move |(stored, timestamp_micros)| {
        let row = (caller.get_scope().filter_record(stored)?, timestamp_micros);
        Some(PaymentResponse::from(&row).with_actor(&actors))
    };
    let create_page = move || PaymentListResponse {
        payments: page.rows.into_iter().filter_map(create_row).collect(),
        next_cursor,
        block: page.block.0,
    };
    Ok(reservation.create_response(row_count, create_page).await)
}

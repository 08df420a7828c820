//! The route `/v1/feed`.

use std::time::Duration;

use axum::extract::{Query, State, rejection::QueryRejection};
use axum::response::Response;
use mergeledger_client::FeedPosition;
use mergeledger_schema::response::PaymentResponse;
use mergeledger_types::{BlockNumber, ShardId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::limits::{MAX_FEED_WAIT_SECONDS, MAX_PAGE_SIZE};
use crate::openapi::FeedProblems;
use crate::paging::{check_range, format_cursor, parse_cursor};
use crate::reads::reject_future_block;
use crate::{SharedGateway, problem::Problem};

const DEFAULT_LIMIT: u32 = 1000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct FeedParameters {
    /// The `next_cursor` of the previous page. It overrides `from_block`.
    cursor: Option<String>,
    /// The first block. The default is the start of the ledger.
    from_block: Option<u64>,
    /// The most operations in the page. The default is 1000.
    #[param(minimum = 1, maximum = 10_000)]
    limit: Option<u32>,
    /// How many seconds to wait for an operation if there is none. The default is 0.
    #[param(maximum = 25)]
    wait: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct FeedResponse {
    /// Ordered by block. Empty only if the consumer has reached the current block.
    operations: Vec<PaymentResponse>,
    /// Valid on every gateway, at any later time.
    next_cursor: String,
    /// This page and the earlier ones hold every operation through this block, which exists.
    block: u64,
}

/// Read the feed of all outcomes
///
/// Store `next_cursor` in one transaction with your own effects, to process each operation once.
#[utoipa::path(
    get,
    path = "/v1/feed",
    tag = "payments",
    params(FeedParameters),
    responses((status = OK, description = "One page", body = FeedResponse), FeedProblems)
)]
pub(crate) async fn read_feed(
    State(gateway): State<SharedGateway>,
    query: Result<Query<FeedParameters>, QueryRejection>,
) -> Result<Response, Problem> {
    let Query(FeedParameters { cursor, from_block, limit, wait }) = query?;
    let limit = check_range("limit", limit.unwrap_or(DEFAULT_LIMIT), 1..=MAX_PAGE_SIZE)?;
    let wait_seconds = check_range("wait", wait.unwrap_or(0), 0..=MAX_FEED_WAIT_SECONDS)?;
    let client = &gateway.client;
    let lineage = gateway.index.get_lineage().await?;
    let shard_count = client.get_cached_config().get_shard_count();
    let convert_fields = |[block, shard, index]: [u64; 3]| {
        let shard =
            u16::try_from(shard).ok().filter(|shard| *shard < shard_count.0).map(ShardId)?;
        Some(FeedPosition { block: BlockNumber(block), shard, index: index.try_into().ok()? })
    };
    let (name, mut position) = match cursor {
        Some(text) => ("the block of cursor", parse_cursor(&text, lineage, convert_fields)?),
        None => ("from_block", FeedPosition::from_block(BlockNumber(from_block.unwrap_or(1)))),
    };
    reject_future_block(client, name, position.block).await?;

    if wait_seconds > 0 {
        // A long poll reserves no memory while it waits.
        let wait_time = Duration::from_secs(wait_seconds.into());
        let page = client.read_feed_page(position, 1, wait_time).await?;
        position = page.operations.first().map_or(page.next_position, |(stored, _)| {
            FeedPosition::from_block(stored.outcome.get_block()).max(position)
        });
    }
    // A wait for the archive reserves no memory either.
    client.prefetch_feed_page(position, limit as usize).await?;
    let reservation = gateway.feed_budget.reserve_page(limit).await?;
    let page = client.read_feed_page(position, limit as usize, Duration::ZERO).await?;
    let FeedPosition { block, shard, index } = page.next_position;
    // The position stays at a `from_block` that does not exist yet.
    let complete_block = block.saturating_sub(1).min(client.get_newest_block().unwrap_or_default());
    let restore = client.get_config().await?.origin.map(|origin| (lineage, origin.base_block));
    let create_row = |row| PaymentResponse::from(row).with_lineage(restore);
    Ok(reservation.create_response(FeedResponse {
        operations: page.operations.iter().map(create_row).collect(),
        next_cursor: format_cursor(lineage, &[block.0, shard.0.into(), index.into()]),
        block: complete_block.0,
    }))
}

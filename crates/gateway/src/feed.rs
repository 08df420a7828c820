//! The route `/v1/feed`.

use std::time::Duration;

use axum::http::StatusCode;
use axum::response::Response;
use mergeledger_client::FeedPosition;
use mergeledger_schema::{FieldError, response::PaymentResponse};
use mergeledger_types::{BlockNumber, InvalidPartition, Lineage, Partition, ShardCount, ShardId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::limits::{MAX_FEED_WAIT_SECONDS, MAX_PAGE_SIZE};
use crate::openapi::FeedProblems;
use crate::paging::{check_range, format_cursor, parse_cursor};
use crate::problem::Problem;
use crate::reads::reject_future_block;
use crate::request::ApiRequest;
use crate::scoped_feed::read_scoped_page;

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
    /// The part of the feed to read, from 0 to `partition_count` - 1. The default is the whole feed.
    #[param(maximum = 65_534)]
    partition: Option<u16>,
    /// The number of parts, at most the cluster's shard count. Required with `partition`.
    #[param(minimum = 1, maximum = 65_535)]
    partition_count: Option<u16>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct FeedResponse {
    /// Ordered by block. Empty only if the consumer has reached the current block, or if the token has
    /// read ranges and a long part of the feed is outside them.
    operations: Vec<PaymentResponse>,
    /// Valid on every gateway, at any later time, with the same partition.
    next_cursor: String,
    /// This page and the earlier ones hold the partition's operations through this block, which exists.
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
pub(crate) async fn read_feed(request: ApiRequest) -> Result<Response, Problem> {
    let ApiRequest { gateway, caller, .. } = &request;
    let FeedParameters { cursor, from_block, limit, wait, partition, partition_count } =
        request.parse_query()?;
    let limit = check_range("limit", limit.unwrap_or(DEFAULT_LIMIT), 1..=MAX_PAGE_SIZE)?;
    let wait_seconds = check_range("wait", wait.unwrap_or(0), 0..=MAX_FEED_WAIT_SECONDS)?;
    let client = &gateway.client;
    let lineage = gateway.index.get_lineage().await?;
    let shard_count = client.get_cached_config().get_shard_count();
    let partition = parse_partition(partition, partition_count, shard_count)?;
    let (name, mut position) = match cursor {
        Some(text) => ("the block of cursor", parse_position(&text, lineage, shard_count)?),
        None => {
            let block = BlockNumber(from_block.unwrap_or(1));
            ("from_block", FeedPosition::from_partition(partition, block))
        }
    };
    if position.partition != partition {
        let detail = format!("cursor is of {}; the request has {partition}", position.partition);
        return Err(Problem::new(StatusCode::CONFLICT, "partition_mismatch", detail));
    }
    reject_future_block(client, name, position.block).await?;

    let (scope, wait_time) = (caller.get_scope(), Duration::from_secs(wait_seconds.into()));
    let (reservation, page) = if scope.can_read_all() {
        if wait_seconds > 0 {
            // A long poll reserves no memory while it waits.
            let page = client.read_feed_page(position, 1, wait_time).await?;
            position = page.operations.first().map_or(page.next_position, |(stored, _)| {
                FeedPosition::from_partition(partition, stored.outcome.get_block()).max(position)
            });
        }
        // A wait for the archive reserves no memory either.
        client.prefetch_feed_page(position, limit as usize).await?;
        (
            gateway.budgets.feed.reserve_page(caller.secret_hash, limit).await?,
            client.read_feed_page(position, limit as usize, Duration::ZERO).await?,
        )
    } else {
        read_scoped_page(gateway, caller, position, limit as usize, wait_time).await?
    };
    let actors = client.find_actors(page.operations.iter().map(|row| row.0.actor).max()).await?;
    let block = page.next_position.block;
    // The position stays at a `from_block` that does not exist yet.
    let complete_block = block.saturating_sub(1).min(client.get_newest_block().unwrap_or_default());
    let restore = client.get_cached_config().origin.map(|origin| (lineage, origin.base_block));
    let row_count = page.operations.len();
    let create_page = move || {
        let create_row = |row| PaymentResponse::from(row).with_lineage(restore).with_actor(&actors);
        FeedResponse {
            operations: page.operations.iter().map(create_row).collect(),
            next_cursor: format_position(lineage, page.next_position),
            block: complete_block.0,
        }
    };
    Ok(reservation.create_encoded_response(row_count, request.coding, create_page).await)
}

fn parse_partition(
    index: Option<u16>,
    count: Option<u16>,
    shard_count: ShardCount,
) -> Result<Partition, FieldError> {
    match (index, count) {
        (None, None) => Ok(Partition::WHOLE),
        (None, Some(_)) => Err(FieldError::new("partition", "required with partition_count")),
        (Some(_), None) => Err(FieldError::new("partition_count", "required with partition")),
        (Some(index), Some(count)) => Partition::new(index, count, shard_count).map_err(|error| {
            let name = match error {
                InvalidPartition::Count { .. } => "partition_count",
                InvalidPartition::Index { .. } => "partition",
            };
            FieldError::new(name, error.to_string())
        }),
    }
}

fn format_position(lineage: Lineage, position: FeedPosition) -> String {
    let FeedPosition { partition, block, shard, index } = position;
    format_cursor(lineage, &[block.0, shard.0.into(), index.into()], partition)
}

fn parse_position(
    text: &str,
    lineage: Lineage,
    shard_count: ShardCount,
) -> Result<FeedPosition, Problem> {
    parse_cursor(text, lineage, shard_count, |[block, shard, index], partition| {
        let shard = ShardId(u16::try_from(shard).ok().filter(|&shard| shard < shard_count.0)?);
        let (block, index) = (BlockNumber(block), index.try_into().ok()?);
        Some(FeedPosition { partition, block, shard, index })
    })
}

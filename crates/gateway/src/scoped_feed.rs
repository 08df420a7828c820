//! The feed of a token with read ranges. The gateway filters the pages that all its tokens share.

use std::time::{Duration, Instant};

use mergeledger_client::{FeedPage, FeedPosition};
use mergeledger_types::StoredOperation;
use tokio::task::yield_now;

use crate::limits::MAX_PAGE_SIZE;
use crate::page_budget::PageReservation;
use crate::token_cache::Caller;
use crate::{SharedGateway, problem::Problem};

/// A page ends after this much scanning, also if it is empty.
const MAX_SCAN_DURATION: Duration = Duration::from_secs(2);

/// Like `Client::read_feed_page`, with only what `caller` may read. No row exists without a reservation.
pub(crate) async fn read_scoped_page(
    gateway: &SharedGateway,
    caller: &Caller,
    position: FeedPosition,
    limit: usize,
    wait_time: Duration,
) -> Result<(PageReservation, FeedPage), Problem> {
    let (client, scope, start_time) = (&gateway.client, caller.get_scope(), Instant::now());
    let scan_size = MAX_PAGE_SIZE as usize;
    let mut result = FeedPage { operations: Vec::new(), next_position: position };
    let mut kept_reservation = None;
    loop {
        let position = result.next_position;
        // Waits reserve no memory.
        if result.operations.is_empty() && start_time.elapsed() < wait_time {
            client
                .read_feed_page(position, 1, wait_time.saturating_sub(start_time.elapsed()))
                .await?;
        }
        client.prefetch_feed_page(position, scan_size).await?;
        // The budget is for JSON, so it covers the decoded rows of the scan and of the result.
        let mut reservation = match kept_reservation.take() {
            Some(reservation) => {
                // A scan of cached blocks waits for nothing else.
                yield_now().await;
                reservation
            }
            None => gateway.budgets.feed.reserve_page(caller.secret_hash, MAX_PAGE_SIZE).await?,
        };
        let mut page = client.read_feed_page(position, scan_size, Duration::ZERO).await?;
        let filter_row =
            |(stored, time): (StoredOperation, u64)| Some((scope.filter_record(stored)?, time));
        let visible_indices = page.operations.iter().enumerate();
        let mut visible_indices =
            visible_indices.filter(|it| scope.can_read_record(it.1.0.to_view()));
        let is_last_page = page.operations.len() < scan_size;
        // Only a read that ends at an operation yields the position after it.
        if let Some((index, _)) = visible_indices.nth(limit - result.operations.len()) {
            page = client.read_feed_page(position, index, Duration::ZERO).await?;
        }
        result.operations.extend(page.operations.into_iter().filter_map(filter_row));
        result.next_position = page.next_position;
        let elapsed_time = start_time.elapsed();
        let is_waiting = result.operations.is_empty() && elapsed_time < wait_time;
        if result.operations.len() == limit
            || !is_waiting && (is_last_page || elapsed_time >= MAX_SCAN_DURATION)
        {
            reservation.limit_rows(result.operations.len() as u32);
            return Ok((reservation, result));
        }
        kept_reservation = (!result.operations.is_empty()).then_some(reservation);
    }
}

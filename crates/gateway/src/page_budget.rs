//! Bounds the memory of the pages that are being built or sent. Further requests wait, in order.

use std::sync::Arc;

use axum::body::Bytes;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::limits::{MAX_PENDING_PAGE_BYTES, PAGE_QUEUE_TIMEOUT};
use crate::problem::Problem;

/// The JSON of a payment with 16 legs and the longest values.
const MAX_ROW_BYTES: u32 = 2304;
/// Covers a request's own state, so that the number of small pages is bounded too.
const PAGE_OVERHEAD_BYTES: u32 = 256 << 10;

pub(crate) struct PageBudget(Arc<Semaphore>);

pub(crate) struct PageReservation(OwnedSemaphorePermit);

struct PageBody {
    json: Box<[u8]>,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for PageBody {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

impl PageBudget {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(MAX_PENDING_PAGE_BYTES)))
    }

    pub async fn reserve_page(&self, row_count: u32) -> Result<PageReservation, Problem> {
        let byte_count = PAGE_OVERHEAD_BYTES + row_count * MAX_ROW_BYTES;
        let acquire = Arc::clone(&self.0).acquire_many_owned(byte_count);
        let result = timeout(PAGE_QUEUE_TIMEOUT, acquire).await.map_err(|_| {
            let detail =
                format!("no memory for a page of {row_count} rows within {PAGE_QUEUE_TIMEOUT:?}");
            Problem::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", detail)
        })?;
        Ok(PageReservation(result.expect("the semaphore is open")))
    }
}

impl PageReservation {
    /// The body's bytes stay reserved until the connection has sent or dropped them.
    pub fn create_response(self, page: impl Serialize) -> Response {
        let json = serde_json::to_vec(&page).expect("a page has string keys").into_boxed_slice();
        let Self(mut permit) = self;
        drop(permit.split(permit.num_permits().saturating_sub(json.len())));
        let body = Bytes::from_owner(PageBody { json, _permit: permit });
        ([(header::CONTENT_TYPE, "application/json")], body).into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn response_holds_its_size_until_it_is_dropped() {
        let budget = PageBudget::new();
        let response = budget.reserve_page(100).await.unwrap().create_response([1, 2]);
        assert_eq!(budget.0.available_permits(), MAX_PENDING_PAGE_BYTES - "[1,2]".len());
        drop(response);
        assert_eq!(budget.0.available_permits(), MAX_PENDING_PAGE_BYTES);
    }
}

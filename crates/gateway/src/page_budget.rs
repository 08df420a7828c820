//! Bounds the memory of the pages that are being built or sent. Further requests wait, in order.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::body::Body;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;

use crate::content_coding::ContentCoding;
use crate::limits::{BODY_TIMEOUT, MAX_PENDING_PAGE_BYTES, PAGE_QUEUE_TIMEOUT};
use crate::problem::Problem;

/// The JSON of a settlement with 16 legs and the longest values. A memo's byte takes up to six.
const MAX_ROW_BYTES: u32 = 2560 + 6 * mergeledger_types::MAX_MEMO_BYTES as u32;
/// Covers a request's own state, so that the number of small pages is bounded too.
const PAGE_OVERHEAD_BYTES: u32 = 256 << 10;
const CHUNK_BYTES: usize = 64 << 10;

/// Clones share the memory.
#[derive(Clone)]
pub(crate) struct PageBudget(Arc<Semaphore>);

pub(crate) struct PageReservation(OwnedSemaphorePermit);

impl Default for PageBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_PENDING_PAGE_BYTES)))
    }
}

impl PageBudget {
    pub async fn reserve_page(&self, row_count: u32) -> Result<PageReservation, Problem> {
        let byte_count = compute_page_bytes(row_count);
        let acquire = Arc::clone(&self.0).acquire_many_owned(byte_count);
        let result = timeout(PAGE_QUEUE_TIMEOUT, acquire).await.map_err(|_| {
            let detail =
                format!("no memory for a page of {row_count} rows within {PAGE_QUEUE_TIMEOUT:?}");
            Problem::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", detail)
        })?;
        Ok(PageReservation(result.expect("the semaphore is open")))
    }

    /// For a list whose size is known only after its read. It is in memory by then, so it cannot wait.
    pub fn create_json_response(&self, json: Vec<u8>) -> Result<Response, Problem> {
        let reserve_json = || {
            let byte_count = json.len().min(MAX_PENDING_PAGE_BYTES) as u32;
            Arc::clone(&self.0).try_acquire_many_owned(byte_count).map_err(|_| {
                let detail = format!("no memory for a reply of {} bytes", json.len());
                Problem::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", detail)
            })
        };
        let permit = (json.len() > CHUNK_BYTES).then(reserve_json).transpose()?;
        Ok(create_json_response(json, permit, BODY_TIMEOUT))
    }
}

impl PageReservation {
    /// Releases what a page of `row_count` rows does not need.
    pub fn limit_rows(&mut self, row_count: u32) {
        self.limit_bytes(compute_page_bytes(row_count) as usize);
    }

    fn limit_bytes(&mut self, byte_count: usize) {
        drop(self.0.split(self.0.num_permits().saturating_sub(byte_count)));
    }

    pub fn create_response(self, page: impl Serialize) -> Response {
        self.send_json(encode_page(page), BODY_TIMEOUT)
    }

    pub fn create_encoded_response(self, page: impl Serialize, coding: ContentCoding) -> Response {
        let mut response = self.send_json(coding.encode_body(encode_page(page)), BODY_TIMEOUT);
        let headers = response.headers_mut();
        headers.insert(header::VARY, header::ACCEPT_ENCODING.into());
        if let Some(value) = coding.get_header_value() {
            headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static(value));
        }
        response
    }

    fn send_json(mut self, json: Vec<u8>, send_timeout: Duration) -> Response {
        self.limit_bytes(json.len());
        create_json_response(json, self.0, send_timeout)
    }
}

fn compute_page_bytes(row_count: u32) -> u32 {
    PAGE_OVERHEAD_BYTES + row_count * MAX_ROW_BYTES
}

fn encode_page(page: impl Serialize) -> Vec<u8> {
    serde_json::to_vec(&page).expect("a page has string keys")
}

/// Keeps `permit` until the last chunk is sent. A caller that stops reading gets a truncated body
/// after `send_timeout`, so it cannot keep the memory from others.
pub(crate) fn create_json_response(
    json: Vec<u8>,
    permit: impl Send + 'static,
    send_timeout: Duration,
) -> Response {
    let create_response = |body| {
        let mut response = Response::new(body);
        let media_type = const { HeaderValue::from_static("application/json") };
        response.headers_mut().insert(header::CONTENT_TYPE, media_type);
        response
    };
    if json.len() <= CHUNK_BYTES {
        return create_response(json.into());
    }
    // `permit` covers only the length.
    let (json_bytes, json) = (json.len(), json.into_boxed_slice());
    let (sender, mut receiver) = mpsc::channel::<Result<_, Infallible>>(1);
    tokio::spawn(timeout(send_timeout, async move {
        let _permit = permit;
        for chunk in json.chunks(CHUNK_BYTES) {
            let Ok(()) = sender.send(Ok(chunk.to_vec())).await else { return };
        }
    }));
    let chunks = stream::poll_fn(move |context| receiver.poll_recv(context));
    ([(header::CONTENT_LENGTH, json_bytes)], create_response(Body::from_stream(chunks)))
        .into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn unread_body_holds_its_size_until_the_timeout() {
        let (budget, byte_count) = (PageBudget::default(), 1 << 20);
        let reservation = budget.reserve_page(1000).await.unwrap();
        let _body = reservation.send_json(vec![0; byte_count], Duration::from_millis(10));
        assert_eq!(budget.0.available_permits(), MAX_PENDING_PAGE_BYTES - byte_count);
        let acquire_all = budget.0.acquire_many(MAX_PENDING_PAGE_BYTES as u32);
        assert!(timeout(BODY_TIMEOUT, acquire_all).await.is_ok());
    }

    #[tokio::test]
    async fn unread_lists_exhaust_the_budget_only_for_large_lists() {
        let budget = PageBudget(Arc::new(Semaphore::new(5 * CHUNK_BYTES)));
        let large_list = vec![0; 3 * CHUNK_BYTES];
        let _unread = budget.create_json_response(large_list.clone()).unwrap();
        assert_eq!(budget.create_json_response(large_list).unwrap_err().get_code(), "overloaded");
        assert!(budget.create_json_response(vec![0]).is_ok());
    }
}

//! Bounds the memory of the pages that are being built or sent. Further requests wait, in order.
//!
//! A token's pages first wait for its own share, so its backlog is not ahead of another token's page.

use std::thread::available_parallelism;
use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::body::Body;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::timeout;

use crate::content_coding::ContentCoding;
use crate::limits::{BODY_TIMEOUT, MAX_PAGE_SIZE, MAX_PENDING_PAGE_BYTES, PAGE_QUEUE_TIMEOUT};
use crate::problem::Problem;
use crate::tasks::join_task;
use crate::token_shares::TokenShares;

/// The JSON of a settlement with 16 legs and the longest values. A memo's byte takes up to six.
const MAX_ROW_BYTES: u32 = 2560 + 6 * mergeledger_types::MAX_MEMO_BYTES as u32;
/// Covers a request's own state, so that the number of small pages is bounded too.
const PAGE_OVERHEAD_BYTES: u32 = 256 << 10;
const CHUNK_BYTES: usize = 64 << 10;
/// It leaves room for another token's largest page.
const TOKEN_SHARE_BYTES: usize =
    MAX_PENDING_PAGE_BYTES - compute_page_bytes(MAX_PAGE_SIZE) as usize;
/// A larger page is encoded on a blocking thread.
const MAX_INLINE_ROW_COUNT: usize = 32;

/// Clones share the memory.
#[derive(Clone)]
pub(crate) struct PageBudget {
    memory: Arc<Semaphore>,
    token_shares: Arc<TokenShares<Semaphore>>,
    /// One per core. More threads would take the time of those that serve connections.
    encoders: Arc<Semaphore>,
}

pub(crate) struct PageReservation {
    /// Of the token's share, and of the whole memory.
    permits: [OwnedSemaphorePermit; 2],
    encoders: Arc<Semaphore>,
}

impl Default for PageBudget {
    fn default() -> Self {
        Self {
            memory: Arc::new(Semaphore::new(MAX_PENDING_PAGE_BYTES)),
            token_shares: Arc::default(),
            encoders: Arc::new(Semaphore::new(available_parallelism().map_or(1, usize::from))),
        }
    }
}

impl PageBudget {
    /// It always yields. So a token's share also bounds the rows that it reads in one turn of a thread.
    pub async fn reserve_page(
        &self,
        secret_hash: [u8; 32],
        row_count: u32,
    ) -> Result<PageReservation, Problem> {
        let share = self.get_token_share(secret_hash);
        let byte_count = compute_page_bytes(row_count);
        let acquire = async {
            let share_permit = acquire_permits(&share, byte_count).await;
            [share_permit, acquire_permits(&self.memory, byte_count).await]
        };
        let permits = timeout(PAGE_QUEUE_TIMEOUT, acquire).await.map_err(|_| {
            let detail =
                format!("no memory for a page of {row_count} rows within {PAGE_QUEUE_TIMEOUT:?}");
            Problem::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", detail)
        })?;
        yield_now().await;
        Ok(PageReservation { permits, encoders: Arc::clone(&self.encoders) })
    }

    /// For a list whose size is known only after its read. It is in memory by then, so it cannot wait.
    pub fn create_json_response(
        &self,
        secret_hash: [u8; 32],
        json: Vec<u8>,
    ) -> Result<Response, Problem> {
        let reserve_json = || {
            let byte_count = json.len().min(TOKEN_SHARE_BYTES) as u32;
            let permits = [self.get_token_share(secret_hash), Arc::clone(&self.memory)]
                .map(|semaphore| semaphore.try_acquire_many_owned(byte_count).ok());
            permits.into_iter().collect::<Option<Vec<_>>>().ok_or_else(|| {
                let detail = format!("no memory for a reply of {} bytes", json.len());
                Problem::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", detail)
            })
        };
        let permit = (json.len() > CHUNK_BYTES).then(reserve_json).transpose()?;
        Ok(create_json_response(json, permit, BODY_TIMEOUT))
    }

    fn get_token_share(&self, secret_hash: [u8; 32]) -> Arc<Semaphore> {
        self.token_shares.get_share(secret_hash, || Semaphore::new(TOKEN_SHARE_BYTES))
    }
}

impl PageReservation {
    /// Releases what a page of `row_count` rows does not need.
    pub fn limit_rows(&mut self, row_count: u32) {
        self.limit_bytes(compute_page_bytes(row_count) as usize);
    }

    fn limit_bytes(&mut self, byte_count: usize) {
        for permit in &mut self.permits {
            drop(permit.split(permit.num_permits().saturating_sub(byte_count)));
        }
    }

    /// `create_page` converts `row_count` rows.
    pub async fn create_response<P: Serialize>(
        self,
        row_count: usize,
        create_page: impl FnOnce() -> P + Send + 'static,
    ) -> Response {
        self.send_page(row_count, || encode_page(create_page())).await
    }

    pub async fn create_encoded_response<P: Serialize>(
        self,
        row_count: usize,
        coding: ContentCoding,
        create_page: impl FnOnce() -> P + Send + 'static,
    ) -> Response {
        let encode_body = move || coding.encode_body(encode_page(create_page()));
        let mut response = self.send_page(row_count, encode_body).await;
        let headers = response.headers_mut();
        headers.insert(header::VARY, header::ACCEPT_ENCODING.into());
        if let Some(value) = coding.get_header_value() {
            headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static(value));
        }
        response
    }

    async fn send_page(
        self,
        row_count: usize,
        encode_body: impl FnOnce() -> Vec<u8> + Send + 'static,
    ) -> Response {
        if row_count <= MAX_INLINE_ROW_COUNT {
            return self.send_json(encode_body(), BODY_TIMEOUT);
        }
        let encoder = acquire_permits(&self.encoders, 1).await;
        // The thread keeps the permits if the caller leaves.
        let task = spawn_blocking(move || {
            let _encoder = encoder;
            (encode_body(), self)
        });
        let (body, reservation) = join_task(task).await;
        reservation.send_json(body, BODY_TIMEOUT)
    }

    fn send_json(mut self, json: Vec<u8>, send_timeout: Duration) -> Response {
        self.limit_bytes(json.len());
        create_json_response(json, self.permits, send_timeout)
    }
}

async fn acquire_permits(semaphore: &Arc<Semaphore>, count: u32) -> OwnedSemaphorePermit {
    Arc::clone(semaphore).acquire_many_owned(count).await.expect("the semaphore is open")
}

const fn compute_page_bytes(row_count: u32) -> u32 {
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
        let reservation = budget.reserve_page([1; 32], 1000).await.unwrap();
        let _body = reservation.send_json(vec![0; byte_count], Duration::from_millis(10));
        assert_eq!(budget.memory.available_permits(), MAX_PENDING_PAGE_BYTES - byte_count);
        let acquire_all = budget.memory.acquire_many(MAX_PENDING_PAGE_BYTES as u32);
        assert!(timeout(BODY_TIMEOUT, acquire_all).await.is_ok());
    }

    #[tokio::test]
    async fn backlog_of_one_token_does_not_delay_the_page_of_another() {
        let budget = PageBudget::default();
        let mut backlog = [(); 100].map(|()| Box::pin(budget.reserve_page([1; 32], MAX_PAGE_SIZE)));
        assert!(
            backlog.iter_mut().all(|page| futures_util::FutureExt::now_or_never(page).is_none())
        );
        assert!(budget.reserve_page([2; 32], MAX_PAGE_SIZE).await.is_ok());
    }

    #[tokio::test]
    async fn unread_lists_exhaust_the_budget_only_for_large_lists() {
        let memory = Arc::new(Semaphore::new(5 * CHUNK_BYTES));
        let budget = PageBudget { memory, ..PageBudget::default() };
        let large_list = vec![0; 3 * CHUNK_BYTES];
        let _unread = budget.create_json_response([1; 32], large_list.clone()).unwrap();
        let problem = budget.create_json_response([2; 32], large_list).unwrap_err();
        assert_eq!(problem.get_code(), "overloaded");
        assert!(budget.create_json_response([2; 32], vec![0]).is_ok());
    }

    #[tokio::test]
    async fn unread_lists_of_one_token_leave_memory_for_another() {
        let budget = PageBudget::default();
        let create_list = |token| budget.create_json_response([token; 32], vec![0; 6 << 20]).ok();
        let unread_lists = Vec::from_iter(std::iter::from_fn(|| create_list(1)));
        assert!(!unread_lists.is_empty() && create_list(2).is_some());
    }
}

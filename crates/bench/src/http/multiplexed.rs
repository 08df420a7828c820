//! One HTTP/2 connection with any number of concurrent requests. It moves to the next URL when its
//! server fails or is overloaded.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use h2::client::{Builder, SendRequest};
use hyper::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, Response, StatusCode, Uri};
use mergeledger_client::ClientOptions;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::coalescing::CoalescingStream;
use super::connection::{
    ConnectionError, DEFAULT_RETRY_DELAY, HttpTargets, Protocol, find_retry_delay,
};
use crate::BenchError;

/// Of the connection and of each stream. Flow control then delays no response.
const RECEIVE_WINDOW_BYTES: u32 = 1 << 24;

/// A connection leaves an overloaded server only after a random delay, so that not all leave at once.
const MOVE_DELAYS: Range<Duration> = Duration::ZERO..Duration::from_secs(4);

pub struct ApiRequest {
    pub method: Method,
    pub path: String,
    pub idempotency_key: Option<String>,
    pub body: Bytes,
}

impl ApiRequest {
    pub fn from_path(path: String) -> Self {
        Self { method: Method::GET, path, idempotency_key: None, body: Bytes::new() }
    }

    pub fn from_body(path: impl Into<String>, body: String) -> Self {
        Self { method: Method::POST, path: path.into(), idempotency_key: None, body: body.into() }
    }
}

pub struct MultiplexedConnection {
    targets: Arc<HttpTargets>,
    state: Mutex<ConnectionState>,
}

struct ConnectionState {
    /// Increases with each move, so it also identifies `sender`.
    url_index: usize,
    sender: Option<SendRequest<Bytes>>,
    /// From then on, a 429 moves the connection. The server's first one sets it.
    move_time: Option<Instant>,
}

impl MultiplexedConnection {
    pub async fn open(targets: Arc<HttpTargets>, url_index: usize) -> Result<Self, BenchError> {
        let result =
            timeout(ClientOptions::default().timeout, connect_sender(&targets, url_index)).await;
        let sender = result.unwrap_or_else(|error| Err(error.into())).map_err(|error| {
            BenchError::Http(format!("cannot connect to {}: {error}", targets.get_url(url_index)))
        })?;
        Ok(Self {
            targets,
            state: Mutex::new(ConnectionState { url_index, sender: Some(sender), move_time: None }),
        })
    }

    /// Repeats the request until its status is final. Returns `None` after the Rust client's timeout.
    pub async fn send_request(&self, request: &ApiRequest) -> Option<Response<Bytes>> {
        let deadline = Instant::now() + ClientOptions::default().timeout;
        let repeat_request = async {
            loop {
                let Ok(response) = self.attempt_request(request).await else {
                    sleep(DEFAULT_RETRY_DELAY).await;
                    continue;
                };
                match find_retry_delay(&response) {
                    Some(delay) => sleep(delay).await,
                    None => return response,
                }
            }
        };
        timeout_at(deadline, repeat_request).await.ok()
    }

    async fn attempt_request(
        &self,
        request: &ApiRequest,
    ) -> Result<Response<Bytes>, ConnectionError> {
        let (url_index, sender) = {
            let mut state = self.state.lock().await;
            if state.sender.is_none() {
                let result = Box::pin(connect_sender(&self.targets, state.url_index)).await;
                state.sender = Some(result.inspect_err(|_| state.url_index += 1)?);
            }
            (state.url_index, state.sender.clone().expect("the connection is open"))
        };
        let result = self.exchange_messages(url_index, sender, request).await;
        if !result.as_ref().is_ok_and(|it| it.status() != StatusCode::TOO_MANY_REQUESTS) {
            let (mut state, now) = (self.state.lock().await, Instant::now());
            let draw_time = || now + rand::random_range(MOVE_DELAYS);
            if state.url_index == url_index
                && (result.is_err() || *state.move_time.get_or_insert_with(draw_time) <= now)
            {
                *state =
                    ConnectionState { url_index: url_index + 1, sender: None, move_time: None };
            }
        }
        result
    }

    async fn exchange_messages(
        &self,
        url_index: usize,
        sender: SendRequest<Bytes>,
        ApiRequest { method, path, idempotency_key, body }: &ApiRequest,
    ) -> Result<Response<Bytes>, ConnectionError> {
        let mut url = self.targets.get_url(url_index).clone().into_parts();
        url.path_and_query = Some(path.as_str().try_into()?);
        let mut request = Request::builder()
            .method(method)
            .uri(Uri::from_parts(url)?)
            .header(AUTHORIZATION, &self.targets.authorization);
        if let Some(key) = idempotency_key {
            request = request.header("idempotency-key", key);
        }
        if !body.is_empty() {
            request = request
                .header(CONTENT_TYPE, HeaderValue::from_static("application/json"))
                .header(CONTENT_LENGTH, body.len());
        }
        let (response, mut upload) =
            sender.ready().await?.send_request(request.body(())?, body.is_empty())?;
        if !body.is_empty() {
            upload.send_data(body.clone(), true)?;
        }
        let (parts, mut download) = response.await?.into_parts();
        let mut chunks = Vec::new();
        while let Some(chunk) = download.data().await.transpose()? {
            download.flow_control().release_capacity(chunk.len())?;
            chunks.push(chunk);
        }
        let body = if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() };
        Ok(Response::from_parts(parts, body))
    }
}

async fn connect_sender(
    targets: &HttpTargets,
    url_index: usize,
) -> Result<SendRequest<Bytes>, ConnectionError> {
    let (sender, connection) = Builder::new()
        .initial_window_size(RECEIVE_WINDOW_BYTES)
        .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
        .handshake(CoalescingStream::new(targets.connect_stream(url_index, Protocol::Http2).await?))
        .await?;
    tokio::spawn(connection);
    Ok(sender)
}

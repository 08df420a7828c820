//! The HTTP client below `object_store`. A request times out only while no bytes move.
//!
//! The library's own client limits the whole request. Its read timeout is no substitute, because it
//! runs during the upload too.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyExt, Limited, StreamBody};
use object_store::ClientOptions;
use object_store::client::{
    ClientConfigKey, HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest,
    HttpResponse, HttpResponseBody, HttpService,
};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::redirect::Policy;
use tokio::{sync::Notify, time};

use super::listing::sanitize_page;
use crate::pacing::TransferRate;
use crate::progress::ProgressMonitor;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The unit of an upload's progress.
const CHUNK_BYTES: usize = 64 << 10;
/// A paced upload pauses after this many bytes.
const BURST_BYTES: usize = 8 * CHUNK_BYTES;
/// Bounds a listing's page of 1,000 keys, and an error's body.
const MAX_DOCUMENT_BYTES: usize = 16 << 20;

#[derive(Debug)]
pub struct Connector {
    pub monitor: ProgressMonitor,
    /// `None` trusts the platform's.
    pub authorities: Option<Vec<reqwest::Certificate>>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let allows_http = options.get_config_value(&ClientConfigKey::AllowHttp);
        let mut builder = match allows_http.as_deref() {
            // A proxy or a redirect would take unencrypted payments and credentials off the machine.
            Some("true") => reqwest::Client::builder().no_proxy().redirect(Policy::none()),
            _ => reqwest::Client::builder().https_only(true),
        };
        if let Some(authorities) = &self.authorities {
            builder = builder.tls_certs_only(authorities.iter().cloned());
        }
        let client = builder
            .connect_timeout(CONNECT_TIMEOUT)
            .dns_resolver(SharedResolver)
            .http1_only()
            .user_agent("mergeledger")
            .build()
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Transport { client, monitor: self.monitor.clone() }))
    }
}

/// A lookup can take longer than `CONNECT_TIMEOUT`, so its result must serve the next attempt.
struct SharedResolver;

impl Resolve for SharedResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            // reqwest replaces port 0 with that of the URL.
            let address = format!("{}:0", name.as_str());
            Ok(Box::new(mergeledger_transport::resolve_address(&address).await?.into_iter())
                as Addrs)
        })
    }
}

#[derive(Debug)]
struct Transport {
    client: reqwest::Client,
    monitor: ProgressMonitor,
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default().to_owned();
        let is_listing = query.contains("list-type=2");
        let (head, body) = http::Response::from(self.send_request(request).await?).into_parts();
        let body = StreamBody::new(receive_frames(body, self.monitor.clone()));
        let body = match head.status.is_success() {
            true if !is_listing => HttpResponseBody::new(body),
            is_success => {
                let document = Limited::new(body, MAX_DOCUMENT_BYTES).collect().await;
                let convert_error = |error| HttpError::new_boxed(HttpErrorKind::Interrupted, error);
                let document = document.map_err(convert_error)?.to_bytes();
                if is_success { sanitize_page(&document, &query)?.into() } else { document.into() }
            }
        };
        Ok(HttpResponse::from_parts(head, body))
    }
}

impl Transport {
    async fn send_request(&self, request: HttpRequest) -> Result<reqwest::Response, HttpError> {
        let (head, body) = request.into_parts();
        let mut bytes = body.collect().await?.to_bytes();
        let mut builder = self.client.request(head.method, head.uri.to_string());
        let progress = Arc::new(Notify::new());
        if !bytes.is_empty() {
            builder = builder.header(http::header::CONTENT_LENGTH, bytes.len());
            let progress = Arc::clone(&progress);
            // The connection takes a chunk only when its buffers have room.
            let chunks = std::iter::from_fn(move || {
                progress.notify_one();
                let chunk = bytes.split_to(bytes.len().min(CHUNK_BYTES));
                (!chunk.is_empty()).then_some(Ok::<_, Infallible>(chunk))
            });
            let rate = head.extensions.get::<Option<TransferRate>>().copied().flatten();
            let start_time = Instant::now();
            let delay_chunk = move |(index, chunk)| async move {
                let offset: usize = index * CHUNK_BYTES;
                if let Some(rate) = rate.filter(|_| offset.is_multiple_of(BURST_BYTES)) {
                    time::sleep(rate.compute_delay(start_time, offset as u64)).await;
                }
                chunk
            };
            let chunks = stream::iter(chunks.enumerate()).then(delay_chunk);
            builder = builder.body(reqwest::Body::wrap_stream(chunks));
        }
        let wait_for_stall = async {
            let start_time = Instant::now();
            while time::timeout(self.monitor.timeout, progress.notified()).await.is_ok() {
                self.monitor.record_transfer(start_time);
            }
        };
        tokio::select! {
            result = builder.headers(head.headers).send() => result.map_err(convert_error),
            () = wait_for_stall => Err(create_stall_error(&self.monitor)),
        }
    }
}

fn receive_frames(
    body: reqwest::Body,
    monitor: ProgressMonitor,
) -> impl Stream<Item = Result<Frame<bytes::Bytes>, HttpError>> {
    let (state, start_time) = ((body.into_data_stream(), monitor), Instant::now());
    let chunks = stream::try_unfold(state, move |(mut chunks, monitor)| async move {
        let chunk = time::timeout(monitor.timeout, chunks.next()).await;
        let chunk = chunk.map_err(|_| create_stall_error(&monitor))?.transpose();
        monitor.record_transfer(start_time);
        Ok(chunk.map_err(convert_error)?.map(|chunk| (chunk, (chunks, monitor))))
    });
    chunks.map_ok(Frame::data)
}

/// Every request of this crate can be repeated, which the kind `Request` allows.
fn convert_error(error: reqwest::Error) -> HttpError {
    let kind =
        if error.is_builder() { HttpErrorKind::InvalidRequest } else { HttpErrorKind::Request };
    let message = format!("{:#}", anyhow::Error::new(error.without_url()));
    HttpError::new_boxed(kind, message.into())
}

fn create_stall_error(monitor: &ProgressMonitor) -> HttpError {
    HttpError::new(HttpErrorKind::Timeout, monitor.create_timeout_error())
}

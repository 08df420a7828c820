//! The HTTP listener. It serves HTTP/1 and HTTP/2, also without TLS by prior knowledge.

use std::convert::Infallible;
use std::io::Cursor;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{pin::Pin, pin::pin, time::Duration};

use axum::body::{Body, Bytes};
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use axum::{Router, extract::Request};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use mergeledger_http2::{self as http2, PREFACE, RequestBody};
use mergeledger_transport::TlsAcceptor;
use mergeledger_types::AuthenticationHook;
use prometheus_client::registry::Registry;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::{sync::watch, time::timeout};

use crate::connection_table::{BufferCharge, ConnectionSlot, ConnectionTable};
use crate::lingering_close::wait_for_delivery;
use crate::listener::accept_stream;
use crate::monitoring::MONITORING_PATHS;
use crate::request_tracker::{Upload, track_request};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Also ends idle connections, so it exceeds the 60 s idle timeout of common load balancers.
const HEADER_READ_TIMEOUT: Duration = Duration::from_secs(75);

/// A request line of 64 KiB, which a read of many accounts needs, and ordinary headers.
const MAX_HEADER_BYTES: usize = 80 << 10;

/// Of one HTTP/2 connection. A payment takes a block, so a busy caller needs many.
const MAX_STREAM_COUNT: u32 = 10_000;

/// Of one HTTP/2 connection. It exceeds Linux's default limits of a TCP window.
const RECEIVE_WINDOW_BYTES: u32 = 16 << 20;

/// Lets a connection that was accepted just before the listener closed send its request.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) type ResponseFuture = Pin<Box<dyn Future<Output = Response> + Send>>;

/// Answers a request for any path.
pub type ApiRouter = Arc<dyn Fn(Request, AuthenticationHook) -> ResponseFuture + Send + Sync>;

pub(crate) struct HttpRoutes {
    pub monitoring: Router,
    pub api: ApiRouter,
    /// While set, each HTTP/1 response asks the caller to close its connection.
    pub is_stopping: Arc<AtomicBool>,
}

impl HttpRoutes {
    fn route_request(&self, request: Request, hook: AuthenticationHook) -> ResponseFuture {
        if !MONITORING_PATHS.contains(&request.uri().path()) {
            return (self.api)(request, hook);
        }
        let response = TowerToHyperService::new(self.monitoring.clone()).call(request);
        Box::pin(async move { response.await.into_response() })
    }
}

/// What an HTTP listener serves beside the monitoring routes.
pub struct HttpApi {
    pub router: ApiRouter,
    /// Appended to `/metrics`.
    pub registry: Registry,
}

/// The connections of a closed listener. Each holds a receiver.
pub(crate) struct ConnectionDrain(watch::Sender<()>);

impl ConnectionDrain {
    /// Closes the idle connections, and the others after their current responses.
    pub async fn close_connections(self) {
        timeout(FIRST_REQUEST_TIMEOUT, self.0.closed()).await.ok();
        self.0.send_replace(());
        self.0.closed().await;
    }
}

/// Accepts connections until `stop_signal` completes. They take turns among `threads`.
pub(crate) async fn serve_http(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    table: ConnectionTable,
    threads: Vec<(Handle, Arc<HttpRoutes>)>,
    stop_signal: impl Future<Output = ()>,
) -> ConnectionDrain {
    let (drain, mut stop_signal) = (watch::Sender::new(()), pin!(stop_signal));
    let mut threads = threads.iter().cycle();
    loop {
        // Closing the listener resets the connections in its backlog, so those come first.
        let stream = tokio::select! {
            biased;
            (stream, _) = accept_stream(&listener) => stream,
            () = &mut stop_signal => return ConnectionDrain(drain),
        };
        stream.set_nodelay(true).ok();
        let (runtime, routes) = threads.next().expect("threads is not empty");
        let (tls, routes, mut drain) = (tls.clone(), Arc::clone(routes), drain.subscribe());
        let stream = stream.into_std();
        let serve = move |slot| async move {
            // This registers the socket with the runtime that serves it.
            let mut stream = match stream.and_then(TcpStream::from_std) {
                Ok(stream) => stream,
                Err(error) => return tracing::warn!(%error, "cannot serve an HTTP connection"),
            };
            let is_stopping = Arc::clone(&routes.is_stopping);
            if let Some(tls) = tls {
                let handshake = timeout(HANDSHAKE_TIMEOUT, tls.accept(&mut stream));
                let Ok(Ok(stream)) = handshake.await else { return };
                serve_connection(stream, routes, slot, &mut drain).await;
            } else {
                serve_connection(&mut stream, routes, slot, &mut drain).await;
            }
            if is_stopping.load(Ordering::Relaxed) {
                _ = wait_for_delivery(&mut stream).await;
            }
        };
        table.spawn_connection_on(runtime, serve).await;
    }
}

async fn serve_connection(
    mut stream: impl AsyncRead + AsyncWrite + Unpin + Send,
    routes: Arc<HttpRoutes>,
    slot: ConnectionSlot,
    drain: &mut watch::Receiver<()>,
) {
    let prefix = tokio::select! {
        biased;
        prefix = timeout(HEADER_READ_TIMEOUT, read_prefix(&mut stream)) => prefix,
        _ = drain.changed() => return,
    };
    let Ok(Some(prefix)) = prefix else { return };
    let (service, drain_signal) =
        (ConnectionService { routes, slot }, async { _ = drain.changed().await });
    let result = if prefix == PREFACE {
        let limits = http2::Limits {
            max_stream_count: MAX_STREAM_COUNT,
            max_header_bytes: MAX_HEADER_BYTES as u32,
            receive_window_bytes: RECEIVE_WINDOW_BYTES,
            ping_interval: HEADER_READ_TIMEOUT,
        };
        http2::serve_connection(stream, service, limits, drain_signal)
            .await
            .map_err(|it| it.to_string())
    } else {
        let (reader, writer) = tokio::io::split(stream);
        let stream = tokio::io::join(Cursor::new(prefix).chain(reader), writer);
        serve_http1(stream, service, drain_signal).await.map_err(|error| error.to_string())
    };
    if let Err(error) = result {
        tracing::debug!(error, "HTTP connection failed");
    }
}

/// Reads until the bytes are the preface of HTTP/2, or differ from it.
async fn read_prefix(stream: &mut (impl AsyncRead + Unpin)) -> Option<Vec<u8>> {
    let (mut prefix, mut length) = (vec![0; PREFACE.len()], 0);
    while length < PREFACE.len() && PREFACE.starts_with(&prefix[..length]) {
        length += stream.read(&mut prefix[length..]).await.ok().filter(|&count| count > 0)?;
    }
    prefix.truncate(length);
    Some(prefix)
}

async fn serve_http1(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    service: ConnectionService,
    drain_signal: impl Future<Output = ()>,
) -> hyper::Result<()> {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_READ_TIMEOUT);
    // With `writev`, hyper holds a response's bytes, and so their charge, until they are written.
    builder.max_buf_size(MAX_HEADER_BYTES).writev(true);
    let service = service_fn(|request| service.answer_http1_request(request));
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        biased;
        result = &mut connection => result,
        () = drain_signal => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    }
}

struct ConnectionService {
    routes: Arc<HttpRoutes>,
    slot: ConnectionSlot,
}

impl ConnectionService {
    fn start_request(&self, request: Request, upload: Upload) -> ResponseFuture {
        track_request(&self.slot, request, upload, |it, hook| self.routes.route_request(it, hook))
    }

    async fn answer_http1_request(
        &self,
        request: Request<Incoming>,
    ) -> Result<Response, Infallible> {
        let upload =
            if request.body().is_end_stream() { Upload::Complete } else { Upload::Connection };
        let mut response = self.start_request(request.map(Body::new), upload).await;
        if self.routes.is_stopping.load(Ordering::Relaxed) {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        // `map_frame` hides the length.
        if let Some(length) = response.body().size_hint().exact() {
            response.headers_mut().entry(header::CONTENT_LENGTH).or_insert(length.into());
        }
        let slot = self.slot.clone();
        let charge_bytes = move |bytes: Bytes| {
            Bytes::from_owner(ChargedBytes { _charge: slot.charge_buffer(bytes.len()), bytes })
        };
        Ok(response
            .map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&charge_bytes)))))
    }
}

impl http2::Service for ConnectionService {
    type Body = Body;
    type Future = ResponseFuture;
    type Charge = BufferCharge;

    fn answer_request(&self, request: Request<RequestBody>) -> ResponseFuture {
        let upload = if request.body().is_complete() { Upload::Complete } else { Upload::Stream };
        self.start_request(request.map(Body::new), upload)
    }

    fn charge_buffer(&self, byte_count: usize) -> BufferCharge {
        self.slot.charge_buffer(byte_count)
    }
}

struct ChargedBytes {
    bytes: Bytes,
    _charge: BufferCharge,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

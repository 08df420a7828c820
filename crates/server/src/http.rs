//! The HTTP listener. It serves HTTP/1 and HTTP/2, also without TLS by prior knowledge.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::{pin::Pin, pin::pin, time::Duration};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{HeaderValue, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use axum::{Router, extract::Request};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::{server::conn::auto, service::TowerToHyperService};
use mergeledger_transport::TlsAcceptor;
use mergeledger_types::AuthenticationHook;
use prometheus_client::registry::Registry;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::{sync::watch, time::timeout};

use crate::connection_table::{
    BufferCharge, ConnectionSlot, ConnectionTable, REQUEST_BYTES, RequestGuard,
};
use crate::listener::accept_stream;
use crate::monitoring::MONITORING_PATHS;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Also ends idle connections, so it exceeds the 60 s idle timeout of common load balancers.
const HEADER_READ_TIMEOUT: Duration = Duration::from_secs(75);

/// A request line of 64 KiB, which a read of many accounts needs, and ordinary headers.
const MAX_HEADER_BYTES: usize = 80 << 10;

/// Of one HTTP/2 connection. A payment takes a block, so a busy caller needs many.
const MAX_STREAM_COUNT: u32 = 10_000;

/// Lets a connection that was accepted just before the listener closed send its request.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Answers a request for any path. Unlike a nested [`Router`], it adds no allocation of its own.
pub type ApiRouter =
    Arc<dyn Fn(Request) -> Pin<Box<dyn Future<Output = Response> + Send>> + Send + Sync>;

pub(crate) struct HttpRoutes {
    pub monitoring: Router,
    pub api: ApiRouter,
    /// While set, each response asks the caller to close its connection.
    pub is_stopping: Arc<AtomicBool>,
}

impl HttpRoutes {
    async fn answer_request(&self, request: Request) -> Response {
        let mut response = if MONITORING_PATHS.contains(&request.uri().path()) {
            let service = TowerToHyperService::new(self.monitoring.clone());
            Box::pin(service.call(request)).await.into_response()
        } else {
            (self.api)(request).await
        };
        // HTTP/2 omits the header.
        if self.is_stopping.load(Ordering::Relaxed) {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        response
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

/// Accepts connections until `stop_signal` completes. They take turns among `runtimes`.
pub(crate) async fn serve_http(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    routes: HttpRoutes,
    (table, runtimes): (ConnectionTable, Vec<Handle>),
    stop_signal: impl Future<Output = ()>,
) -> ConnectionDrain {
    let (drain, mut stop_signal) = (watch::Sender::new(()), pin!(stop_signal));
    let (routes, mut runtimes) = (Arc::new(routes), runtimes.iter().cycle());
    loop {
        // Closing the listener resets the connections in its backlog, so those come first.
        let stream = tokio::select! {
            biased;
            (stream, _) = accept_stream(&listener) => stream,
            () = &mut stop_signal => return ConnectionDrain(drain),
        };
        stream.set_nodelay(true).ok();
        let (tls, routes, drain) = (tls.clone(), Arc::clone(&routes), drain.subscribe());
        let stream = stream.into_std();
        let serve = move |slot| async move {
            // This registers the socket with the runtime that serves it.
            let stream = match stream.and_then(TcpStream::from_std) {
                Ok(stream) => stream,
                Err(error) => return tracing::warn!(%error, "cannot serve an HTTP connection"),
            };
            let Some(tls) = tls else { return serve_connection(stream, routes, slot, drain).await };
            if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await {
                serve_connection(stream, routes, slot, drain).await;
            }
        };
        table.spawn_connection_on(runtimes.next().expect("runtimes is not empty"), serve).await;
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
    routes: Arc<HttpRoutes>,
    slot: ConnectionSlot,
    mut drain: watch::Receiver<()>,
) {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(HEADER_READ_TIMEOUT);
    // With `writev`, hyper holds a response's bytes, and so their charge, until they are written.
    builder.http1().max_buf_size(MAX_HEADER_BYTES).writev(true);
    builder.http2().timer(TokioTimer::new()).keep_alive_interval(HEADER_READ_TIMEOUT);
    builder
        .http2()
        .max_concurrent_streams(MAX_STREAM_COUNT)
        .max_header_list_size(MAX_HEADER_BYTES as u32);
    // A caller whose requests time out resets all its streams at once.
    builder.http2().max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize);
    let open_requests = watch::Sender::new(());
    let service = service_fn(|request| {
        serve_request(Arc::clone(&routes), slot.clone(), open_requests.subscribe(), request)
    });
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let result = tokio::select! {
        biased;
        result = &mut connection => result,
        _ = drain.changed() => {
            connection.as_mut().graceful_shutdown();
            // HTTP/2 also waits for the reply to a ping, which an idle caller may never read.
            tokio::select! {
                result = connection => result,
                () = wait_until_idle(&open_requests) => Ok(()),
            }
        }
    };
    if let Err(error) = result {
        tracing::debug!(%error, "HTTP connection failed");
    }
}

async fn wait_until_idle(open_requests: &watch::Sender<()>) {
    loop {
        open_requests.closed().await;
        tokio::time::sleep(FIRST_REQUEST_TIMEOUT).await;
        if open_requests.is_closed() {
            return;
        }
    }
}

/// Keeps `open_request` until the response is written.
async fn serve_request(
    routes: Arc<HttpRoutes>,
    slot: ConnectionSlot,
    open_request: watch::Receiver<()>,
    request: Request<Incoming>,
) -> Result<Response, Infallible> {
    // An HTTP/1 connection has one request at a time, which the limit on connections covers.
    let stream_bytes = (request.version() == Version::HTTP_2)
        .then(|| REQUEST_BYTES + count_header_bytes(&request));
    let guard = Arc::new(OnceLock::new());
    // The monitoring routes need no token, and answer at any load.
    let response =
        if request.headers().contains_key(header::AUTHORIZATION) && !slot.can_start_request() {
            create_overload_response()
        } else {
            let request = track_request(request, &slot, &guard, stream_bytes);
            routes.answer_request(request).await
        };
    // HTTP/2 takes no frame while the caller grants no window.
    let body_bytes = response.body().size_hint().lower() as usize;
    let mut stream_charge = stream_bytes.map(|bytes| slot.charge_buffer(bytes + body_bytes));
    let mut charge_bytes = move |bytes: Bytes| {
        let byte_count = bytes.len() + stream_charge.take().and(stream_bytes).unwrap_or(0);
        Bytes::from_owner(ChargedBytes {
            _charge: slot.charge_buffer(byte_count),
            _open_request: open_request.clone(),
            bytes,
        })
    };
    Ok(response
        .map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&mut charge_bytes)))))
}

/// Fills `guard` once the request is authenticated and complete. Until then the connection can be
/// evicted, so that slow uploads cannot keep other callers out. Nothing has been submitted by then.
fn track_request(
    mut request: Request<Incoming>,
    slot: &ConnectionSlot,
    guard: &Arc<OnceLock<RequestGuard>>,
    stream_bytes: Option<usize>,
) -> Request {
    let (is_complete, is_authenticated) =
        (request.body().is_end_stream(), Arc::new(AtomicBool::new(false)));
    let (request_slot, guard) = (slot.clone(), Arc::downgrade(guard));
    let start_request =
        move || _ = guard.upgrade().map(|guard| guard.set(request_slot.start_request()));
    if is_complete {
        request.extensions_mut().insert(AuthenticationHook(Arc::new(start_request)));
        return request.map(Body::new);
    }
    let (hook_slot, hook_flag) = (slot.clone(), Arc::clone(&is_authenticated));
    request.extensions_mut().insert(AuthenticationHook(Arc::new(move || {
        hook_slot.record_use();
        hook_flag.store(true, Ordering::Relaxed);
    })));
    let charge = stream_bytes.map(|bytes| slot.charge_buffer(bytes));
    let finish_body = async move {
        drop(charge);
        if is_authenticated.load(Ordering::Relaxed) {
            start_request();
        }
        None
    };
    request.map(|body| Body::new(body.with_trailers(finish_body)))
}

fn count_header_bytes(request: &Request<Incoming>) -> usize {
    let field_bytes =
        request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
    field_bytes.sum::<usize>()
        + request.uri().path_and_query().map_or(0, |path| path.as_str().len())
}

fn create_overload_response() -> Response {
    let status = StatusCode::TOO_MANY_REQUESTS;
    let problem = serde_json::json!({
        "title": status.canonical_reason(),
        "status": status.as_u16(),
        "code": "overloaded",
        "detail": "this server has reached its limit of requests in flight; nothing was submitted",
    });
    let headers = [(header::CONTENT_TYPE, "application/problem+json"), (header::RETRY_AFTER, "1")];
    (status, headers, problem.to_string()).into_response()
}

struct ChargedBytes {
    bytes: Bytes,
    _charge: BufferCharge,
    _open_request: watch::Receiver<()>,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

//! Runs the server against the client of the crate `h2`, and against single frames.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use h2::client::{Builder, ResponseFuture, SendRequest};
use http::{Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full, combinators::BoxBody};
use mergeledger_http2::{ConnectionError, Limits, PREFACE, RequestBody, Service, serve_connection};
use proptest::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::SetOnce;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

const LIMITS: Limits = Limits {
    max_stream_count: 1000,
    max_header_bytes: 40_000,
    receive_window_bytes: 1 << 20,
    ping_interval: Duration::from_secs(75),
};
/// With the clock paused, it passes only once every task is idle.
const SETTLE_TIME: Duration = Duration::from_millis(1);
/// `POST /echo` and `GET /wait`, with the scheme `http`.
const ECHO_BLOCK: &[u8] = b"\x83\x86\x04\x05/echo";
const WAIT_BLOCK: &[u8] = b"\x82\x86\x04\x05/wait";

#[derive(Default)]
struct State {
    release: SetOnce<()>,
    drain: SetOnce<()>,
    started_count: AtomicUsize,
    handler_count: Arc<AtomicUsize>,
    charged_bytes: Arc<AtomicUsize>,
}

struct CountGuard(Arc<AtomicUsize>, usize);

impl CountGuard {
    fn new(counter: &Arc<AtomicUsize>, count: usize) -> Self {
        counter.fetch_add(count, SeqCst);
        Self(counter.clone(), count)
    }
}

impl Drop for CountGuard {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, SeqCst);
    }
}

/// Echoes the header `x-echo` and the body. `/wait` first waits for the release, and `/ignore` drops the body.
struct EchoService(Arc<State>);

impl Service for EchoService {
    type Body = BoxBody<Bytes, Infallible>;
    type Future = Pin<Box<dyn Future<Output = Response<Self::Body>> + Send>>;
    type Charge = CountGuard;

    fn answer_request(&self, request: Request<RequestBody>) -> Self::Future {
        self.0.started_count.fetch_add(1, SeqCst);
        let (state, guard) = (self.0.clone(), CountGuard::new(&self.0.handler_count, 1));
        Box::pin(async move {
            let ((head, body), _guard) = (request.into_parts(), guard);
            if head.uri == "/wait" {
                state.release.wait().await;
            }
            let bytes = match head.uri.path() {
                "/ignore" => Bytes::new(),
                _ => body.collect().await.map(|it| it.to_bytes()).unwrap_or_default(),
            };
            let mut response = Response::new(Full::new(bytes).boxed());
            for value in head.headers.get_all("x-echo") {
                response.headers_mut().append("x-echo", value.clone());
            }
            response
        })
    }

    fn charge_buffer(&self, byte_count: usize) -> CountGuard {
        CountGuard::new(&self.0.charged_bytes, byte_count)
    }
}

struct Server {
    state: Arc<State>,
    task: JoinHandle<Result<(), ConnectionError>>,
}

fn start_server(socket_bytes: usize) -> (Server, DuplexStream) {
    start_server_with_limits(socket_bytes, LIMITS)
}

fn start_server_with_limits(socket_bytes: usize, limits: Limits) -> (Server, DuplexStream) {
    let (state, (client, mut socket)) = (Arc::<State>::default(), duplex(socket_bytes));
    let service = EchoService(state.clone());
    let task = tokio::spawn(async move {
        socket.read_exact(&mut [0; PREFACE.len()]).await?;
        let state = service.0.clone();
        serve_connection(socket, service, limits, async { *state.drain.wait().await }).await
    });
    (Server { state, task }, client)
}

async fn connect_client(builder: &Builder, socket_bytes: usize) -> (Server, SendRequest<Bytes>) {
    let (server, socket) = start_server(socket_bytes);
    (server, open_sender(builder, socket).await)
}

async fn open_sender(builder: &Builder, socket: DuplexStream) -> SendRequest<Bytes> {
    let (sender, connection) = builder.handshake(socket).await.unwrap();
    tokio::spawn(connection);
    sleep(SETTLE_TIME).await;
    sender
}

fn create_request(path: &str) -> http::request::Builder {
    Request::post(format!("http://localhost{path}"))
}

async fn send_request(
    sender: &SendRequest<Bytes>,
    request: http::request::Builder,
    body: Bytes,
) -> ResponseFuture {
    let mut sender = sender.clone().ready().await.unwrap();
    let (response, mut upload) = sender.send_request(request.body(()).unwrap(), false).unwrap();
    upload.send_data(body, true).unwrap();
    response
}

async fn read_response(response: ResponseFuture) -> Response<Vec<u8>> {
    let ((head, mut download), mut bytes) = (response.await.unwrap().into_parts(), Vec::new());
    while let Some(chunk) = download.data().await.transpose().unwrap() {
        download.flow_control().release_capacity(chunk.len()).unwrap();
        bytes.extend(chunk);
    }
    Response::from_parts(head, bytes)
}

fn create_body(seed: usize, length: usize) -> Bytes {
    (0..length).map(|index| (index * 31 + index / 251 + seed) as u8).collect()
}

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
}

/// Returns the kind, the stream ID and the payload of each frame that follows.
async fn exchange_frames(socket: &mut DuplexStream, input: &[u8]) -> Vec<(u8, u32, Vec<u8>)> {
    _ = socket.write_all(input).await;
    let (mut bytes, mut frames) = (Vec::new(), Vec::new());
    _ = timeout(SETTLE_TIME, socket.read_to_end(&mut bytes)).await;
    let mut rest = &bytes[..];
    while let Some(&[high, middle, low, kind, _, id @ ..]) = rest.first_chunk::<9>() {
        let (frame, tail) = rest.split_at(9 + u32::from_be_bytes([0, high, middle, low]) as usize);
        frames.push((kind, u32::from_be_bytes(id), frame[9..].to_vec()));
        rest = tail;
    }
    frames
}

async fn connect_socket(socket_bytes: usize) -> (Server, DuplexStream) {
    let (server, mut socket) = start_server(socket_bytes);
    exchange_frames(&mut socket, &[PREFACE, &encode_frame(4, 0, 0, &[])].concat()).await;
    (server, socket)
}

fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn each_stream_gets_its_own_response_with_any_windows(
        lengths in prop::collection::vec(prop_oneof![8 => 0..300_usize, 1 => 0..1_500_000_usize], 1..40),
        stream_window in prop_oneof![1000..70_000_u32, Just(1 << 30)],
        table_bytes in prop_oneof![Just(0_u32), Just(4096)],
        socket_bytes in prop_oneof![200..5000_usize, Just(1 << 24)],
    ) {
        create_runtime().block_on(async {
            let mut builder = Builder::new();
            builder.initial_window_size(stream_window).header_table_size(table_bytes);
            let (server, sender) = connect_client(&builder, socket_bytes).await;
            let mut tasks = Vec::new();
            for (index, &length) in lengths.iter().enumerate() {
                let text = format!("{}", index % 7).repeat(length % 30_000 + 1);
                let request = create_request("/echo").header("x-echo", &text);
                let response = send_request(&sender, request, create_body(index, length)).await;
                tasks.push(tokio::spawn(async move {
                    let response = read_response(response).await;
                    assert_eq!(response.headers()["x-echo"], text);
                    assert_eq!(response.headers()["content-length"], length.to_string());
                    assert!(*response.body() == create_body(index, length));
                }));
            }
            for task in tasks {
                timeout(Duration::from_secs(1), task).await.unwrap().unwrap();
            }
            assert_eq!(server.state.charged_bytes.load(SeqCst), 0);
        });
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn arbitrary_frames_neither_panic_nor_leak(
        frames in prop::collection::vec(
            (
                prop_oneof![3 => 0..2_u8, 1 => 0..11_u8],
                prop_oneof![4 => 4..6_u8, 1 => any::<u8>()],
                prop_oneof![8 => Just(0_u32), 1 => 0..9_u32],
                prop_oneof![
                    3 => Just(ECHO_BLOCK.to_vec()),
                    3 => Just(WAIT_BLOCK.to_vec()),
                    1 => prop::collection::vec(any::<u8>(), 0..9),
                ],
                any::<bool>(),
            ),
            1..16,
        ),
    ) {
        create_runtime().block_on(async {
            let ((server, mut socket), mut last_id) = (connect_socket(1 << 16).await, 1);
            for (kind, flags, id_offset, payload, has_pause) in frames {
                last_id += if kind == 1 { 2 } else { 0 };
                let id = u32::saturating_sub(last_id, id_offset);
                _ = socket.write_all(&encode_frame(kind, flags, id, &payload)).await;
                if has_pause {
                    sleep(SETTLE_TIME).await;
                }
            }
            drop(socket);
            _ = server.task.await.unwrap();
            assert_eq!(server.state.handler_count.load(SeqCst), 0);
        });
    }
}

#[tokio::test(start_paused = true)]
async fn reset_drops_the_handler_and_returns_its_body_to_the_window() {
    let (server, sender) = connect_client(&Builder::new(), 1 << 16).await;
    for _ in 0..4 {
        let response =
            send_request(&sender, create_request("/wait"), create_body(0, 900_000)).await;
        sleep(SETTLE_TIME).await;
        assert_eq!(server.state.handler_count.load(SeqCst), 1);
        drop(response);
        sleep(SETTLE_TIME).await;
        assert_eq!(server.state.handler_count.load(SeqCst), 0);
    }
    let response = send_request(&sender, create_request("/echo"), create_body(0, 900_000)).await;
    assert_eq!(read_response(response).await.body().len(), 900_000);
}

#[tokio::test(start_paused = true)]
async fn unread_bodies_cannot_exceed_the_receive_window() {
    let (server, mut socket) = connect_socket(1 << 22).await;
    let encode_request = |index: u32| {
        let id = 2 * index + 1;
        [encode_frame(1, 4, id, WAIT_BLOCK), encode_frame(0, 1, id, &[0; 1 << 14])].concat()
    };
    let input = Vec::from_iter((0..64).flat_map(encode_request));
    assert_eq!(exchange_frames(&mut socket, &input).await, []);
    exchange_frames(&mut socket, &encode_request(64)).await;
    assert!(server.task.await.unwrap().unwrap_err().to_string().contains("FlowControl"));
}

#[tokio::test(start_paused = true)]
async fn response_that_the_peer_does_not_take_is_charged_and_delays_no_other() {
    let (server, sender) = connect_client(Builder::new().initial_window_size(100), 1 << 16).await;
    let unread = send_request(&sender, create_request("/echo"), create_body(0, 50_000)).await;
    let other = send_request(&sender, create_request("/echo"), create_body(0, 500)).await;
    assert_eq!(read_response(other).await.body().len(), 500);
    assert!(server.state.charged_bytes.load(SeqCst) >= 49_900);
    assert_eq!(read_response(unread).await.body().len(), 50_000);
    assert_eq!(server.state.charged_bytes.load(SeqCst), 0);
}

#[tokio::test(start_paused = true)]
async fn peer_that_reads_nothing_cannot_grow_the_output() {
    // The server acknowledges each ping, and each `SETTINGS`.
    for frame in [encode_frame(6, 0, 0, &[0; 8]), encode_frame(4, 0, 0, &[])] {
        let (server, mut socket) = connect_socket(1 << 16).await;
        assert!(timeout(SETTLE_TIME, socket.write_all(&frame.repeat(1 << 20))).await.is_err());
        assert!((2 << 20..5 << 20).contains(&server.state.charged_bytes.load(SeqCst)));
    }
}

#[tokio::test(start_paused = true)]
async fn large_head_gets_431_and_head_gets_no_body() {
    let (_server, sender) = connect_client(&Builder::new(), 1 << 16).await;
    let request = create_request("/echo").header("x-echo", "0".repeat(50_000));
    let response = read_response(send_request(&sender, request, Bytes::new()).await).await;
    assert_eq!(response.status(), StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE);
    let request = create_request("/echo").method(Method::HEAD);
    let response = read_response(send_request(&sender, request, "abc".into()).await).await;
    assert_eq!(response.headers()["content-length"], "3");
    assert!(response.body().is_empty() && response.headers().contains_key("date"));
}

/// reports-31
#[tokio::test(start_paused = true)]
async fn head_far_above_the_limit_gets_431_and_ends_no_other_stream() {
    let (server, sender) = connect_client(&Builder::new(), 1 << 16).await;
    let open = send_request(&sender, create_request("/wait"), "abc".into()).await;
    for (index, length) in [60_000, 1 << 20].into_iter().enumerate() {
        let create_head = || create_request("/echo").header("x-echo", format!("value {index}"));
        let request = create_head().header("x-large", "0".repeat(length));
        let response = read_response(send_request(&sender, request, Bytes::new()).await).await;
        assert_eq!(response.status(), StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE);
        let response = read_response(send_request(&sender, create_head(), "a".into()).await).await;
        assert_eq!(response.headers()["x-echo"], format!("value {index}"));
    }
    server.state.release.set(()).unwrap();
    assert_eq!(read_response(open).await.body(), b"abc");
}

/// reports-25
#[tokio::test(start_paused = true)]
async fn status_100_is_sent_once_the_handler_waits_for_the_body() {
    let (server, mut socket) = connect_socket(1 << 16).await;
    let head = encode_frame(1, 4, 1, &[WAIT_BLOCK, b"\x0f\x14\x0c100-Continue"].concat());
    assert_eq!(exchange_frames(&mut socket, &head).await, []);
    server.state.release.set(()).unwrap();
    let frames = exchange_frames(&mut socket, &[]).await;
    assert!(matches!(&frames[..], [(1, 1, block)] if block.starts_with(b"\x08\x03100")));
    assert_eq!(exchange_frames(&mut socket, &encode_frame(0, 0, 1, b"a")).await, []);
    let frames = exchange_frames(&mut socket, &encode_frame(0, 1, 1, b"b")).await;
    assert!(matches!(&frames[..], [(1, 1, _), (0, 1, body)] if body == b"ab"));
}

#[tokio::test(start_paused = true)]
async fn large_backlog_of_body_bytes_is_charged() {
    let limits = Limits { receive_window_bytes: 8 << 20, ..LIMITS };
    let (server, socket) = start_server_with_limits(1 << 16, limits);
    let sender = open_sender(&Builder::new(), socket).await;
    let response = send_request(&sender, create_request("/wait"), create_body(0, 3 << 20)).await;
    sleep(SETTLE_TIME).await;
    assert_eq!(server.state.charged_bytes.load(SeqCst), 3 << 20);
    server.state.release.set(()).unwrap();
    assert_eq!(read_response(response).await.body().len(), 3 << 20);
    assert_eq!(server.state.charged_bytes.load(SeqCst), 0);
}

#[tokio::test(start_paused = true)]
async fn invalid_stream_is_reset_alone() {
    let encode_head = |fields: &[u8]| encode_frame(1, 4, 1, &[ECHO_BLOCK, fields].concat());
    let length_2 = encode_head(b"\x0f\x0d\x012");
    for (name, input, expected_code) in [
        ("short body", [&length_2[..], &encode_frame(0, 1, 1, b"a")].concat(), 1),
        ("long body", [&length_2[..], &encode_frame(0, 0, 1, b"abc")].concat(), 1),
        ("uppercase name", encode_head(b"\x00\x01A\x01a"), 1),
        ("line break", encode_head(b"\x00\x01a\x01\n"), 1),
        ("second method", encode_head(b"\x82"), 1),
        ("connection header", encode_head(b"\x00\x07upgrade\x01a"), 1),
        ("no path", encode_frame(1, 5, 1, b"\x82\x86"), 1),
        ("late data", [encode_frame(1, 5, 1, WAIT_BLOCK), encode_frame(0, 0, 1, b"a")].concat(), 5),
        ("dropped body", encode_frame(1, 4, 1, b"\x83\x86\x04\x07/ignore"), 0),
    ] {
        let (_server, mut socket) = connect_socket(1 << 16).await;
        let frames = exchange_frames(&mut socket, &input).await;
        assert_eq!(frames.last(), Some(&(3, 1, vec![0, 0, 0, expected_code])), "{name}");
        let frames = exchange_frames(&mut socket, &encode_frame(1, 5, 3, ECHO_BLOCK)).await;
        assert!(matches!(frames[..], [(1, 3, _)]), "{name}: {frames:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn invalid_frame_ends_the_connection() {
    let continuations = encode_frame(9, 0, 1, &[0x82; 1 << 14]).repeat(1025);
    for (name, input, expected_code) in [
        ("even stream", encode_frame(1, 5, 2, ECHO_BLOCK), 1),
        ("idle stream", encode_frame(0, 0, 1, b"a"), 1),
        ("interrupted block", [encode_frame(1, 0, 1, &[]), encode_frame(4, 0, 0, &[])].concat(), 1),
        ("window overflow", encode_frame(8, 0, 0, &[0x7f, 0xff, 0xff, 0xff]), 3),
        ("long frame", encode_frame(0, 0, 1, &[0; (1 << 14) + 1]), 6),
        ("unknown index", encode_frame(1, 5, 1, &[0xbe]), 9),
        ("endless block", [encode_frame(1, 0, 1, &[]), continuations].concat(), 11),
    ] {
        let (server, mut socket) = connect_socket(1 << 20).await;
        let frames = exchange_frames(&mut socket, &input).await;
        assert_eq!(frames, [(7, 0, vec![0, 0, 0, 0, 0, 0, 0, expected_code])], "{name}");
        assert!(server.task.await.unwrap().is_err(), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn stream_above_the_limit_is_refused() {
    let (server, mut socket) = connect_socket(1 << 16).await;
    let encode_request = |index: u32| encode_frame(1, 5, 2 * index + 1, WAIT_BLOCK);
    let input = Vec::from_iter((0..=LIMITS.max_stream_count).flat_map(encode_request));
    assert_eq!(exchange_frames(&mut socket, &input).await, [(3, 2001, vec![0, 0, 0, 7])]);
    server.state.release.set(()).unwrap();
    assert_eq!(exchange_frames(&mut socket, &[]).await.len(), 1000);
}

#[tokio::test(start_paused = true)]
async fn drain_finishes_the_open_requests() {
    let (server, sender) = connect_client(&Builder::new(), 1 << 16).await;
    let response = send_request(&sender, create_request("/wait"), "abc".into()).await;
    server.state.drain.set(()).unwrap();
    sleep(Duration::from_secs(10)).await;
    assert!(!server.task.is_finished());
    server.state.release.set(()).unwrap();
    assert_eq!(read_response(response).await.body(), b"abc");
    timeout(SETTLE_TIME, server.task).await.unwrap().unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn silent_peer_delays_no_drain_and_fails_its_ping() {
    let (server, _socket) = connect_socket(1 << 16).await;
    server.state.drain.set(()).unwrap();
    timeout(Duration::from_secs(2), server.task).await.unwrap().unwrap().unwrap();
    let (silent_server, _socket) = connect_socket(1 << 16).await;
    let (idle_server, _sender) = connect_client(&Builder::new(), 1 << 16).await;
    assert!(matches!(silent_server.task.await.unwrap(), Err(ConnectionError::PingTimeout)));
    sleep(10 * LIMITS.ping_interval).await;
    assert!(!idle_server.task.is_finished());
}

#[tokio::test(start_paused = true)]
async fn flood_of_resets_leaves_no_handler_and_starts_few() {
    let (server, mut socket) = connect_socket(1 << 16).await;
    let encode_request = |index: u32| {
        let id = 2 * index + 1;
        [encode_frame(1, 5, id, WAIT_BLOCK), encode_frame(3, 0, id, &[0, 0, 0, 8])].concat()
    };
    let input = Vec::from_iter((0..100_000).flat_map(encode_request));
    assert_eq!(exchange_frames(&mut socket, &input).await, []);
    assert_eq!(server.state.handler_count.load(SeqCst), 0);
    // Only a request whose reset is in the next read can start.
    assert!(server.state.started_count.load(SeqCst) <= input.len() / (1 << 15));
}

#[tokio::test(start_paused = true)]
async fn references_to_a_large_field_get_431() {
    let (server, mut socket) = connect_socket(1 << 16).await;
    let field = [&b"\x40\x01a\x7f\x81\x1e"[..], &[b'a'; 3968]].concat();
    let block = [ECHO_BLOCK, &field, &[0xbe; 12_000]].concat();
    let frames = exchange_frames(&mut socket, &encode_frame(1, 5, 1, &block)).await;
    assert!(matches!(&frames[..], [(1, 1, block)] if block.starts_with(b"\x08\x03431")));
    assert_eq!(server.state.started_count.load(SeqCst), 0);
}

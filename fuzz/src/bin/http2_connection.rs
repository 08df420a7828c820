//! The bytes of an HTTP/2 client. The server must neither panic, nor spin, nor outlive its socket.

#![no_main]

use std::future::pending;
use std::pin::Pin;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use mergeledger_fuzz::{define_target, prepend_selector, split_selector};
use mergeledger_http2::{Limits, RequestBody, Service, serve_connection};
use tokio::io::{AsyncWriteExt, copy, duplex, sink, split};
use tokio::time::sleep;

define_target!(create_seeds, run_input);

/// The bytes of each write, and of the socket's buffer.
const CHUNK_LENGTHS: [usize; 4] = [1, 13, 200, 1 << 16];
const LIMITS: Limits = Limits {
    max_stream_count: 4,
    max_header_bytes: 300,
    receive_window_bytes: 1 << 20,
    ping_interval: Duration::from_secs(75),
};

/// Echoes the body, but never answers `/w`, and drops the body of `/i`.
struct EchoService;

impl Service for EchoService {
    type Body = Full<Bytes>;
    type Future = Pin<Box<dyn Future<Output = Response<Self::Body>>>>;
    type Charge = ();

    fn answer_request(&self, request: Request<RequestBody>) -> Self::Future {
        Box::pin(async {
            let bytes = match request.uri().path() {
                "/w" => pending().await,
                "/i" => Bytes::new(),
                _ => request.collect().await.map(|body| body.to_bytes()).unwrap_or_default(),
            };
            Response::new(bytes.into())
        })
    }

    fn charge_buffer(&self, _: usize) {}
}

fn create_seeds() -> Vec<Vec<u8>> {
    // Each has its kind, flags, stream ID and payload.
    let frames: [(u8, u8, u8, &[u8]); 12] = [
        (4, 0, 0, b"\0\x04\0\0\0\x02"),
        (1, 4, 1, b"\x83\x86\x84\x5c\x013\x40\x01a\x81\x1f"),
        (0, 9, 1, b"\x01abc\0"),
        (8, 0, 1, b"\0\0\0\x09"),
        (1, 0, 3, b"\x83\x86"),
        (9, 4, 3, b"\x04\x02/w\xbe"),
        (0, 0, 3, b"a"),
        (1, 5, 3, b"\xbe"),
        (3, 0, 3, &[0, 0, 0, 8]),
        (1, 0x24, 5, b"\0\0\0\0\x01\x20\x83\x86\x04\x02/i"),
        (6, 0, 0, &[0; 8]),
        (7, 0, 0, &[0; 8]),
    ];
    let encode_frame = |(kind, flags, id, payload): (u8, u8, u8, &[u8])| {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, id], payload].concat()
    };
    let bytes = frames.map(encode_frame).concat();
    (0..CHUNK_LENGTHS.len()).map(|selector| prepend_selector(selector, &bytes)).collect()
}

/// The input selects a chunk length, and has what follows the preface.
fn run_input(input: &[u8]) -> Option<()> {
    let (index, bytes) = split_selector(input, CHUNK_LENGTHS.len())?;
    let (client, server) = duplex(CHUNK_LENGTHS[index]);
    let ((mut reader, mut writer), mut output) = (split(client), sink());
    let send_input = async {
        for chunk in bytes.chunks(CHUNK_LENGTHS[index]) {
            writer.write_all(chunk).await?;
            // The paused clock advances only once the server is idle.
            sleep(Duration::from_millis(1)).await;
        }
        writer.shutdown().await
    };
    let serve = serve_connection(server, EchoService, LIMITS, pending());
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    _ = runtime.block_on(async { tokio::join!(send_input, serve, copy(&mut reader, &mut output)) });
    Some(())
}

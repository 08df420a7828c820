//! An HTTP/2 server (RFC 9113) for many small, concurrent requests.
//!
//! One task runs all streams of a connection. A request has no task, channel or timer of its own,
//! and the responses that are ready together share one write. `journal/http-2-server.md` has the
//! measurements against `hyper`. There is no server push, no priority and no `CONNECT`.
//!
//! A connection holds at most [`Limits::max_stream_count`] requests, one receive window of unread
//! body bytes, and one header block. It reports to its [`Service`] what its peer has not yet taken,
//! and a large backlog of body bytes.

mod body;
mod connection;
mod driver;
mod frame;
mod hpack;
mod huffman;
mod request_head;
mod response;
mod streams;
mod wakers;

use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};

pub use body::{RequestBody, UploadError};
pub use driver::{ConnectionError, serve_connection};
pub use frame::ErrorCode;

/// The first bytes that a client sends.
pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub max_stream_count: u32,
    /// As `SETTINGS_MAX_HEADER_LIST_SIZE` counts them. A larger request gets 431.
    pub max_header_bytes: u32,
    /// Bounds the unread body bytes of all streams, and so their uploads per round trip. At least 65,535.
    pub receive_window_bytes: u32,
    /// A peer that is silent for one to two times this long gets a ping, and must answer it.
    pub ping_interval: Duration,
}

pub trait Service {
    type Body: http_body::Body<Data = Bytes> + Unpin;
    /// Dropped if the peer resets the stream, or if the connection ends.
    type Future: Future<Output = Response<Self::Body>> + Unpin;
    type Charge;

    /// The body is complete unless it spans several reads from the socket.
    fn answer_request(&self, request: Request<RequestBody>) -> Self::Future;

    /// The result is dropped once the buffer has changed or is gone.
    fn charge_buffer(&self, byte_count: usize) -> Self::Charge;
}

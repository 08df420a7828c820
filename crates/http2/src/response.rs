//! Encodes responses, within the peer's windows and a bound on the unsent bytes.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use bytes::{Buf, Bytes};
use http::response::Parts;
use http::{Response, StatusCode, header};
use http_body::Body;

use crate::frame::{
    DEFAULT_WINDOW_BYTES, HEADER_BYTES, MAX_PAYLOAD_BYTES, encode_header, flag, kind, write_frame,
};
use crate::hpack::{self, write_field, write_static_field};
use crate::request_head::is_connection_header;

/// Bodies wait while the output has this many bytes.
pub const FLUSH_BYTES: usize = 64 << 10;

/// The connection's sending side.
pub struct Output {
    pub bytes: Vec<u8>,
    pub window_bytes: i64,
    /// Some decoders insist on an update after they have set their table's size.
    pub needs_table_update: bool,
    /// In seconds since the Unix epoch, and as the value of `Date`.
    date: (u64, String),
}

pub struct ResponseBody<B, Charge> {
    /// `None` after its last frame.
    body: Option<B>,
    data: Bytes,
    /// Of `data`, once it has had to wait.
    charge: Option<Charge>,
}

pub enum SendResult {
    Finished,
    /// The body will wake the stream.
    WaitingForBody,
    WaitingForStreamWindow,
    /// For the connection's window, or for the socket.
    WaitingForConnection,
    Failed,
}

impl Output {
    pub fn new() -> Self {
        let (bytes, date) = Default::default();
        Self { bytes, window_bytes: DEFAULT_WINDOW_BYTES, needs_table_update: false, date }
    }

    pub fn can_send_data(&self) -> bool {
        self.window_bytes > 0 && self.bytes.len() < FLUSH_BYTES
    }

    /// Like [`Self::write_head`], without headers.
    pub fn write_status(
        &mut self,
        id: u32,
        status: StatusCode,
        body_bytes: Option<u64>,
        is_last: bool,
    ) {
        let (mut head, ()) = Response::new(()).into_parts();
        head.status = status;
        self.write_head(id, &head, body_bytes, is_last);
    }

    /// `body_bytes` is the length that the body reports, if any.
    pub fn write_head(&mut self, id: u32, head: &Parts, body_bytes: Option<u64>, is_last: bool) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        if self.date.0 != now {
            let time = SystemTime::UNIX_EPOCH + Duration::from_secs(now);
            self.date = (now, httpdate::fmt_http_date(time));
        }
        let (start, output) = (self.bytes.len(), &mut self.bytes);
        if start == 0 {
            output.reserve(FLUSH_BYTES / 2);
        }
        output.extend_from_slice(&[0; HEADER_BYTES]);
        if std::mem::take(&mut self.needs_table_update) {
            output.push(hpack::EMPTY_TABLE_UPDATE);
        }
        write_static_field(output, hpack::STATUS_INDEX, head.status.as_str().as_bytes());
        write_static_field(output, hpack::DATE_INDEX, self.date.1.as_bytes());
        let mut missing_length = body_bytes;
        for (name, value) in head.headers.iter().filter(|(name, _)| !is_connection_header(name)) {
            missing_length.take_if(|_| name == header::CONTENT_LENGTH);
            write_field(output, name, value.as_bytes());
        }
        if let Some(length) = missing_length {
            let mut buffer = itoa::Buffer::new();
            write_static_field(
                output,
                hpack::CONTENT_LENGTH_INDEX,
                buffer.format(length).as_bytes(),
            );
        }
        let length = output.len() - start - HEADER_BYTES;
        let first_length = length.min(MAX_PAYLOAD_BYTES);
        let flags = if is_last { flag::END_STREAM } else { 0 };
        let rest = output.split_off(start + HEADER_BYTES + first_length);
        let get_end_flag = |is_end| if is_end { flag::END_HEADERS } else { 0 };
        let header =
            encode_header(first_length, kind::HEADERS, flags | get_end_flag(rest.is_empty()), id);
        output[start..start + HEADER_BYTES].copy_from_slice(&header);
        let mut chunks = rest.chunks(MAX_PAYLOAD_BYTES);
        while let Some(chunk) = chunks.next() {
            write_frame(output, kind::CONTINUATION, get_end_flag(chunks.len() == 0), id, chunk);
        }
    }
}

impl<B: Body<Data = Bytes> + Unpin, Charge> ResponseBody<B, Charge> {
    pub fn new(body: B) -> Self {
        Self { body: Some(body), data: Bytes::new(), charge: None }
    }

    pub fn charge_data(&mut self, charge_bytes: impl FnOnce(usize) -> Charge) {
        self.charge.get_or_insert_with(|| charge_bytes(self.data.len()));
    }

    /// Drops trailers.
    pub fn send_data(
        &mut self,
        context: &mut Context<'_>,
        (id, window_bytes): (u32, &mut i64),
        output: &mut Output,
    ) -> SendResult {
        loop {
            if self.data.is_empty()
                && let Some(body) = &mut self.body
            {
                self.charge = None;
                match Pin::new(&mut *body).poll_frame(context) {
                    Poll::Pending => return SendResult::WaitingForBody,
                    Poll::Ready(Some(Err(_))) => return SendResult::Failed,
                    Poll::Ready(Some(Ok(frame))) => {
                        self.data = frame.into_data().unwrap_or_default();
                        self.body.take_if(|body| body.is_end_stream());
                    }
                    Poll::Ready(None) => self.body = None,
                }
                continue;
            }
            if !self.data.is_empty() && *window_bytes <= 0 {
                return SendResult::WaitingForStreamWindow;
            }
            if !self.data.is_empty() && !output.can_send_data() {
                return SendResult::WaitingForConnection;
            }
            let max_length = output.window_bytes.min(*window_bytes).max(0) as usize;
            let length = self.data.len().min(max_length).min(MAX_PAYLOAD_BYTES);
            let is_last = self.body.is_none() && length == self.data.len();
            let flags = if is_last { flag::END_STREAM } else { 0 };
            write_frame(&mut output.bytes, kind::DATA, flags, id, &self.data[..length]);
            self.data.advance(length);
            *window_bytes -= length as i64;
            output.window_bytes -= length as i64;
            if is_last {
                return SendResult::Finished;
            }
        }
    }
}

//! Reads request bodies within the limits on size, time and total memory.

use std::{mem, pin::pin};

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode, Version, header, request::Parts};
use futures_util::{FutureExt, StreamExt};
use mergeledger_types::Action;
use serde::de::IgnoredAny;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::authentication::verify_token;
use crate::body_budget::{MemoryPermit, PoolKind};
use crate::limits::BODY_TIMEOUT;
use crate::problem::Problem;
use crate::request::count_uri_bytes;
use crate::token_cache::{Caller, TokenCache};

/// A pending request holds about this much memory besides its body.
const REQUEST_OVERHEAD_BYTES: usize = 4 << 10;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A UTF-8 body. `Content-Type` is not checked, because curl's default is wrong, and bearer tokens
/// leave no cross-site request to guard against.
pub(crate) struct RequestText {
    pub text: String,
    /// The handler keeps this until it has answered.
    pub memory_permit: MemoryPermit,
}

pub(crate) struct PendingBody {
    body: Body,
    encoding: Result<(), Problem>,
    /// After `Expect: 100-continue` the caller sends nothing unless the body is polled.
    has_expectation: bool,
    /// It has no declared length, so a proxy can end an aborted upload like a complete one.
    pub needs_complete_json: bool,
    overhead_bytes: usize,
}

impl PendingBody {
    pub fn new(Parts { headers, uri, version, .. }: &Parts, body: Body) -> Self {
        Self {
            body,
            encoding: check_encoding(headers),
            has_expectation: headers.contains_key(header::EXPECT),
            needs_complete_json: match *version {
                Version::HTTP_2 => !headers.contains_key(header::CONTENT_LENGTH),
                _ => headers.contains_key(header::TRANSFER_ENCODING),
            },
            overhead_bytes: REQUEST_OVERHEAD_BYTES.max(count_uri_bytes(uri)),
        }
    }

    pub async fn read_text(
        mut self,
        tokens: &TokenCache,
        caller: &Caller,
        kind: PoolKind,
    ) -> Result<RequestText, Problem> {
        let declared_bytes = usize::try_from(self.body.size_hint().lower()).unwrap_or(usize::MAX);
        let is_admin = caller.get_scope().actions.contains(Action::UpdateAccount);
        let kind = if kind == PoolKind::Single && is_admin { PoolKind::Admin } else { kind };
        let (mut permit, max_bytes) =
            (caller.budget.create_permit(kind), kind.get_max_body_bytes());
        mem::replace(&mut self.encoding, Ok(()))?;
        check_length(declared_bytes, max_bytes)?;
        permit.reserve_bytes(self.overhead_bytes)?;
        let mut bytes = {
            let mut reading = pin!(read_body(mem::take(&mut self.body), max_bytes, &mut permit));
            match reading.as_mut().now_or_never() {
                Some(bytes) => bytes?,
                None => Box::pin(wait_for_body(reading, tokens, caller)).await?,
            }
        };
        if bytes.starts_with(BYTE_ORDER_MARK) {
            bytes.drain(..BYTE_ORDER_MARK.len());
        }
        if self.needs_complete_json
            && serde_json::from_slice::<IgnoredAny>(&bytes).is_err_and(|error| error.is_eof())
        {
            return Err(create_incomplete_body_problem(
                "the body ends before its JSON; a request without fields needs the body {} or the \
                 header Content-Length: 0"
                    .to_owned(),
            ));
        }
        let text = String::from_utf8(bytes).map_err(|error| {
            Problem::from_invalid_request(format!("body is not UTF-8: {error}"))
        })?;
        Ok(RequestText { text, memory_permit: permit })
    }
}

impl Drop for PendingBody {
    fn drop(&mut self) {
        discard_unread_body(mem::take(&mut self.body), self.has_expectation);
    }
}

async fn wait_for_body(
    reading: impl Future<Output = Result<Vec<u8>, Problem>>,
    tokens: &TokenCache,
    caller: &Caller,
) -> Result<Vec<u8>, Problem> {
    let bytes = timeout(BODY_TIMEOUT, reading).await.map_err(|_| {
        create_incomplete_body_problem(format!("the body did not arrive within {BODY_TIMEOUT:?}"))
    })??;
    // The token may have been revoked while the body arrived.
    verify_token(tokens, caller.secret_hash).await.map(|()| bytes)
}

async fn read_body(
    body: Body,
    max_bytes: usize,
    budget: &mut MemoryPermit,
) -> Result<Vec<u8>, Problem> {
    let mut bytes = Vec::new();
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| create_incomplete_body_problem(error.to_string()))?;
        // The limits apply as the body arrives: a declared length is optional, and costs nothing.
        let length = bytes.len() + chunk.len();
        if let Err(problem) =
            check_length(length, max_bytes).and_then(|()| budget.reserve_bytes(chunk.len()))
        {
            drain_in_background(Body::from_stream(chunks));
            return Err(problem);
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}

/// A 400 would tell the caller that an earlier attempt with the complete body was invalid too.
fn create_incomplete_body_problem(detail: String) -> Problem {
    Problem::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", detail)
}

fn check_encoding(headers: &HeaderMap) -> Result<(), Problem> {
    let mut encodings = headers.get_all(header::CONTENT_ENCODING).iter();
    match encodings.find(|encoding| !encoding.as_bytes().eq_ignore_ascii_case(b"identity")) {
        None => Ok(()),
        Some(encoding) => Err(Problem::new(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            "unsupported_encoding",
            format!("the header Content-Encoding is {encoding:?}; send the body uncompressed"),
        )),
    }
}

fn check_length(byte_count: usize, max_bytes: usize) -> Result<(), Problem> {
    if byte_count > max_bytes {
        Err(Problem::from_exceeded_limit(max_bytes, "bytes"))
    } else {
        Ok(())
    }
}

/// Lets a rejection reach a caller that is still sending: closing a socket with unread input
/// resets the connection, and many HTTP libraries then report that instead of the response.
pub(crate) fn discard_body(request: Request) {
    let has_expectation = request.headers().contains_key(header::EXPECT);
    discard_unread_body(request.into_body(), has_expectation);
}

fn discard_unread_body(body: Body, has_expectation: bool) {
    if !has_expectation && !body.is_end_stream() {
        drain_in_background(body);
    }
}

fn drain_in_background(body: Body) {
    let mut chunks = body.into_data_stream();
    let mut drain = Box::pin(async move { while let Some(Ok(_)) = chunks.next().await {} });
    if drain.as_mut().now_or_never().is_none()
        && let Ok(runtime) = Handle::try_current()
    {
        runtime.spawn(timeout(BODY_TIMEOUT, drain));
    }
}

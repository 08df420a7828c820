//! Reads request bodies within the limits on size, time and total memory.

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use axum::http::{StatusCode, header};
use futures_util::StreamExt;
use tokio::time::timeout;

use crate::authentication::verify_token;
use crate::body_budget::MemoryPermit;
use crate::limits::{BODY_TIMEOUT, MAX_SINGLE_BODY_BYTES};
use crate::token_cache::Caller;
use crate::{SharedGateway, problem::Problem};

/// A pending request holds about this much memory besides its body.
const REQUEST_OVERHEAD_BYTES: usize = 4 << 10;

/// A UTF-8 body of at most `MAX_BYTES`. `Content-Type` is not checked, because curl's default is
/// wrong, and bearer tokens leave no cross-site request to guard against.
pub(crate) struct RequestText<const MAX_BYTES: usize = MAX_SINGLE_BODY_BYTES> {
    pub text: String,
    /// The handler keeps this until it has answered.
    pub memory_permit: MemoryPermit,
}

impl<const MAX_BYTES: usize> FromRequest<SharedGateway> for RequestText<MAX_BYTES> {
    type Rejection = Problem;

    async fn from_request(request: Request, gateway: &SharedGateway) -> Result<Self, Problem> {
        let declared_bytes = usize::try_from(request.body().size_hint().lower());
        let declared_bytes = declared_bytes.unwrap_or(usize::MAX);
        let caller = request.extensions().get::<Caller>().expect("the request is authenticated");
        let secret_hash = caller.secret_hash;
        let pool = gateway.body_budgets.select_pool(MAX_BYTES, caller.get_scope().actions);
        let mut budget = MemoryPermit::new(pool, secret_hash);
        if let Err(problem) = check_encoding(&request)
            .and_then(|()| check_length(declared_bytes, MAX_BYTES))
            .and_then(|()| budget.reserve_bytes(REQUEST_OVERHEAD_BYTES))
        {
            discard_body(request);
            return Err(problem);
        }
        let reading = read_body(request.into_body(), MAX_BYTES, &mut budget);
        let bytes = timeout(BODY_TIMEOUT, reading).await.map_err(|_| {
            create_incomplete_body_problem(format!(
                "the body did not arrive within {BODY_TIMEOUT:?}"
            ))
        })??;
        // The token may have been revoked while the body arrived.
        verify_token(&gateway.tokens, secret_hash).await?;
        let mut text = String::from_utf8(bytes).map_err(|error| {
            Problem::from_invalid_request(format!("body is not UTF-8: {error}"))
        })?;
        if text.starts_with('\u{feff}') {
            text.remove(0);
        }
        Ok(Self { text, memory_permit: budget })
    }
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

fn check_encoding(request: &Request) -> Result<(), Problem> {
    let mut encodings = request.headers().get_all(header::CONTENT_ENCODING).iter();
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
    // After `Expect: 100-continue` the caller sends nothing unless the body is polled.
    if !request.headers().contains_key(header::EXPECT) && !request.body().is_end_stream() {
        drain_in_background(request.into_body());
    }
}

fn drain_in_background(body: Body) {
    let mut chunks = body.into_data_stream();
    tokio::spawn(timeout(
        BODY_TIMEOUT,
        async move { while let Some(Ok(_)) = chunks.next().await {} },
    ));
}

//! Counts an HTTP request against the limits of the connection table.
//!
//! A request protects its connection once it is authenticated and complete. Until then the connection
//! can be evicted, so that slow uploads cannot keep other callers out. Nothing has been submitted by then.

use std::sync::{Arc, OnceLock};

use axum::body::Body;
use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;
use mergeledger_types::{AuthenticationHook, AuthenticationObserver};

use crate::connection_table::{ConnectionSlot, REQUEST_BYTES, RequestGuard, TokenKey};
use crate::http::ResponseFuture;

/// How the rest of a request's body arrives.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Upload {
    Complete,
    /// On an HTTP/1 connection. The limit on connections covers its one request.
    Connection,
    Stream,
}

struct RequestTracker {
    slot: ConnectionSlot,
    upload: Upload,
    token: OnceLock<TokenKey>,
    guard: OnceLock<RequestGuard>,
}

impl RequestTracker {
    fn protect_connection(&self) {
        if let Some(&token) = self.token.get() {
            self.guard.get_or_init(|| self.slot.start_request(token));
        }
    }
}

impl AuthenticationObserver for RequestTracker {
    fn record_authentication(&self, secret_hash: &[u8; 32]) -> bool {
        let token = *secret_hash.first_chunk().expect("a hash is longer than a TokenKey");
        if !self.slot.is_within_token_share(token) {
            self.slot.record_use();
            return false;
        }
        self.token.get_or_init(|| token);
        match self.upload {
            Upload::Complete => self.protect_connection(),
            Upload::Connection | Upload::Stream => self.slot.record_use(),
        }
        true
    }
}

/// Passes the request to `route_request`, unless the server has too many.
pub(crate) fn track_request(
    slot: &ConnectionSlot,
    mut request: Request,
    upload: Upload,
    route_request: impl FnOnce(Request, AuthenticationHook) -> ResponseFuture,
) -> ResponseFuture {
    // The monitoring routes need no token, and answer at any load.
    if request.headers().contains_key(header::AUTHORIZATION) && !slot.can_start_request() {
        return Box::pin(std::future::ready(create_overload_response()));
    }
    let (token, guard) = Default::default();
    let tracker = Arc::new(RequestTracker { slot: slot.clone(), upload, token, guard });
    if upload != Upload::Complete {
        let charge = (upload == Upload::Stream)
            .then(|| slot.charge_buffer(REQUEST_BYTES + count_header_bytes(&request)));
        let tracker = Arc::downgrade(&tracker);
        let finish_body = async move {
            drop(charge);
            tracker.upgrade().inspect(|tracker| tracker.protect_connection());
            None
        };
        request = request.map(|body| Body::new(body.with_trailers(finish_body)));
    }
    route_request(request, tracker)
}

fn count_header_bytes(request: &Request) -> usize {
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

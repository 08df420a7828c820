//! Maps a bearer token to a scope.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use mergeledger_types::{Action, Actions, AuthenticationHook, Denial, Scope};
use tokio::time::sleep;

use crate::body::discard_body;
use crate::body_budget::{BodyBudgets, MemoryPermit};
use crate::limits::MAX_BATCH_BODY_BYTES;
use crate::metrics::ThreadMetrics;
use crate::overload::{RequestClass, find_rejection_delay};
use crate::problem::Problem;
use crate::request::{ApiRequest, count_uri_bytes};
use crate::routes::{Route, RouteKind};
use crate::tasks::DetachableWrite;
use crate::token_cache::{Caller, TokenCache};
use crate::{SharedGateway, token::hash_secret};

/// Rejects the request, or starts its handler.
pub(crate) fn admit_request(
    gateway: &SharedGateway,
    metrics: &ThreadMetrics,
    caller: Result<Arc<Caller>, Problem>,
    (route, id_range): (&Route, Range<usize>),
    request: Request,
    hook: AuthenticationHook,
) -> impl Future<Output = Response> + use<> {
    let (gateway, is_read) = (Arc::clone(gateway), route.kind != RouteKind::Write);
    // A token that may only read cannot occupy the memory for the bodies of writes.
    let caller =
        caller.and_then(|caller| check_method(caller.get_scope(), is_read).map(|()| caller));
    metrics.record_authentication(caller.as_ref().map_or_else(Problem::get_code, |_| "accepted"));
    let mut rejection_wait = None;
    let admission = caller.and_then(|caller| {
        if !hook.record_authentication(&caller.secret_hash) {
            let detail = "too many connections have a request of this token; nothing was submitted";
            return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", detail));
        }
        route.check_query(request.uri())?;
        let class = if is_read { RequestClass::Read } else { RequestClass::Write };
        let uri_bytes = count_uri_bytes(request.uri());
        let byte_count = uri_bytes + count_body_bytes(&request, MAX_BATCH_BODY_BYTES);
        let load_permit =
            caller.load.admit_request(class, byte_count as u64).inspect_err(|_| {
                rejection_wait = find_rejection_delay(request.version(), byte_count as u64)
                    .and_then(|delay| Some(Box::new((delay, caller.budget.admit_wait(0).ok()?))));
            })?;
        let read_permit = is_read.then(|| caller.budget.admit_read(uri_bytes)).transpose()?;
        Ok((load_permit, read_permit, caller))
    });
    let handler = match admission {
        Ok((load_permit, read_permit, caller)) => {
            let request =
                ApiRequest::new(Arc::clone(&gateway), Arc::clone(&caller), request, id_range);
            Ok(((route.handler)(request), caller, load_permit, read_permit))
        }
        Err(problem) => {
            discard_body(request);
            Err(problem)
        }
    };
    async move {
        if let Some(wait) = rejection_wait {
            Box::pin(sleep(wait.0)).await;
        }
        let (_hook, (handler, caller, load_permit, _read_permit)) = (hook, handler?);
        if !is_read {
            // The client sends operations only under the lease, and drops those of a revoked token.
            // Their result is then unknown, not 401, because an earlier attempt may commit.
            let _renewal = gateway.tokens.maintain_lease();
            return Ok(DetachableWrite::new(handler, load_permit).await);
        }
        let response = handler.await;
        // The token may have been revoked during any wait of the handler.
        if response.status().is_server_error()
            || gateway.tokens.find_cached_caller(&caller.secret_hash, Instant::now()).is_some()
        {
            return Ok(response);
        }
        Box::pin(async {
            verify_token(&gateway.tokens, caller.secret_hash).await.map(|()| response)
        })
        .await
    }
    .map(IntoResponse::into_response)
}

pub(crate) fn find_cached_caller(
    tokens: &TokenCache,
    headers: &HeaderMap,
    arrival_time: Instant,
) -> Option<Arc<Caller>> {
    tokens.find_cached_caller(&hash_token(headers)?, arrival_time)
}

/// Charges a request that must wait for the tokens. `tokens` is `None` before the first connection.
pub(crate) fn reserve_token_wait(
    budgets: &BodyBudgets,
    tokens: Option<&TokenCache>,
    request: &Request,
) -> Result<MemoryPermit, Problem> {
    // An HTTP/2 connection buffers its receive window of 16 MiB, and an HTTP/1 connection one read.
    let max_unread_bytes = if request.version() == Version::HTTP_2 { 16 << 20 } else { 1 << 20 };
    let headers = request.headers();
    let token_budget = tokens.and_then(|tokens| tokens.find_token_budget(&hash_token(headers)?));
    let header_bytes: usize = headers.iter().map(|it| it.0.as_str().len() + it.1.len()).sum();
    let byte_count =
        header_bytes + count_uri_bytes(request.uri()) + count_body_bytes(request, max_unread_bytes);
    token_budget.unwrap_or_else(|| budgets.get_anonymous_budget()).admit_wait(byte_count)
}

/// A body without a declared length counts as far as it has arrived.
fn count_body_bytes(request: &Request, max_bytes: usize) -> usize {
    request.body().size_hint().lower().min(max_bytes as u64) as usize
}

pub(crate) async fn find_caller(
    tokens: &TokenCache,
    headers: &HeaderMap,
) -> Result<Arc<Caller>, Problem> {
    let secret_hash = hash_token(headers)
        .ok_or_else(|| create_problem("missing_token", "send Authorization: Bearer TOKEN"))?;
    tokens.find_caller(&secret_hash).await?.ok_or_else(create_invalid_token_problem)
}

fn hash_token(headers: &HeaderMap) -> Option<[u8; 32]> {
    let (scheme, secret) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| hash_secret(secret.trim()))
}

/// Checks the token of an authenticated request again, after a wait.
pub(crate) async fn verify_token(
    tokens: &TokenCache,
    secret_hash: [u8; 32],
) -> Result<(), Problem> {
    tokens.find_caller(&secret_hash).await?.map(drop).ok_or_else(create_invalid_token_problem)
}

fn create_invalid_token_problem() -> Problem {
    create_problem("invalid_token", "the token is unknown, revoked or expired")
}

fn create_problem(code: &'static str, detail: &str) -> Problem {
    Problem::new(StatusCode::UNAUTHORIZED, code, detail)
}

fn check_method(scope: &Scope, is_read: bool) -> Result<(), Problem> {
    if is_read {
        scope.check_action(Action::Read).map_err(|denial| create_denial_problem("a read", denial))
    } else if scope.actions == Actions::from(Action::Read) {
        let detail = "a write needs the role pay or its action, but the token may only read";
        Err(Problem::new(StatusCode::FORBIDDEN, "forbidden", detail))
    } else {
        Ok(())
    }
}

pub(crate) fn create_denial_problem(subject: &str, denial: Denial) -> Problem {
    Problem::new(StatusCode::FORBIDDEN, denial.get_code(), format!("{subject} {denial}"))
}

#[cfg(test)]
mod tests {
    use axum::body::Body;

    use super::*;

    /// parsers-1. The server closes connections whose buffers exceed 128 MiB in total.
    #[test]
    fn waiting_uploads_are_rejected_before_their_connections_are_evicted() {
        let (budgets, body) = (BodyBudgets::default(), Body::from(vec![0; 12 << 20]));
        let request = Request::builder().version(Version::HTTP_2).body(body).unwrap();
        let reserve_wait = || reserve_token_wait(&budgets, None, &request).ok();
        assert_eq!(Vec::from_iter(std::iter::from_fn(reserve_wait)).len(), 9);
    }
}

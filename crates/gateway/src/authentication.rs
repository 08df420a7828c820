//! Maps a bearer token to a scope.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use mergeledger_types::{Action, Actions, AuthenticationHook, Denial, Scope};

use crate::body::discard_body;
use crate::lookups::is_read_request;
use crate::problem::Problem;
use crate::query_parameters::QueryParameters;
use crate::tasks::detach_write;
use crate::token_cache::{Caller, TokenCache};
use crate::{SharedGateway, token::hash_secret};

pub(crate) struct RequestChecks {
    pub gateway: SharedGateway,
    pub parameters: QueryParameters,
}

/// Rejects the request, or runs it with its [`Caller`] as an extension. It is the only middleware,
/// because each one clones and boxes all that it wraps for every request.
pub(crate) async fn admit_request(
    State(checks): State<Arc<RequestChecks>>,
    mut request: Request,
    next: Next,
) -> Response {
    let RequestChecks { gateway, parameters } = &*checks;
    let is_read = is_read_request(&request);
    let caller = find_caller(&gateway.tokens, request.headers()).await;
    // A token that may only read cannot occupy the memory for the bodies of writes.
    let caller =
        caller.and_then(|caller| check_method(caller.get_scope(), is_read).map(|()| caller));
    let result = caller.as_ref().map_or_else(Problem::get_code, |_| "accepted");
    gateway.metrics.record_authentication(result);
    if let (Ok(_), Some(AuthenticationHook(record_use))) = (&caller, request.extensions().get()) {
        record_use();
    }
    let admission = caller.and_then(|caller| {
        parameters.check_request(&request)?;
        let permit = is_read.then(|| gateway.body_budgets.admit_read(caller.secret_hash));
        Ok((caller, permit.transpose()?))
    });
    match admission {
        Ok((caller, _read_permit)) => {
            let secret_hash = caller.secret_hash;
            request.extensions_mut().insert(caller);
            if is_read {
                run_read(&gateway.tokens, secret_hash, next.run(request)).await
            } else {
                run_write(&gateway.tokens, detach_write(request, next)).await
            }
        }
        Err(problem) => {
            discard_body(request);
            problem.into_response()
        }
    }
}

/// Withholds the answer if the token was revoked during any wait of `handler`.
async fn run_read(
    tokens: &TokenCache,
    secret_hash: [u8; 32],
    handler: impl Future<Output = Response>,
) -> Response {
    let response = handler.await;
    if response.status().is_server_error() {
        return response;
    }
    verify_token(tokens, secret_hash).await.map(|()| response).into_response()
}

/// The client sends operations only under the lease, and drops those of a revoked token. Their result
/// is then unknown, not 401, because an earlier attempt may commit.
async fn run_write(tokens: &TokenCache, handler: impl Future<Output = Response>) -> Response {
    tokio::select! {
        biased;
        response = handler => response,
        never = tokens.maintain_lease() => match never {},
    }
}

async fn find_caller(tokens: &TokenCache, headers: &HeaderMap) -> Result<Caller, Problem> {
    let (_, secret) = (headers.get(header::AUTHORIZATION))
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| create_problem("missing_token", "send Authorization: Bearer TOKEN"))?;
    tokens.find_caller(&hash_secret(secret.trim())).await?.ok_or_else(create_invalid_token_problem)
}

/// Checks the token of an authenticated request again, after a wait.
pub(crate) async fn verify_token(
    tokens: &TokenCache,
    secret_hash: [u8; 32],
) -> Result<(), Problem> {
    tokens.recheck_token(&secret_hash).await?.then_some(()).ok_or_else(create_invalid_token_problem)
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

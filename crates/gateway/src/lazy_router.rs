//! A gateway that can start before its cluster, and opens no connection while it is unused.

use std::{sync::Arc, time::Duration};

use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use mergeledger_client::{Client, ClientOptions, Profile};
use tokio::{sync::OnceCell, time::timeout};
use tower::ServiceExt;

use crate::body::discard_body;
use crate::{create_connected_router, problem::Problem};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

struct LazyRouter {
    profile: Profile,
    options: ClientOptions,
    router: OnceCell<Router>,
}

/// Creates all `/v1` routes, `/openapi.json`, and the fallback for unknown paths. The first request
/// connects a client with `profile`, and requests get 503 until that succeeds.
pub fn create_router(profile: Profile, options: ClientOptions) -> Router {
    let state = Arc::new(LazyRouter { profile, options, router: OnceCell::new() });
    Router::new().fallback(forward_request).with_state(state)
}

async fn forward_request(State(state): State<Arc<LazyRouter>>, request: Request) -> Response {
    let router = state.router.get_or_try_init(async || {
        Client::connect(&state.profile, state.options.clone()).await.map(create_connected_router)
    });
    if let Ok(Ok(router)) = timeout(CONNECT_TIMEOUT, router).await {
        return router.clone().oneshot(request).await.into_response();
    }
    discard_body(request);
    let detail = "the node is starting; retry, or use another node";
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", detail).into_response()
}

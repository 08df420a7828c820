//! A gateway that can start before its cluster, and opens no connection while it is unused.

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures_util::future::BoxFuture;
use mergeledger_client::{Client, ClientError, ClientOptions, Profile};
use prometheus_client::registry::Registry;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};
use tower::Service;

use crate::body::discard_body;
use crate::metrics::GatewayMetrics;
use crate::{Gateway, SharedGateway, create_connected_router, problem::Problem};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// The first request or readiness check connects a client. Requests get 503 until that succeeds.
pub struct LazyGateway {
    profile: Profile,
    options: ClientOptions,
    node_core_count: Option<NonZeroUsize>,
    metrics: GatewayMetrics,
    connected: OnceCell<(SharedGateway, Router)>,
}

impl LazyGateway {
    /// `node_core_count` is `None` in a process without a node.
    pub fn new(
        profile: Profile,
        options: ClientOptions,
        node_core_count: Option<NonZeroUsize>,
    ) -> Arc<Self> {
        let metrics = GatewayMetrics::new();
        Arc::new(Self { profile, options, node_core_count, metrics, connected: OnceCell::new() })
    }

    /// Creates all `/v1` routes, `/openapi.json`, and the fallback for unknown paths.
    pub fn create_router(
        self: &Arc<Self>,
    ) -> Arc<dyn Fn(Request) -> BoxFuture<'static, Response> + Send + Sync> {
        let gateway = Arc::clone(self);
        Arc::new(move |request| Box::pin(forward_request(Arc::clone(&gateway), request)))
    }

    pub fn create_registry(&self) -> Registry {
        self.metrics.create_registry()
    }

    /// Succeeds if the gateway can verify tokens, which needs a sequencer quorum.
    pub async fn check_readiness(&self) -> Result<(), ClientError> {
        let check = async { self.connect_gateway().await?.0.tokens.ensure_lease().await };
        timeout(CONNECT_TIMEOUT, check).await.unwrap_or(Err(ClientError::Timeout))
    }

    /// Connects without a request. A gateway without a node needs this, because its seeds may be
    /// removed before its first request.
    pub async fn wait_until_connected(self: Arc<Self>) {
        while self.connect_gateway().await.is_err() {
            sleep(CONNECT_TIMEOUT).await;
        }
    }

    async fn connect_gateway(&self) -> Result<&(SharedGateway, Router), ClientError> {
        let connect_client = async || {
            let client = Client::connect(&self.profile, self.options.clone()).await?;
            let gateway =
                Arc::new(Gateway::new(client, self.metrics.clone(), self.node_core_count));
            Ok((Arc::clone(&gateway), create_connected_router(gateway)))
        };
        self.connected.get_or_try_init(connect_client).await
    }
}

async fn forward_request(gateway: Arc<LazyGateway>, request: Request) -> Response {
    let start_time = Instant::now();
    if !gateway.connected.initialized() {
        // Boxed, because the future of a connection attempt is many times that of a request.
        _ = Box::pin(timeout(CONNECT_TIMEOUT, gateway.connect_gateway())).await;
    }
    let response = match gateway.connected.get() {
        Some((_, router)) => router.clone().call(request).await.into_response(),
        None => {
            discard_body(request);
            let detail = "the gateway has not reached the cluster yet; retry, or use another one";
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", detail).into_response()
        }
    };
    gateway.metrics.record_response(response.status(), start_time.elapsed());
    response
}

//! The monitoring routes, which need no token.

use std::{sync::Arc, time::Duration};

use axum::Router;
use axum::extract::State;
use axum::handler::Handler;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use prometheus_client::{encoding::text, registry::Registry};
use tokio::time::timeout;

use crate::input::InputSender;
use crate::metrics::{ServerStatus, create_node_registry};

pub(crate) const MONITORING_PATHS: [&str; 3] = ["/livez", "/readyz", "/metrics"];
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

type Failure = (StatusCode, String);

#[derive(Clone)]
pub(crate) struct Monitor {
    pub inputs: InputSender,
    pub row: u8,
    pub api_registry: Arc<Registry>,
    pub certificate_registry: Arc<Registry>,
}

impl Monitor {
    pub fn create_router(self) -> Router {
        create_liveness_router()
            .route("/readyz", create_check_route(get_readiness))
            .route("/metrics", get(get_metrics))
            .with_state(self)
    }

    async fn get_status(&self) -> Result<ServerStatus, Failure> {
        let status = timeout(STATUS_TIMEOUT, self.inputs.request_status()).await;
        status.ok().flatten().ok_or_else(|| create_failure("the node is starting or stopping"))
    }
}

async fn get_readiness(State(monitor): State<Monitor>) -> Result<&'static str, Failure> {
    let status = monitor.get_status().await?.node;
    if status.is_serving {
        return Ok("ok\n");
    }
    let (serving_count, total_count) = (status.serving_replica_count, status.replica_count);
    Err(create_failure(&match status.sequencer.waiting_for {
        Some(reason) => format!("waiting for {reason}"),
        None => format!("{serving_count} of {total_count} replicas serve"),
    }))
}

async fn get_metrics(State(monitor): State<Monitor>) -> Result<Response, Failure> {
    let node_registry = create_node_registry(&monitor.get_status().await?, monitor.row);
    Ok(create_metrics_response(&[
        &node_registry,
        &monitor.certificate_registry,
        &monitor.api_registry,
    ]))
}

/// HAProxy's checks use `OPTIONS` by default.
pub(crate) fn create_check_route<T: 'static, S: Clone + Send + Sync + 'static>(
    handler: impl Handler<T, S>,
) -> MethodRouter<S> {
    get(handler.clone()).options(handler)
}

pub(crate) fn create_liveness_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    Router::new().route("/livez", create_check_route(async || "ok\n"))
}

pub(crate) fn create_metrics_response(registries: &[&Registry]) -> Response {
    let mut body = String::new();
    (registries.iter().try_for_each(|registry| text::encode_registry(&mut body, registry)))
        .and_then(|()| text::encode_eof(&mut body))
        .expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], body).into_response()
}

pub(crate) fn create_failure(reason: &str) -> Failure {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n"))
}

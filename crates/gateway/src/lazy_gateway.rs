//! A gateway that can start before its cluster, and opens no connection while it is unused.

use std::future::ready;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures_util::future::{BoxFuture, FutureExt};
use mergeledger_client::{Client, ClientError, ClientOptions, Profile};
use mergeledger_types::AuthenticationHook;
use prometheus_client::registry::Registry;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use crate::authentication::{admit_request, find_cached_caller, find_caller, reserve_token_wait};
use crate::batch::MAX_INLINE_BODY_BYTES;
use crate::body::discard_body;
use crate::load_meter::LoadMeter;
use crate::metrics::ThreadMetrics;
use crate::routes::{Route, RouteKind, find_route};
use crate::token_fetcher::TokenFetcher;
use crate::{Budgets, Gateway, SharedGateway, problem::Problem};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

type ApiRouter = dyn Fn(Request, AuthenticationHook) -> BoxFuture<'static, Response> + Send + Sync;

/// The first request or readiness check connects a client. Requests get 503 until that succeeds.
pub struct LazyGateway {
    profile: Profile,
    options: ClientOptions,
    budgets: Budgets,
    metrics: ThreadMetrics,
    load: LoadMeter,
    fetcher: Arc<OnceCell<Arc<TokenFetcher>>>,
    connected: OnceCell<SharedGateway>,
    /// The first gateway serves all pages and large batches, so that those share one cache of the
    /// feed, and one fair queue. Only a sibling has it.
    bulk_gateway: Option<Arc<Self>>,
    /// The first sibling serves the other requests of all threads that have few.
    shared_gateway: Arc<OnceLock<Weak<Self>>>,
}

impl LazyGateway {
    pub fn new(profile: Profile, options: ClientOptions) -> Arc<Self> {
        let (budgets, metrics, load, fetcher, connected, shared_gateway) = Default::default();
        Arc::new(Self {
            profile,
            options,
            budgets,
            metrics,
            load,
            fetcher,
            connected,
            bulk_gateway: None,
            shared_gateway,
        })
    }

    /// Returns a gateway for a further thread, with its own client and with the same limits and metrics.
    pub fn create_sibling(self: &Arc<Self>) -> Arc<Self> {
        let sibling = Arc::new(Self {
            profile: self.profile.clone(),
            options: self.options.clone(),
            budgets: self.budgets.clone(),
            metrics: self.metrics.create_sibling(),
            load: LoadMeter::default(),
            fetcher: Arc::clone(&self.fetcher),
            connected: OnceCell::new(),
            bulk_gateway: Some(Arc::clone(self)),
            shared_gateway: Arc::clone(&self.shared_gateway),
        });
        self.shared_gateway.get_or_init(|| Arc::downgrade(&sibling));
        sibling
    }

    /// Answers all `/v1` routes, `/openapi.json`, and unknown paths.
    pub fn create_router(self: &Arc<Self>) -> Arc<ApiRouter> {
        let gateway = Arc::clone(self);
        Arc::new(move |request, hook| gateway.start_request(request, hook))
    }

    pub fn create_registry(&self) -> Registry {
        self.metrics.create_registry()
    }

    /// Returns the least time between two blocks, or `None` until the client has connected.
    pub fn find_min_block_interval(&self) -> Option<Duration> {
        let config = self.connected.get()?.client.get_cached_config();
        Some(config.find_early_cut_interval().unwrap_or(config.block_interval))
    }

    /// Succeeds if the gateway can verify tokens, which needs a sequencer quorum.
    pub async fn check_readiness(&self) -> Result<(), ClientError> {
        let check = async { self.connect_gateway().await?.tokens.ensure_lease().await };
        timeout(CONNECT_TIMEOUT, check).await.unwrap_or(Err(ClientError::Timeout))
    }

    /// Connects without a request, and runs the client on the current runtime. A gateway without a
    /// node needs this, because its seeds may be removed before its first request.
    pub async fn wait_until_connected(self: Arc<Self>) {
        while self.connect_gateway().await.is_err() {
            sleep(CONNECT_TIMEOUT).await;
        }
    }

    async fn connect_gateway(&self) -> Result<&SharedGateway, ClientError> {
        let connect_client = async || {
            let start_fetcher =
                || TokenFetcher::start_thread(self.profile.clone(), self.options.clone());
            let (client, fetcher) = tokio::try_join!(
                Client::connect(&self.profile, self.options.clone()),
                self.fetcher.get_or_try_init(start_fetcher),
            )?;
            Ok(Arc::new(Gateway::new(client, self.budgets.clone(), Arc::clone(fetcher))))
        };
        // The box keeps the connection's state out of the future of each waiting request.
        self.connected.get_or_try_init(|| Box::pin(connect_client())).await
    }

    /// A request with a known token starts at once, and its future has no state for the rare waits.
    fn start_request(
        self: &Arc<Self>,
        request: Request,
        hook: AuthenticationHook,
    ) -> BoxFuture<'static, Response> {
        let start_time = Instant::now();
        let route = match find_route(request.method(), request.uri().path()) {
            Ok(route) => route,
            Err(response) => {
                discard_body(request);
                return self.measure_response(start_time, ready(*response));
            }
        };
        let target = self.select_gateway(route.0, &request, start_time);
        if let Some(gateway) = target.connected.get()
            && let Some(caller) = find_cached_caller(&gateway.tokens, request.headers(), start_time)
        {
            let response = admit_request(gateway, &self.metrics, Ok(caller), route, request, hook);
            return self.measure_response(start_time, response);
        }
        let tokens = target.connected.get().map(|gateway| &gateway.tokens);
        let wait_permit = match reserve_token_wait(&self.budgets.bodies, tokens, &request) {
            Ok(permit) => permit,
            Err(problem) => {
                discard_body(request);
                return self.measure_response(start_time, ready(problem.into_response()));
            }
        };
        let own_gateway = Arc::clone(self);
        self.measure_response(start_time, async move {
            let Ok(Ok(gateway)) = timeout(CONNECT_TIMEOUT, target.connect_gateway()).await else {
                discard_body(request);
                let detail =
                    "the gateway has not reached the cluster yet; retry, or use another one";
                return Problem::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", detail)
                    .into_response();
            };
            let caller = find_caller(&gateway.tokens, request.headers()).await;
            drop(wait_permit);
            admit_request(gateway, &own_gateway.metrics, caller, route, request, hook).await
        })
    }

    fn select_gateway(
        self: &Arc<Self>,
        route: &Route,
        request: &Request,
        now: Instant,
    ) -> Arc<Self> {
        let body_bytes = request.body().size_hint().lower();
        let other_gateway =
            if route.kind == RouteKind::Page || body_bytes > MAX_INLINE_BODY_BYTES as u64 {
                self.bulk_gateway.clone()
            } else if self.load.record_request(now, body_bytes) {
                None
            } else {
                self.shared_gateway.get().and_then(Weak::upgrade)
            };
        other_gateway.unwrap_or_else(|| Arc::clone(self))
    }

    fn measure_response(
        self: &Arc<Self>,
        start_time: Instant,
        response: impl Future<Output = Response> + Send + 'static,
    ) -> BoxFuture<'static, Response> {
        let gateway = Arc::clone(self);
        Box::pin(response.inspect(move |response| {
            gateway.metrics.record_response(response.status(), start_time.elapsed());
        }))
    }
}

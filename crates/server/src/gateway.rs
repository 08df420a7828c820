//! Serves the HTTP API in a process without a node.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::routing::get;
use mergeledger_transport::{Credentials, TlsAcceptor};
use prometheus_client::registry::Registry;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::certificate_metric::create_certificate_registry;
use crate::connection_table::ConnectionTable;
use crate::connection_threads::ConnectionThreads;
use crate::http::{ApiRouter, HttpRoutes, serve_http};
use crate::monitoring::{
    create_check_route, create_failure, create_liveness_router, create_metrics_response,
};
use crate::poll_pacer::{BlockIntervalSource, PollPacer};
use crate::{ServerError, listener::bind_listener};

/// How long `/readyz` fails before the listener closes. HAProxy's default is three checks in 6 s.
const DEREGISTRATION_TIME: Duration = Duration::from_secs(7);
/// A gateway whose `/readyz` nobody has requested for this long has no load balancer to wait for.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
struct Registration {
    last_check_time: Arc<Mutex<Option<Instant>>>,
    is_stopping: Arc<AtomicBool>,
}

impl Registration {
    fn lock_check_time(&self) -> MutexGuard<'_, Option<Instant>> {
        self.last_check_time.lock().expect("no thread panics while it holds the lock")
    }

    /// Fails once the gateway is stopping.
    fn record_check(&self) -> Result<(), String> {
        *self.lock_check_time() = Some(Instant::now());
        if self.is_stopping.load(Ordering::Relaxed) {
            Err("the gateway is stopping".to_owned())
        } else {
            Ok(())
        }
    }

    /// Returns once load balancers have had the time to stop sending requests.
    async fn deregister(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        let last_check_time = *self.lock_check_time();
        if last_check_time.is_some_and(|time| time.elapsed() < MAX_CHECK_INTERVAL) {
            tracing::info!(time = ?DEREGISTRATION_TIME, "waiting for load balancers to see /readyz fail");
            tokio::time::sleep(DEREGISTRATION_TIME).await;
        }
    }
}

pub struct GatewayServer {
    pub listen_address: SocketAddr,
    pub tls: Option<TlsAcceptor>,
    /// Gets each thread's index, inside that thread's runtime.
    pub create_router: Box<dyn Fn(usize) -> ApiRouter>,
    pub find_block_interval: BlockIntervalSource,
    /// Appended to `/metrics`.
    pub registry: Registry,
    pub credentials: Credentials,
    /// The longest wait for the requests in progress after the stop signal.
    pub drain_timeout: Duration,
}

impl GatewayServer {
    /// `check_readiness` answers `/readyz`.
    pub async fn serve_requests<F: Future<Output = Result<(), String>> + Send>(
        self,
        check_readiness: impl FnOnce() -> F + Clone + Send + Sync + 'static,
        stop_signal: impl Future<Output = ()>,
    ) -> Result<(), ServerError> {
        let Self {
            listen_address, tls, create_router, registry, credentials, drain_timeout, ..
        } = self;
        let registration = Registration::default();
        let check_registration = registration.clone();
        let get_readiness = async move || {
            check_registration.record_check().map_err(|reason| create_failure(&reason))?;
            check_readiness().await.map(|()| "ok\n").map_err(|reason| create_failure(&reason))
        };
        let registries = Arc::new([create_certificate_registry(&credentials)?, registry]);
        let monitoring = create_liveness_router()
            .route("/readyz", create_check_route(get_readiness))
            .route("/metrics", get(async move || create_metrics_response(&registries.each_ref())));
        let create_routes = |(index, (runtime, pacer)): (usize, (Handle, Arc<PollPacer>))| {
            let (_context, is_stopping) = (runtime.enter(), Arc::clone(&registration.is_stopping));
            let router = create_router(index);
            let api = Arc::new(move |request, hook| {
                pacer.record_request();
                router(request, hook)
            });
            let routes = HttpRoutes { monitoring: monitoring.clone(), api, is_stopping };
            (runtime.clone(), Arc::new(routes))
        };
        let threads = ConnectionThreads::start(&self.find_block_interval)?;
        let routes = threads.iter_threads().enumerate().map(create_routes).collect();
        let listener = bind_listener(listen_address)?;
        tracing::info!(address = %listener.local_addr()?, is_https = tls.is_some(), "listening");
        let table = ConnectionTable::from_open_file_limit();
        let stop_signal = async {
            stop_signal.await;
            registration.deregister().await;
        };
        let drain = serve_http(listener, tls, table, routes, stop_signal).await;
        tracing::info!("stopping");
        if timeout(drain_timeout, drain.close_connections()).await.is_err() {
            tracing::warn!(?drain_timeout, "dropped the requests that were still in progress");
        }
        Ok(())
    }
}

//! `mergeledger start`: one node, with the HTTP gateway beside it.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::{path::PathBuf, sync::Arc, time::Duration};

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use mergeledger_client::{Client, ClientOptions, Profile};
use mergeledger_server::{NodeFile, run_node};
use serde_json::json;
use tokio::sync::OnceCell;
use tower::ServiceExt;

use crate::exit::{CommandResult, ExitStatus};

const GATEWAY_CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// File from `init` or `node add`
    node_file: PathBuf,
    /// Overrides the node file's data_directory
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Overrides the node file's worker_count
    #[arg(long, value_name = "COUNT")]
    worker_count: Option<NonZeroUsize>,
}

pub fn run_command(arguments: Arguments) -> CommandResult {
    let mut file = NodeFile::load(&arguments.node_file)?;
    file.data_directory = arguments.data_directory.unwrap_or(file.data_directory);
    file.worker_count = arguments.worker_count.or(file.worker_count);
    abort_on_panic();
    let gateway = Arc::new(LazyGateway::new(&file));
    run_node(&file, Router::new().fallback(forward_request).with_state(gateway))?;
    Ok(ExitStatus::Success)
}

/// A broken invariant on any thread must stop the node, also in a build that unwinds.
fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        std::process::abort();
    }));
}

/// Creates the gateway's client at the first request, so an unused gateway opens no connection.
struct LazyGateway {
    profile: Profile,
    options: ClientOptions,
    router: OnceCell<Router>,
}

impl LazyGateway {
    fn new(file: &NodeFile) -> Self {
        let own_address = match file.listen_address {
            address if !address.ip().is_unspecified() => address,
            SocketAddr::V4(address) => (Ipv4Addr::LOCALHOST, address.port()).into(),
            SocketAddr::V6(address) => (Ipv6Addr::LOCALHOST, address.port()).into(),
        };
        let seed_addresses = vec![own_address.to_string()];
        let preferred_row = file.genesis.find_node(file.id).map(|node| node.row);
        Self {
            profile: Profile { seed_addresses, credentials: file.credentials.clone() },
            options: ClientOptions { preferred_row, ..ClientOptions::default() },
            router: OnceCell::new(),
        }
    }

    async fn get_router(&self) -> Option<&Router> {
        let router = self.router.get_or_try_init(async || {
            let client = Client::connect(&self.profile, self.options.clone()).await;
            client.map(mergeledger_gateway::create_router)
        });
        tokio::time::timeout(GATEWAY_CONNECT_TIMEOUT, router).await.ok()?.ok()
    }
}

async fn forward_request(State(gateway): State<Arc<LazyGateway>>, request: Request) -> Response {
    if let Some(router) = gateway.get_router().await {
        return router.clone().oneshot(request).await.into_response();
    }
    let status = StatusCode::SERVICE_UNAVAILABLE;
    let headers = [(header::CONTENT_TYPE, "application/problem+json"), (header::RETRY_AFTER, "1")];
    let problem = json!({
        "title": status.canonical_reason(),
        "status": status.as_u16(),
        "code": "unavailable",
        "detail": "the node is starting; retry, or use another node",
    });
    (status, headers, problem.to_string()).into_response()
}

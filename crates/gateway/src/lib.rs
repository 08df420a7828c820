//! The HTTP/JSON gateway: a stateless translation between HTTP and the client.
//!
//! The gateway's client has the role admin, so the gateway itself checks every read against the
//! scope of its bearer token. Nodes check writes again. It knows nothing of the process in which it runs.

mod accounts;
mod alternating_lock;
mod audit_log;
mod authentication;
mod batch;
mod batch_body;
mod body;
mod body_budget;
mod content_coding;
mod feed;
mod lazy_gateway;
pub mod limits;
mod lookups;
mod metrics;
mod openapi;
mod pacer;
mod page_budget;
mod paging;
mod payments;
mod problem;
mod query_parameters;
mod reads;
mod scoped_feed;
mod settlements;
mod statements;
mod submission;
mod tasks;
mod token;
mod token_cache;
mod token_lease;

use std::{num::NonZeroUsize, sync::Arc};

use axum::http::{StatusCode, header};
use axum::{Router, middleware, routing::get};
use mergeledger_client::{Client, index::IndexClient};
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::authentication::{RequestChecks, admit_request};
use crate::body_budget::BodyBudgets;
use crate::metrics::GatewayMetrics;
use crate::page_budget::PageBudget;
use crate::problem::Problem;
use crate::query_parameters::QueryParameters;
use crate::token_cache::TokenCache;

pub use lazy_gateway::LazyGateway;
pub use token::generate_token;

struct Gateway {
    client: Client,
    tokens: TokenCache,
    body_budgets: BodyBudgets,
    feed_budget: PageBudget,
    index_budget: PageBudget,
    list_budget: PageBudget,
    metrics: GatewayMetrics,
    index: IndexClient,
}

impl Gateway {
    fn new(client: Client, metrics: GatewayMetrics, node_core_count: Option<NonZeroUsize>) -> Self {
        let index =
            IndexClient::new(client.clone(), limits::INDEX_WAIT_TIME).with_independent_reads();
        let tokens = TokenCache::new(client.clone(), node_core_count);
        Self {
            client,
            tokens,
            body_budgets: BodyBudgets::new(),
            feed_budget: PageBudget::new(),
            index_budget: PageBudget::new(),
            list_budget: PageBudget::new(),
            metrics,
            index,
        }
    }
}

type SharedGateway = Arc<Gateway>;

fn create_connected_router(gateway: SharedGateway) -> Router {
    let (router, document) = create_routes().split_for_parts();
    let mut document = serde_json::to_value(document).expect("the document serializes");
    openapi::exclude_unknown_fields(&mut document);
    openapi::add_parameter_patterns(&mut document);
    let parameters = QueryParameters::from_openapi(&document);
    let checks = Arc::new(RequestChecks { gateway: gateway.clone(), parameters });
    let document = axum::body::Bytes::from(document.to_string());
    router
        .route(lookups::PAYMENT_LOOKUP_PATH, get(payments::get_payment_named_lookup))
        .route_layer(middleware::from_fn_with_state(checks, admit_request))
        .route("/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], document)))
        .method_not_allowed_fallback(async || {
            let detail = "the header Allow lists the methods of this path";
            Problem::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", detail)
        })
        .fallback(async || {
            Problem::new(StatusCode::NOT_FOUND, "route_not_found", "/openapi.json lists the routes")
        })
        .with_state(gateway)
}

fn create_routes() -> OpenApiRouter<SharedGateway> {
    OpenApiRouter::with_openapi(openapi::Document::openapi())
        .routes(routes!(batch::submit_operations))
        .routes(routes!(payments::create_payment, statements::find_payments))
        .routes(routes!(payments::get_payment))
        .routes(routes!(lookups::look_up_payments))
        .routes(routes!(payments::cancel_payment))
        .routes(routes!(settlements::refund_payment))
        .routes(routes!(settlements::capture_payment))
        .routes(routes!(settlements::void_hold))
        .routes(routes!(settlements::list_settlements))
        .routes(routes!(feed::read_feed))
        .routes(routes!(accounts::create_account, accounts::list_accounts))
        .routes(routes!(accounts::get_account, accounts::update_account))
        .routes(routes!(lookups::look_up_accounts))
        .routes(routes!(statements::list_entries))
        .routes(routes!(statements::get_past_balance))
        .routes(routes!(accounts::list_assets))
        .routes(routes!(audit_log::read_audit_log))
}

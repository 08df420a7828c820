//! The HTTP/JSON gateway: a stateless translation between HTTP and the client.
//!
//! The gateway's client has the role admin, so the gateway itself checks every read against the
//! scope of its bearer token. Nodes check writes again. It knows nothing of the process in which it runs.
//!
//! Each busy thread of a listener has its own client and tokens. Threads share only the limits on memory,
//! and the fetches of the tokens.

mod accounts;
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
mod load_meter;
mod lookups;
mod metrics;
mod openapi;
mod overload;
mod page_budget;
mod paging;
mod payments;
mod problem;
mod reads;
mod request;
mod routes;
mod scoped_feed;
mod settlements;
mod shared_call;
mod slices;
mod statements;
mod submission;
mod tasks;
mod token;
mod token_cache;
mod token_fetcher;
mod token_shares;

use std::sync::Arc;

use mergeledger_client::{Client, index::IndexClient};

use crate::body_budget::BodyBudgets;
use crate::page_budget::PageBudget;
use crate::token_cache::TokenCache;
use crate::token_fetcher::TokenFetcher;

pub use lazy_gateway::LazyGateway;
pub use token::generate_token;

/// One thread's part of a gateway.
struct Gateway {
    client: Client,
    tokens: TokenCache,
    index: IndexClient,
    budgets: Budgets,
}

/// Clones share the memory.
#[derive(Clone, Default)]
struct Budgets {
    bodies: BodyBudgets,
    feed: PageBudget,
    index: PageBudget,
    lists: PageBudget,
    settlements: PageBudget,
}

impl Gateway {
    fn new(client: Client, budgets: Budgets, fetcher: Arc<TokenFetcher>) -> Self {
        let index =
            IndexClient::new(client.clone(), limits::INDEX_WAIT_TIME).with_independent_reads();
        let tokens = TokenCache::new(client.clone(), budgets.bodies.clone(), fetcher);
        Self { client, tokens, index, budgets }
    }
}

type SharedGateway = Arc<Gateway>;

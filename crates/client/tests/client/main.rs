//! Tests of the core against a fake cluster on simulated time, and of the asynchronous API against
//! the same cluster behind real connections.

mod api;
mod batching;
mod callers;
mod configuration;
mod failover;
mod fake_cluster;
mod fake_ledger;
mod fake_server;
mod harness;
mod isolation;
mod outcomes;
mod reads;
mod retries;
mod slow_links;

//! Tests of the `mergeledger` binary against clusters of real node processes.

mod demo;
mod faults;
mod harness;
mod hot_accounts;
mod membership;
mod operations;

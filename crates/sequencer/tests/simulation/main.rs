//! Real sequencers over a simulated network, disk and clock.
//!
//! `SEED_COUNT=20000 FIRST_SEED=0 cargo test --release -p mergeledger-sequencer random_faults` runs
//! more seeds than the default.

mod checker;
mod clocks;
mod cluster;
mod copies;
mod failover;
mod placement;
mod process;
mod proxies;
mod random_faults;
mod recovery;
mod requests;
mod restarts;
mod saturation;
mod scale;

//! The `national` workload: the traffic of `mergeledger-national`, sent through Rust clients and HTTP.
//!
//! A step creates its own accounts and opening holds (`setup`). Each client then sends one
//! generator's requests (`driver`, `outbox`, `transport`), while each generator reads a partition of the feed (`consumer`).
//! Afterwards the generators replay the feed against the ledger's rules (`verifier`, `replay`).

mod consumer;
mod driver;
mod http_caller;
mod json;
mod operations;
mod outbox;
mod replay;
mod setup;
mod transport;
mod verifier;
mod window;

use std::time::Duration;

pub use consumer::{ConsumedFeed, FeedConsumer};
pub use driver::{Caller, drive_callers};
use mergeledger_national::{MIN_ACCOUNT_COUNT, Plan, run_serial_model};
pub use replay::ReplayResult;
pub use setup::{create_unlimited_accounts, create_wallets, place_opening_holds};
pub use verifier::verify_partition;

use crate::plan::StepPlan;

/// The serial ledger keeps every record in memory.
const MAX_SERIAL_WRITE_COUNT: f64 = 3e6;

/// Each of the `client_count` clients has one generator.
pub fn create_traffic_plan(plan: &StepPlan, client_count: u64) -> Plan {
    Plan {
        seed: plan.traffic_seed,
        account_count: plan.workload.accounts,
        writes_per_second: plan.nominal_rate as f64,
        start_time: plan.start_time,
        duration: plan.warmup + plan.duration,
        generator_count: client_count,
        lookup_factor: plan.workload.lookup_factor.unwrap_or(1).into(),
    }
}

/// Returns the share of the writes that a serial ledger commits. A large run is scaled down, with
/// the same number of writes per account.
pub fn compute_serial_share(plan: Plan) -> f64 {
    let write_count = plan.writes_per_second * plan.duration.as_secs_f64();
    let max_divisor = plan.account_count as f64 / MIN_ACCOUNT_COUNT as f64;
    let divisor = (write_count / MAX_SERIAL_WRITE_COUNT).clamp(1.0, max_divisor);
    let plan = Plan {
        account_count: (plan.account_count as f64 / divisor).round() as u64,
        writes_per_second: plan.writes_per_second / divisor,
        lookup_factor: 1.0,
        ..plan
    };
    run_serial_model(plan, |_, _| {}).compute_committed_share()
}

fn convert_to_micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

//! Workloads and the verifying load driver. It uses only the public client and HTTP API.
//!
//! A run creates missing wallets (`setup`), scans the opening balances, executes one step per
//! rate, and compares a final scan with the committed payments (`verification`). Within a step, each
//! thread's `driver` draws payments (`scenario`, `traffic`) when they are due (`pacing`) and
//! follows them to their outcomes (`tracking`). Several generator processes coordinate through the
//! ledger itself (`generator_group`, `mailbox`). The `national` workload has
//! its own set-up and driver. See `journal/benchmark-verification.md`.

mod accounts;
mod arguments;
mod assignment;
mod caller;
mod cpu_usage;
mod driver;
mod duplicates;
mod generator_group;
mod greedy;
mod http;
mod ids;
mod mailbox;
mod measurements;
mod national;
mod outcome_totals;
mod pacing;
mod plan;
mod rate_shape;
mod report;
mod run;
mod runtime;
mod scenario;
mod serial_ledger;
mod session;
mod setup;
mod tracking;
mod traffic;
mod verification;
mod worker;
mod worker_pool;

pub use arguments::{BenchArguments, HttpOptions, Rate, Workload, WorkloadOptions};
pub use cpu_usage::CpuUsage;
pub use greedy::GreedyReport;
pub use http::{ApiRequest, HttpTargets, MultiplexedConnection};
pub use measurements::RequestKind;
pub use report::{BenchReport, KindReport, LatencyReport, StepReport, TimelineEntry};
pub use run::run_bench;

#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error("{0}")]
    Usage(String),
    #[error(transparent)]
    Client(#[from] mergeledger_client::ClientError),
    #[error(transparent)]
    History(#[from] mergeledger_checker::HistoryError),
    #[error("cannot start a generator thread: {0}")]
    Thread(std::io::Error),
    #[error("HTTP request failed: {0}")]
    Http(String),
    #[error("an operation returned {0}")]
    UnexpectedResult(String),
    #[error(
        "{operation_count} operations have no outcome after repeated resends, so the run cannot be verified"
    )]
    Unresolved { operation_count: usize },
    #[error("the generators cannot coordinate: {0}")]
    Coordination(String),
}

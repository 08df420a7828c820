//! The traffic of a national wallet, and a serial ledger that executes it.
//!
//! A [`Generator`] reads no clock and does no I/O: its caller polls the due requests, and returns
//! the outcomes. [`run_serial_model`] is such a caller, in virtual time. The crate shares no code
//! with the executor, so its results are an independent reference. See `docs/benchmark.md`.

mod arrivals;
mod generator;
mod keys;
mod merchants;
mod model;
mod plan;
mod population;
mod request;
mod sample;
mod serial_ledger;
mod writes;

pub use generator::Generator;
pub use keys::Key;
pub use model::{ModelReport, WriteCounts, run_serial_model};
pub use plan::{MIN_ACCOUNT_COUNT, Plan};
pub use population::{AccountSetup, Population, SYSTEM_ACCOUNT_COUNT};
pub use request::{
    AccountId, Attempt, Body, DailyLimits, Leg, Outcome, Read, Refusal, Request, Write, WriteKind,
};
pub use serial_ledger::{AccountState, SerialLedger};

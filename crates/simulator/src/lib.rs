//! Deterministic simulation of a cluster and its clients.
//!
//! The real node and client cores run on one thread over a simulated network, disk and clock, and
//! every frame passes through the real codec. [`run_seed`] draws topology, limits, workload and
//! faults from one seed; scripted scenarios drive a [`Cluster`] themselves. Equal seeds give equal
//! runs, and every failure is a panic.

mod archive;
mod audit;
mod bandwidth;
mod client;
mod cluster;
mod connections;
mod credentials;
mod data_loss;

mod environment;
mod fault;
mod fencing;
mod history;
mod load;
mod machine;
mod monitor;
mod nemesis;
mod network;
mod operator;
mod outage;
mod parameters;
mod period_workload;
mod probes;
mod random;
mod runner;
mod scheduler;
mod settlement_workload;
mod simulation;
mod traffic;
mod upgrade;
mod wallet_simulation;
mod workload;

pub use archive::{ArchiveAction, SimulatedArchive};
pub use cluster::Cluster;
pub use cluster::load::{LoadParameters, LoadSimulation, StepReport};

pub use fault::{Action, Miscomputation, NodeAction, list_partition_links};
pub use fencing::{check_old_disks, check_restore_seal, wait_for_end};
pub use history::{Call, CallRecord};
pub use load::{CallerOptions, CallerReport, Hardware, PaymentMix};
pub use monitor::FrameCounts;
pub use network::FrameFaults;
pub use outage::{MAX_OUTAGE_LATENCY, NORMAL_LATENCY};
pub use parameters::ClusterParameters;
pub use probes::{Probe, ProbeCounts};
pub use runner::{Failure, SweepReport, sweep_seeds};
pub use simulation::{RunReport, SeedClass, run_modified_seed, run_seed};
pub use traffic::create_asset_command;
pub use wallet_simulation::{get_upgrade_seed, run_modified_wallet_seed, run_wallet_seed};

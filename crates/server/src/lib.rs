//! Runs a node on real sockets, disks and threads. Knows no ledger rule.
//!
//! One thread owns the [`Node`](mergeledger_node::Node) and never blocks. Connections and worker
//! threads reach it only through its input queue, and it reaches them only through their queues.

mod backup;
mod certificate_metric;
mod clients;
mod connection_table;
mod connection_threads;
mod driver;
mod duration_setting;
mod error;
mod gateway;
mod http;
mod input;
mod legacy_reader;
mod lingering_close;
mod listener;
mod machine_id;
mod memory_limit;
mod metrics;
mod monitoring;
mod node_file;
mod peers;
mod poll_pacer;
mod process;
mod request_tracker;
mod send_queue;
mod startup;
mod upgrade;
mod versions;
mod workers;

pub use duration_setting::DurationSetting;
pub use error::ServerError;
pub use gateway::GatewayServer;
pub use http::{ApiRouter, HttpApi};
pub use memory_limit::{choose_index_memory_bytes, find_memory_bytes};
pub use node_file::NodeFile;
pub use process::{count_available_cores, lower_thread_priority, raise_open_file_limit};
pub use startup::{ignore_hangup_signal, run_node};

//! Streams, exchange, catch-up and reads as sans-I/O state machines.
//!
//! A [`Node`] takes frames, job results and the time, and returns frames and [`Job`]s. It never
//! blocks after [`Node::open`], so the server and the simulator drive the same code.

mod actor_migration;
mod actor_migration_driver;
mod archive;
mod authorization;
mod backup;
mod block_throttle;
mod completed_block;
mod context;
mod control;
mod counters;
mod data_directory;

mod divergence;
mod error;
mod exchange;
mod flush_cycle;
mod history_backlog;
mod identity;
mod ingest;
mod job;
mod lane;
mod limits;
mod links;
mod log;
mod node;
mod outgoing;
mod peer_contact;
mod peer_router;
#[cfg(feature = "planted-bugs")]
pub mod planted_bugs;
mod replica;
mod replica_set;
mod requests;
mod response_frames;
mod retention;
mod revocation_gate;
mod round_trips;
mod scrub;
mod sequencer_view;
mod status;
mod task_work;
mod throttle;
mod trace;

pub use backup::{
    BackupSource, ExecutedBlock, RestoreJob, Restorer, StoppedNode, StoppedShard, TailReplica,
    execute_stopped_block, read_ledger_checkpoint, write_ledger_checkpoint,
};
pub use context::ExecutionFault;
pub use error::NodeError;
pub use ingest::LegacyRead;
pub use job::{Job, JobResult, Task, TaskResult};
pub use lane::{Lane, MAX_ARCHIVE_READ_JOB_COUNT};
pub use limits::{ArchiveLimits, NodeLimits};
pub use links::LinkBacklog;
pub use mergeledger_executor::HashSeed;
pub use node::{Node, NodeOptions, Outputs};
pub use outgoing::ConnectionId;
pub use peer_contact::KEEPALIVE_INTERVAL;
pub use replica::RarePaths;
pub use scrub::ScrubLimits;
pub use task_work::TaskWork;

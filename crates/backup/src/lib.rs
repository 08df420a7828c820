//! Backup and restore. See `docs/backup.md`, and `journal/backup.md` for the alternatives.
//!
//! A backup is the archived history of every shard, a [`RestorePoint`] that says how far it is
//! verified, and copies of the shards' checkpoints. Checkpoints only shorten a restore: any block up
//! to the restore point can be computed from the outcomes alone. Every function blocks.

mod audit;
mod catalog;
mod history;
mod objects;
mod offline;
mod parallel;
mod plan;
mod repairs;
mod restore;
mod source;
mod supply;
mod uploader;
mod verification;

pub use catalog::{Backup, list_backups};
pub use objects::{PointName, RestorePoint};
pub use offline::back_up_directories;
pub use plan::{RestoreTarget, plan_restore};
pub use restore::restore_shards;
pub use source::{RestoreSource, find_restore_point};
pub use supply::{SupplyPlan, WrongSupply, check_supply};
pub use uploader::Uploader;
pub use verification::{Verification, verify_backup};

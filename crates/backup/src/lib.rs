//! Backup and restore. See `docs/backup.md`, and `journal/backup.md` for the alternatives.
//!
//! A backup is the archived history of every shard, a [`RestorePoint`] that says how far it is
//! verified, copies of the shards' checkpoints, and the tails with the later blocks. Checkpoints only
//! shorten a restore: any block can be computed from the outcomes alone. Every function blocks.

mod audit;
mod catalog;
mod checkpoint_uploads;
mod checkpoints;
mod fence;
mod history;
mod loss;
mod objects;
mod offline;
mod origin;
mod parallel;
mod plan;
mod repairs;
mod restore;
mod source;
mod supply;
mod tails;
mod uploader;
mod verification;

pub use catalog::{Backup, list_backups, list_lineages};
pub use fence::{HeadWatch, verify_seals};
pub use loss::UnacceptedLoss;
pub use objects::{PointName, RestorePoint};
pub use offline::back_up_directories;
pub use plan::{RestoreTarget, plan_restore};
pub use restore::restore_shards;
pub use source::{RestoreSource, find_restore_point};
pub use supply::{SupplyPlan, WrongSupply, check_supply};
pub use tails::{TailEnd, TailWriter};
pub use uploader::Uploader;
pub use verification::{Verification, verify_backup};

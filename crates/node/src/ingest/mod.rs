//! The path of a batch from its arrival to its reply, apart from execution.

mod admission;
mod archive_queue;
mod batch_part;
mod credits;
mod frame_pacing;
mod id_check;
mod id_collisions;
mod intake;
mod legacy_read;
mod load_meter;
mod parent_search;
mod replies;
mod schedule;
mod sibling_decisions;
mod stream_writer;
mod validation;
mod window;

pub(crate) use self::archive_queue::count_task_ids;
pub(crate) use admission::{PeriodInputs, UnfinishedCost};
pub(crate) use batch_part::BatchPart;
pub(crate) use credits::Credits;
pub(crate) use id_check::{IdCheckResult, LookupScope, check_ids};
pub(crate) use intake::{ColdJobUsage, Intake};
pub use legacy_read::LegacyRead;
pub(crate) use legacy_read::LegacySource;
pub(crate) use load_meter::LoadMeter;
pub(crate) use parent_search::ParentSource;
pub(crate) use replies::{AgreedDecisions, Replies, accept_all_decisions};
pub(crate) use schedule::{Flush, FlushSchedule};
pub(crate) use sibling_decisions::{SiblingDecisions, send_decisions};
pub(crate) use stream_writer::StreamWriter;
pub(crate) use validation::{Submission, Submitter};

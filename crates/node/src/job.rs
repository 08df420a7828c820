//! Blocking work that the node hands to its driver.

use std::time::Duration;

use mergeledger_types::{AssetId, ShardId};

use crate::archive::ArchiveEvent;
use crate::lane::{Lane, ShardWork, Work};
use crate::log::LogWriteResult;
use crate::replica::ReplicaEvent;

/// The CPU time of a task without input, and of each KiB of its input. See `journal/inline-jobs.md`.
const TASK_DURATION: Duration = Duration::from_micros(5);
const INPUT_KIB_DURATION: Duration = Duration::from_micros(5);

/// The restored balances minus their supply, by asset, or an error for an operator.
pub type RestoreResult = Result<Vec<(AssetId, i64)>, String>;

/// Independent tasks, which may run in parallel.
pub struct Job {
    pub lane: Lane,
    pub tasks: Vec<Task>,
    /// The driver should return results before the job ends, once their messages reach this size.
    /// They then travel while the other tasks run.
    pub partial_result_bytes: usize,
}

pub struct Task {
    work: Work<Completion>,
    /// See [`ShardWork::nonblocking_bytes`].
    nonblocking_bytes: Option<usize>,
}

pub struct TaskResult(pub(crate) Completion);

pub struct JobResult {
    pub lane: Lane,
    /// In the order of the tasks.
    pub results: Vec<TaskResult>,
    /// No further result of the job follows.
    pub is_last: bool,
}

pub(crate) enum Completion {
    Log(Box<LogWriteResult>),
    Sequencer(mergeledger_sequencer::WriteResult),
    Head(Box<mergeledger_sequencer::HeadResult>),
    Replica(ShardId, ReplicaEvent),
    Restored(RestoreResult),
    Archive(ShardId, Box<ArchiveEvent>),
}

impl Job {
    /// Returns the CPU time of all tasks, or `None` if one of them may block.
    pub fn estimate_duration(&self) -> Option<Duration> {
        let byte_count = self.tasks.iter().map(|it| it.nonblocking_bytes).sum::<Option<usize>>()?;
        let kib_count = u32::try_from(byte_count >> 10).ok()?;
        Some(TASK_DURATION * self.tasks.len() as u32 + INPUT_KIB_DURATION * kib_count)
    }

    /// Runs the tasks in sequence.
    pub fn run(self) -> JobResult {
        JobResult {
            lane: self.lane,
            results: self.tasks.into_iter().map(Task::run).collect(),
            is_last: true,
        }
    }
}

impl Task {
    pub(crate) fn new(work: impl FnOnce() -> Completion + Send + 'static) -> Self {
        Self { work: Box::new(work), nonblocking_bytes: None }
    }

    pub fn run(self) -> TaskResult {
        TaskResult((self.work)())
    }
}

impl From<ShardWork<ReplicaEvent>> for Task {
    fn from(ShardWork { shard, work, nonblocking_bytes }: ShardWork<ReplicaEvent>) -> Self {
        Self { work: Box::new(move || Completion::Replica(shard, work())), nonblocking_bytes }
    }
}

impl From<ShardWork<ArchiveEvent>> for Task {
    fn from(ShardWork { shard, work, .. }: ShardWork<ArchiveEvent>) -> Self {
        Self::new(move || Completion::Archive(shard, Box::new(work())))
    }
}

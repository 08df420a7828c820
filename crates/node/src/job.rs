//! Blocking work that the node hands to its driver.

use mergeledger_types::{AssetId, ShardId};

use crate::archive::ArchiveEvent;
use crate::lane::{Lane, ShardWork};
use crate::log::LogWriteResult;
use crate::replica::ReplicaEvent;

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

pub struct Task(Box<dyn FnOnce() -> Completion + Send>);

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
        Self(Box::new(work))
    }

    pub fn run(self) -> TaskResult {
        TaskResult((self.0)())
    }
}

impl From<ShardWork<ReplicaEvent>> for Task {
    fn from(ShardWork { shard, work }: ShardWork<ReplicaEvent>) -> Self {
        Self::new(move || Completion::Replica(shard, work()))
    }
}

impl From<ShardWork<ArchiveEvent>> for Task {
    fn from(ShardWork { shard, work }: ShardWork<ArchiveEvent>) -> Self {
        Self::new(move || Completion::Archive(shard, Box::new(work())))
    }
}

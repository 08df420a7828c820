//! The short jobs that the event loop runs itself, in slices between its inputs.
//!
//! See `journal/inline-jobs.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};
use std::vec;

use mergeledger_node::{Job, JobResult, Task};

/// On one core, a worker adds only context switches. A longer job needs its lane's niceness.
const MAX_SINGLE_CORE_JOB_DURATION: Duration = Duration::from_millis(2);
/// With several cores, the limit is about the time of the two hand-offs.
const MAX_MULTI_CORE_JOB_DURATION: Duration = Duration::from_micros(400);
/// A slice ends with the task that reaches this duration. A reply may wait for it.
const SLICE_DURATION: Duration = Duration::from_micros(150);

pub(crate) struct InlineJobs {
    max_job_duration: Duration,
    /// Each job's result so far, and its remaining tasks.
    jobs: VecDeque<(JobResult, vec::IntoIter<Task>)>,
}

impl InlineJobs {
    pub fn new(worker_count: usize) -> Self {
        let max_job_duration = match worker_count {
            1 => MAX_SINGLE_CORE_JOB_DURATION,
            _ => MAX_MULTI_CORE_JOB_DURATION,
        };
        Self { max_job_duration, jobs: VecDeque::new() }
    }

    /// Returns `job` if it is long, or may block.
    pub fn try_push_job(&mut self, job: Job) -> Result<(), Job> {
        if job.estimate_duration().is_none_or(|duration| duration > self.max_job_duration) {
            return Err(job);
        }
        let results = Vec::with_capacity(job.tasks.len());
        let result = JobResult { lane: job.lane, results, is_last: true };
        self.jobs.push_back((result, job.tasks.into_iter()));
        Ok(())
    }

    pub fn count_jobs(&self) -> usize {
        self.jobs.len()
    }

    /// Returns the result of the oldest job, if this slice finishes it.
    pub fn run_slice(&mut self) -> Option<JobResult> {
        let (start_time, (result, tasks)) = (Instant::now(), self.jobs.front_mut()?);
        while start_time.elapsed() < SLICE_DURATION || tasks.len() == 0 {
            let Some(task) = tasks.next() else { return self.jobs.pop_front().map(|job| job.0) };
            result.results.push(task.run());
        }
        None
    }
}

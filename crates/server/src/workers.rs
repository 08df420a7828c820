//! Runs the node's jobs. Each lane has its own threads, so no lane waits for another.
//!
//! Idle threads block without spinning, because on one core a spinning thread delays the others.

mod inline_jobs;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};
use std::{io, iter::Enumerate, thread, vec};

use mergeledger_node::{
    Job, JobResult, Lane, MAX_ARCHIVE_READ_JOB_COUNT, Task, TaskResult, TaskWork,
};

pub(crate) use self::inline_jobs::InlineJobs;
use crate::input::{Input, InputSender};
use crate::process::lower_thread_priority;

/// A query job wakes a further worker for each such duration of its estimated remaining work. Most of
/// its tasks take less time than a wake-up. See `journal/read-path.md`.
const QUERY_WORK_PER_WORKER: Duration = Duration::from_micros(500);

type JobQueues = Arc<[mpsc::Sender<Arc<SharedJob>>]>;

pub(crate) struct WorkerPool {
    lanes: BTreeMap<Lane, JobQueues>,
}

/// Workers take tasks one at a time.
struct SharedJob {
    lane: Lane,
    partial_result_bytes: usize,
    queues: JobQueues,
    progress: Mutex<JobProgress>,
}

struct JobProgress {
    unstarted_tasks: Enumerate<vec::IntoIter<Task>>,
    /// By task index.
    unsent_results: BTreeMap<usize, TaskResult>,
    unsent_message_bytes: usize,
    unfinished_count: usize,
    /// The job was sent to this many of its `queues`.
    worker_count: usize,
}

impl WorkerPool {
    pub fn start(worker_count: usize, inputs: &InputSender) -> io::Result<Self> {
        let mut lanes = BTreeMap::new();
        for lane in Lane::ALL {
            // The event loop, the log, Raft and the ID check keep niceness 0, so that they preempt long tasks. A
            // step of 5 divides the CPU share by 3, so no lane starves.
            let (thread_count, niceness) = match lane {
                Lane::Log | Lane::Sequencer | Lane::Head => (1, 0),
                // Its long tasks yield to the short rounds of the previous block.
                Lane::Demand => (worker_count, 7),
                Lane::IdCheck => (worker_count, 0),
                Lane::Compute | Lane::Query | Lane::Transfer => (worker_count, 5),
                // Snapshot transfers wait for the archive.
                Lane::Recovery => (worker_count.max(4), 5),
                // Their threads mostly wait for the network.
                Lane::Archive | Lane::ArchiveMaintenance => (4, 10),
                Lane::ArchiveRead => (MAX_ARCHIVE_READ_JOB_COUNT, 10),
                Lane::ColdIdCheck | Lane::HistoryQuery => (worker_count, 10),
                Lane::Background => (worker_count.div_ceil(2), 10),
            };
            // Any idle thread takes the next of several concurrent jobs.
            let (queue_count, queue_thread_count) =
                if lane == Lane::ArchiveRead { (1, thread_count) } else { (thread_count, 1) };
            let queues =
                (0..queue_count).map(|_| spawn_workers(lane, queue_thread_count, niceness, inputs));
            lanes.insert(lane, queues.collect::<io::Result<_>>()?);
        }
        Ok(Self { lanes })
    }

    pub fn get_worker_count(&self) -> usize {
        self.lanes[&Lane::Compute].len()
    }

    pub fn submit_job(&self, Job { lane, tasks, partial_result_bytes }: Job) {
        let task_count = tasks.len();
        assert!(task_count > 0, "a job of lane {lane:?} has no task");
        let progress = Mutex::new(JobProgress {
            unstarted_tasks: tasks.into_iter().enumerate(),
            unsent_results: BTreeMap::new(),
            unsent_message_bytes: 0,
            unfinished_count: task_count,
            worker_count: 0,
        });
        let queues = Arc::clone(&self.lanes[&lane]);
        let job = Arc::new(SharedJob { lane, partial_result_bytes, queues, progress });
        job.wake_workers(if job.is_query() { 1 } else { task_count });
    }
}

/// Returns the queue that the `thread_count` workers share.
fn spawn_workers(
    lane: Lane,
    thread_count: usize,
    niceness: i32,
    inputs: &InputSender,
) -> io::Result<mpsc::Sender<Arc<SharedJob>>> {
    let (sender, receiver) = mpsc::channel::<Arc<SharedJob>>();
    let receiver = Arc::new(Mutex::new(receiver));
    for _ in 0..thread_count {
        let (receiver, inputs) = (Arc::clone(&receiver), inputs.clone());
        thread::Builder::new().name(format!("{lane:?}").to_lowercase()).spawn(move || {
            lower_thread_priority(niceness);
            let receive_job = || receiver.lock().expect("no holder panics").recv().ok();
            std::iter::from_fn(receive_job).for_each(|job| job.run_tasks(&inputs));
        })?;
    }
    Ok(sender)
}

impl SharedJob {
    fn is_query(&self) -> bool {
        Lane::QUERIES.contains(&self.lane)
    }

    /// Raises the job's workers to `worker_count`, as far as the lane has them.
    fn wake_workers(self: &Arc<Self>, worker_count: usize) {
        let mut progress = self.lock_progress();
        let first_index = progress.worker_count;
        progress.worker_count = worker_count.max(first_index);
        drop(progress);
        for queue in self.queues.iter().take(worker_count).skip(first_index) {
            queue.send(Arc::clone(self)).expect("workers run while their queue has a sender");
        }
    }

    fn run_tasks(self: &Arc<Self>, inputs: &InputSender) {
        let start_time = Instant::now();
        for run_count in 1.. {
            let Some((index, task)) = self.lock_progress().unstarted_tasks.next() else { return };
            let result = task.run();
            let mut progress = self.lock_progress();
            if let TaskWork::Round { message_bytes, .. } = result.measure_work() {
                progress.unsent_message_bytes += message_bytes;
            }
            progress.unsent_results.insert(index, result);
            progress.unfinished_count -= 1;
            let is_last = progress.unfinished_count == 0;
            // Sending under the lock keeps the last result last.
            if is_last || progress.unsent_message_bytes > self.partial_result_bytes {
                progress.unsent_message_bytes = 0;
                let results = std::mem::take(&mut progress.unsent_results).into_values().collect();
                inputs.send_input(Input::JobResult(JobResult {
                    lane: self.lane,
                    results,
                    is_last,
                }));
            }
            let unstarted_count = progress.unstarted_tasks.len();
            drop(progress);
            if self.is_query() {
                let remaining_time = start_time.elapsed() / run_count * unstarted_count as u32;
                let extra_count = remaining_time.div_duration_f64(QUERY_WORK_PER_WORKER) as usize;
                self.wake_workers(unstarted_count.min(1 + extra_count));
            }
        }
    }

    fn lock_progress(&self) -> MutexGuard<'_, JobProgress> {
        self.progress.lock().expect("no thread panics while it holds the lock")
    }
}

//! Runs many seeds on several threads, and reports each panic with its seed.

use std::panic::{self, AssertUnwindSafe};
use std::sync::Mutex;
use std::thread;

use crate::{ProbeCounts, RunReport};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Failure {
    pub seed: u64,
    pub message: String,
}

#[derive(Debug, Default)]
pub struct SweepReport {
    pub passed_count: u64,
    /// Sorted by seed.
    pub failures: Vec<Failure>,
    /// Summed over the seeds that passed.
    pub probes: ProbeCounts,
}

/// Calls `run` for each of `seeds`, and starts no further seed after `max_failure_count` failures.
pub fn sweep_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: usize,
    max_failure_count: usize,
    run: impl Fn(u64) -> RunReport + Sync,
) -> SweepReport {
    let state = Mutex::new((seeds, SweepReport::default()));
    let lock_state = || state.lock().expect("no seed runs under the lock");
    let take_seed = || {
        let (seeds, report) = &mut *lock_state();
        seeds.next().filter(|_| report.failures.len() < max_failure_count)
    };
    thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let result = catch_failure(seed, &run);
                    lock_state().1.add_result(result);
                }
            });
        }
    });
    let mut report = std::mem::take(&mut lock_state().1);
    report.failures.sort();
    report
}

fn catch_failure(seed: u64, run: impl Fn(u64) -> RunReport) -> Result<RunReport, Failure> {
    panic::catch_unwind(AssertUnwindSafe(|| run(seed))).map_err(|payload| {
        // The report of a long sweep comes much later than the panic's message.
        eprintln!("that panic was in seed {seed}");
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let text = text.or_else(|| payload.downcast_ref::<&str>().copied());
        Failure { seed, message: text.unwrap_or("panic without a message").to_owned() }
    })
}

impl SweepReport {
    fn add_result(&mut self, result: Result<RunReport, Failure>) {
        match result {
            Ok(run) => {
                self.passed_count += 1;
                self.probes += &run.probes;
            }
            Err(failure) => self.failures.push(failure),
        }
    }
}

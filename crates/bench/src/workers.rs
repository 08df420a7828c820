//! This generator's threads. Each has its own runtime and one client, so they share no lock.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use mergeledger_client::{Client, ClientOptions, Profile};
use tokio::runtime::{Builder, Runtime};

use crate::driver::{ClientPosition, StepResult, drive_step};
use crate::ids::get_unix_time;
use crate::plan::StepPlan;
use crate::scenario::Scenario;
use crate::session::Session;
use crate::setup::{CONCURRENT_CHUNK_COUNT, create_wallets};
use crate::{BenchArguments, BenchError};

/// Bounds the effect of a wrong clock on the common start.
const MAX_START_DELAY: Duration = Duration::from_secs(2);
const MAX_SAMPLE_COUNT: usize = 2000;

pub struct WorkerPool {
    workers: Vec<Worker>,
    generator_count: usize,
}

struct Worker {
    runtime: BackgroundRuntime,
    session: Session,
    position: ClientPosition,
}

/// A runtime that can be dropped inside another one.
struct BackgroundRuntime(Option<Runtime>);

impl BackgroundRuntime {
    fn new() -> Result<Self, BenchError> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("generator")
            .enable_all()
            .build();
        Ok(Self(Some(runtime.map_err(BenchError::Thread)?)))
    }

    async fn run_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let runtime = self.0.as_ref().expect("only drop takes the runtime");
        runtime.spawn(task).await.expect("a generator task neither panics nor is aborted")
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

impl WorkerPool {
    /// Consecutive clients, over all generators, use consecutive rows.
    pub async fn start_workers(
        profile: &Profile,
        arguments: &BenchArguments,
        control: &Session,
    ) -> Result<Self, BenchError> {
        let row_count = usize::from(control.client.get_cached_config().row_count);
        let (thread_count, generator_count) =
            (arguments.choose_thread_count(row_count), arguments.generator_count.get());
        let start_worker = |thread_index| async move {
            let index = arguments.generator_index * thread_count + thread_index;
            let options = ClientOptions {
                preferred_row: Some((index % row_count) as u8),
                ..ClientOptions::default()
            };
            let (runtime, profile) = (BackgroundRuntime::new()?, profile.clone());
            let client =
                runtime.run_task(async move { Client::connect(&profile, options).await }).await?;
            let position = ClientPosition {
                index: index as u64,
                count: (generator_count * thread_count) as u64,
            };
            Ok::<_, BenchError>(Worker {
                runtime,
                session: Session { client, history: control.history.clone() },
                position,
            })
        };
        Ok(Self {
            workers: try_join_all((0..thread_count).map(start_worker)).await?,
            generator_count,
        })
    }

    pub fn get_thread_count(&self) -> usize {
        self.workers.len()
    }

    pub async fn create_wallets(&self, chunks: &[Range<u64>]) -> Result<(), BenchError> {
        let concurrency = CONCURRENT_CHUNK_COUNT.div_ceil(self.workers.len());
        let tasks = self.workers.iter().enumerate().map(|(index, worker)| {
            let chunks = chunks.iter().skip(index).step_by(self.workers.len()).cloned().collect();
            worker.runtime.run_task(create_wallets(worker.session.clone(), chunks, concurrency))
        });
        try_join_all(tasks).await.map(drop)
    }

    pub async fn run_step(
        &self,
        plan: &StepPlan,
        scenario: &Arc<Scenario>,
    ) -> Result<StepResult, BenchError> {
        let start_time =
            Instant::now() + plan.start_time.saturating_sub(get_unix_time()).min(MAX_START_DELAY);
        let tasks = self.workers.iter().map(|Worker { runtime, session, position }| {
            runtime.run_task(drive_step(
                session.clone(),
                plan.clone(),
                scenario.clone(),
                *position,
                start_time,
            ))
        });
        let mut merged = StepResult::default();
        try_join_all(tasks).await?.into_iter().for_each(|result| merged.merge_from(result));
        merged.tally.limit_samples(MAX_SAMPLE_COUNT.div_ceil(self.generator_count));
        Ok(merged)
    }
}

//! This generator's threads. Each has its own runtime and clients, so they share no lock.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{OptionFuture, try_join_all};
use mergeledger_client::Profile;

use crate::assignment::assign_clients;
use crate::driver::{StepResult, drive_step};
use crate::generator_group::GeneratorGroup;
use crate::greedy::GreedyCaller;
use crate::http::HttpTargets;
use crate::ids::get_unix_time;
use crate::outcome_totals::MAX_SAMPLE_COUNT;
use crate::plan::StepPlan;
use crate::runtime::BackgroundRuntime;
use crate::scenario::Scenario;
use crate::session::Session;
use crate::setup::{CONCURRENT_CHUNK_COUNT, create_wallets};
use crate::worker::Worker;
use crate::{BenchArguments, BenchError, national};

/// Bounds the effect of a wrong clock on the common start.
const MAX_START_DELAY: Duration = Duration::from_secs(2);

pub struct WorkerPool {
    workers: Vec<(BackgroundRuntime, Arc<Worker>)>,
    greedy_caller: Option<GreedyCaller>,
    generator_count: usize,
    /// Set only for `national`, whose HTTP callers exist beside the workers' clients.
    http_targets: Option<Arc<HttpTargets>>,
}

impl WorkerPool {
    pub async fn start_workers(
        profile: &Profile,
        arguments: &BenchArguments,
        control: &Session,
    ) -> Result<Self, BenchError> {
        let greedy_profile = arguments.greedy_profile.as_ref().map(Profile::load).transpose()?;
        let greedy_caller = greedy_profile
            .map(|profile| GreedyCaller::create(control, profile, arguments.greedy_batches.get()));
        let row_count = control.client.get_cached_config().row_count;
        let start_worker = |clients| async move {
            let (http, history) = (arguments.get_worker_http_options(), control.history.clone());
            let access = (profile.clone(), control.client.get_timeout());
            let connect = Worker::connect(access, http, clients, row_count, history);
            let runtime = BackgroundRuntime::new()?;
            let worker = runtime.run_task(connect).await?;
            Ok::<_, BenchError>((runtime, Arc::new(worker)))
        };
        let assignments = assign_clients(arguments, row_count.into());
        Ok(Self {
            workers: try_join_all(assignments.into_iter().map(start_worker)).await?,
            greedy_caller: OptionFuture::from(greedy_caller).await.transpose()?,
            generator_count: arguments.generator_count.get(),
            http_targets: (arguments.has_national_http_callers())
                .then(|| HttpTargets::new(&arguments.http, &profile.credentials).map(Arc::new))
                .transpose()?,
        })
    }

    pub fn get_thread_count(&self) -> usize {
        self.workers.len()
    }

    /// Returns the count over all generators.
    pub fn get_client_count(&self) -> u64 {
        self.workers[0].1.clients.total_count
    }

    pub async fn create_wallets(&self, chunks: &[Range<u64>]) -> Result<(), BenchError> {
        let concurrency = CONCURRENT_CHUNK_COUNT.div_ceil(self.workers.len());
        let tasks = self.workers.iter().enumerate().map(|(index, (runtime, worker))| {
            let chunks = chunks.iter().skip(index).step_by(self.workers.len()).cloned().collect();
            runtime.run_task(create_wallets(worker.session.clone(), chunks, concurrency))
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
        let tasks = self.workers.iter().map(|(runtime, worker)| {
            runtime.run_task(drive_step(worker.clone(), plan.clone(), scenario.clone(), start_time))
        });
        let greedy_caller = self.greedy_caller.as_ref();
        let greedy =
            greedy_caller.map(|caller| caller.run_step(start_time, plan.warmup + plan.duration));
        let (results, greedy) = tokio::join!(try_join_all(tasks), OptionFuture::from(greedy));
        let mut merged = self.merge_results(results?);
        merged.measurements.greedy = greedy.transpose()?;
        Ok(merged)
    }

    /// Starts at `plan.start_time`, or else when all generators have completed the set-up.
    pub async fn run_national_step(
        &self,
        plan: &StepPlan,
        group: &GeneratorGroup,
        announce_start: impl FnOnce(),
    ) -> Result<StepResult, BenchError> {
        let traffic_plan = national::create_traffic_plan(plan, self.get_client_count());
        let tasks = self.workers.iter().map(|(runtime, worker)| {
            runtime.run_task(national::create_wallets(worker.clone(), traffic_plan))
        });
        try_join_all(tasks).await?;
        group.wait_for_generators("wallets").await?;
        let tasks = self.workers.iter().map(|(runtime, worker)| {
            let targets = self.http_targets.clone();
            runtime.run_task(national::place_opening_holds(worker.clone(), traffic_plan, targets))
        });
        let callers = try_join_all(tasks).await?;
        group.wait_for_generators("holds").await?;
        let start_time = Instant::now() + plan.start_time.saturating_sub(get_unix_time());
        tokio::time::sleep_until(start_time.into()).await;
        announce_start();
        let tasks = self.workers.iter().zip(callers).map(|((runtime, _), callers)| {
            runtime.run_task(national::drive_callers(callers, start_time, plan.warmup))
        });
        Ok(self.merge_results(try_join_all(tasks).await?))
    }

    fn merge_results(&self, results: Vec<StepResult>) -> StepResult {
        let mut merged = StepResult::default();
        results.into_iter().for_each(|result| merged.merge_from(result));
        merged.totals.limit_samples(MAX_SAMPLE_COUNT.div_ceil(self.generator_count));
        merged
    }
}

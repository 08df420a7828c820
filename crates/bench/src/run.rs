//! The phases of a run: set-up, opening scan, steps, and verification.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, mem};

use mergeledger_checker::HistoryWriter;
use mergeledger_client::{Client, ClientOptions, Profile};
use mergeledger_types::BlockNumber;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::accounts::{ASSET, ASSET_CODE, INDEX_COUNT, MAX_WALLET_COUNT};
use crate::driver::StepResult;
use crate::generator_group::GeneratorGroup;
use crate::ids::get_unix_time;
use crate::national::{self, ConsumedFeed, FeedConsumer, ReplayResult};
use crate::outcome_totals::{OutcomeTotals, ViolationList};
use crate::plan::{Load, StepPlan};
use crate::scenario::{PAYROLL_PAYMENT_COUNT, Scenario};
use crate::serial_ledger::compute_serial_share;
use crate::session::Session;
use crate::setup::{create_hot_accounts, find_missing_chunks, register_asset};
use crate::verification::{
    LedgerDigest, ScanPurpose, check_audit, check_hot_accounts, check_payroll, check_samples,
    fetch_cap_windows, scan_ledger,
};
use crate::worker::connect_client;
use crate::worker_pool::WorkerPool;
use crate::{BenchArguments, BenchError, BenchReport, Rate, StepReport, Workload};

/// Sizes the limits of a closed loop, so that none binds.
const UNREACHABLE_RATE: u64 = 1_000_000_000;
const CALIBRATION_DURATION: Duration = Duration::from_secs(2);
/// A payroll burst that straddles a cut is repeated, up to this many attempts in all.
const PAYROLL_ATTEMPT_COUNT: usize = 5;
/// Time for the followers to receive a step.
const START_DELAY: Duration = Duration::from_secs(1);

/// Creates the accounts if needed, runs each step, and verifies the ledger. Every client has the
/// timeout of `options`.
pub async fn run_bench(
    profile: &Profile,
    options: ClientOptions,
    arguments: &BenchArguments,
) -> Result<BenchReport, BenchError> {
    arguments.validate()?;
    let history =
        arguments.history.as_deref().map(HistoryWriter::create).transpose()?.map(Arc::new);
    let control = Session { client: Client::connect(profile, options).await?, history };
    register_asset(&control, ASSET, ASSET_CODE).await?;
    let workers = WorkerPool::start_workers(profile, arguments, &control).await?;
    let seed = arguments.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let run = Run { arguments, profile, control, workers, seed, start_time: Instant::now() };
    if arguments.workload.name != Workload::National {
        run.create_wallets().await?;
    }
    let (steps, violations) = if arguments.generator_index == 0 {
        run.lead_steps().await?
    } else {
        run.follow_steps().await?
    };
    run.control.history.as_deref().map(HistoryWriter::finish_recording).transpose()?;
    run.control.client.close().await;
    run.create_report(steps, violations)
}

struct Run<'a> {
    arguments: &'a BenchArguments,
    profile: &'a Profile,
    control: Session,
    workers: WorkerPool,
    seed: u64,
    start_time: Instant,
}

/// The state that generator 0 carries from step to step.
struct Leader<'a> {
    run: &'a Run<'a>,
    group: GeneratorGroup,
    random: SmallRng,
    checksum_seed: u64,
    step_count: usize,
    expected: LedgerDigest,
    /// The closing scan, if the generators have divided it among them.
    scanned: Option<LedgerDigest>,
    /// Of all steps so far, without the flows, which are checked per step.
    totals: OutcomeTotals,
}

impl Run<'_> {
    fn print_progress(&self, message: fmt::Arguments<'_>) {
        if !self.arguments.quiet {
            eprintln!("[{:6.1} s] {message}", self.start_time.elapsed().as_secs_f64());
        }
    }

    /// `scripts/benchmark-local.sh` measures the nodes from this line to that of each step.
    fn print_start(&self) {
        let name = self.arguments.workload.name;
        self.print_progress(format_args!("running {name} with seed {}", self.seed));
    }

    async fn create_wallets(&self) -> Result<(), BenchError> {
        let BenchArguments { workload, generator_index, generator_count, .. } = self.arguments;
        let chunks = find_missing_chunks(
            &self.control,
            workload.accounts,
            *generator_index,
            generator_count.get(),
        )
        .await?;
        let wallet_count: u64 = chunks.iter().map(|chunk| chunk.end - chunk.start).sum();
        if wallet_count > 0 {
            self.print_progress(format_args!("creating and funding {wallet_count} wallets"));
        }
        self.workers.create_wallets(&chunks).await
    }

    async fn lead_steps(&self) -> Result<(Vec<StepReport>, ViolationList), BenchError> {
        let BenchArguments { workload, generator_count, rate, .. } = self.arguments;
        let group =
            GeneratorGroup::open_run(self.control.clone(), generator_count.get(), *workload)
                .await?;
        let mut random = SmallRng::seed_from_u64(self.seed);
        let checksum_seed = random.random();
        self.print_progress(format_args!("scanning the opening balances"));
        let expected = scan_ledger(&self.control, checksum_seed, ScanPurpose::Opening).await?;
        let mut leader = Leader {
            run: self,
            group,
            random,
            checksum_seed,
            step_count: 0,
            expected,
            scanned: None,
            totals: OutcomeTotals::default(),
        };
        if workload.name != Workload::National {
            self.print_start();
        }
        let mut steps = Vec::new();
        match (workload.name, rate[0]) {
            (Workload::Payroll, _) => steps.push(leader.run_payroll().await?),
            (Workload::National, Rate::PerSecond(rate)) => {
                steps.push(leader.run_national(rate).await?)
            }
            _ => {
                for rate in rate {
                    steps.push(leader.run_rate(*rate).await?);
                }
            }
        }
        Ok((steps, leader.verify_ledger().await?))
    }

    async fn follow_steps(&self) -> Result<(Vec<StepReport>, ViolationList), BenchError> {
        let BenchArguments { workload, generator_index, generator_count, .. } = self.arguments;
        self.print_progress(format_args!("waiting for generator 0"));
        let group = GeneratorGroup::join_run(
            self.control.clone(),
            generator_count.get(),
            *generator_index,
            *workload,
        )
        .await?;
        let (mut steps, mut violations) = (Vec::new(), ViolationList::default());
        while let Some(plan) = group.wait_for_step(steps.len()).await? {
            let result = if workload.name == Workload::National {
                self.run_national_step(&plan, &group).await?.0
            } else {
                let result = self.workers.run_step(&plan, &Arc::new(Scenario::new(&plan))).await?;
                gather_results(&group, steps.len(), result).await?
            };
            steps.push(StepReport::new(&plan, &result.measurements));
            violations.merge_from(result.totals.violations);
        }
        Ok((steps, violations))
    }

    /// The leader's results cover all generators.
    async fn run_national_step(
        &self,
        plan: &StepPlan,
        group: &GeneratorGroup,
    ) -> Result<(StepResult, StepReport, ReplayResult), BenchError> {
        let BenchArguments { generator_index, generator_count, .. } = *self.arguments;
        let client = &self.control.client;
        let partition = client
            .get_partition(generator_index as u16, generator_count.get() as u16)
            .map_err(|error| BenchError::Usage(format!("--generator-count: {error}")))?;
        let (profile, timeout) = (self.profile.clone(), client.get_timeout());
        let connect = async move { Ok(connect_client(&profile, timeout, 0).await?) };
        let consumer = FeedConsumer::start(connect, plan, partition).await?;
        let result = self.workers.run_national_step(plan, group, || self.print_start()).await?;
        let result = gather_results(group, 0, result).await?;

        let consumed @ ConsumedFeed { max_lag: lag, .. } = consumer.finish_reading().await?;
        let mut report = StepReport::new(plan, &result.measurements);
        let other_lags = group.gather_values("feed-lag", &lag).await?;
        report.set_feed_lag(other_lags.into_iter().fold(lag, Duration::max));
        self.print_progress(format_args!("{report}"));
        // A follower's replay must not begin before the other generators' last commits.
        group.wait_for_generators("replay-start").await?;
        let mut replay = national::verify_partition(client, plan, partition, consumed).await?;
        let other_replays = group.gather_values("replay", &replay).await?;
        other_replays.into_iter().for_each(|other| replay.merge_from(other));
        Ok((result, report, replay))
    }

    fn create_report(
        &self,
        steps: Vec<StepReport>,
        violations: ViolationList,
    ) -> Result<BenchReport, BenchError> {
        let best_step =
            steps.iter().max_by_key(|step| (step.is_sustained, step.committed_per_second as u64));
        let no_step = || {
            BenchError::Coordination("generator 0 ended the run before its first step".to_owned())
        };
        Ok(BenchReport {
            workload: self.arguments.workload.name,
            accounts: self.arguments.workload.accounts,
            seed: self.seed,
            client_count: self.workers.get_client_count(),
            thread_count: self.workers.get_thread_count(),
            generator_count: self.arguments.generator_count.get(),
            is_verified: self.arguments.generator_index == 0,
            violations: violations.count,
            violation_messages: violations.first_messages,
            summary: best_step.ok_or_else(no_step)?.clone(),
            steps: if steps.len() > 1 { steps } else { Vec::new() },
        })
    }
}

/// Ends a step. The leader gets the sum of all generators' results, and a follower its own.
async fn gather_results(
    group: &GeneratorGroup,
    step_index: usize,
    mut result: StepResult,
) -> Result<StepResult, BenchError> {
    let others = group.gather_values(&format!("result/{step_index}"), &result).await?;
    others.into_iter().for_each(|other| result.merge_from(other));
    Ok(result)
}

impl Leader<'_> {
    async fn run_rate(&mut self, rate: Rate) -> Result<StepReport, BenchError> {
        let mut plan = match rate {
            Rate::PerSecond(rate) => self.create_plan(Load::OpenLoop { rate }, rate),
            Rate::Max => self.create_plan(Load::ClosedLoop, UNREACHABLE_RATE),
        };
        if rate == Rate::Max && matches!(plan.workload.name, Workload::Contended | Workload::Pools)
        {
            // The limits are relative to the demand, which a closed loop must first measure.
            self.run.print_progress(format_args!("calibrating the limits"));
            let calibration = self.create_plan(Load::ClosedLoop, UNREACHABLE_RATE);
            let calibration = StepPlan {
                warmup: CALIBRATION_DURATION,
                duration: CALIBRATION_DURATION,
                ..calibration
            };
            plan.nominal_rate =
                self.run_step(calibration).await?.submitted / CALIBRATION_DURATION.as_secs();
        }
        self.run_step(plan).await
    }

    async fn run_payroll(&mut self) -> Result<StepReport, BenchError> {
        let mut remaining_count = PAYROLL_ATTEMPT_COUNT;
        loop {
            let plan = self.create_plan(Load::Burst { payment_count: PAYROLL_PAYMENT_COUNT }, 0);
            let report = self.run_step(plan).await?;
            remaining_count -= 1;
            if report.block_count == 1 || remaining_count == 0 {
                return Ok(report);
            }
        }
    }

    async fn run_national(&mut self, rate: u64) -> Result<StepReport, BenchError> {
        let Run { control, workers, .. } = self.run;
        let mut plan = self.create_plan(Load::OpenLoop { rate }, rate);
        let get_traffic_plan =
            |plan: &_| national::create_traffic_plan(plan, workers.get_client_count());
        plan.opening_block = control.get_newest_block();
        let setup_time = national::create_unlimited_accounts(
            control,
            get_traffic_plan(&plan),
            plan.block_interval,
        )
        .await?;
        self.run
            .print_progress(format_args!("creating wallets and holds for about {setup_time:.0?}"));
        plan.start_time = get_unix_time() + setup_time;
        self.group.publish_step(self.step_count, Some(&plan)).await?;
        let (result, mut report, mut replay) =
            self.run.run_national_step(&plan, &self.group).await?;
        self.step_count += 1;
        replay.compare_with_replies(result.totals.outcomes);
        self.expected.merge_from(replay.replayed);
        self.scanned = Some(replay.scanned);
        self.totals.merge_from(result.totals);
        self.totals.violations.merge_from(replay.violations);
        let traffic_plan = get_traffic_plan(&plan);
        let share =
            tokio::task::spawn_blocking(move || national::compute_serial_share(traffic_plan));
        report.serial_committed_share =
            Some(share.await.expect("the serial ledger does not panic"));
        Ok(report)
    }

    fn create_plan(&mut self, load: Load, nominal_rate: u64) -> StepPlan {
        let BenchArguments { workload, warmup, duration, .. } = *self.run.arguments;
        StepPlan {
            workload,
            load,
            warmup,
            duration,
            block_interval: self.run.control.client.get_cached_config().block_interval,
            nominal_rate,
            // Not seeded, because a rerun with the same seed also needs new accounts.
            first_hot_index: rand::random_range(
                MAX_WALLET_COUNT..INDEX_COUNT - u64::from(u16::MAX),
            ),
            traffic_seed: self.random.random(),
            checksum_seed: self.checksum_seed,
            opening_block: BlockNumber::default(),
            start_time: Duration::ZERO,
        }
    }

    async fn run_step(&mut self, mut plan: StepPlan) -> Result<StepReport, BenchError> {
        let Run { arguments, control, workers, .. } = self.run;
        let scenario = Arc::new(Scenario::new(&plan));
        plan.opening_block =
            create_hot_accounts(control, &plan, &scenario, &mut self.expected).await?;
        if arguments.generator_count.get() > 1 {
            plan.start_time = get_unix_time() + START_DELAY + plan.block_interval;
        }
        self.group.publish_step(self.step_count, Some(&plan)).await?;
        let result = workers.run_step(&plan, &scenario).await?;
        let mut result = gather_results(&self.group, self.step_count, result).await?;
        self.step_count += 1;

        let windows = fetch_cap_windows(control, &mut result.totals).await?;
        check_hot_accounts(&plan, &scenario, &windows, &mut result.totals);
        if plan.workload.name == Workload::Payroll {
            check_payroll(
                plan.workload.payroll_cap,
                &result.measurements,
                &mut result.totals.violations,
            );
        }
        result.totals.flows.clear();
        self.totals.merge_from(result.totals);
        let mut report = StepReport::new(&plan, &result.measurements);
        if plan.workload.name == Workload::Pools {
            let payment_count = report.submitted;
            let compute = move || compute_serial_share(&plan, scenario, payment_count);
            let share = tokio::task::spawn_blocking(compute).await;
            report.serial_committed_share = Some(share.expect("the serial ledger does not panic"));
        }
        self.run.print_progress(format_args!("{report}"));
        Ok(report)
    }

    async fn verify_ledger(mut self) -> Result<ViolationList, BenchError> {
        let control = &self.run.control;
        self.group.publish_step(self.step_count, None).await?;
        self.run.print_progress(format_args!("verifying"));
        let actual = match self.scanned.take() {
            Some(scanned) => scanned,
            None => scan_ledger(control, self.checksum_seed, ScanPurpose::Closing).await?,
        };
        self.expected.balances.merge_from(self.totals.balance_change);
        let mut violations = mem::take(&mut self.expected).compare_with_scan(actual);
        violations.merge_from(self.totals.violations);
        check_samples(control, &self.totals.samples, &mut violations).await?;
        check_audit(control, &mut violations).await?;
        self.run.print_progress(format_args!("{} violations", violations.count));
        Ok(violations)
    }
}

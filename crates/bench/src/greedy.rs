//! A second caller that sends the most expensive batches without pause, beside a step.
//!
//! It has its own asset and accounts, so it does not affect the verification of the step.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use mergeledger_client::{Client, ClientOptions, Profile};
use mergeledger_types::{
    AccountId, AssetId, Body, Leg, Limits, MAX_LEG_COUNT, OperationTable, Outcome,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::BenchError;
use crate::ids::IdGenerator;
use crate::report::compute_ratio;
use crate::runtime::BackgroundRuntime;
use crate::session::{Session, convert_result};
use crate::setup::{commit_bodies, register_asset};

const ASSET: AssetId = AssetId(9998);
const ASSET_CODE: &str = "GREEDY";
/// Above the 12-digit numbers of the workloads.
const FIRST_ACCOUNT_NUMBER: u64 = 9_998_000_000_000;
const ACCOUNT_COUNT: u64 = 100_000;
/// The largest batch that the HTTP API accepts.
const BATCH_PAYMENT_COUNT: usize = 100_000;

/// Of the batches that began between the start of a step's warm-up and the step's end.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GreedyReport {
    pub submitted: u64,
    pub committed: u64,
    /// Omits the results that arrived after the step.
    pub committed_per_second: f64,
    pub sends_per_payment: f64,
}

pub struct GreedyCaller {
    runtime: BackgroundRuntime,
    profile: Profile,
    timeout: Duration,
    batch_count: usize,
}

impl GreedyCaller {
    /// Creates the accounts through `control`, so `profile` needs only the `pay` role.
    pub async fn create(
        control: &Session,
        profile: Profile,
        batch_count: usize,
    ) -> Result<Self, BenchError> {
        register_asset(control, ASSET, ASSET_CODE).await?;
        let limits = Limits { floor: -(1 << 56), ..Limits::default() };
        let create_body = |index| Body::CreateAccount {
            account: get_account_id(index),
            asset: ASSET,
            limits,
            reference: 0,
        };
        commit_bodies(control, (0..ACCOUNT_COUNT).map(create_body)).await?;
        let timeout = control.client.get_timeout();
        Ok(Self { runtime: BackgroundRuntime::new()?, profile, timeout, batch_count })
    }

    pub async fn run_step(
        &self,
        start_time: Instant,
        duration: Duration,
    ) -> Result<GreedyReport, BenchError> {
        let (profile, timeout, batch_count) =
            (self.profile.clone(), self.timeout, self.batch_count);
        let task = async move {
            let max_pending_count = usize::MAX;
            let options = ClientOptions { timeout, max_pending_count, ..ClientOptions::default() };
            let client = Client::connect(&profile, options).await?;
            tokio::time::sleep_until(start_time.into()).await;
            let send_all = |_| send_batches(client.clone(), start_time + duration);
            let (mut report, mut in_step_count) = (GreedyReport::default(), 0);
            for result in JoinSet::from_iter((0..batch_count).map(send_all)).join_all().await {
                let counts = result?;
                report.submitted += counts.submitted_count;
                report.committed += counts.in_step_commit_count + counts.late_commit_count;
                in_step_count += counts.in_step_commit_count;
            }
            let statistics = client.get_statistics();
            let first_count = statistics.sent_operation_count - statistics.resent_operation_count;
            Ok(GreedyReport {
                committed_per_second: (in_step_count as f64 / duration.as_secs_f64()).round(),
                sends_per_payment: compute_ratio(statistics.sent_operation_count, first_count),
                ..report
            })
        };
        self.runtime.run_task(task).await
    }
}

#[derive(Default)]
struct PaymentCounts {
    submitted_count: u64,
    in_step_commit_count: u64,
    late_commit_count: u64,
}

/// Sends one batch after the other, and at least one. The last is awaited after `end_time`.
async fn send_batches(client: Client, end_time: Instant) -> Result<PaymentCounts, BenchError> {
    let mut counts = PaymentCounts::default();
    while counts.submitted_count == 0 || Instant::now() < end_time {
        let mut stream = client.submit_streaming(generate_batch());
        counts.submitted_count += BATCH_PAYMENT_COUNT as u64;
        while let Some(results) = stream.next_results().await {
            let commit_count = match Instant::now() < end_time {
                true => &mut counts.in_step_commit_count,
                false => &mut counts.late_commit_count,
            };
            for (_, result) in &results {
                let outcome = convert_result(result)?;
                *commit_count += u64::from(matches!(outcome, Some(Outcome::Committed { .. })));
            }
        }
    }
    Ok(counts)
}

fn generate_batch() -> OperationTable {
    let (mut ids, mut random) = (IdGenerator::default(), SmallRng::from_os_rng());
    let mut operations = OperationTable::default();
    operations.reserve_rows(BATCH_PAYMENT_COUNT);
    operations.reserve_legs(BATCH_PAYMENT_COUNT * MAX_LEG_COUNT);
    for _ in 0..BATCH_PAYMENT_COUNT {
        let Ok(()) = operations.try_push_transfer(
            ids.generate_id(),
            Default::default(),
            MAX_LEG_COUNT,
            |_| {
                let payer = random.random_range(0..ACCOUNT_COUNT);
                let payee = (payer + random.random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT;
                let (from, to) = (get_account_id(payer), get_account_id(payee));
                Ok::<_, Infallible>(Leg { from, to, amount: 1, asset: ASSET })
            },
        );
    }
    operations
}

fn get_account_id(index: u64) -> AccountId {
    AccountId(FIRST_ACCOUNT_NUMBER + index)
}

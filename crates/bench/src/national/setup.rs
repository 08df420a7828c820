//! Creates a step's accounts and opening holds.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use mergeledger_national::{Plan, Population};
use mergeledger_types::{Body, Operation, OperationTable};

use super::Caller;
use super::http_caller::HttpCaller;
use super::operations::{convert_account, convert_write};
use crate::BenchError;
use crate::assignment::ClientRange;
use crate::http::{CONCURRENT_CONNECT_COUNT, HttpTargets};
use crate::ids::IdGenerator;
use crate::session::Session;
use crate::worker::Worker;

/// Over all generators. Each generator has at least one.
const HTTP_CALLER_COUNT: u64 = 500;
const CHUNK_OPERATION_COUNT: usize = 1 << 14;
/// Over all threads, to keep about a million operations in flight.
const CONCURRENT_CHUNK_COUNT: f64 = 64.0;
/// An opening hold has a random key, so it takes longer than an account's creation.
const HOLD_COST_FACTOR: f64 = 3.0;
/// The remaining set-up's waits for blocks and for other generators.
const SETUP_BLOCK_COUNT: u32 = 10;

/// Creates the system accounts and the merchants, which do not depend on `plan.start_time`. From
/// their time, it estimates that of the remaining set-up, because a wallet's midnight must fall
/// within the run.
pub async fn create_unlimited_accounts(
    session: &Session,
    plan: Plan,
    block_interval: Duration,
) -> Result<Duration, BenchError> {
    let (population, start_time) = (Population::new(plan), Instant::now());
    let account_count = population.get_first_wallet_index();
    create_accounts(session, population, 0..account_count, 1.0).await?;
    let busy_time = start_time.elapsed().saturating_sub(2 * block_interval);
    let hold_cost = plan.estimate_opening_hold_count() * HOLD_COST_FACTOR;
    let remaining_cost = (plan.account_count - account_count) as f64 + hold_cost;
    Ok(busy_time.mul_f64(remaining_cost / account_count as f64)
        + SETUP_BLOCK_COUNT * block_interval)
}

/// Creates the share of the wallets that belongs to the clients of `worker`.
pub async fn create_wallets(worker: Arc<Worker>, plan: Plan) -> Result<(), BenchError> {
    let population = Population::new(plan);
    let indices =
        worker.clients.get_subrange(population.get_first_wallet_index()..plan.account_count);
    create_accounts(&worker.session, population, indices, worker.clients.get_fraction()).await
}

async fn create_accounts(
    session: &Session,
    population: Population,
    indices: Range<u64>,
    concurrency_fraction: f64,
) -> Result<(), BenchError> {
    let end_index = indices.end;
    let create_chunk = |first_index: u64| async move {
        let mut ids = IdGenerator::default();
        let operations: OperationTable = (first_index..end_index)
            .take(CHUNK_OPERATION_COUNT)
            .map(|index| Body::OpenAccount(convert_account(population.get_account(index))))
            .map(|body| Operation { id: ids.generate_id(), body })
            .collect();
        let outcomes = session.decide_operations(&operations).await?;
        match outcomes.iter().find_map(|outcome| outcome.get_refusal()) {
            None => Ok(()),
            Some(refusal) => Err(BenchError::UnexpectedResult(format!(
                "{refusal:?} during the set-up; each run of national on one ledger needs a new --seed"
            ))),
        }
    };
    stream::iter(indices.step_by(CHUNK_OPERATION_COUNT))
        .map(create_chunk)
        .buffer_unordered((CONCURRENT_CHUNK_COUNT * concurrency_fraction).ceil() as usize)
        .try_collect()
        .await
}

/// Returns the callers of `worker`, each with the settlements of its opening holds scheduled.
pub async fn place_opening_holds(
    worker: Arc<Worker>,
    plan: Plan,
    http_targets: Option<Arc<HttpTargets>>,
) -> Result<Vec<Caller>, BenchError> {
    let concurrency = (CONCURRENT_CHUNK_COUNT / plan.generator_count as f64).ceil() as usize;
    let prepare_caller = async |(index, caller): (u64, &crate::caller::Caller)| {
        let crate::caller::Caller::Native(client) = caller else {
            unreachable!("the workers of national have only Rust clients")
        };
        let session = Session { client: client.clone(), history: None };
        let mut http_callers = Vec::new();
        if let Some(targets) = &http_targets {
            let generator = ClientRange { indices: index..index + 1, ..worker.clients };
            let indices = generator.get_subrange(0..HTTP_CALLER_COUNT.max(plan.generator_count));
            let block = worker.session.get_newest_block();
            let connect = |index| HttpCaller::connect(targets.clone(), index as usize, block);
            let connections = stream::iter(indices).map(connect);
            http_callers = connections.buffered(CONCURRENT_CONNECT_COUNT).try_collect().await?;
        }
        let mut caller = Caller::new(plan, index, session.clone(), http_callers);
        let holds = caller.generator.create_opening_holds();
        let chunk_starts = (0..holds.len()).step_by(CHUNK_OPERATION_COUNT);
        let place_chunk = |first_index: usize| {
            let (session, holds) = (&session, &holds[first_index..]);
            async move {
                let holds = &holds[..holds.len().min(CHUNK_OPERATION_COUNT)];
                let operations: OperationTable = holds.iter().map(convert_write).collect();
                let outcomes = session.decide_operations(&operations).await?;
                Ok::<_, BenchError>((first_index, operations, outcomes))
            }
        };
        let mut chunks = stream::iter(chunk_starts).map(place_chunk).buffer_unordered(concurrency);
        while let Some((first_index, operations, outcomes)) = chunks.try_next().await? {
            let ids = operations.get_rows().iter().map(|row| row.id);
            for ((hold, id), outcome) in holds[first_index..].iter().zip(ids).zip(outcomes) {
                caller.record_outcome(Duration::ZERO, hold, id, outcome);
            }
        }
        drop(chunks);
        Ok(caller)
    };
    let callers = worker.clients.indices.clone().zip(&worker.callers);
    futures_util::future::try_join_all(callers.map(prepare_caller)).await
}

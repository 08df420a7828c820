//! Measures the executor alone, on one row of shards with an in-memory exchange.
//!
//! `cargo run --release -p mergeledger-executor --example execution_benchmark -- --workload peak`

mod national;
mod worker;
mod workload;

use std::sync::Barrier;
use std::time::Duration;

use clap::Parser;
use mergeledger_executor::{HashSeed, MAX_AGE, Outbox, ShardLedger};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::*;
use rand::{SeedableRng, rngs::StdRng};

use crate::worker::{Exchange, PHASE_COUNT, Sample, Worker, measure_call};
use crate::workload::{Workload, WorkloadName, generate_id, get_account_id};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SETUP_OPERATIONS_PER_SHARD: u64 = 8000;

#[derive(Clone, Copy, Debug, Parser)]
struct Arguments {
    #[arg(long, value_enum, default_value = "peak")]
    workload: WorkloadName,
    #[arg(long, default_value_t = 40_000_000, value_parser = clap::value_parser!(u64).range(302..))]
    accounts: u64,
    #[arg(long, default_value_t = 120)]
    shards: u16,
    /// Each thread stands for one core and runs an equal share of the shards.
    #[arg(long, default_value_t = 5)]
    threads: u16,
    /// Per shard and block.
    #[arg(long, default_value_t = 5000)]
    payments: usize,
    #[arg(long, default_value_t = 40)]
    blocks: usize,
    #[arg(long, default_value_t = RulesVersion::LATEST.0)]
    rules_version: u16,
    /// The caps and refills of the contended workloads, as a fraction of the expected demand.
    #[arg(long, default_value_t = 0.9)]
    cap_ratio: f64,
    /// A pool's debits per block, as a multiple of its funds.
    #[arg(long, default_value_t = 10.0)]
    turnover: f64,
    /// Gives every wallet this many of: daily debit, daily credit, monthly debit, monthly credit cap.
    #[arg(long, default_value_t = 0)]
    period_caps: usize,
    /// Gives every wallet a daily debit count and a ceiling.
    #[arg(long)]
    wallet_limits: bool,
    /// The blocks before the measured ones. `national` has all its settlements after 50.
    #[arg(long, default_value_t = 0)]
    warmup_blocks: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Default)]
struct Samples {
    creations: Vec<Sample>,
    mints: Vec<Sample>,
    payments: Vec<Sample>,
    /// Empty blocks, which decide the payments that are still deferred.
    drain: Vec<Sample>,
}

fn main() {
    let arguments = Arguments::parse();
    assert!(
        (1..=arguments.shards).contains(&arguments.threads),
        "--threads must be between 1 and --shards"
    );
    let workload = Workload::new(arguments);
    let exchange = Exchange {
        outboxes: vec![Outbox::default(); arguments.shards.into()].into(),
        barrier: Barrier::new(arguments.threads.into()),
    };
    let (mut samples, mut ledgers) = (Samples::default(), Vec::new());
    std::thread::scope(|scope| {
        let (workload, exchange) = (&workload, &exchange);
        let spawn_worker =
            |thread| scope.spawn(move || run_worker(arguments, workload, exchange, thread));
        for thread in (0..arguments.threads).map(spawn_worker).collect::<Vec<_>>() {
            let (worker_samples, worker_ledgers) = thread.join().expect("no worker panics");
            samples.creations.extend(worker_samples.creations);
            samples.mints.extend(worker_samples.mints);
            samples.payments.extend(worker_samples.payments);
            samples.drain.extend(worker_samples.drain);
            ledgers.extend(worker_ledgers);
        }
    });
    println!("{arguments:?}");
    print_costs(&samples);
    print_skew(&samples.payments, arguments.blocks);
    print_outcomes(&samples);
    print_queries(&mut ledgers, &workload, ShardCount(arguments.shards));
}

fn run_worker(
    arguments: Arguments,
    workload: &Workload,
    exchange: &Exchange,
    thread: u16,
) -> (Samples, Vec<(ShardId, ShardLedger)>) {
    let shard_count = ShardCount(arguments.shards);
    let get_thread = |shard: &ShardId| {
        shard.to_index() * usize::from(arguments.threads) / shard_count.to_usize()
    };
    let shards = shard_count.iter_shards().filter(|shard| get_thread(shard) == usize::from(thread));
    let ledgers = shards
        .map(|shard| (shard, ShardLedger::new(shard, shard_count, HashSeed(rand::random()))))
        .collect();
    let mut worker =
        Worker { ledgers, exchange, rules_version: RulesVersion(arguments.rules_version) };
    let mut rng = StdRng::seed_from_u64(arguments.seed << 16 | u64::from(thread));

    let [creations, mints] =
        [Workload::build_creation, Workload::build_opening_mint].map(|build_body| {
            let block_size = SETUP_OPERATIONS_PER_SHARD * u64::from(arguments.shards);
            let execute_setup_block = |first_number: u64| {
                worker.execute_block(|shard, block| {
                    let numbers = first_number + u64::from(shard.0)
                        ..arguments.accounts.min(first_number + block_size);
                    let build_operation = |number| Operation {
                        id: generate_id(block, &mut rng),
                        body: build_body(workload, number),
                    };
                    numbers.step_by(arguments.shards.into()).map(build_operation).collect()
                })
            };
            (0..arguments.accounts).step_by(block_size as usize).map(execute_setup_block).collect()
        });
    let mut payments: Vec<_> = (0..arguments.warmup_blocks + arguments.blocks)
        .map(|_| {
            worker.execute_block(|shard, block| workload.generate_block(shard.0, block, &mut rng))
        })
        .collect();
    payments.drain(..arguments.warmup_blocks);
    let drain =
        (0..MAX_AGE).map(|_| worker.execute_block(|_, _| OperationTable::default())).collect();
    (Samples { creations, mints, payments, drain }, worker.ledgers)
}

fn sum_samples<'a>(
    samples: impl IntoIterator<Item = &'a Sample>,
    get_value: impl Fn(&Sample) -> usize,
) -> f64 {
    samples.into_iter().map(get_value).sum::<usize>() as f64
}

fn sum_nanoseconds(sample: &Sample) -> usize {
    (sample.durations.iter().sum::<Duration>() + sample.inbox_duration).as_nanos() as usize
}

/// The median resists the noise of a shared machine.
fn compute_median(samples: &[Sample], get_value: impl Fn(&Sample) -> f64) -> f64 {
    let mut values: Vec<_> = samples.iter().map(get_value).collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(f64::NAN)
}

/// Lists the value of each phase that some block reached.
fn format_phases(samples: &[Sample], get_value: impl Fn(usize) -> f64) -> String {
    let phases = (0..PHASE_COUNT)
        .filter(|&phase| samples.iter().any(|sample| !sample.durations[phase].is_zero()));
    format!("{:.1?}", Vec::from_iter(phases.map(get_value)))
}

fn print_costs(samples: &Samples) {
    let payments = &samples.payments[..];
    let compute_mean = |samples: &[Sample], get_value: &dyn Fn(&Sample) -> usize| {
        sum_samples(samples, get_value) / sum_samples(samples, |sample| sample.operation_count)
    };
    let compute_cost = |get_nanoseconds: &dyn Fn(&Sample) -> usize| {
        compute_median(payments, |sample| {
            get_nanoseconds(sample) as f64 / sample.operation_count as f64
        })
    };
    println!(
        "ns per payment: median {:.1}, mean {:.1}; inboxes {:.1}, steps and commit {}",
        compute_cost(&sum_nanoseconds),
        compute_mean(payments, &sum_nanoseconds),
        compute_cost(&|sample| sample.inbox_duration.as_nanos() as usize),
        format_phases(payments, |phase| {
            compute_cost(&|sample| sample.durations[phase].as_nanos() as usize)
        }),
    );
    println!(
        "bytes per payment: {:.2} in {:.3} messages, effects {:.2}; steps {}",
        compute_mean(payments, &|sample| sample.message_bytes.iter().sum()),
        compute_mean(payments, &|sample| sample.message_count),
        compute_mean(payments, &|sample| sample.effects_bytes),
        format_phases(payments, |step| compute_mean(payments, &|sample| sample.message_bytes
            [step])),
    );
    println!(
        "ns per creation {:.0}, per mint {:.0}",
        compute_mean(&samples.creations, &sum_nanoseconds),
        compute_mean(&samples.mints, &sum_nanoseconds),
    );
}

/// `samples` has `block_count` consecutive samples of each worker.
fn print_skew(samples: &[Sample], block_count: usize) {
    let compute_ratio = |sample: &Sample, duration: Duration| {
        duration.div_duration_f64(sample.durations.iter().sum())
            * sample.shard_durations.len() as f64
    };
    let shard_ratios = samples.chunks(block_count.max(1)).flat_map(|samples| {
        (0..samples[0].shard_durations.len()).map(move |index| {
            compute_median(samples, |sample| compute_ratio(sample, sample.shard_durations[index]))
        })
    });
    println!(
        "time relative to a worker's mean shard: busiest shard {:.2}, slowest shard of each step {:.2}",
        shard_ratios.fold(f64::NAN, f64::max),
        compute_median(samples, |sample| compute_ratio(sample, sample.max_durations.iter().sum())),
    );
}

fn print_outcomes(samples: &Samples) {
    let sum_all = |get_value: &dyn Fn(&Sample) -> usize| {
        sum_samples(samples.payments.iter().chain(&samples.drain), get_value)
    };
    let operation_count = sum_all(&|sample| sample.operation_count);
    let compute_wait_percent = |min_age| {
        100.0 * sum_all(&|sample| sample.wait_counts[min_age..].iter().sum()) / operation_count
    };
    println!(
        "{operation_count} payments: {:.2}% refused, {} contended, {:.3}% deferred, {:.3}% deferred twice or more; {:.2} rounds per block",
        100.0 * sum_all(&|sample| sample.refused_count) / operation_count,
        sum_all(&|sample| sample.contended_count),
        compute_wait_percent(1),
        compute_wait_percent(2),
        sum_samples(&samples.payments, |sample| sample.round_count) / samples.payments.len() as f64,
    );
}

fn print_queries(
    ledgers: &mut [(ShardId, ShardLedger)],
    workload: &Workload,
    shard_count: ShardCount,
) {
    const READ_COUNT: usize = 250;
    let mut rng = StdRng::seed_from_u64(0);
    let [mut read_time, mut encode_time, mut decode_time, mut summary_time] = [Duration::ZERO; 4];
    let (mut account_count, mut memory_bytes, mut checkpoint_bytes) = (0, 0, 0);
    let (mut digest, mut max_pause) = (0, Duration::ZERO);
    for (shard, ledger) in &mut *ledgers {
        let ids =
            std::iter::repeat_with(|| get_account_id(workload.generate_wallet_number(&mut rng)));
        let ids: Vec<_> = ids
            .take(READ_COUNT * shard_count.to_usize())
            .filter(|&id| shard_count.get_account_shard(id) == *shard)
            .collect();
        // One block with payments, and the empty ones, are newer than this block.
        let past_block = ledger.get_block().saturating_sub(u64::from(MAX_AGE) + 1);
        let accounts = measure_call(&mut read_time, || ledger.read_accounts(past_block, &ids));
        assert!(accounts.expect("the block is recent").iter().all(Option::is_some));
        let checkpoint =
            measure_call(&mut encode_time, || encode_checkpoint(ledger, &mut max_pause));
        let loaded = measure_call(&mut decode_time, || {
            ShardLedger::decode_checkpoint(
                *shard,
                shard_count,
                HashSeed(rand::random()),
                &checkpoint,
            )
        });
        let summary =
            measure_call(&mut summary_time, || ledger.summarize_block(ledger.get_block()));
        assert_eq!(
            summary,
            loaded.expect("the checkpoint is valid").summarize_block(ledger.get_block())
        );
        digest ^= summary.expect("the newest block is readable").digest;
        account_count += ledger.get_account_count();
        memory_bytes += ledger.get_memory_bytes();
        checkpoint_bytes += checkpoint.len() as u64;
    }
    let [encode_time, decode_time, summary_time] =
        [encode_time, decode_time, summary_time].map(|time| time / ledgers.len() as u32);
    println!(
        "per shard: checkpoint {encode_time:.1?}, longest pause for it {max_pause:.1?}, load {decode_time:.1?}, summary {summary_time:.1?}; per account: {} bytes of memory, {} of checkpoint; {} ns per read of a past block; digest {digest:x}",
        memory_bytes / account_count,
        checkpoint_bytes / account_count,
        read_time.as_nanos() as usize / (READ_COUNT * ledgers.len()),
    );
}

/// Raises `max_pause` to the longest call that needs `ledger`.
fn encode_checkpoint(ledger: &mut ShardLedger, max_pause: &mut Duration) -> Vec<u8> {
    let mut pause = Duration::ZERO;
    let mut encoder = measure_call(&mut pause, || ledger.start_checkpoint(Vec::new()));
    loop {
        *max_pause = std::mem::take(&mut pause).max(*max_pause);
        if !measure_call(&mut pause, || ledger.copy_checkpoint_page(&mut encoder)) {
            return encoder.finish_checkpoint();
        }
        encoder.encode_page();
    }
}

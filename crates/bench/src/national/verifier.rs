//! Replays a finished step's feed for the accounts of one generator's shards, on all its cores, and
//! compares them with a scan.

use std::num::NonZeroUsize;
use std::thread;

use mergeledger_client::{Client, Consistency};
use mergeledger_types::{Account, DecidedBlock, Partition, ShardId};
use tokio::sync::mpsc;

use super::consumer::{ConsumedFeed, FeedReader};
use super::replay::{FeedReplay, KeyRange, ReplayResult};
use crate::BenchError;
use crate::outcome_totals::OutcomeDigest;
use crate::plan::StepPlan;
use crate::session::retry_request;

/// Every thread visits every record, so more of them gain little.
const MAX_THREAD_COUNT: usize = 8;

enum ReplayInput {
    Blocks(Vec<DecidedBlock>),
    Accounts(Vec<Account>),
}

pub async fn verify_partition(
    client: &Client,
    plan: &StepPlan,
    partition: Partition,
    consumed: ConsumedFeed,
) -> Result<ReplayResult, BenchError> {
    let shard_count = client.get_cached_config().get_shard_count();
    let shards = partition.get_shards(shard_count);
    let thread_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let step =
        usize::from(shards.end.0 - shards.start.0).div_ceil(thread_count.min(MAX_THREAD_COUNT));
    let replays = Vec::from_iter((shards.start.0..shards.end.0).step_by(step).map(|first| {
        let shards = ShardId(first)..shards.end.min(ShardId(first + step as u16));
        FeedReplay::new(KeyRange { shard_count, shards }, plan.checksum_seed)
    }));
    let (sender, receiver) = mpsc::channel(2);
    let replay = tokio::task::spawn_blocking(move || run_replays(replays, receiver));
    let send_input = |input| {
        let sender = sender.clone();
        async move { sender.send(input).await.expect("the replay ends after its sender") }
    };
    let mut outcomes = OutcomeDigest::default();
    let mut send_blocks = |blocks: Vec<DecidedBlock>| {
        let is_consumed = |block: &&DecidedBlock| {
            let shard = shard_count.get_payment_shard(block.operations.get_rows()[0].id);
            block.block < consumed.end_block && shards.contains(&shard)
        };
        blocks.iter().filter(is_consumed).for_each(|block| outcomes.add_block(block));
        send_input(ReplayInput::Blocks(blocks))
    };

    let next_block = plan.opening_block + 1;
    let mut reader = FeedReader { client: client.clone(), partition: Partition::WHOLE, next_block };
    reader.read_current_blocks(&mut send_blocks).await?;
    let scan = retry_request(|| async { Ok(client.scan_accounts(Consistency::Current).await?) });
    let mut scan = scan.await?.with_partition(partition);
    // Holds go on expiring.
    reader.read_blocks(Some(scan.get_block()), send_blocks).await?;
    while let Some(accounts) = scan.next_page().await? {
        send_input(ReplayInput::Accounts(accounts)).await;
    }
    drop(sender);
    let mut result = replay.await.expect("the replay does not panic");
    if outcomes != consumed.outcomes {
        result.violations.add_violation(format!(
            "{partition:?} of the feed had {:?} during the step, and {outcomes:?} after it",
            consumed.outcomes
        ));
    }
    Ok(result)
}

fn run_replays(
    mut replays: Vec<FeedReplay>,
    mut inputs: mpsc::Receiver<ReplayInput>,
) -> ReplayResult {
    while let Some(input) = inputs.blocking_recv() {
        let apply_input = |replay: &mut FeedReplay| match &input {
            ReplayInput::Blocks(blocks) => {
                blocks.chunk_by(|a, b| a.block == b.block).for_each(|it| replay.apply_block(it))
            }
            ReplayInput::Accounts(accounts) => replay.compare_accounts(accounts),
        };
        thread::scope(|scope| {
            for replay in &mut replays {
                scope.spawn(|| apply_input(replay));
            }
        });
    }
    let mut result = ReplayResult::default();
    replays.into_iter().for_each(|replay| result.merge_from(replay.finish()));
    result
}

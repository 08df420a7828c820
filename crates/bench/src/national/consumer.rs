//! Reads one generator's partition of the feed during a step, and measures its lag.

use std::time::{Duration, Instant};

use mergeledger_client::Client;
use mergeledger_types::{BlockNumber, DecidedBlock, Partition};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::BenchError;
use crate::ids::get_unix_time;
use crate::outcome_totals::OutcomeDigest;
use crate::plan::StepPlan;
use crate::runtime::BackgroundRuntime;
use crate::session::{RETRY_DELAY, RETRY_TIMEOUT, retry_request};

/// What a consumer has read.
#[derive(Clone, Copy, Default)]
pub struct ConsumedFeed {
    /// The longest time from a block's cut to its arrival.
    pub max_lag: Duration,
    /// Of the partition's records before `end_block`.
    pub outcomes: OutcomeDigest,
    pub end_block: BlockNumber,
}

pub struct FeedConsumer {
    stop_sender: oneshot::Sender<()>,
    task: JoinHandle<Result<ConsumedFeed, BenchError>>,
    _runtime: BackgroundRuntime,
}

impl FeedConsumer {
    /// `connect` returns the client that reads the feed, on the consumer's own thread.
    pub async fn start(
        connect: impl Future<Output = Result<Client, BenchError>> + Send + 'static,
        plan: &StepPlan,
        partition: Partition,
    ) -> Result<Self, BenchError> {
        let runtime = BackgroundRuntime::new()?;
        let client = runtime.run_task(connect).await?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let mut reader = FeedReader { client, partition, next_block: plan.opening_block + 1 };
        let measurement_start = plan.start_time + plan.warmup;
        let task = runtime.spawn_task(async move {
            let mut consumed = ConsumedFeed::default();
            let mut consume_blocks = |blocks: Vec<DecidedBlock>| {
                let times = blocks.iter().map(|it| Duration::from_micros(it.timestamp_micros));
                if let Some(time) = times.filter(|&time| time >= measurement_start).min() {
                    consumed.max_lag = consumed.max_lag.max(get_unix_time().saturating_sub(time));
                }
                blocks.iter().for_each(|block| consumed.outcomes.add_block(block));
                std::future::ready(())
            };
            tokio::select! {
                result = reader.read_blocks(None, &mut consume_blocks) => result?,
                _ = stop_receiver => {}
            }
            reader.read_current_blocks(consume_blocks).await?;
            reader.client.close().await;
            Ok(ConsumedFeed { end_block: reader.next_block, ..consumed })
        });
        Ok(Self { stop_sender, task, _runtime: runtime })
    }

    /// Reads through the current block.
    pub async fn finish_reading(self) -> Result<ConsumedFeed, BenchError> {
        drop(self.stop_sender);
        self.task.await.expect("the feed reader does not panic")
    }
}

/// Repeats failed requests, as a real consumer does.
pub(super) struct FeedReader {
    pub client: Client,
    pub partition: Partition,
    pub next_block: BlockNumber,
}

impl FeedReader {
    pub async fn read_current_blocks<F: Future<Output = ()>>(
        &mut self,
        handle_blocks: impl FnMut(Vec<DecidedBlock>) -> F,
    ) -> Result<(), BenchError> {
        let block = retry_request(|| async { Ok(self.client.get_current_block().await?) }).await?;
        self.read_blocks(Some(block), handle_blocks).await
    }

    /// Cancel safe if the futures of `handle_blocks` are ready at once.
    pub async fn read_blocks<F: Future<Output = ()>>(
        &mut self,
        last_block: Option<BlockNumber>,
        mut handle_blocks: impl FnMut(Vec<DecidedBlock>) -> F,
    ) -> Result<(), BenchError> {
        let mut feed =
            self.client.export_payments(self.next_block, last_block).with_partition(self.partition);
        let mut last_success_time = Instant::now();
        loop {
            match feed.next_blocks().await {
                Ok(Some(blocks)) => {
                    self.next_block = feed.get_next_block();
                    handle_blocks(blocks).await;
                    last_success_time = Instant::now();
                }
                Ok(None) => return Ok(()),
                Err(error) if last_success_time.elapsed() > RETRY_TIMEOUT => {
                    return Err(error.into());
                }
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }
}

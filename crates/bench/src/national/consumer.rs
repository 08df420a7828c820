//! Reads the whole feed during a step, and compares its replay with the ledger.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use mergeledger_client::{Client, Consistency};
use mergeledger_types::{BlockNumber, DecidedBlock};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::replay::FeedReplay;
use crate::BenchError;
use crate::ids::get_unix_time;
use crate::outcome_totals::OutcomeTotals;
use crate::runtime::BackgroundRuntime;
use crate::session::{RETRY_DELAY, RETRY_TIMEOUT, retry_request};
use crate::verification::LedgerDigest;

/// The replay has its own thread and an unbounded queue, so that the lag is only the feed's.
pub struct FeedConsumer {
    client: Client,
    stop_sender: oneshot::Sender<()>,
    reader: JoinHandle<Result<FeedReader, BenchError>>,
    replay: JoinHandle<FeedReplay>,
    _runtime: BackgroundRuntime,
}

pub struct FinishedConsumer {
    client: Client,
    reader: FeedReader,
    replay: JoinHandle<FeedReplay>,
    _runtime: BackgroundRuntime,
}

struct FeedReader {
    next_block: BlockNumber,
    sender: mpsc::Sender<Vec<DecidedBlock>>,
    /// Earlier blocks do not count for `max_lag`. A Unix time.
    measurement_start: Duration,
    max_lag: Duration,
}

impl FeedConsumer {
    /// `connect` returns the client that reads the feed, on the consumer's own thread.
    pub async fn start(
        connect: impl Future<Output = Result<Client, BenchError>> + Send + 'static,
        first_block: BlockNumber,
        measurement_start: Duration,
    ) -> Result<Self, BenchError> {
        let runtime = BackgroundRuntime::new()?;
        let client = runtime.run_task(connect).await?;
        let ((sender, receiver), (stop_sender, stop_receiver)) =
            (mpsc::channel::<Vec<DecidedBlock>>(), oneshot::channel());
        let replay = tokio::task::spawn_blocking(|| {
            let mut replay = FeedReplay::default();
            for blocks in receiver {
                blocks.chunk_by(|a, b| a.block == b.block).for_each(|it| replay.apply_block(it));
            }
            replay
        });
        let mut reader = FeedReader {
            next_block: first_block,
            sender,
            measurement_start,
            max_lag: Duration::ZERO,
        };
        let reader_client = client.clone();
        let reader = runtime.spawn_task(async move {
            tokio::select! {
                result = reader.read_blocks(&reader_client, None) => result?,
                _ = stop_receiver => {}
            }
            Ok(reader)
        });
        Ok(Self { client, stop_sender, reader, replay, _runtime: runtime })
    }

    /// Reads through the current block. Also returns the longest time from a block's cut to its arrival.
    pub async fn finish_reading(self) -> Result<(FinishedConsumer, Duration), BenchError> {
        let Self { client, stop_sender, reader, replay, _runtime } = self;
        drop(stop_sender);
        let mut reader = reader.await.expect("the feed reader does not panic")?;
        let block = retry_request(|| async { Ok(client.get_current_block().await?) }).await?;
        reader.read_blocks(&client, Some(block)).await?;
        let max_lag = reader.max_lag;
        Ok((FinishedConsumer { client, reader, replay, _runtime }, max_lag))
    }
}

impl FinishedConsumer {
    /// Adds the replayed accounts to `expected`, and all violations to `totals`.
    pub async fn verify_ledger(
        mut self,
        checksum_seed: u64,
        expected: &mut LedgerDigest,
        totals: &mut OutcomeTotals,
    ) -> Result<(), BenchError> {
        let scan = || async { Ok(self.client.scan_accounts(Consistency::Current).await?) };
        let mut scan = retry_request(scan).await?;
        // Holds go on expiring.
        self.reader.read_blocks(&self.client, Some(scan.get_block())).await?;
        drop(self.reader);
        let mut replay = self.replay.await.expect("the replay does not panic");
        while let Some(accounts) = scan.next_page().await? {
            replay.compare_accounts(&accounts);
        }
        replay.finish(checksum_seed, expected, totals);
        self.client.close().await;
        Ok(())
    }
}

impl FeedReader {
    /// Cancel safe. Repeats failed requests, as a real consumer does.
    async fn read_blocks(
        &mut self,
        client: &Client,
        last_block: Option<BlockNumber>,
    ) -> Result<(), BenchError> {
        let mut feed = client.export_payments(self.next_block, last_block);
        let mut last_success_time = Instant::now();
        loop {
            let blocks = match feed.next_blocks().await {
                Ok(Some(blocks)) => blocks,
                Ok(None) => return Ok(()),
                Err(error) if last_success_time.elapsed() > RETRY_TIMEOUT => {
                    return Err(error.into());
                }
                Err(_) => {
                    tokio::time::sleep(RETRY_DELAY).await;
                    continue;
                }
            };
            let times = blocks.iter().map(|block| Duration::from_micros(block.timestamp_micros));
            if let Some(time) = times.filter(|&time| time >= self.measurement_start).min() {
                self.max_lag = self.max_lag.max(get_unix_time().saturating_sub(time));
            }
            (self.next_block, last_success_time) = (feed.get_next_block(), Instant::now());
            self.sender.send(blocks).expect("the replay ends after its sender");
        }
    }
}

//! Reads the settlements of releases 0.3.0 and 0.4.0 for the node, as a client with its credentials.

use std::{sync::Arc, time::Duration};

use mergeledger_client::{Client, ClientError, ClientOptions, Profile};
use mergeledger_node::LegacyRead;
use mergeledger_protocol::client::Rejection;
use mergeledger_types::LegacyAnswer;
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::timeout;

use crate::input::{Input, InputSender};

/// A chain of captures takes one round trip, and possibly an archive read, per ancestor.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// The requests that wait or are being read. Further ones get `Overloaded`.
const QUEUE_BYTES: usize = 32 << 20;
/// The settlements that are being checked. Each takes a few KiB.
const MAX_ACTIVE_SETTLEMENT_COUNT: usize = 8192;
/// Any read counts as at least this many settlements, because it may hold one long chain.
const MIN_READ_WEIGHT: usize = 64;

pub(crate) struct LegacyReader {
    profile: Profile,
    /// Connected by the first read.
    client: OnceCell<Client>,
    inputs: InputSender,
    runtime: Handle,
    queue_permits: Semaphore,
    read_permits: Semaphore,
}

impl LegacyReader {
    pub fn new(profile: Profile, inputs: InputSender, runtime: Handle) -> Arc<Self> {
        Arc::new(Self {
            profile,
            client: OnceCell::new(),
            inputs,
            runtime,
            queue_permits: Semaphore::new(QUEUE_BYTES),
            read_permits: Semaphore::new(MAX_ACTIVE_SETTLEMENT_COUNT),
        })
    }

    pub fn spawn_read(self: &Arc<Self>, read: LegacyRead) {
        const TASK_BYTES: usize = 2 << 10;
        let reader = Arc::clone(self);
        self.runtime.spawn(async move {
            let byte_count = (read.get_memory_bytes() + TASK_BYTES).min(QUEUE_BYTES);
            let answer = match reader.queue_permits.try_acquire_many(byte_count as u32) {
                Ok(_permit) => timeout(READ_TIMEOUT, reader.read_answer(&read))
                    .await
                    .unwrap_or(Err(ClientError::Timeout))
                    .map_err(|error| {
                        tracing::warn!(%error, "cannot read the settlements of an earlier release");
                        Rejection::Unavailable
                    }),
                Err(_) => Err(Rejection::Overloaded),
            };
            reader.inputs.send_input(Input::LegacyRead(Box::new(read), answer));
        });
    }

    async fn read_answer(&self, read: &LegacyRead) -> Result<LegacyAnswer, ClientError> {
        let weight = (read.count_settlements().unwrap_or(2 * MIN_READ_WEIGHT))
            .clamp(MIN_READ_WEIGHT, MAX_ACTIVE_SETTLEMENT_COUNT);
        let _permit = self.read_permits.acquire_many(weight as u32).await;
        let connect_client = || Client::connect(&self.profile, ClientOptions::default());
        let client = self.client.get_or_try_init(connect_client).await?;
        client.answer_legacy_query(read.create_query(), read.block, read.end_block).await
    }
}

//! Reads the settlements of releases 0.3.0 and 0.4.0 for the node, as a client with its credentials.

use std::{sync::Arc, time::Duration};

use mergeledger_client::{Client, ClientError, ClientOptions, Profile};
use mergeledger_node::{LegacyRead, LegacyStates};
use mergeledger_protocol::client::Rejection;
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::timeout;

use crate::input::{Input, InputSender};

/// A chain of captures takes one round trip, and possibly an archive read, per ancestor.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// The batches that wait for their reads. Further ones get `Overloaded`.
const BUDGET_BYTES: usize = 32 << 20;
/// Charged for each parent, which bounds the number of concurrent lookups.
const PARENT_BYTES: usize = 8 << 10;

pub(crate) struct LegacyReader {
    profile: Profile,
    /// Connected by the first read.
    client: OnceCell<Client>,
    inputs: InputSender,
    runtime: Handle,
    budget: Semaphore,
}

impl LegacyReader {
    pub fn new(profile: Profile, inputs: InputSender, runtime: Handle) -> Arc<Self> {
        let (client, budget) = (OnceCell::new(), Semaphore::new(BUDGET_BYTES));
        Arc::new(Self { profile, client, inputs, runtime, budget })
    }

    pub fn spawn_read(self: &Arc<Self>, read: LegacyRead) {
        let reader = Arc::clone(self);
        self.runtime.spawn(async move {
            let byte_count = read.get_byte_count() + read.stated_states.len() * PARENT_BYTES;
            let states = match reader.budget.try_acquire_many(byte_count.min(BUDGET_BYTES) as u32) {
                Ok(_permit) => timeout(READ_TIMEOUT, reader.read_states(&read))
                    .await
                    .unwrap_or(Err(ClientError::Timeout))
                    .map_err(|error| {
                        tracing::warn!(%error, "cannot read the settlements of an earlier release");
                        Rejection::Unavailable
                    }),
                Err(_) => Err(Rejection::Overloaded),
            };
            reader.inputs.send_input(Input::LegacyRead(Box::new(read), states));
        });
    }

    async fn read_states(&self, read: &LegacyRead) -> Result<LegacyStates, ClientError> {
        let connect_client = || Client::connect(&self.profile, ClientOptions::default());
        let client = self.client.get_or_try_init(connect_client).await?;
        let parents = Vec::from_iter(read.stated_states.keys().copied());
        client.read_legacy_states(&parents, read.block).await
    }
}

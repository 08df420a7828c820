//! Decides when this indexer replaces the one in the cluster's configuration, which gets all queries.
//!
//! It replaces one that fails or is behind it. It replaces a working one only once, after catching
//! up with it, so that an operator can change the store without an outage.

use std::time::Duration;

use mergeledger_client::index::{IndexClient, IndexError};
use mergeledger_client::{AdminCommand, ClientError, Rejection};
use tokio::time::{sleep, timeout};

use crate::{Indexer, IndexerError};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// An indexer is behind another if it takes longer to reach that one's block.
const MAX_LAG: Duration = Duration::from_secs(5);
/// Well below `MAX_LAG`, so that two indexers do not alternate.
const CAUGHT_UP_LAG: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = MAX_LAG.saturating_mul(2);

/// Returns only if the cluster rejects the registration permanently.
pub(crate) async fn maintain_registration(
    indexer: &Indexer,
    address: &str,
) -> Result<(), IndexerError> {
    let registered_index = IndexClient::new(indexer.client.clone(), MAX_LAG);
    let mut registration =
        Registration { indexer, address, registered_index, was_registered: false };
    loop {
        match registration.update_registration().await {
            Ok(()) => {}
            Err(
                error @ ClientError::Rejected(Rejection::Forbidden { .. } | Rejection::Invalid(_)),
            ) => {
                return Err(error.into());
            }
            Err(error) => tracing::warn!(%error, "cannot check the registration; retrying"),
        }
        sleep(PROBE_INTERVAL).await;
    }
}

struct Registration<'a> {
    indexer: &'a Indexer,
    address: &'a str,
    registered_index: IndexClient,
    was_registered: bool,
}

impl Registration<'_> {
    async fn update_registration(&mut self) -> Result<(), ClientError> {
        let (client, address) = (&self.indexer.client, self.address);
        if client.get_config().await?.indexer_address.as_deref() != Some(address) {
            let Some(reason) = self.find_replacement_reason().await? else { return Ok(()) };
            client.administer(AdminCommand::SetIndexer { address: address.to_owned() }).await?;
            tracing::info!(address, reason, "registered");
        }
        self.was_registered = true;
        Ok(())
    }

    async fn find_replacement_reason(&self) -> Result<Option<String>, ClientError> {
        let mut progress = self.indexer.progress.subscribe();
        let Ok(own_block) = progress.borrow().indexed_block else { return Ok(None) };
        match timeout(PROBE_TIMEOUT, self.registered_index.get_indexed_block(Some(own_block))).await
        {
            Ok(Ok(_)) if self.was_registered => Ok(None),
            Ok(Ok(block)) => {
                let catch_up = progress.wait_for(|progress| progress.includes_block(block));
                let has_caught_up = timeout(CAUGHT_UP_LAG, catch_up).await.is_ok();
                Ok(has_caught_up.then(|| format!("reached the other indexer's block {block}")))
            }
            Ok(Err(IndexError::Client(error))) => Err(error),
            Ok(Err(IndexError::NotConfigured)) => Ok(Some("there is no other indexer".to_owned())),
            Ok(Err(error)) => Ok(Some(error.to_string())),
            Err(_) => {
                Ok(Some(format!("the other indexer did not answer within {PROBE_TIMEOUT:?}")))
            }
        }
    }
}

//! Adds this indexer to the list in the cluster's configuration, from which readers choose.

use mergeledger_client::{AdminCommand, ClientError, Rejection};
use mergeledger_protocol::index::IndexerRecord;

use crate::Indexer;
use crate::follower::RETRY_DELAY;

/// Fails only if the cluster rejects the registration permanently.
pub(crate) async fn register_indexer(indexer: &Indexer, address: &str) -> Result<(), ClientError> {
    loop {
        match try_registration(indexer, address).await {
            Ok(()) => return Ok(()),
            Err(error @ ClientError::Rejected(Rejection::Forbidden(_) | Rejection::Invalid(_))) => {
                return Err(error);
            }
            Err(error) => tracing::warn!(%error, "cannot register; retrying"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Beside a complete index it catches up first, so that a rebuild answers no read with old rows.
async fn try_registration(indexer: &Indexer, address: &str) -> Result<(), ClientError> {
    let client = &indexer.client;
    if client.get_current_config().await?.indexers.find_partitions(None).is_some() {
        let block = client.get_current_block().await?;
        _ = indexer.progress.subscribe().wait_for(|progress| progress.includes_block(block)).await;
    }
    let record = IndexerRecord { address: address.to_owned(), partition: indexer.partition };
    client.administer(AdminCommand::AddIndexer(record)).await?;
    tracing::info!(address, partition = %indexer.partition, "registered");
    Ok(())
}

//! The indexer's part of a cluster's health.

use std::{fmt, time::Duration};

use mergeledger_client::Client;
use mergeledger_client::index::IndexClient;
use mergeledger_types::BlockNumber;
use serde::Serialize;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_NORMAL_LAG: Duration = Duration::from_secs(60);

#[derive(Serialize)]
pub struct IndexerHealth {
    address: String,
    indexed_block: Option<BlockNumber>,
    pub error: Option<String>,
}

impl IndexerHealth {
    /// Returns `None` if the cluster has no indexer. `block` is the newest cut.
    pub async fn fetch(client: &Client, block: BlockNumber) -> Option<Self> {
        let config = client.get_cached_config();
        let address = config.find_indexer_address()?.to_owned();
        let min_block = block.saturating_sub(config.convert_to_block_count(MAX_NORMAL_LAG));
        let index = IndexClient::new(client.clone(), Duration::ZERO);
        let probe = index.get_indexed_block(Some(min_block));
        let result = match tokio::time::timeout(PROBE_TIMEOUT, probe).await {
            Ok(result) => result.map_err(|error| error.to_string()),
            Err(_) => Err(format!("the indexer at {address} did not answer in {PROBE_TIMEOUT:?}")),
        };
        Some(Self { address, indexed_block: result.clone().ok(), error: result.err() })
    }
}

impl fmt::Display for IndexerHealth {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let block = self.indexed_block.unwrap_or_default();
        match &self.error {
            Some(error) => writeln!(output, "Indexer     failing: {error}"),
            None => writeln!(output, "Indexer     {}, through block {block}", self.address),
        }
    }
}

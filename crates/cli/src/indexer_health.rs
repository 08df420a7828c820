//! The indexers' part of a cluster's health.

use std::{fmt, time::Duration};

use futures_util::future::join_all;
use mergeledger_client::Client;
use mergeledger_client::index::{IndexClient, IndexError};
use mergeledger_protocol::index::IndexerRecord;
use mergeledger_types::{BlockNumber, Partition};
use serde::Serialize;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_NORMAL_LAG: Duration = Duration::from_secs(60);

/// The first fields are those of the best indexer of the worst partition.
#[derive(Serialize)]
pub struct IndexerHealth {
    address: Option<String>,
    indexed_block: Option<BlockNumber>,
    pub error: Option<String>,
    indexers: Vec<ProbeResult>,
}

#[derive(Serialize)]
struct ProbeResult {
    #[serde(flatten)]
    record: IndexerRecord,
    indexed_block: Option<BlockNumber>,
    error: Option<String>,
}

impl IndexerHealth {
    /// Returns `None` if the cluster has no indexer. `block` is the newest cut.
    pub async fn fetch(client: &Client, block: BlockNumber) -> Option<Self> {
        let config = client.get_cached_config();
        let min_block = block.saturating_sub(config.count_max_blocks(MAX_NORMAL_LAG));
        let index = IndexClient::new(client.clone(), Duration::ZERO);
        let probes = config.indexers.iter().map(|record| probe_indexer(&index, record, min_block));
        let indexers = join_all(probes).await;
        let Some(partitions) = config.indexers.find_partitions(None) else {
            let error = IndexError::MissingPartition(config.indexers.find_missing_partition()?);
            let error = Some(error.to_string());
            return Some(Self { address: None, indexed_block: None, error, indexers });
        };
        let find_best = |partition| {
            let results = indexers.iter().filter(|result| result.record.partition == partition);
            results.max_by_key(|result| result.indexed_block)
        };
        let worst =
            partitions.into_iter().filter_map(find_best).min_by_key(|it| it.indexed_block)?;
        let (address, error) = (Some(worst.record.address.clone()), worst.error.clone());
        Some(Self { address, indexed_block: worst.indexed_block, error, indexers })
    }
}

async fn probe_indexer(
    index: &IndexClient,
    record: &IndexerRecord,
    min_block: BlockNumber,
) -> ProbeResult {
    let result = match tokio::time::timeout(PROBE_TIMEOUT, index.check_indexer(record, min_block))
        .await
    {
        Ok(result) => result.map_err(|error| error.to_string()),
        Err(_) => {
            Err(format!("the indexer at {} did not answer in {PROBE_TIMEOUT:?}", record.address))
        }
    };
    ProbeResult { record: record.clone(), indexed_block: result.clone().ok(), error: result.err() }
}

impl fmt::Display for IndexerHealth {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let (None, Some(error)) = (&self.address, &self.error) {
            writeln!(output, "Indexer     failing: {error}")?;
        }
        for ProbeResult { record, indexed_block, error } in &self.indexers {
            write!(output, "Indexer     {}, ", record.address)?;
            if record.partition != Partition::WHOLE {
                write!(output, "{}, ", record.partition)?;
            }
            match error {
                Some(error) => writeln!(output, "failing: {error}")?,
                None => writeln!(output, "through block {}", indexed_block.unwrap_or_default())?,
            }
        }
        Ok(())
    }
}

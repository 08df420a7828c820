//! Asks the registered indexer for its progress, on behalf of another indexer that cannot reach it.

use std::{sync::Arc, time::Duration};

use mergeledger_node::IndexerProbe;
use mergeledger_protocol::index::{IndexRequest, IndexResponse};
use mergeledger_protocol::{decode, encode};
use mergeledger_transport::Endpoint;
use mergeledger_types::BlockNumber;
use tokio::{runtime::Handle, sync::Semaphore, time::timeout};

use crate::input::{Input, InputSender};

/// Below the 2 s for which a client waits for one node.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Further probes are dropped, and their requests expire.
const MAX_PROBE_COUNT: usize = 16;

pub(crate) struct IndexerProber {
    endpoint: Endpoint,
    inputs: InputSender,
    runtime: Handle,
    permits: Arc<Semaphore>,
}

impl IndexerProber {
    pub fn new(endpoint: Endpoint, inputs: InputSender, runtime: Handle) -> Self {
        Self { endpoint, inputs, runtime, permits: Arc::new(Semaphore::new(MAX_PROBE_COUNT)) }
    }

    pub fn spawn_probe(&self, probe: IndexerProbe) {
        let Ok(permit) = Arc::clone(&self.permits).try_acquire_owned() else { return };
        let (endpoint, inputs) = (self.endpoint.clone(), self.inputs.clone());
        self.runtime.spawn(async move {
            let result = timeout(PROBE_TIMEOUT, fetch_indexed_block(&endpoint, &probe)).await;
            inputs.send_input(Input::ProbeResult(probe.key, result.ok().flatten()));
            drop(permit);
        });
    }
}

async fn fetch_indexed_block(endpoint: &Endpoint, probe: &IndexerProbe) -> Option<BlockNumber> {
    let mut connection = endpoint.connect_to_host(&probe.address).await.ok()?;
    let request = IndexRequest::create_progress_probe(probe.lineage, PROBE_TIMEOUT);
    connection.writer.write_frame(&encode(&request)).await.ok()?;
    let response: IndexResponse = decode(&connection.reader.read_frame().await.ok()??).ok()?;
    Some(response.ok()?.0)
}

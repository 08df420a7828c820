//! The indexer: follows one partition of the feed into a store, and answers queries by account and by reference.
//!
//! It is a client of the cluster, and no payment waits for it. The index is derived data: its rows
//! depend only on the ledger's history, and a query sees only blocks that are completely written.

mod batch;
mod checksum;
mod follower;
mod gaps;
mod integrity;
mod queries;
mod registration;
mod service;
pub mod store;
mod writer;

use std::{net::SocketAddr, sync::Arc};

use mergeledger_client::{Client, ClientError, ClientOptions, Profile};
use mergeledger_protocol::PROTOCOL_VERSIONS;
use mergeledger_transport::{Endpoint, TransportError};
use mergeledger_types::{BlockNumber, InvalidPartition, Lineage, Partition};
use parking_lot::Mutex;
use tokio::{net::TcpListener, sync::watch};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use crate::batch::{IndexBatch, sum_account_entries};
pub use crate::checksum::compute_checksum;
use crate::gaps::Gaps;
pub use crate::queries::IndexReader;
use crate::store::{Store, StoreError};
pub use crate::writer::IndexWriter;

/// Bounds a request. A longer response is sent in fragments.
const MAX_FRAME_BYTES: usize = 64 << 10;
/// A store that fails this often at the start is taken for misconfigured.
const START_ATTEMPT_COUNT: u32 = 4;

#[derive(Debug, thiserror::Error)]
pub enum IndexerError {
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, std::io::Error),
    #[error("clients cannot use the advertised address {0}: {1}")]
    Advertise(String, TransportError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Partition(#[from] InvalidPartition),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Transport(#[from] TransportError),
}

impl IndexerError {
    fn needs_empty_store(&self) -> bool {
        matches!(self, Self::Store(StoreError::OtherLineage { .. } | StoreError::ForeignRows(_)))
    }
}

pub struct IndexerSettings {
    /// Has the role admin, and a certificate for the host of `advertised_address`.
    pub profile: Profile,
    pub client_options: ClientOptions,
    pub store: Arc<dyn Store>,
    pub listen_address: SocketAddr,
    /// The `host:port` that the indexer registers in the cluster's configuration.
    pub advertised_address: String,
    pub partition_index: u16,
    pub partition_count: u16,
}

struct Indexer {
    client: Client,
    lineage: Lineage,
    partition: Partition,
    store: Arc<dyn Store>,
    writer: Arc<Mutex<IndexWriter>>,
    progress: watch::Sender<Progress>,
}

#[derive(Clone)]
struct Progress {
    /// Increases before each load of the checkpoint. A query that spans one may have missed rows.
    generation: u64,
    /// The block through which the store is complete, or the reason why that is unknown.
    indexed_block: Result<BlockNumber, String>,
    /// Changes only with `generation`.
    gaps: Gaps,
}

impl Progress {
    fn includes_block(&self, block: BlockNumber) -> bool {
        self.indexed_block.as_ref().is_ok_and(|&indexed_block| indexed_block >= block)
    }
}

impl Indexer {
    /// Runs `access` on a thread that may block.
    async fn access_store<T: Send + 'static>(
        &self,
        access: impl FnOnce(&dyn Store) -> T + Send + 'static,
    ) -> T {
        let store = Arc::clone(&self.store);
        tokio::task::spawn_blocking(move || access(&*store)).await.expect("the store panicked")
    }

    async fn load_indexed_block(&self) -> Result<BlockNumber, IndexerError> {
        self.progress.send_modify(|progress| {
            progress.generation += 1;
            // A retry keeps the cause of the previous failure.
            if progress.indexed_block.is_ok() {
                progress.indexed_block = Err("its rows are being verified".to_owned());
            }
        });
        let writer = Arc::clone(&self.writer);
        let load_state = move |_: &dyn Store| {
            let mut writer = writer.lock();
            (writer.load_checkpoint(), writer.get_gaps())
        };
        let (result, gaps) = self.access_store(load_state).await;
        let indexed_block = result.as_ref().copied().map_err(ToString::to_string);
        self.progress.send_modify(|progress| {
            (progress.indexed_block, progress.gaps) = (indexed_block, gaps)
        });
        Ok(result?)
    }

    async fn open_store(&self) -> Result<(), IndexerError> {
        let mut attempt_count = 0;
        while let Err(error) = self.load_indexed_block().await {
            attempt_count += 1;
            if error.needs_empty_store() || attempt_count == START_ATTEMPT_COUNT {
                return Err(error);
            }
            tracing::warn!(%error, "cannot open the store; retrying");
            tokio::time::sleep(follower::RETRY_DELAY).await;
        }
        Ok(())
    }
}

/// Returns what a store has in its columns `lineage`, so that it rejects another partition like
/// another ledger. Stores keep the value, so it can never change.
fn compute_store_owner(lineage: Lineage, partition: Partition) -> Lineage {
    if partition == Partition::WHOLE {
        return lineage;
    }
    let bytes = [partition.get_index(), partition.get_count()].map(u16::to_le_bytes);
    Lineage(xxh3_64_with_seed(bytes.as_flattened(), lineage.0))
}

/// Runs until the future is dropped, which is safe at any point. After its start, it retries
/// failures of the cluster and of the store.
pub async fn run_indexer(settings: IndexerSettings) -> Result<(), IndexerError> {
    let IndexerSettings {
        profile,
        client_options,
        store,
        listen_address,
        advertised_address,
        partition_index,
        partition_count,
    } = settings;
    let endpoint = Endpoint::new(&profile.credentials, PROTOCOL_VERSIONS, MAX_FRAME_BYTES)?;
    let listener = (TcpListener::bind(listen_address).await)
        .map_err(|error| IndexerError::Listen(listen_address, error))?;
    let client = Client::connect(&profile, client_options).await?;
    let lineage = client.get_lineage().await?;
    let partition = client.get_partition(partition_index, partition_count)?;
    let progress = watch::Sender::new(Progress {
        generation: 0,
        indexed_block: Ok(BlockNumber(0)),
        gaps: Gaps::default(),
    });
    let owner = compute_store_owner(lineage, partition);
    let writer = Arc::new(Mutex::new(IndexWriter::new(Arc::clone(&store), owner)));
    let indexer = Arc::new(Indexer { client, lineage, partition, store, writer, progress });
    let mut integrity_checks = std::pin::pin!(follower::repeat_integrity_check(&indexer));
    tokio::select! {
        result = indexer.open_store() => result?,
        never = &mut integrity_checks => match never {},
    }

    let register_and_follow = async {
        // A wrong address or certificate must not enter the configuration.
        (endpoint.connect_to_host(&advertised_address).await)
            .map_err(|error| IndexerError::Advertise(advertised_address.clone(), error))?;
        let register =
            async { Ok(registration::register_indexer(&indexer, &advertised_address).await?) };
        tokio::try_join!(follower::follow_feed(&indexer), register).map(drop)
    };
    tokio::select! {
        result = register_and_follow => result,
        never = integrity_checks => match never {},
        () = service::accept_connections(listener, &endpoint, &indexer) => Ok(()),
    }
}

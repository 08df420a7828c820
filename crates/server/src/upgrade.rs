//! Keeps the directories of a ledger that 0.4.0 has locked for `backup replay` usable by that release.

use std::{sync::Arc, time::Duration};

use mergeledger_node::NodeError;
use mergeledger_sequencer::Sequencer;
use mergeledger_storage::{Disk, StorageError};
use mergeledger_transport::{Endpoint, Purpose};
use tokio::task::JoinSet;

use crate::NodeFile;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// As in 0.4.0. A node that was added after the restore has the origin in its node file instead.
const RESTORE_FILE_NAME: &str = "restore";

/// A voter of a locked ledger fails before it listens. The other nodes of a restored ledger do not
/// store the lock, so they wait until any node accepts this release's protocol.
pub(crate) async fn check_replay_lock(
    file: &NodeFile,
    disk: Arc<dyn Disk>,
    endpoint: &Endpoint,
) -> Result<(), NodeError> {
    let Some(nodes) = Sequencer::check_replay_lock(disk.clone(), file.id)? else { return Ok(()) };
    let restore_files = disk.list_files(RESTORE_FILE_NAME).map_err(StorageError::from)?;
    if restore_files.is_empty() && file.genesis.origin.is_none() {
        return Ok(());
    }
    tracing::info!("waiting for an upgraded voter before changing the data directory");
    let mut attempts = JoinSet::new();
    for node in nodes.into_iter().filter(|node| node.id != file.id) {
        let endpoint = endpoint.clone();
        attempts.spawn(async move {
            while endpoint.connect(&node.address, Purpose::Client).await.is_err() {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        });
    }
    attempts.join_next().await;
    Ok(())
}

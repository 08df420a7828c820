//! Reads the cluster configuration for commands that an outdated one would mislead.

use std::sync::Arc;

use mergeledger_client::{Client, ClientError, ClusterConfig};

/// A node that is starting or has no quorum still answers with its own configuration, which may be
/// that of its node file. It cannot pass the barrier, so this fails over or times out instead.
pub async fn fetch_current_config(client: &Client) -> Result<Arc<ClusterConfig>, ClientError> {
    client.get_current_block().await?;
    client.get_config().await
}

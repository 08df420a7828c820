//! Founds a local cluster's ledger from a backup.

use std::time::{Duration, Instant};

use anyhow::ensure;
use mergeledger_backup::RestoreTarget;
use mergeledger_client::{Client, ClientOptions};
use mergeledger_protocol::backup::Origin;

use super::{ATTEMPT_TIMEOUT, LocalCluster, POLL_INTERVAL};

impl LocalCluster {
    pub(super) fn set_restore_target(&mut self, target: RestoreTarget) -> anyhow::Result<()> {
        // An interrupted restore may have founded the ledger, and is continued only with its options.
        let is_pending = self.manifest.needs_bootstrap
            && (self.deployment.load_lineage()?.is_none()
                || self.manifest.restore_target.as_ref() == Some(&target));
        ensure!(
            is_pending,
            "{} already has a ledger; restore into a new directory, or omit --restore-from to start \
             that ledger",
            self.deployment.directory.display()
        );
        self.manifest.restore_target = Some(target);
        self.save_manifest()
    }

    /// Starts the nodes and founds the ledger, if a restore is pending. `timeout` does not limit the
    /// restore itself. After a failure, the nodes are stopped.
    pub async fn restore_backup(&mut self, timeout: Duration) -> anyhow::Result<Option<Origin>> {
        let Some(target) = self.manifest.restore_target.clone() else { return Ok(None) };
        if !self.manifest.needs_bootstrap {
            return Ok(None);
        }
        let result = self.found_restored_ledger(&target, timeout).await;
        let Ok(origin) = result else { return self.stop_nodes().await.and(result) };
        self.manifest.needs_bootstrap = false;
        self.manifest.restored_block = origin.map(|origin| origin.restored_block);
        self.manifest.restored_lineage = origin.map(|origin| origin.lineage);
        self.save_manifest()?;
        Ok(origin)
    }

    async fn found_restored_ledger(
        &mut self,
        target: &RestoreTarget,
        timeout: Duration,
    ) -> anyhow::Result<Option<Origin>> {
        let (profile, deadline) = (self.load_profile()?, Instant::now() + timeout);
        let mut started_nodes = Vec::new();
        loop {
            self.spawn_missing_nodes(&mut started_nodes)?;
            let options = ClientOptions { timeout: ATTEMPT_TIMEOUT, ..ClientOptions::default() };
            if let Ok(client) = Client::connect(&profile, options).await
                && client.get_node_statuses().await.iter().all(|(_, status)| status.is_ok())
            {
                break;
            }
            ensure!(Instant::now() < deadline, "the nodes do not answer after {timeout:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        if let Err(error) = self.deployment.bootstrap_cluster(&profile, timeout, Some(target)).await
        {
            // An interrupted attempt may have founded the ledger.
            self.deployment.load_lineage()?.ok_or(error)?;
        }
        let client = Client::connect(&profile, ClientOptions { timeout, ..Default::default() });
        Ok(client.await?.get_current_config().await?.origin)
    }
}

//! Founds the ledger of a deployment, once.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use mergeledger_backup::RestoreTarget;
use mergeledger_client::{Client, ClientError, ClientOptions, Profile};
use mergeledger_transport::durable_file::replace_file;
use mergeledger_types::{Lineage, Role};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{Deployment, ensure_one_row_per_machine, restore::restore_nodes};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
struct LineageFile {
    /// `None` from `init` until `bootstrap`.
    lineage: Option<Lineage>,
}

impl Deployment {
    /// Returns `None` before [`Self::bootstrap_cluster`], and for a ledger that 0.1.0 founded.
    pub fn load_lineage(&self) -> anyhow::Result<Option<Lineage>> {
        let path = self.get_lineage_path();
        let read_lineage = || {
            let file: LineageFile = serde_json::from_slice(&std::fs::read(&path)?)?;
            anyhow::Ok(file.lineage)
        };
        let lineage = path.try_exists()?.then(read_lineage).transpose().map(Option::flatten);
        lineage.with_context(|| format!("cannot read {}", path.display()))
    }

    pub async fn bootstrap_cluster(
        &self,
        profile: &Profile,
        timeout: Duration,
        restore_target: Option<&RestoreTarget>,
    ) -> anyhow::Result<Lineage> {
        if let Some(lineage) = self.load_lineage()?.or(profile.lineage) {
            bail!(
                "this deployment already founded the ledger of lineage {lineage}; start the nodes \
                 with their data directories, or run `mergeledger init` for a new cluster"
            );
        }
        let client = wait_for_nodes(profile, timeout).await?;
        let config = client.get_cached_config();
        // Only the directory that `init` wrote can show that there was no earlier bootstrap.
        self.load_authority(config.cluster_id)?;
        let (results, mut statuses) = (client.get_node_statuses().await, Vec::new());
        for (record, status) in &results {
            let node = record.id;
            let status = (status.as_ref().map_err(ClientError::clone))
                .with_context(|| format!("node {node} must be running"))?;
            statuses.push((record, status));
            if let Some(lineage) = status.sequencer.lineage {
                self.record_lineage(lineage)?;
                bail!(
                    "node {node} already has the ledger of lineage {lineage}, which is now recorded"
                );
            }
        }
        ensure!(
            self.get_lineage_path().exists(),
            "{} is missing, so this deployment may have founded a ledger under version 0.1.0; start \
             the nodes with their data directories, or run `mergeledger init` for a new cluster",
            self.get_lineage_path().display()
        );
        ensure!(config.version == 0, "the nodes' files are those of an existing cluster");
        config.nodes.iter().try_for_each(|node| ensure_one_row_per_machine(node, &statuses))?;
        if let Some(target) = restore_target {
            restore_nodes(&client, target).await?;
        } else {
            let permits = config.nodes.iter().map(|record| client.permit_founding(record.id));
            futures_util::future::try_join_all(permits).await?;
        }
        let lineage = client
            .get_lineage()
            .await
            .context("no ledger was founded; see `mergeledger status`")?;
        self.record_lineage(lineage)?;
        Ok(lineage)
    }

    pub(super) fn write_lineage_file(&self, lineage: Option<Lineage>) -> anyhow::Result<()> {
        let text = serde_json::to_string(&LineageFile { lineage })? + "\n";
        Ok(replace_file(&self.get_lineage_path(), &text)?)
    }

    fn record_lineage(&self, lineage: Lineage) -> anyhow::Result<()> {
        self.write_lineage_file(Some(lineage))?;
        let paths = Role::ALL.map(|role| self.get_profile_path(role.as_str()));
        for path in paths.iter().filter(|path| path.exists()) {
            let profile = Profile { lineage: Some(lineage), ..Profile::load(path)? };
            replace_file(path, &toml::to_string(&profile)?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }
}

/// Returns a client once every node answers, one has a ledger, or `timeout` has passed.
async fn wait_for_nodes(profile: &Profile, timeout: Duration) -> Result<Client, ClientError> {
    let (options, start_time) = (ClientOptions { timeout, ..Default::default() }, Instant::now());
    let client = loop {
        match Client::connect(profile, options.clone()).await {
            Err(ClientError::NoSeedReachable(_)) if start_time.elapsed() < timeout => {}
            result => break result?,
        }
        sleep(POLL_INTERVAL).await;
    };
    while start_time.elapsed() < timeout {
        let results = client.get_node_statuses().await;
        let mut statuses = results.iter().flat_map(|(_, result)| result);
        if statuses.clone().count() == results.len()
            || statuses.any(|status| status.sequencer.lineage.is_some())
        {
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(client)
}

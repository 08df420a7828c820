//! The indexer process of a local cluster.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::bail;
use mergeledger_client::index::{IndexClient, Period};
use mergeledger_client::{Client, ClientOptions};
use mergeledger_types::{AccountId, BlockNumber, Role};
use serde::{Deserialize, Serialize};

use super::process::{LocalProcess, describe_exit, spawn_process};
use super::{LocalCluster, POLL_INTERVAL, ports::reserve_ports};
use crate::deployment::create_profile;

const NAME: &str = "indexer";
const HOST: &str = "127.0.0.1";

#[derive(Clone, Serialize, Deserialize)]
pub struct LocalIndexer {
    /// Of the most recent process.
    pub pid: u32,
    pub address: String,
    pub sqlite_file: PathBuf,
    pub log_file: PathBuf,
}

impl LocalCluster {
    /// Starts the indexer if it is down, and waits until it answers. It may still be catching up.
    pub async fn start_indexer(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let deadline = Instant::now() + timeout;
        let options = ClientOptions { timeout, ..ClientOptions::default() };
        let client = Client::connect(&self.load_profile()?, options).await?;
        let index = IndexClient::new(client.clone(), Duration::ZERO);
        let mut has_spawned = false;
        loop {
            // Repeated, because an indexer that was just killed may still have been running.
            if self.find_indexer_process().is_none() {
                if let Some(indexer) = self.manifest.indexer.as_ref().filter(|_| has_spawned) {
                    bail!("the indexer {}", describe_exit(&indexer.log_file));
                }
                self.spawn_indexer(&client)?;
                has_spawned = true;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            match index.get_balance(AccountId(0), Period::default(), Some(BlockNumber(0))).await {
                Ok(_) => return Ok(()),
                Err(error) if Instant::now() >= deadline => {
                    bail!("the indexer does not serve after {timeout:?}: {error}")
                }
                Err(_) => {}
            }
        }
    }

    pub(super) fn find_indexer_process(&self) -> Option<LocalProcess> {
        let pid = self.manifest.indexer.as_ref()?.pid;
        LocalProcess::find_running(pid, &self.deployment.get_profile_path(NAME))
    }

    fn spawn_indexer(&mut self, client: &Client) -> anyhow::Result<()> {
        let profile_path = self.deployment.get_profile_path(NAME);
        if !profile_path.exists() {
            let config = client.get_cached_config();
            let authority = self.deployment.load_authority(config.cluster_id)?;
            let principal =
                mergeledger_types::Principal::Client { name: NAME.into(), role: Role::Admin };
            create_profile(&authority, &config, &principal, &[HOST.to_owned()])?
                .save(&profile_path)?;
        }
        let address = match &self.manifest.indexer {
            Some(indexer) => indexer.address.clone(),
            None => format!("{HOST}:{}", reserve_ports(1)?[0]),
        };
        let sqlite_file = self.deployment.directory.join("index.sqlite");
        let log_file = self.deployment.directory.join("indexer.log");
        let pid = spawn_process(&log_file, |command| {
            command.args(["indexer", "--listen", &address, "--profile"]).arg(&profile_path);
            command.arg("--sqlite").arg(&sqlite_file)
        })?;
        self.manifest.indexer = Some(LocalIndexer { pid, address, sqlite_file, log_file });
        self.save_manifest()
    }
}

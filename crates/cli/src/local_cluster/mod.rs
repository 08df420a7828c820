//! A cluster of node processes on loopback, in one directory.

mod indexer;
mod layout;
mod ports;
mod process;
mod restore;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use mergeledger_archive::{Archive, ArchiveUrl};
use mergeledger_backup::{RestoreTarget, find_restore_point};
use mergeledger_client::{AdminCommand, Client, ClientOptions, Profile};
use mergeledger_protocol::archive::LedgerEnd;
use mergeledger_server::NodeFile;
use mergeledger_transport::durable_file::{create_directory, replace_file};
use mergeledger_types::{AssetId, BlockNumber, ClusterId, Lineage, NodeId};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

pub use self::layout::LocalLayout;
use self::layout::MAX_NODE_COUNT;
use self::process::LocalProcess;
use crate::deployment::Deployment;
use crate::output::print_diagnostic;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const CREATION_MARKER_NAME: &str = "cluster.json.incomplete";
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct LocalCluster {
    deployment: Deployment,
    pub manifest: Manifest,
    /// The manifest is the only record of the processes, so commands must not overlap.
    _directory_lock: File,
}

/// The content of `cluster.json`, which scripts rely on.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub profile: PathBuf,
    pub token: String,
    pub nodes: Vec<LocalNode>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub indexer: Option<indexer::LocalIndexer>,
    /// Set from the creation of the directory until its ledger is founded.
    #[serde(default)]
    needs_bootstrap: bool,
    /// Kept, so that a start without options continues an interrupted restore.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore_target: Option<RestoreTarget>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    restored_block: Option<BlockNumber>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    restored_lineage: Option<Lineage>,
}

#[derive(Serialize, Deserialize)]
pub struct LocalNode {
    pub id: NodeId,
    /// Of the node's most recent process. `None` before its first start.
    pub pid: Option<u32>,
    pub data_directory: PathBuf,
    pub http_url: String,
    pub log_file: PathBuf,
}

impl LocalCluster {
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let path = get_manifest_path(directory);
        let describe_error = || format!("cannot read {}; is this a local cluster?", path.display());
        let _directory_lock = lock_directory(directory).with_context(describe_error)?;
        let text = std::fs::read_to_string(&path).with_context(describe_error)?;
        let manifest = serde_json::from_str(&text).with_context(describe_error)?;
        Ok(Self {
            deployment: Deployment { directory: directory.canonicalize()? },
            manifest,
            _directory_lock,
        })
    }

    pub fn open_or_create(
        directory: &Path,
        layout: &LocalLayout,
        restore_target: Option<RestoreTarget>,
    ) -> anyhow::Result<Self> {
        if get_manifest_path(directory).exists() {
            let mut cluster = Self::open(directory)?;
            let file = NodeFile::load(&cluster.deployment.get_node_file_path(NodeId(1)))?;
            layout.check_existing_cluster(&file)?;
            if let Some(archive) = &layout.archive {
                cluster.enable_archive(archive)?;
            }
            if let Some(target) = restore_target {
                cluster.set_restore_target(target)?;
            }
            return Ok(cluster);
        }
        let mut topology = layout.create_topology()?;
        // A mistaken option leaves no directory behind.
        layout.archive.iter().try_for_each(check_archive_access)?;
        if let Some(target) = &restore_target {
            let shard_count = find_restore_point(target)?.get_shard_count();
            if layout.local_history_mib.is_some() {
                topology.shard_count = layout.shards.or(shard_count.0.try_into().ok());
            }
        }
        topology.create_genesis(ClusterId(0))?;
        create_directory(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let directory_lock = lock_directory(directory)?;
        if get_manifest_path(directory).exists() {
            drop(directory_lock);
            return Self::open_or_create(directory, layout, restore_target);
        }
        let deployment = Deployment { directory: directory.canonicalize()? };
        // No node starts while this file exists, so an interrupted creation leaves nothing of value.
        let marker_path = directory.join(CREATION_MARKER_NAME);
        if marker_path.exists() {
            deployment
                .list_initial_files(MAX_NODE_COUNT.into())
                .iter()
                .try_for_each(std::fs::remove_file)?;
        }
        deployment.ensure_no_initial_files(MAX_NODE_COUNT.into())?;
        replace_file(&marker_path, "")?;
        let genesis = deployment.create_cluster(&topology)?;
        let describe_node = |id| {
            let file = NodeFile::load(&deployment.get_node_file_path(id))?;
            let log_file = deployment.directory.join(format!("node-{id}.log"));
            let http_url = format!("http://{}", file.http_address);
            anyhow::Ok(LocalNode {
                id,
                pid: None,
                data_directory: file.data_directory,
                http_url,
                log_file,
            })
        };
        let manifest = Manifest {
            needs_bootstrap: true,
            indexer: None,
            restore_target,
            restored_block: None,
            restored_lineage: None,
            profile: deployment.get_profile_path("admin"),
            token: std::fs::read_to_string(deployment.get_token_path())?.trim().to_owned(),
            nodes: genesis
                .nodes
                .iter()
                .map(|node| describe_node(node.id))
                .collect::<Result<_, _>>()?,
        };
        let cluster = Self { deployment, manifest, _directory_lock: directory_lock };
        cluster.write_manifest(&marker_path)?;
        std::fs::rename(marker_path, get_manifest_path(directory))?;
        Ok(cluster)
    }

    pub fn load_profile(&self) -> anyhow::Result<Profile> {
        Ok(Profile::load(&self.manifest.profile)?)
    }

    /// Starts the nodes that are down, waits until all serve, and registers the test asset.
    pub async fn start_nodes(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let (profile, deadline) = (self.load_profile()?, Instant::now() + timeout);
        let (mut started_nodes, mut client) = (Vec::new(), None);
        loop {
            // Repeated, because a node that was just killed may still have been running.
            self.spawn_missing_nodes(&mut started_nodes)?;
            tokio::time::sleep(POLL_INTERVAL).await;
            match self.check_readiness(&profile, &mut client).await {
                Ok(()) => break,
                Err(error) if error.is::<LedgerEnd>() => return Err(error),
                Err(error) if Instant::now() >= deadline => {
                    let directory = self.deployment.directory.display();
                    bail!(
                        "the cluster does not serve after {timeout:?}: {error}; logs are in {directory}"
                    )
                }
                Err(_) => {}
            }
        }
        register_test_asset(&profile, timeout).await
    }

    /// Also stops the indexer. Returns how many nodes were running.
    pub async fn stop_nodes(&self) -> anyhow::Result<usize> {
        let list_nodes = || self.manifest.nodes.iter().filter_map(|node| self.find_process(node));
        let list_running = || list_nodes().chain(self.find_indexer_process());
        let running_count = list_nodes().count();
        // A paused process handles SIGTERM only after SIGCONT.
        for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
            for process in list_running() {
                signals.iter().try_for_each(|signal| process.send_signal(*signal))?;
            }
            let deadline = Instant::now() + STOP_TIMEOUT;
            while list_running().next().is_some() && Instant::now() < deadline {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        ensure!(list_running().next().is_none(), "some nodes still run after SIGKILL");
        Ok(running_count)
    }

    pub fn signal_node(&self, id: NodeId, signal: Signal) -> anyhow::Result<()> {
        let node = self.manifest.nodes.iter().find(|node| node.id == id);
        let process = node.and_then(|node| self.find_process(node));
        Ok(process.with_context(|| format!("node {id} is not running"))?.send_signal(signal)?)
    }

    fn enable_archive(&self, archive: &ArchiveUrl) -> anyhow::Result<()> {
        let is_stopped = self.manifest.nodes.iter().all(|node| self.find_process(node).is_none());
        for node in &self.manifest.nodes {
            match NodeFile::load(&self.deployment.get_node_file_path(node.id))?.archive {
                Some(current) => {
                    ensure!(current == *archive, "--archive differs from the cluster's, {current}")
                }
                None if is_stopped => {
                    check_archive_access(archive)?;
                    self.deployment.set_archive(node.id, archive)?;
                }
                None => bail!("run `mergeledger local stop` before adding --archive"),
            }
        }
        Ok(())
    }

    fn find_process(&self, node: &LocalNode) -> Option<LocalProcess> {
        LocalProcess::find_running(node.pid?, &self.deployment.get_node_file_path(node.id))
    }

    fn spawn_missing_nodes(&mut self, started_nodes: &mut Vec<NodeId>) -> anyhow::Result<()> {
        let mut removed_nodes = Vec::new();
        for index in 0..self.manifest.nodes.len() {
            let node = &self.manifest.nodes[index];
            if self.find_process(node).is_some() {
                continue;
            }
            if started_nodes.contains(&node.id) {
                let description = process::describe_exit(&node.log_file);
                let is_removed = description.ends_with("has been removed from the cluster");
                ensure!(is_removed, "node {} {description}", node.id);
                removed_nodes.push(node.id);
                continue;
            }
            started_nodes.push(node.id);
            let node_file = self.deployment.get_node_file_path(node.id);
            let pid = process::spawn_process(&node.log_file, |command| {
                command.arg("start").arg(&node_file)
            })?;
            self.manifest.nodes[index].pid = Some(pid);
            self.save_manifest()?;
        }
        if !removed_nodes.is_empty() {
            self.manifest.nodes.retain(|node| !removed_nodes.contains(&node.id));
            self.save_manifest()?;
        }
        Ok(())
    }

    async fn check_readiness(
        &mut self,
        profile: &Profile,
        cached_client: &mut Option<Client>,
    ) -> anyhow::Result<()> {
        if self.manifest.needs_bootstrap {
            if self.deployment.load_lineage()?.is_none() {
                self.deployment.bootstrap_cluster(profile, ATTEMPT_TIMEOUT, None).await?;
            }
            self.manifest.needs_bootstrap = false;
            self.save_manifest()?;
        }
        let options = ClientOptions { timeout: ATTEMPT_TIMEOUT, ..ClientOptions::default() };
        let client = match cached_client {
            Some(client) => client,
            None => cached_client.insert(Client::connect(profile, options).await?),
        };
        for (record, status) in client.get_node_statuses().await {
            if self.manifest.nodes.iter().any(|node| node.id == record.id) {
                let status = status?;
                if let Some(end) = status.sequencer.ledger_state.find_end() {
                    return Err(end.into());
                }
                if let Some(reason) = status.sequencer.waiting_for {
                    bail!("node {} waits for {reason}", record.id);
                }
                ensure!(status.is_serving, "node {} is catching up", record.id);
            }
        }
        Ok(())
    }

    fn save_manifest(&self) -> anyhow::Result<()> {
        self.write_manifest(&get_manifest_path(&self.deployment.directory))
    }

    fn write_manifest(&self, path: &Path) -> anyhow::Result<()> {
        Ok(replace_file(path, &(serde_json::to_string_pretty(&self.manifest)? + "\n"))?)
    }
}

fn lock_directory(directory: &Path) -> std::io::Result<File> {
    let file = File::open(directory)?;
    if file.try_lock().is_err() {
        print_diagnostic!("waiting for another command that uses {}", directory.display());
        file.lock()?;
    }
    Ok(file)
}

fn check_archive_access(url: &ArchiveUrl) -> anyhow::Result<()> {
    Ok(Archive::open(url)?.list_directories("").map(drop)?)
}

fn get_manifest_path(directory: &Path) -> PathBuf {
    directory.join("cluster.json")
}

async fn register_test_asset(profile: &Profile, timeout: Duration) -> anyhow::Result<()> {
    let options = ClientOptions { timeout, ..ClientOptions::default() };
    let client = Client::connect(profile, options).await?;
    if client.get_current_config().await?.origin.is_some() {
        return Ok(());
    }
    let command = AdminCommand::CreateAsset { id: AssetId(1), code: "XTS".to_owned(), scale: 2 };
    client.administer(command).await.context("cannot register asset 1")
}

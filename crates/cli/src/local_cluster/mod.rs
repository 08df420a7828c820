//! A cluster of node processes on loopback, in one directory.

mod ports;
mod process;

use std::net::Ipv4Addr;
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use mergeledger_client::{AdminCommand, Client, ClientOptions, Profile};
use mergeledger_server::{NodeFile, count_available_cores};
use mergeledger_types::{AssetId, NodeId};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use self::process::NodeProcess;
use crate::deployment::{Deployment, NodeSpecification, Topology};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct LocalCluster {
    deployment: Deployment,
    pub manifest: Manifest,
}

/// The content of `cluster.json`, which scripts rely on.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub profile: PathBuf,
    pub token: String,
    pub nodes: Vec<LocalNode>,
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

/// Settings that are fixed when the cluster is created.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct LocalLayout {
    /// Number of node processes; fewer than 3 have no replication [default: 3]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub nodes: Option<u16>,
    /// Time between blocks [default: 200ms]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub block_interval: Option<Duration>,
    /// Number of full copies of the ledger: 1, 3 or 5 [default: 3]
    #[arg(long, value_name = "COUNT")]
    pub rows: Option<u8>,
    /// Number of shards [default: 120]
    #[arg(long, value_name = "COUNT")]
    pub shards: Option<NonZeroU16>,
    /// Cores per node [default: this machine's cores divided by the nodes]
    #[arg(long, value_name = "COUNT")]
    pub workers: Option<NonZeroUsize>,
}

impl LocalCluster {
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let path = get_manifest_path(directory);
        let describe_error = || format!("cannot read {}; is this a local cluster?", path.display());
        let text = std::fs::read_to_string(&path).with_context(describe_error)?;
        let manifest = serde_json::from_str(&text).with_context(describe_error)?;
        Ok(Self { deployment: Deployment { directory: directory.canonicalize()? }, manifest })
    }

    pub fn open_or_create(directory: &Path, layout: &LocalLayout) -> anyhow::Result<Self> {
        if get_manifest_path(directory).exists() {
            let cluster = Self::open(directory)?;
            cluster.check_layout(layout)?;
            return Ok(cluster);
        }
        let genesis = Deployment { directory: directory.to_owned() }
            .create_cluster(&create_topology(layout)?)?;
        let deployment = Deployment { directory: directory.canonicalize()? };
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
            profile: deployment.get_profile_path("admin"),
            token: std::fs::read_to_string(deployment.get_token_path())?.trim().to_owned(),
            nodes: genesis
                .nodes
                .iter()
                .map(|node| describe_node(node.id))
                .collect::<Result<_, _>>()?,
        };
        let cluster = Self { deployment, manifest };
        cluster.save_manifest()?;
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

    /// Returns how many nodes were running.
    pub async fn stop_nodes(&self) -> anyhow::Result<usize> {
        let list_running = || self.manifest.nodes.iter().filter_map(|node| self.find_process(node));
        let running_count = list_running().count();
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

    fn find_process(&self, node: &LocalNode) -> Option<NodeProcess> {
        NodeProcess::find_running(node.pid?, &self.deployment.get_node_file_path(node.id))
    }

    fn spawn_missing_nodes(&mut self, started_nodes: &mut Vec<NodeId>) -> anyhow::Result<()> {
        for index in 0..self.manifest.nodes.len() {
            let node = &self.manifest.nodes[index];
            if self.find_process(node).is_some() {
                continue;
            }
            if started_nodes.contains(&node.id) {
                let log = std::fs::read_to_string(&node.log_file).unwrap_or_default();
                let last_line = log.lines().next_back().unwrap_or_default();
                bail!(
                    "node {} exited; {} ends with: {last_line}",
                    node.id,
                    node.log_file.display()
                );
            }
            started_nodes.push(node.id);
            let node_file = self.deployment.get_node_file_path(node.id);
            self.manifest.nodes[index].pid = Some(process::spawn_node(&node_file, &node.log_file)?);
            self.save_manifest()?;
        }
        Ok(())
    }

    async fn check_readiness(
        &self,
        profile: &Profile,
        cached_client: &mut Option<Client>,
    ) -> anyhow::Result<()> {
        let options = ClientOptions { timeout: Duration::from_secs(2), ..ClientOptions::default() };
        let client = match cached_client {
            Some(client) => client,
            None => cached_client.insert(Client::connect(profile, options).await?),
        };
        for (record, status) in client.get_node_statuses().await {
            if self.manifest.nodes.iter().any(|node| node.id == record.id) {
                let status = status?;
                if let Some(reason) = status.sequencer.waiting_for {
                    bail!("node {} waits for {reason}", record.id);
                }
                ensure!(status.is_serving, "node {} is catching up", record.id);
            }
        }
        Ok(())
    }

    fn check_layout(&self, layout: &LocalLayout) -> anyhow::Result<()> {
        let file = NodeFile::load(&self.deployment.get_node_file_path(NodeId(1)))?;
        let genesis = &file.genesis;
        for (option, is_different) in [
            (
                "--nodes",
                layout.nodes.is_some_and(|count| usize::from(count) != genesis.nodes.len()),
            ),
            (
                "--block-interval",
                layout.block_interval.is_some_and(|time| time != genesis.block_interval),
            ),
            ("--rows", layout.rows.is_some_and(|count| count != genesis.row_count)),
            (
                "--shards",
                layout.shards.is_some_and(|count| count.get() != genesis.get_shard_count().0),
            ),
            ("--workers", layout.workers.is_some_and(|count| Some(count) != file.worker_count)),
        ] {
            ensure!(
                !is_different,
                "{option} differs from the existing cluster; use a new directory"
            );
        }
        Ok(())
    }

    fn save_manifest(&self) -> anyhow::Result<()> {
        // A temporary file has mode 0600, which the token needs.
        let file = tempfile::NamedTempFile::new_in(&self.deployment.directory)?;
        std::fs::write(file.path(), serde_json::to_string_pretty(&self.manifest)? + "\n")?;
        file.persist(get_manifest_path(&self.deployment.directory))?;
        Ok(())
    }
}

fn get_manifest_path(directory: &Path) -> PathBuf {
    directory.join("cluster.json")
}

fn create_topology(layout: &LocalLayout) -> anyhow::Result<Topology> {
    let node_count = usize::from(layout.nodes.unwrap_or(3));
    let cores_per_node = NonZeroUsize::new(count_available_cores().get() / node_count);
    let create_node = |ports: &[u16]| NodeSpecification {
        host: Ipv4Addr::LOCALHOST.to_string(),
        port: ports[0],
        http_port: ports[1],
        worker_count: layout.workers.or(cores_per_node).or(Some(NonZeroUsize::MIN)),
        history_cache_mib: None,
        ..NodeSpecification::default()
    };
    Ok(Topology {
        row_count: layout.rows,
        shard_count: layout.shards,
        block_interval: layout.block_interval,
        nodes: ports::reserve_ports(2 * node_count)?.chunks(2).map(create_node).collect(),
    })
}

async fn register_test_asset(profile: &Profile, timeout: Duration) -> anyhow::Result<()> {
    let options = ClientOptions { timeout, ..ClientOptions::default() };
    let client = Client::connect(profile, options).await?;
    let command = AdminCommand::CreateAsset { id: AssetId(1), code: "XTS".to_owned(), scale: 2 };
    client.administer(command).await.context("cannot register asset 1")
}

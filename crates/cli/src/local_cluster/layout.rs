//! The options that shape a local cluster.

use std::net::Ipv4Addr;
use std::num::{NonZeroU16, NonZeroU32, NonZeroUsize};
use std::time::Duration;

use anyhow::ensure;
use mergeledger_archive::ArchiveUrl;
use mergeledger_client::{Client, ClientOptions, Profile};
use mergeledger_server::{DurationSetting, NodeFile, count_available_cores};

use super::ports::reserve_ports;
use crate::deployment::{NodeSpecification, Topology};

pub(super) const MAX_NODE_COUNT: u16 = 1000;

/// Settings that are fixed when the cluster is created.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct LocalLayout {
    /// Number of node processes; fewer than 3 have no replication [default: 3]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_NODE_COUNT)))]
    pub nodes: Option<u16>,
    /// Time between blocks [default: 200ms]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub block_interval: Option<Duration>,
    /// Least time between blocks; a lower value permits early cuts [default: the block interval]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub min_block_interval: Option<Duration>,
    /// Number of full copies of the ledger: 1, 3 or 5 [default: 3]
    #[arg(long, value_name = "COUNT")]
    pub rows: Option<u8>,
    /// Number of shards [default: 60 for up to 17 nodes]
    #[arg(long, value_name = "COUNT")]
    pub shards: Option<NonZeroU16>,
    /// Cores per node [default: this machine's cores divided by the nodes]
    #[arg(long, value_name = "COUNT")]
    pub workers: Option<NonZeroUsize>,
    /// Downtime after which a node's replicas are re-created in its row [default: 5m]
    #[arg(long, value_name = "DURATION")]
    pub rereplication_timeout: Option<DurationSetting>,
    /// Directory or s3://BUCKET/PREFIX for history and backups; later starts keep it
    #[arg(long, value_name = "URL", value_parser = ArchiveUrl::parse_argument)]
    pub archive: Option<ArchiveUrl>,
    /// Above this size, each node deletes its oldest archived history [default: keep all]
    #[arg(long, value_name = "SIZE")]
    pub local_history_mib: Option<NonZeroU32>,
}

impl LocalLayout {
    pub(super) fn create_topology(&self) -> anyhow::Result<Topology> {
        let node_count = usize::from(self.nodes.unwrap_or(3));
        let has_enough_nodes = self.rows.is_none_or(|count| usize::from(count) <= node_count);
        anyhow::ensure!(has_enough_nodes, "each row needs a node, but --rows exceeds --nodes");
        let cores_per_node = NonZeroUsize::new(count_available_cores().get() / node_count);
        let history_cache_mib = mergeledger_server::choose_index_memory_bytes(node_count)
            .and_then(|bytes| NonZeroU32::new((bytes >> 20) as u32));
        let create_node = |ports: &[u16]| NodeSpecification {
            host: Ipv4Addr::LOCALHOST.to_string(),
            port: ports[0],
            http_port: ports[1],
            worker_count: self.workers.or(cores_per_node).or(Some(NonZeroUsize::MIN)),
            history_cache_mib,
            local_history_mib: self.local_history_mib,
            rereplication_timeout: self.rereplication_timeout,
            ..NodeSpecification::default()
        };
        Ok(Topology {
            row_count: self.rows.or((node_count < 3).then_some(1)),
            shard_count: self.shards,
            block_interval: self.block_interval,
            min_block_interval: self.min_block_interval,
            max_open_holds_per_shard: None,
            archive: self.archive.clone(),
            nodes: reserve_ports(2 * node_count)?.chunks(2).map(create_node).collect(),
        })
    }

    /// Fails if a given option differs from the existing cluster that `file` belongs to.
    pub(super) fn check_existing_cluster(&self, file: &NodeFile) -> anyhow::Result<()> {
        let NodeFile { genesis, worker_count, rereplication_timeout, .. } = file;
        check_option("--nodes", self.nodes.map(usize::from), genesis.nodes.len())?;
        check_option("--block-interval", self.block_interval, genesis.block_interval)?;
        check_option("--rows", self.rows, genesis.row_count)?;
        check_option("--shards", self.shards.map(u16::from), genesis.get_shard_count().0)?;
        let requested_timeout = self.rereplication_timeout.map(Some);
        check_option("--rereplication-timeout", requested_timeout, *rereplication_timeout)?;
        check_option(
            "--local-history-mib",
            self.local_history_mib.map(Some),
            file.local_history_mib,
        )?;
        check_option("--workers", self.workers.map(Some), *worker_count)
    }

    /// Fails if a given option differs from a setting that `cluster set` can change.
    pub async fn check_running_cluster(&self, profile: &Profile) -> anyhow::Result<()> {
        let Some(requested) = self.min_block_interval else { return Ok(()) };
        let client = Client::connect(profile, ClientOptions::default()).await?;
        let actual = client.get_current_config().await?.get_min_block_interval();
        ensure!(
            requested == actual,
            "the cluster runs with a --min-block-interval of {actual:?}, not {requested:?}; change \
             it with `mergeledger cluster set --min-block-interval`"
        );
        Ok(())
    }
}

fn check_option<T: PartialEq>(name: &str, requested: Option<T>, actual: T) -> anyhow::Result<()> {
    let is_compatible = requested.is_none_or(|requested| requested == actual);
    ensure!(is_compatible, "{name} differs from the existing cluster; use a new directory");
    Ok(())
}

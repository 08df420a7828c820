//! The operator's description of a new cluster, and its translation into rows and shards.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::{NonZeroU16, NonZeroU32, NonZeroUsize};
use std::{path::PathBuf, time::Duration};

use anyhow::ensure;
use mergeledger_archive::ArchiveUrl;
use mergeledger_client::{ClusterConfig, NodeRecord};
use mergeledger_protocol::config::DEFAULT_BLOCK_INTERVAL;
use mergeledger_protocol::early_cuts::SHORTEST_BLOCK_INTERVAL;
use mergeledger_server::DurationSetting;
use mergeledger_types::{ClusterId, NodeId, ShardCount};
use serde::{Deserialize, Deserializer, de::Error};

use super::hosts::ensure_one_row_per_host;
use super::rows::{RowAssignment, assign_rows};

pub const MAX_BLOCK_INTERVAL: Duration = Duration::from_secs(10);

const MAX_VOTER_COUNT: usize = 5;
const DEFAULT_PORT: u16 = 7400;
const DEFAULT_HTTP_PORT: u16 = 7401;
/// Each shard costs CPU time in every block, and the count bounds a row's growth. See
/// `journal/payment-cost.md`.
const DEFAULT_SHARDS_PER_NODE: usize = 12;
/// Half of what a shard can store, because a restore into fewer shards joins their holds.
const MAX_OPEN_HOLDS_PER_SHARD: u32 = 16_000_000;
const MIN_DEFAULT_SHARD_COUNT: usize = 60;
const LARGE_ROW_SHARD_COUNT: usize = 240;
/// From this row size on, nodes for the sequencer alone cost at most a few percent of the capacity.
const MIN_DEDICATED_VOTER_ROW_SIZE: usize = 48;

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    pub row_count: Option<u8>,
    pub shard_count: Option<NonZeroU16>,
    #[serde(default, with = "humantime_serde")]
    pub block_interval: Option<Duration>,
    #[serde(default, with = "humantime_serde")]
    pub min_block_interval: Option<Duration>,
    pub max_open_holds_per_shard: Option<u32>,
    #[serde(default, deserialize_with = "deserialize_archive")]
    pub archive: Option<ArchiveUrl>,
    /// Node IDs count from 1 in this order.
    pub nodes: Vec<NodeSpecification>,
}

#[derive(Clone, Debug, Default, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct NodeSpecification {
    /// Host name or IP address at which nodes and clients reach the node
    #[arg(long)]
    pub host: String,
    /// The node's region, which selects its row
    #[arg(long)]
    pub region: Option<String>,
    #[arg(skip)]
    pub zone: Option<String>,
    /// Port of the binary protocol
    #[arg(long, default_value_t = DEFAULT_PORT)]
    #[serde(default = "get_default_port")]
    pub port: u16,
    /// Port of the HTTP API and of monitoring
    #[arg(long, default_value_t = DEFAULT_HTTP_PORT)]
    #[serde(default = "get_default_http_port")]
    pub http_port: u16,
    /// Give the node no shard replicas
    #[arg(long)]
    #[serde(default)]
    pub sequencer_only: bool,
    /// Absolute, or relative to the node file [default: node-ID/data]
    #[arg(long, value_name = "DIR")]
    pub data_directory: Option<PathBuf>,
    /// Cores that the node uses [default: all]
    #[arg(long, value_name = "COUNT")]
    pub worker_count: Option<NonZeroUsize>,
    /// Memory for the duplicate check; 1 MiB serves about 800,000 random payment IDs
    /// [default: 60% of the memory above 1.5 GiB]
    #[arg(long, value_name = "SIZE")]
    pub history_cache_mib: Option<NonZeroU32>,
    /// Above this size, the node deletes its oldest archived history [default: keep all]
    #[arg(long, value_name = "SIZE")]
    pub local_history_mib: Option<NonZeroU32>,
    /// Downtime after which a node's replicas are re-created; use one value on all nodes [default: 5m]
    #[arg(long, value_name = "DURATION")]
    pub rereplication_timeout: Option<DurationSetting>,
    /// Has no effect; files and scripts of version 0.2 may set it
    #[arg(long, hide = true)]
    pub speed_placement: Option<bool>,
}

fn deserialize_archive<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<ArchiveUrl>, D::Error> {
    let text = String::deserialize(input)?;
    (text != "none").then(|| text.parse().map_err(D::Error::custom)).transpose()
}

fn get_default_port() -> u16 {
    DEFAULT_PORT
}

fn get_default_http_port() -> u16 {
    DEFAULT_HTTP_PORT
}

impl NodeSpecification {
    pub fn validate_address(&self) -> anyhow::Result<()> {
        let Self { host, port, http_port, .. } = self;
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        let is_name = !host.is_empty() && host.bytes().all(is_name_byte);
        ensure!(
            is_name || host.parse::<IpAddr>().is_ok(),
            "host must be a host name or IP address without a port, got {host:?}"
        );
        ensure!(
            *port != 0 && *http_port != 0 && port != http_port,
            "port and http_port of {host} must differ and be non-zero, got {port} and {http_port}"
        );
        Ok(())
    }

    pub fn validate_local_history(&self, archive: Option<&ArchiveUrl>) -> anyhow::Result<()> {
        let is_valid = archive.is_some() || self.local_history_mib.is_none();
        ensure!(is_valid, "local_history_mib of host {} requires an archive", self.host);
        Ok(())
    }

    pub fn format_address(&self) -> String {
        let Self { host, port, .. } = self;
        if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
    }

    pub fn create_record(&self, id: NodeId, row: u8) -> NodeRecord {
        NodeRecord {
            id,
            row,
            address: self.format_address(),
            accepts_replicas: !self.sequencer_only,
        }
    }

    /// A node on a loopback host listens only there; any other on all interfaces.
    pub fn get_listen_ip(&self) -> IpAddr {
        match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        }
    }
}

impl Topology {
    pub fn parse_toml(text: &str) -> anyhow::Result<Self> {
        let topology = toml::from_str(text)?;
        ensure!(
            text.parse::<toml::Table>()?.contains_key("archive"),
            "archive is missing; add `archive = \"URL\"` as the first line, with a shared directory \
             or s3://BUCKET/PREFIX, or `archive = \"none\"` for a ledger without backups"
        );
        Ok(topology)
    }

    pub fn create_genesis(&self, cluster_id: ClusterId) -> anyhow::Result<ClusterConfig> {
        self.validate_addresses()?;
        self.nodes
            .iter()
            .try_for_each(|node| node.validate_local_history(self.archive.as_ref()))?;
        let block_interval = self.block_interval.unwrap_or(DEFAULT_BLOCK_INTERVAL);
        ensure!(
            (SHORTEST_BLOCK_INTERVAL..=MAX_BLOCK_INTERVAL).contains(&block_interval),
            "block_interval must be between 5ms and 10s, got {block_interval:?}"
        );
        let RowAssignment { row_count, node_rows, row_regions } =
            assign_rows(&self.nodes, self.row_count)?;
        let mut nodes: Vec<_> = (self.nodes.iter().zip(node_rows).zip(1..))
            .map(|((node, row), id)| node.create_record(NodeId(id), row))
            .collect();
        nodes.iter().try_for_each(|node| ensure_one_row_per_host(node, &nodes))?;
        if self.shard_count.is_none() {
            dedicate_voter_nodes(&mut nodes, row_count);
        }
        let min_row_size = find_min_row_size(&nodes, row_count);
        ensure!(
            min_row_size > 0,
            "each of {row_count} rows needs a node without sequencer_only, and no two rows can share \
             a host; add hosts, or set `row_count = 1` for a ledger without replication"
        );
        let shard_count = match self.shard_count {
            Some(count) => count.get(),
            // The smallest row limits capacity, so its nodes get equal shares.
            None => (DEFAULT_SHARDS_PER_NODE * min_row_size)
                .clamp(MIN_DEFAULT_SHARD_COUNT, LARGE_ROW_SHARD_COUNT)
                .next_multiple_of(min_row_size)
                .try_into()?,
        };
        let mut config = ClusterConfig::new(
            cluster_id,
            nodes,
            row_count,
            ShardCount(shard_count),
            block_interval,
        );
        let min_block_interval = self.min_block_interval.unwrap_or(block_interval);
        config.validate_min_block_interval(min_block_interval).map_err(anyhow::Error::msg)?;
        config.set_min_block_interval(min_block_interval, Default::default());
        config.spread_siblings();
        config.row_regions = row_regions;
        config.max_open_holds_per_shard = self.max_open_holds_per_shard;
        let hold_count = config.get_max_open_hold_count();
        ensure!(
            hold_count <= MAX_OPEN_HOLDS_PER_SHARD,
            "max_open_holds_per_shard must be at most {MAX_OPEN_HOLDS_PER_SHARD}, got {hold_count}"
        );
        Ok(config)
    }

    fn validate_addresses(&self) -> anyhow::Result<()> {
        let mut used_ports = BTreeSet::new();
        for node in &self.nodes {
            node.validate_address()?;
            for port in [node.port, node.http_port] {
                let host = &node.host;
                ensure!(used_ports.insert((host, port)), "two nodes use port {port} of {host}");
            }
        }
        Ok(())
    }
}

fn find_min_row_size(nodes: &[NodeRecord], row_count: u8) -> usize {
    let count_row_nodes =
        |row| nodes.iter().filter(|node| node.row == row && node.accepts_replicas).count();
    (0..row_count).map(count_row_nodes).min().unwrap_or(0)
}

/// Takes the same number of nodes from each row, so that the rows' shard ranges stay aligned.
fn dedicate_voter_nodes(nodes: &mut [NodeRecord], row_count: u8) {
    if nodes.iter().all(|node| node.accepts_replicas)
        && find_min_row_size(nodes, row_count) >= MIN_DEDICATED_VOTER_ROW_SIZE
    {
        for row in 0..row_count {
            let row_nodes = nodes.iter_mut().filter(|node| node.row == row);
            for node in row_nodes.take(MAX_VOTER_COUNT.div_ceil(row_count.into())) {
                node.accepts_replicas = false;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_genesis(text: &str) -> anyhow::Result<ClusterConfig> {
        Topology::parse_toml(&format!("archive = 'none'\n{text}"))?.create_genesis(ClusterId(1))
    }

    #[test]
    fn default_shard_count_is_multiple_of_smallest_row_without_its_dedicated_voters() {
        for (node_count, expected) in [
            (3, (3, 60, 0)),
            (16, (3, 60, 0)),
            (21, (3, 84, 0)),
            (36, (3, 144, 0)),
            (48, (3, 192, 0)),
            (96, (3, 256, 0)),
            (192, (3, 248, 6)),
            (1000, (3, 331, 6)),
        ] {
            let format_node = |index| format!("[[nodes]]\nhost = 'host-{index}'\n");
            let genesis = create_genesis(&(0..node_count).map(format_node).collect::<String>());
            let genesis = genesis.unwrap();
            let dedicated_count =
                genesis.nodes.iter().filter(|node| !node.accepts_replicas).count();
            let layout = (genesis.row_count, genesis.shards.len(), dedicated_count);
            assert_eq!(layout, expected, "{node_count} nodes");
        }
    }

    #[test]
    fn each_zone_is_one_row() {
        let genesis = create_genesis(
            "block_interval = '50ms'
             max_open_holds_per_shard = 7
             nodes = [{host = 'a', zone = 'y'}, {host = 'b', zone = 'x'}, {host = '::1', zone = 'z'},
                      {host = 'd', zone = 'x', port = 9, sequencer_only = true}]",
        );
        let genesis = genesis.unwrap();
        let nodes = genesis.nodes.iter().map(|node| (node.row, node.address.as_str()));
        assert!(nodes.eq([(1, "a:7400"), (0, "b:7400"), (2, "[::1]:7400"), (0, "d:9")]));
        assert_eq!(genesis.block_interval, Duration::from_millis(50));
        assert_eq!(genesis.get_max_open_hold_count(), 7);
        assert!(genesis.shards.iter().all(|shard| shard.replicas == [2, 1, 3].map(NodeId)));
    }

    /// Each node is `HOST`, or `HOST/ZONE`.
    fn assign_rows(nodes: &str) -> anyhow::Result<Vec<u8>> {
        let format_node = |(node, port): (&str, u16)| {
            let (host, zone) = node.split_once('/').unwrap_or((node, ""));
            format!("{{host = '{host}', zone = '{zone}', port = {port}, http_port = 1{port}}},")
        };
        let nodes = String::from_iter(nodes.split(' ').zip(100..).map(format_node));
        let genesis = create_genesis(&format!("nodes = [{nodes}]"))?;
        Ok(genesis.nodes.iter().map(|node| node.row).collect())
    }

    #[test]
    fn all_nodes_of_a_host_are_in_one_row() {
        for (nodes, expected) in [
            ("a a a b b b c c c", &[0, 0, 0, 1, 1, 1, 2, 2, 2][..]),
            ("a b c c d d", &[2, 2, 0, 0, 1, 1]),
            ("a A. fd00::1 FD00:0::1 10.0.0.1 ::ffff:10.0.0.1", &[0, 0, 1, 1, 2, 2]),
            ("127.0.0.1 127.0.0.1 127.0.0.2 127.0.0.3", &[0, 0, 1, 2]),
            ("localhost localhost localhost localhost", &[0, 1, 2, 0]),
            ("::1/x ::1/y ::1/z", &[0, 1, 2]),
        ] {
            assert_eq!(assign_rows(nodes).unwrap(), expected, "{nodes}");
        }
        for (nodes, expected) in [
            ("a a a", "no two rows can share a host"),
            ("a a b b", "no two rows can share a host"),
            ("a/x A/y b/z", "host a would have node 2 of row 1 and node 1 of row 0"),
        ] {
            let message = assign_rows(nodes).unwrap_err().to_string();
            assert!(message.contains(expected), "{nodes} gave {message:?}");
        }
    }

    #[test]
    fn archive_is_required_and_may_be_none() {
        let parse_archive = |line| {
            Topology::parse_toml(&format!("{line}\nnodes = []")).map(|topology| topology.archive)
        };
        assert!(parse_archive("").unwrap_err().to_string().contains("archive is missing"));
        assert!(parse_archive("archive = ''").is_err());
        assert_eq!(parse_archive("archive = 'none'").unwrap(), None);
        assert_eq!(parse_archive("archive = '/none'").unwrap(), "/none".parse().ok());
    }

    #[test]
    fn invalid_topology_names_cause() {
        for (text, expected) in [
            ("nodes = []", "needs a node"),
            ("nodes = [{host = 'a:7400'}]", "without a port"),
            ("nodes = [{host = 'a'}, {host = 'a'}]", "two nodes use port 7400"),
            ("nodes = [{host = 'a', zone = 'x'}, {host = 'b'}]", "all nodes or none"),
            ("nodes = [{host = 'a', zone = 'x'}, {host = 'b', zone = 'y'}]", "1, 3 or 5 rows"),
            ("row_count = 3\nnodes = [{host = 'a'}]", "needs a node"),
            ("nodes = [{host = 'a'}, {host = 'b'}]", "set `row_count = 1`"),
            ("nodes = [{host = '127.0.0.1'}]", "set `row_count = 1`"),
            (
                "row_count = 1\nmax_open_holds_per_shard = 16000001\nnodes = [{host = 'a'}]",
                "at most 16000000",
            ),
            (
                "row_count = 1\nmin_block_interval = '1s'\nnodes = [{host = 'a'}]",
                "min_block_interval",
            ),
            ("block_interval = '0s'\nnodes = [{host = 'a'}]", "block_interval"),
            ("shard_count = 0\nnodes = [{host = 'a'}]", "nonzero"),
            ("nodes = [{host = 'a', rereplication_timeout = '0s'}]", "at least 1s"),
            ("nodes = [{host = 'a', local_history_mib = 1024}]", "requires an archive"),
            ("nodes = [{hostname = 'a'}]", "unknown field"),
        ] {
            let message = create_genesis(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{text:?} gave {message:?}");
        }
    }
}

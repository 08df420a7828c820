//! `mergeledger node`.

mod wait;

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use mergeledger_archive::ArchiveUrl;
use mergeledger_client::{AdminCommand, Client, ClusterConfig, NodeRecord};
use mergeledger_protocol::client::REVOCATION_LEASE;
use mergeledger_types::NodeId;
use serde_json::json;

use super::backup::get_statuses;
use crate::deployment::{
    Deployment, DeploymentOption, NodeSpecification, ensure_one_row_per_host, iter_colocated_nodes,
};
use crate::exit::{CommandResult, ExitStatus, change_config, run_admin_command};
use crate::health::ClusterHealth;
use crate::options::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// List the nodes and their state
    List,
    /// Admit a node and write its node file; replicas move to it once it is started
    Add(AddArguments),
    /// Move a node's replicas away, then drop it from the cluster; its ID is never reused
    Remove {
        id: NodeId,
        /// Return at once; the cluster finishes the removal by itself
        #[arg(long)]
        no_wait: bool,
    },
    /// Show progress until no replica has to move; fail if the moves are blocked for --timeout
    Wait,
    /// Let a sequencer recovery proceed without a node that will never return with its data
    DeclareLost { id: NodeId },
}

#[derive(clap::Args)]
pub struct AddArguments {
    #[command(flatten)]
    node: NodeSpecification,
    /// The row, which should match the node's zone [default: that of the host's other nodes, or
    /// else the region's row with the fewest nodes]
    #[arg(long)]
    row: Option<u8>,
    /// An ID that no node has ever had [default: the next one]
    #[arg(long)]
    id: Option<NodeId>,
    #[command(flatten)]
    deployment: DeploymentOption,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let client = options.connect_client().await?;
    match arguments {
        Arguments::List => {
            let health = ClusterHealth::fetch(&client).await;
            print_result(options, &json!({"nodes": health.nodes}), health.create_node_table())?;
        }
        Arguments::Add(arguments) => add_node(options, &client, arguments).await?,
        Arguments::Remove { id, no_wait } => {
            ensure_member(&client, id).await?;
            run_admin_command(&client, AdminCommand::RemoveNode(id)).await?;
            if !no_wait {
                wait::wait_for_removal(&client, id).await?;
                // Until then, a node that is cut off may accept the removed node's certificate.
                tokio::time::sleep(REVOCATION_LEASE).await;
            }
            let text = format!("node {id} {}", if no_wait { "is leaving" } else { "is removed" });
            print_result(options, &json!({"id": id, "removed": !no_wait}), text)?;
        }
        Arguments::Wait => {
            wait::wait_for_balance(&client, client.get_timeout()).await?;
            print_result(options, &json!({"pending_move_count": 0}), "no replica has to move")?;
        }
        Arguments::DeclareLost { id } => {
            run_admin_command(&client, AdminCommand::DeclareNodeLost(id)).await?;
            let text = format!("declared node {id} lost; never start it with its old data");
            print_result(options, &json!({"id": id, "lost": true}), text)?;
        }
    }
    Ok(ExitStatus::Success)
}

async fn ensure_member(client: &Client, id: NodeId) -> anyhow::Result<()> {
    let is_member = client.get_current_config().await?.find_node(id).is_some();
    ensure!(is_member, "the cluster has no node {id}; see `mergeledger node list`");
    Ok(())
}

/// Can be repeated after a failure: an address that was already admitted keeps its ID.
async fn add_node(
    options: &GlobalOptions,
    client: &Client,
    arguments: AddArguments,
) -> anyhow::Result<()> {
    arguments.node.validate_address()?;
    let (config, deployment) =
        (client.get_current_config().await?, arguments.deployment.resolve_deployment(options));
    let authority = deployment.load_authority(config.cluster_id)?;
    let archive = find_archive(client, &deployment, &config).await?;
    arguments.node.validate_local_history(archive.as_ref())?;
    let max_id = config.nodes.last().map(|node| node.id).max(config.max_removed_node);
    let default_id = NodeId(max_id.map_or(1, |id| id.0.saturating_add(1)));
    let record = create_record(&config, &deployment, &arguments, default_id)?;
    ensure_one_row_per_host(&record, &config.nodes)?;
    let (id, row, path) = (record.id, record.row, deployment.get_node_file_path(record.id));
    ensure!(!path.exists(), "node {id} already has the node file {}", path.display());
    let genesis = create_genesis(&*change_config(client, AdminCommand::AddNode(record)).await?);
    ensure!(genesis.find_node(id).is_some(), "node {id} was removed in the meantime");
    deployment.write_node_file(&authority, &genesis, id, &arguments.node, archive)?;
    let text = format!(
        "Added node {id} to row {row}. Copy {} to {}, and run there: mergeledger start NODE_FILE\n\
         Then follow the replica moves: mergeledger node wait",
        path.display(),
        arguments.node.host,
    );
    print_result(options, &json!({"id": id, "row": row, "node_file": path}), text)
}

/// Omits the lists that grow with the credentials, because secret stores and systemd's
/// `LoadCredential` take at most 1 MiB. A node needs only the revocations before it registers.
/// The lower version makes its clients fetch the complete configuration.
fn create_genesis(config: &ClusterConfig) -> ClusterConfig {
    let mut genesis = config.clone();
    // Version 0 would permit the node to found a ledger.
    if genesis.version > 1 {
        genesis.version -= 1;
        (genesis.tokens, genesis.certificates, genesis.audit_log) = Default::default();
    }
    genesis
}

/// Returns the archive that most nodes use without an error. The deployment directory may lack
/// their node files or have outdated ones, so it only supplies a setting that is not in effect yet.
async fn find_archive(
    client: &Client,
    deployment: &Deployment,
    config: &ClusterConfig,
) -> anyhow::Result<Option<ArchiveUrl>> {
    let (statuses, mut node_counts) = (get_statuses(client).await, BTreeMap::new());
    ensure!(
        !statuses.is_empty(),
        "no node has answered with its archive setting; repeat this command"
    );
    for status in &statuses {
        let Some(backup) = &status.backup else { continue };
        let (working_count, count) = node_counts.entry(&backup.archive_url).or_insert((0, 0));
        *working_count += u32::from(status.archive.as_ref().is_some_and(|it| it.error.is_none()));
        *count += 1;
    }
    if let Some((url, _)) = node_counts.into_iter().max_by_key(|&(_, counts)| counts) {
        return Ok(Some(url.parse()?));
    }
    let archive = deployment.find_archive(config);
    ensure!(
        archive.is_some() || statuses.iter().all(|status| status.archive.is_none()),
        "this ledger has an archive, but no reachable node names it; set `archive` in the node \
         files, and restart the nodes"
    );
    Ok(archive)
}

fn create_record(
    config: &ClusterConfig,
    deployment: &Deployment,
    arguments: &AddArguments,
    default_id: NodeId,
) -> anyhow::Result<NodeRecord> {
    let address = arguments.node.format_address();
    let admitted = config.nodes.iter().find(|node| node.address == address);
    let id = arguments.id.or(admitted.map(|node| node.id)).unwrap_or_else(|| {
        let mut id = default_id;
        while deployment.get_node_file_path(id).exists() {
            id.0 += 1;
        }
        id
    });
    let count_row_nodes = |row: &u8| {
        let is_same_kind =
            |node: &&NodeRecord| node.accepts_replicas != arguments.node.sequencer_only;
        config.nodes.iter().filter(is_same_kind).filter(|node| node.row == *row).count()
    };
    let default_record = arguments.node.create_record(id, 0);
    let host_node = admitted.or(iter_colocated_nodes(&default_record, &config.nodes).next());
    let fixed_row = arguments.row.or(host_node.map(|node| node.row));
    let (region, regions) = (arguments.node.region.as_deref(), &config.row_regions);
    ensure!(
        region.is_some() || fixed_row.is_some() || regions.list_regions().len() <= 1,
        "pass --region or --row, because the rows are in the regions {}",
        regions.list_regions().join(", ")
    );
    let row = (fixed_row.map_or_else(|| (0..config.row_count).collect(), |row| vec![row]))
        .into_iter()
        .filter(|&row| region.is_none() || regions.find_region(row) == region)
        .min_by_key(count_row_nodes);
    let row = row.with_context(|| {
        let row = fixed_row.map_or("no row is".to_owned(), |row| format!("row {row} is not"));
        format!("{row} in region {}; see `mergeledger row list`", region.unwrap_or_default())
    })?;
    Ok(arguments.node.create_record(id, row))
}

//! `mergeledger node`.

mod admission;
mod wait;

use anyhow::{Context, ensure};
use mergeledger_client::{AdminCommand, Client, NodeRecord};
use mergeledger_types::NodeId;
use serde_json::json;

pub use self::admission::NodeAdmission;
pub use self::wait::wait_for_removal;
use crate::deployment::{DeploymentOption, NodeSpecification, iter_colocated_nodes};
use crate::exit::{CommandResult, ExitStatus, run_admin_command};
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
                wait_for_removal(&client, &[id]).await?;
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
    let mut admission = NodeAdmission::prepare(options, client, &arguments.deployment).await?;
    let row = select_row(&admission, &arguments)?;
    let record = admission.create_record(&arguments.node, arguments.id, row)?;
    let (id, path) = (record.id, admission.deployment.get_node_file_path(record.id));
    ensure!(!path.exists(), "node {id} already has the node file {}", path.display());
    run_admin_command(client, AdminCommand::AddNode(record)).await?;
    admission.write_node_files(client, &[(id, &arguments.node)]).await?;
    let text = format!(
        "Added node {id} to row {row}. Copy {} to {}, and run there: mergeledger start NODE_FILE\n\
         Then follow the replica moves: mergeledger node wait",
        path.display(),
        arguments.node.host,
    );
    print_result(options, &json!({"id": id, "row": row, "node_file": path}), text)
}

fn select_row(admission: &NodeAdmission, arguments: &AddArguments) -> anyhow::Result<u8> {
    let (config, admitted) = (&admission.config, admission.find_admitted_node(&arguments.node));
    let count_row_nodes = |row: &u8| {
        let is_same_kind =
            |node: &&NodeRecord| node.accepts_replicas != arguments.node.sequencer_only;
        config.nodes.iter().filter(is_same_kind).filter(|node| node.row == *row).count()
    };
    let default_record = arguments.node.create_record(admitted.map_or(NodeId(0), |it| it.id), 0);
    let host_node = admitted.or(iter_colocated_nodes(&default_record, &config.nodes).next());
    let fixed_row = arguments.row.or(host_node.map(|node| node.row));
    let (region, regions) = (arguments.node.region.as_deref(), &config.row_regions);
    ensure!(
        region.is_some() || fixed_row.is_some() || regions.list_regions().len() <= 1,
        "pass --region or --row, because the rows are in the regions {}",
        regions.list_regions().join(", ")
    );
    let roles = config.get_row_roles();
    let row = (fixed_row
        .map_or_else(|| (roles.all - roles.removing).iter().collect(), |row| vec![row]))
    .into_iter()
    .filter(|&row| region.is_none() || regions.find_region(row) == region)
    .min_by_key(count_row_nodes);
    row.with_context(|| {
        let row = fixed_row.map_or("no row is".to_owned(), |row| format!("row {row} is not"));
        format!("{row} in region {}; see `mergeledger row list`", region.unwrap_or_default())
    })
}

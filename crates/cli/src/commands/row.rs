//! `mergeledger row`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use mergeledger_client::{AdminCommand, Client, ClusterConfig, NodeRecord};
use mergeledger_protocol::regions::RowRegions;
use mergeledger_protocol::rows::{MAX_ROW_COUNT, RowRoles, RowSet};
use serde::Deserialize;
use serde_json::json;

use super::node::{NodeAdmission, wait_for_removal};
use crate::deployment::{DeploymentOption, NodeSpecification, validate_addresses};
use crate::exit::{CommandResult, ExitStatus, run_admin_command};
use crate::options::GlobalOptions;
use crate::output::{Table, join_items, print_result};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// List each row's region, role and nodes
    List,
    /// Admit the nodes of one new row and write their node files; five rows vote, or else three
    Add {
        /// TOML with the row's `nodes`, in the format of `init`
        file: PathBuf,
        #[command(flatten)]
        deployment: DeploymentOption,
    },
    /// End the rows' votes, then drop them and their nodes; the other rows keep their numbers
    Remove {
        #[arg(required = true, value_name = "ROW")]
        rows: Vec<u8>,
        /// Return at once; the cluster finishes the removal by itself
        #[arg(long)]
        no_wait: bool,
    },
    /// Name the region of every row; this moves nothing
    SetRegions {
        /// One name per row, in the order of `row list`
        #[arg(required = true, value_name = "REGION")]
        regions: Vec<String>,
    },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RowFile {
    nodes: Vec<NodeSpecification>,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let client = options.connect_client().await?;
    match arguments {
        Arguments::List => list_rows(options, &client).await?,
        Arguments::Add { file, deployment } => {
            let nodes = read_row_file(&file).with_context(|| file.display().to_string())?;
            add_row(options, &client, &nodes, &deployment).await?
        }
        Arguments::Remove { rows, no_wait } => {
            remove_rows(options, &client, &rows, no_wait).await?
        }
        Arguments::SetRegions { regions } => {
            run_admin_command(&client, AdminCommand::SetRowRegions(RowRegions(regions))).await?;
            list_rows(options, &client).await?
        }
    }
    Ok(ExitStatus::Success)
}

async fn list_rows(options: &GlobalOptions, client: &Client) -> anyhow::Result<()> {
    let config = client.get_current_config().await?;
    let (mut table, mut rows) = (Table::new(["ROW", "REGION", "ROLE", "NODES"]), Vec::new());
    let roles = config.get_row_roles();
    for row in roles.all.iter() {
        let (region, role) = (config.row_regions.find_region(row), describe_role(roles, row));
        let nodes = config.list_row_nodes(RowSet::from_row(row));
        table.add_row([&row, &region.unwrap_or("-"), &role, &join_items(&nodes)]);
        rows.push(json!({"row": row, "region": region, "role": role, "nodes": nodes}));
    }
    print_result(options, &json!({"rows": rows}), table)
}

fn describe_role(roles: RowRoles, row: u8) -> &'static str {
    if roles.removing.contains(row) {
        "leaving"
    } else if roles.voting.contains(row) {
        "voting"
    } else {
        "learner"
    }
}

fn read_row_file(path: &Path) -> anyhow::Result<Vec<NodeSpecification>> {
    let RowFile { nodes } = toml::from_str(&std::fs::read_to_string(path)?)?;
    let first = nodes.first().context("nodes is empty")?;
    ensure!(
        nodes.iter().all(|node| (&node.region, &node.zone) == (&first.region, &first.zone)),
        "the nodes of a row must have one region and zone; add one row at a time"
    );
    validate_addresses(&nodes)?;
    Ok(nodes)
}

/// Can be repeated after a failure: it then writes the missing node files.
async fn add_row(
    options: &GlobalOptions,
    client: &Client,
    nodes: &[NodeSpecification],
    deployment: &DeploymentOption,
) -> anyhow::Result<()> {
    let mut admission = NodeAdmission::prepare(options, client, deployment).await?;
    let row = match admission.find_admitted_node(&nodes[0]) {
        Some(record) => record.row,
        None => find_free_row(&admission.config)?,
    };
    let records = nodes.iter().map(|node| admission.create_record(node, None, row));
    let records = records.collect::<anyhow::Result<Vec<_>>>()?;
    let get_path = |record: &NodeRecord| admission.deployment.get_node_file_path(record.id);
    let unwritten_nodes = std::iter::zip(&records, nodes).filter(|it| !get_path(it.0).exists());
    let unwritten_nodes = Vec::from_iter(unwritten_nodes.map(|(record, node)| (record.id, node)));
    ensure!(!unwritten_nodes.is_empty(), "these nodes are already in row {row}");
    let command = AdminCommand::AddRow { nodes: records.clone(), region: nodes[0].region.clone() };
    run_admin_command(client, command).await?;
    admission.write_node_files(client, &unwritten_nodes).await?;

    let mut table = Table::new(["NODE", "ADDRESS", "NODE FILE"]);
    records.iter().for_each(|it| table.add_row([&it.id, &it.address, &get_path(it).display()]));
    let text = format!(
        "Added row {row} as a learner.\n{table}\nCopy each node file to its host, and run there: \
         mergeledger start NODE_FILE\nThen follow the copy: mergeledger node wait"
    );
    let nodes = records.iter().map(|it| json!({"id": it.id, "node_file": get_path(it)}));
    print_result(options, &json!({"row": row, "nodes": Vec::from_iter(nodes)}), text)
}

fn find_free_row(config: &ClusterConfig) -> anyhow::Result<u8> {
    let used_rows = RowSet::from_iter(config.nodes.iter().map(|node| node.row));
    (RowSet::from_count(MAX_ROW_COUNT) - used_rows).iter().next().with_context(|| {
        format!("a ledger has at most {MAX_ROW_COUNT} rows; run `mergeledger row remove` first")
    })
}

async fn remove_rows(
    options: &GlobalOptions,
    client: &Client,
    rows: &[u8],
    no_wait: bool,
) -> anyhow::Result<()> {
    let config = client.get_current_config().await?;
    for &row in rows {
        let is_member = config.get_row_roles().all.contains(row);
        ensure!(is_member, "the cluster has no row {row}; see `mergeledger row list`");
    }
    let rows = RowSet::from_iter(rows.iter().copied());
    run_admin_command(client, config.create_row_removal(rows)).await?;
    let nodes = config.list_row_nodes(rows);
    if !no_wait {
        wait_for_removal(client, &nodes).await?;
    }
    let state = if no_wait { "leaving" } else { "removed" };
    let text = format!("row(s) {rows} with node(s) {}: {state}", join_items(&nodes));
    let rows = Vec::from_iter(rows.iter());
    print_result(options, &json!({"rows": rows, "nodes": nodes, "removed": !no_wait}), text)
}

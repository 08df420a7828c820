//! `mergeledger init`.

use std::path::PathBuf;

use anyhow::Context;
use serde_json::json;

use crate::deployment::{Deployment, Topology};
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, print_result};

const TOPOLOGY_HELP: &str = r#"Topology file:
  archive = "s3://b/ledger" # a bucket or shared directory for history and backups, or "none"
  block_interval = "200ms"  # optional
  min_block_interval = "5ms" # optional; permits early cuts [default: block_interval]
  shard_count = 60          # optional and permanent; bounds the nodes per row
  row_count = 3             # optional: 1, 3 or 5 full copies of the ledger; no two share a host

  [[nodes]]                 # once per node
  host = "ledger-1.example.com"
  region = "east"           # optional; no region of three gets a majority of the rows
  zone = "a"                # optional; each zone becomes one row
  port = 7400               # optional, as are all that follow
  http_port = 7401
  data_directory = "/var/lib/mergeledger"
  worker_count = 8
  sequencer_only = false"#;

#[derive(clap::Args)]
#[command(after_help = TOPOLOGY_HELP)]
pub struct Arguments {
    /// TOML file that lists the nodes
    #[arg(value_name = "TOPOLOGY_FILE")]
    topology: PathBuf,
    /// Where to write the certificate authority, node files, profiles and admin token
    #[arg(long, visible_alias = "directory", value_name = "DIR", default_value = ".")]
    output_directory: PathBuf,
}

pub fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let describe_error = || format!("cannot read {}", arguments.topology.display());
    let text = std::fs::read_to_string(&arguments.topology).with_context(describe_error)?;
    let topology = Topology::parse_toml(&text).with_context(describe_error)?;
    let deployment = Deployment { directory: arguments.output_directory };
    let genesis = deployment.create_cluster(&topology)?;

    let (mut table, mut nodes) = (Table::new(["NODE", "ROW", "ADDRESS", "NODE FILE"]), Vec::new());
    for node in &genesis.nodes {
        let path = deployment.get_node_file_path(node.id);
        table.add_row([&node.id, &node.row, &node.address, &path.display()]);
        nodes.push(
            json!({"id": node.id, "row": node.row, "address": node.address, "node_file": path}),
        );
    }
    let (profile, shard_count) = (deployment.get_profile_path("admin"), genesis.shards.len());
    let text = format!(
        "Created cluster {} with {shard_count} shards.\n\n{table}\n\
         Copy each node file to its host, and run there: mergeledger start NODE_FILE\n\
         Then found the ledger: mergeledger bootstrap --profile {}\n\
         The HTTP admin token is in {}; HTTPS clients must trust {}.\n\
         Keep {} safe: it can issue any credential.",
        genesis.cluster_id,
        profile.display(),
        deployment.get_token_path().display(),
        deployment.get_root_certificate_path().display(),
        deployment.get_authority_path().display(),
    );
    let value = json!({
        "cluster_id": genesis.cluster_id.to_string(),
        "shard_count": shard_count,
        "profile": profile,
        "token_file": deployment.get_token_path(),
        "nodes": nodes,
    });
    print_result(options, &value, text)?;
    Ok(ExitStatus::Success)
}

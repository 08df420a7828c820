//! `mergeledger row`.

use mergeledger_client::AdminCommand;
use mergeledger_protocol::regions::RowRegions;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus, change_config};
use crate::options::GlobalOptions;
use crate::output::{Table, join_items, print_result};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// List each row's region and nodes
    List,
    /// Name the region of every row; this moves nothing
    SetRegions {
        /// One name per row, in the order of `row list`
        #[arg(required = true, value_name = "REGION")]
        regions: Vec<String>,
    },
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let client = options.connect_client().await?;
    let config = match arguments {
        Arguments::List => client.get_current_config().await?,
        Arguments::SetRegions { regions } => {
            change_config(&client, AdminCommand::SetRowRegions(RowRegions(regions))).await?
        }
    };
    let (mut table, mut rows) = (Table::new(["ROW", "REGION", "NODES"]), Vec::new());
    for row in 0..config.row_count {
        let region = config.row_regions.find_region(row);
        let nodes = config.nodes.iter().filter(|node| node.row == row);
        let nodes = Vec::from_iter(nodes.map(|node| node.id));
        table.add_row([&row, &region.unwrap_or("-"), &join_items(&nodes)]);
        rows.push(json!({"row": row, "region": region, "nodes": nodes}));
    }
    print_result(options, &json!({"rows": rows}), table)?;
    Ok(ExitStatus::Success)
}

//! `mergeledger cluster`.

use std::time::Duration;

use mergeledger_client::AdminCommand;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus, change_config};
use crate::options::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Show the block intervals
    Show,
    /// Change a setting of the running cluster, from the next block on
    Set {
        /// Least time between blocks. Below the block interval, it permits early cuts, and a per-block
        /// cap then bounds all blocks of one block interval together
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        min_block_interval: Duration,
    },
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let client = options.connect_client().await?;
    let config = match arguments {
        Arguments::Show => client.get_current_config().await?,
        Arguments::Set { min_block_interval } => {
            change_config(&client, AdminCommand::SetMinBlockInterval(min_block_interval)).await?
        }
    };
    let [block_interval, min_block_interval] =
        [config.block_interval, config.get_min_block_interval()].map(humantime::format_duration);
    let first_block = config.min_block_intervals.last().map_or(0, |it| it.first_block.0);
    let value = json!({
        "block_interval": block_interval.to_string(),
        "min_block_interval": min_block_interval.to_string(),
        "first_block": first_block,
    });
    let text = format!(
        "block_interval is {block_interval}, and min_block_interval is {min_block_interval} from block {first_block} on"
    );
    print_result(options, &value, text)?;
    Ok(ExitStatus::Success)
}

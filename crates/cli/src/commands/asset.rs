//! `mergeledger asset`.

use mergeledger_client::AdminCommand;
use mergeledger_types::AssetId;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus, run_admin_command};
use crate::options::GlobalOptions;
use crate::output::{Table, print_result};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Register a currency or other unit; this cannot be undone
    Create {
        /// The number by which accounts and payments name the asset
        #[arg(long)]
        id: AssetId,
        /// Short name, such as EUR
        #[arg(long)]
        code: String,
        /// Decimal places of a minor unit; 2 for cents
        #[arg(long)]
        scale: u8,
    },
    /// List the registered assets
    List,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let client = options.connect_client().await?;
    match arguments {
        Arguments::Create { id, code, scale } => {
            run_admin_command(&client, AdminCommand::CreateAsset { id, code: code.clone(), scale })
                .await?;
            let text = format!("registered asset {id} ({code}, scale {scale})");
            print_result(options, &json!({"id": id, "code": code, "scale": scale}), text)?;
        }
        Arguments::List => {
            let config = client.get_current_config().await?;
            let mut table = Table::new(["ID", "CODE", "SCALE"]);
            for asset in &config.assets {
                table.add_row([&asset.id, &asset.code, &asset.scale]);
            }
            print_result(options, &json!({"assets": config.assets}), table)?;
        }
    }
    Ok(ExitStatus::Success)
}

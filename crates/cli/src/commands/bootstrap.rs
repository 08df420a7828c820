//! `mergeledger bootstrap`.

use serde_json::json;

use crate::deployment::{DeploymentOption, RestoreOptions, describe_origin};
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentOption,
    #[command(flatten)]
    restore: RestoreOptions,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let deployment = arguments.deployment.resolve_deployment(options);
    let (profile, timeout) = (options.load_profile()?, options.create_client_options().timeout);
    let target = arguments.restore.into_target();
    let lineage = deployment.bootstrap_cluster(&profile, timeout, target.as_ref()).await?;
    let (mut value, mut text) =
        (json!({"lineage": lineage}), format!("founded the ledger of lineage {lineage}"));
    if let Some(target) = &target
        && let config = options.connect_client().await?.get_current_config().await?
        && let Some(origin) = &config.origin
    {
        value["restored_block"] = json!(origin.restored_block);
        value["restored_lineage"] = json!(origin.lineage);
        text = format!("{text}\n{}", describe_origin(origin, target));
    }
    print_result(options, &value, text)?;
    Ok(ExitStatus::Success)
}

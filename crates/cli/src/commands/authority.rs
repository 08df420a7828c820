//! `mergeledger authority`: the three steps of a rotation.
//!
//! Each step renews the deployment's files and the caller's profile. The next one starts only if
//! every node has its new file.

use std::time::Duration;

use anyhow::{Context, ensure};
use mergeledger_client::{Client, Profile};
use mergeledger_transport::{CERTIFICATE_LIFETIME, CertificateAuthority};
use mergeledger_types::{Action, Principal, Role};
use serde_json::json;

use crate::deployment::{DeploymentOption, renew_files};
use crate::exit::{CommandResult, ExitStatus};
use crate::node_certificates::read_node_expiries;
use crate::options::GlobalOptions;
use crate::output::print_result;

const NODE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Step 1: create the next authority, and make the deployment's files trust it too
    Add(DeploymentOption),
    /// Step 2: issue the deployment's certificates from the next authority
    Switch(DeploymentOption),
    /// Step 3: stop trusting the previous authority, and so every certificate that it issued
    Retire(DeploymentOption),
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let (Arguments::Add(deployment)
    | Arguments::Switch(deployment)
    | Arguments::Retire(deployment)) = &arguments;
    let deployment = deployment.resolve_deployment(options);
    let Profile { credentials, .. } = options.load_profile()?;
    let mut authority = deployment.load_authority(credentials.cluster_id)?;
    let mut paths = deployment.list_renewable_files(&authority);
    // `certificate issue` needs an admin profile, so at least the caller's must survive the rotation.
    let profile_path = credentials.path.expect("a loaded profile has its path");
    if !paths.iter().any(|path| std::path::absolute(path).is_ok_and(|it| it == profile_path)) {
        paths.push(profile_path);
    }
    let next_step = match arguments {
        Arguments::Add(_) => authority.add_successor().map(|()| "then run `authority switch`")?,
        Arguments::Switch(_) => {
            authority.switch_issuer().map(|()| "then run `authority retire`")?
        }
        Arguments::Retire(_) => {
            authority.retire_predecessor().map(|()| "which ends the rotation")?
        }
    };
    for path in &paths {
        let credentials = mergeledger_transport::Credentials::load(path)?;
        authority.verify_issuer(&credentials).with_context(|| {
            format!("{} is of the previous authority; run `certificate renew`", path.display())
        })?;
    }
    let client = options.connect_client().await?;
    ensure!(
        client.get_scope().actions.contains(Action::Admin),
        "a rotation needs a profile with the action admin; nothing was changed"
    );
    ensure_nodes_accept(&client, &authority).await?;
    // Files before and after a step work together, so a step that fails before its save can be repeated.
    renew_files(&authority, &paths, CERTIFICATE_LIFETIME)
        .and_then(|()| deployment.save_authority(&authority))
        .context("the step is incomplete; repeat this command")?;
    let text = format!(
        "renewed {} files; copy them and authority.pem to their machines, {next_step}",
        paths.len()
    );
    print_result(options, &json!({"files": paths}), text)?;
    Ok(ExitStatus::Success)
}

/// Requires that every node can talk to the holder of a file of `authority`.
async fn ensure_nodes_accept(
    client: &Client,
    authority: &CertificateAuthority,
) -> anyhow::Result<()> {
    let config = client.get_current_config().await?;
    let principal = Principal::Client { name: "rotation".to_owned(), role: Role::Read };
    let credentials = authority.issue_credentials(&principal)?;
    for (node, result) in read_node_expiries(&credentials, &config, NODE_TIMEOUT).await? {
        ensure!(
            result.is_ok(),
            "node {node} is down, or lacks its file from the last step: {:#}; nothing was changed",
            result.unwrap_err()
        );
    }
    Ok(())
}

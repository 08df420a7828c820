//! `mergeledger certificate`.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use anyhow::ensure;
use mergeledger_client::{AdminCommand, Client};
use mergeledger_protocol::{client::REVOCATION_LEASE, config::CertificateRecord};
use mergeledger_transport::CERTIFICATE_LIFETIME;
use mergeledger_types::{Principal, Role};
use serde_json::json;

use crate::deployment::{
    Deployment, DeploymentOption, create_profile, renew_files, write_secret_toml,
};
use crate::exit::{CommandResult, ExitStatus, run_admin_command};
use crate::options::GlobalOptions;
use crate::output::print_result;
use crate::scope::{ListedCredential, ScopeOptions, format_credentials};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Write a profile with a new client certificate
    Issue {
        /// Identifies the certificate in `revoke`
        #[arg(long)]
        name: String,
        #[command(flatten)]
        scope: ScopeOptions,
        /// A DNS name or IP address at which `gateway` or `indexer` serves with this profile; repeatable
        #[arg(long = "host", value_name = "NAME")]
        hosts: Vec<String>,
        /// The profile to create [default: NAME.toml in the deployment]
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        /// Authenticate with authority.toml instead of the profile's certificate, as after the expiry
        /// of the last admin certificate
        #[arg(long)]
        use_authority: bool,
        #[command(flatten)]
        deployment: DeploymentOption,
    },
    /// Make all nodes reject every client certificate with this name, permanently
    Revoke {
        name: String,
        /// Accept a name that `certificate list` lacks, for a certificate that 0.1.0 issued
        #[arg(long)]
        unlisted: bool,
        #[command(flatten)]
        deployment: DeploymentOption,
    },
    /// Replace the keys and certificates in node files and profiles; it needs no running cluster
    Renew {
        /// [default: all in the deployment]
        files: Vec<PathBuf>,
        /// At most the default [default: 730d]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        valid_for: Option<Duration>,
        #[command(flatten)]
        deployment: DeploymentOption,
    },
    /// List the issued and the revoked client certificates
    List(DeploymentOption),
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    match arguments {
        Arguments::Renew { mut files, valid_for, deployment } => {
            let lifetime = valid_for.unwrap_or(CERTIFICATE_LIFETIME);
            ensure!(
                !lifetime.is_zero() && lifetime <= CERTIFICATE_LIFETIME,
                "--valid-for must be above 0 and at most 730d, got {lifetime:?}"
            );
            let deployment = deployment.resolve_deployment(options);
            let authority = match options.profile {
                Some(_) => {
                    deployment.load_authority(options.load_profile()?.credentials.cluster_id)?
                }
                None => deployment.read_authority()?,
            };
            if files.is_empty() {
                files = deployment.list_renewable_files(&authority);
            }
            renew_files(&authority, &files, lifetime)?;
            let text = format!("renewed {} files; copy them to their machines", files.len());
            print_result(options, &json!({"files": files}), text)?;
        }
        Arguments::Issue { name, scope, hosts, output, use_authority, deployment } => {
            let deployment = deployment.resolve_deployment(options);
            let mut caller = options.load_profile()?;
            if use_authority {
                // The audit log then shows that the certificate has requested its own record.
                let principal = Principal::Client { name: name.clone(), role: Role::Admin };
                let authority = deployment.load_authority(caller.credentials.cluster_id)?;
                caller.credentials = authority.issue_credentials(&principal)?;
            }
            let client = Client::connect(&caller, options.create_client_options()).await?;
            let (role, scope) = scope.resolve_scope(&client).await?;
            ensure!(hosts.is_empty() || scope.is_none(), "--host takes --role admin, and no scope");
            let record = CertificateRecord { name: name.clone(), role, scope };
            ensure!(
                hosts.is_empty() || role == Role::Admin,
                "--host needs --role admin, got {role}: an HTTPS server receives the tokens of all roles"
            );
            let config = client.get_config().await?;
            let is_revoked = config.revoked_certificates.contains(&name);
            ensure!(!is_revoked, "the name {name:?} is revoked; choose another");
            // The sequencer compares only the scopes, and must still replay the logs of earlier releases.
            let is_name_used = config.certificates.iter().any(|it| it.name == name);
            ensure!(
                !is_name_used || config.certificates.contains(&record),
                "certificate {name:?} exists with another role or scope; choose another name"
            );
            let authority = deployment.load_authority(config.cluster_id)?;
            let mut profile = create_profile(&authority, &config, &record.get_principal(), &hosts)?;
            profile.lineage = deployment.load_lineage()?;
            let path = output.unwrap_or_else(|| deployment.get_profile_path(&name));
            ensure!(!path.exists(), "{} exists", path.display());
            let mut value = json!(ListedCredential::new(name, Some(&record.get_scope()), false));
            value["profile"] = json!(path);
            run_admin_command(&client, AdminCommand::RecordCertificate(record)).await?;
            write_secret_toml(&path, &profile)?;

            print_result(options, &value, format!("wrote the profile {}", path.display()))?;
        }
        Arguments::List(deployment) => {
            let client = options.connect_client().await?;
            let certificates =
                list_certificates(&client, &deployment.resolve_deployment(options)).await?;
            let table = format_credentials(&certificates);
            print_result(options, &json!({"certificates": certificates}), table)?;
        }
        Arguments::Revoke { name, unlisted, deployment } => {
            let client = options.connect_client().await?;
            let certificates =
                list_certificates(&client, &deployment.resolve_deployment(options)).await?;
            ensure!(
                unlisted || certificates.iter().any(|certificate| certificate.name == name),
                "no certificate is named {name:?}; see `mergeledger certificate list`, or pass \
                 --unlisted if 0.1.0 issued it"
            );
            let caller = options.load_profile()?.credentials.get_principal()?;
            ensure!(
                caller.get_name() != name,
                "{name:?} is this profile's certificate; revoke it with another admin profile"
            );
            run_admin_command(&client, AdminCommand::RevokeCertificate { name: name.clone() })
                .await?;
            tokio::time::sleep(REVOCATION_LEASE).await;
            let text = format!("revoked the certificates named {name:?}");
            print_result(options, &json!({"name": name, "revoked": true}), text)?;
        }
    }
    Ok(ExitStatus::Success)
}

/// Includes the deployment's profiles, because 0.1.0 recorded no certificate in the cluster.
async fn list_certificates(
    client: &Client,
    deployment: &Deployment,
) -> anyhow::Result<BTreeSet<ListedCredential>> {
    let config = client.get_current_config().await?;
    let records = [&config.certificates[..], &deployment.list_certificates()].concat();
    let revoked_names = &config.revoked_certificates;
    let unrecorded_names =
        revoked_names.iter().filter(|&name| records.iter().all(|record| record.name != *name));
    let entries = (records.iter().map(|record| (&record.name, Some(record.get_scope()))))
        .chain(unrecorded_names.map(|name| (name, None)));
    Ok(entries
        .map(|(name, scope)| {
            ListedCredential::new(name.clone(), scope.as_ref(), revoked_names.contains(name))
        })
        .collect())
}

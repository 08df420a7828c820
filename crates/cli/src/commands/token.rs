//! `mergeledger token`.

use anyhow::ensure;
use mergeledger_client::{AdminCommand, Client, TokenRecord};
use mergeledger_gateway::{generate_token, limits::TOKEN_LEASE};
use mergeledger_types::Credential;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus, run_admin_command};
use crate::options::GlobalOptions;
use crate::output::print_result;
use crate::scope::{ListedCredential, ScopeOptions, format_credentials};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Create a bearer token for HTTP, and print its secret, which cannot be shown again
    Create {
        /// Identifies the token in `list` and `revoke`
        #[arg(long)]
        name: String,
        #[command(flatten)]
        scope: ScopeOptions,
    },
    /// List the tokens and their scopes, also the revoked ones
    List,
    /// Revoke a token, and wait until the gateways' cached copies have expired
    Revoke { name: String },
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let client = options.connect_client().await?;
    match arguments {
        Arguments::Create { name, scope } => {
            let (role, scope) = scope.resolve_scope(&client).await?;
            let (secret, record) = generate_token(&name, role);
            let record = TokenRecord { scope, ..record };
            let mut value = json!(ListedCredential::new(name, Some(&record.get_scope()), false));
            value["token"] = json!(secret);
            run_admin_command(&client, AdminCommand::CreateToken(record)).await?;
            print_result(options, &value, &secret)?;
        }
        Arguments::List => print_tokens(options, &client).await?,
        Arguments::Revoke { name } => {
            let config = client.get_current_config().await?;
            // The command itself is idempotent, so it would succeed for a misspelled name.
            let is_known = config.tokens.iter().any(|token| token.name == name);
            ensure!(is_known, "no token is named {name:?}; see `mergeledger token list`");
            run_admin_command(&client, AdminCommand::RevokeToken { name: name.clone() }).await?;
            tokio::time::sleep(TOKEN_LEASE + config.block_interval).await;
            let response = json!({"name": name, "revoked": true});
            print_result(options, &response, format!("revoked the token {name:?}"))?;
        }
    }
    Ok(ExitStatus::Success)
}

async fn print_tokens(options: &GlobalOptions, client: &Client) -> anyhow::Result<()> {
    let config = client.get_current_config().await?;
    let valid_tokens = (config.tokens.iter())
        .map(|token| ListedCredential::new(token.name.clone(), Some(&token.get_scope()), false));
    let revoked_tokens = (config.audit_log.actors.0.iter())
        .filter(|actor| actor.is_revoked && matches!(actor.credential, Credential::Token { .. }))
        .map(|actor| ListedCredential::new(actor.get_name(), Some(&actor.scope), true));
    let tokens = Vec::from_iter(valid_tokens.chain(revoked_tokens));
    print_result(options, &json!({"tokens": tokens}), format_credentials(&tokens))
}

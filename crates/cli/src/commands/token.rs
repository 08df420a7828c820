//! `mergeledger token`.

use anyhow::ensure;
use mergeledger_client::{AdminCommand, Client};
use mergeledger_gateway::{generate_token, limits::TOKEN_LEASE};
use mergeledger_types::Role;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus, run_admin_command};
use crate::options::GlobalOptions;
use crate::output::{Table, print_result};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Create a bearer token for HTTP, and print its secret, which cannot be shown again
    Create {
        /// Identifies the token in `list` and `revoke`
        #[arg(long)]
        name: String,
        /// read, pay, mint or admin; each includes those before it
        #[arg(long)]
        role: Role,
    },
    /// List the names and roles of the tokens
    List,
    /// Revoke a token, and wait until the gateways' cached copies have expired
    Revoke { name: String },
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let client = options.connect_client().await?;
    match arguments {
        Arguments::Create { name, role } => {
            let (secret, record) = generate_token(&name, role);
            run_admin_command(&client, AdminCommand::CreateToken(record)).await?;
            print_result(options, &json!({"name": name, "role": role, "token": secret}), &secret)?;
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
    let (mut table, mut tokens) = (Table::new(["NAME", "ROLE"]), Vec::new());
    for token in &client.get_current_config().await?.tokens {
        table.add_row([&token.name.escape_debug(), &token.role]);
        tokens.push(json!({"name": token.name, "role": token.role}));
    }
    print_result(options, &json!({"tokens": tokens}), table)
}

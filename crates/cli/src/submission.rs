//! What the commands that submit one operation share: its ID, its asset, and the result's output.

use anyhow::{Context, anyhow, bail};
use mergeledger_client::{Client, Consistency, SubmitResult, generate_payment_id};
use mergeledger_schema::response::{ResultResponse, get_role_name};
use mergeledger_schema::{OperationId, find_asset, parse_integer};
use mergeledger_types::{AccountId, AssetId, Body, Operation, Outcome, RefusalReason};

use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct IdArgument {
    /// The operation's ID: a UUID or any text. Repeating it never applies twice [default: a new UUID]
    #[arg(long)]
    id: Option<OperationId>,
}

impl From<OperationId> for IdArgument {
    fn from(id: OperationId) -> Self {
        Self { id: Some(id) }
    }
}

pub fn parse_account_id(text: &str) -> Result<AccountId, String> {
    parse_integer(text).map(AccountId)
}

pub fn parse_asset(client: &Client, text: &str) -> anyhow::Result<AssetId> {
    let config = client.get_cached_config();
    Ok(find_asset(&config.assets, text).map_err(|message| anyhow!("asset: {message}"))?.id)
}

/// Returns the named asset, or else that of `account`.
pub async fn resolve_asset(
    client: &Client,
    text: Option<&str>,
    account: AccountId,
) -> anyhow::Result<AssetId> {
    if let Some(text) = text {
        return parse_asset(client, text);
    }
    let mut answer = client.read_accounts(&[account], Consistency::Session).await?;
    let found = answer.accounts.pop().flatten().with_context(|| {
        format!("account {account} does not exist; create it with `mergeledger account create`")
    })?;
    Ok(found.asset)
}

pub async fn submit_operation(
    options: &GlobalOptions,
    client: &Client,
    id: IdArgument,
    body: Body,
) -> CommandResult {
    let OperationId { id, text } = id.id.unwrap_or_else(|| generate_payment_id().into());
    let is_cancel = body == Body::Cancel;
    // After an interrupt the caller still needs the ID, to learn the outcome.
    let result = tokio::select! {
        result = client.submit(Operation { id, body }) => result,
        Ok(()) = tokio::signal::ctrl_c() => SubmitResult::Unknown,
    };
    let (status, summary) = match &result {
        SubmitResult::Decided { outcome, is_replay } => {
            let is_committed = outcome.get_refusal().is_none();
            let status =
                if is_committed == is_cancel { ExitStatus::Refused } else { ExitStatus::Success };
            let note = match outcome.get_refusal().map(|refusal| refusal.reason) {
                None if is_cancel => "; it is too late to cancel",
                None if *is_replay => " (an earlier submission; nothing was applied again)",
                Some(RefusalReason::IdConflict) => "; the ID was used for another operation",
                Some(_) if !is_cancel => "; this is final, so try again with a new ID",
                _ => "",
            };
            (status, format_outcome(outcome) + note)
        }
        SubmitResult::Invalid(error) => (ExitStatus::Usage, format!("invalid: {error}")),
        SubmitResult::Forbidden { required_role } => {
            let role = get_role_name(*required_role);
            bail!("this operation needs a profile with the role {role}; nothing was applied")
        }
        SubmitResult::Unknown => {
            let advice = "repeat the command with this --id, or run `mergeledger payment cancel`";
            (ExitStatus::Unknown, format!("unknown outcome; {advice}"))
        }
    };
    let line = format!("{}: {summary}", text.escape_debug());
    print_result(options, &ResultResponse::new(Some(text), &result), line)?;
    Ok(status)
}

pub fn format_outcome(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Committed { block } => format!("committed in block {block}"),
        Outcome::Refused { block, refusal } => {
            let account = refusal.account.map(|account| format!(" at account {account}"));
            format!("refused in block {block}: {}{}", refusal.reason, account.unwrap_or_default())
        }
    }
}

/// Formats an amount as `1250 (12.50 XTS)`.
pub fn format_amount(client: &Client, amount: i128, asset: AssetId) -> String {
    match client.get_cached_config().assets.iter().find(|known| known.id == asset) {
        Some(asset) => {
            format!(
                "{amount} ({})",
                mergeledger_schema::format_major_units(amount, &asset.code, asset.scale)
            )
        }
        None => format!("{amount} (asset {asset})"),
    }
}

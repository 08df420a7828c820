//! Finds the asset that a command means, and formats its amounts.

use anyhow::{Context, anyhow};
use mergeledger_client::{Client, Consistency};
use mergeledger_schema::{find_asset, format_major_units};
use mergeledger_types::{AccountId, AssetId};

pub async fn parse_asset(client: &Client, text: &str) -> anyhow::Result<AssetId> {
    if let Ok(asset) = find_asset(&client.get_cached_config().assets, text) {
        return Ok(asset.id);
    }
    let config = client.get_current_config().await?;
    Ok(find_asset(&config.assets, text).map_err(|message| anyhow!("asset: {message}"))?.id)
}

/// Returns the named asset, or else that of `account`.
pub async fn resolve_asset(
    client: &Client,
    text: Option<&str>,
    account: AccountId,
) -> anyhow::Result<AssetId> {
    if let Some(text) = text {
        return parse_asset(client, text).await;
    }
    let mut answer = client.read_accounts(&[account], Consistency::Session).await?;
    let found = answer.accounts.pop().flatten().with_context(|| {
        format!("account {account} does not exist; create it with `mergeledger account create`")
    })?;
    Ok(found.asset)
}

/// Formats an amount as `1250 (12.50 XTS)`.
pub fn format_amount(client: &Client, amount: i128, asset: AssetId) -> String {
    match client.get_cached_config().assets.iter().find(|known| known.id == asset) {
        Some(asset) => {
            format!("{amount} ({})", format_major_units(amount, &asset.code, asset.scale))
        }
        None => format!("{amount} (asset {asset})"),
    }
}

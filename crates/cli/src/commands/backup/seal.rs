//! `mergeledger backup seal`.

use std::time::Duration;

use anyhow::{Context, bail};
use mergeledger_client::{AdminCommand, Client};
use mergeledger_protocol::archive::{LedgerEnd, LedgerState};
use mergeledger_types::BlockNumber;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::create::{RereadOption, request_backup, wait_until_restorable};
use super::{find_archive_url, get_statuses};
use crate::archive_health::find_ledger_state;
use crate::exit::run_admin_command;
use crate::options::GlobalOptions;
use crate::output::{create_progress_bar, print_result};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub async fn seal_ledger(options: &GlobalOptions, reread: RereadOption) -> anyhow::Result<()> {
    let client = options.connect_client().await?;
    let statuses = get_statuses(&client).await;
    let url = find_archive_url(&statuses)?;
    let lineage = statuses.iter().find_map(|status| status.sequencer.lineage);
    let lineage = lineage.context("the cluster has no ledger")?;
    let spinner = create_progress_bar("sealing the ledger", None);
    let state = find_ledger_state(&statuses);
    let result = run_remaining_steps(&client, state, reread).await;
    spinner.finish_and_clear();
    let block = result?;
    let value = json!({"block": block, "lineage": lineage, "archive": url});
    let finding = match state.find_end() {
        Some(_) => format!("this run has not checked {url}, so run `mergeledger backup verify`"),
        None => format!("{url} has all of its outcomes"),
    };
    let text = format!(
        "Lineage {lineage} is sealed at block {block}, and {finding}. Stop this cluster, restore that \
         archive, and keep the data directories until that has succeeded."
    );
    print_result(options, &value, text)
}

/// The cluster finishes a seal by itself, so a repeated command only waits for it.
async fn run_remaining_steps(
    client: &Client,
    state: LedgerState,
    reread: RereadOption,
) -> anyhow::Result<BlockNumber> {
    if matches!(state, LedgerState::Open | LedgerState::AwaitingHead) {
        // Nothing reopens a ledger, so a broken backup must show before payments end.
        let block = request_backup(client).await?;
        wait_until_restorable(client, block, reread, |_| Ok(()))
            .await
            .context("the ledger stays open")?;
        run_admin_command(client, AdminCommand::Seal).await?;
    }
    let result = tokio::select! {
        end = wait_for_state(client, LedgerState::find_end) => Ok(end),
        error = wait_for_failure(client) => error,
    };
    match result.context(
        "the ledger accepts no payment, and completes its seal once the backup works; repeat the \
         command to wait for that",
    )? {
        LedgerEnd::Sealed { block } => Ok(block),
        end @ (LedgerEnd::Restored { .. } | LedgerEnd::Superseded { .. }) => Err(end.into()),
    }
}

/// Returns an error once the seal has made no progress for the client's timeout.
async fn wait_for_failure(client: &Client) -> anyhow::Result<LedgerEnd> {
    let find_block = |state| match state {
        LedgerState::Sealing { block } => Some(block),
        _ => None,
    };
    let block = timeout(client.get_timeout(), wait_for_state(client, find_block)).await?;
    let reread = RereadOption { skip_old_history: true };
    let result = wait_until_restorable(client, block, reread, |_| Ok(())).await;
    // The end of the ledger fails that wait too, and must be seen first.
    sleep(client.get_timeout()).await;
    result?;
    bail!("the leader has not written the seal of block {block}; see `mergeledger status`")
}

async fn wait_for_state<T>(client: &Client, find_value: impl Fn(LedgerState) -> Option<T>) -> T {
    loop {
        if let Some(value) = find_value(find_ledger_state(&get_statuses(client).await)) {
            return value;
        }
        sleep(POLL_INTERVAL).await;
    }
}

//! Reads the account updates of the restored ledger that follow the lost rows.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use mergeledger_backup::Suspension;
use mergeledger_client::{Client, ClusterConfig};
use mergeledger_types::{AccountId, BlockNumber, Body, PaymentId, StoredOperation};

/// Returns `None` unless `stored` is a committed update.
fn find_updated_account(stored: &StoredOperation) -> Option<AccountId> {
    let Body::UpdateAccount { account, .. } = stored.operation.body else { return None };
    stored.outcome.get_refusal().is_none().then_some(account)
}

/// Returns the ledger's updates of accounts since the start of its open suspension period, if any.
pub async fn read_period_updates(
    client: &Client,
    config: &ClusterConfig,
) -> anyhow::Result<Vec<StoredOperation>> {
    let Some(period) = config.find_open_suspension_period() else { return Ok(Vec::new()) };
    read_updates(client, period.first_block).await.context("cannot read the suspended limits")
}

/// A pending update can only be ordered if every update of its account that this ledger has
/// committed reproduces a lost row of the files.
pub async fn check_earlier_updates(
    client: &Client,
    config: &ClusterConfig,
    pending: &[StoredOperation],
    replayed_update_ids: &BTreeSet<PaymentId>,
) -> anyhow::Result<()> {
    let accounts = BTreeSet::from_iter(pending.iter().filter_map(find_updated_account));
    let rows = pending.iter().filter(|stored| find_updated_account(stored).is_some());
    let first_block = rows.map(|stored| stored.outcome.get_block()).min();
    let Some((first_block, origin)) = first_block.zip(config.origin) else { return Ok(()) };
    // A row that an earlier restore has skipped also precedes restored updates.
    let updates = read_updates(client, first_block.min(origin.base_block + 1)).await;
    for stored in updates.context("cannot read the updates since the restore")? {
        let Some(account) = find_updated_account(&stored).filter(|it| accounts.contains(it)) else {
            continue;
        };
        let id = stored.operation.id;
        ensure!(
            replayed_update_ids.contains(&id)
                || Suspension::from_update(&stored.operation).is_some(),
            "a row could reverse the ledger's update {id} of account {account}. If a replay made that \
             update, pass the files of all runs together; otherwise remove that account's updates from the files"
        );
    }
    Ok(())
}

async fn read_updates(
    client: &Client,
    first_block: BlockNumber,
) -> anyhow::Result<Vec<StoredOperation>> {
    let last_block = client.get_current_block().await?;
    let (mut feed, mut updates) =
        (client.export_payments(first_block, Some(last_block)), Vec::new());
    while let Some(blocks) = feed.next_range().await? {
        for block in blocks {
            let stored = (0..block.operations.len()).map(|index| block.get_stored_operation(index));
            updates.extend(
                stored.filter(|it| matches!(it.operation.body, Body::UpdateAccount { .. })),
            );
        }
    }
    Ok(updates)
}

//! Exports every account's opening balance, debits, credits and closing balance for a finished period.
//!
//! The ledger has only current balances. So this counts back from them, with the feed since the
//! period's start, whose partitions it reads in parallel.

mod turnover;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::Stream;
use mergeledger_client::index::{IndexClient, Period};
use mergeledger_client::{Client, ClientError, Consistency, Rejection};
use mergeledger_schema::Decimal;
use mergeledger_types::{Account, AssetId, BlockNumber, Partition};
use serde::Serialize;
use tokio::task::{JoinSet, spawn_blocking};

use self::turnover::{Turnover, TurnoverSum, TurnoverTable};
use crate::encoder::{Format, RowEncoder};
use crate::export::{Chunk, encode_in_parallel, stream_pages};
use crate::{BulkError, join_task};

const COLUMNS: &str = "id,asset,opening_balance,debits,credits,closing_balance,block";
/// Bounds the load on the cluster.
const MAX_PARTITION_COUNT: usize = 12;
/// Per partition. About 30 MiB.
const READ_AHEAD_OPERATION_COUNT: usize = 1 << 20;

/// The sums of one asset's rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AssetTurnover {
    pub account_count: u64,
    pub opening_balance: i128,
    pub debits: u128,
    pub credits: u128,
    pub closing_balance: i128,
}

#[derive(Serialize)]
struct AccountRow {
    id: Decimal<u64>,
    asset: u32,
    opening_balance: Decimal<i64>,
    debits: Decimal<u128>,
    credits: Decimal<u128>,
    closing_balance: Decimal<i64>,
    block: u64,
}

pub struct PeriodClose {
    /// The last non-empty block before the period's end, or 0.
    pub block: BlockNumber,
    table: TurnoverTable,
    /// Minted minus burned, at the block of the scan.
    supplies: BTreeMap<AssetId, i128>,
    /// Of the rows that have been encoded.
    totals: Mutex<BTreeMap<AssetId, AssetTurnover>>,
}

pub fn encode_period_header(format: Format) -> Vec<u8> {
    format.encode_header(COLUMNS)
}

/// Yields the accounts that existed at the end of `times`, in no particular order. Times are in
/// microseconds since the Unix epoch. Call [`PeriodClose::check_totals`] after the last chunk.
pub async fn close_period(
    client: &Client,
    format: Format,
    times: Range<u64>,
) -> Result<(impl Stream<Item = Result<Chunk, BulkError>>, Arc<PeriodClose>), BulkError> {
    let period =
        Period { start_time: Some(times.start), end_time: Some(times.end), ..Period::default() };
    let closing_block =
        IndexClient::new(client.clone(), Duration::ZERO).find_closing_block(period).await?;
    // A scan's block stays readable only for minutes, so most of the feed is read before it starts.
    let (preceding_block, sum) = sum_period(client, times, closing_block).await?;
    let scan = client.scan_accounts(Consistency::AtLeast(closing_block)).await?;
    let sum_remainder = sum_blocks(client, &sum, closing_block + 1, scan.get_block());
    let ((), supplies) = tokio::try_join!(sum_remainder, scan.read_supplies())?;
    let table = Arc::into_inner(sum).expect("every task has ended").into_table();
    let block = table.changes.last_block.unwrap_or(preceding_block);
    let close = Arc::new(PeriodClose { block, table, supplies, totals: Mutex::default() });
    let encoder = Arc::clone(&close);
    let encode_page = move |accounts: Vec<Account>| encoder.encode_accounts(&accounts, format);
    Ok((encode_in_parallel(stream_pages(scan), encode_page), close))
}

/// Returns a non-empty block before `times` or block 0, and the sum of the later ones through `last_block`.
async fn sum_period(
    client: &Client,
    times: Range<u64>,
    last_block: BlockNumber,
) -> Result<(BlockNumber, Arc<TurnoverSum>), ClientError> {
    let shard_count = client.get_cached_config().get_shard_count();
    // Each step of a search reads a page per shard, and one shard's result is normally close.
    let first_shard = client.get_partition(0, shard_count.0).expect("a ledger has a shard");
    let mut preceding_block =
        find_preceding_block(client, first_shard, times.start, (BlockNumber(0), last_block))
            .await?;
    loop {
        let sum = Arc::new(TurnoverSum::new(times.clone()));
        let result = sum_blocks(client, &sum, preceding_block + 1, last_block).await;
        if let Err(ClientError::Rejected(Rejection::BlocksLost(lost))) = &result {
            // A block between the loss and the period shows that the period does not need it.
            let bounds = (lost.last_block.max(preceding_block), last_block);
            preceding_block =
                find_preceding_block(client, Partition::WHOLE, times.start, bounds).await?;
            if preceding_block > bounds.0 {
                continue;
            }
        }
        return result.map(|()| (preceding_block, sum));
    }
}

/// Returns the last non-empty block of `partition` before `time` and through `last_block`, unless
/// `preceding_block` is later.
async fn find_preceding_block(
    client: &Client,
    partition: Partition,
    time: u64,
    (mut preceding_block, mut last_block): (BlockNumber, BlockNumber),
) -> Result<BlockNumber, ClientError> {
    while preceding_block < last_block {
        let middle = preceding_block + (last_block.0 - preceding_block.0).div_ceil(2);
        let mut first_block = middle;
        let blocks = loop {
            let feed =
                client.export_payments(first_block, Some(last_block)).with_partition(partition);
            match feed.with_read_ahead(1).next_blocks().await {
                // They may precede the period.
                Err(ClientError::Rejected(Rejection::BlocksLost(lost))) => {
                    first_block = lost.last_block.max(first_block) + 1
                }
                result => break result?.unwrap_or_default(),
            }
        };
        match blocks.iter().rfind(|block| block.timestamp_micros < time) {
            Some(block) => preceding_block = block.block,
            None => last_block = middle.saturating_sub(1),
        }
    }
    Ok(preceding_block)
}

async fn sum_blocks(
    client: &Client,
    sum: &Arc<TurnoverSum>,
    first_block: BlockNumber,
    last_block: BlockNumber,
) -> Result<(), ClientError> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let shard_count = client.get_cached_config().get_shard_count().to_usize();
    let partition_count = core_count.min(shard_count).min(MAX_PARTITION_COUNT) as u16;
    let mut tasks = JoinSet::new();
    for index in 0..partition_count {
        let partition = client.get_partition(index, partition_count).expect("the count is bounded");
        let feed = client.export_payments(first_block, Some(last_block)).with_partition(partition);
        let (mut feed, sum) = (feed.with_read_ahead(READ_AHEAD_OPERATION_COUNT), Arc::clone(sum));
        tasks.spawn(async move {
            while let Some(blocks) = feed.next_blocks().await? {
                let sum = Arc::clone(&sum);
                join_task(spawn_blocking(move || sum.add_blocks(&blocks))).await;
            }
            Ok::<(), ClientError>(())
        });
    }
    while let Some(result) = tasks.join_next().await {
        result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?;
    }
    Ok(())
}

impl PeriodClose {
    fn encode_accounts(&self, accounts: &[Account], format: Format) -> Chunk {
        let (mut encoder, mut totals) = (RowEncoder::new(format), BTreeMap::new());
        let later_accounts = &self.table.changes.later_accounts;
        for account in accounts.iter().filter(|account| !later_accounts.contains(&account.id)) {
            let Turnover { debits, credits, later_change } = self.table.get_turnover(account.id);
            // Every balance fits 64 bits, so the low bits of the sums determine it.
            let closing_balance = account.balance.wrapping_sub(later_change);
            let opening_balance = closing_balance.wrapping_add(debits.wrapping_sub(credits) as i64);
            encoder.encode_row(&AccountRow {
                id: Decimal(account.id.0),
                asset: account.asset.0,
                opening_balance: Decimal(opening_balance),
                debits: Decimal(debits),
                credits: Decimal(credits),
                closing_balance: Decimal(closing_balance),
                block: self.block.0,
            });
            let (opening_balance, closing_balance) =
                (opening_balance.into(), closing_balance.into());
            let row = AssetTurnover {
                account_count: 1,
                opening_balance,
                debits,
                credits,
                closing_balance,
            };
            add_turnover(&mut totals, account.asset, row);
        }
        let record_count = totals.values().map(|total| total.account_count).sum();
        let mut all_totals = self.totals.lock().expect("no holder panics");
        totals.into_iter().for_each(|(asset, total)| add_turnover(&mut all_totals, asset, total));
        Chunk { bytes: encoder.into_bytes(), record_count, last_block: None }
    }

    /// Fails unless each asset's opening and closing balances sum to its supply at those times.
    pub fn check_totals(&self) -> Result<BTreeMap<AssetId, AssetTurnover>, BulkError> {
        let totals = self.totals.lock().expect("no holder panics").clone();
        let changes = &self.table.changes.supply_changes;
        for &asset in totals.keys().chain(self.supplies.keys()).chain(changes.keys()) {
            let [within, later] = changes.get(&asset).copied().unwrap_or_default();
            let closing_supply = self.supplies.get(&asset).copied().unwrap_or(0) - later;
            let total = totals.get(&asset).copied().unwrap_or_default();
            for (column, sum, supply) in [
                ("opening_balance", total.opening_balance, closing_supply - within),
                ("closing_balance", total.closing_balance, closing_supply),
            ] {
                if sum != supply {
                    return Err(BulkError::SupplyMismatch { asset, column, sum, supply });
                }
            }
        }
        Ok(totals)
    }
}

fn add_turnover(
    totals: &mut BTreeMap<AssetId, AssetTurnover>,
    asset: AssetId,
    part: AssetTurnover,
) {
    let total = totals.entry(asset).or_default();
    total.account_count += part.account_count;
    total.opening_balance += part.opening_balance;
    total.debits += part.debits;
    total.credits += part.credits;
    total.closing_balance += part.closing_balance;
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{AccountId, Body};

    use super::*;

    #[test]
    fn totals_that_lack_an_account_differ_from_the_supply() {
        let (asset, table) = (AssetId(1), TurnoverSum::new(0..1).into_table());
        let supplies = [(asset, 10)].into();
        let close =
            PeriodClose { block: BlockNumber(0), table, supplies, totals: Mutex::default() };
        for id in [1, 2] {
            assert!(matches!(
                close.check_totals(),
                Err(BulkError::SupplyMismatch { supply: 10, .. })
            ));
            let account = Body::create_account(AccountId(id), asset).get_created_account().unwrap();
            close.encode_accounts(&[Account { balance: 5, ..account }], Format::Csv);
        }
        assert_eq!(close.check_totals().unwrap()[&asset].closing_balance, 10);
    }
}

//! `mergeledger account entries`, `balance` and `statement`, which read from the indexer.

use std::io::{self, BufWriter, Write};

use anyhow::{Context, ensure};
use mergeledger_client::index::{IndexClient, MAX_PAGE_SIZE, Order, PageRequest, Period};
use mergeledger_client::{Client, Consistency};
use mergeledger_indexer::sum_account_entries;
use mergeledger_schema::response::{BalanceResponse, EntryResponse};
use mergeledger_schema::{escape_controls, escape_formula, parse_account_id, parse_timestamp};
use mergeledger_types::{Account, AccountId, AssetId, BlockNumber};
use serde_json::{Value, json};

use crate::assets::format_amount;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, print_result};

const STATEMENT_COLUMNS: &str = "type,block,timestamp,payment_id,leg,counterparty,amount,asset,code,\
                                 reference,balance,settlement_type,settled_payment_id,memo";
const IDENTIFIER_COLUMNS: [&str; 2] = ["counterparty", "reference"];
/// A spreadsheet rounds a longer number.
const MAX_SPREADSHEET_DIGIT_COUNT: usize = 15;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Show an account's newest entries (needs an indexer)
    Entries {
        #[arg(value_parser = parse_account_id)]
        account: AccountId,
        #[command(flatten)]
        period: PeriodArguments,
        /// How many entries to show
        #[arg(long, default_value_t = 20, value_name = "COUNT")]
        #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_PAGE_SIZE)))]
        limit: u32,
    },
    /// Show an account's balance at a past block or time (needs an indexer)
    Balance {
        #[arg(value_parser = parse_account_id)]
        account: AccountId,
        /// Count the blocks through this one
        #[arg(long, value_name = "BLOCK", conflicts_with = "at_time")]
        at_block: Option<BlockNumber>,
        /// Count the blocks before this RFC 3339 time, or date in UTC
        #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
        at_time: Option<u64>,
    },
    /// Print a period's opening balance, entries and closing balance as CSV (needs an indexer)
    Statement {
        #[arg(value_parser = parse_account_id)]
        account: AccountId,
        #[command(flatten)]
        period: PeriodArguments,
    },
}

#[derive(Clone, Copy, clap::Args)]
pub struct PeriodArguments {
    /// The first block
    #[arg(long, value_name = "BLOCK", conflicts_with = "from_time")]
    from_block: Option<BlockNumber>,
    /// The last block [default: the current block]
    #[arg(long, value_name = "BLOCK", conflicts_with = "to_time")]
    to_block: Option<BlockNumber>,
    /// The start, included: an RFC 3339 time, or a date in UTC
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    from_time: Option<u64>,
    /// The end, excluded
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    to_time: Option<u64>,
}

impl From<PeriodArguments> for Period {
    fn from(PeriodArguments { from_block, to_block, from_time, to_time }: PeriodArguments) -> Self {
        Self {
            first_block: from_block,
            last_block: to_block,
            start_time: from_time,
            end_time: to_time,
        }
    }
}

struct AccountPeriod {
    index: IndexClient,
    account: AccountId,
    asset: AssetId,
    period: Period,
    min_block: Option<BlockNumber>,
}

pub async fn run_command(
    options: &GlobalOptions,
    client: &Client,
    arguments: Arguments,
) -> CommandResult {
    let (account, period) = match arguments {
        Arguments::Entries { account, period, .. } | Arguments::Statement { account, period } => {
            (account, period.into())
        }
        Arguments::Balance { account, at_block, at_time } => {
            (account, Period { last_block: at_block, end_time: at_time, ..Period::default() })
        }
    };
    let current = client.read_accounts(&[account], Consistency::Current).await?;
    let describe_absence = || format!("no account at block {} has the ID {account}", current.block);
    let Account { asset, balance, .. } = current.accounts[0].with_context(describe_absence)?;
    let index = IndexClient::new(client.clone(), client.get_timeout());
    let last_block = match period {
        Period { last_block: Some(_), .. } => index.find_closing_block(period).await?,
        // The opening balance is a past balance too.
        Period { start_time: end_time @ Some(_), end_time: None, .. }
            if matches!(arguments, Arguments::Statement { .. }) =>
        {
            index.find_closing_block(Period { end_time, ..period }).await?
        }
        _ => current.block,
    };
    let target = AccountPeriod {
        index,
        account,
        asset,
        period,
        min_block: Some(client.find_unskipped_block(last_block)),
    };
    if !matches!(arguments, Arguments::Entries { .. }) {
        check_indexed_balance(client, &target, current.block, balance).await?;
    }
    match arguments {
        Arguments::Entries { limit, .. } => target.print_entries(options, client, limit).await?,
        Arguments::Statement { .. } => target.print_statement(client, options.json).await?,
        Arguments::Balance { .. } => {
            let answer = target.index.get_balance(account, period, target.min_block).await?;
            let balance = format_amount(client, answer.balance.into(), asset);
            let text = format!("{balance} after block {}", answer.block);
            print_result(options, &BalanceResponse::new(account, answer), text)?;
        }
    }
    Ok(ExitStatus::Success)
}

/// The ledger has only current balances, so its feed supplies the blocks that the index lacks.
async fn check_indexed_balance(
    client: &Client,
    AccountPeriod { index, account, min_block, .. }: &AccountPeriod,
    block: BlockNumber,
    expected: i64,
) -> anyhow::Result<()> {
    let indexed_block = index.get_indexed_block(*min_block).await?.min(block);
    let period = Period { last_block: Some(indexed_block), ..Period::default() };
    let mut actual = i128::from(
        index
            .get_balance(*account, period, Some(client.find_unskipped_block(indexed_block)))
            .await?
            .balance,
    );
    let mut feed = client.export_payments(indexed_block + 1, Some(block));
    while let Some(parts) = feed.next_blocks().await? {
        actual += sum_account_entries(*account, parts);
    }
    ensure!(
        actual == i128::from(expected),
        "after block {block}, account {account} has the balance {expected} in the ledger, but \
         {actual} in the index; rebuild the index"
    );
    Ok(())
}

impl AccountPeriod {
    async fn print_entries(
        &self,
        options: &GlobalOptions,
        client: &Client,
        limit: u32,
    ) -> anyhow::Result<()> {
        let request = PageRequest { order: Order::NewestFirst, cursor: None, limit };
        let page =
            self.index.list_entries(self.account, self.period, request, self.min_block).await?;
        let entries: Vec<_> = page.rows.iter().map(EntryResponse::from).collect();
        let mut table = Table::new(["TIME", "BLOCK", "AMOUNT", "COUNTERPARTY", "PAYMENT", "MEMO"]);
        for entry in &entries {
            let counterparty = entry.counterparty.map(|id| id.to_string());
            table.add_row([
                &entry.timestamp,
                &entry.block,
                &format_amount(client, entry.amount.0.into(), self.asset),
                &counterparty.as_deref().unwrap_or(entry.operation_type.as_str()),
                &entry.payment_id,
                &escape_controls(entry.memo.as_deref().unwrap_or_default()),
            ]);
        }
        print_result(options, &json!({"entries": entries, "block": page.block}), table)?;
        // Only lost blocks end a page early, and the next page names them in its error.
        if page.next_cursor.is_some() && entries.len() < limit as usize {
            let request = PageRequest { cursor: page.next_cursor, ..request };
            self.index.list_entries(self.account, self.period, request, self.min_block).await?;
        }
        Ok(())
    }

    async fn print_statement(&self, client: &Client, is_json: bool) -> anyhow::Result<()> {
        let Self { ref index, account, asset, period, min_block } = *self;
        let mut closing = index.get_balance(account, period, min_block).await?;
        if let Period { start_time: end_time @ Some(_), last_block: Some(last_block), .. } = period
        {
            let earlier_period = Period { end_time, ..Period::default() };
            let earlier_block = index.get_balance(account, earlier_period, min_block).await?.block;
            ensure!(
                earlier_block <= last_block,
                "the period starts after block {earlier_block}, but ends at {last_block}"
            );
        }
        // The index grows between the queries, so `closing.block` also bounds the opening balance.
        let preceding_block = match period.start_time {
            Some(_) => closing.block,
            None => period.first_block.unwrap_or(BlockNumber(0)).saturating_sub(1),
        };
        if preceding_block > closing.block {
            // For an end time, `closing.block` omits the empty blocks at the period's end.
            let mut feed = client.export_payments(closing.block + 1, Some(preceding_block));
            ensure!(
                Some(preceding_block) <= min_block && feed.next_blocks().await?.is_none(),
                "the period starts at block {}, but ends at {}",
                preceding_block + 1,
                closing.block
            );
            closing.block = preceding_block;
        }
        let preceding_period = Period {
            last_block: Some(preceding_block),
            end_time: period.start_time,
            ..Period::default()
        };
        let opening = index
            .get_balance(
                account,
                preceding_period,
                Some(client.find_unskipped_block(closing.block)),
            )
            .await?;
        let (first_block, last_block) = (opening.block + 1, closing.block);

        let mut output = BufWriter::new(io::stdout());
        if !is_json {
            writeln!(output, "{STATEMENT_COLUMNS}")?;
        }
        let mut write_row = |row: Value| {
            writeln!(output, "{}", if is_json { row.to_string() } else { format_csv_row(&row) })
        };
        let create_balance_row = |row_type: &str, block: BlockNumber, balance: i64| json!({"type": row_type, "block": block, "asset": asset, "balance": balance.to_string()});
        write_row(create_balance_row("opening_balance", opening.block, opening.balance))?;
        let blocks = Period {
            first_block: Some(first_block),
            last_block: Some(last_block),
            ..Period::default()
        };
        let mut request =
            PageRequest { order: Order::OldestFirst, cursor: None, limit: MAX_PAGE_SIZE };
        let mut sum = i128::from(opening.balance);
        let mut has_next_page = first_block <= last_block;
        while has_next_page {
            let page = index
                .list_entries(
                    account,
                    blocks,
                    request,
                    Some(client.find_unskipped_block(last_block)),
                )
                .await?;
            for entry in &page.rows {
                sum += i128::from(entry.amount);
                write_row(serde_json::to_value(EntryResponse::from(entry))?)?;
            }
            request.cursor = page.next_cursor;
            has_next_page = request.cursor.is_some();
        }
        let expected = closing.balance;
        ensure!(
            sum == i128::from(expected),
            "the entries sum to {sum}, not {expected}; rebuild the index"
        );
        write_row(create_balance_row("closing_balance", last_block, closing.balance))?;
        Ok(output.flush()?)
    }
}

/// A long identifier becomes the text formula `="DIGITS"`. Only `memo` is a caller's text.
fn format_csv_row(row: &Value) -> String {
    let format_cell = |column| match &row[column] {
        Value::Null => String::new(),
        Value::String(text)
            if text.len() > MAX_SPREADSHEET_DIGIT_COUNT && IDENTIFIER_COLUMNS.contains(&column) =>
        {
            format!(r#""=""{text}""""#)
        }
        Value::String(text) if column == "memo" => {
            format!(r#""{}""#, escape_formula(escape_controls(text)).replace('"', r#""""#))
        }
        Value::String(text) => text.clone(),
        number => number.to_string(),
    };
    STATEMENT_COLUMNS.split(',').map(format_cell).collect::<Vec<_>>().join(",")
}

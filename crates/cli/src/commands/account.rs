//! `mergeledger account`.

use anyhow::bail;
use mergeledger_client::{AccountsAtBlock, Client, Consistency};
use mergeledger_schema::response::AccountListResponse;
use mergeledger_schema::{Integer, parse_account_id, parse_integer};
use mergeledger_types::{AccountId, BlockNumber, Body, Limits, LimitsPatch, PeriodLimitsPatch};

use super::statement;
use crate::assets::{format_amount, parse_asset};
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, join_items, print_result};
use crate::submission::{IdArgument, submit_operation};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Create an account with balance 0
    Create {
        #[command(flatten)]
        target: Target,
        /// The asset's ID or code
        #[arg(long)]
        asset: String,
        #[command(flatten)]
        limits: LimitArguments,
        /// Your own 128-bit number, stored with the account
        #[arg(long, default_value = "0", value_parser = parse_integer::<u128>)]
        reference: u128,
    },
    /// Show balances and limits, all at one block
    Get {
        #[arg(required = true, value_parser = parse_account_id)]
        accounts: Vec<AccountId>,
        /// Read at this block or a later one [default: the current block]
        #[arg(long, value_name = "BLOCK")]
        min_block: Option<BlockNumber>,
    },
    #[command(flatten)]
    History(statement::Arguments),
    /// Change an account's limits
    #[command(mut_group("LimitArguments", |group| group.required(true)))]
    Update {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        limits: LimitArguments,
    },
    /// Refuse an account's debits and credits, from the printed block on
    Freeze(FreezeArguments),
    /// Undo a freeze
    Unfreeze(FreezeArguments),
}

#[derive(clap::Args)]
pub struct Target {
    /// The account's ID, from 0 to 2^64 - 1
    #[arg(value_parser = parse_account_id)]
    account: AccountId,
    #[command(flatten)]
    id: IdArgument,
}

#[derive(clap::Args)]
pub struct LimitArguments {
    /// The lowest balance; negative allows an overdraft
    #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true, value_parser = parse_integer::<i64>)]
    floor: Option<i64>,
    /// The highest balance
    #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true, value_parser = parse_integer::<i64>)]
    ceiling: Option<i64>,
    /// The most that one block may debit, or `none`
    #[arg(long, value_name = "AMOUNT", value_parser = parse_cap::<u64>)]
    debit_cap_per_block: Option<Cap>,
    /// The most that one block may credit, or `none`
    #[arg(long, value_name = "AMOUNT", value_parser = parse_cap::<u64>)]
    credit_cap_per_block: Option<Cap>,
    /// The most that one calendar day may debit, or `none`
    #[arg(long, value_name = "AMOUNT", value_parser = parse_cap::<u64>)]
    debit_cap_per_day: Option<Cap>,
    /// The most that one calendar day may credit, or `none`
    #[arg(long, value_name = "AMOUNT", value_parser = parse_cap::<u64>)]
    credit_cap_per_day: Option<Cap>,
    /// The most that one calendar month may debit, or `none`
    #[arg(long, value_name = "AMOUNT", value_parser = parse_cap::<u64>)]
    debit_cap_per_month: Option<Cap>,
    /// The most that one calendar month may credit, or `none`
    #[arg(long, value_name = "AMOUNT", value_parser = parse_cap::<u64>)]
    credit_cap_per_month: Option<Cap>,
    /// The most payments that may debit the account in one calendar day, or `none`
    #[arg(long, value_name = "COUNT", value_parser = parse_cap::<u32>)]
    debit_count_per_day: Option<CountLimit>,
    /// The most payments that may credit the account in one calendar day, or `none`
    #[arg(long, value_name = "COUNT", value_parser = parse_cap::<u32>)]
    credit_count_per_day: Option<CountLimit>,
    /// Local time minus UTC, which decides when a day and a month start
    #[arg(long, value_name = "SECONDS", allow_negative_numbers = true, value_parser = parse_integer::<i32>)]
    utc_offset_seconds: Option<i32>,
}

type Cap = Option<u64>;
type CountLimit = Option<u32>;

fn parse_cap<T: Integer>(text: &str) -> Result<Option<T>, String> {
    (text != "none").then(|| parse_integer(text)).transpose()
}

impl From<LimitArguments> for LimitsPatch {
    fn from(arguments: LimitArguments) -> Self {
        let LimitArguments { floor, ceiling, debit_cap_per_block, credit_cap_per_block, .. } =
            arguments;
        let periods = PeriodLimitsPatch {
            debit_cap_per_day: arguments.debit_cap_per_day,
            credit_cap_per_day: arguments.credit_cap_per_day,
            debit_cap_per_month: arguments.debit_cap_per_month,
            credit_cap_per_month: arguments.credit_cap_per_month,
            debit_count_per_day: arguments.debit_count_per_day,
            credit_count_per_day: arguments.credit_count_per_day,
            utc_offset_seconds: arguments.utc_offset_seconds,
        };
        Self {
            floor,
            ceiling,
            debit_cap_per_block,
            credit_cap_per_block,
            periods,
            ..Self::default()
        }
    }
}

#[derive(clap::Args)]
pub struct FreezeArguments {
    #[command(flatten)]
    target: Target,
    /// Only debits
    #[arg(long, conflicts_with = "credits")]
    debits: bool,
    /// Only credits
    #[arg(long)]
    credits: bool,
}

impl FreezeArguments {
    fn into_update(self, is_frozen: bool) -> (Target, LimitsPatch) {
        let debits_frozen = (!self.credits).then_some(is_frozen);
        let credits_frozen = (!self.debits).then_some(is_frozen);
        (self.target, LimitsPatch { debits_frozen, credits_frozen, ..LimitsPatch::default() })
    }
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let client = options.connect_client().await?;
    let (Target { account, id }, patch) = match arguments {
        Arguments::Get { accounts, min_block } => {
            return print_accounts(options, &client, &accounts, min_block).await;
        }
        Arguments::History(arguments) => {
            return statement::run_command(options, &client, arguments).await;
        }
        Arguments::Create { target: Target { account, id }, asset, limits, reference } => {
            let asset = parse_asset(&client, &asset).await?;
            let limits = Limits::default().apply_patch(&limits.into());
            let body = Body::CreateAccount { account, asset, limits, reference };
            return submit_operation(options, &client, id, body).await;
        }
        Arguments::Update { target, limits } => (target, limits.into()),
        Arguments::Freeze(arguments) => arguments.into_update(true),
        Arguments::Unfreeze(arguments) => arguments.into_update(false),
    };
    submit_operation(options, &client, id, Body::UpdateAccount { account, patch }).await
}

async fn print_accounts(
    options: &GlobalOptions,
    client: &Client,
    ids: &[AccountId],
    min_block: Option<BlockNumber>,
) -> CommandResult {
    let consistency = min_block.map_or(Consistency::Current, Consistency::AtLeast);
    let answer = client.read_accounts(ids, consistency).await?;
    let response = AccountListResponse::new(ids, &answer.accounts, answer.block);
    let mut table = create_table(client, &answer).to_string();
    if answer.accounts.iter().flatten().any(|account| account.limits.periods.has_limit()) {
        table += &format!("\n{}", create_period_table(&answer));
    }
    match (ids, response.accounts.first()) {
        ([_], Some(account)) => print_result(options, account, table)?,
        ([_], None) => {}
        _ => print_result(options, &response, table)?,
    }
    if !response.missing.is_empty() {
        bail!("no account at block {} has the ID {}", answer.block, join_items(&response.missing));
    }
    Ok(ExitStatus::Success)
}

fn create_table(client: &Client, answer: &AccountsAtBlock) -> Table<9> {
    let mut table = Table::new([
        "ID",
        "BALANCE",
        "HELD",
        "FLOOR",
        "CEILING",
        "DEBIT CAP",
        "CREDIT CAP",
        "FROZEN",
        "BLOCK",
    ]);
    let format_limit =
        |limit: Option<i128>| limit.map_or("-".to_owned(), |limit| limit.to_string());
    for account in answer.accounts.iter().flatten() {
        let limits = account.limits;
        let frozen = match (limits.debits_frozen, limits.credits_frozen) {
            (true, true) => "both",
            (true, false) => "debits",
            (false, true) => "credits",
            (false, false) => "-",
        };
        table.add_row([
            &account.id,
            &format_amount(client, account.balance.into(), account.asset),
            &format_limit((account.held > 0).then_some(account.held.into())),
            &limits.floor,
            &format_limit((limits.ceiling != i64::MAX).then_some(limits.ceiling.into())),
            &format_limit(limits.debit_cap_per_block.map(i128::from)),
            &format_limit(limits.credit_cap_per_block.map(i128::from)),
            &frozen,
            &answer.block,
        ]);
    }
    table
}

/// Has a row for each daily or monthly limit.
fn create_period_table(answer: &AccountsAtBlock) -> Table<5> {
    const NAMES: [&str; 4] = ["daily debits", "daily credits", "monthly debits", "monthly credits"];
    const COUNT_NAMES: [&str; 2] = ["daily debit count", "daily credit count"];
    let mut table = Table::new(["ID", "LIMIT", "USED", "CAP", "UTC OFFSET"]);
    for account in answer.accounts.iter().flatten() {
        let (periods, used_amounts) = (account.limits.periods, account.period_usage.get_amounts());
        let offset = format!("{} s", periods.utc_offset_seconds);
        for (index, cap) in periods.get_caps().into_iter().enumerate() {
            if let Some(cap) = cap {
                table.add_row([&account.id, &NAMES[index], &used_amounts[index], &cap, &offset]);
            }
        }
        let counts = account.period_usage.get_counts();
        for (side, limit) in periods.get_count_limits().into_iter().enumerate() {
            if let Some(limit) = limit {
                table.add_row([&account.id, &COUNT_NAMES[side], &counts[side], &limit, &offset]);
            }
        }
    }
    table
}

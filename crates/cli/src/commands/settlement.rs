//! `mergeledger payment refund`, `capture` and `settlements`.

use mergeledger_client::{Client, Consistency, LegPortion, SettlementError, SettlementRequest};
use mergeledger_schema::response::{SettlementListResponse, SettlementResponse, Status};
use mergeledger_schema::{OperationId, parse_account_id, parse_amount, parse_integer};
use mergeledger_types::{AccountId, StoredOperation};

use super::payment::describe_body;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, print_result};
use crate::submission::{format_outcome, print_submission_result};

#[derive(clap::Args)]
struct CommonArguments {
    /// The ID of the payment or hold
    id: OperationId,
    /// A UUID or any text. Repeating it for this payment never applies twice
    #[arg(long)]
    key: OperationId,
    /// In minor units [default: the remainder]
    #[arg(long, allow_negative_numbers = true, value_parser = parse_amount)]
    amount: Option<u64>,
    /// Your own text of up to 128 bytes, stored with the settlement forever
    #[arg(long, default_value = "", hide_default_value = true)]
    memo: String,
}

#[derive(clap::Args)]
pub struct RefundArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// One of several legs, from 0; all that are named apply, or none does
    #[arg(long = "leg", value_name = "INDEX[:AMOUNT]", value_parser = parse_portion, conflicts_with = "amount")]
    portions: Vec<LegPortion>,
}

#[derive(clap::Args)]
pub struct CaptureArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account_id)]
    to: AccountId,
    /// One of several legs, from 0
    #[arg(long = "leg", value_name = "INDEX")]
    leg_index: Option<u16>,
    /// Also refund the rest of the leg, atomically
    #[arg(long)]
    release_remainder: bool,
}

fn parse_portion(text: &str) -> Result<LegPortion, String> {
    let (index, amount) =
        text.split_once(':').map_or((text, None), |parts| (parts.0, Some(parts.1)));
    let amount = amount.map(parse_amount).transpose()?;
    Ok(LegPortion { leg_index: Some(parse_integer(index)?), amount })
}

pub async fn run_refund(
    options: &GlobalOptions,
    client: &Client,
    RefundArguments { common, portions }: RefundArguments,
) -> CommandResult {
    let request = match portions.is_empty() {
        true => SettlementRequest::create_refund(common.amount),
        false => SettlementRequest::Refund(portions),
    };
    settle_payment(options, client, common, request).await
}

pub async fn run_capture(
    options: &GlobalOptions,
    client: &Client,
    CaptureArguments { common, to, leg_index, release_remainder }: CaptureArguments,
) -> CommandResult {
    let portion = LegPortion { leg_index, amount: common.amount };
    let request = SettlementRequest::Capture { portion, to, release_remainder };
    settle_payment(options, client, common, request).await
}

async fn settle_payment(
    options: &GlobalOptions,
    client: &Client,
    CommonArguments { id: payment, key, memo, .. }: CommonArguments,
    request: SettlementRequest,
) -> CommandResult {
    let result = client.settle_payment(payment.id, key.id, &request, &memo).await;
    let response = SettlementResponse::from(&result);
    let text = match result {
        Ok(settlement) => {
            let note = "\n  an earlier submission; nothing was applied again";
            describe_settlement(client, &settlement.stored)
                + if settlement.is_replay { note } else { "" }
        }
        Err(error @ (SettlementError::PaymentNotFound | SettlementError::Forbidden { .. })) => {
            return Err(error.into());
        }
        Err(SettlementError::Unknown(cause)) => {
            format!("unknown outcome ({cause}); repeat the command with the same --key")
        }
        Err(error) => format!("{}: {error}", error.get_code()),
    };
    print_submission_result(options, &response, &text);
    Ok(match response.result.status {
        Status::Committed => ExitStatus::Success,
        Status::Refused => ExitStatus::Refused,
        Status::Invalid => ExitStatus::Usage,
        Status::Unknown => ExitStatus::Unknown,
    })
}

pub async fn print_settlements(
    options: &GlobalOptions,
    client: &Client,
    payment: OperationId,
) -> CommandResult {
    let state = client.read_settlements(payment.id, Consistency::Current).await?;
    let mut table = Table::new(["LEG", "PAYER", "PAYEE", "AMOUNT", "REMAINDER"]);
    for (index, leg) in state.legs.iter().enumerate() {
        table.add_row([&index, &leg.payer, &leg.leg.to, &leg.leg.amount, &leg.remainder]);
    }
    let mut sections = vec![table.to_string()];
    sections.extend(state.settlements.values().map(|stored| describe_settlement(client, stored)));
    let response = SettlementListResponse::read_details(client, &state).await?;
    print_result(options, &response, sections.join("\n"))?;
    Ok(ExitStatus::Success)
}

fn describe_settlement(client: &Client, stored: &StoredOperation) -> String {
    let legs = describe_body(client, stored).join("\n  ");
    format!("{}: {}\n  {legs}", stored.operation.id, format_outcome(&stored.outcome))
}

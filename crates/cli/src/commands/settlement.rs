//! `mergeledger payment capture`, `void`, `refund` and `settlements`.

use anyhow::{anyhow, bail};
use mergeledger_client::{Client, Consistency};
use mergeledger_schema::response::{
    ResultResponse, SettlementListResponse, SettlementResponse, Status, describe_settlement_refusal,
};
use mergeledger_schema::{OperationId, parse_account_id, parse_amount, parse_integer};
use mergeledger_types::{AccountId, LegPortion, Settlement, SettlementAction, SettlementRange};

use super::pay::{LegArgument, parse_leg, resolve_legs};
use super::payment::{describe_body, describe_legs, describe_outcome, describe_release};
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, print_result};
use crate::submission::{format_response_outcome, print_submission_result};

#[derive(clap::Args)]
pub struct CommonArguments {
    /// The ID of the payment or hold
    id: OperationId,
    /// A UUID or any text. Repeating it for this payment never applies twice
    #[arg(long)]
    key: OperationId,
    /// Your own 16-bit number [default: the payment's]
    #[arg(long, value_parser = parse_integer::<u16>)]
    code: Option<u16>,
    /// Your own 128-bit number [default: the payment's]
    #[arg(long, value_parser = parse_integer::<u128>)]
    reference: Option<u128>,
    /// Your own text of up to 128 bytes, stored with the settlement forever
    #[arg(long, default_value = "", hide_default_value = true)]
    memo: String,
}

#[derive(clap::Args)]
pub struct RefundArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// In minor units [default: the remainder]
    #[arg(long, allow_negative_numbers = true, value_parser = parse_amount)]
    amount: Option<u64>,
    /// One of several legs, from 0; all that are named apply, or none does
    #[arg(long = "leg", value_name = "INDEX[:AMOUNT]", value_parser = parse_portion, conflicts_with = "amount")]
    portions: Vec<LegPortion>,
}

#[derive(clap::Args)]
pub struct CaptureArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// In minor units [default: the remainder]
    #[arg(long, allow_negative_numbers = true, value_parser = parse_amount)]
    amount: Option<u64>,
    /// The account to credit [default: the payee that the hold binds]
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account_id)]
    to: Option<AccountId>,
    /// One of several legs of a transfer, from 0
    #[arg(long = "leg", value_name = "INDEX")]
    leg_index: Option<u16>,
    /// Also return the rest to the payer, atomically
    #[arg(long)]
    release_remainder: bool,
    /// A further leg, such as a fee, which commits or fails with the capture
    #[arg(long = "extra-leg", value_name = "FROM:TO:AMOUNT[:ASSET]", value_parser = parse_leg)]
    extra_legs: Vec<LegArgument>,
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
    RefundArguments { common, amount, portions }: RefundArguments,
) -> CommandResult {
    let action = match portions.is_empty() {
        true => SettlementAction::create_refund(amount),
        false => SettlementAction::Refund(portions),
    };
    settle_payment(options, client, common, action).await
}

pub async fn run_capture(
    options: &GlobalOptions,
    client: &Client,
    arguments: CaptureArguments,
) -> CommandResult {
    let CaptureArguments { common, amount, to, leg_index, release_remainder, extra_legs } =
        arguments;
    let (portion, extra_legs) =
        (LegPortion { leg_index, amount }, resolve_legs(client, extra_legs).await?.into());
    let action = SettlementAction::Capture { portion, to, release_remainder, extra_legs };
    settle_payment(options, client, common, action).await
}

pub async fn run_void(
    options: &GlobalOptions,
    client: &Client,
    arguments: CommonArguments,
) -> CommandResult {
    settle_payment(options, client, arguments, SettlementAction::Void).await
}

async fn settle_payment(
    options: &GlobalOptions,
    client: &Client,
    CommonArguments { id: parent, key, code, reference, memo }: CommonArguments,
    action: SettlementAction,
) -> CommandResult {
    let (kind, settlement) =
        (action.as_str(), Settlement::new(parent.resolve_parent_id(client), key.id, action));
    let settlement = Settlement { code, reference, memo: memo.into(), ..settlement };
    let response = SettlementResponse::submit_settlement(client, key.text, settlement).await;
    let ResultResponse { ref id, status, block, replayed, reason, account, .. } = response.result;
    let message = response.result.message.as_deref().unwrap_or_default();
    let outcome = format_response_outcome(block.unwrap_or_default(), reason, account);
    let (exit_status, text) = match status {
        Status::Committed => {
            let mut lines = vec![format!("{}: {outcome}", id.as_deref().unwrap_or_default())];
            lines.extend(describe_legs(client, kind, &response.legs));
            lines.extend(response.released_amount.map(describe_release));
            lines.extend(
                replayed.then(|| "an earlier submission; nothing was applied again".into()),
            );
            (ExitStatus::Success, lines.join("\n  "))
        }
        Status::Refused => (ExitStatus::Refused, format!("{outcome}; {message}")),
        Status::Invalid if response.result.field.is_none() => bail!("{message}"),
        Status::Invalid => (ExitStatus::Usage, format!("invalid: {message}")),
        Status::Unknown => {
            let advice = "repeat the command with the same --key";
            (ExitStatus::Unknown, format!("unknown outcome ({message}); {advice}"))
        }
    };
    print_submission_result(options, &response, &text);
    Ok(exit_status)
}

pub async fn print_settlements(
    options: &GlobalOptions,
    client: &Client,
    payment: OperationId,
) -> CommandResult {
    let list = SettlementListResponse::read_settlements(
        client,
        payment.resolve_parent_id(client),
        SettlementRange::ALL,
        Consistency::Current,
    );
    let (list, _) = list.await?.map_err(|reason| anyhow!(describe_settlement_refusal(reason)))?;
    let mut table = Table::new(["LEG", "PAYER", "PAYEE", "AMOUNT", "REMAINDER"]);
    for leg in &list.legs {
        let payee = leg.to.map_or("-".to_owned(), |to| to.to_string());
        table.add_row([&leg.leg, &leg.payer, &payee, &leg.amount, &leg.remainder]);
    }
    let mut sections = vec![table.to_string()];
    sections.extend(list.settlements.iter().map(|settlement| {
        let body = describe_body(client, settlement).join("\n  ");
        format!("{}: {}\n  {body}", settlement.id, describe_outcome(settlement))
    }));
    print_result(options, &list, sections.join("\n"))?;
    Ok(ExitStatus::Success)
}

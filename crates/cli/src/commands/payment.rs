//! `mergeledger payment`.

use mergeledger_client::index::{IndexClient, MAX_PAGE_SIZE, Order, PageRequest};
use mergeledger_client::{Client, Consistency};
use mergeledger_schema::response::{
    LegResponse, PaymentLookupResponse, PaymentResponse, ResultResponse, Status,
};
use mergeledger_schema::{Decimal, OperationId, OperationType, escape_controls, parse_reference};
use mergeledger_types::{AssetId, Body, HoldStatus};

use super::settlement;
use crate::assets::format_amount;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, print_result};
use crate::submission::{format_response_outcome, submit_operation};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Show an operation and its outcome (exit code 4 if it has none yet)
    Get {
        /// The UUID or the text that the operation was submitted with
        id: OperationId,
    },
    /// List the committed and refused payments with a reference, newest first (needs an indexer)
    Find {
        #[arg(long, value_parser = parse_reference)]
        reference: u128,
    },
    /// Make sure that an ID never commits (exit code 3 if it already has)
    Cancel {
        /// The UUID or the text that the operation was submitted with
        id: OperationId,
    },
    /// Pay all or part of a payment back, or release part of a hold (exit code 3 if it exceeds the remainder)
    Refund(settlement::RefundArguments),
    /// Pay all or part of a hold to its payee (exit code 3 if it exceeds the remainder)
    Capture(settlement::CaptureArguments),
    /// Release the remainder of a hold (exit code 3 if it has none)
    Void(settlement::CommonArguments),
    /// Show the remainder of each leg of a payment or hold, and its settlements
    Settlements {
        /// The ID of the payment or hold
        id: OperationId,
    },
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let client = options.connect_client().await?;
    match arguments {
        Arguments::Get { id } => print_payment(options, &client, id).await,
        Arguments::Find { reference } => print_matches(options, client, reference).await,
        Arguments::Cancel { id } => {
            submit_operation(options, &client, id.into(), Body::Cancel).await
        }
        Arguments::Refund(arguments) => settlement::run_refund(options, &client, arguments).await,
        Arguments::Capture(arguments) => settlement::run_capture(options, &client, arguments).await,
        Arguments::Void(arguments) => settlement::run_void(options, &client, arguments).await,
        Arguments::Settlements { id } => settlement::print_settlements(options, &client, id).await,
    }
}

async fn print_payment(options: &GlobalOptions, client: &Client, id: OperationId) -> CommandResult {
    let (name, text) = (id.text.escape_debug().to_string(), id.text.clone());
    let lookup = PaymentLookupResponse::read_payments(client, vec![id], Consistency::Current);
    let Some(response) = lookup.await?.payments.pop() else {
        let advice = "this is not a refusal; resend it, or run `mergeledger payment cancel`, in the \
                      namespace of its submission";
        let response = ResultResponse::from_status(Some(text), Status::Unknown);
        print_result(options, &response, format!("{name}: no outcome yet; {advice}"))?;
        return Ok(ExitStatus::Unknown);
    };
    let mut lines = vec![format!("{name}: {}", describe_outcome(&response))];
    lines.extend(describe_body(client, &response));
    lines.extend(
        response.limits.iter().flat_map(serde_json::to_string).map(|json| format!("limits {json}")),
    );
    lines.extend(response.code.map(|code| format!("code {code}")));
    lines.extend(response.reference.map(|reference| format!("reference {reference}")));
    lines.extend(response.memo.as_deref().map(|memo| format!("memo {}", escape_controls(memo))));
    lines.extend(response.timestamp.as_ref().map(|timestamp| format!("time {timestamp}")));
    lines.extend(response.expires_at.as_ref().map(|time| format!("expires at {time}")));
    lines.extend(response.state.zip(response.remainder).map(|(state, remainder)| match state {
        HoldStatus::Open => format!("open, with the remainder {remainder}"),
        HoldStatus::Captured => "captured".to_owned(),
        HoldStatus::Voided => "voided".to_owned(),
        HoldStatus::Expired => "expired".to_owned(),
    }));
    lines.extend(response.settled_payment_id.as_ref().map(|id| format!("settles {id}")));
    lines.extend(response.actor.as_ref().map(|actor| format!("actor {}", actor.escape_debug())));
    lines.extend(response.uuid.as_ref().map(|uuid| format!("stored as {uuid}")));
    print_result(options, &response, lines.join("\n  "))?;
    Ok(ExitStatus::Success)
}

async fn print_matches(options: &GlobalOptions, client: Client, reference: u128) -> CommandResult {
    let block = client.get_current_block().await?;
    let index = IndexClient::new(client.clone(), client.get_timeout());
    let mut request = PageRequest { order: Order::NewestFirst, cursor: None, limit: MAX_PAGE_SIZE };
    let mut payments = Vec::new();
    loop {
        let page = index.find_reference(reference, request, Some(block)).await?;
        let actors = client.find_actors(page.rows.iter().map(|row| row.0.actor)).await?;
        payments.extend(page.rows.iter().map(|row| PaymentResponse::from(row).with_actor(&actors)));
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            break;
        }
    }
    let mut table = Table::new(["TIME", "BLOCK", "TYPE", "OUTCOME", "PAYMENT"]);
    for payment in &payments {
        table.add_row([
            &payment.timestamp.as_deref().unwrap_or_default(),
            &payment.block,
            &payment.settlement_type.unwrap_or(payment.operation_type.as_str()),
            &payment.reason.unwrap_or("committed"),
            &payment.id,
        ]);
    }
    print_result(options, &serde_json::json!({"payments": payments, "block": block}), table)?;
    Ok(ExitStatus::Success)
}

pub fn describe_outcome(payment: &PaymentResponse) -> String {
    let account = payment.account.filter(|_| payment.reason.is_some());
    format_response_outcome(payment.block, payment.reason, account)
}

pub fn describe_legs(client: &Client, kind: &str, legs: &[LegResponse]) -> Vec<String> {
    let describe_leg = |LegResponse { leg, from, to, amount, asset }: &LegResponse| {
        let amount = format_amount(client, amount.0.into(), AssetId(*asset));
        let index = leg.map(|index| format!(" (leg {index})")).unwrap_or_default();
        format!("{kind} {amount} from {from} to {to}{index}")
    };
    legs.iter().map(describe_leg).collect()
}

pub fn describe_body(client: &Client, payment: &PaymentResponse) -> Vec<String> {
    let kind = payment.settlement_type.unwrap_or(payment.operation_type.as_str());
    let format_money = |prefix: &str, amount: Option<Decimal<u64>>| {
        let (amount, asset) = (amount?.0.into(), AssetId(payment.asset?));
        Some(format!("{prefix}{}", format_amount(client, amount, asset)))
    };
    let parts = match (payment.operation_type, payment.account.filter(|_| payment.limits.is_some()))
    {
        (OperationType::Transfer, _) if !payment.legs.is_empty() => {
            let mut lines = describe_legs(client, kind, &payment.legs);
            lines.extend(payment.released_amount.map(describe_release));
            return lines;
        }
        (OperationType::Cancel, _) => {
            vec![Some("cancelled before any operation with this ID arrived".to_owned())]
        }
        (OperationType::UpdateAccount, Some(id)) => vec![Some(format!("update account {id}"))],
        (_, Some(id)) => vec![
            payment.asset.map(|asset| format!("create account {id} of asset {asset}")),
            format_money(if payment.from.is_some() { " with -" } else { " with " }, payment.amount),
        ],
        _ => vec![
            Some(kind.to_owned()),
            format_money(" ", payment.amount),
            payment.from.map(|from| format!(" from {from}")),
            payment.to.map(|to| format!(" to {to}")),
            format_money(", keeping ", payment.keep.filter(|keep| keep.0 > 0)),
            format_money(", at most ", payment.max_amount),
        ],
    };
    vec![parts.into_iter().flatten().collect()]
}

pub fn describe_release(amount: Decimal<u64>) -> String {
    format!("release {amount} minor units")
}

//! `mergeledger payment`.

use mergeledger_client::index::{IndexClient, MAX_PAGE_SIZE, Order, PageRequest};
use mergeledger_client::{Client, Consistency};
use mergeledger_schema::response::{PaymentResponse, ResultResponse, Status};
use mergeledger_schema::{OperationId, escape_controls, parse_reference};
use mergeledger_types::{Body, StoredOperation};

use super::settlement;
use crate::assets::format_amount;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, print_result};
use crate::submission::{format_outcome, submit_operation};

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
    /// Pay all or part of a payment back, or release a hold (exit code 3 if it exceeds the remainder)
    Refund(settlement::RefundArguments),
    /// Pay all or part of a hold to a third account (exit code 3 if it exceeds the remainder)
    Capture(settlement::CaptureArguments),
    /// Show the remainder of each leg of a payment, and its refunds and captures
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
        Arguments::Settlements { id } => settlement::print_settlements(options, &client, id).await,
    }
}

async fn print_payment(
    options: &GlobalOptions,
    client: &Client,
    OperationId { id, text }: OperationId,
) -> CommandResult {
    let name = text.escape_debug().to_string();
    let Some(stored) = client.find_payments(&[id], Consistency::Current).await?.pop().flatten()
    else {
        let advice = "this is not a refusal; resend it, or run `mergeledger payment cancel`";
        let response = ResultResponse::from_status(Some(text), Status::Unknown);
        print_result(options, &response, format!("{name}: no outcome yet; {advice}"))?;
        return Ok(ExitStatus::Unknown);
    };
    let response = PaymentResponse::read_details(client, text, &stored).await?;
    let mut lines = vec![format!("{name}: {}", format_outcome(&stored.outcome))];
    lines.extend(describe_body(client, &stored));
    lines.extend(
        response.limits.iter().flat_map(serde_json::to_string).map(|json| format!("limits {json}")),
    );
    lines.extend(response.code.map(|code| format!("code {code}")));
    lines.extend(response.reference.map(|reference| format!("reference {reference}")));
    lines.extend(response.memo.as_deref().map(|memo| format!("memo {}", escape_controls(memo))));
    lines.extend(response.timestamp.as_ref().map(|timestamp| format!("time {timestamp}")));
    lines.extend(response.settled_payment_id.as_ref().map(|id| format!("settles {id}")));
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
        payments.extend(page.rows.iter().map(PaymentResponse::from));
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
            &payment.operation_type.as_str(),
            &payment.reason.unwrap_or("committed"),
            &payment.id,
        ]);
    }
    print_result(options, &serde_json::json!({"payments": payments, "block": block}), table)?;
    Ok(ExitStatus::Success)
}

pub fn describe_body(client: &Client, stored: &StoredOperation) -> Vec<String> {
    let format_amount = |amount: u64, asset| format_amount(client, amount.into(), asset);
    let line = match &stored.operation.body {
        Body::Transfer { legs, .. } => {
            let lines = legs.iter().map(|leg| {
                format!(
                    "transfer {} from {} to {}",
                    format_amount(leg.amount, leg.asset),
                    leg.from,
                    leg.to
                )
            });
            return lines.collect();
        }
        Body::Mint(mint) => {
            format!("mint {} to {}", format_amount(mint.amount, mint.asset), mint.account)
        }
        Body::Burn(burn) => {
            format!("burn {} from {}", format_amount(burn.amount, burn.asset), burn.account)
        }
        Body::Hold(_) | Body::Settlement(_) => String::new(), // PENDING(surface)
        Body::Sweep(sweep) => {
            let format_part = |prefix, amount: Option<u64>| {
                amount
                    .map(|it| format!("{prefix}{}", format_amount(it, sweep.asset)))
                    .unwrap_or_default()
            };
            format!(
                "sweep{} from {} to {}{}{}",
                format_part(" ", stored.outcome.get_amount()),
                sweep.from,
                sweep.to,
                format_part(", keeping ", Some(sweep.keep).filter(|&keep| keep > 0)),
                format_part(", at most ", sweep.max_amount),
            )
        }
        Body::CreateAccount { account, asset, .. } => {
            format!("create account {account} of asset {asset}")
        }
        Body::OpenAccount(account) => {
            let balance = self::format_amount(client, account.balance.into(), account.asset);
            format!("open account {} with {balance}", account.id)
        }
        Body::UpdateAccount { account, .. } => format!("update account {account}"),
        Body::Cancel => "cancelled before any operation with this ID arrived".to_owned(),
    };
    vec![line]
}

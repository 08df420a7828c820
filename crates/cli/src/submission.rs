//! What the commands that submit one operation share: its ID, and the result's output.

use std::io::{self, Write};

use anyhow::bail;
use mergeledger_client::{Client, SubmitResult, generate_payment_id};
use mergeledger_schema::response::ResultResponse;
use mergeledger_schema::{Decimal, OperationId};
use mergeledger_types::{Body, Operation, Outcome, RefusalReason};

use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::print_result;
use crate::stop_signal::listen_for_stop_signal;

#[derive(clap::Args)]
pub struct IdArgument {
    /// The operation's ID: a UUID or any text. Repeating it never applies twice [default: a new UUID]
    #[arg(long)]
    id: Option<OperationId>,
}

impl From<OperationId> for IdArgument {
    fn from(id: OperationId) -> Self {
        Self { id: Some(id) }
    }
}

pub async fn submit_operation(
    options: &GlobalOptions,
    client: &Client,
    id: IdArgument,
    body: Body,
) -> CommandResult {
    let OperationId { id, text } = id.id.unwrap_or_else(|| generate_payment_id().into());
    if let Err(message) =
        OperationId::check_submitted_id(&text, &body, &client.get_scope().namespace)
    {
        bail!("this operation {message}");
    }
    let is_cancel = body == Body::Cancel;
    // After a signal the caller still needs the ID, to learn the outcome.
    let stop_signal = listen_for_stop_signal()?;
    let (result, unknown_cause) = tokio::select! {
        results = client.submit_batch([Operation { id, body }].into_iter().collect()) => {
            (results.get_result(0), results.get_unknown_cause().map(|cause| cause.to_string()))
        }
        () = stop_signal => (SubmitResult::Unknown, None),
    };
    let (status, summary) = match &result {
        SubmitResult::Decided { outcome, is_replay } => {
            let is_committed = outcome.get_refusal().is_none();
            let status =
                if is_committed == is_cancel { ExitStatus::Refused } else { ExitStatus::Success };
            let note = match outcome.get_refusal().map(|refusal| refusal.reason) {
                None if is_cancel => "; it is too late to cancel",
                None if *is_replay => " (an earlier submission; nothing was applied again)",
                Some(RefusalReason::IdConflict) => "; the ID was used for another operation",
                Some(_) if !is_cancel => "; this is final, so try again with a new ID",
                _ => "",
            };
            (status, format_outcome(outcome) + note)
        }
        SubmitResult::Invalid(error) => (ExitStatus::Usage, format!("invalid: {error}")),
        SubmitResult::Forbidden(denial) => bail!("this operation {denial}; nothing was applied"),
        SubmitResult::Unknown => {
            let advice = "repeat the command with this --id, or run `mergeledger payment cancel`";
            let cause = unknown_cause.as_ref().map(|it| format!(" ({it})")).unwrap_or_default();
            (ExitStatus::Unknown, format!("unknown outcome{cause}; {advice}"))
        }
    };
    let line = format!("{}: {summary}", text.escape_debug());
    let mut response = ResultResponse::new(Some(text), &result);
    if matches!(result, SubmitResult::Unknown) {
        response.message = unknown_cause;
    }
    print_submission_result(options, &response, &line);
    Ok(status)
}

/// Never fails: exit code 1 would tell the caller that nothing was applied, and so to pay again.
pub fn print_submission_result(options: &GlobalOptions, value: &impl serde::Serialize, text: &str) {
    if let Err(error) = print_result(options, value, text) {
        _ = writeln!(io::stderr(), "{text}\nwarning: cannot write to stdout: {error}");
    }
}

fn format_outcome(outcome: &Outcome) -> String {
    let ResultResponse { reason, account, amount, .. } =
        ResultResponse::from_outcome(None, outcome);
    let amount = amount.map(|amount| format!(" with {amount} minor units"));
    format_response_outcome(outcome.get_block().0, reason, account) + &amount.unwrap_or_default()
}

/// `reason` is `None` for a commit.
pub fn format_response_outcome(
    block: u64,
    reason: Option<&str>,
    account: Option<Decimal<u64>>,
) -> String {
    let account = account.map(|account| format!(" at account {account}")).unwrap_or_default();
    match reason {
        None => format!("committed in block {block}"),
        Some(reason) => format!("refused in block {block}: {reason}{account}"),
    }
}

//! `mergeledger audit-log`.

use mergeledger_schema::response::AuditEventResponse;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, print_result};

pub async fn run_command(options: &GlobalOptions) -> CommandResult {
    let client = options.connect_client().await?;
    let mut events = Vec::new();
    loop {
        let page = AuditEventResponse::read_page(&client, events.len() as u64).await?;
        if page.is_empty() {
            break;
        }
        events.extend(page);
    }
    let mut table = Table::new(["TIME", "BLOCK", "ACTOR", "CHANGE", "SUBJECT", "DETAILS"]);
    for AuditEventResponse { timestamp, block, actor, change, subject, details, .. } in &events {
        let (subject, details) = (subject.escape_debug(), details.escape_debug());
        table.add_row([timestamp, block, actor, change, &subject, &details]);
    }
    print_result(options, &json!({"events": events}), table)?;
    Ok(ExitStatus::Success)
}

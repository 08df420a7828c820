//! `mergeledger audit`.

use mergeledger_client::AuditReport;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, join_items, print_result};

pub async fn run_command(options: &GlobalOptions) -> CommandResult {
    let report = options.connect_client().await?.audit().await?;
    print_result(options, &convert_to_json(&report), format_report(&report))?;
    Ok(ExitStatus::from_success(report.ok))
}

pub fn convert_to_json(report: &AuditReport) -> serde_json::Value {
    let assets = report.assets.iter().map(|totals| {
        json!({
            "asset": totals.asset,
            "account_count": totals.account_count,
            "balance_sum": totals.balance_sum.to_string(),
            "minted": totals.minted.to_string(),
            "burned": totals.burned.to_string(),
        })
    });
    json!({
        "block": report.block,
        "ok": report.ok,
        "problems": report.problems,
        "assets": assets.collect::<Vec<_>>(),
        "unreachable_nodes": report.unreachable_nodes,
    })
}

pub fn format_report(report: &AuditReport) -> String {
    let mut table = Table::new(["ASSET", "ACCOUNTS", "BALANCE SUM", "MINTED", "BURNED"]);
    for totals in &report.assets {
        let (asset, account_count) = (totals.asset, totals.account_count);
        table.add_row([
            &asset,
            &account_count,
            &totals.balance_sum,
            &totals.minted,
            &totals.burned,
        ]);
    }
    let mut lines = vec![table.to_string()];
    lines.extend(report.problems.iter().map(|problem| format!("problem: {problem}")));
    if !report.unreachable_nodes.is_empty() {
        lines.push(format!("nodes not checked: {}", join_items(&report.unreachable_nodes)));
    }
    lines.push(match report.ok {
        true => {
            format!("Block {}: limits hold, supply is conserved, replicas agree.", report.block)
        }
        false => format!("Block {}: the audit FAILED.", report.block),
    });
    lines.join("\n")
}

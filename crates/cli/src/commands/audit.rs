//! `mergeledger audit`.

use std::time::{Duration, Instant};

use anyhow::ensure;
use mergeledger_client::{
    AuditReport, Client, ClientError, DuplicateId, HistoryAuditReport, IdAuditReport, NodeRecord,
};
use mergeledger_types::{BlockNumber, NodeId};
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, join_items, print_result};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Compare all history from this block on, and check that no ID has two outcomes in it
    #[arg(long, value_name = "BLOCK")]
    from_block: Option<BlockNumber>,
    /// The last block of that check [default: the audited block]
    #[arg(long, value_name = "BLOCK", requires = "from_block")]
    to_block: Option<BlockNumber>,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let client = options.connect_client().await?;
    let (mut report, mut histories) = compare_replicas(&client, &arguments).await?;
    let start_time = Instant::now();
    while is_incomplete(&report)
        && wait_for_running_nodes(&client, &report.unreachable_nodes, start_time).await
    {
        (report, histories) = compare_replicas(&client, &arguments).await?;
    }
    let last_block = arguments.to_block.unwrap_or(report.block);
    let mut details = serde_json::Map::new();
    let mut lines = Vec::new();
    let first_block = histories.first_block;
    if first_block <= last_block {
        let range = json!({"from_block": first_block, "to_block": last_block});
        details.insert("histories".into(), range);
        lines.push(format!(
            "Blocks {first_block} to {last_block}: the replicas' histories are equal."
        ));
    }
    if let Some(first_block) = arguments.from_block {
        let IdAuditReport { operation_count, duplicates } =
            client.audit_ids(first_block..=last_block).await?;
        report.problems.extend(duplicates.iter().map(
            |DuplicateId { id, blocks: [first, second] }| {
                format!("ID {id} has outcomes in the blocks {first} and {second}")
            },
        ));
        let duplicate_count = duplicates.len();
        let ids = json!({
            "from_block": first_block,
            "to_block": last_block,
            "operation_count": operation_count,
            "duplicate_count": duplicate_count,
        });
        details.insert("ids".into(), ids);
        lines.push(format!(
            "Blocks {first_block} to {last_block}: {operation_count} operations, {duplicate_count} duplicate IDs."
        ));
    }
    report.ok = report.problems.is_empty() && report.unreachable_nodes.is_empty();
    let mut json = convert_to_json(&report);
    details.into_iter().for_each(|(name, value)| json[name] = value);
    lines.insert(0, format_report(&report));
    print_result(options, &json, lines.join("\n"))?;
    Ok(if is_incomplete(&report) {
        ExitStatus::Unknown
    } else {
        ExitStatus::from_success(report.ok)
    })
}

/// The first report includes the problems and the unchecked nodes of the second.
async fn compare_replicas(
    client: &Client,
    arguments: &Arguments,
) -> anyhow::Result<(AuditReport, HistoryAuditReport)> {
    let mut report = client.audit().await?;
    let last_block = arguments.to_block.unwrap_or(report.block);
    if let Some(first_block) = arguments.from_block {
        ensure!(
            first_block <= last_block && last_block <= report.block,
            "blocks {first_block} to {last_block} must be an ascending range within the current block {}",
            report.block
        );
    }
    add_disputes(client, &mut report).await;
    let histories = client.audit_histories(arguments.from_block, last_block).await?;
    let HistoryAuditReport { problems, mut unreachable_nodes, .. } = histories.clone();
    report.problems.extend(problems);
    unreachable_nodes.extend(&report.unreachable_nodes);
    report.unreachable_nodes = unreachable_nodes.into_iter().collect();
    Ok((report, histories))
}

/// Returns true once all running `nodes` serve, and false if none runs or the client's timeout has
/// passed since `start_time`.
async fn wait_for_running_nodes(client: &Client, nodes: &[NodeId], start_time: Instant) -> bool {
    let mut previously_disconnected_nodes = Vec::new();
    while start_time.elapsed() < client.get_timeout() {
        tokio::time::sleep(POLL_INTERVAL).await;
        let (mut disconnected_nodes, mut serving_flags) = (Vec::new(), Vec::new());
        for (NodeRecord { id, .. }, status) in client.get_node_statuses().await {
            // The client also closes a silent connection, but then its next request times out.
            let is_disconnected = matches!(status, Err(ClientError::NodeUnreachable(_)));
            let is_stopped = is_disconnected && previously_disconnected_nodes.contains(&id);
            disconnected_nodes.extend(is_disconnected.then_some(id));
            if nodes.contains(&id) && !is_stopped {
                serving_flags.push(status.is_ok_and(|status| status.is_serving));
            }
        }
        if !serving_flags.contains(&false) {
            return !serving_flags.is_empty();
        }
        previously_disconnected_nodes = disconnected_nodes;
    }
    false
}

fn is_incomplete(report: &AuditReport) -> bool {
    report.problems.is_empty() && !report.unreachable_nodes.is_empty()
}

/// A disputed replica answers no query, so no comparison shows it.
async fn add_disputes(client: &Client, report: &mut AuditReport) {
    if report.unreachable_nodes.is_empty() {
        return;
    }
    for (record, status) in client.get_node_statuses().await {
        if let Ok(count @ 1..) = status.map(|status| status.disputed_replica_count) {
            report
                .problems
                .push(format!("node {}: {count} replicas disagree with a sibling", record.id));
        }
    }
}

pub fn convert_to_json(report: &AuditReport) -> serde_json::Value {
    let assets = report.assets.iter().map(|totals| {
        json!({
            "asset": totals.asset,
            "account_count": totals.account_count,
            "balance_sum": totals.balance_sum.to_string(),
            "held_sum": totals.held_sum.to_string(),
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
    let mut table = Table::new(["ASSET", "ACCOUNTS", "BALANCE SUM", "HELD", "MINTED", "BURNED"]);
    for totals in &report.assets {
        let (asset, account_count) = (totals.asset, totals.account_count);
        table.add_row([
            &asset,
            &account_count,
            &totals.balance_sum,
            &totals.held_sum,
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
        _ if is_incomplete(report) => format!(
            "Block {}: the audit is INCOMPLETE. The checked replicas have no problem.",
            report.block
        ),
        true => {
            format!("Block {}: limits hold, supply is conserved, replicas agree.", report.block)
        }
        false => format!("Block {}: the audit FAILED.", report.block),
    });
    lines.join("\n")
}

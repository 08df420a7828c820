//! `mergeledger trace`.

mod report;
mod timeline;

use std::time::Duration;

use mergeledger_client::BlockTrace;
use mergeledger_protocol::trace::MAX_TRACE_BLOCK_COUNT;
use mergeledger_types::{BlockNumber, NodeId};
use serde::Serialize;

use self::report::TraceReport;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many of the most recent blocks to analyze
    #[arg(long, value_name = "COUNT", default_value_t = 300)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_TRACE_BLOCK_COUNT)))]
    blocks: u32,

    /// List the blocks that took at least this long from the cut to their end
    #[arg(long, value_name = "DURATION", default_value = "100ms")]
    #[arg(value_parser = humantime::parse_duration)]
    slower_than: Duration,

    /// The most blocks and nodes to list, slowest first
    #[arg(long, value_name = "COUNT", default_value_t = 5)]
    limit: usize,

    /// Print every node's own records as JSON, instead of the analysis; cut_arrival_micros has an
    /// arbitrary origin on each node
    #[arg(long, conflicts_with_all = ["slower_than", "limit"])]
    raw: bool,
}

#[derive(Serialize)]
struct NodeTrace {
    node: NodeId,
    row: u8,
    /// `None` if the node is unreachable.
    blocks: Option<Vec<BlockTrace>>,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let client = options.connect_client().await?;
    // Unlike the current block, this needs no quorum, so a stalled cluster can be traced.
    let statuses = client.get_node_statuses().await;
    let cut_blocks = statuses.iter().filter_map(|(_, status)| status.as_ref().ok());
    let last_block = cut_blocks.map(|status| status.last_cut_block).max().unwrap_or_default();
    let first_block: BlockNumber = last_block.saturating_sub(arguments.blocks.into()) + 1;
    let mut traces = Vec::new();
    for (record, result) in client.get_node_traces(first_block).await {
        let mut blocks = match result {
            Err(error) if error.is_caused_by_client() => return Err(error.into()),
            result => result.ok(),
        };
        blocks.iter_mut().for_each(|blocks| blocks.retain(|trace| trace.block <= last_block));
        traces.push(NodeTrace { node: record.id, row: record.row, blocks });
    }
    if arguments.raw {
        print_result(options, &traces, serde_json::to_string(&traces)?)?;
    } else {
        let report = TraceReport::new(&traces, arguments.slower_than, arguments.limit);
        print_result(options, &report, &report)?;
    }
    Ok(ExitStatus::from_success(traces.iter().any(|trace| trace.blocks.is_some())))
}

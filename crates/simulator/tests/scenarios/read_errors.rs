//! Files that are intact, but unreadable when their node starts.

use std::time::Duration;

use mergeledger_simulator::{ClusterParameters, NodeAction};
use mergeledger_storage::Disk;
use mergeledger_types::NodeId;

use crate::ledger::{Ledger, run_custom_scenario};

const FAULT_DURATION: Duration = Duration::from_secs(30);

/// Every shard gets segments and a checkpoint, and the log loses their blocks.
fn create_parameters(row_count: u8, seed: u64) -> ClusterParameters {
    let mut parameters = ClusterParameters::new(row_count.into(), row_count, 2, seed);
    let limits = &mut parameters.limits;
    (limits.history.flush_operation_count, limits.history.recent_block_count) = (2, 0);
    (limits.log_segment_bytes, limits.retained_log_bytes) = (16 << 10, 0);
    limits.max_checkpoint_interval = Duration::from_secs(2);
    parameters
}

fn write_history(ledger: &mut Ledger) {
    ledger.run_load(Duration::from_secs(8));
    ledger.cluster.wait_for_all_calls();
}

/// Restarts `nodes` while the last byte of each selected file is unreadable, and returns those files.
fn restart_with_read_errors(
    ledger: &mut Ledger,
    nodes: &[NodeId],
    select_names: impl Fn(Vec<String>) -> Vec<String>,
) -> Vec<(NodeId, String)> {
    let mut files = Vec::new();
    nodes.iter().for_each(|&node| ledger.cluster.apply_to_node(node, NodeAction::Kill));
    for &node in nodes {
        let disk = ledger.cluster.get_disk(node);
        for name in select_names(disk.peek_file_names()) {
            let length = disk.open_reader(&name).unwrap().get_length().unwrap();
            let offset = if name.starts_with("log-") { 0 } else { length - 1 };
            disk.set_unreadable_offset(&name, Some(offset));
            files.push((node, name));
        }
        ledger.cluster.apply_to_node(node, NodeAction::Start);
    }
    assert!(!files.is_empty());
    files
}

fn end_read_errors(ledger: &mut Ledger, files: &[(NodeId, String)]) {
    ledger.cluster.run_for(FAULT_DURATION);
    for (node, name) in files {
        let disk = ledger.cluster.get_disk(*node);
        assert!(disk.peek_file_names().contains(name), "node {node} has deleted {name}");
        assert_eq!(disk.list_files("quarantine-").unwrap(), [""; 0]);
        disk.set_unreadable_offset(name, None);
    }
}

fn commit_payment(ledger: &mut Ledger) {
    ledger.cluster.wait_until_healthy();
    let payment = ledger.create_payment();
    ledger.commit_operation(&payment);
}

fn filter_names(suffixes: &[&str]) -> impl Fn(Vec<String>) -> Vec<String> {
    |mut names| {
        names.retain(|name| suffixes.iter().any(|suffix| name.ends_with(suffix)));
        names
    }
}

/// recovery-1
#[test]
fn ledger_resumes_by_itself_after_transient_read_errors_on_every_replica() {
    for suffixes in [&["own-files", ".checkpoint", ".segment"][..], &[".checkpoint"]] {
        for row_count in [1, 3] {
            run_custom_scenario(
                |seed| create_parameters(row_count, seed),
                |ledger| {
                    write_history(ledger);
                    let nodes = ledger.cluster.list_nodes();
                    let files = restart_with_read_errors(ledger, &nodes, filter_names(suffixes));
                    end_read_errors(ledger, &files);
                    commit_payment(ledger);
                },
            );
        }
    }
}

#[test]
fn siblings_replace_files_that_stay_unreadable() {
    run_custom_scenario(
        |seed| create_parameters(3, seed),
        |ledger| {
            write_history(ledger);
            let select_names = filter_names(&["own-files", ".checkpoint"]);
            restart_with_read_errors(ledger, &[NodeId(1)], select_names);
            commit_payment(ledger);
        },
    );
}

/// recovery-3. No checkpoint covers the segments.
#[test]
fn log_segment_that_was_unreadable_at_the_start_is_kept_for_the_next_one() {
    for row_count in [1, 3] {
        run_custom_scenario(
            |seed| {
                let mut parameters = ClusterParameters::new(row_count.into(), row_count, 2, seed);
                let limits = &mut parameters.limits;
                (limits.log_segment_bytes, limits.retained_log_bytes) = (1, 0);
                (limits.checkpoint_log_bytes, limits.retained_log_record_count) =
                    (1 << 30, 1 << 20);
                limits.max_checkpoint_interval = Duration::from_secs(600);
                parameters
            },
            |ledger| {
                write_history(ledger);
                let nodes = ledger.cluster.list_nodes();
                let files = restart_with_read_errors(ledger, &nodes, |mut names| {
                    names.retain(|name| name.starts_with("log-0"));
                    names.truncate(names.len() / 2);
                    names
                });
                end_read_errors(ledger, &files);
                ledger.apply_to_all_nodes(NodeAction::Kill);
                ledger.apply_to_all_nodes(NodeAction::Start);
                commit_payment(ledger);
            },
        );
    }
}

//! A real node opens the data directory of every format version, and refuses newer formats.

mod fixture_copy;
mod generator;
mod inline_node;
mod killed_cluster;
mod lost_actors;
mod newer_formats;
mod node_process;
mod released_cluster;
mod replay_lock;
mod requests;
mod workload;

use std::path::Path;

use mergeledger_fixtures::{WRITE_COMMAND, get_disk_directory, is_write_requested};
use mergeledger_protocol::client::{OperationResult, Response};
use mergeledger_storage::FORMAT_VERSION;
use mergeledger_types::{Account, StoredOperation};

use crate::fixture_copy::FixtureCopy;
use crate::generator::write_fixture;
use crate::node_process::NodeProcess;
use crate::requests::*;

/// The newest disk format of a release. An unreleased format has no committed fixture.
const RELEASED_FORMAT_VERSION: u32 = 3;

#[tokio::test]
async fn node_reads_the_fixtures_of_every_released_version() {
    let current_directory = get_disk_directory(FORMAT_VERSION);
    if FORMAT_VERSION == RELEASED_FORMAT_VERSION && !current_directory.exists() {
        assert!(is_write_requested(), "run `{WRITE_COMMAND}`");
        write_fixture(&current_directory);
    }
    for version in 1..=RELEASED_FORMAT_VERSION {
        check_fixture(&get_disk_directory(version)).await;
    }
}

#[tokio::test]
async fn node_reads_what_this_build_writes() {
    let directory = tempfile::tempdir().unwrap();
    write_fixture(directory.path());
    check_fixture(directory.path()).await;
}

async fn check_fixture(source_directory: &Path) {
    let fixture = FixtureCopy::new(source_directory);
    let accounts: Vec<Account> = fixture.read_json_lines("accounts.jsonl");
    let operations: Vec<StoredOperation> = fixture.read_json_lines("operations.jsonl");
    let process = NodeProcess::start(&fixture);
    let mut client = process.connect_client().await;

    assert_eq!(collect_accounts(client.send_requests(create_scan_requests()).await), accounts);
    let lookups = operations.iter().map(|stored| create_lookup_request(stored.operation.id));
    assert_eq!(collect_operations(client.send_requests(lookups.collect()).await), operations);

    let submissions = operations.iter().map(|stored| create_submit_request(&stored.operation));
    let responses = client.send_requests(submissions.collect()).await;
    for (response, stored) in responses.iter().zip(&operations) {
        let Response::Executed { exceptions, .. } = response else { panic!("{response:?}") };
        assert_eq!(exceptions, &[(0, OperationResult::Replayed(stored.outcome))], "{stored:?}");
    }
    assert_eq!(collect_accounts(client.send_requests(create_scan_requests()).await), accounts);
    // A misread index would be rebuilt, and so would not change any answer.
    let log = process.read_log();
    assert!(!log.contains("removing a corrupt"), "{log}");
}

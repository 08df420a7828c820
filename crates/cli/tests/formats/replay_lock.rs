//! A restored cluster of 0.4.0 upgrades only after its `backup replay`.
//!
//! `scripts/write-replay-fixture` wrote the fixture.

use mergeledger_client::Consistency;
use mergeledger_types::{AccountId, NodeId};

use crate::fixture_copy::read_files;
use crate::node_process::poll_until_some;
use crate::released_cluster::ReleasedCluster;

const VOTER: NodeId = NodeId(1);
const OTHER_NODE: NodeId = NodeId(2);

fn extract_cluster(name: &str) -> ReleasedCluster {
    ReleasedCluster::extract_fixture("replay-0.4.0.tar.xz", &["--strip-components=1", name])
}

#[test]
fn locked_ledger_is_refused_and_no_file_of_any_node_changes() {
    let mut cluster = extract_cluster("locked");
    let paths = [VOTER, OTHER_NODE].map(|node| cluster.get_path(&format!("node-{node}/data")));
    let expected_files = paths.each_ref().map(|path| read_files(path));

    cluster.start_node(OTHER_NODE);
    let has_checked_directory =
        |log: &String| log.contains("waiting for") || log.contains("listening");
    poll_until_some(|| Some(cluster.read_text("node-2.log")).filter(has_checked_directory))
        .unwrap();
    let voter = cluster.start_node(VOTER);
    assert_eq!(poll_until_some(|| voter.try_wait().unwrap()).unwrap().code(), Some(1));

    assert!(cluster.read_text("node-1.log").contains("with 0.4.0, finish `backup replay`"));
    assert!(paths.map(|path| read_files(&path)) == expected_files, "files have changed");
}

#[tokio::test]
async fn ledger_with_a_finished_replay_opens_without_its_records() {
    let mut cluster = extract_cluster("finished");
    for node in [OTHER_NODE, VOTER] {
        cluster.start_node(node);
    }
    let client = cluster.connect_client().await;
    for (id, amount) in [("lost", 30), ("later", 5), ("new", 1)] {
        cluster.run_successfully(&format!(
            "pay --id {id} --from 1 --to 2 --amount {amount} --asset 1"
        ));
    }
    let result = client.read_accounts(&[AccountId(2)], Consistency::Current).await.unwrap();
    assert_eq!(result.accounts[0].as_ref().unwrap().balance, 36);
    let config = client.get_current_config().await.unwrap();
    assert!(config.certificates.iter().all(|record| !record.name.starts_with('\0')), "{config:?}");
    cluster.run_successfully("audit");
}

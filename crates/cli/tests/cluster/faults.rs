//! Process and disk faults under load (P1 to P6, F3).

use std::{fs, path::Path, time::Duration};

use mergeledger_client::{Client, Consistency, SubmitResult, generate_payment_id};
use mergeledger_types::{
    AccountId, AssetId, Body, Leg, Limits, NodeId, Operation, OperationTable, Outcome, PaymentId,
};
use rustix::process::Signal;

use crate::harness::{BackgroundProcess, RecordedLoad, TestCluster, wait_until};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const PAYER: AccountId = AccountId(1);
const PAYEE: AccountId = AccountId(2);

/// Turns each function, which takes options of `local start`, into a test without and one with early cuts.
macro_rules! test_both_settings {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[test]
            fn without_early_cuts() {
                super::$name("");
            }

            #[test]
            fn with_early_cuts() {
                super::$name("--min-block-interval 40ms");
            }
        }
    )*};
}

test_both_settings!(
    paused_follower_and_leader_do_not_stop_commits,
    killed_leader_does_not_stop_commits,
    all_nodes_killed_under_recorded_load,
    emptied_data_directory_is_restored,
    rolled_back_data_directory_catches_up,
    corrupted_data_directory_is_repaired,
);

fn get_next_node(node: NodeId) -> NodeId {
    NodeId(node.0 % 3 + 1)
}

fn restart_with_disk_change(
    cluster: &TestCluster,
    node: NodeId,
    change_directory: impl FnOnce(&Path),
) {
    cluster.kill_node(node);
    change_directory(&cluster.get_data_directory(node));
    cluster.restart_nodes();
    cluster.wait_until_healthy();
}

/// Requires a commit and an audit while `node` is part of the only majority.
fn assert_node_completes_majority(cluster: &TestCluster, node: NodeId) {
    let mut report = cluster.audit_reachable_nodes("");
    assert_eq!(report["histories"]["from_block"], 1, "{report}");
    let totals = report["assets"].take();
    cluster.kill_node(get_next_node(node));
    assert_eq!(cluster.audit_reachable_nodes("")["assets"], totals);
    cluster.run_json("account create 1 --asset 1");
}

/// Requires a cluster with one node per row.
#[tokio::main]
async fn assert_node_stores_outcomes(
    cluster: &TestCluster,
    node: NodeId,
    outcomes: &[(PaymentId, Outcome)],
) {
    assert!(!outcomes.is_empty(), "the loads recorded no outcome");
    let client = cluster.connect_client_to_row(Some(node.0 as u8 - 1)).await;
    let ids: Vec<_> = outcomes.iter().map(|&(id, _)| id).collect();
    let stored = client.find_payments(&ids, Consistency::Current).await.unwrap();
    for (&(id, expected), stored) in std::iter::zip(outcomes, stored) {
        assert_eq!(stored.map(|stored| stored.outcome), Some(expected), "payment {id}");
    }
}

fn copy_files(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

fn paused_follower_and_leader_do_not_stop_commits(options: &str) {
    let cluster = TestCluster::start(options);
    let mut load = RecordedLoad::start(&cluster, "contended", 25);
    for is_leader in [false, true] {
        let leader = cluster.find_leader();
        let node = if is_leader { leader } else { get_next_node(leader) };
        cluster.signal_node(node, Signal::STOP);
        load.wait_for_commits(2000);
        cluster.signal_node(node, Signal::CONT);
        cluster.wait_until_healthy();
    }
    load.assert_promises_hold();
}

fn killed_leader_does_not_stop_commits(options: &str) {
    let cluster = TestCluster::start(&format!("--nodes 6 {options}"));
    let mut load = RecordedLoad::start(&cluster, "peak", 12);
    cluster.kill_node(cluster.find_leader());
    load.wait_for_commits(4000);
    assert_eq!(cluster.get_health()["state"], "degraded");
    cluster.restart_nodes();
    load.assert_promises_hold();
}

fn all_nodes_killed_under_recorded_load(options: &str) {
    let cluster = TestCluster::start(options);
    let load = RecordedLoad::start(&cluster, "contended", 8);
    NODES.into_iter().for_each(|node| cluster.signal_node(node, Signal::KILL));
    cluster.restart_nodes();
    load.assert_promises_hold();
}

fn emptied_data_directory_is_restored(options: &str) {
    let cluster = TestCluster::start(options);
    let load = RecordedLoad::start(&cluster, "peak", 8);
    let node = cluster.find_leader();
    restart_with_disk_change(&cluster, node, |directory| fs::remove_dir_all(directory).unwrap());
    load.assert_promises_hold();
    assert_node_completes_majority(&cluster, node);
}

fn rolled_back_data_directory_catches_up(options: &str) {
    let cluster = TestCluster::start(options);
    let load = RecordedLoad::start(&cluster, "peak", 6);
    let (node, backup) = (cluster.find_leader(), cluster.get_directory().join("backup"));
    restart_with_disk_change(&cluster, node, |directory| copy_files(directory, &backup));
    load.assert_promises_hold();
    let mut outcomes = cluster.read_recorded_outcomes();
    // A restart can outlast any load on a slow machine, so a new one's commits outdate the backup.
    let load = RecordedLoad::start(&cluster, "peak", 12);
    restart_with_disk_change(&cluster, node, |directory| {
        fs::remove_dir_all(directory).unwrap();
        fs::rename(&backup, directory).unwrap();
    });
    load.assert_promises_hold();
    outcomes.extend(cluster.read_recorded_outcomes());
    assert_node_completes_majority(&cluster, node);
    // The second load has verified only its own payments.
    assert_node_stores_outcomes(&cluster, node, &outcomes);
}

fn corrupted_data_directory_is_repaired(options: &str) {
    let cluster = TestCluster::start(options);
    let load = RecordedLoad::start(&cluster, "peak", 8);
    let node = cluster.find_leader();
    restart_with_disk_change(&cluster, node, |directory| {
        for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
            let mut bytes = fs::read(&path).unwrap();
            let first_offset = (bytes.len() / 2).min(5000);
            bytes.iter_mut().skip(first_offset).step_by(10_007).for_each(|byte| *byte ^= 0x55);
            fs::write(&path, bytes).unwrap();
        }
    });
    load.assert_promises_hold();
    assert_node_completes_majority(&cluster, node);
}

#[test]
fn min_block_interval_changes_under_load_and_survives_a_restart() {
    let cluster = TestCluster::start("--shards 6");
    let text = cluster.run_text("cluster set --min-block-interval 1s", 1);
    assert!(text.contains("between 5ms and the block_interval 200ms, got 1s"), "{text}");
    let mut load = RecordedLoad::start(&cluster, "contended", 15);
    for interval in ["5ms", "200ms", "20ms"] {
        let settings = cluster.run_json(&format!("cluster set --min-block-interval {interval}"));
        assert_eq!(settings["min_block_interval"], interval);
        load.wait_for_commits(2000);
    }
    let expected = cluster.run_json("cluster show");
    NODES.into_iter().for_each(|node| cluster.signal_node(node, Signal::KILL));
    cluster.restart_nodes();
    load.assert_promises_hold();
    assert_eq!(cluster.run_json("cluster show"), expected);
}

#[test]
fn node_serves_although_its_log_output_is_on_a_full_disk() {
    let (cluster, node) = (TestCluster::start(""), NODES[0]);
    cluster.kill_node(node);
    let full_device = fs::File::options().write(true).open("/dev/full").unwrap();
    let mut command = cluster.create_command(&format!("start node-{node}.toml"));
    let mut process = BackgroundProcess::spawn(command.stderr(full_device));
    wait_until("all nodes serve", || {
        assert!(process.is_running(), "node {node} exited");
        cluster.get_health()["state"] == "healthy"
    });
}

#[tokio::test]
async fn confirmed_outcomes_survive_sigkill_of_all_nodes() {
    let cluster = TestCluster::start("");
    let client = cluster.connect_client().await;
    create_accounts(&client).await;
    let (batches, confirmed) = submit_until_killed(&cluster, &client).await;
    let is_refused = |outcome: &Outcome| outcome.get_refusal().is_some();
    assert!(confirmed.iter().flatten().flatten().any(is_refused));
    assert!(confirmed.iter().flatten().any(Option::is_none), "no payment was in flight");

    cluster.restart_nodes();
    let client = cluster.connect_client().await;
    let mut committed_count = 0;
    for (batch, confirmed_outcomes) in std::iter::zip(batches, confirmed) {
        let ids: Vec<_> = batch.get_rows().iter().map(|row| row.id).collect();
        let stored = client.find_payments(&ids, Consistency::Current).await.unwrap();
        let results = client.submit_batch(batch).await;
        for (index, confirmed_outcome) in confirmed_outcomes.into_iter().enumerate() {
            if let Some(outcome) = confirmed_outcome {
                assert_eq!(stored[index].as_ref().map(|stored| stored.outcome), Some(outcome));
                assert_eq!(
                    results.get_result(index),
                    SubmitResult::Decided { outcome, is_replay: true }
                );
            }
            committed_count +=
                i64::from(!is_refused(&results.get_result(index).get_outcome().unwrap()));
        }
    }
    let snapshot = client.read_accounts(&[PAYER, PAYEE], Consistency::Current).await.unwrap();
    let balances = snapshot.accounts.iter().map(|account| account.unwrap().balance);
    assert!(balances.eq([-committed_count, committed_count]));
    cluster.assert_audit_passes();
}

async fn create_accounts(client: &Client) {
    for account in [PAYER, PAYEE] {
        let limits = Limits { floor: -1_000_000_000, ..Limits::default() };
        let body = Body::CreateAccount { account, asset: AssetId(1), limits, reference: 0 };
        let result = client.submit(Operation { id: generate_payment_id(), body }).await;
        assert_eq!(result.get_outcome().map(|outcome| outcome.get_refusal()), Some(None));
    }
}

/// Submits a batch every 100 ms, and kills all nodes once the fifth has its outcomes. Returns the
/// batches, and the outcomes that the client received.
async fn submit_until_killed(
    cluster: &TestCluster,
    client: &Client,
) -> (Vec<OperationTable>, Vec<Vec<Option<Outcome>>>) {
    let create_payment = |index| {
        // Every tenth payment exceeds the floor.
        let amount = if index % 10 == 0 { 2_000_000_000 } else { 1 };
        let leg = Leg { from: PAYER, to: PAYEE, amount, asset: AssetId(1) };
        Operation { id: generate_payment_id(), body: leg.into() }
    };
    let (mut batches, mut calls) = (Vec::new(), Vec::<tokio::task::JoinHandle<_>>::new());
    loop {
        let (client, batch) =
            (client.clone(), OperationTable::from_iter((0..2000).map(create_payment)));
        batches.push(batch.clone());
        calls.push(tokio::spawn(async move { client.submit_batch(batch).await }));
        if calls.get(4).is_some_and(|call| call.is_finished()) {
            break;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    NODES.into_iter().for_each(|node| cluster.signal_node(node, Signal::KILL));
    client.close().await;
    let mut confirmed = Vec::new();
    for call in calls {
        confirmed
            .push(call.await.unwrap().iter_results().map(|result| result.get_outcome()).collect());
    }
    (batches, confirmed)
}

//! history-1. This build takes over the clusters that release 0.5.0 has damaged, because its
//! checkpoints omit the actors of deferred payments. `scripts/write-deferred-fixtures` wrote them.

use std::collections::BTreeMap;

use mergeledger_client::{Client, Consistency, generate_payment_id};
use mergeledger_types::*;
use serde_json::Value;

use crate::generator::DEFERRAL_BLOCK_COUNT;
use crate::node_process::poll_until_some;
use crate::released_cluster::ReleasedCluster;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

#[tokio::test]
async fn cluster_whose_nodes_all_have_a_divergence_mark_resumes() {
    let mut cluster = ReleasedCluster::extract_fixture("halted-cluster-0.5.0.tar.xz", &[]);
    start_nodes(&mut cluster);
    check_outcomes(&cluster).await;
    wait_for_migration(&cluster, &NODES);
    assert!(NODES.iter().all(|&node| has_removed_mark(&cluster, node)));
    check_restart_and_backup(&mut cluster).await;
}

/// Node 1 has the checkpoint and the log of a separately run copy, also with deferred payments.
#[tokio::test]
async fn directory_that_has_really_diverged_stays_refused() {
    let mut cluster = ReleasedCluster::extract_fixture("diverged-cluster-0.5.0.tar.xz", &[]);
    for node in [NodeId(2), NodeId(3)] {
        cluster.start_node(node);
    }
    for _ in 0..2 {
        let process = cluster.start_node(NodeId(1));
        let status = poll_until_some(|| process.try_wait().unwrap()).expect("node 1 keeps running");
        let log = cluster.read_text("node-1.log");
        assert!(!status.success() && log.contains("disagrees with the majority"), "{log}");
        assert!(!has_removed_mark(&cluster, NodeId(1)));
        check_outcomes(&cluster).await;
    }
}

/// Node 1 has stored blocks without actors, and the others have rejected its archive object.
#[tokio::test]
async fn history_without_actors_is_repaired_and_archiving_continues() {
    let mut cluster = ReleasedCluster::extract_fixture("unarchived-cluster-0.5.0.tar.xz", &[]);
    start_nodes(&mut cluster);
    wait_for_migration(&cluster, &NODES);
    check_outcomes(&cluster).await;
    cluster.run_successfully("audit --from-block 1");
    check_restart_and_backup(&mut cluster).await;
}

fn start_nodes(cluster: &mut ReleasedCluster) {
    NODES.into_iter().for_each(|node| _ = cluster.start_node(node));
}

fn has_removed_mark(cluster: &ReleasedCluster, node: NodeId) -> bool {
    cluster.read_text(&format!("node-{node}.log")).contains("removing the divergence mark")
}

fn wait_for_migration(cluster: &ReleasedCluster, nodes: &[NodeId]) {
    let is_migrated = |node: &NodeId| {
        cluster.read_text(&format!("node-{node}.log")).contains("have their actors")
    };
    poll_until_some(|| nodes.iter().all(is_migrated).then_some(()))
        .expect("a migration is pending");
}

async fn check_restart_and_backup(cluster: &mut ReleasedCluster) {
    cluster.kill_nodes();
    start_nodes(cluster);
    check_outcomes(cluster).await;
    cluster.run_successfully("audit --from-block 1");
    cluster.run_successfully("backup create");
    let archive = cluster.get_path("archive");
    cluster.run_successfully(&format!("backup verify --archive {}", archive.display()));
}

/// Requires new commits, every outcome that a client of the release got, and each capture's actor.
async fn check_outcomes(cluster: &ReleasedCluster) {
    let client = cluster.connect_client().await;
    let mut last_block = BlockNumber(0);
    for _ in 0..=DEFERRAL_BLOCK_COUNT {
        let body = Body::Mint(SupplyChange::new(AccountId(1), 1, AssetId(1)));
        let result = client.submit(Operation { id: generate_payment_id(), body }).await;
        let Some(Outcome::Committed { block, .. }) = result.get_outcome() else {
            panic!("expected a commit, got {result:?}")
        };
        last_block = block;
    }
    let records = export_records(&client, last_block).await;
    for line in cluster.read_text("results.jsonl").lines() {
        let result: Value = serde_json::from_str(line).unwrap();
        let hold = result.get("hold_id").unwrap_or(&result["id"]).as_str().unwrap();
        let request = Some((hold.parse().unwrap(), result["amount"].as_u64().unwrap()));
        let stored = records.values().find(|stored| describe_request(stored) == request);
        let outcome = stored.unwrap_or_else(|| panic!("{line} is lost")).outcome;
        let reason = outcome.get_refusal().map(|refusal| refusal.reason.as_str());
        assert_eq!(Some(outcome.get_block().0), result["block"].as_u64(), "{line}");
        assert_eq!(reason, result["reason"].as_str(), "{line}");
    }
    let actors = client.get_current_config().await.unwrap().audit_log.actors.clone();
    let (ids, mut request_count) = (Vec::from_iter(records.keys().copied()), 0);
    let lookups = client.find_payments(&ids, Consistency::Current).await.unwrap();
    for stored in lookups.into_iter().map(Option::unwrap) {
        assert_eq!(stored, records[&stored.operation.id]);
        if let Some((_, amount)) = describe_request(&stored) {
            let expected = ["even", "odd"][amount as usize % 2];
            let actor = actors.find_actor(stored.actor).map(Actor::get_name);
            assert_eq!(actor.as_deref(), Some(expected), "{stored:?}");
            request_count += 1;
        }
    }
    assert!(request_count > 50, "the fixture has only {request_count} holds and captures");
}

/// Returns the hold's ID and the amount, which identify a hold or a capture of the fixtures.
fn describe_request(stored: &StoredOperation) -> Option<(PaymentId, u64)> {
    match &stored.operation.body {
        Body::Hold(hold) => Some((stored.operation.id, hold.amount)),
        Body::Settlement(settlement) => match settlement.action {
            SettlementAction::Capture { portion, .. } => Some((settlement.parent, portion.amount?)),
            _ => None,
        },
        _ => None,
    }
}

async fn export_records(
    client: &Client,
    block: BlockNumber,
) -> BTreeMap<PaymentId, StoredOperation> {
    let (mut feed, mut records) =
        (client.export_payments(BlockNumber(1), Some(block)), BTreeMap::new());
    while let Some(blocks) = feed.next_blocks().await.unwrap() {
        for decided in blocks {
            let stored = decided.iter_records().map(|it| it.to_stored_operation(decided.block));
            records.extend(stored.map(|stored| (stored.operation.id, stored)));
        }
    }
    records
}

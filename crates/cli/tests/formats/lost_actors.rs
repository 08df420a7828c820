//! history-1. This build takes over the clusters that release 0.5.0 has damaged, because its
//! checkpoints omit the actors of deferred payments. `scripts/write-deferred-fixtures` wrote them.

use std::collections::BTreeMap;
use std::sync::Arc;

use mergeledger_client::{Client, Consistency, generate_payment_id};
use mergeledger_storage::{Disk, FileDisk, Log, LogOptions, LogRecord, Store};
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

/// No log has the blocks that deferred the payments, so only the committed digest has their actors.
#[tokio::test]
async fn marked_cluster_resumes_without_the_log_before_its_checkpoints() {
    let mut cluster = ReleasedCluster::extract_fixture("halted-cluster-0.5.0.tar.xz", &[]);
    let checkpoint_blocks = NODES.map(|node| remove_checkpointed_effects(&cluster, node));
    start_nodes(&mut cluster);
    let last_block = checkpoint_blocks.into_iter().max().unwrap();
    // The nodes have stopped within three blocks. A payment that those decided has lost its actor.
    check_outcomes_and_actors(&cluster, |block| !(last_block..last_block + 4).contains(&block))
        .await;
    assert!(NODES.iter().any(|&node| has_removed_mark(&cluster, node)));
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

/// upgrades-2. No log has the first blocks of shard 0, so node 3 needs a snapshot.
#[tokio::test]
async fn node_that_starts_empty_repairs_the_history_of_its_snapshot() {
    let mut cluster = ReleasedCluster::extract_fixture("halted-cluster-0.5.0.tar.xz", &[]);
    for node in NODES {
        remove_checkpointed_effects(&cluster, node);
    }
    std::fs::remove_dir_all(cluster.get_path("node-3/data")).unwrap();
    start_nodes(&mut cluster);
    check_outcomes_and_actors(&cluster, |_| false).await;
    wait_for_migration(&cluster, &NODES);
    cluster.run_successfully("audit --from-block 1");
}

fn start_nodes(cluster: &mut ReleasedCluster) {
    NODES.into_iter().for_each(|node| _ = cluster.start_node(node));
}

/// Rewrites the log without the effects that the checkpoint of shard 0 covers. Returns its block.
fn remove_checkpointed_effects(cluster: &ReleasedCluster, node: NodeId) -> BlockNumber {
    const ENTRY_TAG: u8 = 0;
    let disk = Arc::new(FileDisk::open(cluster.get_path(&format!("node-{node}/data"))).unwrap());
    let store = Store::new(disk.clone(), Default::default());
    let checkpoint_block = store.find_checkpoint_block(ShardId(0)).unwrap();
    let (options, mut records) =
        (LogOptions { name_prefix: "log", segment_bytes: 1 << 20 }, Vec::new());
    let keep_record = |_, header: &[u8], payload: &[u8]| {
        // The fixture's shard and block numbers are varints of one byte.
        if header[0] == ENTRY_TAG || header[1] != 0 || u64::from(header[2]) > checkpoint_block.0 {
            records.push(LogRecord { header: header.to_vec(), payload: payload.to_vec().into() });
        }
        Ok(())
    };
    drop(Log::open(disk.clone(), options, keep_record).unwrap());
    disk.list_files("log-").unwrap().iter().for_each(|name| disk.remove_file(name).unwrap());
    Log::open(disk, options, |_, _, _| Ok(())).unwrap().0.append(&records).unwrap();
    checkpoint_block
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

async fn check_outcomes(cluster: &ReleasedCluster) {
    check_outcomes_and_actors(cluster, |_| true).await
}

/// Requires new commits, every outcome that a client of the release got, and no wrong actor.
async fn check_outcomes_and_actors(
    cluster: &ReleasedCluster,
    needs_actor: impl Fn(BlockNumber) -> bool,
) {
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
            if actor.is_some() || needs_actor(stored.outcome.get_block()) {
                assert_eq!(actor.as_deref(), Some(expected), "{stored:?}");
            }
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

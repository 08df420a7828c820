//! This build takes over from three nodes of each release that were killed under load.
//!
//! `scripts/write-killed-cluster-fixture` wrote the fixtures. The last block was answered, but no
//! node logged the effects, so this build must execute that block under the rules of that release.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use mergeledger_checker::{HistoryEvent, SubmissionResult, check_history, read_history_file};
use mergeledger_client::{Client, Consistency, SubmitResult, generate_payment_id};
use mergeledger_protocol::rules::{RulesActivation, RulesVersion};
use mergeledger_storage::{FileDisk, Log, LogOptions};
use mergeledger_types::*;

use crate::generator::DEFERRAL_BLOCK_COUNT;
use crate::node_process::{POLL_INTERVAL, TIMEOUT};
use crate::released_cluster::ReleasedCluster;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const BUYER: AccountId = AccountId(1);
const MERCHANT: AccountId = AccountId(2);

#[tokio::test]
async fn outcomes_of_a_killed_cluster_of_0_1_0_stand() {
    check_upgrade("0.1.0").await;
}

#[tokio::test]
async fn outcomes_of_a_killed_cluster_of_0_2_0_stand() {
    check_upgrade("0.2.0").await;
}

#[tokio::test]
async fn outcomes_of_a_killed_cluster_of_0_3_0_stand() {
    check_upgrade("0.3.0").await;
}

#[tokio::test]
async fn outcomes_of_a_killed_cluster_of_0_4_0_stand() {
    check_upgrade("0.4.0").await;
}

async fn check_upgrade(release: &str) {
    let (mut cluster, mut events) = extract_cluster(release);
    let Submissions { answered, deferred, last_block } = Submissions::from_events(&events);
    let has_archive = release != "0.1.0";
    let verify_command =
        format!("backup verify --archive {}", cluster.get_path("archive").display());
    if has_archive {
        cluster.run_successfully(&verify_command);
    }
    for node in NODES {
        cluster.start_node(node);
    }
    let client = cluster.connect_client().await;

    let ids: Vec<_> = answered.iter().map(|stored| stored.operation.id).collect();
    let found = client.find_payments(&ids, Consistency::Current).await.unwrap();
    for (actual, expected) in found.iter().zip(&answered) {
        assert_eq!(actual.as_ref(), Some(expected));
    }
    let resends = answered.iter().map(|stored| stored.operation.clone()).collect();
    for (actual, stored) in client.submit_batch(resends).await.iter_results().zip(&answered) {
        assert_eq!(actual.get_outcome(), Some(stored.outcome), "{stored:?}");
    }

    // Nobody resends the deferred payments. Each new payment takes at least one block.
    for _ in 0..=DEFERRAL_BLOCK_COUNT {
        events.push(commit_new_payment(&client, &[(BUYER, MERCHANT, 5)]).await);
    }
    for stored in client.find_payments(&deferred, Consistency::Current).await.unwrap() {
        let outcome = stored.expect("a deferred payment gets an outcome").outcome;
        assert!(outcome.get_block() > last_block, "{outcome:?}");
    }

    let rules = wait_for_latest_rules(&client).await;
    events.push(
        commit_new_payment(&client, &[(BUYER, MERCHANT, 1 << 40), (MERCHANT, BUYER, 1 << 40)])
            .await,
    );

    events.extend(read_ledger(&client).await);
    assert!(rules.last().unwrap().first_block > last_block, "{rules:?}");
    events.push(HistoryEvent::RulesActivation { version: 1, first_block: BlockNumber(0) });
    events.extend(rules.iter().map(|&RulesActivation { version, first_block }| {
        HistoryEvent::RulesActivation { version: version.0, first_block }
    }));
    let report = check_history(events);
    assert_eq!((report.violation_count, report.unresolved_count), (0, 0), "{report}");
    assert_eq!((report.unchecked_account_count, report.scan_count), (0, 2), "{report}");
    cluster.run_successfully("audit");
    if has_archive {
        cluster.run_successfully("backup create");
        cluster.run_successfully(&verify_command);
    }
}

#[test]
fn last_answered_block_has_no_logged_effects_and_depends_on_the_rules() {
    for release in ["0.1.0", "0.2.0", "0.3.0", "0.4.0"] {
        let (cluster, events) = extract_cluster(release);
        let Submissions { mut answered, deferred, last_block } = Submissions::from_events(&events);
        for node in NODES {
            assert_eq!(
                find_last_logged_block(&cluster, node) + 1,
                last_block,
                "{release}, node {node}"
            );
        }
        answered.retain(|stored| stored.outcome.get_block() == last_block);
        assert!(answered.len() > 500 && !deferred.is_empty(), "{} {deferred:?}", answered.len());
        // A payment credits 10,000 to the empty merchant and debits 290. Only later rules net that.
        let refusal = Refusal { reason: RefusalReason::InsufficientFunds, account: Some(MERCHANT) };
        let is_refused =
            answered.iter().any(|stored| stored.outcome.get_refusal() == Some(refusal));
        assert!(is_refused || release != "0.1.0");
    }
}

struct Submissions {
    answered: Vec<StoredOperation>,
    /// The only payments that were recorded without an outcome.
    deferred: Vec<PaymentId>,
    last_block: BlockNumber,
}

impl Submissions {
    fn from_events(events: &[HistoryEvent]) -> Self {
        let (mut answered, mut deferred) = (BTreeMap::new(), Vec::new());
        for event in events.iter().cloned() {
            let HistoryEvent::Submission { operation, result } = event else { continue };
            if let SubmissionResult::Decided(outcome) = result {
                answered.insert(operation.id, StoredOperation::new(operation, outcome));
            } else {
                deferred.push(operation.id);
            }
        }
        let last_block = answered.values().map(|stored| stored.outcome.get_block()).max().unwrap();
        Self { answered: answered.into_values().collect(), deferred, last_block }
    }
}

/// Also returns the clients' histories.
fn extract_cluster(release: &str) -> (ReleasedCluster, Vec<HistoryEvent>) {
    let cluster =
        ReleasedCluster::extract_fixture(&format!("killed-cluster-{release}.tar.xz"), &[]);
    let mut events = Vec::new();
    for name in ["bench.jsonl", "http.jsonl"] {
        read_history_file(&cluster.get_path(name), |event| events.push(event)).unwrap();
    }
    events.iter_mut().for_each(restore_cap_removals);
    (cluster, events)
}

fn find_last_logged_block(cluster: &ReleasedCluster, node: NodeId) -> BlockNumber {
    const EFFECTS_TAG: u8 = 1;
    const EXECUTED_EFFECTS_TAG: u8 = 2;
    let disk = FileDisk::open(cluster.get_path(&format!("node-{node}/data"))).unwrap();
    let options = LogOptions { name_prefix: "log", segment_bytes: 1 << 20 };
    let mut last_block = 0;
    Log::open(Arc::new(disk), options, |_, header, _| {
        // The fixture's shard and block numbers are varints of one byte.
        if let [EFFECTS_TAG | EXECUTED_EFFECTS_TAG, _shard, block, ..] = *header {
            last_block = last_block.max(block);
        }
        Ok(())
    })
    .unwrap();
    BlockNumber(last_block.into())
}

/// Each update by `bench` sets or removes both caps, but its history has `null` for a removal,
/// which is read as no change.
fn restore_cap_removals(event: &mut HistoryEvent) {
    if let HistoryEvent::Submission { operation, .. } = event
        && let Body::UpdateAccount { patch, .. } = &mut operation.body
    {
        patch.debit_cap_per_block.get_or_insert(None);
        patch.credit_cap_per_block.get_or_insert(None);
    }
}

async fn wait_for_latest_rules(client: &Client) -> Vec<RulesActivation> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let config = client.get_current_config().await.unwrap();
        if config.rules.last().is_some_and(|rules| rules.version == RulesVersion::LATEST) {
            return config.rules.clone();
        }
        assert!(Instant::now() < deadline, "the rules are still {:?}", config.rules);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn commit_new_payment(client: &Client, legs: &[(AccountId, AccountId, u64)]) -> HistoryEvent {
    let legs = legs.iter().map(|&(from, to, amount)| Leg { from, to, amount, asset: AssetId(1) });
    let body = Body::create_transfer(legs);
    let operation = Operation { id: generate_payment_id(), body };
    let result = client.submit(operation.clone()).await;
    let SubmitResult::Decided { outcome: outcome @ Outcome::Committed { .. }, .. } = result else {
        panic!("expected a commit, got {result:?}")
    };
    HistoryEvent::Submission { operation, result: SubmissionResult::Decided(outcome) }
}

/// Returns a scan and all stored operations, which include those whose replies were not recorded.
async fn read_ledger(client: &Client) -> Vec<HistoryEvent> {
    let mut scan = client.scan_accounts(Consistency::Current).await.unwrap();
    let (block, mut accounts) = (scan.get_block(), Vec::new());
    while let Some(page) = scan.next_page().await.unwrap() {
        accounts.extend(page);
    }
    let mut events = Vec::from(HistoryEvent::create_scan_events(block, block, accounts));
    let mut feed = client.export_payments(BlockNumber(1), Some(block));
    while let Some(blocks) = feed.next_blocks().await.unwrap() {
        for decided in blocks {
            events.extend((0..decided.operations.len()).map(|index| {
                let stored = decided.get_stored_operation(index);
                let id = stored.operation.id;
                HistoryEvent::Lookup { min_block: block, id, stored: Some(stored) }
            }));
        }
    }
    events
}

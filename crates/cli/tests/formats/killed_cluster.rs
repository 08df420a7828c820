//! This build takes over from three nodes of the first release that were killed under load.
//!
//! `scripts/write-killed-cluster-fixture` wrote the archive. Its last block was answered, but no
//! node logged the effects, so this build must execute that block under the rules of that release.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Instant;

use mergeledger_checker::{HistoryEvent, SubmissionResult, check_history, read_history_file};
use mergeledger_client::{
    Client, ClientOptions, Consistency, Profile, SubmitResult, generate_payment_id,
};
use mergeledger_fixtures::get_disk_directory;
use mergeledger_storage::{FileDisk, Log, LogOptions};
use mergeledger_transport::CertificateAuthority;
use mergeledger_types::*;
use tempfile::TempDir;

use crate::fixture_copy::append_credentials;
use crate::generator::DEFERRAL_BLOCK_COUNT;
use crate::node_process::{POLL_INTERVAL, TIMEOUT, poll_until_some};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const SEED_ADDRESS: &str = "127.0.0.1:9741";
/// The data directories fix the nodes' ports, so concurrent test runs take turns by binding this.
const LOCK_ADDRESS: &str = "127.0.0.1:9740";
const PROFILE_NAME: &str = "audit-profile.toml";
const BUYER: AccountId = AccountId(1);
const MERCHANT: AccountId = AccountId(2);

#[tokio::test]
async fn outcomes_of_a_killed_cluster_of_the_first_release_stand() {
    let mut cluster = KilledCluster::extract_archive();
    let mut events = cluster.read_events();
    let Submissions { answered, deferred, last_block } = Submissions::from_events(&events);
    let client = cluster.start_nodes().await;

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

    let first_netting_block = wait_for_netting(&client).await;
    events.push(
        commit_new_payment(&client, &[(BUYER, MERCHANT, 1 << 40), (MERCHANT, BUYER, 1 << 40)])
            .await,
    );

    events.extend(read_ledger(&client).await);
    assert!(first_netting_block > last_block, "netting starts at block {first_netting_block}");
    let activations = [(1, BlockNumber(0)), (2, first_netting_block)];
    events.extend(
        activations
            .map(|(version, first_block)| HistoryEvent::RulesActivation { version, first_block }),
    );
    let report = check_history(events);
    assert_eq!((report.violation_count, report.unresolved_count), (0, 0), "{report}");
    assert_eq!((report.unchecked_account_count, report.scan_count), (0, 2), "{report}");
    assert_audit_passes(&cluster);
}

#[test]
fn last_answered_block_has_no_logged_effects_and_depends_on_the_rules() {
    let cluster = KilledCluster::extract_archive();
    let Submissions { mut answered, deferred, last_block } =
        Submissions::from_events(&cluster.read_events());
    for node in NODES {
        assert_eq!(cluster.find_last_logged_block(node) + 1, last_block, "node {node}");
    }
    answered.retain(|stored| stored.outcome.get_block() == last_block);
    assert!(answered.len() > 500 && !deferred.is_empty(), "{} {deferred:?}", answered.len());
    // The payment credits 10,000 to the empty merchant and debits 290, so its net is a credit.
    let refusal = Refusal { reason: RefusalReason::InsufficientFunds, account: Some(MERCHANT) };
    assert!(answered.iter().any(|stored| stored.outcome.get_refusal() == Some(refusal)));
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

/// A temporary copy of the archive. Its nodes are killed when it is dropped.
struct KilledCluster {
    directory: TempDir,
    processes: Vec<Child>,
    port_lock: Option<TcpListener>,
}

impl KilledCluster {
    fn extract_archive() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let archive = get_disk_directory(1).with_file_name("killed-cluster-v1.tar.xz");
        let status = Command::new("tar").arg("-xf").arg(archive).current_dir(&directory).status();
        assert!(status.unwrap().success(), "tar needs xz");
        Self { directory, processes: Vec::new(), port_lock: None }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn read_events(&self) -> Vec<HistoryEvent> {
        let mut events = Vec::new();
        for name in ["bench.jsonl", "http.jsonl"] {
            read_history_file(&self.get_path(name), |event| events.push(event)).unwrap();
        }
        events.iter_mut().for_each(restore_cap_removals);
        events
    }

    fn find_last_logged_block(&self, node: NodeId) -> BlockNumber {
        const EFFECTS_TAG: u8 = 1;
        let disk = FileDisk::open(self.get_path(&format!("node-{node}/data"))).unwrap();
        let options = LogOptions { name_prefix: "log", segment_bytes: 1 << 20 };
        let mut last_block = 0;
        Log::open(Arc::new(disk), options, |_, header, _| {
            // The archive's shard and block numbers are varints of one byte.
            if let [EFFECTS_TAG, _shard, block, ..] = *header {
                last_block = last_block.max(block);
            }
            Ok(())
        })
        .unwrap();
        BlockNumber(last_block.into())
    }

    /// Generates the credentials, which the archive omits.
    async fn start_nodes(&mut self) -> Client {
        self.port_lock = poll_until_some(|| TcpListener::bind(LOCK_ADDRESS).ok());
        assert!(self.port_lock.is_some(), "another process keeps {LOCK_ADDRESS} bound");
        let authority = CertificateAuthority::generate(self.read_cluster_id()).unwrap();
        for node in NODES {
            let credentials = authority.issue_credentials(&Principal::Node(node)).unwrap();
            let path = self.get_path(&format!("node-{node}.toml"));
            append_credentials(&path, &credentials);
            let mut command = Command::new(env!("CARGO_BIN_EXE_mergeledger"));
            command.arg("start").arg(&path);
            command.stderr(File::create(path.with_extension("log")).unwrap());
            self.processes.push(command.spawn().unwrap());
        }
        let admin = Principal::Client { name: "admin".into(), role: Role::Admin };
        let credentials = authority.issue_credentials(&admin).unwrap();
        let profile =
            Profile { lineage: None, seed_addresses: vec![SEED_ADDRESS.into()], credentials };
        profile.save(self.get_path(PROFILE_NAME)).unwrap();
        let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
        Client::connect(&profile, options).await.unwrap()
    }

    fn read_cluster_id(&self) -> ClusterId {
        #[derive(serde::Deserialize)]
        struct Genesis {
            cluster_id: ClusterId,
        }
        let text = fs::read_to_string(self.get_path("node-1.toml")).unwrap();
        let file: toml::Table = text.parse().unwrap();
        serde_json::from_str::<Genesis>(file["genesis"].as_str().unwrap()).unwrap().cluster_id
    }
}

impl Drop for KilledCluster {
    fn drop(&mut self) {
        for (mut process, node) in std::mem::take(&mut self.processes).into_iter().zip(NODES) {
            process.kill().ok();
            process.wait().ok();
            if std::thread::panicking() {
                let log = fs::read_to_string(self.get_path(&format!("node-{node}.log")));
                eprintln!("node {node}:\n{}", log.unwrap_or_default());
            }
        }
    }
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

/// Returns the first block of rules version 2 or later.
async fn wait_for_netting(client: &Client) -> BlockNumber {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let config = client.get_current_config().await.unwrap();
        if let Some(activation) = config.rules.iter().find(|activation| activation.version.0 >= 2) {
            return activation.first_block;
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

fn assert_audit_passes(cluster: &KilledCluster) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_mergeledger"));
    command.args(["audit", "--timeout", &format!("{TIMEOUT:?}"), "--profile"]);
    let output = command.arg(cluster.get_path(PROFILE_NAME)).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

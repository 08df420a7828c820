//! Writes the fixture of the current format version.
//!
//! The node runs twice, with one workload each time. The first run ends up in checkpoints and
//! history, and its log is recycled. The second takes no checkpoint, so it exists only as entries
//! and effects in the log, and its last block only as a cut and its entries.

use std::collections::BTreeSet;
use std::{fs, path::Path, sync::Arc, time::Duration};

use mergeledger_node::NodeLimits;
use mergeledger_protocol::client::{Request, Response};
use mergeledger_protocol::config::{AdminCommand, ClusterConfig, NodeRecord, TokenRecord};
use mergeledger_storage::{Disk, HistoryOptions, MemoryDisk};
use mergeledger_types::*;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_128;

use crate::inline_node::{InlineNode, NODE};
use crate::requests::*;
use crate::workload::{ASSETS, Case, SHARD_COUNT, Workload};

pub const CLUSTER_ID: ClusterId = ClusterId(0xf1);

/// A deferred payment has an outcome this many blocks later.
pub const DEFERRAL_BLOCK_COUNT: u64 = 4;
/// Every stored refusal reason, which excludes `id_conflict`.
const STORED_REASON_COUNT: usize = 12;

pub fn write_fixture(directory: &Path) {
    let (genesis, disk) = (create_genesis(), Arc::new(MemoryDisk::new(0)));
    let node = InlineNode::start(&genesis, create_checkpointing_limits(), &disk, Duration::ZERO);
    let mut generator = Generator { node, ids: Vec::new() };
    generator.configure_cluster();
    let [first, deferred, second] =
        [1000, 2000, 3000].map(|first_account| Workload { first_account });
    generator.submit_workload(&first);
    generator.node.run_blocks(DEFERRAL_BLOCK_COUNT + 12);
    // This chain is still deferred in the last checkpoints.
    generator.submit_cases(deferred.create_setup());
    generator.submit_chain(&deferred);
    generator.node.run_blocks(2);

    let elapsed_time = generator.node.elapsed_time;
    generator.node = InlineNode::start(&genesis, NodeLimits::default(), &disk, elapsed_time);
    generator.submit_workload(&second);
    generator.node.run_blocks(DEFERRAL_BLOCK_COUNT);
    generator.submit_cases(vec![(second.create_plain_transfer(5), None)]);

    copy_files(&disk, &directory.join("data"));
    write_node_file(&genesis, &directory.join("node.toml"));
    write_json_lines(&generator.read_accounts(), &directory.join("accounts.jsonl"));
    write_json_lines(&generator.read_operations(), &directory.join("operations.jsonl"));
}

fn create_genesis() -> ClusterConfig {
    let address = "node-1.invalid:7400".into();
    let nodes = vec![NodeRecord { id: NODE, row: 0, address, accepts_replicas: true }];
    ClusterConfig::new(CLUSTER_ID, nodes, 1, SHARD_COUNT, Duration::from_millis(200))
}

fn create_checkpointing_limits() -> NodeLimits {
    let history =
        HistoryOptions { flush_operation_count: 64, recent_block_count: 1, ..Default::default() };
    let mut limits = NodeLimits {
        history,
        tick_interval: Duration::from_millis(2),
        max_checkpoint_interval: Duration::from_millis(100),
        log_segment_bytes: 1,
        ..NodeLimits::default()
    };
    limits.sequencer.snapshot_entry_count = 8;
    limits
}

struct Generator {
    node: InlineNode,
    ids: Vec<PaymentId>,
}

impl Generator {
    fn configure_cluster(&mut self) {
        let create_asset = |(id, code): (AssetId, &str)| AdminCommand::CreateAsset {
            id,
            code: code.into(),
            scale: 2,
        };
        let token = TokenRecord {
            name: "checkout".into(),
            role: Role::Pay,
            secret_hash: [0; 32],
            scope: None,
        };
        let commands = ASSETS.into_iter().zip(["XTS", "XXX"]).map(create_asset).chain([
            AdminCommand::CreateToken(token),
            AdminCommand::RevokeCertificate { name: "wallet".into() },
        ]);
        for command in commands {
            let responses = self.node.send_requests([Request::Administer(command)]);
            assert_eq!(responses, [Response::Administered]);
        }
    }

    fn submit_workload(&mut self, workload: &Workload) {
        self.submit_cases(workload.create_setup());
        let mut cases = workload.create_cases();
        cases.extend((1..=64).map(|amount| (workload.create_plain_transfer(amount), None)));
        self.submit_cases(cases);
        self.submit_chain(workload);
    }

    /// Uses shard 0 only, so that it alone fills history segments.
    fn submit_cases(&mut self, cases: Vec<Case>) {
        let (bodies, expected_reasons): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
        let ids = self.submit_bodies(bodies.into_iter().map(|body| (ShardId(0), body)));
        for (stored, expected_reason) in self.find_operations(ids).iter().zip(expected_reasons) {
            assert_eq!(get_reason(stored), expected_reason, "{stored:?}");
        }
    }

    fn submit_chain(&mut self, workload: &Workload) {
        let shards = SHARD_COUNT.iter_shards();
        self.submit_bodies(shards.map(|shard| (shard, workload.create_chain_link(shard))));
    }

    fn submit_bodies(&mut self, bodies: impl Iterator<Item = (ShardId, Body)>) -> Vec<PaymentId> {
        let operations: Vec<_> =
            bodies.map(|(shard, body)| Operation { id: self.generate_id(shard), body }).collect();
        self.node.send_requests(operations.iter().map(create_submit_request));
        operations.iter().map(|operation| operation.id).collect()
    }

    /// Most IDs are time-ordered. The others are found through the index.
    fn generate_id(&mut self, shard: ShardId) -> PaymentId {
        let (index, unix_millis) = (self.ids.len() as u64, self.node.get_unix_millis());
        let create_id = |attempt: u64| {
            let bits = xxh3_128(&(index << 32 | attempt).to_le_bytes());
            let is_random = index.is_multiple_of(8);
            PaymentId(if is_random { bits } else { u128::from(unix_millis) << 80 | bits >> 48 })
        };
        let id = (0..).map(create_id).find(|&id| SHARD_COUNT.get_payment_shard(id) == shard);
        self.ids.extend(id);
        id.unwrap()
    }

    fn find_operations(&mut self, ids: Vec<PaymentId>) -> Vec<StoredOperation> {
        collect_operations(self.node.send_requests(ids.into_iter().map(create_lookup_request)))
    }

    fn read_accounts(&mut self) -> Vec<Account> {
        collect_accounts(self.node.send_requests(create_scan_requests()))
    }

    fn read_operations(&mut self) -> Vec<StoredOperation> {
        let operations = self.find_operations(self.ids.clone());
        let reasons: BTreeSet<_> = operations.iter().filter_map(get_reason).collect();
        assert_eq!(reasons.len(), STORED_REASON_COUNT, "{reasons:?}");
        operations
    }
}

fn get_reason(stored: &StoredOperation) -> Option<RefusalReason> {
    stored.outcome.get_refusal().map(|refusal| refusal.reason)
}

/// Omits the spare files of the logs, whose content is never read.
fn copy_files(disk: &MemoryDisk, directory: &Path) {
    fs::create_dir_all(directory).unwrap();
    for name in disk.list_files("").unwrap().iter().filter(|name| !name.contains("-spare-")) {
        let reader = disk.open_reader(name).unwrap();
        let mut bytes = vec![0; reader.get_length().unwrap() as usize];
        reader.read_at(0, &mut bytes).unwrap();
        fs::write(directory.join(name), bytes).unwrap();
    }
}

/// Omits the credentials, which each test generates.
fn write_node_file(genesis: &ClusterConfig, path: &Path) {
    let genesis = serde_json::to_string(genesis).unwrap();
    let table = toml::toml! {
        id = (NODE.0)
        listen_address = "127.0.0.1:0"
        http_address = "127.0.0.1:0"
        data_directory = "data"
        worker_count = 2
        genesis = genesis
    };
    fs::write(path, table.to_string()).unwrap();
}

fn write_json_lines(values: &[impl Serialize], path: &Path) {
    let lines = values.iter().map(|value| serde_json::to_string(value).unwrap() + "\n");
    fs::write(path, lines.collect::<String>()).unwrap();
}

//! The fixture of all scenarios: a healthy cluster with one client and funded accounts.

use std::time::Duration;

use mergeledger_client::core::Reply;
use mergeledger_client::{ClientOptions, Consistency};
use mergeledger_protocol::batch::encode_batches;
use mergeledger_protocol::client::Request;
use mergeledger_simulator::{
    Action, Call, Cluster, ClusterParameters, NodeAction, create_asset_command,
    list_partition_links, sweep_seeds,
};
use mergeledger_types::{
    AccountId, AssetId, Body, Leg, Limits, NodeId, Operation, Outcome, PaymentId, RefusalReason,
    SupplyChange,
};

pub const ASSET: AssetId = AssetId(1);
/// Each starts with `OPENING_BALANCE`.
pub const ACCOUNTS: [AccountId; 4] = [AccountId(1), AccountId(2), AccountId(3), AccountId(4)];
pub const OPENING_BALANCE: u64 = 30_000;
const SEED_COUNT: u64 = 8;

pub struct Ledger {
    pub cluster: Cluster,
    pub client: usize,
    pub seed: u64,
    last_id: u128,
}

/// Runs `scenario` on `node_count` nodes in three rows.
pub fn run_scenario(node_count: u32, scenario: impl Fn(&mut Ledger) + Sync) {
    run_custom_scenario(|seed| ClusterParameters::new(node_count, 3, 6, seed), scenario);
}

pub fn run_custom_scenario(
    create_parameters: impl Fn(u64) -> ClusterParameters + Sync,
    scenario: impl Fn(&mut Ledger) + Sync,
) {
    assert_eq!(list_failure_messages(create_parameters, scenario), [""; 0]);
}

/// For a scenario whose steps or limits assume one block per `block_interval`. See `journal/early-cuts.md`.
pub mod timer_cuts {
    pub use super::{run_custom_scenario, run_scenario};
}

/// Like the functions above, but each seed runs both without and with early cuts.
pub mod both_settings {
    use super::*;

    const MIN_BLOCK_INTERVAL: Duration = Duration::from_millis(20);

    pub fn run_scenario(node_count: u32, scenario: impl Fn(&mut Ledger) + Sync) {
        run_custom_scenario(|seed| ClusterParameters::new(node_count, 3, 6, seed), scenario);
    }

    pub fn run_custom_scenario(
        create_parameters: impl Fn(u64) -> ClusterParameters + Sync,
        scenario: impl Fn(&mut Ledger) + Sync,
    ) {
        super::run_custom_scenario(&create_parameters, &scenario);
        let create_early_parameters = |seed| {
            let mut parameters = create_parameters(seed);
            parameters
                .set_min_block_interval(MIN_BLOCK_INTERVAL.min(parameters.genesis.block_interval));
            parameters
        };
        assert_eq!(
            list_failure_messages(create_early_parameters, scenario),
            [""; 0],
            "with early cuts"
        );
    }
}

/// For a `scenario` that plants a bug.
pub fn assert_scenario_fails(
    expected_message: &str,
    create_parameters: impl Fn(u64) -> ClusterParameters + Sync,
    scenario: impl Fn(&mut Ledger) + Sync,
) {
    let messages = list_failure_messages(create_parameters, scenario);
    assert!(messages.iter().any(|message| message.contains(expected_message)), "{messages:?}");
}

fn list_failure_messages(
    create_parameters: impl Fn(u64) -> ClusterParameters + Sync,
    scenario: impl Fn(&mut Ledger) + Sync,
) -> Vec<String> {
    let report = sweep_seeds(0..SEED_COUNT, 1, 1, |seed| {
        let mut ledger = Ledger::new(create_parameters(seed), seed);
        scenario(&mut ledger);
        ledger.cluster.verify_run()
    });
    let failures = report.failures.iter();
    failures.map(|failure| format!("seed {}: {}", failure.seed, failure.message)).collect()
}

impl Ledger {
    pub fn new(parameters: ClusterParameters, seed: u64) -> Self {
        let mut cluster = Cluster::new(parameters, seed);
        cluster.wait_until_healthy();
        let client = cluster.add_client(ClientOptions::default());
        cluster.run_command(client, create_asset_command(ASSET));
        let mut ledger = Self { cluster, client, seed, last_id: 0 };
        let (asset, limits, amount) = (ASSET, Limits::default(), OPENING_BALANCE);
        ledger.commit_bodies(ACCOUNTS.map(|account| Body::CreateAccount {
            account,
            asset,
            limits,
            reference: 0,
        }));
        ledger.commit_bodies(
            ACCOUNTS.map(|account| Body::Mint(SupplyChange::new(account, amount, asset))),
        );
        ledger
    }

    pub fn create_operation(&mut self, body: impl Into<Body>) -> Operation {
        self.last_id += 1;
        Operation { id: PaymentId(self.last_id), body: body.into() }
    }

    /// Creates a transfer of one unit from the first account to the second.
    pub fn create_payment(&mut self) -> Operation {
        self.create_operation(create_leg(0, 1, 1))
    }

    pub fn decide_operations(&mut self, operations: Vec<Operation>) -> Vec<Outcome> {
        self.cluster.decide_operations(self.client, operations)
    }

    pub fn commit_operation(&mut self, operation: &Operation) -> Outcome {
        let outcome = self.decide_operations(vec![operation.clone()])[0];
        assert_eq!(outcome.get_refusal(), None);
        outcome
    }

    pub fn commit_bodies(&mut self, bodies: impl IntoIterator<Item = Body>) {
        let operations = bodies.into_iter().map(|body| self.create_operation(body)).collect();
        assert!(
            self.decide_operations(operations)
                .iter()
                .all(|outcome| outcome.get_refusal().is_none())
        );
    }

    /// Submits a payment every 50 ms without waiting for its outcome.
    pub fn run_load(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 50 {
            let call = Call::Submit(vec![self.create_operation(create_leg(2, 3, 1))]);
            self.cluster.start_call(self.client, call);
            self.cluster.run_for(Duration::from_millis(50));
        }
    }

    /// Returns the longest latency among the calls from `first_call` on.
    pub fn measure_max_latency(&mut self, first_call: usize) -> Duration {
        self.measure_latencies(first_call).into_iter().max().unwrap()
    }

    /// Returns the median latency of the calls from `first_call` on.
    pub fn measure_median_latency(&mut self, first_call: usize) -> Duration {
        let mut latencies = self.measure_latencies(first_call);
        latencies.sort_unstable();
        latencies[latencies.len() / 2]
    }

    fn measure_latencies(&mut self, first_call: usize) -> Vec<Duration> {
        self.cluster.wait_for_all_calls();
        let calls = self.cluster.get_calls()[first_call..].iter();
        calls.map(|record| record.end_time.unwrap() - record.start_time).collect()
    }

    pub fn read_balance(&mut self, account_index: usize) -> u64 {
        let call = Call::ReadSnapshot(vec![ACCOUNTS[account_index]], Consistency::Current);
        match &self.cluster.run_call(self.client, call).reply {
            Some(Ok(Reply::Snapshot(snapshot))) => snapshot.accounts[0].unwrap().balance as u64,
            reply => panic!("expected a snapshot, got {reply:?}"),
        }
    }

    pub fn add_client(&mut self, row: u8, timeout: Duration) -> usize {
        self.cluster.add_client(ClientOptions {
            timeout,
            preferred_row: Some(row),
            ..Default::default()
        })
    }

    /// Cuts `node` off from the other nodes, but not from clients.
    pub fn isolate_node(&mut self, node: NodeId) {
        let links = list_partition_links(&[node], &self.cluster.list_nodes());
        self.cluster.apply_action(Action::BlockLinks(links));
    }

    pub fn apply_to_all_nodes(&mut self, action: NodeAction) {
        for node in self.cluster.list_nodes() {
            self.cluster.apply_to_node(node, action);
        }
    }

    /// Creates the request that a client without validation would send.
    pub fn create_submit_request(&self, operation: Operation) -> Request {
        let shard = self.cluster.get_config().get_shard_count().get_payment_shard(operation.id);
        let mut batch = Vec::new();
        encode_batches(&[operation].into_iter().collect(), &mut batch);
        Request::Submit { shard, batch: batch.into() }
    }
}

/// Cancels one unused ID per block interval, because an idle block has no rounds.
pub fn run_nearly_empty_blocks(cluster: &mut Cluster, block_count: u32) {
    let client = cluster.add_client(ClientOptions::default());
    for _ in 0..block_count {
        let id = PaymentId(u128::MAX - u128::from(cluster.get_unix_micros()));
        cluster.start_call(client, Call::Submit(vec![Operation { id, body: Body::Cancel }]));
        cluster.run_for(cluster.get_config().block_interval);
    }
}

pub fn create_leg(from_index: usize, to_index: usize, amount: u64) -> Leg {
    Leg { from: ACCOUNTS[from_index], to: ACCOUNTS[to_index], amount, asset: ASSET }
}

pub fn get_reason(outcome: &Outcome) -> Option<RefusalReason> {
    outcome.get_refusal().map(|refusal| refusal.reason)
}

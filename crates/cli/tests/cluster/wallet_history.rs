//! A recorded race of holds, settlements, sweeps and freezes through kills and a restore, which
//! `mergeledger check` verifies.

use std::thread;
use std::time::Duration;

use mergeledger_checker::{HistoryEvent, HistoryWriter, SubmissionResult};
use mergeledger_client::{Consistency, generate_payment_id};
use mergeledger_types::{
    AccountId, AccountOpening, AssetId, BlockNumber, Body, Expiry, Hold, Leg, LegPortion, Limits,
    LimitsPatch, NodeId, Operation, PaymentId, PeriodLimits, Settlement, SettlementAction, Sweep,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::backup::{create_backup, get_archive_path, restore_cluster};
use crate::exactness::submit_through_all_rows;
use crate::harness::TestCluster;

const ASSET: AssetId = AssetId(1);
const ACCOUNT_COUNT: u64 = 30;
const ROUND_OPERATION_COUNT: usize = 600;
const MAX_HOLD_SECONDS: u32 = 20;

struct Wallet {
    random: StdRng,
    events: Vec<HistoryEvent>,
    /// Each submitted ID, and that of each hold's expiry.
    ids: Vec<PaymentId>,
    /// The committed holds, transfers and settlements.
    parents: Vec<PaymentId>,
}

impl Wallet {
    fn submit_operations(&mut self, cluster: &TestCluster, operations: Vec<Operation>) {
        let outcomes = submit_through_all_rows(cluster, &operations);
        for (operation, outcome) in operations.into_iter().zip(outcomes) {
            let Operation { id, ref body } = operation;
            self.ids.push(id);
            self.ids.extend(matches!(body, Body::Hold(_)).then(|| id.derive_expiry_id()));
            let is_parent =
                matches!(body, Body::Hold(_) | Body::Transfer { .. } | Body::Settlement(_));
            self.parents.extend((is_parent && outcome.get_refusal().is_none()).then_some(id));
            let result = SubmissionResult::Decided(outcome);
            self.events.push(HistoryEvent::Submission { operation, result });
        }
    }

    fn open_accounts(&mut self, cluster: &TestCluster) {
        let create_opening = |number: u64| {
            let periods = PeriodLimits::new([Some(400 * number), None, None, Some(30_000)], 0)
                .with_count_limits([number.is_multiple_of(3).then_some(100), None]);
            let limits = Limits { ceiling: 3000, periods, ..Limits::default() };
            let id = AccountId(number);
            let opening = AccountOpening { id, asset: ASSET, balance: 2000, limits, reference: 0 };
            Operation { id: generate_payment_id(), body: Body::OpenAccount(opening) }
        };
        self.submit_operations(cluster, (1..=ACCOUNT_COUNT).map(create_opening).collect());
    }

    fn run_rounds(&mut self, cluster: &TestCluster, round_count: usize) {
        for _ in 0..round_count {
            let operations = (0..ROUND_OPERATION_COUNT).map(|_| self.draw_operation()).collect();
            self.submit_operations(cluster, operations);
        }
        self.events.push(read_accounts(cluster));
    }

    fn draw_leg(&mut self, max_amount: u64) -> Leg {
        let from = self.random.random_range(1..=ACCOUNT_COUNT);
        let to = (from + self.random.random_range(0..ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT + 1;
        let amount = self.random.random_range(1..=max_amount);
        Leg { from: AccountId(from), to: AccountId(to), amount, asset: ASSET }
    }

    fn draw_operation(&mut self) -> Operation {
        let (leg, fee) = (self.draw_leg(60), self.draw_leg(3));
        let random = &mut self.random;
        let first_index = self.parents.len().saturating_sub(*[100, 5000].choose(random).unwrap());
        let parent = self.parents[first_index..].choose(random).copied();
        let amount = random.random_bool(0.8).then(|| leg.amount.div_ceil(3));
        let action = match random.random_range(0..10) {
            0 => SettlementAction::Void,
            1..4 => SettlementAction::create_refund(amount),
            _ => SettlementAction::Capture {
                portion: LegPortion { leg_index: Some(0), amount },
                to: Some(leg.to),
                release_remainder: random.random_bool(0.2),
                extra_legs: random.random_bool(0.3).then_some(fee).into_iter().collect(),
            },
        };
        let body = match (random.random_range(0..100), parent) {
            (0..60, Some(parent)) => {
                return Settlement::new(parent, generate_payment_id(), action).into_operation();
            }
            (0..88, _) => {
                let expiry =
                    Expiry::AfterSeconds(*[1, 2, MAX_HOLD_SECONDS].choose(random).unwrap());
                Body::Hold(Hold::new(leg.from, leg.amount, ASSET, expiry))
            }
            (88..98, _) => leg.into(),
            (98, _) => Body::Sweep(Sweep { keep: 1500, ..Sweep::new(leg.from, leg.to, ASSET) }),
            _ => {
                let debits_frozen = Some(random.random_bool(0.2));
                let patch = LimitsPatch { debits_frozen, ..LimitsPatch::default() };
                Body::UpdateAccount { account: leg.from, patch }
            }
        };
        Operation { id: generate_payment_id(), body }
    }
}

#[tokio::main]
async fn read_accounts(cluster: &TestCluster) -> HistoryEvent {
    let (client, ids) = (cluster.connect_client().await, (1..=ACCOUNT_COUNT).map(AccountId));
    let ids = Vec::from_iter(ids);
    let read = client.read_accounts(&ids, Consistency::Current).await.unwrap();
    HistoryEvent::Read {
        min_block: BlockNumber(0),
        block: read.block,
        ids,
        accounts: read.accounts,
    }
}

/// Returns the lookups of `ids`, and the times of their blocks.
#[tokio::main]
async fn look_up_payments(cluster: &TestCluster, ids: &[PaymentId]) -> Vec<HistoryEvent> {
    let client = cluster.connect_client().await;
    let min_block = client.get_current_block().await.unwrap();
    let found = client.find_payments(ids, Consistency::AtLeast(min_block)).await.unwrap();
    let mut records = Vec::from_iter(found.iter().flatten());
    records.sort_by_key(|stored| stored.outcome.get_block());
    records.dedup_by_key(|stored| stored.outcome.get_block());
    let mut events = Vec::new();
    for stored in records {
        let timestamp_micros = client.get_outcome_time(stored).await.unwrap();
        events
            .push(HistoryEvent::BlockTime { block: stored.outcome.get_block(), timestamp_micros });
    }
    let lookups = ids.iter().zip(found);
    events.extend(lookups.map(|(&id, stored)| HistoryEvent::Lookup { min_block, id, stored }));
    events
}

#[test]
fn settlements_and_expiries_keep_every_promise_through_kills_and_a_restore() {
    let (events, ids, parents) = Default::default();
    let mut wallet = Wallet { random: StdRng::seed_from_u64(1), events, ids, parents };
    let cluster = TestCluster::start("--shards 6 --block-interval 50ms --archive archive");
    wallet.open_accounts(&cluster);
    wallet.run_rounds(&cluster, 5);
    create_backup(&cluster);
    for nodes in [vec![cluster.find_leader()], (1..=3).map(NodeId).collect()] {
        thread::scope(|scope| {
            scope.spawn(|| wallet.run_rounds(&cluster, 8));
            thread::sleep(Duration::from_millis(300));
            nodes.into_iter().for_each(|node| cluster.kill_node(node));
            cluster.restart_nodes();
        });
    }
    create_backup(&cluster);
    cluster.run_json("local stop --directory .");

    let options = "--shards 5 --block-interval 50ms";
    let (cluster, _) = restore_cluster(&get_archive_path(&cluster), options);
    wallet.run_rounds(&cluster, 8);
    cluster.assert_audit_passes();
    wallet.events.push(read_accounts(&cluster));
    wallet.events.extend(look_up_payments(&cluster, &wallet.ids));

    let writer = HistoryWriter::create(&cluster.get_directory().join("history.jsonl")).unwrap();
    writer.write_events(wallet.events).unwrap();
    writer.finish_recording().unwrap();
    let report = cluster.run_json("check history.jsonl");
    for field in ["violation_count", "unresolved_count", "unchecked_account_count"] {
        assert_eq!(report[field], 0, "{report}");
    }
    assert!(report["committed_count"].as_u64().unwrap() > 3000, "{report}");
}

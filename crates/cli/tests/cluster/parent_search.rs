//! A parent's remainder is exact wherever its records are: in the ID window, on disk, in the archive,
//! or in a ledger that was restored into another shard count.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::time::Duration;

use futures_util::future::join_all;
use mergeledger_client::SubmitResult;
use mergeledger_types::RefusalReason::{ExceedsPayment, HoldExpired, IdConflict};
use mergeledger_types::{
    AccountId, AssetId, BlockNumber, Body, Expiry, Hold, InvalidOperation, Leg, LegacyState,
    NodeId, Operation, Outcome, PaymentId, RefusalReason, Settlement, SettlementAction,
};

use crate::archive::delete_local_history;
use crate::backup::{
    SMALL_CLUSTER, create_backup, extract_fixture, get_archive_path, restore_cluster,
};
use crate::harness::{TestCluster, wait_until};

const PAYER: AccountId = AccountId(1);
const PAYEE: AccountId = AccountId(2);
const TRANSFER: PaymentId = PaymentId(1 << 120);
const HOLD: PaymentId = PaymentId(2 << 120);

type ReasonCounts = BTreeMap<Option<RefusalReason>, usize>;

/// Submits `operations` through all rows, in batches that are 5 ms apart and do not wait for each other.
#[tokio::main]
async fn submit_operations(cluster: &TestCluster, operations: &[Operation]) -> Vec<Outcome> {
    let clients = &join_all((0..3).map(|row| cluster.connect_client_to_row(Some(row)))).await;
    let batches = operations.chunks(10).enumerate().map(async |(index, batch)| {
        tokio::time::sleep(Duration::from_millis(5 * index as u64)).await;
        clients[index % 3].submit_batch(batch.iter().cloned().collect()).await
    });
    let batches = join_all(batches).await;
    let results = batches.iter().flat_map(|batch| batch.iter_results());
    results.map(|result| result.get_outcome().unwrap_or_else(|| panic!("{result:?}"))).collect()
}

#[tokio::main]
async fn read_legacy_end_block(cluster: &TestCluster) -> BlockNumber {
    cluster.connect_client().await.get_cached_config().find_legacy_end_block()
}

fn count_reasons(cluster: &TestCluster, operations: &[Operation]) -> ReasonCounts {
    let mut counts = ReasonCounts::new();
    for outcome in submit_operations(cluster, operations) {
        *counts.entry(outcome.get_refusal().map(|refusal| refusal.reason)).or_default() += 1;
    }
    counts
}

fn create_settlements(
    parent: PaymentId,
    keys: Range<u128>,
    action: SettlementAction,
) -> Vec<Operation> {
    keys.map(|key| Settlement::new(parent, PaymentId(key), action.clone()).into_operation())
        .collect()
}

fn create_refunds(parent: PaymentId, keys: Range<u128>, amount: u64) -> Vec<Operation> {
    create_settlements(parent, keys, SettlementAction::create_refund(Some(amount)))
}

fn create_captures(keys: Range<u128>, amount: u64) -> Vec<Operation> {
    create_settlements(HOLD, keys, SettlementAction::create_capture(PAYEE, Some(amount)))
}

/// Commits a transfer and a hold of 600 each. The payee could refund far more.
fn create_parents(cluster: &TestCluster, hold_seconds: u32) {
    cluster.import_accounts([(PAYER.0, 10_000), (PAYEE.0, 10_000)]);
    let leg = Leg { from: PAYER, to: PAYEE, amount: 600, asset: AssetId(1) };
    let hold = Hold::new(PAYER, 600, leg.asset, Expiry::AfterSeconds(hold_seconds));
    let parents = [
        Operation { id: TRANSFER, body: leg.into() },
        Operation { id: HOLD, body: Body::Hold(hold) },
    ];
    assert_eq!(count_reasons(cluster, &parents), [(None, 2)].into());
}

fn assert_ledger_is_consistent(cluster: &TestCluster, expected_balance: &str) {
    let account = cluster.run_json(&format!("account get {PAYER}"));
    assert_eq!([&account["balance"], &account["held"]], [expected_balance, "0"]);
    assert!(cluster.get_node_statuses().iter().all(|it| it.counters.duplicate_id_count == 0));
    cluster.assert_audit_passes();
}

#[test]
fn remainders_are_exact_through_races_a_restart_and_a_restore_into_another_shard_count() {
    let cluster = TestCluster::start("--shards 12 --block-interval 20ms --archive archive");
    create_parents(&cluster, 3600);
    let mut first = [create_refunds(TRANSFER, 0..200, 1), create_captures(0..2, 100)].concat();
    first.extend(create_refunds(first[200].id, 0..1, 30));
    let first_outcomes =
        [&first[..202], &first[202..]].map(|part| submit_operations(&cluster, part)).concat();
    assert!(first_outcomes.iter().all(|outcome| outcome.get_refusal().is_none()));

    (1..=3).for_each(|node| cluster.kill_node(NodeId(node)));
    cluster.restart_nodes();
    create_backup(&cluster);
    let arguments = "--shards 7 --block-interval 20ms";
    let (restored, _) = restore_cluster(&get_archive_path(&cluster), arguments);
    assert_eq!(read_legacy_end_block(&restored), BlockNumber(0));

    for ledger in [&cluster, &restored] {
        let expected = ReasonCounts::from([(None, 400), (Some(ExceedsPayment), 600)]);
        assert_eq!(count_reasons(ledger, &create_refunds(TRANSFER, 1000..2000, 1)), expected);
        assert_eq!(count_reasons(ledger, &create_captures(1000..2000, 1)), expected);
        let expected = [(None, 70), (Some(ExceedsPayment), 130)].into();
        assert_eq!(count_reasons(ledger, &create_refunds(first[200].id, 1..201, 1)), expected);
        assert_eq!(submit_operations(ledger, &first), first_outcomes);
        let conflicts = create_refunds(TRANSFER, 0..20, 2);
        assert_eq!(count_reasons(ledger, &conflicts), [(Some(IdConflict), 20)].into());
        assert_ledger_is_consistent(ledger, "9500");
    }
}

#[test]
fn archived_parents_and_settlements_bound_later_ones() {
    let cluster = TestCluster::start("--shards 1 --block-interval 50ms");
    create_parents(&cluster, 3);
    let first = [create_refunds(TRANSFER, 0..5, 100), create_captures(0..1, 100)].concat();
    let first_outcomes = submit_operations(&cluster, &first);
    assert!(first_outcomes.iter().all(|outcome| outcome.get_refusal().is_none()));
    wait_until("the hold expires", || cluster.run_json("account get 1")["held"] == "0");
    cluster.run_json("bench --quiet --accounts 2000 --rate 40k --duration 4s");
    delete_local_history(&cluster, &get_archive_path(&cluster));

    // Without the archive, the parent is neither unknown nor unsettled.
    let (path, moved_path) = (get_archive_path(&cluster), cluster.get_directory().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    let command = format!("--timeout 2s payment refund {TRANSFER} --key early --amount 600");
    assert_eq!(cluster.run_command(&command).status.code(), Some(4));
    fs::rename(&moved_path, &path).unwrap();

    let expected = [(None, 10), (Some(ExceedsPayment), 40)].into();
    assert_eq!(count_reasons(&cluster, &create_refunds(TRANSFER, 10..60, 10)), expected);
    assert_eq!(count_reasons(&cluster, &create_captures(1..2, 1)), [(Some(HoldExpired), 1)].into());
    let expected = [(None, 1), (Some(ExceedsPayment), 1)].into();
    assert_eq!(count_reasons(&cluster, &create_refunds(first[5].id, 0..2, 60)), expected);
    assert_eq!(submit_operations(&cluster, &first), first_outcomes);
    assert!(cluster.get_node_statuses().iter().any(|it| it.counters.archive_id_count > 0));
    let state = cluster.run_json(&format!("payment settlements {TRANSFER}"));
    assert_eq!(state["settlements"].as_array().unwrap().len(), 15);
    assert_eq!(state["legs"][0]["remainder"], "0");
    assert_ledger_is_consistent(&cluster, "9960");
}

/// Each fixture has the payment `order` of 30, and its refund of 10 under the key `first`.
#[test]
fn settlements_of_earlier_releases_keep_their_keys_and_their_bound_after_new_ones() {
    for version in ["0.3.0", "0.4.0"] {
        let fixture = extract_fixture(&format!("release-{version}.tar.xz"));
        let arguments = "--nodes 1 --shards 5 --block-interval 20ms --archive archive";
        let (first_copy, _) = restore_cluster(&get_archive_path(&fixture), arguments);
        first_copy.run_json("payment refund order --key second --amount 15");
        create_backup(&first_copy);
        let (second_copy, _) = restore_cluster(&get_archive_path(&first_copy), SMALL_CLUSTER);

        for ledger in [&first_copy, &second_copy] {
            for (key, amount) in [("first", 10), ("second", 15)] {
                let command = format!("payment refund order --key {key} --amount");
                assert_eq!(ledger.run_json(&format!("{command} {amount}"))["replayed"], true);
                assert!(ledger.run_text(&format!("{command} 1"), 3).contains("id_conflict"));
            }
            let text = ledger.run_text("payment refund order --key third --amount 6", 3);
            assert!(text.contains("exceeds_payment"), "{text}");
            let refund = ledger.run_json("payment refund order --key third");
            assert_eq!(refund["legs"][0]["amount"], "5");
            let state = ledger.run_json("payment settlements order");
            assert_eq!(state["settlements"].as_array().unwrap().len(), 3);
            assert_eq!(ledger.run_json("account get 2")["balance"], "0");
        }
    }
}

#[test]
fn legacy_state_of_a_caller_changes_neither_the_remainder_nor_the_payer() {
    let fixture = extract_fixture("release-0.4.0.tar.xz");
    let arguments = "--nodes 1 --shards 5 --block-interval 20ms";
    let (cluster, _) = restore_cluster(&get_archive_path(&fixture), arguments);
    let payment = cluster.run_json("payment get order");
    let parent = payment["uuid"].as_str().unwrap().parse().unwrap();
    let legacy = Some(Box::new(LegacyState { legs: vec![(AccountId(3), 30)] }));
    let refund = Settlement::new(parent, PaymentId(1), SettlementAction::create_refund(None));
    let batch = [Settlement { legacy, ..refund.clone() }.into_operation()].into_iter().collect();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let results =
        runtime.block_on(async { cluster.connect_client().await.submit_batch(batch).await });
    assert_eq!(results.get_result(0), SubmitResult::Invalid(InvalidOperation::Internal));

    cluster.import_accounts([(PAYEE.0 + 1, 100)]);
    cluster.run_json(&format!("pay --id top-up --from 3 --to {PAYEE} --amount 100"));
    let excess = create_refunds(parent, 2..3, 30);
    assert_eq!(count_reasons(&cluster, &excess), [(Some(ExceedsPayment), 1)].into());
    assert_eq!(count_reasons(&cluster, &[refund.into_operation()]), [(None, 1)].into());
    assert_eq!(cluster.run_json("account get 2")["balance"], "100");
    assert_eq!(cluster.run_json("account get 3")["balance"], "0");
}

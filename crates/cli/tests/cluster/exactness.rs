//! Races for one allowance through all nodes at once, which must commit exactly that allowance.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use mergeledger_client::generate_payment_id;
use mergeledger_types::RefusalReason::{self, *};
use mergeledger_types::{
    AccountId, AssetId, Body, Expiry, Hold, Operation, Outcome, Settlement, SettlementAction,
};

use crate::harness::{TestCluster, wait_until};

const CLUSTER_OPTIONS: &str = "--shards 12";
const ROW_COUNT: u8 = 3;
const PAYER: AccountId = AccountId(1);
const PAYEE: AccountId = AccountId(2);
const ASSET: AssetId = AssetId(1);

/// Submits a third of `operations` through each row, all at once.
#[tokio::main]
pub async fn submit_through_all_rows(
    cluster: &TestCluster,
    operations: &[Operation],
) -> Vec<Outcome> {
    let clients =
        join_all((0..ROW_COUNT).map(|row| cluster.connect_client_to_row(Some(row)))).await;
    let parts = operations.chunks(operations.len().div_ceil(ROW_COUNT.into()));
    let batches = clients
        .iter()
        .zip(parts)
        .map(|(client, part)| client.submit_batch(part.iter().cloned().collect()));
    let batches = join_all(batches).await;
    let results = batches.iter().flat_map(|results| results.iter_results());
    results.map(|result| result.get_outcome().unwrap()).collect()
}

fn create_operations(body: Body, count: usize) -> Vec<Operation> {
    (0..count).map(|_| Operation { id: generate_payment_id(), body: body.clone() }).collect()
}

fn create_hold(amount: u64) -> Body {
    Body::Hold(Hold::new(PAYER, amount, ASSET, Expiry::AfterSeconds(3600)))
}

fn create_settlement(parent: &Operation, action: SettlementAction) -> Operation {
    Settlement::new(parent.id, generate_payment_id(), action).into_operation()
}

#[track_caller]
fn assert_counts(outcomes: &[Outcome], committed_count: usize, reason: RefusalReason) {
    let mut counts = BTreeMap::new();
    for outcome in outcomes {
        *counts.entry(outcome.get_refusal().map(|refusal| refusal.reason)).or_default() += 1;
    }
    let expected = [(None, committed_count), (Some(reason), outcomes.len() - committed_count)];
    assert_eq!(counts, expected.into());
}

#[track_caller]
fn assert_payer_has(cluster: &TestCluster, [balance, held, available]: [&str; 3]) {
    let account = cluster.run_json("account get 1");
    let actual = ["balance", "held", "available"].map(|field| &account[field]);
    assert_eq!(actual, [balance, held, available]);
    cluster.assert_audit_passes();
}

#[test]
fn holds_through_all_nodes_reserve_exactly_the_balance() {
    let cluster = TestCluster::start(CLUSTER_OPTIONS);
    cluster.import_accounts([(1, 30_000), (2, 0)]);
    let holds = create_operations(create_hold(1), 50_000);
    let outcomes = submit_through_all_rows(&cluster, &holds);
    assert_counts(&outcomes, 30_000, InsufficientFunds);
    assert_payer_has(&cluster, ["30000", "30000", "0"]);

    // Each hold's capture and void take different nodes.
    let open_holds =
        holds.iter().zip(outcomes).filter(|(_, outcome)| outcome.get_refusal().is_none());
    let actions = [SettlementAction::create_capture(PAYEE, None), SettlementAction::Void];
    let settlements = actions.iter().flat_map(|action| {
        open_holds.clone().map(|(hold, _)| create_settlement(hold, action.clone()))
    });
    let outcomes = submit_through_all_rows(&cluster, &Vec::from_iter(settlements));
    assert_counts(&outcomes, 30_000, ExceedsPayment);
    let voided_count = outcomes[30_000..].iter().filter(|it| it.get_refusal().is_none()).count();
    let balance = voided_count.to_string();
    assert_payer_has(&cluster, [&balance, "0", &balance]);
}

#[test]
fn captures_through_all_nodes_take_exactly_the_hold_within_three_blocks() {
    // With long blocks, a delay between the clients' submissions adds none. The simulator's
    // `contention.rs` checks the bound at the default interval.
    let cluster = TestCluster::start(&format!("{CLUSTER_OPTIONS} --block-interval 1s"));
    cluster.import_accounts([(1, 1000), (2, 0)]);
    let hold = create_operations(create_hold(600), 1);
    assert_eq!(submit_through_all_rows(&cluster, &hold)[0].get_refusal(), None);
    let create_capture =
        |_| create_settlement(&hold[0], SettlementAction::create_capture(PAYEE, Some(1)));
    let captures = Vec::from_iter((0..1000).map(create_capture));
    let outcomes = submit_through_all_rows(&cluster, &captures);
    assert_counts(&outcomes, 600, ExceedsPayment);
    let blocks = outcomes.iter().map(|outcome| outcome.get_block().0);
    let (first_block, last_block) = (blocks.clone().min().unwrap(), blocks.max().unwrap());
    assert!(last_block < first_block + 3, "the captures took blocks {first_block} to {last_block}");
    assert_payer_has(&cluster, ["400", "0", "400"]);

    let reversed = Vec::from_iter(captures.into_iter().rev());
    let repeats = submit_through_all_rows(&cluster, &reversed);
    assert_counts(&repeats, 600, ExceedsPayment);
    let mut pairs = outcomes.iter().zip(repeats.iter().rev());
    assert!(pairs.all(|(first, repeat)| first.get_refusal().is_some() || first == repeat));
    assert_payer_has(&cluster, ["400", "0", "400"]);
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap()
}

/// Returns a new cluster with `hold_count` open holds of 1 unit, those holds, and their expiry time.
/// If the machine is too slow to decide all of them before that time, it retries with a later one.
fn start_cluster_with_holds(hold_count: usize) -> (TestCluster, Vec<Operation>, Duration) {
    for lifetime_seconds in [20, 60, 180] {
        let cluster = TestCluster::start(CLUSTER_OPTIONS);
        cluster.import_accounts([(1, hold_count as i64), (2, 0)]);
        let expiry_time = get_unix_time() + Duration::from_secs(lifetime_seconds);
        let hold = Hold::new(PAYER, 1, ASSET, Expiry::AtMillis(expiry_time.as_millis() as u64));
        let holds = create_operations(Body::Hold(hold), hold_count);
        let outcomes = submit_through_all_rows(&cluster, &holds);
        if get_unix_time() + Duration::from_secs(2) < expiry_time {
            assert_eq!(outcomes.iter().find_map(Outcome::get_refusal), None);
            return (cluster, holds, expiry_time);
        }
    }
    panic!("{hold_count} holds were not decided within 180 s")
}

/// The expiries exceed the work of one block, so some holds are due but not yet released.
#[test]
fn mass_expiry_releases_exactly_what_captures_leave() {
    const HOLD_COUNT: usize = 300_000;
    let (cluster, holds, expiry_time) = start_cluster_with_holds(HOLD_COUNT);

    std::thread::sleep(expiry_time.saturating_sub(get_unix_time() + Duration::from_secs(2)));
    let (mut outcomes, mut chunks) = (Vec::new(), holds.rchunks(300));
    while outcomes.is_empty() || get_unix_time() < expiry_time + Duration::from_secs(2) {
        let capture_hold =
            |hold| create_settlement(hold, SettlementAction::create_capture(PAYEE, None));
        let captures = Vec::from_iter(chunks.next().unwrap().iter().map(capture_hold));
        outcomes.extend(submit_through_all_rows(&cluster, &captures));
    }
    let (commits, refusals): (Vec<_>, Vec<_>) =
        outcomes.into_iter().partition(|outcome| outcome.get_refusal().is_none());
    let last_commit_block = commits.iter().map(Outcome::get_block).max();
    assert!(!refusals.is_empty());
    for outcome in refusals {
        assert_eq!(outcome.get_refusal().unwrap().reason, HoldExpired);
        assert!(Some(outcome.get_block()) > last_commit_block);
    }
    wait_until("all holds are released", || cluster.run_json("account get 1")["held"] == "0");
    let balance = (HOLD_COUNT - commits.len()).to_string();
    assert_payer_has(&cluster, [&balance, "0", &balance]);
}

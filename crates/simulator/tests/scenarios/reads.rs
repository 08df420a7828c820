//! Reads that wait neither for a lane nor for a slow replica.

use std::time::Duration;

use mergeledger_client::{ClientOptions, Consistency};
use mergeledger_node::Lane;
use mergeledger_protocol::client::{
    Answer, BlockSelector, HoldRemainder, Query, Request, Response,
};
use mergeledger_simulator::{Call, CallerOptions, ClusterParameters, NodeAction, PaymentMix};
use mergeledger_types::{
    AccountId, BlockNumber, Body, Expiry, Hold, HoldStatus, LegPortion, NodeId, Operation,
    PaymentId, Settlement, SettlementAction, ShardId,
};

use crate::ledger::{ACCOUNTS, ASSET, OPENING_BALANCE, run_custom_scenario, run_scenario};
use crate::regions::create_five_row_simulation;
use crate::routes::set_job_delay;

#[test]
fn only_small_reads_bypass_a_stalled_query_lane() {
    let create_parameters = |seed| ClusterParameters::new(1, 1, 1, seed);
    run_custom_scenario(create_parameters, |ledger| {
        let (node, block) = (NodeId(1), BlockSelector::AtLeast(BlockNumber(0)));
        let delay = NodeAction::SetLaneDelay(Lane::Query, Duration::from_secs(60));
        ledger.cluster.apply_to_node(node, delay);
        // Each poll has a new limit, so the small reads together may exceed it.
        for (repeat_count, is_expected) in [(20, true), (20, true), (50, false), (20, true)] {
            let query = Query::ReadAccounts(ACCOUNTS.repeat(repeat_count));
            let request = Request::Query { shard: ShardId(0), block, query };
            let responses = ledger.cluster.send_requests(vec![(node, request)]);
            let is_answered = matches!(responses[0], Some(Response::Answer { .. }));
            assert_eq!(is_answered, is_expected, "{responses:?}");
        }
    });
}

#[test]
fn reads_leave_a_replica_that_lacks_a_block_of_its_siblings() {
    run_scenario(3, |ledger| {
        let node = NodeId(1);
        let row = ledger.cluster.get_record(node).row;
        let client = ledger.add_client(row, Duration::from_secs(30));
        let mut read_indices = Vec::new();
        for index in 0..20 {
            // Too short for the routes to substitute the node.
            set_job_delay(ledger, node, Duration::from_millis(if index < 10 { 0 } else { 100 }));
            read_indices.extend((index >= 10).then_some(ledger.cluster.get_calls().len()));
            let call = Call::ReadSnapshot(vec![ACCOUNTS[0]], Consistency::Current);
            ledger.cluster.start_call(client, call);
            ledger.run_load(Duration::from_millis(50));
        }
        set_job_delay(ledger, node, Duration::ZERO);
        ledger.cluster.wait_for_all_calls();
        let reads = read_indices.iter().map(|&index| &ledger.cluster.get_calls()[index]);
        let latency = reads.map(|read| read.end_time.unwrap() - read.start_time).max().unwrap();
        assert!(latency < Duration::from_millis(100), "a read took {latency:?}");
    });
}

#[test]
fn snapshot_is_redirected_by_a_replica_that_lacks_a_block_of_its_siblings() {
    run_scenario(3, |ledger| {
        let node = NodeId(1);
        set_job_delay(ledger, node, Duration::from_secs(5));
        let payment = ledger.create_payment();
        let block = BlockSelector::Exactly(ledger.commit_operation(&payment).get_block());
        let query = Query::ReadAccounts(ACCOUNTS.to_vec());
        let request = Request::Query { shard: ShardId(0), block, query };
        let response = ledger.cluster.send_requests(vec![(node, request)]).remove(0);
        assert!(matches!(&response, Some(Response::Redirect(it)) if it.len() == 2), "{response:?}");
        set_job_delay(ledger, node, Duration::ZERO);
    });
}

#[test]
fn lookup_has_the_remainder_of_each_committed_hold() {
    let create_parameters = |seed| ClusterParameters::new(1, 1, 1, seed);
    run_custom_scenario(create_parameters, |ledger| {
        let holds = [100, 100, 100, OPENING_BALANCE].map(|amount| {
            let hold = Hold::new(ACCOUNTS[0], amount, ASSET, Expiry::AfterSeconds(600));
            let operation = ledger.create_operation(Body::Hold(hold));
            ledger.decide_operations(vec![operation.clone()]);
            operation.id
        });
        let capture = SettlementAction::Capture {
            portion: LegPortion { leg_index: None, amount: Some(30) },
            to: Some(ACCOUNTS[1]),
            release_remainder: false,
            extra_legs: Default::default(),
        };
        let actions = [(1, capture.clone()), (1, capture), (2, SettlementAction::Void)];
        for (key, (index, action)) in (1..).zip(actions) {
            let settlement = Settlement::new(holds[index], PaymentId(key), action);
            ledger.commit_operation(&settlement.into_operation());
        }
        let payment = ledger.create_payment();
        let block = BlockSelector::AtLeast(ledger.commit_operation(&payment).get_block());
        let query = Query::FindPaymentsWithHolds([&holds[..], &[payment.id, holds[1]]].concat());
        let request = Request::Query { shard: ShardId(0), block, query };
        let response = ledger.cluster.send_requests(vec![(NodeId(1), request)]).remove(0);
        let Some(Response::Answer { answer: Answer::PaymentsWithHolds { remainders, .. }, .. }) =
            response
        else {
            panic!("unexpected response {response:?}");
        };
        let [open, captured, voided] =
            [(100, HoldStatus::Open), (40, HoldStatus::Open), (0, HoldStatus::Voided)]
                .map(|(amount, status)| Some(HoldRemainder { amount, status }));
        assert_eq!(remainders, [open, captured, voided, None, None, captured]);
    });
}

/// A client in each of five rows writes, and reads all shards. Without failover, the p99 is 200 ms.
#[test]
fn reads_keep_their_latency_while_every_machine_stalls_now_and_then() {
    const CALL_INTERVAL: Duration = Duration::from_millis(10);
    let mut simulation = create_five_row_simulation(4, 0);
    let options = CallerOptions::new(PaymentMix::Contended, 330_000.0);
    simulation.add_caller(&CallerOptions { client_count: 5, ..options });
    (1..=20).for_each(|node| simulation.add_stalls(NodeId(node), 0.02));
    let clients = [0, 1, 2, 3, 4].map(|row| {
        let options = ClientOptions { preferred_row: Some(row), ..ClientOptions::default() };
        simulation.cluster.add_client(options)
    });
    let (mut ids, mut read_indices) = ((1..).map(PaymentId), Vec::new());
    for step in 0..2_000 {
        for client in clients {
            let payments = ids.by_ref().take(4).map(|id| Operation { id, body: Body::Cancel });
            simulation.cluster.start_call(client, Call::Submit(payments.collect()));
            let read = Call::ReadAccounts((1..80).map(AccountId).collect(), Consistency::Session);
            let index = simulation.cluster.start_call(client, read);
            read_indices.extend((500..1_900).contains(&step).then_some(index));
        }
        simulation.run_step(CALL_INTERVAL);
    }
    let reads = read_indices.iter().map(|&index| &simulation.cluster.get_calls()[index]);
    let mut latencies = Vec::from_iter(reads.map(|read| read.end_time.unwrap() - read.start_time));
    latencies.sort_unstable();
    let latency = latencies[latencies.len() * 99 / 100];
    assert!(latency <= Duration::from_millis(120), "the p99 is {latency:?}");
}

//! What callers see when their input is bad, the cluster is down, or they page through results.

use std::time::Duration;

use mergeledger_client::core::Reply;
use mergeledger_client::{ClientError, Consistency, SubmitResult};
use mergeledger_protocol::client::{Rejection, Response};
use mergeledger_simulator::{Call, ClusterParameters, NodeAction};
use mergeledger_types::{Body, MAX_AMOUNT, NodeId};

use crate::ledger::both_settings::{run_custom_scenario, run_scenario};
use crate::ledger::{ACCOUNTS, OPENING_BALANCE, create_leg};

#[test]
fn invalid_operation_fails_alone_and_is_not_recorded() {
    run_scenario(3, |ledger| {
        let seventeen_legs = Body::create_transfer(vec![create_leg(0, 1, 1); 17]);
        for (body, field_name) in [
            (create_leg(0, 1, 0).into(), "amount"),
            (create_leg(0, 1, MAX_AMOUNT + 1).into(), "amount"),
            (create_leg(0, 0, 1).into(), "to"),
            (seventeen_legs, "legs"),
        ] {
            let invalid = ledger.create_operation(body);
            let call = Call::Submit(vec![invalid.clone(), ledger.create_payment()]);
            let results = &ledger.cluster.run_call(ledger.client, call).results;
            assert!(
                matches!(&results[&0], SubmitResult::Invalid(error) if error.get_field_name() == field_name)
            );
            assert_eq!(results[&1].get_outcome().unwrap().get_refusal(), None);

            let request = ledger.create_submit_request(invalid.clone());
            let responses = ledger.cluster.send_requests(vec![(NodeId(1), request)]);
            assert!(matches!(responses[0], Some(Response::Rejected(Rejection::Invalid(_)))));
            let lookup = Call::FindPayments(vec![invalid.id], Consistency::Current);
            assert_eq!(
                ledger.cluster.run_call(ledger.client, lookup).reply,
                Some(Ok(Reply::Payments(vec![None])))
            );
        }
    });
}

#[test]
fn calls_to_a_stopped_cluster_end_by_their_timeout() {
    run_scenario(3, |ledger| {
        let timeout = Duration::from_secs(3);
        let client = ledger.add_client(0, timeout);
        ledger.apply_to_all_nodes(
            [NodeAction::Kill, NodeAction::CutPower, NodeAction::Pause][ledger.seed as usize % 3],
        );
        let payment = ledger.create_payment();
        let submission = ledger.cluster.start_call(client, Call::Submit(vec![payment]));
        let read = ledger
            .cluster
            .start_call(client, Call::ReadSnapshot(ACCOUNTS.to_vec(), Consistency::Session));
        assert!(ledger.measure_max_latency(submission) <= timeout + Duration::from_millis(1));
        let calls = ledger.cluster.get_calls();
        assert_eq!(calls[submission].results[&0], SubmitResult::Unknown);
        assert_eq!(calls[read].reply, Some(Err(ClientError::Timeout)));
    });
}

#[test]
fn closing_a_client_ends_a_thousand_pending_calls() {
    run_scenario(3, |ledger| {
        let client = ledger.add_client(0, Duration::from_secs(30));
        let first_call = ledger.cluster.get_calls().len();
        for _ in 0..1000 {
            let payment = ledger.create_payment();
            ledger.cluster.start_call(client, Call::Submit(vec![payment]));
            ledger.cluster.run_for(Duration::from_micros(100));
        }
        ledger.cluster.close_client(client);
        assert!(ledger.measure_max_latency(first_call) < Duration::from_millis(101));
    });
}

#[test]
fn read_through_a_lagging_node_shows_both_sides_of_a_payment() {
    run_scenario(6, |ledger| {
        let reader = ledger.add_client(0, Duration::from_secs(10));
        // The reader's routes to row 0 are healthy when that row starts to lag.
        ledger
            .cluster
            .run_call(reader, Call::ReadSnapshot(ACCOUNTS.to_vec(), Consistency::Current));
        ledger.isolate_node([NodeId(1), NodeId(4)][ledger.seed as usize % 2]);
        let payment = ledger.create_payment();
        let block = ledger.commit_operation(&payment).get_block();
        for consistency in [Consistency::AtLeast(block), Consistency::Current, Consistency::Session]
        {
            let call = Call::ReadSnapshot(ACCOUNTS[..2].to_vec(), consistency);
            let Some(Ok(Reply::Snapshot(snapshot))) = &ledger.cluster.run_call(reader, call).reply
            else {
                panic!("the read failed although two rows are current");
            };
            let balances: Vec<_> =
                snapshot.accounts.iter().map(|account| account.unwrap().balance as u64).collect();
            assert!(snapshot.block >= block);
            assert_eq!(balances, [OPENING_BALANCE - 1, OPENING_BALANCE + 1]);
        }
    });
}

/// The final audit pages through every replica's export, and requires each ID exactly once.
#[test]
fn export_in_pages_of_seven_lists_five_thousand_payments_once() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(3, 3, 2, seed);
        parameters.limits.page_size = 7;
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        ledger.run_load(Duration::from_secs(1));
        ledger.commit_bodies(vec![create_leg(0, 1, 1).into(); 5000]);
        ledger.run_load(Duration::from_secs(1));
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 5000);
    });
}

/// The node finishes each block before the next cut, so it is never behind the watermark.
#[test]
fn clients_leave_a_slow_node_that_is_alone_in_its_row() {
    let create_parameters =
        |seed| ClusterParameters { max_job_micros: 1000, ..ClusterParameters::new(3, 3, 1, seed) };
    run_custom_scenario(create_parameters, |ledger| {
        ledger.client = ledger.add_client(0, Duration::from_secs(10));
        ledger.cluster.apply_to_node(NodeId(1), NodeAction::SetSlowdown(35));
        ledger.run_load(Duration::from_secs(3));
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_secs(2));
        let latency = ledger.measure_max_latency(first_call);
        assert!(latency < Duration::from_millis(290), "latency is {latency:?}");
    });
}

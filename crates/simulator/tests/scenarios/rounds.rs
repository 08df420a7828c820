//! The rounds that the nodes of a row wait for.

use mergeledger_protocol::client::{Request, Response};
use mergeledger_protocol::trace::RoundTrace;
use mergeledger_simulator::ClusterParameters;
use mergeledger_types::{Body, Expiry, Hold, NodeId, Sweep};

use crate::ledger::{ACCOUNTS, ASSET, Ledger, run_custom_scenario};

const ROUND_TRIP_MILLIS: u64 = 40;

/// Runs `check_rounds` with the rounds of each node, for a block with 32 copies of `body`.
fn check_block(body: Body, check_rounds: impl Fn(&[Option<RoundTrace>]) + Sync) {
    let run_block = |ledger: &mut Ledger| {
        ledger.cluster.set_round_trips([[ROUND_TRIP_MILLIS]]);
        let operations = (0..32).map(|_| ledger.create_operation(body.clone())).collect();
        let outcomes = ledger.decide_operations(operations);
        let block = outcomes[0].get_block();
        assert!(outcomes.iter().all(|outcome| outcome.get_block() == block), "{outcomes:?}");
        let requests = [1, 2].map(|node| (NodeId(node), Request::GetTrace(block)));
        for response in ledger.cluster.send_requests(requests.into()) {
            let Some(Response::Trace(traces)) = response else { panic!("{response:?}") };
            check_rounds(&traces[0].rounds);
        }
    };
    run_custom_scenario(|seed| ClusterParameters::new(2, 1, 2, seed), run_block);
}

#[test]
fn settlement_round_does_not_wait_for_the_first_demands_of_other_nodes() {
    let hold = Hold::new(ACCOUNTS[0], 1, ASSET, Expiry::AfterSeconds(60));
    check_block(Body::Hold(hold), |rounds| {
        let [first_offset, second_offset] = [0, 1].map(|step| rounds[step].unwrap().send_offset);
        let delay_micros = u64::from(second_offset - first_offset);
        assert!(delay_micros < ROUND_TRIP_MILLIS * 1000 / 2, "{rounds:?}");
    });
}

#[test]
fn predicted_sweeps_add_one_round() {
    let sweep = Sweep::new(ACCOUNTS[0], ACCOUNTS[1], ASSET);
    check_block(Body::Sweep(sweep), |rounds| assert_eq!(rounds.len(), 4, "{rounds:?}"));
}
